"""Puts a map whose ties were all removed back on the Earth, if the ties that it now has fit its shape.

It then keeps what sounds have taught it, such as the headings and the places of arrays that were moved.
"""

from collections.abc import Sequence

import numpy as np

from soundfix.calibrate.estimator.belief import Belief
from soundfix.calibrate.estimator.rearranging import forget
from soundfix.calibrate.estimator.withdrawn import IsAt
from soundfix.calibrate.tied.layout import ORIGIN_DECIMALS, Stay
from soundfix.model import earth
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.tables import equal_pairs


def former_origin(
    placements: Table, stays: Sequence[Stay], arrays: Ints, near: tuple[float, float]
) -> tuple[float, float]:
    """Return the origin that puts most placements at their ties. A frame with no ties has not stored it."""
    rows, tie_rows = _concurrent(
        placements, arrays, np.array([(each.from_s, each.until_s) for each in stays])
    )
    if not len(rows):
        return near
    project, (lat, lon) = earth.projection(near), np.array([(each.tie.lat, each.tie.lon) for each in stays]).T
    apart_m = np.column_stack(project(lon, lat))[tie_rows] - placements["state"][rows, :2]
    east_m, north_m = np.median(apart_m, axis=0)
    lon, lat = project(east_m, north_m, inverse=True)
    return round(float(lat), ORIGIN_DECIMALS), round(float(lon), ORIGIN_DECIMALS)


def keep_what_fits(belief: Belief, ties: Table, is_at: IsAt) -> Mask | None:
    """Return the ties that need no new placement, or None if most arrays have ever stood away from theirs.

    An array that is away from its tie keeps its placements only if sounds have fitted it there.
    """
    own = belief.placements
    rows, tie_rows = _concurrent(own, ties["array"], np.column_stack([ties["from_s"], ties["until_s"]]))
    is_there = is_at(own[rows], ties[tie_rows])
    away = np.setdiff1d(rows, rows[is_there])
    if 2 * len(np.unique(own["array"][away])) >= len(np.unique(own["array"][rows])):
        return None
    unfounded = np.unique(own["array"][away[own["num_direct"][away] == 0]])
    belief.placements = own[~np.isin(own["array"], unfounded)]
    forget(belief, unfounded, np.full(len(unfounded), -np.inf))
    has_been_taken = np.isin(np.arange(len(ties)), tie_rows[is_there]) | (ties["from_s"] == -np.inf)
    return np.asarray(has_been_taken & np.isin(ties["array"], belief.placements["array"]))


def _concurrent(placements: Table, arrays: Ints, spans_s: Floats) -> tuple[Ints, Ints]:
    """Return the pairs of a placement and a tie of its array whose spans overlap."""
    rows, tie_rows = equal_pairs(placements["array"], arrays)
    from_s, until_s = spans_s[tie_rows].T
    overlaps = (placements["from_s"][rows] < until_s) & (placements["until_s"][rows] > from_s)
    return rows[overlaps], tie_rows[overlaps]
