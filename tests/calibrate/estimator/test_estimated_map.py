"""The estimator keeps a quiet site's map, and a live locator reads reports by its epochs."""

import numpy as np

from soundfix.calibrate.options import CalibratorOptions
from soundfix.model.calibration import State, has_heading
from tests.support.calibrate.tied_map import ALL, assert_located, heading_errors_rad, middlemost
from tests.support.calibrate.woods import HOUR_S, Woods

ON = CalibratorOptions(one_estimator=True)


def test_the_first_shot_is_located_by_times_alone_and_each_one_sharpens_the_map():
    woods = Woods(1, options=ON).wait(6 * HOUR_S)
    assert not has_heading(woods.last.placements).any()
    assert_located(woods.fire(100 + 50j), 200)
    assert len(errors_rad := heading_errors_rad(woods)) >= 10 and np.median(errors_rad) < 0.1
    assert_located(woods.volley(10), 18)


def test_restarts_count_no_evidence_twice():
    woods = Woods(3, options=ON).wait(6 * HOUR_S)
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


def test_it_takes_over_the_default_map_with_what_that_has_learned():
    woods = Woods(4).wait(6 * HOUR_S)
    woods.volley(8)
    before, woods.options = woods.last, ON
    woods.restart()
    assert woods.wait(60, 10).last.frames == before.frames and len(woods.last.kept_sounds) == 8
    assert len(errors_rad := heading_errors_rad(woods)) > 30 and np.median(errors_rad) < 0.04
    assert_located(woods.volley(3), 18)


def test_sounds_place_an_array_with_no_tie_and_one_whose_tie_is_a_blunder():
    untied, wrong = sorted(ALL, key=lambda array: abs(Woods(5).places[array]))[:2]
    woods = Woods(5, untied=[untied], wrong_m={wrong: 200j}, options=ON).wait(6 * HOUR_S)
    assert woods.last.arrays["state"][untied] == State.CALIBRATING
    assert_located(woods.volley(12), 20)
    for _ in range(2):
        assert woods.error_m(untied) < 20 and woods.error_m(wrong) < 20
        assert [array for array, _ in woods.last.rejected_ties] == [wrong]
        woods.restart()
        woods.wait(HOUR_S)


def test_a_moved_array_gets_a_new_placement_and_its_tie_stays_with_the_old():
    woods = Woods(7, options=ON).wait(6 * HOUR_S)
    woods.volley(8)
    array = middlemost(woods)
    woods.put([array], [woods.places[array] + 150 - 100j])
    assert_located(woods.wait(HOUR_S).volley(10), 20)
    assert woods.error_m(array) < 25 and not woods.last.rejected_ties
    assert (woods.last.placements["array"] == array).sum() == 2
