"""The file of the uplinks that a node has taken and the log does not have yet. Every call blocks.

It is no part of the site's history: a catch-up leaves it alone, and a restore only adds to it.
"""

import contextlib
import sqlite3
import zlib
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

import msgspec

from soundfix.store.database import connect, may_pass, naming_damage
from soundfix.store.disk import sync_path
from soundfix.store.schema.blocks import ArchiveDamaged

HOLD_FILE = "uplinks.sqlite"
_SCHEMA = """
PRAGMA auto_vacuum = FULL;
PRAGMA journal_mode = WAL;
PRAGMA journal_size_limit = 4194304;
PRAGMA synchronous = FULL;
CREATE TABLE IF NOT EXISTS uplinks (block BLOB NOT NULL UNIQUE);
CREATE TABLE IF NOT EXISTS heard (block BLOB PRIMARY KEY, time_s REAL NOT NULL) WITHOUT ROWID;
CREATE TABLE IF NOT EXISTS leads (sender TEXT PRIMARY KEY, lead_s REAL NOT NULL) WITHOUT ROWID;
"""
_CHECKSUM_BYTES = 4


class Uplink(NamedTuple):
    """One frame, and who brought it: a token's id, or `mqtt/NAME`."""

    sender: str
    array: str
    frame: bytes


class UplinkFile:
    """A call raises `ArchiveDamaged` for damage, and `sqlite3.Error` or `OSError` if the disk refuses."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._db: sqlite3.Connection | None = None

    def read(self) -> Iterator[Uplink]:
        """Yield the uplinks, oldest first. Damage is raised after all those that can still be read."""
        with _naming_faults():
            yield from _read(db := self._connection())
            (verdict,) = db.execute("PRAGMA integrity_check(1)").fetchone()
            db.executescript("BEGIN IMMEDIATE; DELETE FROM uplinks WHERE block IS NULL; ROLLBACK")
        if verdict != "ok":
            raise ArchiveDamaged(verdict)

    def look(self) -> Iterator[Uplink]:
        """Do the same but write nothing, since the file may be a running node's."""
        if self.path.exists() and self.path.stat().st_size:
            with _naming_faults(), contextlib.closing(connect(self.path, "ro")) as db:
                yield from _read(db)

    def read_times(self, uplinks: Iterable[Uplink]) -> tuple[dict[Uplink, float], dict[str, float]]:
        """Return the times of those of these uplinks that have one, and the senders' leads."""
        with _naming_faults():
            db = self._connection()
            times_s = dict(db.execute("SELECT block, time_s FROM heard WHERE typeof(time_s) = 'real'"))
            leads_s = dict(db.execute("SELECT sender, lead_s FROM leads WHERE typeof(lead_s) = 'real'"))
        return {each: times_s[block] for each in uplinks if (block := _row(each)[0]) in times_s}, leads_s

    def change(
        self, removed: Iterable[Uplink], added: Mapping[Uplink, float | None], leads_s: Mapping[str, float]
    ) -> None:
        """Remove some and then add others with their times, all safe from a power cut on return."""
        gone, new = list(map(_row, removed)), [(*_row(each), time_s) for each, time_s in added.items()]
        with _naming_faults(), self._connection() as db:
            db.execute("BEGIN IMMEDIATE")
            db.executemany("DELETE FROM uplinks WHERE block = ?", gone)
            db.executemany("DELETE FROM heard WHERE block = ?", gone)
            db.executemany("INSERT OR IGNORE INTO uplinks VALUES (?)", (row[:1] for row in new))
            db.executemany("INSERT OR IGNORE INTO heard VALUES (?, ?)", new)
            db.execute("DELETE FROM leads")
            db.executemany("INSERT INTO leads VALUES (?, ?)", leads_s.items())

    def close(self) -> None:
        """Release the file, until the next call."""
        if self._db is not None:
            self._db.close()
            self._db = None

    def _connection(self) -> sqlite3.Connection:
        if self._db is None:
            self.path.touch(0o600)
            try:
                self._db = connect(self.path)
                self._db.executescript(_SCHEMA)
                sync_path(self.path.parent)
            except BaseException:
                self.close()
                raise
        return self._db


@contextlib.contextmanager
def _naming_faults() -> Iterator[None]:
    """A file that can never be written is as bad as a damaged one: a new one can take its uplinks."""
    try:
        with naming_damage():
            yield
    except sqlite3.Error as error:
        if may_pass(error):
            raise
        raise ArchiveDamaged(str(error)) from error


def _read(db: sqlite3.Connection) -> Iterator[Uplink]:
    num_damaged = 0
    for (block,) in db.execute("SELECT CAST(block AS BLOB) FROM uplinks ORDER BY rowid"):
        if block and block == _with_checksum(block[_CHECKSUM_BYTES:]):
            yield msgspec.msgpack.decode(block[_CHECKSUM_BYTES:], type=Uplink)
        else:
            num_damaged += 1
    if num_damaged:
        raise ArchiveDamaged(f"{num_damaged} uplinks fail their checksums")


def _row(uplink: Uplink) -> tuple[bytes]:
    return (_with_checksum(msgspec.msgpack.encode(uplink)),)


def _with_checksum(data: bytes) -> bytes:
    return zlib.crc32(data).to_bytes(_CHECKSUM_BYTES) + data
