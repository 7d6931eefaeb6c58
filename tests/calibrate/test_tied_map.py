"""A quiet forest starts from its crew's phone fixes, with no heading and no true clock."""

import numpy as np
import pytest

from soundfix.calibrate.georeference.carrying import SHARED_MOVE_SIGMA_M
from soundfix.model.calibration import State, clock_sigma_s, has_heading
from soundfix.model.known_sound import KnownSound
from soundfix.model.location import SIGMAS_95
from tests.support.calibrate.plain import START_S
from tests.support.calibrate.tied_map import ALL, FIRST_SHOT_M, assert_located, heading_errors_rad, middlemost
from tests.support.calibrate.woods import HOUR_S, NUM_ARRAYS, Woods, lat_lon


@pytest.mark.parametrize("hours", [0.5, 24])
def test_the_first_shot_is_located_by_times_alone_and_gives_its_hearers_headings(hours):
    woods = Woods(1).wait(hours * HOUR_S)
    assert not has_heading(woods.last.placements).any()
    lines = woods.fire(100 + 50j)
    assert_located(lines, 200)
    assert lines[-1, 0] < 40 and lines[-1, 1] < FIRST_SHOT_M
    assert len(errors_rad := heading_errors_rad(woods)) >= 10 and np.median(errors_rad) < 0.1


def test_every_shot_sharpens_the_map_and_a_day_has_few_epochs():
    woods = Woods(2).wait(12 * HOUR_S)
    lines = woods.volley(12)
    assert_located(lines, 20)
    assert np.median(lines[6:, 1]) < 15 and woods.num_epochs < 100


def test_what_sounds_have_taught_outlasts_a_restart_and_weeks_of_silence():
    woods = Woods(3).wait(6 * HOUR_S)
    woods.volley(8)
    before = woods.last
    woods.wait(14 * 24 * HOUR_S, 12 * HOUR_S).restart()
    woods.wait(HOUR_S)
    assert woods.last.frames == before.frames and len(woods.last.sightings) == len(before.sightings)
    assert np.median(heading_errors_rad(woods)) < 0.04 and len(heading_errors_rad(woods)) > 30
    assert_located(woods.volley(3), 18)


def test_ties_that_come_after_the_shots_learn_from_them():
    woods = Woods(4)
    ties, woods.ties = woods.ties, []
    woods.restart()
    woods.wait(6 * HOUR_S)
    assert not len(woods.fire()) and not len(woods.fire()) and not woods.last.frames
    woods.calibrator.set_ties(ties)
    woods.wait(60, 10)
    assert len(woods.last.kept_sounds) == 2 and len(heading_errors_rad(woods)) > 15


def test_sounds_place_an_array_with_no_tie_and_one_whose_tie_is_a_blunder():
    untied, wrong = sorted(ALL, key=lambda array: abs(Woods(5).places[array]))[:2]
    woods = Woods(5, untied=[untied], wrong_m={wrong: 200j}).wait(6 * HOUR_S)
    assert woods.last.arrays["state"][untied] == State.CALIBRATING
    assert_located(woods.volley(12), 20)
    for _ in range(2):
        assert woods.error_m(untied) < 20 and woods.error_m(wrong) < 20
        assert [array for array, _ in woods.last.rejected_ties] == [wrong]
        woods.restart()
        woods.wait(HOUR_S)


@pytest.mark.parametrize("turned", [False, True], ids=["untouched", "rehung"])
def test_the_first_shot_after_every_battery_was_changed_is_located(turned):
    woods = Woods(6).wait(6 * HOUR_S)
    woods.volley(8)
    headings = None if turned else list(woods.headings.values())
    woods.put(ALL, list(woods.places.values()), headings)
    woods.wait(2 * HOUR_S)
    assert_located(woods.fire(0j), 100)
    lines = woods.volley(4)
    if turned:
        # They may all have been rehung one way. Without that doubt the lines must be as sharp, and hold.
        assert woods.last.frames[0].unconfirmed
        lines[:, 1] = np.sqrt(lines[:, 1] ** 2 - (SIGMAS_95 * SHARED_MOVE_SIGMA_M) ** 2)
    assert_located(lines, 30)
    assert np.median(heading_errors_rad(woods)) < 0.08
    num_new = len(woods.last.placements) - NUM_ARRAYS
    assert num_new > NUM_ARRAYS / 2 if turned else num_new < 4


