"""Churn. Each test spoils a calm world's reports from some moment on, so the change is known exactly."""

import copy
from dataclasses import replace

import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from soundfix.locate.batch import associate
from soundfix.model.calibration import NO_ROW, ClockIndex, Reason, State
from soundfix.simulator.folder import write_world
from soundfix.simulator.scenario import SCENARIOS
from soundfix.simulator.stage import draw_stage
from soundfix.simulator.world import load_world
from soundfix.site.epochs.epoch import Epoch
from tests.support.calibrate.driving import Drive, after, calibrated, central, errors_m, grove, present
from tests.support.calibrate.mend import CHANGE_S, _settled, clock_errors_s, spoiled


def reboot(arrays, offsets_s):
    reports = grove().reports.copy()
    for array, offset_s in zip(arrays, offsets_s, strict=True):
        rows = after(grove(), reports, [array], CHANGE_S)
        reports["boot"][rows] += 1
        reports["array_time_s"][rows] += offset_s
    return reports


def timed_anew(calibration, arrays):
    """The share of some arrays that have a clock in a later boot."""
    watched, before = calibration.arrays[arrays], _settled().last.arrays[arrays]
    return np.mean((watched["boot"] > before["boot"]) & (watched["clock"] != NO_ROW))


@pytest.mark.parametrize("offset_s", [2.5, -grove().header.start])
def test_a_reboot_gets_a_new_clock_in_the_same_placement_even_in_1970(offset_s):
    array = central(grove(), 1)
    reports = reboot(array, [offset_s])
    drive = spoiled(reports, CHANGE_S + 40)
    assert drive.first_time_s(lambda found: timed_anew(found, array) == 1, CHANGE_S) < CHANGE_S + 20
    assert (drive.last.placements["array"] == array).sum() == 1
    rows = (reports["array"] == array) & (
        np.abs(reports["received_s"] - grove().header.start - CHANGE_S) < 30
    )
    assert np.abs(clock_errors_s(drive.last, reports, rows)).max() < 0.02


def test_a_boot_counter_that_is_reset_is_followed():
    array, reports = central(grove(), 1), grove().reports.copy()
    reports["boot"][reports["array"] == array] += 1
    rows = after(grove(), reports, array, CHANGE_S)
    reports["boot"][rows], reports["array_time_s"][rows] = 0, reports["array_time_s"][rows] + 1.5
    last = Drive(grove(), reports).until(CHANGE_S + 70).last
    assert last.arrays[["state", "boot"]][array].item() == (State.CALIBRATED, 0)


@pytest.mark.parametrize(("count", "within_s"), [(25, 30), (60, 30)])
def test_a_district_or_the_whole_site_reboots_together(count, within_s):
    arrays = central(grove(), count)
    reports = reboot(arrays, np.random.default_rng(0).uniform(-3, 3, count))
    drive = spoiled(reports, CHANGE_S + within_s + 30)
    assert drive.first_time_s(lambda found: timed_anew(found, arrays) >= 0.9, CHANGE_S) < CHANGE_S + within_s
    assert drive.last.frames[0].name == _settled().last.frames[0].name
    rows = after(grove(), reports, arrays, CHANGE_S) & (
        reports["received_s"] < grove().header.start + drive.now_s
    )
    assert np.nanmedian(np.abs(clock_errors_s(drive.last, reports, rows))) < 0.01


def test_the_first_sound_after_a_power_cut_is_located_on_stand_in_clocks():
    world, reports = grove(), reboot(np.arange(60), np.random.default_rng(0).uniform(-3, 3, 60))
    later = np.flatnonzero(world.events["time_s"] > world.header.start + CHANGE_S + 5)[:10]
    shot = later[world.num_direct()[later].argmax()]
    of_shot = world.origins["event"] == shot
    last = spoiled(reports[~after(world, reports, np.arange(60), CHANGE_S) | of_shot], CHANGE_S + 50).last
    heard = np.unique(reports["array"][of_shot])
    assert (last.arrays["state"][heard] == State.CALIBRATING).all() and Epoch(1, last).usable[heard].all()
    calm = associate(world.reports[of_shot], _settled().last).sounds
    sounds = associate(reports[of_shot], last).sounds
    found, expected = (each[each["support"].argmax()] for each in (sounds, calm))
    off_m = (found["position_m"] - expected["position_m"])[:2]
    assert np.hypot(*off_m) < 60 and off_m @ np.linalg.solve(found["covariance_m2"], off_m) < 6


def test_an_array_that_is_turned_while_it_is_off_loses_its_stand_in_and_is_placed_anew():
    array = central(grove(), 1)
    reports = reboot(array, [1.0])
    rows = after(grove(), reports, array, CHANGE_S)
    reports["doa"][rows] = Rotation.from_rotvec([0, 0, 2.0]).apply(reports["doa"][rows])
    drive = spoiled(reports, CHANGE_S + 120)
    assert drive.last.arrays["state"][array] == State.CALIBRATED
    placements = drive.last.clocks["placement"][ClockIndex(drive.last.clocks).read(reports[rows])[0]]
    assert (placements == drive.last.arrays["placement"][array]).all()


