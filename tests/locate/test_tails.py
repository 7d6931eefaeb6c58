"""On a new quiet site, retriggers make no second event, and a real second shot keeps its own."""

import numpy as np
import pytest

from soundfix.locate.batch import associate
from soundfix.locate.locator import Locator
from tests.support.locate.coincidences import NEW, QUIET
from tests.support.locate.forest import hear, numbered, play, standing
from tests.support.open_bugs import open_case
from tests.support.site.stage import GROVE

SPOTS_M = np.random.default_rng(0).uniform(-600, 600, (20, 2))


def counts(calibration, gap_s, scatter_s, aside_m=0.0, count=16):
    """For each spot, the events of a shot and of more reports after it: on the feed, and in a batch."""
    found = []
    for seed, (x_m, y_m) in enumerate(SPOTS_M):
        again = hear(GROVE, x_m + aside_m, y_m, gap_s, count)
        again["array_time_s"] += np.random.default_rng(seed).normal(0, scatter_s, count)
        reports = numbered(hear(GROVE, x_m, y_m, 0.0, 18), again)
        live, batch = play(Locator(calibration), reports), associate(reports, calibration, np.ones(49, bool))
        found.append((len(standing(live)), len(batch.sounds)))
    return np.array(found)


@pytest.mark.parametrize("gap_s", [0.3, 0.5, 0.8])
def test_retriggers_whose_gaps_are_only_roughly_alike_double_not_even_the_first_shot(gap_s):
    live, batch = counts(NEW, gap_s, 0.15 * gap_s, count=11).T
    assert (live > 1).sum() <= 1
    assert (batch != 1).sum() <= 1


@pytest.mark.parametrize("calibration", [NEW, QUIET], ids=["new", "learned"])
@pytest.mark.parametrize(
    ("gap_s", "scatter_s", "aside_m"),
    [(0.4, 0.004, 0), (0.4, 0.012, 0), (0.5, 0.028, 0), (0.9, 0.02, 0), (0.8, 0.005, 80)],
)
def test_a_second_shot_stands_though_onsets_are_blunt_or_the_gun_is_another(
    calibration, gap_s, scatter_s, aside_m
):
    assert (counts(calibration, gap_s, scatter_s, aside_m) >= 2).all()


@pytest.mark.parametrize(
    "calibration",
    [QUIET, open_case(NEW, reason="On vague clocks, the gaps of two guns pass for a mixed volley")],
)
@pytest.mark.parametrize(("gap_s", "aside_m", "count"), [(0.7, 30, 8), (0.8, 200, 16)], ids=["faint", "far"])
def test_a_second_gun_is_located(calibration, gap_s, aside_m, count):
    assert (counts(calibration, gap_s, 0.005, aside_m, count) >= 2).all()


@pytest.mark.parametrize("fainter_db", [np.nan, 0.0, 5.0])
def test_a_second_gun_stands_among_echoes(fainter_db):
    for seed, (x_m, y_m) in enumerate(SPOTS_M):
        rng = np.random.default_rng(seed)
        shots = np.concatenate([hear(GROVE, x_m, y_m, 0.0, 16), hear(GROVE, x_m + 30, y_m, 0.5, 16)])
        shots["level_db"] = 80 - np.repeat([0, 1], 16) * fainter_db
        echoes = shots[rng.random(32) < 0.7]
        echoes["doa"], later_s = rng.permutation(echoes["doa"]), rng.uniform(0.1, 0.3, len(echoes))
        for column in ("array_time_s", "received_s"):
            echoes[column] += later_s
        sounds = associate(numbered(shots, echoes), QUIET, np.ones(49, bool)).sounds
        assert (sounds["support"] >= 8).sum() == 2


def test_a_second_gun_stands_though_it_is_a_little_fainter_and_few_arrays_hear_it():
    for rng in map(np.random.default_rng, range(60)):
        spot_m, aside_m = rng.uniform(-600, 600, 2), rng.uniform(-30, 30, 2)
        first, second = hear(GROVE, *spot_m, 0.0, 14), hear(GROVE, *(spot_m + aside_m), 0.35, 5)
        first["level_db"], second["level_db"] = 80, 75
        second["array_time_s"] += rng.normal(0, 0.005, len(second))
        assert len(standing(play(Locator(QUIET), numbered(first, second)))) == 2
