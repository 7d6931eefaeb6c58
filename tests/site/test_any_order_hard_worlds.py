"""The worlds of `test_any_order.py` that once went wrong. They are apart so that both run side by side."""

import pytest

from tests.support.open_bugs import open_bug
from tests.support.site.any_order import assert_is_right


@pytest.mark.parametrize("seed", [12, 51, 102, 129, 213, 217])
def test_a_world_that_once_misdated_or_doubled_a_shot_ends_right(seed):
    assert_is_right(seed)


@open_bug("journal/bugs/undatable-shots-are-only-announced.md")
def test_shots_that_a_step_back_made_pass_for_a_queue_weeks_ago_are_within_their_bounds():
    assert_is_right(5, may_be_misdated=5)


def test_shots_of_the_four_seconds_that_the_clocks_showed_twice_stand_once_and_within_their_bounds():
    assert all(abs(time_s - 919) < 4 for time_s in assert_is_right(305, may_be_misdated=6))


def test_a_step_that_only_heartbeats_show_leaves_the_shots_before_it_as_they_were():
    assert_is_right(7190)
