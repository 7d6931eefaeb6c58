"""Makes a sound archive of all that can be read of a damaged one, which is left as it is.

The blocks that pass their checksums are copied, and every index is made anew from them. What is lost stays
lost, and nothing takes its place that could be a wrong answer:
- A report keeps its id, in a row that `is_lost`.
- The first reserve of a lost report becomes the report. A reserve is lost with its `COPY` row, and that row
  with it, so that its sender can bring it again.
- Lines leave a hole in the feed. An event whose newest is lost leaves history: it may be retracted.
- An epoch takes with it those that are stored as differences from it.

The state, the roster, the settings and the marks cannot be done without. Each is kept twice, and
damage to both copies is raised.
"""

import contextlib
import sqlite3
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.report import HEARTBEAT_KIND, REPORT
from soundfix.site.feed.withdrawals import is_reserve
from soundfix.store.archive import CHUNK_REPORTS, Archive, connect, unpack_copies_block, unpack_reports_block
from soundfix.store.archive_events import newest_cursors
from soundfix.store.archive_files import ledger_after
from soundfix.store.archive_writer import ArchiveWriter, create_archive
from soundfix.store.blocks import ArchiveDamaged, join, seal, unseal, verify
from soundfix.store.copies import COPY, succeeding
from soundfix.store.epochs import pack_calibration
from soundfix.store.ledger import is_guarded
from soundfix.store.log import Entry as LogEntry
from soundfix.store.mirrors import ESSENTIALS
from soundfix.store.records import DeviceHints, Entry, decode_outline
from soundfix.store.state import Changes, Committed, State


@dataclass(slots=True)
class Lost:
    """How many of each could not be read."""

    reports: int = 0
    lines: int = 0
    epochs: int = 0
    blocks_of_copies: int = 0


class DamagedArchive(Archive):
    """Reads each table that is kept twice from whichever copy is sound."""

    def hints(self) -> list[DeviceHints]:
        """Return none if both copies are damaged, since the arrays' next reports bring them again."""
        with contextlib.suppress(ArchiveDamaged):
            return super().hints()
        return []

    def essential(self, table: str) -> list[Any]:
        """Return the rows of a table that is kept twice. A copy that has lost some gives way to the other."""
        if self.select("SELECT 1 FROM sqlite_master WHERE name = ?", f"{table}_twin"):
            ways = ["NOT INDEXED", f"INDEXED BY {table}_twin"]
        else:  # The archive of an earlier release has one copy.
            ways = ["NOT INDEXED"] * (self.select(f"PRAGMA integrity_check({table})") == [("ok",)])
        copies = []
        for way in ways:
            with contextlib.suppress(ArchiveDamaged):
                rows = self.select(f"SELECT {ESSENTIALS[table]} FROM {table} {way} ORDER BY rowid")
                for *_, block in rows:
                    verify(block)
                copies.append(rows)
        if not copies:
            raise ArchiveDamaged(f"its {table} cannot be read")
        copies.sort(key=len)
        shortest, longest = copies[0], copies[-1]
        if list(filter(set(shortest).__contains__, longest)) != shortest:
            raise ArchiveDamaged(f"the two copies of its {table} differ")
        return longest


def salvage_archive(path: Path, copy_path: Path, rest: Sequence[LogEntry] = ()) -> Lost:
    """Write the copy, with the `rest` of the log taken in. The node may be running."""
    lost = Lost()
    create_archive(copy_path)
    with (
        contextlib.closing(DamagedArchive(path)) as source,
        source.snapshot(),
        contextlib.closing(ArchiveWriter(copy_path)) as writer,
        contextlib.closing(connect(copy_path)) as db,
    ):
        state = _copy_essentials(source, writer, db)
        _copy_reports(source, writer, state, lost)
        _copy_lines(source, writer, state, lost)
        if state.lost_lines:
            _drop_outdated_events(source, db)
        _copy_epochs(source, db, lost)
        writer.write(Changes(state))
        with contextlib.closing(Archive(copy_path)) as copy:
            writer.write(changes := ledger_after(copy, rest).take_changes())
            _mend_epochs(copy, db, changes.state, lost)
    return lost


def _copy_essentials(source: Archive, writer: ArchiveWriter, db: sqlite3.Connection) -> State:
    state, roster = source.state(), source.roster()
    writer.write(Changes(state, roster.arrays.names, roster.kinds.names, settings=source.settings()))
    db.executemany("INSERT INTO marks VALUES (?, ?)", source.essential("marks"))
    for hints in source.hints():
        writer.write(Changes(state, hints=hints))
    return state


def _rows(source: Archive, table: str, *columns: str) -> Iterator[tuple[Any, ...] | None]:
    """Yield in order each row's columns, the first its key, and its block; None for one that is damaged."""
    listed, names = dict[int, tuple[Any, ...]](), ", ".join(columns)
    indexes = {name for (name,) in source.select("SELECT name FROM sqlite_master")}
    # A walk ends at a damaged page, so each way of listing the rows is walked from both ends.
    for name, way in ((table, "NOT INDEXED"), (f"{table}_mirror", f"INDEXED BY {table}_mirror")):
        for order in ("ASC", "DESC") if name in indexes else ():
            with contextlib.suppress(ArchiveDamaged):
                for row in source.scan(f"SELECT {names} FROM {table} {way} ORDER BY {columns[0]} {order}"):
                    listed[row[0]] = row
    for key in sorted(listed):
        try:
            rows = source.select(f"SELECT {names}, block FROM {table} WHERE {columns[0]} = ?", key)
            is_whole = bool(rows) and rows[0][:-1] == listed[key]
            if is_whole:
                verify(rows[0][-1])
        except ArchiveDamaged:
            is_whole = False
        yield rows[0] if is_whole else None


