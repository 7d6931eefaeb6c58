"""Which chunks of the archive can hold a given report, however wrong its array's clock is.

`report_times` finds chunks by a report's time. Clocks that start at 1970 give the same times in every boot,
so it then finds a share of all history. A report that is received long after its time is therefore also
indexed by its array and boot. Any other lies in a chunk that was begun soon after its time, or before it.

The index covers the finished chunks from the first on, and says how far. Releases up to 0.4.0 ignore it, so
it may be absent or behind; the chunks past its end are found by time alone.
"""

import sqlite3
from collections.abc import Callable
from typing import Any

import msgspec
import numpy as np

from soundfix.model.arrays import Table
from soundfix.store.mirrors import by_key

# Both are part of the format.
_LATE_S = 3600
_PERIOD_S = 4096

_TABLES = (
    "late_reports (array INTEGER, boot INTEGER, period INTEGER, first_chunk INTEGER, last_chunk INTEGER, "
    "PRIMARY KEY (array, boot, period))",
    "late_chunks (begun_s REAL, chunk INTEGER, PRIMARY KEY (begun_s, chunk))",
)
_LAST_CHUNK = f"""coalesce(
    (SELECT chunk FROM {by_key("late_chunks")} {{}} ORDER BY begun_s DESC, chunk DESC LIMIT 1), -1)"""
_ARRAY, _BOOT, _PERIOD, _BUCKET = (f"json_extract(value, '$[{column}]')" for column in range(4))
_ADD = f"""
INSERT INTO late_reports SELECT {_ARRAY}, {_BOOT}, {_PERIOD}, ?1, ?1 FROM json_each(?2) WHERE true
ON CONFLICT (array, boot, period) DO UPDATE SET last_chunk = ?1
"""
_IN_BUCKETS = (
    f"SELECT DISTINCT chunk FROM json_each(?1) CROSS JOIN {by_key('report_times')} ON bucket = value"
)
_FIND = f"""
{_IN_BUCKETS} AND chunk > {_LAST_CHUNK.format("")}
UNION {_IN_BUCKETS} AND chunk <= {_LAST_CHUNK.format(f"WHERE begun_s <= (value + 1) * ?2 + {_LATE_S}")}
UNION SELECT chunk FROM json_each(?3)
CROSS JOIN {by_key("late_reports")} ON array = {_ARRAY} AND boot = {_BOOT} AND period = {_PERIOD}
CROSS JOIN {by_key("report_times")} ON bucket = {_BUCKET} AND chunk BETWEEN first_chunk AND last_chunk
"""


def num_indexed(db: sqlite3.Connection) -> int:
    """Return how many chunks the index covers, making its tables if need be."""
    for table in _TABLES:
        db.execute(f"CREATE TABLE IF NOT EXISTS {table} WITHOUT ROWID")
    return int(db.execute(f"SELECT {_LAST_CHUNK.format('')} + 1").fetchone()[0])


def index_chunk(db: sqlite3.Connection, chunk: int, reports: Table) -> None:
    """Add the first finished chunk that the index lacks."""
    late = reports[reports["received_s"] > reports["array_time_s"] + _LATE_S]
    db.execute(_ADD, [chunk, _keys(late, _PERIOD_S)])
    db.execute("INSERT INTO late_chunks VALUES (?, ?)", [float(reports["received_s"][0]), chunk])


def chunks_that_may_hold(select: Callable[..., list[Any]], reports: Table, bucket_s: int) -> list[int]:
    """Return every chunk in which one of these reports may be. `select` is the archive's."""
    buckets = msgspec.json.encode(np.unique(_count(reports, bucket_s)).tolist()).decode()
    if select("SELECT 1 FROM sqlite_master WHERE name = 'late_chunks'"):
        rows = select(_FIND, buckets, bucket_s, _keys(reports, _PERIOD_S, bucket_s))
    else:
        rows = select(_IN_BUCKETS, buckets)
    return [chunk for (chunk,) in rows]


def _count(reports: Table, unit_s: int) -> np.ndarray:
    return np.asarray(reports["array_time_s"] // unit_s).astype(np.int64)


def _keys(reports: Table, *units_s: int) -> str:
    """Return, as JSON, each distinct array, boot and time in these units."""
    columns = [reports["array"], reports["boot"], *(_count(reports, unit_s) for unit_s in units_s)]
    return msgspec.json.encode(set(zip(*(column.tolist() for column in columns), strict=True))).decode()
