"""What ties say of a frame's shape. Where it lies, how it is turned and its size are left to `georeference`.

On most sites sounds fix the shape far better than phones do. But two parts joined by a thin strip swing
about it by tens of metres, and ties on both sides stop that.
"""

import numpy as np
from scipy import sparse

from soundfix.calibrate.solve.problem import Problem
from soundfix.calibrate.solve.system import count_unknowns, split
from soundfix.model.arrays import Floats
from soundfix.model.fix_error import SIGMAS_68, bias_sigma_m

_SHAPE_TIES = 3  # a similarity fits two exactly
# The rows of up to so many ties leave the similarity free, and are dense. With more it is held while a step
# is taken, which hides only four of their many degrees of freedom, and each row has one entry.
_DENSE_TIES = 64
# Ties are weighed robustly, since a wrong one may not be found out while the map is vague.
_DOF = 4.0
_REWEIGHTINGS = 4
_MEDIAN_SQUARE = 1.39  # of a distance on the level, in squared sigmas of one axis
# Fixes that one crew took in one hour share a bias, which no number of them shrinks. So among many, each has
# only the say that leaves the mean of this many with that error.
_SHARING_TIES = 12


def tie_rows(now: Problem) -> tuple[sparse.csr_array, Floats]:
    """Return weighted rows and their errors: how the tied poses miss the best similarity of their ties."""
    tied, size = np.flatnonzero(np.isfinite(now.poses["tie_sigma_m"])), count_unknowns(now)
    if len(tied) < _SHAPE_TIES:
        return sparse.csr_array((0, size)), np.zeros(0)
    sigma_m, place_m = now.poses["tie_sigma_m"][tied], now.poses["position_m"][tied, :2]
    tie_m = now.poses["tie_m"][tied] - now.poses["tie_m"][tied].mean(axis=0)
    # A map of left-handed arrays is the ground's mirror image.
    tie_m[:, 1] *= np.copysign(1.0, np.linalg.det(tie_m.T @ place_m))
    similarity = np.dstack([np.tile(np.eye(2), (len(tied), 1, 1)), tie_m, tie_m[:, ::-1] * [-1, 1]])
    is_dense, variance_m2, miss_m2 = len(tied) <= _DENSE_TIES, sigma_m**2, np.zeros(len(tied))
    for _ in range(_REWEIGHTINGS):
        if not is_dense:
            # So many ties also show by how much their phones flatter themselves.
            variance_m2 = sigma_m**2 * max(np.median(miss_m2 / sigma_m**2) / _MEDIAN_SQUARE, 1.0)
            variance_m2 += _SHARING_TIES * bias_sigma_m(SIGMAS_68 * sigma_m) ** 2
        root = np.repeat(((_DOF + 2) / (_DOF * variance_m2 + miss_m2)) ** 0.5, 2)
        absorbed = np.linalg.qr(root[:, None] * similarity.reshape(len(root), -1))[0]
        error = root * place_m.ravel()
        error -= absorbed @ (absorbed.T @ error)
        miss_m2 = np.square(error / root).reshape(-1, 2).sum(axis=1)
    columns = split(now, np.arange(size))[0][tied, :2].ravel()
    rows = sparse.csr_array((root, (np.arange(len(root)), columns)), shape=(len(root), size))
    # Directions alone show no size, so a free similarity would shrink the frame, and its misses with it.
    if is_dense and (now.observations["time_sigma_s"] < np.inf).any():
        rows = sparse.csr_array(np.eye(len(root)) - absorbed @ absorbed.T) @ rows
    return rows, error
