"""A survey's headings, judged from a few sounds."""

import numpy as np
import pytest

from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.tied.evidence import SEEN, SOUND, STATION, Evidence
from soundfix.calibrate.tied.headings import choose_headings, heading_rad, wrapped
from soundfix.calibrate.tied.tied_map import TiedMap
from soundfix.model import earth
from soundfix.model.calibration import Calibration, has_heading
from soundfix.model.noise import Noise
from soundfix.model.orientation import is_reoriented
from soundfix.model.report import Names, Roster
from soundfix.model.tie import Tie
from tests.support.locate.forest import START_S, drone, forest


def judged(errors_deg, num_sounds):
    """Return a survey of arrays that all face east, and its judgement when they truly face these ways."""
    given, rng = np.zeros(len(errors_deg), STATION), np.random.default_rng(0)
    given["array"], given["frame_from_array"], given["heading_sigma_rad"] = range(len(given)), np.eye(3), 0.12
    given["placed"], given["from_s"], given["position_m"][:, :2] = (
        True,
        -np.inf,
        rng.normal(0, 200, (len(given), 2)),
    )
    sounds, seen = np.zeros(num_sounds, SOUND), np.zeros((num_sounds, len(given)), SEEN)
    sounds["position_m"][:, :2] = rng.normal(0, 200, (num_sounds, 2))
    toward_rad = np.angle((sounds["position_m"][:, None] - given["position_m"]) @ [1, 1j, 0])
    doa_rad = toward_rad - np.radians(errors_deg) + rng.normal(0, 0.1, toward_rad.shape)
    seen["sound"], seen["array"] = np.indices(seen.shape)
    seen["doa"] = np.stack([np.cos(doa_rad), np.sin(doa_rad), 0 * doa_rad], axis=-1)
    seen["reliability"] = seen["noise"] = 1.0
    evidence = Evidence(Noise(), stations=given.copy())
    evidence.add(sounds, seen.ravel())
    choose_headings(evidence, np.arange(len(given)), np.zeros(len(given)))
    return given, evidence.stations


def test_right_headings_are_left_alone():
    given, result = judged(np.zeros(12), 4)
    assert (result == given).all()


@pytest.mark.parametrize("error_deg", [25, 90, 180, -90])
def test_one_sound_takes_out_an_error_that_all_share(error_deg):
    given, result = judged(np.full(12, error_deg), 1)
    x_axis = np.cos(np.radians(error_deg)), np.sin(np.radians(error_deg)), 0
    assert np.abs(result["frame_from_array"][:, :, 0] - x_axis).max() < 0.08
    assert has_heading(result).all() and is_reoriented(given, result).all()


def test_headings_that_are_anyhow_give_way_to_those_of_the_first_sound():
    result = judged(np.arange(12) * 30, 1)[1]
    assert np.isnan(result["compass_rad"]).all()
    assert np.abs(wrapped(heading_rad(result) - np.radians(np.arange(12) * 30))).max() < 0.35


def test_one_wrong_heading_is_put_right_after_three_sounds():
    given, result = judged([60, *np.zeros(11)], 3)
    assert is_reoriented(given, result).tolist() == [True] + [False] * 11
    assert has_heading(result).all() and heading_rad(result)[0] == pytest.approx(np.radians(60), abs=0.2)


@pytest.mark.parametrize("seed", range(3))
def test_a_running_saw_does_not_discredit_true_headings(seed):
    site, to_plane = forest(), earth.projection((54.0, -2.0))
    site.clocks["offset_s"], site.placements["frame_from_array"] = 0.0, np.eye(3)
    roster = Roster(Names(f"a{n}" for n in range(49)))
    survey = TiedMap(roster, Calibration(), CalibratorOptions(true_clocks=True))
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
