"""Where a sound might be, from two or three reports and no iteration. Heights are mostly ignored.

These kernels have no branches, so they serve for vectors of reports too.
"""

import math

from soundfix.compiler.simd import where
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.model.jit import inlined

Point = tuple[float, float]

# Wide, because direction errors have heavy tails and the full fit judges afterwards.
_GATE_SIGMAS, _ASTRAY_SIGMAS = 3.5, 4.0
# About a direction's variance: rays that are parallel within their noise meet at the usual range.
_PARALLEL = 0.003


@kernel
def distance_m(a: Record, b: Record) -> float:
    return math.sqrt((a["x_m"] - b["x_m"]) ** 2 + (a["y_m"] - b["y_m"]) ** 2 + (a["z_m"] - b["z_m"]) ** 2)


@kernel
def timing_var_m2(a: Record, b: Record, onset_sigma_s: float, speed_mps: float) -> float:
    """Return the variance of the difference between two reports' ranges."""
    time_var = 2 * onset_sigma_s**2 + a["clock_var"] + b["clock_var"]
    return float(time_var * speed_mps**2 + a["position_var"] + b["position_var"])


@kernel
def can_share_sound(a: Record, b: Record, var_m2: float, speed_mps: float) -> bool:
    """Return whether sound needs as long between the two arrays as lies between their reports."""
    # Five per cent allows for wind and for a stale speed.
    excess_m = 0.95 * speed_mps * abs(a["time_s"] - b["time_s"]) - distance_m(a, b)
    return bool(max(excess_m, 0.0) ** 2 <= _GATE_SIGMAS**2 * var_m2)


@inlined
def directions_agree(a: Record, b: Record, var_m2: float, speed_mps: float) -> bool:
    """Return whether two aimed reports can point at one sound.

    The rays must close in on the side of the baseline that they point to, and the times must suit them.
    """
    ux, uy, vx, vy = a["east"], a["north"], b["east"], b["north"]
    parallax = ux * vy - uy * vx
    side = (b["x_m"] - a["x_m"]) * (uy + vy) - (b["y_m"] - a["y_m"]) * (ux + vx)
    converge = (parallax * side >= 0) | (
        parallax**2 <= _GATE_SIGMAS**2 * (a["bearing_var"] + b["bearing_var"])
    )
    error_m, error_var, _ = _disagreement(a, b, var_m2, speed_mps)
    return bool(converge & (error_m**2 <= _GATE_SIGMAS**2 * error_var))


@inlined
def may_agree(a: Record, b: Record, var_m2: float, speed_mps: float) -> bool:
    """Do the same for any two reports."""
    return bool(where(a["aimed"] & b["aimed"], directions_agree(a, b, var_m2, speed_mps), True))


@kernel
def mismatch(a: Record, b: Record, var_m2: float, speed_mps: float) -> tuple[float, float]:
    """Return the squared sigmas by which two aimed reports' times miss their rays, and a sigma in metres."""
    error_m, error_var, opening = _disagreement(a, b, var_m2, speed_mps)
    return error_m**2 / error_var, min(math.sqrt(error_var) / (opening + 1e-6), distance_m(a, b) / 2 + 1.0)


@inlined
def _disagreement(a: Record, b: Record, var_m2: float, speed_mps: float) -> tuple[float, float, float]:
    """Return the error of this equation, its variance, and the factor 1 + u·v.

    With bearings u and v and the baseline w from a to b, one sound gives c (t_a - t_b)(1 + u·v) = w·(u + v).
    """
    ux, uy, vx, vy = a["east"], a["north"], b["east"], b["north"]
    wx, wy = b["x_m"] - a["x_m"], b["y_m"] - a["y_m"]
    lead_m, opening = speed_mps * (a["time_s"] - b["time_s"]), 1 + ux * vx + uy * vy
    parallax, side_u, side_v = ux * vy - uy * vx, wx * uy - wy * ux, wx * vy - wy * vx
    error_m = lead_m * opening - wx * (ux + vx) - wy * (uy + vy)
    u_var, v_var, baseline_m2 = a["bearing_var"], b["bearing_var"], wx * wx + wy * wy
    error_var = u_var * (lead_m * parallax + side_u) ** 2 + v_var * (lead_m * parallax - side_v) ** 2
    # The last term is the second order, which is all that is left for a sound in line with the arrays.
    error_var += var_m2 * opening**2 + baseline_m2 * ((u_var + v_var) ** 2 + 0.02**2)
    return error_m, error_var, opening


