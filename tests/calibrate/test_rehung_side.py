"""A quiet site, or one side of it, is rehung on other trees, with no new ties."""

import numpy as np

from tests.support.calibrate.woods import HOUR_S, Woods
from tests.support.open_bugs import open_bug


@open_bug("journal/bugs/rehung-arrays-are-set-aside.md")
def test_shots_are_located_again_among_arrays_that_were_rehung_75_m_away():
    woods = Woods(2, columns=10).wait(3 * HOUR_S)
    for x_m in np.linspace(-1100, 1100, 10):
        woods.fire(x_m + 1j * woods.rng.uniform(-500, 500))
    west = [array for array, place in woods.places.items() if place.real < -275]
    woods.put(west, [woods.places[array] + woods.rng.normal(0, 60, 2) @ [1, 1j] for array in west])
    woods.wait(2 * HOUR_S)
    shots = [woods.fire(-900 + woods.rng.uniform(-400, 400, 2) @ [1, 1j]) for _ in range(10)]
    assert sum(len(lines) > 0 and lines[-1, 0] < lines[-1, 1] for lines in shots[5:]) >= 4


@open_bug("journal/bugs/rehung-on-nearby-trees.md")
def test_ellipses_allow_for_all_arrays_having_been_rehung_30_m_east_before_the_first_shot():
    woods = Woods(3).wait(3 * HOUR_S)
    woods.put(list(woods.places), [place + 30 for place in woods.places.values()])
    errors_m, majors_m = woods.wait(2 * HOUR_S).volley(6).T
    assert np.sum(errors_m > majors_m) <= 1
