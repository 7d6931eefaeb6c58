"""Gathers what a resection needs for each of some arrays, in one pass over the reports."""

from dataclasses import dataclass
from functools import cached_property

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.resect.case import Case, Guess, RoughClock, sigmas, tabulate_heard
from soundfix.calibrate.resect.fit import Fit
from soundfix.calibrate.resect.lone import lone_shares
from soundfix.calibrate.resect.search import LAG_REACH_S, find_clock, find_placement
from soundfix.calibrate.resect.vote import Atlas, Scope
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.sound_reservoir import spot_weights
from soundfix.calibrate.state.working_map import WANDER, WorkingMap
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import NO_ROW, Handling, Refusal
from soundfix.model.handling import with_doubts

PLACEMENT_REPORTS = 20  # the fewest that a placement is sought with
CARRY_M = 600.0  # an array that has moved is sought this far away first
_EARSHOT_M = 1500.0  # about twice the range at which half the arrays hear a shot
_MARGIN_S = 2 * LAG_REACH_S + 4.0  # a rough clock's error either way, and a sound's flight over an earshot
# In the work of fitting one report: that of filing one, and that of starting a search for a clock.
_FILING_WORK = 0.25
_SEARCH_WORK = 20
_POOR_SHARE = 0.5  # of the sounds that it should hear; one young placement in twenty matches fewer
_LEAF_LANDMARKS = 64  # the tree is built every round and asked little, so large leaves are cheaper
_PROMPT_QUANTILE = 0.85  # of array time less receipt: high, so among the least delayed, yet no lone fault
# Where this share of the arrays round a sound lack clocks, a doubted one needs so many spots, so far apart.
_NEIGHBOURS = 9
_DOUBTED_SHARE = 0.6
_LEAST_SPOTS = 3
_SPOT_M = 120.0
# Or so many arrays, with so many reports each, must point at the one spot within this.
_FACING_ARRAYS = 5
_FACING_REPORTS = 3
_FACING_RAD = np.radians(5.0)
_RECEIVED_S = 4.0  # after its sound, by when a near array's live report has come
_BACKLOG_S = 1.0  # a run that is so far behind its array's live deliveries is mostly a backlog
# How well receipt tells a clock is learned from this many arrays, with no more reports than a new one has.
_MIN_RECEIPT_ARRAYS = 4
_RECEIPT_ARRAYS = 60
_RECEIPT_REPORTS = 30
_RECEIPT_QUANTILE = 0.85  # of their errors, which is taken as a sigma, since the tails are long
_LEAST_RECEIPT_SIGMA_S = 0.03  # however alike they are, it must not outweigh the sounds


@dataclass(frozen=True, eq=False)
class Sample:
    """One array's newest reports in its present boot: those before some point, then a run from there on."""

    array: int
    reports: Table
    """Each of the two parts is in order of time."""
    run_start: int
    heard: Table
    live_lead_s: float = np.nan
    """That of its array's live deliveries, if there have been any since the run began."""

    @property
    def run(self) -> slice:
        return slice(self.run_start, None)

    @property
    def run_length(self) -> int:
        return len(self.reports) - self.run_start

    @cached_property
    def rough_offset_s(self) -> float:
        """The run's clock, as far as receipt tells."""
        offset_s = _rough_offset_s(self.reports[self.run])
        return self.live_lead_s if abs(self.live_lead_s - offset_s) > _BACKLOG_S else offset_s

    @cached_property
    def earliest_s(self) -> float:
        """No sound that it heard is earlier, on the site's clock."""
        run_s = self.reports["array_time_s"][self.run_start] - self.rough_offset_s
        return float(min(run_s, self.reports["received_s"].min()) - _MARGIN_S)


