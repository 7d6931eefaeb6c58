"""Sounds that are still missed, misplaced or taken for something else."""

import numpy as np
import pytest

from soundfix.locate.locator import Locator
from soundfix.model.location import SIGMAS_95
from soundfix.model.report import OTHER_KIND
from tests.support.locate.coincidences import QUIET, located
from tests.support.locate.crowds import CAMP_M, SITE, camp, runs
from tests.support.locate.forest import GUNSHOT, drone, hear, numbered, play, sigmas2, standing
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


def shot_is_located(seed, num_rumbles):
    """Two of its 14 hearers mistake its kind, and the nearest also report its rumble as a lasting sound."""
    rng = np.random.default_rng(seed)
    shot = hear(QUIET, *rng.uniform(-300, 300, 2), 60.0, 14)
    rumbles = shot[:num_rumbles].copy()
    shot["kind"][rng.choice(14, 2, replace=False)] = rumbles["kind"] = OTHER_KIND
    shot["level_db"], shot["duration_s"], rumbles["level_db"], rumbles["duration_s"] = 100, 0.06, 73, 1.0
    later_s = rng.uniform(-0.15, 0.15, num_rumbles)
    rumbles["array_time_s"] += later_s
    rumbles["received_s"] += later_s + 0.5
    shot["received_s"] += 0.64
    return any(each.kind == GUNSHOT for each in standing(play(Locator(QUIET), numbered(shot, rumbles))))


def test_a_shot_is_located_though_two_hearers_mistake_its_kind():
    assert all(shot_is_located(seed, 0) for seed in range(60))


@pytest.mark.parametrize("num_rumbles", [7, 14])
def test_a_shot_is_located_though_its_rumble_is_reported_as_a_lasting_sound(num_rumbles):
    assert all(shot_is_located(seed, num_rumbles) for seed in range(60))


@pytest.mark.parametrize("gap_s", [-0.6, 0.6])
def test_a_fainter_shot_that_rings_on_is_not_the_rumble_of_a_louder_one(gap_s):
    loud, faint = hear(QUIET, 100.0, 50.0, 60.0, 14), hear(QUIET, 140.0, 20.0, 60.0 + gap_s, 14)
    loud["level_db"], loud["duration_s"], faint["level_db"], faint["duration_s"] = 100, 0.2, 84, 1.2
    shots = standing(play(Locator(QUIET), numbered(loud, faint)))
    assert [each.kind for each in shots] == [GUNSHOT] * 2


@pytest.mark.parametrize("seed", [4, 113, 353])
def test_echoes_do_not_draw_a_whole_first_volley_aside(seed):
    rng = np.random.default_rng(seed)
    spot_m = rng.uniform(-800, 800, 2)
    lines = standing(play(Locator(TOWN), volley(rng, spot_m, 0.0)))
    assert min(sigmas2(line, *spot_m) for line in lines) < SIGMAS_95**2
