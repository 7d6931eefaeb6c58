"""Worlds of `test_any_order.py` that each have, or had, one wrong line."""

import functools

import pytest

from tests.support.open_bugs import open_bug
from tests.support.site import troubles
from tests.support.site.any_order import Played, faults_of


@pytest.mark.parametrize("seed", [7312, 7332])
def test_every_shot_ends_once_and_at_its_time(seed):
    assert not faults_of(troubles.draw(seed))


@open_bug("journal/bugs/rare-faults-in-any-order.md")
def test_a_first_line_that_has_one_report_of_another_shot_is_within_its_bounds():
    assert not Played(troubles.draw(9101)).faults_on_the_way()


@functools.cache
def faults_of_a_slower_half():
    return faults_of(troubles.draw(11212, (*troubles.TROUBLES, "slow link")))


def test_two_halves_whose_links_are_14_s_apart_join_again():
    assert len(faults_of_a_slower_half().get("doubled", ())) < 20


@open_bug("journal/bugs/rare-faults-in-any-order.md")
def test_a_link_that_turns_14_s_slower_for_half_the_arrays_in_quiet_weeks_doubles_no_shots():
    assert "doubled" not in faults_of_a_slower_half()
