"""Dense linear algebra for Gaussian beliefs."""

import numpy as np
from scipy.linalg import lapack
from scipy.sparse import csr_array
from scipy.spatial.distance import cdist

from soundfix.model.arrays import Floats, Ints
from soundfix.model.jit import compiled
from soundfix.model.vectors import dot, turned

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


def inverse_by_parts(matrix: Floats, triples: Ints) -> Floats:
    """Do the same where (n, 3) `triples` of unknowns are tied to few of the rest, and to no other triple.

    They are eliminated first, so only the rest are inverted densely.
    """
    within, rest = (triples[:, :, None], triples[:, None]), np.setdiff1d(np.arange(len(matrix)), triples)
    alone = np.asarray(np.linalg.inv(matrix[within]), np.float64)
    reduced, entries, rows, columns = _eliminate(matrix, triples, alone, rest)
    spread = csr_array((entries, (rows, columns)), (len(matrix), len(rest)))
    result = spread @ (spread @ inverse(reduced)).T
    result[within] += alone
    return np.asarray(result)


@compiled
def _eliminate(matrix: Floats, triples: Ints, alone: Floats, rest: Ints) -> tuple[Floats, Floats, Ints, Ints]:
    """Return the Schur complement, and the entries of the matrix that gives all unknowns from the rest."""
    size = count = len(rest)
    reduced, most = np.empty((size, size)), size * (1 + triples.size)
    entries, rows, columns = np.empty(most), np.empty(most, np.int64), np.empty(most, np.int64)
    entries[:size], rows[:size], columns[:size] = 1.0, rest, np.arange(size)
    for row in range(size):
        for column in range(size):
            reduced[row, column] = matrix[rest[row], rest[column]]
    tied, ties = np.empty(size, np.int64), np.empty((size, 3))
    for triple in range(len(triples)):
        first, second, third, num_tied = (
            matrix[triples[triple, 0]],
            matrix[triples[triple, 1]],
            matrix[triples[triple, 2]],
            0,
        )
        for column in range(size):
            at = rest[column]
            if first[at] != 0 or second[at] != 0 or third[at] != 0:
                ties[num_tied, 0], ties[num_tied, 1], ties[num_tied, 2] = first[at], second[at], third[at]
                tied[num_tied] = column
                num_tied += 1
        for one in range(num_tied):
            gains = turned(alone[triple], (ties[one, 0], ties[one, 1], ties[one, 2]))
            for other in range(num_tied):
                reduced[tied[one], tied[other]] -= dot(
                    gains, (ties[other, 0], ties[other, 1], ties[other, 2])
                )
            for part in range(3):
                entries[count], rows[count], columns[count] = -gains[part], triples[triple, part], tied[one]
                count += 1
    return reduced, entries[:count], rows[:count], columns[:count]


def correlation(points: Floats, scale: float) -> Floats:
    """Return the correlations of a smooth field among (n,) or (n, d) points."""
    points = (points[:, None] if points.ndim == 1 else points) / scale
    return np.asarray(np.exp(np.maximum(-cdist(points, points, "sqeuclidean") / 2, _LEAST_EXPONENT)))


def positive_part(matrices: Floats) -> Floats:
    """Return symmetric (..., d, d) matrices without their negative eigenvalues."""
    values, vectors = np.linalg.eigh(matrices)
    return np.asarray(vectors * values.clip(0)[..., None, :] @ vectors.mT)
