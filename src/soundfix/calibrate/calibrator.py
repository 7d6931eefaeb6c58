"""Turns a stream of reports into calibrations. No I/O and no clock: the same calls give the same results.

Each round goes once through the same loop:

1. Listen: locate the new sounds, and follow the clocks and the air by them.
2. Register: link unplaced arrays into frames, or place and time them one by one.
3. Adjust: solve the frames that have enough new evidence.
4. Merge: join frames that have come to share sounds.
5. Filter: take out whatever fresh sounds do not bear out, and publish the rest.
"""

import math
from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace

import numpy as np

from soundfix.calibrate.clocks.receipts.boot_habits import BootHabits
from soundfix.calibrate.clocks.receipts.coarse import CoarseTimes
from soundfix.calibrate.clocks.receipts.unpadded import UnpaddedTimes
from soundfix.calibrate.clocks.site_time.timekeeper import Timekeeper
from soundfix.calibrate.epochs.publish import Publisher, without_draft
from soundfix.calibrate.link import MAX_SPAN_S
from soundfix.calibrate.mapping.initializer import Initializer
from soundfix.calibrate.mapping.reassociate import Reassociator, unsettled_frames
from soundfix.calibrate.mapping.refine import Refiner, Step
from soundfix.calibrate.mapping.solve_scheduler import SolveScheduler
from soundfix.calibrate.mapping.tied_start import Known
from soundfix.calibrate.merge.merge import Merger
from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.repair.registrar import Registrar
from soundfix.calibrate.repair.repairer import Repairer
from soundfix.calibrate.stage_options import STAGES, StageOptions
from soundfix.calibrate.state.aliases import Aliases
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.sampling import is_large
from soundfix.calibrate.state.sound_reservoir import SoundReservoir
from soundfix.calibrate.state.working_map import WorkingMap, site_time_s
from soundfix.calibrate.tracking.ages import Ages
from soundfix.calibrate.tracking.tracker import Tracker
from soundfix.calibrate.validate.checker import Checker
from soundfix.calibrate.validate.confirmation import Confirmation
from soundfix.calibrate.validate.reboots import Reboots
from soundfix.calibrate.workers import InProcess, Workers
from soundfix.model.arrays import Floats, Table
from soundfix.model.calibration import MIRROR, Calibration, Refusal
from soundfix.model.report import Roster
from soundfix.model.tables import joined
from soundfix.model.tie import Tie

__all__ = ["Calibrator", "CalibratorOptions", "Round"]

_MOST_HEARD_AGAIN = 50_000  # So many reports take a few seconds, and are a minute of Fernmoor's peak.
_ROUND_OVERHEAD_ARRAYS = 1000  # an empty round costs as much as so many arrays add
_MEMORY_REPORTS_PER_ARRAY = 20


@dataclass(frozen=True, slots=True)
class Round:
    """What one run produced."""

    calibration: Calibration | None
    """None when nothing worth a new epoch changed."""
    delay_s: float
    """When a replay lets it take effect: no sooner than an ordinary machine would have finished."""
    pause_s: float
    """How long to wait, after that, before the next run."""
    steps: tuple[Step, ...] = ()
    """Of a cold start: each step's name, the arrays that it placed and their positions (n, 3)."""
    unfit: tuple[tuple[str, Refusal], ...] = ()
    """The arrays whose firmware keeps them out of use, each with the cause. See `describe_unfit`."""
    refusals: Mapping[Refusal, int] = field(default_factory=dict)
    """By cause: how many arrays were declined when they were last sought, timed or offered for publishing."""


