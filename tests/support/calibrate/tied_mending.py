"""A map from ties that has learned, and whose arrays are then swapped."""

import numpy as np

from tests.support.calibrate.tied_map import ALL
from tests.support.calibrate.woods import HOUR_S, Woods


def taught(seed):
    woods = Woods(seed).wait(3 * HOUR_S)
    woods.volley(12)
    return woods


def swap_the_west(woods, aside_m=0.0):
    """Hang each western array at the next one's spot, or so far from it, and return them."""
    west = [array for array in ALL if woods.places[array].real < 0]
    west.sort(key=lambda array: (woods.places[array].real // 275, woods.places[array].imag))
    asides_m = aside_m * np.exp(2j * np.pi * np.random.default_rng(0).random(len(west)))
    woods.put(west, np.roll([woods.places[array] for array in west], 1) + asides_m)
    woods.wait(2 * HOUR_S)
    return west
