"""A new site's survey gives it a map, though false names outnumber its arrays."""

import numpy as np

from soundfix.calibrate.tied.plan import is_from_ties
from soundfix.model.report import HEARTBEAT_KIND
from tests.support.calibrate.tied_map import assert_located
from tests.support.calibrate.woods import HOUR_S, NUM_ARRAYS, Woods


def with_other_names(count, beats_s):
    woods = Woods(1)
    for array in range(NUM_ARRAYS, NUM_ARRAYS + count):
        woods.roster.arrays.add(f"x{array}")
        woods.clocks[array], woods.headings[array] = (1, 0.0), 0.0
    woods.drifts, woods.lags_s = (np.pad(each, (0, count)) for each in (woods.drifts, woods.lags_s))
    for array in range(NUM_ARRAYS, NUM_ARRAYS + count):
        for time_s in beats_s:
            woods._report(array, time_s, np.ones(3), HEARTBEAT_KIND)
    return woods.wait(3 * HOUR_S)


def test_names_that_have_fallen_silent_do_not_count_against_a_survey():
    assert_located(with_other_names(80, [1.0, 2.0]).volley(3), 60)


def test_but_untied_arrays_that_go_on_reporting_do():
    assert not is_from_ties(with_other_names(80, np.arange(1.0, 3 * HOUR_S, 600)).last)
