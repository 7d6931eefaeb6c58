"""Writing the archive. Each `Changes` is one transaction, so the file is always the ledger at one position.

A write is not synced until `sync`: the log still holds whatever a power cut takes.
"""

import contextlib
import os
from collections.abc import Iterator
from pathlib import Path

import numpy as np

from soundfix.model.arrays import Table
from soundfix.store.archive.reader import (
    APPLICATION_ID,
    SHARED_OWNER,
    Archive,
    copies_key,
    unpack_copies_block,
)
from soundfix.store.database import Database, connect, naming_damage
from soundfix.store.disk import sync_path
from soundfix.store.schema.blocks import pack_table, seal
from soundfix.store.schema.copies import merged
from soundfix.store.schema.mirrors import add_mirrors
from soundfix.store.schema.retention import (
    DELETED_EPOCHS_PREFIX,
    DELETED_VERSIONS_PREFIX,
    HORIZON_KEY,
    deleted_spans,
    horizon_of,
)
from soundfix.store.schema.state import Changes, State
from soundfix.store.schema.state_rows import read_position, write_state
from soundfix.store.schema.versions import FORMAT, check_format
from soundfix.store.segments.conversion import Conversion
from soundfix.store.segments.directory import Series
from soundfix.store.segments.epochs import add_epoch
from soundfix.store.segments.frozen import has_frozen_tables
from soundfix.store.segments.ground import Cells
from soundfix.store.segments.lines import add_lines, index_rows
from soundfix.store.segments.parity import set_keeps_parity
from soundfix.store.segments.planes import pack_quickly
from soundfix.store.segments.reports import add_reports
from soundfix.store.segments.sealing import Sealed, list_sealed, write_next
from soundfix.store.segments.versions import add_link
from soundfix.store.segments.writer import TABLES, BlockWriter

FIRST_SCHEMA = f"""
PRAGMA application_id = {APPLICATION_ID};
PRAGMA user_version = {FORMAT};
BEGIN;
CREATE TABLE state (block BLOB NOT NULL);
CREATE TABLE names (block BLOB NOT NULL);
CREATE TABLE marks (stop_id INTEGER NOT NULL, block BLOB NOT NULL);
CREATE TABLE settings (key TEXT NOT NULL UNIQUE, block BLOB NOT NULL);
CREATE TABLE epochs (epoch INTEGER PRIMARY KEY, key_frame INTEGER, published_s REAL, block BLOB NOT NULL);
COMMIT;
"""
"""The tables that the archive of every release has. The first write adds the others."""
LATER_TABLES = (
    "TABLE IF NOT EXISTS copies (key INTEGER PRIMARY KEY, block BLOB NOT NULL)",
    "TABLE IF NOT EXISTS hints (block BLOB NOT NULL)",
    *TABLES,
)
# The write-ahead file is cut back to this after a long read has made it grow.
_WAL_LIMIT_BYTES = 16 * 2**20
# So many senders' copies have blocks of their own, and are the quicker to read. With a token for each of
# thousands of gateways, nearly every copy would need a block, and each block takes 0.3 ms to write.
_OWNERS_APART = 16
_DELETED_AT_ONCE = 1024  # So many blocks of copies take some tens of milliseconds to delete.


