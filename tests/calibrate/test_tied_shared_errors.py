"""Errors that a whole map from ties shares: its shift and tilt, its level, and lags that vary across it."""

import numpy as np
import pytest
from msgspec.structs import replace

from bench.quiet_conditions.trial import run_trial
from soundfix.model.location import SIGMAS_95
from soundfix.model.tie import Tie
from tests.support.calibrate.plain import GUNSHOT, SPEED_MPS, START_S
from tests.support.calibrate.woods import HOUR_S, NUM_ARRAYS, Woods, lat_lon
from tests.support.open_bugs import open_bug

ALL = range(NUM_ARRAYS)
METRE_DEG = 1 / 111_300


class Hills(Woods):
    """The ground has a height at each place, which no tie gives."""

    def __init__(self, seed, ground_m):
        super().__init__(seed)
        self._ground_m = ground_m

    def sound(self, time_s, place):
        for array, here in self.places.items():
            level_m, rise_m = place - here, self._ground_m(place) - self._ground_m(here)
            path_m = np.array([level_m.real, level_m.imag, rise_m])
            if (range_m := np.linalg.norm(path_m)) < 700:
                heard_s = time_s + range_m / SPEED_MPS + self.rng.normal(0, 0.004)
                self._report(array, heard_s, path_m / range_m + self.rng.normal(0, 0.04, 3), GUNSHOT)


def num_missed(lines):
    return (lines[:, 0] > lines[:, 1]).sum()


def with_far_radios(seed):
    """The gateway is in the west, and each kilometre from it adds a second to a report's delay."""
    woods = Woods(seed)
    woods.lags_s = np.array([1.0 + place.real / 1000 for place in woods.places.values()])
    return woods.wait(6 * HOUR_S)


def northward(ties, north_m, **changes):
    return [replace(tie, lat=tie.lat + north_m * METRE_DEG, **changes) for tie in ties]


def give(woods, ties, restarts=False):
    woods.ties = ties
    woods.restart() if restarts else woods.calibrator.set_ties(ties)
    return woods.wait(60, 10)


def covered_m(woods):
    """Return how far north the usual present placement's shared error reaches."""
    return (
        SIGMAS_95 * np.median([woods.placement(array)["shared_covariance_m2"][1, 1] for array in ALL]) ** 0.5
    )


@pytest.mark.parametrize(
    "ground_m", [lambda at: 0.38 * at.real, lambda at: 130 * np.cos(at.imag / 300)], ids=["slope", "ridge"]
)
def test_ellipses_hold_on_steep_ground_whose_ties_have_no_heights(ground_m):
    woods = Hills(1, ground_m).wait(6 * HOUR_S)
    lines = woods.volley(24)
    assert num_missed(lines) <= 1 and np.median(lines[:, 1]) < 20
    assert np.median([woods.error_m(array) for array in ALL]) < 4
    # Nothing shows the level, and a neighbouring district's map must go on meeting this one.
    assert abs(woods.last.placements["position_m"][:, 2].mean()) < 25


def test_lags_that_grow_across_the_site_are_learned_and_outlast_a_restart():
    woods = with_far_radios(1)
    for _ in range(3):
        woods.fire()
    lines = woods.volley(8)
    woods.restart()
    lines = np.vstack([lines, woods.wait(HOUR_S).volley(4)])
    assert not num_missed(lines) and np.median(lines[:, 0]) < 8


@pytest.mark.parametrize(("condition", "seed"), [("far-rim", 101), ("mountains", 103)])
def test_first_lines_and_their_revisions_hold_in_a_replay(tmp_path, condition, seed):
    tally = run_trial(tmp_path, condition, seed, 0, 3)
    assert tally.counts["ellipses"] > 30 and tally.share("missed") <= 0.05 and tally.share("unlocated") <= 0.1
    assert np.median(tally.majors_m) < 25


def test_a_first_volley_on_flat_arrays_teaches_no_false_lags(tmp_path):
    tally = run_trial(tmp_path, "flat", 202, 0, 3)
    assert tally.share("missed") <= 0.05 and np.median(tally.majors_m) < 40


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_the_very_first_shot_holds_where_lags_grow_across_the_site(seed):
    woods = with_far_radios(seed)
    assert len(lines := woods.fire(0j)) and not num_missed(lines)
    assert not num_missed(lines := woods.fire()) and lines[-1, 1] < 80


