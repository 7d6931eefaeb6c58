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
from typing import NamedTuple

import msgspec

from soundfix.calibrate.workers import Workers
from soundfix.locate.proposal import Proposal, Sort
from soundfix.model.location import RegionState
from soundfix.model.report import Roster
from soundfix.site.backfill.backfill import Backfill
from soundfix.site.backfill.backfill_queue import BackfillQueue
from soundfix.site.backfill.copies import Copies
from soundfix.site.backfill.corrections import Corrections
from soundfix.site.backfill.invalidated import spoiled_since
from soundfix.site.backfill.misreadings import Misreadings
from soundfix.site.backfill.unread_reports import Doubt
from soundfix.site.dating.live_spans import LiveSpans
from soundfix.site.dating.narrowing import Narrowing
from soundfix.site.dating.outages import Outages
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.epochs.places import Places
from soundfix.site.feed.arbiter import Arbiter
from soundfix.site.feed.bursts import Bursts
from soundfix.site.feed.feed_writer import FeedWriter
from soundfix.site.feed.lone_pairs import LonePairs
from soundfix.site.feed.published import Published
from soundfix.site.feed.refit import read_reports, refit
from soundfix.site.feed.unplaced import Unplaced
from soundfix.site.feed.unsettled import Unsettled
from soundfix.site.feed.withdrawals import ScreenedArbiter, Withdrawals, Withdrawn
from soundfix.site.health.reachability import Verdicts
from soundfix.site.health.regions import is_news
from soundfix.site.jobs import Jobs
from soundfix.site.parts.parts import Plan
from soundfix.site.speaker import Track
from soundfix.site.storage.history import Batch, Head, History
from soundfix.site.storage.labels import Labels

_CHECKPOINT_S = 10.0
# A sound's reports are decided on within this long of the first, so older ones are done with.
OPEN_S = 5.0
_LEAP_S = 5.0  # between two rounds of chores; the service's clock may have been set
# Reports that were read wrongly pass for a surge of false ones. A locator asks too much until that has faded.
_AFTERMATH_S = 20.0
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


class _Aftermath(NamedTuple):
    """A fault lately noticed. What its arrays report from `first_id` until it has faded is owed too."""

    faded_s: float
    arrays: list[int]
    first_id: int
    epoch: int
    """The one before that which showed it. The checkpoint waits there, so a new leader sees the fault too."""


class Guidance(Verdicts, frozen=True):
    """The fields of a `Checkpoint` that a standby needs, which are quick to read."""

    plan: Plan | None = None
    lags_s: dict[int, float] = msgspec.field(default_factory=dict)
    """`LiveSpans.lags_s`."""
    unseen_s: dict[int, float] = msgspec.field(default_factory=dict)
    """`LiveSpans.unseen_s`."""
    good_ages: list[int] = msgspec.field(default_factory=list)
    """`LiveSpans.good_ages`."""
    raised_s: float = 0.0
    """`LiveSpans.raised_s`."""


class Checkpoint(Guidance, msgspec.Struct, frozen=True):
    """What the feed does not say about a leader's progress. A later release may add fields.

    It may be some seconds behind the feed, so it says how far it has got with reports, epochs and lines.
    Stored ones may have a field `unresolved`, whose name must not be used again.
    """

    done_report_id: int = 0
    """Every earlier report is on the feed, or is of no use, or is in `debts` or `doubts`."""
    debts: BackfillQueue = {}
    doubts: list[Doubt] = []
    suspects: BackfillQueue = {}
    """`Misreadings.suspects`."""
    epoch: int = 0
    """The reports that the epochs up to this one have shown to be spoiled are done with, or are owed."""
    last_change: int = 0
    """The same for the arrays' changes up to this number."""
    settled_cursor: int = 0
    """`Unsettled.settled_cursor`."""
    withdrawals: dict[str, int] = {}
    """`Withdrawals.progress`."""

    @classmethod
    def decode(cls, stored: bytes | None) -> "Checkpoint":
        """Read `Head.checkpoint`."""
        return msgspec.msgpack.decode(stored, type=cls) if stored else cls()


