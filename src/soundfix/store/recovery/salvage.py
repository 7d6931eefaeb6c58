"""Makes a sound archive of all that can be read of a damaged one, which is left as it is.

The blocks that pass their checksums are copied, and every index is made anew from them. What is lost stays
lost, and nothing takes its place that could be a wrong answer:
- A report keeps its id, in a row that `is_lost`.
- The first reserve of a lost report becomes the report. A reserve is lost with its `COPY` row, and that row
  with it, so that its sender can bring it again.
- Lines leave a hole in the feed. An event whose newest is lost leaves history: it may be retracted.
- A segment whose file is missing, or has lost its directory, is lost whole.
- An epoch takes with it those that are stored as differences from it. So does a district's version, and
  also the epochs that name any of those.

The state, the roster, the settings and the marks cannot be done without. Each is kept twice, and
damage to both copies is raised.
"""

import contextlib
import itertools
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from soundfix.feed.packed.lines import PackedLines
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.report import REPORT
from soundfix.site.feed.withdrawals import is_reserve
from soundfix.store.archive.reader import Archive, unpack_copies_block
from soundfix.store.archive.writer import ArchiveWriter, create_archive
from soundfix.store.database import Database
from soundfix.store.log.interface import Entry as LogEntry
from soundfix.store.recovery.archive_files import keeping_segments, ledger_after
from soundfix.store.recovery.damaged import DamagedArchive, read_if_sound
from soundfix.store.recovery.salvaged_versions import SalvagedVersions
from soundfix.store.schema.blocks import ArchiveDamaged, join
from soundfix.store.schema.copies import COPY, succeeding
from soundfix.store.schema.state import Changes, State
from soundfix.store.segments.directory import END, Column, Directory, Role, Series, Unit
from soundfix.store.segments.epochs import add_epoch, read_epochs
from soundfix.store.segments.lines import (
    add_lines,
    index_rows,
    read_index,
    unlist,
    unpack_index,
    unpack_json_lines,
    unpack_lines,
)
from soundfix.store.segments.reader import Segment
from soundfix.store.segments.reports import CHUNK_REPORTS, lost_rows, unpack_reports


@dataclass(slots=True)
class Lost:
    """How many of each could not be read."""

    reports: int = 0
    lines: int = 0
    epochs: int = 0
    blocks_of_copies: int = 0


def salvage_archive(
    path: Path, copy_path: Path, rest: Sequence[LogEntry] = (), segments_of: Path | None = None
) -> Lost:
    """Write the copy, with the `rest` of the log taken in. The node may be running."""
    lost = Lost()
    create_archive(copy_path)
    with (
        keeping_segments(segments_of or path),
        contextlib.closing(DamagedArchive(path, segments_of)) as source,
        source.snapshot(),
        contextlib.closing(ArchiveWriter(copy_path)) as writer,
        contextlib.closing(Archive(copy_path)) as copy,
    ):
        state = _copy_essentials(source, writer, copy)
        _copy_reports(source, writer, state, lost)
        state.num_lost_reports += lost.reports
        _copy_lines(source, writer, state, lost)
        versions = SalvagedVersions(writer)
        versions.copy(source)
        _copy_epochs(source, writer, versions, lost)
        writer.write(Changes(state))
        changes = ledger_after(copy, rest).take_changes()
        for number, link in changes.links:
            versions.add(number, link, state.active_s)
        for epoch, is_key_frame, block in changes.calibrations:
            _copy_epoch(writer, (epoch, is_key_frame, None), block, versions, lost)
        changes.calibrations, changes.links, state = [], [], changes.state
        writer.write(changes)
        versions.mend(state, copy, last := _last_epoch(copy))
        again = []
        if last != state.stored_epoch:
            # The newest is lost, so the last that is left is stored again.
            state.stored_epoch += 1
            again.append((state.stored_epoch, True, copy.districts.key_frame(last)))
        writer.write(Changes(state, calibrations=again))
    return lost


def _copy_essentials(source: Archive, writer: ArchiveWriter, copy: Archive) -> State:
    state, roster = source.state(), source.roster()
    writer.write(Changes(state, roster.arrays.names, roster.kinds.names, settings=source.settings()))
    copy.connection.executemany("INSERT INTO marks VALUES (?, ?)", source.essential("marks"))
    for hints in source.hints():
        writer.write(Changes(state, hints=hints))
    return state


