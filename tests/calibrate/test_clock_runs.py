"""Each run of a clock has its own row, which covers only that run."""

import numpy as np
import pytest

from soundfix.calibrate.clocks.repair.clock_segments import PastRuns
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.calibration import Reason, State
from soundfix.model.tables import joined
from soundfix.simulator.truth import make_world
from tests.support.calibrate.clock_steps import HALF, in_order_of_receipt, steps_of
from tests.support.calibrate.driving import Drive, central, grove
from tests.support.calibrate.mend import spoiled
from tests.support.calibrate.outages import Troubles


def num_reboots(changes):
    return int(np.sum(changes["what"] == Reason.REBOOTED))


@pytest.mark.parametrize(
    ("arrays", "shows_s"),
    [(None, None), (None, 5.0), (central(grove(), 30), 5.0), (central(grove(), 1), 5.0)],
)
def test_a_boot_that_began_and_ended_in_an_outage_gets_a_clock(arrays, shows_s):
    troubles = Troubles(grove()).reboot(240, arrays, shows_s).reboot(275, arrays, shows_s)
    troubles.cut_off(230, 290, live_first=True, arrays=arrays)
    drive = spoiled(troubles.reports, 380)
    errors_s = troubles.errors_s(drive.last, 240, 275)
    assert np.mean(np.isnan(errors_s)) < 0.1 * (60 if arrays is None else len(arrays)) / 60
    assert abs(np.nanmedian(errors_s)) < 1 and np.nanstd(errors_s) < 0.03


def test_a_past_boot_stays_unread_if_nothing_tells_its_time():
    troubles = Troubles(grove()).reboot(250, shows_s=5.0).reboot(300, shows_s=5.0)
    troubles.hush(230, 260, heartbeats=False).hush(285, 330, heartbeats=False).cut_off(230, 330)
    assert np.isnan(troubles.errors_s(spoiled(troubles.reports, 400).last, 260, 285)).all()


def test_a_backlog_of_a_new_boot_is_read_by_its_sounds_if_nothing_live_follows_it():
    troubles = Troubles(grove()).reboot(235).hush(270, heartbeats=False).cut_off(230, 330)
    assert troubles.share_right(spoiled(troubles.reports, 430).last, 235, 270) > 0.9


def test_a_slow_backlog_of_the_former_boot_is_no_reboot_and_keeps_its_clock():
    troubles = Troubles(grove()).reboot(258).hush(259, heartbeats=False).hush(259, 262)
    reports = troubles.cut_off(230, 258, per_s=0.25, live_first=True).reports
    drive = spoiled(reports, 420)
    assert num_reboots(drive.last.changes) <= len(
        np.unique(reports["array"][troubles.made_s[troubles.order] > 258])
    )
    assert troubles.share_right(drive.last, 230, 258) > 0.95


def test_a_restarted_calibrator_finds_no_reboots_in_what_came_before_a_counter_was_reset():
    reports = Troubles(grove()).reboot(-60, HALF, boots=5).reboot(150, HALF, boots=-5).reports
    before = Drive(grove(), reports).until(230).last
    intake = Intake(working_map := WorkingMap.resume(before))
    intake.observe(reports[reports["received_s"] < grove().header.start + 230])
    assert num_reboots(working_map.changes.table) == num_reboots(before.changes) >= 28


def test_a_boot_number_that_recurs_has_a_clock_for_each_run_and_its_misreading_is_recorded():
    troubles = (
        Troubles(grove()).reboot(-60, HALF, 5.0, boots=0).reboot(170, HALF, 5.0).reboot(240, HALF, 5.0, -1)
    )
    last = Drive(grove(), troubles.reports).until(330).last
    assert troubles.share_right(last, 60, 320) > 0.97
    assert len(steps_of(last, 100)) >= 27


@pytest.mark.parametrize(
    ("arrays", "step_s", "live_first"),
    [(HALF, 5.0, False), (HALF, -1.0, True), (HALF, -30.0, False), (None, 20.0, False), (None, -20.0, True)],
)
def test_a_step_in_an_outage_is_dated_by_the_backlog(arrays, step_s, live_first):
    troubles = Troubles(grove()).step(255, step_s, arrays).cut_off(230, 300, live_first=live_first)
    last = spoiled(troubles.reports, 380).last
    errors_s = troubles.errors_s(last, 230, 300)
    assert (
        np.mean(np.abs(errors_s - np.nanmedian(errors_s)) < 0.1) > 0.95 and abs(np.nanmedian(errors_s)) < 0.5
    )
    steps = steps_of(last, 0.5)
    assert len(np.unique(steps["array"])) == len(steps)
    assert np.mean(np.abs(steps["time_s"] - grove().header.start - 255) < 3) > 0.9


@pytest.mark.parametrize("restarts", [False, True])
def test_clocks_that_step_back_in_a_quiet_forest_are_mended_from_the_step(restarts):
    world = grove(1, 1500.0)
    troubles = Troubles(world).hush(240, but_every_s=100, heartbeats=False)
    troubles.reboot(235, shows_s=world.header.start - 3000, boots=0) if restarts else troubles.step(
        235, -60.0
    )
    last = Drive(world, troubles.reports).until(1500).last
    assert troubles.share_right(last, 240, 1500) > 0.9


