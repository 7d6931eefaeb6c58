"""Asks whether the gaps between a located shot and its arrays' further reports fit a gun at another place.

Each array times its gap by its own clock, so this works where the clocks are too vague to locate that gun.
"""

import math

import numpy as np
from scipy.optimize import least_squares

from soundfix.model.arrays import Floats, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.location import Location
from soundfix.site.bursts.readings import read_by_map
from soundfix.site.epochs.epoch import Epoch

_UNKNOWNS = 3  # a place and a time
_LEAST_ARRAYS = 6
_MOST_APART_M = 600.0  # A gun that is further off shares few arrays with the shot.
_STARTS_M = (0j, 200, 200j, -200, -200j)
_SLACKS_S = (0.012, 0.03)  # For a gun beside the shot, and for one so far off that the map's errors count.
_CHANCE = 3e-4  # Echoes and retriggers may fit some place as well with this chance.


def fits_second_gun(line: Location, later: Table, gaps_s: Floats, epoch: Epoch) -> bool:
    """Judge some `REPORT` rows, each with its gap after its array's report of a located shot."""
    read = read_by_map(later, epoch)
    if line.x is None or line.y is None or len(np.unique(read["array"])) < _LEAST_ARRAYS:
        return False
    arms_m = read["position_m"][:, :2] @ [1, 1j] - complex(line.x, line.y)
    gaps_s = gaps_s[epoch.clock_index.read(later)[0] != NO_ROW]

    def errors_s(guess: Floats) -> Floats:
        further_m = np.abs(arms_m - complex(*guess[:2])) - np.abs(arms_m)
        return np.asarray(gaps_s - guess[2] - further_m / read["speed_mps"])

    for start_m in _STARTS_M:
        guess = np.array([start_m.real, start_m.imag, np.median(gaps_s)])
        for scale_s in (_spread_s(gaps_s) + _SLACKS_S[0], _SLACKS_S[0]):
            guess = least_squares(errors_s, guess, loss="cauchy", f_scale=scale_s, x_scale=[340, 340, 1]).x
        for slack_s in _SLACKS_S if math.hypot(*guess[:2]) < _MOST_APART_M else ():
            fits = np.abs(errors_s(guess)) < slack_s
            if (count := len(np.unique(read["array"][fits]))) < _LEAST_ARRAYS:
                continue
            # Retriggers have gaps that are roughly alike, so the place must explain how these differ.
            share = 2 * slack_s / max(_spread_s(gaps_s[fits]), 2 * slack_s)
            if math.comb(len(read), count) * share ** (count - _UNKNOWNS) < _CHANCE:
                return True
    return False


def _spread_s(gaps_s: Floats) -> float:
    """Return the width of an even scatter that has the same quartiles."""
    return float(2 * np.ptp(np.quantile(gaps_s, [0.25, 0.75])))
