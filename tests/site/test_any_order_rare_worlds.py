"""More worlds of `test_any_order.py`, each with a fault that about one world in a hundred had."""

import pytest

from tests.support.site.any_order import assert_is_right


def test_a_shot_between_a_reboot_and_a_long_step_stands_once():
    assert_is_right(7193)


def test_a_withdrawal_moves_no_event_onto_the_scraps_of_other_shots():
    assert_is_right(7196)


def test_a_sweep_after_a_withdrawal_makes_no_one_sound_of_two():
    assert_is_right(7149)


def test_a_site_time_that_strays_in_a_quiet_day_moves_no_earlier_shot():
    assert_is_right(7644)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/lines-of-two-shots.md")
def test_no_line_is_made_of_two_shots_while_clocks_are_rough_after_a_reboot():
    assert_is_right(7129)
