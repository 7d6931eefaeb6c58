"""Solves clocks together wherever several neighbours have lately stepped, however the steps were found.

A slight step of a whole district shows only along its edge. Repairs of single clocks then move arrays from
one side of the edge to the other, and never remove it. A step that was repaired from its first few sounds can
leave a smooth error, which no two neighbours show. One solve of all the clocks round the steps finds either.
"""

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.clocks.repair.queues import REACH_M
from soundfix.calibrate.clocks.repair.resync import Resync
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.sound_reservoir import SoundReservoir
from soundfix.calibrate.state.working_map import ClockState, WorkingMap
from soundfix.model.arrays import Table
from soundfix.model.calibration import Reason

_LEAST_ARRAYS = 3  # So many slight steps near each other may be the edge of a district's.
_SLIGHT_STEP_S = 0.25  # A larger step cannot hide, so each of its clocks is repaired.
_LARGE_WEIGHT = 0.25  # Such a step counts for less, since a few are held in place by the arrays round them.
_LEAST_STEP_S = 0.02  # A misfit of the air or the map can pass for a smaller step.
_WAIT_REPORTS = 20  # So many for each array show a smooth error of about 10 ms.
_MEMORY_S = 120.0  # A site that needs longer for them is slow, and its filter follows all clocks jointly.
_FREE_M = 2 * REACH_M  # The clocks so near to the steps are solved, which takes in a district's inside.
_FIRST_QUANTILE = 0.1  # Of the steps' times. Those that were found late are dated late.
_TILTED_SHARE = (
    0.15  # Fewer clocks that seem slightly out may show a fault of the map, which they would hide.
)
_DOUBLING_S = 0.05  # Clocks that are so far out make a second copy of a sound.
_STEPPED_SHARE = 0.03  # Fewer of those are left to the audit.


class StepReview:
    """Finds the steps to review in the working map's record of changes."""

    def __init__(self, working_map: WorkingMap, intake: Intake, evidence: SoundReservoir) -> None:
        self._working_map, self._intake, self._evidence = working_map, intake, evidence
        self._solved_s = -np.inf
        self._cleared_number = 0
        """The newest change at the last review that found nothing to correct."""

    def review(self, now_s: float, effort: Effort) -> None:
        """Solve once enough has been heard, and then again until the clocks are found right."""
        working_map, intake, steps = self._working_map, self._intake, self._clustered_steps(now_s)
        if not len(steps):
            return
        stepped, since_s = np.unique(steps["array"]), float(np.quantile(steps["time_s"], _FIRST_QUANTILE))
        heard = intake.since(intake.first_id_after(max(since_s, self._solved_s)))
        if np.isin(heard["array"], stepped).sum() < _WAIT_REPORTS * len(stepped):
            return
        free = working_map.arrays_near(stepped, _FREE_M) & (working_map.clock_states() == ClockState.TRACKED)
        found, self._solved_s = Resync(np.flatnonzero(free), since_s, working_map, intake, effort), now_s
        is_wrong = found.share_out() > _TILTED_SHARE or found.share_out(_DOUBLING_S) > _STEPPED_SHARE
        if is_wrong and found.fits_better(effort):
            found.adopt(self._evidence)
        else:
            self._cleared_number = int(steps["number"].max())

    def _clustered_steps(self, now_s: float) -> Table:
        """Return the `CHANGE` rows of the unreviewed steps that have several others near them."""
        working_map, changes = self._working_map, self._working_map.changes.table
        steps = changes[(changes["what"] == Reason.CLOCK_STEPPED) & (changes["time_s"] > now_s - _MEMORY_S)]
        steps = steps[(np.abs(steps["step_s"]) > _LEAST_STEP_S) & (steps["number"] > self._cleared_number)]
        if len(steps) < _LEAST_ARRAYS:
            return changes[:0]
        steps = steps[working_map.clock_states()[steps["array"]] == ClockState.TRACKED]
        arrays, firsts, of_step = np.unique(steps["array"], return_index=True, return_inverse=True)
        rows = working_map.arrays["placement"][arrays]
        frames_m = 2 * _FREE_M * working_map.frame_of_placements()[rows]
        places_m = np.column_stack([working_map.placements["position_m"][rows, :2], frames_m])
        is_slight = np.abs(steps["step_s"][firsts]) < _SLIGHT_STEP_S
        num_slight, num_large = (
            KDTree(places_m[chosen]).query_ball_point(places_m, _FREE_M, return_length=True)
            for chosen in (is_slight, ~is_slight)
        )
        return np.asarray(steps[(num_slight + _LARGE_WEIGHT * num_large)[of_step] >= _LEAST_ARRAYS])
