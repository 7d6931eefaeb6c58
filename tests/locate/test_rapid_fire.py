"""Automatic fire on a new site, whose clocks are as vague as the rounds are far apart."""

import functools

import numpy as np
import pytest

from soundfix.locate.locator import Locator
from soundfix.model.location import SIGMAS_95, Ellipse
from tests.support.locate.coincidences import NEW
from tests.support.locate.forest import START_S, changed, hear, numbered, play, sigmas2, standing
from tests.support.open_bugs import open_bug
from tests.support.site.lost_sounds import beating
from tests.support.site.stage import GROVE, Stage, heartbeats

CLOCK_SIGMA_S, NUM_BURSTS, NUM_VOLLEYS = 0.05, 40, 20


def with_true_clocks(rng):
    offsets_s = GROVE.clocks["offset_s"] + rng.normal(0, CLOCK_SIGMA_S, len(GROVE.clocks))
    return changed(GROVE, "clocks", offset_s=offsets_s)


def burst(rng, spot_m, gap_s, num_rounds):
    true, chances = with_true_clocks(rng), 0.95 / (1 + np.exp(np.arange(20) / 2 - 7))
    rounds = (hear(true, *spot_m, 60 + k * gap_s + rng.normal(0, 0.001), 20) for k in range(num_rounds))
    return numbered(*(each[rng.random(20) < chances] for each in rounds))


@functools.cache
def played_bursts(gap_s, num_rounds):
    """Return each burst's spot, and its lines."""
    known, played = changed(NEW, "clocks", offset_sigma_s=CLOCK_SIGMA_S), []
    for rng in map(np.random.default_rng, range(NUM_BURSTS)):
        spot_m = rng.uniform(-500, 500, 2)
        played.append((spot_m, standing(play(Locator(known), burst(rng, spot_m, gap_s, num_rounds)))))
    return played


@pytest.mark.parametrize(("gap_s", "num_rounds"), [(0.1, 3), (0.1, 10), (0.07, 6), (0.15, 10), (0.1, 30)])
def test_a_burst_is_located_and_its_ellipses_hold_the_gun(gap_s, num_rounds):
    num_located, missed = 0, []
    for spot_m, lines in played_bursts(gap_s, num_rounds):
        num_located += bool(lines)
        missed += [sigmas2(line, *spot_m) > SIGMAS_95**2 for line in lines]
    assert num_located >= 0.95 * NUM_BURSTS and np.mean(missed) <= 0.05


@pytest.mark.parametrize(("gap_s", "num_rounds"), [(0.15, 10), (0.1, 30)])
def test_rounds_are_told_apart_by_their_time_from_the_first(gap_s, num_rounds):
    lines = [line for _, own in played_bursts(gap_s, num_rounds) for line in own]
    assert len(lines) == pytest.approx(NUM_BURSTS * num_rounds, rel=0.05)
    assert np.median([Ellipse.from_covariance(*line.fix.covariance_m2).semi_major_m for line in lines]) < 100


@pytest.mark.parametrize("gap_s", [0.16, 0.19, 0.22, 0.3])
@pytest.mark.parametrize("unsteadiness", [0.0, 0.12], ids=["machine", "hand"])
def test_arrays_that_miss_some_quick_shots_make_no_second_events(gap_s, unsteadiness):
    known, num_wrong, num_shots = changed(NEW, "clocks", offset_sigma_s=CLOCK_SIGMA_S), 0, 5
    chances = 0.95 / (1 + (np.arange(24) / 15) ** 3)
    for rng in map(np.random.default_rng, range(NUM_VOLLEYS)):
        spot_m, true = rng.uniform(-500, 500, 2), with_true_clocks(rng)
        times_s = 60 + np.cumsum(gap_s * (1 + unsteadiness * rng.uniform(-1, 1, num_shots)))
        reports = numbered(*(hear(true, *spot_m, time_s, 24)[rng.random(24) < chances] for time_s in times_s))
        reports["array_time_s"] += rng.normal(0, 0.004, len(reports))
        num_wrong += abs(len(standing(play(Locator(known), reports))) - num_shots)
    assert num_wrong <= 0.02 * NUM_VOLLEYS * num_shots


def test_each_round_of_a_burst_has_its_event():
    assert {len(lines) for _, lines in played_bursts(0.1, 10)} == {10}


@open_bug("journal/bugs/automatic-fire-drowns-itself.md")
def test_so_has_each_of_a_faster_burst():
    known, rng = changed(NEW, "clocks", offset_sigma_s=CLOCK_SIGMA_S), np.random.default_rng(14)
    assert len(standing(play(Locator(known), burst(rng, rng.uniform(-500, 500, 2), 0.07, 10)))) == 10


@pytest.mark.parametrize("seed", [0, 27])
def test_a_whole_site_adds_no_delayed_line_to_them(seed):
    known, rng = changed(NEW, "clocks", offset_sigma_s=CLOCK_SIGMA_S), np.random.default_rng(seed)
    stage = beating(burst(rng, rng.uniform(-500, 500, 2), 0.1, 10), calibration=known)
    stage.until(100, step_s=0.5)
    assert (len(stage.standing()), stage.standing("delayed")) == (10, [])


def test_another_gun_s_shot_just_after_a_long_burst_gets_a_line():
    rounds = [hear(GROVE, 0.0, 0.0, 60 + 0.1 * each, 14) for each in range(30)]
    shot = hear(GROVE, -400.0, 400.0, 64.5, 9)
    stage = Stage(heartbeats([0.0, 30.0, 60.0, 90.0]), *rounds, shot, calibration=NEW)
    stage.until(150)
    assert any(line.time > START_S + 63.3 for line in stage.standing() + stage.standing("delayed"))