@pytest.mark.parametrize(
    ("step_s", "within_s"), [(0.3, 40), (-0.3, 40), (-3600.0, 100), (0.04, 60), (0.02, 120)]
)
def test_a_clock_step_is_relearned_and_never_averaged_across(step_s, within_s):
    array, reports = central(grove(), 1), grove().reports.copy()
    reports["array_time_s"][after(grove(), reports, array, CHANGE_S)] += step_s
    last = spoiled(reports, CHANGE_S + within_s).last
    assert (last.clocks["array"] == array).sum() == 2
    assert last.arrays["state"][array] == State.CALIBRATED
    since_s = grove().origins["time_s"] - grove().header.start - CHANGE_S
    # An hour's step back makes the array live its earlier times again.
    rows = (reports["array"] == array) & (since_s > (-40 if step_s > -1 else 0)) & (since_s < 30)
    errors_s = np.abs(clock_errors_s(last, reports, rows))
    assert np.mean(errors_s < 0.008) > 0.75
    assert np.mean(errors_s > 0.008) < 0.1


def test_steps_of_5_ms_are_relearned_where_paths_are_biased_by_less(tmp_path):
    stage = draw_stage(replace(SCENARIOS["grove"], num_arrays=40, duration_s=2100.0), 1)
    write_world(replace(stage, laws=replace(stage.laws, path_bias_s=0.003)), tmp_path)
    world, change_s = load_world(tmp_path), 1500.0
    arrays, reports = central(world, 12)[::4], world.reports.copy()
    reports["array_time_s"][after(world, reports, arrays, change_s)] += 0.005
    clocks = Drive(world, reports).until(2100).last.clocks
    ended = clocks[np.isin(clocks["array"], arrays) & np.isfinite(clocks["until_array_time_s"])]
    assert sorted(ended["array"]) == sorted(arrays)
    assert ended["until_array_time_s"].min() > world.header.start + change_s - 60


@pytest.mark.parametrize("turn", [[0, 0, 0.3], [0, 0, 2.0], [0.4, 0, 0], [np.pi, 0, 0]])
def test_a_turn_on_the_spot_keeps_the_position(turn):
    array, reports = central(grove(), 1), grove().reports.copy()
    rows, turn = after(grove(), reports, array, CHANGE_S), Rotation.from_rotvec(turn)
    reports["doa"][rows] = turn.apply(reports["doa"][rows])
    last = spoiled(reports, CHANGE_S + 120).last
    old, new = last.placements[last.placements["array"] == array]
    assert last.arrays["state"][array] == State.CALIBRATED
    assert np.linalg.norm((new["position_m"] - old["position_m"])[:2]) < 3
    assert (
        Rotation.from_matrix(new["frame_from_array"].T @ old["frame_from_array"]) * turn.inv()
    ).magnitude() < 0.1


def test_a_moved_array_gets_a_new_placement_and_its_tie_stays_behind():
    world, reports = grove(), grove().reports.copy()
    array = world.roster.arrays.index[world.ties[0].array]
    donor = next(other for other in central(world, 3) if other != array)
    reports["kind"][after(world, reports, [array], CHANGE_S)] = 0
    rows = after(world, reports, [donor], CHANGE_S)
    reports["array"][rows], reports["boot"][rows] = array, reports["boot"][reports["array"] == array][0]
    drive = copy.deepcopy(_settled())
    drive.reports = reports
    drive.calibrator.set_ties(world.ties)
    last = drive.until(CHANGE_S + 120).last
    old, new = last.placements[last.placements["array"] == array]
    assert abs(old["until_s"] - world.header.start - CHANGE_S) < 15
    assert np.linalg.norm((new["position_m"] - present(last, donor)["position_m"])[:2]) < 6
    assert last.rejected_ties == ()


def test_a_young_placement_that_was_never_right_is_corrected_and_no_move_is_recorded():
    drive, (array,) = copy.deepcopy(_settled()), central(grove(), 1)
    working_map, true_m = drive.calibrator._working_map, present(drive.last, array)["position_m"]
    placement = working_map.placements[working_map.arrays["placement"][array]]
    placement["position_m"] += [90.0, 60.0, 0.0]
    placement["num_observations"] = 9
    last = drive.until(CHANGE_S + 60).last
    (only,) = last.placements[last.placements["array"] == array]
    assert np.linalg.norm((only["position_m"] - true_m)[:2]) < 6
    assert last.arrays["state"][array] == State.CALIBRATED


def test_an_array_that_reports_nonsense_is_set_aside():
    array, reports, rng = central(grove(), 1), grove().reports.copy(), np.random.default_rng(0)
    rows = np.flatnonzero(after(grove(), reports, array, CHANGE_S))
    reports["array_time_s"][rows] += rng.uniform(-1, 1, len(rows))
    reports["doa"][rows] = Rotation.random(len(rows), rng).apply(reports["doa"][rows])
    last = spoiled(reports, CHANGE_S + 90).last
    assert last.arrays[["state", "reason", "clock"]][array].item() == (
        State.SUSPECT,
        Reason.RESIDUALS,
        NO_ROW,
    )


