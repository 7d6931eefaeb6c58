"""The inverse of a small matrix, for kernels, which may not allocate."""

from soundfix.locate.kernels.kernel import kernel
from soundfix.model.arrays import Floats


@kernel
def invert(matrix: Floats, size: int) -> float:
    """Invert a positive definite matrix in place by Gauss-Jordan, and return its determinant."""
    determinant = 1.0
    for pivot in range(size):
        determinant *= matrix[pivot, pivot]
        scale, matrix[pivot, pivot] = 1 / matrix[pivot, pivot], 1.0
        for j in range(size):
            matrix[pivot, j] *= scale
        for i in range(size):
            if i != pivot:
                factor, matrix[i, pivot] = matrix[i, pivot], 0.0
                for j in range(size):
                    matrix[i, j] -= factor * matrix[pivot, j]
    return determinant
