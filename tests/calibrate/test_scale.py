import numpy as np
import pytest

from soundfix.calibrate.mapping.scale import measure_scale, on_the_earth
from soundfix.calibrate.options import CalibratorOptions
from soundfix.model.acoustics import dry_speed_mps, humidity_sigma
from soundfix.model.location import SIGMAS_95

DAY_S = 86_400.0
TRUE_FACTOR = 1.02


def measured(heat_c, hours, count=50, seed=0):
    """`heat_c` gives each thermometer's excess at noon. The air itself swings by 10 degrees in the day."""
    rng = np.random.default_rng(seed)
    array, time_s = rng.integers(count, size=5000), 3600 * rng.uniform(*hours, 5000)
    sun = -np.cos(2 * np.pi * time_s / DAY_S)
    air_c = 18 + 5 * sun
    error_c = rng.normal(0, 0.6, count)[array] + heat_c(rng, count)[array] * sun.clip(0)
    return measure_scale(array, time_s, air_c + error_c, dry_speed_mps(air_c) / TRUE_FACTOR)


def none(rng, count):
    return np.zeros(count)


def alike(rng, count):
    return np.full(count, 5.0)


def dappled(rng, count):
    return rng.uniform(0, 10, count)


def error(found):
    return abs(found.factor / TRUE_FACTOR - 1)


@pytest.mark.parametrize("hours", [(12, 12.2), (0, 24)])
def test_sound_thermometers_give_the_scale_sharply(hours):
    found = measured(none, hours)
    assert error(found) < 2 * found.sigma < 8e-4


@pytest.mark.parametrize("heat_c", [alike, dappled])
def test_the_sun_is_left_out_once_a_night_has_been_heard(heat_c):
    assert error(measured(heat_c, (11, 13))) > 7e-3
    found = measured(heat_c, (11, 24))
    assert error(found) < 4e-4
    assert found.sigma < 4e-4


@pytest.mark.parametrize("seed", range(5))
def test_until_then_thermometers_that_disagree_widen_the_sigma_to_cover_it(seed):
    found = measured(dappled, (12, 12.2), seed=seed)
    assert 5e-3 < error(found) < SIGMAS_95 * found.sigma


def test_with_no_plausible_reading_there_is_no_scale():
    assert measure_scale(np.arange(2), np.zeros(2), np.array([np.nan, 85.0]), np.full(2, 340.0)) is None


def with_stuck(stuck_c, share):
    """Fifty thermometers in air of 22 degrees, some of which always give one reading."""
    rng, array = np.random.default_rng(0), np.arange(5000) % 50
    read_c = np.where(array < 50 * share, stuck_c, 22 + rng.normal(0, 0.6, 50)[array])
    return measure_scale(array, np.zeros(5000), read_c, dry_speed_mps(np.full(5000, 22.0)) / TRUE_FACTOR)


def test_readings_of_exactly_zero_are_no_readings():
    found = with_stuck(0.0, 0.6)
    assert error(found) < 2 * found.sigma < 2e-3
    assert with_stuck(0.0, 1.0) is None


@pytest.mark.parametrize(("stuck_c", "share"), [(10.0, 0.6), (35.0, 0.6), (-1.0, 0.9)])
def test_the_sigma_covers_the_sound_thermometers_when_most_are_stuck(stuck_c, share):
    found = with_stuck(stuck_c, share)
    assert 0.01 < error(found) < SIGMAS_95 * found.sigma


def test_a_few_stuck_thermometers_cost_nothing():
    found = with_stuck(10.0, 0.15)
    assert error(found) < 2 * found.sigma < 2e-3


def test_damp_and_warmth_are_covered_but_not_added():
    cold_mps, warm_mps, hot_mps = dry_speed_mps(np.array([0.0, 2.0, 27.0]))
    assert SIGMAS_95 * on_the_earth(0.0, cold_mps, 1.0) == pytest.approx(warm_mps / cold_mps - 1, rel=0.06)
    assert on_the_earth(0.0, hot_mps, 1.0) == humidity_sigma(hot_mps)


@pytest.mark.parametrize("air_c", [-10.0, 15.0, 35.0])
def test_by_default_thermometers_thirteen_degrees_warm_leave_room_for_a_fixs_own_error(air_c):
    true_mps, read_mps = dry_speed_mps(np.array([air_c, air_c + 13]))
    sigma = on_the_earth(0.0, read_mps, CalibratorOptions().thermometer_error_c)
    assert 1.4 < (read_mps / true_mps - 1) / sigma < 2
