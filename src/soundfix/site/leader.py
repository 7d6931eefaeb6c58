"""One term of leading a part: everything that exists only while this core writes that part's lines.

Nothing here outlives the term. A leader begins with no arrays, and takes over first those of its part and
later any that a plan gives it, in one way: from the committed feed and their last checkpoint, which say what
has been published and which reports are still owed a look. A sound belongs to the owner of its first report.
"""

import math
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from itertools import chain, compress, islice

import msgspec
import numpy as np

from soundfix.feed.history import Batch
from soundfix.locate.proposal import Proposal, Sort
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.location import RegionState
from soundfix.model.numbering import UNNUMBERED
from soundfix.model.report import Roster
from soundfix.model.tables import joined
from soundfix.site.backfill.ranges import Why
from soundfix.site.bursts.live import Bursts
from soundfix.site.dating.live_spans import LiveSpans
from soundfix.site.dating.outages import Outages
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.epochs.places import Places
from soundfix.site.feed.arbiter import Arbiter
from soundfix.site.feed.feed_writer import FeedWriter
from soundfix.site.feed.published import Published
from soundfix.site.feed.refinements import Refinements, Solved
from soundfix.site.feed.refit import in_place_of, refit
from soundfix.site.feed.transactor import Deal
from soundfix.site.feed.withdrawals import ScreenedArbiter, Withdrawn
from soundfix.site.health.reachability import Verdicts
from soundfix.site.health.regions import is_news
from soundfix.site.jobs import Jobs
from soundfix.site.parts.checkpoint import Checkpoint, last_checkpoints
from soundfix.site.parts.ground import Ground
from soundfix.site.parts.tracks import Track, Tracks
from soundfix.site.repairs import Legacy, Repairs
from soundfix.site.storage.labels import Labels

_CHECKPOINT_S = 10.0
# A sound's reports are decided on within this long of the first, so older ones are done with.
OPEN_S = 5.0
_OF_NO_ARRAY = msgspec.msgpack.encode(Checkpoint(owns_from=UNNUMBERED))
_LEAP_S = 5.0  # between two rounds of chores; the service's clock may have been set
# A step takes on this many inherited tracks, or makes this many refits: either is 20 ms on the largest site.
_TRACKS_A_STEP, _REFITS_A_STEP = 250, 1
_FOLLOWED_A_STEP = 200  # Those that only stand for lines of the feed bring no news, and so come last.
# Seconds of sounds may wait while frames join. Past so many refits in a step, the backfill locates the rest.
_MOST_REFITS_A_STEP = 8
# Between steps of the backfill, of 50 sounds each. A quicker flood of lines makes the live ones queue.
_BACKFILL_GAP_S = 0.015
_REPAIRS_S = 0.05  # After so long at repairs in one step, no further job begins, since live sounds wait.
_MOVING_S = 30.0  # Ground that a plan lets another part read may become that part's within this.
_FORGETFUL_HZ = 0.1  # With more reports than this from each array, a new locator learns its crags in minutes.
_MOST_ECHOED = 500  # So many arrays' crags add 6 kB to a checkpoint, and spare a new core the worst echoes.
_MOST_BACKFILL_STEPS = 3  # Those that fall due while a verdict is awaited are made up for, but only so many.


