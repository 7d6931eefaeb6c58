"""What one tool is owed, and when. No I/O: time comes as an argument.

It keeps incidents' names and never messages. An alert is made from the incident as it stands when its turn
comes, so an hour of a saw, or of an outage, costs one entry. Invariant: every line up to `cursor` has either
reached the tool, been found not worth telling, or has its incident in `Place.owed`.
"""

import dataclasses
import math
from collections.abc import Collection, Iterable
from dataclasses import dataclass

import msgspec
from cachetools import LRUCache

from soundfix.connectors.alert import Alert
from soundfix.model.ids import number_of
from soundfix.model.kinds import kind_key
from soundfix.site.incidents import Incident
from soundfix.store.queries import Line, StoredIncident

MAX_OWED = 4000
"""At 15 bytes each they fit one stored value. Past it the feed is not read until some are sent."""
# Corrections are taken on a few at a time, so that there is always room for what is live.
_MAX_OWED_WITH_CORRECTIONS = 200
GIVE_UP_S = 3 * 86_400.0
# The waits before an incident's first, second, third and later updates. A shot's position settles within
# seconds, whereas a saw's hundredth rev is no news.
_UPDATE_GAPS_S = (3.0, 15.0, 60.0, 120.0)
# A retraction does not wait its turn, but merges retract a saw's events all the time.
_RETRACTION_GAP_S = 1.0
_RETRY_GAPS_S = (1.0, 2.0, 5.0, 10.0, 30.0)
# A move or a change of size below this share of the ellipse would not change where a ranger goes.
_TRIFLING = 0.25
_REMEMBERED = 20_000


class Place(msgspec.Struct, frozen=True):
    """The durable part."""

    cursor: int
    owed: dict[str, bool] = {}
    """For each incident, whether the tool is still to be told that it exists."""
    version: int = 1
    epoch: int = 0
    """What the tool has been told, or is owed, is right by this epoch. With 0 it is right by none."""
    first_cursor: int = 0
    """Where the feed ended when the tool was added. It is never sent what is older."""


@dataclass(slots=True)
class _Debt:
    opening: bool
    due_s: float
    doubtful: bool
    """Whether the tool may have had an opening that was never acknowledged."""
    num_failures: int = 0


@dataclass(frozen=True, slots=True)
class _Told:
    incident: Incident | None
    """None if it was retracted before the tool ever heard of it."""
    next_update_s: float = 0.0
    num_alerts: int = 0