def test_an_array_that_is_moved_gets_a_new_placement_and_its_tie_stays_with_the_old():
    woods = Woods(7).wait(6 * HOUR_S)
    woods.volley(8)
    array = middlemost(woods)
    woods.put([array], [woods.places[array] + 150 - 100j])
    assert_located(woods.wait(HOUR_S).volley(10), 20)
    for _ in range(2):
        assert woods.error_m(array) < 25 and woods.placement(array)["from_s"] > START_S + 13 * HOUR_S
        assert not woods.last.rejected_ties
        woods.restart()
        woods.wait(HOUR_S)


@pytest.mark.parametrize("step_s", [1.0, -1.0, 3600.0, -86_400.0])
def test_clocks_that_step_are_found_again_by_their_heartbeats(step_s):
    woods = Woods(8).wait(6 * HOUR_S)
    woods.volley(4)
    for array in ALL[::2]:
        woods.clocks[array] = woods.clocks[array][0], woods.clocks[array][1] + step_s
    woods.wait(2 * HOUR_S)
    assert len(woods.last.clocks) == NUM_ARRAYS * 3 // 2
    woods.restart()
    assert_located(woods.wait(HOUR_S).volley(3), 30)


def test_one_heartbeat_with_a_wild_time_costs_its_array_no_more_than_an_hour_or_two():
    woods = Woods(9).wait(6 * HOUR_S)
    boot, offset_s = woods.clocks[0]
    woods.clocks[0] = boot, 1e9
    woods.wait(600)
    woods.clocks[0] = boot, offset_s
    clock = woods.wait(2 * HOUR_S).last.clocks[woods.last.arrays["clock"][0]]
    assert clock["offset_s"] == pytest.approx(offset_s + woods.drifts[0] * woods.now_s, abs=0.5)
    assert_located(woods.fire(0j), FIRST_SHOT_M)


def noted(woods, place):
    return KnownSound(*lat_lon(place), 4.0, START_S + woods.now_s + 20)


@pytest.mark.parametrize("when", ["before", "after"])
def test_a_test_sound_is_held_to_its_noted_place_and_gives_its_hearers_headings_and_clocks(when):
    woods = Woods(10).wait(6 * HOUR_S)
    test, array = noted(woods, 100j), middlemost(woods)
    woods.calibrator.set_test_sounds([test] * (when == "before"))
    woods.fire(100j)
    woods.calibrator.set_test_sounds([test])
    woods.wait(60, 10)
    (sound,) = woods.last.kept_sounds
    assert abs(woods._true(sound["position_m"][:2] @ [1, 1j]) - 100j) < 4
    clock = woods.last.clocks[[woods.last.arrays["clock"][array]]]
    assert clock_sigma_s(clock, clock["reference_array_time_s"]) < 0.04
    assert len(errors_rad := heading_errors_rad(woods)) >= 10 and np.median(errors_rad) < 0.07


def test_a_test_sound_that_too_few_heard_to_locate_it_gives_them_headings_too():
    woods = Woods(11).wait(6 * HOUR_S)
    near = sorted(ALL, key=lambda array: abs(woods.places[array]))[:3]
    everyone, woods.places = woods.places, {array: woods.places[array] for array in near}
    test = noted(woods, 0j)
    woods.sound(woods.now_s + 1, 0j)
    woods.places = everyone
    woods.wait(HOUR_S)
    assert not has_heading(woods.last.placements).any()
    woods.calibrator.set_test_sounds([test])
    woods.wait(60, 10)
    assert len(errors_rad := heading_errors_rad(woods)) == 3 and errors_rad.max() < 0.2


@pytest.mark.parametrize("seed", range(20, 24))
def test_the_shots_of_a_volley_are_not_mixed_while_the_clocks_are_vague(seed):
    woods = Woods(seed)
    woods.lags_s = woods.rng.uniform(0.1, 0.55, NUM_ARRAYS)
    woods.wait(6 * HOUR_S)
    place, shots = 650 + 200j, []
    for time_s in woods.now_s + np.cumsum(woods.rng.uniform(0.4, 0.9, 5)):
        before = len(woods._parts)
        woods.sound(time_s, place)
        shots.append({float(report["array_time_s"][0]) for report in woods._parts[before:]})
    woods.wait(20, 20)
    times_s = np.concatenate(woods.log)["array_time_s"]
    lines = [set(times_s[each.report_ids].tolist()) for each in woods._proposals if each.fix]
    owners = [max(range(len(shots)), key=lambda shot: len(line & shots[shot])) for line in lines]
    assert len(set(owners)) >= 4
    assert all(len(line & shots[shot]) > 0.7 * len(line) for line, shot in zip(lines, owners, strict=True))
