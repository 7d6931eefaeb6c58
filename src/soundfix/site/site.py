"""The core of one part of a site: reports and calibrations go in, and batches of the feed come out.

A small site is one part. A part has a core on several nodes, of which only its leader makes batches. The
others stand by, and one that is not needed for that may go cold, and locate nothing. Callers give and get
arrays by the site's numbers. A core has no sockets, disks or clocks: a node and a replay drive it alike.
"""

import bisect
import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Executor
from operator import attrgetter

import numpy as np

from soundfix.calibrate.workers import Workers
from soundfix.districts.assignment import Assignment
from soundfix.feed.history import Batch, History
from soundfix.locate.proposal import Proposal
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.calibration import Calibration
from soundfix.model.location import RegionState
from soundfix.model.report import REPORT, Roster
from soundfix.model.tables import joined
from soundfix.model.tie import Tie
from soundfix.site.bursts.live import Bursts
from soundfix.site.dating.live_spans import LiveSpans
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.epochs.places import Places
from soundfix.site.feed.published import Published
from soundfix.site.feed.withdrawals import Withdrawn, without_withdrawn
from soundfix.site.health.monitor import Monitor, cut_off
from soundfix.site.health.own_regions import OwnRegions, keepers, kept_by, overloaded
from soundfix.site.health.regions import Regions
from soundfix.site.jobs import Jobs
from soundfix.site.leader import OPEN_S, Leader
from soundfix.site.parts.checkpoint import Checkpoint, last_checkpoints, neighbours_unreachable
from soundfix.site.parts.duty import Duty
from soundfix.site.parts.ground import WHOLE, Ground
from soundfix.site.parts.lateness import Lateness
from soundfix.site.parts.local_history import LocalHistory
from soundfix.site.parts.prepared import Prepared
from soundfix.site.parts.reading_back import ReadingBack
from soundfix.site.parts.receipt_time import ReceiptTime
from soundfix.site.parts.rereading import REPLAY_S, REREAD_S, recent_past, standby_replay_s
from soundfix.site.parts.tracks import CUT_SHORT_S, Tracks
from soundfix.site.storage.labels import Labels

# So many take about 50 ms, after which their lines leave and the node hears of the core.
_REPORTS_A_STEP = 1000
_FIRST_STEP_PARTS = 4  # A term's first step is so much shorter, since it ends a stall.
_CHORES_S = 1.0
_LOOK_S = 5.0  # between a warm standby's looks at history, each of which unpacks the whole site's state
_FOLLOW_S = 0.25  # between a standby's readings of the feed: a takeover begins with what has come since
_NO_EPOCH = Epoch(0, Calibration())
_NO_REPORTS = np.zeros(0, REPORT)