class Outbox:
    """One tool's debts, during one leader's term."""

    def __init__(self, place: Place, feed_end: int, kinds: Collection[str]) -> None:
        """An earlier leader may have sent anything up to `feed_end`."""
        self.cursor, self.epoch, self.first_cursor = place.cursor, place.epoch, place.first_cursor
        self._corrections: list[str] = []
        """Incidents that are still to be looked at again, oldest first."""
        self._inherited_end = feed_end
        self._kinds = {kind_key(kind) for kind in kinds}
        self._debts = {name: _Debt(opening, 0.0, True) for name, opening in place.owed.items()}
        self._told: LRUCache[str, _Told] = LRUCache(_REMEMBERED)

    def __len__(self) -> int:
        return len(self._debts)

    @property
    def room(self) -> int:
        """How many more lines may be read. One that changes an event's kind touches two incidents."""
        return (MAX_OWED - len(self._debts)) // 2

    def place(self) -> Place:
        """Return what a successor needs."""
        owed = {name: debt.opening for name, debt in self._debts.items()}
        epoch = 0 if self._corrections else self.epoch
        return Place(self.cursor, owed, epoch=epoch, first_cursor=self.first_cursor)

    def correct(self, names: list[str], epoch: int) -> None:
        """A new epoch may have moved these incidents, or given them a latitude. They are oldest first."""
        self._corrections, self.epoch = names, epoch

    def read(self, lines: Iterable[Line], now_s: float) -> None:
        """Take the next lines of the feed."""
        for line in lines:
            self.cursor, new = line.cursor, line.location
            if now_s - new.published > GIVE_UP_S:
                continue
            for revision in (new, *line.earlier[-1:]):
                if revision.incident and kind_key(revision.kind) in self._kinds:
                    shrank = new.status != "located" or new.incident != revision.incident
                    self._owe(revision.incident, line.cursor, shrank, now_s)

    def due(self, now_s: float, limit: int) -> list[str]:
        """Return the incidents to look at now: openings first, and the newest first, ahead of any backlog."""
        while self._corrections and len(self._debts) < _MAX_OWED_WITH_CORRECTIONS:
            self._owe_correction(self._corrections.pop(), now_s)
        names = [name for name, debt in self._debts.items() if debt.due_s <= now_s]
        return sorted(names, key=lambda name: (not self._debts[name].opening, -number_of(name)))[:limit]

    def draft(self, incident: Incident, revision: int, now_s: float) -> Alert | None:
        """Return the alert for an incident that is due. With None, nothing is to be sent now."""
        name = incident.incident
        debt, told = self._debts[name], self._told.get(name)
        if incident.status == "retracted":
            if debt.opening and not debt.doubtful:
                self._told[name] = _Told(None)
            elif not (told and told.incident and told.incident.status == "retracted"):
                return Alert("retracted", incident, revision)
        elif debt.opening:
            return Alert("opened", incident, revision)
        elif not (told and told.incident and told.incident.status == "located"):
            return Alert("updated", incident, revision)
        elif now_s < told.next_update_s:
            debt.due_s = told.next_update_s
            return None
        elif _differs(told.incident, incident):
            return Alert("updated", incident, revision)
        del self._debts[name]
        return None

    def delivered(self, alert: Alert, now_s: float) -> None:
        """The tool has the alert."""
        name = alert.incident.incident
        debt, told = self._debts.pop(name), self._told.get(name) or _Told(None)
        restated = isinstance(alert.incident, StoredIncident) and alert.incident.as_published is not None
        changed = restated or int(alert.incident.cursor) != number_of(name)
        if alert.news == "opened" and debt.doubtful and changed:
            # The tool may have dropped this as a repeat of an opening that said less.
            self._debts[name] = _Debt(False, now_s, False)
        else:
            gap_s = _UPDATE_GAPS_S[min(told.num_alerts, len(_UPDATE_GAPS_S) - 1)]
            self._told[name] = _Told(alert.incident, now_s + gap_s, told.num_alerts + 1)

    def failed(self, alert: Alert, now_s: float) -> bool:
        """The tool may or may not have the alert. Return whether it will be tried again."""
        name = alert.incident.incident
        self._told.pop(name, None)
        debt = self._debts[name]
        debt.due_s = now_s + _RETRY_GAPS_S[min(debt.num_failures, len(_RETRY_GAPS_S) - 1)]
        debt.doubtful, debt.num_failures = True, debt.num_failures + 1
        if now_s - alert.incident.published > GIVE_UP_S:
            self.drop(name)
        return name in self._debts

    def drop(self, name: str) -> None:
        """The tool will not get this incident unless it changes again."""
        del self._debts[name]

    def _owe_correction(self, name: str, now_s: float) -> None:
        if number_of(name) > self.cursor:
            return  # Its opening is still to be read, and will be right.
        if told := self._told.get(name):
            if told.incident is None:
                return
            # A ranger may be walking to the wrong place, so this does not wait its turn.
            self._told[name] = dataclasses.replace(told, next_update_s=now_s)
        debt = self._debts.setdefault(name, _Debt(False, now_s, False))
        debt.due_s = debt.due_s if debt.num_failures else now_s

    def _owe(self, name: str, cursor: int, shrank: bool, now_s: float) -> None:
        told = self._told.get(name)
        due_s = now_s + _RETRACTION_GAP_S if shrank else told.next_update_s if told else now_s
        if debt := self._debts.get(name):
            debt.due_s = debt.due_s if debt.num_failures else min(debt.due_s, due_s)
        elif told:
            self._debts[name] = _Debt(told.incident is None, due_s, False)
        else:
            # An incident is named after its first line, which may be of a kind that alerts nobody.
            opening = number_of(name) == cursor or number_of(name) > self._inherited_end
            self._debts[name] = _Debt(opening, due_s, cursor <= self._inherited_end)


def _differs(told: Incident, now: Incident) -> bool:
    assert told.ellipse and now.ellipse
    assert told.x is not None and told.y is not None and now.x is not None and now.y is not None
    moved_m = math.hypot(now.x - told.x, now.y - told.y)
    resized_m = abs(now.ellipse.semi_major_m - told.ellipse.semi_major_m)
    same_story = (told.frame, told.events, told.lat is None) == (now.frame, now.events, now.lat is None)
    return not same_story or max(moved_m, resized_m) > _TRIFLING * told.ellipse.semi_minor_m
