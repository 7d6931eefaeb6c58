"""A leader's repair jobs: all that it does about the past, between live sounds.

`Repairs.__init__` lists them once, in the order in which they work. A job says when it is settled, what it
does with new lines and with a step's time, what it takes from a former owner, and what it leaves to the next.
"""

import math
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from soundfix.feed.history import Revision
from soundfix.model.arrays import Ints, Mask
from soundfix.model.report import Roster
from soundfix.site.backfill.backfill import Backfill
from soundfix.site.backfill.copies import Copies
from soundfix.site.backfill.corrections import Corrections
from soundfix.site.backfill.invalidations import Invalidations
from soundfix.site.backfill.misreadings import Misreadings
from soundfix.site.bursts.live import Bursts
from soundfix.site.dating.live_spans import LiveSpans
from soundfix.site.dating.narrowing import Narrowing
from soundfix.site.epochs.places import Places
from soundfix.site.feed.arbiter import Arbiter, Refit
from soundfix.site.feed.doubts import Later
from soundfix.site.feed.feed_writer import FeedWriter
from soundfix.site.feed.lone_pairs import LonePairs
from soundfix.site.feed.published import Published
from soundfix.site.feed.unplaced import Unplaced
from soundfix.site.feed.unsettled import Unsettled
from soundfix.site.feed.withdrawals import DONE, Withdrawals, Withdrawn
from soundfix.site.jobs import Jobs
from soundfix.site.parts.checkpoint import Checkpoint
from soundfix.site.parts.tracks import Tracks


class Legacy(NamedTuple):
    """Some arrays that a leader has gained, and their former owner's last checkpoint."""

    arrays: Ints
    checkpoint: Checkpoint
    epoch_in_force: int
    stop_id: int
    """The next report's."""
    withdrawn: Sequence[Withdrawn]


@dataclass(frozen=True, slots=True, kw_only=True)
class _Job:
    """A job has only the parts that it needs."""

    is_settled: Callable[[], bool] | None = None
    idle_until_s: Callable[[], float] | None = None
    note: Callable[[list[Revision]], None] | None = None
    work: Callable[[float], object] | None = None
    """It returns True if the next checkpoint should not wait."""
    inherit: Callable[[Legacy], None] | None = None
    progress: Callable[[], Mapping[str, object]] | None = None
    """Its fields of a checkpoint."""


