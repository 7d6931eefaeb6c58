"""The worlds of `test_any_order.py` in which shots end, or ended, doubled or lost."""

import pytest

from tests.support.site import troubles
from tests.support.site.any_order import Played, assert_is_right, faults_of


@pytest.fixture(scope="module")
def stepped_twice():
    """Half the clocks step in an outage, and all step again just after it."""
    return Played(troubles.draw(7777))


def test_each_shot_of_a_backlog_across_two_steps_stands_once_with_bounds_that_hold_it(stepped_twice):
    assert not stepped_twice.faults_on_the_way() and stepped_twice.faults_at_the_end().keys() <= {"misdated"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/rare-faults-in-any-order.md")
def test_each_shot_of_that_backlog_has_its_right_time(stepped_twice):
    assert not stepped_twice.faults_at_the_end()


def test_clocks_that_have_grown_too_vague_to_locate_an_old_shot_do_not_retract_it():
    assert not faults_of(troubles.draw(7756))


def test_the_backlogs_of_an_outage_in_which_all_clocks_stepped_back_are_read_alike():
    assert_is_right(7437)


def test_arrays_that_restart_from_1970_in_a_quiet_spell_are_all_read_afterwards():
    assert_is_right(7633, unproven_step_s=8.2)


def test_shots_after_days_of_silence_are_not_taken_for_one_lasting_source():
    assert_is_right(7446)


def test_a_corrected_copy_is_merged_with_its_twin():
    assert_is_right(7449)
