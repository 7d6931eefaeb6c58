"""Shots that are fired at once, so that one report of each may fit a place where there was none."""

from functools import cache

import numpy as np

from soundfix.locate.locator import Locator
from tests.support.locate.forest import START_S, forest, hear, numbered, play
from tests.support.open_bugs import open_bug

SITE = forest()
NUM_BURSTS = 3000
GAP_S = 6.0


@cache
def bursts():
    """Play bursts of three shots within 0.4 s and 500 m. Return the shots' times, and each line's shots."""
    rng = np.random.default_rng(0)
    places_m = rng.uniform(-450, 450, (NUM_BURSTS, 1, 2)) + rng.uniform(-250, 250, (NUM_BURSTS, 3, 2))
    times_s = (GAP_S * np.arange(NUM_BURSTS)[:, None] + rng.uniform(0, 0.4, (NUM_BURSTS, 3))).ravel()
    parts = [hear(SITE, *at_m, time_s) for at_m, time_s in zip(places_m.reshape(-1, 2), times_s, strict=True)]
    shots = np.repeat(np.arange(len(parts)), len(parts[0]))
    shots = shots[np.argsort(np.concatenate(parts)["received_s"], kind="stable")]
    lines = play(Locator(SITE), numbered(*parts))
    return times_s, [(line, shots[line.report_ids]) for line in lines if line.fix]


def count_chance_triples():
    return sum(len(shots) == len(set(shots)) == 3 for _, shots in bursts()[1])


def test_one_report_each_of_three_shots_seldom_makes_a_line():
    """With no regard for rivals, one burst in 25 has such a line."""
    assert count_chance_triples() <= NUM_BURSTS / 100


@open_bug("journal/bugs/chance-triples.md")
def test_one_report_each_of_three_shots_never_makes_a_line():
    assert count_chance_triples() == 0


def test_shots_at_once_are_still_located_within_two_seconds():
    times_s, lines = bursts()
    located_s = np.full(len(times_s), np.inf)
    for line, shots in lines:
        shot = np.bincount(shots).argmax()
        if 2 * (shots == shot).sum() > len(shots):
            located_s[shot] = min(located_s[shot], line.decided_s - START_S)
    assert np.mean(located_s - times_s < 2) >= 0.995
