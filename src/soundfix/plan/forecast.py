"""What a layout will give for a shot: whether enough arrays hear it, and how large its ellipse is.

For each place it draws which arrays hear, and takes the Cramér-Rao bound of their times and bearings. The
errors are those of a quiet site with a phone fix for each array, just after its test sounds.
"""

import math
from dataclasses import dataclass

import numpy as np
from scipy.spatial import KDTree
from scipy.special import expit

from soundfix.model.arrays import Floats
from soundfix.model.fix_error import USUAL_ACCURACY_M, bias_sigma_m
from soundfix.model.location import SIGMAS_95

LEAST_HEARERS = 4
"""A shot that this many arrays report is located. Fewer are often too few to tell from chance."""
FINEST_M = SIGMAS_95 * float(bias_sigma_m(USUAL_ACCURACY_M))
"""No number of arrays makes a semi-major axis smaller than the phones' shared bias does."""

_FADE_SHARE = 0.11  # Hearing fades over this share of the range.
_DELIVERED = 0.93  # The share of detections that the radio delivers, and that are not echoes.
# The error along a path. Most of it is the array's clock, which wanders between a quiet site's few sounds.
# It is this where so many arrays hear a shot. Where fewer do, each sound teaches the clocks less.
_PATH_SIGMA_M = 15.0
_USUAL_HEARERS = 17.0
_PATH_SIGMA_PER_M = 0.004  # Wind and temperature add this share of the range.
_BEARING_SIGMA_RAD = math.radians(7.0)
_MOST_HEARERS = 48
_NUM_DRAWS = 15
_VAGUE_M = 1000.0


@dataclass(frozen=True, slots=True)
class Forecast:
    """Each row is of one place."""

    heard: Floats
    """The chance that `LEAST_HEARERS` arrays report a shot there."""
    semi_major_m: Floats
    """The median 95% semi-major axis, which is infinite where most shots are missed."""


def forecast(arrays_m: Floats, places_m: Floats, range_m: float) -> Forecast:
    """Half the arrays hear a shot at `range_m`."""
    rng, count = np.random.default_rng(0), min(_MOST_HEARERS, len(arrays_m))
    distances_m, nearest = KDTree(arrays_m).query(places_m, range(1, count + 1))
    distances_m = np.maximum(distances_m, 1.0)
    east, north = np.moveaxis((places_m[:, None] - arrays_m[nearest]) / distances_m[..., None], 2, 0)
    chances = _DELIVERED * expit((1 - distances_m / range_m) / _FADE_SHARE)
    num_hearers = np.clip(chances.sum(axis=1, keepdims=True), 1.0, 2 * _USUAL_HEARERS)
    along = 1 / (_PATH_SIGMA_M**2 * _USUAL_HEARERS / num_hearers + (_PATH_SIGMA_PER_M * distances_m) ** 2)
    across = 1 / (_PATH_SIGMA_M**2 + (_BEARING_SIGMA_RAD * distances_m) ** 2)
    axes_m = np.empty((_NUM_DRAWS, len(places_m)))
    for axis_m in axes_m:
        hears = rng.random(chances.shape) < chances
        times, bearings = along * hears, across * hears
        # The shot's time is unknown, so only the differences between the arrays' directions count.
        total = times.sum(axis=1, keepdims=True) + np.finfo(float).tiny
        dx, dy = (part - (times * part).sum(axis=1, keepdims=True) / total for part in (east, north))
        xx = (times * dx * dx + bearings * north * north).sum(axis=1)
        xy = (times * dx * dy - bearings * east * north).sum(axis=1)
        yy = (times * dy * dy + bearings * east * east).sum(axis=1)
        weakest = np.maximum((xx + yy) / 2 - np.hypot((xx - yy) / 2, xy), _VAGUE_M**-2)
        axis_m[:] = np.where(
            hears.sum(axis=1) >= LEAST_HEARERS, np.sqrt(SIGMAS_95**2 / weakest + FINEST_M**2), np.inf
        )
    return Forecast(_chance_of_enough(chances), np.median(axes_m, axis=0))


def _chance_of_enough(chances: Floats) -> Floats:
    """Return the chance that at least `LEAST_HEARERS` arrays hear, from (places, arrays) of their own."""
    by_count = np.zeros((LEAST_HEARERS, len(chances)))
    by_count[0] = 1.0
    for chance in chances.T:
        by_count[1:] = by_count[1:] * (1 - chance) + by_count[:-1] * chance
        by_count[0] *= 1 - chance
    enough: Floats = 1 - by_count.sum(axis=0)
    return enough
