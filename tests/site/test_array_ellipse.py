"""An array that is called calibrated is within 50 m of its place, or inside its ellipse."""

from dataclasses import replace

import numpy as np
import pytest

from soundfix.model.location import SIGMAS_95
from soundfix.simulator.scoring.alignment import outside
from soundfix.simulator.scoring.feed import ellipse_row
from soundfix.simulator.truth import make_world, true_calibration
from soundfix.site.epochs.calibration_lines import calibration_lines


@pytest.fixture(scope="module")
def world():
    return make_world("grove", 1, duration_s=10.0)


def ellipses(world, sigma_m, stretch_sigma=0.0, provisional=False):
    """Return the published ellipses, and the arrays' places about the frame's middle."""
    calibration = true_calibration(world)
    placements = calibration.placements[calibration.arrays["placement"]]
    calibration.placements["position_sigma_m"], calibration.placements["provisional"] = sigma_m, provisional
    calibration.placements["shared_covariance_m2"] = 0.0
    frame = replace(
        calibration.frames[0], origin_lat_lon=None, stretch_sigma=stretch_sigma, middle_m=(0.0, 0.0)
    )
    lines = calibration_lines(1, 0.0, replace(calibration, frames=(frame,)), world.roster)
    return np.array([ellipse_row(line.ellipse) for line in lines]), placements["position_m"][:, :2]


def num_wrong(shapes, errors_m):
    return int((outside(shapes, errors_m) & (np.hypot(*errors_m.T) > 50)).sum())


@pytest.mark.parametrize("sigma_m", [9.0, 14.0, 20.0, 35.0])
def test_of_thousands_of_arrays_with_honest_sigmas_none_is_far_out_and_outside_its_ellipse(world, sigma_m):
    shapes = np.tile(ellipses(world, sigma_m)[0], (50, 1))
    assert num_wrong(shapes, np.random.default_rng(0).normal(0, sigma_m, (len(shapes), 2))) == 0


def test_a_wrong_scale_that_is_not_quite_even_leaves_the_rim_inside_its_ellipses(world):
    shapes, places_m = ellipses(world, 1.0, stretch_sigma=0.03)
    errors_m = places_m @ np.array([[0.066, 0.0], [0.0, 0.054]])
    assert (np.hypot(*errors_m.T) > 50).sum() > 10 and num_wrong(shapes, errors_m) == 0


def test_a_sharp_array_keeps_its_95_percent_region_and_a_provisional_one_its_bound(world):
    assert ellipses(world, 5.0)[0][:, :2] == pytest.approx(SIGMAS_95 * 5.0, abs=0.02)
    assert ellipses(world, 5.0, provisional=True)[0][:, :2] == pytest.approx(123.0, abs=0.5)
