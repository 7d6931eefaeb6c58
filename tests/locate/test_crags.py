"""A crag that echoes a busy forest is no running saw, and a saw in a busy forest is no crag."""

import numpy as np
import pytest

from soundfix.locate.batch import associate
from soundfix.locate.locator import Locator
from tests.support.locate.forest import (
    SPEED_MPS,
    START_S,
    changed,
    drone,
    error_m,
    forest,
    hear,
    numbered,
    play,
    standing,
)

SITE = forest()
CRAG_M = np.array([100.0, -70.0])
SPAN_S = 90


def busy_forest(seed, echo_share):
    """A shot a second, each of which some of the arrays about the crag also hear from there."""
    rng, parts = np.random.default_rng(seed), []
    for time_s in rng.uniform(0, SPAN_S, SPAN_S):
        spot_m = rng.uniform(-800, 800, 2)
        echoes = hear(SITE, *CRAG_M, time_s + np.linalg.norm(spot_m - CRAG_M) / SPEED_MPS, count=9)
        echoes["array_time_s"] += rng.normal(0, 0.005, len(echoes))
        doa = echoes["doa"] + rng.normal(0, 0.04, (len(echoes), 3))
        echoes["doa"] = doa / np.linalg.norm(doa, axis=1, keepdims=True)
        parts += [hear(SITE, *spot_m, time_s), echoes[rng.random(len(echoes)) < echo_share]]
    return numbered(*parts)


@pytest.mark.parametrize("seed", range(4))
def test_the_echoes_of_many_shots_from_one_crag_are_not_published_as_a_run(seed):
    reports = busy_forest(seed, 0.2)
    assert [line for line in play(Locator(SITE), reports) if line.sort] == []
    assert associate(reports, SITE).runs == []


@pytest.mark.parametrize("seed", range(4))
def test_a_saw_among_many_shots_keeps_its_lines(seed):
    saw = drone(SITE, np.append(CRAG_M, 0), 10, SPAN_S, seed=seed)
    lines = [line for line in standing(play(Locator(SITE), numbered(busy_forest(seed, 0), saw))) if line.sort]
    assert len(lines) >= (SPAN_S - 10) / 8
    assert lines[0].decided_s < START_S + 15
    assert max(error_m(line, *CRAG_M) for line in lines) < 50


@pytest.mark.parametrize("count", [6, 7])
def test_a_shot_that_is_fired_as_another_s_sound_passes_is_not_taken_for_an_aircraft(count):
    """It could be an echo, which lowers its odds, but says nothing for an aircraft."""
    calm, first_m, edge_m = changed(SITE, "placements", clutter_hz=0.004), (-240, -513), (760, -779)
    time_s = np.hypot(*np.subtract(first_m, edge_m)) / SPEED_MPS
    reports = numbered(hear(calm, *first_m, 0, 18), hear(calm, *edge_m, time_s, count))
    assert associate(reports, calm).sounds["support"].tolist() == [18, count]
