"""What a large map does differently, on small worlds that are made to count as large."""

import numpy as np
import pytest

from soundfix.calibrate.stage_options import SAMPLING
from soundfix.calibrate.state.sampling import useful_sample
from soundfix.calibrate.workers import InProcess
from soundfix.model.calibration import ClockIndex, Reason
from soundfix.simulator.truth import make_world
from tests.support.calibrate.driving import Drive, after, calibrated, central, errors_m, grove


@pytest.fixture
def large(monkeypatch):
    monkeypatch.setitem(vars(SAMPLING), "large_arrays", 50)


def shown_after_a_bend(world, bend_m, for_s=20):
    drive = Drive(world)
    while not drive.steps:
        drive.until(drive.now_s + 1e-3)
    positions_m = drive.calibrator._working_map.placements["position_m"]
    x_m = positions_m[:, 0] - positions_m[:, 0].mean()
    positions_m[:, 1] += bend_m * (x_m / np.abs(x_m).max()) ** 2
    assert not drive.until(drive.now_s + 1e-3).epochs
    return [calibration for _, calibration in drive.until(drive.now_s + for_s).epochs]


@pytest.mark.parametrize("bend_m", [150.0, 55.0])
def test_a_new_map_that_its_last_pass_has_reshaped_gets_another_before_it_is_shown(large, bend_m):
    world = make_world("fernmoor", 3, num_arrays=200, duration_s=100.0)
    first, *_ = shown_after_a_bend(world, bend_m)
    assert len(calibrated(first)) > 180 and np.abs(errors_m(world, first, scaled=True)).max() < 25


def test_so_does_a_small_map():
    world = make_world("fernmoor", 4, num_arrays=200, duration_s=130.0)
    shown = shown_after_a_bend(world, 750.0, for_s=60)
    # How many arrays the very first epoch holds back varies from 35 to 120 with the processor's rounding.
    assert len(calibrated(shown[0])) > 75
    whole = next(number for number, each in enumerate(shown) if len(calibrated(each)) > 190)
    assert all(np.abs(errors_m(world, each, scaled=True)).max() < 25 for each in shown[: whole + 1])


def with_a_quiet_side(until_s):
    """Return a world and its reports, where one side hears only a tenth of its sounds until some time."""
    world = make_world("fernmoor", 4, num_arrays=240, duration_s=200.0)
    x_m, event = world.events["position_m"][:, 0], world.origins["event"]
    is_lost = (x_m > np.quantile(x_m, 0.6)) & (np.arange(len(x_m)) % 10 > 0)
    is_lost &= world.events["time_s"] < world.header.start + until_s
    return world, world.reports[(event < 0) | ~is_lost[event]]


def test_a_large_map_is_linked_once_when_its_quiet_ground_has_heard_enough(large):
    even, uneven = (Drive(*with_a_quiet_side(until_s)).until(200) for until_s in (0.0, 100.0))
    assert even.epochs[0][0] < 100 < uneven.epochs[0][0]
    for drive in (even, uneven):
        assert len(drive.steps[0][1]) > 0.8 * 240
        assert np.abs(errors_m(drive.world, drive.epochs[0][1], scaled=True)).max() < 30


def test_a_sample_has_nearly_all_reports_of_quiet_ground_and_few_of_busy_ground(large):
    drive = Drive(*with_a_quiet_side(np.inf)).until(240)
    working_map, reports = drive.calibrator._working_map, drive.calibrator._intake.reports
    reports = reports[np.isin(reports["array"], arrays := calibrated(drive.last))]
    sample = useful_sample(reports, working_map, SAMPLING.sharp_reports)
    sent, kept = (np.bincount(each["array"])[arrays] for each in (reports, sample))
    quiet, *_, busy = np.array_split((kept / sent)[np.argsort(sent)], 8)
    assert np.median(quiet) > 0.95 and np.median(busy) < 0.4


