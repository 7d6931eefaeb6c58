"""The archive's SQLite file: opening it, reading it at one moment, and telling damage from other errors."""

import contextlib
import sqlite3
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec

from soundfix.store.schema.blocks import ArchiveDamaged

_DAMAGE_CODES = (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB)
# These say nothing of what the file holds: there is no room, memory, descriptor or lock to be had just now.
_PASSING_CODES = (
    *(sqlite3.SQLITE_FULL, sqlite3.SQLITE_IOERR, sqlite3.SQLITE_NOMEM, sqlite3.SQLITE_CANTOPEN),
    *(sqlite3.SQLITE_BUSY, sqlite3.SQLITE_LOCKED, sqlite3.SQLITE_PROTOCOL, sqlite3.SQLITE_PERM),
)


def connect(path: Path, mode: str = "rw") -> sqlite3.Connection:
    """Open an SQLite file, with no implicit transactions."""
    uri = f"{path.resolve().as_uri()}?mode={mode}"
    return sqlite3.connect(uri, uri=True, isolation_level=None, check_same_thread=False)


@contextlib.contextmanager
def naming_damage() -> Iterator[None]:
    """Raise `ArchiveDamaged` where SQLite finds its file corrupt."""
    try:
        yield
    except sqlite3.DatabaseError as error:
        if error_code(error) in _DAMAGE_CODES:
            raise ArchiveDamaged(str(error)) from error
        raise
    except UnicodeDecodeError as error:
        # Python fails to decode a message of SQLite's that quotes a damaged byte.
        raise ArchiveDamaged(error.object.decode(errors="replace")) from error


def error_code(error: Exception) -> int:
    """Return SQLite's primary result code, or 0."""
    return int(getattr(error, "sqlite_errorcode", 0)) & 0xFF


def may_pass(error: Exception) -> bool:
    """Return whether the same call may work later on the same file."""
    return error_code(error) in _PASSING_CODES


def as_json(values: object) -> str:
    """Return a list for `json_each`, which passes SQLite many values in one call."""
    return msgspec.json.encode(values).decode()


class Database:
    """One connection. It belongs to one thread at a time."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.connection = connect(path)

    def close(self) -> None:
        """Close the file."""
        self.connection.close()

    def select(self, sql: str, *values: object) -> list[Any]:
        """Return the rows of one statement."""
        with naming_damage():
            return self.connection.execute(sql, values).fetchall()

    def scan(self, sql: str) -> Iterator[Any]:
        """Yield the rows of one statement, however many."""
        with naming_damage():
            yield from self.connection.execute(sql)

    def has(self, name: str) -> bool:
        """Return whether there is such a table or index. An earlier release's archive has other ones."""
        return bool(self.select("SELECT count(*) FROM sqlite_master WHERE name = ?", name)[0][0])

    @contextlib.contextmanager
    def snapshot(self) -> Iterator[None]:
        """Make several calls see the same moment. It may be nested."""
        if self.connection.in_transaction:
            yield
            return
        self.connection.execute("BEGIN")
        try:
            yield
        finally:
            self.connection.rollback()
