"""All clocks step back by 1.6 s, with no heartbeats, a minute before twelve quiet days."""

import pytest

from tests.support.site import troubles
from tests.support.site.any_order import Played

STEP_S = 429.0


@pytest.fixture(scope="module")
def played():
    return Played(troubles.draw(9111))


def test_no_shot_is_lost_and_those_before_the_step_stay_right(played):
    faults = played.faults_at_the_end()
    assert "lost" not in faults and all(min(times_s) > STEP_S for times_s in faults.values())


def test_the_shots_after_the_step_are_right_too(played):
    assert not played.faults_at_the_end() and not played.faults_on_the_way()
