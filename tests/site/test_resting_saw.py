"""A saw that rests between two cuts."""

from types import SimpleNamespace

import numpy as np
import pytest

from soundfix.model.report import Names, Roster
from tests.support.locate.forest import START_S, drone, numbered
from tests.support.site.parted import begun, tiles
from tests.support.site.stage import GROVE, SPOTS_M, Stage, heartbeats


def two_cuts():
    cuts = [drone(GROVE, [*SPOTS_M[3], 0.0], from_s, from_s + 30, seed=from_s) for from_s in (10, 70)]
    return numbered(heartbeats(np.arange(0, 200, 20.0)), *cuts)


def test_a_cut_that_is_not_located_at_once_joins_the_saw_s_incident():
    stage = Stage(two_cuts())
    stage.until(220)
    assert len({line.incident for line in stage.standing()}) == 1


@pytest.mark.parametrize("standbys", [(0, 1), ()])
def test_a_resting_saw_keeps_its_incident_when_its_parts_move(monkeypatch, standbys):
    monkeypatch.setattr("tests.support.site.site.true_calibration", lambda _: GROVE)
    reports = two_cuts()
    world = SimpleNamespace(
        reports=reports,
        origins={"event": np.zeros(len(reports), int)},
        header=SimpleNamespace(start=START_S, end=START_S + 120),
        roster=Roster(Names(f"a{n}" for n in range(len(GROVE.arrays)))),
    )
    run = begun(world, tiles(GROVE, 2, 1))
    for part in standbys:
        run.stand_by(part)
    run.until(69)
    for part in (0, 1):
        run.lead(part)
    run.until(220)
    assert len({line.location.incident for line in run.feed}) == 1
