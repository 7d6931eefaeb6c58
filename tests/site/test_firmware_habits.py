"""Firmware counts boots and reports in many ways. A clock that runs on is used, and any other is named."""

import numpy as np
import pytest

from soundfix.calibrate.unfit import describe_unfit
from soundfix.model.calibration import EVERY_BOOT, Refusal, State
from tests.support.calibrate.driving import Drive, grove
from tests.support.site import troubles
from tests.support.site.any_order import Played

AWAKE_S = 2.0


def wakes(reports, arrays):
    """Yield the rows of each wake of some arrays, which sleep after a short quiet, with its number."""
    for array in arrays:
        rows = np.flatnonzero(reports["array"] == array)
        rows = rows[np.argsort(reports["received_s"][rows])]
        yield from enumerate(
            np.split(rows, np.flatnonzero(np.diff(reports["received_s"][rows]) > AWAKE_S) + 1)
        )


def counting(boot, restarts_seq, arrays=troubles.ARRAYS):
    def firmware(reports):
        rng = np.random.default_rng(0)
        for number, rows in wakes(reports, arrays):
            reports["boot"][rows] = {"rising": number, "random": rng.integers(2**32), "constant": 0}[boot]
            reports["seq"][rows] = np.arange(len(rows)) if restarts_seq else reports["seq"][rows]

    return firmware


@pytest.mark.parametrize(
    ("boot", "restarts_seq", "every"), [("rising", False, 1), ("random", True, 2), ("constant", True, 1)]
)
def test_arrays_that_sleep_calibrate_and_locate_through_a_restart_and_a_power_cut(boot, restarts_seq, every):
    world = troubles.Troubled(np.random.default_rng(2))
    for rate_hz, span_s in (troubles.PEAK_HZ, 300), (0.01, 2000), (0.5, 300):
        troubles.add_spell(world, rate_hz, span_s, beating=True)
    world.cues = [(1200, "restart", ()), (1200, "restart_calibrator", ())]
    world.clock_changes = [(1700.0, array, "same", 40.0 + array) for array in troubles.ARRAYS[::5]]
    played = Played(world, counting(boot, restarts_seq, troubles.ARRAYS[::every]))
    assert not played.faults_at_the_end() and "outside its bounds" not in played.faults_on_the_way()
    assert np.mean(played.calibration.arrays["state"] == State.CALIBRATED) > 0.9


def test_a_few_true_reboots_of_a_clock_that_is_set_well_are_still_reboots():
    world = grove(1, 420.0)
    reports = world.reports.copy()
    reports["boot"] += np.searchsorted([200, 300], world.origins["time_s"] - world.header.start)
    assert EVERY_BOOT not in Drive(world, reports).until(410).last.arrays["boot"]


@pytest.mark.parametrize("boot_rises", [True, False])
def test_an_array_whose_clock_starts_again_at_each_wake_is_named(boot_rises):
    world = grove(1, 420.0)
    reports, arrays = world.reports.copy(), [3, 17, 40]
    for number, rows in wakes(reports, arrays):
        reports["array_time_s"][rows] -= reports["array_time_s"][rows[0]] - 0.05
        reports["boot"][rows] = number * boot_rises
    drive = Drive(world, reports).until(410)
    unfit = drive.calibrator.run(world.header.start + 500).unfit
    assert unfit == tuple((world.roster.arrays.names[array], Refusal.CLOCK_RESTARTS) for array in arrays)
    assert np.flatnonzero(drive.last.arrays["refusal"] == Refusal.CLOCK_RESTARTS).tolist() == arrays
    assert "3 arrays" in describe_unfit(unfit)[0]
