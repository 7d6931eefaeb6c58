from dataclasses import replace

import numpy as np
import pytest

from bench.geometry_problem import align
from soundfix.calibrate.solve.problem import TIMEBASE, blank
from soundfix.calibrate.solve.shifts import in_shifts, out_of_shifts
from soundfix.calibrate.solve.stages import refine
from tests.support.calibrate.solve.scene import START_S, clean_scene, noisy, square


def in_site_time(duration_s):
    """A site with one right clock an array, whose sounds pass from west to east as a ranger's horn does."""
    problem = noisy(clean_scene(square(6)))
    heard, sounds = problem.observations.copy(), problem.sounds.copy()
    clock = problem.clocks[heard["clock"]]
    heard["array_time_s"] -= clock["offset_s"]
    heard["array_time_s"] -= clock["drift"] * (heard["array_time_s"] - clock["reference_array_time_s"])
    time_s = START_S + duration_s * sounds["position_m"][:, 0].argsort().argsort() / len(sounds)
    heard["array_time_s"] += (time_s - sounds["time_s"])[heard["sound"]]
    heard["clock"], sounds["time_s"] = clock["pose"], time_s
    clocks = blank(TIMEBASE, len(problem.poses))
    clocks["pose"], clocks["drift_sigma"] = np.arange(len(clocks)), 0.0
    clocks["reference_array_time_s"] = START_S
    return replace(problem, clocks=clocks, sounds=sounds, observations=heard)


def error_m(fitted, truth):
    ours_m, true_m = fitted.poses["position_m"], truth.poses["position_m"]
    return np.median(np.hypot(*(ours_m - align(true_m, ours_m).apply(true_m))[:, :2].T))


def test_clocks_that_stray_over_a_day_do_not_bend_the_map():
    problem = in_site_time(86_400)
    heard = problem.observations
    stray_s = np.random.default_rng(0).normal(0, 0.04, len(problem.clocks))
    heard["array_time_s"] += stray_s[heard["clock"]] * (heard["array_time_s"] - START_S) / 86_400
    fitted = out_of_shifts(problem, refine(in_shifts(problem)).fitted)
    assert error_m(fitted, problem) < error_m(refine(problem).fitted, problem) / 2


def test_an_offset_that_all_shifts_share_comes_back_to_its_clock():
    problem = in_site_time(86_400)
    problem.observations["array_time_s"] += 0.02 * (problem.observations["clock"] == 14)
    offset_s = out_of_shifts(problem, refine(in_shifts(problem)).fitted).clocks["offset_s"]
    assert offset_s[14] - offset_s[[8, 13, 15, 20]].mean() == pytest.approx(0.02, abs=0.003)


def test_an_hour_of_sounds_or_a_drifting_clock_is_left_whole():
    brief, drifting = in_site_time(3600), in_site_time(86_400)
    drifting.clocks["drift_sigma"][0] = np.inf
    assert in_shifts(brief) is brief
    assert in_shifts(drifting) is drifting
