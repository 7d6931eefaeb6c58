"""A quiet site with fixes turns busy, and then quiet again. Its map loses nothing on the way."""

import numpy as np
import pytest

from soundfix.calibrate.mapping import initializer
from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.tied.plan import is_from_ties
from soundfix.model.calibration import MIRROR, ClockIndex, Reason, has_heading
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.model.tie import Tie
from tests.support.calibrate.driving import calibrated
from tests.support.calibrate.plain import START_S
from tests.support.calibrate.woods import HOUR_S, NUM_ARRAYS, Woods, lat_lon

_PEAK_HZ = 1.6  # Each array then reports as often as at Fernmoor's peak.


def turned_busy(seed, spell_s=90):
    woods = Woods(seed, untied=(3, 17)).wait(2 * HOUR_S)
    woods.volley(1)
    woods.sounds(woods.now_s, woods.now_s + spell_s, _PEAK_HZ)
    return woods


def test_a_quiet_site_that_turns_busy_is_calibrated_within_half_a_minute(monkeypatch):
    monkeypatch.setattr(initializer, "link_arrays", lambda *_, **__: pytest.fail("it linked blind"))
    woods = turned_busy(1).wait(28, 2)
    assert len(calibrated(woods.last)) >= 0.8 * NUM_ARRAYS
    woods.wait(62, 2)
    assert not is_from_ties(woods.last) and len(calibrated(woods.last)) == NUM_ARRAYS
    assert max(map(woods.error_m, range(NUM_ARRAYS))) < 8


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_a_site_that_turns_busy_keeps_its_corner_arrays_in_use(seed):
    assert len(calibrated(turned_busy(seed).wait(90, 2).last)) == NUM_ARRAYS


@pytest.mark.parametrize("seed", [11, 12])
def test_the_first_sounds_of_a_spell_set_no_right_array_aside(seed):
    assert not turned_busy(seed).wait(24, 2).last.rejected_ties


@pytest.mark.parametrize("seed", [25, 27])
def test_a_frame_keeps_its_name_and_its_level_through_a_spell(seed):
    woods = turned_busy(seed, 130)
    level_m = np.median(woods.last.placements["position_m"][:, 2])
    for span_s, round_s in ((40, 2), (20, 2), (HOUR_S, 300)):
        found = woods.wait(span_s, round_s).last
        assert [frame.name for frame in found.frames] == ["s1"]
        assert np.median(found.placements["position_m"][:, 2]) == pytest.approx(level_m, abs=12)


@pytest.mark.parametrize("seed", [1, 4, 6, 7])
def test_a_vote_whose_frame_had_too_few_sounds_is_held_again(monkeypatch, seed):
    monkeypatch.setattr(initializer, "link_arrays", lambda *_, **__: pytest.fail("it linked blind"))
    assert not is_from_ties(turned_busy(seed).wait(60, 2).last)


@pytest.mark.parametrize("restarts", [False, True])
def test_after_a_busy_spell_a_quiet_site_locates_better_than_without_one(restarts):
    woods, calm = turned_busy(2).wait(100, 2), Woods(2, untied=(3, 17)).wait(2 * HOUR_S)
    calm.volley(1)
    if restarts:
        woods.restart()
    places = np.random.default_rng(0).uniform(-500, 500, (5, 2)) @ [1, 1j]
    after, without = (
        np.array([each.fire(place)[0] for place in places])
        for each in (woods.wait(12 * HOUR_S), calm.wait(12 * HOUR_S))
    )
    assert is_from_ties(woods.last) and len(calibrated(woods.last)) > len(calibrated(calm.last))
    assert max(map(woods.error_m, calibrated(woods.last))) < 12 and not woods.last.rejected_ties
    assert np.median(after[:, 1]) < np.median(without[:, 1]) and (after[:, 0] < after[:, 1]).all()
    assert restarts or woods.last.kept_sounds["time_s"].min() < START_S + 2 * HOUR_S + 10
    seen = woods.last.sightings
    assert len(np.unique(seen[["array", "array_time_s"]])) == len(seen)


def test_a_second_spell_starts_from_the_map_that_the_first_left():
    woods = turned_busy(3).wait(100, 2).wait(3 * HOUR_S)
    assert is_from_ties(woods.last)
    woods.sounds(woods.now_s, woods.now_s + 60, _PEAK_HZ)
    woods.wait(60, 2)
    assert not is_from_ties(woods.last) and len(placed := calibrated(woods.last)) >= 0.9 * NUM_ARRAYS
    assert max(map(woods.error_m, placed)) < 8


