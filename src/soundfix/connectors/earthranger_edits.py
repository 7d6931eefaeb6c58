"""Which parts of an EarthRanger event are still soundfix's to change, and what to write to them. No I/O.

A field is soundfix's while it holds a value that soundfix wrote. Once it has held any other it is the
rangers', for good. EarthRanger has no conditional write, so a ranger's change can fall between a look and the
edit that follows. The event's history shows that afterwards: a state is then put back, and any other change
is pointed out in a note, since the history does not hold its value.
"""

import math
import re
import zlib
from dataclasses import dataclass, field
from datetime import datetime
from typing import Any

import msgspec

_MAX_PENDING = 80  # The values of five or six edits that were never answered.
_DETAILS = (
    *("incident", "kind", "events", "last_heard", "time_doubt", "position", "link"),
    *("semi_major_m", "semi_minor_m", "azimuth_deg"),
)
"""Those that soundfix writes. An event's type may have others, for rangers to fill in."""
_CREATION = "add_event"
# The state that each type of update sets. Recent servers type a change to `active` by the event's newest
# state, so one update has any of the last three types in turn.
_STATES = {
    "resolved": "resolved",
    "mark_as_new": "new",
    **dict.fromkeys(("read", "unresolved", "update_event_state"), "active"),
}
# These types come before `update_event_state` if the same update changed their fields too.
_AHEAD_OF_STATE = ("update_location", "update_message", "update_datetime", "update_reported_by")
# An update's type names only one of its fields, but its message names them all.
_WORDS = {
    "title": r"\bTitle\b",
    "time": r"\bTime\b|update_datetime",
    "location": r"\bLocation\b|update_location",
}


class _User(msgspec.Struct):
    username: str | None = None


class _Update(msgspec.Struct):
    time: datetime
    type: str | None = None
    message: str | None = None
    user: _User | None = None

    @property
    def state(self) -> str | None:
        """The one that it set, if any."""
        if self.type in _AHEAD_OF_STATE and re.search(r"\bState\b", self.message or ""):
            return "active"
        return _STATES.get(self.type or "")


class Event(msgspec.Struct):
    """As EarthRanger gives it."""

    title: str | None = None
    state: str | None = None
    time: datetime | None = None
    location: dict[str, Any] | None = None
    event_details: dict[str, Any] | None = None
    updates: list[_Update] = []

    @property
    def details(self) -> dict[str, Any]:
        """EarthRanger puts the details' own history among them."""
        return {key: value for key, value in (self.event_details or {}).items() if key != "updates"}

    def by_others(self) -> list[_Update]:
        """Return the updates of users other than the one who created it, oldest first."""
        creators = [update.user for update in self.updates if update.type == _CREATION]
        others = [update for update in self.updates if creators and update.user not in creators]
        return sorted(others, key=lambda update: update.time)

    def state_updates(self) -> list[_Update]:
        """Return the updates that set its state, oldest first."""
        return sorted((each for each in self.updates if each.state), key=lambda each: each.time)


@dataclass(frozen=True, slots=True)
class Wish:
    """What soundfix would have an event say."""

    facts: dict[str, Any] = field(default_factory=dict)
    """Its `title`, `time`, `location` and `event_details`. It is empty if the event is closed."""
    closed_as: str = ""
    """What goes before the title of an event that is closed."""


