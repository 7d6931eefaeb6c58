"""What one tool is owed, and when. No I/O: time comes as an argument.

It keeps incidents' names and never messages. An alert is made from the incident as it stands when its turn
comes, so an hour of a saw, or of an outage, costs one entry. Invariant: every line up to `cursor` has either
reached the tool, been found not worth telling, or has its incident in `Place.owed`.

A write that failed, or that a former leader began, may still land, and replace a newer one. So a tool that
cannot tell which is the newer is sent such an incident again: see `rechecks`.

A correction takes the last day's incidents first, by name. A sweep then goes back through all older ones.

While the queue is full, the feed's end is read ahead. Those debts are not stored and may be dropped, since
`cursor` has still to pass their lines.
"""

import dataclasses
import heapq
import itertools
import math
from collections.abc import Collection, Iterable, Iterator
from dataclasses import dataclass
from typing import Literal

from cachetools import LRUCache

from soundfix.connectors.alert import Alert
from soundfix.connectors.place import Place
from soundfix.connectors.rechecks import SOON_S, Rechecks
from soundfix.connectors.unsent import Unsent
from soundfix.model.ids import number_of
from soundfix.model.kinds import kind_key
from soundfix.model.location import Position
from soundfix.site.incidents import Incident
from soundfix.store.queries import Line, StoredIncident

MAX_OWED = 4000
"""At 15 bytes each they fit one stored value. Past it `cursor` waits until some are sent."""
_MOST_AHEAD = 1000
RECENT_S = 86_400.0
"""The incidents that a patrol may be acting on are corrected ahead of the rest."""
# Corrections are taken on a few at a time, so that there is always room for what is live.
_CORRECTIONS_AT_ONCE = 200
SWEPT_AT_ONCE = 100
GIVE_UP_S = 3 * 86_400.0
"""Only an incident that the tool refuses while it takes others is given up, and only to make room."""
_REFUSALS, _REFUSED_GAP_S = 10, 600.0
# The waits before an incident's first, second, third and later updates. A shot's position settles within
# seconds, whereas a saw's hundredth rev is no news.
_UPDATE_GAPS_S = (3.0, 15.0, 60.0, 120.0)
# A retraction does not wait its turn, but merges retract a saw's events all the time.
_RETRACTION_GAP_S = 1.0
_RETRY_GAPS_S = (1.0, 2.0, 5.0, 10.0, 30.0)
# From a write whose fate is unknown to each repeat.
_REPEAT_AFTER_S = (15.0, 60.0, 300.0, 1800.0, 10_800.0, 86_400.0)
_STORED_DOUBTS, _STORED_HALF_DONE = 500, 64
# A move or a change of size below this share of the ellipse would not change where a ranger goes.
_TRIFLING = 0.25
_TRIFLING_S = 2.0
_REMEMBERED = 20_000


@dataclass(slots=True)
class _Debt:
    opening: bool
    due_s: float
    doubtful: bool
    """Whether the tool may have had a write that was never acknowledged."""
    num_failures: int = 0
    num_refusals: int = 0
    """The failures before which the tool had taken another alert, since the one before."""
    num_delivered: int = -1
    """How many alerts the tool had taken at the last failure."""
    shrank: bool = False
    """Whether it has lost an event, and so may have to be retracted."""
    correction: bool = False
    repeat: bool = False
    """Whether to send it even if the tool has been told the same."""
    only_check: bool = False
    """Whether nothing but a long wait of `Rechecks` has made it due."""
    no_news: bool = False
    """Whether it is only a correction or a repeat, with no line of the feed behind it."""

    @property
    def refused(self) -> bool:
        return self.num_refusals >= _REFUSALS


@dataclass(frozen=True, slots=True)
class _Told:
    incident: Incident | None
    """None if the tool has never heard of it."""
    next_update_s: float = 0.0
    num_alerts: int = 0


