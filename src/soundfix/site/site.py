"""The core of one site: reports and calibrations go in, and batches of the feed come out.

Every node runs one, which locates the parts that it holds and answers the leader's calls. Only the
leader's makes batches, and one that is not needed as a standby may go cold, and locate nothing.
 It has no sockets, disks or clocks: a node and a replay drive it alike.
"""

import math
from collections import deque
from collections.abc import Callable, Sequence
from concurrent.futures import Executor
from typing import NamedTuple

import msgspec
import numpy as np

from soundfix.calibrate.workers import InProcess, Workers
from soundfix.locate.locator import Setting
from soundfix.locate.proposal import Proposal
from soundfix.model.arrays import Mask, Table
from soundfix.model.calibration import Calibration
from soundfix.model.location import RegionReason
from soundfix.model.report import REPORT, Roster
from soundfix.model.tables import joined, widened
from soundfix.model.tie import Tie
from soundfix.site.chair import Chair
from soundfix.site.dating.live_spans import LiveSpans
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.epochs.places import Places
from soundfix.site.feed.bursts import Bursts
from soundfix.site.feed.published import Published
from soundfix.site.feed.withdrawals import Withdrawn, without_withdrawn
from soundfix.site.health.deafness import Deafness
from soundfix.site.health.reachability import LEAST_SKIP_S, Reachability
from soundfix.site.health.regions import Regions
from soundfix.site.leader import Guidance, Leader
from soundfix.site.parts.duty import Duty
from soundfix.site.parts.parts import CUT_SHORT_S, Parts, part_of
from soundfix.site.speaker import MEMORY_S, Answer, Call, Progress, Speaker
from soundfix.site.storage.history import Batch, History
from soundfix.site.storage.labels import Labels

# A new core re-reads this much of the past, to find the tracks that were open. Sounds in the first
# part of it are cut short, so their tracks are left to the backfill.
_REREAD_S = 10.0
# A cold core that must lead at once reads this much. One that is to stand by reads as far back
# as a locator remembers saws and known spots, but within the next bounds only about half a second's work.
_REPLAY_S = 6.0
_STANDBY_REPLAY_S = (4.0, 30.0)
_STANDBY_REPLAY_REPORTS = 20_000
_CHORES_S = 1.0
_FOLLOW_S = 0.25  # between a standby's readings of the feed: a takeover begins with what has come since
_NO_REPORTS = np.zeros(0, REPORT)


class Prepared(NamedTuple):
    """An epoch, with all that can be worked out from it beforehand."""

    epoch: Epoch
    regions: Regions
    setting: Setting


