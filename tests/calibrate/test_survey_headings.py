"""A survey's headings, judged from a few sounds."""

import numpy as np
import pytest

from soundfix.calibrate.surveyed.headings import judge_headings
from soundfix.model.calibration import PLACEMENT, has_heading
from soundfix.model.orientation import is_reoriented


def judged(errors_deg, num_sounds):
    """Return a survey of arrays that all face east, and its judgement when they truly face these ways."""
    given, rng = np.zeros(len(errors_deg), PLACEMENT), np.random.default_rng(0)
    given["array"], given["frame_from_array"], given["heading_sigma_rad"] = range(len(given)), np.eye(3), 0.12
    toward_rad = rng.uniform(-np.pi, np.pi, (len(given), num_sounds))
    doa_rad = toward_rad - np.radians(errors_deg)[:, None] + rng.normal(0, 0.1, toward_rad.shape)
    angles_rad = np.stack([toward_rad, doa_rad], axis=-1)
    sights = np.stack([np.cos(angles_rad), np.sin(angles_rad), 0 * angles_rad], axis=-1)
    return given, judge_headings(given, dict(enumerate(sights)))


def test_right_headings_are_left_alone():
    given, result = judged(np.zeros(12), 4)
    assert (result == given).all()


@pytest.mark.parametrize("error_deg", [25, 90, 180, -90])
def test_one_sound_takes_out_an_error_that_all_share(error_deg):
    given, result = judged(np.full(12, error_deg), 1)
    x_axis = np.cos(np.radians(error_deg)), np.sin(np.radians(error_deg)), 0
    assert np.abs(result["frame_from_array"][:, :, 0] - x_axis).max() < 0.08
    assert has_heading(result).all() and is_reoriented(given, result).all()


def test_headings_that_are_anyhow_are_not_used():
    assert not has_heading(judged(np.arange(12) * 30, 1)[1]).any()


def test_one_wrong_heading_is_dropped_after_three_sounds():
    given, result = judged([60, *np.zeros(11)], 3)
    assert is_reoriented(given, result).tolist() == (~has_heading(result)).tolist() == [True] + [False] * 11
