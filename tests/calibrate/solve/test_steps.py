from dataclasses import replace

import numpy as np
import pytest

from bench.geometry_problem import errors, spoiled, true_problem
from soundfix.calibrate.solve.stages import calibrate, fit_directions, fit_timing, refine
from soundfix.simulator.truth import make_world
from tests.support.calibrate.solve.scene import clean_scene, exact, noisy, ring, square


@pytest.fixture(scope="module")
def truth():
    return clean_scene(square(7))


def median_m(fitted, truth):
    return np.median(np.hypot(*errors(fitted, truth).rigid_m[:, :2].T))


def site_times_s(problem):
    heard = problem.observations
    clock = problem.clocks[heard["clock"]]
    since_s = heard["array_time_s"] - clock["reference_array_time_s"]
    return heard["array_time_s"] - clock["offset_s"] - clock["drift"] * since_s


def test_directions_alone_give_the_shape_whatever_the_clocks_say():
    truth = clean_scene(square(7), wind_mps=(0, 0))
    start = replace(spoiled(exact(truth), bend_m=50), outdoors=True)
    start.observations["array_time_s"] += np.random.default_rng(0).uniform(0, 1e4, len(start.observations))
    found = errors(fit_directions(start).fitted, truth)
    assert np.abs(found.shape_m).max() < 0.05
    assert found.turn_deg.max() < 0.03  # this step stops within a stated sigma
    assert found.scale == pytest.approx(0.03, abs=0.01)


def test_times_give_the_scale_and_the_offsets():
    truth = exact(clean_scene(square(6), wind_mps=(0, 0)))
    poses, sounds, clocks = truth.poses.copy(), truth.sounds.copy(), truth.clocks.copy()
    poses["position_m"] *= 1.3
    sounds["position_m"] *= 1.3
    clocks["offset_s"] = 0
    fitted = fit_timing(replace(truth, poses=poses, sounds=sounds, clocks=clocks)).fitted
    assert abs(errors(fitted, truth).scale) < 1e-6
    for half in (0, 1):
        assert np.ptp((fitted.clocks["offset_s"] - truth.clocks["offset_s"])[half::2]) < 1e-5


def test_without_noise_the_refinement_finds_geometry_clocks_and_wind(truth):
    solution = refine(calibrate(spoiled(exact(truth), bend_m=50)).joint.fitted)
    found = errors(solution.fitted, truth)
    assert solution.converged
    assert np.abs(found.rigid_m).max() < 0.005
    assert found.turn_deg.max() < 0.001
    assert np.abs(solution.residuals["time_s"]).max() < 2e-6
    assert np.hypot(*solution.fitted.air["wind_mps"].T) == pytest.approx(np.hypot(3, 1), abs=0.01)
    drift_error = (solution.fitted.clocks["drift"] - truth.clocks["drift"])[::2]
    assert np.ptp(drift_error) < 1e-7


@pytest.mark.parametrize("seed", [11, 12])
def test_each_step_on_a_simulated_forest_with_echoes_and_wrong_matches(seed):
    truth = true_problem(make_world("fernmoor", seed, num_arrays=150, duration_s=200.0), 1000)
    steps = calibrate(spoiled(truth, seed, size=2))
    assert np.median(np.hypot(*errors(steps.directions.fitted, truth).shape_m[:, :2].T)) < 30
    assert abs(errors(steps.timing.fitted, truth).scale) < 0.015
    assert steps.joint.converged
    assert median_m(steps.joint.fitted, truth) < 2


