"""Reading events and incidents from the archive, through its index of each event's newest revision.

The feed's lines are given as published. History is given by the epoch in force: see `atlas`.
"""

import itertools
import weakref
from collections.abc import Collection, Iterable, Sequence
from typing import Any

import msgspec

from soundfix.model.ids import make_id, number_of
from soundfix.model.kinds import kind_key
from soundfix.model.location import Location, Position
from soundfix.site.feed.incidents import Incident, as_retracted, summarise
from soundfix.site.storage.history import Revision
from soundfix.store.archive import CHUNK_LINES, Archive, as_json
from soundfix.store.atlas import atlas_of
from soundfix.store.departures import departures_from
from soundfix.store.queries import Line, StoredIncident
from soundfix.store.records import Entry, decode_outline, decode_report_ids

# Stands for no limit: beyond any report's time, yet its microseconds fit SQLite's integers.
FAR_S = 1e11
INDEX_COLUMNS = ("time_us", "retracted", "kind", "incident", "frame", "region", "x", "y", "lat", "lon")
BY_INCIDENT = "events INDEXED BY events_by_incident"
_founders: "weakref.WeakKeyDictionary[Archive, dict[int, int]]" = weakref.WeakKeyDictionary()


def to_microseconds(time_s: float) -> int:
    """Return a time as the index holds it. Whole numbers compare exactly, in and out of SQL."""
    return round(min(max(time_s, -FAR_S), FAR_S) * 1e6)


def index_values(at: Location) -> tuple[object, ...]:
    """Return a revision's `INDEX_COLUMNS`."""
    return (
        None if at.time is None else to_microseconds(at.time),
        at.status == "retracted",
        at.kind,
        at.incident and number_of(at.incident),
        *(at.frame, at.region, at.x, at.y, at.lat, at.lon),
    )


def as_revision(entry: Entry) -> Revision:
    """Return a stored line as the core keeps it, without the names of its reports."""
    return Revision(decode_outline(entry.json), decode_report_ids(entry.report_ids))


def revisions_of(archive: Archive, events: Iterable[str]) -> dict[str, list[Line]]:
    """Return every stored revision of each of these events that exists, oldest first."""
    sql = "SELECT id, revisions FROM events NOT INDEXED WHERE id IN (SELECT value FROM json_each(?))"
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
    sql = "SELECT id, revisions FROM events INDEXED BY events_by_time WHERE time_us >= ? AND time_us < ?"
    rows = archive.select(sql, to_microseconds(since_s), to_microseconds(until_s))
    return [as_revision(entry) for entry in archive.entries(newest_cursors(rows)).values()]


def restate(archive: Archive, line: Line) -> Line:
    """Return a line by the epoch in force."""
    return atlas_of(archive).restate(line)


def read_incident(archive: Archive, incident: int) -> StoredIncident | None:
    """Return an incident as it stands, or None if no line has named it."""
    sql = f"SELECT id, revisions FROM {BY_INCIDENT} WHERE incident = ? ORDER BY time_us, id"
    if not (lines := _lines(archive, newest_cursors(archive.select(sql, incident)))):
        return _deserted(archive, incident)
    atlas, published = atlas_of(archive), [line.location for line in lines]
    events = [atlas.restate(line).location for line in lines]
    located = [event.event for event in events if event.status == "located"]
    return StoredIncident(
        **msgspec.structs.asdict(_as_of_departures(archive, summarise(events))),
        as_published=Position.of(summarise(published))
        if any(event.as_published for event in events)
        else None,
        last_event=max(located, key=number_of, default=None),
        joined_cursor=str(_last_joining(archive, lines)) if located else None,
    )


def read_incidents_of_kinds(
    archive: Archive, names: list[str], kinds: Collection[str]
) -> tuple[int, list[Incident]]:
    """Return the feed's end plus the epoch, and the incidents. Only events of `kinds` keep one located."""
    state, wanted, incidents = archive.state(), set(map(kind_key, kinds)), list[Incident]()
    for name in names:
        incident = read_incident(archive, number_of(name)) or Incident(
            incident=name, status="retracted", events=0, published=0.0, cursor=str(state.cursor)
        )
        sql = f"SELECT DISTINCT kind FROM {BY_INCIDENT} WHERE incident = ? AND NOT retracted"
        own = {kind_key(kind) for (kind,) in archive.select(sql, number_of(name))}
        incidents.append(incident if own & wanted or not own else as_retracted(incident))
    return state.cursor + state.epoch, incidents


def _as_of_departures(archive: Archive, incident: Incident) -> Incident:
    """The line by which an event leaves changes its incident too."""
    cursor = max(departures_from(archive, number_of(incident.incident)).values(), default=0)
    if cursor <= int(incident.cursor):
        return incident
    (line,) = _lines(archive, [cursor])
    return msgspec.structs.replace(incident, cursor=str(cursor), published=line.location.published)


def _last_joining(archive: Archive, newest: list[Line]) -> int:
    """An event may have been `delayed`, or in another incident, before it was located in this one."""
    last = 0
    for line in sorted(newest, key=lambda line: -line.cursor):
        if line.cursor > last and (at := line.location).status == "located":
            revisions = reversed(revisions_of(archive, [at.event])[at.event])
            *_, first = itertools.takewhile(lambda each: each.location.incident == at.incident, revisions)
            last = max(last, first.cursor)
    return last


def founder_of(archive: Archive, incident: int) -> int | None:
    """Return the event whose line first named an incident, if one did."""
    known = _founders.setdefault(archive, {})
    if incident not in known and (entry := archive.line_chunk(incident // CHUNK_LINES).get(incident)):
        line = decode_outline(entry.json)
        if line.incident == make_id("i", incident):
            known[incident] = number_of(line.event)
    return known.get(incident)


def _deserted(archive: Archive, incident: int) -> StoredIncident | None:
    """Return an incident whose events have all gone to others. It is retracted, as of its founder's going."""
    if (initializer := founder_of(archive, incident)) is None:
        return None
    name, event = make_id("i", incident), make_id("e", initializer)
    if not (lines := revisions_of(archive, [event]).get(event)):
        return None  # Its newest line was lost to damage.
    steps = itertools.pairwise(line.location for line in lines)
    own, gone = [(before, after) for before, after in steps if before.incident == name][-1]
    ended = msgspec.structs.replace(own, status="retracted", published=gone.published, cursor=gone.cursor)
    return StoredIncident(**msgspec.structs.asdict(_as_of_departures(archive, summarise([ended]))))


def newest_cursors(rows: Iterable[Sequence[Any]]) -> list[int]:
    return [event + int(offsets.rsplit(maxsplit=1)[-1]) for event, offsets in rows]


def _lines(archive: Archive, cursors: Sequence[int]) -> list[Line]:
    entries = archive.entries(cursors)
    return [Line.of(cursor, entries[cursor].json) for cursor in cursors]
