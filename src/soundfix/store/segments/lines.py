"""The feed's lines as blocks, each line with a `LINE` row in the index by which history is searched.

A segment has the lines and their index in order of cursor. Once sealed, a large one has the index a second
time, in tiles by ground, so that a search of a small area unpacks little of it.
"""

import functools
import zlib
from collections.abc import Callable, Iterator

import msgspec
import numpy as np

from soundfix.feed.packed.layout import RETRACTED
from soundfix.feed.packed.lines import PackedLines
from soundfix.feed.packed.packing import JsonLine, keep_json
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.kinds import kind_key
from soundfix.model.tables import recast
from soundfix.store.schema.blocks import Columns, join, seal, unpack_table, unseal
from soundfix.store.segments.directory import (
    DAY_S,
    Column,
    NewBlock,
    Role,
    Series,
    cover,
    digest_of,
    one_range,
    runs_of,
)
from soundfix.store.segments.ground import pieces_of
from soundfix.store.segments.planes import pack_quickly
from soundfix.store.segments.reader import BlockReader, Segment, Test
from soundfix.store.segments.reports import MOST_BLOCK_RANGES, TIME_GRAIN_S
from soundfix.store.segments.writer import BlockWriter, Chunking

CHUNK_LINES = 256
"""Long enough to compress well, and short enough to unpack in under a millisecond."""
CHUNK_INDEX = 4096
"""The same for rows of the index."""
SEGMENT_LINES = 2**18
"""That is about 40 MB, as for reports."""
FAR_S = 1e11
"""Stands for no limit. It is beyond any report's time, yet its microseconds fit 64 bits."""
NO_TIME = -(2**62)

LINE = np.dtype(
    [
        ("cursor", "i8"),
        ("event", "i8"),  # the cursor of its first line
        ("incident", "i8"),  # likewise, or 0
        ("time_us", "i8"),  # by `to_microseconds`, or NO_TIME
        ("published_s", "i8"),  # rounded down
        ("solved_epoch", "i8"),  # or 0
        ("x", "f4"),  # These five are only good enough to sift by, and are NaN when absent.
        ("y", "f4"),
        ("lat", "f4"),
        ("lon", "f4"),
        ("semi_major_m", "f4"),
        ("kind", "u4"),  # by `kind_code`
        ("spelling", "u4"),  # the `code_of` the kind
        ("frame", "u4"),  # by `code_of`
        ("retracted", "?"),
        ("is_run", "?"),  # whether it has a `sort`
    ],
    align=True,
)
BOUNDS = {
    "frame": Column.FRAME,
    "x": Column.X,
    "y": Column.Y,
    "lat": Column.LAT,
    "lon": Column.LON,
    "semi_major_m": Column.SEMI_MAJOR_M,
    "solved_epoch": Column.SOLVED_EPOCH,
}
"""The fields of which a tile has one range, unless none of its rows has a value."""

_TILE_LINES = 2048  # A full segment then has 128 tiles.
_LEAST_TILED = 8 * _TILE_LINES  # A smaller index is read whole in a few milliseconds.
_KEPT_CODES = 4096
_STAMPS = {"epoch": "<i8", "published_s": "<f8", "restamped_s": "<i4"}
"""The fields of a head that `PackedLines.encode` leaves out."""


class _Block(msgspec.Struct, array_like=True):
    first: int
    stamps: list[bytes]
    """A column for each of `_STAMPS`."""
    heads: bytes
    bodies: bytes


def to_microseconds(time_s: float) -> int:
    """Return a time as the index holds it. Whole numbers compare exactly."""
    return round(min(max(time_s, -FAR_S), FAR_S) * 1e6)


@functools.lru_cache(_KEPT_CODES)
def code_of(name: str | None) -> int:
    """Return the number that stands for a name in the index. It is 0 only for None."""
    return 0 if name is None else zlib.crc32(name.encode()) or 1


@functools.lru_cache(_KEPT_CODES)
def kind_code(kind: str | None) -> int:
    """Return the same for a kind, however it is spelt."""
    return code_of(kind and kind_key(kind))


