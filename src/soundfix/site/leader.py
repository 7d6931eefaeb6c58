"""One term of leading: everything that exists only while this core writes the feed.

Nothing here outlives the term. The next leader starts from the committed feed and its checkpoint,
which say what has been published and which reports are still owed a look.
"""

import math
from collections import deque
from collections.abc import Iterable, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass, field
from itertools import islice

import msgspec
import numpy as np

from soundfix.calibrate.workers import Workers
from soundfix.locate.proposal import Proposal
from soundfix.model.calibration import NO_ROW, Reason
from soundfix.model.location import RegionState
from soundfix.model.report import Roster
from soundfix.site.arbiter import Arbiter
from soundfix.site.backfill import Backfill
from soundfix.site.debts import Debts
from soundfix.site.epoch import Epoch
from soundfix.site.history import Batch, History
from soundfix.site.labels import Labels
from soundfix.site.outages import Outages
from soundfix.site.parts import Plan
from soundfix.site.pen import Pen
from soundfix.site.published import Published
from soundfix.site.refit import refit
from soundfix.site.regions import is_news
from soundfix.site.speaker import Track
from soundfix.site.withdrawals import ScreenedArbiter, Withdrawals, Withdrawn

_CHECKPOINT_S = 10.0
# A sound's reports are decided on within this long of the first, so older ones are done with.
OPEN_S = 5.0
# A `delayed` event is retracted once its region has been healthy this long and its backlog is swept.
_BACKLOG_WAIT_S = 60.0
_MERGE_LOOK_BACK_REPORTS = 1_000_000  # half an hour of Fernmoor's peak, and weeks of a usual forest
_FAULT_LOOK_BACK_REPORTS = 200  # an array; the calibrator finds the faintest faults within half as many
# Reports that were read wrongly pass for a surge of false ones. A locator asks too much until that has faded.
_AFTERMATH_S = 20.0
_RETRACT_STEP_S = 30.0  # of sound time, each second
# A step takes on this many inherited tracks, or makes this many refits: either is 20 ms on the largest site.
_TRACKS_A_STEP, _REFITS_A_STEP = 1000, 1
# Between steps of the backfill, of 50 sounds each. A quicker flood of lines makes the live ones queue.
_BACKFILL_GAP_S = 0.015


@dataclass(slots=True)
class Turn:
    """One core's time of speaking. Its tracks' numbers mean nothing to any other."""

    arbiter: Arbiter
    inherited: dict[int, tuple[Track, Epoch]]
    """The tracks of its opening that the feed has not yet been brought up to, oldest first."""
    withdrawn: list[Proposal] = field(default_factory=list)
    aged_s: float = -math.inf


class Checkpoint(msgspec.Struct, frozen=True):
    """What the feed does not say about a leader's progress. A later release may add fields."""

    done_report_id: int = 0
    """Every earlier report is on the feed, or is of no use, or is in `debts`."""
    debts: Debts = {}
    unreachable: list[int] = []
    unresolved: dict[str, tuple[float, float]] = {}
    """By region: the span of sound time that may hold events that are still only `delayed`."""
    plan: Plan | None = None
    last_change: int = 0
    """The reports that the arrays' changes up to this number have spoiled are done with, or in `debts`."""
    withdrawals: dict[str, int] = {}
    """`Withdrawals.progress`."""

    @classmethod
    def decode(cls, stored: bytes | None) -> "Checkpoint":
        """Read `Head.checkpoint`."""
        return msgspec.msgpack.decode(stored, type=cls) if stored else cls()


class Guidance(msgspec.Struct, frozen=True):
    """The fields of a `Checkpoint` that a standby needs, which are quick to read."""

    unreachable: list[int] = []
    plan: Plan | None = None


