"""Which of a survey's altitudes can be true.

A receiver with too few satellites writes 0, and one crew's may be set to feet. Sounds show heights too weakly
to set such an altitude aside, but the ground does: no array stands on a pillar, or in a shaft.
"""

import numpy as np
from scipy.spatial import KDTree

from soundfix.model.arrays import Floats

_NEIGHBOURS = 8
_STEEPEST = 1.0  # Soil and scree slide well before 45°, so only cliffs keep that up between two arrays.
_SIGMAS = 3.0
_FOOT_M, _FEET_WITHIN = 0.3048, 0.15


def possible_m(xy_m: Floats, alt_m: Floats, sigma_m: Floats) -> Floats:
    """Return the altitudes, with NaN also for those that are to count as not given."""
    alt_m = alt_m.copy()
    if (others := ~np.isnan(alt_m) & (alt_m != 0)).any():
        # A true 0, as at a shore or a survey's own benchmark, is among the site's other heights.
        beyond_m = max(alt_m[others].min(), -alt_m[others].max())
        alt_m[(alt_m == 0) & (beyond_m > _SIGMAS * sigma_m)] = np.nan
    if len(given := np.flatnonzero(~np.isnan(alt_m))) < 2:
        return alt_m
    ranks = range(2, min(_NEIGHBOURS + 1, len(given)) + 1)
    apart_m, near = KDTree(xy_m[given]).query(xy_m[given], ranks)
    heights_m, sigma_m = alt_m[given], sigma_m[given]
    allowed_m = _STEEPEST * apart_m + _SIGMAS * np.hypot(sigma_m[:, None], sigma_m[near])
    clashes = np.abs(heights_m[:, None] - heights_m[near]) > allowed_m
    dropped = clashes.mean(axis=1) > 1 / 2
    # A step between two groups is a cliff, unless it is that from metres to feet.
    one, rank = np.nonzero(clashes & ~dropped[:, None] & ~dropped[near])
    low_m, high_m = np.sort([heights_m[one], heights_m[near[one, rank]]], axis=0)
    in_feet = np.abs(_FOOT_M * high_m - low_m) < _FEET_WITHIN * low_m
    alt_m[given[dropped | (2 * in_feet.sum() > len(one))]] = np.nan
    return alt_m