class _Memory(LRUCache[str, _Told]):
    """What the tool was last told of each recent incident."""

    def __init__(self, unknown_end: int) -> None:
        super().__init__(_REMEMBERED)
        self.unknown_end = unknown_end
        """The tool may have any incident that began by then, though it is not here."""

    def forget(self, name: str) -> None:
        self.unknown_end = max(self.unknown_end, number_of(name))

    def popitem(self) -> tuple[str, _Told]:
        name, told = super().popitem()
        self.forget(name)
        return name, told


class Outbox:
    """One tool's debts, during one leader's term."""

    def __init__(
        self,
        place: Place,
        feed_end: int,
        kinds: Collection[str],
        *,
        repeats: bool = False,
        shown_for_s: float = math.inf,
        can_amend: bool = False,
    ) -> None:
        """An earlier leader may have sent anything up to `feed_end`."""
        self.cursor, self.epoch, self.first_cursor = place.cursor, place.epoch, place.first_cursor
        self.blank, self._unsteady_cursor = place.blank, place.unsteady_cursor
        self._corrections: list[str] = []
        """Incidents that are still to be looked at again, oldest first."""
        self._overtaken: list[str] = []
        """The rest of an earlier list. It goes on too, or frequent corrections would never reach them."""
        self._inherited_end = feed_end
        self._kinds = {kind_key(kind) for kind in kinds}
        no_news = int.from_bytes(place.no_news, "little")
        self._debts = {
            name: _Debt(opening, 0.0, True, no_news=bool(no_news >> row & 1))
            for row, (name, opening) in enumerate(place.owed.items())
        }
        self._ahead: dict[str, None] = {}
        """The debts that only lines after `cursor` have made, oldest first."""
        self.ahead_cursor = 0
        self._unsent = Unsent(place.passed_over, place.under_review)
        self._upgraded_cursor, self._can_amend = place.upgraded_cursor, can_amend
        self._told = _Memory(feed_end)
        after_s = [after_s for after_s in _REPEAT_AFTER_S if repeats and after_s < shown_for_s + SOON_S]
        self._rechecks = Rechecks(after_s, place.doubted)
        self._sweep_cursor, self._sweep_again = place.sweep_cursor, place.sweep_again
        self._shown, self._shown_for_s = place.shown, shown_for_s
        self._num_delivered = 0
        self.half_done = dict(place.half_done)

    def __len__(self) -> int:
        return len(self._debts)

    @property
    def room(self) -> int:
        """How many more lines may be read. One that changes an event's kind touches two incidents."""
        return (MAX_OWED - len(self._debts) + len(self._ahead)) // 2

    def place(self) -> Place:
        """Return what a successor needs."""
        owed = {name: debt.opening for name, debt in self._debts.items() if name not in self._ahead}
        soon, later = self._rechecks.newest(max(MAX_OWED // 2 - len(owed), 0))
        owed = dict.fromkeys(soon, False) | owed
        debts = map(self._debts.get, owed)
        no_news = sum(1 << row for row, debt in enumerate(debts) if debt is None or debt.no_news)
        epoch = 0 if self._corrections else self.epoch
        return Place(
            self.cursor,
            owed,
            epoch=epoch,
            first_cursor=self.first_cursor,
            blank=self.blank,
            unsteady_cursor=self._unsteady_cursor,
            sweep_cursor=self._sweep_cursor,
            sweep_again=self._sweep_again,
            shown=self._shown,
            doubted=dict(itertools.islice(later.items(), _STORED_DOUBTS)),
            half_done=dict(itertools.islice(reversed(self.half_done.items()), _STORED_HALF_DONE)),
            no_news=no_news.to_bytes(math.ceil(no_news.bit_length() / 8), "little"),
            passed_over=dict(self._unsent.passed_over),
            under_review=dict(self._unsent.under_review),
            upgraded_cursor=self._upgraded_cursor,
        )

    def correct(self, names: list[str], epoch: int) -> None:
        """A new epoch may have moved these incidents, or changed whether they are tied. Oldest first.

        It may have moved any older one too.
        """
        # A sweep under way goes on, or frequent corrections would never reach the oldest.
        self._sweep_again = bool(self._sweep_cursor)
        self._sweep_cursor = self._sweep_cursor or self.cursor + 1
        self._overtaken = self._overtaken or self._corrections
        self._corrections, self.epoch = names, epoch
        self._unsteady_cursor = max(self.cursor, self.ahead_cursor, self._inherited_end)
        self._unsent.begin_review()

    def take_corrections(self, now_s: float) -> bool:
        """Return whether more corrections have become debts. The place must be stored before they go."""
        waiting = sum(debt.correction and not debt.num_failures for debt in self._debts.values())
        if not self._corrections or waiting > _CORRECTIONS_AT_ONCE // 4 or self.room < _CORRECTIONS_AT_ONCE:
            return False
        for names in (self._corrections, self._overtaken):
            for _ in range(min(len(names), _CORRECTIONS_AT_ONCE // 2)):
                self._owe_correction(names.pop(), now_s)
        if not self._corrections:
            self._overtaken = []
        return True

    def sweep_span(self, now_s: float) -> tuple[int, int] | None:
        """Return the cursors between which older incidents began, if it is time to correct more of them."""
        if self.blank:
            self._note_shown(self.first_cursor + 1, now_s)  # It is still owed everything.
        if not (self._sweep_cursor or any(debt.no_news for debt in self._debts.values())):
            self._unsent.under_review = {}
        if not self._sweep_cursor or self._corrections or self.room < _CORRECTIONS_AT_ONCE:
            return None
        if sum(debt.correction and not debt.refused for debt in self._debts.values()) > SWEPT_AT_ONCE // 2:
            return None
        if math.isinf(self._shown_for_s):
            # With no record of when it was added, only a tool that can amend may be sent what it never had.
            after = self.first_cursor or (0 if self._can_amend else self._upgraded_cursor)
            return after, self._sweep_cursor
        shown = (number for until_s, number in self._shown.items() if until_s > now_s)
        return min(shown, default=self._sweep_cursor) - 1, self._sweep_cursor

    def sweep(self, names: list[str], rest_cursor: int, now_s: float) -> None:
        """Take the newest incidents of `sweep_span`. Others began before `rest_cursor`, unless that is 0."""
        for name in names:
            self._owe_correction(name, now_s)
        self._sweep_cursor = rest_cursor
        if self._sweep_again and not rest_cursor:
            self._sweep_cursor, self._sweep_again = self.cursor + 1, False

    def read(self, lines: Iterable[Line], now_s: float) -> None:
        """Take the next lines of the feed."""
        for line in lines:
            self.cursor = line.cursor
            for name, shrank in self._touched_by(line):
                self._owe(name, line.cursor, shrank, now_s)

    def read_ahead(self, lines: Iterable[Line], now_s: float) -> None:
        """Take lines from the feed's end, which `read` has no room for yet and will take again."""
        for line in lines:
            self.ahead_cursor = line.cursor
            for name, shrank in self._touched_by(line):
                is_ahead = name in self._ahead or name not in self._debts
                self._owe(name, line.cursor, shrank, now_s)
                if is_ahead:
                    self._ahead[name] = None
        for name in list(self._ahead)[:-_MOST_AHEAD]:
            debt = self._settle(name)
            if debt.doubtful or not debt.opening:
                self._told.forget(name)

    def _touched_by(self, line: Line) -> Iterator[tuple[str, bool]]:
        """Yield each incident that concerns the tool, and whether it has lost an event."""
        new = line.location
        for revision in (new, *line.earlier[-1:]):
            if revision.incident and self._concerns(revision.incident, revision.kind):
                left = (new.incident, new.kind) != (revision.incident, revision.kind)
                yield revision.incident, left or new.status != "located"

    def due(self, now_s: float, limit: int) -> list[str]:
        """Return the incidents to look at now.

        Openings go first, and the newest first, ahead of any backlog. But half of the places are kept for
        what would put the tool right: retractions, then corrections, then what has waited longest.
        """
        self._owe_repeats(now_s)
        due = {name: debt for name, debt in self._debts.items() if debt.due_s <= now_s}
        mending = heapq.nsmallest(
            limit // 2,
            (name for name, debt in due.items() if not debt.opening),
            key=lambda name: (
                not due[name].shrank,
                not due[name].correction,
                due[name].due_s,
                -number_of(name),
            ),
        )
        newest = heapq.nsmallest(limit, due, key=lambda name: (not due[name].opening, -number_of(name)))
        return list(dict.fromkeys(mending + newest))[:limit]

    def draft(self, incident: Incident, revision: int, now_s: float, *, shown: bool = True) -> Alert | None:
        """Return the alert for an incident that is due. With None, nothing is to be sent now.

        `shown` is whether the tool can show it where it is. If not, it can only take back what it has.
        """
        name, shown = incident.incident, shown and incident.status == "located"
        debt, told = self._debts[name], self._told.get(name)
        known = None if debt.repeat or not told else told.incident
        news: Literal["opened", "updated", "retracted"] | None = None
        no_news = debt.no_news and not debt.opening and int(incident.cursor) <= self.cursor
        if incident.status == "located" and (not no_news or self._may_be_unsent(incident, now_s, shown)):
            no_news = False
            if not shown:
                self._unsent.add(_as_published(incident).frame or "", number_of(name))
        if not shown and (self.blank or (debt.opening and not debt.doubtful)):
            self._told[name] = _Told(None)
        elif incident.status == "retracted":
            news = None if known and known.status == "retracted" else "retracted"
        elif debt.opening:
            news = "opened"
        elif not (told and known and known.status == "located"):
            news = "updated"
        elif now_s < told.next_update_s:
            debt.due_s, debt.shrank = told.next_update_s, False
            return None
        elif _differs(known, incident) if shown else known.lat is not None:
            news = "updated"
        if news is None:
            self._settle(name)
            return None
        if shown:
            self._note_shown(number_of(name), now_s)
        return Alert(news, incident, revision, now_s, debt.only_check, no_news)

    def delivered(self, alert: Alert, now_s: float) -> None:
        """The tool has the alert."""
        name = alert.incident.incident
        is_ahead = name in self._ahead
        debt, told = self._settle(name), self._told.get(name) or _Told(None)
        self._num_delivered += 1
        if debt.doubtful:
            self._rechecks.begin(name, now_s)
        restated = _as_published(alert.incident) is not alert.incident
        revised = int(alert.incident.cursor) != number_of(name)
        changed = restated or revised or number_of(name) <= self._unsteady_cursor
        if alert.news == "opened" and debt.doubtful and changed:
            # The tool may have dropped this as a repeat of an opening that said less.
            self._debts[name] = _Debt(False, now_s, False)
            if is_ahead:
                self._ahead[name] = None
        elif alert.news == "retracted":
            self._told[name] = _Told(alert.incident)  # Its return is as urgent as an opening.
        else:
            gap_s = _UPDATE_GAPS_S[min(told.num_alerts, len(_UPDATE_GAPS_S) - 1)]
            self._told[name] = _Told(alert.incident, now_s + gap_s, told.num_alerts + 1)

    def failed(self, alert: Alert, now_s: float) -> bool:
        """The tool may or may not have the alert. Return whether it will be tried again."""
        name = alert.incident.incident
        self._told.pop(name, None)
        debt = self._debts[name]
        debt.num_refusals += 0 <= debt.num_delivered < self._num_delivered
        gap_s = _RETRY_GAPS_S[min(debt.num_failures, len(_RETRY_GAPS_S) - 1)]
        debt.due_s, debt.num_delivered = (
            now_s + (_REFUSED_GAP_S if debt.refused else gap_s),
            self._num_delivered,
        )
        debt.doubtful, debt.num_failures = True, debt.num_failures + 1
        if debt.refused and len(self) > MAX_OWED // 4 and now_s - alert.incident.published > GIVE_UP_S:
            self._settle(name)
            self._told.forget(name)
        return name in self._debts

    def _settle(self, name: str) -> _Debt:
        self._ahead.pop(name, None)
        return self._debts.pop(name)

    def _may_be_unsent(self, incident: Incident, now_s: float, shown: bool) -> bool:
        number, first = number_of(incident.incident), _as_published(incident)
        # An earlier release owed only the last day's at the first ties, and may not have sent those yet.
        is_owed = incident.published > now_s - RECENT_S or (self.first_cursor > 0 and not shown)
        if number <= self._upgraded_cursor and first.lat is None and is_owed:
            return True
        return self._unsent.may_hold(first.frame or "", number)

    def _concerns(self, name: str, kind: str | None) -> bool:
        """An engine's incident may gain events of other kinds."""
        return kind_key(kind) in self._kinds or bool((told := self._told.get(name)) and told.incident)

    def _note_shown(self, number: int, now_s: float) -> None:
        if math.isfinite(period_s := self._shown_for_s):
            until_s = math.ceil((now_s // period_s + 2) * period_s)
            self._shown = {time_s: each for time_s, each in self._shown.items() if time_s > now_s}
            self._shown[until_s] = min(number, self._shown.get(until_s, number))

    def _owe_repeats(self, now_s: float) -> None:
        for name, is_late in self._rechecks.take(now_s, max(MAX_OWED // 2 - len(self._debts), 0)).items():
            only_check = is_late and name not in self._debts
            debt = self._hasten(name, now_s)
            debt.repeat, debt.only_check = True, only_check

    def _owe_correction(self, name: str, now_s: float) -> None:
        if number_of(name) > self.cursor and name not in self._told:
            return  # Its opening is still to be read, and will be right.
        if told := self._told.get(name):
            # A ranger may be walking to the wrong place, so this does not wait its turn.
            self._told[name] = dataclasses.replace(told, next_update_s=now_s)
        self._hasten(name, now_s).correction = True

    def _hasten(self, name: str, due_s: float) -> _Debt:
        """Return an incident's debt, new or not. One that has failed still waits for its retry."""
        told = self._told.get(name)
        fresh = _Debt(bool(told and told.incident is None), due_s, False, no_news=True)
        debt = self._debts.setdefault(name, fresh)
        self._ahead.pop(name, None)
        debt.due_s = debt.due_s if debt.num_failures else min(debt.due_s, due_s)
        debt.only_check = False
        return debt

    def _owe(self, name: str, cursor: int, shrank: bool, now_s: float) -> None:
        told = self._told.get(name)
        due_s = now_s + _RETRACTION_GAP_S if shrank else told.next_update_s if told else now_s
        if not told and name not in self._debts:
            # An incident is named after its first line, which may be of a kind that alerts nobody.
            opening = number_of(name) == cursor or number_of(name) > self._told.unknown_end
            self._debts[name] = _Debt(opening, due_s, False)
        debt = self._hasten(name, due_s)
        if debt.refused:  # The tool may take what it is now.
            debt.due_s = min(debt.due_s, now_s + _RETRY_GAPS_S[-1])
        debt.shrank, debt.no_news = debt.shrank or shrank, False
        if shrank and debt.opening:
            self._unsteady_cursor = max(self._unsteady_cursor, number_of(name))
        debt.doubtful |= cursor <= (self._inherited_end if told else self._told.unknown_end)


def _as_published(incident: Incident) -> Incident | Position:
    return (incident.as_published if isinstance(incident, StoredIncident) else None) or incident


def _differs(told: Incident, now: Incident) -> bool:
    assert told.ellipse and now.ellipse
    assert told.x is not None and told.y is not None and now.x is not None and now.y is not None
    moved_m = math.hypot(now.x - told.x, now.y - told.y)
    resized_m = abs(now.ellipse.semi_major_m - told.ellipse.semi_major_m)
    stories = {(each.frame, each.kind, each.events, each.lat is None) for each in (told, now)}
    redated = abs((now.first_time or 0.0) - (told.first_time or 0.0)) > _TRIFLING_S
    return len(stories) > 1 or redated or max(moved_m, resized_m) > _TRIFLING * told.ellipse.semi_minor_m