@inlined
def cross_rays(a: Record, b: Record, c: Record, usual_range_m: float) -> tuple[float, float]:
    """Return the point nearest to the rays of those reports that are aimed. Two may be the same."""
    xx, xy, yy, x_sum, y_sum = 0.0, 0.0, 0.0, 0.0, 0.0
    for heard in (a, b, c):
        east, north, weight = heard["east"], heard["north"], where(heard["aimed"], 1.0, 0.0)
        x_m, y_m = heard["x_m"] + usual_range_m * east, heard["y_m"] + usual_range_m * north
        ray_xx, ray_xy, ray_yy = north * north + _PARALLEL, -east * north, east * east + _PARALLEL
        ray_xx, ray_xy, ray_yy = weight * ray_xx, weight * ray_xy, weight * ray_yy
        xx, xy, yy = xx + ray_xx, xy + ray_xy, yy + ray_yy
        x_sum, y_sum = x_sum + ray_xx * x_m + ray_xy * y_m, y_sum + ray_xy * x_m + ray_yy * y_m
    determinant = xx * yy - xy * xy
    return (yy * x_sum - xy * y_sum) / determinant, (xx * y_sum - xy * x_sum) / determinant


@inlined
def count_astray(
    reports: tuple[Record, Record, Record], x_m: float, y_m: float, var_m2: float, reach_m: float
) -> int:
    """Return how many of the reports point clearly away from a point, whose own variance is given.

    If it is NaN, or out of reach of any of them, all count.
    """
    astray = 0
    for heard in reports:
        east_m, north_m = x_m - heard["x_m"], y_m - heard["y_m"]
        ahead_m = heard["east"] * east_m + heard["north"] * north_m
        range_m2 = east_m**2 + north_m**2
        wide_m2 = range_m2 - max(ahead_m, 0.0) ** 2
        astray += where(range_m2 <= reach_m**2, 0, 3)
        astray += heard["aimed"] & (wide_m2 > _ASTRAY_SIGMAS**2 * (heard["bearing_var"] * range_m2 + var_m2))
    return min(astray, 3)


@inlined
def cross_times(a: Record, b: Record, c: Record, speed_mps: float) -> tuple[Point, Point]:
    """Return the two points that three reports' times fit exactly. Either may be NaN.

    A point is linear in its range from `a`, and that range solves a quadratic.
    """
    bx, by, cx, cy = b["x_m"] - a["x_m"], b["y_m"] - a["y_m"], c["x_m"] - a["x_m"], c["y_m"] - a["y_m"]
    b_lag_m, c_lag_m = speed_mps * (b["time_s"] - a["time_s"]), speed_mps * (c["time_s"] - a["time_s"])
    b_term, c_term = (bx * bx + by * by - b_lag_m**2) / 2, (cx * cx + cy * cy - c_lag_m**2) / 2
    scale = 1 / (bx * cy - by * cx + 1e-6)
    x_m, y_m = (cy * b_term - by * c_term) * scale, (bx * c_term - cx * b_term) * scale
    x_slope, y_slope = (by * c_lag_m - cy * b_lag_m) * scale, (cx * b_lag_m - bx * c_lag_m) * scale
    square, linear = x_slope**2 + y_slope**2 - 1, x_m * x_slope + y_m * y_slope
    discriminant = linear**2 - square * (x_m**2 + y_m**2)
    root, per_square = math.sqrt(max(discriminant, 0.0)), 1 / (square + 1e-12)
    one_m, other_m = (root - linear) * per_square, (-root - linear) * per_square
    least_m, x_m, y_m = max(0.0, max(-b_lag_m, -c_lag_m)), a["x_m"] + x_m, a["y_m"] + y_m
    # Noise can push two close roots off the real line, and the point between them is then the best guess.
    one_m = where(one_m >= least_m, one_m, math.nan)
    other_m = where((other_m >= least_m) & (discriminant >= 0), other_m, math.nan)
    return (x_m + one_m * x_slope, y_m + one_m * y_slope), (x_m + other_m * x_slope, y_m + other_m * y_slope)
