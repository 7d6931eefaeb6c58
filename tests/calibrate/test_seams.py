"""A seam between two crews' ties is found and kept on a site of any size, and nothing else passes for one."""

import pytest

from tests.support.calibrate.woods import HOUR_S, Woods
from tests.support.open_bugs import open_case

COLUMNS = 30


def fire(woods, count, middle):
    for _ in range(count):
        woods.sound(woods.now_s + 1, middle + woods.rng.uniform(-700, 700, 2) @ [1, 1j])
        woods.wait(20, 5).wait(600)


def test_a_seam_widens_ellipses_far_from_it_until_its_ties_are_replaced():
    right = Woods(1, columns=COLUMNS)
    wrong_m = {array: 70j for array, place in right.places.items() if place.real < 0}
    woods = Woods(1, wrong_m=wrong_m, columns=COLUMNS).wait(3 * HOUR_S)
    for count, middle in ((12, 0), (3, -3300), (3, 3300)):
        fire(woods, count, middle)
        assert woods.last.frames[0].unconfirmed
    error_m, major_m = woods.fire(-3600)[-1]
    assert 50 < error_m < major_m < 175
    woods.calibrator.set_ties(right.ties)
    fire(woods, 2, 0)
    error_m, major_m = woods.fire(-3600)[-1]
    assert not woods.last.frames[0].unconfirmed and error_m < major_m < 50


def test_a_slower_gateway_is_no_seam():
    woods = Woods(13)
    woods.lags_s = woods.lags_s / 5 + [0.1 + 0.3 * (place.real > 0) for place in woods.places.values()]
    woods.wait(3 * HOUR_S)
    for _ in range(4):
        assert len(woods.fire()) and not woods.last.frames[0].unconfirmed


@pytest.mark.parametrize("seed", [open_case(2, reason="journal/bugs/offset-ties-are-confirmed.md"), 3, 4])
def test_ellipses_cover_a_slight_shared_offset_from_the_first_shots(seed):
    wrong_m = {array: 35j for array, place in Woods(seed).places.items() if place.real < 0}
    errors_m, majors_m = (woods := Woods(seed, wrong_m=wrong_m)).wait(3 * HOUR_S).volley(12).T
    assert (errors_m > majors_m).sum() <= 1 and majors_m[-1] < 70 and woods.last.frames[0].unconfirmed
