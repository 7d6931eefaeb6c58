"""Solves one frame's geometry from the reservoir, and writes the answer back to everything that rests on it.

A long solve of a published frame runs aside, while the rounds go on. Until its answer is adopted, nothing
may renumber the placements or change a frame's axes. Whatever was heard or placed meanwhile follows its
neighbours.
"""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.mapping.build_problem import SHOWN_OBSERVATIONS, SIGMAS, Job, pose_frame
from soundfix.calibrate.mapping.frontier import from_correction_m2
from soundfix.calibrate.mapping.scale import assumed_scale, beyond_the_unseen, measure_scale
from soundfix.calibrate.solve import stages
from soundfix.calibrate.solve.gauge import pin_space, size_ratio
from soundfix.calibrate.solve.problem import TIMEBASE, Problem, Uncertainty
from soundfix.calibrate.solve.shifts import in_shifts, out_of_shifts
from soundfix.calibrate.solve.uncertainty import assess
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.state.gate import admit, confirm, count_spots, is_usual
from soundfix.calibrate.state.sampling import is_large
from soundfix.calibrate.state.sim3 import Sim3, Warp
from soundfix.calibrate.state.sound_reservoir import SoundReservoir
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.calibrate.workers import Workers
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.tables import find_rows

Step = tuple[str, Ints, Floats]
"""A step of a cold start: its name, the arrays that it placed, and their positions (n, 3)."""

_SHARED = "bending_covariance_m2", "crest_shift_m"  # the errors that a placement shares with its neighbours
_CREST_CHANGE = 0.3  # a solve whose share was further out is repeated, since the next may be hours away
_FIRST_GUST_MPS = 0.4  # what the air's gusts are first taken to be
# Reports were matched with the map as it was. A placement that bent this much, with this many times its
# new variance, may have been matched wrongly, so it counts as new for another solve.
_MISHEARD_M = 15.0
_MISHEARD_RATIO = 2.0
# Of a frame's sigma of scale: an inherited one yields only below the first, and any other below the second.
_SURER_SCALE = 0.5
_VAGUER_SCALE = 1.5
_REFUTING_SIGMAS = 4.0  # thermometers that are this far from a frame's scale overrule it
# A free solve that moves half the inherited placements so far overrules them; 0.6 is usual.
_BENT_SIGMAS = 2.0
_SLOW_CLOCK_SHARE = 0.2  # of a report's sigma; a busy site's clocks are sharper, and bend no map
_WELL_OBSERVED = 30  # a joint solve on this many does better than a resection would
# A new frame of at least so many arrays is still moving if either quantile of them has moved so far. A sound
# map's second pass moves them half as far. One that a false link has bent may creep back by only 30 m a pass.
_BENDING_ARRAYS = 100
_MOVING_QUANTILES = 0.95, 0.99
_MOVING_M = 20.0, 35.0
_MOST_FURTHER_PASSES = 3  # A map that moves even then has a loose hinge, which its sigmas do show.
_ASIDE_OBSERVATIONS = 300_000  # a larger solve would hold up clocks and epochs for over ten seconds
_DISTRICT_ASIDE_OBSERVATIONS = 30_000  # So would this one, on an eighth of a core.
_USUAL_ITERATIONS = 6  # of a published frame's solve
_SLOWNESS_ALLOWED = 2.5  # a machine this much slower than `Task` says has still finished when it is asked


@dataclass(frozen=True, slots=True, eq=False)
class _Order:
    """All that a solve needs, wherever it runs."""

    problem: Problem
    rough: bool
    assessed: bool
    slow: bool
    """Its clocks were tracked from few sounds."""
    inherited: Table | None
    """The placements as they stand, if their priors from before a restart are to be tested."""
    may_be_moving: bool = False
    """It is not assessed if it changes the frame's shape much, since another pass must then follow."""


@dataclass(frozen=True, slots=True, eq=False)
class _Answer:
    positions_m: dict[str, Floats]
    """After each step, by its name."""
    fitted: Problem
    uncertainty: Uncertainty | None
    num_iterations: int


@dataclass(frozen=True, slots=True, eq=False)
class _Aside:
    job: Job
    answer: Callable[[], _Answer | None]
    due_s: float


