"""Arrays are taken up soon after a busy spell, and put down at each other's spots with no new fixes."""

import numpy as np
import pytest

from tests.support.calibrate.driving import calibrated
from tests.support.calibrate.woods import HOUR_S, NUM_ARRAYS, Woods


def swapped_after_a_spell(seed, reboot=True):
    woods = Woods(seed, untied=(3, 17)).wait(2 * HOUR_S)
    woods.volley(1)
    woods.sounds(woods.now_s, woods.now_s + 90, 1.6)
    woods.wait(300, 10)
    assert len(placed := calibrated(woods.last)) >= 0.8 * NUM_ARRAYS and max(map(woods.error_m, placed)) < 50
    swapped = np.random.default_rng(seed).permutation(NUM_ARRAYS)[:12]
    woods.put(swapped, [woods.places[each] + 10 + 10j for each in np.roll(swapped, 1)], reboot=reboot)
    return woods


def fire(woods, count):
    for _ in range(count):
        woods.sound(woods.now_s + 100, woods.rng.uniform(-600, 600, 2) @ [1, 1j])
        woods.wait(1700, 850)
    return woods


def num_wrong(woods):
    return sum(woods.error_m(array) >= 50 for array in calibrated(woods.last))


@pytest.mark.parametrize("reboot", [True, False])
def test_no_swapped_array_is_calibrated_at_its_old_spot_after_five_hours(reboot):
    woods = fire(swapped_after_a_spell(7, reboot), 12)
    assert not num_wrong(woods) and len(calibrated(woods.last)) >= 24


def test_four_shots_put_most_swapped_arrays_in_doubt_and_a_restart_does_not_clear_them():
    woods = fire(swapped_after_a_spell(8), 4)
    assert num_wrong(woods) <= 1
    woods.restart()
    assert num_wrong(woods.wait(HOUR_S)) <= 1


def test_arrays_that_only_rebooted_are_calibrated_again_by_the_next_shots():
    woods = Woods(7).wait(2 * HOUR_S)
    woods.volley(14)
    before, some = calibrated(woods.last), range(0, NUM_ARRAYS, 3)
    woods.put(some, [woods.places[each] for each in some], [woods.headings[each] for each in some])
    assert np.isin(before, calibrated(fire(woods, 3).last)).mean() > 0.9
