import numpy as np

from soundfix.calibrate.georeference.distortion import possible_distortion
from soundfix.calibrate.georeference.unfolding import unfolded_m2
from soundfix.model.calibration import PLACEMENT
from soundfix.model.measurement import Sensing


def allowed_m(ground, count=150):
    """Return the median sigma that is allowed for the relief of a site of full arrays, whose heights err."""
    rng, placements = np.random.default_rng(0), np.zeros(count, PLACEMENT)
    xy_m = rng.uniform(-137, 137, (count, 2)) * np.sqrt(count)
    placements["position_m"] = np.column_stack([xy_m, ground(*xy_m.T) + rng.normal(0, 4, count)])
    placements["frame_from_array"], placements["sensing"] = np.eye(3), Sensing.FULL
    return np.median(possible_distortion(placements).variance_m2) ** 0.5


def test_knolls_that_hardly_lengthen_a_path_cost_a_large_site_under_a_metre():
    assert allowed_m(lambda x, y: 25 * np.sin(x / 200) * np.sin(y / 200), count=800) < 1


def test_a_sharp_ridge_is_allowed_for_and_an_even_slope_as_steep_is_not():
    assert 8 < allowed_m(lambda x, y: -0.5 * np.abs(x)) < 20
    assert allowed_m(lambda x, y: 0.5 * x) < 0.5


def test_a_lone_array_has_no_detours():
    assert allowed_m(lambda x, y: 0 * x, count=1) == 0


def test_small_signs_of_unfolding_count_only_on_steep_ground_and_large_ones_anywhere():
    def along_m(shift_m, slope):
        placements = np.zeros(5, PLACEMENT)
        placements["position_m"][:, 0], placements["crest_shift_m"][:, 0] = 300 * np.arange(5), shift_m
        return unfolded_m2(placements, slope)[0, 0, 0] ** 0.5

    assert along_m(3, 0.085) < 0.01
    assert along_m(3, 0.2) > 3
    assert along_m(20, 0.085) > 20
