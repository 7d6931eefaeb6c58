"""A cold start among reports that are of no use to it."""

import numpy as np

from soundfix.model.calibration import State
from soundfix.simulator.truth import make_world
from tests.calibrate.driving import Drive
from tests.calibrate.driving import calibrated as calibrated_in


def calibrated(drive):
    return np.count_nonzero(drive.last.arrays["state"] == State.CALIBRATED)


def test_names_that_each_send_one_report_do_not_hold_up_the_real_arrays():
    world = make_world("strangers", 3, num_arrays=60, duration_s=130)
    assert len(world.roster.arrays) >= 300
    assert calibrated(Drive(world).until(130)) >= 54


def test_a_site_that_is_switched_on_in_birdsong_calibrates_from_the_other_sounds():
    world = make_world("chorus", 4, num_arrays=50, duration_s=420)
    assert calibrated(Drive(world).until(420)) >= 45


def test_names_that_each_send_a_few_reports_neither_delay_the_map_nor_get_onto_it():
    world, rng = make_world("grove", 5, duration_s=200), np.random.default_rng(5)
    names = np.repeat(60 + np.arange(300), rng.integers(2, 21, 300))
    junk = rng.choice(world.reports[world.reports["reliability"] > 0], len(names))
    later_s = rng.uniform(world.header.start, world.header.end, len(junk)) - junk["received_s"]
    junk["array"], junk["array_time_s"], junk["received_s"] = (
        names,
        junk["array_time_s"] + later_s,
        junk["received_s"] + later_s,
    )
    reports = np.sort(np.concatenate([world.reports, junk]), order="received_s")
    reports["id"] = np.arange(len(reports))
    clean = Drive(world).until(200)
    for name in range(300):
        world.roster.arrays.add(f"stranger{name}")
    drive = Drive(world, reports).until(200)
    times_s = [each.first_time_s(lambda found: len(calibrated_in(found)) >= 54, 0) for each in (clean, drive)]
    assert times_s[1] < times_s[0] + 20
    assert calibrated_in(drive.last).max() < 60
