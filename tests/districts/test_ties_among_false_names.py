"""Arrays that a crew has tied need a district, however many false names the site has heard."""

import numpy as np
import pytest

from soundfix.districts.cutting.planner import SitePlanner
from soundfix.districts.cutting.site_map import SiteMap
from soundfix.districts.plan import WHOLE_SITE
from soundfix.model.tie import Tie
from tests.support.calibrate.woods import ORIGIN, lat_lon
from tests.support.districts.cutting_by_places import map_of
from tests.support.districts.large_sites import Park
from tests.support.locate.forest import START_S, numbered
from tests.support.site.stage import heartbeats

PLACES = np.array([275 * complex(column, row) for column in range(8) for row in range(4)])
NUM_MAPPED = 16


@pytest.mark.parametrize("num_false", [3900, 4100])
def test_newly_tied_arrays_are_given_to_a_calibrator(num_false):
    true, names = range(len(PLACES)), range(len(PLACES) + num_false)
    reports = numbered(heartbeats([1.0, 2.0], names), heartbeats(np.arange(10.0, 300.0, 10.0), true))
    park = Park([f"a{array}" for array in names], None, None, reports)
    planner, plan = SitePlanner(park.roster(hints=False), park.run_searches), WHOLE_SITE
    ties = [Tie(f"a{array}", *lat_lon(PLACES[array]), 5.0) for array in true]
    site = SiteMap.of(map_of(np.column_stack([PLACES.real, PLACES.imag])[:NUM_MAPPED], ORIGIN))
    planner.set_ties(ties[:NUM_MAPPED])
    for time_s in range(2, 301, 2):
        if time_s == 30:
            planner.set_ties(ties)
        planner.observe(park.between(START_S + time_s - 2, START_S + time_s))
        plan = planner.replan(START_S + time_s, plan, site).plan or plan
    read = {array for district in plan.districts for array in plan.read(district, len(names)).tolist()}
    assert sorted(set(true) - read) == []
