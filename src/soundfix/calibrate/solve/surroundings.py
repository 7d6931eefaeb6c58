"""What is assumed of a sound beside its own measurements: where the ground is, and how faint it was.

A detector notices a faint onset late. Left out, that delay passes for distance, and makes a site 0.2 to 0.3%
too large. It is taken to grow as the intensity falls, with the square of range over the sound's reach.
One term is the same for all sounds, and one is in proportion to how blurred the onsets of its kind are.
A sound's own sigmas would not do for that: they grow with its ranges, and so would stand in for the scale.
"""

import numpy as np

from soundfix.calibrate.solve.measurement import Evidence
from soundfix.calibrate.solve.problem import NUM_LATENESS_TERMS
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.measurement import MIN_RANGE_M

# The ground under a sound is a mean of the arrays' heights, weighted to the nearest, give or take these.
_HEIGHT_SIGMA_M = 3.0
_SLOPE_SIGMA = 0.08
_NEAR_M = 30.0  # arrays nearer than this count equally
_TYPICAL_SIGMA_S = 0.015  # only keeps the two lateness terms of one size


def survey(
    sounds: Table, starts: Ints, observations: Table, node: Ints, nodes: Table, outdoors: bool
) -> Evidence:
    """Return the evidence of these sounds, as it looks from where they and the nodes now are."""
    sound, count = observations["sound"], np.diff(starts)

    def total(values: Floats) -> Floats:
        return np.add.reduceat(values, starts[:-1], dtype=np.float64)

    path_m = sounds["position_m"][sound] - nodes["position_m"][node]
    range_m = np.sqrt(np.einsum("ij,ij->i", path_m, path_m))
    reach_m = np.maximum(total(range_m) / count, MIN_RANGE_M)
    nearness = 1 / (range_m**2 + _NEAR_M**2) ** 2
    share = nearness / total(nearness)[sound]
    ground_sigma_m = np.full(len(sounds), np.inf)
    faintness = np.zeros((len(sound), NUM_LATENESS_TERMS), np.float32)
    if outdoors:
        ground_sigma_m = np.hypot(_HEIGHT_SIGMA_M, _SLOPE_SIGMA * total(share * range_m))
        faintness[:, 0] = (range_m / reach_m[sound]) ** 2
        faintness[:, 1] = faintness[:, 0] * sounds["onset_sigma_s"][sound] / _TYPICAL_SIGMA_S
    return Evidence(sounds, starts, observations, node, reach_m, faintness, share, ground_sigma_m)
