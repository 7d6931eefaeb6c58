"""Writing the archive. Each `Changes` is one transaction, so the file is always the ledger at one position.

A write is not synced until `sync`: the log still holds whatever a power cut takes.
"""

import contextlib
import os
import sqlite3
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from soundfix.model.arrays import Table
from soundfix.model.ids import number_of
from soundfix.model.report import REPORT
from soundfix.store.archive import (
    APPLICATION_ID,
    BUCKET_S,
    CHUNK_LINES,
    CHUNK_REPORTS,
    as_json,
    connect,
    copies_key,
    naming_damage,
    unpack_copies_block,
    unpack_reports_block,
)
from soundfix.store.archive_events import INDEX_COLUMNS, index_values
from soundfix.store.blocks import ArchiveDamaged, join, pack_table, seal, unseal
from soundfix.store.copies import merged
from soundfix.store.departures import DEPARTURES_TABLE, note_departures
from soundfix.store.disk import sync_path
from soundfix.store.late_index import index_chunk, num_indexed
from soundfix.store.mirrors import add_mirrors
from soundfix.store.records import Entry
from soundfix.store.state import Changes, Committed, State
from soundfix.store.versions import FORMAT, check_format

SCHEMA = f"""
PRAGMA application_id = {APPLICATION_ID};
PRAGMA user_version = {FORMAT};
BEGIN;
CREATE TABLE state (block BLOB NOT NULL);
CREATE TABLE names (block BLOB NOT NULL);
CREATE TABLE marks (stop_id INTEGER NOT NULL, block BLOB NOT NULL);
CREATE TABLE settings (key TEXT NOT NULL UNIQUE, block BLOB NOT NULL);
CREATE TABLE reports (first INTEGER PRIMARY KEY, count INTEGER NOT NULL, block BLOB NOT NULL);
CREATE TABLE report_times (bucket INTEGER, chunk INTEGER, PRIMARY KEY (bucket, chunk)) WITHOUT ROWID;
CREATE TABLE lines (first INTEGER PRIMARY KEY, count INTEGER NOT NULL, block BLOB NOT NULL);
CREATE TABLE epochs (epoch INTEGER PRIMARY KEY, key_frame INTEGER, published_s REAL, block BLOB NOT NULL);
CREATE TABLE events (
    id INTEGER PRIMARY KEY, -- the cursor of its first line
    revisions TEXT NOT NULL, -- each line's cursor less the id, followed by a space
    time_us INTEGER, retracted INTEGER, kind TEXT, incident INTEGER,
    frame TEXT, region TEXT, x REAL, y REAL, lat REAL, lon REAL
);
CREATE INDEX events_by_time ON events (time_us);
CREATE INDEX events_by_incident ON events (incident, time_us);
COMMIT;
"""
COPIES_TABLE = "CREATE TABLE IF NOT EXISTS copies (key INTEGER PRIMARY KEY, block BLOB NOT NULL)"
HINTS_TABLE = "CREATE TABLE IF NOT EXISTS hints (block BLOB NOT NULL)"
# One statement for all the lines: a call for each would contend with the event loop for Python's lock.
_INDEX_EVENTS = f"""
INSERT INTO events (id, revisions, {", ".join(INDEX_COLUMNS)})
SELECT {", ".join(f"json_extract(value, '$[{column}]')" for column in range(2 + len(INDEX_COLUMNS)))}
FROM json_each(?) WHERE true
ON CONFLICT (id) DO UPDATE SET revisions = revisions || excluded.revisions,
{", ".join(f"{column} = excluded.{column}" for column in INDEX_COLUMNS)}
"""
_INDEX_TIMES = "INSERT OR IGNORE INTO report_times SELECT value, ? FROM json_each(?)"
# The write-ahead file is cut back to this after a long read has made it grow.
_WAL_LIMIT_BYTES = 16 * 2**20
# Each write indexes this many more chunks than it fills, until the index has all that an older release wrote.
_OLD_CHUNKS_A_WRITE = 8


@dataclass(frozen=True, slots=True)
class _Series:
    """A table of numbered things in chunks."""

    table: str
    chunk_size: int
    pack: Callable[[Any], bytes]
    prepend: Callable[[bytes, Any], Any]


_REPORTS = _Series(
    "reports",
    CHUNK_REPORTS,
    lambda rows: pack_table(rows, rising=("id", "received_s")),
    lambda block, rows: join([unpack_reports_block(block), rows], REPORT),
)
_LINES = _Series("lines", CHUNK_LINES, seal, lambda block, entries: unseal(block, list[Entry]) + entries)


