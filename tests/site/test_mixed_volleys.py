"""A volley on a quiet site, where several arrays heard only one of its shots."""

import pytest

from soundfix.simulator.truth import make_world
from tests.support.simulator.trial import replay_and_score


def test_first_reports_of_different_shots_make_no_ghost(tmp_path):
    """This week begins with six quick shots outside the site. Three near arrays missed the first."""
    make_world("forest", 3005, tmp_path)
    figures = replay_and_score(tmp_path, tied=True).figures
    assert figures["events"] >= 18 and figures["ghosts.ever"] == 0


@pytest.fixture(scope="module")
def slow_radio(tmp_path_factory):
    """The figures of a week with very vague clocks, which begins with shots 0.36 and 0.32 s apart."""
    make_world("forest", 4017, folder := tmp_path_factory.mktemp("week"))
    return replay_and_score(folder, tied=True).figures


def test_a_volley_with_nearly_equal_gaps_makes_no_ghost(slow_radio):
    assert slow_radio["ghosts.ever"] == 0


def test_no_more_than_one_in_twenty_of_that_weeks_ellipses_misses(slow_radio):
    assert slow_radio["misses.all"] <= 0.05


def test_an_array_that_such_vague_sounds_have_placed_is_not_called_calibrated(slow_radio):
    assert slow_radio["arrays.ever_wrong"] == 0 and slow_radio["arrays.calibrated"] > 0.3
