"""The core of one site: reports and calibrations go in, and batches of the feed come out.

Every replica runs one, so that a standby already holds the open tracks when it must lead. Only the
leader's makes batches. It has no sockets, disks or clocks: a node and a replay drive it alike.
"""

import math
from collections import OrderedDict
from concurrent.futures import Executor
from typing import NamedTuple

import numpy as np

from soundfix.calibrate.workers import InProcess, Workers
from soundfix.locate.locator import Setting
from soundfix.locate.proposal import Proposal
from soundfix.model.arrays import Table
from soundfix.model.calibration import Calibration
from soundfix.model.report import REPORT, Roster
from soundfix.site.epoch import Epoch
from soundfix.site.history import Batch, History
from soundfix.site.labels import Labels
from soundfix.site.leader import Checkpoint, Leader
from soundfix.site.parts import Parts
from soundfix.site.published import Published
from soundfix.site.reachability import Reachability
from soundfix.site.regions import Regions

# A new core re-reads this much of the past, to find the tracks that were open. Sounds in the first
# part of it are cut short, so their tracks are left to the backfill.
_REREAD_S = 10.0
_CUT_SHORT_S = 3.0
_STANDBY_MEMORY_S = 10.0  # far longer than a takeover; anything older is also left to the backfill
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
    ) -> None:
        """`executor` runs the backfill's reading and association, which it may share among `workers`.

        With `instant`, deciding takes no time: a line is stamped with the moment its evidence came,
        so that a replay may hand over many reports at once.
        """
        head = history.head()
        self._roster = roster
        self._history = history
        self._executor = executor
        self._workers = workers or InProcess()
        self._instant = instant
        self._epoch = Epoch(0, Calibration())
        self._regions = Regions(self._epoch)
        self._parts = Parts() if parts is None else parts
        self._published = Published(history)
        self._followed_s = -math.inf
        self._labels = Labels(roster, history)
        self._reachability = Reachability(Checkpoint.decode(head.checkpoint).unreachable)
        self._leader: Leader | None = None
        self._tracks: OrderedDict[int, tuple[Proposal, Proposal, Epoch]] = OrderedDict()
        """`Tracks`, for a takeover."""
        recent = _recent_past(history, head.next_report_id)
        self._unread = [recent]
        self._whole_from_s = float(recent["received_s"][0]) + _CUT_SHORT_S if len(recent) else -math.inf
        self._heard_s = -math.inf
        """The locator's clock: the newest receipt, plus the time since it was handed over."""
        self._lag_s = 0.0
        self._chores_s = -math.inf
        self.next_report_id = head.next_report_id

    @property
    def busy(self) -> bool:
        """Whether `decide` has more to do at once."""
        return self._leader is not None and self._leader.backfill.busy

    @property
    def settled(self) -> bool:
        """Whether everything that can be located so far has been, open tracks aside."""
        return self._leader is not None and self._leader.backfill.settled

    def adopt(self, epoch: int, calibration: Calibration) -> None:
        """Locate with this calibration from now on. It comes into force with the next batch."""
        self.enter(self.prepare(epoch, calibration))

    def prepare(self, number: int, calibration: Calibration) -> Prepared:
        """Do most of `adopt`. It changes nothing, so another thread may do it while the feed goes on."""
        epoch = Epoch(number, calibration)
        return Prepared(epoch, Regions(epoch), self._parts.prepare(epoch))

    def enter(self, prepared: Prepared) -> None:
        """Do the rest of `adopt`, for the calibration that was last prepared."""
        self._epoch, self._regions = prepared.epoch, prepared.regions
        self._parts.enter(prepared.epoch, prepared.setting)
        self._chores_s = -math.inf

    def receive(self, reports: Table) -> None:
        """Take the next `REPORT` rows, which must be durable and in history. `decide` reads them."""
        if len(reports):
            self._unread.append(reports)
            self.next_report_id = int(reports["id"][-1]) + 1

    def lead(self) -> None:
        """Continue the feed from where history says it ends."""
        reports = self._take_unread()
        for proposals in self._parts.step(reports, self._heard_s):
            self._track(proposals)
        self._published.follow()
        self._leader = Leader(
            self._roster, self._history, self._labels, self._executor, self._workers, self._published
        )
        self._leader.take_over(dict(self._tracks), self._epoch, self.next_report_id)
        self._chores_s = -math.inf

    def stand_by(self) -> None:
        """Stop making batches. Those not yet committed may be thrown away."""
        self._leader, self._published = None, Published(self._history)

    def decide(self, now_s: float) -> Batch | None:
        """Return what is new for the feed, if leading. `now_s` is on the clock of `received_s`."""
        reports, leader = self._take_unread(), self._leader
        if len(reports):
            # A core that has fallen behind must not take reports still on their way to it for silence.
            self._lag_s = 0.0 if self._instant else max(0.0, now_s - self._heard_s)
        self._heard_s = max(self._heard_s, now_s - self._lag_s)
        for proposals in self._parts.step(reports, self._heard_s):
            whole = self._track(proposals)
            if leader:
                leader.publish(whole, self._epoch, None if self._instant else now_s)
        if leader and len(reports):
            leader.backfill.note(reports, self._epoch)
        if not leader and abs(now_s - self._followed_s) >= _FOLLOW_S:
            self._followed_s = now_s
            self._published.follow()
        if abs(now_s - self._chores_s) >= _CHORES_S:
            self._do_chores(now_s)
        return leader.finish(now_s, self._heard_s, self._epoch) if leader else None

    def _take_unread(self) -> Table:
        """Return the unread reports, which all but the locators have then taken note of."""
        unread, self._unread = self._unread or [_NO_REPORTS], []
        reports = unread[0] if len(unread) == 1 else np.concatenate(unread, dtype=REPORT)
        if len(reports):
            self._hear(reports)
        return reports

    def _hear(self, reports: Table) -> None:
        self._labels.extend(reports)
        self._reachability.hear(reports)
        self._heard_s = max(self._heard_s, float(reports["received_s"][-1]))

    def _track(self, proposals: list[Proposal]) -> list[Proposal]:
        """Return the proposals that are of whole sounds, and remember them for a takeover."""
        epoch, tracks = self._epoch, self._tracks
        self._reachability.witness(proposals, epoch)
        whole = [proposal for proposal in proposals if proposal.time_s >= self._whole_from_s]
        for proposal in whole:
            earlier = tracks.pop(proposal.track, None)
            with_reports = earlier[1] if earlier and not proposal.report_ids else proposal
            tracks[proposal.track] = (proposal, with_reports, epoch)
        return whole

    def _do_chores(self, now_s: float) -> None:
        self._chores_s = now_s
        self._labels.trim(self._heard_s)
        while (
            self._tracks
            and next(iter(self._tracks.values()))[0].decided_s < self._heard_s - _STANDBY_MEMORY_S
        ):
            self._tracks.popitem(last=False)
        reachable = self._reachability.judge(self._heard_s, len(self._roster.arrays), self._epoch)
        states = self._regions.states(reachable, now_s)
        degraded = {state.region for state in states if state.state == "degraded"}
        self._parts.rebalance(self._heard_s)
        self._parts.set_reachable(
            reachable, np.array([name in degraded for name in self._epoch.region_names], bool)
        )
        if self._leader:
            self._leader.do_chores(
                self._heard_s, self._epoch, states, np.flatnonzero(~reachable).tolist(), self.next_report_id
            )
        else:
            self._published.age()
            if self._tracks:
                self._published.recall(self._heard_s)


def _recent_past(history: History, stop_id: int) -> Table:
    """Return the reports received in the _REREAD_S up to the newest."""
    newest = history.reports_by_id(max(0, stop_id - 1), stop_id)
    if not len(newest):
        return newest
    since_s = float(newest["received_s"][0]) - _REREAD_S
    around = history.reports_around(since_s, since_s + 2 * _REREAD_S)
    return around[(around["received_s"] >= since_s) & (around["id"] < stop_id)]