def _sound_reports(source: DamagedArchive) -> Iterator[Table]:
    """Yield the reports that are kept and can be read, in order of id."""

    def tables() -> Iterator[Table]:
        yield from (unpack_reports(block) for *_, block in filter(None, source.rows("reports", "first")))
        blocks = source.sound_blocks(Series.REPORTS, Role.ROWS, Role.TILE)
        for _, tiles in itertools.groupby(blocks, lambda each: each[0].first):
            yield join([unpack_reports(block) for _, block in tiles], REPORT)

    next_id = source.horizon().report_id
    for rows in tables():
        if len(rows := rows.compress(rows["id"] >= next_id)):
            next_id = int(rows["id"].max()) + 1
            yield rows.take(np.argsort(rows["id"]))


def _copy_reports(source: DamagedArchive, writer: ArchiveWriter, state: State, lost: Lost) -> None:
    next_id, received_s = source.horizon().report_id, 0.0
    reserves, promoted = _copy_copies(source, writer, state, lost)

    def fill(stop_id: int, at_s: float) -> None:
        for first_id in range(next_id, stop_id, CHUNK_REPORTS):
            ids = np.arange(first_id, min(first_id + CHUNK_REPORTS, stop_id))
            writer.write(Changes(state, reports=lost_rows(ids, at_s)))
            writer.seal_all()
            lost.reports += len(ids)

    for sound in _sound_reports(source):
        fill(int(sound["id"][0]), received_s or sound["received_s"][0])
        ids = np.arange(sound["id"][0], sound["id"][-1] + 1)
        rows = sound.take(sound["id"].searchsorted(ids))
        rows["sender"][_is_among(ids, promoted)] *= -1
        gone = rows["id"] != ids
        if lost.blocks_of_copies:
            gone |= is_reserve(rows) & ~_is_among(ids, reserves)
        rows[gone] = lost_rows(ids[gone], rows["received_s"][gone])
        lost.reports += int(gone.sum())
        writer.write(Changes(state, reports=rows))
        writer.seal_all()
        next_id, received_s = int(ids[-1]) + 1, rows["received_s"][-1]
    fill(state.next_report_id, received_s or state.received_s)


def _copy_copies(
    source: DamagedArchive, writer: ArchiveWriter, state: State, lost: Lost
) -> tuple[Ints, Ints]:
    """Return in order the ids of the reserves that stay so, and of those that become reports."""
    runs = (np.setxor1d(rows["id"], rows["id"] + 1) for rows in _sound_reports(source))
    edges = np.concatenate([np.zeros(0, np.int64), *runs])

    def is_readable(ids: Ints) -> Mask:
        return np.asarray(np.searchsorted(edges, ids, "right") % 2 == 1)

    reserves, promoted = [edges[:0]], [edges[:0]]
    for row in source.rows("copies", "key"):
        if row is None:
            lost.blocks_of_copies += 1
            continue
        copies = unpack_copies_block(row[-1])
        copies = copies.compress(~copies["differs"] | is_readable(copies["next_id"]))
        stays = is_readable(copies["id"])
        firsts, later = succeeding(copies.compress(~stays & copies["differs"]))
        copies = join([copies.compress(stays), later], COPY)
        writer.write(Changes(state, copies=[copies] if len(copies) else []))
        reserves.append(copies["next_id"][copies["differs"]])
        promoted.append(firsts)
    return np.sort(np.concatenate(reserves)), np.sort(np.concatenate(promoted))


def _is_among(ids: Ints, in_order: Ints) -> Mask:
    return np.asarray(np.searchsorted(in_order, ids) < np.searchsorted(in_order, ids, "right"))


def _copy_lines(source: DamagedArchive, writer: ArchiveWriter, state: State, lost: Lost) -> None:
    cursor, holes = state.cursor_base, list[tuple[int, int]]()

    def pass_over(after: int, last: int) -> None:
        for start, stop in [*state.holes, (last, last)]:
            if after < (end := min(start, last)):
                holes.append((after, end))
            after = max(after, stop)

    for first, lines in _sound_lines(source):
        pass_over(cursor, first - 1)
        cursor = first + len(lines) - 1
    pass_over(cursor, state.cursor)
    lost.lines, state.lost_lines = sum(stop - start for start, stop in holes), [*state.lost_lines, *holes]
    outdated = _Outdated(source, state.lost_lines)
    for _, lines in _sound_lines(source):
        index = index_rows(lines)
        unlist(index, outdated.among(index))
        with writer.transaction() as blocks:
            add_lines(blocks, lines, index)
        writer.seal_all()


def _sound_lines(source: DamagedArchive) -> Iterator[tuple[int, PackedLines]]:
    for *_, block in filter(None, source.rows("lines", "first")):
        lines = unpack_json_lines(block)
        yield int(lines.heads["cursor"][0]), lines
    for unit, block in source.sound_blocks(Series.LINES, Role.ROWS):
        yield unit.first, unpack_lines(block)