class Calibrator:
    """One site's calibration, kept up to date. The roster may grow between calls."""

    MEMORY_S = 600.0

    @classmethod
    def memory_s(cls, previous: Calibration, now_s: float) -> float:
        """After a restart, give it the ties and the reports of this long before its first run.

        A quiet site takes hours to hear enough for a map, so a cold start gets all that linking can use.
        """
        present = previous.placements[previous.placements["until_s"] == math.inf]
        frames = set(previous.regions["frame"][present["region"]].tolist())
        begun_s = min((previous.frames[frame].founded_s for frame in frames), default=now_s)
        return MAX_SPAN_S if now_s - begun_s < MAX_SPAN_S else cls.MEMORY_S

    @staticmethod
    def memory_reports(previous: Calibration) -> int:
        """Give it at least so many, however old. A quiet site's last few tell its steps and its time."""
        return _MEMORY_REPORTS_PER_ARRAY * len(previous.arrays)

    def __init__(
        self,
        roster: Roster,
        previous: Calibration,
        options: CalibratorOptions,
        workers: Workers | None = None,
        stages: StageOptions = STAGES,
    ) -> None:
        working_map, evidence, workers = (
            WorkingMap.resume(without_draft(previous)),
            SoundReservoir(),
            workers or InProcess(),
        )
        intake = self._intake = Intake(working_map)
        self._evidence, self._workers = evidence, workers
        self._working_map, self._coarse, self._unpadded = working_map, CoarseTimes(), UnpaddedTimes()
        self._ages, self._boot_habits = Ages(working_map), BootHabits(working_map.arrays["boot"])
        self._roster, self._aliases, self._tied = roster, Aliases(working_map), set[str]()
        self._tied_arrays, self._num_named = np.zeros(0, np.int64), 0
        """The numbers of those names, and how many names the roster had when they were looked up."""
        self._tracker = Tracker(working_map, intake, evidence, workers)
        self._refiner = Refiner(
            working_map, evidence, workers, options.humidity_percent, options.shares_cores
        )
        self._solve_scheduler = SolveScheduler(working_map, stages.solves)
        self._timekeeper, self._rounds = Timekeeper(working_map, intake, evidence), stages.rounds
        self._checker = Checker(working_map, intake, evidence, self._solve_scheduler)
        self._reboots = Reboots(working_map, intake)
        self._confirmation = Confirmation(working_map)
        self._reassociator = Reassociator(
            working_map, intake, evidence, self._refiner, workers, self._checker.note_pass
        )
        self._initializer = Initializer(working_map, intake, options, workers)
        self._merger = Merger(working_map, intake, evidence)
        self._repairer = Repairer(working_map, intake, evidence, stages.repair)
        self._registrar = Registrar(working_map, intake, evidence, stages.registration)
        self._publisher = Publisher(working_map, intake, roster, previous, options)
        self._listen_s = self._due_s = -math.inf
        self._is_left_handed = options.left_handed
        self._previous: Calibration | None = without_draft(previous)

    def observe(self, reports: Table) -> Table:
        """Take `REPORT` rows, without repeats and in order of id. Return them as far as they can be used.

        Those of an array that it has never been given may be older than the last that it has taken.
        """
        if len(index := self._roster.arrays.index) != self._num_named:
            self._tied_arrays = np.array([index[name] for name in self._tied if name in index], np.int64)
            self._num_named = len(index)
        reports, num_past = (
            self._aliases.sift(reports, self._tied_arrays),
            int(np.sum(reports["id"] <= self._intake.last_id)),
        )
        news = self._ages.deducted(reports[num_past:])
        reports = joined(reports[:num_past], news) if num_past else news
        reports = self._boot_habits.steadied(reports, self._working_map.radio.tolerance_s)
        self._reboots.silences.observe(reports)
        self._unpadded.observe(reports)
        self._intake.observe(reports := self._coarse.muted(reports, self._working_map.arrays))
        return reports

    def set_ties(self, ties: Sequence[Tie]) -> None:
        """Replace the ties."""
        self._publisher.set_ties(ties)
        self._tied, self._num_named = {tie.array for tie in ties}, -1
        self._due_s = -math.inf

    def set_known(self, known: Known) -> None:
        """Say what a map may start from. It is used only as far as sounds bear it out."""
        self._publisher.keep_origin(known.origin)
        if self._is_left_handed:
            places = known.places.copy()
            places["position_m"] *= MIRROR
            places["frame_from_array"] *= MIRROR[:, None]
            known = known._replace(places=places)
        self._initializer.tied_start.known, self._registrar.known_places = known, known.places

    def start_again(self, first_id: int) -> bool:
        """Drop the map, and make the next from the reports from this id on. It cannot while a solve runs."""
        if self._refiner.busy:
            return False
        working_map = self._working_map
        working_map.drop(np.ones(len(working_map.placements), bool), -math.inf)
        working_map.begin_again(np.arange(len(working_map.arrays)), first_id, self._intake.since(first_id))
        working_map.examine_soon(slice(None))
        self._evidence.prune(working_map)
        self._evidence.landmarks = self._evidence.landmarks[:0]
        self._initializer.tied_start.forget()
        self._reshaped()
        self._listen_s = self._due_s = -math.inf
        return True

    def note_uptime(self, now_s: float, uptime_s: float) -> None:
        """Take the service's time, and the same moment by a clock that nothing sets or slews."""
        self._working_map.radio.shared_lags.note_uptime(now_s, uptime_s)

    @property
    def heard_s(self) -> Floats:
        """By array: the site time of the last sound that bore its placement out."""
        return self._working_map.gaps.heard_s

    @property
    def sounds_s(self) -> Floats:
        """The site times of the sounds that it remembers."""
        return np.asarray(self._evidence.all_landmarks()["time_s"])

    @property
    def _is_starting(self) -> bool:
        """Whether its first map waits only for the reports that a vote on headings needs."""
        return self._initializer.tied_start.is_gathering and not self._working_map.frames()

    @property
    def _gives_way(self) -> bool:
        """Whether it only keeps its map right for now, and neither grows nor sharpens it."""
        return self._workers.must_give_way() and bool(self._working_map.placements["shown"].any())

    @property
    def is_building(self) -> bool:
        """Whether it has a frame, or may soon get one from a vote on headings."""
        return self._initializer.tied_start.is_gathering or bool(self._working_map.frames())

    def rename_frames(self) -> None:
        """Publish every frame under a new name, since another map has been in force since its last."""
        for frame, frame_state in enumerate(self._working_map.frame_states):
            if frame_state.published:
                self._working_map.note_published(frame, replace(frame_state.published, name=""))
        self._publisher.forget_draft()
        self._publisher.geometry_changed()

    def run(self, now_s: float) -> Round:
        """Do whatever work is due at this time on the service's clock."""
        effort, steps = Effort(len(self._working_map.arrays)), list[Step]()
        effort.spend(Task.ROUND_ARRAY, len(self._working_map.arrays) + _ROUND_OVERHEAD_ARRAYS)
        if self._previous is not None and len(self._intake.reports):
            self._skip_followed_past(self._previous, now_s)
            self._previous = None
        if self._repairer.find_steps(effort):
            self._listen_s = self._due_s = now_s
        elif now_s < self._due_s:
            return Round(None, effort.spent_s, min(self._due_s - now_s, self._rounds.eager_pause_s))
        had_passes = bool(self._reassociator.due) or self._refiner.busy
        # The last few seconds are heard twice, so rounds that only go on with a search do not listen.
        if (
            now_s >= self._listen_s
            or self._repairer.awaits_clocks
            or self._reassociator.due
            or self._is_starting
        ):
            self._listen(now_s, effort)
            steps += self._register_frames(now_s, effort)
            steps += self._adjust(now_s, effort)
        self._merge(effort)
        # What a large map's passes have found is published before any more arrays are sought.
        if (
            not (had_passes and not self._reassociator.due and is_large(self._working_map))
            or self._refiner.busy
        ):
            self._register_arrays(now_s, effort)
        self._filter(now_s, effort)
        self._reboots.judge(now_s - self._tracker.wait_s, effort)
        self._confirmation.restate()
        hidden = self._checker.in_doubt() | self._merger.on_probation(now_s)
        unfit, doubts_m = self.name_unfit(), self._checker.doubts_m()
        calibration = self._publisher.publish(now_s, hidden, self._reboots.withheld(), doubts_m)
        if draft := self._initializer.take_draft():
            calibration = self._publisher.publish_draft(draft, now_s) or calibration
        refusals = Counter(map(Refusal, filter(None, self._working_map.arrays["refusal"].tolist())))
        return Round(
            calibration, effort.spent_s, self._schedule(now_s, effort), tuple(steps), unfit, refusals
        )

    def name_unfit(self) -> tuple[tuple[str, Refusal], ...]:
        """Return `Round.unfit`, which needs no round."""
        arrays, names = self._working_map.arrays, self._roster.arrays.names
        muted, restless = self._coarse.are_muted(arrays), self._boot_habits.are_restless(len(arrays))
        unpadded = self._unpadded.are_shown(len(arrays))
        self._working_map.note_unfit(unpadded, Refusal.UNPADDED_TIMES)
        self._working_map.note_unfit(muted, Refusal.WHOLE_SECONDS)
        self._working_map.note_unfit(restless, Refusal.CLOCK_RESTARTS)
        unfit = np.flatnonzero(muted | restless | unpadded)
        return tuple((names[array], Refusal(arrays["refusal"][array])) for array in unfit.tolist())

    def _skip_followed_past(self, previous: Calibration, now_s: float) -> None:
        """Hear only a little of what the last calibrator had followed, since all repairs wait for that."""
        intake, clocks = self._intake, previous.clocks[~previous.clocks["rough"]]
        followed_s = site_time_s(clocks, clocks["reference_array_time_s"]).max(initial=-np.inf)
        kept_s = intake.reports["received_s"][-1] - self.memory_s(previous, now_s)
        recent_s = intake.reports["received_s"][-_MOST_HEARD_AGAIN:][0]
        self._tracker.skip_to(intake.first_id_after(max(kept_s, min(followed_s, recent_s))))

    def _listen(self, now_s: float, effort: Effort) -> None:
        self._listen_s = now_s + self._rounds.pause_s
        if self._working_map.frames():
            whole, resting, tried = self._tracker.advance(
                now_s, effort, self._checker.is_alert, self._checker.is_mending
            )
            if self._checker.screen(tried, effort) and (past := self._tracker.wake(now_s, effort)):
                self._checker.screened.forget()
                whole.append(past)
            trusted = [each.trusted() for each in whole]
            for heard in (*resting, *trusted):
                self._working_map.gaps.confirm(heard.reports["array"], heard.matches["site_time_s"])
                self._confirmation.note(heard)
            for heard in trusted:
                self._repairer.segments.by_twins.note(heard)
            self._checker.note(whole, effort)

    def _register_frames(self, now_s: float, effort: Effort) -> list[Step]:
        """A frame that grows by resection is always due a pass, so only a new frame or seam holds this up."""
        return (
            []
            if self._refiner.busy or unsettled_frames(self._working_map) or self._gives_way
            else self._initializer.register(now_s, effort)
        )

    def _adjust(self, now_s: float, effort: Effort) -> list[Step]:
        """Do the most pressing piece of work on whole frames."""
        steps: list[Step] = []
        if self._refiner.busy:
            if (frame := self._refiner.collect(now_s, effort)) is not None:
                self._reassociator.follow_up(frame, now_s)
                self._reshaped()
        elif self._reassociator.due:
            steps = self._reassociator.run_passes(now_s, now_s - self._tracker.wait_s, effort)
            self._reshaped()
        elif not self._repairer.holds_up_frames(now_s):
            may_solve = not self._gives_way or self._solve_scheduler.hastened_frames()
            if (frame := self._solve_scheduler.frame_to_refine(now_s) if may_solve else None) is not None:
                self._reassociator.refine(frame, now_s, effort)
            if frame is not None or self._timekeeper.check_clocks(now_s):
                self._reshaped()
        return steps

    def _merge(self, effort: Effort) -> None:
        if not (self._refiner.busy or self._gives_way):
            self._merger.merge(effort)

    def _register_arrays(self, now_s: float, effort: Effort) -> None:
        self._repairer.repair(self._tracker.newest, now_s, effort)
        self._registrar.behind = False
        if not self._gives_way:
            self._registrar.register(self._tracker.newest, effort)
            self._reassociator.welcome_newcomers(now_s, self._registrar.behind)

    def _filter(self, now_s: float, effort: Effort) -> None:
        self._working_map.confine_clocks()
        if self._checker.check(now_s, not self._refiner.busy, effort):
            self._reshaped()
        if self._checker.is_alert:
            self._listen_s = min(self._listen_s, now_s + self._rounds.alert_pause_s)

    def _reshaped(self) -> None:
        """Tell those who remember the map that it has moved, or that its rows have new numbers."""
        self._tracker.skip_to_now()
        self._checker.note_solve()
        self._publisher.geometry_changed()

    def _schedule(self, now_s: float, effort: Effort) -> float:
        """Return how long to wait for the next run."""
        if self._reassociator.due and not self._refiner.busy:
            return 0.0
        if (
            self._registrar.behind
            or self._repairer.behind
            or self._repairer.awaits_clocks
            or self._is_starting
        ):
            return self._rounds.eager_pause_s
        few = max(
            self._rounds.quiet_reports, self._rounds.quiet_reports_an_array * len(self._working_map.arrays)
        )
        if self._intake.last_id + 1 - self._intake.first_id_after(now_s - self._rounds.pause_s) < few:
            return self._rounds.quiet_pause_s
        if not self._working_map.frames():
            return self._rounds.pause_s
        # Clocks that step together publish every sound twice, so receipts are read between rounds too.
        self._due_s = (
            now_s
            + effort.spent_s
            + (self._rounds.alert_pause_s if self._checker.is_alert else self._rounds.pause_s)
        )
        return self._rounds.eager_pause_s