@pytest.mark.parametrize("restarts", [False, True])
def test_the_frame_and_the_past_outlast_a_spell(restarts):
    woods = Woods(5).wait(HOUR_S)
    left, before = woods.places[7], np.concatenate(woods.log)
    woods.put([7], [left + 120])
    woods.ties.append(Tie("a7", *lat_lon(left + 120), 6.0, START_S + woods.now_s))
    woods.calibrator.set_ties(woods.ties)
    woods.wait(HOUR_S).volley(1)
    old = before[before["array"] == 7][-1:]
    heard_s = ClockIndex(woods.last.clocks).read(old)[1]

    def assert_kept(by_estimator):
        found = woods.last
        assert [(frame.name, frame.is_surveyed) for frame in found.frames] == [("s1", by_estimator)]
        (row,), time_s = ClockIndex(found.clocks).read(old)
        placement = found.placements[found.clocks["placement"][row]]
        assert row >= 0 and abs(woods._true(placement["position_m"][:2] @ [1, 1j]) - left) < 20
        assert time_s == pytest.approx(heard_s, abs=0.5) and woods.error_m(7) < 20
        assert woods.placement(7)["from_s"] == placement["until_s"] == woods.ties[-1].time
        assert (7, Reason.MOVED) in found.changes[["array", "what"]].tolist()
        assert len(np.unique(found.changes["number"])) == len(found.changes)

    woods.sounds(woods.now_s, woods.now_s + 110, _PEAK_HZ)
    woods.wait(70, 2)
    kept = woods.last.sightings
    if restarts:
        woods.restart()
    woods.wait(50, 2)
    assert_kept(by_estimator=False)
    assert len(kept) and np.array_equal(woods.last.sightings, kept)
    woods.wait(2 * HOUR_S)
    assert_kept(by_estimator=True)


class Silent(Woods):
    """Its arrays send no heartbeats."""

    def _run(self):
        self._parts = [each for each in self._parts if each["kind"] != HEARTBEAT_KIND]
        super()._run()


class LeftHanded(Woods):
    def _report(self, array, time_s, doa, kind):
        super()._report(array, time_s, doa, kind)
        self._parts[-1]["doa"] *= MIRROR


@pytest.mark.parametrize("kind", [Silent, LeftHanded])
def test_the_estimator_takes_back_any_site_with_fixes(kind):
    woods = kind(4, options=CalibratorOptions(left_handed=kind is LeftHanded))
    woods.false_reports(0, 16 * HOUR_S, 1 / 1200)
    woods.wait(2 * HOUR_S).sounds(woods.now_s, woods.now_s + 90, _PEAK_HZ)
    assert not is_from_ties(woods.wait(100, 2).last)
    errors_m, majors_m = woods.wait(10 * HOUR_S).volley(3).T
    assert [(frame.name, frame.is_surveyed) for frame in woods.last.frames] == [("s1", True)]
    assert (errors_m < majors_m).all() and np.median(majors_m) < 25


def test_a_busy_map_is_given_time_to_place_arrays_that_are_switched_on():
    woods = Woods(4)
    everyone = woods.places
    woods.places = dict(sorted(everyone.items(), key=lambda each: each[1].real)[:24])
    woods.sounds(0, 100, _PEAK_HZ)
    assert not is_from_ties(woods.wait(100, 2).last)
    woods.places = everyone
    woods.sounds(100, 160, _PEAK_HZ)
    assert not any(is_from_ties(woods.wait(2, 2).last) for _ in range(30))
    assert len(calibrated(woods.last)) >= 0.9 * NUM_ARRAYS


def test_a_shower_after_a_spell_does_not_cost_the_estimator_its_sightings():
    woods = turned_busy(4).wait(100, 2)
    woods.false_reports(woods.now_s, woods.now_s + 180, 1.0)
    assert not is_from_ties(woods.wait(190, 10).last)
    while not is_from_ties(woods.wait(300).last):
        assert woods.now_s < 6 * HOUR_S
    assert has_heading(woods.last.placements).all() and len(calibrated(woods.last)) >= 0.9 * NUM_ARRAYS


@pytest.mark.parametrize("are_moved", [True, False])
def test_sounds_tell_arrays_that_were_moved_one_way_in_a_spell_from_new_ties_that_share_an_offset(are_moved):
    woods = turned_busy(2, 10).wait(10, 2)
    some = np.setdiff1d(np.random.default_rng(2).permutation(NUM_ARRAYS)[:6], (3, 17)).tolist()
    tied = [woods.places[array] + 120 for array in some]
    if are_moved:
        woods.put(some, tied)
    woods.ties += [
        Tie(f"a{array}", *lat_lon(place), 6.0, START_S + woods.now_s)
        for array, place in zip(some, tied, strict=True)
    ]
    woods.calibrator.set_ties(woods.ties)
    woods.sounds(woods.now_s, woods.now_s + 120, _PEAK_HZ)
    woods.wait(120, 3).wait(HOUR_S, 300)
    assert not are_moved or len(calibrated(woods.last)) >= 0.8 * NUM_ARRAYS
    errors_m, majors_m = woods.volley(2).T
    assert (errors_m < majors_m).all() and woods.last.frames[0].unconfirmed != are_moved
    assert (majors_m < 25).all() or not are_moved
