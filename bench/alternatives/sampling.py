"""A calibrator that reads a quarter of the time where the site is busy and settled, and all of it elsewhere.

It lost to reading everything, as journal/a-settled-calibrator.md tells. A large map now does much the same
(`calibrate/tracking/turns.py`), together with fewer audits.
`python -m bench.settled_calibrator --sampled` runs this one. Receipts are still read for every report.
"""

import numpy as np

from soundfix.calibrate.calibrator import Calibrator
from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.state.working_map import ClockState, PlacementState
from soundfix.calibrate.tracking.tracker import Tracker
from soundfix.calibrate.tracking.watch import MISFIT_ALARM

PERIOD_S = 64.0
READ_S = 16.0  # Everything is read for this long in each period.
BUSY_HZ = 0.4  # An array that reports less often, as the median of its neighbours do, needs all its sounds.
NEIGHBOURS = 9
MARGIN_M = 1000.0  # The arrays this near to one that needs its sounds are read too, to locate them.
SEARCH_REPORTS = 150  # An array that so many have not repaired no longer keeps its surroundings read.


class SamplingTracker(Tracker):
    """Between the times in which it reads everything, it reads only round the arrays that need it."""

    _is_whole = True

    def _stride(self, reports: np.ndarray, now_s: float, effort: Effort) -> Association:
        working_map, needy = self._working_map, self._needy(now_s)
        read = working_map.arrays_near(np.flatnonzero(needy), MARGIN_M)
        self._is_whole = now_s % PERIOD_S < READ_S or bool(read[reports["array"]].all())
        if self._is_whole:
            return super()._stride(reports, now_s, effort)
        # The margin hears sounds whose other hearers are not read, so its strays are no sign of a change.
        others = working_map.arrays[~needy]
        settled = super()._stride(reports[read[reports["array"]]], now_s, effort)
        working_map.suspect(np.flatnonzero(~needy), others["misfit"], others["since_id"])
        return settled.part(needy[settled.reports["array"]] | (settled.matches["sound"] >= 0))

    def _needy(self, now_s: float) -> np.ndarray:
        """Return the placed arrays that are in a quiet place, are not settled, or may have changed."""
        working_map, arrays = self._working_map, self._working_map.arrays
        recent = self._intake.since(self._intake.first_id_after(now_s - PERIOD_S))
        rates_hz = np.bincount(recent["array"], minlength=len(arrays)) / PERIOD_S
        placed = working_map.placement_states() > PlacementState.UNPLACED
        needy = working_map.clock_states() < ClockState.TRACKED
        needy &= arrays["num_reports"] - arrays["since_reports"] < SEARCH_REPORTS
        needy |= (arrays["misfit"] > MISFIT_ALARM) | (arrays["review_reports"] > 0)
        near = working_map.nearest(np.flatnonzero(placed), np.flatnonzero(placed), NEIGHBOURS)
        needy[placed] |= np.median(rates_hz[near], axis=1) < BUSY_HZ
        return needy & placed

    def _learn(self, settled: Association, effort: Effort) -> None:
        """The rates in the noise laws need an unbroken stretch, so they are learned only from such."""
        if self._is_whole:
            super()._learn(settled, effort)
        else:
            self._lesson = []


def sample(calibrator: Calibrator) -> None:
    """Give a new calibrator this tracker."""
    old = calibrator._tracker
    calibrator._tracker = SamplingTracker(old._working_map, old._intake, old._evidence, old._workers)
