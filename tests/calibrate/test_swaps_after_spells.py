"""Arrays are taken up soon after a busy spell, and put down at each other's spots with no new fixes."""

import numpy as np

from tests.support.calibrate.driving import calibrated
from tests.support.calibrate.woods import HOUR_S, NUM_ARRAYS, Woods
from tests.support.open_bugs import open_bug


@open_bug(
    "A rebooted array can stay calibrated at its old spot for hours, if it hears few shots at its new one"
)
def test_no_swapped_array_is_calibrated_at_its_old_spot_after_five_hours():
    woods = Woods(7, untied=(3, 17)).wait(2 * HOUR_S)
    woods.volley(1)
    woods.sounds(woods.now_s, woods.now_s + 90, 1.6)
    woods.wait(300, 10)
    if len(placed := calibrated(woods.last)) < 0.8 * NUM_ARRAYS or max(map(woods.error_m, placed)) > 50:
        raise RuntimeError("the site had no good map before the swap")
    swapped = np.random.default_rng(7).permutation(NUM_ARRAYS)[:12]
    woods.put(swapped, [woods.places[each] + 10 + 10j for each in np.roll(swapped, 1)])
    for _ in range(12):
        woods.sound(woods.now_s + 100, woods.rng.uniform(-600, 600, 2) @ [1, 1j])
        woods.wait(1700, 850)
    assert max(map(woods.error_m, calibrated(woods.last))) < 50
