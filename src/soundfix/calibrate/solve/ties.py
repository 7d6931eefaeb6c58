"""What ties say of a frame's shape. Where it lies, how it is turned and its size are left to `georeference`.

On most sites sounds fix the shape far better than phones do. But two parts joined by a thin strip swing
about it by tens of metres, and ties on both sides stop that.
"""

import numpy as np
from scipy import sparse

from soundfix.calibrate.solve.problem import Problem
from soundfix.calibrate.solve.system import count_unknowns, split
from soundfix.model.arrays import Floats

_SHAPE_TIES = 3  # a similarity fits two exactly
_MOST_TIES = 64  # their rows are dense; the surest are used
# Ties are weighed robustly, since a wrong one may not be found out while the map is vague.
_DOF = 4.0
_REWEIGHTINGS = 4


def tie_rows(now: Problem) -> tuple[sparse.csr_array, Floats]:
    """Return weighted rows and their errors: how the tied poses miss the best similarity of their ties."""
    sigma_m, size = now.poses["tie_sigma_m"], count_unknowns(now)
    tied = np.argsort(sigma_m, kind="stable")[: min(np.isfinite(sigma_m).sum(), _MOST_TIES)]
    if len(tied) < _SHAPE_TIES:
        return sparse.csr_array((0, size)), np.zeros(0)
    sigma_m, place_m = sigma_m[tied], now.poses["position_m"][tied, :2]
    tie_m = now.poses["tie_m"][tied] - now.poses["tie_m"][tied].mean(axis=0)
    # A map of left-handed arrays is the ground's mirror image.
    tie_m[:, 1] *= np.copysign(1.0, np.linalg.det(tie_m.T @ place_m))
    similarity = np.dstack([np.tile(np.eye(2), (len(tied), 1, 1)), tie_m, tie_m[:, ::-1] * [-1, 1]])
    miss_m2 = np.zeros(len(tied))
    for _ in range(_REWEIGHTINGS):
        root = np.repeat(((_DOF + 2) / (_DOF * sigma_m**2 + miss_m2)) ** 0.5, 2)
        absorbed = np.linalg.qr(root[:, None] * similarity.reshape(len(root), -1))[0]
        rows = (np.eye(len(root)) - absorbed @ absorbed.T) * root
        error = rows @ place_m.ravel()
        miss_m2 = np.square(error / root).reshape(-1, 2).sum(axis=1)
    columns = split(now, np.arange(size))[0][tied, :2].ravel()
    chosen = sparse.csr_array((np.ones(len(root)), (np.arange(len(root)), columns)), shape=(len(root), size))
    return sparse.csr_array(rows) @ chosen, error
