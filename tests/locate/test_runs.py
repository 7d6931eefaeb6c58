"""Sources with no common onset: running saws, motorbikes and helicopters."""

from itertools import pairwise

import numpy as np
import pytest

from soundfix.locate.batch import associate
from soundfix.locate.locator import Locator
from soundfix.locate.proposal import Sort
from soundfix.locate.state.memory import MAX_MEMBERS
from soundfix.locate.sustained.handover import NO_RUNS
from soundfix.locate.sustained.lines import at_worse_end
from soundfix.model.calibration import NO_ROW
from soundfix.model.location import SIGMAS_95
from tests.support.locate.forest import (
    CHAINSAW,
    GUNSHOT,
    RADIO_S,
    SPEED_MPS,
    START_S,
    drone,
    error_m,
    forest,
    hear,
    numbered,
    play,
    sigmas2,
    standing,
)

SITE = forest()
SAW_M = np.array([100.0, -70.0, 0.0])


def located(proposals):
    return [each for each in proposals if each.fix]


def third_array_s(reports):
    return reports["received_s"][np.sort(np.unique(reports["array"], return_index=True)[1])[2]]


def test_every_line_of_a_running_saw_holds_it_and_the_first_comes_soon():
    missed, first_missed, waits_s = [], [], []
    for seed in range(40):
        reports = drone(SITE, SAW_M, 0, 20, seed=seed)
        lines = located(play(Locator(SITE), reports))
        missed += [sigmas2(line, *SAW_M[:2]) > SIGMAS_95**2 for line in lines]
        first_missed.append(missed[-len(lines)])
        waits_s.append(lines[0].decided_s - third_array_s(reports))
    assert np.mean(missed) <= 0.05
    assert np.mean(first_missed) <= 0.05
    assert max(waits_s) < 2


def test_a_saw_has_a_line_in_eight_seconds_and_no_report_is_listed_twice():
    lines = standing(play(Locator(SITE), drone(SITE, SAW_M, 0, 120)))
    assert {(line.sort, line.kind) for line in lines} == {(Sort.LASTING, CHAINSAW)}
    assert 15 <= len(lines) <= 20
    ids = [each for line in lines for each in line.report_ids]
    assert len(ids) == len(set(ids))
    assert max(len(line.report_ids) for line in lines) <= MAX_MEMBERS
    for earlier, line in pairwise(lines):
        assert len(set(line.kin_ids) & set(earlier.report_ids)) >= 2
    assert np.median([line.decided_s - line.time_s for line in lines]) < 2


def test_repeats_from_one_array_do_not_shrink_the_ellipse():
    reports = drone(SITE, SAW_M, 0, 60)
    twice = numbered(reports, later(reports, 1.0))
    once_m2, twice_m2 = (
        np.median([line.fix.covariance_m2[0] for line in standing(play(Locator(SITE), each))[4:-1]])
        for each in (reports, twice)
    )
    assert twice_m2 > 0.8 * once_m2


def later(reports, delay_s):
    reports = reports.copy()
    reports["array_time_s"] += delay_s
    reports["received_s"] += delay_s
    return reports


@pytest.mark.parametrize("start_s", [0, 20])
def test_two_saws_150_m_apart_are_two(start_s):
    other_m = SAW_M + np.array([150, 0, 0])
    reports = numbered(drone(SITE, SAW_M, 0, 70, seed=1), drone(SITE, other_m, start_s, 70, seed=2))
    lines = [line for line in standing(play(Locator(SITE), reports)) if 35 < line.time_s - START_S < 66]
    near = [[line for line in lines if error_m(line, *at_m[:2]) < 30] for at_m in (SAW_M, other_m)]
    assert len(near[0]) + len(near[1]) == len(lines)
    assert min(map(len, near)) >= 3


def test_a_shot_beside_a_running_saw_is_located_by_its_onsets():
    reports = numbered(drone(SITE, SAW_M, 0, 40), hear(SITE, 110, -60, 25))
    (shot,) = [line for line in standing(play(Locator(SITE), reports)) if line.sort == Sort.BANG]
    assert shot.kind == GUNSHOT
    assert error_m(shot, 110, -60) < 1


def test_a_saw_that_revs_keeps_its_onsets():
    reports = numbered(*(hear(SITE, 100, -70, 2.5 * rev) for rev in range(12)))
    reports["kind"] = CHAINSAW
    lines = standing(play(Locator(SITE), reports))
    assert [line.sort for line in lines] == [Sort.BANG] * 12
    assert all(error_m(line, 100, -70) < 0.2 for line in lines)


def test_shots_that_few_arrays_hear_are_no_run_though_a_clock_keeps_them_from_being_bangs():
    reports = numbered(*(hear(SITE, 100, -70, 1.1 * shot, count=3) for shot in range(6)))
    reports["array_time_s"][reports["array"] == reports["array"][0]] += 0.25
    assert {line.sort for line in play(Locator(SITE), reports)} <= {Sort.BANG}


