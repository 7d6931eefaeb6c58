"""Widens a district's ellipses while there are odds on a fault in its map, but too few to act on.

A slight fault shows mostly in its first sounds, and less once the clocks have followed it. So a doubt is
held for as long as the next solve takes to come, whatever the later sounds say.
"""

import numpy as np

from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.arrays import Floats
from soundfix.model.calibration import NO_ROW
from soundfix.model.tables import widened

# The doubt grows from the first sigma to the second between these odds. Well sites reach 5 now and then.
_NATS = (6.5, 20.0)
_SIGMAS_M = (20.0, 40.0)
_REACH_HALF_RANGES = 1.5  # only a wrong district's rim shows it, and nothing shows which side is wrong
_HELD_REPORTS = 100  # of each array; about two minutes at peak

_DOUBT = np.dtype([("sigma_m", "f8"), ("until_reports", "i8")])


class Suspicion:
    """Keeps a doubt for each array."""

    def __init__(self, working_map: WorkingMap) -> None:
        self._working_map, self._doubts = working_map, np.zeros(0, _DOUBT)

    def note(self, nats: Floats) -> None:
        """Take the log odds on a fault round each placement."""
        working_map = self._working_map
        nats = np.append(nats, 0.0)[working_map.arrays["placement"]]
        if not len(suspects := np.flatnonzero(nats > _NATS[0])):
            return
        arrays = np.flatnonzero(
            working_map.arrays_near(suspects, _REACH_HALF_RANGES * working_map.half_range_m)
        )
        sigmas_m = np.interp(nats[working_map.nearest(arrays, suspects, 3)].max(axis=1), _NATS, _SIGMAS_M)
        sigmas_m = np.maximum(sigmas_m, self._by_array()[arrays])
        self._doubts["sigma_m"][arrays] = sigmas_m
        self._doubts["until_reports"][arrays] = working_map.arrays["num_reports"][arrays] + _HELD_REPORTS

    def sigmas_m(self) -> Floats:
        """Return, by placement, the error on each axis that it may share with its neighbours."""
        rows, sigmas_m = self._working_map.arrays["placement"], np.zeros(len(self._working_map.placements))
        sigmas_m[rows[rows != NO_ROW]] = self._by_array()[rows != NO_ROW]
        return sigmas_m

    def _by_array(self) -> Floats:
        doubts = self._doubts = widened(self._doubts, len(self._working_map.arrays))
        return np.asarray(
            doubts["sigma_m"] * (self._working_map.arrays["num_reports"] < doubts["until_reports"])
        )
