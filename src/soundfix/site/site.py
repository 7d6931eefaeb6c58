"""The core of one site: reports and calibrations go in, and batches of the feed come out.

A standby's locates all along, and only the leader's makes batches. It has no sockets, disks or clocks: a node
and a replay drive it alike.
"""

import math
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import Executor
from typing import NamedTuple

import numpy as np

from soundfix.calibrate.workers import InProcess, Workers
from soundfix.locate.locator import Locator, Setting
from soundfix.model.arrays import Mask, Table
from soundfix.model.calibration import Calibration
from soundfix.model.location import RegionReason
from soundfix.model.report import REPORT, Roster
from soundfix.model.tables import widened
from soundfix.site.border.ground import Ground
from soundfix.site.deafness import Deafness
from soundfix.site.epoch import Epoch
from soundfix.site.history import Batch, History, Note
from soundfix.site.labels import Labels
from soundfix.site.leader import OPEN_S, Checkpoint, Leader
from soundfix.site.published import Published
from soundfix.site.reachability import Reachability
from soundfix.site.regions import Regions
from soundfix.site.tracks import RecentTracks
from soundfix.site.withdrawals import Withdrawn, without_withdrawn

# A new core re-reads this much of the past, to find the tracks that were open. Sounds in the first
# part of it are cut short, so their tracks are left to the backfill.
_REREAD_S, _CUT_SHORT_S = 10.0, 3.0
_CHORES_S = 1.0
_FOLLOW_S = 0.5  # between a standby's readings of the feed: a takeover begins with what has come since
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
        self._locator = Locator(self._epoch.calibration)
        self._ignored: Counter[str] = Counter()
        self._published = Published(history)
        self._followed_s = -math.inf
        self._labels = Labels(roster, history)
        self._reachability = Reachability(Checkpoint.decode(head.checkpoint).unreachable)
        self._deafness: Deafness | None = None
        self._withdrawals: Sequence[Withdrawn] = ()
        self._absent = np.zeros(0, np.bool_)
        self._ground: Ground | None = None
        self._notes: list[Note] = []
        self._leader: Leader | None = None
        self._tracks = RecentTracks()
        recent = _recent_past(history, head.next_report_id)
        self._unread = [recent]
        self._whole_from_s = float(recent["received_s"][0]) + _CUT_SHORT_S if len(recent) else -math.inf
        self._owed_s = -math.inf
        """Up to this time the backfill is owed what the locator may have cut short."""
        self._heard_s = -math.inf
        """The locator's clock: the newest receipt, plus the time since it was handed over."""
        self._lag_s = 0.0
        self._chores_s = -math.inf
        self.next_report_id = head.next_report_id

    @property
    def busy(self) -> bool:
        """Whether `decide` has more to do at once."""
        return self._leader is not None and (self._leader.backfill.busy or self._leader.withdrawals.busy)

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
        return Prepared(epoch, self._regions_of(epoch), self._locator.prepare(calibration))

    def enter(self, prepared: Prepared) -> None:
        """Do the rest of `adopt`, for the calibration that was last prepared."""
        self._epoch, self._regions = prepared.epoch, prepared.regions
        if self._ground and self._regions.own is not self._ground.own:
            self._regions = self._regions_of(self._epoch)
        self._locator.enter(prepared.setting)
        self._chores_s = -math.inf

    def receive(self, reports: Table) -> None:
        """Take the next `REPORT` rows, which must be durable and in history. `decide` reads them."""
        if len(reports):
            self._unread.append(reports)
            self.next_report_id = int(reports["id"][-1]) + 1

    def receive_notes(self, notes: Sequence[Note]) -> None:
        """Take the next notes from other cells, while leading. `decide` reads them."""
        if self._leader:
            self._notes += notes

    def set_ground(self, cell: int, own: Mask) -> None:
        """Say which cell this is, and which arrays are on its ground. `own` may be short."""
        if self._ground and np.array_equal(own, self._ground.own):
            return
        self._ground = self._ground or Ground(cell, own)
        self._ground.own = own
        self._regions, self._chores_s = self._regions_of(self._epoch), -math.inf
        if self._leader and not self._leader.border:
            self._leader.open_border(self._ground)

    def exclude(self, withdrawals: Sequence[Withdrawn], absent: Mask) -> None:
        """Say which reports do not count, and which arrays no region waits for. `absent` may be short."""
        if self._leader and withdrawals != self._withdrawals:
            self._leader.withdraw(withdrawals, self.next_report_id)
        self._withdrawals, self._absent = withdrawals, absent

    def lead(self) -> None:
        """Continue the feed from where history says it ends."""
        self._published.follow()
        self._locate(self._take_unread())
        self._leader = Leader(
            self._roster,
            self._history,
            self._labels,
            self._executor,
            self._workers,
            self._published,
            self._epoch,
            self._tracks.standing(),
        )
        self._leader.withdraw(self._withdrawals, self.next_report_id)
        if self._ground:
            self._leader.open_border(self._ground)
        self._notes = []
        self._deafness = Deafness(self._history.head().regions)
        self._owed_s = self._heard_s
        self._chores_s = -math.inf

    def stand_by(self) -> None:
        """Stop making batches. Those not yet committed may be thrown away."""
        self._leader = self._deafness = None
        self._published = Published(self._history)

    def decide(self, now_s: float) -> Batch | None:
        """Return what is new for the feed, if leading. `now_s` is on the clock of `received_s`."""
        leader = self._leader
        if leader:
            leader.begin(self._epoch, None if self._instant else now_s)
        elif abs(now_s - self._followed_s) >= _FOLLOW_S:
            self._followed_s = now_s
            self._published.follow()
        reports = self._take_unread()
        if len(reports):
            # A core that has fallen behind must not take reports still on their way to it for silence.
            self._lag_s = 0.0 if self._instant else max(0.0, now_s - self._heard_s)
        self._heard_s = max(self._heard_s, now_s - self._lag_s)
        if self._notes and leader and leader.border:
            leader.border.read(self._notes)
            self._notes = []
        self._locate(reports)
        if leader and len(reports):
            leader.backfill.note(reports, self._epoch)
        if abs(now_s - self._chores_s) >= _CHORES_S:
            self._do_chores(now_s)
        return leader.finish(now_s, self._heard_s, self._epoch) if leader else None

    def take_ignored(self) -> dict[str, int]:
        """Return, by cause, the reports that the locator has turned away since the last call."""
        ignored = Counter(self._locator.ignored())
        new, self._ignored = ignored - self._ignored, ignored
        return dict(new)

    def _regions_of(self, epoch: Epoch) -> Regions:
        if self._ground is None:
            return Regions(epoch)
        regions = Regions(epoch, self._ground.own)
        epoch.line_regions = self._ground.line_regions(epoch)
        return regions

    def _take_unread(self) -> Table:
        """Return the unread reports that count, which all but the locator have then taken note of."""
        unread, self._unread = self._unread or [_NO_REPORTS], []
        reports = unread[0] if len(unread) == 1 else np.concatenate(unread, dtype=REPORT)
        if len(reports):
            self._labels.extend(reports)
            if self._ground:
                self._ground.hear(reports)
            if self._leader and self._leader.border:
                self._leader.border.holdings.hear(reports)
            self._heard_s = max(self._heard_s, float(reports["received_s"][-1]))
        if len(reports := without_withdrawn(reports, self._withdrawals)):
            self._hear(reports)
        return reports

    def _hear(self, reports: Table) -> None:
        self._reachability.hear(reports)
        if self._deafness:
            self._deafness.hear(reports)

    def _locate(self, reports: Table) -> None:
        proposals = self._locator.step(reports, self._heard_s)
        self._reachability.witness(proposals, self._epoch)
        if self._deafness:
            self._deafness.witness(proposals)
        whole = [new for new in proposals if new.time_s >= self._whole_from_s]
        self._tracks.remember(whole, self._epoch)
        if self._leader:
            self._leader.publish(whole)

    def _do_chores(self, now_s: float) -> None:
        self._chores_s = now_s
        self._labels.trim(self._heard_s)
        self._tracks.forget(self._heard_s)
        reachable = self._reachability.judge(self._heard_s, len(self._roster.arrays), self._epoch)
        present = ~widened(self._absent[: len(reachable)], len(reachable))
        states = self._regions.states(reachable, now_s, present)
        if self._deafness:
            states = self._deafness.mark(states, self._heard_s, self._epoch)
        cut_off = {state.region for state in states if state.reason == RegionReason.UNREACHABLE}
        self._locator.set_reachable(
            reachable & present, np.array([name in cut_off for name in self._epoch.region_names], bool)
        )
        if self._leader:
            if self._owed_s < self._whole_from_s + OPEN_S:
                self._leader.owe_unfinished(self.next_report_id)
                self._owed_s = self._heard_s
            unreachable = np.flatnonzero(~reachable).tolist()
            self._leader.do_chores(self._heard_s, states, unreachable, self.next_report_id)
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
