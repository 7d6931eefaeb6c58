import numpy as np
import pytest

from soundfix.model.ground import LEAST_ROUGHNESS, measure_ground, plane_shares

XY_M = np.random.default_rng(0).uniform(-1500, 1500, (120, 2))


def test_the_ground_beyond_the_last_array_follows_the_slope_and_not_their_mean():
    offset_m = np.array([[100.0, 0], [250, 200], [300, -150], [500, 50]])
    shares, variance_m2 = plane_shares(offset_m, np.array([0, 4]), LEAST_ROUGHNESS, 0.3)
    assert shares.sum() == pytest.approx(1)
    assert abs(shares @ (0.4 * offset_m[:, 0])) < 3 < np.sqrt(variance_m2[0]) < 15


def test_arrays_in_a_line_say_nothing_of_the_slope_across_it():
    offset_m = np.array([[-200.0, 300], [0, 300], [200, 300]])
    assert plane_shares(offset_m, np.array([0, 3]), LEAST_ROUGHNESS, 0.3)[1][0] > (0.3 * 300) ** 2


def test_a_slope_is_steep_but_smooth_and_ridges_are_rough():
    slope, roughness = measure_ground(np.column_stack([XY_M, 0.36 * XY_M[:, 0]]))
    assert slope == pytest.approx(0.36 / np.sqrt(2), rel=0.15)
    assert roughness < 0.05
    assert measure_ground(np.column_stack([XY_M, 80 * np.sin(XY_M[:, 0] / 150)]))[1] > 0.15
    assert measure_ground(np.zeros((1, 3))) == (LEAST_ROUGHNESS, LEAST_ROUGHNESS)
