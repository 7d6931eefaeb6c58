"""A cold start among reports that are of no use to it."""

import numpy as np

from soundfix.model.calibration import State
from soundfix.simulator.truth import make_world
from tests.calibrate.driving import Drive


def calibrated(drive):
    return np.count_nonzero(drive.last.arrays["state"] == State.CALIBRATED)


def test_names_that_each_send_one_report_do_not_hold_up_the_real_arrays():
    world = make_world("strangers", 3, num_arrays=60, duration_s=130)
    assert len(world.roster.arrays) >= 300
    assert calibrated(Drive(world).until(130)) >= 54


def test_a_site_that_is_switched_on_in_birdsong_calibrates_from_the_other_sounds():
    world = make_world("chorus", 4, num_arrays=50, duration_s=420)
    assert calibrated(Drive(world).until(420)) >= 45
