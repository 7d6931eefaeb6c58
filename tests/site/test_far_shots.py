"""A loud shot from beyond the rim is located, or else announced with an area that holds it."""

from dataclasses import replace

import numpy as np
import pytest

from soundfix.locate.batch import associate
from soundfix.model import earth
from soundfix.model.calibration import Frame
from soundfix.model.report import OTHER_KIND
from soundfix.store.queries.types import holds
from tests.support.locate.coincidences import NEW, QUIET
from tests.support.locate.forest import changed, hear, numbered
from tests.support.site.lost_sounds import beating, regions
from tests.support.site.stage import GROVE, held_until
from tests.support.site.unplaced import ORIGIN

TIED = replace(GROVE, frames=(Frame("f1", origin_lat_lon=ORIGIN),))


@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize("spot_m", [(2200, 100), (-2500, 2000), (300, -4000)])
def test_one_that_is_not_located_is_announced_as_distant(spot_m, is_late):
    reports = hear(GROVE, *spot_m, 60.0, 18)
    stage = beating(held_until(reports, 130.0) if is_late else reports, calibration=TIED)
    stage.until(250)
    (line,) = stage.standing("delayed")
    assert (line.kind, line.may_be) == ("gunshot", "distant")
    assert holds(line.region_bbox, *earth.projection(ORIGIN)(*spot_m, inverse=True))
    assert regions(stage) == {("healthy", None)}


def test_the_reports_that_a_far_shot_s_line_has_no_need_of_make_no_second_event():
    reports = hear(GROVE, 2900.0, 100.0, 60.0, 40)
    # The first arrays fix it so much better than the others that those earn it no revision.
    clocks = changed(QUIET, "clocks").clocks
    clocks["offset_sigma_s"][reports["array"][25:]] = 0.1
    stage = beating(reports, calibration=replace(QUIET, clocks=clocks))
    stage.until(120)
    (line,) = stage.standing()
    assert line.heard_by < 35
    assert not stage.standing("delayed")


def test_on_vague_clocks_every_ellipse_has_a_width_and_a_likely_length():
    rng, found = np.random.default_rng(0), []
    calibration = changed(NEW, "placements", lag_slope_sigma_s_per_m=2e-4)
    for _ in range(150):
        spot_m = rng.uniform(1100, 2000) * np.exp(1j * rng.uniform(0, 6.28))
        reports = hear(GROVE, spot_m.real, spot_m.imag, 60.0, 45)
        reports["array_time_s"] += rng.normal(0, 0.1, 45)
        found += associate(numbered(reports), calibration, np.ones(49, bool)).sounds["covariance_m2"].tolist()
    assert len(found) > 100
    variances_m2 = np.linalg.eigvalsh(found)
    assert variances_m2.min() > 1
    assert variances_m2.max() < 4000**2


def mislabelled(reports, chosen):
    reports["kind"][chosen] = OTHER_KIND
    return reports


def test_wrong_labels_at_its_last_arrays_do_not_retract_it():
    stage = beating(mislabelled(hear(GROVE, 2300.0, 100.0, 60.0, 24), slice(16, None)), calibration=QUIET)
    stage.until(120)
    assert {(line.location.status, line.location.kind) for line in stage.feed} == {("located", "gunshot")}


def test_one_whose_hearers_are_scattered_and_disagree_is_still_announced():
    reports = hear(GROVE, 3000.0, 100.0, 60.0, 35)[np.arange(35) % 3 > 0]
    stage = beating(mislabelled(reports, slice(1, None, 4)), calibration=TIED)
    stage.until(120)
    assert [(line.kind, line.may_be) for line in stage.standing("delayed")] == [("gunshot", "distant")]