class Refiner:
    """Refines the frames of one working map, one at a time."""

    def __init__(
        self,
        working_map: WorkingMap,
        evidence: SoundReservoir,
        workers: Workers,
        humidity_percent: float,
        shares_cores: bool = False,
    ) -> None:
        self._most_inline = _DISTRICT_ASIDE_OBSERVATIONS if shares_cores else _ASIDE_OBSERVATIONS
        self._working_map, self._evidence, self._workers = working_map, evidence, workers
        self._humidity_percent = humidity_percent
        self._aside: _Aside | None = None
        self._num_last_passes = Counter[int]()
        """By new frame: how many of its passes were to have been the last."""

    @property
    def busy(self) -> bool:
        """Whether a solve is running aside."""
        return self._aside is not None

    def refine(
        self, frame: int, now_s: float, effort: Effort, *, rough: bool = False, assessed: bool = True
    ) -> list[Step] | None:
        """Return the steps taken, or None if there are too few sounds. A `rough` map takes all three."""
        working_map = self._working_map
        if assessed:
            working_map.note_refinement(frame)
        self._evidence.prune(working_map)
        if (job := pose_frame(frame, working_map, self._evidence)) is None:
            return None
        clock_share = np.median(job.reports["clock_sigma_s"] / job.problem.observations["time_sigma_s"])
        old = working_map.placements[job.placements]
        is_held = (old["inherited"] & ~job.is_thin).any()
        is_tested = assessed and is_held and len(job.reports) >= _WELL_OBSERVED * len(old)
        is_slow = bool(clock_share > _SLOW_CLOCK_SHARE)
        order = _Order(job.problem, rough, assessed, is_slow, old if is_tested else None)
        if len(job.reports) > self._most_inline and working_map.frame_states[frame].published is not None:
            _charge(alone := Effort(), order, _USUAL_ITERATIONS)
            due_s = now_s + _SLOWNESS_ALLOWED * alone.spent_s
            self._aside = _Aside(job, self._workers.start(_solve_if_borne_out, order), due_s)
            return []
        order = replace(order, may_be_moving=assessed and self._may_be_moving(job))
        if (answer := _solve_if_borne_out(order, self._workers, effort)) is None:
            return self._refine_freely(frame, now_s, effort)
        _charge(effort, replace(order, assessed=answer.uncertainty is not None), answer.num_iterations)
        if assessed and answer.uncertainty is None:
            working_map.call_for_passes(frame, 1, job.placements)
        self._adopt(job, answer)
        arrays = working_map.placements["array"][job.placements].astype(np.int64)
        return [(name, arrays, positions_m) for name, positions_m in answer.positions_m.items()]

    def collect(self, now_s: float, effort: Effort) -> int | None:
        """Adopt the answer of the solve that ran aside, if it is due, and return its frame."""
        if (aside := self._aside) is None or now_s < aside.due_s or self._workers.is_late():
            return None
        self._aside = None
        self._evidence.prune(self._working_map)
        if (answer := aside.answer()) is None:
            self._refine_freely(aside.job.frame, now_s, effort)
        else:
            self._adopt(aside.job, answer)
        return None if self.busy else aside.job.frame

    def _refine_freely(self, frame: int, now_s: float, effort: Effort) -> list[Step] | None:
        self._working_map.disinherit(self._working_map.frame_of_placements() == frame)
        return self.refine(frame, now_s, effort)

    def _may_be_moving(self, job: Job) -> bool:
        """Return whether this solve, which is to be a new frame's last, may yet call for another pass."""
        if (
            self._working_map.placements["shown"][job.placements].any()
            or len(job.placements) < _BENDING_ARRAYS
        ):
            return False
        self._num_last_passes[job.frame] += 1
        return self._num_last_passes[job.frame] <= _MOST_FURTHER_PASSES

    def _adopt(self, job: Job, answer: _Answer) -> None:
        fitted, placements = answer.fitted, self._working_map.placements
        # A placement that was fitted again meanwhile has a clock to match, and stays out of this answer.
        kept = (placements["position_m"][job.placements] == job.problem.poses["position_m"]).all(axis=1)
        kept &= (firm := ~job.is_thin)
        pose = np.full(len(placements), NO_ROW)
        pose[job.placements[kept]] = np.flatnonzero(kept)
        before_m = job.problem.poses["position_m"][firm]
        warp = Warp(before_m, fitted.poses["position_m"][firm] - before_m, fitted.clocks["offset_s"][firm])
        self._evidence.warp(job.frame, warp)
        self._adopt_clocks(self._adopt_poses(job.frame, fitted, pose, warp))
        self._adopt_sounds(job, fitted)
        self._adopt_air(job, fitted)
        crest_share = (answer.uncertainty or self._working_map.frame_states[job.frame]).crest_share
        self._working_map.restate_paths(job.frame, fitted.lateness, crest_share)
        if answer.uncertainty is not None:
            geometry_sigma = self._adopt_uncertainty(job, fitted, answer.uncertainty)
            self._rescale(job.frame, job, _true_speeds(job, fitted), geometry_sigma)

    def _adopt_poses(self, frame: int, fitted: Problem, pose: Ints, warp: Warp) -> Table:
        """Given each placement's pose or NO_ROW, return the `TIMEBASE` that corrects its site times."""
        placements, solved = self._working_map.placements, pose != NO_ROW
        fixes = np.zeros(len(pose), TIMEBASE)
        left_out = (self._working_map.frame_of_placements() == frame) & ~solved
        _, fixes["offset_s"][left_out] = warp.at(left_m := placements["position_m"][left_out])
        self._working_map.restate_placements(left_out, position_m=left_m + warp.carry(left_m))
        poses = {name: fitted.poses[name][pose[solved]] for name in ("position_m", "frame_from_array")}
        self._working_map.restate_placements(solved, **poses)
        fixes[solved] = fitted.clocks[pose[solved]]
        return fixes

    def _adopt_clocks(self, fixes: Table) -> None:
        """Each correction goes to the placement's clocks and to its kept reports alike."""
        clocks, reports = self._working_map.clocks, self._evidence.reports
        own = fixes.take(clocks["placement"])
        offsets_s = _correction_s(own, clocks["reference_array_time_s"] - clocks["offset_s"])
        self._working_map.shift_clocks(slice(None), offsets_s)
        self._working_map.restate_clocks(slice(None), drift=clocks["drift"] + own["drift"])
        own = fixes.take(find_rows(self._working_map.placements["id"], reports["placement_id"]))
        reports["site_time_s"] -= _correction_s(own, reports["site_time_s"])

    def _adopt_sounds(self, job: Job, fitted: Problem) -> None:
        """The speed of a sound that the tracker followed stays the tracker's."""
        sounds, air = job.sounds.copy(), fitted.sounds["air"]
        speed_mps, wind_mps = (fitted.air[name] - job.problem.air[name] for name in ("speed_mps", "wind_mps"))
        sounds["position_m"], sounds["time_s"] = fitted.sounds["position_m"], fitted.sounds["time_s"]
        sounds["speed_mps"] += np.where(sounds["followed"], 0.0, speed_mps[air])
        sounds["wind_mps"] += wind_mps[air]
        self._evidence.restate(sounds)

    def _adopt_air(self, job: Job, fitted: Problem) -> None:
        """A wind's correction goes with a slope across the clocks'. The tracker's speeds are its own."""
        regions, row = self._working_map.regions, fitted.sounds["air"]
        wind_mps = fitted.air["wind_mps"] - job.problem.air["wind_mps"]
        mean_mps, region = np.zeros((len(regions), 2)), job.air_regions[row]
        np.add.at(mean_mps, region, wind_mps[row] / np.bincount(region)[region, None])
        self._working_map.restate_air(slice(None), wind_mps=regions["wind_mps"] + mean_mps)
        self._evidence.landmarks["wind_mps"] += mean_mps[self._evidence.landmarks["region"]]
        if np.median(job.problem.clocks["drift_sigma"] > 0):
            self._start_air(job, fitted)

    def _start_air(self, job: Job, fitted: Problem) -> None:
        """Give the tracker the newest air of a frame that it has not followed yet."""
        self._working_map.restate_air(
            job.air_regions,
            speed_mps=fitted.air["speed_mps"],
            wind_mps=fitted.air["wind_mps"],
            air_time_s=fitted.sounds["time_s"].max(),
            speed_sigma_mps=np.sqrt(2) * _FIRST_GUST_MPS,
            wind_sigma_mps=np.sqrt(2) * _FIRST_GUST_MPS,
            variance=_FIRST_GUST_MPS**2,
            gust_variance=_FIRST_GUST_MPS**2,
        )

    def _adopt_uncertainty(self, job: Job, fitted: Problem, found: Uncertainty) -> float:
        """Return the sigma of the scale that the geometry leaves, even at a known speed of sound."""
        working_map = self._working_map
        bow_m2 = found.hidden_bow_m2[:, None, None] * np.eye(2)
        found = replace(found, bending_covariance_m2=found.bending_covariance_m2 + bow_m2)
        placements = working_map.placements.take(job.placements)
        own = ~placements["inherited"]
        counts = np.bincount(fitted.observations["clock"], minlength=len(placements))
        for name in SIGMAS:
            placements[name][own] = getattr(found, name)[own]
        placements["num_observations"][own] = counts[own]
        was_m2, now_m2 = (
            np.trace(m2, axis1=1, axis2=2) / 2
            for m2 in (placements["bending_covariance_m2"], found.bending_covariance_m2)
        )
        misheard = was_m2 > np.maximum(_MISHEARD_M**2, _MISHEARD_RATIO * now_m2)
        misheard &= ~is_usual(np.sqrt(was_m2), placements["shown"])
        # A large map's linked arrays are first shown on no better terms, and a further pass is dear.
        if is_large(working_map) and not placements["shown"].any():
            misheard &= _moved_m(job.problem, fitted) > _MISHEARD_M
        if (own | job.is_thin).all():
            for name in _SHARED:
                placements[name][own] = getattr(found, name)[own]
        else:
            # The solve sees bending only against the inherited placements, which have their own.
            nearest = KDTree(placements["position_m"][~own]).query(placements["position_m"][own])[1]
            for name in _SHARED:
                placements[name][own] = placements[name][~own][nearest] + getattr(found, name)[own]
        moved_m = (fitted.poses["position_m"] - job.problem.poses["position_m"])[:, :2]
        placements["bending_covariance_m2"] += from_correction_m2(
            moved_m * (placements["shown"] & own)[:, None]
        )
        estimates = {name: placements[name] for name in (*SIGMAS, *_SHARED, "num_observations")}
        working_map.restate_placements(job.placements, **estimates)
        supported, checked = counts >= SHOWN_OBSERVATIONS, ~(misheard & own)
        unchecked = admit(working_map, job.placements, supported, found.bending_covariance_m2, checked)
        working_map.note_newcomers(job.frame, int(unchecked.sum()))
        pose, sound = fitted.observations["clock"], fitted.observations["sound"]
        paths_m = fitted.sounds["position_m"][sound] - fitted.poses["position_m"][pose]
        confirm(working_map, job.placements, count_spots(paths_m, pose, len(placements)))
        working_map.cancel_review(placements["array"][counts >= _WELL_OBSERVED])
        self._restate_fresh_clocks(job, fitted, found)
        hidden = beyond_the_unseen(found.hidden_scale_sigma, float(fitted.air["speed_mps"].mean()))
        return float(np.hypot(found.scale_sigma, hidden))

    def _restate_fresh_clocks(self, job: Job, fitted: Problem, found: Uncertainty) -> None:
        """Give them the solve's sigmas, which hold at the middle of their reports."""
        working_map = self._working_map
        fresh = np.flatnonzero(job.problem.clocks["drift_sigma"] > 0)
        rows = working_map.arrays["clock"][working_map.placements["array"][job.placements[fresh]]]
        # An array may have rebooted while the solve ran aside.
        still = np.append(working_map.clocks["fresh"], False)[rows]
        fresh, rows = fresh[still], rows[still]
        clocks = working_map.clocks.take(rows)
        middle_s = fitted.clocks["reference_array_time_s"][fresh] + clocks["offset_s"]
        clocks["offset_s"] += clocks["drift"] * (middle_s - clocks["reference_array_time_s"])
        clocks["reference_array_time_s"] = clocks["updated_array_time_s"] = middle_s
        clocks["offset_sigma_s"], clocks["drift_sigma"] = (
            found.offset_sigma_s[fresh],
            found.drift_sigma[fresh],
        )
        working_map.restate_lines(rows, clocks)

    def _rescale(self, frame: int, job: Job, speed_mps: Floats, geometry_sigma: float) -> None:
        """Bring the frame to true metres, about its middle, if the air now tells better than before."""
        working_map = self._working_map
        frame_state = self._working_map.frame_states[frame]
        heard = job.problem.observations
        time_s, temperature_c = job.reports["site_time_s"], job.reports["temperature_c"]
        found = measure_scale(heard["clock"], time_s, temperature_c, speed_mps, self._humidity_percent)
        if found is None and frame_state.assumed:
            found = assumed_scale(frame_state.assumed, time_s - frame_state.founded_s, speed_mps)
        if found is None:
            return
        sigma = float(np.hypot(found.sigma, geometry_sigma))
        inherited = (working_map.placements["inherited"][job.placements] & ~job.is_thin).any()
        # Unless it is inherited, the frame's size is this solve's, and no earlier sigma holds for it.
        if inherited:
            vaguer = sigma > _SURER_SCALE * frame_state.scale_sigma
        else:
            vaguer = found.sigma > _VAGUER_SCALE * frame_state.scale_sigma
        if vaguer and abs(found.factor - 1) < _REFUTING_SIGMAS * sigma:
            return
        centre_m = working_map.placements["position_m"][job.placements].mean(axis=0)
        new_from_old = Sim3(found.factor, shift_m=(1 - found.factor) * centre_m)
        working_map.rescale(frame, new_from_old, sigma)
        self._evidence.transform(frame, new_from_old)


