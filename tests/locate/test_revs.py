"""Bangs at the spot of a running saw."""

import numpy as np

from soundfix.locate.locator import Locator
from soundfix.locate.options import LocatorOptions
from soundfix.locate.proposal import Sort
from tests.support.locate.forest import CHAINSAW, START_S, drone, forest, hear, numbered, play, standing

SITE = forest()
SITE.noise.onset_sigma_s[CHAINSAW] = 0.04
SAW_M = np.array([100.0, -70.0, 0.0])


def bangs_s(reports, **options):
    lines = standing(play(Locator(SITE, LocatorOptions(**options)), reports))
    return np.array([line.time_s - START_S for line in lines if line.sort == Sort.BANG])


def test_the_faint_revs_of_a_second_saw_at_the_same_tree_are_located():
    revs_s = np.arange(20, 140, 12.0)
    revs = numbered(*(hear(SITE, 108, -66, time_s, count=7) for time_s in revs_s))
    revs["kind"] = CHAINSAW
    reports = numbered(drone(SITE, SAW_M, 0, 150), revs)
    found, unexpected = (
        (np.abs(np.append(bangs_s(reports, **each), -1.0) - revs_s[:, None]).min(axis=1) < 0.2).sum()
        for each in ({}, {"revs_hz": 0.0})
    )
    assert found >= 8 > unexpected


def test_a_saw_that_only_runs_gives_next_to_no_bangs():
    assert sum((bangs_s(drone(SITE, SAW_M, 0, 150, seed=seed)) > 10).sum() for seed in range(4)) <= 2