def _copy_reports(source: Archive, writer: ArchiveWriter, state: State, lost: Lost) -> None:
    next_id, received_s = 0, 0.0
    reserves, promoted = _copy_copies(source, writer, state, lost)

    def fill(stop_id: int, at_s: float) -> None:
        for first_id in range(next_id, stop_id, CHUNK_REPORTS):
            ids = np.arange(first_id, min(first_id + CHUNK_REPORTS, stop_id))
            writer.write(Changes(state, reports=_lost_rows(ids, at_s)))
            lost.reports += len(ids)

    for *_, block in filter(None, _rows(source, "reports", "first")):
        if (rows := unpack_reports_block(block).copy())["id"][0] >= next_id:
            fill(int(rows["id"][0]), received_s or rows["received_s"][0])
            rows["sender"][_is_among(rows["id"], promoted)] *= -1
            if lost.blocks_of_copies:
                orphans = is_reserve(rows) & ~_is_among(rows["id"], reserves)
                rows[orphans] = _lost_rows(rows["id"][orphans], rows["received_s"][orphans])
                lost.reports += int(orphans.sum())
            writer.write(Changes(state, reports=rows))
            next_id, received_s = int(rows["id"][-1]) + 1, rows["received_s"][-1]
    fill(state.next_report_id, received_s or state.received_s)


def _lost_rows(ids: Ints, received_s: float | Floats) -> Table:
    rows = np.zeros(len(ids), REPORT)
    rows["id"], rows["received_s"] = ids, received_s
    rows["seq"], rows["kind"], rows["array_time_s"] = -1, HEARTBEAT_KIND, np.nan
    return rows


def _copy_copies(source: Archive, writer: ArchiveWriter, state: State, lost: Lost) -> tuple[Ints, Ints]:
    """Return in order the ids of the reserves that stay so, and of those that become reports."""
    blocks = filter(None, _rows(source, "reports", "first", "count"))
    edges = np.array([edge for first, count, _ in blocks for edge in (first, first + count)], np.int64)

    def is_readable(ids: Ints) -> Mask:
        return np.asarray(np.searchsorted(edges, ids, "right") % 2 == 1)

    reserves, promoted = [edges[:0]], [edges[:0]]
    for row in _rows(source, "copies", "key"):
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


def _copy_lines(source: Archive, writer: ArchiveWriter, state: State, lost: Lost) -> None:
    cursor, guarded, holes = state.cursor_base, is_guarded(state, source.settings()), list[tuple[int, int]]()

    def pass_over(after: int, last: int) -> None:
        for start, stop in [*state.holes, (last, last)]:
            if after < (end := min(start, last)):
                holes.append((after, end))
            after = max(after, stop)

    for *_, block in filter(None, _rows(source, "lines", "first")):
        entries = [(entry, decode_outline(entry.json)) for entry in unseal(block, list[Entry])]
        lines = [Committed(int(line.cursor), entry, line, guarded) for entry, line in entries]
        if lines[0].cursor > cursor:
            pass_over(cursor, lines[0].cursor - 1)
            writer.write(Changes(state, lines=lines))
            cursor = lines[-1].cursor
    pass_over(cursor, state.cursor)
    lost.lines, state.lost_lines = sum(stop - start for start, stop in holes), [*state.lost_lines, *holes]


def _drop_outdated_events(source: Archive, db: sqlite3.Connection) -> None:
    sql = "SELECT id, revisions FROM events NOT INDEXED WHERE id = ?"
    outdated = [
        row[:1]
        for row in db.execute("SELECT id, revisions FROM events")
        if newest_cursors(source.select(sql, row[0])) != newest_cursors([row])
    ]
    db.execute("BEGIN")
    db.executemany("DELETE FROM events WHERE id = ?", outdated)
    db.execute("COMMIT")


def _copy_epochs(source: Archive, db: sqlite3.Connection, lost: Lost) -> None:
    for row in _rows(source, "epochs", "epoch", "key_frame", "published_s"):
        lost.epochs += row is None
        db.executemany("INSERT INTO epochs VALUES (?, ?, ?, ?)", [row] if row else [])


def _mend_epochs(copy: Archive, db: sqlite3.Connection, state: State, lost: Lost) -> None:
    """Drop the differences that have no base. If the newest is lost, store again the last that is left."""
    last = 0
    for epoch, is_key_frame in copy.select("SELECT epoch, key_frame FROM epochs ORDER BY epoch"):
        if is_key_frame or epoch == last + 1:
            last = epoch
        else:
            db.execute("DELETE FROM epochs WHERE epoch = ?", [epoch])
            lost.epochs += 1
    if last != state.stored_epoch:
        state = msgspec.structs.replace(state, stored_epoch=state.stored_epoch + 1)
        block = pack_calibration(copy.calibration(last), None)
        db.execute("INSERT INTO epochs VALUES (?, true, NULL, ?)", [state.stored_epoch, block])
        db.execute("UPDATE state SET block = ?", [seal(state)])