def test_a_step_back_in_a_lull_is_found_although_many_arrays_have_no_place_and_sounds_repeat():
    world = make_world("camps", 2, num_arrays=60, duration_s=300.0)
    troubles = Troubles(world).step(200, -20.0).hush(174, 200, heartbeats=False)
    errors_s = troubles.errors_s(Drive(world, troubles.reports).until(290).last, 200, 280)
    assert np.mean(np.abs(errors_s[np.isfinite(errors_s)]) < 1) > 0.95


@pytest.mark.parametrize("step_s", [20.0, -20.0])
def test_a_restarted_calibrator_leaves_an_old_step_where_it_was_through_a_later_outage(step_s):
    troubles = Troubles(grove()).step(230, step_s, HALF).hush(290, 310, heartbeats=False).cut_off(310, 350)
    reports = troubles.reports
    before = spoiled(reports, 300).last
    later = reports[reports["received_s"] > grove().header.start + 320]
    last = Drive(grove(), later, before, start_s=320).until(400).last
    assert troubles.share_right(last, 200, 390) > 0.98


def test_a_slight_step_back_of_all_clocks_is_mended_from_its_moment_and_leaves_the_past():
    world = grove(1, 1000.0)
    troubles = Troubles(world).step(250, -1.5).hush(245, 255, heartbeats=False).hush(255, but_every_s=8)
    reports = troubles.reports
    reports["seq"] = 0  # so nothing shows that the times went back
    last = Drive(world, reports).until(1000).last
    assert (
        troubles.share_right(last, 60, 245, 0.5) > 0.97 and troubles.share_right(last, 255, 1000, 0.5) > 0.95
    )


@pytest.mark.parametrize("step_s", [-300.0, 10.0])
def test_a_lone_clock_that_steps_far_in_a_quiet_forest_is_read_rightly_on_both_sides(step_s):
    world, array = grove(1, 1500.0), central(grove(1, 1500.0), 1)
    troubles = Troubles(world).step(300, step_s, array).hush(240, but_every_s=200)
    last = Drive(world, troubles.reports).until(900).last
    assert np.abs(steps_of(last, 1.0)["step_s"] - step_s).tolist() == [pytest.approx(0, abs=1)]
    assert np.nanmax(np.abs(troubles.errors_s(last, 100, 900))) < 1


@pytest.mark.parametrize("restarts", [False, True])
def test_a_stand_in_ends_at_a_step_and_the_next_begins_there(restarts):
    world = grove(1, 1500.0)
    troubles = Troubles(world).reboot(245).step(500, -50.0).hush(240, but_every_s=500)
    drive = Drive(world, reports := troubles.reports).until(700)
    if restarts:
        drive = Drive(world, reports[reports["received_s"] > world.header.start + 690], drive.last, 700)
    assert np.nanmax(np.abs(troubles.errors_s(drive.until(900).last, 240, 900))) < 3
    assert troubles.share_right(drive.last, 240, 300, 3.0) > 0.9


def test_a_step_is_not_dated_into_a_backlog_that_live_heartbeats_followed():
    world = grove(1, 1500.0)
    troubles = Troubles(world).step(600, -25.0).hush(260).cut_off(230, 275, per_s=3.0)
    last = Drive(world, troubles.reports).until(900).last
    assert troubles.share_right(last, 200, 260) > 0.99
    assert len(steps := steps_of(last, 1.0)) > 50 and (steps["time_s"] > world.header.start + 560).all()


def test_a_clock_that_was_lost_in_rain_is_found_soon_after_it():
    world, (array,) = grove(1, 900.0), central(grove(1, 900.0), 1)
    reports = Troubles(world).reboot(245, [array]).hush(240, 500).reports
    last = reports[(reports["array"] == array) & (reports["reliability"] > 0)][-1]
    rng, drops = np.random.default_rng(0), np.full(2500, last, reports.dtype)
    drops["received_s"] = world.header.start + np.sort(rng.uniform(250, 500, len(drops)))
    drops["array_time_s"] = drops["received_s"] + last["array_time_s"] - last["received_s"]
    drops["doa"] = (doa := rng.normal(size=(len(drops), 3))) / np.linalg.norm(doa, axis=1, keepdims=True)
    drops["seq"] = 0
    drive = Drive(world, in_order_of_receipt(joined(reports, drops))).until(580)
    assert drive.last.arrays["state"][array] == State.CALIBRATED


def test_reports_that_have_outlived_their_clocks_are_not_dated_afresh():
    troubles = Troubles(world := grove()).reboot(240)
    drive = Drive(world, troubles.reports).until(420)
    later_s = world.header.start + 40 * 86_400.0
    working_map = WorkingMap.resume(drive.last)
    working_map.drop(np.zeros(len(working_map.placements), bool), later_s)
    num_kept = len(working_map.clocks)
    (intake := Intake(working_map)).observe(troubles.reports)
    PastRuns(working_map, intake).seek(later_s, Effort())
    assert len(working_map.clocks) == num_kept < len(drive.last.clocks)
