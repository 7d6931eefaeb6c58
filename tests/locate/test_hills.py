"""Shots and saws are located on ground that the arrays' own heights give no hint of."""

from dataclasses import replace

import numpy as np
import pytest

from soundfix.locate.locator import Locator
from soundfix.locate.proposal import Sort
from soundfix.model.ground import LEAST_ROUGHNESS
from soundfix.model.location import SIGMAS_95
from tests.support.locate.forest import changed, drone, forest, hear, numbered, play, sigmas2, standing

_LEVEL = forest()
# A quiet valley whose arrays all stand on its floor, which ends about 810 m from the middle.
VALLEY = replace(
    _LEVEL,
    noise=replace(
        _LEVEL.noise, ground_slope=LEAST_ROUGHNESS, ground_roughness=LEAST_ROUGHNESS, clutter_hz=0.005
    ),
)
ALONG_M = np.linspace(-500, 500, 5)


def seen_from(site, height_m):
    """The site as it lies about a sound at this height, since `hear` makes its sounds at 0."""
    return changed(site, "placements", position_m=site.placements["position_m"] - [0, 0, height_m])


@pytest.mark.parametrize("count", [4, 7])
@pytest.mark.parametrize("height_m", [-120, 120, 200])
def test_every_shot_of_a_volley_from_the_side_of_a_valley_is_located(height_m, count):
    for x_m in ALONG_M:
        shots = [hear(seen_from(VALLEY, height_m), x_m, 1200, 1.2 * shot, count) for shot in range(3)]
        lines = standing(play(Locator(VALLEY), numbered(*shots)))
        assert len(lines) == len(shots), x_m
        assert all(sigmas2(line, x_m, 1200) < 1 for line in lines)
        assert all(SIGMAS_95 * np.sqrt(max(line.fix.covariance_m2)) < 150 for line in lines)


@pytest.mark.parametrize("half_range_m", [650, 1000])
@pytest.mark.parametrize("height_m", [-100, 100, 160])
def test_a_saw_on_the_side_of_a_valley_is_located(height_m, half_range_m):
    for seed, x_m in enumerate(ALONG_M):
        saw = drone(VALLEY, np.array([x_m, 1130, height_m]), 0, 60, half_range_m=half_range_m, seed=seed)
        lines = [each for each in standing(play(Locator(VALLEY), saw)) if each.sort]
        assert lines, x_m
        assert all(sigmas2(line, x_m, 1130) < SIGMAS_95**2 for line in lines)
        assert lines[-1].sort == Sort.LASTING


def test_a_helicopter_that_hovers_over_the_arrays_gets_lines_only_at_the_place_below_it():
    reports = drone(VALLEY, np.array([100, 100, 250]), 0, 60, half_range_m=1700)
    lines = [each for each in play(Locator(VALLEY), reports) if each.fix]
    assert lines
    assert all(sigmas2(line, 100, 100) < SIGMAS_95**2 and line.fix.z_m > 150 for line in lines)


def test_a_saw_on_top_of_a_cliff_is_located():
    lines = standing(play(Locator(VALLEY), drone(VALLEY, np.array([0, 1000, 250]), 0, 60)))
    assert lines
    assert all(sigmas2(line, 0, 1000) < SIGMAS_95**2 for line in lines)


@pytest.mark.parametrize(("height_m", "off_m"), [(150, 20), (250, 60), (400, 100), (-200, 60)])
def test_shots_and_saws_are_located_however_steeply_they_lie_from_an_array(height_m, off_m):
    rng = np.random.default_rng(1)
    for seed, (x_m, y_m, _) in enumerate(VALLEY.placements["position_m"][::10] + np.array([off_m, 0, 0])):
        for count in (4, 7, 12):
            shot = hear(seen_from(VALLEY, height_m), x_m, y_m, 0, count)
            doa = shot["doa"] + rng.normal(0, 0.04, (count, 3))
            shot["doa"] = doa / np.linalg.norm(doa, axis=1, keepdims=True)
            (line,) = standing(play(Locator(VALLEY), shot))
            assert sigmas2(line, x_m, y_m) < SIGMAS_95**2
        saw = drone(VALLEY, np.array([x_m, y_m, height_m]), 0, 60, half_range_m=800, seed=seed)
        lines = standing(play(Locator(VALLEY), saw))
        assert len(lines) >= 3
        assert all(sigmas2(line, x_m, y_m) < SIGMAS_95**2 for line in lines)
