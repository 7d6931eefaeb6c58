"""Searches the ground for a station that has no tie, or whose sightings do not fit its tie.

Every point of a grid is weighed by how well the sightings' times and bearings fit it, with the array's lag
and heading unknown. Each sighting in turn is taken to be direct and to give those two, and the others either
agree with it or are echoes and strays.
"""

from typing import NamedTuple

import numpy as np

from soundfix.calibrate.tied.evidence import SPOT_M, Evidence
from soundfix.model.arrays import Floats, Mask, Table
from soundfix.model.fix_error import BLUNDER_SHARE, BLUNDER_SIGMA_M

FEWEST_SIGHTINGS = 3
"""With fewer, some place always fits."""

_MOST_SIGHTINGS = 10  # The cost grows with their square, and the newest ten are plenty.
_CELL_M = 16.0
_REACH_HALF_RANGES = 1.4  # An array is seldom farther than this from a sound that it hears.
_FADING_HALF_RANGES = 0.15  # Hearing fades over about this distance.
INDIRECT_SHARE = 0.2  # of the sightings of a station that is sought, which nothing has sifted yet
_STRAY_SPAN_S = 2.0  # Their times are spread over about this long.
BEARING_SIGMA_RAD = 0.1  # This includes what an unknown tilt does to a bearing.
_WILD_SHARE = 0.05
_ASTRAY_SHARE = 0.01  # of the ties, those that are nowhere near their arrays
_REFUTED_SHARE = 0.01  # A tie that has been set aside keeps this much of its prior, so sounds may restore it.
_SAME_PLACE_M = 90.0  # A fit that starts within this distance of the truth will reach it.
_SURE = 0.95  # With so much of the posterior, a place is taken, or a tie is refuted.
_LEAST_LOG_ODDS = 4.0  # on a place, against all the sightings being strays


class Finding(NamedTuple):
    position_m: Floats | None
    """None unless one place stands out."""
    at_tie: float
    """The chance that the station stands at its tie."""

    @property
    def refutes_tie(self) -> bool:
        return self.at_tie < 1 - _SURE


class Predicted(NamedTuple):
    """(places, reports): what one array's reports would mean if it stood at each place."""

    lags_s: Floats
    time_s2: Floats
    toward: Floats
    """Unit vectors to the sounds, as complex numbers."""
    bearing_rad2: Floats
    half_ranges: Floats
    """The sounds' distances, over those at which half of their kinds are heard."""


def seek(evidence: Evidence, station: Table, seen: Table) -> Finding:
    """Return where some sightings, oldest first, put a station."""
    seen = seen[_from_distinct_spots(evidence.sounds[seen["sound"]])][-_MOST_SIGHTINGS:]
    sounds, tied = evidence.sounds[seen["sound"]], not np.isnan(station["fix_m"][0])
    spots = sounds["position_m"][:, :2] @ [1, 1j]
    reach_m = _REACH_HALF_RANGES * float(evidence.noise.half_range_m[sounds["kind"]].max())
    middle = spots[np.abs(spots[:, None] - spots).sum(axis=1).argmin()]
    points = middle + disc(reach_m)
    priors = np.full(len(points), 1 / len(points))
    near = np.zeros(0, complex)
    if tied:
        fix_sigma_m = float(station["fix_sigma_m"])
        near = disc(3 * max(BLUNDER_SIGMA_M, fix_sigma_m))
        right, slipped = (_bell(near, sigma_m) for sigma_m in (fix_sigma_m, BLUNDER_SIGMA_M))
        right *= 1 - BLUNDER_SHARE - _ASTRAY_SHARE if station["anchored"] else _REFUTED_SHARE
        points = np.concatenate([station["fix_m"][:2] @ [1, 1j] + near, points])
        priors = np.concatenate([right + BLUNDER_SHARE * slipped, _ASTRAY_SHARE * priors])
    odds = _likelihood_ratios(evidence, seen, sounds, points)
    posterior, chance = priors * odds, INDIRECT_SHARE ** len(seen)
    total = posterior.sum() + chance
    at_tie = float(right @ (odds[: len(near)] + chance) / total) if tied else 0.0
    around = np.abs(points - points[posterior.argmax()]) < _SAME_PLACE_M
    stands_out = posterior[around].sum() > _SURE * total and np.log(total / chance) > _LEAST_LOG_ODDS
    if len(seen) < FEWEST_SIGHTINGS or not stands_out:
        return Finding(None, at_tie)
    best = np.average(points[around], weights=posterior[around])
    return Finding(
        np.array([best.real, best.imag, sounds["position_m"][np.abs(spots - best).argmin(), 2]]), at_tie
    )


