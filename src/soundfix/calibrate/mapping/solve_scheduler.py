"""Decides when a settled frame has enough new evidence to be solved again."""

import numpy as np

from soundfix.calibrate.stage_options import SAMPLING, STAGES, SolveOptions
from soundfix.calibrate.state.sampling import is_large
from soundfix.calibrate.state.working_map import WorkingMap


class SolveScheduler:
    """Owns the schedule of the solves."""

    def __init__(self, working_map: WorkingMap, options: SolveOptions = STAGES.solves) -> None:
        self._working_map, self._options = working_map, options
        self._refined_s: dict[int, float] = {}
        self._hastened: dict[int, float] = {}
        """By frame: the reports an array at which it is refined, if it has not been by then."""

    def refine_soon(self, frame: int, num_reports: int | None = None) -> None:
        """Bring a frame's next solve forward to so many more reports an array, since it has been wrong."""
        self._hastened[frame] = self._working_map.mean_reports(frame) + (
            num_reports or self._options.after_fault_reports
        )

    def hastened_frames(self) -> set[int]:
        """Return the frames that still wait for such a solve."""
        return self._hastened.keys() & self._working_map.frames() if self._hastened else set()

    def frame_to_refine(self, now_s: float) -> int | None:
        """Return a frame that has enough new evidence, tidied for its solve. That renumbers the clocks."""
        working_map = self._working_map
        for frame in working_map.frames():
            due = working_map.frame_states[frame].refined_reports + self._wanted(frame, now_s)
            if working_map.mean_reports(frame) >= min(due, self._hastened.get(frame, due)):
                self._refined_s[frame] = now_s
                self._hastened.pop(frame, None)
                working_map.drop(np.zeros(len(working_map.placements), bool), now_s)
                working_map.regroup(frame)
                return frame
        return None

    def _wanted(self, frame: int, now_s: float) -> float:
        """Return how many new reports an array make a solve worth its cost."""
        working_map, options = self._working_map, self._options
        if now_s - self._refined_s.setdefault(frame, now_s) > options.leisure_s:
            return options.leisure_reports
        bending_m2 = working_map.placements["bending_covariance_m2"][working_map.members(frame)]
        hinged = np.median(np.trace(bending_m2, axis1=1, axis2=2)) > options.hinged_m**2
        growth = options.hinged_growth if hinged else options.growth
        wanted = growth * working_map.frame_states[frame].refined_reports
        if is_large(working_map):
            # Its passes took only a sample of the reports, so it goes by what its last solve had and left.
            # That outlives a restart, as the count of reports does not.
            placements = working_map.placements[["num_observations", "position_sigma_m"]]
            observed, sigma_m = (
                np.median(placements[name][working_map.members(frame)])
                for name in placements.dtype.names or ()
            )
            if observed <= SAMPLING.ample_observations and sigma_m > SAMPLING.sharp_m:
                wanted = min(wanted or np.inf, SAMPLING.solve_reports)
            elif not hinged:
                return np.inf
        return float(np.clip(wanted, options.fewest_reports, options.most_reports))
