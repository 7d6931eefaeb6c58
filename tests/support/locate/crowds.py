"""A forest with a busy camp."""

import numpy as np

from soundfix.locate.proposal import Sort
from tests.support.locate.forest import CHAINSAW, forest, hear, numbered

SITE = forest()
CAMP_M = np.array([100.0, -70.0, 0.0])


def camp(until_s, seed=0):
    """Two sounds a second within 25 m of one place, never on top of each other."""
    rng = np.random.default_rng(seed)
    times_s = np.arange(0, until_s, 0.5)
    places_m = CAMP_M[:2] + rng.uniform(-25, 25, (len(times_s), 2))
    reports = numbered(*(hear(SITE, *at_m, time_s) for at_m, time_s in zip(places_m, times_s, strict=True)))
    reports["kind"] = CHAINSAW
    return reports


def runs(proposals):
    return [each for each in proposals if each.fix and each.sort != Sort.BANG]
