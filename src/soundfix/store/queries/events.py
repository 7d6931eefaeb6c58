"""Reading events and incidents from the archive.

The feed's lines are given as published. History is given by the epoch in force: see `atlas`.
"""

import itertools
from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence
from itertools import chain

import msgspec
import numpy as np

from soundfix.feed.history import Revision
from soundfix.feed.packed.lines import PackedLines
from soundfix.model.arrays import Table
from soundfix.model.ids import number_of
from soundfix.model.location import Position
from soundfix.site.feed.incidents import Incident, as_retracted, summarise
from soundfix.store.archive.reader import Archive
from soundfix.store.feed.stretch import Stretch, unpack
from soundfix.store.queries.atlas import Atlas, atlas_of
from soundfix.store.queries.event_index import (
    in_order_of_time,
    lines_of_events,
    newest,
    rows_of_events,
    rows_of_incidents,
    standing,
)
from soundfix.store.queries.types import Line, StoredIncident
from soundfix.store.schema.blocks import join
from soundfix.store.segments.directory import END, Column
from soundfix.store.segments.lines import LINE, kind_code, read_index, to_microseconds


def as_revisions(lines: PackedLines) -> list[Revision]:
    """Return stored lines as the core keeps them, without the names of their reports."""
    return list(map(Revision, lines.locations(), lines.report_id_lists(), lines.labels()))


def lines_at(archive: Archive, cursors: Sequence[int]) -> list[Line]:
    """Return the lines with these cursors, in the same order."""
    return unpack(archive.lines(cursors), archive.array_names())


def revisions_of(archive: Archive, events: Iterable[str]) -> dict[str, list[Line]]:
    """Return every stored revision of each of these events that exists, oldest first."""
    found: dict[str, list[Line]] = {}
    for line in lines_at(archive, rows_of_events(archive, map(number_of, events))["cursor"].tolist()):
        found.setdefault(line.location.event, []).append(line)
    return found


def lines_between(archive: Archive, after: int, last: int) -> Stretch:
    """Return the lines with after < cursor <= last. Nothing more is read from the archive for them."""
    return Stretch.of(lines_with_earlier(archive, after, last), max(last - after, 0), archive.array_names())


def lines_with_earlier(archive: Archive, after: int, last: int) -> PackedLines:
    """Return the same lines, after all the earlier ones of their events."""
    lines = archive.lines(np.arange(after, last) + 1)
    events = lines.heads["event"]
    return PackedLines.join([lines_of_events(archive, events[events <= after], after), lines])


def revisions_between(archive: Archive, since_s: float, until_s: float, cursor: int = END) -> list[Revision]:
    """Return each event in the range as it stood at a cursor, retracted too, in the feed's order."""
    with archive.snapshot():
        if not len(rows := rows_between(archive, since_s, until_s)):
            return []
        return as_revisions(archive.lines(np.sort(standing(archive, rows, cursor)["cursor"])))


def rows_between(archive: Archive, since_s: float, until_s: float, stop: int = END) -> Table:
    """Return the `LINE` rows of a span of sound time, before a cursor. The caller holds a snapshot."""
    since_us, until_us = to_microseconds(since_s), to_microseconds(until_s)
    blocks = read_index(
        archive.blocks,
        lambda each: each.meeting(Column.TIME_US, [since_us], [until_us]) & each.between(0, stop),
    )
    if frozen := archive.frozen():
        old = frozen.rows_by_time(since_us, until_us - 1, False, lambda rows: rows)
        blocks = chain((rows for _, rows in old), blocks)
    inside = (rows.compress((since_us <= rows["time_us"]) & (rows["time_us"] < until_us)) for rows in blocks)
    rows = join(list(inside), LINE)
    return rows if stop == END else rows.compress(rows["cursor"] < stop)


def restate(archive: Archive, line: Line) -> Line:
    """Return a line by the epoch in force."""
    return atlas_of(archive).restate(line)


def restate_all(archive: Archive, lines: Iterable[Line]) -> list[Line]:
    """Return some lines by the epoch in force."""
    return list(map(atlas_of(archive).restate, lines))


def read_incident(archive: Archive, incident: int) -> StoredIncident | None:
    """Return an incident as it stands, or None if no line has named it."""
    return read_incidents(archive, [incident]).get(incident)


