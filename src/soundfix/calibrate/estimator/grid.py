"""The likelihood of a sound at each cell of a grid, with the arrays taken as independent."""

import math
from typing import NamedTuple

import numpy as np
from scipy.spatial.distance import cdist

from soundfix.calibrate.estimator.laws import VAGUE_FADE, WILD_SHARE, bearing_ratio, detection
from soundfix.model.arrays import Floats, Mask, Table
from soundfix.model.jit import compiled

ARRIVAL = np.dtype(
    [
        ("array", "i8"),
        ("position_m", "f8", 3),
        ("time_s", "f8"),  # without its array's lag
        ("sigma_s", "f8"),
        ("bearing_rad", "f8"),  # in the frame
        ("bearing_variance", "f8"),  # infinite if there is no bearing
        ("gain_s", "f8"),  # the density of a direct report with its label, over its rate as clutter
    ],
    align=True,
)
"""A report as a map reads it."""

CELL_SIGMA_M = 14.0
"""A sound is about so far from the middle of its cell, on each axis."""

_FARTHEST_HALF_RANGES = 1.7
_WILD_EXPONENT = 9.0  # A bearing whose density is lower than its peak by this logarithm is just wild.
_LEAST_RATIO = 0.3  # A report whose best likelihood ratio is lower adds next to nothing.
_SOFT_FROM, _SOFT_UNTIL, _SOFT_CURVE = -1.5, 2.0, 0.16  # Between those, a parabola stands for log(1 + e^v).


class Air(NamedTuple):
    speed_mps: float
    half_range_m: float


def lattice_m(arrays_m: Floats, cell_m: float, beyond_m: float) -> Floats:
    """Return the (n, 2) middles of the cells that are within some distance of any of the arrays."""
    low, high = (arrays_m.min(axis=0) - beyond_m) // cell_m, (arrays_m.max(axis=0) + beyond_m) // cell_m
    if np.prod(high - low) > len(arrays_m) * (2 * beyond_m / cell_m + 2) ** 2:
        # Arrays that are far apart would make one box of mostly empty ground.
        boxes = [lattice_m(each[None], cell_m, beyond_m) for each in arrays_m]
        return np.unique(np.concatenate(boxes), axis=0)
    axes = (np.arange(start, stop + 1) for start, stop in zip(low, high, strict=True))
    cells_m = cell_m * np.stack(np.meshgrid(*axes), axis=-1).reshape(-1, 2)
    is_near = np.zeros((high - low + 1).astype(int)[::-1], bool)
    _mark_discs(np.ascontiguousarray(arrays_m / cell_m - low), beyond_m / cell_m, is_near)
    return np.asarray(cells_m[is_near.ravel()])


@compiled
def _mark_discs(centres: Floats, radius: float, is_near: Mask) -> None:
    for x, y in centres:
        for row in range(max(math.ceil(y - radius), 0), min(math.ceil(y + radius), len(is_near))):
            half = math.sqrt(max(radius**2 - (row - y) ** 2, 0.0))
            is_near[row, max(math.floor(x - half) + 1, 0) : max(math.ceil(x + half), 0)] = True


def log_silence(cells_m: Floats, arrays_m: Floats, half_range_m: float) -> Floats:
    """Return the log chance that none of the arrays would report a sound in each cell."""
    heard = detection(cdist(cells_m[:, :2], arrays_m[:, :2]), half_range_m, VAGUE_FADE)
    return np.asarray(np.log1p(-heard).sum(axis=1))


def arrival_ratios(
    arrivals: Table, place_m: Floats, time_s: float, air: Air
) -> tuple[Floats, Floats, Floats]:
    """Return each arrival's likelihood ratio as the direct report of a sound, and its two errors."""
    paths_m = place_m - arrivals["position_m"]
    ranges_m = np.linalg.norm(paths_m, axis=1) + 1
    errors_s = arrivals["time_s"] - time_s - ranges_m / air.speed_mps
    errors_rad = np.arctan2(paths_m[:, 1], paths_m[:, 0]) - arrivals["bearing_rad"]
    pointing = bearing_ratio(errors_rad, arrivals["bearing_variance"] + (CELL_SIGMA_M / ranges_m) ** 2)
    heard, sigmas_s = detection(ranges_m, air.half_range_m, VAGUE_FADE), arrivals["sigma_s"]
    timing = np.exp(-((errors_s / sigmas_s) ** 2) / 2) / (math.sqrt(math.tau) * sigmas_s)
    return arrivals["gain_s"] * heard * timing * pointing, errors_s, errors_rad


