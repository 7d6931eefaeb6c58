"""Dense linear algebra for Gaussian beliefs."""

import numpy as np
from scipy.linalg import lapack
from scipy.spatial.distance import cdist

from soundfix.model.arrays import Floats, Ints
from soundfix.model.jit import compiled, compiled_unchecked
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
    reduced, gains, tied, starts = _eliminate(matrix, triples, alone, rest)
    result = _expand(inverse(reduced), gains, tied, starts, triples, rest)
    result[within] += alone
    return result


@compiled
def _eliminate(matrix: Floats, triples: Ints, alone: Floats, rest: Ints) -> tuple[Floats, Floats, Ints, Ints]:
    """Return the Schur complement, and how the triples follow the rest.

    That is (k, 3) gains, the column of each, and the first of them for each triple.
    """
    size, count, starts = len(rest), 0, np.zeros(len(triples) + 1, np.int64)
    reduced, most = np.empty((size, size)), size * len(triples)
    all_gains, columns = np.empty((most, 3)), np.empty(most, np.int64)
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
            all_gains[count, 0], all_gains[count, 1], all_gains[count, 2] = gains
            columns[count] = tied[one]
            count += 1
        starts[triple + 1] = count
    return reduced, all_gains[:count], columns[:count], starts


@compiled_unchecked
def _expand(reduced: Floats, gains: Floats, tied: Ints, starts: Ints, triples: Ints, rest: Ints) -> Floats:
    """Return the covariance of all unknowns, from that of the rest. The indices are `_eliminate`'s own."""
    size = len(rest) + triples.size
    result, rows = np.empty((size, size)), np.empty((3, len(rest)))
    for row in range(len(rest)):
        for column in range(len(rest)):
            result[rest[row], rest[column]] = reduced[row, column]
    for triple in range(len(triples)):
        rows[:] = 0.0
        for k in range(starts[triple], starts[triple + 1]):
            for part in range(3):
                gain, own, other = gains[k, part], rows[part], reduced[tied[k]]
                for column in range(len(rest)):
                    own[column] -= gain * other[column]
        for part in range(3):
            at, own = triples[triple, part], rows[part]
            for column in range(len(rest)):
                result[at, rest[column]] = result[rest[column], at] = own[column]
            for earlier in range(triple + 1):
                x = y = z = 0.0
                for k in range(starts[earlier], starts[earlier + 1]):
                    value = own[tied[k]]
                    x, y, z = x - value * gains[k, 0], y - value * gains[k, 1], z - value * gains[k, 2]
                for axis, value in enumerate((x, y, z)):
                    result[at, triples[earlier, axis]] = result[triples[earlier, axis], at] = value
    return result


def correlation(points: Floats, scale: float) -> Floats:
    """Return the correlations of a smooth field among (n,) or (n, d) points."""
    points = (points[:, None] if points.ndim == 1 else points) / scale
    return np.asarray(np.exp(np.maximum(-cdist(points, points, "sqeuclidean") / 2, _LEAST_EXPONENT)))


def positive_part(matrices: Floats) -> Floats:
    """Return symmetric (..., d, d) matrices without their negative eigenvalues."""
    values, vectors = np.linalg.eigh(matrices)
    return np.asarray(vectors * values.clip(0)[..., None, :] @ vectors.mT)
