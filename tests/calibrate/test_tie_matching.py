"""Arrays that stand at each other's ties are given those ties, after a few shots."""

import functools

import msgspec
import numpy as np
import pytest

from soundfix.calibrate.georeference.carrying import SHARED_MOVE_SIGMA_M
from soundfix.calibrate.tied.plan import EXCHANGED
from soundfix.model.calibration import NO_ROW
from soundfix.model.location import SIGMAS_95
from soundfix.model.tie import Tie
from soundfix.site.epochs.epoch import Epoch
from tests.support.calibrate.driving import calibrated
from tests.support.calibrate.tied_map import ALL, FIRST_SHOT_M, assert_located
from tests.support.calibrate.tied_mending import swap_the_west, taught
from tests.support.calibrate.woods import HOUR_S, NUM_ARRAYS, Woods, lat_lon
from tests.support.open_bugs import open_bug

WEST_M = (-400 + 100j, -400 - 300j, -250, -450 + 400j)


def placed(woods):
    return np.flatnonzero(woods.last.arrays["placement"] != NO_ROW)


def by_lines(woods):
    return sorted(ALL, key=lambda array: (woods.places[array].real // 275, woods.places[array].imag))


def assert_mended(woods, fewest, by_crew=False):
    assert len(placed(woods)) >= fewest and max(map(woods.error_m, placed(woods))) < 40
    lines = woods.fire(-350 - 80j)[-1:]
    # A crew may have hung them all to one side, until sounds that the others hear too rule that out.
    is_open = by_crew and woods.last.frames[0].unconfirmed
    assert_located(lines, np.hypot(30, is_open * SIGMAS_95 * SHARED_MOVE_SIGMA_M))


def slip(woods, step, count=NUM_ARRAYS):
    """List a site's arrays line by line, with so many names a row out. Return the right file."""
    right = [woods.ties[array] for array in by_lines(woods)]
    names = [
        *np.roll([tie.array for tie in right[:count]], step).tolist(),
        *(tie.array for tie in right[count:]),
    ]
    woods.ties = [msgspec.structs.replace(tie, array=name) for tie, name in zip(right, names, strict=True)]
    woods.restart()
    woods.wait(3 * HOUR_S)
    return right


@pytest.mark.parametrize("step", [1, -1])
def test_names_that_have_slipped_a_row_are_put_back_and_stay_so_after_a_restart_or_a_correction(step):
    right = slip(woods := Woods(1), step)
    first = Epoch(1, woods.last)
    for place in WEST_M:
        woods.fire(place)
    assert_mended(woods, 20)
    assert {array for array, cause in woods.last.rejected_ties if cause == EXCHANGED} == set(placed(woods))
    assert set(placed(woods)) <= set(Epoch(2, woods.last).discredited_since(first))
    verdicts = woods.last.rejected_ties
    woods.restart()
    assert woods.wait(HOUR_S).last.rejected_ties == verdicts
    assert_mended(woods, 20)
    woods.calibrator.set_ties(right)
    assert not woods.wait(HOUR_S).last.rejected_ties
    assert_mended(woods, len(ALL))


def fire_in_the_far_west(woods):
    for place in (-650 + 100j, -600 - 300j, -600 + 400j):
        woods.fire(place)


def test_arrays_that_were_set_aside_beyond_a_run_return_with_the_corrected_file():
    right = slip(woods := Woods(2), 1, 18)
    fire_in_the_far_west(woods)
    assert len(placed(woods)) > 12 and any(cause == EXCHANGED for _, cause in woods.last.rejected_ties)
    woods.calibrator.set_ties(right)
    assert not woods.wait(HOUR_S).last.rejected_ties
    assert_mended(woods, len(ALL))


def test_arrays_beyond_a_run_return_with_a_file_that_was_corrected_while_no_calibrator_ran():
    right = slip(woods := Woods(2), 1, 18)
    fire_in_the_far_west(woods)
    woods.ties = right
    woods.restart()
    assert len(placed(woods.wait(HOUR_S))) == len(ALL)


@open_bug("journal/bugs/right-neighbours-set-aside.md")
def test_right_arrays_beyond_a_slipped_run_stay_in_use():
    slip(woods := Woods(2), 1, 18)
    fire_in_the_far_west(woods)
    assert set(by_lines(woods)[18:]) <= set(placed(woods))


def test_arrays_that_no_crew_has_switched_off_keep_their_ties():
    slip(woods := Woods(2), 0)
    lines = by_lines(woods)
    woods.put(lines[:24], np.roll([woods.places[array] for array in lines[:24]], -1))
    fire_in_the_far_west(woods.wait(2 * HOUR_S))
    assert set(lines[24:]) <= set(placed(woods)) and max(map(woods.error_m, lines[24:])) < 20
    assert woods.last.frames[0].unconfirmed
    assert_located(woods.fire(-550)[-1:], np.hypot(30, SIGMAS_95 * SHARED_MOVE_SIGMA_M))


def test_a_small_outpost_that_follows_a_slipped_run_in_the_file_keeps_its_ties():
    outpost = by_lines(woods := Woods(2))[30:]
    woods.put(outpost, [woods.places[array] + 1000 for array in outpost], reboot=False)
    for array in outpost:
        woods.ties[array] = Tie(f"a{array}", *lat_lon(woods.places[array]), 6.0)
    slip(woods, 1, 30)
    for place in WEST_M[:3]:
        woods.fire(place)
    assert set(outpost) <= set(placed(woods))
    assert_mended(woods, 24)


def test_a_crew_is_followed_though_its_route_runs_up_and_down_the_file():
    slip(woods := Woods(2), 0)
    lines, places = by_lines(woods), dict(woods.places)
    route = [*lines[:6], *lines[11:5:-1], *lines[12:18]]
    for array, spot in zip(route, np.roll(route, -1), strict=True):
        woods.put([array], [places[spot]])
        woods.wait(1200)
    for place in WEST_M[:3]:
        woods.fire(place)
    assert_mended(woods, 32, by_crew=True)


def test_one_shot_that_fits_slipped_names_better_leaves_its_hearers_in_doubt():
    slip(woods := Woods(1), 1)
    woods.fire(WEST_M[0])
    heard = woods.last.placements[woods.last.placements["num_observations"] > 0]
    error = woods._true(woods.last.kept_sounds["position_m"][0, :2] @ [1, 1j]) - WEST_M[0]
    error_m = np.array([error.real, error.imag])
    assert abs(error) > 150
    assert (np.linalg.inv(heard["bending_covariance_m2"]) @ error_m @ error_m < SIGMAS_95**2).all()


def test_right_ties_on_an_even_grid_are_not_doubted_for_a_layout_that_is_only_shifted():
    class Even(Woods):
        def grid(self, columns, rows):
            cells = (np.arange(columns)[:, None] + 1j * np.arange(rows)).ravel()
            return 275.0 * (cells - cells.mean()) + self.rng.normal(0, 4, (len(cells), 2)) @ [1, 1j]

    first_m, *later_m = Even(6).wait(3 * HOUR_S).volley(4)[:, 1]
    assert first_m < FIRST_SHOT_M and max(later_m) < 100


def test_a_crew_that_moves_each_array_on_before_the_first_shot_is_followed_from_each_reboot():
    woods = Woods(2).wait(3 * HOUR_S)
    route, places = by_lines(woods)[:18], dict(woods.places)
    for array, spot in zip(route, np.roll(route, -1), strict=True):
        woods.put([array], [places[spot]])
        woods.wait(1200)
    for place in WEST_M[:3]:
        woods.fire(place)
    assert_mended(woods, 32, by_crew=True)
    assert set(woods.last.changes["array"]) == set(route) and not woods.last.rejected_ties


@pytest.mark.parametrize("seed", [2, 3, 4])
def test_arrays_that_changed_spots_in_no_known_order_are_found_and_keep_their_earlier_places(seed):
    before = (woods := taught(seed)).last.placements["position_m"][:, :2]
    swap_the_west(woods)
    for place in (*WEST_M, *(woods.rng.uniform([-600, -600], [100, 600], (6, 2)) @ [1, 1j])):
        woods.fire(place)
    assert_mended(woods, 32, by_crew=True)
    first = woods.last.placements[woods.last.placements["from_s"] == -np.inf]
    assert np.abs(first["position_m"][:, :2] - before).max() < 15


def test_radios_with_very_unequal_lags_cost_no_array_its_tie():
    woods = Woods(3)
    woods.ties, woods.lags_s = [woods.ties[k] for k in by_lines(woods)], woods.rng.uniform(0.1, 0.7, len(ALL))
    woods.restart()
    woods.wait(3 * HOUR_S)
    for place in WEST_M:
        woods.fire(place)
        assert not woods.last.rejected_ties


@functools.cache
def along_a_road(seed):
    """Return a line of arrays whose first half has slipped two rows, after ten shots."""
    woods = Woods(seed)
    places = 150.0 * (np.arange(len(ALL)) - 18) + woods.rng.normal(0, 8, (len(ALL), 2)) @ [1, 1j]
    woods.put(ALL, places, reboot=False)
    fixes = np.append(np.roll(places[:18], -2), places[18:])
    woods.ties = [Tie(f"a{k}", *lat_lon(fixes[k]), 6.0) for k in ALL]
    woods.restart()
    woods.wait(3 * HOUR_S)
    for place in woods.rng.uniform([-1200, -120], [1200, 120], (10, 2)) @ [1, 1j]:
        woods.sound(woods.now_s + 1, place)
        woods.wait(20, 5).wait(HOUR_S)
    return woods


def test_ellipses_cover_a_slip_along_a_line_once_its_end_has_shown():
    woods = along_a_road.__wrapped__(10)
    for place in (-450 + 60j, -300 - 90j, -550 - 40j, -150 + 100j, -400 - 110j, -600 + 90j):
        woods.sound(woods.now_s + 1, place)
        woods.wait(20, 5).wait(HOUR_S)
    assert len(woods.last.rejected_ties) >= 2
    errors_m, majors_m = woods.fire(-1000 + 50j).T
    assert 250 < errors_m.max() < majors_m.min() and woods.last.frames[0].unconfirmed


def test_no_right_tie_is_exchanged_along_a_line():
    assert all(array < 18 for array, cause in along_a_road(10).last.rejected_ties if cause == EXCHANGED)


def test_no_array_is_called_calibrated_at_a_slipped_tie_along_a_line():
    woods = along_a_road(10)
    assert all(woods.error_m(array) < 50 for array in calibrated(woods.last))


@open_bug("journal/matching-arrays-with-ties.md#open")
def test_no_array_stays_in_use_at_a_slipped_tie_along_a_line():
    woods = along_a_road(10)
    heard = [array for array in placed(woods) if woods.placement(array)["num_observations"] > 1]
    assert max(map(woods.error_m, heard)) < 50
