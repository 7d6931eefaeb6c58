"""Which incident has taken over from one that has no located event left, so that its marks can follow.

An event leaves its incident when it proves to be of another kind or source, when it is merged into another,
or when it is retracted and its sound is located anew.
"""

from collections import defaultdict
from collections.abc import Iterator, Sequence

import numpy as np

from soundfix.model.arrays import Ints
from soundfix.model.ids import make_id, number_of
from soundfix.model.location import Location
from soundfix.site.feed.incidents import Incident, agree
from soundfix.store.archive.reader import Archive
from soundfix.store.queries.event_index import incidents_near, newest, rows_of_incidents
from soundfix.store.queries.events import revisions_between, revisions_of
from soundfix.store.queries.types import Line
from soundfix.store.segments.directory import Column

_SAME_SOUND_S = 2.0  # two solutions from the same reports differ by less
# An event that was dated by a wrong clock may be merged into one this much earlier or later.
_MISDATED_S = 3600.0


def heirs_of(archive: Archive, marked: Sequence[str], shown: Sequence[Incident]) -> dict[str, set[str]]:
    """Return, for those of the marked incidents that have ended, the ones that now have their sounds.

    Only what can lead to the incidents that are `shown` is followed.
    """
    times_s = [time_s or 0.0 for each in shown for time_s in (each.first_time, each.last_time)]
    incidents = np.array([number_of(each.incident) for each in shown])
    return heirs_among(archive, marked, incidents, min(times_s), max(times_s))


def heirs_among(
    archive: Archive, marked: Sequence[str], shown: Ints, since_s: float, until_s: float
) -> dict[str, set[str]]:
    """The same, given the numbers of the shown incidents and the span of their times."""
    numbers, heirs = list(map(number_of, marked)), defaultdict[str, set[str]](set)
    # An event that has itself come to a shown incident is found from there, however far its time has moved.
    last = newest(rows := rows_of_incidents(archive, shown))
    rows = rows.compress(np.isin(rows["incident"], numbers))
    present = last["incident"][last["event"].searchsorted(rows["event"])]
    moves = set(zip(rows["incident"].tolist(), present.tolist(), strict=True))
    low_us, high_us = 1e6 * (since_s - _MISDATED_S), 1e6 * (until_s + _MISDATED_S)
    near = {
        *incidents_near(archive, numbers, Column.TIME_US, low_us, high_us),
        *(former for former, _ in moves),
    }
    last = newest(rows := rows_of_incidents(archive, near))
    ended = near.difference(last["incident"][~last["retracted"]].tolist())
    timely = last["event"][(low_us <= last["time_us"]) & (last["time_us"] <= high_us)]
    for event, former in set(rows.compress(np.isin(rows["event"], timely))[["event", "incident"]].tolist()):
        if former in ended:
            heirs[make_id("i", former)].update(holders(archive, make_id("e", event)))
    for former, heir in moves:
        if former in ended and heir not in (0, former):
            heirs[make_id("i", former)].add(make_id("i", heir))
    return dict(heirs)


def holders(archive: Archive, event: str) -> Iterator[str]:
    """Yield the incident that has an event's sound now, if any has."""
    if not (lines := revisions_of(archive, [event]).get(event)):
        return  # Its newest line was lost to damage.
    newest = lines[-1].location
    if newest.merged_into:
        yield from holders(archive, newest.merged_into)
    elif newest.status != "retracted":
        yield from filter(None, [newest.incident])
    elif newest.time is not None:
        own = set(archive.lines([line.cursor for line in lines]).report_ids()[1].tolist())
        for other in revisions_between(archive, newest.time - _SAME_SOUND_S, newest.time + _SAME_SOUND_S):
            shared = len(own.intersection(other.report_ids))
            is_same = 2 * shared > min(len(own), len(other.report_ids))
            if other.location.incident and (is_same or _replaces(other.location, lines)):
                yield other.location.incident


def _replaces(other: Location, lines: Sequence[Line]) -> bool:
    """Return whether a later event is where a retracted one was, as when its reports were withdrawn."""
    last = next((line for line in reversed(lines) if line.location.ellipse), None)
    if last is None or number_of(other.event) < lines[-1].cursor or other.frame != last.location.frame:
        return False
    return other.ellipse is not None and agree(other, last.location)
