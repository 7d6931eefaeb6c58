"""The ground under a point, as a plane through the arrays round it. Sounds are made on the ground.

A mean of the arrays' heights would do on level ground. On a slope it is tens of metres out, always toward the
middle of the arrays, so a solve that believed it would flatten the mountains and spread the map.
"""

from typing import TypeVar

import numpy as np
from scipy import sparse
from scipy.spatial import KDTree

from soundfix.model.arrays import Floats, Ints
from soundfix.model.jit import inlined

HEIGHT_SIGMA_M = 4.0
"""A sound is made within a few metres of the ground, and arrays hang a few metres above it."""
LEAST_ROUGHNESS = 0.04  # however smooth the arrays' heights, there are gullies and knolls between them
RIDGED_SLOPE = 0.08
"""On gentler ground the errors of the heights make up most of any detour."""
# Roughness is measured at about this range. The ground leaves a plane with the square of the range.
_USUAL_RANGE_M = 250.0
_NUM_NEIGHBOURS = 8
_CRESTS = 0.3, 0.5, 0.7  # the shares of a path at which a ridge is sought
_CELLS_A_PATH = 6  # of the grid of heights; with four, a sharp crest is blunted
_CLEARANCE_M = 3.0  # arrays and sounds are about this far above the ground that they outline
_CLOSEST_M = 50.0  # between nearer arrays a difference in height is mostly that of their masts

_Value = TypeVar("_Value", float, Floats)


@inlined
def plane_weight(range_m2: _Value, roughness: float) -> _Value:
    """Return the precision with which an array at this squared range lies on the point's plane."""
    return 1 / (HEIGHT_SIGMA_M**2 + (roughness / _USUAL_RANGE_M * range_m2) ** 2)


@inlined
def gradient_covariance(xx: _Value, xy: _Value, yy: _Value, slope: float) -> tuple[_Value, _Value, _Value]:
    """Return xx, xy and yy from the arrays' weighted scatter, and the sigma of the site's slopes."""
    xx, yy = xx + 1 / slope**2, yy + 1 / slope**2
    scale = 1 / (xx * yy - xy * xy)
    return yy * scale, -xy * scale, xx * scale


def plane_shares(offset_m: Floats, starts: Ints, roughness: float, slope: float) -> tuple[Floats, Floats]:
    """Return each array's share in the height of its point's ground, and the variance of each height.

    The (n, 2) offsets of the arrays round point j are offset_m[starts[j]:starts[j + 1]].
    """
    point = np.repeat(np.arange(len(starts) - 1), np.diff(starts))

    def total(values: Floats) -> Floats:
        return np.add.reduceat(values, starts[:-1])

    range_m2 = np.vecdot(offset_m, offset_m)
    weight = plane_weight(range_m2, roughness)
    mean_share = weight / total(weight)[point]
    east_m, north_m = (total(mean_share * column) for column in offset_m.T)
    x, y = offset_m[:, 0] - east_m[point], offset_m[:, 1] - north_m[point]
    xx, xy, yy = gradient_covariance(
        total(weight * x * x), total(weight * x * y), total(weight * y * y), slope
    )
    by_x, by_y = xx * east_m + xy * north_m, xy * east_m + yy * north_m
    variance_m2 = HEIGHT_SIGMA_M**2 + roughness**2 * np.minimum.reduceat(range_m2, starts[:-1])
    shares = mean_share - weight * (x * by_x[point] + y * by_y[point])
    return shares, variance_m2 + east_m * by_x + north_m * by_y


def plane_matrix(xy_m: Floats, points_m: Floats | None, roughness: float, slope: float) -> sparse.csr_array:
    """Return the matrix from heights at `xy_m` to those at some points, or to each from the others."""
    first = 1 + (points_m is None)
    points_m, count = xy_m if points_m is None else points_m, min(_NUM_NEIGHBOURS, len(xy_m) + 1 - first)
    nearest = KDTree(xy_m).query(points_m, range(first, first + count))[1]
    starts = count * np.arange(len(points_m) + 1)
    shares = plane_shares((xy_m[nearest] - points_m[:, None]).reshape(-1, 2), starts, roughness, slope)[0]
    return sparse.csr_array((shares, nearest.ravel(), starts), shape=(len(points_m), len(xy_m)))


