"""A survey's headings, judged from a few sounds."""

import msgspec
import numpy as np
import pytest

from soundfix.calibrate.estimator.estimated_map import EstimatedMap
from soundfix.calibrate.estimator.laws import wrapped
from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.tied.moves import heading_rad
from soundfix.model import earth
from soundfix.model.calibration import Calibration, has_heading
from soundfix.model.report import Names, Roster
from soundfix.model.tie import Tie
from tests.support.calibrate.tied_map import ALL, middlemost
from tests.support.calibrate.woods import HOUR_S, Woods
from tests.support.locate.forest import START_S, drone, forest


def after_shots(errors_deg, count):
    """Return each heading's error, on a site whose survey's compasses have these."""
    woods = Woods(1)
    for array, tie in enumerate(woods.ties):
        heading_deg = float(90 - np.degrees(woods.headings[array]) + errors_deg[array]) % 360
        woods.ties[array] = msgspec.structs.replace(tie, heading_deg=heading_deg)
    woods.restart()
    woods.wait(6 * HOUR_S)
    for place in (0j, 200 + 100j, -150 + 200j)[:count]:
        woods.fire(place)
    heard = [array for array in ALL if abs(woods.places[array]) < 450]
    found_rad = heading_rad(np.array([woods.placement(array) for array in heard]))
    return np.abs(wrapped(found_rad - [woods.headings[array] for array in heard]))


def test_right_headings_are_left_alone():
    assert after_shots(np.zeros(len(ALL)), 3).max() < 0.12


@pytest.mark.parametrize("error_deg", [25, 90, 180, -90])
def test_one_sound_takes_out_an_error_that_all_share(error_deg):
    assert np.median(after_shots(np.full(len(ALL), error_deg), 1)) < 0.08


def test_headings_that_are_anyhow_give_way_to_those_of_the_first_sound():
    assert np.quantile(after_shots(np.multiply(ALL, 30), 1), 0.8) < 0.35


def test_one_wrong_heading_is_put_right_after_three_sounds():
    assert after_shots(60.0 * np.equal(ALL, middlemost(Woods(1))), 3).max() < 0.2


@pytest.mark.parametrize("seed", range(3))
def test_a_running_saw_does_not_discredit_true_headings(seed):
    site, to_plane = forest(), earth.projection((54.0, -2.0))
    site.clocks["offset_s"], site.placements["frame_from_array"] = 0.0, np.eye(3)
    roster = Roster(Names(f"a{n}" for n in range(49)))
    survey = EstimatedMap(roster, Calibration(), CalibratorOptions(true_clocks=True))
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
