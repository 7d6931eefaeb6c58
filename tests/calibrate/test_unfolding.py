import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from soundfix.calibrate.georeference.unfolding import unfolded_m2
from soundfix.calibrate.state.sim3 import Sim3
from soundfix.model.calibration import PLACEMENT
from soundfix.model.location import SIGMAS_95

SLOPE = 0.5


def ridge(swing_rad):
    """Return arrays on a ridge whose east slope the map has swung upward, and their errors."""
    rng, placements = np.random.default_rng(0), np.zeros(200, PLACEMENT)
    x_m, y_m = rng.uniform([-3000, -1800], [1200, 1800], (len(placements), 2)).T
    true_m = np.column_stack([x_m, y_m, -SLOPE * np.abs(x_m)])
    swing = Rotation.from_rotvec(np.outer(x_m > 0, [0, -swing_rad, 0]))
    placements["position_m"] = swing.apply(true_m)
    placements["frame_from_array"] = (swing * Rotation.from_rotvec(rng.normal(0, 0.1, (200, 3)))).as_matrix()
    error_m = placements["position_m"][:, 0] - x_m
    return placements, np.abs(error_m - error_m.mean())


def sigmas_m(placements):
    return np.sqrt(unfolded_m2(placements, SLOPE)[:, 0, 0])


@pytest.mark.parametrize("swing_rad", [0.25, np.arctan(SLOPE)], ids=["partly", "laid level"])
def test_the_leans_of_its_arrays_cover_a_slope_that_has_swung_upward(swing_rad):
    placements, error_m = ridge(swing_rad)
    far = error_m > 50
    assert far.sum() > 10
    assert (error_m < SIGMAS_95 * sigmas_m(placements))[far].all()


def test_chance_leans_cost_most_arrays_nothing():
    assert np.median(sigmas_m(ridge(0.0)[0])) == 0


def test_a_crest_shift_turns_with_its_frame():
    placements = np.zeros(1, PLACEMENT)
    placements["crest_shift_m"] = 20, 0
    turned = Sim3(rotation=Rotation.from_rotvec([0, 0, np.pi / 2]).as_matrix()).placements(placements)
    assert unfolded_m2(turned, 0.0)[0] == pytest.approx(np.diag([60, 460]), abs=1e-3)


def test_an_array_takes_the_worst_crest_shift_of_its_nearest_four():
    placements = np.zeros(8, PLACEMENT)
    placements["position_m"][:, 0] = 0, 200, 400, 600, 2000, 2200, 2400, 2600
    placements["crest_shift_m"][0] = 30, 0
    assert list(sigmas_m(placements) > 30) == 4 * [True] + 4 * [False]
