from dataclasses import replace

import numpy as np
import pytest

from bench.alternatives.stitchers import Joint, region_jacobians, written_out
from bench.geometry_problem import spoiled
from soundfix.calibrate.solve.descent import advanced
from soundfix.calibrate.solve.elimination import check_indexes
from soundfix.calibrate.solve.priors import priors
from soundfix.calibrate.solve.stages import joint_weighting, refine, refine_system
from soundfix.calibrate.solve.system import System, count_unknowns, split
from soundfix.calibrate.solve.uncertainty import NUM_SAMPLES, settle
from soundfix.calibrate.workers import InProcess
from soundfix.cluster.roles.pool import ProcessPool
from tests.support.calibrate.solve.scene import START_S, clean_scene, noisy, square


@pytest.fixture(scope="module")
def problem():
    return noisy(clean_scene(square(7), sounds_per_array=5))


def in_one_region(problem):
    poses = problem.poses.copy()
    poses["region"] = 0
    return replace(problem, poses=poses)


@pytest.mark.parametrize(
    "unknown", ["shift", "turn", "offset", "drift", "speed", "wind", "lateness", "sound", "time"]
)
def test_each_jacobian_matches_finite_differences(unknown):
    problem = in_one_region(spoiled(noisy(clean_scene(square(3))), bend_m=0))
    for table, name in (
        (problem.sounds, "time_s"),
        (problem.observations, "array_time_s"),
        (problem.clocks, "reference_array_time_s"),
    ):
        table[name] -= START_S
    system, weighting = System(problem, workers := InProcess()), joint_weighting(problem)
    prior, _ = priors(problem, problem)
    (region,) = workers.call(lambda hosted: hosted, [()])
    rows, sounds, first = region._rows, region._sounds, region._sounds.copy()
    system.linearise(problem, weighting, prior)
    by_shared, by_sound = region_jacobians(region)
    weights = rows.error / rows.residual

    step, sound_step = np.zeros(count_unknowns(problem)), np.zeros((len(sounds), 4))
    poses, clocks, air, lateness = split(problem, step)
    part, size = {
        "shift": (poses[:, :3], 1e-3),
        "turn": (poses[:, 3:], 1e-5),
        "offset": (clocks[:, 0], 1e-5),
        "drift": (clocks[:, 1], 1e-7),
        "speed": (air[:, 0], 1e-2),
        "wind": (air[:, 1:], 1e-2),
        "lateness": (lateness, 1e-5),
        "sound": (sound_step[:, :3], 1e-3),
        "time": (sound_step[:, 3], 1e-5),
    }[unknown]
    part[:] = size * np.random.default_rng(0).normal(size=part.shape)
    ground_weight = rows.ground_weight.copy()

    def errors_at(sign):
        sounds["position_m"] = first["position_m"] + sign * sound_step[:, :3]
        sounds["time_s"] = first["time_s"] + sign * sound_step[:, 3]
        system.linearise(advanced(problem, sign * step), weighting, prior)
        return np.append(weights * rows.residual, ground_weight * rows.ground_error / rows.ground_weight)

    predicted = by_shared @ step[system._shares[0].columns] + by_sound @ sound_step.ravel()
    # The speed's share in the wind's turning of a direction is left out: it is a thousandth of the rest.
    tolerance = 5e-3 if unknown == "speed" else 1e-5
    assert np.abs((errors_at(1) - errors_at(-1)) / 2 - predicted).max() < tolerance * np.abs(predicted).max()


def test_the_regions_sum_to_the_matrix_written_out_in_one_piece(problem):
    regional, whole = System(problem), System(in_one_region(problem))
    assert len(regional._shares) == 3
    settle(regional), settle(whole)
    matrix = written_out(whole)
    scale = matrix.diagonal() ** -0.5
    step = scale * np.random.default_rng(0).normal(size=len(scale))
    assert scale * regional.multiply(step) == pytest.approx(scale * (matrix @ step), abs=1e-9)


def test_the_preconditioner_is_made_of_true_pieces_of_the_matrix(problem):
    settle(system := System(problem))
    matrix, rng = written_out(system), np.random.default_rng(0)
    basis = system.stitch._basis
    within = basis @ (system.stitch.sigmas_alone() * rng.normal(size=basis.shape[1]))
    miss = system.stitch.solve(matrix @ within) - within
    assert miss @ matrix @ miss < 1e-8 * (within @ matrix @ within)

    poses, clocks, _, _ = split(problem, np.arange(matrix.shape[0]))
    own = np.append(poses[20], clocks[40:42])
    inverse = np.linalg.inv(matrix[own][:, own].toarray())
    assert system.blocks.pose_covariance[20] == pytest.approx(inverse[:6, :6], rel=1e-5)
    assert system.blocks.clock_covariance()[41] == pytest.approx(inverse[8:, 8:], rel=1e-5)


def test_stitched_regions_agree_with_one_direct_solve(problem):
    start = spoiled(problem, bend_m=50)
    stitched, joint = refine(start).fitted, refine_system(Joint(in_one_region(start))).fitted
    assert np.abs(stitched.poses["position_m"] - joint.poses["position_m"])[:, :2].max() < 0.1


def test_worker_processes_give_the_same_bits(problem):
    start, pool = spoiled(problem, bend_m=50), ProcessPool(2)
    here = refine(start)
    try:
        there = refine(start, pool)
    finally:
        pool.close()
    for table, name in (("poses", "position_m"), ("clocks", "offset_s"), ("sounds", "time_s")):
        assert np.array_equal(getattr(here.fitted, table)[name], getattr(there.fitted, table)[name])


def test_leverages_add_up_to_each_sounds_unknowns(problem):
    solution = refine(replace(problem, outdoors=False))
    total = np.bincount(problem.observations["sound"], solution.residuals["leverage"].sum(axis=1))
    assert total == pytest.approx(4, abs=0.01)


def test_lanes_are_solved_as_each_would_be_alone(problem):
    system, rng = System(problem), np.random.default_rng(0)
    settle(system)
    gradients = np.column_stack([system.draw_gradient(rng) for _ in range(NUM_SAMPLES)])
    gradients[:, 1] = 0
    together, alone = system.solve(gradients, 1e-7, 0.0), system.solve(gradients[:, 0], 1e-7, 0.0)
    apart = together[:, 0] - alone
    assert apart @ system.multiply(apart) < 1e-9 * alone @ system.multiply(alone)
    assert not together[:, 1].any()


@pytest.mark.parametrize("row", [-1, 10**6])
def test_an_index_beyond_its_table_is_refused_before_the_unchecked_kernel_runs(problem, row):
    System(in_one_region(problem), workers := InProcess())
    (evidence,) = workers.call(lambda region: region._evidence, [()])
    counts = len(problem.clocks), len(problem.air)
    check_indexes(evidence, *counts)
    for column in (evidence.node, evidence.sounds["air"], evidence.observations["sound"]):
        right, column[-1] = column[-1], row
        with pytest.raises(IndexError):
            check_indexes(evidence, *counts)
        column[-1] = right
