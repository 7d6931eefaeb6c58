"""Tells of a shot or a saw that several arrays heard, and that nothing has located: with a `delayed` line.

It runs the searches of `site/bursts/`, and keeps the spans of reports that are still owed one.
A burst that is left over beside a located sound either disputes its position, or is a second sound.
A shot that the map shows to be from far outside the site gets a line that says `distant`.
"""

import math
from collections import deque
from collections.abc import Callable, Generator, Iterator
from functools import partial, reduce
from itertools import chain

import numpy as np

from soundfix.feed.history import History, Revision
from soundfix.model.arrays import Mask, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.report import Roster
from soundfix.model.tables import joined
from soundfix.site.bursts.dissent import dissent, heard_apart, is_another_sound, with_redated
from soundfix.site.bursts.live import Bursts
from soundfix.site.bursts.missed import missed_bursts, with_span
from soundfix.site.bursts.search import LEAST_ARRAYS, WINDOW_S, Burst, Role
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.epochs.places import Places
from soundfix.site.feed.announcer import FLIGHT_S, Announcer, is_unplaced
from soundfix.site.feed.feed_writer import FeedWriter
from soundfix.site.feed.followed import NEVER
from soundfix.site.feed.incidents import ALERT_KINDS
from soundfix.site.feed.last_account import LastAccount
from soundfix.site.feed.places import SAW, SHOT
from soundfix.site.feed.published import Published
from soundfix.site.feed.twins import Twins, recall_times_s
from soundfix.site.feed.withdrawals import Withdrawals

_BACKLOG_STEPS = 20  # So many steps of its search take about 10 ms, or 300 if each reads a large site's feed.
# So many arrays outweigh echoes and a bullet's cracks, if they are also this share of those that agree.
_FEWEST_DISSENTING, _DISSENTING_SHARE = 5, 0.6
_FEWEST_REPEATING, _REPEATING_SHARE = 4, 0.4  # In the same way, so many show a further shot of a volley.
_KEPT_MERGES = 256
_MOST_WAITING = 256  # Further bursts that must wait their turn are left to be found again.
_MOST_SOURCES = 2  # Among more at once, what is left over says nothing of any one of them.


