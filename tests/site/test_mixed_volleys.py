"""A volley on a quiet site, where several arrays heard only one of its shots."""

from soundfix.simulator.truth import make_world
from tests.simulator.trial import replay_and_score


def test_first_reports_of_different_shots_make_no_ghost(tmp_path):
    """This week begins with six quick shots outside the site. Three near arrays missed the first."""
    make_world("forest", 3005, tmp_path)
    figures = replay_and_score(tmp_path, tied=True).figures
    assert figures["events"] >= 18 and figures["ghosts.ever"] == 0
