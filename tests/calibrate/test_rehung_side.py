"""A quiet site, or one side of it, is rehung on other trees, with no new ties."""

import numpy as np

from tests.support.calibrate.woods import HOUR_S, Woods
from tests.support.open_bugs import open_bug


def with_the_west_rehung():
    woods = Woods(2, columns=10).wait(3 * HOUR_S)
    for x_m in np.linspace(-1100, 1100, 10):
        woods.fire(x_m + 1j * woods.rng.uniform(-500, 500))
    west = [array for array, place in woods.places.items() if place.real < -275]
    woods.put(west, [woods.places[array] + woods.rng.normal(0, 60, 2) @ [1, 1j] for array in west])
    woods.wait(2 * HOUR_S)
    return woods


def test_shots_are_located_again_among_arrays_that_were_rehung_75_m_away():
    woods = with_the_west_rehung()
    shots = [woods.fire(-900 + woods.rng.uniform(-400, 400, 2) @ [1, 1j]) for _ in range(10)]
    assert sum(len(lines) > 0 and lines[-1, 0] < lines[-1, 1] for lines in shots[5:]) >= 4


def test_ellipses_hold_among_arrays_that_were_rehung_75_m_away():
    woods = with_the_west_rehung()
    shots = [woods.fire(place) for place in -900 + woods.rng.uniform(-400, 400, (16, 2)) @ [1, 1j]]
    errors_m, majors_m = np.concatenate([lines[-1:] for lines in shots]).T
    assert len(errors_m) >= 12 and (errors_m > majors_m).sum() <= 1


def rehang_in_turn(woods, shift_m, turns=True):
    route = sorted(
        woods.places, key=lambda k: (line := woods.places[k].real // 275, woods.places[k].imag * (-1) ** line)
    )
    for array in route:
        woods.put([array], [woods.places[array] + shift_m], None if turns else [woods.headings[array]])
        woods.wait(900)
    return woods.wait(HOUR_S)


def test_ellipses_allow_for_a_crew_having_rehung_all_arrays_30_m_east_before_the_first_shot():
    woods = rehang_in_turn(Woods(3).wait(3 * HOUR_S), 30)
    errors_m, majors_m = woods.volley(8).T
    assert (errors_m < majors_m).all() and majors_m.min() < 70 and woods.last.frames[0].unconfirmed


def test_bearings_clear_the_arrays_that_a_crew_has_rebooted_and_not_touched():
    woods = Woods(2).wait(3 * HOUR_S)
    woods.volley(12)
    assert rehang_in_turn(woods, 0, turns=False).last.frames[0].unconfirmed
    assert woods.volley(6)[-1, 1] < 20 and not woods.last.frames[0].unconfirmed


def test_a_power_cut_before_the_first_shot_is_no_crew():
    woods = Woods(3).wait(3 * HOUR_S)
    woods.put(list(woods.places), list(woods.places.values()), list(woods.headings.values()))
    assert not woods.wait(2 * HOUR_S).last.frames[0].unconfirmed


def test_a_site_that_is_rehung_alike_before_its_first_shot_sends_what_one_after_a_power_cut_does():
    logs = []
    for shift_m in (0, 30):
        woods = Woods(3).wait(3 * HOUR_S)
        woods.put(list(woods.places), [place + shift_m for place in woods.places.values()])
        for place in (100j, -300, 250 - 400j):
            woods.wait(HOUR_S).fire(place + shift_m)
        logs.append(np.concatenate(woods.log))
    for name in ("array", "boot", "array_time_s", "received_s", "doa"):
        assert np.allclose(logs[0][name], logs[1][name], rtol=0, atol=1e-6)


@open_bug("journal/bugs/rehung-on-nearby-trees.md")
def test_ellipses_allow_for_all_arrays_having_been_rehung_30_m_east_and_switched_on_together():
    woods = Woods(3).wait(3 * HOUR_S)
    woods.put(list(woods.places), [place + 30 for place in woods.places.values()])
    errors_m, majors_m = woods.wait(2 * HOUR_S).volley(6).T
    assert np.sum(errors_m > majors_m) <= 1
