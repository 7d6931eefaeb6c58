"""Only a live delivery sets a clock."""

import numpy as np
import pytest

from soundfix.model.calibration import Reason
from tests.support.calibrate.driving import Drive, calibrated, grove
from tests.support.calibrate.mend import spoiled
from tests.support.calibrate.outages import Troubles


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


def test_reports_from_the_future_by_every_array_do_not_move_site_time():
    world = grove(1, 1500.0)
    troubles = Troubles(world)
    wild = (np.arange(len(world.reports)) % 100 == 0) & (troubles.made_s > 200)
    troubles._reports["array_time_s"][wild] += 86_400.0
    drive = Drive(world, troubles.reports).until(900)
    assert min(troubles.share_right(found, 60, 200, 0.5) for at_s, found in drive.epochs if at_s > 200) > 0.9


@pytest.mark.parametrize("pace", [1.05, 1.01])
def test_a_first_backlog_that_hardly_gains_does_not_set_site_time(pace):
    troubles = Troubles(world := grove())
    received_s = troubles._reports["received_s"]
    received_s += 600 - (received_s - world.header.start) * (1 - 1 / pace)
    last = Drive(world, troubles.reports, start_s=600).until(900).last
    errors_s = np.abs(troubles.errors_s(last, 0, 250))
    assert np.nanmax(errors_s) < 5 and np.isfinite(errors_s).mean() > 0.75
