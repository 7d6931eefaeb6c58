"""Busy camps, where the reports of different sounds mix, and runs that are placed only vaguely."""

from itertools import pairwise

import numpy as np
import pytest
from scipy.spatial import KDTree

from bench.locator import figures, judge, learned_calibration, stream
from soundfix.locate.batch import associate
from soundfix.locate.locator import Locator
from soundfix.locate.options import LocatorOptions
from soundfix.simulator.scoring.areas import split_into_areas
from soundfix.simulator.truth import make_world
from tests.support.locate.crowds import CAMP_M, SITE, camp, runs
from tests.support.locate.forest import (
    changed,
    drone,
    error_m,
    numbered,
    play,
    standing,
)
from tests.support.locate.shortfalls import second_world


def test_a_busy_camp_at_the_edge_of_a_site_makes_few_ghosts():
    world = make_world("camps", 2005, duration_s=600)
    row = figures(world, judge(world, stream(world, learned_calibration(world), LocatorOptions())[0]))
    assert row["ghost"] <= 0.5
    assert row["twin"] <= 1


@pytest.mark.parametrize("seed", range(3))
def test_what_a_camp_leaves_unexplained_is_no_running_saw(seed):
    leftovers = drone(SITE, CAMP_M, 15, 60, seed=seed)
    assert runs(play(Locator(SITE), leftovers))
    assert not runs(play(Locator(SITE), numbered(camp(60), leftovers)))


def test_a_saw_that_runs_300_m_from_a_camp_is_located():
    saw_m = CAMP_M + np.array([-300, 0, 0])
    lines = runs(standing(play(Locator(SITE), numbered(camp(60), drone(SITE, saw_m, 15, 60)))))
    assert len(lines) >= 4
    assert all(error_m(line, *saw_m[:2]) < 40 for line in lines)


def test_a_saw_on_a_vague_map_has_a_line_when_it_is_found_and_then_seldom():
    vague = changed(SITE, "placements", heading_sigma_rad=0.25, position_sigma_m=20)
    reports = drone(SITE, CAMP_M, 0, 120)
    lines = runs(standing(play(Locator(vague), reports)))
    assert len(lines[0].report_ids) < 9 <= min(len(line.report_ids) for line in lines[1:])
    gaps_s = np.diff([line.decided_s for line in lines])
    assert len(gaps_s) >= 2
    assert ((gaps_s >= 30) & (gaps_s <= 40)).all()
    for earlier, line in pairwise(lines):
        assert len(set(line.kin_ids) & set(earlier.report_ids)) >= 2
    assert associate(reports, vague).runs


def test_the_final_ellipses_of_a_busy_camp_hold_even_on_the_true_map():
    world = make_world("camps", 6112)
    row = figures(world, judge(world, stream(world, learned_calibration(world), LocatorOptions())[0]))
    assert row["final"] <= 5


def test_ellipses_hold_in_every_area_of_a_site_with_a_wide_crowd(tmp_path):
    world = second_world(tmp_path, "crowds", 3, duration_s=400)
    judged = judge(world, stream(world, learned_calibration(world), LocatorOptions())[0])
    heard = KDTree(world.events["position_m"][world.num_direct() >= 3, :2])
    area = split_into_areas(heard.data)[
        heard.query([(each.fix.x_m, each.fix.y_m) for each in judged.proposals])[1]
    ]
    assert np.max(np.bincount(area, judged.missed) / np.bincount(area)) <= 0.05
    row = figures(world, judged)
    assert row["recall3"] >= 97 and row["1st.maj"] <= 50