def scan(
    cells_m: Floats, arrivals: Table, air: Air, from_s: float, until_s: float, step_s: float
) -> tuple[Floats, Floats]:
    """Return each cell's best time, and the log likelihood there over that of silence and clutter.

    The arrivals are in order of array, and each array's best one counts.
    """
    scores, steps = np.zeros(len(cells_m)), np.zeros(len(cells_m))
    count = int((until_s - from_s) / step_s) + 1
    _scan(
        np.ascontiguousarray(cells_m),
        np.ascontiguousarray(arrivals),
        air,
        from_s,
        step_s,
        count,
        scores,
        steps,
    )
    return from_s + step_s * steps, scores


@compiled
def _scan(
    cells_m: Floats,
    arrivals: Table,
    air: Air,
    from_s: float,
    step_s: float,
    count: int,
    scores: Floats,
    steps: Floats,
) -> None:
    totals, bests, owners = np.zeros(count), np.zeros(count), np.zeros(count, np.int64)
    bearings_rad = arrivals["bearing_rad"]
    cosines, sines, range_m, x_m, y_m, odds = np.cos(bearings_rad), np.sin(bearings_rad), 0.0, 0.0, 0.0, 0.0
    for cell in range(len(cells_m)):
        totals[:], owners[:] = 0.0, -1
        for row in range(len(arrivals)):
            arrival = arrivals[row]
            if not row or arrival["array"] != arrivals[row - 1]["array"]:
                here = arrival["position_m"]
                x_m, y_m, z_m = (
                    cells_m[cell, 0] - here[0],
                    cells_m[cell, 1] - here[1],
                    cells_m[cell, 2] - here[2],
                )
                range_m, odds = math.sqrt(x_m * x_m + y_m * y_m + z_m * z_m) + 1, 0.0
                if range_m < _FARTHEST_HALF_RANGES * air.half_range_m:
                    heard = detection(range_m, air.half_range_m, VAGUE_FADE)
                    odds = heard / (1 - heard) / math.sqrt(math.tau)
            if not odds:
                continue
            peak = arrival["gain_s"] * odds / arrival["sigma_s"]
            if peak > _LEAST_RATIO**2 and arrival["bearing_variance"] < math.inf:
                variance = arrival["bearing_variance"] + (CELL_SIGMA_M / range_m) ** 2
                along_m = x_m * cosines[row] + y_m * sines[row]
                if along_m < math.sqrt(x_m * x_m + y_m * y_m) * (1 - _WILD_EXPONENT * variance):
                    peak *= WILD_SHARE
                else:
                    peak *= bearing_ratio(math.atan2(y_m, x_m) - arrival["bearing_rad"], variance)
            if peak < _LEAST_RATIO:
                continue
            middle = (arrival["time_s"] - range_m / air.speed_mps - from_s) / step_s
            log_peak, width = math.log(peak), arrival["sigma_s"] / step_s
            reach = width * math.sqrt(2 * (log_peak - _SOFT_FROM))
            for step in range(max(0, math.ceil(middle - reach)), min(count, math.floor(middle + reach) + 1)):
                value = log_peak - ((step - middle) / width) ** 2 / 2
                value = value if value > _SOFT_UNTIL else _SOFT_CURVE * (value - _SOFT_FROM) ** 2
                before = bests[step] if owners[step] == arrival["array"] else 0.0
                if value > before:
                    totals[step] += value - before
                    bests[step], owners[step] = value, arrival["array"]
        steps[cell] = best = np.argmax(totals)
        scores[cell] = totals[best]
