import numpy as np
import pytest

from bench.corruptions import corrupted, resume
from soundfix.calibrate.validate.hit_rate_cusum import HitRateCusum
from soundfix.calibrate.validate.trials import TRIAL
from soundfix.model.calibration import ClockIndex, Reason
from tests.support.calibrate.checker import START_S, calibrated_site, faults, fewest_in_use
from tests.support.calibrate.driving import Drive, after, calibrated


def test_a_slump_is_found_in_its_own_region_and_dated():
    rng, slumps, found = np.random.default_rng(0), HitRateCusum(), []
    for start_s in range(0, 616, 8):
        trials, regions = np.zeros(400, TRIAL), rng.integers(2, size=400)
        trials["near"], trials["time_s"] = True, start_s + np.linspace(0, 8, 400, endpoint=False)
        trials["fits"] = rng.random(400) < np.where((regions == 1) & (trials["time_s"] > 603), 0.5, 0.8)
        slumps.add(trials, regions)
        found += filter(None, [slumps.take()])
    assert found and all(slump.regions == [1] for slump in found)
    assert abs(found[0].since_s - 603) < 2


@pytest.mark.parametrize("step_s", [0.05, -0.08])
def test_half_the_clocks_stepping_slightly_are_put_right_at_once_and_named(step_s):
    world, good = calibrated_site()
    reports, arrays, at_s = world.reports.copy(), calibrated(good), START_S + 40
    stepped = np.random.default_rng(0).permutation(arrays)[: len(arrays) // 2]
    reports["array_time_s"][after(world, reports, stepped, at_s)] += step_s
    timely = reports["received_s"] > world.header.start + START_S - 30
    drive = Drive(world, reports[timely], good, START_S).until(at_s + 20)
    assert not faults(drive) and fewest_in_use(drive) > 0.95 * len(arrays)
    for since_s, until_s in ((at_s - 30, at_s - 5), (at_s + 5, at_s + 30)):
        rows = after(world, reports, arrays, since_s) & ~after(world, reports, arrays, until_s)
        error_s = ClockIndex(drive.last.clocks).read(reports[rows])[1] - world.origins["time_s"][rows]
        assert np.mean(np.abs(error_s - np.nanmedian(error_s)) < 0.025) > 0.9
    named = drive.last.changes["array"][drive.last.changes["what"] == Reason.CLOCK_STEPPED]
    assert np.isin(stepped, named).mean() > 0.8 and np.isin(named, stepped).mean() > 0.9


def test_a_wrong_map_is_not_taken_for_clocks_that_stepped():
    world, good = calibrated_site()
    drive = resume(world, corrupted(good, "shift scattered", seed=1)[0], START_S).until(START_S + 30)
    assert faults(drive)
    assert np.sum(drive.last.changes["what"] == Reason.CLOCK_STEPPED) < 10


def test_a_slump_that_no_clocks_can_cure_stops_the_positions():
    world, good = calibrated_site()
    drive = resume(world, corrupted(good, "speed 25%", seed=1)[0], START_S).until(START_S + 20)
    assert faults(drive) == {Reason.DOUBLED} and fewest_in_use(drive) < 0.1 * len(calibrated(good))