class Repairs:
    """One leader's. Times are on the clock of `received_s`."""

    def __init__(
        self,
        roster: Roster,
        jobs: Jobs,
        writer: FeedWriter,
        published: Published,
        spans: LiveSpans,
        tracks: Tracks,
        arbiter: Arbiter,
        refit: Refit,
        owns: Callable[[Ints], Mask],
        progress: dict[str, int],
    ) -> None:
        """`progress` is that of the `Withdrawals`."""
        self._jobs, self._writer, self._published, self._tracks = jobs, writer, published, tracks
        history, corrections = jobs.history, Corrections(published, arbiter, refit, jobs, self.owe_reports)
        self.withdrawals = Withdrawals(history, writer, corrections, refit, progress)
        copies = Copies(writer, jobs, corrections)
        self._misreadings = Misreadings(history, writer, jobs, corrections, copies, refit)
        self.backfill = Backfill(jobs, arbiter, copies, writer.labels, self._misreadings, tracks.whole_from_s)
        self.invalidations = Invalidations(jobs, self.backfill, self._misreadings, owns)
        self.unsettled, self._lone_pairs = Unsettled(history, published, writer), LonePairs()
        self.unplaced = Unplaced(roster, writer, published, self.withdrawals, history)
        self._narrowing, storms = Narrowing(published, writer, spans), writer.doubts.storms
        self._all = [
            _Job(inherit=lambda legacy: self.backfill.inherit(legacy.checkpoint)),
            _Job(
                inherit=lambda legacy: self._misreadings.inherit(legacy.checkpoint.suspected),
                progress=lambda: {"suspected": self._misreadings.progress},
            ),
            _Job(
                is_settled=lambda: self.invalidations.settled,
                idle_until_s=lambda: self.invalidations.idle_until_s,
                work=self.invalidations.work,
                inherit=self._inherit_epochs,
                progress=lambda: self.invalidations.progress,
            ),
            _Job(
                is_settled=lambda: self.backfill.settled,
                idle_until_s=lambda: self.backfill.idle_until_s,
                work=self._sweep,
            ),
            _Job(
                is_settled=lambda: not self.unsettled.pending,
                idle_until_s=lambda: -math.inf if self.unsettled.pending else math.inf,
                note=self.unsettled.note,
                work=lambda _: self.unsettled.work(),
                inherit=lambda legacy: self.unsettled.inherit(legacy.checkpoint.settled_cursor),
                progress=lambda: {"settled_cursor": self.unsettled.settled_cursor},
            ),
            _Job(is_settled=lambda: not self._lone_pairs.pending, note=self._lone_pairs.note),
            _Job(is_settled=lambda: not writer.repeats.pending),
            _Job(
                inherit=lambda legacy: writer.lost_sounds.inherit(legacy.checkpoint.lost_sounds),
                progress=lambda: {"lost_sounds": writer.lost_sounds.open},
            ),
            _Job(
                inherit=lambda legacy: storms.inherit(legacy.checkpoint.peals),
                progress=lambda: {"peals": storms.going_on},
            ),
            _Job(
                is_settled=lambda: not self.unplaced.pending,
                idle_until_s=lambda: self.unplaced.idle_until_s,
                note=self.unplaced.note,
                work=lambda _: self.unplaced.work(),
                inherit=self._inherit_unsearched,
                progress=lambda: {"unsearched": self.unplaced.unsearched},
            ),
            _Job(is_settled=lambda: self._narrowing.settled, work=self._narrow),
            _Job(
                idle_until_s=lambda: -math.inf if self.withdrawals.busy else math.inf,
                work=lambda _: self.withdrawals.work(),
                inherit=self._inherit_withdrawals,
                progress=lambda: {"withdrawals": dict(self.withdrawals.progress)},
            ),
        ]
        self._works = [job.work for job in self._all if job.work]
        self._next_work = 0

    @property
    def settled(self) -> bool:
        """Whether time alone will bring no more lines of theirs."""
        return all(job.is_settled() for job in self._all if job.is_settled)

    @property
    def idle_until_s(self) -> float:
        """A time before which time alone will bring none."""
        return min(job.idle_until_s() for job in self._all if job.idle_until_s)

    def note(self, lines: list[Revision]) -> None:
        """Take newly committed lines, whoever wrote them."""
        for job in self._all:
            if job.note:
                job.note(lines)

    def work(self, now_s: float, has_time: Callable[[], bool]) -> bool:
        """Take one small step of each job, while there is time. The next call begins with those left out.

        Return whether the next checkpoint should not wait.
        """
        results = []
        for _ in self._works:
            results.append(self._works[self._next_work](now_s))
            self._next_work = (self._next_work + 1) % len(self._works)
            if not has_time():
                break
        return True in results

    def inherit(self, legacy: Legacy) -> None:
        """Go on from where a former owner had got to."""
        for job in self._all:
            if job.inherit:
                job.inherit(legacy)

    def written_in(self, checkpoint: Checkpoint) -> Checkpoint:
        """Return a checkpoint with how far each job has got."""
        fields = {name: value for job in self._all if job.progress for name, value in job.progress().items()}
        return self.backfill.written_in(replace(checkpoint, **fields))

    def note_unsent(self) -> None:
        """Take the draft's lines that are about to be sent."""
        unsent, view = slice(self._writer.transactor.num_sent, None), self._published
        self.unplaced.note_freed(view.draft[unsent], view.replaced[unsent], self.unsettled.has_lapsed)

    def tell_unplaced(self, bursts: Bursts, places: Places, has_time: Callable[[], bool]) -> None:
        """Write a line for each new shot that has none."""
        while self._misreadings.unlocated:
            bursts.backlog.put_back(self._misreadings.unlocated.pop())
        # Until missed epochs are read, an event that a wrong clock dated elsewhere may hold any old report.
        is_swept = self.backfill.settled and not self.invalidations.is_reading
        self.unplaced.tell(bursts, places, self._jobs.epoch, has_time, is_swept=is_swept)

    def owe_due(self, now_s: float, own_arrays: Callable[[], Ints], next_report_id: int) -> None:
        """Take on the work that time has made due. Call it about once a second."""
        self.invalidations.owe_faded(now_s, next_report_id)
        for ids in self.withdrawals.newly_spared(next_report_id):
            self.backfill.owe(own_arrays(), ids.start, ids.stop)
        self.owe_reports(self._lone_pairs.take(now_s))
        self.backfill.seek_copies(self._writer.repeats.take_copies(now_s))
        for later in self._writer.doubts.take_later(now_s, self._jobs.epoch):
            self._writer.transactor.transact(partial(self._doubt, later))

    def owe_reports(self, report_ids: list[int]) -> None:
        """Owe these reports a second look."""
        if report_ids:
            self.backfill.owe_reports(self._writer.labels.reports(report_ids))

    def owe_restored(self, cancelled: list[Withdrawn], own: Ints, stop_id: int) -> None:
        """Do the same for those of some arrays' reports that count again."""
        for each in cancelled:
            arrays = own[own == each.number] if each.column == "array" else own
            self.backfill.owe(arrays, each.first_id, stop_id if each.number >= 0 else 0)

    def _sweep(self, now_s: float) -> None:
        if not (self.invalidations.is_reading or len(self._tracks.waiting)):
            self.backfill.work(now_s)

    def _narrow(self, now_s: float) -> None:
        """A correction gives up on an event that is revised meanwhile."""
        if self._misreadings.settled and not self.backfill.busy:
            self._narrowing.work(now_s, self._jobs.epoch)

    def _doubt(self, later: Later) -> None:
        """A transaction may be made again, by which time another epoch may be in force."""
        self._writer.doubt(later, self._jobs.epoch)

    def _inherit_epochs(self, legacy: Legacy) -> None:
        last = legacy.checkpoint
        epoch = last.epoch or legacy.epoch_in_force
        self.invalidations.inherit(legacy.arrays, epoch, last.seams_epoch or epoch, last.last_change)

    def _inherit_unsearched(self, legacy: Legacy) -> None:
        last = legacy.checkpoint
        for first_id, stop_id in (*last.unsearched, (last.done_report_id, legacy.stop_id)):
            self.unplaced.owe(range(first_id, stop_id))

    def _inherit_withdrawals(self, legacy: Legacy) -> None:
        self.withdrawals.inherit(progress := legacy.checkpoint.withdrawals)
        cancelled = [each for each in legacy.withdrawn if each.cancelled and progress.get(each.name) != DONE]
        self.owe_restored(cancelled, legacy.arrays, legacy.stop_id)
