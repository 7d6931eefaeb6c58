"""Finding events and incidents in the archive, through its index of each event's newest revision.

The feed's lines are given as published. History is given by the epoch in force: see `atlas`.
"""

import itertools
import re
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple, TypeVar

import msgspec
from cachetools import LRUCache

from soundfix.model.errors import InputError
from soundfix.model.ids import make_id, number_of
from soundfix.model.kinds import kind_key
from soundfix.model.location import Location, Position, RegionState
from soundfix.site.history import Revision
from soundfix.site.incidents import summarise
from soundfix.store.archive import CHUNK_LINES, Archive, as_json
from soundfix.store.atlas import atlas_of
from soundfix.store.queries import Line, Page, Query, StoredIncident
from soundfix.store.records import Entry, decode_outline, decode_report_ids
from soundfix.store.sieve import Sieve

_PAGE = re.compile(r"(-?[0-9]{1,18})_([0-9]{1,18})")
# Stands for no limit: beyond any report's time, yet its microseconds fit SQLite's integers.
_FAR_S = 1e11
_CHUNKS_KEPT = 4
_LIST = "(SELECT value FROM json_each(?))"
# Nearly every event has one of the service's own words, which spares it a call into Python.
_KIND_KEY = "CASE WHEN kind IN ('gunshot', 'chainsaw', 'other') THEN kind ELSE kind_key(kind) END"

_Item = TypeVar("_Item")
_Key = tuple[int, int]
_Sql = tuple[str, list[object]]


def to_microseconds(time_s: float) -> int:
    """Return a time as the index holds it. Whole numbers compare exactly, in and out of SQL."""
    return round(min(max(time_s, -_FAR_S), _FAR_S) * 1e6)


def as_revision(entry: Entry) -> Revision:
    """Return a stored line as the core keeps it, without the names of its reports."""
    return Revision(decode_outline(entry.json), decode_report_ids(entry.report_ids))


def revisions_of(archive: Archive, events: Iterable[str]) -> dict[str, list[Line]]:
    """Return every stored revision of each of these events that exists, oldest first."""
    sql = "SELECT id, revisions FROM events WHERE id IN (SELECT value FROM json_each(?))"
    rows = archive.select(sql, as_json([number_of(event) for event in events]))
    cursors = [event + int(offset) for event, offsets in rows for offset in offsets.split()]
    found: dict[str, list[Line]] = {}
    for line in _lines(archive, cursors):
        found.setdefault(line.location.event, []).append(line)
    return found


def lines_between(archive: Archive, after: int, last: int) -> list[Line]:
    """Return the lines with after < cursor <= last, each with its event's earlier revisions."""
    lines = _lines(archive, range(after + 1, last + 1))
    revised = revisions_of(archive, {line.location.event for line in lines if line.location.revision > 1})
    return [
        msgspec.structs.replace(line, earlier=_before(revised.get(line.location.event, []), line.cursor))
        for line in lines
    ]


def _before(revisions: list[Line], cursor: int) -> tuple[Location, ...]:
    return tuple(line.location for line in revisions if line.cursor < cursor)


def revisions_between(archive: Archive, since_s: float, until_s: float) -> list[Revision]:
    """Return the newest revision of each event in the range, retracted too, in the feed's order."""
    sql = "SELECT id, revisions FROM events WHERE time_us >= ? AND time_us < ?"
    rows = archive.select(sql, to_microseconds(since_s), to_microseconds(until_s))
    return [as_revision(entry) for entry in archive.entries(_newest(rows)).values()]


def restate(archive: Archive, line: Line) -> Line:
    """Return a line by the epoch in force."""
    return atlas_of(archive).restate(line)


def find_events(archive: Archive, query: Query, regions: Sequence[RegionState]) -> Page[Line]:
    """Return a page of restated events. One with no position is within a box if its region overlaps it."""
    search = _Search(archive, query, regions)
    found = ((row, line) for row in search.rows(_start(query)) if (line := search.matching(row)))
    return _page(found, query.limit)


def find_incidents(archive: Archive, query: Query, regions: Sequence[RegionState]) -> Page[StoredIncident]:
    """Return a page of incidents, ordered by the first of their events that matches."""
    search = _Search(archive, query, regions)
    page = _page(((row, row.incident) for row in search.first_rows(_start(query))), query.limit)
    return Page([found for number in page.items if (found := read_incident(archive, number))], page.next)


def list_incidents(archive: Archive, query: Query, after_cursor: int) -> list[str]:
    """Return, oldest first, the ids of all incidents with an event of the query's times and kinds."""
    matching, values = _matching(query)
    sql = f"""SELECT DISTINCT incident FROM events INDEXED BY events_by_time
        WHERE {matching} AND id > ? AND incident NOT NULL ORDER BY incident"""
    return [make_id("i", number) for (number,) in archive.select(sql, *values, after_cursor)]


