"""Names that report once, as garbled ones do, are not counted among the arrays that need ties."""

import numpy as np

from tests.support.calibrate.plain import OTHER, Plain
from tests.support.calibrate.woods import HOUR_S, NUM_ARRAYS, Woods


def among_strangers(woods):
    strangers = range(NUM_ARRAYS, 5 * NUM_ARRAYS)
    woods.put(strangers, np.zeros(len(strangers)))
    for array in strangers:
        Plain._report(woods, array, woods.rng.uniform(0, 600), np.ones(3), OTHER)
    woods.take_up(strangers)
    return woods.wait(HOUR_S, 300)


def test_strangers_do_not_keep_a_site_from_its_first_map():
    error_m, major_m = among_strangers(Woods(1)).fire(100j)[-1]
    assert error_m < major_m < 150


def test_a_few_ties_give_no_map_among_strangers_either():
    assert not among_strangers(Woods(1, untied=range(6, NUM_ARRAYS))).last.frames
