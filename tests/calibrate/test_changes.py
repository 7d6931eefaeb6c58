"""Changes are named and remembered, and so are two devices with one name."""

import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from soundfix.calibrate.state.changes import ChangeLog
from soundfix.model.calibration import NO_ROW, Reason, State
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.site.epochs.calibration_lines import calibration_lines
from soundfix.store.schema.epochs import pack_calibration, unpack_calibration, unpack_tables
from tests.support.calibrate.changes import shared_names
from tests.support.calibrate.clock_steps import in_order_of_receipt
from tests.support.calibrate.driving import Drive, after, calibrated, central, grove, present, true_xy
from tests.support.calibrate.mend import CHANGE_S, spoiled
from tests.support.calibrate.plain import Plain


def test_reboots_never_push_out_a_move_and_the_record_stays_bounded():
    log = ChangeLog()
    log.add(7, Reason.MOVED, 0.0)
    for night in range(1, 100):
        log = ChangeLog(log.table)
        log.add(7, Reason.REBOOTED, float(night))
    assert sorted(log.table["time_s"]) == [0, 97, 98, 99] and log.table["number"].max() == 100


def test_a_move_a_turn_a_step_and_a_reboot_are_named_and_outlast_a_restart():
    world, reports = grove(), grove().reports.copy()
    moved, turned, stepped, rebooted, donor = central(world, 5)
    rows = {array: after(world, reports, [array], CHANGE_S) for array in central(world, 5)}
    reports["array"][rows[moved]], reports["array"][rows[donor]] = donor, moved
    for array, other in ((moved, donor), (donor, moved)):
        reports["boot"][rows[other]] = world.reports["boot"][rows[array]][0]
    reports["doa"][rows[turned]] = Rotation.from_rotvec([0, 0, 1.0]).apply(reports["doa"][rows[turned]])
    reports["array_time_s"][rows[stepped]] -= 0.25
    reports["boot"][rows[rebooted]] += 1
    last = spoiled(reports, CHANGE_S + 110).last
    block = pack_calibration(last, None)
    stored = unpack_calibration(block, unpack_tables([block], {}))
    lines = calibration_lines(
        1, 0.0, Drive(world, reports, stored, CHANGE_S + 115).until(420).last, world.roster
    )
    (swap, move), (turn,), (step,), (boot,) = (
        lines[each].changes for each in (moved, turned, stepped, rebooted)
    )
    # With the donor's reports, the moved array has also been given its clock.
    leads_s = world.reports["array_time_s"] - world.reports["received_s"]
    swap_s = np.median(leads_s[rows[donor]]) - np.median(leads_s[rows[moved]])
    assert (swap.what, swap.step_s) == ("clock_stepped", pytest.approx(swap_s, abs=0.1))
    assert [each.what for each in (move, turn, step, boot)] == [
        "moved",
        "turned",
        "clock_stepped",
        "rebooted",
    ]
    assert all(abs(each.time - world.header.start - CHANGE_S) < 15 for each in (move, turn, step, boot))
    assert move.moved_m == pytest.approx(abs(np.diff(true_xy(world, [moved, donor]))[0]), abs=8)
    assert turn.turned_deg == pytest.approx(57.3, abs=4) and step.step_s == pytest.approx(-0.25, abs=0.02)


@pytest.mark.parametrize(("same_boot", "from_s"), [(True, 0.0), (False, CHANGE_S)])
def test_a_name_that_two_devices_share_is_named_and_has_no_place(same_boot, from_s):
    world, reports = grove(), grove().reports.copy()
    name, other = central(world, 2)
    rows = after(world, reports, [other], from_s - 1)
    reports["array"][rows] = name
    reports["boot"][rows] = reports["boot"][world.reports["array"] == name][0] + (not same_boot)
    drive = spoiled(reports, from_s + 60) if from_s else Drive(world, reports).until(180)
    restarted = Drive(world, reports, drive.last, drive.now_s).until(drive.now_s + 70)
    for time_s, found in drive.epochs + restarted.epochs:
        if time_s > from_s + 45:
            expected = (State.CALIBRATING, Reason.SHARED_NAME, NO_ROW)
            assert found.arrays[["state", "reason", "placement"]][name].item() == expected
    assert (restarted.last.arrays["state"] == State.CALIBRATED).sum() >= 56
    assert (restarted.last.changes["what"] == Reason.SHARED_NAME).sum() == 1


