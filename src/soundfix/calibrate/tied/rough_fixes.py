"""Places a burst by its times alone, on any layout of its hearers, and weighs other places for one of them.

It needs no calibration, and takes the scatter of the times from the burst itself. So layouts can be compared
by it whatever the radio's lags are. Horizontal places are complex numbers.
"""

from typing import NamedTuple

import numpy as np

from soundfix.calibrate.tied.search import (
    BEARING_SIGMA_RAD,
    INDIRECT_SHARE,
    Predicted,
    direct_odds,
    disc,
    joint_ratios,
    student,
)
from soundfix.model.arrays import Floats, Table
from soundfix.model.report import REPORT
from soundfix.model.tables import extended

ONSET = extended(REPORT, ("burst", "i8"), ("station", "i8"), ("time_s", "f8"), ("half_range_m", "f8"))
"""One array's first report of a burst, with its time by its receipts."""
ROUGH_FIX = np.dtype(
    [
        ("place_m", "c16"),
        ("time_s", "f8"),
        ("covariance", "f8", (3, 3)),  # of x, y and the time
        ("scatter_s", "f8"),  # of its hearers' times; 0 if it has no fix
        ("nats", "f8"),  # for one sound, against strays
    ]
)

_FEWEST_PLACED = 5
_CELL_M, _REACH_M = 30.0, 900.0  # The grid lies round the middle of the hearers.
_SCATTERS_S = np.array([0.03, 0.06, 0.12, 0.24])  # These run from an even radio to a wrong layout.
_MIRRORED_SHARE = 0.1  # An array may hang upside down, and that is no reason to doubt its place.
_OWN_SIGMA_S = 0.025  # So much of the scatter is the air's and the clock's, and does not repeat as lags do.


class Layout(NamedTuple):
    """Each station's place or NaN, and the speed of sound."""

    places_m: Floats
    speed_mps: float


def rough_fix(onsets: Table, layout: Layout) -> Table:
    """Return one `ROUGH_FIX` row for the `ONSET` rows of one burst."""
    fix, onsets = np.zeros(1, ROUGH_FIX), onsets[np.isfinite(layout.places_m[onsets["station"]])]
    if len(onsets) < _FEWEST_PLACED:
        return fix
    places_m = layout.places_m[onsets["station"]]
    points_m = np.median(places_m.real) + 1j * np.median(places_m.imag) + disc(_REACH_M, _CELL_M)
    ranges_m = np.abs(points_m[:, None] - places_m)
    made_s = onsets["time_s"] - ranges_m / layout.speed_mps
    times_s, direct = _densest(made_s), direct_odds(ranges_m / onsets["half_range_m"])
    densities = student(made_s - times_s[:, None], _SCATTERS_S[:, None, None] ** 2)
    # The sound's time is integrated out, over a span that is in proportion to the scatter.
    nats = np.log(INDIRECT_SHARE + direct * densities).sum(axis=2) + np.log(_SCATTERS_S)[:, None]
    weights = np.exp(nats - nats.max())
    shares = weights.sum(axis=0) / weights.sum()
    fix["place_m"], fix["time_s"] = shares @ points_m, times_s[0] + shares @ (times_s - times_s[0])
    # A sound may be anywhere in its cell.
    fix["covariance"] = np.cov([points_m.real, points_m.imag, times_s], aweights=shares, ddof=0)
    fix["covariance"] += np.diag([1.0, 1.0, 0.0]) * _CELL_M**2 / 12
    fix["scatter_s"] = np.exp(np.average(np.log(_SCATTERS_S), weights=weights.sum(axis=1)))
    fix["nats"] = nats.max() + np.log(weights.mean())
    return fix


def place_ratios(onsets: Table, fixes: Table, tried: Layout) -> Floats:
    """Return how much likelier one array's onsets, whose bursts have these fixes, are from each place."""
    toward = fixes["place_m"] - tried.places_m[:, None]
    ranges_m = np.abs(toward) + 1.0
    toward /= ranges_m
    by_time = np.stack([toward.real / tried.speed_mps, toward.imag / tried.speed_mps, ranges_m**0], axis=2)
    by_bearing = np.stack([-toward.imag / ranges_m, toward.real / ranges_m, 0 * ranges_m], axis=2)
    time_s2, bearing_rad2 = (
        np.vecdot(slopes, np.matvec(fixes["covariance"], slopes)) for slopes in (by_time, by_bearing)
    )
    predicted = Predicted(
        onsets["time_s"] - fixes["time_s"] - ranges_m / tried.speed_mps,
        time_s2 + _OWN_SIGMA_S**2,
        toward,
        bearing_rad2 + BEARING_SIGMA_RAD**2,
        ranges_m / onsets["half_range_m"],
    )
    right, mirrored = (
        joint_ratios(onsets, predicted._replace(toward=each), float(fixes["scatter_s"].mean()))
        for each in (toward, toward.conj())
    )
    return (1 - _MIRRORED_SHARE) * right + _MIRRORED_SHARE * mirrored


def _densest(times_s: Floats) -> Floats:
    """Return the middle of the shortest span that holds most of each row."""
    rising_s, half = np.sort(times_s, axis=1), times_s.shape[1] // 2
    first = (rising_s[:, half:] - rising_s[:, :-half]).argmin(axis=1)
    return np.asarray(np.take_along_axis(rising_s, first[:, None] + np.arange(half + 1), axis=1).mean(axis=1))