class Resector:
    """Good for one round. It looks back over `depth` reports of the average array."""

    def __init__(
        self,
        arrays: Ints,
        working_map: WorkingMap,
        intake: Intake,
        landmarks: Table,
        effort: Effort,
        depth: int,
    ) -> None:
        self._working_map, self._landmarks, self._effort = working_map, landmarks, effort
        wanted = np.zeros(len(working_map.arrays), bool)
        wanted[arrays] = True
        self._atlases: dict[int, Atlas | None] = {}
        self._receipt_errors: dict[int, RoughClock] = {}
        self._live_leads_s = intake.leads.leads_s(intake.leads.live)
        self._live_ids = intake.leads.holds["last_id"].copy()
        self._recent = intake.reports[-2 * _RECEIPT_REPORTS * len(working_map.arrays) :]
        reports = intake.reports[-depth * len(working_map.arrays) :]
        reports = reports.compress(wanted[reports["array"]])
        reports = reports[reports["boot"] == working_map.arrays["boot"][reports["array"]]]
        self._reports = reports.take(np.argsort(reports["array"], kind="stable"))
        self._starts = np.concatenate([[0], np.cumsum(np.bincount(reports["array"], minlength=len(wanted)))])

    def sample(
        self, array: int, run_id: int | None, max_reports: int, among: int = 0, *, may_be_stuck: bool = False
    ) -> Sample | None:
        """Return an array's newest reports, with a run from this id on, or of them all. None if it is empty.

        Those from before the run are only the ones that its present clock covers, if it has one. With
        `among`, they are the likeliest lone sounds among that many of the newest.
        """
        reports = self._reports[self._starts[array] : self._starts[array + 1]]
        clock = self._working_map.arrays["clock"][array]
        covered = np.zeros(len(reports), bool)
        if clock != NO_ROW:
            covered = reports["array_time_s"] >= self._working_map.clocks["from_array_time_s"][clock]
            # By a clock that has stepped back, the reports from before the step came before their sounds.
            early_s = (
                reports["array_time_s"] - self._working_map.clocks["offset_s"][clock] - reports["received_s"]
            )
            covered &= early_s < _MARGIN_S
        reports = reports[covered if run_id is None else covered | (reports["id"] >= run_id)]
        reports = reports[-max(max_reports, among) :]
        reports = reports[np.lexsort((reports["array_time_s"], reports["id"] >= (run_id or 0)))]
        self._effort.spend(Task.FIT_REPORT, _FILING_WORK * len(reports))
        lone = lone_shares(reports)
        chosen = np.sort(np.argsort(lone, kind="stable")[-max_reports:])
        reports, lone = reports[chosen], lone[chosen]
        if (start := int(np.count_nonzero(reports["id"] < (run_id or 0)))) == len(reports):
            return None
        wander = WANDER if clock == NO_ROW else float(self._working_map.clocks["wander"][clock])
        heard = tabulate_heard(
            reports, lone, self._working_map.calibration.noise, wander, may_be_stuck=may_be_stuck
        )
        live = self._live_ids[array] >= (run_id or 0)
        return Sample(array, reports, start, heard, float(self._live_leads_s[array]) if live else np.nan)

    def case(self, sample: Sample, frame: int, position_m: Floats | None, reach_m: float = 0.0) -> Case:
        """Return the case for an array within reach of a position, or anywhere in the frame."""
        landmarks = self._landmarks
        first = int(np.searchsorted(self._times_s, sample.earliest_s))
        if position_m is None:
            landmarks = landmarks[first:]
        else:
            near = np.array(self._tree.query_ball_point(position_m[:2], _EARSHOT_M + reach_m), np.int64)
            landmarks = landmarks.take(np.sort(near[near >= first]))
        landmarks = landmarks.compress(landmarks["frame"] == frame)
        landmarks["weight"] = spot_weights(landmarks, landmarks)
        return Case(sample.heard, landmarks, self._working_map.calibration.noise.path_sigma_s_per_m)

    def search_clock(self, run: Case, sample: Sample, placement: Table) -> Fit | Refusal:
        """Seek the clock that explains the run of an array that is still in its placement."""
        self._effort.spend(Task.FIT_REPORT, len(run.heard) + _SEARCH_WORK)
        position_m, frame_from_array = placement["position_m"].copy(), placement["frame_from_array"].copy()
        rough = Guess(position_m, frame_from_array, 0.0, sample.rough_offset_s, 0.0)
        found = find_clock(run, rough, blur_of(placement))
        premature = isinstance(found, Fit) and _is_premature(
            sample.array, found, self._working_map, self._recent
        )
        return Refusal.FEW_SPOTS if premature else found

    def search(
        self,
        sample: Sample,
        frame: int,
        position_m: Floats | None,
        reach_m: float = 0.0,
        thorough: bool = True,
    ) -> Fit | Refusal:
        """Seek the placement that explains the run, within reach of a position or anywhere in the frame.

        It is taken to be upright, and on a radio like the others'. A `thorough` search then doubts both.
        So does any search whose answer hears poorly, since a slow relay shifts a place along its ranges.
        """
        if position_m is None:
            atlas = self.atlas(frame)
        else:
            landmarks = self.case(sample, frame, position_m, reach_m).landmarks
            atlas = Atlas(landmarks) if len(landmarks) else None
        if atlas is None:
            return Refusal.NO_MATCH
        clock = self._rough_clock(sample, frame)
        found = self._find(sample, atlas, Scope(clock, False, position_m, reach_m))
        if hears_poorly(found) if isinstance(found, Fit) else thorough:
            wide = Scope(clock._replace(sigma_s=LAG_REACH_S / 2), True, position_m, reach_m)
            return self._find(sample, atlas, wide)
        return found

    def search_at(self, sample: Sample, frame: int, place_m: Floats, sigma_m: float) -> Fit | Refusal:
        """Seek the heading and the clock of an upright array whose place is known to within a sigma."""
        if not len(landmarks := self.case(sample, frame, place_m).landmarks):
            return Refusal.NO_MATCH
        scope = Scope(self._rough_clock(sample, frame), False, place_m, 0.0, sigma_m)
        return self._find(sample, Atlas(landmarks), scope)

    def _rough_clock(self, sample: Sample, frame: int) -> RoughClock:
        usual = self.receipt_error(frame)
        return usual._replace(offset_s=sample.rough_offset_s + usual.offset_s)

    def _find(self, sample: Sample, atlas: Atlas, scope: Scope) -> Fit | Refusal:
        path_sigma_s_per_m = self._working_map.calibration.noise.path_sigma_s_per_m
        found = find_placement(sample.heard[sample.run], atlas, scope, path_sigma_s_per_m)
        self._effort.spend(Task.VOTE, atlas.num_votes)
        self._effort.spend(Task.FIT_REPORT, atlas.num_fitted)
        atlas.num_votes = atlas.num_fitted = 0
        return found

    def atlas(self, frame: int) -> Atlas | None:
        if frame not in self._atlases:
            landmarks = self._landmarks.compress(self._landmarks["frame"] == frame)
            landmarks["weight"] = spot_weights(landmarks, landmarks)
            self._atlases[frame] = Atlas(landmarks) if len(landmarks) else None
        return self._atlases[frame]

    def receipt_error(self, frame: int) -> RoughClock:
        """Return what must be added to a rough offset, as the frame's own arrays show."""
        if frame not in self._receipt_errors:
            working_map, reports = self._working_map, self._recent
            timed = np.flatnonzero(
                (working_map.frame_of_arrays() == frame) & (working_map.arrays["clock"] != NO_ROW)
            )
            chosen = timed[:: len(timed) // _RECEIPT_ARRAYS + 1]
            reports = reports.compress(np.isin(np.arange(len(working_map.arrays)), chosen)[reports["array"]])
            errors_s = []
            for array in chosen.tolist():
                own = reports.compress(reports["array"] == array)[-_RECEIPT_REPORTS:]
                if len(own) >= PLACEMENT_REPORTS:
                    errors_s.append(
                        working_map.clocks["offset_s"][working_map.arrays["clock"][array]]
                        - _rough_offset_s(own)
                    )
            self._receipt_errors[frame] = _usual_error(np.array(errors_s))
        return self._receipt_errors[frame]

    @cached_property
    def _tree(self) -> KDTree:
        return KDTree(
            self._landmarks["position_m"][:, :2], _LEAF_LANDMARKS, balanced_tree=False, compact_nodes=False
        )

    @cached_property
    def _times_s(self) -> Floats:
        return np.ascontiguousarray(self._landmarks["time_s"])


def hears_poorly(found: Fit) -> bool:
    """Whether a placement matches so few of the sounds round it that it may be the wrong one."""
    return found.support < _POOR_SHARE * found.expected


def _is_premature(array: int, found: Fit, working_map: WorkingMap, recent: Table) -> bool:
    """Return whether a clock would only repeat the error of sounds that doubted arrays have located.

    Any place for a spot fits some clocks and headings, however often it sounds. Only others can check it,
    unless all the arrays point at it by their old headings, and so were not turned.
    """
    rows = working_map.arrays["placement"]
    sounds = found.case.landmarks[found.verdict.landmarks[found.verdict.explained]]
    if working_map.placements["handling"][rows[array]] == Handling.NONE or not len(sounds):
        return False
    beside = working_map.placements["array"][
        [working_map.nearest_member(sounds["frame"][0], sounds["position_m"][0])]
    ]
    near = working_map.nearest(beside, np.flatnonzero(rows != NO_ROW), _NEIGHBOURS)
    if np.mean(working_map.arrays["clock"][near] == NO_ROW) < _DOUBTED_SHARE:
        return False
    places_m = sounds["position_m"][:, :2]
    for _ in range(_LEAST_SPOTS - 1):
        places_m = places_m[np.linalg.norm(places_m - places_m[:1].sum(axis=0), axis=1) > _SPOT_M]
    return not (len(places_m) or _face_as_before(sounds, recent[np.isin(recent["array"], near)], working_map))


def _face_as_before(sounds: Table, reports: Table, working_map: WorkingMap) -> bool:
    """Return whether several arrays reported some sounds of one spot, and all of them point at it."""
    after_s = reports["received_s"][:, None] - sounds["time_s"]
    reports = reports[((after_s > 0) & (after_s < _RECEIVED_S)).any(axis=1) & (reports["reliability"] > 0)]
    placements = working_map.placements[working_map.arrays["placement"][reports["array"]]]
    paths_m = (np.median(sounds["position_m"], axis=0) - placements["position_m"])[:, :2] @ [1, 1j]
    errors_rad = np.angle(
        np.matvec(placements["frame_from_array"], reports["doa"])[:, :2] @ [1, 1j] / paths_m
    )
    arrays, counts = np.unique(reports["array"], return_counts=True)
    turns_rad = [
        np.median(errors_rad[reports["array"] == each]) for each in arrays[counts >= _FACING_REPORTS]
    ]
    return bool(len(turns_rad) >= _FACING_ARRAYS and np.abs(turns_rad).max() < _FACING_RAD)


def _rough_offset_s(reports: Table) -> float:
    ahead_s = np.sort(reports["array_time_s"] - reports["received_s"])
    return float(ahead_s[round(_PROMPT_QUANTILE * (len(ahead_s) - 1))])


def _usual_error(errors_s: Floats) -> RoughClock:
    if len(errors_s) < _MIN_RECEIPT_ARRAYS:
        return RoughClock(0.0, LAG_REACH_S / 2)
    middle_s = float(np.median(errors_s))
    spread_s = np.quantile(np.abs(errors_s - middle_s), _RECEIPT_QUANTILE)
    return RoughClock(middle_s, float(np.clip(spread_s, _LEAST_RECEIPT_SIGMA_S, LAG_REACH_S / 2)))


def guess_of(placement: Table, clock: Table) -> Guess:
    """Return what one placement row and one clock row say."""
    return Guess(
        placement["position_m"].copy(),
        placement["frame_from_array"].copy(),
        *(float(clock[name]) for name in ("reference_array_time_s", "offset_s", "drift")),
    )


def blur_of(placement: Table, clock: Table | None = None) -> Floats:
    """Return a placement's own error, and its clock's, as sigmas of a resection's unknowns."""
    names = ("position_sigma_m", "height_sigma_m", "tilt_sigma_rad", "heading_sigma_rad")
    placement = with_doubts(placement) if placement["handling"] else placement
    timing = () if clock is None else (float(clock["offset_sigma_s"]), float(clock["drift_sigma"]))
    return sigmas(*(float(placement[name]) for name in names), *timing)
