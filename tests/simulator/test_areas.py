"""The scorer finds the ground that a site's average hides, and both generators make crowds for it."""

from dataclasses import replace

import numpy as np
import pytest
from scipy.spatial import KDTree

from bench.second_world.scenarios import SCENARIOS as SECOND_SCENARIOS
from bench.second_world.world import generate
from soundfix.simulator.scenario import SCENARIOS
from soundfix.simulator.scoring.areas import LEAST_SOUNDS, split_into_areas
from soundfix.simulator.scoring.targets import failures
from soundfix.simulator.stage import draw_stage
from soundfix.simulator.truth import make_world
from tests.support.simulator.perfect import perfect_result

PEAK_HZ_PER_M2 = 0.5e-6


@pytest.mark.parametrize("count", [1000, 1999, 2000, 7777])
def test_areas_are_compact_and_each_has_enough_sounds(count):
    places_m = np.random.default_rng(0).uniform(0, [4000, 1000], (count, 2))
    area = split_into_areas(places_m)
    assert LEAST_SOUNDS <= np.bincount(area).min() <= np.bincount(area).max() <= 2 * LEAST_SOUNDS
    assert sum(np.ptp(places_m[area == each], axis=0).prod() for each in np.unique(area)) <= 4000 * 1000


def test_a_small_area_where_ellipses_miss_breaks_a_must_that_the_average_keeps(tmp_path):
    world = make_world("crowds", 1, num_arrays=100, duration_s=600)
    result = perfect_result(world, tied=True)
    assert result.score(world, tmp_path)["worst_area.misses"] == 0
    sounds = KDTree(world.events["position_m"][:, :2])
    busiest_m = sounds.data[sounds.query(sounds.data, [300])[0].argmin()]
    near = {f"e{event}" for event in sounds.query(busiest_m, 600)[1][::6]}
    for line in result.locations:
        line["lat"] += 0.001 * (line["event"] in near)
    figures = result.score(world, tmp_path)
    assert figures["misses.all"] < 0.03 < 0.05 < figures["worst_area.misses"]
    assert figures["worst_area.recall"] == 1 and figures["worst_area.semi_major_m"] == 5
    assert figures["worst_area.density"] > 3
    assert "worst_area.misses" in failures(figures, "crowds", tied=True)


def first_places_m(seed):
    return draw_stage(SCENARIOS["crowds"], seed).sounds["position_m"][:, :2], SCENARIOS["crowds"].duration_s


def second_places_m(seed):
    world = generate(replace(SECOND_SCENARIOS["crowds"], duration_s=200), seed)
    return world.events.xyz_m[:, :2], 200


@pytest.mark.parametrize("places_m", [first_places_m, second_places_m])
def test_a_crowd_is_many_times_as_dense_as_the_peak_and_the_rest_of_its_site(places_m):
    densest = []
    for seed in range(4):
        xy_m, duration_s = places_m(seed)
        counts = KDTree(xy_m).query_ball_point(xy_m, 200, return_length=True)
        density = counts / (np.pi * 200**2 * duration_s * PEAK_HZ_PER_M2)
        assert density.min() < 1
        densest.append(np.quantile(density, 0.95))
    assert min(densest) > 4 and max(densest) > 11
