"""Error that a growing map has, and that no fit's own covariance shows. Each is (n, 2, 2), in square metres.

At a map's edge the arrays are placed from sounds that were themselves located from one side, so their
errors run together, and every later sound there inherits them. Both terms fade as the map settles.
"""

import numpy as np

from soundfix.model.arrays import Floats

_LANDMARK_MARGIN = 2.0  # on their sigma, which leaves out the error of the arrays that located them
_SIDEWAYS_SHARE = 0.25  # of a correction's variance, which the next one may take in any direction


def from_landmarks_m2(landmark_sigma_m: Floats) -> Floats:
    """Return what a resection inherits from the sounds that it matched: their errors do not average out."""
    return np.asarray((_LANDMARK_MARGIN * np.median(landmark_sigma_m)) ** 2 * np.eye(2)[None])


def from_correction_m2(moved_m: Floats) -> Floats:
    """A published placement that a solve has just moved by (n, 2) may be as far out again."""
    sideways_m2 = _SIDEWAYS_SHARE * np.vecdot(moved_m, moved_m)[:, None, None] * np.eye(2)
    return np.asarray(moved_m[:, :, None] * moved_m[:, None, :] + sideways_m2)