def create_archive(path: Path) -> None:
    """Make an empty archive, readable by its owner only. It appears whole or not at all."""
    draft = new_draft(path)
    with contextlib.closing(connect(draft)) as db:
        db.executescript(FIRST_SCHEMA)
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
    """The file's one writer. It belongs to one thread at a time.

    Unless it `has_peers` that keep the same history, each segment gets parity.
    """

    def __init__(self, path: Path, *, has_peers: bool = False) -> None:
        self._path, self._has_peers = path, has_peers
        self._is_upgraded = False
        self._cells: Cells | None = None
        with contextlib.ExitStack() as files, naming_damage():
            self._archive = files.enter_context(contextlib.closing(Archive(path, patience_s=0)))
            self._db, self._blocks = self._archive.connection, BlockWriter(self._archive.blocks)
            self._conversion = Conversion(self._blocks)
            # Some builds would write every sealed block once more, as zeros. Its pages are soon used again.
            self._db.execute("PRAGMA secure_delete = FAST")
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

    def position(self) -> int:
        """Return that of the last entry which the file has, whoever wrote it."""
        with naming_damage():
            return read_position(self._db)

    def write(self, changes: Changes) -> None:
        """Store the changes.

        A full or failing disk raises `sqlite3.OperationalError`, and the same changes can be given again.
        """
        with self.transaction():
            self._write(changes)

    @contextlib.contextmanager
    def transaction(self) -> Iterator[BlockWriter]:
        """Make some changes to the blocks, whole or not at all."""
        with naming_damage():
            self._db.execute("BEGIN IMMEDIATE")
            with self._db:
                if not self._is_upgraded:
                    _upgrade(self._archive)
                    set_keeps_parity(self._archive, not self._has_peers)
                yield self._blocks
        self._is_upgraded = True

    def sort_by(self, cells: Cells | None) -> None:
        """From the next segment on, sort each write of many reports by these cells."""
        self._cells = cells

    def delete_rows(self) -> bool:
        """Delete some of what lies behind the horizon in tables, and return whether there was any."""
        with self.transaction():
            kept_id = self._archive.horizon().report_id
            if has_frozen_tables(self._archive) and self._conversion.delete_reports(kept_id):
                return True
            sql = "DELETE FROM copies WHERE key IN (SELECT key FROM copies WHERE key % ? < ? LIMIT ?)"
            return (
                self._db.execute(sql, [copies_key(1, 0), copies_key(0, kept_id), _DELETED_AT_ONCE]).rowcount
                > 0
            )

    def list_sealed(self, sealed: Sealed) -> None:
        """Finish what `write_segment_file` began."""
        with self.transaction() as blocks:
            list_sealed(blocks, sealed)

    def seal_all(self) -> None:
        """Seal every complete segment. A running node writes their files on another thread instead."""
        while sealed := write_segment_file(self._archive, set()):
            self.list_sealed(sealed)

    def convert(self) -> bool:
        """Convert a little of what an earlier release wrote, and return whether there was any."""
        if not has_frozen_tables(self._archive):
            return False
        with self.transaction():
            self._conversion.step(self._archive.horizon().report_id, bool(self._archive.state().lost_lines))
        if not has_frozen_tables(self._archive):
            self._archive.select("VACUUM")
        return True

    def _write(self, changes: Changes) -> None:
        execute = self._db.execute
        write_state(self._db, changes.state, changes.same_checkpoints)
        if changes.arrays or changes.kinds:
            execute("INSERT INTO names VALUES (?)", [seal((changes.arrays, changes.kinds))])
        if changes.reports is not None:
            add_reports(self._blocks, changes.reports, self._cells)
        if changes.copies:
            self._add_copies(merged(changes.copies))
        if changes.marks is not None:
            execute("DELETE FROM marks")
            block = pack_quickly(changes.marks[1], rising=("received_s",))
            execute("INSERT INTO marks VALUES (?, ?)", [changes.marks[0], block])
        if changes.hint_blocks_kept is not None:
            newest = "SELECT rowid FROM hints ORDER BY rowid DESC LIMIT ?"
            execute(f"DELETE FROM hints WHERE rowid NOT IN ({newest})", [changes.hint_blocks_kept])
        if changes.hints:
            execute("INSERT INTO hints VALUES (?)", [seal(changes.hints)])
        if changes.lines:
            add_lines(self._blocks, changes.lines, index_rows(changes.lines))
        for number, link in changes.links:
            add_link(self._blocks, number, link, changes.state.active_s)
        for epoch, is_key_frame, block in changes.calibrations:
            execute("INSERT INTO epochs VALUES (?, ?, NULL, x'')", [epoch, is_key_frame])
            add_epoch(self._blocks, epoch, block, changes.state.active_s)
        for after, epoch, published_s in changes.in_force:
            sql = "UPDATE epochs SET published_s = ? WHERE epoch > ? AND epoch <= ?"
            execute(sql, [published_s, after, epoch])
        for key, setting in changes.settings.items():
            execute("INSERT OR REPLACE INTO settings VALUES (?, ?)", [key, seal(setting)])
        if HORIZON_KEY in changes.settings:
            self._delete(Series.REPORTS, 0, horizon_of(changes.settings).report_id)
        for first, stop in deleted_spans(changes.settings, DELETED_VERSIONS_PREFIX):
            self._delete(Series.VERSIONS, first, stop)
        for first, stop in deleted_spans(changes.settings, DELETED_EPOCHS_PREFIX):
            execute("DELETE FROM epochs WHERE epoch >= ? AND epoch < ?", [first, stop])
            self._delete(Series.EPOCHS, first, stop)

    def _delete(self, series: Series, first: int, stop: int) -> None:
        """Forget all that lies within a span. The files go later, once no reader can still want them."""
        for sealed in (False, True):
            directory = self._archive.blocks.directory(series, sealed=sealed)
            units = directory.units
            inside = (first <= units["first"]) & (units["first"] < stop) & (units["stop"] <= stop)
            self._blocks.remove(series, sealed, directory.only(inside))

    def _add_copies(self, copies: Table) -> None:
        owners = np.where(copies["owner"] <= _OWNERS_APART, copies["owner"], SHARED_OWNER)
        keys = copies_key(owners.astype(np.int64), copies["id"])
        for key in np.unique(keys).tolist():
            earlier = self._db.execute("SELECT block FROM copies WHERE key = ?", [key])
            rows = merged([*(unpack_copies_block(block) for (block,) in earlier), copies[keys == key]])
            block = pack_table(rows, rising=("id", "first_s", "received_s"))
            self._db.execute("INSERT OR REPLACE INTO copies VALUES (?, ?)", [key, block])


def write_segment_file(archive: Archive, damaged: set[int]) -> Sealed | None:
    """Do `write_next`, for `ArchiveWriter.list_sealed`."""
    with archive.snapshot():
        return write_next(archive.blocks, lambda: archive.state().position, damaged)


def upgrade_archive(path: Path) -> None:
    """Bring an archive, if there is one, to this release's format, which earlier releases refuse.

    It reads no history, so its time does not depend on the archive's size.
    """
    if path.exists():
        with contextlib.closing(Database(path)) as db, naming_damage(), db.connection:
            db.select("BEGIN IMMEDIATE")
            _upgrade(db)


def _upgrade(db: Database) -> None:
    if (found := db.select("PRAGMA user_version")[0][0]) != FORMAT:
        check_format(found, "the archive")
        db.select(f"PRAGMA user_version = {FORMAT}")
    for table in LATER_TABLES:
        db.select(f"CREATE {table}")
    add_mirrors(db)