class Leader:
    """Gathers lines, region states and checkpoints into batches."""

    def __init__(
        self,
        roster: Roster,
        history: History,
        labels: Labels,
        executor: Executor,
        workers: Workers,
        published: Published,
        epoch: Epoch,
    ) -> None:
        """It owes whatever the last leader may not have finished."""
        head = history.head()
        self._roster = roster
        self._history = history
        self._checkpoint = Checkpoint.decode(head.checkpoint)
        self._published = published
        self._pen = Pen(head, roster, labels, self._published)
        self._pen.degraded = {state.region for state in head.regions if state.state == "degraded"}
        self.withdrawals = Withdrawals(
            history, published, self._pen, self._refit, self._checkpoint.withdrawals
        )
        arbiter = self._new_arbiter()
        self.backfill = Backfill(history, arbiter, labels, executor, workers, self._checkpoint.debts)
        self._epoch = epoch
        self._epoch_in_force = head.epoch
        self._regions = head.regions
        self._regions_changed = False
        self._checkpoint_s = -math.inf
        self._checkpoint_changed = False
        self._progress: deque[tuple[float, int]] = deque([(-math.inf, self._checkpoint.done_report_id)])
        self._unresolved = dict(self._checkpoint.unresolved)
        self._degraded_s: dict[str, float] = {}
        self._last_change = self._checkpoint.last_change
        self._aftermaths: deque[tuple[float, list[int], int]] = deque()
        """For each fault lately noticed: when it will have faded, its arrays, and the next report's id."""
        self._num_refits = 0
        self._now_s: float | None = None
        self._chores_s = self._backfilled_s = -math.inf
        self.owe_unfinished(range(len(roster.arrays)), head.next_report_id)
        self._owe_changed(epoch)

    def owe_unfinished(self, arrays: Iterable[int], next_report_id: int) -> None:
        """Owe the backfill all that these arrays have reported since the last that is surely done with."""
        self.backfill.owe(arrays, self._progress[0][1], next_report_id)

    def withdraw(self, withdrawals: Sequence[Withdrawn], next_report_id: int) -> None:
        """Take the present withdrawals, which every locator knows of before it reads the next report."""
        for each in self.withdrawals.take(withdrawals, next_report_id):
            arrays = [each.number] if each.column == "array" else range(len(self._roster.arrays))
            self.backfill.owe(arrays, each.first_id, next_report_id if each.number >= 0 else 0)

    def begin(self, epoch: Epoch, now_s: float | None) -> None:
        """Begin a step. Its lines are stamped `now_s`, or with their proposals' own times if it is None."""
        assert epoch.number >= self._epoch_in_force, "the core was not given the newest calibration"
        if epoch is not self._epoch and len(absorbed := epoch.absorbed_since(self._epoch)):
            # While the frames were apart, each may have published its own view of the sounds between them.
            stop_id = self._history.head().next_report_id
            self.backfill.owe(absorbed.tolist(), max(0, stop_id - _MERGE_LOOK_BACK_REPORTS), stop_id)
        if epoch is not self._epoch:
            self._owe_changed(epoch)
            self._owe_discredited(epoch)
        self._epoch, self._pen.epoch, self._now_s = epoch, epoch.number, now_s
        if now_s is not None:
            self._pen.advance(now_s)

    def _owe_changed(self, epoch: Epoch) -> None:
        """Until a step, a move or a turn was noticed, its array's reports were read wrongly."""
        changes = epoch.calibration.changes
        new = changes[changes["number"] > self._last_change]
        self._last_change = int(new["number"].max(initial=self._last_change))
        if len(new := new[(new["first_id"] != NO_ROW) & (new["what"] != Reason.REBOOTED)]):
            stop_id = self._history.head().next_report_id
            for array, first_id in new[["array", "first_id"]].tolist():
                self.backfill.owe([array], first_id, stop_id)

    def _owe_discredited(self, epoch: Epoch) -> None:
        """Until a wrong map or heading was noticed, sounds came out double, misplaced or not at all."""
        arrays = np.union1d(epoch.discredited_since(self._epoch), epoch.reoriented_since(self._epoch))
        if len(arrays):
            stop_id = self._history.head().next_report_id
            num_reports = _FAULT_LOOK_BACK_REPORTS * len(epoch.calibration.arrays)
            self.backfill.owe(arrays.tolist(), max(0, stop_id - num_reports), stop_id)
            self._aftermaths.append((self._chores_s + _AFTERMATH_S, arrays.tolist(), stop_id))

    def open_turn(self, opening: list[tuple[Track, Epoch]]) -> Turn:
        """Inherit the recent tracks of a core that begins to speak."""
        inherited = {track.proposal.track: (track, solved) for track, solved in opening}
        return Turn(self._new_arbiter(), inherited)

    def publish(self, turn: Turn, proposals: list[Proposal], solved: Epoch) -> None:
        """Write a turn's next proposals."""
        if turn.aged_s != self._chores_s:
            turn.aged_s = self._chores_s
            turn.arbiter.age()
        if turn.inherited:
            self._reconcile(turn, proposals)
        for proposal in proposals:
            if self._now_s is None:
                self._pen.advance(proposal.decided_s)
            self._follow(turn, proposal, solved)

    def do_chores(
        self,
        heard_s: float,
        spoken_s: float,
        states: list[RegionState],
        unreachable: list[int],
        next_report_id: int,
        plan: Plan,
    ) -> None:
        """Call about once a second. Every part's proposals have been published up to `spoken_s`."""
        epoch, self._chores_s = self._epoch, heard_s
        self._published.age()
        while self._aftermaths and self._aftermaths[0][0] <= heard_s:
            self.backfill.owe(*self._aftermaths.popleft()[1:], next_report_id)
        self.backfill.plan(heard_s, epoch)
        self._pen.degraded = {state.region for state in states if state.state == "degraded"}
        self._pen.outages = Outages(epoch, unreachable)
        if is_news(states, self._regions):
            self._regions, self._regions_changed = states, True
        self._retract_unresolved(heard_s)
        self._progress.append((heard_s, next_report_id))
        while self._progress[1][0] < min(heard_s, spoken_s) - OPEN_S:
            self._progress.popleft()
        if heard_s - self._checkpoint_s >= _CHECKPOINT_S or plan != self._checkpoint.plan:
            done_id, unresolved = self._progress[0][1], dict(self._unresolved)
            withdrawals = dict(self.withdrawals.progress)
            checkpoint = Checkpoint(
                done_id, self.backfill.debts, unreachable, unresolved, plan, self._last_change, withdrawals
            )
            self._checkpoint_changed = checkpoint != self._checkpoint
            self._checkpoint, self._checkpoint_s = checkpoint, heard_s

    def finish(self, now_s: float, heard_s: float, epoch: Epoch) -> Batch | None:
        """Take a step of the backfill, and return the batch if there is anything to commit."""
        pen = self._pen
        pen.advance(now_s)
        if abs(now_s - self._backfilled_s) >= _BACKFILL_GAP_S:
            self._backfilled_s = now_s
            self.backfill.work(heard_s, epoch)
            if self.withdrawals.work():
                self._checkpoint_s = -math.inf
        if not (
            pen.written
            or self._regions_changed
            or self._checkpoint_changed
            or pen.epoch != self._epoch_in_force
        ):
            return None
        regions = self._regions if self._regions_changed else None
        checkpoint = msgspec.msgpack.encode(self._checkpoint) if self._checkpoint_changed else None
        batch = Batch(pen.epoch, pen.now_s, pen.written, regions, checkpoint)
        pen.written, self._epoch_in_force = [], pen.epoch
        self._regions_changed = self._checkpoint_changed = False
        return batch

    def _new_arbiter(self) -> Arbiter:
        return ScreenedArbiter(self._published, self._pen, self._refit, self.withdrawals)

    def _reconcile(self, turn: Turn, proposals: list[Proposal]) -> None:
        """Bring the feed up to some more of the tracks that a core followed before its turn.

        The newest come first, and those that are about to change. A withdrawal waits until all are done,
        since another track may have taken its event over.
        """
        inherited, most_refits = turn.inherited, self._num_refits + _REFITS_A_STEP
        for number in [new.track for new in proposals]:
            if number in inherited:
                self._inherit(turn, *inherited.pop(number))
        for number in reversed(list(islice(reversed(inherited), _TRACKS_A_STEP))):
            self._inherit(turn, *inherited.pop(number))
            if self._num_refits >= most_refits:
                break
        while turn.withdrawn and not inherited:
            turn.arbiter.disown(turn.withdrawn.pop())

    def _inherit(self, turn: Turn, track: Track, solved: Epoch) -> None:
        if track.withdrawn:
            turn.withdrawn.append(track.proposal)
        else:
            self._follow(turn, track.proposal, solved)

    def _follow(self, turn: Turn, proposal: Proposal, solved: Epoch) -> None:
        if (
            solved is not self._epoch
            and proposal.report_ids
            and not self._epoch.keeps(solved, proposal.region)
        ):
            # A position in a frame that has since been replaced is worked out again in the new one.
            if (again := self._refit(proposal.report_ids)) is None:
                return
            proposal, solved = msgspec.structs.replace(again[0], track=proposal.track), again[1]
        if proposal.report_ids and proposal.fix is None:
            region = solved.region_names[proposal.region]
            since_s, until_s = self._unresolved.get(region, (proposal.time_s, proposal.time_s))
            self._unresolved[region] = (min(since_s, proposal.time_s), max(until_s, proposal.time_s))
        turn.arbiter.follow(proposal, solved)

    def _refit(self, report_ids: list[int]) -> tuple[Proposal, Epoch] | None:
        if not report_ids:
            return None
        self._num_refits += 1
        found = refit(report_ids, self._history, self._epoch)
        return (found, self._epoch) if found else None

    def _retract_unresolved(self, heard_s: float) -> None:
        """Retract, a stretch at a time, the `delayed` events that their backlog did not locate."""
        for region, (since_s, until_s) in list(self._unresolved.items()):
            if region in self._pen.degraded or region not in self._degraded_s:
                self._degraded_s[region] = heard_s
            elif heard_s - self._degraded_s[region] > _BACKLOG_WAIT_S and self.backfill.settled:
                for event in self._published.between(since_s, min(until_s, since_s + _RETRACT_STEP_S)):
                    if event.location.status == "delayed" and event.location.region == region:
                        self._pen.retract(event)
                self._unresolved[region] = (since_s + _RETRACT_STEP_S, until_s)
                if since_s + _RETRACT_STEP_S >= until_s:
                    del self._unresolved[region], self._degraded_s[region]