class Site:
    """Call `adopt` first, then `receive` and `decide` as reports and time come."""

    def __init__(
        self,
        roster: Roster,
        history: History,
        executor: Executor,
        parts: Parts | None = None,
        *,
        workers: Workers | None = None,
        instant: bool = False,
        names_reports: bool = True,
    ) -> None:
        """`executor` runs the backfill's reading and association, which it may share among `workers`.

        With `instant`, deciding takes no time: a line is stamped with the moment its evidence came,
        so that a replay may hand over many reports at once. For `names_reports`, see `Labels.are_named`.
        """
        head = history.head()
        self._roster = roster
        self._history = history
        self._executor = executor
        self._workers = workers or InProcess()
        self._instant = instant
        self._epoch = Epoch(0, Calibration())
        self._epochs = {0: self._epoch}
        """Those that a proposal may still name."""
        self._replaced: deque[tuple[float, int]] = deque()
        self._regions = Regions(self._epoch)
        self._parts = Parts() if parts is None else parts
        self._published = Published(history)
        self._followed_s = -math.inf
        self._labels = Labels(roster, history, are_named=names_reports)
        guidance = _guidance(head.checkpoint)
        self._spans = LiveSpans(roster, guidance.lags_s, guidance.unseen_s, guidance.good_ages)
        self._reachability = Reachability(guidance)
        self._deafness: Deafness | None = None
        self._bursts, self._places = Bursts(), Places(roster)
        self._withdrawals: Sequence[Withdrawn] = ()
        self._absent = np.zeros(0, np.bool_)
        self._checkpoint: bytes | None = None
        self._leader: Leader | None = None
        self._chair: Chair | None = None
        self._speaker = Speaker(self._parts.name)
        self.outbox: list[tuple[str, Call | Answer]] = []
        """For other nodes' cores, each with its node. The caller empties it."""
        self.is_spare = False
        """Whether enough other cores stand by to take over from the leader. The caller sets it."""
        self._duty = Duty()
        recent = _recent_past(history, head.next_report_id, _REREAD_S)
        self._unread = [recent]
        self._whole_from_s = float(recent["received_s"][0]) + CUT_SHORT_S if len(recent) else -math.inf
        self._heard_s = -math.inf
        """The locator's clock: the newest receipt, plus the time since it was handed over."""
        self._lag_s, self._received_s = 0.0, -math.inf
        self._chores_s = -math.inf
        self.next_report_id = head.next_report_id

    @property
    def busy(self) -> bool:
        """Whether `decide` has more to do at once."""
        return self._leader is not None and (self._leader.backfill.busy or self._leader.withdrawals.busy)

    @property
    def settled(self) -> bool:
        """Whether everything that can be located so far has been, open tracks aside."""
        return self._leader is not None and self._leader.settled and self._chores_s >= self._received_s

    @property
    def call(self) -> Call | None:
        """The leader's call, if it has lately made one."""
        return self._speaker.call

    def outlook(self) -> tuple[float, Mask]:
        """Return until when nothing new will be published, unless a sound comes or certain arrays report."""
        steady_until_s, awaited = self._reachability.outlook()
        if self._leader is None or self._chores_s < self._received_s:
            return -math.inf, awaited
        return min(steady_until_s, self._leader.idle_until_s), awaited

    def adopt(self, epoch: int, calibration: Calibration) -> None:
        """Locate with this calibration from now on. It comes into force with the next batch."""
        self.enter(self.prepare(epoch, calibration))

    def prepare(self, number: int, calibration: Calibration) -> Prepared:
        """Do most of `adopt`. It changes nothing, so another thread may do it while the feed goes on."""
        epoch = Epoch(number, calibration)
        return Prepared(epoch, Regions(epoch), self._parts.prepare(epoch))

    def enter(self, prepared: Prepared) -> None:
        """Do the rest of `adopt`, for the calibration that was last prepared."""
        if prepared.epoch.number != self._epoch.number:
            self._replaced.append((self._heard_s, self._epoch.number))
        self._epoch, self._regions = prepared.epoch, prepared.regions
        self._epochs[self._epoch.number] = self._epoch
        self._spans.adopt(prepared.epoch.calibration)
        self._parts.enter(prepared.epoch, prepared.setting)
        self._chores_s = -math.inf

    def receive(self, reports: Table) -> None:
        """Take the next `REPORT` rows, which must be durable and in history. `decide` reads them."""
        if len(reports):
            self._unread.append(reports)
            self.next_report_id = int(reports["id"][-1]) + 1

    def exclude(self, withdrawals: Sequence[Withdrawn], absent: Mask) -> None:
        """Say which reports do not count, and which arrays no region waits for. `absent` may be short."""
        if self._leader and withdrawals != self._withdrawals:
            self._leader.withdraw(withdrawals, self.next_report_id)
        self._withdrawals, self._absent = withdrawals, absent

    def set_ties(self, read_ties: Callable[[], Sequence[Tie]]) -> None:
        """Replace the ties. Until an epoch places their arrays, they give a sound its rough area."""
        self._places.set_ties(read_ties)

    def take(self, message: Call | Answer, now_s: float) -> None:
        """Take what another node's core has sent."""
        if self._chair and isinstance(message, Answer):
            self._chair.hear(message, now_s)
        elif not self._chair and isinstance(message, Call):
            self._speaker.hear(message, now_s)

    def lead(self, term: int = 0) -> None:
        """Continue the feed from where history says it ends."""
        self._follow_leader()
        self._speaker.call = None
        self._resume(_REPLAY_S)
        for proposals in self._parts.step(self._take_unread(), self._heard_s):
            self._speak(proposals, self._heard_s)
        self._leader = Leader(
            self._roster,
            self._history,
            self._labels,
            self._spans,
            self._executor,
            self._workers,
            self._published,
            self._epoch,
        )
        self._leader.withdraw(self._withdrawals, self.next_report_id)
        self._deafness = Deafness(self._history.head().regions)
        self._chair = Chair(self._parts.name, term, self._parts, self._leader, self._epochs)
        self._chores_s = -math.inf

    def stand_by(self) -> None:
        """Stop making batches. Those not yet committed may be thrown away."""
        self._leader = self._chair = self._deafness = self._speaker.call = self._checkpoint = None
        self._published = Published(self._history)

    def decide(self, now_s: float) -> Batch | None:
        """Return what is new for the feed, if leading. `now_s` is on the clock of `received_s`."""
        leader = self._leader
        if leader:
            leader.begin(self._epoch, None if self._instant else now_s)
        elif abs(now_s - self._followed_s) >= _FOLLOW_S:
            self._followed_s = now_s
            self._follow_leader()
        self._keep_duty(now_s)
        read_s, reports = self._heard_s, self._take_unread()
        if len(reports):
            # A core that has fallen behind must not take reports still on their way to it for silence.
            lag_s = 0.0 if self._instant else max(0.0, now_s - self._heard_s)
            if self._lag_s - lag_s > LEAST_SKIP_S:
                # Only a time in which no node received anything is nobody's silence.
                gap_s = float(np.diff(reports["received_s"], prepend=self._received_s).max())
                self._reachability.skip(min(self._lag_s - lag_s, gap_s))
            self._lag_s, self._received_s = lag_s, float(reports["received_s"][-1])
        self._heard_s = max(self._heard_s, now_s - self._lag_s)
        for proposals in self._parts.step(reports, self._heard_s):
            self._speak(proposals, now_s)
        if leader and len(reports):
            leader.backfill.note(reports, self._epoch, read_s)
            self._parts.layouts.count(reports, self._epoch)
        if abs(now_s - self._chores_s) >= _CHORES_S:
            self._do_chores(now_s)
        return leader.finish(now_s, self._heard_s) if leader else None

    def _keep_duty(self, now_s: float) -> None:
        # The leader chooses the standbys of a site in several parts.
        needed = bool(self._leader or self.call or len(self._parts) > 1 or not self.is_spare)
        may_be_cold = self._duty.may_be_cold(now_s, self.next_report_id, needed=needed)
        if may_be_cold and not self._parts.is_cold:
            self._parts.go_cold()
            self._speaker = Speaker(self._parts.name)
        elif self._parts.is_cold and not may_be_cold:
            self._resume(
                float(np.clip(_STANDBY_REPLAY_REPORTS / (self._duty.load_hz + 1), *_STANDBY_REPLAY_S))
            )

    def _resume(self, span_s: float) -> None:
        """If it is cold, find the open tracks again from the last reports that it has taken note of."""
        if not self._parts.is_cold:
            return
        recent = _recent_past(self._history, self.next_report_id - sum(map(len, self._unread)), span_s)
        self._parts.resume(float(recent["received_s"].min(initial=self._heard_s)))
        for proposals in self._parts.step(recent, self._heard_s):
            self._speak(proposals, self._heard_s)

    def _follow_leader(self) -> None:
        self._published.follow()
        if (checkpoint := self._history.head().checkpoint) != self._checkpoint:
            self._checkpoint, guidance = checkpoint, _guidance(checkpoint)
            if guidance.plan:
                self._parts.follow(guidance.plan)
            # This core may be new, or see the sounds of its own parts alone, and it may have to lead.
            self._reachability.believe(guidance)
            self._spans.believe(guidance.lags_s, guidance.unseen_s, guidance.raised_s)

    def _take_unread(self) -> Table:
        """Return the unread reports that count, which all but the locators have then taken note of."""
        unread, self._unread = self._unread or [_NO_REPORTS], []
        reports = unread[0] if len(unread) == 1 else joined(*unread)
        if len(reports):
            self._labels.extend(reports)
            self._heard_s = max(self._heard_s, float(reports["received_s"][-1]))
        if len(reports := without_withdrawn(reports, self._withdrawals)):
            self._hear(reports)
        return reports

    def _hear(self, reports: Table) -> None:
        self._reachability.hear(reports)
        self._spans.observe(reports)
        self._bursts.hear(reports)
        if self._deafness:
            self._deafness.hear(reports)

    def _progress(self) -> Progress:
        parts = self._parts
        whole_from_s = {part: max(self._whole_from_s, from_s) for part, from_s in parts.whole_from_s.items()}
        return Progress(
            self.next_report_id,
            self._heard_s,
            self._epoch.number,
            parts.layouts.number,
            parts.room_cores,
            whole_from_s,
        )

    def _speak(self, proposals: list[Proposal], now_s: float) -> None:
        """Pass on what this core's locators propose. The leader's then publishes what all have."""
        self._note_sounds(proposals, self._epoch)
        progress, chair, speaker = self._progress(), self._chair, self._speaker
        whole = [new for new in proposals if new.time_s >= progress.whole_from_s[part_of(new.track)]]
        if chair is None:
            if (answer := speaker.answer(whole, progress, now_s)) and speaker.call:
                self.outbox.append((speaker.call.leader, answer))
            return
        self._witness(chair.follow(progress))
        for node, call in chair.calls(progress, now_s):
            if node == call.leader:
                speaker.hear(call, now_s)
            else:
                self.outbox.append((node, call))
        if answer := speaker.answer(whole, progress, now_s):
            chair.hear(answer, now_s)
            chair.follow(progress)

    def _witness(self, answers: list[Answer]) -> None:
        for answer in answers:
            if solved := self._epochs.get(answer.progress.epoch):
                self._note_sounds(answer.proposals, solved)

    def _note_sounds(self, proposals: list[Proposal], solved: Epoch) -> None:
        self._reachability.witness(proposals, solved)
        if self._deafness:
            self._deafness.witness(proposals)

    def _do_chores(self, now_s: float) -> None:
        self._chores_s = now_s
        self._labels.trim(self._heard_s)
        self._speaker.forget(self._heard_s)
        self._bursts.advance(self._heard_s, len(self._roster.arrays), self._epoch)
        while self._replaced and self._replaced[0][0] < self._heard_s - MEMORY_S:
            del self._epochs[self._replaced.popleft()[1]]
        reachable = self._reachability.judge(self._heard_s, len(self._roster.arrays), self._epoch)
        present = ~widened(self._absent[: len(reachable)], len(reachable))
        overdue = widened(self._reachability.overdue, len(reachable))
        states = self._regions.states(reachable, overdue, now_s, present)
        if self._deafness:
            states = self._deafness.mark(states, self._heard_s, self._epoch)
            self._parts.layouts.note_rain(self._deafness.raining, self._heard_s)
        cut_off = {state.region for state in states if state.reason == RegionReason.UNREACHABLE}
        if self._leader:
            self._parts.rebalance(self._heard_s)
        self._parts.set_reachable(
            reachable & present, np.array([name in cut_off for name in self._epoch.region_names], bool)
        )
        if self._leader and self._chair:
            spoken_s = self._chair.do_chores(self._progress(), now_s)
            self._leader.tell_unplaced(self._bursts, self._places, now_s)
            verdicts = self._reachability.verdicts(self.next_report_id)
            self._leader.do_chores(
                self._heard_s, spoken_s, states, verdicts, self.next_report_id, self._parts.plan()
            )
        else:
            self._published.age()
            if self._speaker.has_tracks or self._parts.crews or self._parts.is_cold:
                self._published.recall(self._heard_s)


def _guidance(checkpoint: bytes | None) -> Guidance:
    return msgspec.msgpack.decode(checkpoint, type=Guidance) if checkpoint else Guidance()


def _recent_past(history: History, stop_id: int, span_s: float) -> Table:
    """Return the reports received in this span up to the newest."""
    newest = history.reports_by_id(max(0, stop_id - 1), stop_id)
    if not len(newest):
        return newest
    since_s = float(newest["received_s"][0]) - span_s
    around = history.reports_around(since_s, since_s + 2 * span_s)
    return around[(around["received_s"] >= since_s) & (around["id"] < stop_id)]
