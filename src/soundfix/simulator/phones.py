"""What a crew's phones record: fixes of the arrays, and the places and times of test sounds."""

import numpy as np

from soundfix.model.arrays import Floats, Table
from soundfix.simulator.fleet import Fleet
from soundfix.simulator.land import unit_circle
from soundfix.simulator.scenario import MIN_ARRAYS

TIE = np.dtype([("array", "i8"), ("xy_m", "f8", 2), ("accuracy_m", "f8")])
TEST_SOUND = np.dtype([("time_s", "f8"), ("xy_m", "f8", 2), ("accuracy_m", "f8")])

_RADIUS_68_PER_SIGMA = 1.51
_SHARED_BIAS_M = (1.0, 5.0)  # of all of a site's fixes, from the satellites and the canopy
_OPTIMISM = (1.0, 1.3)  # the true error over the one that a phone shows
_GROSS_SHARE = (0.01, 0.04)  # of the fixes, which were taken on the way or before the phone had settled
_GROSS_ERROR_M = (40.0, 400.0)
TAP_ERROR_S = 0.5  # one sigma, between a test sound and the time that is noted for it


def draw_ties(fleet: Fleet, rng: np.random.Generator) -> Table:
    """Return honest fixes of the first eight arrays, which stand at random places."""
    ties = np.zeros(MIN_ARRAYS, TIE)
    ties["array"] = np.arange(len(ties))
    ties["accuracy_m"] = rng.integers(4, 11, len(ties))
    error_m = rng.normal(size=(len(ties), 2)) * ties["accuracy_m"][:, None] / _RADIUS_68_PER_SIGMA
    ties["xy_m"] = fleet.placements["position_m"][: len(ties), :2] + error_m
    return ties


class Phones:
    """A crew's phones, which share a bias and understate their errors."""

    def __init__(self, rng: np.random.Generator) -> None:
        self._rng = rng
        self._bias_m = rng.uniform(*_SHARED_BIAS_M) * unit_circle(rng.uniform(0, 2 * np.pi, 1))
        self._optimism = rng.uniform(*_OPTIMISM)

    def fix_arrays(self, fleet: Fleet, share: float) -> Table:
        """Return fixes of this share of the arrays, of which a few are grossly wrong."""
        rng, count = self._rng, round(share * len(fleet.placements))
        ties = np.zeros(count, TIE)
        ties["array"] = np.arange(count)
        ties["xy_m"], ties["accuracy_m"] = self._fixes(fleet.placements["position_m"][:count, :2])
        gross = rng.permutation(count)[: round(rng.uniform(*_GROSS_SHARE) * count)]
        error_m = np.exp(rng.uniform(np.log(_GROSS_ERROR_M[0]), np.log(_GROSS_ERROR_M[1]), (len(gross), 1)))
        ties["xy_m"][gross] += error_m * unit_circle(rng.uniform(0, 2 * np.pi, len(gross)))
        return ties

    def note_test_sounds(self, blasts: Floats) -> Table:
        """Return the crew's notes of (n, 3) rows of time, x and y."""
        noted = np.zeros(len(blasts), TEST_SOUND)
        noted["time_s"] = blasts[:, 0] + self._rng.normal(0, TAP_ERROR_S, len(blasts))
        noted["xy_m"], noted["accuracy_m"] = self._fixes(blasts[:, 1:])
        return noted

    def _fixes(self, xy_m: Floats) -> tuple[Floats, Floats]:
        accuracy_m = self._rng.integers(4, 13, len(xy_m)).astype(np.float64)
        sigma_m = self._optimism * accuracy_m[:, None] / _RADIUS_68_PER_SIGMA
        return xy_m + self._bias_m + self._rng.normal(size=xy_m.shape) * sigma_m, accuracy_m