class Written(msgspec.Struct, array_like=True):
    """What soundfix has written to one event. Each value is kept as a digest of it and its field's name."""

    ours: list[int] = []
    pending: list[int] = []
    """Those of writes that have not been answered, and so may land at any time."""
    theirs: list[str] = []
    """The fields that rangers have changed."""
    their_state: str | None = None
    """The state that rangers last gave it."""
    since_s: float = 0.0
    """Changes of state before this time were made before these records began, and are settled."""
    exists: bool = False
    says_closed: bool = False
    """Whether its title or a note tells rangers that it is closed."""
    overwritten: list[str] = []
    """The fields in which an edit may have replaced a ranger's change, until a note says so."""

    @classmethod
    def inherited(cls, event: Event, closed_as: str) -> "Written":
        """Return those of an event that an earlier release wrote. Only its history tells what is whose."""
        has_history, others, states = event.updates, event.by_others(), event.state_updates()
        theirs = [name for name in _WORDS if not has_history or _has_changed(others, name)]
        if not has_history or any(update.type == "other" for update in others):
            theirs += [name for name in _DETAILS if name in event.details]
        return cls(
            ours=[*_digests(event).values(), _digest("state", event.state)],
            theirs=theirs,
            their_state=None if has_history else event.state,
            since_s=states[-1].time.timestamp() if states else 0.0,
            exists=True,
            says_closed=bool(closed_as) and (event.title or "").startswith(closed_as),
        )

    def catch_up(self, event: Event, closed_as: str) -> None:
        """Learn from the event's history whose the changes are that these records have missed."""
        by_history = self.inherited(event, closed_as)
        self.ours, self.says_closed = by_history.ours, by_history.says_closed
        self.theirs = [*dict.fromkeys([*self.theirs, *by_history.theirs])]
        self.their_state = self.their_state or by_history.their_state

    def observe(self, event: Event) -> None:
        """Learn from a look at the event."""
        digests, state = _digests(event), _digest("state", event.state)
        landed = [each for each in digests.values() if each in self.pending and each not in self.ours]
        # An edit makes a new event active, but only if that edit has landed.
        if state in self.pending and state not in self.ours and (landed or event.state != "active"):
            landed.append(state)
        known, others = {*self.ours, *landed}, event.by_others()
        for name, digest in digests.items():
            if name not in self.theirs and (digest not in known or _has_changed(others, name)):
                self.theirs.append(name)
                self.overwritten += [name] * (digest in known)
        states = [update for update in event.state_updates() if update.time.timestamp() >= self.since_s]
        if state not in known:
            self.their_state = event.state
        elif theirs := [update for update in states if update in others]:
            self.their_state = theirs[-1].state
        self.ours = [*digests.values(), state]
        self._drop_pending(landed)
        if not self.exists:
            # A second creation cannot land.
            self.exists, self.pending = True, []

    def check_details(self, before: Event, after: Event) -> None:
        """Note if rangers saved details between a look and the write that replaced them all."""
        others = after.by_others()
        new = [each for each in after.updates if each.type == "other" and each not in before.updates]
        own = [each.time for each in new if each not in others]
        if own and any(each.time < max(own) for each in new if each in others):
            self.overwritten = [*dict.fromkeys([*self.overwritten, "details"])]

    def changes(self, event: Event, wish: Wish) -> dict[str, Any]:
        """Return what to write, which is nothing if the event is as right as rangers' changes let it be."""
        facts = wish.facts or {"title": wish.closed_as + (event.title or "").removeprefix(wish.closed_as)}
        now = _digests(event)
        # EarthRanger drops the details that the event's type lacks, so an absent one is no reason to write.
        wrong = {
            name
            for name, digest in _digests(facts).items()
            if name not in self.theirs and now.get(name, digest) != digest
        }
        changes = {name: facts[name] for name in _WORDS if name in wrong}
        if wrong and wish.facts:
            # A write replaces all the details, so it must repeat those that rangers have entered.
            own = {key: value for key, value in facts["event_details"].items() if key not in self.theirs}
            changes["event_details"] = event.details | own
        state = self.their_state or ("new" if wish.facts else "resolved")
        return changes | ({} if state == event.state else {"state": state})

    def begin(self, changes: dict[str, Any], event: Event | None) -> list[int]:
        """Note a write that is about to be sent, and return what to give `acknowledged`."""
        digests = [digest for name, digest in _digests(changes).items() if name not in self.theirs]
        if "state" in changes or (event and event.state == "new"):
            digests.append(_digest("state", changes.get("state", "active")))
        # A second copy of a value is kept, since two writes of it can each land after a different one.
        self.pending = [*self.pending, *(each for each in digests if self.pending.count(each) < 2)]
        self.pending = self.pending[-_MAX_PENDING:]
        return digests

    def acknowledged(self, digests: list[int]) -> None:
        """A write has landed."""
        self.ours += digests
        self._drop_pending(digests)

    def _drop_pending(self, digests: list[int]) -> None:
        for digest in digests:
            if digest in self.pending:
                self.pending.remove(digest)


def _has_changed(updates: list[_Update], name: str) -> bool:
    edits = (each for each in updates if not (each.type or "").startswith("add_"))
    return name in _WORDS and any(re.search(_WORDS[name], f"{each.type} {each.message}") for each in edits)


def _digests(event: Event | dict[str, Any]) -> dict[str, int]:
    """Return a digest for each of soundfix's fields and details that is given, but for the state."""
    given = msgspec.structs.asdict(event) if isinstance(event, Event) else event
    details = given.get("event_details") or {}
    values = {name: given[name] for name in _WORDS if name in given}
    values |= {name: details[name] for name in _DETAILS if name in details}
    return {name: _digest(name, value) for name, value in values.items()}


def _digest(name: str, value: Any) -> int:
    """A value may come back in another form: a time in another zone or with no fraction, and 20.0 as 20."""
    if name == "time" and value:
        value = math.floor((datetime.fromisoformat(value) if isinstance(value, str) else value).timestamp())
    elif name == "location" and value:
        value = [round(float(value.get(axis) or 0.0), 7) for axis in ("latitude", "longitude")]
    elif isinstance(value, int):
        value = float(value)
    return zlib.crc32(msgspec.json.encode([name, value or None], order="sorted"))
