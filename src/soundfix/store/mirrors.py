"""A second copy of each column of the archive that no block's checksum covers.

Each copy is an SQLite index, so `integrity_check` compares it with its table. Releases up to 0.4.0 keep it
up to date without knowing of it, as they would not a checksum. Their archives gain it before a node serves.
"""

import sqlite3
from collections.abc import Callable
from typing import Any

from soundfix.store.blocks import ArchiveDamaged

# The first column is the table's key. The events' other columns are in indexes already.
_COLUMNS = {
    "marks": "stop_id",
    "epochs": "epoch, key_frame, published_s",
    "reports": "first, count",
    "lines": "first, count",
    "events": "id, revisions, retracted, kind, frame, region, x + y, lat + lon",
    "report_times": "bucket, chunk",
    "late_reports": "array, boot, period, first_chunk, last_chunk",
    "late_chunks": "begun_s, chunk",
    "copies": "key",
}


def add_mirrors(db: sqlite3.Connection) -> None:
    """Make those that are missing."""
    for table, columns in _COLUMNS.items():
        db.execute(f"CREATE INDEX IF NOT EXISTS {table}_mirror ON {table} ({columns})")


def check_mirror(
    select: Callable[..., list[Any]], table: str, first: int = -(2**63), last: int = 2**63 - 1
) -> None:
    """Raise `ArchiveDamaged` unless rows with these keys match their copies. `select` is `Archive`'s."""
    if select("SELECT 1 FROM sqlite_master WHERE name = ?", f"{table}_mirror"):
        columns = _COLUMNS[table]
        rows, copies = (
            f"SELECT {columns} FROM {table} {source} WHERE {columns.partition(',')[0]} BETWEEN ?1 AND ?2"
            for source in ("NOT INDEXED", f"INDEXED BY {table}_mirror")
        )
        sql = f"SELECT 1 WHERE EXISTS ({rows} EXCEPT {copies}) OR EXISTS ({copies} EXCEPT {rows})"
        if select(sql, first, last):
            raise ArchiveDamaged(f"a row of the {table} differs from its copy")