@pytest.mark.parametrize("pace", [0.5, 1.3, 10.0])
def test_a_backlog_beside_live_reports_is_no_second_device(pace):
    world, reports = grove(), grove().reports.copy()
    held = reports["received_s"] < world.header.start + 150
    reports["boot"][~held & (reports["array"] % 2 == 0)] += 1
    reports["seq"] %= 256
    reports["received_s"][held] = (
        world.header.start + 150 + (reports["received_s"][held] - world.header.start) / pace
    )
    assert shared_names(in_order_of_receipt(reports)) == []


@pytest.mark.parametrize("pace", [1.0, 0.95])
def test_a_backlog_that_drains_at_its_own_pace_is_no_second_device(pace):
    start_s, reports = grove().header.start, grove().reports.copy()
    held = np.abs(reports["received_s"] - start_s - 130) < 100
    reports["received_s"][held] = start_s + 230 + (reports["received_s"][held] - start_s - 30) / pace
    assert shared_names(in_order_of_receipt(reports)) == []


@pytest.mark.parametrize(("modulus", "shared"), [(2**16, [0]), (16, [])])
def test_two_counters_that_run_side_by_side_are_two_devices_and_one_that_wraps_soon_is_not(modulus, shared):
    reports = grove().reports[grove().reports["array"] == 0][:100].copy()
    reports["seq"] = np.arange(len(reports)) % modulus
    if shared:
        reports["seq"] = reports["seq"] // 2 + 5 * (reports["seq"] % 2)
    assert shared_names(reports) == shared


@pytest.mark.parametrize(("num_devices", "shared"), [(2, [0]), (1, [])])
def test_reports_held_up_in_rain_neither_hide_a_second_device_nor_pass_for_one(num_devices, shared):
    rng, count = np.random.default_rng(0), 400
    reports = grove().reports[grove().reports["kind"] != HEARTBEAT_KIND][:count].copy()
    reports["array"], reports["boot"], device = 0, 1, np.arange(count) % num_devices
    reports["seq"] = 1000 * device + np.arange(count) // num_devices
    reports["array_time_s"] = grove().header.start + np.linspace(0, 40, count)
    reports["received_s"] = reports["array_time_s"] + (rng.random(count) < 0.08) * rng.uniform(0, 8, count)
    assert shared_names(in_order_of_receipt(reports)) == shared


def test_a_name_is_free_again_once_one_device_has_it_alone():
    reports = grove(1, 900.0).reports.copy()
    reports = reports[(reports["array"] < 2) & (reports["kind"] != HEARTBEAT_KIND)]
    shared = reports["received_s"] < reports["received_s"][0] + 120
    reports["array"][shared] = 0
    assert shared_names(reports[shared]) == [0] and shared_names(reports) == []


def test_a_new_placement_that_faces_far_from_right_is_corrected_and_no_turn_is_recorded():
    plain = Plain(1)
    plain.put(range(25), plain.grid())
    plain.sounds(0, 200, 1.5)
    drive = Drive(plain)
    while not drive.epochs or len(calibrated(drive.last)) < 20:
        drive.until(drive.now_s + 1)
    working_map, arrays = drive.calibrator._working_map, calibrated(drive.last)
    array = arrays[present(drive.last, arrays)["num_observations"].argmin()]
    axes = working_map.placements["frame_from_array"][working_map.arrays["placement"][array]]
    right = axes.copy()
    axes[:] = Rotation.from_euler("x", 53, degrees=True).as_matrix() @ right
    found = drive.until(200).last
    assert not len(found.changes)
    assert np.abs(present(found, [array])["frame_from_array"][0] - right).max() < 0.1
