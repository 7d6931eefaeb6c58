"""Whatever a map from ties has learned, it has a way back."""

from dataclasses import replace
from functools import cache
from pathlib import Path

import numpy as np
import pytest

from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.tied.calibrator import SiteCalibrator
from soundfix.districts.overview import briefs_of
from soundfix.model.calibration import NO_ROW, State
from soundfix.site.epochs.calibration_lines import calibration_lines
from soundfix.store.schema.epochs import unpack_calibration, unpack_tables
from tests.calibrate.wrecks import WRECKS
from tests.support.calibrate.plain import START_S
from tests.support.calibrate.tied_map import ALL, assert_located, heading_errors_rad, middlemost
from tests.support.calibrate.tied_mending import swap_the_west, taught
from tests.support.calibrate.woods import HOUR_S, Woods
from tests.support.open_bugs import open_bug, open_case


def test_arrays_that_were_turned_with_no_reboot_are_used_by_their_times_until_they_have_new_headings():
    woods = taught(1)
    woods.put(ALL, list(woods.places.values()), reboot=False)
    woods.fire(0j)
    assert len(woods.last.kept_sounds) == 13
    assert_located(woods.fire(100j), 30)
    assert sum(bool(len(woods.fire())) for _ in range(14)) >= 12
    assert len(errors_rad := heading_errors_rad(woods)) > 24 and np.median(errors_rad) < 0.08


def four_shots_after_a_swap(seed, aside_m):
    west = swap_the_west(woods := taught(seed), aside_m)
    woods.fire(-400 + 100j)
    assert (woods.last.arrays["placement"] != NO_ROW).all()
    for place in (-400 - 200j, -300, -500 + 200j):
        woods.fire(place)
    return woods, west


def assert_found_again(woods, west, aside_m):
    for _ in range(60):
        woods.fire(woods.rng.uniform([-700, -700], [300, 700]) @ [1, 1j])
    errors_m = [woods.error_m(array) for array in west if woods.last.arrays["placement"][array] != NO_ROW]
    assert len(errors_m) > 0.7 * len(west) and max(errors_m) < 50
    # Away from the ties, the farthest are placed one from another, so their fixes must allow for a bent map.
    assert_located(np.concatenate([woods.fire(-650 + 1j * y_m)[-1:] for y_m in (-500, 0, 500)]), 30)
    assert aside_m or np.median(errors_m) < 8


@pytest.mark.parametrize(
    ("seed", "aside_m"),
    [(2, 0.0), (3, 0.0), (2, 130.0), open_case(3, 130.0, reason="Four shots leave half of them in use")],
)
def test_arrays_that_changed_spots_at_a_brief_reboot_are_set_aside_and_found_again(seed, aside_m):
    woods, west = four_shots_after_a_swap(seed, aside_m)
    in_use = [array for array in west if woods.last.arrays["placement"][array] != NO_ROW]
    assert sum(woods.error_m(array) > 50 for array in in_use) < 0.3 * len(west)
    assert_found_again(woods, west, aside_m)


@pytest.mark.parametrize("seed", [3, 6])
def test_ellipses_hold_while_a_few_shots_draw_arrays_off_the_spots_that_they_were_taken_to_have(seed):
    swap_the_west(woods := taught(seed), 130.0)
    places = (-400 + 100j, -400 - 200j, -300, -500 + 200j, -500 - 300j, -200 + 300j)
    errors_m, majors_m = np.concatenate([woods.fire(place) for place in places]).T
    assert len(errors_m) >= 4 and (errors_m < majors_m).all() and woods.last.frames[0].unconfirmed


def test_an_array_that_was_carried_out_of_earshot_is_set_aside():
    array = middlemost(woods := taught(5))
    woods.put([array], [9000 + 0j])
    assert_located(woods.volley(24), 20)
    assert np.flatnonzero(woods.last.arrays["placement"] == NO_ROW).tolist() == [array]


def test_a_move_and_a_turn_are_listed_as_changes_and_outlast_a_restart():
    woods = taught(6)
    moved, turned = sorted(ALL, key=lambda array: abs(woods.places[array]))[:2]
    places, when_s = [woods.places[moved] + 400, woods.places[turned]], START_S + woods.now_s
    woods.put([moved, turned], places, [woods.headings[moved], woods.headings[turned] + np.pi / 2])
    woods.wait(HOUR_S).volley(14)
    numbers, found_s = woods.last.changes["number"].tolist(), briefs_of(woods.last)["moved_s"][moved]
    assert found_s > when_s + HOUR_S
    for _ in range(2):
        lines = calibration_lines(1, 0.0, woods.last, woods.roster)
        (move,), (turn,) = lines[moved].changes, lines[turned].changes
        assert (move.what, turn.what) == ("moved", "turned") and abs(move.time - when_s) < 700
        assert move.moved_m == pytest.approx(400, abs=25) and turn.turned_deg == pytest.approx(90, abs=8)
        assert set(np.flatnonzero(briefs_of(woods.last)["moved_s"])) == {moved, turned}
        assert woods.last.changes["number"].tolist() == numbers
        assert briefs_of(woods.last)["moved_s"][moved] == found_s
        woods.restart()
        woods.wait(HOUR_S)


