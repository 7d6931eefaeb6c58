"""Doubts the place of a sound that another layout fitted better, until others have tested its hearers.

A lesson gives each new hearer the lag that suits its first sound. That sound then fits well wherever it was
put, and would get a narrow ellipse. But one burst cannot prove that arrays stand at each other's ties, and if
they do, it is hundreds of metres out.
The figures behind the limits are in journal/bugs/lesson-hides-its-own-misfit.md.
"""

import numpy as np

from soundfix.calibrate.state.gate import count_spots
from soundfix.calibrate.tied.bursts import CROSSING_S
from soundfix.calibrate.tied.evidence import Evidence
from soundfix.model.arrays import Floats, Table
from soundfix.model.location import SIGMAS_95

_TESTING_SPOTS = 3


def misfit_doubts_m(evidence: Evidence, fixes: Table) -> Floats:
    """Return how far a fix beside each station may be out, given `TieMatcher.contested`."""
    stations, doubts_m = evidence.stations, np.zeros(len(evidence.stations))
    if not len(fixes := fixes[fixes["scatter_s"] > 0]):
        return doubts_m
    seen = evidence.seen[evidence.seen["direct"] > 0.5]
    sounds = evidence.sounds[seen["sound"]]
    paths_m = sounds["position_m"] - stations["position_m"][seen["station"]]
    untested = count_spots(paths_m, seen["station"], len(stations)) < _TESTING_SPOTS
    for fix in fixes:
        if (own := np.abs(sounds["time_s"] - fix["time_s"]) < CROSSING_S).any():
            apart_m = np.abs(sounds["position_m"][own, :2] @ [1, 1j] - fix["place_m"]).max()
            doubt_m = apart_m + SIGMAS_95 * np.sqrt(np.linalg.eigvalsh(fix["covariance"][:2, :2])[1])
            hearers = seen["station"][own]
            doubts_m[hearers] = np.maximum(doubts_m[hearers], doubt_m * untested[hearers].mean())
    return doubts_m
