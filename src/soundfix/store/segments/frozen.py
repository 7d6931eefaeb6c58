"""Reads the tables in which formats 1 and 2 kept all of history.

An upgrade leaves them as they are, so it takes no time. They are never added to. A running node converts them
to segments from the newest rows back, and drops them once they are empty: see `conversion`.

| Table | Holds |
|---|---|
| `reports`, `lines` | Blocks, by `first` and `count`. None spans two chunks. |
| `report_times` | Which chunks have a report in each 16 s, by either of its times. |
| `events` | Each event's cursors, less its id, and the time and the incident of its newest line. |
| `departures` | The events that have left each incident. |
| `late_reports`, `late_chunks` | An index that is no longer used. |
"""

import bisect
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import numpy as np

from soundfix.feed.packed.lines import PackedLines
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.report import REPORT
from soundfix.store.database import Database, as_json
from soundfix.store.schema.blocks import ArchiveDamaged, join
from soundfix.store.schema.mirrors import check_mirror
from soundfix.store.segments.directory import DAY_S
from soundfix.store.segments.lines import LINE, code_of, index_rows, kind_code, unpack_json_lines
from soundfix.store.segments.reader import BlockReader
from soundfix.store.segments.reports import unpack_reports

FROZEN_TABLES = ("reports", "lines", "report_times", "events", "departures", "late_reports", "late_chunks")
FROZEN_SCHEMA = """
CREATE TABLE reports (first INTEGER PRIMARY KEY, count, block);
CREATE TABLE report_times (bucket, chunk, PRIMARY KEY (bucket, chunk)) WITHOUT ROWID;
CREATE TABLE lines (first INTEGER PRIMARY KEY, count, block);
CREATE TABLE events (id INTEGER PRIMARY KEY,
    revisions, time_us, retracted, kind, incident, frame, region, x, y, lat, lon);
CREATE INDEX events_by_time ON events (time_us);
CREATE INDEX events_by_incident ON events (incident, time_us);
"""
"""What this module needs of the tables."""
# These three are part of the old formats.
OLD_CHUNK_REPORTS = 4096
OLD_CHUNK_LINES = 256
_BUCKET_S = 16

_FIRST_EVENTS = 256  # In a batch. A page of a search needs about so many.
_MOST_EVENTS = 4096  # A search that finds little goes on in larger batches, up to this.
_SIFTED_BY = ("time_us", "retracted", "x", "y", "lat", "lon")
_LIST = "(SELECT value FROM json_each(?))"


def has_frozen_tables(db: Database) -> bool:
    """Return whether an earlier release's tables have yet to be converted."""
    return db.has("events")


