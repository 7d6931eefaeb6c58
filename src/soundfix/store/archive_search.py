"""Searching history, through the archive's index of each event's newest revision.

All the pages of an answer select and order by the index as it stood at the first, and give what stands now.
"""

import heapq
import itertools
import re
from collections.abc import Iterator, Sequence
from typing import NamedTuple, TypeVar

from cachetools import LRUCache

from soundfix.model.errors import InputError
from soundfix.model.ids import make_id, number_of
from soundfix.model.kinds import kind_key
from soundfix.model.location import RegionState
from soundfix.store.archive import CHUNK_LINES, Archive, as_json
from soundfix.store.archive_events import (
    FAR_S,
    INDEX_COLUMNS,
    index_values,
    newest_cursors,
    read_incident,
    revisions_of,
    to_microseconds,
)
from soundfix.store.atlas import atlas_of
from soundfix.store.pinning import last_cursor, revised_since
from soundfix.store.queries import Line, Page, Query, StoredIncident
from soundfix.store.records import Entry
from soundfix.store.sieve import Sieve

_PAGE = re.compile(r"(-?[0-9]{1,18})_([0-9]{1,18})(?:_([0-9]{1,18}))?")
_CHUNKS_KEPT = 4
_LIST = "(SELECT value FROM json_each(?))"
# Nearly every event has one of the service's own words, which spares it a call into Python.
_KIND_KEY = (
    "CASE WHEN kind ISNULL OR kind IN ('gunshot', 'chainsaw', 'other') THEN kind ELSE kind_key(kind) END"
)

# The rows of the events that have been revised since the first page, as they were then.
_PINNED = (
    f"CREATE TEMP TABLE IF NOT EXISTS pinned (id INTEGER PRIMARY KEY, revisions, {', '.join(INDEX_COLUMNS)})",
    "CREATE INDEX IF NOT EXISTS temp.pinned_incidents ON pinned (incident, time_us)",
    "DELETE FROM pinned",
)
_PIN = f"""INSERT INTO pinned
    SELECT {", ".join(f"json_extract(value, '$[{column}]')" for column in range(2 + len(INDEX_COLUMNS)))}
    FROM json_each(?)"""

_Item = TypeVar("_Item")
_Key = tuple[int, int]
_Sql = tuple[str, list[object]]
_ALL: _Sql = ("true", [])


def find_events(archive: Archive, query: Query, regions: Sequence[RegionState]) -> Page[Line]:
    """Return a page of restated events. One with no position is within a box if its region overlaps it."""
    after, cursor = _start(archive, query)
    search = _Search(archive, query, regions, cursor)
    present = _Search(archive, query, regions, last_cursor(archive)) if search.revised else search

    def newest(row: _Row) -> Line | None:
        if row.id not in search.revised:
            return search.matching(row)
        return next(map(present.matching, present.rows(None, ("id = ?", [row.id]), None)), None)

    return _page(((row, line) for row in search.rows(after) if (line := newest(row))), query.limit, cursor)


def find_incidents(archive: Archive, query: Query, regions: Sequence[RegionState]) -> Page[StoredIncident]:
    """Return a page of incidents, ordered by the first of their events that matches."""
    after, cursor = _start(archive, query)
    rows = _Search(archive, query, regions, cursor).first_rows(after)
    page = _page(((row, row.incident) for row in rows), query.limit, cursor)
    incidents = (read_incident(archive, number) for number in page.items)
    return Page([each for each in incidents if each and each.status != "retracted"], page.next)


def list_incidents(archive: Archive, query: Query, after_cursor: int) -> list[str]:
    """Return, oldest first, the ids of all incidents with an event of the query's times and kinds."""
    matching, values = _matching(query)
    sql = f"""SELECT DISTINCT incident FROM events INDEXED BY events_by_time
        WHERE {matching} AND id > ? AND incident NOT NULL ORDER BY incident"""
    return [make_id("i", number) for (number,) in archive.select(sql, *values, after_cursor)]


class _Row(NamedTuple):
    time_us: int
    id: int
    revisions: str
    incident: int
    frame: str | None
    x: float | None

    @property
    def cursor(self) -> int:
        return newest_cursors([(self.id, self.revisions)])[0]


