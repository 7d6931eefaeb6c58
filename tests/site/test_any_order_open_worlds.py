"""The worlds of `test_any_order.py` in which shots end, or ended, doubled or lost."""

import pytest

from tests.site import troubles
from tests.site.test_any_order import assert_is_right, faults_of


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/rare-faults-in-any-order.md")
def test_a_backlog_is_read_rightly_though_its_clocks_stepped_in_the_outage_and_again_just_after():
    assert_is_right(7777)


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
