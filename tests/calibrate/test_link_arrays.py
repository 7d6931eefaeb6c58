"""The cold start as a whole: without noise, under each stress, and on input that holds nothing."""

import pickle
from dataclasses import replace

import numpy as np
import pytest
from scipy.spatial.transform import Rotation

from bench.cold_start import MISPLACED, STRESSES, Trial, first_seconds, local_errors, stated_sigmas
from soundfix.calibrate.link import link_arrays, linker
from soundfix.model.report import REPORT
from soundfix.simulator.truth import make_world

SPEED_MPS = 340.0
START_S = 1.8e9


def exact_trial(seed, span_s=120.0, arrays=12, slope=0.0, on_a_line=False):
    """Tilted arrays with drifting clocks that hear every sound within 700 m, with no error."""
    rng = np.random.default_rng(seed)
    position_m = rng.uniform(0, 900, (arrays, 3))
    source_m = rng.uniform(-500, 1400, (300, 3))
    if on_a_line:
        source_m[:, 1] = 450.0
    for points in (position_m, source_m):
        points[:, 2] = slope * 300 * np.sin(points[:, 0] / 300)
    turn = Rotation.from_euler(
        "zxy", rng.uniform(-1, 1, (arrays, 3)) * [180, 20, 20], degrees=True
    ).as_matrix()
    toward_m = source_m[:, None] - position_m
    range_m = np.linalg.norm(toward_m, axis=2)
    sound, array = np.nonzero(range_m < 700)
    since_s = rng.uniform(0, span_s, len(source_m))[sound] + range_m[sound, array] / SPEED_MPS
    reports = np.zeros(len(sound), REPORT)
    reports["array"], reports["kind"], reports["reliability"] = array, 1 + sound % 3, 0.8
    clock_s = rng.uniform(-3, 3, arrays)[array] + rng.uniform(-20e-6, 20e-6, arrays)[array] * since_s
    reports["array_time_s"], reports["received_s"] = START_S + since_s + clock_s, START_S + since_s + 0.2
    reports["doa"] = (
        np.einsum("nji,nj->ni", turn[array], toward_m[sound, array]) / range_m[sound, array, None]
    )
    return Trial(reports, START_S + since_s, position_m, turn, SPEED_MPS).rows(np.argsort(since_s))


def link(trial):
    return link_arrays(trial.reports, trial.speed_mps)


def errors_of(trial, frames):
    return np.concatenate([local_errors(trial, frame) for frame in frames])


@pytest.fixture(scope="module")
def grove():
    return first_seconds(make_world("grove", 41, duration_s=150), 150)


def test_exact_reports_give_a_nearly_exact_map():
    trial = exact_trial(1)
    (frame,) = link(trial)
    assert list(frame.arrays["array"]) == list(range(12))
    assert (local_errors(trial, frame).max(axis=0) < [1.5, 0.1, 0.3, 0.05, 3.0]).all()


def test_heights_follow_a_hill():
    trial = exact_trial(2, slope=0.15)
    (frame,) = link(trial)
    assert np.ptp(trial.position_m[:, 2]) > 25
    assert np.median(local_errors(trial, frame)[:, 1]) < 3.0


def test_drift_is_found_over_hours():
    trial = exact_trial(3, span_s=3 * 3600)
    (frame,) = link(trial)
    true = [
        np.polyfit(trial.true_s[own] - START_S, (trial.reports["array_time_s"] - trial.true_s)[own], 1)[0]
        for own in trial.reports["array"] == frame.arrays["array"][:, None]
    ]
    assert np.ptp(true) > 20e-6
    assert np.ptp(frame.arrays["drift"] - true) < 1e-6


@pytest.mark.parametrize("stress", ["none", "no-received", "wild-clocks", "upside-down", "noisy", "small"])
def test_a_grove_is_linked_under_stress(grove, stress):
    trial = STRESSES[stress](grove, np.random.default_rng(0))
    frames = link(trial)
    errors = errors_of(trial, frames)
    assert len(frames[0].arrays) >= 48
    assert (errors < MISPLACED).all()
    assert (np.median(errors, axis=0) < [6.0, 8.0, 2.0, 4.0, 8.0]).all()


def test_a_site_four_times_as_large_is_linked(grove):
    trial = STRESSES["large"](grove, None)
    frames = link(trial)
    assert len(frames[0].arrays) >= 48
    assert (errors_of(trial, frames) < MISPLACED * [4, 4, 1, 1, 4]).all()


def test_sigmas_cover_the_errors(grove):
    (frame, *_) = link(grove)
    ratios = local_errors(grove, frame) / stated_sigmas(frame)
    assert ((ratios < 4).mean(axis=0) >= 0.95).all()
    assert (np.median(ratios, axis=0) > 0.2).all()


