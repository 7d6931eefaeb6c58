"""Rifle shots with cracks and echoes, while a quiet site's arrays have stand-in clocks."""

import functools

import numpy as np
import pytest

from soundfix.model.report import HEARTBEAT_KIND
from tests.calibrate.plain import GUNSHOT, SPEED_MPS, START_S, Plain
from tests.site.stage import GROVE
from tests.site.test_any_order import CalibratedStage

BULLET_MPS, FLIGHT_M, ECHO_SHARE, NUM_CUTS = 800.0, 400.0, 0.25, 16


class Range(Plain):
    def rifle(self, time_s, muzzle):
        rng, way = self.rng, np.exp(2j * np.pi * self.rng.random())
        for array, here in self.places.items():
            if rng.random() < 0.97 / (1 + (abs(muzzle - here) / 650) ** 8):
                heard_s = self._hear(array, time_s, muzzle)
                if rng.random() < ECHO_SHARE:
                    self._report(
                        array, heard_s + rng.uniform(0.08, 0.7), rng.normal(0, [1, 1, 0.15]), GUNSHOT
                    )
            beside = (here - muzzle) / way
            shed_m = beside.real - abs(beside.imag) / np.sqrt((BULLET_MPS / SPEED_MPS) ** 2 - 1)
            if 0 < shed_m < FLIGHT_M and rng.random() < 0.95 / (1 + (beside.imag / 350) ** 6):
                self._hear(array, time_s + shed_m / BULLET_MPS, muzzle + shed_m * way)

    def heartbeats(self, times_s):
        for array in self.places:
            for time_s in times_s + self.rng.uniform(0, 5):
                self._report(array, time_s, np.ones(3), HEARTBEAT_KIND)

    def _hear(self, array, time_s, place):
        path = place - self.places[array]
        heard_s = time_s + abs(path) / SPEED_MPS + self.rng.normal(0, 0.003)
        doa = np.array([path.real, path.imag, 0.0]) / abs(path) + self.rng.normal(0, 0.04, 3)
        self._report(array, heard_s, doa, GUNSHOT)
        return heard_s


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