@cache
def with_a_corner_tie_too_far_out():
    """Return the site after 40 shots, its corner array, and that array's line after each."""
    array, place = max(Woods(3).places.items(), key=lambda each: abs(each[1]))
    woods, lines = Woods(3, wrong_m={array: 100 * place / abs(place)}).wait(3 * HOUR_S), []
    for _ in range(40):
        woods.fire()
        lines.append((calibration_lines(1, 0.0, woods.last, woods.roster)[array], woods.error_m(array)))
    return woods, array, lines


def test_a_corner_array_whose_tie_is_too_far_out_is_unconfirmed_and_inside_its_ellipse():
    for line, error_m in with_a_corner_tie_too_far_out()[2]:
        assert line.state == "unconfirmed" and error_m < line.ellipse.semi_major_m


@open_bug("journal/bugs/unchecked-tie-called-calibrated.md")
def test_a_tie_that_puts_a_corner_array_too_far_out_is_set_aside():
    woods, array, _ = with_a_corner_tie_too_far_out()
    assert [each for each, _ in woods.last.rejected_ties] == [array]


def test_one_shot_does_not_prove_the_places_of_arrays_that_were_rehung():
    woods = taught(7)
    woods.put(ALL, list(woods.places.values()), np.add(list(woods.headings.values()), 2.0))
    woods.wait(2 * HOUR_S).fire(0j)
    array = middlemost(woods)
    assert woods.placement(array)["num_observations"] == 1
    assert woods.last.arrays["state"][array] == State.UNCONFIRMED
    for place in (300, 300j, -300, -300j):
        woods.fire(place)
    assert woods.last.arrays["state"][array] == State.CALIBRATED


def test_the_first_shots_after_arrays_changed_spots_are_not_misplaced():
    swap_the_west(woods := taught(2))
    lines = np.concatenate([woods.fire(place) for place in (-400 + 100j, -400 - 200j)])
    assert (lines[:, 0] < lines[:, 1]).all()


@pytest.mark.parametrize("name", WRECKS)
def test_a_map_that_an_earlier_release_wrecked_mends_after_the_upgrade(name):
    woods, block = WRECKS[name](), Path(__file__).with_name(f"{name}-0.6.0.epoch").read_bytes()
    wrecked = woods.last = unpack_calibration(block, unpack_tables([block], {}))
    woods.restart()
    woods.wait(HOUR_S)
    for _ in range(5):
        woods.fire()
    assert_located(woods.volley(10), 25)
    assert max(map(woods.error_m, ALL)) < 25 and not woods.last.rejected_ties
    assert woods.last.frames == wrecked.frames


def test_a_calibrator_that_begins_afresh_is_not_crashed_by_what_was_stored():
    woods = taught(4)
    frames, sounds = woods.last.frames, woods.last.kept_sounds.copy()
    sounds["position_m"] = np.nan
    woods.last = replace(woods.last, kept_sounds=sounds)
    with pytest.raises((ValueError, ZeroDivisionError)), np.errstate(invalid="ignore"):
        woods.restart()
        woods.wait(600)
    woods.calibrator = SiteCalibrator(woods.roster, woods.last, CalibratorOptions(), afresh=True)
    woods.calibrator.set_ties(woods.ties)
    assert_located(woods.wait(5, 1).wait(HOUR_S, 300).volley(4), 50)
    assert woods.last.frames == frames


@pytest.mark.parametrize("seed", [2, 3])
def test_shots_are_located_after_every_array_was_rehung_on_a_nearby_tree(seed):
    woods = taught(seed)
    woods.put(ALL, [place + woods.rng.normal(0, 25, 2) @ [1, 1j] for place in woods.places.values()])
    woods.wait(2 * HOUR_S)
    errors_m, majors_m = np.concatenate([woods.fire()[-1:] for _ in range(20)]).T
    assert len(errors_m) >= 19 and (errors_m > majors_m).sum() <= 1
