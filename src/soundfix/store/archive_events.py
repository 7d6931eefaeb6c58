"""Finding events and incidents in the archive, through its index of each event's newest revision."""

import re
from collections.abc import Iterable, Sequence
from typing import Any

import msgspec

from soundfix.model.errors import InputError
from soundfix.model.ids import number_of
from soundfix.model.location import Location, RegionState
from soundfix.site.history import Revision
from soundfix.site.incidents import Incident, summarise
from soundfix.store.archive import Archive, as_json
from soundfix.store.queries import Line, Page, Query
from soundfix.store.records import Entry, decode_outline, decode_report_ids

_PAGE = re.compile(r"(-?[0-9]{1,18})_([0-9]{1,18})")
# Stands for no limit: beyond any report's time, yet its microseconds fit SQLite's integers.
_FAR_S = 1e11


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


def find_events(archive: Archive, query: Query, regions: Sequence[RegionState]) -> Page[Line]:
    """Return a page of events. One with no position is within a box if its region overlaps it."""
    rows, following = _page(archive, query, "id, revisions", *_matching(query, regions))
    return Page(_lines(archive, _newest(rows)), following)


def find_incidents(archive: Archive, query: Query, regions: Sequence[RegionState]) -> Page[Incident]:
    """Return a page of incidents, ordered by the first of their events that matches."""
    matching, values = _matching(query, regions)
    sooner = ">" if query.newest_first else "<"
    first = f"""{matching} AND incident IS NOT NULL AND NOT EXISTS (
        SELECT 1 FROM events INDEXED BY events_by_incident WHERE incident = found.incident
        AND (time_us, id) {sooner} (found.time_us, found.id) AND {matching})"""
    rows, following = _page(archive, query, "incident", first, values * 2)
    return Page([found for (incident,) in rows if (found := read_incident(archive, incident))], following)


def read_incident(archive: Archive, incident: int) -> Incident | None:
    """Return an incident as it stands, or None if no event has it."""
    sql = "SELECT id, revisions FROM events WHERE incident = ? ORDER BY time_us, id"
    lines = _lines(archive, _newest(archive.select(sql, incident)))
    return summarise([line.location for line in lines]) if lines else None


def _newest(rows: Iterable[Sequence[Any]]) -> list[int]:
    return [event + int(offsets.rsplit(maxsplit=1)[-1]) for event, offsets in rows]


def _lines(archive: Archive, cursors: Sequence[int]) -> list[Line]:
    entries = archive.entries(cursors)
    return [Line.of(cursor, entries[cursor].json) for cursor in cursors]


def _page(
    archive: Archive, query: Query, columns: str, where: str, values: list[object]
) -> tuple[list[Sequence[int]], str | None]:
    later, order = ("<", "DESC") if query.newest_first else (">", "ASC")
    if query.page is not None:
        if not (place := _PAGE.fullmatch(query.page)):
            raise InputError("page is not one that this service gave")
        where = f"(time_us, id) {later} (?, ?) AND {where}"
        values = [int(place[1]), int(place[2]), *values]
    sql = f"""SELECT time_us, id, {columns} FROM events AS found INDEXED BY events_by_time
        WHERE {where} ORDER BY time_us {order}, id {order} LIMIT {query.limit + 1}"""
    rows = archive.select(sql, *values)
    following = "{}_{}".format(*rows[-2]) if len(rows) > query.limit else None
    return [row[2:] for row in rows[: query.limit]], following


def _matching(query: Query, regions: Sequence[RegionState]) -> tuple[str, list[object]]:
    """Return the query's filters as an SQL condition and its values."""
    since_s = -_FAR_S if query.since_s is None else query.since_s
    until_s = _FAR_S if query.until_s is None else query.until_s
    terms = ["NOT retracted AND time_us >= ? AND time_us < ?"]
    values: list[object] = [to_microseconds(since_s), to_microseconds(until_s)]
    if query.kinds:
        terms.append("kind IN (SELECT value FROM json_each(?))")
        values.append(as_json(query.kinds))
    if query.frame is not None:
        terms.append("frame = ?")
        values.append(query.frame)
    if query.bbox is not None:
        west, south, east, north = query.bbox
        x, y = ("lon", "lat") if query.frame is None else ("x", "y")
        inside = f"({x} >= ? {'AND' if west <= east else 'OR'} {x} <= ?) AND {y} BETWEEN ? AND ?"
        terms.append(f"({inside} OR x IS NULL AND region IN (SELECT value FROM json_each(?)))")
        near = [region.region for region in regions if query.overlaps(region)]
        values += [west, east, south, north, as_json(near)]
    return " AND ".join(terms), values
