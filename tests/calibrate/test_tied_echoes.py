"""A wall's echoes can fit a second place in an impossible wind. They teach a map from ties no storm."""

import numpy as np

from tests.support.calibrate.plain import GUNSHOT, SPEED_MPS
from tests.support.calibrate.woods import HOUR_S, Woods


def test_a_sound_that_only_an_impossible_wind_explains_says_nothing_of_the_wind():
    woods = Woods(1).wait(6 * HOUR_S)
    woods.volley(3)
    for array, here in woods.places.items():
        if abs(here) < 600:
            time_s = abs(here) / (SPEED_MPS + 45 * here.real / abs(here))
            woods._report(array, woods.now_s + 1 + time_s, -np.array([here.real, here.imag, 0.0]), GUNSHOT)
    woods.wait(20, 5).wait(HOUR_S - 20)
    assert np.abs(woods.last.regions["wind_mps"]).max() < 10
    assert woods.last.regions["wind_sigma_mps"][0] < 5
