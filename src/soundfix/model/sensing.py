"""Learns what an array measures of a direction, from the sides of its own plane that it reports.

Echoes and false reports come from every side, so a full array soon shows both, however it is tilted.
"""

import numpy as np

from soundfix.model.arrays import Floats, Ints
from soundfix.model.jit import inlined
from soundfix.model.measurement import Sensing

SIDES = 3
"""A tally counts the directions below the array's plane, in it, and above it."""
_IN_PLANE = 2e-3  # as a sine; above what rounding to three digits leaves
# For each report. A side is forgotten 140 to 420 reports after its last, so a change of firmware is followed.
_FADING, _SEEN = 0.995, 0.5
# It takes this many reports. A full array that has shown only one side loses little but the sign of its
# elevations until it shows the other, but a flat one that is believed bends the map.
_ENOUGH = 4


@inlined
def count_side(tally: Floats, doa_z: float) -> None:
    """Add one direction to an array's fading tally."""
    for side in range(SIDES):
        tally[side] *= _FADING
    side = int(doa_z >= -_IN_PLANE) + int(doa_z > _IN_PLANE)
    tally[side] = min(tally[side] + 1, _ENOUGH)


def judge_sensing(tallies: Floats, before: Ints | int = Sensing.FULL) -> Ints:
    """Return the `Sensing` that (..., SIDES) tallies show, or that from `before` where they are too few."""
    num_sides, count = (tallies[..., ::2] > _SEEN).sum(axis=-1), tallies.sum(axis=-1)
    return np.select(
        [num_sides == 2, count > _ENOUGH - _SEEN],
        [Sensing.FULL, np.where(num_sides, Sensing.FOLDED, Sensing.AZIMUTH)],
        before,
    )


def sensing_of(doa: Floats) -> int:
    """Return the `Sensing` that one array's (n, 3) directions show. Absent ones are zeros."""
    aimed = doa[doa.any(axis=1)]
    return int(sensing_of_each(aimed, np.zeros(len(aimed), np.int64), 1)[0])


def sensing_of_each(doa: Floats, array: Ints, num_arrays: int) -> Ints:
    """Return each array's `Sensing`, given (n, 3) directions and the array that reported each."""
    sides = SIDES * array + (doa[:, 2] >= -_IN_PLANE) + (doa[:, 2] > _IN_PLANE)
    return judge_sensing(
        np.bincount(sides, minlength=SIDES * num_arrays).reshape(-1, SIDES).astype(np.float64)
    )


def flattened(doa: Floats) -> Floats:
    """Return (n, 3) directions as an array that measures only azimuths would report them."""
    return np.asarray(doa * [1, 1, 0] / np.maximum(np.hypot(doa[:, :1], doa[:, 1:2]), 1e-12))
