"""A new tie takes a stored one's place only to correct it."""

import pytest

from soundfix.model.tie import Tie, merged


@pytest.mark.parametrize(("lat", "lon"), [(-0.3, 36.7), (51.2, -0.1), (-1.3, 36.7), (-0.01, -0.02)])
def test_a_file_with_its_signs_corrected_replaces_the_wrong_one(lat, lon):
    right, wrong = Tie("oak", lat, lon, 5.0), Tie("oak", abs(lat), abs(lon), 5.0)
    assert merged([wrong], [right]) == [right]
    assert merged(merged([right], [wrong]), [right]) == [right]


def test_two_fixes_on_either_side_of_the_equator_are_both_kept():
    north, south = Tie("oak", 0.0003, 36.7, 5.0), Tie("oak", -0.0003, 36.7, 5.0)
    assert merged([north], [south]) == [north, south]


@pytest.mark.parametrize("first_s", [None, 1.8e9])
def test_a_later_survey_that_lacks_its_signs_leaves_the_first_one_s_ties(first_s):
    first = Tie("oak", 54.0, -2.0, 5.0, first_s)
    wrong, right = Tie("oak", 54.001, 2.0, 5.0, 1.9e9), Tie("oak", 54.001, -2.0, 5.0, 1.9e9 + 60)
    assert merged(merged([first], [wrong]), [right]) == [first, right]


def test_a_phone_s_own_file_corrects_ties_that_were_typed_short_and_without_signs():
    typed, recorded = Tie("oak", 54.0012, 2.0034, 10.0), Tie("oak", 54.0012345, -2.0034321, 5.0, 1.8e9)
    assert merged([typed], [recorded]) == [recorded]