def read_incidents(archive: Archive, incidents: Collection[int]) -> dict[int, StoredIncident]:
    """Return, as they stand, those of these incidents that a line has named."""
    return _incidents_of(archive, incidents, rows_of_incidents(archive, incidents))


def read_incidents_of_kinds(
    archive: Archive, names: list[str], kinds: Collection[str], told: Collection[str]
) -> tuple[int, list[Incident]]:
    """Return the feed's end plus the epoch, and the incidents, as `HistoryApi.incidents_of_kinds` says."""
    state, numbers, incidents = archive.shared_state(), list(map(number_of, names)), list[Incident]()
    stored = _incidents_of(archive, numbers, rows := rows_of_incidents(archive, numbers))
    live = (last := newest(rows)).compress(~last["retracted"])
    codes = list(map(kind_code, kinds))
    was_wanted = np.isin(live["event"], rows["event"][np.isin(rows["kind"], codes)])
    is_wanted = np.isin(live["kind"], codes) | (
        was_wanted & np.isin(live["incident"], [*map(number_of, told)])
    )
    unwanted = set(live["incident"].tolist()).difference(live["incident"][is_wanted].tolist())
    for name, number in zip(names, numbers, strict=True):
        incident = stored.get(number) or Incident(
            incident=name, status="retracted", events=0, published=0.0, cursor=str(state.cursor)
        )
        incidents.append(as_retracted(incident) if number in unwanted else incident)
    return state.cursor + state.epoch, incidents


def _incidents_of(archive: Archive, incidents: Collection[int], rows: Table) -> dict[int, StoredIncident]:
    members: dict[int, list[int]] = defaultdict(list)
    for incident, cursor in in_order_of_time(newest(rows))[["incident", "cursor"]].tolist():
        members[incident].append(cursor)
    joined, left, abandoned = _comings_and_goings(rows)
    wanted = [
        cursor
        for each in incidents
        for cursor in (*members[each], left.get(each), abandoned.get(each))
        if cursor
    ]
    lines, atlas, found = dict(zip(wanted, lines_at(archive, wanted), strict=True)), atlas_of(archive), {}
    for incident in incidents:
        if members[incident]:
            stored = _summed_up(atlas, [lines[cursor] for cursor in members[incident]], joined)
        elif incident in abandoned:
            # Its events have all gone to others, so it is retracted.
            ended = msgspec.structs.replace(lines[abandoned[incident]].location, status="retracted")
            stored = StoredIncident(**msgspec.structs.asdict(summarise([ended])))
        else:
            continue
        if left.get(incident, 0) > int(stored.cursor):
            # The line by which an event leaves changes its incident too.
            going = lines[left[incident]].location
            stored = msgspec.structs.replace(stored, cursor=going.cursor, published=going.published)
        found[incident] = stored
    return found


def _comings_and_goings(rows: Table) -> tuple[dict[int, int], dict[int, int], dict[int, int]]:
    """Return three kinds of cursor.

    1. By each event's newest cursor, that of the line by which it joined its incident.
    2. By incident, that of the last line by which an event left it.
    3. By incident, the last that the event which began it had in it, if that event has left.
    """
    joined, left, abandoned = {}, dict[int, int](), {}
    for _, group in itertools.groupby(rows[["event", "incident", "cursor"]].tolist(), lambda row: row[0]):
        lines = [row[1:] for row in group]
        joining, founded = lines[0][1], {incident for incident, cursor in lines if incident == cursor}
        for (former, before), (incident, cursor) in itertools.pairwise(lines):
            if incident != former:
                joining, left[former] = cursor, max(cursor, left.get(former, 0))
                if former in founded:
                    abandoned[former] = before
        joined[lines[-1][1]] = joining
    return joined, left, abandoned


def _summed_up(atlas: Atlas, lines: list[Line], joined: dict[int, int]) -> StoredIncident:
    events = [atlas.restate(line).location for line in lines]
    located = [line for line in lines if line.location.status == "located"]
    sounds = [line for line in lines if line.location.status != "retracted"]
    is_restated = any(event.as_published for event in events)
    return StoredIncident(
        **msgspec.structs.asdict(summarise(events)),
        as_published=Position.of(summarise([line.location for line in lines])) if is_restated else None,
        last_event=max((line.location.event for line in located), key=number_of, default=None),
        joined_cursor=str(max(joined[line.cursor] for line in sounds)) if sounds else None,
    )
