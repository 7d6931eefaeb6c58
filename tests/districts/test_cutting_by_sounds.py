"""Districts cut with no geography, from which arrays hear the same sounds."""

import pickle
import subprocess
import sys
from dataclasses import replace

import numpy as np
import pytest

from soundfix.districts.cutting import pool, screening
from soundfix.districts.cutting.graph import EDGE, NO_LABEL, Found, Graph
from soundfix.districts.cutting.layout import Layout
from soundfix.districts.cutting.planner import SitePlanner
from soundfix.districts.cutting.redrawing import are_alike, redrawn
from soundfix.districts.cutting.screening import Screen, Span
from soundfix.districts.cutting.site_map import SiteMap
from soundfix.districts.options import DistrictOptions
from soundfix.districts.plan import NO_DISTRICT, WHOLE_SITE, Plan
from soundfix.model.calibration import Calibration, State
from tests.support.districts.cutting_by_places import map_of
from tests.support.districts.large_sites import judged, uneven_park

NUM_ARRAYS, OWN = 1600, 400


@pytest.fixture(scope="module")
def park():
    return uneven_park(NUM_ARRAYS, 300.0, seed=11)


def plans_of(park, until_s, hints=True, calibration_at=lambda _: Calibration(), run_searches=None):
    """Return each plan by its time."""
    planner, plans = (
        SitePlanner(park.roster(hints), run_searches or park.run_searches, DistrictOptions(OWN)),
        {0: WHOLE_SITE},
    )
    for now_s in range(2, until_s + 1, 2):
        planner.observe(park.between(now_s - 2, now_s))
        if plan := planner.replan(now_s, plans[max(plans)], SiteMap.of(calibration_at(now_s))).plan:
            plans[now_s] = plan
    return plans


def last_plan(*arguments, **options):
    return plans_of(*arguments, **options).popitem()[1]


def assert_well_cut(plan, park):
    """Homes drawn at random would strand a tenth of the arrays, and have each read by every district."""
    figures = judged(plan, park.xy_m)
    assert figures["homeless"] < 0.1
    assert figures["stranded"] < 0.02
    assert figures["largest"] <= 1.5 * OWN
    assert figures["with_full_margins"] < 2.2


