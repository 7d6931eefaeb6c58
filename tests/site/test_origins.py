"""A burst speaks against the map only if no place explains it."""

import numpy as np
import pytest

from soundfix.site.bursts.origins import Origin, origin_of
from soundfix.site.epochs.epoch import Epoch
from tests.support.locate.coincidences import NEW
from tests.support.locate.forest import drone, hear
from tests.support.site.lost_sounds import beating, regions, shot, wrong_map
from tests.support.site.stage import GROVE

BURSTS = {
    "inside": ([(100, 50, 60.0, 16)], Origin.NEAR),
    "at the rim": ([(1100, 50, 60.0, 12)], Origin.NEAR),
    "a volley": ([(100, 50, 60.0, 9), (100, 50, 61.2, 16)], Origin.NEAR),
    "two guns": ([(-500, -500, 60.0, 12), (500, 500, 61.0, 12)], Origin.NEAR),
    "far off": ([(4000, 900, 60.0, 25)], Origin.FAR),
}


def origin(reports, calibration, has_onset=True):
    return origin_of(reports, np.unique(reports["array"]), Epoch(1, calibration), has_onset=has_onset)


@pytest.mark.parametrize("name", BURSTS)
def test_a_right_map_explains_a_burst_and_a_wrong_one_does_not(name):
    sounds, expected = BURSTS[name]
    reports = np.concatenate([hear(GROVE, *each) for each in sounds])
    assert [origin(reports, each) for each in (GROVE, NEW, wrong_map())] == [
        expected,
        expected,
        Origin.NOWHERE,
    ]


def test_a_step_of_half_the_clocks_does_not_pass_for_a_second_gun():
    reports = shot(60.0, 20)
    reports["array_time_s"][::2] += 1.0
    assert origin(reports, GROVE) == Origin.NOWHERE


def test_a_saw_is_judged_by_its_bearings():
    reports = drone(GROVE, [100.0, 50.0, 0.0], 10, 16)
    found = [origin(reports, each, has_onset=False) for each in (GROVE, NEW, wrong_map())]
    assert found == [Origin.NEAR, Origin.NEAR, Origin.NOWHERE]


def test_a_right_map_that_locates_nothing_is_degraded_by_the_third_shot(monkeypatch):
    monkeypatch.setattr("soundfix.locate.locator.drive", lambda *_: [])
    stage = beating(shot(60.0), shot(200.0), shot(300.0), calibration=GROVE)
    stage.until(290)
    assert (len(stage.standing("delayed")), regions(stage)) == (2, {("healthy", None)})
    stage.until(320)
    assert regions(stage) == {("degraded", "unlocated")}
