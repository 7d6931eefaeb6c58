"""No step of a core grows with the work that its repair jobs have been given."""

import itertools
import math
from unittest.mock import Mock

import pytest

from tests.support.locate.forest import START_S
from tests.support.site.stage import Stage, shots
from tests.support.site.unplaced import stage_of

TIMES_S = range(10, 70, 3)


def test_many_withdrawals_share_their_reading_of_the_feed():
    stage = Stage(shots(*TIMES_S, count=30))
    stage.until(90)
    page_before = stage.history.page_before = Mock(wraps=stage.history.page_before)
    stage.withdraw(*range(0, 49, 3))
    stage.until(90.25)
    assert page_before.call_count <= 1
    stage.until(150)
    assert page_before.call_count < 5 and not stage.site.busy
    assert len(stage.standing()) == len(TIMES_S)
    assert not [name for line in stage.standing() for name, *_ in line.reports if int(name[1:]) % 3 == 0]


def test_a_withdrawal_that_comes_while_others_are_read_back_misses_no_event():
    stage = Stage(shots(*TIMES_S, count=30))
    stage.until(90)
    for count in range(1, 12):
        stage.withdraw(*range(0, 4 * count, 4))
        stage.until(stage.now_s + 1)
    stage.until(200)
    assert len(stage.standing()) == len(TIMES_S) and not stage.site.busy
    assert not [
        name
        for line in stage.standing()
        for name, *_ in line.reports
        if name in {f"a{4 * n}" for n in range(11)}
    ]


def test_a_slow_job_ends_a_step_s_repairs_and_the_next_step_begins_with_the_others():
    stage = Stage(shots(10))
    stage.until(20)
    ticks, ran, repairs = itertools.count(), [], stage.site._leader.repairs
    repairs._works = [lambda _, job=job: ran.append((stage.now_s, job)) for job in range(3)]
    repairs._next_work, stage.site.timer = 0, lambda: 0.03 * next(ticks)
    stage.until(21)
    assert ran == [(20.25, 0), (20.5, 1), (20.75, 2), (21.0, 0)]


@pytest.mark.parametrize(("read_s", "told_s"), [(66, 66), (math.inf, 59 + 12)])
def test_a_shot_with_no_position_waits_for_the_feed_s_past_but_not_for_long(read_s, told_s):
    stage = stage_of(shots(60.0))
    stage.until(59)
    stage.site._published.read_back = lambda now_s: now_s >= START_S + read_s
    stage.until(told_s - 0.5)
    assert not stage.standing("delayed")
    stage.until(told_s + 2)
    assert [(line.kind, line.heard_by) for line in stage.standing("delayed")] == [("gunshot", 12)]
