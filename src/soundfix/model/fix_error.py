"""How far a satellite fix, such as a tie or the place of a test sound, may be from the truth.

The error has three parts. Each sigma is along one horizontal axis.

- Its own noise is independent from fix to fix, so many fixes average it away.
- The shared bias is one shift of all the fixes, which the sky of that day and the model of phone give them.
  No number of fixes shows it or shrinks it. A fit therefore leaves it out, and adds it to the result.
- A blunder is a fix that was taken at the wrong tree, or before the phone had settled.
"""

import numpy as np
from numpy.typing import ArrayLike

from soundfix.model.arrays import Floats

SWAPPED = "latitude and longitude look swapped"

SIGMAS_68 = 1.51
"""A 2-D Gaussian lies within this many sigmas 68% of the time, which is the radius that phones show."""
USUAL_ACCURACY_M = 10.0
"""The accuracy of a fix that states none. A phone under trees usually shows 4 to 10 m."""
BLUNDER_SHARE = 0.05
"""The share of fixes that are blunders, before anything has checked them."""
BLUNDER_SIGMA_M = 40.0
"""A blunder is typically 60 m out, which is a few trees away."""

_FINEST_M = 0.01  # No receiver does better, whatever it claims.
_PHONE_BIAS_SIGMA_M = 3.0  # Uncorrected satellite ranges put one day's fixes 2 to 5 m to one side.


def own_sigma_m(accuracy_m: ArrayLike) -> Floats:
    """Return the sigma of each fix's own noise, from the 68% radius that it claims."""
    return np.asarray(np.maximum(accuracy_m, _FINEST_M) / SIGMAS_68)


def bias_sigma_m(accuracy_m: ArrayLike) -> Floats:
    """Return the sigma of the shared bias in each fix. One that is finer than any phone was corrected."""
    return np.asarray(np.clip(accuracy_m, _FINEST_M, _PHONE_BIAS_SIGMA_M), np.float64)


def shared_variance_m2(accuracy_m: ArrayLike, weights: Floats) -> float:
    """Return the variance that the shared bias adds to any place fitted to fixes with these weights."""
    return float(np.average(bias_sigma_m(accuracy_m), weights=weights) ** 2)


def blunder_log_odds(miss_m2: ArrayLike, variance_m2: ArrayLike) -> Floats:
    """Return the log odds that each fix is a blunder, given its squared distance from a fit made without it.

    `variance_m2` is that with which a sound fix would miss that fit. Where it is large, nothing has checked
    the fix, and the odds stay near those of `BLUNDER_SHARE`.
    """
    sound_m2 = np.asarray(variance_m2)
    wrong_m2 = sound_m2 + BLUNDER_SIGMA_M**2
    likelihood = np.log(sound_m2 / wrong_m2) + np.asarray(miss_m2) * (1 / sound_m2 - 1 / wrong_m2) / 2
    return np.asarray(np.log(BLUNDER_SHARE) + likelihood)
