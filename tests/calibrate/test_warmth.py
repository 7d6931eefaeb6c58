import numpy as np
import pytest

from bench.third_world import Switches, write_world
from soundfix.calibrate.mapping.warmth import with_local_speeds
from soundfix.calibrate.state.sound_reservoir import KEPT_REPORT, KEPT_SOUND
from soundfix.model.acoustics import dry_speed_mps
from soundfix.simulator.truth import load_world
from tests.support.calibrate.driving import Drive, errors_m

POSITIONS_M = np.random.default_rng(0).uniform(-1, 1, (200, 3)) * [4000, 4000, 0]
WARM_SIDE_C = 0.5 * np.sign(POSITIONS_M[:, 0])


def felt_c(*periods_c):
    """Each period has a sound beside each thermometer. Return the sounds' air, over the 20 °C assumed."""
    period, pose = np.divmod(np.arange(len(periods_c) * len(POSITIONS_M)), len(POSITIONS_M))
    sounds, reports = np.zeros(len(pose), KEPT_SOUND), np.zeros(len(pose), KEPT_REPORT)
    sounds["position_m"], sounds["speed_mps"] = POSITIONS_M[pose], dry_speed_mps(20.0)
    reports["sound"], reports["temperature_c"] = np.arange(len(pose)), 20 + np.concatenate(periods_c)
    speed_mps = with_local_speeds(sounds, period, reports, pose, POSITIONS_M)["speed_mps"]
    return (293.15 * ((speed_mps / dry_speed_mps(20.0)) ** 2 - 1)).reshape(len(periods_c), -1)


def test_a_warm_side_is_found_in_each_period_and_what_all_thermometers_share_is_left_to_the_scale():
    outer = np.abs(POSITIONS_M[:, 0]) > 2500
    morning_c, evening_c = felt_c(3 + WARM_SIDE_C, -WARM_SIDE_C)[:, outer] / WARM_SIDE_C[outer]
    assert 0.5 < morning_c.min() < morning_c.max() < 1.2
    assert -1.2 < evening_c.min() < evening_c.max() < -0.5


def test_the_thermometers_own_errors_and_a_few_in_the_sun_make_no_patches():
    errors_c = np.random.default_rng(1).normal(0, 0.6, len(POSITIONS_M))
    errors_c[:10], errors_c[10] = 15.0, -500.0
    assert felt_c(errors_c).std() < 0.1


def test_with_no_reading_the_speeds_stay():
    assert felt_c(np.full(len(POSITIONS_M), np.nan)) == pytest.approx(0)


def test_thermometers_unbend_a_site_whose_valleys_are_cold(tmp_path):
    hills = Switches(arrays=150, duration_s=200, hills_m=100, hill_length_m=5000, lapse_c_per_km=-20)
    write_world(hills, 1, tmp_path)
    world = load_world(tmp_path)
    alike = world.reports.copy()
    alike["temperature_c"] = np.nanmean(alike["temperature_c"])
    told_m, untold_m = (
        np.median(np.abs(errors_m(world, Drive(world, reports).until(200).last, scaled=True)))
        for reports in (world.reports, alike)
    )
    assert told_m < 0.85 * untold_m
