"""What a map from ties claims while sounds have tested it little: arrays' states, and fixes' ellipses."""

import numpy as np
import pytest

from soundfix.locate.batch import associate
from soundfix.model.calibration import State
from soundfix.model.fix_error import bias_sigma_m
from soundfix.model.location import SIGMAS_95
from soundfix.site.epochs.epoch import Epoch
from tests.support.calibrate.plain import START_S
from tests.support.calibrate.slips import surveyed
from tests.support.calibrate.woods import HOUR_S, Woods


def test_sounds_from_one_side_do_not_confirm_a_tie_however_many_spots_they_have():
    woods = Woods(1)
    edge = max(woods.places, key=lambda array: woods.places[array].real)
    woods.wait(6 * HOUR_S)
    for west_m in (170, 220, 290, 370, 470, 590):
        woods.fire(woods.places[edge] - west_m)
    assert woods.placement(edge)["num_observations"] >= 4
    assert woods.last.arrays["state"][edge] == State.UNCONFIRMED
    assert Epoch(1, woods.last).doubts_ties(np.array([edge]))
    for aside_m in (-100 + 300j, -100 - 300j, -150 + 150j, -150 - 150j):
        woods.fire(woods.places[edge] + aside_m)
    assert woods.last.arrays["state"][edge] == State.CALIBRATED
    assert not Epoch(2, woods.last).doubts_ties(np.array([edge]))


def test_an_array_that_has_learned_nothing_shares_the_error_that_its_neighbours_have_learned():
    woods = Woods(1).wait(6 * HOUR_S)
    deaf, other = sorted(woods.places, key=lambda array: abs(woods.places[array]))[:2]
    woods.fire(woods.places.pop(deaf))
    assert woods.placement(deaf)["num_observations"] == 0 < woods.placement(other)["num_observations"]
    deaf_m2, other_m2 = (np.trace(woods.placement(each)["shared_covariance_m2"]) for each in (deaf, other))
    assert deaf_m2 > max(other_m2 / 2, 8 * bias_sigma_m(6.0) ** 2)


@pytest.mark.parametrize("slip", [0, 1])
def test_the_first_ellipses_among_slipped_rows_hold_their_sounds_and_right_rows_stay_sharp(slip):
    drive, reports, shots = surveyed(slice(None), slip)
    found = [found for at_s, found in drive.epochs if at_s < 15][-1]
    sounds = associate(reports[reports["received_s"] < START_S + 20], found).sounds
    made = shots[np.abs(sounds["time_s"][:, None] - START_S - np.arange(len(shots)) / 1.5).argmin(axis=1)]
    minors_m, majors_m = SIGMAS_95 * np.sqrt(np.linalg.eigvalsh(sounds["covariance_m2"])).T
    assert len(sounds) and (np.abs(sounds["position_m"][:, :2] @ [1, 1j] - made) < minors_m).all()
    assert slip or majors_m.max() < 50
