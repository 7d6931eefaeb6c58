"""The kernels of fusion, run as plain Python against naive twins."""

import numpy as np
import pytest
from scipy.optimize import least_squares

from soundfix.locate.associate.intake import read
from soundfix.locate.associate.starts import cross_rays, cross_times, directions_agree
from soundfix.locate.fit.fuse import fit, fold_in, remove_member, start_among
from soundfix.locate.fit.measure import compare, held_out
from soundfix.locate.options import LocatorOptions
from soundfix.locate.state.memory import MAX_MEMBERS
from soundfix.locate.state.room import empty_memory, with_room
from soundfix.locate.state.scene import MAX_NEAR, find_near, lay_out
from soundfix.model.calibration import ClockIndex
from tests.support.locate.forest import SPEED_MPS, START_S, changed, forest, hear

SITE = forest()


def fitted(reports, calibration=SITE, gaussian=False):
    scene = lay_out(calibration, [0], LocatorOptions())
    if gaussian:
        scene.laws["time_dof"] = scene.laws["direction_dof"] = 1e9
    memory = with_room(empty_memory(streaming=False), 0, MAX_MEMBERS)
    for slot, row in enumerate(zip(reports, *ClockIndex(calibration.clocks).read(reports), strict=True)):
        read(scene, memory.heard[slot], *row)
        memory.heard[slot]["reach"] = 1.0
        memory.heard[slot]["serial"] = memory.drafts[0]["members"][slot] = slot
    track = memory.drafts[0]
    track["count"] = len(reports)
    start_among(scene, memory, track)
    fit(scene, memory, track)
    return scene, memory, track


def noisy(seed):
    rng, reports = np.random.default_rng(seed), hear(SITE, 100, -70)
    reports["array_time_s"] += rng.normal(0, 0.003, len(reports))
    doa = reports["doa"] + rng.normal(0, 0.05, (len(reports), 3))
    reports["doa"] = doa / np.linalg.norm(doa, axis=1, keepdims=True)
    return reports


def residuals(scene, track, heard):
    return np.array([row.residual for row in compare(scene.laws, track, heard)[1:]])


def test_the_slopes_are_the_derivatives_of_the_predictions():
    hilly = changed(SITE, "placements", position_m=SITE.placements["position_m"] + [0, 0, 40])
    scene, memory, track = fitted(hear(hilly, 100, -70), hilly)
    track["source"] = 100, -70, 0, START_S
    for heard in memory.heard[:12]:
        slopes = np.array([row.slopes for row in compare(scene.laws, track, heard)[1:]])
        for axis, step in enumerate([0.5, 0.5, 0.5, 0.01]):
            ahead, behind = memory.drafts[:1].copy()[0], memory.drafts[:1].copy()[0]
            ahead["source"][axis] += step
            behind["source"][axis] -= step
            numeric = (residuals(scene, behind, heard) - residuals(scene, ahead, heard)) / (2 * step)
            assert numeric == pytest.approx(slopes[:, axis], rel=1e-3, abs=1e-6)


@pytest.mark.parametrize("seed", range(3))
def test_the_fit_matches_a_general_least_squares(seed):
    scene, memory, track = fitted(noisy(seed), gaussian=True)
    sigmas = np.sqrt(
        [[row.variance for row in compare(scene.laws, track, each)[1:]] for each in memory.heard[:12]]
    )
    trial = memory.drafts[:1].copy()[0]

    def errors(offset):
        trial["source"] = offset + np.array([100, -70, 0, START_S])
        height = (trial["source"][2] - track["ground_m"]) / np.sqrt(track["ground_var"])
        return np.append([residuals(scene, trial, each) for each in memory.heard[:12]] / sigmas, height)

    naive = least_squares(errors, [1, 1, 1, 0.1], diff_step=0.02, jac="3-point")
    assert track["source"][:2] == pytest.approx(naive.x[:2] + np.array([100, -70]), abs=0.1)


@pytest.mark.parametrize("seed", range(3))
def test_recursive_least_squares_reaches_the_whole_fit(seed):
    scene, memory, track = fitted(noisy(seed), gaussian=True)
    source, covariance = track["source"].copy(), track["covariance"].copy()
    track["count"] = 6
    fit(scene, memory, track)
    for heard in memory.heard[6:12]:
        fold_in(scene.laws, track, heard, 0.0)
    assert track["source"][:2] == pytest.approx(source[:2], abs=0.15)
    assert np.diag(track["covariance"])[:2] == pytest.approx(np.diag(covariance)[:2], rel=0.05)


def test_a_held_out_residual_is_that_of_a_fit_without_the_report():
    reports = noisy(4)
    reports["array_time_s"][5] += 0.02
    scene, memory, track = fitted(reports, gaussian=True)
    predicted_s = held_out(scene.laws, track, compare(scene.laws, track, memory.heard[5])).time.residual
    remove_member(track, 5)
    fit(scene, memory, track)
    assert residuals(scene, track, memory.heard[5])[0] == pytest.approx(predicted_s, abs=5e-4)


def test_one_late_report_barely_moves_the_robust_fit():
    reports = hear(SITE, 100, -70)
    reports["array_time_s"][4] += 0.1
    plain_m, robust_m = (
        np.hypot(*(fitted(reports, gaussian=gaussian)[2]["source"][:2] - [100, -70]))
        for gaussian in (True, False)
    )
    assert robust_m < 0.3 < 3 < plain_m


def test_the_closed_forms_find_exact_sounds():
    for x_m, y_m in np.random.default_rng(5).uniform(-700, 700, (30, 2)):
        a, b, c = fitted(hear(SITE, x_m, y_m, count=3))[1].heard[:3]
        roots_m = np.array(cross_times(a, b, c, SPEED_MPS))
        assert np.nanmin(np.hypot(*(roots_m - [x_m, y_m]).T)) < 0.5
        assert cross_rays(a, b, c, 300.0) == pytest.approx((x_m, y_m), abs=10)
        assert directions_agree(a, b, 1.0, SPEED_MPS)


def test_the_grid_finds_what_a_scan_finds():
    scene, near = lay_out(forest(side=20), [3], LocatorOptions()), np.zeros(MAX_NEAR, np.int64)
    for x_m, y_m in np.random.default_rng(6).uniform(-3000, 3000, (20, 2)):
        count = find_near(scene, 3, np.array([x_m, y_m, 0, START_S]), MAX_NEAR, (0.0, 900.0), near)
        within = np.hypot(scene.posts["x_m"] - x_m, scene.posts["y_m"] - y_m) <= 900
        assert sorted(near[:count]) == np.flatnonzero(within).tolist()