def test_a_silent_array_stays_usable_and_its_backlog_raises_no_alarm():
    world, reports, arrays = grove(), grove().reports.copy(), central(grove(), 10)
    held = after(world, reports, arrays, CHANGE_S) & ~after(world, reports, arrays, CHANGE_S + 120)
    reports["received_s"][held] = world.header.start + CHANGE_S + 120
    reports = reports[np.argsort(reports["received_s"], kind="stable")]
    reports["id"] = np.arange(len(reports))
    drive = spoiled(reports, CHANGE_S + 170)
    assert drive.first_time_s(lambda found: (found.arrays["state"][arrays] == State.SILENT).all(), 0) < np.inf
    assert all(
        (found.arrays["clock"][arrays] != NO_ROW).all() for time_s, found in drive.epochs if time_s > CHANGE_S
    )
    assert (drive.last.arrays["state"][arrays] == State.CALIBRATED).all()


@pytest.mark.parametrize("ahead_s", [86_400.0, 2.0**31])
def test_one_report_from_the_future_does_not_reset_its_clock(ahead_s):
    world, reports, arrays = grove(), grove().reports.copy(), central(grove(), 1)
    rows = np.flatnonzero(after(world, reports, arrays, CHANGE_S))
    reports["array_time_s"][rows[0]] += ahead_s
    for _, found in spoiled(reports, CHANGE_S + 60).epochs:
        assert np.abs(found.clocks["offset_s"]).max() < 10


def test_new_arrays_join_the_frame():
    world, arrays = grove(), np.arange(0, 60, 12)
    reports = world.reports[
        ~np.isin(world.reports["array"], arrays) | after(world, world.reports, arrays, 150)
    ]
    drive = Drive(world, reports).until(330)
    assert np.isin(arrays, calibrated(drive.last)).all()
    assert drive.last.frames[0].name == drive.epochs[0][1].frames[0].name
    assert np.abs(errors_m(world, drive.last)).max() < 15


@pytest.mark.parametrize(("days", "run_off_s"), [(1, 0.4), (30, 8.0)])
def test_clocks_that_ran_off_through_a_silence_are_recovered(days, run_off_s):
    world, reports, silent_s = grove(), grove().reports.copy(), days * 86_400
    later = reports["received_s"] > world.header.start + CHANGE_S
    run_offs_s = np.random.default_rng(0).normal(0, run_off_s, 60)
    reports["array_time_s"][later] += silent_s + run_offs_s[reports["array"][later]]
    reports["received_s"][later] += silent_s
    drive = spoiled(reports, CHANGE_S + 10)
    drive.now_s += silent_s
    last = drive.until(silent_s + CHANGE_S + 120).last
    rows = np.flatnonzero(np.abs(reports["received_s"] - world.header.start - drive.now_s + 20) < 20)
    error_s = ClockIndex(last.clocks).read(reports[rows])[1] - world.origins["time_s"][rows]
    assert np.isnan(error_s).mean() < 0.1
    assert np.nanmedian(np.abs(error_s - np.nanmedian(error_s))) < 0.008


def test_every_clock_steps_at_once_with_no_reboot():
    world, reports = grove(), grove().reports.copy()
    rows = after(world, reports, np.arange(60), CHANGE_S)
    reports["array_time_s"][rows] += np.random.default_rng(0).uniform(-3, 3, 60)[reports["array"][rows]]
    drive = spoiled(reports, CHANGE_S + 70)
    rows &= np.abs(reports["received_s"] - world.header.start - drive.now_s + 10) < 10
    assert np.mean(np.abs(clock_errors_s(drive.last, reports, rows)) < 0.03) > 0.9


def test_a_slow_gateway_is_not_taken_for_a_district_of_stepped_clocks():
    world, reports = grove(), grove().reports.copy()
    reports["received_s"][after(world, reports, central(world, 40), CHANGE_S)] += 30.0
    reports = reports[np.argsort(reports["received_s"], kind="stable")]
    reports["id"] = np.arange(len(reports))
    assert len(spoiled(reports, CHANGE_S + 150).last.clocks) == len(_settled().last.clocks)


def test_calm_clocks_are_left_whole_and_wandering_ones_are_known_to_wander():
    calm = spoiled(grove().reports, 420).last
    assert len(calm.clocks) == len(_settled().last.clocks) and calm.clocks["wander"].max() < 1e-7
    reports, second = grove().reports.copy(), (grove().origins["time_s"] - grove().header.start).astype(int)
    rates = np.random.default_rng(0).normal(0, 3e-6, (60, second.max() + 1)).cumsum(axis=1)
    reports["array_time_s"] += rates.cumsum(axis=1)[reports["array"], second]
    wandering = Drive(grove(), reports).until(420).last
    assert wandering.clocks["wander"].max() > 5e-7
    assert (wandering.arrays["state"] == State.CALIBRATED).mean() > 0.95
