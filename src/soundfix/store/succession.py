"""Which incident has taken over from one that has no located event left, so that its marks can follow.

An event leaves its incident when it proves to be of another kind or source, when it is merged into another,
or when it is retracted and its sound is located anew.
"""

from collections.abc import Iterator, Sequence

from soundfix.model.ids import make_id, number_of
from soundfix.model.location import Location
from soundfix.site.feed.incidents import Incident, agree
from soundfix.store.archive import Archive, as_json
from soundfix.store.archive_events import BY_INCIDENT, founder_of, revisions_between, revisions_of
from soundfix.store.departures import departures_from
from soundfix.store.queries import Line
from soundfix.store.records import decode_report_ids

_SAME_SOUND_S = 2.0  # two solutions from the same reports differ by less
# An event that was dated by a wrong clock may be merged into one this much earlier or later.
_MISDATED_S = 3600.0


def heirs_of(archive: Archive, marked: Sequence[str], shown: Sequence[Incident]) -> dict[str, set[str]]:
    """Return, for those of the marked incidents that have ended, the ones that now have their sounds.

    Only what can lead to the incidents that are `shown` is followed.
    """
    sql = f"""SELECT value FROM json_each(?)
        WHERE NOT EXISTS (SELECT 1 FROM {BY_INCIDENT} WHERE incident = value AND NOT retracted)"""
    ended = archive.select(sql, as_json([number_of(name) for name in marked]))
    times_s = [time_s or 0.0 for each in shown for time_s in (each.first_time, each.last_time)]
    span_us = 1e6 * (min(times_s) - _MISDATED_S), 1e6 * (max(times_s) + _MISDATED_S)
    sql = f"""SELECT id FROM {BY_INCIDENT} WHERE incident = ?1 AND time_us BETWEEN ?3 AND ?4
        UNION SELECT id FROM events NOT INDEXED
        WHERE id IN (SELECT value FROM json_each(?2)) AND time_us BETWEEN ?3 AND ?4"""

    def leavers(incident: int) -> str:
        return as_json([founder_of(archive, incident), *departures_from(archive, incident)])

    heirs = {
        make_id("i", incident): {
            heir
            for (event,) in archive.select(sql, incident, leavers(incident), *span_us)
            for heir in _holders(archive, make_id("e", event))
        }
        for (incident,) in ended
    }
    # An event that left before departures were noted is found from where it is now.
    sql = f"""SELECT id FROM {BY_INCIDENT}
        WHERE incident IN (SELECT value FROM json_each(?)) AND revisions != '0 '"""
    revised = archive.select(sql, as_json([number_of(each.incident) for each in shown if heirs]))
    for *earlier, newest in revisions_of(archive, [make_id("e", event) for (event,) in revised]).values():
        for former in {line.location.incident or "" for line in earlier}.intersection(heirs):
            heirs[former].update(filter(None, {newest.location.incident} - {former}))
    return heirs


def _holders(archive: Archive, event: str) -> Iterator[str]:
    """Yield the incident that has an event's sound now, if any has."""
    if not (lines := revisions_of(archive, [event]).get(event)):
        return  # Its newest line was lost to damage.
    newest = lines[-1].location
    if newest.merged_into:
        yield from _holders(archive, newest.merged_into)
    elif newest.status != "retracted":
        yield from filter(None, [newest.incident])
    elif newest.time is not None:
        entries = archive.entries([line.cursor for line in lines]).values()
        own = {number for entry in entries for number in decode_report_ids(entry.report_ids)}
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
