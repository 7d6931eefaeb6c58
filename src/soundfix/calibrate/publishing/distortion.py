"""How far relief may have distorted a map without any sign in its residuals, and what ties say of that.

Flat arrays cannot tell a hill from a hollow, so their map stays level, and is the ground ironed out. Paths
over ridges are long, and push the two sides apart. The map bends to either, and its sounds fit well.
"""

from typing import NamedTuple

import numpy as np
from scipy.spatial import KDTree

from soundfix.model.arrays import Floats, Table
from soundfix.model.ground import measure_ground
from soundfix.model.measurement import Sensing

_NUM_NEIGHBOURS = 16  # about as many as hear one sound
_BLIND_POWER = 8  # three full arrays in sixteen give the heights of the rest
# Sigmas on each axis, for a map whose arrays lie this far from its middle. Separate hills' errors add up as
# in a random walk, so they grow with the root of that distance.
_USUAL_RADIUS_M = 1400.0
_IRONED_M, _IRONED_SCALE = 22.0, 0.007  # by slopes of 28 degrees, which is about the most that holds a forest

_DETOUR_M = 400.0  # times the square of the ground's roughness: what a solve's model of detours leaves
_MIDDLE_SHARE = 0.5  # of the mean variance; the rest grows toward the rim
# A site's distortion is anywhere from this share of that variance to the last, evenly in its logarithm.
_SHARES = np.geomspace(0.002, 2.0, 61)
_QUANTILE = 0.9


class Distortion(NamedTuple):
    """What a map may have where no ties say otherwise."""

    variance_m2: Floats
    """By placement, on each axis."""
    scale_sigma: float


def possible_distortion(placements: Table) -> Distortion:
    positions_m, flat = placements["position_m"], placements["sensing"] != Sensing.FULL
    xy_m, blindness = positions_m[:, :2], np.zeros(len(flat))
    if flat.any():
        nearest = KDTree(xy_m).query(xy_m, range(1, min(_NUM_NEIGHBOURS, len(flat)) + 1))[1]
        blindness = flat[nearest].mean(axis=1) ** _BLIND_POWER
    arm_m2 = np.square(xy_m - xy_m.mean(axis=0)).sum(axis=1) + 1.0
    growth = (
        np.sqrt(arm_m2.mean())
        / _USUAL_RADIUS_M
        * (_MIDDLE_SHARE + (1 - _MIDDLE_SHARE) * arm_m2 / arm_m2.mean())
    )
    detour_m = _DETOUR_M * measure_ground(positions_m)[1] ** 2
    variance_m2 = growth * (_IRONED_M**2 * blindness + detour_m**2)
    return Distortion(variance_m2, _IRONED_SCALE * float(blindness.mean()))


def share_left(misses_m: Floats, known_m2: Floats, possible_m2: Floats, spread: float) -> float:
    """Return the share of the possible variance that the ties leave likely, from how far they miss their fit.

    Arguments are by tie, and `known_m2` is the rest of its variance. Distortion is smooth, so ties show it
    only as far as they span the map: `spread` is their mean squared arm over the arrays'.
    """
    free = 1 - 2 / len(misses_m)  # the fit takes up as much as two ties say
    variance_m2 = known_m2 + _SHARES[:, None] * min(spread, 1.0) ** 2 * possible_m2
    log_likelihood = -(free * np.log(variance_m2) + (free > 0) * misses_m**2 / variance_m2 / 2).sum(axis=1)
    below = np.exp(log_likelihood - log_likelihood.max()).cumsum()
    return float(np.interp(_QUANTILE * below[-1], below, _SHARES))
