from dataclasses import replace

import numpy as np
import pytest

from soundfix.calibrate.solve.relief import _Lifted, is_blind, right_way_up
from soundfix.calibrate.solve.stages import refine
from soundfix.model.measurement import Sensing
from tests.support.calibrate.solve.scene import clean_scene, noisy, square
from tests.support.model.measurement import as_reported


def flat_scene(sensing):
    problem = noisy(clean_scene(square(4)))
    problem.poses["sensing"] = sensing
    problem.observations["doa"] = as_reported(problem.observations["doa"], sensing)
    return problem


def test_only_a_frame_of_flat_arrays_is_blind():
    assert [is_blind(flat_scene(sensing)) for sensing in Sensing] == [False, True, True]


@pytest.mark.parametrize("sensing", [Sensing.FOLDED, Sensing.AZIMUTH])
def test_the_gradient_matches_finite_differences(sensing):
    model, rng, factors = _Lifted(flat_scene(sensing)), np.random.default_rng(0), np.array([30, 3, 1])
    at, step = rng.normal(0, 0.1, 160), rng.normal(0, 1e-6, 160)
    ahead, behind = (model.cost(at + sign * step, factors)[0] for sign in (1, -1))
    assert model.cost(at, factors)[1] @ step == pytest.approx((ahead - behind) / 2, rel=1e-5)


@pytest.mark.parametrize("sensing", [Sensing.FOLDED, Sensing.AZIMUTH])
def test_thermometers_turn_the_ground_over_which_changes_no_residual(sensing):
    solution = refine(flat_scene(sensing))
    fitted = solution.fitted
    assert right_way_up(fitted, fitted) is fitted
    poses = fitted.poses.copy()
    poses["temperature_c"] = 20 + 0.0065 * poses["position_m"][:, 2]
    turned = right_way_up(replace(fitted, poses=poses), fitted)
    assert turned.poses["position_m"] == pytest.approx(fitted.poses["position_m"] * [1, 1, -1])
    before, after = (np.abs(each.residuals["azimuth_rad"]).mean() for each in (solution, refine(turned)))
    assert after == pytest.approx(before, rel=0.02)