class Frozen:
    """The caller holds a snapshot in which the tables exist."""

    def __init__(self, reader: BlockReader) -> None:
        self._reader, self._db = reader, reader.db

    def numbers(self, table: str, before: int = 2**63 - 1) -> range:
        """Return the span of the ids or cursors, below a limit, that a table has blocks for."""
        sql = f"""SELECT (SELECT min(first) FROM {table}), min(first + count, ?1)
            FROM {table} WHERE first < ?1 ORDER BY first DESC LIMIT 1"""
        return range(*next(iter(self._db.select(sql, before)), (0, 0)))

    def blocks(self, table: str, first: int, stop: int) -> list[tuple[int, bytes]]:
        """Return in order the blocks that begin in a span, each with its first number."""
        check_mirror(self._db, table, first, stop - 1)
        sql = f"SELECT first, block FROM {table} WHERE first >= ? AND first < ? ORDER BY first"
        return self._db.select(sql, first, stop)

    def reports_between(self, first_id: int, stop_id: int) -> Iterator[Table]:
        """Yield the chunks that have any of these ids."""
        ids = self.numbers("reports", stop_id)
        if ids := range(max(first_id, ids.start), ids.stop):
            yield from map(
                self._report_chunk, range(ids[0] // OLD_CHUNK_REPORTS, ids[-1] // OLD_CHUNK_REPORTS + 1)
            )

    def reports_at(self, lows_s: Floats, highs_s: Floats) -> Iterator[Table]:
        """Yield the chunks that may have a `received_s` or an `array_time_s` in any of these ranges."""
        buckets = np.unique(np.column_stack([lows_s, highs_s]).clip(-1e15, 1e15) // _BUCKET_S, axis=0)
        sql = """SELECT DISTINCT chunk FROM json_each(?) CROSS JOIN report_times INDEXED BY {}
            ON bucket BETWEEN json_extract(value, '$[0]') AND json_extract(value, '$[1]')"""
        indexes, ids = ("sqlite_autoindex_report_times_1", "report_times_mirror"), self.numbers("reports")
        for (chunk,) in self._checked(sql, *indexes, as_json(buckets.astype(np.int64).tolist())):
            if ids.start <= chunk * OLD_CHUNK_REPORTS < ids.stop:
                yield self._report_chunk(chunk)

    def last_receipts_s(self, first_id: int) -> Iterator[float]:
        """Yield the last receipt of each day that has a report from this id on, the newest first."""

        def receipt_s(report_id: int) -> float:
            chunk, row = divmod(report_id, OLD_CHUNK_REPORTS)
            return float(self._report_chunk(chunk)["received_s"][row])

        ids = self.numbers("reports")
        ids = range(max(first_id, ids.start), ids.stop)
        while ids:
            yield (last_s := receipt_s(ids[-1]))
            ids = ids[: bisect.bisect_left(ids, last_s // DAY_S * DAY_S, key=receipt_s)]

    def lines(self, cursors: Ints) -> Iterator[tuple[int, PackedLines]]:
        """Yield the first cursor and the lines of each block in the chunks of these cursors."""
        for start in np.unique(cursors - cursors % OLD_CHUNK_LINES).tolist():
            for first, block in self.blocks("lines", start, start + OLD_CHUNK_LINES):
                yield first, unpack_json_lines(block)

    def rows_of_events(self, events: Ints) -> Table:
        """Return the `LINE` rows of these events."""
        return self._rows(self._events(events))

    def last_cursors(self, events: Ints) -> dict[int, int]:
        """Return the last cursor before the upgrade of each of these events that is in history."""
        return {event: event + int(offsets.split()[-1]) for event, offsets in self._events(events)}

    def _events(self, events: Ints) -> list[tuple[int, str]]:
        sql = f"SELECT id, revisions FROM events {{}} WHERE id IN {_LIST}"
        return self._checked(sql, "NOT INDEXED", "INDEXED BY events_mirror", as_json(events.tolist()))

    def events_of_incidents(self, incidents: Ints) -> list[int]:
        """Return the events that are known to have been in these incidents, and some others."""
        wanted = as_json(incidents.tolist())
        sql = f"SELECT id FROM events INDEXED BY {{}} WHERE incident IN {_LIST}"
        rows = self._checked(sql, "events_by_incident", "events_by_incident_mirror", wanted)
        if self._db.has("departures"):
            sql = f"SELECT event FROM departures INDEXED BY {{}} WHERE incident IN {_LIST}"
            rows += self._checked(sql, "sqlite_autoindex_departures_1", "departures_mirror", wanted)
        return [*(event for (event,) in rows), *self._rows_at(incidents)["event"].tolist()]

    def rows_by_time(
        self, low_us: int, high_us: int, newest_first: bool, keep: Callable[[Table], Table]
    ) -> Iterator[tuple[int, Table]]:
        """Yield batches of `LINE` rows, with the time at which each begins.

        They are those of the events that `keep` leaves, which goes by the table's own columns.
        """
        order = "DESC" if newest_first else "ASC"
        source = "FROM events INDEXED BY {} WHERE time_us BETWEEN ? AND ?"
        indexes, count = ("events_by_time", "events_by_time_mirror"), _FIRST_EVENTS
        while low_us <= high_us:
            sql = f"SELECT time_us {source} ORDER BY time_us {order} LIMIT 1 OFFSET {count}"
            found = self._checked(sql, *indexes, low_us, high_us)
            edge_us = found[0][0] if found else low_us if newest_first else high_us
            span_us = (edge_us, high_us) if newest_first else (low_us, edge_us)
            events = self._checked(
                f"SELECT revisions, kind, frame, id, {', '.join(_SIFTED_BY)} {source}", *indexes, *span_us
            )
            kept = set(keep(self._newest_rows(events))["event"].tolist())
            rows = self._rows((event, offsets) for offsets, _, _, event, *_ in events if event in kept)
            yield (
                span_us[newest_first],
                rows[(span_us[0] <= rows["time_us"]) & (rows["time_us"] <= span_us[1])],
            )
            low_us, high_us = (low_us, edge_us - 1) if newest_first else (edge_us + 1, high_us)
            count = min(2 * count, _MOST_EVENTS)

    def _newest_rows(self, events: list[Any]) -> Table:
        rows = np.zeros(len(events), LINE)
        rows[["cursor", "kind", "frame", "event", *_SIFTED_BY]] = [
            (event + int(offsets.split()[-1]), kind_code(kind), code_of(frame), event, *values)
            for offsets, kind, frame, event, *values in events
        ]
        return rows

    def _report_chunk(self, chunk: int) -> Table:
        def read() -> Table:
            blocks = self.blocks("reports", first := chunk * OLD_CHUNK_REPORTS, first + OLD_CHUNK_REPORTS)
            table = join([unpack_reports(block) for _, block in blocks], REPORT)
            if not blocks or not np.array_equal(table["id"], first + np.arange(len(table))):
                raise ArchiveDamaged(f"chunk {chunk} of the reports has a hole")
            return table

        return self._reader.cached(("frozen reports", chunk), read)

    def _rows(self, events: Iterable[tuple[int, str]]) -> Table:
        cursors = [event + int(offset) for event, offsets in events for offset in offsets.split()]
        frozen = np.array(sorted(filter(self.numbers("lines").__contains__, cursors)), np.int64)
        if len(rows := self._rows_at(frozen)) != len(frozen):
            raise ArchiveDamaged("an event's line is missing")
        return rows

    def _rows_at(self, cursors: Ints) -> Table:
        def index_of(start: int) -> Table:
            def read() -> Table:
                return join([index_rows(lines) for _, lines in self.lines(np.array([start]))], LINE)

            return self._reader.cached(("frozen lines", start), read)

        rows = join(list(map(index_of, np.unique(cursors - cursors % OLD_CHUNK_LINES).tolist())), LINE)
        return rows.compress(np.isin(rows["cursor"], cursors))

    def _checked(self, sql: str, index: str, copy: str, *values: object) -> list[Any]:
        """A search cannot see that damage has hidden a row, so it is also run on its index's copy, if any."""
        rows = self._db.select(sql.format(index), *values)
        if self._db.has(copy.split()[-1]) and Counter(rows) != Counter(
            self._db.select(sql.format(copy), *values)
        ):
            raise ArchiveDamaged("an index differs from its copy")
        return rows
