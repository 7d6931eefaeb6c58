"""What one tool is owed, and when. No I/O: time comes as an argument.

An incident gets a record when it gains a sound of a kind that the tool takes. From then on, any line of it,
and any calibration that moves history, has it compared with what the record says that the tool was told. An
alert is made from the incident as it then stands, so an hour of a saw, or of an outage, costs one record.

A write that failed, or that a former leader began, may still land, and replace a newer one. So a tool that
cannot tell which is the newer is sent such an incident again, at growing intervals and without end. A phone
is sent it five times more, and only if the write in doubt said something else. A refused one leaves no doubt.
"""

import copy
import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Literal

import numpy as np

from soundfix.connectors.agenda import Agenda, Rank
from soundfix.connectors.alert import Alert, Quote, Traits
from soundfix.connectors.retries import Failures
from soundfix.connectors.sections import Section, may_come_into
from soundfix.connectors.told import Place, Records, Summary, Told, pages_of
from soundfix.model.ids import number_of
from soundfix.model.kinds import kind_key
from soundfix.model.location import Location
from soundfix.site.feed.incidents import ALERT_KINDS, Incident
from soundfix.store.feed.stretch import Stretch
from soundfix.store.queries.types import Line, StoredIncident

RECENT_S = 86_400.0
"""The incidents that a patrol may be acting on are corrected ahead of the rest."""
NEW_S = 600.0
"""For so long a gunshot is new: it passes every limit and every backlog."""
# The waits before an incident's first, second, third and later updates. A shot's position settles within
# seconds, whereas a saw's hundredth rev is no news.
_UPDATE_GAPS_S = (3.0, 15.0, 60.0, 120.0)
# A retraction does not wait its turn, but merges retract a saw's events all the time.
_RETRACTION_GAP_S = 1.0
_SCHEDULED_AT_ONCE = 1000  # So many take about 10 ms of the event loop, and a long stall costs the seat.
# From the delivery that follows a write in doubt to each of the first repeats.
_REPEAT_AFTER_S = (15.0, 60.0, 300.0, 1800.0, 10_800.0, 86_400.0)
_LATER_REPEAT_S = 86_400.0  # Later repeats are this far apart,
_LATER_REPEAT_SHARE = 1 / 8  # or this share of the doubt's age, so that a site's doubts never add up.
_LANDS_WITHIN_S = 300.0  # Proxies and web servers give up within this.
# A gateway's own queue holds a message far longer than a proxy does: Twilio's for up to ten hours. So the
# repeats come 1, 5 and 30 minutes, and 2 and 12 hours, after the first.
_PHONE_REPEAT_GAPS_S = (60.0, 240.0, 1500.0, 5400.0, 36_000.0)
_PHONE_DOUBT_S = sum(_PHONE_REPEAT_GAPS_S)


@dataclass(slots=True)
class _Draft:
    """An alert on its way."""

    says: Summary
    before: Told
    """The record as it was before, and will be again if the tool refuses."""
    again: tuple[float, Rank] | None = None
    """When and why the incident is to be looked at afterwards, if it has changed meanwhile."""


