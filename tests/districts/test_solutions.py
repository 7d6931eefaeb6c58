"""A district's solutions of shots reach the site's epoch in its frame and time, with the seams' errors."""

from dataclasses import replace

import numpy as np
import pytest

from soundfix.districts.compose import compose
from soundfix.model.calibration import Calibration
from soundfix.model.sightings import SOLUTION
from soundfix.site.backfill.solutions import new_solutions
from tests.support.districts.drawn import NOW_S, DrawnSite


def solved(version, hearers):
    """Return the rows of a shot at the first of its hearers, when that one's clock showed `NOW_S`."""
    rows, found = np.zeros(len(hearers), SOLUTION), version.calibration
    rows["array"], rows["report_id"], rows["num_reports"] = hearers, version.arrays[hearers], len(hearers)
    rows["position_m"], rows["covariance_m2"] = found.placements["position_m"][hearers[0]], (9, 0, 9)
    rows["time_s"] = NOW_S - found.clocks["offset_s"][hearers[0]]
    return rows


def test_a_shot_within_a_district_is_proposed_and_one_across_its_border_is_not():
    site = DrawnSite(2, 1, 400, 30, 1.0, 1, side_m=5000.0)
    version = site.versions[1]
    is_own = site.plan.home_of(version.arrays) == version.district
    own, foreign = np.flatnonzero(is_own), np.flatnonzero(~is_own)
    rows = np.concatenate([solved(version, own[:5]), solved(version, np.append(own[5:9], foreign[0]))])
    site.versions[1] = replace(version, calibration=replace(version.calibration, solutions=rows))
    found = compose(site.plan, site.maker().advance(NOW_S).stitch, site.versions)
    (proposal,) = new_solutions(Calibration(), found)
    array = found.arrays[version.arrays[own[0]]]
    assert proposal.report_ids == version.arrays[own[:5]].tolist()
    place_m = found.placements["position_m"][array["placement"], :2]
    assert (proposal.fix.x_m, proposal.fix.y_m) == pytest.approx(place_m, abs=0.1)
    assert proposal.time_s == pytest.approx(NOW_S - found.clocks["offset_s"][array["clock"]], abs=0.01)
    assert min(proposal.fix.covariance_m2[::2]) > 9