class Site:
    """Call `adopt` first, then `receive` and `decide` as reports and time come."""

    def __init__(
        self,
        roster: Roster,
        history: History,
        executor: Executor,
        assignment: Assignment = WHOLE,
        *,
        workers: Workers | None = None,
        instant: bool = False,
        names_reports: bool = True,
    ) -> None:
        """`executor` runs the backfill's reading and association, which it may share among `workers`.

        With `instant`, deciding takes no time: a line is stamped with the moment its evidence came,
        so that a replay may hand over many reports at once. For `names_reports`, see `Labels.are_named`.
        """
        self._site_roster = roster
        self._executor = executor
        self._workers = workers
        self._instant, self._names_reports = instant, names_reports
        self.next_report_id = history.head().next_report_id
        self.is_spare = False
        """Whether enough other cores stand by to take over from the leader. The caller sets it."""
        self.holds_old_debts = False
        """As `Backfill.holds_old`."""
        self.clock_ahead_s = 0.0
        """As `LiveSpans.ahead_s`. The caller sets it."""
        self.is_shed = False
        """Whether it must be cold unless it leads, because its machine is full. The caller sets it too."""
        self.timer: Callable[[], float] = lambda: 0.0
        """It measures how long repairs hold up live sounds. A caller that runs in real time sets it."""
        self.num_renumberings = 0
        """How often it has lost most of its ground, and made all its tables anew."""
        self._withdrawals: Sequence[Withdrawn] = ()
        self._absent = np.zeros(0, np.bool_)
        self._duty, self._lateness = Duty(), Lateness()
        self._is_catching_up = False
        """Whether it has just begun to lead a heavy load, or reports have waited ever since."""
        self._time = ReceiptTime()
        self._chores_s = self._followed_s = self._looked_s = -math.inf
        self._chores: Iterator[bool] | None = None
        """What is left of the round that began at `_chores_s`."""
        self._num_chores_arrays = 0
        self.ground = Ground(assignment, len(roster.arrays))
        self._history, self._tracks = LocalHistory(history, self.ground), Tracks()
        self._prepared = Prepared(
            _NO_EPOCH, self.ground, Regions(_NO_EPOCH), {}, None, self._tracks.setting, None
        )
        self._published = Published(self._history)
        self._reading_back = ReadingBack(self._published)
        self._own_regions = OwnRegions(self.ground.part)
        self._read_ties: Callable[[], Iterable[Tie]] = tuple
        self._checkpoint: bytes | None = None
        self._stored_regions: dict[int, list[RegionState]] = {}
        """Both are as of a standby's last look at history."""
        self._leader: Leader | None = None
        self._proposals: list[Proposal] = []
        """Those that the leader has yet to be given."""
        self._begin(REREAD_S)

    def _begin(self, reread_s: float) -> None:
        """Make all that goes by local numbers, and queue the last reports."""
        self._roster = Roster(kinds=self._site_roster.kinds)
        self._labels = Labels(self._roster, self._history, are_named=self._names_reports)
        self._spans, self._monitor = LiveSpans(self._roster), Monitor()
        self._bursts, self._places = Bursts(), Places(self._roster)
        self._places.set_ties(self._read_ties)
        self._name_arrays()
        self._begin_reading(np.arange(len(self._roster.arrays)))
        recent = recent_past(self._history, self.next_report_id, reread_s)
        self._duty.weigh(len(recent) / reread_s)
        if not len(self._own_arrays()):
            recent = recent[-1:]  # A new part reads its ground for seconds before it is given any.
        self._unread, self._read_id = [recent], 0
        if len(recent):
            self._tracks.begin_at(float(recent["received_s"][0]))

    @property
    def busy(self) -> bool:
        """Whether `decide` has more to do at once."""
        return self._leader is not None and (self._leader.backfill.busy or self._leader.withdrawals.busy)

    @property
    def located_id(self) -> int:
        """That of the next report to locate. Unless it is `next_report_id`, call `decide` again at once."""
        is_behind = self._tracks.is_behind(self._time.now_s)
        return self._tracks.reached_id(self.next_report_id) if is_behind else self.next_report_id

    @property
    def settled(self) -> bool:
        """Whether everything that can be located so far has been, open tracks aside."""
        return self._leader is not None and self._leader.settled and self._has_caught_up()

    @property
    def is_heavy(self) -> bool:
        """Whether its part has a heavy load."""
        return self._duty.is_heavy

    @property
    def is_cold(self) -> bool:
        """Whether it would have to read the last seconds again before it could lead."""
        return self._tracks.is_cold

    @property
    def is_ready(self) -> bool:
        """Whether it has followed its own arrays' open sounds from their start, or nearly all of them."""
        since_s = self._time.now_s - OPEN_S + CUT_SHORT_S
        if self._tracks.all_whole_from_s > since_s:
            whole_from_s = self._tracks.whole_from_s(self._own_arrays())
            if len(whole_from_s) and np.median(whole_from_s) > since_s:
                return False
        return self._tracks.is_prompt(self._time.now_s)

    @property
    def needs_epoch(self) -> bool:
        """Whether its ground has changed since its epoch was prepared. The same epoch will do again."""
        return not self.ground.continues(self._prepared.ground)

    @property
    def proposed_s(self) -> float:
        """When the first proposal that waits for `publish_until` was made; infinite if none waits."""
        return self._proposals[0].decided_s if self._proposals else math.inf

    @property
    def _epoch(self) -> Epoch:
        return self._prepared.epoch

    def take_ignored(self) -> dict[str, int]:
        """Return, by cause, the reports that the locator has turned away since the last call."""
        return self._tracks.take_ignored()

    def outlook(self) -> tuple[float, Mask]:
        """Return until when nothing new will be published, unless a sound comes or certain arrays report."""
        steady_until_s, awaited = self._monitor.reachability.outlook()
        if (site_numbers := self.ground.site_numbers) is not None:
            awaited = np.bincount(site_numbers[np.flatnonzero(awaited[: len(site_numbers)])]) > 0
        if self._leader is None or not self._has_caught_up():
            return -math.inf, awaited
        return min(steady_until_s, self._leader.idle_until_s), awaited

    def assign(self, assignment: Assignment) -> None:
        """Work by a new plan. Arrays that it gains are taken over once it has an epoch that covers them."""
        self._cover(Ground(assignment, len(self._site_roster.arrays), self.ground))

    def adopt(self, epoch: int, calibration: Calibration) -> None:
        """Locate with this calibration from now on. It comes into force with the next batch."""
        self.enter(self.prepare(epoch, calibration))

    def prepare(self, number: int, calibration: Calibration, ground: Ground | None = None) -> Prepared:
        """Do most of `adopt`. It changes nothing, so another thread may do it while the feed goes on.

        That thread must be given the `ground` as it was when the calibration's districts were chosen.
        """
        ground, renewed = ground or self.ground, None
        if ground.is_wasteful:
            ground, renewed = Ground(ground.assignment, ground.num_site_arrays), Tracks()
        epoch = Epoch(number, ground.narrow(calibration))
        setting, survey = (
            (renewed or self._tracks).locator.prepare(epoch.calibration),
            self._monitor.reachability.survey(epoch),
        )
        return Prepared(epoch, ground, Regions(epoch), keepers(calibration), survey, setting, renewed)

    def enter(self, prepared: Prepared) -> None:
        """Do the rest of `adopt`, for the calibration that was last prepared."""
        earlier, self._prepared, self._chores_s = self._prepared.ground, prepared, -math.inf
        was_leading = self._leader is not None
        if prepared.renewed:
            self._renumber(earlier := prepared.ground, prepared.renewed)
        self._spans.adopt(prepared.epoch.calibration)
        self._tracks.enter(prepared.epoch, prepared.setting)
        self._monitor.reachability.surveyed = prepared.survey
        if prepared.ground is not earlier:
            arrays = np.arange(len(prepared.epoch.calibration.arrays))
            new = prepared.ground.reads(arrays) & ~earlier.reads(arrays)
            self._tracks.begin_beside(self._time.now_s, new, ~earlier.owns(arrays))
        if self._leader:
            self._leader.enter(prepared.epoch)
            self._take_over(self._leader)
        elif was_leading:
            self.lead()

    def receive(self, reports: Table, stop_id: int = 0, heard_s: float = -math.inf) -> None:
        """Take the next `REPORT` rows, which must be durable and in history. `decide` reads them.

        A caller that leaves out other ground's gives the site's next id, and its newest receipt.
        """
        if (grown := self.ground.grown(len(self._site_roster.arrays))) is not self.ground:
            self._cover(grown)
        elif grown.is_whole:
            self._name_arrays()
        if len(reports):
            self._unread.append(self.ground.select(reports))
            stop_id = max(stop_id, int(reports["id"][-1]) + 1)
            heard_s = max(heard_s, float(reports["received_s"][-1]))
        self.next_report_id = max(self.next_report_id, stop_id)
        self._time.handed_s = max(self._time.handed_s, heard_s)

    def exclude(self, withdrawals: Sequence[Withdrawn], absent: Mask) -> None:
        """Say which reports do not count, and which arrays no region waits for. `absent` may be short."""
        earlier, self._withdrawals, self._absent = self._withdrawals, withdrawals, absent
        if self._leader and withdrawals != earlier:
            self._leader.withdraw(self._history.localised(self._withdrawals), self.next_report_id)

    def set_ties(self, read_ties: Callable[[], Iterable[Tie]]) -> None:
        """Replace the ties. Until an epoch places their arrays, they give a sound its rough area."""
        self._read_ties = read_ties
        self._places.set_ties(read_ties)

    def lead(self) -> None:
        """Continue the part's feed from where history says it ends."""
        self.receive(_NO_REPORTS)
        self._published.abandon_draft()
        self._resume(REPLAY_S)
        self._tracks.add(self._take_unread())
        self._follow_leader()
        self._follow_checkpoint()
        caught_up = self._tracks.follow() if self._tracks.told else self._tracks.step(self._time.now_s)
        self._monitor.witness(caught_up, self._epoch)
        self._tracks.told = None
        self._lateness.judge_afresh()
        self._reading_back = ReadingBack(self._published)
        jobs = Jobs(self._history, self._executor, self._workers, self._epoch)
        self._leader = Leader(
            self._roster, self.ground, jobs, self._labels, self._spans, self._published, self._tracks
        )
        self._leader.withdraw(self._history.localised(self._withdrawals), self.next_report_id)
        self._take_over(self._leader)
        self._monitor.lead(self._history.head().regions)
        self._chores_s, self._is_catching_up = -math.inf, self._duty.is_heavy and not self._instant

    def expect_to_lead(self) -> None:
        """Say that the holder has fallen silent. A warm core then locates the reports that it kept back."""
        if self._tracks.told:
            self._follow_leader()  # Lines from before its silence are no sign of life.
        self._tracks.stop_waiting(self._time.now_s)

    def stand_by(self) -> None:
        """Stop making batches. Those not yet committed may be thrown away."""
        self._leader = self._checkpoint = self._chores = None
        self._monitor.stand_by()
        self._published.abandon_draft()

    def locate(self, now_s: float) -> None:
        """Do the share of `decide` that writes nothing, so that several cores may do it side by side."""
        self._keep_duty(now_s)
        read_s, reports = self._time.now_s, self._take_unread()
        self._monitor.reachability.skip(self._time.advance(reports, now_s, is_instant=self._instant))
        (tracks := self._tracks).add(reports)
        if not self._leader and (self._duty.is_heavy or abs(now_s - self._followed_s) >= _FOLLOW_S):
            self._followed_s = now_s
            self._follow_leader()
        # A small site's reports are late only because of a rest or the log, which skipping would not help.
        is_short = self.ground.is_whole and len(tracks.waiting) <= _REPORTS_A_STEP
        may_skip = len(tracks.waiting) and not self._instant
        is_first = self._is_catching_up and self._chores_s == -math.inf
        most = math.inf if self._instant else _REPORTS_A_STEP // (_FIRST_STEP_PARTS if is_first else 1)
        if may_skip and self._lateness.must_skip(now_s, now_s if is_short else tracks.reached_s(now_s)):
            tracks.skip(self._time.now_s)
            if self._leader:
                self._leader.skip(self.next_report_id)
                if len(self._own_arrays()):
                    self._lateness.note_gap(now_s)
        elif proposals := tracks.step(self._time.now_s, most):
            self._monitor.witness(proposals, self._epoch)
            self._proposals += proposals if self._leader else ()
        self._is_catching_up &= is_first or bool(len(tracks.waiting))
        if self._leader:
            self._leader.note(reports, read_s)

    def publish_until(self, time_s: float) -> Batch | None:
        """Return the lines of what `locate` has proposed up to a time. It is for an `instant` leader."""
        assert self._leader and self._instant
        count = bisect.bisect_right(self._proposals, time_s, key=attrgetter("decided_s"))
        self._leader.begin(None)
        self._leader.publish(self._proposals[:count])
        del self._proposals[:count]
        return self._leader.close()

    def hand_over(self) -> None:
        """Say that arrays will move right after the next `decide`, to cores that have their open tracks."""
        assert self._leader and self._instant
        self._leader.hand_over()
        self._chores_s = -math.inf

    def decide(self, now_s: float) -> Batch | None:
        """Return what is new for the feed, if leading. `now_s` is on the clock of `received_s`."""
        leader, self._spans.ahead_s = self._leader, self.clock_ahead_s
        if leader:
            leader.backfill.holds_old = self.holds_old_debts
            leader.begin(None if self._instant else now_s)
        self.locate(now_s)
        if leader:
            leader.publish(self._proposals, is_heavy=self._duty.is_heavy)
            self._proposals = []
        if not (self.is_cold or self._is_catching_up):
            self._reading_back.step(now_s, is_behind=self._tracks.is_behind(self._time.now_s))
        self._do_chores(now_s)
        return leader.finish(now_s, self._tracks.reached_s(self._time.now_s), self.timer) if leader else None

    def _has_caught_up(self) -> bool:
        return self._chores_s >= self._time.received_s and not (self._chores or len(self._tracks.waiting))

    def _renumber(self, ground: Ground, tracks: Tracks) -> None:
        self.stand_by()
        self.num_renumberings += 1
        now = self.ground
        is_current = now.assignment is ground.assignment and now.num_site_arrays == ground.num_site_arrays
        self.ground = ground if is_current else Ground(now.assignment, now.num_site_arrays, ground)
        self._tracks = tracks
        self._history.cover(self.ground)
        self._begin(REPLAY_S)

    def _cover(self, ground: Ground) -> None:
        earlier, self.ground = self.ground, ground
        self._history.cover(ground)
        self._name_arrays()
        if not ground.continues(earlier):
            arrays = np.arange(len(self._roster.arrays))
            self._begin_reading(arrays := arrays[ground.reads(arrays) & ~earlier.reads(arrays)])
            self._tracks.begin_at(max(self._time.now_s, self._time.handed_s), arrays)
            self._chores_s = -math.inf
        if self._leader:
            self._leader.withdraw(self._history.localised(self._withdrawals), self.next_report_id)
            self._take_over(self._leader)

    def _take_over(self, leader: Leader) -> None:
        leader.cover(self.ground, self._prepared.ground, self.next_report_id, self._believe)

    def _name_arrays(self) -> None:
        names, known = self._site_roster.arrays.names, len(self._roster.arrays)
        numbers, self._labels.ground = self.ground.site_numbers, self.ground
        for number in range(known, len(names)) if numbers is None else numbers[known:].tolist():
            self._roster.arrays.add(names[number])

    def _begin_reading(self, arrays: Ints) -> None:
        """Take what their owners have learned of some arrays."""
        self._monitor.reachability.resume(arrays, self._time.now_s)
        for some, found in last_checkpoints(self._history.head().checkpoints, self.ground, arrays):
            found = found or Checkpoint()
            self._monitor.reachability.believe(some, found)
            self._spans.inherit(some, found.lags_s, found.unseen_s, found.good_ages)

    def _believe(self, arrays: Ints, checkpoint: Checkpoint) -> None:
        self._monitor.reachability.believe(arrays, checkpoint)
        self._spans.believe(arrays, checkpoint.lags_s, checkpoint.unseen_s, checkpoint.raised_s)
        self._tracks.locator.learn(checkpoint.site_habits, *checkpoint.crags())

    def _own_arrays(self) -> Ints:
        return np.flatnonzero(self.ground.owns(np.arange(len(self._roster.arrays))))

    def _keep_duty(self, now_s: float) -> None:
        needed = bool(self._leader or not self.is_spare)
        may_be_cold = self._duty.may_be_cold(now_s, sum(map(len, self._unread)), needed=needed)
        may_be_cold |= self.is_shed and not self._leader
        if may_be_cold and not self.is_cold:
            self._tracks.go_cold()
        elif self.is_cold and not may_be_cold:
            self._resume(standby_replay_s(self._duty.load_hz))

    def _resume(self, span_s: float) -> None:
        """If it is cold, find the open tracks again from the last reports that it has taken note of."""
        if self.is_cold:
            recent = recent_past(self._history, self._read_id, span_s)
            self._tracks.resume(float(recent["received_s"].min(initial=self._time.now_s)))
            self._tracks.add(recent)

    def _follow_leader(self) -> None:
        lines = taken.lines if (taken := self._published.follow()) else []
        if self._duty.is_heavy and self._published.has_begun and not (self.is_cold or self._instant):
            self._tracks.tell(lines, self._published, self._labels.is_home, self._time.now_s)
        else:
            self._tracks.told = None

    def _follow_checkpoint(self) -> None:
        stored = self._history.head().checkpoints
        if stored.get(self.ground.part) != self._checkpoint:
            self._checkpoint = stored.get(self.ground.part)
            for arrays, checkpoint in last_checkpoints(stored, self.ground, self._own_arrays()):
                if checkpoint:
                    self._believe(arrays, checkpoint)

    def _take_unread(self) -> Table:
        """Return the unread reports that count, which all but the locator have then taken note of."""
        unread, self._unread, self._read_id = self._unread or [_NO_REPORTS], [], self.next_report_id
        if not len(reports := unread[0] if len(unread) == 1 else joined(*unread)):
            return reports
        self._labels.extend(reports)
        self._time.now_s = max(self._time.now_s, float(reports["received_s"][-1]))
        if len(reports := without_withdrawn(reports, self._history.localised(self._withdrawals))):
            self._hear(reports)
        return reports

    def _hear(self, reports: Table) -> None:
        self._monitor.hear(reports)
        self._spans.observe(reports)
        self._bursts.hear(reports)

    def _do_chores(self, now_s: float) -> None:
        """A heavy part's live sounds wait for only one of them at a time."""
        # Their tables must agree on the arrays. New ones may come at every step, so it then does them all.
        has_grown = bool(self._chores) and self._num_chores_arrays != len(self._roster.arrays)
        is_due = not self._chores and abs(now_s - self._chores_s) >= _CHORES_S
        if is_due or has_grown or self._chores_s == -math.inf:
            self._chores_s, self._chores = now_s, self._round_of_chores(now_s)
            self._num_chores_arrays = len(self._roster.arrays)
        while self._chores and next(self._chores, False):
            if self._leader and self._duty.is_heavy and not (self._instant or has_grown):
                return
        self._chores = None

    def _round_of_chores(self, now_s: float) -> Iterator[bool]:
        """It is begun again with each epoch, ground and term."""
        epoch = self._epoch
        if not self._leader and abs(now_s - self._looked_s) >= _LOOK_S * self._duty.is_heavy:
            self._looked_s, self._stored_regions = now_s, self._history.head().regions
            self._follow_checkpoint()
        self._labels.trim(self._time.now_s)
        self._tracks.forget(self._time.now_s)
        self._bursts.advance(self._tracks.reached_s(self._time.now_s), len(self._roster.arrays), epoch)
        if self._leader and not self.ground.is_whole:
            for arrays, before_id in neighbours_unreachable(self._history.head().checkpoints, self.ground):
                self._monitor.reachability.take_witnesses(arrays, before_id)
        yield True
        states, listening = self._monitor.judge(
            self._prepared, self.ground, len(self._roster.arrays), self._absent, self._time.now_s, now_s
        )
        judged_id = self.next_report_id
        yield True
        states = self._monitor.mark(states, self._time.now_s, epoch)
        yield True
        if self._leader and not (self._is_catching_up or self._reading_back.is_awaited(now_s)):
            self._leader.tell_unplaced(self._bursts, self._places, now_s, self.timer)
            yield True
        if self._leader:
            states = self._leader.lost_sounds.mark(states, self._time.now_s, self._places, epoch)
        if self._lateness.has_skipped(now_s):
            states = overloaded(states)
        own, states = self._divide(states, now_s)
        self._tracks.set_reachable(listening, cut_off(states, epoch))
        if self._leader:
            yield True
            reached_s = self._tracks.reached_s(self._time.now_s)
            verdicts = self._monitor.reachability.verdicts(judged_id)
            self._leader.do_chores(reached_s, own, states, verdicts, self.next_report_id)
        elif self._published.has_begun:  # Until then it would read the whole site's past, and not its part's.
            self._published.age(self._time.now_s)
            if self._tracks.recent or self.is_cold:
                self._published.recall(self._time.now_s, thoroughly=False)

    def _divide(self, judged: list[RegionState], now_s: float) -> tuple[list[RegionState], list[RegionState]]:
        """Return the states that this part would publish, and those in force on its ground."""
        if self.ground.is_whole:
            return judged, judged
        published = self._history.head().regions if self._leader else self._stored_regions
        kept = kept_by(self.ground, self._prepared.keepers)
        num_present = len(self._site_roster.arrays) - int(np.count_nonzero(self._absent))
        return self._own_regions.divide(judged, kept, published, num_present, now_s)