class Leader:
    """Gathers lines, region states and checkpoints into batches."""

    def __init__(
        self,
        roster: Roster,
        history: History,
        labels: Labels,
        spans: LiveSpans,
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
        self._published, self._spans = published, spans
        self._feed_writer = FeedWriter(head, roster, labels, spans, self._published)
        self._feed_writer.degraded = {state.region for state in head.regions if state.state == "degraded"}
        self._jobs, checkpoint = Jobs(history, executor, workers, epoch), self._checkpoint
        arbiter, feed_writer = self._new_arbiter(), self._feed_writer
        corrections = Corrections(published, arbiter, self._refit, self._jobs, self._owe_reports)
        self.withdrawals = Withdrawals(history, feed_writer, corrections, self._refit, checkpoint.withdrawals)
        copies = Copies(feed_writer, self._jobs, corrections)
        self._misreadings = Misreadings(
            history, feed_writer, self._jobs, corrections, copies, self._refit, checkpoint.suspects
        )
        self.backfill = Backfill(
            self._jobs, arbiter, copies, labels, self._misreadings, checkpoint.debts, checkpoint.doubts
        )
        self.narrowing = Narrowing(published, feed_writer, spans)
        self._lone_pairs = LonePairs()
        self._unsettled = Unsettled(history, published, feed_writer, checkpoint.settled_cursor)
        self._unplaced = Unplaced(roster, feed_writer, published, self.withdrawals)
        self._epoch = epoch
        self._epoch_in_force = head.epoch
        self._regions = head.regions
        self._regions_changed = False
        self._checkpoint_s = -math.inf
        self._checkpoint_changed = False
        self._progress: deque[tuple[float, int]] = deque([(-math.inf, self._checkpoint.done_report_id)])
        self._last_change = self._checkpoint.last_change
        self._aftermaths: deque[_Aftermath] = deque()
        self._num_refits = 0
        self._now_s: float | None = None
        self._chores_s = self._backfilled_s = -math.inf
        self.owe_unfinished(range(len(roster.arrays)), head.next_report_id)
        self._owe_missed_epochs(head)

    @property
    def settled(self) -> bool:
        """Whether time alone will bring no more lines, open tracks aside."""
        return (
            self.backfill.settled
            and self.narrowing.settled
            and not self._lone_pairs.pending
            and not self._unsettled.pending
        )

    @property
    def idle_until_s(self) -> float:
        """A time before which time alone will bring no line, open tracks aside."""
        if self._unsettled.pending or self.withdrawals.busy:
            return -math.inf
        return min(self.backfill.idle_until_s, self._aftermaths[0].faded_s if self._aftermaths else math.inf)

    def owe_unfinished(self, arrays: Iterable[int], next_report_id: int) -> None:
        """Owe the backfill all that these arrays have reported since the last that is surely done with."""
        self.backfill.owe(arrays, self._progress[0][1], next_report_id)

    def withdraw(self, withdrawals: Sequence[Withdrawn], next_report_id: int) -> None:
        """Take the present withdrawals, which every locator knows of before it reads the next report."""
        self._feed_writer.wide.clear()
        for each in self.withdrawals.take(withdrawals, next_report_id):
            arrays = [each.number] if each.column == "array" else range(len(self._roster.arrays))
            self.backfill.owe(arrays, each.first_id, next_report_id if each.number >= 0 else 0)

    def begin(self, epoch: Epoch, now_s: float | None) -> None:
        """Begin a step. Its lines are stamped `now_s`, or with their proposals' own times if it is None."""
        assert epoch.number >= self._epoch_in_force, "the core was not given the newest calibration"
        if epoch is not self._epoch:
            self._owe_since(self._epoch, epoch)
        self._epoch = self._jobs.epoch = epoch
        self._feed_writer.epoch, self._now_s = epoch.number, now_s
        if now_s is not None:
            self._feed_writer.advance(now_s)

    def _owe_missed_epochs(self, head: Head) -> None:
        """Owe what the last leader owed for the epochs after its checkpoint, and for any it never had."""
        earlier = None
        for stored in self._history.calibrations(self._checkpoint.epoch or head.epoch, self._epoch.number):
            later = Epoch(*stored)
            self._owe_since(earlier or later, later)
            earlier = later
        self._owe_since(earlier or self._epoch, self._epoch)

    def _owe_since(self, earlier: Epoch, epoch: Epoch) -> None:
        """Owe a second look to the reports that an epoch shows to have been read wrongly."""
        spoiled = spoiled_since(earlier, epoch, self._last_change, self._history)
        self._last_change = int(epoch.calibration.changes["number"].max(initial=0))
        for arrays, first_id, stop_id, misread_s, lingers in spoiled:
            self.backfill.owe(arrays, first_id, stop_id)
            if lingers:
                faded_s = self._feed_writer.now_s + _AFTERMATH_S
                self._aftermaths.append(_Aftermath(faded_s, arrays, stop_id, earlier.number))
            if misread_s is not None and first_id < stop_id:
                for array in arrays:
                    self._misreadings.suspect(array, first_id, stop_id - 1, misread_s)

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
                self._feed_writer.advance(proposal.decided_s)
            self._follow(turn, proposal, solved)

    def tell_unplaced(self, bursts: Bursts, places: Places, now_s: float) -> None:
        """Write a line for each new shot that has none. Call it about once a second."""
        self._feed_writer.advance(now_s)
        self._unplaced.tell(bursts, places, self._epoch)

    def do_chores(
        self,
        heard_s: float,
        spoken_s: float,
        states: list[RegionState],
        verdicts: Verdicts,
        next_report_id: int,
        plan: Plan,
    ) -> None:
        """Call about once a second. Every part's proposals have been published up to `spoken_s`."""
        while self._aftermaths and self._aftermaths[0].faded_s <= heard_s:
            faded = self._aftermaths.popleft()
            self.backfill.owe(faded.arrays, faded.first_id, next_report_id)
        for ids in self.withdrawals.newly_spared(next_report_id):
            self.backfill.owe(range(len(self._roster.arrays)), ids.start, ids.stop)
        self._owe_reports(self._lone_pairs.take(heard_s))
        self.backfill.plan(heard_s, leapt=self._now_s is not None and heard_s > self._chores_s + _LEAP_S)
        epoch, self._chores_s = self._epoch, heard_s
        self._published.age()
        self._feed_writer.degraded = {state.region for state in states if state.state == "degraded"}
        self._feed_writer.outages = Outages(epoch, verdicts.unreachable)
        if _conditions(states) != _conditions(self._regions):
            self._checkpoint_s = -math.inf
        if is_news(states, self._regions):
            self._regions, self._regions_changed = states, True
        self._unsettled.retract(heard_s, next_report_id, self.backfill.swept_id)
        self._progress.append((heard_s, next_report_id))
        while self._progress[1][0] < min(heard_s, spoken_s) - OPEN_S:
            self._progress.popleft()
        if heard_s - self._checkpoint_s >= _CHECKPOINT_S or plan != self._checkpoint.plan:
            checkpoint = Checkpoint(
                done_report_id=self._progress[0][1],
                debts=self.backfill.debts,
                doubts=self.backfill.doubts,
                suspects=self._misreadings.suspects,
                epoch=self._aftermaths[0].epoch if self._aftermaths else epoch.number,
                last_change=self._last_change,
                settled_cursor=self._unsettled.settled_cursor,
                withdrawals=dict(self.withdrawals.progress),
                plan=plan,
                lags_s=self._spans.lags_s,
                unseen_s=self._spans.unseen_s,
                good_ages=self._spans.good_ages,
                raised_s=self._spans.raised_s,
                **msgspec.structs.asdict(verdicts),
            )
            self._checkpoint_changed |= checkpoint != self._checkpoint
            self._checkpoint, self._checkpoint_s = checkpoint, heard_s

    def finish(self, now_s: float, heard_s: float) -> Batch | None:
        """Take a step of the backfill, and return the batch if there is anything to commit."""
        feed_writer = self._feed_writer
        feed_writer.advance(now_s)
        if abs(now_s - self._backfilled_s) >= _BACKFILL_GAP_S:
            self._backfilled_s = now_s
            self.backfill.work(heard_s)
            self._unsettled.work()
            # A correction gives up on an event that is revised meanwhile.
            if self._misreadings.settled and not self.backfill.busy:
                self.narrowing.work(heard_s, self._epoch)
            if self.withdrawals.work():
                self._checkpoint_s = -math.inf
        if not (
            feed_writer.written
            or self._regions_changed
            or self._checkpoint_changed
            or feed_writer.epoch != self._epoch_in_force
        ):
            return None
        regions = self._regions if self._regions_changed else None
        checkpoint = msgspec.msgpack.encode(self._checkpoint) if self._checkpoint_changed else None
        batch = Batch(feed_writer.epoch, feed_writer.now_s, feed_writer.written, regions, checkpoint)
        self._unsettled.note(feed_writer.written)
        self._lone_pairs.note(feed_writer.written)
        feed_writer.written, self._epoch_in_force = [], feed_writer.epoch
        self._regions_changed = self._checkpoint_changed = False
        return batch

    def _new_arbiter(self) -> Arbiter:
        return ScreenedArbiter(self._published, self._feed_writer, self._refit, self._screen)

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
            if (again := self._refit(proposal.report_ids, proposal.sort)) is None:
                return
            proposal, solved = msgspec.structs.replace(again[0], track=proposal.track), again[1]
        # A core that was paused or cut off may have taken that for an outage. Only the leader's word counts.
        is_pair = bool(proposal.report_ids) and proposal.fix is None
        is_stray = is_pair and solved.region_names[proposal.region] not in self._feed_writer.degraded
        if not is_stray or turn.arbiter.has_event(proposal):
            turn.arbiter.follow(proposal, solved)

    def _refit(self, report_ids: list[int], sort: Sort) -> tuple[Proposal, Epoch] | None:
        if not report_ids:
            return None
        self._num_refits += 1
        found = refit(report_ids, self._history, self._epoch, sort)
        return (found, self._epoch) if found else None

    def _screen(self, proposal: Proposal, solved: Epoch) -> tuple[Proposal, Epoch]:
        return self.withdrawals.screen(proposal, solved)

    def _owe_reports(self, report_ids: list[int]) -> None:
        if report_ids:
            self.backfill.owe_reports(read_reports(report_ids, self._history))


def _conditions(states: list[RegionState]) -> set[tuple[str, str]]:
    return {(state.region, state.state) for state in states}
