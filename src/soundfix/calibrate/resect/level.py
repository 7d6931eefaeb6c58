"""Levels an array from its directions alone. They do not tell which side is up, so its top is kept up."""

import math

import numpy as np

from soundfix.model.arrays import Floats
from soundfix.model.jit import compiled, inlined
from soundfix.model.measurement import Sensing
from soundfix.model.sensing import sensing_of

# Sounds come from near the ground: most lie this close to the array's level plane.
_ELEVATION_SPREAD_RAD = math.radians(8.0)
# The plane is fitted once for each of these multiples of that. Its own plane weighs this share of a report.
_LEVELLING_SPREADS = (3.0, 1.5, 1.0, 1.0)
_UPRIGHT_WEIGHT = 0.05


def levelling(doa: Floats) -> Floats:
    """Return the least turn that lays flat the plane near which most directions lie."""
    return fit_level(np.ascontiguousarray(doa, np.float64), sensing_of(doa) == Sensing.FULL)


@compiled
def fit_level(doa: Floats, is_full: bool) -> Floats:
    """`levelling`, given whether the array measures the whole direction. Any other is taken to be level."""
    x, y, z = 0.0, 0.0, 1.0
    weight = np.ones(len(doa))
    for spread in _LEVELLING_SPREADS:
        if not is_full:
            break
        # Directions all one way leave the plane free to roll. A little doubt then keeps it upright.
        moments = np.zeros((3, 3))
        moments[0, 0] = moments[1, 1] = _UPRIGHT_WEIGHT
        for i in range(len(doa)):
            for row in range(3):
                for column in range(3):
                    moments[row, column] += weight[i] * doa[i, row] * doa[i, column]
        x, y, z = _least_axis(moments)
        for i in range(len(doa)):
            off = (doa[i, 0] * x + doa[i, 1] * y + doa[i, 2] * z) / (spread * _ELEVATION_SPREAD_RAD)
            weight[i] = 1 / (1 + off**2) ** 2
    k, turn = 1 / (1 + z), np.zeros((3, 3))
    turn[0, 0], turn[0, 1], turn[0, 2] = 1 - k * x * x, -k * x * y, -x
    turn[1, 0], turn[1, 1], turn[1, 2] = -k * x * y, 1 - k * y * y, -y
    turn[2, 0], turn[2, 1], turn[2, 2] = x, y, z
    return turn


@compiled
def _least_axis(moments: Floats) -> tuple[float, float, float]:
    """Return the upward eigenvector of a symmetric matrix's least eigenvalue."""
    axes = np.linalg.eigh(moments)[1]
    side = 1.0 if axes[2, 0] >= 0 else -1.0
    return side * axes[0, 0], side * axes[1, 0], side * axes[2, 0]


@inlined
def levelled(turn: Floats, doa: Floats, i: int) -> tuple[float, float, float]:
    """Return direction `i` after a turn."""
    x, y, z = doa[i, 0], doa[i, 1], doa[i, 2]
    return (
        turn[0, 0] * x + turn[0, 1] * y + turn[0, 2] * z,
        turn[1, 0] * x + turn[1, 1] * y + turn[1, 2] * z,
        turn[2, 0] * x + turn[2, 1] * y + turn[2, 2] * z,
    )
