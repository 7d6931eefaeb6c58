"""Measures a smooth bend of the map from the residuals of matched reports.

A bend has no edge, so every report is still matched. But it turns and stretches each patch of the map by its
own small amount, which is the patch's strain. A turned patch hears every bearing to one side, and a stretched
one hears far sounds early. Where the strains of an area differ, its places are out by about their scatter
times the area's radius.
"""

import numpy as np

from soundfix.calibrate.georeference.distortion import patches_of
from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.arrays import Floats, Ints
from soundfix.model.tables import widened

_MEMORY_REPORTS = 25.0  # An array's residuals fade over so many reports, which is half a minute at peak.
_MOST_SIGMAS = 3.0  # A residual counts for no more, since it may be an echo's.
_AREA_PATCHES = 16  # An area is about 4 km across. Its median patch is not moved by one wrong district.
_LEAST_ARRAYS = 40  # In a smaller frame every patch hears the same sounds, so their strains are not separate.
_VAGUE_STRAIN = 0.1  # This is the sigma of a strain that no report has measured.
_USUAL_STRAINS = np.array([0.003, 0.001])  # Hills and uneven air give a right map this stretch and this turn.
_BENT_MISFIT = 5.0  # This is the median patch's sum of two squared sigmas. A right map gives 1.4 or less.
_TURNED_MISFIT = 1.0  # The turns must give this much, since a front of cold air looks like a stretch.
_SIGMAS_PER_MEDIAN = 1.2  # A strain's root mean square is this many times its median size.

# The normal equations of one array's stretch and turn.
_SUMS = np.dtype([("score", "f8", 2), ("information", "f8", 2)])


class Bending:
    """Keeps the evidence of each array's newest reports."""

    def __init__(self, working_map: WorkingMap) -> None:
        self._working_map, self._sums = working_map, np.zeros(0, _SUMS)

    def note(self, trusted: Association) -> None:
        """Take sounds that are surely real, with only their own reports."""
        sums = self._sums = widened(self._sums, len(self._working_map.arrays))
        matches, arrays, sound = trusted.matches, trusted.reports["array"], trusted.matches["sound"]
        sigma = np.where(matches["sigma"][:, :2] > 0, matches["sigma"][:, :2], np.inf)
        residual = np.nan_to_num(matches["residual"][:, :2] / sigma).clip(-_MOST_SIGMAS, _MOST_SIGMAS)
        # A sound's own time takes up the stretch of its mean range.
        beyond_m = matches["range_m"] - trusted.mean(matches["range_m"])[sound]
        speed_mps = self._working_map.regions["speed_mps"][trusted.sounds["region"][sound]]
        slope = np.column_stack([beyond_m / speed_mps, np.ones(len(sound))]) / sigma
        kept = np.exp(-np.bincount(arrays, minlength=len(sums)) / _MEMORY_REPORTS)[:, None]
        information = slope**2 * (1 - matches["leverage"][:, :2]).clip(0)
        for name, values in (("score", slope * residual), ("information", information)):
            sums[name] = kept * sums[name] + _summed(arrays, values, len(sums))

    def sigmas_m(self) -> Floats:
        """Return, by array, the error on each axis that a bend gives it, or 0 where none shows."""
        working_map, frames = self._working_map, self._working_map.frame_of_arrays()
        self._sums, sigmas_m = widened(self._sums, len(frames)), np.zeros(len(frames))
        for frame in working_map.frames():
            if len(arrays := np.flatnonzero(frames == frame)) >= _LEAST_ARRAYS:
                sigmas_m[arrays] = self._of_frame_m(arrays)
        return sigmas_m

    def _of_frame_m(self, arrays: Ints) -> Floats:
        placements = self._working_map.placements[self._working_map.arrays["placement"][arrays]]
        patch, sums = patches_of(placements, fewest=1), self._sums[arrays]
        count, area = int(patch.max()) + 1, patch // _AREA_PATCHES
        score, information = (
            _summed(patch, sums[name], count).reshape(area.max() + 1, -1, 2)
            for name in ("score", "information")
        )
        variance = 1 / (information + _VAGUE_STRAIN**-2)
        squares = (score * variance - np.median(score * variance, axis=1, keepdims=True)) ** 2
        misfit = squares / (variance + _USUAL_STRAINS**2)
        is_bent = np.median(misfit.sum(axis=2), axis=1) > _BENT_MISFIT
        is_bent &= np.median(misfit[:, :, 1], axis=1) > _TURNED_MISFIT
        strain = _SIGMAS_PER_MEDIAN * np.sqrt(np.median(squares.sum(axis=2), axis=1))
        xy_m, sizes = placements["position_m"][:, :2], np.bincount(area)
        arms_m = xy_m - (_summed(area, xy_m, len(sizes)) / sizes[:, None])[area]
        radius_m = np.sqrt(np.bincount(area, np.vecdot(arms_m, arms_m)) / sizes)
        return np.asarray((is_bent * strain * radius_m)[area])


def _summed(groups: Ints, pairs: Floats, count: int) -> Floats:
    """Return (count, 2): the sum of each group's rows."""
    return np.column_stack([np.bincount(groups, column, count) for column in pairs.T])
