"""The estimator keeps a quiet site's map, and a live locator reads reports by its epochs."""

from pathlib import Path

import msgspec
import numpy as np

from soundfix.calibrate.estimator import fit
from soundfix.calibrate.estimator.belief import TERMS
from soundfix.calibrate.estimator.gaussians import inverse_by_parts
from soundfix.calibrate.options import CalibratorOptions
from soundfix.model.calibration import has_heading
from soundfix.model.known_sound import KnownSound
from soundfix.model.tie import Tie
from soundfix.site.epochs.epoch import Epoch
from soundfix.store.schema.epochs import unpack_calibration, unpack_tables
from tests.support.calibrate.plain import START_S
from tests.support.calibrate.tied_map import ALL, assert_located, heading_errors_rad, middlemost
from tests.support.calibrate.woods import HOUR_S, Woods, lat_lon


def test_restarts_count_no_evidence_twice():
    woods = Woods(3).wait(6 * HOUR_S)
    woods.volley(8)
    before = woods.last
    for _ in range(4):
        woods.restart()
        after = woods.wait(60, 10).last
        assert after is not before and after.frames == before.frames
        assert len(after.kept_sounds) == 8 and len(after.sightings) <= len(before.sightings)
        for name in ("position_sigma_m", "heading_sigma_rad", "shared_covariance_m2"):
            assert 0.97 < after.placements[name].sum() / before.placements[name].sum() < 1.15
    assert_located(woods.volley(3), 18)


def test_it_takes_over_the_map_of_0_7_0_with_what_that_has_learned():
    """The epoch is the last that release 0.7.0 made of the same eight shots."""
    woods, block = Woods(4).wait(6 * HOUR_S), Path(__file__).with_name("taught-0.7.0.epoch").read_bytes()
    woods.volley(8)
    before = woods.last = unpack_calibration(block, unpack_tables([block], {}))
    woods.restart()
    assert woods.wait(60, 10).last.frames == before.frames and len(woods.last.kept_sounds) == 8
    assert not len(Epoch(2, woods.last).discredited_since(Epoch(1, before)))
    assert np.abs((woods.last.placements["position_m"] - before.placements["position_m"])[:, :2]).max() < 10
    assert len(errors_rad := heading_errors_rad(woods)) > 30 and np.median(errors_rad) < 0.04
    assert_located(woods.volley(3), 18)


def test_a_survey_with_true_clocks_heights_and_compasses_is_sharp_before_any_sound():
    woods = Woods(2, options=CalibratorOptions(true_clocks=True))
    woods.clocks, woods.drifts = dict.fromkeys(ALL, (1, 0.0)), np.zeros(len(ALL))
    for array, tie in enumerate(woods.ties):
        heading_deg = float(90 - np.degrees(woods.headings[array])) % 360
        woods.ties[array] = msgspec.structs.replace(tie, alt_m=850.0, heading_deg=heading_deg)
    woods.restart()
    placements = woods.wait(HOUR_S).last.placements
    assert np.abs(placements["position_m"][:, 2] - 850).max() < 1
    assert len(errors_rad := heading_errors_rad(woods)) == len(ALL) and errors_rad.max() < 0.01
    assert_located(woods.fire(100j), 20)


def test_a_dated_tie_begins_a_placement_and_earlier_sounds_keep_the_old_one():
    woods = Woods(6).wait(6 * HOUR_S)
    woods.volley(4)
    array, moved_s = middlemost(woods), START_S + woods.now_s
    woods.put([array], [woods.places[array] + 120j])
    woods.calibrator.set_ties([*woods.ties, Tie(f"a{array}", *lat_lon(woods.places[array]), 6.0, moved_s)])
    old, new = (placements := woods.wait(HOUR_S).last.placements)[placements["array"] == array]
    assert old["until_s"] == new["from_s"] == moved_s and has_heading(old) and not has_heading(new)
    assert woods.error_m(array) < 10 and len(woods.last.kept_sounds) == 4


