"""How far sounds have checked each tie. One in twenty is a blunder, and looks like the rest until they have.

A station's first sightings only give it a lag and a heading. Those from further spots must then agree, and
must lie so that a wrong place would not: from one side, a station that is too near only seems to lag less.
The figures behind the limits are in journal/trusting-ties.md.
"""

from typing import NamedTuple

import numpy as np

from soundfix.calibrate.state.gate import count_spots
from soundfix.calibrate.tied.evidence import AZIMUTH, SPOT_M, TIME, Evidence
from soundfix.calibrate.tied.stations import SAME_PLACE_M
from soundfix.model.arrays import Floats, Mask, Table
from soundfix.model.calibration import NO_ROW, UNKNOWN_HEADING_RAD

_GROSS_SPOTS = 4  # Sounds from so many spots rule out a blunder that a provisional ellipse would not hold.
_PLACING_SPOTS = 2  # Sounds that have chosen a place need so many more spots to test it.
_BUSY_SPOTS = 10  # Among sounds as frequent as the next, a wrong place matches a few by chance.
_BUSY_HZ_PER_KM2 = 0.02
_SLIGHT_SPOTS = 7  # So many rule out one of 50 m.
_FITS_PER_MISFIT = 2.0  # Echoes and strays seldom spoil more than a third of a right station's spots.
# A blunder of up to seven times the sigma with which sounds alone would place its station can go unnoticed.
_GROSS_SIGMA_M = 17.0  # So this rules out one that a provisional ellipse would not hold,
_SLIGHT_SIGMA_M = 7.0  # and this one of 50 m.
_LAG_SIGMAS = 2.0  # The lags' law has heavy tails, so a station's own may be this much more spread.
_LEAST_LAG_SIGMA_S = 1e-4  # True clocks have no lag.


class Checks(NamedTuple):
    """By station. Either way its reports are used."""

    unconfirmed: Mask
    provisional: Mask
    """Its ellipse must hold a blunder."""


def check_ties(evidence: Evidence, true_clocks: bool) -> Checks:
    """A site with true clocks was surveyed, so only sounds that misfit leave its stations unconfirmed."""
    stations, seen = evidence.stations, evidence.seen[evidence.seen["station"] != NO_ROW]
    paths_m = evidence.sounds["position_m"][seen["sound"]] - stations["position_m"][seen["station"]]
    fits = np.where(seen["reliability"] > 0, seen["aimed"], seen["direct"]) > 0.5
    fitting, misfitting = (
        count_spots(paths_m[each], seen["station"][each], len(stations)) for each in (fits, ~fits)
    )
    doubted, tied = fitting < _FITS_PER_MISFIT * misfitting, stations["anchored"]
    gross_spots = _BUSY_SPOTS if evidence.noise.sounds_hz_per_km2 > _BUSY_HZ_PER_KM2 else _GROSS_SPOTS
    precision = _weakest_precision(evidence, seen[fits], paths_m[fits])
    drawn_m = np.linalg.norm((stations["position_m"] - stations["fix_m"])[:, :2], axis=1)
    at_tie = tied & (drawn_m < SAME_PLACE_M)
    may_be_gross = (fitting < gross_spots + _PLACING_SPOTS * ~at_tie) | (precision < _GROSS_SIGMA_M**-2)
    may_be_gross &= ~(at_tie & true_clocks)
    may_be_slight = (fitting < _SLIGHT_SPOTS) | (precision < _SLIGHT_SIGMA_M**-2)
    return Checks(doubted | may_be_gross, tied & (doubted | may_be_slight))


def _weakest_precision(evidence: Evidence, seen: Table, paths_m: Floats) -> Floats:
    """Return, by station, the inverse of the greatest variance in m² that these sightings leave its place.

    Its lag and its heading are unknown too, so only the differences between its sightings count.
    """
    size, station, sounds = len(evidence.stations), seen["station"], evidence.sounds[seen["sound"]]
    spots = np.unique(sounds["position_m"][:, :2] // SPOT_M @ [1, 1j], return_inverse=True)[1]
    _, visit, repeats = np.unique(spots * size + station, return_inverse=True, return_counts=True)
    variances = seen["noise"] + seen["sound_variance"]
    variances[:, TIME] += seen["lead_sigma_s"] ** 2
    toward_m, ranges_m = paths_m[:, :2] @ [1, 1j], np.linalg.norm(paths_m, axis=1) + 1.0
    lag_sigma_s = max(_LAG_SIGMAS * evidence.spreads.lag_sigma_s, _LEAST_LAG_SIGMA_S)
    information = np.zeros((size, 2, 2))
    for part, slopes, common_sigma in (
        (TIME, toward_m / ranges_m / sounds["air_mps"][:, 0], lag_sigma_s),
        (AZIMUTH, 1j * toward_m / ranges_m**2, UNKNOWN_HEADING_RAD),
    ):
        rows, sums = np.column_stack([slopes.real, slopes.imag, np.ones(len(seen))]), np.zeros((size, 3, 3))
        weighted = rows / (repeats[visit] * variances[:, part])[:, None]
        np.add.at(sums, station, weighted[:, :, None] * rows[:, None])
        common = sums[:, :2, 2:] * sums[:, 2:, :2] / (sums[:, 2:, 2:] + common_sigma**-2)
        information += sums[:, :2, :2] - common
    return np.asarray(np.linalg.eigvalsh(information)[:, 0])
