"""Solves clocks together again soon after many of them have stepped, however the steps were found.

A step is repaired from its first few sounds. That can leave a smooth error across the clocks, which no two
neighbours show, and which the tracker's filters, one for each clock, take minutes to remove.
"""

import numpy as np

from soundfix.calibrate.clocks.repair.offsets import sharpen
from soundfix.calibrate.clocks.repair.queues import REACH_M
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.sound_reservoir import SoundReservoir
from soundfix.calibrate.state.working_map import ClockState, WorkingMap
from soundfix.model.arrays import Ints
from soundfix.model.calibration import Reason

_LEAST_ARRAYS = 12  # Fewer stepped clocks are held in place by the arrays round them.
_WAIT_REPORTS = 15  # So many for each array show a smooth error of about 10 ms.
_MEMORY_S = 120.0  # A site that needs longer for them is slow, and its filter follows all clocks jointly.
_PRIOR_S = 0.3  # A prior this wide does not hold back an error that many clocks share.
_MATCHING_SIGMAS_S = (0.012,)  # Neighbouring clocks already agree this well.
_LEAST_ERROR_S = 0.025  # The tracker is left to remove a smaller error.
_WRONG_SHARE = 0.1  # The answer is adopted if this share of the stepped clocks have a larger one.
_LEFT_SHARE = 0.3  # It must also leave no more than this share of the wrong clocks as they are.
_KNOWN_SIGMA_S = 0.015  # A clock that the sounds tell less well is left as it is.


class StepReview:
    """Finds the steps to review in the working map's record of changes."""

    def __init__(self, working_map: WorkingMap, intake: Intake, evidence: SoundReservoir) -> None:
        self._working_map, self._intake, self._evidence = working_map, intake, evidence
        self._solved_s = -np.inf
        self._cleared_number = 0
        """The newest change at the last review that found the clocks right."""

    def review(self, now_s: float, effort: Effort) -> None:
        """Solve once enough has been heard, and then again until the clocks are found right."""
        working_map, intake, changes = self._working_map, self._intake, self._working_map.changes.table
        steps = changes[(changes["what"] == Reason.CLOCK_STEPPED) & (changes["time_s"] > now_s - _MEMORY_S)]
        steps = steps[working_map.clock_states()[steps["array"]] == ClockState.TRACKED]
        stepped = np.unique(steps["array"])
        if len(stepped) < _LEAST_ARRAYS or steps["number"].max() <= self._cleared_number:
            return
        first_id = intake.first_id_after(max(float(np.median(steps["time_s"])), self._solved_s))
        if np.isin(intake.since(first_id)["array"], stepped).sum() >= _WAIT_REPORTS * len(stepped):
            self._solved_s = now_s
            if len(corrected := self._correct(stepped, first_id, now_s, effort)):
                placement_ids = working_map.placements["id"][working_map.arrays["placement"][corrected]]
                self._evidence.forget_reports(placement_ids, float(steps["time_s"].min()))
            else:
                self._cleared_number = int(steps["number"].max())

    def _correct(self, stepped: Ints, first_id: int, now_s: float, effort: Effort) -> Ints:
        """Return the arrays whose clocks it corrects.

        The neighbours are solved too, since some may have steps that are not found yet. But only new segments
        are moved, so that the past stays right.
        """
        working_map, tracked = self._working_map, self._working_map.clock_states() == ClockState.TRACKED
        free = np.flatnonzero(working_map.arrays_near(stepped, REACH_M) & tracked)
        near, rows = working_map.arrays_near(free, REACH_M) & tracked, working_map.arrays["clock"][free]
        reports = self._intake.of(near, first_id, 2 * _WAIT_REPORTS * int(near.sum()))
        found = sharpen(reports, working_map.draft(), rows, _MATCHING_SIGMAS_S, effort, prior_s=_PRIOR_S)
        known, has_stepped = found.sigmas_s < _KNOWN_SIGMA_S, np.isin(free, stepped)
        # Sounds tell only differences, so the clocks that have not stepped keep site time where it was.
        steady_s = found.steps_s[known & ~has_stepped]
        errors_s = known * (found.steps_s - (np.median(steady_s) if len(steady_s) else 0.0))
        clocks, wrong = working_map.clocks.take(rows), np.abs(errors_s) > _LEAST_ERROR_S
        new = clocks["from_array_time_s"] - clocks["offset_s"] > now_s - _MEMORY_S
        # To move only a part of the wrong clocks would set them against their neighbours.
        if wrong[has_stepped].mean() < _WRONG_SHARE or wrong[~new].sum() > _LEFT_SHARE * wrong.sum():
            return free[:0]
        working_map.shift_clocks(rows[new], errors_s[new])
        return np.asarray(free[new])