def _solve_if_borne_out(
    order: _Order, workers: Workers | None = None, effort: Effort | None = None
) -> _Answer | None:
    """Return None if a solve without the inherited priors refutes them. Nothing else shows a smooth bend."""
    if (old := order.inherited) is not None:
        poses = order.problem.poses.copy()
        for name in SIGMAS:
            poses[name] = np.inf
        answer = _solve(
            replace(order, problem=replace(order.problem, poses=poses), may_be_moving=False), workers
        )
        _charge(effort or Effort(), order, answer.num_iterations)
        found = answer.uncertainty
        assert found is not None
        moved_m = (answer.fitted.poses["position_m"] - poses["position_m"])[:, :2]
        allowed_m2 = np.trace(found.bending_covariance_m2 + old["bending_covariance_m2"], axis1=1, axis2=2)
        allowed_m2 += 2 * (found.position_sigma_m**2 + old["position_sigma_m"] ** 2)
        if np.median(np.vecdot(moved_m, moved_m) / allowed_m2) > _BENT_SIGMAS**2:
            return None
    return _solve(order, workers)


def _solve(order: _Order, workers: Workers | None = None) -> _Answer:
    problem = order.problem
    if order.rough:
        taken = stages.calibrate(problem, workers)
        solutions = {"directions": taken.directions, "timing": taken.timing, "refine": taken.joint}
    else:
        solutions = {"refine": stages.refine(problem, workers)}
    fitted, counted = solutions["refine"].fitted, list(solutions.values())
    # One offset a clock comes first, since a step between two parts may show in only one of the shifts.
    if order.slow and (shifted := in_shifts(fitted)) is not fitted:
        solutions["refine"] = stages.refine(shifted, workers)
        fitted, counted = solutions["refine"].fitted, [*counted, solutions["refine"]]
    fitted = _in_old_metres(problem, fitted)
    is_last = order.assessed and not (order.may_be_moving and _is_still_moving(problem, fitted))
    uncertainty = assess(fitted, 0, workers) if is_last else None
    if uncertainty and abs(uncertainty.crest_share - fitted.crest_share) > _CREST_CHANGE:
        solutions["refine"] = stages.refine(replace(fitted, crest_share=uncertainty.crest_share), workers)
        fitted, counted = _in_old_metres(problem, solutions["refine"].fitted), [*counted, solutions["refine"]]
        uncertainty = assess(fitted, 0, workers)
    if workers is not None:
        workers.host([])
    return _Answer(
        {name: solution.fitted.poses["position_m"] for name, solution in solutions.items()},
        out_of_shifts(problem, fitted),
        uncertainty,
        sum(solution.num_iterations + 1 for solution in counted),
    )


