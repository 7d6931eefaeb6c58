"""Tells which ties have their latitude and longitude swapped, when only some of a frame's have.

That is the state of a site whose operator has begun to correct them. A vote would side with the wrong ones,
so the ties are all read one way and then all the other, and the map's shape decides.
"""

from collections.abc import Sequence

import numpy as np

from soundfix.calibrate.georeference.georeference import georeference
from soundfix.model.arrays import Floats, Mask
from soundfix.model.tie import Tie, by_reading

_SAMPLE_TIES = 12  # So many show the shape as well as more would.
_MAP_SIGMA_M = 10.0  # Swapping mirrors the ties, which a rough fit shows.


def find_swapped(ties: Sequence[Tie], positions_m: Floats, scale_sigma: float, left_handed: bool) -> Mask:
    """Return which of some ties, whose arrays are at `positions_m`, are surely swapped unlike the rest."""
    none = np.zeros(len(ties), bool)
    if not ties:
        return none
    like, unlike = by_reading(ties)
    if not unlike.any():
        return none
    rows = np.flatnonzero(like | unlike)
    rows = rows[:: len(rows) // _SAMPLE_TIES + 1]

    def num_agreeing(swapped: Mask) -> int:
        read = [unswapped(ties[row]) if swapped[row] else ties[row] for row in rows.tolist()]
        map_m2 = np.tile(_MAP_SIGMA_M**2 * np.eye(2), (len(rows), 1, 1))
        fit = georeference(positions_m[rows], read, scale_sigma, map_m2, mirrored=left_handed)
        return len(rows) - len(fit.rejected) if fit else 0

    lead = num_agreeing(like) - num_agreeing(unlike)
    return like if lead > 0 else unlike if lead < 0 else none


def unswapped(tie: Tie) -> Tie:
    """Return a tie's fix with its latitude and longitude exchanged."""
    return Tie(tie.array, tie.lon, tie.lat, tie.accuracy_m)
