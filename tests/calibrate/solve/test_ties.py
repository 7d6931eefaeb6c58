from dataclasses import replace

import numpy as np
import pytest

from bench.geometry_problem import errors
from soundfix.calibrate.solve.stages import calibrate, refine
from soundfix.calibrate.solve.ties import tie_rows
from soundfix.calibrate.solve.uncertainty import assess
from tests.support.calibrate.solve.scene import clean_scene, noisy
from tests.support.calibrate.solve.uncertainty import bending_m, dumbbell

TIED = [0, 4, 12, 22, 32, 42, 50, 54]


def tied(problem, truth, sigma_m=0.5):
    """The ties have axes and metres of their own."""
    poses, tie_m = problem.poses.copy(), truth.poses["position_m"][TIED, :2] @ [1, 1j] * 1.01j + 5000
    poses["tie_m"][TIED], poses["tie_sigma_m"][TIED] = np.column_stack([tie_m.real, tie_m.imag]), sigma_m
    return replace(problem, poses=poses)


def worst_error_m(fitted, truth):
    return np.hypot(*errors(fitted, truth).shape_m[:, :2].T).max()


def test_ties_that_are_only_shifted_turned_and_scaled_pull_on_nothing():
    truth = clean_scene(dumbbell())
    rows, error = tie_rows(tied(truth, truth))
    assert np.linalg.matrix_rank(rows.toarray()) == 2 * len(TIED) - 4
    assert error == pytest.approx(0, abs=1e-6)


def test_ties_in_both_parts_straighten_a_hinge_even_if_one_is_wrong():
    truth = clean_scene(dumbbell())
    loose = refine(noisy(truth)).fitted
    problem = tied(loose, truth)
    problem.poses["tie_m"][TIED[-1]] += 100
    held = refine(problem).fitted
    assert worst_error_m(held, truth) < worst_error_m(loose, truth) / 2
    assert np.median(bending_m(assess(held))) < np.median(bending_m(assess(loose))) / 2


def test_phone_fixes_for_every_array_leave_the_first_two_steps_their_size_and_shape():
    truth = clean_scene(dumbbell())
    problem, places_m = noisy(truth), truth.poses["position_m"][:, :2]
    problem.poses["tie_m"] = places_m + np.random.default_rng(1).normal(0, 4, places_m.shape)
    problem.poses["tie_sigma_m"] = 4.0
    steps = calibrate(problem)
    for fitted in (steps.directions.fitted, steps.timing.fitted):
        assert fitted.poses["position_m"][:, :2].std(axis=0) == pytest.approx(places_m.std(axis=0), rel=0.03)
        assert worst_error_m(fitted, truth) < 50
