"""Finds in one history the incident that another history knew by another id. Every call blocks.

Two histories that have forked number their incidents and their reports apart. But each locates a sound from
much the same reports, and those are known by their arrays' names and counters.
"""

from collections import Counter
from collections.abc import Sequence

import msgspec
import numpy as np

from soundfix.feed.history import Revision
from soundfix.model.ids import number_of
from soundfix.store.archive.reader import Archive
from soundfix.store.queries.event_index import newest, rows_of_incidents
from soundfix.store.queries.events import as_revisions, read_incident, revisions_between
from soundfix.store.queries.types import StoredIncident

_MOST_SOUNDS = 8
_SAME_SOUND_S = 30.0  # The two histories may have had different clocks for its arrays.


class Sound(msgspec.Struct, frozen=True):
    """An event's time, and the array, boot and seq of each of its reports."""

    time_s: float
    reports: frozenset[tuple[str, int, int]]


class KnownIncident(msgspec.Struct, frozen=True):
    """An incident as one history had it, with some of its sounds."""

    incident: StoredIncident
    sounds: list[Sound]


def describe_incident(archive: Archive, name: str) -> KnownIncident | None:
    """Return what `find_incident` needs, if the archive has the incident."""
    with archive.snapshot():
        if (incident := read_incident(archive, number := number_of(name))) is None:
            return None
        rows = newest(rows_of_incidents(archive, [number]))
        cursors = np.sort(rows["cursor"][(rows["incident"] == number) & ~rows["retracted"]])
        lines = as_revisions(archive.lines(cursors[:: 1 + len(cursors) // _MOST_SOUNDS]))
        return KnownIncident(incident, [_sound_of(line, archive.array_names()) for line in lines])


def find_incident(archive: Archive, name: str, known: KnownIncident | None) -> StoredIncident | None:
    """Return the incident with this id, or else the one that has most of those sounds."""
    with archive.snapshot():
        if incident := read_incident(archive, number_of(name)):
            return incident
        holders, names = Counter[str](), archive.array_names()
        for sound in known.sounds if known else ():
            for line in revisions_between(
                archive, sound.time_s - _SAME_SOUND_S, sound.time_s + _SAME_SOUND_S
            ):
                own = _sound_of(line, names).reports
                is_same = 2 * len(own & sound.reports) > min(len(own), len(sound.reports))
                if is_same and line.location.incident and line.location.status != "retracted":
                    holders[line.location.incident] += 1
        return read_incident(archive, number_of(holders.most_common(1)[0][0])) if holders else None


def _sound_of(line: Revision, names: Sequence[str]) -> Sound:
    labels = np.frombuffer(line.labels, np.int64).reshape(-1, 3).tolist()
    reports = frozenset((names[array], boot, seq) for array, boot, seq in labels)
    return Sound(line.location.time or 0.0, reports)