def index_rows(lines: PackedLines) -> Table:
    """Return the `LINE` rows of some lines."""
    (outlines, words), rows = lines.outlines(), np.zeros(len(lines), LINE)
    for field in ("cursor", "event", "incident"):
        rows[field] = lines.heads[field]
    for field in ("solved_epoch", "x", "y", "lat", "lon", "semi_major_m", "is_run"):
        rows[field] = outlines[field]
    times_us = np.rint(outlines["time"].clip(-FAR_S, FAR_S) * 1e6)
    rows["time_us"] = np.where(np.isnan(times_us), NO_TIME, times_us)
    rows["published_s"] = outlines["published"]
    rows["kind"] = np.array(list(map(kind_code, words)))[outlines["kind"]]
    codes = np.array(list(map(code_of, words)))
    rows["spelling"], rows["frame"] = codes[outlines["kind"]], codes[outlines["frame"]]
    rows["retracted"] = outlines["status"] == RETRACTED
    return rows


def unlist(index: Table, chosen: Mask) -> None:
    """Take some lines out of history, in place. They stay on the feed."""
    for field, value in (("event", 0), ("incident", 0), ("time_us", NO_TIME), ("retracted", True)):
        index[field][chosen] = value


def unpack_lines(block: bytes) -> PackedLines:
    """Return a block's lines."""
    stored = unseal(block, _Block)
    lines = PackedLines.decode(stored.heads, stored.bodies, stored.first)
    for field, column in zip(_STAMPS, stored.stamps, strict=True):
        lines.heads[field] = np.frombuffer(column, _STAMPS[field])
    return lines


def unpack_json_lines(block: bytes) -> PackedLines:
    """Return the lines of a block of format 1 or 2."""
    return keep_json(unseal(block, list[JsonLine]))


def _pack_lines(first: int, lines: PackedLines) -> NewBlock:
    stamps = [lines.heads[field].astype(kind).tobytes() for field, kind in _STAMPS.items()]
    return NewBlock(Role.ROWS, first, first + len(lines), seal(_Block(first, stamps, *lines.encode())), {})


def unpack_index(block: bytes) -> Table:
    """Return a block's `LINE` rows."""
    return _toggle_ids(recast(unpack_table(block), LINE))


def ids_in(index: Columns, field: str) -> Ints:
    """Return the `event` or the `incident` of each row in a block of the index."""
    return np.asarray(index.column(field) ^ index.column("cursor"))


def unpack_index_where(block: bytes, field: str, is_wanted: Callable[[Ints], Mask]) -> Table:
    """Return just those of a block's `LINE` rows whose `event` or `incident` is wanted."""
    columns = Columns(block)
    rows = np.flatnonzero(is_wanted(ids_in(columns, field)))
    return _toggle_ids(recast(columns.rows(rows), LINE))


def add_lines(writer: BlockWriter, lines: PackedLines, index: Table) -> None:
    """Add lines with consecutive cursors, and their `LINE` rows."""
    segments = index["published_s"] // DAY_S + index["cursor"] // SEGMENT_LINES
    for start, stop in runs_of(segments):
        segment, first = int(segments[start]), int(index["cursor"][start])
        writer.extend(_LINE_CHUNKS, segment, first, lines[start:stop])
        writer.extend(_INDEX_CHUNKS, segment, first, index[start:stop])


def _toggle_ids(rows: Table) -> Table:
    """An id is near its line's cursor, so it is stored as the few bits in which the two differ."""
    rows["event"] ^= rows["cursor"]
    rows["incident"] ^= rows["cursor"]
    return rows


def _index_data(rows: Table) -> bytes:
    rows = _toggle_ids(join([rows], LINE))
    for field in ("x", "y", "semi_major_m"):
        rows[field] = rows[field].round()
    return pack_quickly(rows, rising=("cursor",))


