"""A seam between two crews' ties is found, and kept, on a site that no one patch covers."""

from tests.calibrate.woods import HOUR_S, Woods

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
