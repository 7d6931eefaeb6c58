"""A map from ties is the one that the ties in force give, whatever ties it had before."""

from dataclasses import replace

import msgspec
import pytest

from soundfix.calibrate.tied.plan import is_from_ties
from soundfix.model.tie import Tie
from tests.support.calibrate.plain import START_S
from tests.support.calibrate.tied_map import ALL, assert_located
from tests.support.calibrate.woods import HOUR_S, NUM_ARRAYS, Woods, lat_lon


def taught():
    woods = Woods(1).wait(2 * HOUR_S)
    woods.volley(3)
    return woods


def fixes(woods, arrays, off_m, is_dated=True):
    time_s = START_S + woods.now_s if is_dated else None
    return [Tie(f"a{each}", *lat_lon(woods.places[each] + off_m), 6.0, time_s) for each in arrays]


def give(woods, ties, restarts=False):
    woods.ties = ties
    woods.restart() if restarts else woods.calibrator.set_ties(ties)
    return woods.wait(60, 10)


def assert_always_at_their_places(woods):
    placements = woods.last.placements
    assert len(placements) == NUM_ARRAYS and not len(woods.last.changes) and not woods.last.rejected_ties
    assert (placements["from_s"] < START_S).all() and max(map(woods.error_m, ALL)) < 20


@pytest.mark.parametrize(("count", "restarts"), [(NUM_ARRAYS, False), (NUM_ARRAYS, True), (5, False)])
def test_a_move_is_taken_back_with_the_ties_that_told_of_it(count, restarts):
    woods = taught()
    right, wrong = woods.ties, fixes(woods, range(count), 700j)
    give(woods, right + [msgspec.structs.replace(tie, moved=True) for tie in wrong]).fire(100j)
    assert_always_at_their_places(give(woods, right, restarts))
    assert len(woods.last.kept_sounds) == 4
    assert_located(woods.volley(2), 30)


@pytest.mark.parametrize(("count", "restarts"), [(NUM_ARRAYS, False), (NUM_ARRAYS, True), (5, False)])
def test_dated_ties_place_the_past_too_once_the_wrong_earlier_ones_are_removed(count, restarts):
    woods = Woods(1)
    others = woods.ties[count:]
    give(woods, fixes(woods, range(count), 700j, is_dated=False) + others).wait(2 * HOUR_S)
    woods.sound(woods.now_s + 1, 100j)
    woods.wait(20, 5).wait(600)
    right = fixes(woods, range(count), 0j)
    give(woods, woods.ties + right)
    assert_always_at_their_places(give(woods, right + others, restarts))


def really_moved(count):
    """Return a site whose shots bear out both places of its middle arrays, and the ties of each place."""
    woods = Woods(1).wait(2 * HOUR_S)
    arrays = sorted(ALL, key=lambda each: abs(woods.places[each]))[:count]
    for place in (-100, 100j, 100):
        woods.fire(place)
    woods.put(arrays, [woods.places[each] + 150 + 90j for each in arrays])
    first, later = woods.wait(700, 100).ties, fixes(woods, arrays, 0j)
    give(woods, first + later)
    for place in (-100j, 200, 200j):
        woods.fire(place)
    return woods, {"old": first, "new": [first[each] for each in ALL if each not in arrays] + later}


def assert_same_places(woods, before):
    after = woods.last.placements
    assert after[["array", "from_s"]].tolist() == before[["array", "from_s"]].tolist()
    assert abs(after["position_m"] - before["position_m"])[:, :2].max() < 50


@pytest.mark.parametrize(("kept", "restarts"), [("new", False), ("old", False), ("old", True)])
def test_a_move_that_sounds_bore_out_outlasts_the_ties_of_either_place(kept, restarts):
    woods, ties = really_moved(4)
    before = woods.last.placements
    assert_same_places(give(woods, ties[kept], restarts), before)


def test_an_old_place_outlasts_its_tie_though_its_sounds_are_no_longer_kept():
    woods, ties = really_moved(1)
    before, sightings = woods.last.placements, woods.last.sightings[woods.last.sightings["sound"] >= 3]
    sightings["sound"] -= 3
    woods.last = replace(woods.last, kept_sounds=woods.last.kept_sounds[3:], sightings=sightings)
    assert_same_places(give(woods, ties["new"], restarts=True), before)


@pytest.mark.parametrize("restarts", [False, True])
def test_the_past_of_a_site_that_was_moved_whole_outlasts_its_old_ties(restarts):
    woods, ties = really_moved(NUM_ARRAYS)
    give(woods, [msgspec.structs.replace(tie, moved=True) for tie in ties["new"]], restarts)
    assert_located(woods.volley(2), 60)
    firsts = woods.last.placements[woods.last.placements["from_s"] < START_S]
    now_m = woods.last.placements["position_m"][woods.last.arrays["placement"][firsts["array"]]]
    assert (abs(now_m - firsts["position_m"])[:, 0] > 100).all()


def test_what_sounds_taught_outlasts_clearing_the_ties_and_undoing_that():
    woods = taught().wait(72 * HOUR_S, 2 * HOUR_S)
    right = woods.ties
    assert len(give(woods, right, restarts=True).last.kept_sounds) == 3
    assert len(give(give(woods, []), right).last.kept_sounds) == 3


@pytest.mark.parametrize("restarts", [False, True])
def test_so_do_the_places_of_arrays_that_sounds_had_found_moved(restarts):
    woods, ties = really_moved(1)
    before = give(woods, ties["old"]).wait(72 * HOUR_S, 2 * HOUR_S).last.placements
    assert_same_places(give(give(woods, [], restarts), ties["old"], restarts), before)
    assert_located(woods.volley(2), 30)


@pytest.mark.parametrize("count", [NUM_ARRAYS, 5])
def test_but_not_the_places_that_only_the_cleared_ties_gave(count):
    woods = taught()
    right, wrong = woods.ties, fixes(woods, range(count), 700j)
    give(woods, right + [msgspec.structs.replace(tie, moved=True) for tie in wrong])
    assert_always_at_their_places(give(give(woods, []), right))


@pytest.mark.parametrize("restarts", [False, True])
def test_a_map_leaves_the_earth_with_its_last_tie_and_returns_with_the_next(restarts):
    woods = taught()
    right = woods.ties
    for _ in range(2):
        (frame,) = give(woods, [], restarts).last.frames
        assert frame.origin_lat_lon is None and len(woods.last.placements) == NUM_ARRAYS
    woods.sound(woods.now_s + 1, 0j)
    assert len(woods.wait(20, 5).wait(60).last.kept_sounds) == 4
    assert_always_at_their_places(give(woods, right))


def test_a_moved_array_s_new_tie_acts_soon_after_a_busy_spell():
    woods = Woods(1).wait(600, 60)
    woods.sounds(woods.now_s, woods.now_s + 100, 0.7)
    assert not is_from_ties(woods.wait(105, 3).last)
    woods.put([13], [woods.places[13] + 200])
    give(woods, woods.ties + fixes(woods, [13], 0j)).wait(30, 5)
    assert woods.error_m(13) < 20 and not woods.last.rejected_ties
    assert_located(woods.volley(3), 30)
