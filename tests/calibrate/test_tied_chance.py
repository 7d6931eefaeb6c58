"""A map from ties learns nothing from weather, saws, queues, or clocks that were wrong at the time."""

import numpy as np
import pytest

from soundfix.model.calibration import ClockIndex, has_heading
from tests.support.calibrate.plain import OTHER
from tests.support.calibrate.tied_map import ALL, assert_located
from tests.support.calibrate.weathered import Weathered
from tests.support.calibrate.woods import HOUR_S

SPELLS = {
    "shower": lambda woods: woods.shower(60),
    "chorus": lambda woods: woods.chorus(180),
    "saw": lambda woods: woods.saw(120),
    "two saws": lambda woods: woods.saw(90, (150 - 100j, -200 + 100j)),
    "storm": lambda woods: woods.storm(8),
}


def shots(woods):
    return np.array(
        [woods.fire(place)[-1] for place in (0j, 300, -300j, -300, 300j, 200 + 200j, -200 - 200j)]
    )


@pytest.mark.parametrize("seed", [1, 2])
@pytest.mark.parametrize("spell", SPELLS)
def test_noise_before_the_first_shot_teaches_nothing(spell, seed):
    woods = SPELLS[spell](Weathered(seed).wait(3 * HOUR_S))
    assert not len(woods.last.kept_sounds) and not woods.last.rejected_ties
    assert max(woods.last.noise.clutter_hz, *woods.last.placements["clutter_hz"]) < 0.01
    assert_located(shots(woods), 1.3 * np.median(shots(Weathered(seed).wait(4 * HOUR_S))[:, 1]))


def test_a_faint_clap_that_a_few_arrays_hear_from_above_teaches_nothing():
    woods = Weathered(3).wait(3 * HOUR_S)
    for array in sorted(ALL, key=lambda each: abs(woods.places[each]))[:8]:
        woods._hear(array, 1.0, [1500 - woods.places[array].real, -woods.places[array].imag, 900.0], OTHER)
    assert not len(woods.wait(30, 5).last.kept_sounds)


def test_a_shot_that_is_louder_than_any_before_is_not_taken_for_thunder():
    woods = Weathered(3).wait(3 * HOUR_S)
    woods.sound(woods.now_s + 1, 500 + 400j, half_range_m=1500.0)
    assert has_heading(woods.wait(30, 5).last.placements).sum() > 15


def test_a_first_shot_teaches_headings_though_strays_wake_the_arrays_beyond_its_earshot():
    woods = Weathered(3).wait(3 * HOUR_S)
    for array in ALL:
        woods._report(array, woods.now_s + woods.rng.uniform(1, 39), woods.rng.normal(0, [1, 1, 0.2]), OTHER)
    woods.sound(woods.now_s + 20, 300 + 300j)
    assert has_heading(woods.wait(60, 5).last.placements).sum() > 8


def clock_errors_s(woods):
    """How far the newest reports are dated from their receipts."""
    reports = np.concatenate(woods.log)[-100:]
    return np.abs(ClockIndex(woods.last.clocks).read(reports)[1] - reports["received_s"])


def test_a_site_that_begins_with_a_backlog_has_no_clocks_until_it_has_drained():
    woods = Weathered(4).cut_off(12 * HOUR_S).wait(12 * HOUR_S).wait(100, 5)
    assert not len(woods.last.clocks)
    woods.wait(200, 5).wait(HOUR_S, 600)
    assert clock_errors_s(woods).max() < 1
    assert_located(woods.volley(5), 40)


def test_a_shot_after_a_reboot_in_an_outage_is_not_learned_by_the_queues_clocks():
    woods = Weathered(5).wait(3 * HOUR_S)
    woods.volley(6)
    woods.cut_off(6 * HOUR_S).wait(HOUR_S)
    woods.put(ALL, list(woods.places.values()), list(woods.headings.values()))
    for _ in range(4):
        woods.fire()
    woods.wait(HOUR_S).wait(70, 5)
    assert set(woods.last.clocks["boot"]) == {1}
    woods.wait(200, 5).wait(HOUR_S, 600)
    assert clock_errors_s(woods).max() < 1 and not woods.last.rejected_ties
    assert_located(woods.volley(4), 40)


@pytest.mark.parametrize("step_s", [18.0, -18.0, 3600.0])
def test_a_shot_just_after_every_clock_has_stepped_moves_no_array(step_s):
    woods = Weathered(6).wait(3 * HOUR_S)
    woods.volley(8)
    woods.clocks = {array: (boot, offset_s + step_s) for array, (boot, offset_s) in woods.clocks.items()}
    woods.wait(60).fire(100j)
    woods.wait(2 * HOUR_S)
    assert_located(woods.volley(4), 25)
    assert max(map(woods.error_m, ALL)) < 20


@pytest.mark.parametrize("step_s", [-30_000.0, 1e6])
def test_a_boot_number_that_is_used_again_leaves_its_first_life_dated_as_it_was(step_s):
    woods = Weathered(7).wait(3 * HOUR_S)
    woods.volley(3)
    first, old = dict(woods.clocks), np.concatenate(woods.log)[-200:]
    woods.put(ALL, list(woods.places.values()), list(woods.headings.values()))
    woods.wait(4 * HOUR_S)
    woods.clocks = {array: (boot, offset_s + step_s) for array, (boot, offset_s) in first.items()}
    woods.wait(2 * HOUR_S)
    assert np.abs(ClockIndex(woods.last.clocks).read(old)[1] - old["received_s"]).max() < 1
    assert clock_errors_s(woods).max() < 1
    assert_located(woods.volley(4), 40)


@pytest.mark.parametrize(("arrays", "hz"), [(ALL, 0.05), ([0], 1.5)], ids=["twigs", "one chatterer"])
def test_strays_do_not_keep_late_ties_from_giving_a_map(arrays, hz):
    woods = Weathered(8)
    ties, woods.ties = woods.ties, []
    woods.restart()
    for array in arrays:
        for time_s in woods.rng.uniform(0, 1000, round(1000 * hz)):
            woods._report(array, time_s, woods.rng.normal(0, [1, 1, 0.2]), OTHER)
    woods.wait(900, 300).calibrator.set_ties(ties)
    assert_located(woods.wait(20, 5).fire(0j), 200)