class Unplaced:
    """One leader's. Times are on the clock of `received_s`."""

    def __init__(
        self,
        roster: Roster,
        feed_writer: FeedWriter,
        published: Published,
        withdrawals: Withdrawals,
        history: History,
    ) -> None:
        self._kinds, self._feed_writer, self._published = roster.kinds.names, feed_writer, published
        self._withdrawals, self._history = withdrawals, history
        self._missed: list[range] = []
        """The ids of reports that are owed a search, in order."""
        self._in_hand = self._in_backlog = range(0)
        """Those that `_late` is searching, and those that wait in the backlog."""
        self._waiting = deque[Burst]()
        """They wait their turn for a line. A second search has less background, and may not find them."""
        self._unread = deque[tuple[Burst, Iterator[bool]]]()
        """New bursts that lead to much of the feed's past, with the steps that read it and judge them."""
        self._merged = deque[range](maxlen=_KEPT_MERGES)
        """Those of the latest copies that were merged."""
        self._is_quiet = False
        """A busy site retracts too many events to search after each."""
        self._announcer = Announcer(self._kinds, feed_writer, published, self._put_off)
        self._last_account = LastAccount(self._kinds, feed_writer, published, self._announcer)
        self._twins = Twins(feed_writer, published, history)
        self._epoch: Epoch | None = None
        self._late: Iterator[bool] | None = None
        self._steps_left = 0
        """So many more of its steps may be taken before the next `tell`."""
        self._is_reading = False
        """Whether that search has paused while it reads the feed, which `work` goes on with."""
        self.idle_until_s = math.inf
        """A time before which it will write nothing, unless more reports come."""

    @property
    def pending(self) -> bool:
        """Whether it is searching a backlog, or has reports to search again."""
        return bool(self._late or self._missed or self._waiting or self._unread or self._twins.pending)

    @property
    def unsearched(self) -> list[tuple[int, int]]:
        """The first and the stop id of each span of reports that a successor would have to search."""
        bursts = chain(self._waiting, (burst for burst, _ in self._unread))
        owed = reduce(with_span, (each.span for each in bursts), self._missed)
        return [(each.start, each.stop) for each in (*owed, self._in_hand, self._in_backlog) if each]

    def owe(self, ids: range) -> None:
        """Have some reports searched, once the backfill has located all that it can."""
        self._missed = with_span(self._missed, ids)

    def note_freed(
        self, lines: list[Revision], replaced: list[Revision | None], has_lapsed: Callable[[str], bool]
    ) -> None:
        """Take new lines, and those before them. What a shot's event lets go is owed another search.

        One with no position may have held more shots than were located, and a retracted one been real.
        """
        for line, old in zip(lines, replaced, strict=True):
            if not (old and (is_unplaced(old) or (self._is_quiet and not line.report_ids))):
                continue
            if (
                old.location.kind != SHOT
                or has_lapsed(event := old.location.event)
                or self._twins.has_merged(event)
            ):
                continue
            if len(freed := sorted(set(old.report_ids).difference(line.report_ids))) < LEAST_ARRAYS:
                continue
            ids, is_merged = range(freed[0], freed[-1] + 1), line.location.merged_into is not None
            # Each epoch may have a copy located and merged again. One search has shown all that it hides.
            if not (is_merged and ids in self._merged):
                self.owe(ids)
            if is_merged:
                self._merged.append(ids)

    def tell(
        self, bursts: Bursts, places: Places, epoch: Epoch, has_time: Callable[[], bool], *, is_swept: bool
    ) -> None:
        """Write a line for each new burst that needs one. Call it about once a second.

        Say whether the backfill has located all that it can. Steps with no time left go to `work`.
        """
        self._is_quiet, self._epoch = bursts.is_sparse, epoch
        if bursts.is_due:
            places.update(epoch)
            for burst in bursts.find(places.xyz_m, self._published.owners):
                self._judge_new(burst, places, epoch)
        if bursts.missed_ids:
            self.owe(bursts.missed_ids)
        are_held = partial(self._find_held, epoch)
        if is_swept and self._waiting and not self._late:
            self._in_hand = self._waiting[0].span
            self._late = self._judge_each(iter([self._waiting.popleft()]), places, epoch)
        if is_swept and self._missed and not self._late:
            places.update(epoch)
            self._in_hand, now_s = self._missed.pop(0), self._feed_writer.now_s
            found = missed_bursts(self._history, self._in_hand, now_s, places.xyz_m, epoch, are_held)
            self._late = self._judge_each(found, places, epoch)
        if is_swept and bursts.backlog.is_due and not self._late:
            places.update(epoch)
            self._in_hand = bursts.backlog.ids
            self._late = self._judge_each(bursts.backlog.take(places.xyz_m, epoch, are_held), places, epoch)
        self._in_backlog = bursts.backlog.ids
        self._steps_left = _BACKLOG_STEPS * is_swept
        for _ in range(_BACKLOG_STEPS):
            self.idle_until_s = self._announcer.turn_s if self.pending else bursts.backlog.due_s
            if not (self._search() and has_time()):
                break

    def work(self) -> None:
        """Take one small step of a search, and of reading the feed for a new burst and a shot's twins."""
        if self._unread and not next(self._unread[0][1], False):
            self._unread.popleft()
        if self._epoch:
            self._twins.work(self._epoch)
        if self._is_reading:
            self._step()
        else:
            self._search()

    def note(self, lines: list[Revision]) -> None:
        """Take newly committed lines, whoever wrote them."""
        self._twins.note(lines)
        lost_sounds, labels = self._feed_writer.lost_sounds, self._feed_writer.labels
        for line in lines if lost_sounds.open else ():
            if line.location.status == "located" and line.report_ids:
                lost_sounds.prove(line.report_ids[-1], set(labels.arrays_of(line).tolist()))

    def _judge_new(self, burst: Burst, places: Places, epoch: Epoch) -> None:
        """Judge a burst at once, unless it or an earlier one of its sound must wait for the feed's past."""
        ids = {*burst.earlier_ids, *burst.report_ids}
        is_behind = any(not ids.isdisjoint(earlier.report_ids) for earlier, _ in self._unread)
        times_s = _times_to_recall_s(burst, self._feed_writer.labels.reports(burst.report_ids), epoch)
        if not (is_behind or self._published.is_dear(*times_s)):
            self._feed_writer.transactor.transact(partial(self._judge, burst, places, epoch))
        elif not self._counts(burst):
            return
        elif len(self._unread) < _MOST_WAITING:
            self._unread.append((burst, self._read_and_judge(burst, places, times_s)))
        else:
            self.owe(burst.span)

    def _read_and_judge(self, burst: Burst, places: Places, times_s: list[float]) -> Iterator[bool]:
        yield from (True for _ in self._published.prepare(*times_s))
        assert self._epoch
        places.update(self._epoch)
        self._feed_writer.transactor.transact(partial(self._judge, burst, places, self._epoch))

    def _put_off(self, burst: Burst) -> None:
        if len(self._waiting) < _MOST_WAITING:
            self._waiting.append(burst)
        else:
            self.owe(burst.span)

    def _search(self) -> bool:
        """Take one of this second's steps, or give them up if the search must wait. Return which it did."""
        writer = self._feed_writer
        may_write = writer.transactor.is_open and writer.now_s >= self._announcer.turn_s
        if not (self._steps_left and self._late and may_write) or self._is_reading:
            self._steps_left = 0
            return False
        self._steps_left -= 1
        self._step()
        return True

    def _step(self) -> None:
        if self._late and not next(self._late, False):
            self._late, self._in_hand = None, range(0)

    def _judge_each(self, bursts: Iterator[Burst | None], places: Places, epoch: Epoch) -> Iterator[bool]:
        for burst in bursts:
            if burst:
                reports = self._feed_writer.labels.reports(burst.report_ids)
                reports = joined(reports, self._twins.beside(reports))
                for _ in self._published.prepare_lasting(burst.heard_s):
                    self._is_reading = True
                    yield True
                times_s = _times_to_recall_s(burst, reports, epoch)
                for _ in self._published.prepare(*times_s) if self._published.is_dear(*times_s) else ():
                    self._is_reading = True
                    yield True
                yield from (True for _ in self._find_held(epoch, reports, burst.heard_s))
                self._feed_writer.transactor.transact(partial(self._judge_late, burst, places, epoch))
            yield True

    def _judge(self, burst: Burst, places: Places, epoch: Epoch) -> None:
        time_s = burst.heard_s - FLIGHT_S
        if not len(free := self._free_reports(burst, epoch)):
            return
        if burst.role != Role.FIRST or burst.has_strays:
            self._last_account.judge(burst, free, time_s, places, epoch)
            return
        owners = self._published.owning([*burst.earlier_ids, *burst.report_ids])
        holders = [event for event, _ in owners if self._may_be_of(burst, event)]
        bangs = list(filter(_is_bang, holders))
        if all(map(is_unplaced, holders)):
            if weighed := self._announcer.weigh(burst, free, epoch):
                self._announcer.write(weighed, free, time_s, places, epoch)
        elif (
            0 < len({each.location.incident for each in bangs}) <= _MOST_SOURCES
            and self._kinds[burst.kind] != SAW
        ):
            self._judge_beside(bangs, burst, free, places, epoch)

    def _may_be_of(self, burst: Burst, event: Revision) -> bool:
        """A saw's event explains no burst of shots, and one that has alerted nobody explains none at all."""
        return bool(event.location.incident) and (
            event.location.kind != SAW or self._kinds[burst.kind] == SAW
        )

    def _judge_beside(
        self, bangs: list[Revision], burst: Burst, free: Table, places: Places, epoch: Epoch
    ) -> None:
        """Deal with what some located bangs have left over. Mostly that is only their echoes."""
        time_s, labels = burst.heard_s - FLIGHT_S, self._feed_writer.labels
        lines = [(each.location, labels.reports(each.report_ids)) for each in bangs]
        unread = free[(epoch.clock_index.read(free)[0] == NO_ROW) & (free["kind"] == burst.kind)]
        if len(np.unique(unread["array"])) >= _FEWEST_DISSENTING and all(
            heard_apart(own, unread) for _, own in lines
        ):
            self._announcer.write(burst._replace(hearers=unread["array"]), unread, time_s, places, epoch)
            free = free[~np.isin(free["id"], unread["id"])]
        found = dissent(with_redated(lines, epoch), free, epoch, self._feed_writer.now_s)
        others = np.union1d(found.within, found.beyond)
        if len(others) >= max(_FEWEST_DISSENTING, _DISSENTING_SHARE * len(found.agreeing)):
            theirs = free[np.isin(free["array"], others)]
            weighed = self._announcer.weigh(burst._replace(hearers=theirs["array"]), theirs, epoch)
            if weighed and (weighed.is_distant or len(found.beyond) > 2 * len(found.within)):
                self._announcer.write(weighed, theirs, time_s, places, epoch)
                return
            for event in filter(labels.is_home, bangs):
                self._feed_writer.widen(event)
        if len(found.repeating) >= max(_FEWEST_REPEATING, _REPEATING_SHARE * len(found.agreeing)):
            self._announcer.write(burst, free, time_s, places, epoch, bangs[0].location.incident)

    def _judge_late(self, burst: Burst, places: Places, epoch: Epoch) -> None:
        """The line must have the time of one of its reports' anchors, even if the burst's is more likely."""
        time_s = burst.heard_s - FLIGHT_S
        if not len(free := self._free_reports(burst, epoch)):
            return
        near: list[Revision] = []
        if burst.role == Role.FIRST:
            near = [
                event
                for event in self._last_account.events_near(burst, free, places, epoch)
                if not is_unplaced(event) or set(event.report_ids).isdisjoint(burst.earlier_ids)
                if self._may_be_of(burst, event)
            ]
            if near and not self._is_beside(near, burst, free, epoch):
                return
            if not (weighed := self._announcer.weigh(burst, free, epoch)):
                return
            burst = weighed
        apart_s = np.abs(epoch.clock_index.read(free)[1] - burst.heard_s)
        # Behind a slow link, receipts put a shot's spare reports beside the shots of another moment.
        if burst.role == Role.BESIDE and np.mean(apart_s >= 2 * WINDOW_S) > 1 / 2:
            return
        is_read = apart_s < 2 * WINDOW_S
        if is_read.mean() > 1 / 2:
            free, span = free[is_read], (burst.heard_s - 2 * WINDOW_S, burst.heard_s + WINDOW_S)
        else:
            received_s = float(free["received_s"][len(free) // 2])
            free, time_s = free[np.abs(free["received_s"] - received_s) < WINDOW_S], received_s - FLIGHT_S
            span = -math.inf, received_s
        if self._kinds[burst.kind] == SHOT and self._twins.are_located(free, span, epoch):
            return
        if burst.role == Role.FIRST:
            self._announcer.write(burst, free, time_s, places, epoch, may_repeat=bool(near))
        else:
            self._last_account.judge(burst, free, time_s, places, epoch)

    def _is_beside(self, near: list[Revision], burst: Burst, free: Table, epoch: Epoch) -> bool:
        """Return whether a backlog's burst is a sound of its own, beside a few located bangs."""
        if len({each.location.incident for each in near}) > _MOST_SOURCES or not all(map(_is_bang, near)):
            return False
        lines = [(each.location, self._feed_writer.labels.reports(each.report_ids)) for each in near]
        return is_another_sound(lines, free, burst.heard_s, epoch, self._feed_writer.now_s)

    def _find_held(self, epoch: Epoch, reports: Table, made_s: float) -> Generator[None, None, Mask]:
        """Implements `AreHeld`. A busy site's backlog may lead to minutes of its feed."""
        are_held = np.zeros(len(reports), np.bool_)
        for time_s in recall_times_s(epoch, reports, made_s - FLIGHT_S):
            for _ in self._published.prepare(time_s):
                self._is_reading = True
                yield
            are_held |= self._are_held(reports, [time_s])
        if self._is_reading:
            self._is_reading = False
            yield
        return are_held

    def _are_held(self, reports: Table, times_s: list[float]) -> Mask:
        """Return which of some reports belong to events of about these times."""
        for time_s in times_s:
            self._published.recall(time_s)
        return np.array([each in self._published.owners for each in reports["id"].tolist()], np.bool_)

    def _free_reports(self, burst: Burst, epoch: Epoch) -> Table:
        """Return a burst's `REPORT` rows that no event holds, or none if it is no business of this part's."""
        reports = self._feed_writer.labels.reports(burst.report_ids if self._counts(burst) else [])
        return reports.compress(~self._are_held(reports, _times_to_recall_s(burst, reports, epoch)))

    def _counts(self, burst: Burst) -> bool:
        labels, ids = self._feed_writer.labels, burst.report_ids
        return bool(
            self._kinds[burst.kind] in ALERT_KINDS
            and labels.ground.owns(burst.hearers).any()
            and NEVER not in self._published.followed.from_ids(labels.arrays(ids))
            and self._withdrawals.kept(ids) == ids
        )


def _times_to_recall_s(burst: Burst, reports: Table, epoch: Epoch) -> list[float]:
    return recall_times_s(epoch, reports, burst.heard_s - FLIGHT_S)


def _is_bang(event: Revision) -> bool:
    return bool(event.location.ellipse and not event.location.sort)
