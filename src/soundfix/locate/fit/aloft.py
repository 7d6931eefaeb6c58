"""Tells a bang in the air from one on the ground by its onsets, which needs no elevations.

From a height h, the way to an array at the level range d is about h² / 2d longer than d. So the nearest
arrays hear such a bang late. A fix's own height does not show that: it starts on the ground, where the times
say nothing about height, and arrays that give no elevations may have heights that are far out themselves.
So h² is fitted here, with all the arrays on one level. See journal/deciding-a-sounds-kind.md.
"""

import math

import numpy as np

from soundfix.compiler.small_matrices import invert
from soundfix.locate.kernels.kernel import kernel
from soundfix.model.arrays import Floats, Table
from soundfix.model.calibration import NO_ROW

WAY = np.dtype(
    [
        ("x_m", "f8"),  # this and the next are from the bang's fix to an array
        ("y_m", "f8"),
        ("length_m", "f8"),  # how far sound went between the fix's time and that array's onset
        ("variance_m2", "f8"),  # of that length, for the errors of the array's clock and place
    ]
)
SUMS_SHAPE = (5, 5)
"""That of the room which `is_aloft` needs for its sums."""

_X, _Y, _HEIGHT2, _START, _PULLS = range(5)
_ONSET_SIGMA_M = 7.0
_AIR_SHARE = 0.015  # The wind and the warmth of the air change a way by about this share.
_SLANT_SHARE = 0.375  # Slopes of s lengthen a way by about this many times s², as a share.
_FIX_SIGMA_M, _HEIGHT_SIGMA_M, _FIRST_HEIGHT_M = 40.0, 400.0, 100.0
_STEPS, _PLAIN_STEPS, _TAIL_DOF = 8, 2, 4.0  # After the plain steps, outliers lose their weight.
# A bang is aloft if h² passes that of any ground by so many sigmas. The ground may rise by the least height,
# or by so many of the site's slopes over the range of the nearest array.
_SIGMAS, _LEAST_HEIGHT_M, _SLOPES = 2.5, 40.0, 1.5


@kernel
def is_aloft(ways: Table, ground_slope: float, may_be_thunder: bool, sums: Floats) -> bool:
    """Return whether some `WAY` rows show that their bang was well above the ground.

    For a bang that is already doubted as thunder, it is enough that this is the likelier reading.
    """
    nearest, nearest_m = NO_ROW, math.inf
    for row in range(len(ways)):
        range_m = math.hypot(ways[row]["x_m"], ways[row]["y_m"])
        if range_m < nearest_m:
            nearest, nearest_m = row, range_m
    ground_m2 = max(_LEAST_HEIGHT_M, _SLOPES * ground_slope * nearest_m) ** 2
    height_m2, sigma_m2 = _fit(ways, NO_ROW, ground_slope, sums)
    if not height_m2 - (0.0 if may_be_thunder else _SIGMAS) * sigma_m2 > ground_m2:
        return False
    # The nearest array says most, but it may have missed the onset, so the others must agree.
    height_m2, _ = _fit(ways, nearest, ground_slope, sums)
    return height_m2 > ground_m2


@kernel
def _fit(ways: Table, left_out: int, ground_slope: float, sums: Floats) -> tuple[float, float]:
    """Return h² and its sigma, by reweighted Gauss-Newton."""
    x_m, y_m, height_m2, start_m, misfit = 0.0, 0.0, _FIRST_HEIGHT_M**2, 0.0, 0.0
    share = math.hypot(_AIR_SHARE, _SLANT_SHARE * ground_slope**2)
    for step in range(_STEPS):
        for i in range(_PULLS + 1):
            for j in range(_PULLS):
                sums[i, j] = 0.0
        sums[_X, _X] = sums[_Y, _Y] = _FIX_SIGMA_M**-2
        sums[_HEIGHT2, _HEIGHT2] = _HEIGHT_SIGMA_M**-4
        for i, value in enumerate((x_m, y_m, height_m2)):
            sums[_PULLS, i] = -sums[i, i] * value
        misfit = 0.0
        for row in range(len(ways)):
            if row == left_out:
                continue
            way = ways[row]
            east_m, north_m = x_m - way["x_m"], y_m - way["y_m"]
            level_m2 = east_m * east_m + north_m * north_m
            range_m = math.sqrt(level_m2 + height_m2)
            residual_m = way["length_m"] - range_m - start_m
            weight = 1 / (way["variance_m2"] + _ONSET_SIGMA_M**2 + share**2 * level_m2)
            if step >= _PLAIN_STEPS:
                weight *= (_TAIL_DOF + 1) / (_TAIL_DOF + weight * residual_m**2)
            misfit += weight * residual_m**2
            slopes = east_m / range_m, north_m / range_m, 0.5 / range_m, 1.0
            for i in range(_PULLS):
                sums[_PULLS, i] += weight * residual_m * slopes[i]
                for j in range(_PULLS):
                    sums[i, j] += weight * slopes[i] * slopes[j]
        invert(sums, 4)
        x_m, y_m, start_m = x_m + _step(sums, _X), y_m + _step(sums, _Y), start_m + _step(sums, _START)
        height_m2 = max(height_m2 + _step(sums, _HEIGHT2), height_m2 / 4)
    # Onsets that fit no point, such as those of a shot and of its rumble, prove less.
    return height_m2, math.sqrt(sums[_HEIGHT2, _HEIGHT2] * max(misfit / max(len(ways) - _PULLS, 1), 1.0))


@kernel
def _step(sums: Floats, unknown: int) -> float:
    total = 0.0
    for other in range(_PULLS):
        total += sums[unknown, other] * sums[_PULLS, other]
    return total
