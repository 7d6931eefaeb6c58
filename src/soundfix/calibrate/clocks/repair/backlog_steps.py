"""Finds a step of a clock inside a backlog that is still draining.

Receipts show a step only once its array delivers live again, which may be minutes after its backlog began.
Until then every report after the step would be misdated. But other arrays located the sounds of that time, so
the newest reports of each backlog are set against those. `dating.py` then finds the step's moment.
"""

import numpy as np

from soundfix.calibrate.clocks.repair.stretches import LATE_S
from soundfix.calibrate.repair.resector import blur_of, guess_of
from soundfix.calibrate.resect.case import OFFSET, Case, tabulate_heard
from soundfix.calibrate.resect.fit import EARSHOT, Fit
from soundfix.calibrate.resect.lone import lone_shares
from soundfix.calibrate.resect.search import LAG_REACH_S, SAME_LAG_S, find_clock, lags, pile_sizes
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.sound_reservoir import SoundReservoir, spot_weights
from soundfix.calibrate.state.working_map import WANDER, ClockState, WorkingMap, site_time_s
from soundfix.model.arrays import Table
from soundfix.model.calibration import clock_sigma_s
from soundfix.model.tables import ranks

_LEAST_REPORTS = 20  # of one array in one round; a slower backlog is nearly live, or nearly over
_MOST_REPORTS = 100
_MOST_ARRAYS = 60  # One round tries so many, in turn.
_LEAST_STEP_S = 0.2  # The locator mostly makes one sound of closer twins, so a smaller step can wait.
_STEP_SIGMAS = 3.0  # of a clock that has not been followed through its outage


class BacklogSteps:
    """Reads the intake from where it left off."""

    def __init__(self, working_map: WorkingMap, intake: Intake, evidence: SoundReservoir) -> None:
        self._working_map, self._intake, self._evidence = working_map, intake, evidence
        self._next_id = self._num_tried = 0

    def find(self, effort: Effort) -> None:
        """Carry on the clock of each array whose newest late reports fit sounds only with a step."""
        working_map, intake = self._working_map, self._intake
        is_behind = ~intake.leads.live & (working_map.clock_states() == ClockState.TRACKED)
        reports, self._next_id = intake.of(is_behind, self._next_id), intake.last_id + 1
        rows, made_s = working_map.read(reports)
        is_late = (rows == working_map.arrays["clock"][reports["array"]]) & (
            reports["received_s"] - made_s > LATE_S
        )
        # A backlog that has been overtaken is of the clock before a step, and not of the one after it.
        counts = np.bincount(reports["array"], np.where(is_late, 1.0, -np.inf))
        if not len(arrays := np.flatnonzero(counts >= _LEAST_REPORTS)):
            return
        arrays = np.roll(arrays, -self._num_tried)[:_MOST_ARRAYS]
        self._num_tried += len(arrays)
        reports = reports.compress(np.isin(reports["array"], arrays))
        reports = reports.take(np.argsort(reports["array_time_s"], kind="stable"))
        reports = reports.compress(ranks(reports["array"][::-1])[::-1] < _MOST_REPORTS)
        landmarks = self._evidence.all_landmarks()
        for array in arrays.tolist():
            self._try(array, reports.compress(reports["array"] == array), landmarks, effort)

    def _try(self, array: int, reports: Table, landmarks: Table, effort: Effort) -> None:
        working_map, noise = self._working_map, self._working_map.calibration.noise
        placement = working_map.placements[working_map.arrays["placement"][array]]
        clock = working_map.clocks[working_map.arrays["clock"][array]]
        first_s, last_s = site_time_s(clock, reports["array_time_s"][[0, -1]])
        span = np.searchsorted(landmarks["time_s"], [first_s - 2 * LAG_REACH_S, last_s + LAG_REACH_S])
        near = landmarks[slice(*span)]
        range_m = np.linalg.norm(near["position_m"] - placement["position_m"], axis=1)
        is_own = near["frame"] == working_map.regions["frame"][placement["region"]]
        if not len(near := near.compress(is_own & (range_m < EARSHOT * working_map.half_range_m))):
            return
        near["weight"], held = spot_weights(near, near), guess_of(placement, clock)
        heard = tabulate_heard(reports, lone_shares(reports), noise, WANDER)
        effort.spend(Task.FIT_REPORT, len(heard))
        lags_s = lags(case := Case(heard, near, noise.path_sigma_s_per_m), held)[0]
        least_s = _LEAST_STEP_S + _STEP_SIGMAS * float(clock_sigma_s(clock, reports["array_time_s"][-1]))
        if not len(lags_s) or abs(lags_s[pile_sizes(lags_s, SAME_LAG_S).argmax()]) < least_s:
            return
        if not isinstance(found := find_clock(case, held, blur_of(placement)), Fit):
            return
        shown_s = case.middle_array_time_s
        if abs(step_s := float(held.site_time_s(shown_s) - found.guess.site_time_s(shown_s))) > least_s:
            first = reports[np.argmax(found.verdict.explained)]
            until_s = float(found.guess.site_time_s(first["array_time_s"]))
            rows = self._intake.end_segments(np.array([array]), until_s, int(first["id"]))
            working_map.step_clocks(rows, step_s, float(found.sigmas[OFFSET]))