def over_ridges(
    ground_m: Floats, from_m: Floats, span_m: Floats, roughness: float, slope: float
) -> tuple[Floats, Floats]:
    """Return how much longer each path is if it bends over the ground, and how much more steeply it starts.

    They are in metres and radians. All three tables are (n, 3), and `ground_m` holds points near the ground,
    such as arrays and located sounds.
    """
    range_m, level_m = np.linalg.norm(span_m, axis=1), np.hypot(span_m[:, 0], span_m[:, 1])
    longest_m, climb_rad = np.zeros((2, len(span_m)))
    points_m = from_m + np.multiply.outer(_CRESTS, span_m)
    cell_m = max(float(np.median(level_m)), _CLOSEST_M) / _CELLS_A_PATH
    heights_m = _heights_m(ground_m, points_m.reshape(-1, 3)[:, :2], cell_m, roughness, slope)
    for along, point_m, height_m in zip(_CRESTS, points_m, heights_m.reshape(len(_CRESTS), -1), strict=True):
        blocked_m = np.maximum(height_m - point_m[:, 2], 0.0)
        bent_m = np.hypot(along * range_m, blocked_m) + np.hypot((1 - along) * range_m, blocked_m)
        longest_m = np.maximum(longest_m, bent_m - range_m)
        crest_rad = np.arctan2(height_m - _CLEARANCE_M - from_m[:, 2], along * level_m)
        climb_rad = np.maximum(climb_rad, crest_rad - np.arctan2(span_m[:, 2], level_m))
    return longest_m, climb_rad


def _heights_m(ground_m: Floats, xy_m: Floats, cell_m: float, roughness: float, slope: float) -> Floats:
    """Return the ground's height at some points. Where they are dense, it is interpolated from a grid."""
    cells, shares = np.divmod((xy_m - (low_m := xy_m.min(axis=0))) / cell_m, 1.0)
    width = cells[:, 1].max() + 2
    keys, cell = np.unique(cells @ [width, 1], return_inverse=True)
    corners, corner = np.unique(keys + np.array([[0], [1], [width], [width + 1]]), return_inverse=True)
    is_dense = len(corners) < len(xy_m)
    at_m = low_m + cell_m * np.column_stack(np.divmod(corners, width)) if is_dense else xy_m
    heights_m: Floats = plane_matrix(ground_m[:, :2], at_m, roughness, slope) @ ground_m[:, 2]
    if not is_dense:
        return heights_m
    south_west, north_west, south_east, north_east = heights_m[corner].take(cell, axis=1)
    west = south_west + shares[:, 1] * (north_west - south_west)
    east = south_east + shares[:, 1] * (north_east - south_east)
    return np.asarray(west + shares[:, 0] * (east - west))


def measure_ground(positions_m: Floats) -> tuple[float, float]:
    """Return the slope and the roughness of the ground under some arrays, each for a metre of distance.

    The slope is the rise from one array to the next. The roughness is what a plane leaves of that.
    """
    if len(positions_m) < 2:
        return LEAST_ROUGHNESS, LEAST_ROUGHNESS
    apart_m, nearest = KDTree(positions_m[:, :2]).query(positions_m[:, :2], [2])
    z_m, apart_m = positions_m[:, 2], np.maximum(apart_m[:, 0], _CLOSEST_M)
    slope = max(float(np.sqrt(np.mean(((z_m[nearest[:, 0]] - z_m) / apart_m) ** 2))), LEAST_ROUGHNESS)
    left_m = plane_matrix(positions_m[:, :2], None, slope / 2, slope) @ z_m - z_m
    return slope, float(np.clip(np.sqrt(np.mean((left_m / apart_m) ** 2)), LEAST_ROUGHNESS, slope))
