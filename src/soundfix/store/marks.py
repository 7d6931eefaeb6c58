"""Rangers' marks. Each is a setting of its own, written once, so none can replace another.

An incident's first mark is under `mark/INCIDENT`, where releases up to 0.3.0 kept its only one. The later
ones are under `mark/INCIDENT/1` and so on, with no gaps.
"""

import itertools
from collections.abc import Mapping, Sequence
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
        return incident.last_event is None or number_of(incident.last_event) <= int(self.cursor)


def mark_key(incident: str, number: int) -> str:
    """Return the setting that holds an incident's mark, counted from 0."""
    return f"{_PREFIX}{incident}/{number}" if number else _PREFIX + incident


def marks_of(settings: Mapping[str, Setting], incident: str) -> list[Mark]:
    """Return an incident's marks, oldest first."""
    keys = itertools.takewhile(settings.__contains__, (mark_key(incident, n) for n in itertools.count()))
    return [msgspec.msgpack.decode(value, type=Mark) for key in keys if (value := settings[key].value)]


def marks_since(settings: Mapping[str, Setting], since_s: float) -> list[Mark]:
    """Return the marks made from a time on. Those of each incident are oldest first."""
    incidents = (key.removeprefix(_PREFIX) for key in settings if key.startswith(_PREFIX))
    marks = (mark for incident in incidents if "/" not in incident for mark in marks_of(settings, incident))
    return [mark for mark in marks if mark.time >= since_s]


def standing_mark(marks: Sequence[Mark], incident: StoredIncident) -> Mark | None:
    """Return the newest mark that covers all of the incident's sounds.

    One with no cursor also covers sounds that were located late, so it stands only until another is made.
    """
    current = [mark for mark in marks if mark.cursor is not None] or marks
    return next((mark for mark in reversed(current) if mark.covers(incident)), None)
