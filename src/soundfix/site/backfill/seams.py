"""Finds the seams that an epoch has closed. A seam is a line across which a map's arrays did not agree.

They were in two frames, one side lay aside from the other, or a part did not read the other side. Each side
may then have published its own view of the sounds between them. Only the arrays beside a seam are named,
since a second look costs much.
"""

import numpy as np
from scipy.spatial import KDTree

from soundfix.model.arrays import Floats, Ints, Mask
from soundfix.site.epochs.epoch import Epoch

_REACH_HALF_RANGES = 2.0  # A sound that both sides locate has an array on each within this of the other side.
# Any full margin is wider than this, so a border that moves across sound ground closes no seam.
_THIN_MARGIN_HALF_RANGES = 1.1
_NUM_NEIGHBOURS = 16  # About so many arrays hear one sound.
SLIGHT_STRAIN_M, GROSS_STRAIN_M = 12.0, 40.0
"""Paths that are out by less than the first double no sound. By less than the second, they lose none."""
_FEWEST_ARRAYS = 3  # Fewer on one side could locate no sound of their own.


def joined_seams(earlier: Epoch, epoch: Epoch) -> Ints:
    """Return the arrays that now share a frame with near ones that were in another frame, or hidden."""
    is_absorbed = np.isin(epoch.placed, epoch.absorbed_since(earlier))
    if not is_absorbed.any():
        return epoch.placed[:0]
    former, known = np.full(len(epoch.placed), -1), np.isin(epoch.placed, earlier.placed)
    former[known] = earlier.frames_of(epoch.placed[known])
    reach_m = _REACH_HALF_RANGES * epoch.calibration.noise.half_range_m.max()
    xy_m, beside = epoch.placed_ground_m, is_absorbed & ~known
    for frame in np.unique(former[known]):
        others = KDTree(xy_m[known & (former != frame)])
        beside[former == frame] = (
            others.query(xy_m[former == frame], distance_upper_bound=reach_m)[0] < np.inf
        )
    return np.asarray(epoch.placed[beside])


def mended_seams(earlier: Epoch, epoch: Epoch, least_m: float) -> Ints:
    """Return the arrays whose distances from several of their neighbours in one frame changed so much."""
    arrays = np.intersect1d(epoch.placed, earlier.placed, assume_unique=True)
    (then_m, then_s), (now_m, now_s) = _places(earlier, arrays), _places(epoch, arrays)
    arrays, then_m, now_m = (each[then_s == now_s] for each in (arrays, then_m, now_m))
    moved = np.flatnonzero(np.abs(now_m - then_m) > least_m / 2)
    if len(moved) < _FEWEST_ARRAYS:
        return epoch.placed[:0]
    xy_m, frames = epoch.ground_m[epoch.calibration.arrays["placement"][arrays]], earlier.frames_of(arrays)
    near = KDTree(xy_m, balanced_tree=False).query(xy_m[moved], min(_NUM_NEIGHBOURS, len(arrays)))[1]
    strain_m = np.abs(now_m[near] - now_m[moved, None]) - np.abs(then_m[near] - then_m[moved, None])
    strained: Mask = (np.abs(strain_m) > least_m) & (frames[near] == frames[moved, None])
    ends = np.unique(np.sort([np.repeat(moved, strained.sum(axis=1)), near[strained]], axis=0), axis=1)
    beside = arrays[np.bincount(ends.ravel(), minlength=len(arrays)) >= _FEWEST_ARRAYS]
    return np.asarray(beside if len(beside) >= _FEWEST_ARRAYS else beside[:0])


def widened_seams(epoch: Epoch, own: Mask, newly_read: Mask) -> Ints:
    """Return the own arrays of a part that have several near neighbours which it has only begun to read."""
    placed, xy_m = epoch.placed, epoch.placed_ground_m
    reach_m = _THIN_MARGIN_HALF_RANGES * epoch.calibration.noise.half_range_m.max()
    others = KDTree(xy_m[newly_read[placed]])
    apart_m, _ = others.query(xy_m[own[placed]], [_FEWEST_ARRAYS], distance_upper_bound=reach_m)
    return np.asarray(placed[own[placed]][apart_m[:, 0] < np.inf])


def _places(epoch: Epoch, arrays: Ints) -> tuple[np.ndarray, Floats]:
    """Return where some arrays stand, as x + iy, and since when."""
    placements, rows = epoch.calibration.placements, epoch.calibration.arrays["placement"][arrays]
    return placements["position_m"][rows, :2] @ [1, 1j], placements["from_s"][rows]
