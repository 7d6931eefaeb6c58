"""Reports that fit no sound put the right arrays in doubt, and no others."""

import numpy as np
import pytest

from soundfix.calibrate.options import CalibratorOptions
from soundfix.model.calibration import NO_ROW, State
from tests.support.calibrate.tied_map import middlemost
from tests.support.calibrate.woods import HOUR_S, Woods


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_two_guns_at_once_after_a_crew_s_round_set_no_array_aside(seed):
    woods = Woods(seed, columns=10).wait(3 * HOUR_S)
    woods.volley(3)
    woods.put(list(woods.places), [at + woods.rng.normal(0, 30, 2) @ [1, 1j] for at in woods.places.values()])
    woods.wait(2 * HOUR_S)
    for north_m in (-300, 300, 0, -450):
        woods.sound(woods.now_s + 1, -750 + 1j * north_m)
        woods.sound(woods.now_s + 2, 750 - 1j * north_m)
        woods.wait(20, 5).wait(HOUR_S)
        assert (woods.last.arrays["placement"] != NO_ROW).all()
    astray = [array for array in woods.places if woods.error_m(array) > 150]
    assert len(astray) <= 2 and (woods.last.arrays["state"][astray] == State.UNCONFIRMED).all()
    assert np.abs(np.abs(woods.last.kept_sounds["position_m"][-8:, 0]) - 750).max() < 40


def test_a_surveyed_array_whose_first_report_misfits_is_unconfirmed():
    array = middlemost(Woods(2))
    woods = Woods(2, wrong_m={array: 250}, options=CalibratorOptions(true_clocks=True))
    woods.clocks, woods.drifts = dict.fromkeys(woods.clocks, (1, 0.0)), np.zeros(len(woods.drifts))
    assert (woods.wait(3 * HOUR_S).last.arrays["state"] == State.CALIBRATED).all()
    woods.fire(woods.places[array] - 200)
    assert np.flatnonzero(woods.last.arrays["state"] != State.CALIBRATED).tolist() == [array]
