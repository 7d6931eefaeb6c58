"""Only a live delivery sets a clock."""

import numpy as np
import pytest

from soundfix.model.calibration import Reason
from tests.calibrate.driving import Drive, calibrated, grove
from tests.calibrate.outages import Troubles
from tests.calibrate.test_mend import spoiled


@pytest.mark.parametrize("shows_s", [None, 5.0])
@pytest.mark.parametrize("per_s", [2.5, 50.0])
def test_no_epoch_misreads_the_backlog_of_a_boot_that_began_in_an_outage(per_s, shows_s):
    troubles = Troubles(grove()).reboot(235, shows_s=shows_s).hush(285, 345).cut_off(230, 300, per_s)
    drive = spoiled(troubles.reports, 400)
    assert troubles.most_misread(drive, 230) == 0
    assert troubles.share_right(drive.last, 235, 285) > 0.95
    assert not (np.abs(drive.last.changes["step_s"]) > 0.5).any()


def test_a_clock_from_receipts_is_rough_and_one_from_sounds_is_not():
    troubles = Troubles(grove()).reboot(235).hush(230, 300, but_every_s=100)
    drive = spoiled(troubles.reports, 295)
    new = drive.last.clocks[
        drive.last.clocks["boot"] == drive.last.arrays["boot"][drive.last.clocks["array"]]
    ]
    assert len(new) > 10 and new["rough"].all()
    last = drive.until(345).last
    assert (
        len(calibrated(last)) > 55 and not last.clocks["rough"][last.arrays["clock"][calibrated(last)]].any()
    )


def test_a_first_backlog_of_clocks_that_were_never_set_makes_a_map_once_heartbeats_come():
    troubles = Troubles(grove())
    for array in range(60):
        troubles.reboot(-array, [array], shows_s=100.0 * array)
    troubles.hush(150).cut_off(-60, 200, per_s=10.0)
    last = Drive(grove(), troubles.reports).until(400).last
    assert len(calibrated(last)) >= 50 and troubles.share_right(last, 0, 150) > 0.9


def test_site_time_from_a_backlog_is_rough_until_live_deliveries_replace_it():
    troubles = (
        Troubles(grove()).step(-60, -1e6).hush(150, 300, heartbeats=False).cut_off(-60, 200, per_s=50.0)
    )
    drive = Drive(grove(), troubles.reports).until(295)
    assert drive.last.clocks["rough"].mean() > 0.9
    last = drive.until(350).last
    assert not last.clocks["rough"].any() and troubles.share_right(last, 0, 350) > 0.9
    assert not (np.abs(last.changes["step_s"][last.changes["what"] == Reason.CLOCK_STEPPED]) > 0.5).any()


@pytest.mark.parametrize("step_s", [-60.0, -10.0])
def test_clocks_that_step_back_in_the_cold_start_do_not_set_site_time_back(step_s):
    troubles = Troubles(grove()).step(15, step_s)
    assert troubles.share_right(Drive(grove(), troubles.reports).until(190).last, 0, 150) > 0.9
