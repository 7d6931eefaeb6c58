"""Predictions match the plain formulas, and their slopes match finite differences."""

import numpy as np
import pytest

from soundfix.calibrate.estimator.belief import AZIMUTH, HEADING, TERMS
from soundfix.calibrate.estimator.laws import wrapped
from soundfix.calibrate.estimator.prediction import angles_of, frame_from_array, predict


def pairs(count=200):
    rng = np.random.default_rng(1)
    placements = rng.normal(0, [300, 300, 30, 0.2, 0.2, 2, 0.1], (count, TERMS))
    return placements, rng.normal([0, 0, 0, 0, 340, 0, 0], [500, 500, 30, 1, 5, 6, 6], (count, TERMS))


def test_a_shot_due_north_in_still_air():
    found = predict(np.array([[0, 0, 0, 0, 0, np.pi / 6, 0.2]]), np.array([[0, 400, 300, 10, 250, 0, 0.0]]))
    assert found.values[0] == pytest.approx([12.2, np.pi / 3, np.arctan(3 / 4)])


@pytest.mark.parametrize("term", range(2 * TERMS))
def test_each_slope_matches_finite_differences(term):
    both, step = np.hstack(pairs()), 1e-5 * np.eye(2 * TERMS)[term]
    found, ahead, behind = (predict(*np.hsplit(both + each, 2)) for each in (0, step, -step))
    slopes = np.concatenate([found.by_placement, found.by_sound], axis=2)[:, :, term]
    assert slopes == pytest.approx((ahead.values - behind.values) / 2e-5, rel=1e-4, abs=1e-8)


def test_an_azimuth_is_linear_in_the_heading_however_the_array_is_tilted():
    placements, sounds = pairs()
    turned = placements + 2.5 * np.eye(TERMS)[HEADING]
    change = predict(turned, sounds).values - predict(placements, sounds).values
    assert wrapped(change[:, AZIMUTH]) == pytest.approx(-2.5)


def test_an_orientation_gives_its_angles_back():
    placements = pairs()[0]
    assert wrapped(angles_of(frame_from_array(placements)) - placements[:, 3:6]) == pytest.approx(0, abs=1e-9)
