"""Eliminating the arrays' own unknowns first changes nothing of an inverse."""

import numpy as np
import pytest

from soundfix.calibrate.estimator.gaussians import inverse_by_parts


def test_an_inverse_by_parts_is_the_inverse():
    rng = np.random.default_rng(0)
    order, matrix = rng.permutation(50), np.eye(50)
    triples, rest = order[:30].reshape(-1, 3), order[30:]
    for triple in np.repeat(triples[1:], 4, axis=0):
        index, slopes = np.append(triple, rng.choice(rest, 3, replace=False)), rng.normal(0, 10, 6)
        matrix[np.ix_(index, index)] += np.outer(slopes, slopes)
    assert inverse_by_parts(matrix, triples) == pytest.approx(np.linalg.inv(matrix), abs=1e-8)
