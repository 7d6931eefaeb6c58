"""Promises that are hard to keep, even on the true map. Those that fail are in journal/bugs/."""

import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from bench import odds
from bench.locator import figures, judge, learned_calibration, stream
from soundfix.locate.locator import Locator
from soundfix.locate.options import LocatorOptions
from soundfix.model.location import SIGMAS_95
from soundfix.simulator.world import NO_EVENT
from soundfix.site.feed.doubts import is_weak
from tests.support.locate.forest import START_S, drone, error_m, forest, numbered, play, sigmas2, standing
from tests.support.locate.shortfalls import second_world

SITE = forest(side=9)


def falls_short(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@falls_short("three or four faint reports in rain agree no better than drops do")
def test_nine_sounds_in_ten_are_found_in_rain_among_other_troubles(tmp_path):
    world = second_world(tmp_path, "mixed", 1002, arrays=80, duration_s=720)
    judged = judge(world, stream(world, odds.calm_calibration(world), LocatorOptions())[0])
    lines = ~odds.phases(world, np.array([each.time_s for each in judged.proposals]))["calm"]
    events = ~odds.phases(world, world.events["time_s"])["calm"]
    assert odds.figures(world, judged, lines, events)["recall3"] >= 90


def test_99_sounds_in_100_are_found_on_a_site_of_islands(tmp_path):
    world = second_world(tmp_path, "islands", 8001, arrays=60, duration_s=400)
    judged = judge(world, stream(world, learned_calibration(world), LocatorOptions())[0])
    assert figures(world, judged)["recall3"] >= 99


def test_at_most_one_event_in_200_is_a_ghost_with_no_doubt_on_a_site_of_islands(tmp_path):
    world = second_world(tmp_path, "islands", 31002)
    judged = judge(world, stream(world, learned_calibration(world), LocatorOptions())[0])
    is_doubted = np.array([is_weak(each) for each in judged.proposals])
    sure_ghosts = np.unique(judged.track[(judged.event == NO_EVENT) & ~is_doubted])
    assert len(sure_ghosts) <= 0.005 * judged.first.sum() and figures(world, judged)["ghost"] <= 0.7
    assert is_doubted[judged.final].mean() <= 0.02


@falls_short("the directions to two saws this close are taken for those to one")
def test_two_saws_60_m_apart_are_each_located():
    for seed in range(6):
        first = drone(SITE, np.zeros(3), 0, 60, seed=seed)
        second = drone(SITE, np.array([60.0, 0, 0]), 10, 60, seed=seed + 9)
        lines = standing(play(Locator(SITE), numbered(first, second)))
        for x_m in (0, 60):
            assert any(error_m(line, x_m, 0) < 15 for line in lines if line.time_s > START_S + 20)


@pytest.mark.parametrize("apart_m", [60, 80])
def test_the_lines_of_two_close_saws_hold_at_least_one_of_them(apart_m):
    missed = []
    for seed in range(80):
        rng = np.random.default_rng(seed)
        one_m, turn_rad = np.append(rng.uniform(-500, 500, 2), 0), rng.uniform(0, 2 * np.pi)
        other_m = one_m + apart_m * np.array([np.cos(turn_rad), np.sin(turn_rad), 0])
        saws = drone(SITE, one_m, 0, 70, seed=seed), drone(SITE, other_m, 10, 70, seed=seed + 99)
        missed += [
            min(sigmas2(line, *one_m[:2]), sigmas2(line, *other_m[:2])) > SIGMAS_95**2
            for line in standing(play(Locator(SITE), numbered(*saws)))
            if line.time_s > START_S + 20
        ]
    assert len(missed) > 100 and np.mean(missed) <= 0.02


def test_a_lone_saw_keeps_its_lines_though_its_bearings_are_noisy():
    counts = []
    for seed in range(8):
        reports, rng = (
            drone(SITE, np.array([100.0, 60.0, 0.0]), 0, 70, seed=seed),
            np.random.default_rng(seed),
        )
        turns = Rotation.from_euler("z", rng.normal(0, 6, (len(reports), 1)), degrees=True)
        reports["doa"] = turns.apply(reports["doa"])
        counts.append(len(standing(play(Locator(SITE), numbered(reports[reports["array"] % 2 == 0])))))
    assert np.median(counts) >= 8


@falls_short("each array reports a steady sound only every few seconds, and three rays can meet by chance")
def test_a_running_saw_is_located_within_two_seconds_of_its_start():
    for seed in range(10):
        reports = drone(SITE, np.array([130.0, 130, 0]), 0, 30, seed=seed)
        assert play(Locator(SITE), reports)[0].decided_s <= START_S + 2