def test_a_test_sound_that_three_arrays_heard_gives_them_headings():
    woods = Woods(11).wait(6 * HOUR_S)
    near = sorted(ALL, key=lambda array: abs(woods.places[array]))[:3]
    everyone, woods.places = woods.places, {array: woods.places[array] for array in near}
    test = KnownSound(*lat_lon(0j), 4.0, START_S + woods.now_s + 20)
    woods.sound(woods.now_s + 1, 0j)
    woods.places = everyone
    assert not has_heading(woods.wait(HOUR_S).last.placements).any()
    woods.calibrator.set_test_sounds([test])
    woods.wait(60, 10)
    assert len(errors_rad := heading_errors_rad(woods)) == 3 and errors_rad.max() < 0.2


class NoDirections(Woods):
    def _report(self, array, time_s, doa, kind):
        super()._report(array, time_s, doa, kind)
        self._parts[-1]["reliability"] = self._parts[-1]["doa"] = 0


def test_arrays_with_no_directions_are_calibrated_by_their_times():
    woods = NoDirections(2).wait(6 * HOUR_S)
    assert_located(woods.volley(14)[8:], 25)
    assert not has_heading(woods.last.placements).any()


def test_a_sound_of_a_long_site_is_fitted_in_a_patch_and_leaves_the_far_end_alone(monkeypatch):
    sizes = []
    monkeypatch.setattr(
        fit,
        "inverse_by_parts",
        lambda matrix, own: sizes.append(len(matrix)) or inverse_by_parts(matrix, own),
    )
    woods = Woods(3, columns=40).wait(2 * HOUR_S)
    before = woods.last.placements
    lines = np.array([woods.fire(-4800 + place)[-1] for place in (0, 300j, -300j, 400, -300, 200 + 200j)])
    assert_located(lines[2:], 30)
    far = before["position_m"][:, 0] > np.median(before["position_m"][:, 0])
    assert (woods.last.placements["position_m"][far] == before["position_m"][far]).all()
    assert len(before) == 240 and max(sizes) <= (100 + 6) * TERMS + 100 * 3


def test_compasses_that_are_all_wrong_are_dropped_at_the_first_sound():
    woods = Woods(2)
    for array, tie in enumerate(woods.ties):
        woods.ties[array] = msgspec.structs.replace(
            tie, heading_deg=float(-np.degrees(woods.headings[array])) % 360
        )
    woods.restart()
    woods.wait(3 * HOUR_S).sound(woods.now_s + 1, 0j)
    assert 10 <= len(errors_rad := heading_errors_rad(woods.wait(20, 5).wait(HOUR_S))) < 25
    assert errors_rad.max() < 0.3
    assert_located(woods.volley(8), 30)
    assert len(errors_rad := heading_errors_rad(woods)) > 25 and errors_rad.max() < 0.3


def test_a_restart_takes_up_no_compass_that_sounds_had_discredited():
    woods = Woods(2)
    for array, tie in enumerate(woods.ties):
        woods.ties[array] = msgspec.structs.replace(
            tie, heading_deg=float(-np.degrees(woods.headings[array])) % 360
        )
    woods.restart()
    woods.wait(3 * HOUR_S).fire(0j)
    before = has_heading(woods.last.placements)
    woods.restart()
    assert 10 <= before.sum() < 25 and (has_heading(woods.wait(HOUR_S).last.placements) == before).all()


def test_a_large_site_is_not_fitted_again_for_each_array_that_joins_it(monkeypatch):
    sizes = []
    monkeypatch.setattr(
        fit,
        "inverse_by_parts",
        lambda matrix, own: sizes.append(len(matrix)) or inverse_by_parts(matrix, own),
    )
    woods = Woods(3, columns=80)
    ties, woods.ties = woods.ties, woods.ties[:-40]
    woods.restart()
    woods.wait(700, 10)
    assert woods.num_epochs > 10 and len(sizes) < 5 * woods.num_epochs
    sizes.clear()
    woods.calibrator.set_ties(ties)
    assert (woods.wait(HOUR_S).last.arrays["clock"] >= 0).all() and len(sizes) < 4
    assert_located(np.array([woods.fire(place)[-1] for place in (-9000, 100j, 7000)]), 200)
