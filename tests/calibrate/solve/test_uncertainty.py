from dataclasses import replace

import numpy as np
import pytest
from scipy import linalg

from bench.alternatives.stitchers import written_out
from bench.geometry_honesty import whole_covariance_m2
from bench.geometry_problem import align
from soundfix.calibrate.solve import region
from soundfix.calibrate.solve.stages import refine
from soundfix.calibrate.solve.system import System
from soundfix.calibrate.solve.uncertainty import assess, bending_m2, settle, summarise
from soundfix.model.location import SIGMAS_95
from tests.support.calibrate.solve.scene import clean_scene, noisy, square
from tests.support.calibrate.solve.uncertainty import bending_m, dumbbell


@pytest.mark.parametrize("layout", [square(7), dumbbell()], ids=["square", "dumbbell"])
def test_samples_agree_with_the_dense_inverse(layout, monkeypatch):
    monkeypatch.setattr(region, "_REPEATING_SHARE", 0.0)
    fitted = refine(noisy(clean_scene(layout))).fitted
    settle(system := System(fitted))
    root = np.linalg.inv(linalg.cholesky(written_out(system).toarray()))
    exact, sampled = summarise(system, root * np.sqrt(len(root))), assess(fitted)
    assert np.median(sampled.position_sigma_m / exact.position_sigma_m) == pytest.approx(1, abs=0.1)
    assert np.median(bending_m(sampled) / bending_m(exact)) == pytest.approx(1, abs=0.3)


def test_only_a_way_of_bending_that_outweighs_the_rest_is_widened():
    rng = np.random.default_rng(0)
    even_m, hinge_m = rng.normal(size=(50, 2, 24)), 20 * rng.normal(size=(50, 2, 1)) * rng.normal(size=24)
    even, hinged = (
        bending_m2(shifts_m, np.ones(50)).sum(axis=0).trace() / np.mean(shifts_m**2, axis=2).sum()
        for shifts_m in (even_m, even_m + hinge_m)
    )
    assert even == pytest.approx(2)
    assert hinged == pytest.approx(4.8, rel=0.02)


def test_the_kink_at_a_hinge_is_not_taken_for_its_arrays_own_error():
    neck = slice(25, 30)
    assert assess(refine(noisy(clean_scene(dumbbell()))).fitted).position_sigma_m[neck].max() < 1.5


def test_arrays_lie_within_their_ellipses_on_every_site():
    for seed in range(6):
        truth = clean_scene(square(7), seed)
        fitted = refine(noisy(truth, seed)).fitted
        found, ours_m, true_m = assess(fitted, seed), fitted.poses["position_m"], truth.poses["position_m"]
        error_m = (ours_m - align(true_m, ours_m).apply(true_m))[:, :2, None]
        covariance_m2 = whole_covariance_m2(found, ours_m)
        assert np.mean(error_m.mT @ np.linalg.solve(covariance_m2, error_m) > SIGMAS_95**2) <= 0.05, seed
        assert np.median(np.sqrt(np.linalg.eigvalsh(covariance_m2)[:, 1])) < 1.5, seed


def test_an_array_that_sounds_do_not_pin_is_named_by_its_sigma_and_spoils_no_other():
    problem = noisy(clean_scene(square(7)))
    heard = problem.observations
    own = np.flatnonzero(heard["clock"] // 2 == 24)
    found = assess(refine(replace(problem, observations=np.delete(heard, own[1:]))).fitted)
    assert found.position_sigma_m[24] > 100
    assert np.delete(found.position_sigma_m, 24).max() < 3
    assert bending_m(found).max() < 5


def test_repeating_the_same_paths_is_worth_less_than_new_ones():
    once = noisy(clean_scene(square(6)))
    heard = np.tile(once.observations, 9)
    heard["sound"] += np.repeat(np.arange(9), len(once.observations)) * len(once.sounds)
    again = replace(once, sounds=np.tile(once.sounds, 9), observations=heard)
    before, after = (np.median(assess(refine(p).fitted).position_sigma_m) for p in (once, again))
    assert 0.6 < after / before < 1


def test_paths_that_are_only_ever_long_widen_the_scale_by_what_they_hide():
    truth = clean_scene(square(7))
    problem, heard = noisy(truth), truth.observations
    path_m = truth.sounds["position_m"][heard["sound"]] - truth.poses["position_m"][heard["clock"] // 2]
    straight = assess(refine(problem).fitted)
    assert np.hypot(straight.scale_sigma, straight.hidden_scale_sigma) < 1e-3
    detour = np.random.default_rng(0).exponential(0.005, len(heard))
    problem.observations["array_time_s"] += detour * np.linalg.norm(path_m, axis=1) / 340
    fitted = refine(problem).fitted
    error = align(truth.poses["position_m"], fitted.poses["position_m"], scaled=True).scale - 1
    assert 3e-3 < error < 2 * assess(fitted).hidden_scale_sigma
