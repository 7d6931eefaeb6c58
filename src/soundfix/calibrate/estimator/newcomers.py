"""Spares a large site a fit for each array that reports for the first time.

No sound has told such an array from a neighbour that has heard none either, so it borrows that one's
marginals. Its ground is fitted once a good share of the arrays there have done so.
"""

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.estimator.belief import HEIGHT, LAG, Belief
from soundfix.model.calibration import NO_ROW

_BORROWED = (
    *("variance", "own_variance", "shared_m2", "slope_variance"),
    *("lag_offset_covariance_s2", "tested_sigma_m"),
)


def lend_marginals(belief: Belief) -> None:
    """Give the placements that were never fitted those of a like neighbour, where that will do."""
    own, options = belief.placements, belief.options.patch
    is_fitted, is_plain = own["variance"][:, 0] > 0, (own["tie"] != NO_ROW) & (own["num_direct"] == 0)
    is_plain &= own["from_s"] == -np.inf
    rows = np.flatnonzero(is_plain & own["is_stale"] & ~is_fitted)
    lenders = np.flatnonzero(is_plain & ~own["is_stale"] & ~own["is_borrowed"])
    if len(own) <= options.most_arrays or not (len(rows) and len(lenders)):
        return
    places_m = own["state"][:, :2]
    near = KDTree(places_m).query(places_m[rows], options.most_arrays // 2)[1]
    is_new = own["is_borrowed"] | ~is_fitted
    apart_m, nearest = KDTree(places_m[lenders]).query(places_m[rows])
    new, old = own[rows], own[lenders[nearest]]
    will_do = (is_new[near].mean(axis=1) < options.borrowed_share) & (
        apart_m < 2 * belief.learned.half_range_m
    )
    will_do &= np.isnan(new["compass_rad"]) == np.isnan(old["compass_rad"])
    will_do &= np.isnan(new["prior_m"][:, HEIGHT]) == np.isnan(old["prior_m"][:, HEIGHT])
    for name in _BORROWED:
        new[name] = old[name]
    ratios = (new["prior_sigma_m"] / old["prior_sigma_m"])[:, None] ** 2
    new["own_variance"][:, :2] *= ratios
    new["state"][:, LAG], new["is_stale"], new["is_borrowed"] = old["state"][:, LAG], False, True
    own[rows[will_do]] = new[will_do]
