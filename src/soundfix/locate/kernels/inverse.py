"""The inverse of a small matrix, for kernels, which may not allocate."""

from soundfix.model.arrays import Floats
from soundfix.model.jit import inlined


@inlined
def invert(matrix: Floats, size: int) -> float:
    """Invert a positive definite matrix in place by Gauss-Jordan, and return its determinant."""
    determinant = 1.0
    for pivot in range(size):
        determinant *= matrix[pivot, pivot]
        scale = 1 / matrix[pivot, pivot]
        for j in range(size):
            matrix[pivot, j] = scale * (1.0 if j == pivot else matrix[pivot, j])
        for i in range(size):
            if i != pivot:
                factor = matrix[i, pivot]
                for j in range(size):
                    matrix[i, j] = (0.0 if j == pivot else matrix[i, j]) - factor * matrix[pivot, j]
    return determinant
