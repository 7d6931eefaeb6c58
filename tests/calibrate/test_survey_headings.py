"""A survey's headings, judged from a few sounds."""

import numpy as np
import pytest

from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.surveyed.headings import judge_headings
from soundfix.calibrate.surveyed.survey_map import SurveyMap
from soundfix.model import earth
from soundfix.model.calibration import PLACEMENT, Calibration, has_heading
from soundfix.model.orientation import is_reoriented
from soundfix.model.report import Names, Roster
from soundfix.model.tie import Tie
from tests.locate.forest import START_S, drone, forest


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


@pytest.mark.parametrize("seed", range(3))
def test_a_running_saw_does_not_discredit_true_headings(seed):
    site, to_plane = forest(), earth.projection((54.0, -2.0))
    site.clocks["offset_s"], site.placements["frame_from_array"] = 0.0, np.eye(3)
    roster = Roster(Names(f"a{n}" for n in range(49)))
    survey = SurveyMap(roster, Calibration(), CalibratorOptions(true_clocks=True))
    survey.set_ties(
        [
            Tie(f"a{n}", *to_plane(x_m, y_m, inverse=True)[::-1], 2.0, alt_m=0.0, heading_deg=90.0)
            for n, (x_m, y_m, _) in enumerate(site.placements["position_m"])
        ]
    )
    reports = drone(site, [-130.0, -120.0, 0.0], 0, 300, half_range_m=480, seed=seed)
    epochs = []
    for now_s in START_S + np.arange(10, 320, 10):
        survey.observe(reports[(now_s - 10 <= reports["received_s"]) & (reports["received_s"] < now_s)])
        epochs += filter(None, [survey.update(now_s, Effort())])
    assert len(epochs[-1].placements) > 5 and all(has_heading(each.placements).all() for each in epochs)