class Leader:
    """Gathers lines, region states and checkpoints into batches."""

    def __init__(
        self,
        roster: Roster,
        ground: Ground,
        jobs: Jobs,
        labels: Labels,
        spans: LiveSpans,
        published: Published,
        tracks: Tracks,
    ) -> None:
        """Arrays go by the ground's local numbers."""
        history, head = jobs.history, jobs.history.head()
        self._roster, self._history, self._jobs, self._labels = roster, history, jobs, labels
        self._published, self._spans, self._tracks = published, spans, tracks
        self._ground = ground
        self._covered: Ground | None = None
        self._own = np.zeros(1, np.bool_)
        """By array: whether it has been taken over. The last entry stands for all further ones."""
        self._checkpoint = Checkpoint.decode(head.checkpoints.get(ground.part) or _OF_NO_ARRAY)
        self._plan_number = self._checkpoint.plan_number
        feed_writer = self._feed_writer = FeedWriter(head, roster, labels, spans, published)
        self._transactor, self.lost_sounds = feed_writer.transactor, feed_writer.lost_sounds
        feed_writer.note_regions(state for states in head.regions.values() for state in states)
        # Any progress is true of no arrays, and a new part must not read back for every old withdrawal.
        progress = Checkpoint.decode(head.checkpoints.get(ground.part) or head.checkpoints.get(0)).withdrawals
        self._live_arbiter, self._refinements = self._new_arbiter(), Refinements()
        view = feed_writer, published, spans, tracks
        self.repairs = Repairs(roster, jobs, *view, self._new_arbiter(), self._refit, self._owns, progress)
        self.backfill, self.withdrawals = self.repairs.backfill, self.repairs.withdrawals
        self._withdrawn: Sequence[Withdrawn] = ()
        self._inherited: dict[int, Track] = {}
        """The tracks of gained arrays that the feed has not yet been brought up to, oldest first."""
        self._disowned: list[Proposal] = []
        self._noted: list[tuple[Table, float]] = []
        self._epoch = jobs.epoch
        self._epoch_in_force = head.epoch
        self._regions = head.regions.get(ground.part, [])
        self._regions_changed = False
        self._sent_regions: list[RegionState] | None = None
        self._checkpoint_s = -math.inf
        self._checkpoint_changed = self._checkpoint_was_sent = self._is_handing_over = False
        self._progress: deque[tuple[float, int]] = deque()
        self._num_refits = self._num_backfill_steps = 0
        """The refits are those of this step."""
        self._now_s: float | None = None
        self._chores_s = self._backfilled_s = self._moving_until_s = -math.inf

    @property
    def settled(self) -> bool:
        """Whether time alone will bring no more lines, open tracks aside."""
        return self._transactor.is_idle and self.repairs.settled and not self._refinements.pending

    @property
    def idle_until_s(self) -> float:
        """A time before which time alone will bring no line, open tracks aside."""
        is_idle = self._transactor.is_idle and not self._refinements.pending
        return self.repairs.idle_until_s if is_idle else -math.inf

    def withdraw(self, withdrawals: Sequence[Withdrawn], next_report_id: int) -> None:
        """Take the present withdrawals, which every locator knows of before it reads the next report."""
        if withdrawals != self._withdrawn:
            self._feed_writer.wide.clear()
        self._withdrawn = withdrawals
        cancelled = self.withdrawals.take(withdrawals, next_report_id)
        self.repairs.owe_restored(cancelled, self._own_arrays(), next_report_id)

    def enter(self, epoch: Epoch) -> None:
        """Go on with a new calibration."""
        self._take_noted()
        earlier, self._epoch, self._jobs.epoch = self._epoch, epoch, epoch
        self.repairs.invalidations.enter(earlier, self._feed_writer.now_s)

    def begin(self, now_s: float | None) -> None:
        """Begin a step. Its lines are stamped `now_s`, or with their proposals' own times if it is None."""
        self._feed_writer.epoch, self._now_s, self._num_refits = self._epoch.number, now_s, 0
        self._feed_writer.advance(self._history.head().published_s if now_s is None else now_s)
        if taken := self._transactor.follow():
            self.repairs.note(taken.lines)
            if taken.verdict and not all(taken.verdict.cursors):
                self._checkpoint_changed |= self._checkpoint_was_sent
            # A neighbour may have read too few of an event's reports to locate it again.
            for line in filter(self._labels.is_home, taken.ended):
                self.repairs.owe_reports(self._published.followed.report_ids(line))
        self._transactor.resume(self._epoch.number)

    def cover(
        self,
        ground: Ground,
        covered: Ground,
        next_report_id: int,
        believe: Callable[[Ints, Checkpoint], None],
    ) -> None:
        """Own a ground's arrays, as far as they lie in that which the epoch has `covered`, and no others.

        `believe` is given each group of gained arrays, with its last checkpoint.
        """
        if ground is self._ground and covered is self._covered:
            return
        self._take_noted()
        arrays, invalidations = np.arange(len(self._roster.arrays) + 1), self.repairs.invalidations
        own, was_own = ground.owns(arrays) & covered.reads(arrays), self._owns(arrays)
        if (own != was_own).any() and (due := self._refinements.flush()):
            self._publish(due)
        self.backfill.release(np.flatnonzero(was_own & ~own | ~ground.reads(arrays)))
        if not ground.continues(self._ground):
            self._moving_until_s = self._chores_s + _MOVING_S
        if not (self._covered and covered.continues(self._covered) and ground.continues(self._ground)):
            self._checkpoint_s = -math.inf
        newly_read = covered.reads(arrays) & ~(self._covered or covered).reads(arrays)
        self._ground, self._covered, self._own, invalidations.share = ground, covered, own, ground.share
        invalidations.widen(own & was_own, newly_read, next_report_id)
        self._progress = self._progress or deque([(-math.inf, next_report_id)])
        if ground.continues(covered) or np.array_equal(own, ground.owns(arrays)):
            self._plan_number = ground.assignment.plan
        gained, head = own & ~was_own, self._history.head()
        self._feed_writer.doubts.has_gap |= bool((own != was_own).any())
        for some, checkpoint in last_checkpoints(head.checkpoints, ground, np.flatnonzero(gained[:-1])):
            self.backfill.owe(
                some, checkpoint.done_report_id if checkpoint else 0, next_report_id, Why.MISSED
            )
            if checkpoint:
                believe(some, checkpoint)
                self.repairs.inherit(Legacy(some, checkpoint, head.epoch, next_report_id, self._withdrawn))
                newly_read = covered.reads(arrays) & checkpoint.were_unread(arrays)
                invalidations.widen(np.isin(arrays, some), newly_read, next_report_id)
        self.withdraw(self._withdrawn, next_report_id)
        tracks = list((self._tracks.recent if (own != was_own).any() else self._inherited).values())
        proposals = [track.proposal for track in tracks]
        waiting = np.array([each.track in self._inherited for each in proposals], np.bool_)
        firsts = self._labels.reports([each.report_ids[0] for each in proposals])["array"]
        chosen = self._are_own(proposals, firsts)
        # The locator will withdraw the tracks on lost ground, whose reports it can no longer read.
        lost = list(compress(proposals, (~self._owns(firsts)).tolist()))
        self._transactor.transact(partial(self._live_arbiter.release, lost))
        chosen &= waiting | gained.take(firsts, mode="clip")
        self._inherited = {track.proposal.track: track for track in compress(tracks, chosen.tolist())}

    def publish(self, proposals: list[Proposal], *, is_heavy: bool = False) -> None:
        """Write those of the live locator's next proposals that are this part's to make."""
        if is_heavy and self._now_s is not None:
            self._publish(self._refinements.sift(proposals, self._epoch, self._now_s))
        else:
            self._publish([*self._refinements.flush(), *((each, self._epoch) for each in proposals)])

    def _publish(self, due: list[Solved]) -> None:
        # The arbiter passes over the withdrawal of a track that it has not heard of.
        if sounds := [proposal for proposal, _ in due if proposal.report_ids]:
            firsts = self._labels.reports([each.report_ids[0] for each in sounds])["array"]
            chosen = iter(self._are_own(sounds, firsts).tolist())
            due = [each for each in due if not each[0].report_ids or next(chosen)]
        if self._inherited or self._disowned:
            self._reconcile([proposal for proposal, _ in due])
        if self._ground.still_read is not None:
            self._labels.expect([proposal.report_ids for proposal, _ in due])
        follow = self._follow if self._now_s is not None else self._follow_when_decided
        self._transactor.transact_each([(follow, each, each[0].track) for each in due])
        if due and self._now_s is None:
            self._feed_writer.advance(due[-1][0].decided_s)

    def note(self, reports: Table, read_s: float) -> None:
        """Take new reports, which the live locator has read at this time or on receipt."""
        if len(reports):
            self._noted.append((reports, read_s))

    def _take_noted(self) -> None:
        """Hand on its own arrays' reports of many steps. Call it before the epoch or the ground changes."""
        if not self._noted:
            return
        (tables, times_s), self._noted = zip(*self._noted, strict=True), []
        reports, read_s = joined(*tables), np.repeat(times_s, list(map(len, tables)))
        if (is_own := self._ground.owns(reports["array"])).any():
            self.backfill.note(reports := reports.compress(is_own), self._epoch, read_s[is_own])
            self._feed_writer.doubts.storms.hear(reports)

    def skip(self, next_report_id: int) -> None:
        """Say that the live locator has skipped some reports. Its open tracks go to the backfill."""
        self.backfill.owe(self._own_arrays(), self._progress[0][1], next_report_id, Why.MISSED)
        self._refinements.flush()
        self._transactor.transact_each(())  # Work that has waited is the present arbiter's.
        # It will take the gap for silence and withdraw those tracks, whose events must stand.
        self._live_arbiter, self._feed_writer.doubts.has_gap = self._new_arbiter(), True

    def hand_over(self) -> None:
        """Have the next chores make a checkpoint that leaves the open tracks to the next owners' locators."""
        self._checkpoint_s, self._is_handing_over = -math.inf, True

    def tell_unplaced(self, bursts: Bursts, places: Places, now_s: float, timer: Callable[[], float]) -> None:
        """Write a line for each new shot that has none. Call it about once a second."""
        self._feed_writer.advance(now_s)
        until_s = timer() + _REPAIRS_S
        self.repairs.tell_unplaced(bursts, places, lambda: timer() < until_s)

    def do_chores(
        self,
        heard_s: float,
        states: list[RegionState],
        in_force: list[RegionState],
        verdicts: Verdicts,
        next_report_id: int,
    ) -> None:
        """Call about once a second, with the `states` to publish and those `in_force` on all the ground."""
        self._take_noted()
        self.repairs.owe_due(heard_s, self._own_arrays, next_report_id)
        self.backfill.plan(
            heard_s,
            next_report_id,
            self._ground.share,
            leapt=self._now_s is not None and heard_s > self._chores_s + _LEAP_S,
        )
        epoch, self._chores_s = self._epoch, heard_s
        self._published.age(heard_s)
        self._live_arbiter.age()
        self._feed_writer.note_regions(in_force)
        self._feed_writer.outages = Outages(epoch, verdicts.unreachable)
        has_lost = self.lost_sounds.open != self._checkpoint.lost_sounds
        has_thundered = self._feed_writer.doubts.storms.going_on != self._checkpoint.peals
        if has_lost or has_thundered or _conditions(states) != _conditions(self._regions):
            self._checkpoint_s = -math.inf
        if is_news(states, self._regions):
            self._regions, self._regions_changed = states, True
        self.repairs.unsettled.retract(heard_s, next_report_id, self.backfill.swept_id)
        self._progress.append((heard_s, self._tracks.reached_id(next_report_id)))
        while self._progress[1][0] < heard_s - OPEN_S:
            self._progress.popleft()
        if heard_s - self._checkpoint_s >= _CHECKPOINT_S:
            done_id = next_report_id if self._is_handing_over else self._progress[0][1]
            checkpoint, self._is_handing_over = self._next_checkpoint(verdicts, done_id), False
            self._checkpoint_changed |= checkpoint != self._checkpoint
            self._checkpoint, self._checkpoint_s = checkpoint, heard_s

    def finish(self, now_s: float, heard_s: float, timer: Callable[[], float]) -> Batch | None:
        """Do repairs for a moment by the `timer`, and return the batch if there is anything to commit."""
        self._feed_writer.advance(now_s)
        if abs(now_s - self._backfilled_s) >= _BACKFILL_GAP_S:
            self._backfilled_s = now_s
            self._num_backfill_steps = min(self._num_backfill_steps + 1, _MOST_BACKFILL_STEPS)
        if not self._transactor.is_open:
            return None
        until_s = timer() + _REPAIRS_S
        while self._num_backfill_steps and timer() < until_s:
            self._num_backfill_steps -= 1
            if self.repairs.work(heard_s, lambda: timer() < until_s):
                self._checkpoint_s = -math.inf
        return self.close()

    def close(self) -> Batch | None:
        """End a step, and return the batch if there is anything to commit."""
        if not self._transactor.is_open:
            return None
        self._transactor.close(batch := self._next_batch())
        return batch

    def _next_batch(self) -> Batch | None:
        epoch = self._epoch.number
        is_new_epoch = epoch > max(self._epoch_in_force, self._published.epoch)
        is_pipelined, has_lines = (
            self._transactor.num_sent > 0,
            self._transactor.num_sent < len(self._published.draft),
        )
        has_checkpoint = self._checkpoint_changed and not is_pipelined
        if not (has_lines or self._regions_changed or has_checkpoint or is_new_epoch):
            return None
        self.repairs.note_unsent()
        (lines, transactions), regions = (
            self._feed_writer.finish(),
            self._regions if self._regions_changed else None,
        )
        checkpoint = msgspec.msgpack.encode(self._checkpoint) if has_checkpoint else None
        rest = self._ground.part, self._checkpoint.plan_number, transactions, self._sent_regions, is_pipelined
        self._sent_regions = self._sent_regions if regions is None else regions
        self._epoch_in_force, self._regions_changed = epoch, False
        if not is_pipelined:
            self._checkpoint_was_sent, self._checkpoint_changed = has_checkpoint, False
        return Batch(epoch, self._feed_writer.now_s, lines, regions, checkpoint, *rest)

    def _owns(self, arrays: Ints) -> Mask:
        return self._own.take(arrays, mode="clip")

    def _own_arrays(self) -> Ints:
        return np.flatnonzero(self._owns(np.arange(len(self._roster.arrays))))

    def _are_own(self, proposals: list[Proposal], firsts: Ints) -> Mask:
        """Return which are its own and have been heard whole, given the array of each one's first report."""
        return self._owns(firsts) & (self._tracks.whole_from_s(firsts) <= [each.time_s for each in proposals])

    def _next_checkpoint(self, verdicts: Verdicts, done_id: int) -> Checkpoint:
        checkpoint = Checkpoint(
            done_report_id=done_id,
            lags_s=self._spans.lags_s,
            unseen_s=self._spans.unseen_s,
            good_ages=self._spans.good_ages,
            raised_s=self._spans.raised_s,
            **msgspec.structs.asdict(verdicts),
        ).naming(self._own, self._ground, self._plan_number, self._covered or self._ground)
        checkpoint = self.repairs.written_in(checkpoint)
        # The cores of a site's only part stay where they are, and each learns for itself.
        if len(stored := self._history.head().checkpoints) > 1 or len(self._ground.assignment.compared):
            habits = self._tracks.locator.site_habits()
            checkpoint = checkpoint.with_habits(habits, *self._tracks.locator.crags(self._worth_telling()))
        return checkpoint.succeeding(self._checkpoint, stored, self._ground.num_site_arrays)

    def _worth_telling(self) -> Ints:
        """Return the arrays whose crags are stored: all if quiet, or else a few and any that may leave."""
        (since_s, since_id), (now_s, next_id), ground = self._progress[0], self._progress[-1], self._ground
        most = _FORGETFUL_HZ * (now_s - since_s) * len(self._roster.arrays)
        if (next_id - since_id) * ground.share < most < math.inf:
            return self._own_arrays()
        leaving = ground.local(ground.assignment.compared[: None if now_s < self._moving_until_s else 0])
        return np.union1d(leaving, self._tracks.locator.most_echoed(self._own_arrays(), _MOST_ECHOED))

    def _new_arbiter(self) -> Arbiter:
        return ScreenedArbiter(self._published, self._feed_writer, self._refit, self._screen)

    def _reconcile(self, proposals: list[Proposal]) -> None:
        """Bring the feed up to some more of the tracks that this core followed before it owned them.

        The newest come first, and those that are about to change. A withdrawal waits until all are done,
        since another track may have taken its event over.
        """
        self._transactor.transact_each(())  # The refits of work that has waited do not count.
        self._transactor.transact_each(chain.from_iterable(map(self._inherit, self._to_inherit(proposals))))
        while self._disowned and not self._inherited:
            self._transactor.transact(partial(self._live_arbiter.disown, self._disowned.pop()))

    def _to_inherit(self, proposals: list[Proposal]) -> Iterator[Track]:
        inherited, most_refits = self._inherited, self._num_refits + _REFITS_A_STEP
        for number in chain.from_iterable((new.track, new.merged_into) for new in proposals):
            if number in inherited:
                yield inherited.pop(number)
        newest = list(islice(reversed(inherited), _TRACKS_A_STEP * self._transactor.is_open))
        news = [number for number in newest if inherited[number].decided_s > self._tracks.followed_s]
        for number in reversed(news or newest[: 0 if len(self._tracks.waiting) else _FOLLOWED_A_STEP]):
            yield inherited.pop(number)
            if self._num_refits >= most_refits:
                break

    def _inherit(self, track: Track) -> Iterator[Deal]:
        if track.decided_s <= self._tracks.followed_s:
            if not track.withdrawn:
                yield self._live_arbiter.attach, (track.proposal,), None
        elif track.withdrawn:
            self._disowned.append(track.proposal)
        else:
            yield self._follow, (track.proposal, track.solved), track.proposal.track

    def _follow_when_decided(self, proposal: Proposal, solved: Epoch) -> None:
        self._feed_writer.advance(proposal.decided_s)
        self._follow(proposal, solved)

    def _follow(self, proposal: Proposal, solved: Epoch) -> None:
        if (
            solved is not self._epoch
            and proposal.report_ids
            and not self._epoch.keeps(solved, proposal.region)
        ):
            # A position in a frame that has since been replaced is worked out again in the new one.
            has_time = self._now_s is None or self._num_refits < _MOST_REFITS_A_STEP
            if not (has_time and (again := self._refit(proposal.report_ids, proposal.sort))):
                self.repairs.owe_reports(proposal.report_ids)
                return
            proposal, solved = in_place_of(proposal, again)
        # A core that was paused or cut off may have taken that for an outage. Only the leader's word counts.
        is_pair = bool(proposal.report_ids) and proposal.fix is None
        is_stray = is_pair and solved.region_names[proposal.region] not in self._feed_writer.degraded
        if not is_stray or self._live_arbiter.has_event(proposal):
            self._live_arbiter.follow(proposal, solved)

    def _refit(self, report_ids: list[int], sort: Sort) -> tuple[Proposal, Epoch] | None:
        if not report_ids:
            return None
        self._num_refits += 1
        found = refit(report_ids, self._history, self._epoch, sort)
        return (found, self._epoch) if found else None

    def _screen(self, proposal: Proposal, solved: Epoch) -> tuple[Proposal, Epoch]:
        if (read := self._ground.still_read) is not None:
            arrays = self._labels.local_arrays(proposal.report_ids)
            if not read.issuperset(arrays):
                # The core no longer learns of the events that hold the other reports.
                kept = list(compress(proposal.report_ids, map(read.__contains__, arrays)))
                if again := self._refit(kept, proposal.sort):
                    proposal, solved = in_place_of(proposal, again)
                else:
                    proposal = msgspec.structs.replace(proposal, report_ids=[], fix=None)
        return self.withdrawals.screen(proposal, solved)


def _conditions(states: list[RegionState]) -> set[tuple[str, str]]:
    return {(state.region, state.state) for state in states}
