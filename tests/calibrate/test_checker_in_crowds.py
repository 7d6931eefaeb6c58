"""In a crowd, arrays miss half of the sounds beside them, since they are still dead from the last."""

import functools
from dataclasses import replace

from soundfix.simulator.truth import make_world, true_calibration
from tests.calibrate.driving import Drive, calibrated
from tests.calibrate.test_checker import faults


@functools.cache
def crowded_site():
    """Its busiest arrays report three times a second, and are dead for 0.21 s each time."""
    world = make_world("crowds", 8314)
    true = true_calibration(world)
    return world, replace(true, noise=replace(true.noise, dead_s=0.21))


def test_a_crowd_that_keeps_detectors_dead_withdraws_nothing_of_a_right_map():
    world, good = crowded_site()
    drive = Drive(world, previous=good).until(30)
    assert not faults(drive) and len(calibrated(drive.last)) == 250