def create_archive(path: Path) -> None:
    """Make an empty archive, readable by its owner only. It appears whole or not at all."""
    draft = new_draft(path)
    with contextlib.closing(connect(draft)) as db:
        db.executescript(SCHEMA)
        db.execute("INSERT INTO state VALUES (?)", [seal(State())])
    install(draft, path)


def new_draft(path: Path) -> Path:
    """Return an empty private file beside the path, to be filled and then given to `install`."""
    draft = path.with_name(path.name + ".part")
    path.parent.mkdir(parents=True, exist_ok=True)
    remove_archive(draft)
    draft.touch(0o600)
    return draft


def remove_archive(path: Path) -> None:
    """Delete an archive that nobody has open, with SQLite's side files."""
    path.unlink(missing_ok=True)
    _remove_side_files(path)


def _remove_side_files(path: Path) -> None:
    for suffix in ("-wal", "-shm", "-journal"):
        path.with_name(path.name + suffix).unlink(missing_ok=True)


def install(draft: Path, path: Path) -> None:
    """Put a closed archive in the place of one that nobody has open, durably."""
    sync_path(draft)
    _remove_side_files(path)
    sync_path(path.parent)
    draft.rename(path)
    sync_path(path.parent)


class SyncFailed(OSError):
    """The kernel may drop the pages that it failed to write, so a retry proves nothing: see `take_over`."""


