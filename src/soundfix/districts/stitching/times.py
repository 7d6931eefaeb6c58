"""Gives the pieces of one frame one time.

Sounds tie a district's clocks to each other, and leave three things open. Its time may be shifted, and may
run fast. It may also slope across the ground, which looks exactly like a wind. So each piece gets a shift, a
rate and a slope, such that the clocks that two pieces share read alike in both.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from soundfix.calibrate.state.working_map import array_time_s, site_time_s
from soundfix.districts.stitching.borders import LEAST_SHARED, shared_rows
from soundfix.districts.stitching.pieces import Piece
from soundfix.model.arrays import Floats, Mask, Table
from soundfix.model.calibration import clock_sigma_s

_SHIFT_SIGMA_S = 0.3  # Receipts hold a district's time about so near to the service's.
_FREE_SHIFT_SIGMA_S = 100.0  # This only keeps the equations regular, while gross shifts are found.
_SLEW_S = 1e-3  # Each epoch moves the site's time so far toward the districts' mean, which no track notices.
_MOST_HELD_S = 0.1  # Further from that mean, it jumps there, as one calibrator's time jumps to its receipts.
_RATE_SIGMA = 1e-3  # This only holds the districts' mean rate. A firmer one would leave their rates apart.
_SLOPE_SIGMA_S_PER_M = 5e-6  # This is a wind of 0.6 m/s.
_NO_SLOPE_SIGMA_S_PER_M = 1e-12  # A map from ties sets each clock by receipts, which leaves no slope open.
_LEAST_SIGMA_S = 1e-3  # Two maps put an array a little apart, and its clocks make up for that.
_LEAST_RATE_SIGMA = 5e-8
_SAME_START_S = 30.0  # Two districts date one step of a clock to within this.
_OUTLYING_SIGMAS = 5.0  # One district has then missed a step that the other has found.
_MEDIAN_SIGMAS = 0.67  # This is the median size of a Gaussian error.


@dataclass(frozen=True, slots=True)
class TimeShift:
    """site time = district time + shift + rate * (district time - at) + slope · (site position - centre)."""

    shift_s: float = 0.0
    rate: float = 0.0
    at_s: float = 0.0
    slope_s_per_m: tuple[float, float] = (0.0, 0.0)
    centre_m: tuple[float, float] = (0.0, 0.0)

    def clocks(self, clocks: Table, positions_m: Floats) -> Table:
        """Return `CLOCK` rows on the site's time, given where each one's array stands in the site's frame."""
        moved, since_s = clocks.copy(), site_time_s(clocks, clocks["reference_array_time_s"]) - self.at_s
        sloped_s = (positions_m[:, :2] - self.centre_m) @ np.array(self.slope_s_per_m)
        moved["offset_s"] -= self.shift_s + self.rate * since_s + sloped_s
        moved["drift"] -= self.rate
        return moved

    def air(self, regions: Table) -> Table:
        """Return `REGION` rows, in the site's frame, with the wind that makes up for the slope."""
        moved = regions.copy()
        moved["wind_mps"] -= np.outer(regions["speed_mps"] ** 2, self.slope_s_per_m)
        moved["air_time_s"] += self.shift_s
        return moved


class _Differences(NamedTuple):
    """By how much something is greater in the second of two pieces than in the first, at some arrays."""

    ends: tuple[int, int]
    xy_m: Floats
    values: Floats
    sigmas: Floats


