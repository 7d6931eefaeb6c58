"""Rangers' marks. Each is a setting of its own, written once, so none can replace another.

An incident's marks are under `mark/INCIDENT/1` and so on, with no gaps. One more may be under
`mark/INCIDENT`. That is only read, since a node of 0.3.0 replaces it during a rolling upgrade.
"""

import bisect
import itertools
from collections.abc import Iterator, Mapping, Sequence
from typing import Literal

import msgspec

from soundfix.model.ids import number_of
from soundfix.store.queries import StoredIncident
from soundfix.store.state import Setting

Verdict = Literal["seen", "confirmed", "false"]

MAX_MARKS = 200
"""Of one incident. Every node holds them all in memory, and sends them with the incident."""
_PREFIX = "mark/"


class Mark(msgspec.Struct, frozen=True, omit_defaults=True):
    """A ranger's word on an incident."""

    incident: str
    verdict: Verdict
    note: str
    by: str
    time: float
    cursor: str | None = None
    """The incident's, as the ranger saw it. The mark covers the sounds that were on the feed by then."""

    def covers(self, incident: StoredIncident) -> bool:
        """Return whether no sound has joined the incident since."""
        if self.cursor is None:
            return incident.last_time is None or incident.last_time <= self.time
        if incident.last_event is None:
            return True
        return int(incident.last_event_cursor or number_of(incident.last_event)) <= int(self.cursor)


_decode = msgspec.msgpack.Decoder(Mark).decode


def _keys(incident: str) -> Iterator[str]:
    return (f"{_PREFIX}{incident}/{number}" for number in itertools.count(1))


def next_mark_key(settings: Mapping[str, Setting], incident: str) -> str:
    """Return the setting that is to hold an incident's next mark."""
    return next(itertools.filterfalse(settings.__contains__, _keys(incident)))


def marks_of(settings: Mapping[str, Setting], incident: str) -> list[Mark]:
    """Return an incident's marks, oldest first."""
    keys = itertools.takewhile(settings.__contains__, _keys(incident))
    marks = [_decode(value) for key in keys if (value := settings[key].value)]
    if (unnumbered := settings.get(_PREFIX + incident)) and unnumbered.value:
        bisect.insort_left(marks, _decode(unnumbered.value), key=lambda mark: mark.time)
    return marks


def marks_since(settings: Mapping[str, Setting], since_s: float) -> list[Mark]:
    """Return the marks made from a time on. Those of each incident are oldest first."""
    incidents = dict.fromkeys(key.split("/")[1] for key in settings if key.startswith(_PREFIX))
    marks = (mark for incident in incidents for mark in marks_of(settings, incident))
    return [mark for mark in marks if mark.time >= since_s]


def standing_mark(marks: Sequence[Mark], incident: StoredIncident) -> Mark | None:
    """Return the newest mark that covers all of the incident's sounds.

    One with no cursor also covers sounds that were located late, so it stands only until another is made.
    """
    current = [mark for mark in marks if mark.cursor is not None] or marks
    return next((mark for mark in reversed(current) if mark.covers(incident)), None)