class _Search:
    """One query's walk along the index, as that stood at a cursor."""

    def __init__(self, archive: Archive, query: Query, regions: Sequence[RegionState], cursor: int) -> None:
        self._archive, self._query, self._atlas = archive, query, atlas_of(archive)
        self._sieve = None if query.bbox is None else Sieve(self._atlas, query)
        self._near = as_json([region.region for region in regions if query.overlaps(region)])
        self._chunks: LRUCache[int, dict[int, Entry]] = LRUCache(_CHUNKS_KEPT)
        self.revised = revised_since(archive, cursor)
        self._unchanged: _Sql = "+id <= ?", [cursor]
        if self.revised:
            self._pin(cursor)
            self._unchanged = "+id <= ? AND +id NOT IN (SELECT id FROM pinned)", [cursor]

    def _pin(self, cursor: int) -> None:
        pinned = []
        for event, lines in revisions_of(
            self._archive, [make_id("e", each) for each in self.revised]
        ).items():
            then = [line for line in lines if line.cursor <= cursor][-1]
            number = number_of(event)
            pinned.append((number, str(then.cursor - number), *index_values(then.location)))
        for sql in _PINNED:
            self._archive.select(sql)
        self._archive.select(_PIN, as_json(pinned))

    def rows(self, after: _Key | None, also: _Sql = _ALL, index: str | None = "time") -> Iterator[_Row]:
        """Yield in order at least the events that match, and without a box no others."""
        table = f"events AS found INDEXED BY events_by_{index}" if index else "events AS found NOT INDEXED"
        walks = [self._walk(table, after, _all_of(self._unchanged, also))]
        if self.revised:
            walks.append(self._walk("pinned AS found", after, also))
        return heapq.merge(*walks, key=lambda row: (row.time_us, row.id), reverse=self._query.newest_first)

    def _walk(self, table: str, after: _Key | None, also: _Sql) -> Iterator[_Row]:
        later, order = ("<", "DESC") if self._query.newest_first else (">", "ASC")
        while True:
            start: _Sql = _ALL if after is None else (f"(time_us, id) {later} (?, ?)", [*after])
            where, values = _all_of(start, _matching(self._query), self._in_box(), also)
            sql = f"""SELECT {", ".join(_Row._fields)} FROM {table}
                WHERE {where} ORDER BY time_us {order}, id {order} LIMIT {self._query.limit + 1}"""
            rows = [_Row(*row) for row in self._archive.select(sql, *values)]
            if self._learn_frames(rows):
                continue
            yield from rows
            if len(rows) <= self._query.limit:
                return
            after = rows[-1].time_us, rows[-1].id

    def first_rows(self, after: _Key | None) -> Iterator[_Row]:
        """Yield in order the first matching event of each incident."""
        if self._sieve is None:
            side = ">" if self._query.newest_first else "<"
            before = (
                f"incident = found.incident AND (time_us, id) {side} (found.time_us, found.id)",
                list[object](),
            )
            first: list[_Sql] = [("incident NOT NULL", [])]
            tables = [("events INDEXED BY events_by_incident", self._unchanged), ("pinned", _ALL)]
            for table, kept in tables[: 1 + bool(self.revised)]:
                where, values = _all_of(before, _matching(self._query), kept)
                first.append((f"NOT EXISTS (SELECT 1 FROM {table} WHERE {where})", values))
            yield from self.rows(after, _all_of(*first))
            return
        firsts: dict[int, _Row | None] = {}
        for row in self.rows(after, ("incident NOT NULL", [])):
            if row.incident not in firsts:
                own = self.rows(None, ("incident = ?", [row.incident]), "incident")
                firsts[row.incident] = next(filter(self.matching, own), None)
            if row == firsts[row.incident]:
                yield row

    def matching(self, row: _Row) -> Line | None:
        """Return an event restated, unless it is then outside the box."""
        line = self._atlas.restate(self._line(row))
        if self._sieve is None:
            return line
        if row.x is None:
            return line if row.frame or self._query.may_hold(line.location.region_bbox) else None
        return line if self._sieve.holds(line.location) else None

    def _line(self, row: _Row) -> Line:
        # The archive does not keep its open chunk, which a page of new events would unpack for each.
        if (chunk := row.cursor // CHUNK_LINES) not in self._chunks:
            self._chunks[chunk] = self._archive.line_chunk(chunk)
        entry = self._chunks[chunk].get(row.cursor) or self._archive.entries([row.cursor])[row.cursor]
        return Line.of(row.cursor, entry.json)

    def _in_box(self) -> _Sql:
        frame = self._query.frame
        in_frame: _Sql = _ALL if frame is None else ("frame = ?", [frame])
        if self._sieve is None:
            return in_frame
        located, values = self._sieve.condition()
        unlocated, more = _all_of(in_frame, (f"region IN {_LIST}", [self._near]))
        return f"CASE WHEN x NOT NULL THEN {located} ELSE frame IS NULL OR {unlocated} END", values + more

    def _learn_frames(self, rows: list[_Row]) -> bool:
        """Return whether the rows have frames that the sieve had yet to learn."""
        sieve, learned = self._sieve, False
        for row in rows:
            if sieve and row.x is not None and row.frame is not None and not sieve.knows(row.frame):
                sieve.learn(row.frame, self._line(row).location.solved_epoch)
                learned = True
        return learned


def _start(archive: Archive, query: Query) -> tuple[_Key | None, int]:
    """Return where the last page ended, and the feed's cursor at the first."""
    if query.page is None:
        return None, last_cursor(archive)
    if not (place := _PAGE.fullmatch(query.page)):
        raise InputError("page is not one that this service gave")
    return (int(place[1]), int(place[2])), int(place[3] or last_cursor(archive))


def _page(found: Iterator[tuple[_Row, _Item]], limit: int, cursor: int) -> Page[_Item]:
    taken = list(itertools.islice(found, limit + 1))
    following = "{}_{}_{}".format(*taken[-2][0][:2], cursor) if len(taken) > limit else None
    return Page([item for _, item in taken[:limit]], following)


def _matching(query: Query) -> _Sql:
    """Return the query's filters of time and kind."""
    since_s = -FAR_S if query.since_s is None else query.since_s
    until_s = FAR_S if query.until_s is None else query.until_s
    span_us: list[object] = [to_microseconds(since_s), to_microseconds(until_s)]
    terms = [("NOT retracted AND time_us >= ? AND time_us < ?", span_us)]
    for kinds, test in ((query.kinds, "IN"), (query.except_kinds, "NOT IN")):
        if kinds:
            terms.append((f"{_KIND_KEY} {test} {_LIST}", [as_json([kind_key(kind) for kind in kinds])]))
    return _all_of(*terms)


def _all_of(*terms: _Sql) -> _Sql:
    return " AND ".join(sql for sql, _ in terms), [value for _, values in terms for value in values]
