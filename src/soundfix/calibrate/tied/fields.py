"""What neighbouring stations share before any sound is heard: the lie of the ground, and their radios' lags.

Each is a smooth field over the site, written as a sum of shapes with independent Gaussian weights. How strong
a field is on this site is not known either, so the evidence chooses between a few strengths.
"""

from collections.abc import Sequence
from itertools import product
from typing import NamedTuple

import numpy as np
from scipy.linalg import solve_triangular
from scipy.spatial.distance import cdist

from soundfix.model.arrays import Floats, Ints

_HILL_M = 700.0  # Heights are alike within about this distance,
_RADIO_M = 1100.0  # and lags within this, since arrays farther from a gateway send at slower rates.
_LEAST_SHAPE = 0.004  # A shape with less than this share of the strongest one's variance is left out.
# For each part of the fields, its possible sigmas and the share of sites that have each.
_LEVEL_M = {300.0: 1.0}
_GRADE = {0.03: 0.6, 0.25: 0.4}
_RELIEF_M = {10.0: 0.6, 70.0: 0.4}
_LAG_S = {0.02: 0.85, 0.2: 0.12, 0.8: 0.03}
_LAG_S_PER_M = {0.03e-3: 0.7, 0.25e-3: 0.3}
_PARTS = _LEVEL_M, _GRADE, _RELIEF_M, _LAG_S_PER_M, _LAG_S


class Fields(NamedTuple):
    """(stations, shapes): what a weight of one on each shape adds to each station's height and lag."""

    heights: Floats
    lags: Floats
    parts: Ints
    """By shape: its index in `_PARTS`."""

    @classmethod
    def over(cls, places_m: Floats, has_lags: bool) -> "Fields":
        """Return the shapes over some (n, 2) places."""
        arms_m = places_m - places_m.mean(axis=0)
        # No sound shows the level. Hills with a mean of their own would add it to the map at every step.
        hills = _shapes(places_m, _HILL_M)
        ground = np.ones((len(places_m), 1)), arms_m, hills - hills.mean(axis=0)
        shapes = *ground, arms_m * has_lags, _shapes(places_m, _RADIO_M) * has_lags
        parts = np.repeat(np.arange(len(shapes)), [each.shape[1] for each in shapes])
        return cls(
            np.hstack(shapes) * (parts < len(ground)), np.hstack(shapes) * (parts >= len(ground)), parts
        )

    def weigh(self, information: Floats, pull: Floats) -> tuple[Floats, Floats]:
        """Return the weights' mean and covariance over all strengths, given their normal equations."""
        means, covariances, logs = zip(
            *(self._at(each, information, pull) for each in product(*(part.items() for part in _PARTS))),
            strict=True,
        )
        chances = np.exp(np.subtract(logs, max(logs)))
        between = np.cov(means, rowvar=False, aweights=chances, ddof=0)
        return np.average(means, 0, chances), np.average(covariances, 0, chances) + between

    def weigh_strongest(self, information: Floats, pull: Floats) -> tuple[Floats, Floats]:
        """Return them at the greatest strengths alone, which explain all that fields could."""
        return self._at([max(part.items()) for part in _PARTS], information, pull)[:2]

    def _at(
        self, strengths: Sequence[tuple[float, float]], information: Floats, pull: Floats
    ) -> tuple[Floats, Floats, float]:
        """Return the weights' mean and covariance at one sigma for each part, and the log of its chance."""
        sigmas, shares = np.transpose(strengths)
        scales = sigmas[self.parts]
        root = np.linalg.cholesky(information * np.outer(scales, scales) + np.eye(len(scales)))
        half = solve_triangular(root, np.diag(scales), lower=True)
        mean = (covariance := half.T @ half) @ pull
        return mean, covariance, np.log(shares).sum() + pull @ mean / 2 - np.log(root.diagonal()).sum()


def _shapes(places_m: Floats, alike_m: float) -> Floats:
    """Return the main shapes of a Matérn field whose sigma is one."""
    apart = np.sqrt(5) * cdist(places_m, places_m) / alike_m
    variances, shapes = np.linalg.eigh((1 + apart + apart**2 / 3) * np.exp(-apart))
    kept = variances > _LEAST_SHAPE * variances[-1]
    return np.asarray(shapes[:, kept] * np.sqrt(variances[kept]))