def test_a_first_shot_whose_times_show_no_such_lag_is_not_widened_for_it():
    lines = np.array([Woods(seed).wait(6 * HOUR_S).fire(0j)[0] for seed in (1, 2, 3)])
    assert not num_missed(lines) and np.median(lines[:, 1]) < 105


@pytest.mark.parametrize("restarts", [False, True])
def test_the_map_and_its_sounds_follow_corrected_ties(restarts):
    woods = Woods(2)
    right = woods.ties
    give(woods, northward(right, 35)).wait(6 * HOUR_S).volley(12)
    give(woods, right, restarts)
    assert np.median([woods.error_m(array) for array in ALL]) < 4
    assert not num_missed(woods.volley(4)) and not woods.last.rejected_ties


@pytest.mark.parametrize("restarts", [False, True])
def test_heights_that_come_later_lift_the_whole_map(restarts):
    woods = Woods(3).wait(6 * HOUR_S)
    woods.volley(6)
    give(woods, woods.ties[:18] + [replace(tie, alt_m=1800.0) for tie in woods.ties[18:]], restarts)
    for table in (woods.last.placements, woods.last.kept_sounds):
        assert np.abs(table["position_m"][:, 2] - 1800).max() < 50
    lines = woods.volley(4)
    assert not num_missed(lines) and np.median(lines[:, 1]) < 20


@pytest.mark.parametrize("north_m", [30, 110])
def test_a_second_survey_that_shifts_the_map_is_covered_until_the_operator_explains_it(north_m):
    woods = Woods(4).wait(6 * HOUR_S)
    woods.volley(6)
    first, second = woods.ties, northward(woods.ties, north_m, time=START_S + woods.now_s)
    assert not num_missed(give(woods, first + second).volley(4))
    assert give(woods, first + second, restarts=True).last.frames[0].unconfirmed
    give(woods, first + [replace(tie, moved=True) for tie in second])
    assert not woods.last.frames[0].unconfirmed and covered_m(woods) < north_m


@pytest.mark.parametrize("seed", [2, 5])
def test_a_map_that_has_settled_one_spot_along_a_slipped_survey_is_covered(seed):
    places = Woods(seed).places
    rows = sorted(places, key=lambda array: (places[array].real // 275, places[array].imag))
    wrong_m = {own: places[other] - places[own] for own, other in zip(rows, np.roll(rows, 1), strict=True)}
    woods = Woods(seed, wrong_m=wrong_m).wait(3 * HOUR_S)
    lines = np.concatenate([woods.fire() for _ in range(26)][14:])
    assert len(lines) > 8 and not num_missed(lines) and woods.last.frames[0].unconfirmed


def test_an_honest_second_survey_and_a_power_cut_widen_nothing():
    woods = Woods(5).wait(6 * HOUR_S)
    woods.volley(8)
    fixes = [woods.places[array] + woods.rng.normal(0, 4, 2) @ [1, 1j] for array in ALL]
    give(woods, woods.ties + [Tie(f"a{k}", *lat_lon(fixes[k]), 6.0, START_S + woods.now_s) for k in ALL])
    woods.put(ALL, list(woods.places.values()), list(woods.headings.values()))
    assert not woods.wait(HOUR_S).last.frames[0].unconfirmed and covered_m(woods) < 15


def test_a_site_that_was_rehung_is_widened_until_new_ties_bear_it_out():
    woods = Woods(6).wait(6 * HOUR_S)
    woods.volley(12)
    woods.put(ALL, [woods.places[array] + 10j for array in ALL])
    lines = woods.wait(2 * HOUR_S).volley(10)
    assert not num_missed(lines) and 50 < covered_m(woods) < 70
    assert give(woods, woods.ties, restarts=True).last.frames[0].unconfirmed
    fresh = [Tie(f"a{k}", *lat_lon(woods.places[k]), 6.0, START_S + woods.now_s) for k in (7, 10, 25, 28)]
    give(woods, woods.ties + fresh)
    assert not woods.last.frames[0].unconfirmed and covered_m(woods) < 25
    assert not num_missed(woods.volley(4))


@open_bug("A first ellipse allows for lags that grow by a second a kilometre, and not for much more")
def test_the_very_first_shot_holds_where_lags_grow_faster_still():
    for seed, lag_s_per_km in ((1, 1.5), (3, 2.5)):
        woods = Woods(seed)
        woods.lags_s = lag_s_per_km * np.array([1.0 + place.real / 1000 for place in woods.places.values()])
        assert not num_missed(woods.wait(6 * HOUR_S).fire())
