"""Rangers' marks. Each is a setting of its own, written once, so none can replace another.

An incident's marks are under `mark/INCIDENT/1` and so on, with no gaps. One more may be under
`mark/INCIDENT`: the first that release 0.4.0 made, or the only one of a release up to 0.3.0, whose nodes
replaced it. Release 0.5.0 copied each that they replaced beside it to `mark-replaced/INCIDENT/VERSION`.
"""

import bisect
import itertools
from collections.abc import Iterator, Mapping, Sequence
from typing import Literal

import msgspec

from soundfix.store.queries.types import StoredIncident
from soundfix.store.schema.state import Setting

Verdict = Literal["seen", "confirmed", "false"]

MAX_MARKS = 200
"""Of one incident. Every node holds them all in memory, and sends them with the incident."""
MARK_PREFIX = "mark/"
_REPLACED_PREFIX = "mark-replaced/"


class Mark(msgspec.Struct, frozen=True, omit_defaults=True):
    """A ranger's word on an incident."""

    incident: str
    verdict: Verdict
    note: str
    by: str
    time: float
    cursor: str | None = None
    """The incident's, as the ranger saw it. The mark covers the sounds that were on the feed by then."""
    keeps_verdict: bool = False
    """Whether it is a `seen` that leaves a `confirmed` or a `false` in force. Any other takes that back."""
    ends: float | None = None
    """The `time` of the verdict that it takes back. Those of releases up to 0.7.0 lack it, and end all."""
    token: str | None = None
    """The id of the token that made it, since labels need not differ. Releases up to 0.8.0 stored none."""

    @property
    def decides(self) -> bool:
        """Whether it gives a verdict, or takes one back."""
        return not (self.is_note or self.keeps_verdict)

    @property
    def is_note(self) -> bool:
        """Whether it covers no sound at all, and so gives no verdict."""
        return self.cursor == "0"

    def shares_author(self, other: "Mark") -> bool:
        """Return whether one ranger made both. The label decides only where a token is not known."""
        if self.token and other.token:
            return self.token == other.token
        return self.by == other.by and (bool(self.by) or self.token == other.token)

    def covers(self, incident: StoredIncident) -> bool:
        """Return whether no sound has joined the incident since."""
        if self.cursor is None:
            return incident.last_time is None or incident.last_time <= self.time
        return int(incident.joined_cursor or 0) <= int(self.cursor)


decode_mark = msgspec.msgpack.Decoder(Mark).decode


def _numbered_keys(incident: str) -> Iterator[str]:
    return (f"{MARK_PREFIX}{incident}/{number}" for number in itertools.count(1))


def next_mark_key(settings: Mapping[str, Setting], incident: str) -> str:
    """Return the setting for an incident's next mark."""
    return next(itertools.filterfalse(settings.__contains__, _numbered_keys(incident)))


def keyed_marks(settings: Mapping[str, Setting], incident: str) -> list[tuple[str, Mark]]:
    """Return an incident's marks, oldest first, each with its setting's key."""
    keys = itertools.takewhile(settings.__contains__, _numbered_keys(incident))
    marks = [(key, decode_mark(value)) for key in keys if (value := settings[key].value)]
    if unnumbered := settings.get(MARK_PREFIX + incident):
        copies = (settings.get(_replaced_key(incident, version)) for version in range(1, unnumbered.version))
        place = 0
        for setting in (*copies, unnumbered):
            if setting and setting.value:
                mark = decode_mark(setting.value)
                # One with a cursor is release 0.4.0's, and came first whatever the clocks said.
                if not mark.cursor:
                    place = bisect.bisect_left([other.time for _, other in marks], mark.time, place)
                marks.insert(place, (setting.key, mark))
                place += 1
    return marks


def _replaced_key(incident: str, version: int) -> str:
    return f"{_REPLACED_PREFIX}{incident}/{version}"


def marks_of(settings: Mapping[str, Setting], incident: str) -> list[Mark]:
    """Return an incident's marks, oldest first."""
    return [mark for _, mark in keyed_marks(settings, incident)]


def marked_incidents(settings: Mapping[str, Setting]) -> list[str]:
    """Return the incidents that have a mark."""
    return list(dict.fromkeys(key.split("/")[1] for key in settings if key.startswith(MARK_PREFIX)))


def marks_since(settings: Mapping[str, Setting], since_s: float) -> list[Mark]:
    """Return the marks made from a time on. Those of each incident are oldest first."""
    marks = (mark for incident in marked_incidents(settings) for mark in marks_of(settings, incident))
    return [mark for mark in marks if mark.time >= since_s]


def in_effect(marks: Sequence[Mark]) -> list[Mark]:
    """Return the marks less the verdicts that were taken back, so that another ranger's counts again.

    A ranger's verdict had replaced his own earlier ones, so those end with it.
    """
    kept: list[Mark] = []
    for mark in marks:
        if mark.ends is not None:
            named = [each for each in kept if each.time == mark.ends and _is_verdict(each)]
            kept = [
                each
                for each in kept
                if not (_is_verdict(each) and each.time <= mark.ends and any(map(each.shares_author, named)))
            ]
            mark = msgspec.structs.replace(mark, keeps_verdict=True, ends=None)
        kept.append(mark)
    return kept


def _is_verdict(mark: Mark) -> bool:
    return mark.decides and mark.verdict != "seen"


def standing_mark(marks: Sequence[Mark], incident: StoredIncident) -> Mark | None:
    """Return the newest of the incident's own verdicts that covers all of its sounds, or else such a `seen`.

    One with no cursor also covers sounds that were located late, so it stands only until another is made.
    """
    own = [mark for mark in in_effect(marks) if mark.incident == incident.incident and not mark.is_note]
    deciding = [mark for mark in own if mark.decides]
    current = [mark for mark in own if mark.cursor is not None or mark is deciding[-1]]
    covering = [mark for mark in current if mark.covers(incident)]
    return newest_verdict(covering) or next(reversed(covering), None)


def verdict_of(marks: Sequence[Mark], incident: StoredIncident) -> Verdict | None:
    """Sum an incident's marks up in a word.

    More sounds do not undo a ranger's having seen or confirmed it, but they may be true ones after false.
    """
    standing, words = standing_mark(marks, incident), [mark for mark in in_effect(marks) if not mark.is_note]
    newest = (standing and newest_verdict([standing])) or newest_verdict(words)
    if newest and (newest.verdict == "confirmed" or newest is standing):
        return newest.verdict
    return "seen" if standing or (words and words[-1].verdict == "seen") else None


def newest_verdict(marks: Sequence[Mark]) -> Mark | None:
    """Return the last `confirmed` or `false` among some marks that are `in_effect`, unless it was ended."""
    newest = next((mark for mark in reversed(marks) if mark.decides), None)
    return newest if newest and newest.verdict != "seen" else None
