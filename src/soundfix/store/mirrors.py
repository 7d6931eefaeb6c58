"""A second copy of each column of the archive that no block's checksum covers.

Each copy is an SQLite index, so `integrity_check` compares it with its table. The archive of an earlier
release gains it before a node serves. The few tables that a site cannot do without are copied whole.

A search cannot see that damage has hidden a row from it. So a statement that names its index is run
on that index's copy too, and the two answers must agree.
"""

import re
import sqlite3
from collections.abc import Callable
from typing import Any

from soundfix.store.blocks import ArchiveDamaged

# The first column is the table's key.
_COLUMNS = {
    "marks": "stop_id",
    "epochs": "epoch, key_frame, published_s",
    "reports": "first, count",
    "lines": "first, count",
    "events": "id, revisions",
    "report_times": "bucket, chunk",
    "late_reports": "array, boot, period, first_chunk, last_chunk",
    "late_chunks": "begun_s, chunk",
    "copies": "key",
    "departures": "incident, event, cursor",
}
_EVENT_COLUMNS = {
    "events_by_time": "time_us, id, revisions, retracted, kind, incident, frame, region, x, y, lat, lon",
    "events_by_incident": "incident, time_us, id, revisions, retracted, kind",
}
ESSENTIALS = {
    "state": "block",
    "names": "block",
    "settings": "block",
    "marks": "stop_id, block",
    "hints": "block",
}
"""The tables that are kept twice, each with the columns that its index `TABLE_twin` holds."""
_NAMED_INDEX = re.compile(
    r"INDEXED BY (?:(events_by_\w+)|sqlite_autoindex_(\w+)_1)|(events)( AS \w+)? NOT INDEXED"
)


def by_key(table: str) -> str:
    """Return how a statement names a table without row ids, so that its answer is checked."""
    return f"{table} INDEXED BY sqlite_autoindex_{table}_1"


def mirrored(sql: str) -> str | None:
    """Return the same statement by the copies of the indexes that it names, if it names any."""

    def by_copy(found: re.Match[str]) -> str:
        index, keyed, table, alias = found.groups("")
        return f"{table}{alias} INDEXED BY {index or keyed or table}_mirror"

    twin, count = _NAMED_INDEX.subn(by_copy, sql)
    return twin if count else None


def has_mirrors(select: Callable[..., list[Any]], twin: str) -> bool:
    """Return whether the archive has all that a `mirrored` statement names."""
    names = {name for (name,) in select("SELECT name FROM sqlite_master WHERE type = 'index'")}
    return names.issuperset(re.findall(r"\w+_mirror", twin))


def add_mirrors(db: sqlite3.Connection) -> None:
    """Make those that are missing."""
    for table, columns in _COLUMNS.items():
        db.execute(f"CREATE INDEX IF NOT EXISTS {table}_mirror ON {table} ({columns})")
    for table, columns in ESSENTIALS.items():
        db.execute(f"CREATE INDEX IF NOT EXISTS {table}_twin ON {table} ({columns})")
    for index, columns in _EVENT_COLUMNS.items():
        db.execute(f"CREATE INDEX IF NOT EXISTS {index}_mirror ON events ({columns})")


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
