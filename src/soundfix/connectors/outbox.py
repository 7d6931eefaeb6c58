"""What one tool is owed, and when. No I/O: time comes as an argument.

It keeps incidents' names and never messages. An alert is made from the incident as it stands when its turn
comes, so an hour of a saw, or of an outage, costs one entry. Invariant: every line up to `cursor` has either
reached the tool, been found not worth telling, or has its incident in `Place.owed`.

Only a sound that is new to an incident is news. Any other line, a correction and a repeat only amend what the
tool has, unless the incident may never have been sent: see `unsent`.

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
from typing import Literal

from soundfix.connectors.alert import Alert
from soundfix.connectors.debts import Debt, Memory, Told
from soundfix.connectors.place import Place, bit_of, pack_bits
from soundfix.connectors.rechecks import SOON_S, Rechecks
from soundfix.connectors.unsent import Unsent
from soundfix.model.ids import number_of
from soundfix.model.kinds import kind_key
from soundfix.model.location import Location, Position
from soundfix.site.incidents import Incident
from soundfix.store.queries import Line, StoredIncident

MAX_OWED = 4000
"""At 15 bytes each they fit one stored value. Near it `cursor` waits until some are sent."""
_KEPT_FOR_CORRECTIONS = 0.1
_MOST_AHEAD = 1000
RECENT_S = 86_400.0
"""The incidents that a patrol may be acting on are corrected ahead of the rest."""
# Corrections are taken on a few at a time, so that there is always room for what is live.
_CORRECTIONS_AT_ONCE = 200
SWEPT_AT_ONCE = 100
GIVE_UP_S = 3 * 86_400.0
"""Only an incident that the tool refuses while it takes others is given up, and only to make room."""
_REFUSED_GAP_S = 600.0
# The waits before an incident's first, second, third and later updates. A shot's position settles within
# seconds, whereas a saw's hundredth rev is no news.
_UPDATE_GAPS_S = (3.0, 15.0, 60.0, 120.0)
# A retraction does not wait its turn, but merges retract a saw's events all the time.
_RETRACTION_GAP_S = 1.0
_RETRY_GAPS_S = (1.0, 2.0, 5.0, 10.0, 30.0)
# From a write whose fate is unknown to each repeat.
_REPEAT_AFTER_S = (15.0, 60.0, 300.0, 1800.0, 10_800.0, 86_400.0)
_STORED_DOUBTS = 500
# A move or a change of size below this share of the ellipse would not change where a ranger goes.
_TRIFLING = 0.25
_TRIFLING_S = 2.0
_REMEMBERED = 20_000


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
        self._debts = {
            name: Debt(
                opening,
                0.0,
                True,
                no_news=bit_of(place.no_news, row),
                no_line=bit_of(place.no_line, row),
                other_kind=bit_of(place.other_kind, row),
            )
            for row, (name, opening) in enumerate(place.owed.items())
        }
        self._ahead: dict[str, None] = {}
        """The debts that only lines after `cursor` have made, oldest first."""
        self.ahead_cursor = 0
        self._unsent = Unsent(place.passed_over, place.under_review)
        self.upgraded_cursor, self._upgrade_reviewed = place.upgraded_cursor, place.upgrade_reviewed
        self._can_amend = can_amend
        self._told = Memory(_REMEMBERED, feed_end)
        after_s = [after_s for after_s in _REPEAT_AFTER_S if repeats and after_s < shown_for_s + SOON_S]
        self._rechecks = Rechecks(after_s, place.doubted)
        self._sweep_cursor, self._sweep_again = place.sweep_cursor, place.sweep_again
        self._shown, self._shown_for_s = place.shown, shown_for_s
        self._num_delivered = 0
        self._address, self._kinds_since = place.address, place.kinds_since

    def __len__(self) -> int:
        return len(self._debts)

    @property
    def room(self) -> int:
        """How many more lines may be read. One that changes an event's kind touches two incidents."""
        return max(self._num_free - int(_KEPT_FOR_CORRECTIONS * MAX_OWED), 0) // 2

    @property
    def _num_free(self) -> int:
        return MAX_OWED - len(self._debts) + len(self._ahead)

    def place(self) -> Place:
        """Return what a successor needs."""
        owed = {name: debt.opening for name, debt in self._debts.items() if name not in self._ahead}
        soon, later = self._rechecks.newest(max(MAX_OWED // 2 - len(owed), 0))
        owed = dict.fromkeys(soon, False) | owed
        debts = [self._debts.get(name) for name in owed]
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
            no_news=pack_bits(debt is None or debt.no_news for debt in debts),
            no_line=pack_bits(debt is None or debt.no_line for debt in debts),
            other_kind=pack_bits(debt is not None and debt.other_kind for debt in debts),
            passed_over=dict(self._unsent.passed_over),
            under_review=dict(self._unsent.under_review),
            upgraded_cursor=self.upgraded_cursor,
            upgrade_reviewed=self._upgrade_reviewed,
            address=self._address,
            kinds_since=self._kinds_since,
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
        if (
            not self._corrections
            or waiting > _CORRECTIONS_AT_ONCE // 4
            or self._num_free < _CORRECTIONS_AT_ONCE
        ):
            return False
        for names in (self._corrections, self._overtaken):
            num_taken = 0
            while names and num_taken < _CORRECTIONS_AT_ONCE // 2:
                num_taken += self._owe_correction(names.pop(), now_s)
        if not self._corrections:
            self._overtaken = []
        return True

    def sweep_span(self, now_s: float) -> tuple[int, int] | None:
        """Return the cursors between which older incidents began, if it is time to correct more of them."""
        if self.blank:
            self._note_shown(self.first_cursor + 1, now_s)  # It is still owed everything.
        # An inherited debt is doubtful, and may be a correction. A line may move an incident out of its span.
        pending = (debt.no_news and (debt.correction or debt.doubtful) for debt in self._debts.values())
        if not (self._sweep_cursor or self.cursor < self.ahead_cursor or any(pending)):
            self._unsent.under_review = {}
            self._upgrade_reviewed |= self.epoch > 0
        if not self._sweep_cursor or self._corrections or self._num_free < _CORRECTIONS_AT_ONCE:
            return None
        if sum(debt.correction and not debt.refused for debt in self._debts.values()) > SWEPT_AT_ONCE // 2:
            return None
        if math.isinf(self._shown_for_s):
            # With no record of when it was added, only a tool that can amend may be sent what it never had.
            after = self.first_cursor or (0 if self._can_amend else self.upgraded_cursor)
            return after, self._sweep_cursor
        # Besides what it may still show, the tool is owed whatever it may never have been sent.
        firsts = [self._first_shown(now_s), self._unsent.first()]
        if self._is_unreviewed(self.first_cursor + 1):
            firsts.append(self.first_cursor + 1)
        return min([self._sweep_cursor, *filter(None, firsts)]) - 1, self._sweep_cursor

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
            for name in self._touched_by(line):
                self._owe(name, line, now_s)

    def read_ahead(self, lines: Iterable[Line], now_s: float) -> None:
        """Take lines from the feed's end, which `read` has no room for yet and will take again."""
        for line in lines:
            self.ahead_cursor = line.cursor
            for name in self._touched_by(line):
                is_ahead = name in self._ahead or name not in self._debts
                self._owe(name, line, now_s)
                if is_ahead:
                    self._ahead[name] = None
        for name in list(self._ahead)[:-_MOST_AHEAD]:
            debt = self._settle(name)
            if debt.doubtful or not debt.opening:
                self._told.forget(name)

    def _touched_by(self, line: Line) -> Iterator[str]:
        """Yield each incident that may concern the tool. An engine's may gain events of other kinds."""
        for at in (line.location, *line.earlier[-1:]):
            if name := at.incident:
                told = self._told.get(name)
                may_have = told.incident if told else at.sort and number_of(name) <= self._told.unknown_end
                if may_have or kind_key(at.kind) in self._kinds:
                    yield name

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

    def kinds_by_start(self) -> dict[int, list[str]]:
        """Return the tool's kinds, by the cursor after which it may have had them."""
        groups: dict[int, list[str]] = {}
        for kind in sorted(self._kinds):
            groups.setdefault(self._kinds_since.get(kind, self.first_cursor), []).append(kind)
        return groups

    def may_not_concern(self, names: list[str]) -> list[str]:
        """Return those of these debts for which only the archive can say whether the tool ever had news.

        An earlier leader's may be of kinds that the tool no longer takes, unless a correction found them.
        """
        last_start = max(self.kinds_by_start(), default=self.first_cursor)

        def is_unsure(number: int, debt: Debt) -> bool:
            is_inherited = number <= self._inherited_end and not debt.correction
            return number <= last_start or debt.other_kind or is_inherited

        return [
            name
            for name in names
            if not ((told := self._told.get(name)) and told.incident)
            and is_unsure(number_of(name), self._debts[name])
        ]

    def pass_by(self, name: str) -> None:
        """The tool has never had news of an incident, and none is due."""
        self._settle(name)
        self._told[name] = Told(None)

    def draft(self, incident: Incident, revision: int, now_s: float, *, shown: bool = True) -> Alert | None:
        """Return the alert for an incident that is due. With None, nothing is to be sent now.

        `shown` is whether the tool can show it where it is. If not, it can only take back what it has.
        """
        name, shown = incident.incident, shown and incident.status == "located"
        debt, told = self._debts[name], self._told.get(name)
        known = None if debt.repeat or not told else told.incident
        news: Literal["opened", "updated", "retracted"] | None = None
        no_news = debt.no_news and not debt.opening
        is_unsent = no_news and incident.status == "located" and self._may_be_unsent(incident, now_s, shown)
        if is_unsent or (incident.status == "located" and not no_news):
            no_news = False
            if not shown:
                self._unsent.add(_as_published(incident).frame or "", number_of(name))
        if not shown and (self.blank or (debt.opening and not debt.doubtful)):
            self._told[name] = Told(None)
        elif incident.status == "retracted":
            news = None if known and known.status == "retracted" else "retracted"
        elif debt.opening:
            news = "opened"
        elif (no_news if shown else is_unsent) and self._has_gone_stale(incident, now_s):
            self._told.pop(name, None)
            self._told.forget(name)
        elif not (told and known and known.status == "located"):
            news = "updated"
        elif now_s < told.next_update_s:
            debt.due_s, debt.shrank = told.next_update_s, False
            return None
        elif not shown:
            news = None if known.lat is None else "updated"
        elif _differs(known, incident) or (told.only_amended and not no_news):
            news = "updated"
        if news is None:
            self._settle(name)
            return None
        if shown:
            self._note_shown(number_of(name), now_s)
        only_check = debt.only_check or (debt.no_line and news == "retracted")
        return Alert(
            news, incident, revision, now_s, only_check and int(incident.cursor) <= self.cursor, no_news
        )

    def delivered(self, alert: Alert, now_s: float) -> None:
        """The tool has the alert."""
        name = alert.incident.incident
        is_ahead = name in self._ahead
        debt, told = self._settle(name), self._told.get(name) or Told(None)
        self._num_delivered += 1
        if debt.doubtful:
            self._rechecks.begin(name, now_s)
        restated = _as_published(alert.incident) is not alert.incident
        revised = int(alert.incident.cursor) != number_of(name)
        changed = restated or revised or number_of(name) <= self._unsteady_cursor
        if alert.news == "opened" and debt.doubtful and changed:
            # The tool may have dropped this as a repeat of an opening that said less.
            self._debts[name] = Debt(False, now_s, False)
            if is_ahead:
                self._ahead[name] = None
        elif alert.news == "retracted":
            self._told[name] = Told(alert.incident)  # Its return is as urgent as an opening.
        else:
            gap_s = _UPDATE_GAPS_S[min(told.num_alerts, len(_UPDATE_GAPS_S) - 1)]
            self._told[name] = Told(alert.incident, now_s + gap_s, told.num_alerts + 1, alert.no_news)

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
            if not alert.no_news:
                self._unsent.add(_as_published(alert.incident).frame or "", number_of(name))
        return name in self._debts

    def _settle(self, name: str) -> Debt:
        self._ahead.pop(name, None)
        return self._debts.pop(name)

    def _may_be_unsent(self, incident: Incident, now_s: float, shown: bool) -> bool:
        number, first = number_of(incident.incident), _as_published(incident)
        # An earlier release owed only the last day's at the first ties, and may not have sent those yet.
        is_owed = incident.published > now_s - RECENT_S or not shown
        if self._is_unreviewed(number) and first.lat is None and is_owed:
            return True
        return self._unsent.may_hold(first.frame or "", number)

    def _is_unreviewed(self, number: int) -> bool:
        return number <= self.upgraded_cursor and not self._upgrade_reviewed

    def _is_news(self, name: str, line: Line) -> bool:
        """Any line is news for an unsent incident, since it may change the frame that `Unsent` goes by."""
        old, number = line.earlier[-1] if line.earlier else None, number_of(name)
        if old and self._is_sound_of(name, old):
            if old.lat is None:
                return self._is_unreviewed(number) or self._unsent.may_hold(None, number)
            return self._unsent.may_hold(old.frame, number)
        return self._is_sound_of(name, line.location) or self._unsent.may_hold(None, number)

    def _is_sound_of(self, name: str, at: Location) -> bool:
        return (at.incident, at.status) == (name, "located") and kind_key(at.kind) in self._kinds

    def _first_shown(self, now_s: float) -> int | None:
        return min((number for until_s, number in self._shown.items() if until_s > now_s), default=None)

    def _has_gone_stale(self, incident: Incident, now_s: float) -> bool:
        is_old = (incident.last_time or 0.0) < now_s - max(RECENT_S, self._shown_for_s)
        return is_old and number_of(incident.incident) < (self._first_shown(now_s) or math.inf)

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

    def _owe_correction(self, name: str, now_s: float) -> bool:
        debt = self._debts.get(name)
        if debt.opening if debt else number_of(name) > self.cursor and name not in self._told:
            return False  # Its opening is still to come, and will be right.
        if told := self._told.get(name):
            # A ranger may be walking to the wrong place, so this does not wait its turn.
            self._told[name] = dataclasses.replace(told, next_update_s=now_s)
        self._hasten(name, now_s).correction = True
        return True

    def _hasten(self, name: str, due_s: float) -> Debt:
        """Return an incident's debt, new or not. One that has failed still waits for its retry."""
        told = self._told.get(name)
        fresh = Debt(bool(told and told.incident is None), due_s, False, no_news=True, no_line=True)
        debt = self._debts.setdefault(name, fresh)
        self._ahead.pop(name, None)
        debt.due_s = debt.due_s if debt.num_failures else min(debt.due_s, due_s)
        debt.only_check = False
        return debt

    def _owe(self, name: str, line: Line, now_s: float) -> None:
        told, cursor, new = self._told.get(name), line.cursor, line.location
        own = [at for at in (new, *line.earlier[-1:]) if at.incident == name]
        shrank = new.status != "located" or any(
            (at.incident, at.kind) != (new.incident, new.kind) for at in own
        )
        due_s = now_s + _RETRACTION_GAP_S if shrank else told.next_update_s if told else now_s
        if not told and name not in self._debts:
            # An incident is named after its first line, which may be of a kind that alerts nobody.
            opening = number_of(name) == cursor or number_of(name) > self._told.unknown_end
            self._debts[name] = Debt(opening, due_s, False, no_news=True, other_kind=True)
        debt = self._hasten(name, due_s)
        debt.other_kind &= not any(kind_key(at.kind) in self._kinds for at in own)
        if debt.refused:  # The tool may take what it is now.
            debt.due_s = min(debt.due_s, now_s + _RETRY_GAPS_S[-1])
        debt.shrank, debt.no_line = debt.shrank or shrank, False
        debt.no_news &= not self._is_news(name, line)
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