@pytest.mark.parametrize("seed", range(3))
def test_arrays_that_share_no_sounds_make_no_frame(grove, seed):
    assert link(STRESSES["unrelated"](grove, np.random.default_rng(seed))) == []


def test_two_sites_stay_two_frames():
    one, two = exact_trial(4), exact_trial(5)
    two.reports["array"] += 12
    reports = np.concatenate([one.reports, two.reports])
    frames = link_arrays(reports[np.argsort(reports["received_s"])], SPEED_MPS)
    assert sorted(list(frame.arrays["array"]) for frame in frames) == [list(range(12)), list(range(12, 24))]


def test_busy_camps_mirror_no_array():
    trial = first_seconds(make_world("camps", 42, duration_s=600, num_arrays=80), 600)
    errors = errors_of(trial, link(trial))
    assert len(errors) >= 50
    assert (errors < MISPLACED).all()


@pytest.mark.parametrize("seed", range(3))
def test_sounds_on_one_line_never_turn_an_array_over(seed):
    frames = link(exact_trial(seed, on_a_line=True))
    assert [frame for frame in frames if (frame.arrays["frame_from_array"][:, 2, 2] < 0).any()] == []


def test_a_backlog_does_not_mislead_the_clocks():
    trial = exact_trial(6)
    (live,) = link(trial)
    trial.reports["received_s"][trial.reports["array"] % 2 == 0] = START_S + 3000
    (frame,) = link(trial.rows(np.argsort(trial.reports["received_s"], kind="stable")))
    assert list(frame.arrays["array"]) == list(live.arrays["array"])


def test_the_busiest_boot_is_used_and_junk_is_passed_over():
    trial = exact_trial(7)
    reports = trial.reports.copy()
    rebooted = (reports["array"] == 0) & (trial.true_s > START_S + 30)
    reports["boot"][rebooted], reports["array_time_s"][rebooted] = 1, reports["array_time_s"][rebooted] + 2
    reports["reliability"][::9], reports["doa"][::9] = 0.0, 0.0
    reports["array_time_s"][5::97] = 2.0**33
    trial = replace(trial, reports=reports)
    (frame,) = link(trial)
    assert list(frame.arrays["boot"]) == [1] + [0] * 11
    assert (local_errors(trial, frame) < [5.0, 1.0, 1.0, 1.0, 10.0]).all()


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize(
    "fault", ["empty", "few", "no directions", "one direction", "one instant", "overhead"]
)
def test_reports_that_hold_no_geometry_give_no_frame(fault):
    reports = exact_trial(8).reports[: {"empty": 0, "few": 30}.get(fault)]
    if fault == "no directions":
        reports["reliability"], reports["doa"] = 0.0, 0.0
    elif fault == "one instant":
        reports["array_time_s"] = START_S
    elif fault in ("one direction", "overhead"):
        reports["doa"] = [0.0, 0.0, 1.0] if fault == "overhead" else [1.0, 0.0, 0.0]
    assert link_arrays(reports, SPEED_MPS) == []


def test_times_in_whole_seconds_spoil_no_other_frame():
    sound, coarse = exact_trial(8), exact_trial(9, span_s=600.0).reports
    coarse["array"] += 12
    coarse["array_time_s"] = np.floor(coarse["received_s"] - 0.2)
    both = np.sort(np.concatenate([sound.reports, coarse], dtype=REPORT), order="received_s")
    assert list(range(12)) in [sorted(frame.arrays["array"]) for frame in link_arrays(both, SPEED_MPS)]


def test_jobs_can_run_elsewhere_in_any_order(grove):
    def elsewhere(work, jobs):
        work, jobs = pickle.loads(pickle.dumps((work, jobs)))
        return [work(job) for job in reversed(jobs)][::-1]

    here, there = link(grove), link_arrays(grove.reports, grove.speed_mps, map_jobs=elsewhere)
    assert len(here) == len(there) > 0
    assert all(np.array_equal(a.arrays, b.arrays) for a, b in zip(here, there, strict=True))


def test_a_large_screen_goes_on_only_if_its_sample_is_linked(grove, monkeypatch):
    screened, screen = [], linker.screen

    def counted(picks, nodes, *given):
        screened.append(len(nodes))
        return screen(picks, nodes, *given)

    monkeypatch.setattr(linker, "screen", counted)
    strangers = STRESSES["unrelated"](grove, np.random.default_rng(0))
    link(strangers)
    whole = sum(screened)
    screened.clear()
    monkeypatch.setattr(linker, "_SAMPLE_PAIRS", 600)
    assert not link(strangers)
    assert sum(screened) <= whole - 150
    assert len(link(STRESSES["no-received"](grove, np.random.default_rng(0)))[0].arrays) >= 48
