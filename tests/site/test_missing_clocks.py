"""Recalibrating never retracts a right event: a clock that is missing refutes nothing."""

from dataclasses import replace

import numpy as np
import pytest

from soundfix.model.calibration import CHANGE, NO_ROW, Reason
from tests.support.locate.forest import START_S, changed
from tests.support.site.past import assert_at_their_spots, out_by
from tests.support.site.stage import GROVE, Stage, shots

TIMES_S = [10, 20, 30, 40]
WITHHELD = replace(
    changed(GROVE, "arrays", clock=NO_ROW, placement=NO_ROW, reason=Reason.UNEXPLAINED),
    clocks=GROVE.clocks[:0],
    placements=GROVE.placements[:0],
)


def with_changes(calibration, what, arrays, step_s=0.0):
    changes = np.zeros(len(arrays), CHANGE)
    changes["number"], changes["array"] = 1 + np.arange(len(arrays)), arrays
    changes["what"], changes["step_s"] = what, step_s
    return replace(calibration, changes=changes)


def located(calibration=GROVE):
    stage = Stage(shots(*TIMES_S), calibration=calibration)
    stage.until(80)
    return stage


def assert_none_was_retracted(stage):
    assert {line.location.status for line in stage.feed} == {"located"}
    assert_at_their_spots(stage, TIMES_S)


@pytest.mark.parametrize("turned", [range(0, 49, 5), range(49)])
def test_a_turn_that_is_found_while_a_district_is_withheld_retracts_nothing(turned):
    stage = located()
    stage.adopt(with_changes(WITHHELD, Reason.TURNED, turned))
    stage.until(140)
    assert_none_was_retracted(stage)


def test_events_stand_whose_clocks_were_ended_a_little_before_a_move():
    stage = located()
    ended = changed(GROVE, "clocks", until_array_time_s=START_S + 25 + GROVE.clocks["offset_s"])
    stage.adopt(with_changes(ended, Reason.MOVED, range(49)))
    stage.until(140)
    assert_none_was_retracted(stage)


def test_a_withdrawal_while_a_district_is_withheld_takes_out_only_its_own_reports():
    stage = located()
    names = {line.reports[0][0] for line in stage.standing()}
    stage.adopt(WITHHELD)
    stage.withdraw(*(int(name[1:]) for name in names))
    stage.until(140)
    assert_none_was_retracted(stage)
    assert not names & {report[0] for line in stage.standing() for report in line.reports}


@pytest.mark.parametrize("restarts", [False, True])
def test_a_misdated_event_that_had_to_stand_is_corrected_when_its_clocks_return(restarts):
    stage = located(out_by(600.0))
    events = [line.event for line in stage.standing()]
    stage.adopt(with_changes(WITHHELD, Reason.CLOCK_STEPPED, range(49), -600.0))
    stage.until(140)
    if restarts:
        stage.restart()
    stage.adopt(with_changes(GROVE, Reason.CLOCK_STEPPED, range(49), -600.0))
    stage.until(240)
    assert [line.event for line in stage.standing()] == events
    assert_at_their_spots(stage, TIMES_S)


def test_an_epoch_may_have_fewer_arrays_than_the_one_before():
    stage = located(replace(GROVE, arrays=np.append(GROVE.arrays, WITHHELD.arrays[:1])))
    stage.adopt(GROVE)
    stage.until(100)
    assert_none_was_retracted(stage)
