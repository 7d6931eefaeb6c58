"""Saws and vehicles on the feed: one incident each, through takeovers, live or found afterwards."""

from collections import Counter, defaultdict

import numpy as np
import pytest

from soundfix.locate.proposal import Sort
from soundfix.simulator.truth import make_world
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.feed.incidents import summarise
from soundfix.site.feed.refit import refit
from soundfix.site.storage.memory import MemoryHistory
from tests.support.locate.forest import drone, forest
from tests.support.simulator.trial import run_trial
from tests.support.site.arbiter import CHAINSAW, Desk, sound
from tests.support.site.feed_rules import check_order
from tests.support.site.lasting import stretch
from tests.support.site.site import Run


@pytest.fixture(scope="module")
def world():
    return make_world("saws", 11, num_arrays=80, duration_s=160)


def incidents_of_saws(run):
    """Return, for each saw, the incidents of its standing lines, and the number of those lines."""
    incidents, lines = defaultdict(set), Counter()
    for revision in check_order(run.feed).values():
        if revision.location.status == "located":
            (event, count), *_ = Counter(run.true_events[revision.report_ids].tolist()).most_common()
            if 2 * count > len(revision.report_ids) and run.world.events["sort"][event] == "lasting":
                incidents[event].add(revision.location.incident)
                lines[event] += 1
    return incidents, lines.total()


@pytest.fixture(scope="module")
def steady(world):
    run = Run(world)
    run.start()
    run.until(200)
    return incidents_of_saws(run)


def test_each_saw_is_one_incident_of_its_own(world, steady):
    incidents, _ = steady
    assert len(incidents) == (world.events["sort"] == "lasting").sum() >= 3
    assert all(len(names) == 1 for names in incidents.values())
    assert len(set.union(*incidents.values())) == len(incidents)


def test_a_saw_keeps_its_incident_when_a_new_core_takes_over(world, steady):
    run = Run(world)
    for fault_s in (45, 90, 135, 200):
        run.sites.clear()
        run.start()
        run.until(fault_s)
    incidents, num_lines = incidents_of_saws(run)
    assert incidents.keys() == steady[0].keys()
    assert all(len(names) == 1 for names in incidents.values())
    assert num_lines <= 1.3 * steady[1]


def test_the_backfill_makes_of_a_saw_what_the_live_locator_does(world, steady):
    run = Run(world)
    site = run.start(calibrated=False)
    run.until(170)
    site.adopt(1, run.calibration)
    run.until(260)
    incidents, num_lines = incidents_of_saws(run)
    assert incidents.keys() == steady[0].keys()
    assert all(len(names) == 1 for names in incidents.values())
    assert 0.8 * steady[1] <= num_lines <= 1.3 * steady[1]


def test_a_passage_is_one_incident_and_is_placed_where_it_was_last_heard():
    desk = Desk()
    for n in range(4):
        kin_ids = range(max(8 * n - 8, 0), 8 * n)
        desk.run("follow", stretch(n, range(8 * n, 8 * n + 8), kin_ids, time_s=100.0 + 8 * n, x_m=120.0 * n))
    lines = [revision.location for revision in desk.feed]
    assert len({line.incident for line in lines}) == 1
    incident = summarise(lines)
    assert (incident.sort, incident.x, incident.events) == ("moving", 360.0, 4)


def test_a_saw_does_not_join_a_neighbour_whose_line_listed_some_of_its_reports():
    desk = Desk()
    desk.run("follow", stretch(1, range(8), sort=Sort.LASTING))
    desk.run("follow", stretch(2, range(8, 16), [5, 6, 7], Sort.LASTING, time_s=104.0, x_m=150.0))
    assert len({revision.location.incident for revision in desk.feed}) == 2


def test_a_run_carries_on_the_incident_of_a_vague_bang_whose_ellipse_holds_it():
    desk = Desk()
    desk.run("follow", sound(1, [0, 1, 2], kind=CHAINSAW, variance_m2=80.0**2))
    desk.run("follow", stretch(2, range(3, 12), sort=Sort.LASTING, time_s=102.0, x_m=160.0))
    assert len({revision.location.incident for revision in desk.feed}) == 1


def test_the_start_of_a_saw_that_is_found_afterwards_joins_the_incident_of_its_end():
    desk = Desk()
    desk.run("follow", stretch(1, range(20, 30), sort=Sort.LASTING, time_s=400.0), now_s=401.0)
    desk.run("offer", stretch(0, range(10), sort=Sort.LASTING, time_s=100.0, x_m=5.0), now_s=420.0)
    assert len({revision.location.incident for revision in desk.feed}) == 1


def test_a_bang_keeps_a_report_that_a_run_with_more_wants():
    desk = Desk()
    desk.run("follow", sound(1, [0, 1, 2]))
    assert desk.run("offer", stretch(2, range(2, 20))) == [(1, "located", list(range(3, 20)))]


def test_a_refit_makes_no_bang_of_what_is_left_of_a_run():
    site = forest()
    for seed in range(10):
        history = MemoryHistory(reports := drone(site, np.array([100.0, -70, 0]), 0, 6, seed=seed))
        history.receive_until(np.inf)
        assert refit(reports["id"].tolist(), history, Epoch(1, site)).sort == Sort.LASTING


@pytest.mark.parametrize(("scenario", "sort"), [("saws", "lasting"), ("sky", "moving")])
def test_a_site_calibrates_itself_among_engines_and_its_ellipses_hold_them(tmp_path, scenario, sort):
    trial = run_trial(tmp_path, scenario, 21, num_arrays=60, duration_s=240, tied=True)
    assert sum(line.get("sort") == sort for line in trial.lines("locations")) >= 20
    assert trial.figures[f"misses.own.{sort}"] <= 0.05
    assert trial.figures["recall.lasting"] == 1
    assert trial.figures["misses.all"] <= 0.05
    assert trial.figures["ghosts.ever"] <= 0.005
    assert trial.figures["twins.ever"] <= 0.01
