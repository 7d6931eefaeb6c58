"""Worlds of `test_any_order.py` with no heartbeats, whose clocks step beside an outage of days."""

import pytest

from tests.support.site import troubles
from tests.support.site.any_order import Played, faults_of


def test_bounds_still_allow_for_a_hidden_step_back_in_an_old_backlog_after_a_restart():
    assert "outside its bounds" not in Played(troubles.draw(7878)).faults_on_the_way()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/rare-faults-in-any-order.md")
def test_no_shot_is_lost_in_an_outage_of_two_months_in_which_some_clocks_step():
    assert "lost" not in faults_of(troubles.draw(7889))
