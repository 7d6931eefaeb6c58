"""Rifle shots with cracks and echoes, while a quiet site's arrays have stand-in clocks."""

import functools

import numpy as np
import pytest

from tests.support.calibrate.plain import START_S
from tests.support.site.any_order import CalibratedStage
from tests.support.site.rifles_after_a_power_cut import NUM_CUTS, Range
from tests.support.site.stage import GROVE


@functools.cache
def lines_by_shot(seed, reboot):
    site, places = Range(seed), GROVE.placements["position_m"][:, :2] @ [1, 1j]
    site.put(range(len(places)), places)
    site.sounds(0, 200, 1.5, width_m=1800.0)
    times_s = 800 + 900 * np.arange(NUM_CUTS)[:, None] + [0, 100, 200]
    for spell_s in times_s:
        site.put(range(len(places)), places, list(site.headings.values()), reboot)
        site.heartbeats(spell_s[0] - 375 + np.array([0, 300, 600]))
        for time_s in spell_s:
            site.rifle(time_s, site.rng.uniform(-900, 900, 2) @ [1, 1j])
    stage = CalibratedStage(site.reports)
    stage.play(times_s.max() + 600)
    lines = list(stage.standing())
    return [[line for line in lines if abs(line.time - START_S - time_s) < 20] for time_s in times_s.ravel()]


def events_by_shot(seed, reboot):
    return np.array([len(lines) for lines in lines_by_shot(seed, reboot)])


@pytest.mark.parametrize("reboot", [False, True])
def test_each_rifle_shot_stands_once(reboot):
    assert (events_by_shot(1, reboot) == 1).all()


def test_no_rifle_shot_is_two_incidents_in_the_worst_of_twelve_worlds():
    assert max(len({line.incident for line in lines}) for lines in lines_by_shot(8, True)) == 1


def test_each_second_event_of_a_rifle_shot_says_that_it_may_be_one_and_no_other_does():
    for lines in filter(None, lines_by_shot(8, True)):
        assert sum(not line.may_repeat for line in lines) == 1


def test_each_rifle_shot_stands_once_in_the_worst_of_twelve_worlds():
    assert (events_by_shot(8, True) == 1).all()