def test_two_arrays_with_a_stream_each_make_no_source():
    reports = drone(SITE, SAW_M, 0, 120, half_range_m=400)
    assert (
        play(Locator(SITE), numbered(reports[np.isin(reports["array"], np.unique(reports["array"])[:2])]))
        == []
    )


@pytest.mark.parametrize("speed_mps", [4, 14])
def test_an_ellipse_holds_a_vehicle_throughout_its_reports(speed_mps):
    start_m, missed = np.array([-35.0 * speed_mps, 40, 0]), []
    for seed in range(4):
        reports = drone(SITE, start_m, 0, 70, velocity_mps=(speed_mps, 0), seed=seed)
        lines = standing(play(Locator(SITE), reports))
        assert len(lines) >= 12
        assert lines[-1].sort == Sort.MOVING
        missed += [misses_track(line, reports, start_m, speed_mps) for line in lines]
    assert np.mean(missed) <= 0.05


def misses_track(line, reports, start_m, speed_mps):
    """Return whether a vehicle that drives east made any of a line's sounds outside its ellipse."""
    listed = reports[line.report_ids]
    arrays_m = SITE.placements["position_m"][listed["array"]]
    range_m = np.linalg.norm(arrays_m - [line.fix.x_m, line.fix.y_m, 0], axis=1)
    x_m = start_m[0] + speed_mps * (listed["received_s"] - RADIO_S - START_S - range_m / SPEED_MPS)
    return max(sigmas2(line, x, start_m[1]) for x in x_m) > SIGMAS_95**2


def test_a_slow_faint_vehicle_is_held_by_every_ellipse_of_its_first_half_minute():
    start_m, missed = np.array([-75.0, 40, 0]), []
    for seed in range(30):
        reports = drone(SITE, start_m, 0, 30, velocity_mps=(5, 0), half_range_m=450, seed=seed)
        lines = [line for line in standing(play(Locator(SITE), reports)) if line.sort != Sort.BANG]
        missed += [misses_track(line, reports, start_m, 5) for line in lines]
    assert len(missed) >= 200
    assert not any(missed)


def test_the_covariance_of_a_span_covers_both_its_ends_and_is_the_worse_one_along_each_axis():
    root = np.random.default_rng(0).normal(size=(5, 5))
    known = root @ root.T
    xx, xy, yy = at_worse_end(known, 3.0)
    ends = [np.array([[1, 0, 0, time_s, 0], [0, 1, 0, 0, time_s]]) for time_s in (-3.0, 3.0)]
    early, late = (end @ known @ end.T for end in ends)
    for axis in np.linalg.eigh(late - early)[1].T:
        assert axis @ [[xx, xy], [xy, yy]] @ axis == pytest.approx(
            max(axis @ early @ axis, axis @ late @ axis)
        )
    assert all(np.linalg.eigvalsh([[xx, xy], [xy, yy]] - each).min() > -1e-9 for each in (early, late))


@pytest.mark.parametrize("height_m", [120, 450])
def test_a_helicopter_is_no_place_on_the_ground(height_m):
    reports = drone(SITE, np.array([-2600, 100, height_m]), 0, 110, velocity_mps=(45, 0), half_range_m=1700)
    assert len(reports) > 1000
    assert standing(play(Locator(SITE), reports)) == []


def test_a_batch_gives_the_calibrator_no_onset_of_a_saw():
    shots = [hear(SITE, -300, 200, time_s) for time_s in (5, 15, 25)]
    found = associate(reports := numbered(drone(SITE, SAW_M, 0, 30), *shots), SITE)
    of_saw = reports["kind"] == CHAINSAW
    assert found.sounds["kind"].tolist() == [GUNSHOT] * 3
    assert (found.matches["sound"][of_saw] == NO_ROW).all()
    assert found.matches["lasting"][of_saw].mean() > 0.95
    assert len(found.runs) >= 4
    assert all(sigmas2(line, *SAW_M[:2]) < SIGMAS_95**2 for line in found.runs)


def test_short_batches_that_overlap_hand_a_saw_on():
    reports = numbered(*(drone(SITE, SAW_M + np.array([x_m, 0, 0]), 0, 60, seed=x_m) for x_m in (0, 500)))
    since_s, earlier, false_onsets = reports["received_s"] - START_S, NO_RUNS, 0
    for from_s in np.arange(0, 55, 1.5):
        found = associate(reports[(from_s <= since_s) & (since_s < from_s + 4.5)], SITE, earlier=earlier)
        earlier, false_onsets = found.sounding, false_onsets + (from_s > 0) * len(found.sounds)
    assert len(earlier) == 2
    assert false_onsets == 0


def test_the_lines_of_a_run_do_not_depend_on_how_the_stream_is_cut():
    reports, locator = drone(SITE, SAW_M, 0, 30), Locator(SITE)
    parts = [locator.step(part, part["received_s"][-1]) for part in np.array_split(reports, 50)]
    parts.append(locator.step(reports[:0], reports["received_s"][-1] + 30))
    assert [each for part in parts for each in part] == play(Locator(SITE), reports)