class Outbox:
    """One tool's, during one leader's term. Store `records` and then `place()` before any alert is sent."""

    def __init__(self, place: Place, records: Records, traits: Traits) -> None:
        self.records, self._place, self._traits = records, place, traits
        self._agenda = Agenda()
        self._owed = {name for name, told in records.items() if told.owed}
        self._correcting: set[str] = set()
        """The incidents that a correction has still to compare."""
        self._unscheduled: list[str] = []
        """Those of them that are not on the agenda yet, oldest first."""
        self.unread_pages: list[int] = []
        """The stored pages that a correction has still to read, oldest first."""
        self._failures: dict[str, Failures] = {}
        self._resting: set[str] = set()
        """Those that have failed only while the tool took nothing. They are due as soon as it is back."""
        self._drafts: dict[str, _Draft] = {}
        self._due_s: dict[str, float] = {}
        """Since when each incident should have been sent, until it has been. Old ones are left out."""
        self._num_delivered = 0
        self._inherited = [name for name, told in records.items() if told.owed or told.check_s]
        """What a predecessor left to do, and is not on the agenda yet, oldest first."""
        if place.correcting:
            self.correct(place.epoch)

    def __len__(self) -> int:
        return len(self._owed) + len(self._correcting)

    def oldest_wait_s(self, now_s: float) -> float:
        """Return how long the alert that has been due the longest has waited."""
        return max(now_s - min(self._due_s.values(), default=now_s), 0.0)

    @property
    def place(self) -> Place:
        """What a successor needs besides the records."""
        self._place.correcting = bool(self._correcting or self.unread_pages)
        self._place.first_pending_page = self.records.first_page(self._place.cursor)
        return self._place

    def read_stretch(self, stretch: Stretch, now_s: float, sections: Sequence[Section] = ()) -> None:
        """Do as `read` does, but unpack only the lines that may concern a tool for these sections, or all."""
        if not len(stretch):
            return
        place, heads, (outlines, words) = self._place, stretch.revisions.heads, stretch.outlines
        is_wanted = np.array([kind_key(word) in place.since for word in words])[outlines["kind"]]
        is_wanted[is_wanted] = may_come_into(sections, outlines.compress(is_wanted))
        incidents = heads["incident"]
        known = [*incidents[is_wanted].tolist(), *self.records.numbers_on(pages_of(incidents))]
        is_wanted |= np.isin(incidents, known) | (outlines["published"] < place.resumed_s)
        if is_wanted.any():
            self.read(stretch.of_events(heads["event"][is_wanted]), now_s)
        place.cursor = stretch.last_cursor

    def read(self, lines: Iterable[Line], now_s: float) -> None:
        """Take the next lines of the feed."""
        place = self._place
        for line in lines:
            new, place.cursor = line.location, line.cursor
            for at in (*line.earlier[-1:], new):
                self._inherit(at)
            if new.published < place.resumed_s:
                place.since = dict.fromkeys(place.since, line.cursor)
            elif new.incident and new.kind and self._is_news(line):
                record = self.records.setdefault(new.incident, Told(new.kind, new.published))
                if not any(self._is_same_sound(new, old) for old in line.earlier):
                    record.heard_s, record.declined_by = new.published, 0
                    if is_shot(new.kind) and not record.sent:
                        # It may have been folded while it passed for another kind.
                        record.kind, record.last_event = new.kind, 0
                elif record.declined_by > 0 and new.published < record.heard_s + NEW_S:
                    record.declined_by = (
                        0  # A position that is still settling is judged by the present filters.
                    )
            for at in (new, *line.earlier[-1:]):
                if told := self.records.get(at.incident or ""):
                    self._owe_line(at.incident or "", told, self._is_same_sound(at, new), now_s)
                    if not told.sent:
                        self._note_due(at.incident or "", new.published)  # The line may have been read late.

    def read_restated(self, lines: Iterable[Line], now_s: float) -> None:
        """Take events' newest lines, which `read_stretch` may have passed over as too far away."""
        for at in (line.location for line in lines if line.cursor <= self._place.cursor):
            is_news = number_of(at.event) > self._place.since.get(kind_key(at.kind), self._place.cursor)
            if (
                is_news
                and at.incident
                and at.kind
                and at.incident not in self.records
                and at.published >= self._place.resumed_s
            ):
                self.records[at.incident] = Told(at.kind, at.published)
                self._owe(at.incident, now_s, Rank.OPENING)

    def take_lost(self, lost: dict[str, Told]) -> None:
        """Take records of incidents that only a replaced history had, and correct them as a restore does."""
        # They must count as older than the restore, though that history may have gone on after it. A tool
        # that was added there has a new place here, which has seen no restore.
        self._place.restored_s = max(self._place.restored_s, 1.0)
        before_s = math.nextafter(self._place.restored_s, 0.0)
        for name, told in lost.items():
            if not (name in self.records and self.records[name].sent):
                told.opened_s, told.sent_s = min(told.opened_s, before_s), min(told.sent_s, before_s)
                self.records[name] = told
                self.records.touch(name)
                self.correct_also([name])

    def _inherit(self, at: Location) -> None:
        """The upgrade made no record of an incident that was retracted then, or that had not been read."""
        name, since = at.incident, self._place.since.get(kind_key(at.kind))
        if not name or name in self.records or since is None or not at.kind:
            return
        if since < number_of(name) <= self._place.inherited_cursor and at.published >= self._place.resumed_s:
            self.records[name] = Told(at.kind, at.published, sent=True, unanswered=True, opening=-1)

    def _is_news(self, line: Line) -> bool:
        """A sound that stood in its incident before the tool took its kind is old, however it is revised."""
        new = line.location
        since = self._place.since.get(kind_key(new.kind))
        if since is None or new.status == "retracted":
            return False
        before = [old for old in line.earlier if int(old.cursor) <= since]
        return not (before and before[-1].status == "located" and self._is_same_sound(new, before[-1]))

    @staticmethod
    def _is_same_sound(one: Location, other: Location) -> bool:
        return other.status != "retracted" and (one.incident, one.kind) == (other.incident, other.kind)

    def _owe_line(self, name: str, told: Told, keeps_sound: bool, now_s: float) -> None:
        if not keeps_sound:
            self._owe(name, now_s + _RETRACTION_GAP_S, Rank.RETRACTION)
        elif told.shown and told.shown.status == "located":
            self._owe(name, max(now_s, _next_update_s(told)), Rank.UPDATE)
        else:
            self._owe(name, now_s, Rank.OPENING)

    def _owe(self, name: str, due_s: float, rank: Rank) -> None:
        self._owed.add(name)
        self.records.touch(name).owed = True
        self._schedule(name, due_s, rank)

    def _schedule(self, name: str, due_s: float, rank: Rank) -> None:
        if draft := self._drafts.get(name):
            # Two writes of one incident could pass each other.
            was_due_s, old_rank = draft.again or (due_s, rank)
            draft.again = min(due_s, was_due_s), min(rank, old_rank)
            return
        told = self.records[name]
        rank = Rank.OPENING if rank == Rank.UPDATE and not told.opened else rank
        if rank != Rank.OLD:
            self._note_due(name, due_s)
        if failures := self._failures.get(name):
            due_s = max(due_s, failures.retry_s)
        elif rank == Rank.OPENING and is_shot(told.kind) and due_s < told.heard_s + NEW_S:
            rank = Rank.SHOT
        self._agenda.add(name, due_s, rank)

    def _note_due(self, name: str, due_s: float) -> None:
        self._due_s[name] = min(due_s, self._due_s.get(name, due_s))

    def correct(self, epoch: int) -> None:
        """This epoch may have moved any incident, or changed whether it is tied, with no line on the feed."""
        self._place.epoch = epoch
        self._unscheduled, self._correcting = [], set()
        self.correct_also(self.records)

    def correct_also(self, names: Iterable[str]) -> None:
        """Add records that have just been read to the correction that is under way."""
        # An opening that is still to come will be right, and must not take a correction's turn.
        names = [name for name in names if self.records[name].sent or not self.records[name].owed]
        self._unscheduled[:0] = names
        self._correcting.update(names)

    @property
    def wants_pages(self) -> bool:
        """Whether a correction is ready for more of its `unread_pages`."""
        return bool(self.unread_pages) and len(self._correcting) < _SCHEDULED_AT_ONCE

    def release(self, num_kept: int, opened_since_s: float) -> None:
        """Drop the pages from memory that nothing is due for. Their changes must have been stored."""
        queued = {*self._unscheduled, *self._inherited, *self._correcting}
        self.records.release(
            num_kept,
            lambda name: (
                name in queued or name in self._agenda or self.records[name].is_pending(opened_since_s)
            ),
        )

    def due(self, now_s: float, limit: int, extra_shots: int = 0) -> list[str]:
        """Return the incidents to look at now. Each must then go to `draft`, `pass_over` or `put_back`."""
        for _ in range(min(len(self._inherited), _SCHEDULED_AT_ONCE)):
            if (told := self.records[name := self._inherited.pop()]).owed:
                self.put_back(name, now_s)
                if not (told.opened or told.declined_by or told.last_event):
                    self._note_due(name, told.heard_s)
            elif told.check_s:
                self._schedule(name, told.check_s, Rank.OLD)
        for _ in range(min(len(self._unscheduled), _SCHEDULED_AT_ONCE)):
            is_recent = self.records[name := self._unscheduled.pop()].heard_s > now_s - RECENT_S
            self._schedule(name, now_s, Rank.CORRECTION if is_recent else Rank.OLD)
        return self._agenda.take(now_s, limit, extra_shots)

    def is_from_backup(self, name: str) -> bool:
        """Return whether a restore may have undone part of an incident's record."""
        return 0 < self.records[name].sent_s < self._place.restored_s

    def is_on_its_way(self, name: str) -> bool:
        """Return whether an incident has an alert that has neither been `delivered` nor `failed`."""
        return name in self._drafts

    def put_back(self, name: str, due_s: float) -> None:
        """An incident that is due cannot be decided on before this time."""
        # Why it was due is not known, so one that the tool has keeps the share of a retraction.
        self._schedule(name, due_s, Rank.CORRECTION if self.records[name].opened else Rank.OPENING)

    def pass_over(self, incident: Incident, *, for_good: bool = False) -> None:
        """Do not open an incident now, or with `for_good`, not until it gains a sound."""
        if for_good:
            told = self.records.touch(incident.incident)
            told.last_event = last_event_of(incident)
            if told.sent:
                # The phone may have the opening, and then needs any correction of it.
                told.shown, told.unanswered = told.tried or Summary.of(incident, True), False
        self._settle(incident.incident)

    def is_opening(self, incident: Incident, can_show: bool) -> bool:
        """Return whether `draft` would tell the tool of an incident for the first time."""
        told = self.records[incident.incident]
        is_news = not told.last_event or last_event_of(incident) > told.last_event
        return not told.sent and is_news and Summary.of(incident, can_show).stands

    def has_told_other_kind(self, incident: Incident) -> bool:
        """Return whether the tool knows that an incident has proved to be of a kind that alerts nobody."""
        told = self.records[incident.incident]
        is_known = told.shown and told.shown.kind == incident.kind and not (told.unanswered or told.check_s)
        return bool(is_known) and kind_key(incident.kind) not in (*self._place.kinds_ever, *ALERT_KINDS)

    def repeats_opening(self, incident: Incident) -> bool:
        """Return whether `draft` would ring a phone with just what an unanswered opening said."""
        told = self.records[incident.incident]
        if not (self._traits.wakes_people and told.unanswered) or told.opened or told.num_repeats:
            return False
        new = Summary.of(incident, True)
        return new.stands and not (told.tried and told.tried.misleads(new))

    def draft(self, incident: Incident, revision: int, now_s: float, can_show: bool = True) -> Alert | None:
        """Return the alert for an incident that is due. With None, nothing is to be sent now."""
        name, new = incident.incident, Summary.of(incident, can_show)
        told = self.records[name]
        is_settled = not incident.published and told.shown == new  # It was retracted in the lost history.
        if self.is_from_backup(name) and not is_settled and (new.stands or not self._traits.wakes_people):
            told.shown = None
        was_unplaced = bool(told.shown and told.shown.status == "delayed" != new.status)
        has_news = new.stands and (
            not told.opened or was_unplaced or last_event_of(incident) > told.last_event
        )
        if not (
            self.is_opening(incident, can_show) or (told.sent and self._is_due(name, new, has_news, now_s))
        ):
            self._settle(name)
            return None
        is_routine = told.shown and told.shown.status == new.status == "located" and not told.unanswered
        is_urgent = name in self._correcting or 0 < told.check_s <= now_s
        if is_routine and not is_urgent and now_s < _next_update_s(told):
            self._due_s.pop(name, None)
            self._owe(name, _next_update_s(told), Rank.UPDATE)
            return None
        failures = self._failures.get(name)
        is_repeat = told.unanswered and told.tried and not told.tried.misleads(new)
        if failures and is_repeat and now_s < failures.rest_until_s:
            self._owe(name, failures.rest_until_s, Rank.UPDATE)
            self._correcting.discard(name)
            return None
        news: Literal["opened", "updated", "retracted"] = "updated"
        if new.status == "retracted" or (new.stands and not told.opened):
            news = "opened" if new.stands else "retracted"
        self._drafts[name], earlier = _Draft(new, copy.copy(told)), None
        if self._traits.wakes_people:
            earlier = _note_message(told, new, now_s)
        self._owed.add(name)
        self._correcting.discard(name)
        if not told.opened:
            told.opening = new.digest if told.opening in (0, new.digest) else -1
            told.opened_s = now_s if new.stands else told.opened_s
        self.records.touch(name).owed = told.sent = told.unanswered = True
        may_predate_tool = told.may_predate_tool and not has_news
        return Alert(news, incident, revision, now_s, not has_news, may_predate_tool, earlier=earlier)

    def _is_due(self, name: str, new: Summary, has_news: bool, now_s: float) -> bool:
        told, traits = self.records[name], self._traits
        if told.unanswered or 0 < told.check_s <= now_s:
            return True
        if traits.wakes_people:
            # A phone is not told of further sounds, so `has_news` says nothing of an incident's age.
            is_recent = now_s <= max(told.heard_s, told.opened_s) + RECENT_S or told.refused
            # A line of the feed must have retracted it, or history that retention deletes would ring.
            is_taken_back = told.owed and new.status == "retracted"
            return (is_recent or is_taken_back) and (told.shown is None or told.shown.misleads(new))
        is_old = max(told.heard_s + RECENT_S, told.sent_s + traits.shown_for_s) < now_s
        if is_old and not has_news:
            return False  # The tool no longer shows it, and nobody wants it back.
        return told.shown is None or has_news or told.shown.differs(new)

    def delivered(self, alert: Alert, now_s: float) -> None:
        """The tool has the alert."""
        name = alert.incident.incident
        told, draft = self.records.touch(name), self._drafts.pop(name)
        new, is_correcting = draft.says, name in self._correcting
        self._num_delivered += 1
        if new != told.shown:
            told.num_alerts += 1
        told.shown, told.unanswered, told.refused, told.sent_s = new, False, False, now_s
        if new.stands:
            told.opened, told.last_event = True, max(told.last_event, last_event_of(alert.incident))
            told.may_predate_tool &= alert.no_news
        if draft.before.unanswered and (self._traits.last_write_wins or self._traits.wakes_people):
            told.doubted_s = now_s
        if self._traits.wakes_people:
            told.check_s = now_s + _PHONE_REPEAT_GAPS_S[-told.num_repeats] if told.num_repeats else 0.0
            told.num_repeats = max(told.num_repeats - 1, 0)
        else:
            told.check_s = self._next_check_s(told.doubted_s, now_s) if told.doubted_s else 0.0
        self._settle(name)
        if is_correcting:
            self._correcting.add(name)
        if draft.again:
            self._owe(name, *draft.again)
        self._end_rests(now_s)
        if alert.news == "opened" and told.opening < 0 and self._traits.drops_repeats:
            # The tool may have dropped this as a repeat of an opening that said something else.
            told.shown = None
            self._owe(name, now_s, Rank.CORRECTION)

    def failed(self, alert: Alert, now_s: float, *, refused: bool = False) -> None:
        """Unless it has `refused`, the tool may yet get the alert. It is tried again in any case."""
        name, wakes_people = alert.incident.incident, self._traits.wakes_people
        draft = self._drafts.pop(name)
        if refused and (wakes_people or not draft.before.sent):
            _take_back(self.records.touch(name), draft.before)
        failures = self._failures.setdefault(name, Failures(alert.time_s))
        failures.add(self._traits, alert.time_s, now_s, refused, self._num_delivered)
        if not failures.num_singled_out:
            self._resting.add(name)
        rank = Rank.RETRACTION if alert.news == "retracted" else Rank.UPDATE
        if alert.news == "updated" and alert.no_news:
            rank = Rank.CORRECTION
        self._schedule(name, failures.rest_until_s, rank)
        if draft.again:
            self._schedule(name, *draft.again)

    def _end_rests(self, now_s: float) -> None:
        for name in self._resting:
            if (failures := self._failures.get(name)) and name in self._agenda:
                failures.retry_s = failures.rest_until_s = now_s
                self._schedule(name, now_s, Rank.UPDATE)
        self._resting.clear()

    def _settle(self, name: str) -> None:
        told = self.records[name]
        if told.owed:
            self.records.touch(name).owed = told.refused = False
        self._owed.discard(name)
        self._correcting.discard(name)
        self._failures.pop(name, None)
        self._due_s.pop(name, None)
        if told.check_s:
            self._agenda.add(name, told.check_s, Rank.OLD)

    def _next_check_s(self, doubted_s: float, now_s: float) -> float:
        """Return 0 once whatever might land late would have gone stale in the tool."""
        age_s = now_s - doubted_s
        later_s = age_s + max(_LATER_REPEAT_S, _LATER_REPEAT_SHARE * age_s)
        after_s = next((after_s for after_s in _REPEAT_AFTER_S if doubted_s + after_s > now_s), later_s)
        return doubted_s + after_s if after_s < self._traits.shown_for_s + _LANDS_WITHIN_S else 0.0


