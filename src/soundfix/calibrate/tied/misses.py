"""Finds the arrays that report, but not the sounds that are made near their places.

On a busy site an unmatched report cannot be given to any one sound, so such an array has no sightings by
which a search could judge its tie.
"""

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.state.association import Association
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.tables import widened

_FEWEST_TRIALS = 15.0  # An array near so many sounds, and with as many unmatched reports, can be judged.
_LEAST_MATCHED = 0.2  # In its right place it would have matched at least this share of those sounds.
_TRIALS_MEMORY = 30.0

_COUNTS = np.dtype([("trials", "f8"), ("matched", "f8"), ("unmatched", "f8")])


class Misses:
    """Fading counts, by array."""

    def __init__(self) -> None:
        self._counts = np.zeros(0, _COUNTS)

    def misplaced(self, heard: Association, tried: Mask, placements: Table, range_m: float) -> Ints:
        """Count the `tried` sounds within this range of present placements, and return the arrays that fail.

        Each spot should be tried once, since its paths' errors repeat. An array that fails begins afresh.
        """
        arrays, sound = heard.reports["array"], heard.matches["sound"]
        size = int(max(len(self._counts), arrays.max(initial=0) + 1, placements["array"].max() + 1))
        news = np.zeros(size, _COUNTS)
        tree = KDTree(heard.sounds["position_m"][tried])
        news["trials"][placements["array"]] = tree.query_ball_point(
            placements["position_m"], range_m, return_length=True
        )
        near = np.append(tried, False)[sound] & (heard.matches["range_m"] < range_m)
        news["matched"] = np.bincount(arrays, near, size)
        news["unmatched"] = np.bincount(arrays, (sound == NO_ROW) & (heard.matches["clock"] != NO_ROW), size)
        counts = self._counts = widened(self._counts, size)
        for name in _COUNTS.names or ():
            counts[name] = counts[name] * np.exp(-news["trials"] / _TRIALS_MEMORY) + news[name]
        failed = np.minimum(counts["trials"], counts["unmatched"]) >= _FEWEST_TRIALS
        failed &= counts["matched"] < _LEAST_MATCHED * counts["trials"]
        counts[failed] = 0
        return np.flatnonzero(failed)