def test_late_faint_onsets_do_not_enlarge_the_site(truth):
    late = noisy(truth)
    heard = late.observations
    path_m = truth.sounds["position_m"][heard["sound"]] - truth.poses["position_m"][heard["clock"] // 2]
    heard["array_time_s"] += 0.01 * (np.linalg.norm(path_m, axis=1) / 650) ** 2
    assert errors(refine(replace(late, outdoors=False)).fitted, truth).scale > 4e-3
    assert abs(errors(refine(late).fitted, truth).scale) < 1e-3


def test_each_kind_is_late_by_its_own_blur():
    truth = clean_scene(square(10))
    late = noisy(truth)
    heard = late.observations
    late.sounds["onset_sigma_s"] = np.where(np.arange(len(truth.sounds)) % 2, 0.015, 0.0)
    path_m = truth.sounds["position_m"][heard["sound"]] - truth.poses["position_m"][heard["clock"] // 2]
    range_m = np.linalg.norm(path_m, axis=1)
    reach_m = np.bincount(heard["sound"], range_m) / np.bincount(heard["sound"])
    heard["array_time_s"] += (late.sounds["onset_sigma_s"] / reach_m**2)[heard["sound"]] * range_m**2 / 3
    fitted = refine(late).fitted
    assert fitted.lateness == pytest.approx([0.0, 0.005, 0.0], abs=5e-4)
    assert abs(errors(fitted, truth).scale) < 1e-3


def test_the_frame_is_level_and_does_not_slide(truth):
    first = refine(noisy(truth, 1)).fitted
    second = refine(replace(first, air=truth.air, observations=noisy(truth, 2).observations)).fitted
    moved_m = second.poses["position_m"] - first.poses["position_m"]
    assert np.abs(moved_m.mean(axis=0)).max() < 0.01
    assert np.abs(moved_m[:, :2]).max() < 3
    assert (
        abs(np.mean(site_times_s(second) - site_times_s(replace(first, observations=second.observations))))
        < 1e-4
    )
    tops = np.delete(second.poses["frame_from_array"][:, :, 2], 1, axis=0)
    assert np.abs(tops.mean(axis=0)[:2]).max() < 1e-9


def test_held_arrays_stay_while_a_newcomer_is_placed_among_them(truth):
    start, rough = noisy(truth), spoiled(truth, bend_m=0)
    poses, clocks = truth.poses.copy(), truth.clocks.copy()
    for name in ("position_sigma_m", "height_sigma_m", "heading_sigma_rad", "tilt_sigma_rad"):
        poses[name] = 0
    clocks["offset_sigma_s"] = clocks["drift_sigma"] = 0
    poses[24], clocks[48:50] = rough.poses[24], rough.clocks[48:50]
    fitted = refine(replace(start, poses=poses, clocks=clocks)).fitted
    error_m = np.hypot(*(fitted.poses["position_m"] - truth.poses["position_m"])[:, :2].T)
    assert np.delete(error_m, 24).max() < 1e-4
    assert error_m[24] < 1


def test_a_ring_of_regions_closes():
    truth = clean_scene(ring(14))
    start = spoiled(noisy(truth), size=0.5, bend_m=100)
    arm_m = truth.poses["position_m"] - truth.poses["position_m"].mean(axis=0)
    start.poses["position_m"][:, 0] += 8 * np.arctan2(
        arm_m[:, 1], arm_m[:, 0]
    )  # 50 m apart where the ends meet
    assert len(set(truth.poses["region"])) >= 6
    assert np.hypot(*errors(refine(start).fitted, truth).rigid_m[:, :2].T).max() < 3


def test_a_region_with_no_evidence_stays_put_and_holds_up_nobody(truth):
    start = noisy(truth)
    silent = truth.poses["region"] == 0
    start = replace(start, observations=start.observations[~silent[start.observations["clock"] // 2]])
    solution = refine(start)
    assert solution.converged
    assert median_m(solution.fitted, replace(truth, observations=start.observations)) < 1
    moved_m = solution.fitted.poses["position_m"] - truth.poses["position_m"]
    assert np.abs(moved_m[silent, :2]).max() < 5
    turned = solution.fitted.poses["frame_from_array"] - truth.poses["frame_from_array"]
    assert np.abs(turned[silent]).max() < 0.05


@pytest.mark.parametrize("count", [1, 2, 7, 60])
def test_scanty_evidence_gives_finite_answers(truth, count):
    heard = noisy(truth).observations[:count]
    heard["doa"][::3], heard["azimuth_sigma_rad"][::3], heard["elevation_sigma_rad"][::3] = 0, np.inf, np.inf
    heard["time_sigma_s"][1::4] = np.inf
    solution = calibrate(replace(spoiled(truth), observations=heard)).joint
    for table, name in (
        ("poses", "position_m"),
        ("clocks", "offset_s"),
        ("sounds", "position_m"),
        ("air", "speed_mps"),
    ):
        assert np.isfinite(getattr(solution.fitted, table)[name]).all()
    assert np.array_equal(np.isnan(solution.residuals["azimuth_rad"]), np.arange(count) % 3 == 0)


def test_arrays_that_hang_above_their_sounds_do_not_bend_the_site_into_a_dome():
    rises_m = []
    for seed in range(1, 6):
        truth = true_problem(make_world("fernmoor", seed, num_arrays=200, duration_s=300.0), 1500)
        true_m = truth.poses["position_m"]
        xy_km, error_m = true_m[:, :2] / 1000, refine(truth).fitted.poses["position_m"][:, 2] - true_m[:, 2]
        design = np.column_stack([np.vecdot(xy_km, xy_km), xy_km, np.ones(len(xy_km))])
        rises_m.append(np.linalg.lstsq(design, error_m)[0][0])
    # This is a kilometre from the middle. With sounds held level with the arrays it is -4.4 m.
    assert abs(np.mean(rises_m)) < 1.5