class _Outdated:
    """Knows the events whose newest line may be among the lost ones.

    The index of the lost lines names them. Where that is lost too, its directory still has their ranges.
    """

    def __init__(self, source: DamagedArchive, lost_lines: list[tuple[int, int]]) -> None:
        self._frozen, self._edges = source.frozen(), np.sort(np.array(lost_lines, np.int64).ravel())
        # Each row says that the events from its first number to its second may have a line at its third.
        self._revised = [np.zeros((0, 3), np.int64)]
        unlisted = [np.zeros(0, np.int64), *self._read_index(source.blocks.open_segment(Series.LINES))]
        catalogue = source.blocks.directory(Series.LINES, sealed=True)
        for whole, found in source.sealed_segments(Series.LINES) if lost_lines else ():
            if found is None:
                self._note_ranges(catalogue, whole)
            else:
                unlisted += self._read_index(found)
        self._unlisted = np.sort(np.concatenate(unlisted))
        self._lows, self._highs, self._cursors = np.concatenate(self._revised).T
        self._source = source

    def among(self, index: Table) -> Mask:
        """Return which of these `LINE` rows must leave history."""
        found = _is_among(index["cursor"], self._unlisted)
        events, last = index["event"], dict[int, int]()
        if self._frozen and int(index["cursor"][0]) in self._frozen.numbers("lines"):
            last = self._frozen.last_cursors(events)
            found |= ~np.isin(events, list(last))
        else:
            events = events[(self._lows.min(initial=END) <= events) & (events <= self._highs.max(initial=0))]
        for event in set(events.tolist()):
            cursors = self._cursors[(self._lows <= event) & (event <= self._highs)]
            cursor = int(cursors.max(initial=last.get(event, 0)))
            if self._is_lost(np.array(cursor)) and not self._has_line_after(event, cursor):
                found |= index["event"] == event
        return found

    def _has_line_after(self, event: int, cursor: int) -> bool:
        def test(directory: Directory) -> Mask:
            return directory.between(cursor + 1, END) & directory.meeting(Column.EVENT, [event], [event])

        with contextlib.suppress(ArchiveDamaged):
            for rows in read_index(self._source.blocks, test):
                if (rows["cursor"][rows["event"] == event] > cursor).any():
                    return True
        return False

    def _is_lost(self, cursors: Ints) -> Mask:
        return np.asarray(self._edges.searchsorted(cursors) % 2 == 1)

    def _read_index(self, segment: Segment) -> Iterator[Ints]:
        """Take note of a segment's lost lines, and yield the cursors that an earlier salvage unlisted."""
        for unit in segment.directory.chosen(segment.directory.of_role(Role.INDEX)):
            if (block := read_if_sound(segment, unit)) is None:
                self._note_ranges(segment.directory, unit)
                continue
            rows = unpack_index(block)
            gone = rows.compress(self._is_lost(rows["cursor"]))
            self._revised.append(np.column_stack([gone["event"], gone["event"], gone["cursor"]]))
            yield rows["cursor"][rows["event"] == 0]

    def _note_ranges(self, directory: Directory, unit: Unit) -> None:
        _, lows, highs = directory.only(directory.units["place"] == unit.place).ranges(Column.EVENT)
        cursors = np.arange(unit.first, unit.stop)
        for last in cursors[self._is_lost(cursors)][-1:]:
            self._revised.append(np.column_stack([lows, highs, np.full(len(lows), last)]).astype(np.int64))


def _copy_epochs(
    source: DamagedArchive, writer: ArchiveWriter, versions: SalvagedVersions, lost: Lost
) -> None:
    for row in source.rows("epochs", "epoch", "key_frame", "published_s"):
        blocks = []
        with contextlib.suppress(ArchiveDamaged):
            blocks = read_epochs(source.blocks, row[0], row[0] + 1) if row else []
        if row and blocks:
            _copy_epoch(writer, row[:3], blocks[0], versions, lost)
        else:
            lost.epochs += 1


def _copy_epoch(
    writer: ArchiveWriter,
    row: tuple[int, bool, float | None],
    block: bytes,
    versions: SalvagedVersions,
    lost: Lost,
) -> None:
    """A difference is lost with the epoch before it."""
    epoch, is_key_frame, published_s = row
    with writer.transaction() as blocks:
        if (is_key_frame or epoch == _last_epoch(blocks.reader.db) + 1) and versions.suffice_for(block):
            blocks.reader.db.select("INSERT INTO epochs VALUES (?, ?, ?, x'')", *row)
            add_epoch(blocks, epoch, block, published_s or 0.0)
        else:
            lost.epochs += 1
    writer.seal_all()


def _last_epoch(db: Database) -> int:
    return int(db.select("SELECT coalesce(max(epoch), 0) FROM epochs")[0][0])