def fit_times(
    pieces: Sequence[Piece], compared_m: Sequence[Floats], centres_m: Floats, now_s: float
) -> list[TimeShift]:
    """Return each piece's shift, given where its compared arrays and its middle are in the site's frame."""
    times, rates, centres_m = [], [], centres_m[:, :2]
    for (first, second), rows in shared_rows([piece.clocks["array"] for piece in pieces]).items():
        one, other = pieces[first].clocks[rows[:, 0]], pieces[second].clocks[rows[:, 1]]
        if (same := _are_same_runs(one, other)).sum() < LEAST_SHARED:
            continue
        one, other = one[same], other[same]
        shown_s, xy_m = array_time_s(one, now_s), compared_m[first][one["placement"], :2]
        later_s = site_time_s(other, shown_s) - site_time_s(one, shown_s)
        sigma_s = np.hypot(clock_sigma_s(one, shown_s), clock_sigma_s(other, shown_s)) + _LEAST_SIGMA_S
        times.append(_trimmed(_Differences((first, second), xy_m, later_s, sigma_s)))
        sigma = np.hypot(one["drift_sigma"], other["drift_sigma"]) + _LEAST_RATE_SIGMA
        rates.append(_trimmed(_Differences((first, second), xy_m, one["drift"] - other["drift"], sigma)))
    # The site's time is the districts' usual one, so one that is far out must not draw the others after it.
    nothing = np.zeros(len(pieces))
    rough_s = _solve(times, centres_m, [_FREE_SHIFT_SIGMA_S], nothing)[:, 0]
    rough_s -= _median(rough_s, np.array([piece.num_own for piece in pieces]))
    slope = np.where(
        [each.frame.is_surveyed for each in pieces], _NO_SLOPE_SIGMA_S_PER_M, _SLOPE_SIGMA_S_PER_M
    )
    gross_s = np.where(np.abs(rough_s) > _SHIFT_SIGMA_S, rough_s, 0.0)
    planes = _solve(times, centres_m, [_SHIFT_SIGMA_S, slope, slope], gross_s).tolist()
    faster = _solve(rates, centres_m, [_RATE_SIGMA], nothing)[:, 0].tolist()
    return [
        TimeShift(shift_s, rate, now_s, (east, north), (x_m, y_m))
        for (shift_s, east, north), rate, (x_m, y_m) in zip(planes, faster, centres_m.tolist(), strict=True)
    ]


def steadying_s(clocks: Table, published: Table, now_s: float) -> float:
    """Return what to add to a frame's new time, so that it does not jump from its time in the last epoch.

    A sound that is being heard during a jump is published twice. Both tables are `CLOCK` rows on site time.
    """
    _, rows, before = np.intersect1d(clocks["array"], published["array"], return_indices=True)
    if (same := _are_same_runs(clocks[rows], published[before])).sum() < LEAST_SHARED:
        return 0.0
    shown_s = array_time_s(published[before[same]], now_s)
    jump_s = float(np.median(site_time_s(clocks[rows[same]], shown_s) - now_s))
    return float(np.clip(jump_s, -_SLEW_S, _SLEW_S)) - jump_s if abs(jump_s) < _MOST_HELD_S else 0.0


def _are_same_runs(one: Table, other: Table) -> Mask:
    same = np.isclose(one["from_array_time_s"], other["from_array_time_s"], 0, _SAME_START_S)
    return np.asarray(same & (one["boot"] == other["boot"]))


def _median(values: Floats, weights: Floats) -> float:
    order = np.argsort(values)
    return float(values[order[np.searchsorted(weights[order].cumsum(), weights.sum() / 2)]])


def _trimmed(found: _Differences) -> _Differences:
    """Return a border's differences without the outliers, and with sigmas as wide as their scatter."""
    misses = np.abs(found.values - _median(found.values, found.sigmas**-2)) / found.sigmas
    excess = max(_median(misses, found.sigmas**-2) / _MEDIAN_SIGMAS, 1.0)
    kept = misses <= _OUTLYING_SIGMAS * excess
    return _Differences(found.ends, found.xy_m[kept], found.values[kept], excess * found.sigmas[kept])


def _solve(
    borders: list[_Differences], centres_m: Floats, priors: list[float | Floats], expected: Floats
) -> Floats:
    """Return (pieces, terms): what to add to each piece, so that the differences vanish.

    The terms are a constant, and with three `priors` its slopes along x and y. Each prior is a sigma,
    about `expected` for the constant and about zero for a slope.
    """
    sigmas = np.column_stack([np.broadcast_to(each, len(centres_m)) for each in priors])
    span = np.arange(sigmas.size).reshape(sigmas.shape)
    normal, gradient = np.eye(span.size), np.zeros(span.size)
    gradient[span[:, 0]] = expected / sigmas[:, 0]
    for ends, xy_m, values, errors in borders:
        first, second = (np.insert(xy_m - centres_m[end], 0, 1.0, axis=1)[:, : len(priors)] for end in ends)
        design, columns = (
            np.hstack([first * sigmas[ends[0]], -second * sigmas[ends[1]]]) / errors[:, None],
            span[list(ends)].ravel(),
        )
        normal[np.ix_(columns, columns)] += design.T @ design
        gradient[columns] += design.T @ (values / errors)
    return np.asarray(np.linalg.solve(normal, gradient).reshape(span.shape) * sigmas)
