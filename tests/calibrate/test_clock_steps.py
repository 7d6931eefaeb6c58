"""Many clocks that step together with no reboot, and the radios that look the same."""

from collections import Counter

import numpy as np
import pytest

from soundfix.model.calibration import CLOCK, ClockIndex, State
from soundfix.model.report import REPORT
from tests.support.calibrate.clock_steps import ALL, HALF, QUARTER, feed_of, in_order_of_receipt, steps_of
from tests.support.calibrate.driving import Drive, after, central, grove
from tests.support.calibrate.mend import CHANGE_S, clock_errors_s, spoiled
from tests.support.site.feed_rules import check_order

YEAR_S = 365 * 86_400.0


def stepped(arrays, step_s, at_s=CHANGE_S):
    reports = grove().reports.copy()
    reports["array_time_s"][after(grove(), reports, arrays, at_s)] += step_s
    return reports


def test_a_time_that_a_clock_shows_twice_is_read_by_its_receipt():
    clocks = np.zeros(2, CLOCK)
    clocks[["from_array_time_s", "until_array_time_s", "offset_s"]] = [(0, 9000, 0), (5400, np.inf, -3600)]
    reports = np.zeros(3, REPORT)
    reports["array_time_s"], reports["received_s"] = 8000.0, [8000.3, 10_000.0, 11_600.3]
    assert ClockIndex(clocks).read(reports)[1].tolist() == [8000.0, 8000.0, 11_600.0]


@pytest.mark.parametrize(
    ("arrays", "step_s"),
    [
        (HALF, -1.0),
        (QUARTER, 0.7),
        (HALF, 0.2),
        (central(grove(), 30), -1.0),
        (ALL, -3600.0),
        (ALL, 7 * YEAR_S),
    ],
)
def test_clocks_that_step_together_are_mended_from_the_moment_of_the_step(arrays, step_s):
    reports = stepped(arrays, step_s)
    drive = spoiled(reports, CHANGE_S + 45)
    most_s = drive.first_time_s(lambda found: len(steps_of(found)) >= 0.8 * len(arrays), CHANGE_S)
    assert most_s < CHANGE_S + 20
    steps = steps_of(drive.last)
    assert np.isin(steps["array"], arrays).all() and len(steps) >= 0.95 * len(arrays)
    assert np.abs(steps["step_s"] - step_s).max() < 0.1
    assert abs(np.median(steps["time_s"]) - grove().header.start - CHANGE_S) < 3
    rows = np.abs(grove().origins["time_s"] - grove().header.start - CHANGE_S) < 30
    assert np.mean(np.abs(clock_errors_s(drive.last, reports, rows)) < 0.06) > 0.97


@pytest.mark.parametrize(("arrays", "step_s"), [(HALF, -1.0), (ALL, -20 * YEAR_S)])
def test_no_sound_round_a_step_is_lost_or_left_published_twice(arrays, step_s):
    world, reports = grove(), stepped(arrays, step_s)
    feed = feed_of(reports[reports["received_s"] < world.header.start + CHANGE_S + 50])
    check_order(feed)
    found = Counter()
    for line in {line.location.event: line for line in feed}.values():
        if line.report_ids:
            event = Counter(world.origins["event"][line.report_ids].tolist()).most_common(1)[0][0]
            found[event] += abs(line.location.time - world.events["time_s"][event]) < 0.4 or 2
    near = np.abs(world.events["time_s"] - world.header.start - CHANGE_S - 15) < 25
    counts = np.array([found[event] for event in np.flatnonzero(near & (world.num_direct() >= 5))])
    assert len(counts) > 80 and np.mean(counts == 1) > 0.98


@pytest.mark.parametrize(("arrays", "late_s"), [(HALF, 1.0), (ALL, 1.0), (central(grove(), 30), 3.0)])
def test_a_radio_that_slows_and_recovers_costs_no_clock(arrays, late_s):
    world, reports = grove(), grove().reports.copy()
    slow = after(world, reports, arrays, CHANGE_S) & ~after(world, reports, arrays, CHANGE_S + 80)
    reports["received_s"][slow] += late_s
    drive = spoiled(in_order_of_receipt(reports), CHANGE_S + 110)
    assert not len(steps_of(drive.last))
    assert all((found.arrays["state"] != State.SUSPECT).all() for _, found in drive.epochs)


@pytest.mark.parametrize(("arrays", "step_s"), [(HALF, -1.0), (ALL, 3600.0), (ALL, -3600.0)])
def test_a_backlog_that_spans_a_step_is_read_rightly_on_both_sides(arrays, step_s):
    world, reports, cut_off = grove(), stepped(arrays, step_s), np.arange(0, 60, 6)
    held = after(world, reports, cut_off, CHANGE_S - 15) & ~after(world, reports, cut_off, CHANGE_S + 40)
    reports["received_s"][held] = world.header.start + CHANGE_S + 40
    last = spoiled(in_order_of_receipt(reports), CHANGE_S + 80).last
    reports["id"][np.argsort(reports["received_s"], kind="stable")] = np.arange(len(reports))
    errors_s = ClockIndex(last.clocks).read(reports)[1] - world.origins["time_s"]
    assert np.mean(np.abs(errors_s[held] - np.nanmedian(errors_s)) < 0.06) > 0.85


def test_a_leap_while_the_calibrator_is_down_is_found_and_recorded_once():
    reports, before = stepped(ALL, 3600.0), spoiled(grove().reports, CHANGE_S - 10).last
    mended = Drive(grove(), reports, before, start_s=CHANGE_S + 30).until(CHANGE_S + 70).last
    assert sorted(steps_of(mended)["array"]) == ALL.tolist()
    again = Drive(grove(), reports, mended, start_s=CHANGE_S + 80).until(CHANGE_S + 150).last
    assert steps_of(again).tolist() == steps_of(mended).tolist()
    assert (again.arrays["state"] == State.CALIBRATED).all()


def test_clocks_that_are_first_set_during_the_cold_start_do_not_spoil_it():
    world = grove()
    reports = stepped(ALL, world.header.start, 30.0)
    reports["array_time_s"] -= world.header.start
    last = Drive(world, reports).until(220).last
    assert (last.arrays["state"] == State.CALIBRATED).sum() >= 54
    # A report from before the step may be left unread, but is never read as half a century old.
    assert np.nanmax(np.abs(ClockIndex(last.clocks).read(reports)[1] - world.origins["time_s"])) < 1