def read_incident(archive: Archive, incident: int) -> StoredIncident | None:
    """Return an incident as it stands, or None if no event has it."""
    sql = "SELECT id, revisions FROM events WHERE incident = ? ORDER BY time_us, id"
    if not (lines := _lines(archive, _newest(archive.select(sql, incident)))):
        return None
    atlas, published = atlas_of(archive), [line.location for line in lines]
    events = [atlas.restate(line).location for line in lines]
    located = [event.event for event in events if event.status == "located"]
    return StoredIncident(
        **msgspec.structs.asdict(summarise(events)),
        as_published=Position.of(summarise(published))
        if any(event.as_published for event in events)
        else None,
        last_event=max(located, key=number_of, default=None),
    )


def _newest(rows: Iterable[Sequence[Any]]) -> list[int]:
    return [event + int(offsets.rsplit(maxsplit=1)[-1]) for event, offsets in rows]


def _lines(archive: Archive, cursors: Sequence[int]) -> list[Line]:
    entries = archive.entries(cursors)
    return [Line.of(cursor, entries[cursor].json) for cursor in cursors]


class _Row(NamedTuple):
    time_us: int
    id: int
    revisions: str
    incident: int
    frame: str | None
    x: float | None

    @property
    def cursor(self) -> int:
        return _newest([(self.id, self.revisions)])[0]


class _Search:
    """One query's walk along the index."""

    def __init__(self, archive: Archive, query: Query, regions: Sequence[RegionState]) -> None:
        self._archive, self._query, self._atlas = archive, query, atlas_of(archive)
        self._sieve = None if query.bbox is None else Sieve(self._atlas, query)
        self._near = as_json([region.region for region in regions if query.overlaps(region)])
        self._chunks: LRUCache[int, dict[int, Entry]] = LRUCache(_CHUNKS_KEPT)

    def rows(self, after: _Key | None, also: _Sql = ("true", []), index: str = "time") -> Iterator[_Row]:
        """Yield in order at least the events that match, and without a box no others."""
        later, order = ("<", "DESC") if self._query.newest_first else (">", "ASC")
        while True:
            start: _Sql = ("true", []) if after is None else (f"(time_us, id) {later} (?, ?)", [*after])
            where, values = _all_of(start, _matching(self._query), self._in_box(), also)
            sql = f"""SELECT {", ".join(_Row._fields)} FROM events AS found INDEXED BY events_by_{index}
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
            matching, values = _matching(self._query)
            first = f"""incident NOT NULL AND NOT EXISTS (
                SELECT 1 FROM events INDEXED BY events_by_incident WHERE incident = found.incident AND
                (time_us, id) {">" if self._query.newest_first else "<"} (found.time_us, found.id)
                AND {matching})"""
            yield from self.rows(after, (first, values))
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
        return line if self._sieve is None or row.x is None or self._sieve.holds(line.location) else None

    def _line(self, row: _Row) -> Line:
        # The archive does not keep its open chunk, which a page of new events would unpack for each.
        if (chunk := row.cursor // CHUNK_LINES) not in self._chunks:
            self._chunks[chunk] = self._archive.line_chunk(chunk)
        entry = self._chunks[chunk].get(row.cursor) or self._archive.entries([row.cursor])[row.cursor]
        return Line.of(row.cursor, entry.json)

    def _in_box(self) -> _Sql:
        frame = self._query.frame
        in_frame: _Sql = ("true", []) if frame is None else ("frame = ?", [frame])
        if self._sieve is None:
            return in_frame
        located, values = self._sieve.condition()
        unlocated, more = _all_of(in_frame, (f"region IN {_LIST}", [self._near]))
        return f"CASE WHEN x NOT NULL THEN {located} ELSE {unlocated} END", values + more

    def _learn_frames(self, rows: list[_Row]) -> bool:
        """Return whether the rows have frames that the sieve had yet to learn."""
        sieve, learned = self._sieve, False
        for row in rows:
            if sieve and row.x is not None and row.frame is not None and not sieve.knows(row.frame):
                sieve.learn(row.frame, self._line(row).location.solved_epoch)
                learned = True
        return learned


def _start(query: Query) -> _Key | None:
    if query.page is None:
        return None
    if not (place := _PAGE.fullmatch(query.page)):
        raise InputError("page is not one that this service gave")
    return int(place[1]), int(place[2])


def _page(found: Iterator[tuple[_Row, _Item]], limit: int) -> Page[_Item]:
    taken = list(itertools.islice(found, limit + 1))
    following = "{}_{}".format(*taken[-2][0]) if len(taken) > limit else None
    return Page([item for _, item in taken[:limit]], following)


def _matching(query: Query) -> _Sql:
    """Return the query's filters of time and kind."""
    since_s = -_FAR_S if query.since_s is None else query.since_s
    until_s = _FAR_S if query.until_s is None else query.until_s
    span_us: list[object] = [to_microseconds(since_s), to_microseconds(until_s)]
    terms = [("NOT retracted AND time_us >= ? AND time_us < ?", span_us)]
    for kinds, test in ((query.kinds, "IN"), (query.except_kinds, "NOT IN")):
        if kinds:
            terms.append((f"{_KIND_KEY} {test} {_LIST}", [as_json([kind_key(kind) for kind in kinds])]))
    return _all_of(*terms)


def _all_of(*terms: _Sql) -> _Sql:
    return " AND ".join(sql for sql, _ in terms), [value for _, values in terms for value in values]
