from dataclasses import replace

import numpy as np
import pytest

from bench.geometry_problem import align
from soundfix.calibrate.solve.stages import refine
from soundfix.calibrate.solve.uncertainty import assess
from soundfix.model.location import SIGMAS_95
from tests.support.calibrate.solve import scene


def on_a_ridge(xy_m):
    return np.column_stack([xy_m, -0.45 * np.hypot(xy_m[:, 0] - 950, 200)])


@pytest.fixture
def ridge(monkeypatch):
    monkeypatch.setattr(scene, "_on_ground", on_a_ridge)
    return scene.clean_scene(scene.square(8))


def from_the_crest(problem):
    """Raise each direction until it grazes the ground."""
    heard = problem.observations.copy()
    poses = problem.poses[problem.clocks["pose"][heard["clock"]]]
    from_m, doa = poses["position_m"], np.matvec(poses["frame_from_array"], heard["doa"])
    span_m = problem.sounds["position_m"][heard["sound"]] - from_m
    blocked_m = [
        (on_a_ridge((from_m + along * span_m)[:, :2])[:, 2] - 3 - from_m[:, 2]) / along - span_m[:, 2]
        for along in np.linspace(0.1, 0.9, 9)
    ]
    doa[:, 2] += np.max(blocked_m, axis=0).clip(0) / np.linalg.norm(span_m, axis=1)
    heard["doa"] = np.vecmat(doa / np.linalg.norm(doa, axis=1, keepdims=True), poses["frame_from_array"])
    return replace(problem, observations=heard)


def errors_m(truth, fitted):
    true_m, ours_m = truth.poses["position_m"], fitted.poses["position_m"]
    return np.linalg.norm((ours_m - align(true_m, ours_m).apply(true_m))[:, :2], axis=1)


def test_sound_from_the_crest_unfolds_a_ridge_by_no_more_than_is_stated(ridge):
    fitted = refine(refine(scene.noisy(from_the_crest(ridge))).fitted).fitted
    error_m, sigma_m = errors_m(ridge, fitted), np.linalg.norm(assess(fitted).crest_shift_m, axis=1)
    far = error_m > 10
    assert far.sum() > 10
    assert (error_m < SIGMAS_95 * sigma_m)[far].all()


def test_the_share_is_learned_and_folds_the_ridge_back(ridge):
    fitted = unfolded = refine(scene.noisy(from_the_crest(ridge))).fitted
    for _ in range(3):
        fitted = refine(replace(fitted, crest_share=assess(fitted).crest_share)).fitted
    assert fitted.crest_share > 0.7
    assert errors_m(ridge, fitted).max() < 0.6 * errors_m(ridge, unfolded).max()


def test_straight_directions_are_left_as_they_are(ridge):
    assert assess(refine(scene.noisy(ridge)).fitted).crest_share < 0.2


def test_gentle_ground_has_no_crests():
    found = assess(refine(scene.noisy(scene.clean_scene(scene.square(6)))).fitted)
    assert found.crest_share == 0
    assert not found.crest_shift_m.any()
