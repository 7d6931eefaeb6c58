"""An archive of format 1, and damage that SQLite does not see."""

import contextlib
import sqlite3
from pathlib import Path

FORMAT_1 = Path(__file__).parents[2] / "store" / "format-1.sqlite"


def change_unseen(path, change):
    """Changes a table as a flipped bit would, leaving its indexes as they are."""
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as db:
        indexes = db.execute("SELECT * FROM sqlite_master WHERE type = 'index' AND sql NOT NULL").fetchall()
        db.execute("PRAGMA writable_schema = ON")
        db.execute("DELETE FROM sqlite_master WHERE type = 'index' AND sql NOT NULL")
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as db:
        assert db.execute(change).rowcount
        db.execute("PRAGMA writable_schema = ON")
        db.executemany("INSERT INTO sqlite_master VALUES (?, ?, ?, ?, ?)", indexes)