def _from_distinct_spots(sounds: Table) -> Mask:
    spots = sounds["position_m"][:, :2] @ [1, 1j]
    return np.asarray(~np.triu(np.abs(spots[:, None] - spots) < SPOT_M, 1).any(axis=1))


def disc(radius_m: float, cell_m: float = _CELL_M) -> Floats:
    """Return the points of a grid round the origin, as complex numbers."""
    axis_m = cell_m * np.arange(-(radius_m // cell_m), radius_m // cell_m + 1)
    points = (axis_m[:, None] + 1j * axis_m).ravel()
    return np.asarray(points[np.abs(points) <= radius_m])


def _bell(points: Floats, sigma_m: float) -> Floats:
    weights = np.exp(-(np.abs(points) ** 2) / (2 * sigma_m**2 + _CELL_M**2 / 6))
    return np.asarray(weights / weights.sum())


def _likelihood_ratios(evidence: Evidence, seen: Table, sounds: Table, points: Floats) -> Floats:
    """Return, for each point, how much likelier the sightings are from there than as strays."""
    toward = sounds["position_m"][:, :2] @ [1, 1j] - points[:, None]
    ranges_m, air_mps = np.abs(toward) + 1.0, sounds["air_mps"]
    speeds_mps = air_mps[:, 0] - (toward * (air_mps[:, 1:] @ [1, -1j])).real / ranges_m
    lags_s = seen["array_time_s"] - seen["lead_s"] - sounds["time_s"] - ranges_m / speeds_mps
    blur_m2 = sounds["sigma_m"] ** 2 + _CELL_M**2 / 12
    time_s2 = evidence.noise.sigmas(seen["reliability"], sounds["kind"], ranges_m.mean(axis=0))[0] ** 2
    time_s2 += seen["lead_sigma_s"] ** 2 + blur_m2 / air_mps[:, 0] ** 2
    predicted = Predicted(
        lags_s,
        time_s2[None],
        toward / ranges_m,
        BEARING_SIGMA_RAD**2 + blur_m2 / ranges_m**2,
        ranges_m / evidence.noise.half_range_m[sounds["kind"]],
    )
    return joint_ratios(seen, predicted, evidence.spreads.lag_sigma_s)


def joint_ratios(reports: Table, predicted: Predicted, lag_sigma_s: float) -> Floats:
    """Return, for each place, how much likelier one array's reports are from there than as strays."""
    lags_s, time_s2, toward, bearing_rad2, half_ranges = predicted
    headings = toward * np.exp(-1j * np.arctan2(reports["doa"][:, 1], reports["doa"][:, 0]))
    direct, aimed = direct_odds(half_ranges), reports["reliability"] > 0
    lag_s2, total = lag_sigma_s**2, np.zeros(len(toward))
    # The first direct sighting gives the lag and the heading, so all those before it are indirect.
    for first in range(len(reports)):
        own, rest = slice(first, first + 1), slice(first + 1, None)
        share = lag_s2 / (lag_s2 + time_s2[:, own])
        fits = student(lags_s[:, rest] - share * lags_s[:, own], time_s2[:, rest] + share * time_s2[:, own])
        chords2 = np.abs(headings[:, rest] - headings[:, own]) ** 2
        pointing = 2 * np.pi * student(np.sqrt(chords2), bearing_rad2[:, rest] + bearing_rad2[:, own])
        fits *= np.where(aimed[rest] & aimed[first], (1 - _WILD_SHARE) * pointing + _WILD_SHARE, 1.0)
        alone = direct[:, first] * student(lags_s[:, first], lag_s2 + time_s2[:, first])
        total += INDIRECT_SHARE**first * alone * (INDIRECT_SHARE + direct[:, rest] * fits).prod(axis=1)
    return total


def direct_odds(half_ranges: Floats) -> Floats:
    """Return the chance of a direct report from so far, over the density of a stray's time."""
    fading = 1 + np.exp(((half_ranges - 1.15) / _FADING_HALF_RANGES).clip(max=30))
    return np.asarray((1 - INDIRECT_SHARE) * _STRAY_SPAN_S / fading)


def student(errors: Floats, variances: Floats) -> Floats:
    """Return the density of a Student-t law with five degrees of freedom, whose power is a whole one."""
    falling = 1 / (1 + errors * errors / (5 * variances))
    return np.asarray(0.38 / np.sqrt(variances) * falling * falling * falling)
