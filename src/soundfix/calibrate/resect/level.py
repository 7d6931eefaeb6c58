"""Levels an array from its directions alone. They do not tell which side is up, so its top is kept up."""

import math

import numpy as np

from soundfix.model.arrays import Floats
from soundfix.model.measurement import Sensing
from soundfix.model.sensing import sensing_of

# Sounds come from near the ground: most lie this close to the array's level plane.
_ELEVATION_SPREAD_RAD = math.radians(8.0)
# The plane is fitted once for each of these multiples of that. Its own plane weighs this share of a report.
_LEVELLING_SPREADS = (3.0, 1.5, 1.0, 1.0)
_UPRIGHT_WEIGHT = 0.05


def levelling(doa: Floats) -> Floats:
    """Return the least turn that lays flat the plane near which most directions lie."""
    top = np.array([0.0, 0.0, 1.0])
    if sensing_of(doa) != Sensing.FULL:
        return np.eye(3)
    # Directions all one way leave the plane free to roll. A little doubt then keeps it upright.
    upright = _UPRIGHT_WEIGHT * np.diag([1.0, 1.0, 0.0])
    weight = np.ones(len(doa))
    for spread in _LEVELLING_SPREADS:
        top = np.linalg.eigh((doa.T * weight) @ doa + upright)[1][:, 0]
        weight = 1 / (1 + (doa @ top / (spread * _ELEVATION_SPREAD_RAD)) ** 2) ** 2
    x, y, z = top if top[2] >= 0 else -top
    k = 1 / (1 + z)
    return np.array([[1 - k * x * x, -k * x * y, -x], [-k * x * y, 1 - k * y * y, -y], [x, y, z]])
