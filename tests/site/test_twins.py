"""A shot that some arrays date wrongly has one event, and a shot that nothing locates keeps its own."""

from dataclasses import replace

import numpy as np
import pytest

from tests.support.locate.forest import START_S, hear
from tests.support.site import troubles
from tests.support.site.any_order import CLOSE_S, Played, widths_s
from tests.support.site.stage import DAY_S, GROVE, SPOTS_M, held_until
from tests.support.site.unplaced import NO_MAP, stage_of

MAP = replace(GROVE, clocks=GROVE.clocks.copy())
"""Its clocks do not reach back to 1970."""
MAP.clocks["from_array_time_s"] = START_S - DAY_S


def backlog(time_s, spot=0, dated=True, undated=True):
    """Every other hearer has restarted in the outage, and counts from 1970 under its old boot number."""
    reports = held_until(hear(GROVE, *SPOTS_M[spot], time_s, 14), 600.0)
    has_restarted = reports["array"] % 2 == 1
    reports["array_time_s"][has_restarted] -= START_S
    return reports[np.where(has_restarted, undated, dated)]


def played(*reports, has_map):
    stage = stage_of(*reports, calibration=MAP if has_map else NO_MAP)
    stage.until(1000, step_s=1.0)
    if not has_map:
        stage.adopt(MAP)
    stage.until(1400, step_s=1.0)
    stage.leap(30 * DAY_S)
    stage.until(30 * DAY_S + 200, step_s=1.0)
    return stage


def test_the_undated_reports_of_a_located_shot_get_no_line():
    stage = played(backlog(200.0), has_map=True)
    assert stage.times_s() == [200.0]
    assert {each.location.status for each in stage.feed} == {"located"}


def test_a_line_that_they_had_first_is_merged_into_the_shot_once_that_is_located():
    stage = played(backlog(200.0), has_map=False)
    (shot,), (twin,) = stage.standing(), stage.standing("retracted")
    assert twin.merged_into == shot.event
    assert not stage.standing("delayed")


@pytest.mark.parametrize("has_map", [False, True])
def test_a_shot_from_another_spot_that_came_with_it_keeps_its_line(has_map):
    stage = played(backlog(200.0, undated=False), backlog(300.0, spot=3, dated=False), has_map=has_map)
    assert stage.times_s() == [200.0]
    assert len(stage.standing("delayed")) == 1


@pytest.mark.parametrize("has_map", [False, True])
def test_so_does_a_second_shot_from_the_same_spot(has_map):
    stage = played(backlog(200.0), backlog(300.0, dated=False), has_map=has_map)
    assert stage.times_s() == [200.0]
    assert stage.standing("delayed")
    assert not stage.standing("retracted")


def test_shots_that_a_step_back_made_pass_for_a_queue_stand_once_whether_or_not_they_are_located():
    """Two of them have too few datable reports to be located. They were real, so their lines stand."""
    world = Played(troubles.draw(5))
    faults = world.faults_at_the_end()
    assert not world.faults_on_the_way() and faults.keys() <= {"misdated", "unsettled"}
    assert len(faults.get("misdated", ())) <= 5
    unlocated = [each for each in world.standing if each.location.status != "located"]
    assert len(unlocated) <= 2
    for event in unlocated:
        shot, is_real = world.shot(event)
        assert is_real and event.location.incident and not world.locatable[shot]
    assert np.quantile(widths_s(world.standing) - world.hidable_lags_s(world.standing), 0.8) < CLOSE_S
