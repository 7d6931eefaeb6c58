"""Seals complete segments: first the file is made durable, and then one transaction lists it."""

import itertools
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np

from soundfix.model.arrays import Table
from soundfix.store.schema.blocks import ArchiveDamaged, join
from soundfix.store.segments.directory import (
    ENTRY,
    Column,
    Directory,
    Ranges,
    Series,
    Unit,
    cover,
    entries_of,
    one_range,
    runs_of,
)
from soundfix.store.segments.files import folder_of, name_of, whole_of, write_segment
from soundfix.store.segments.frozen import has_frozen_tables
from soundfix.store.segments.lines import tiles_of_index
from soundfix.store.segments.parity import keeps_parity
from soundfix.store.segments.reader import BlockReader, Segment
from soundfix.store.segments.reports import TIME_GRAIN_S, index_of_late
from soundfix.store.segments.writer import BlockWriter, block_entries

_MOST_RANGES = 256  # Of one column. A row of the catalogue then takes 0.1% of a full segment at the most.
_MORE_BLOCKS = {Series.REPORTS: index_of_late, Series.LINES: tiles_of_index}


class Sealed(NamedTuple):
    """A segment that has its file, and is not in the catalogue yet."""

    series: Series
    blocks: Directory
    entries: Table
    """For the catalogue."""


def write_next(reader: BlockReader, position: Callable[[], int], damaged: set[int]) -> Sealed | None:
    """Write the file of one complete segment, if there is any. `position` gives that of the snapshot.

    A segment with a damaged block stays open. The checksum of its first block is added to `damaged`, so
    that it is passed over from then on, and the damage is raised.
    """
    for series in Series:
        directory, read = reader.open_segment(series)
        for blocks in _complete(directory, has_frozen_tables(reader.db)):
            if (crc := int(blocks.units["crc"][0])) not in damaged:
                try:
                    whole = _write_file(folder_of(reader.db.path), series, Segment(blocks, read))
                except ArchiveDamaged:
                    damaged.add(crc)
                    raise
                if keeps_parity(reader.db):
                    reader.files.mend(name_of(series, whole))
                return Sealed(series, blocks, entries_of(whole, _ranges_of(blocks, whole, position())))
    return None


def _complete(directory: Directory, is_converting: bool) -> Iterator[Directory]:
    """The newest segment may gain later blocks, and the oldest may gain those of frozen tables."""
    order = np.argsort(directory.units["first"], kind="stable")
    for start, stop in runs_of(directory.units["low"][order])[is_converting:-1]:
        yield directory.only(np.isin(np.arange(len(directory)), order[start:stop]))


def _write_file(folder: Path, series: Series, segment: Segment) -> Unit:
    blocks, more = segment.directory, _MORE_BLOCKS[series](segment) if series in _MORE_BLOCKS else []
    entries = join([blocks.entries, *(block_entries(block, blocks.units["low"][0]) for block in more)], ENTRY)
    data = itertools.chain(map(segment.read, sorted(blocks.chosen())), (block.data for block in more))
    write_segment(folder / name_of(series, whole := whole_of(Directory(entries))), entries, data)
    return whole


def _ranges_of(blocks: Directory, whole: Unit, position: int) -> Ranges:
    """A gap is worth a range only if it is wider than the segment itself."""
    _, lows_s, highs_s = blocks.ranges(Column.STORED_S)
    grain_s, count = max(TIME_GRAIN_S, highs_s.max() - lows_s.min()), whole.stop - whole.first
    grains = dict.fromkeys([Column.STORED_S, Column.ARRAY_TIME_S, Column.LATE_TIME_S], grain_s)
    grains |= {Column.TIME_US: 1e6 * grain_s, Column.EVENT: count, Column.INCIDENT: count}
    grains[Column.ARRAY] = np.inf
    ranges = {each: cover(*blocks.ranges(each)[1:], grain, _MOST_RANGES) for each, grain in grains.items()}
    return ranges | {Column.POSITION: one_range(position, position)}


def list_sealed(writer: BlockWriter, sealed: Sealed) -> None:
    """Put a segment in the catalogue in the place of its open blocks, unless retention has deleted those."""
    present = writer.reader.directory(sealed.series)
    present = present.only(np.isin(present.units["place"], sealed.blocks.units["place"]))
    if present.entries.tobytes() == sealed.blocks.entries.tobytes():
        writer.enter(sealed.series, True, [sealed.entries])
        writer.remove(sealed.series, False, present)


def catalogue_of(reader: BlockReader) -> dict[str, int]:
    """Return every sealed segment's `Column.POSITION` by its name, the newest first."""
    found = []
    with reader.db.snapshot():
        for series in Series:
            catalogue = reader.directory(series, sealed=True)
            names = (name_of(series, unit) for unit in sorted(catalogue.chosen()))
            times_s, positions = (
                catalogue.ranges(each)[2].tolist() for each in (Column.STORED_S, Column.POSITION)
            )
            found += list(zip(times_s, names, positions, strict=True))
    return {name: int(position) for _, name, position in sorted(found, reverse=True)}


def forget_positions(writer: BlockWriter) -> None:
    """Mark every segment as older than the log, since a new log begins."""
    for series in Series:
        catalogue = writer.reader.directory(series, sealed=True)
        entries = catalogue.entries.copy()
        for end in ("low", "high"):
            entries[end][entries["column"] == Column.POSITION] = 0
        writer.remove(series, True, catalogue)
        writer.enter(series, True, np.split(entries, np.flatnonzero(entries["column"] == Column.SEGMENT))[1:])
