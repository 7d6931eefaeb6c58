"""Shots from beyond a site's rim say nothing against its map."""

import math

import pytest

from tests.support.locate.coincidences import QUIET
from tests.support.locate.forest import hear
from tests.support.site.lost_sounds import beating
from tests.support.site.stage import GROVE

RIM_M = 800.0

pytestmark = pytest.mark.parametrize("beyond_m", [300, 1300, 2000])


@pytest.fixture
def stage(beyond_m):
    """Two shots outside the site, and then one inside."""
    outside = (hear(GROVE, RIM_M + beyond_m, 100.0, time_s, 15) for time_s in (60.0, 300.0))
    stage = beating(*outside, hear(GROVE, 500.0, 100.0, 500.0, 16), calibration=QUIET)
    stage.until(530)
    return stage


def test_the_region_stays_healthy(stage):
    assert {state for _, state in stage.states} == {"healthy"}


def test_the_next_shot_inside_keeps_its_small_ellipse(stage):
    assert stage.standing()[-1].ellipse.semi_major_m < 30


def test_each_is_located_as_a_gunshot_within_its_ellipse(stage, beyond_m):
    assert not stage.standing("delayed")
    assert [line.kind for line in stage.standing()] == ["gunshot"] * 3
    for line in stage.standing()[:2]:
        assert math.dist((line.x, line.y), (RIM_M + beyond_m, 100.0)) < line.ellipse.semi_minor_m