def test_a_map_that_rests_still_mends_a_reboot_and_a_step_and_learns_its_clutter(large):
    world = grove()
    drive = Drive(world, world.reports.copy()).until(150)
    turns, (rebooted, stepped) = drive.calibrator._tracker._turns, central(world, 30)[[0, -1]]
    while not turns.is_resting or turns.until_s < world.header.start + drive.now_s + 40:
        assert drive.until(drive.now_s + 1).now_s < 250
    changed_s = drive.now_s
    drive.reports["boot"][rows := after(world, drive.reports, rebooted, changed_s)] += 1
    drive.reports["array_time_s"][rows] += 1.7
    drive.reports["array_time_s"][after(world, drive.reports, stepped, changed_s)] += 0.2

    mended = drive.until(changed_s + 20).last
    assert (
        rebooted in calibrated(mended) and mended.arrays["boot"][rebooted] == drive.reports["boot"][rows][0]
    )
    last = drive.until(changed_s + 120).last
    assert set(last.changes[["array", "what"]].tolist()) == {
        (rebooted, Reason.REBOOTED),
        (stepped, Reason.CLOCK_STEPPED),
    }
    rows = np.flatnonzero(
        world.direct & (np.abs(world.origins["time_s"] - world.header.start - drive.now_s) < 10)
    )
    error_s = ClockIndex(last.clocks).read(drive.reports[rows])[1] - world.origins["time_s"][rows]
    assert np.quantile(np.abs(error_s - np.median(error_s)), 0.99) < 0.02
    vars(SAMPLING)["large_arrays"] = np.inf
    assert last.noise.clutter_hz == pytest.approx(
        Drive(world).until(drive.now_s).last.noise.clutter_hz, rel=0.25
    )


def test_reboots_are_mended_in_time_wherever_they_fall_among_turns_and_rests(large):
    drive = Drive(world := grove(), world.reports.copy())
    reboots_s = {array: 186.0 + 23 * row for row, array in enumerate(central(world, 60)[::7].tolist())}
    for array, time_s in reboots_s.items():
        drive.reports["boot"][rows := after(world, drive.reports, array, time_s)] += 1
        drive.reports["array_time_s"][rows] += 1.7
    for array, time_s in reboots_s.items():
        found = drive.until(time_s + 19).last
        assert array in found.changes["array"] and array in calibrated(found)


def test_a_round_hears_no_more_for_having_been_kept_waiting(large):
    def heard_after(wait_s):
        drive = Drive(grove()).until(150)
        drive.now_s += wait_s
        times_s = drive.until(drive.now_s + 1e-3).calibrator._tracker._evidence.landmarks["time_s"]
        return np.sum(times_s > grove().header.start + 150)

    assert 0 < heard_after(240) < 1.5 * heard_after(60)


def test_an_array_that_is_given_late_is_placed_by_its_past_reports():
    world = grove()
    is_late = np.isin(world.reports["array"], late := central(world, 20)[::4])
    drive = Drive(world, world.reports[~is_late]).until(120)
    assert not np.isin(late, calibrated(drive.last)).any()
    drive.calibrator.observe(
        world.reports[is_late & (world.reports["received_s"] < world.header.start + 110)]
    )
    assert np.isin(late, calibrated(drive.until(145).last)).all()


def test_a_map_that_gives_way_mends_reboots_and_grows_only_afterwards(large, monkeypatch):
    world, gives_way = make_world("fernmoor", 4, num_arrays=120, duration_s=300.0), True
    monkeypatch.setattr(InProcess, "must_give_way", lambda _: gives_way)
    rebooted, *late = central(world, 5).tolist()
    reports = world.reports.copy()
    reports["boot"][after(world, reports, [rebooted], 150)] += 1
    reports = reports[~np.isin(reports["array"], late) | after(world, reports, late, 130)]
    drive = Drive(world, reports).until(230)
    assert len(placed := calibrated(drive.last)) > 100 and rebooted in placed
    boot = reports["boot"][reports["array"] == rebooted].max()
    assert drive.last.clocks["boot"][drive.last.arrays["clock"][rebooted]] == boot
    assert not np.isin(late, drive.last.placements["array"]).any()
    gives_way = False
    assert np.isin(late, drive.until(300).last.placements["array"]).all()
