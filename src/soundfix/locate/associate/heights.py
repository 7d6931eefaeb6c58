"""A start's height, without a fit. On steep ground a path is tens of metres longer than it is on the map."""

import math

from soundfix.compiler.simd import where
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.model.ground import HEIGHT_SIGMA_M
from soundfix.model.jit import inlined
from soundfix.model.measurement import Sensing

# On gentler slopes than this a usual path is under 2 m longer than on the map, so heights are ignored.
_LEAST_SLOPE = 0.1
# A steeper elevation than this sine is more likely wild than true.
_STEEPEST = 0.8
# A path of slope s is s² / 2 longer, and two paths differ by about this many times s², as a sigma.
_SLANT_SHARE = 0.75


@kernel
def pair_slant_var_m2(laws: Record) -> float:
    """Return the variance of what slopes add to one path more than to another, which no bearing shows."""
    return float((_SLANT_SHARE * laws["ground_slope"] ** 2 * laws["typical_half_range_m"] / 2) ** 2)


@inlined
def guess_height(
    laws: Record, triple: tuple[Record, Record, Record], x_m: float, y_m: float
) -> tuple[float, float]:
    """Return the height of a sound at a point, or NaN, and the variance that its error adds to a range.

    Each array suggests its own height, the less surely the farther off it is, and that of its ray there.
    """
    slope = laws["ground_slope"]
    if slope < _LEAST_SLOPE:
        return math.nan, 0.0
    total, height_m = 0.0, 0.0
    for heard in triple:
        range_m2, rise = (x_m - heard["x_m"]) ** 2 + (y_m - heard["y_m"]) ** 2, heard["toward_z"]
        weight = 1 / (HEIGHT_SIGMA_M**2 + slope**2 * range_m2)
        total, height_m = total + weight, height_m + weight * heard["z_m"]
        has_rise = heard["aimed"] & (heard["sensing"] == Sensing.FULL.value) & (abs(rise) < _STEEPEST)
        weight = has_rise / (HEIGHT_SIGMA_M**2 + (heard["elevation_var"] + heard["tilt_var"]) * range_m2)
        ray_m = where(has_rise, heard["z_m"] + rise * math.sqrt(range_m2 / (1 - rise**2)), 0.0)
        total, height_m = total + weight, height_m + weight * ray_m
    return float(height_m / total), float(slope**2 / total)
