"""Dense linear algebra for Gaussian beliefs."""

import numpy as np
from scipy.linalg import lapack
from scipy.spatial.distance import cdist

from soundfix.model.arrays import Floats

_JITTER = 1e-11  # on a diagonal of ones, against rounding
_LEAST_EXPONENT = -16.0  # Smaller correlations would turn into denormal numbers, which are slow.


def inverse(matrix: Floats) -> Floats:
    """Invert a positive definite matrix, whose unknowns may be in very different units."""
    scale = 1 / np.sqrt(np.diag(matrix))
    scaled = matrix * scale
    scaled *= scale[:, None]
    scaled[np.diag_indices(len(scale))] += _JITTER
    factor, failed_at = lapack.dpotrf(scaled.T, lower=1, overwrite_a=1)
    if failed_at:
        raise np.linalg.LinAlgError(f"the matrix is not positive definite at row {failed_at - 1}")
    lower = lapack.dpotri(factor, lower=1, overwrite_c=1)[0]
    result = np.add(lower, lower.T, order="C")
    result[np.diag_indices(len(scale))] /= 2
    result *= scale
    result *= scale[:, None]
    return np.asarray(result)


def correlation(points: Floats, scale: float) -> Floats:
    """Return the correlations of a smooth field among (n,) or (n, d) points."""
    points = (points[:, None] if points.ndim == 1 else points) / scale
    return np.asarray(np.exp(np.maximum(-cdist(points, points, "sqeuclidean") / 2, _LEAST_EXPONENT)))


def positive_part(matrices: Floats) -> Floats:
    """Return symmetric (..., d, d) matrices without their negative eigenvalues."""
    values, vectors = np.linalg.eigh(matrices)
    return np.asarray(vectors * values.clip(0)[..., None, :] @ vectors.mT)
