"""Firmware that counts each kind of sound apart, or drops a time's leading zeros, stays in use."""

from dataclasses import replace

import numpy as np
import pytest

from bench.locator import figures, judge, learned_calibration, stream
from soundfix.calibrate.clocks.receipts.unpadded import UnpaddedTimes
from soundfix.calibrate.unfit import describe_unfit
from soundfix.locate.options import LocatorOptions
from soundfix.model.calibration import Refusal, State
from soundfix.model.report import MAX_KINDS
from soundfix.model.tables import ranks
from tests.support.calibrate.changes import shared_names
from tests.support.calibrate.driving import Drive, grove
from tests.support.calibrate.plain import OTHER
from tests.support.calibrate.woods import HOUR_S, Woods
from tests.support.open_bugs import open_bug


def counted_by_kind(reports, in_order_of="array_time_s"):
    reports, order = reports.copy(), np.argsort(reports[in_order_of])
    reports["seq"][order] = ranks((MAX_KINDS * reports["array"] + reports["kind"])[order])
    return reports


@pytest.mark.parametrize("in_order_of", ["array_time_s", "id"], ids=["as heard", "as sent"])
@pytest.mark.parametrize("modulus", [256, 2**16])
def test_a_counter_for_each_kind_of_sound_is_no_second_device(modulus, in_order_of):
    reports = counted_by_kind(grove().reports, in_order_of)
    reports["seq"] = (reports["seq"] + 200) % modulus
    assert shared_names(reports) == []


def test_two_devices_with_one_name_are_found_although_each_counts_by_kind():
    reports = counted_by_kind(grove().reports)
    second = reports["array"] == 30
    reports["array"][second], reports["boot"] = 17, 0
    reports["seq"][second] += 500
    assert shared_names(reports) == [17]


def test_two_devices_with_one_name_are_found_although_the_lower_counter_has_the_slower_clock():
    reports = grove().reports[:400].copy()
    count, is_second = np.divmod(np.arange(400), 2)
    reports["array"], reports["boot"], reports["kind"] = 0, 0, reports["kind"].max()
    reports["seq"], reports["received_s"] = 30 + count - 20 * is_second, reports["received_s"][0] + count
    reports["array_time_s"] = reports["received_s"] - 3 * is_second
    assert shared_names(reports) == [0]


def unpadded(reports, digits, every):
    """As `printf("%d.%d")` gives the times of some arrays."""
    reports, rows = reports.copy(), reports["array"] % every == 0
    parts = (f"{time_s:.{digits}f}".split(".") for time_s in reports["array_time_s"][rows])
    reports["array_time_s"][rows] = [float(f"{whole}.{int(fraction)}") for whole, fraction in parts]
    return reports


@pytest.mark.parametrize("digits", [3, 6])
def test_times_without_their_leading_zeros_make_no_ghosts_or_twins(digits):
    world = replace(grove(), reports=unpadded(grove().reports, digits, 1))
    row = figures(world, judge(world, stream(world, learned_calibration(world), LocatorOptions())[0]))
    assert row["ghost"] <= 0.1 and row["twin"] <= 0.3
    assert row["recall3"] >= 99 and row["miss"] <= 5


def test_arrays_that_drop_leading_zeros_are_named_and_stay_calibrated():
    world = grove()
    drive = Drive(world, unpadded(world.reports, 6, 2)).until(410)
    arrays = drive.last.arrays
    named = np.flatnonzero(arrays["refusal"] == Refusal.UNPADDED_TIMES)
    assert len(named) >= 20 and not (named % 2).any()
    assert (arrays["state"][named] == State.CALIBRATED).all()
    assert "leading zeros" in describe_unfit(drive.calibrator.name_unfit())[0]


class UnpaddedWoods(Woods):
    def _report(self, array, time_s, doa, kind):
        super()._report(array, time_s, doa, kind)
        self._parts[-1] = unpadded(self._parts[-1], 6, 2)


@open_bug("Only the map from sounds names such arrays")
def test_a_map_from_ties_names_the_arrays_that_drop_leading_zeros():
    woods = UnpaddedWoods(1)
    for time_s in woods.rng.uniform(0, 48 * HOUR_S, 300):
        woods._report(0, time_s, woods.rng.normal(0, [1, 1, 0.4]), OTHER)
    assert woods.wait(50 * HOUR_S).last.arrays["refusal"][0] == Refusal.UNPADDED_TIMES


@pytest.mark.parametrize("step_s", [1e-6, 1 / 8000, 1e-3, 0.01, 0.1, 0.25, 1.0])
def test_times_that_are_only_rounded_are_not_named(step_s):
    reports, times = grove().reports.copy(), UnpaddedTimes()
    reports["array_time_s"] = (reports["array_time_s"] / step_s).round() * step_s
    times.observe(reports)
    assert not times.are_shown(60).any()
