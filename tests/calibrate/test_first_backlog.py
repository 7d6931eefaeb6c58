"""A site whose first reports were held back, as when the arrays are out before their gateway works."""

import numpy as np
import pytest

from soundfix.model.calibration import ClockIndex
from soundfix.model.report import HEARTBEAT_KIND
from tests.support.calibrate.driving import Drive, calibrated, grove

HELD_S = 300.0


def drained(world, pace):
    """The reports, delivered at this many times their own pace so as to catch up at HELD_S."""
    reports, caught_up_s = world.reports.copy(), world.header.start + HELD_S
    received_s = reports["received_s"]
    reports["received_s"] = np.maximum(received_s, caught_up_s + (received_s - caught_up_s) / pace)
    return reports


@pytest.mark.parametrize("pace", [1.5, 5.0])
def test_a_backlog_that_is_still_draining_does_not_set_the_site_clock_ahead(pace):
    world = grove()
    drive = Drive(world, drained(world, pace)).until(HELD_S)
    sounded = world.reports["kind"] != HEARTBEAT_KIND
    site_time_s = ClockIndex(drive.epochs[0][1].clocks).read(world.reports[sounded])[1]
    assert abs(np.nanmedian(world.reports["received_s"][sounded] - site_time_s)) < 1.5


def test_a_backlog_that_comes_all_at_once_just_before_a_round_makes_a_map():
    world = grove()
    reports = drained(world, 1e4)
    backlog = reports[reports["received_s"] <= world.header.start + HELD_S]
    drive = Drive(world, backlog, start_s=HELD_S).until(HELD_S + 30)
    assert drive.epochs and len(calibrated(drive.last)) > 55
