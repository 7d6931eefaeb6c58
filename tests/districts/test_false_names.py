"""Names that no sound links to any array should not change how a site is calibrated."""

from dataclasses import replace

import numpy as np
import pytest

from soundfix.districts.cutting.planner import SitePlanner
from soundfix.districts.cutting.site_map import SiteMap
from soundfix.districts.plan import NO_DISTRICT, WHOLE_SITE
from tests.support.districts.large_sites import Park
from tests.support.locate.forest import START_S, numbered
from tests.support.site.stage import GROVE, heartbeats, shots


@pytest.mark.parametrize("num_false", [3900, 4000, 20_000])
def test_false_names_do_not_cut_a_small_site_into_districts(num_false):
    arrays = range(len(GROVE.arrays) + num_false)
    park = Park([f"a{n}" for n in arrays], None, None, numbered(heartbeats([1.0], arrays), shots(5, 25, 45)))
    planner, plan = SitePlanner(park.roster(hints=False), park.run_searches), WHOLE_SITE
    for time_s in range(2, 61, 2):
        planner.observe(park.between(START_S + time_s - 2, START_S + time_s))
        plan = planner.replan(START_S + time_s, plan, SiteMap.of(GROVE)).plan or plan
    assert plan.default_home != NO_DISTRICT


@pytest.mark.parametrize("site", [SiteMap(), SiteMap.of(GROVE)], ids=["no map", "mapped"])
def test_once_false_names_have_lapsed_one_calibrator_has_every_true_array(site):
    true, arrays = len(GROVE.arrays), range(len(GROVE.arrays) + 4200)
    park = Park([f"a{n}" for n in arrays], None, None, numbered(heartbeats([1.0], arrays)))
    planner, plan = SitePlanner(roster := park.roster(hints=False), park.run_searches), WHOLE_SITE
    for time_s in range(2, 121, 2):
        if time_s == 20:
            site = replace(site, absent=np.arange(true, len(arrays)))
        if time_s == 80:
            roster.arrays.add("newcomer")
        plan = planner.replan(START_S + time_s, plan, site).plan or plan
    (district,) = plan.districts
    assert plan.read(district, len(roster.arrays)).tolist() == [*range(true), len(arrays)]
