"""Ellipses cover an error that many ties share, once sounds have shown it."""

import numpy as np
import pytest

from tests.support.calibrate.woods import HOUR_S, Woods


def fired(wrong_m, count):
    woods = Woods(1, wrong_m=wrong_m).wait(3 * HOUR_S)
    for _ in range(count):
        woods.sound(woods.now_s + 1, woods.rng.uniform(-600, 600, 2) @ [1, 1j])
        woods.wait(20, 5).wait(HOUR_S)
    return woods


@pytest.mark.parametrize("offset_m", [30 + 25j, 90 - 40j])
def test_ellipses_cover_an_offset_that_one_crew_s_ties_share(offset_m):
    woods = fired({array: offset_m for array, place in Woods(1).places.items() if place.real < 0}, 16)
    errors_m, majors_m = np.array([woods.fire(place)[-1] for place in (-500, -400 + 400j, 0j, 450)]).T
    assert woods.last.frames[0].unconfirmed
    assert (errors_m < majors_m).all() and majors_m.max() < 2.5 * abs(offset_m)


def test_scattered_blunders_widen_no_ellipse():
    errors_m = np.random.default_rng(0).normal(0, 45, (5, 2)) @ [1, 1j]
    woods = fired(dict(enumerate(errors_m)), 16)
    assert not woods.last.frames[0].unconfirmed and woods.fire(0j)[-1, 1] < 20


def test_a_few_adjoining_ties_that_share_an_offset_are_outvoted():
    places = Woods(1).places
    woods = fired(dict.fromkeys(sorted(places, key=lambda array: abs(places[array]))[:4], 120j), 20)
    assert len(woods.last.rejected_ties) == 4
    assert not woods.last.frames[0].unconfirmed and woods.fire(0j)[-1, 1] < 25