class ArchiveWriter:
    """The file's one writer. It belongs to one thread at a time."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._is_upgraded = False
        with contextlib.ExitStack() as files, naming_damage():
            self._db = files.enter_context(contextlib.closing(connect(path)))
            self._db.execute("PRAGMA journal_mode = WAL")
            self._db.execute(f"PRAGMA journal_size_limit = {_WAL_LIMIT_BYTES}")
            self._db.execute("PRAGMA synchronous = NORMAL")
            self._db.execute("SELECT 1 FROM state").fetchall()  # creates the write-ahead file
            # It is kept open, so that a sync needs no free descriptor, and hears of every failed write.
            self._wal = files.enter_context(path.with_name(path.name + "-wal").open("rb"))
            sync_path(path.parent)
            self._files = files.pop_all()

    def sync(self) -> None:
        """Make every finished write safe from a power cut. Another thread may be writing meanwhile.

        SQLite syncs the main file itself before it reuses the write-ahead file, so that one is enough.
        """
        try:
            os.fsync(self._wal)
        except OSError as error:
            raise SyncFailed(f"the disk refused to sync {self._path.name}: {error}") from error

    def close(self) -> None:
        """Close the file."""
        self._files.close()

    def write(self, changes: Changes) -> None:
        """Store the changes.

        A full or failing disk raises `sqlite3.OperationalError`, and the same changes can be given again.
        """
        with naming_damage():
            self._db.execute("BEGIN IMMEDIATE")
            with self._db:
                if not self._is_upgraded:
                    _upgrade(self._db)
                self._write(changes)
        self._is_upgraded = True

    def _write(self, changes: Changes) -> None:
        execute = self._db.execute
        execute("UPDATE state SET block = ?", [seal(changes.state)])
        if changes.arrays or changes.kinds:
            execute("INSERT INTO names VALUES (?)", [seal((changes.arrays, changes.kinds))])
        if changes.reports is not None:
            self._add_reports(changes.reports)
        if changes.copies:
            self._add_copies(merged(changes.copies))
        if changes.marks is not None:
            execute("DELETE FROM marks")
            execute(
                "INSERT INTO marks VALUES (?, ?)", [changes.state.next_report_id, pack_table(changes.marks)]
            )
        if changes.hints_are_whole:
            execute("DELETE FROM hints")
        if changes.hints:
            execute("INSERT INTO hints VALUES (?)", [seal(changes.hints)])
        if changes.lines:
            self._extend(_LINES, changes.lines[0].cursor, [line.entry for line in changes.lines])
            note_departures(self._db, changes.lines)
            execute(_INDEX_EVENTS, [as_json(_event_rows(changes.lines))])
        for calibration in changes.calibrations:
            execute("INSERT INTO epochs VALUES (?, ?, NULL, ?)", calibration)
        for after, epoch, published_s in changes.in_force:
            sql = "UPDATE epochs SET published_s = ? WHERE epoch > ? AND epoch <= ?"
            execute(sql, [published_s, after, epoch])
        for key, setting in changes.settings.items():
            execute("INSERT OR REPLACE INTO settings VALUES (?, ?)", [key, seal(setting)])

    def _add_reports(self, reports: Table) -> None:
        self._extend(_REPORTS, int(reports["id"][0]), reports)
        chunks = reports["id"] // CHUNK_REPORTS
        for chunk in range(chunks[0], chunks[-1] + 1):
            times_s = [reports[name][chunks == chunk] for name in ("array_time_s", "received_s")]
            buckets = np.unique(np.concatenate(times_s) // BUCKET_S)
            buckets = buckets[~np.isnan(buckets)].astype(np.int64)  # A lost report has no time.
            self._db.execute(_INDEX_TIMES, [chunk, as_json(buckets.tolist())])
        self._index_finished(len(reports) // CHUNK_REPORTS + _OLD_CHUNKS_A_WRITE)

    def _add_copies(self, copies: Table) -> None:
        keys = copies_key(copies["owner"].astype(np.int64), copies["id"])
        for key in np.unique(keys).tolist():
            earlier = self._db.execute("SELECT block FROM copies WHERE key = ?", [key])
            rows = merged([*(unpack_copies_block(block) for (block,) in earlier), copies[keys == key]])
            block = pack_table(rows, rising=("id", "first_s", "received_s"))
            self._db.execute("INSERT OR REPLACE INTO copies VALUES (?, ?)", [key, block])

    def _index_finished(self, most_chunks: int) -> None:
        first = num_indexed(self._db)
        sql = "SELECT block FROM reports WHERE first = ? AND count = ?"
        # Damage to old history must not stop new reports. It is dealt with when somebody reads it.
        with contextlib.suppress(ArchiveDamaged):
            for chunk in range(first, first + most_chunks):
                if not (row := self._db.execute(sql, [chunk * CHUNK_REPORTS, CHUNK_REPORTS]).fetchone()):
                    break
                index_chunk(self._db, chunk, unpack_reports_block(row[0]))

    def _extend(self, series: _Series, first: int, items: Table | list[Entry]) -> None:
        start = 0
        while start < len(items):
            stop = start + series.chunk_size - (first + start) % series.chunk_size
            self._add_block(series, first + start, items[start:stop])
            start = stop

    def _add_block(self, series: _Series, first: int, items: Table | list[Entry]) -> None:
        """Add to the open chunk, swallowing earlier blocks unless they are over twice as long.

        The open chunk then has a logarithmic number of blocks, however slowly it fills.
        """
        finishes = (first + len(items)) % series.chunk_size == 0
        sql = f"SELECT first, count, block FROM {series.table} WHERE first >= ? ORDER BY first DESC"
        for start, count, block in self._db.execute(sql, [first - first % series.chunk_size]).fetchall():
            if start + count != first or (count > 2 * len(items) and not finishes):
                break
            first, items = start, series.prepend(block, items)
        self._db.execute(f"DELETE FROM {series.table} WHERE first >= ?", [first])
        row = [first, len(items), series.pack(items)]
        self._db.execute(f"INSERT INTO {series.table} VALUES (?, ?, ?)", row)


def upgrade_archive(path: Path) -> None:
    """Bring an archive, if there is one, to this release's format, which earlier releases refuse."""
    if path.exists():
        with naming_damage(), contextlib.closing(connect(path)) as db, db:
            db.execute("BEGIN IMMEDIATE")
            _upgrade(db)


def _upgrade(db: sqlite3.Connection) -> None:
    if (found := db.execute("PRAGMA user_version").fetchone()[0]) != FORMAT:
        check_format(found, "the archive")
        db.execute(f"PRAGMA user_version = {FORMAT}")
    num_indexed(db)  # makes its tables
    db.execute(COPIES_TABLE)
    db.execute(DEPARTURES_TABLE)
    db.execute(HINTS_TABLE)
    add_mirrors(db)


def _event_rows(lines: Sequence[Committed]) -> list[tuple[object, ...]]:
    """Return one row for each event: its new revisions, and the columns of the newest."""
    revisions: dict[int, str] = {}
    newest = {}
    for line in lines:
        event = number_of(line.location.event)
        revisions[event] = f"{revisions.get(event, '')}{line.cursor - event} "
        newest[event] = line.location
    return [(event, revisions[event], *index_values(at)) for event, at in newest.items()]