def is_shot(kind: str | None) -> bool:
    """Return whether a kind is the one that nothing may hold up."""
    return kind_key(kind) == "gunshot"


def _note_message(told: Told, new: Summary, now_s: float) -> Quote | None:
    """Record what a phone is about to be sent, and return what it may have been told before."""
    last, earlier = told.tried or told.shown, told.quote
    if earlier is None and last and last.stands:
        earlier = Quote(last.kind, (last.first_s,) * (last.events == 1), last.lat_lon)
    is_in_doubt = told.unanswered or (told.doubted_s and now_s < told.doubted_s + _PHONE_DOUBT_S)
    if (is_in_doubt or (told.sent and not told.opened)) and (last.misleads(new) if last else not new.stands):
        told.num_repeats = len(_PHONE_REPEAT_GAPS_S)
    told.tried, told.quote = new, earlier
    if new.stands:
        first_s = earlier.times_s[:1] if earlier else ()
        told.quote = Quote(new.kind, (*first_s, new.first_s + new.span_s), new.lat_lon)
    return earlier


def _take_back(told: Told, before: Told) -> None:
    """Undo what `draft` recorded, and keep what lines have changed since."""
    told.sent, told.unanswered, told.refused = before.sent, before.unanswered, True
    told.opening, told.opened_s = before.opening, before.opened_s
    told.tried, told.quote, told.num_repeats = before.tried, before.quote, before.num_repeats


def _next_update_s(told: Told) -> float:
    return told.sent_s + _UPDATE_GAPS_S[min(told.num_alerts, len(_UPDATE_GAPS_S)) - 1]


def last_event_of(incident: Incident) -> int:
    """An incident that is not located yet has no such event, and is named after its first."""
    last = incident.last_event if isinstance(incident, StoredIncident) else None
    return number_of(last or incident.incident)
