"""The vector instructions give what NumPy and the plain forms do, and touch nothing else."""

import numba
import numpy as np
import pytest

from soundfix.compiler.small_matrices import add_multiple, invert


@pytest.mark.parametrize("wrap", [numba.njit, lambda plain: plain], ids=["compiled", "plain"])
@pytest.mark.parametrize("size", [4, 5, 8])
def test_a_block_of_a_matrix_is_summed_and_inverted_in_place(size, wrap):
    @wrap
    def add_and_invert(matrix, values):
        for i in range(size):
            add_multiple(matrix[i], values[i], values)
        return invert(matrix, size)

    rng = np.random.default_rng(size)
    scales = 10.0 ** rng.uniform(-4, 4, 9)
    root, values = scales[:, None] * rng.normal(size=(9, 20)), scales[:size] * rng.normal(size=size)
    matrix, expected = root @ root.T, root @ root.T
    block = matrix[:size, :size] + np.outer(values, values)
    expected[:size, :size] = np.linalg.inv(block)
    assert add_and_invert(matrix, tuple(values)) / np.linalg.det(block) == pytest.approx(1)
    np.testing.assert_allclose(matrix, expected, rtol=1e-7)