def _is_still_moving(problem: Problem, fitted: Problem) -> bool:
    """Return whether a solve has changed a frame's shape much.

    Its sounds were matched by the old shape, so they hold it part of the way there. No sigma shows that.
    """
    return bool((np.quantile(_moved_m(problem, fitted), _MOVING_QUANTILES) > _MOVING_M).any())


def _moved_m(problem: Problem, fitted: Problem) -> Floats:
    """Return how far a solve has moved each pose on the level, beyond a similarity of the whole."""
    before, after = (each.poses["position_m"][:, :2] @ [1, 1j] for each in (problem, fitted))
    return np.asarray(np.abs(np.polyval(np.polyfit(before, after, 1), before) - after))


def _in_old_metres(problem: Problem, fitted: Problem) -> Problem:
    """A published frame keeps its metres, whatever the speeds say, until thermometers know better."""
    published = problem.poses["gauge_weight"].any()
    return pin_space(problem, fitted, size_ratio(problem, fitted)) if published else fitted


def _charge(effort: Effort, order: _Order, num_iterations: int) -> None:
    count = len(order.problem.observations)
    effort.spend(Task.SOLVE_OBSERVATION, num_iterations * count)
    effort.spend(Task.ASSESS_OBSERVATION, order.assessed * count)


def _true_speeds(job: Job, fitted: Problem) -> Floats:
    """Return the speed at which each observation's sound came, in the frame's metres."""
    correction_mps = (fitted.air["speed_mps"] - job.problem.air["speed_mps"])[fitted.sounds["air"]]
    return np.asarray((job.sounds["speed_mps"] + correction_mps)[fitted.observations["sound"]])


def _correction_s(fixes: Table, site_time_s: Floats) -> Floats:
    return np.asarray(fixes["offset_s"] + fixes["drift"] * (site_time_s - fixes["reference_array_time_s"]))