def _time_ranges(rows: Table) -> Floats:
    times_us = rows["time_us"][rows["time_us"] != NO_TIME]
    grain_s = max(TIME_GRAIN_S, np.ptp(rows["published_s"]))
    return cover(times_us, times_us, 1e6 * grain_s, MOST_BLOCK_RANGES)


def _pack_index(first: int, rows: Table) -> NewBlock:
    stored_s = one_range(rows["published_s"].min(), rows["published_s"].max())
    ranges = {Column.STORED_S: stored_s, Column.TIME_US: _time_ranges(rows)}
    for column, ids in ((Column.EVENT, rows["event"]), (Column.INCIDENT, rows["incident"])):
        ranges[column] = cover(own := ids[ids > 0], own, CHUNK_LINES, MOST_BLOCK_RANGES)
    digest = digest_of(rows["cursor"], rows["event"], rows["time_us"])
    return NewBlock(Role.INDEX, first, first + len(rows), _index_data(rows), ranges, digest)


_LINE_CHUNKS = Chunking(
    Series.LINES,
    Role.ROWS,
    CHUNK_LINES,
    _pack_lines,
    lambda block, lines: PackedLines.join([unpack_lines(block), lines]),
)
_INDEX_CHUNKS = Chunking(
    Series.LINES,
    Role.INDEX,
    CHUNK_INDEX,
    _pack_index,
    lambda block, rows: join([unpack_index(block), rows], LINE),
)


def tiles_of_index(segment: Segment) -> list[NewBlock]:
    """Return a complete segment's index by ground, if it is large. A search never gives a retraction."""
    units = segment.directory.chosen(segment.directory.of_role(Role.INDEX))
    rows = join([unpack_index(segment.read(unit)) for unit in units], LINE)
    if len(rows := rows.compress(~rows["retracted"])) < _LEAST_TILED:
        return []
    # Lines with no position get tiles of their own, as if they had a frame apart.
    frames = np.where(np.isnan(rows["x"]), -1, rows["frame"].astype(np.int64))
    tiles = []
    for piece in pieces_of(frames, np.nan_to_num(np.array([rows["x"], rows["y"]]).T), _TILE_LINES):
        ranges = {Column.TIME_US: _time_ranges(own := rows.take(piece))}
        for field, column in BOUNDS.items():
            if not np.isnan(low := np.fmin.reduce(own[field])):
                ranges[column] = one_range(low, np.fmax.reduce(own[field]))
        tiles.append(NewBlock(Role.TILE, units[0].first, units[-1].stop, _index_data(own), ranges))
    return tiles


def read_index(reader: BlockReader, test: Test) -> Iterator[Table]:
    """Yield the `LINE` rows of each block of the index that passes a test."""
    for segment in reader.segments(Series.LINES, test):
        directory = segment.directory
        for unit in directory.chosen(test(directory) & directory.of_role(Role.INDEX)):
            yield reader.table(segment, unit, unpack_index)


def read_lines(reader: BlockReader, cursors: Ints) -> Iterator[tuple[int, PackedLines]]:
    """Yield the first cursor and the lines of each block that has any of these cursors, which rise."""
    for directory, read in reader.segments(Series.LINES, lambda each: each.holding(cursors)):
        for unit in directory.chosen(directory.holding(cursors) & directory.of_role(Role.ROWS)):
            yield unit.first, unpack_lines(read(unit))


def last_before(reader: BlockReader, cursor: int) -> int:
    """Return the cursor of the last line before this one, or 0."""
    catalogue = reader.directory(Series.LINES, sealed=True)
    directories, sealed_stops = [reader.directory(Series.LINES)], catalogue.units["stop"]
    stop = sealed_stops.max(initial=1, where=sealed_stops <= cursor)
    # A segment may have holes, where lines were lost to damage.
    for whole in catalogue.chosen(catalogue.between(cursor, cursor)):
        directories.append(reader.sealed_segment(Series.LINES, whole).directory)
    stops = (each.units["stop"][each.of_role(Role.ROWS) & each.between(0, cursor)] for each in directories)
    return min(cursor, max(int(each.max(initial=stop)) for each in stops)) - 1
