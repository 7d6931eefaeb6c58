"""Sounds that are still missed, misplaced or taken for something else."""

import numpy as np
import pytest

from soundfix.locate.locator import Locator
from soundfix.model.location import SIGMAS_95
from soundfix.model.report import OTHER_KIND
from tests.support.locate.coincidences import QUIET, located
from tests.support.locate.crowds import CAMP_M, SITE, camp, runs
from tests.support.locate.forest import drone, hear, numbered, play, sigmas2, standing
from tests.support.locate.volleys import TOWN, volley
from tests.support.open_bugs import open_bug
from tests.support.site.stage import GROVE


def test_a_rock_face_s_echo_is_no_second_shot_if_more_arrays_heard_the_shot():
    face_m = GROVE.placements["position_m"][:, 0].max() + 60
    shot, echo = hear(GROVE, face_m - 200, 50.0, 60.0, 16), hear(GROVE, face_m + 200, 50.0, 60.0, 9)
    assert located(QUIET, shot, echo) == (1, 1)


@open_bug("The saw's reports pass for what the camp's bangs leave unexplained")
def test_a_saw_that_runs_inside_a_busy_camp_is_located():
    bangs = camp(60)
    bangs["kind"] = OTHER_KIND
    assert runs(standing(play(Locator(SITE), numbered(bangs, drone(SITE, CAMP_M, 15, 60)))))


@pytest.mark.parametrize("seed", [4, 113, 353])
def test_echoes_do_not_draw_a_whole_first_volley_aside(seed):
    rng = np.random.default_rng(seed)
    spot_m = rng.uniform(-800, 800, 2)
    lines = standing(play(Locator(TOWN), volley(rng, spot_m, 0.0)))
    assert min(sigmas2(line, *spot_m) for line in lines) < SIGMAS_95**2
