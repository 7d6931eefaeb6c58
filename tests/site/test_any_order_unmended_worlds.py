"""Worlds of `test_any_order.py` that each have, or had, one wrong line."""

import functools
from collections import Counter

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
def with_a_slower_half():
    return Played(troubles.draw(11212, (*troubles.TROUBLES, "slow link")))


def test_two_halves_whose_links_are_14_s_apart_join_again():
    assert len(with_a_slower_half().faults_at_the_end().get("doubled", ())) < 20


def test_the_copies_that_a_link_14_s_slower_leaves_from_quiet_weeks_say_so():
    """Until shared sounds show the link, each is just like a second shot that only the other arrays heard."""
    played = with_a_slower_half()
    unmarked = [each for each in played.standing if each.report_ids and not each.location.may_repeat]
    shots = {played.shot(each)[0] for each in played.standing}
    assert Counter(played.shot(each)[0] for each in unmarked) == dict.fromkeys(shots, 1)
