"""The laws of a report's errors. Each takes numbers or NumPy arrays, and compiled loops may call it.

A direction follows the von Mises-Fisher law. Given the elevation, its azimuth then follows von Mises's law
on the circle, with the concentration multiplied by the elevation's squared cosine. Unlike a Gaussian, that
law stays normalised however vague a heading is, and tends to the uniform law of a stray's direction.
"""

import math
from typing import Any

import numpy as np

from soundfix.model.jit import inlined

OUTLIER_SHARE, OUTLIER_VARIANCE = 0.12, 5.0
"""This share of errors have so many times the variance of the rest."""
USUAL_SPEED_MPS = 340.0
"""Near enough to the speed of sound to turn an error of place into one of time."""
MOST_DETECTED = 0.93
"""Even beside a sound, an array may be busy or masked."""
SHARP_FADE, VAGUE_FADE = 0.1, 0.17
"""Detection fades over this share of the half range, for a sound of known loudness and for any sound."""
WILD_SHARE = 0.1
"""Of reports that nothing has checked, those that may point anywhere."""

_STEEPEST_COSINE = 0.05


@inlined
def wrapped(angle_rad: Any) -> Any:
    return (angle_rad + math.pi) % math.tau - math.pi


@inlined
def normal(error: Any, variance: Any) -> Any:
    return np.exp(-0.5 * error * error / variance) / np.sqrt(math.tau * variance)


@inlined
def heavy_tailed(error: Any, variance: Any) -> Any:
    outliers = OUTLIER_SHARE * normal(error, OUTLIER_VARIANCE * variance)
    return (1 - OUTLIER_SHARE) * normal(error, variance) + outliers


def tail_weight(error: Any, variance: Any) -> Any:
    """Return the factor on a precision with which least squares maximises `heavy_tailed`."""
    outliers = OUTLIER_SHARE * normal(error, OUTLIER_VARIANCE * variance)
    inliers = (1 - OUTLIER_SHARE) * normal(error, variance)
    return 1 / OUTLIER_VARIANCE + (1 - 1 / OUTLIER_VARIANCE) * inliers / (inliers + outliers + 1e-300)


@inlined
def azimuth_variance(direction_variance: Any, elevation_rad: Any) -> Any:
    """Return the inverse concentration of the azimuth of a von Mises-Fisher direction."""
    return direction_variance / np.maximum(np.cos(elevation_rad), _STEEPEST_COSINE) ** 2


@inlined
def von_mises(error_rad: Any, variance: Any) -> Any:
    """Return an azimuth's density over the uniform one. `variance` is the inverse of the concentration."""
    kappa = 1 / variance
    squared = kappa * kappa
    # This approximation of exp(-kappa) I0(kappa) is good to 1% everywhere, and compiles, unlike SciPy's.
    bessel = (1 + np.exp(-2 * kappa)) / 2 / np.sqrt(np.sqrt(1 + squared / 4))
    bessel *= (1 + 0.24273 * squared) / (1 + 0.43023 * squared)
    return np.exp(kappa * (np.cos(error_rad) - 1)) / bessel


@inlined
def heavy_von_mises(error_rad: Any, variance: Any) -> Any:
    outliers = OUTLIER_SHARE * von_mises(error_rad, OUTLIER_VARIANCE * variance)
    return (1 - OUTLIER_SHARE) * von_mises(error_rad, variance) + outliers


@inlined
def bearing_ratio(error_rad: Any, variance: Any) -> Any:
    """Like `von_mises`, for a report that nothing has checked, and whose direction may be wild."""
    return WILD_SHARE + (1 - WILD_SHARE) * von_mises(error_rad, variance)


@inlined
def detection(range_m: Any, half_range_m: Any, fade: float) -> Any:
    """Return the chance that a working array reports a sound."""
    return MOST_DETECTED / (1 + np.exp(np.minimum((range_m / half_range_m - 1) / fade, 30.0)))