def test_gateways_give_compact_districts_however_the_searches_are_shared(park, monkeypatch):
    def elsewhere(searches):
        return park.run_searches(pickle.loads(pickle.dumps(searches[::-1])))

    monkeypatch.setattr(screening, "_ARRAYS_A_SEARCH", NUM_ARRAYS // 4)
    plan = last_plan(park, 110)
    assert_well_cut(plan, park)
    assert are_alike(plan, last_plan(park, 110, run_searches=elsewhere))


def test_no_search_of_a_vast_site_grows_with_it(park, monkeypatch):
    def noting(searches):
        sizes.extend(len(each.sought) + len(each.among) for each in searches if not len(each.groups))
        return park.run_searches(searches)

    sizes = []
    monkeypatch.setattr(screening, "_ARRAYS_A_SEARCH", NUM_ARRAYS // 50)
    assert_well_cut(last_plan(park, 110, run_searches=noting), park)
    assert sizes[0] < NUM_ARRAYS / 16 + 2 * screening._ARRAYS_A_SEARCH


def test_a_vast_site_is_not_cut_on_early_counts_which_may_be_of_false_reports(park, monkeypatch):
    monkeypatch.setattr(pool, "_VAST_ARRAYS", NUM_ARRAYS // 2)
    cut_s = min(now_s for now_s, plan in plans_of(park, 140).items() if now_s and plan.margins)
    assert cut_s >= 125


def test_a_starting_sites_first_margins_cover_most_borders_and_do_not_grow(park):
    _, *plans = (plan for plan in plans_of(park, 290).values() if plan.margins)
    first, last = judged(plans[0], park.xy_m), judged(plans[-1], park.xy_m)
    assert first["border_covered"] > 0.65
    assert last["read_over_own"] < 1.1 * first["read_over_own"]


def test_dear_screens_leave_a_starting_site_to_its_districts(park, monkeypatch):
    def noting(searches):
        screened_s.add(park.reports["received_s"][searches[0].stop_id - 1])
        return park.run_searches(searches)

    screened_s = set()
    monkeypatch.setattr(screening, "_STREAM_S", 10 * screening._STREAM_S)
    cut_s = min(
        now_s for now_s, plan in plans_of(park, 220, run_searches=noting).items() if now_s and plan.margins
    )
    assert max(screened_s) <= cut_s < 120


def test_compiling_ahead_covers_the_kernels_of_a_screen():
    script = "from soundfix.districts.cutting import graph, partners, warm; warm.warm_up_planner()"
    script += "; assert graph._grow_clusters.signatures and partners._keep_best.signatures"
    subprocess.run([sys.executable, "-c", script], check=True)


def test_a_site_with_no_hint_is_cut_too(park):
    assert_well_cut(last_plan(park, 240, hints=False), park)


def test_gateways_that_say_nothing_of_place_are_ignored(park):
    shuffled = replace(park, gateways=np.random.default_rng(0).permutation(park.gateways))
    assert_well_cut(last_plan(shuffled, 240), park)


def test_arrays_that_share_no_sounds_get_hardly_an_edge(park):
    reports = park.between(0, 300).copy()
    stretch = np.random.default_rng(0).uniform(0.7, 1.3, NUM_ARRAYS)[reports["array"]]
    shift_s = np.random.default_rng(1).uniform(0, 300, NUM_ARRAYS)[reports["array"]]
    reports["array_time_s"] = reports["received_s"] = (stretch * reports["received_s"] + shift_s) % 300
    reports = np.sort(reports[reports["received_s"] < 80], order="received_s")
    reports["id"], everyone = np.arange(len(reports)), np.ones(NUM_ARRAYS, bool)
    span = Span(0, len(reports), 0 * everyone, np.bincount(reports["array"], minlength=NUM_ARRAYS))
    run_searches = replace(park, reports=reports).run_searches
    edges = Screen(span, np.zeros(0, EDGE), NO_LABEL * everyone, run_searches).run(
        everyone, ~everyone, ~everyone
    )
    assert len(edges) < 0.01 * NUM_ARRAYS


def test_carried_and_new_arrays_find_their_districts(park):
    """Ten arrays of the west change places with ten of the east, where they hang upside down."""
    eastward = np.argsort(park.xy_m[:, 0])
    west, east, new = eastward[100:300:20], eastward[-300:-100:20], eastward[405:1200:40]
    carried, reports = np.append(west, east), park.reports.copy()
    now_at, later = np.arange(NUM_ARRAYS), reports["received_s"] > 130
    now_at[carried] = np.append(east, west)
    reports["array"][later] = now_at[reports["array"][later]]
    reports["doa"][later & np.isin(reports["array"], west)] *= [1, -1, -1]
    xy_m = park.xy_m.copy()
    xy_m[new] = np.nan
    before, after = map_of(xy_m), map_of(xy_m)
    after.arrays["state"][carried] = State.SUSPECT
    moved = replace(park, reports=reports[later | ~np.isin(reports["array"], new)])

    plans = plans_of(moved, 300, hints=False, calibration_at=lambda now_s: after if now_s > 140 else before)

    first, last = plans[min(plans.keys() - {0})], plans[max(plans)]
    assert (first.home[new] == NO_DISTRICT).all()
    assert (first.home[west] != first.home[east]).all()
    sought = np.append(carried, new)
    assert np.array_equal(np.delete(first.home, sought), np.delete(last.home, sought))
    away_m = np.linalg.norm(park.xy_m[now_at[sought], None] - np.delete(park.xy_m, sought, axis=0), axis=2)
    is_at_home = ((away_m < 700) & (last.home[sought, None] == np.delete(last.home, sought))).any(axis=1)
    assert is_at_home.mean() >= 0.9


def test_a_border_that_only_a_later_screen_finds_gets_a_margin_while_the_site_starts():
    home, count = np.repeat([1, 2, 3], 200), 600
    edges, no_places = np.zeros(4, EDGE), np.full((count, 3), np.nan)
    edges["first"], edges["second"] = [0, 1, 2, 3], [200, 201, 400, 401]
    plan = Plan(home, {1: np.arange(300, 360), 2: np.arange(100, 160), 3: np.arange(200, 260)})
    layout = Layout(no_places, np.ones(count, bool), edges, np.full(count, NO_LABEL), 1400.0)
    margin = redrawn(plan, layout, np.zeros(count, bool), 200, iter([4]), is_starting=True).margins[1]
    assert margin.tolist() == [*range(300, 360), 400, 401]


def test_gateways_that_a_false_edge_joins_to_a_far_district_go_to_their_neighbours():
    """Six gateways stand in a row. The last has been put with the first two, to which one edge leads."""
    gateways, near = np.repeat(np.arange(6), 10), np.arange(50)
    edges = np.zeros(len(near) + 1, EDGE)
    edges["first"], edges["second"] = np.append(near, 0), np.append(near + 10, 59)
    edges["found"] = Found.NEARBY
    labels = Graph(edges, gateways).without_exclaves(np.array([0, 0, 1, 1, 1, 0])[gateways], gateways)
    assert labels.tolist() == [0] * 20 + [1] * 40
