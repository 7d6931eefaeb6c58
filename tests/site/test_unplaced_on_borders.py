"""Sounds that cannot be placed get their lines on a border of parts too."""

import numpy as np

from soundfix.districts.assignment import share_of
from soundfix.districts.plan import Plan
from soundfix.model.calibration import Calibration
from soundfix.model.report import Names, Roster
from soundfix.site.replay import Inline
from soundfix.site.site import Site
from soundfix.site.storage.memory import MemoryHistory
from tests.support.locate.forest import START_S, numbered
from tests.support.site.feed_rules import check_order
from tests.support.site.stage import heartbeats, shots


def heard_by(arrays, time_s):
    reports = np.repeat(shots(0.0)[:1], len(arrays))
    reports["array"], reports["array_time_s"] = arrays, START_S + time_s + 0.05 * np.arange(len(arrays))
    reports["received_s"] = reports["array_time_s"] + 0.2
    return reports


def test_a_shot_just_after_a_neighbours_gets_a_line_though_that_had_hearers_beyond_the_margin():
    first, second = heard_by(range(14, 26), 60.0), heard_by(range(33, 21, -1), 63.5)
    reports = numbered(heartbeats([0.0, 30.0]), first, second)
    history, roster, feed = MemoryHistory(reports), Roster(Names(f"a{n}" for n in range(49))), []
    plan = Plan(np.arange(49) // 25, {0: np.arange(25, 30), 1: np.arange(20, 25)})
    history.note_plan(1, plan.districts)
    history.store(1, Calibration(), START_S)
    sites = [Site(roster, history, Inline(), share_of(plan, 1, part)) for part in plan.margins]
    for site in sites:
        site.adopt(1, Calibration())
        site.lead()
    for now_s in (START_S + np.arange(0, 90, 0.25)).tolist():
        new = history.receive_until(now_s)
        for site in sites:
            site.receive(new)
            if batch := site.decide(now_s):
                history.commit(batch)
                feed += batch.revisions
    listed = {name for line in check_order(feed).values() for name, _, _ in line.location.reports}
    assert listed >= {"a14", "a33"}
