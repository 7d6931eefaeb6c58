"""A slight seam has only its twins looked at again, and a few debtors only their own ground."""

from dataclasses import replace

import numpy as np
import pytest

from soundfix.simulator.truth import make_world, true_calibration
from soundfix.site.backfill import backfill, past
from tests.support.site.parted import begun, count_twins, events_by_sound, places_m, tiles

MENDED_S, END_S = 40, 200


@pytest.fixture(scope="module")
def world():
    return make_world("fernmoor", 23, num_arrays=200, duration_s=60)


@pytest.fixture(scope="module")
def right(world):
    run = begun(world)
    run.until(END_S)
    return run


def with_the_east_aside(world, aside_m):
    found = true_calibration(world)
    placements = found.placements.copy()
    placements["position_m"][tiles(found, 2, 1)[placements["array"]] == 1, 0] += aside_m
    return replace(found, placements=placements)


@pytest.mark.parametrize(("aside_m", "is_replaced"), [(30.0, False), (30.0, True), (120.0, False)])
def test_twins_are_merged_and_only_a_gross_strain_has_all_its_reports_read(
    world, right, monkeypatch, aside_m, is_replaced
):
    missed, look = set(), backfill.look_again

    def noted(opener, calibration, window, *rest):
        missed.update(window.missed_ids.tolist())
        return look(opener, calibration, window, *rest)

    monkeypatch.setattr(backfill, "look_again", noted)
    run = begun(world, calibration=with_the_east_aside(world, aside_m))
    run.until(MENDED_S)
    assert count_twins(run) >= count_twins(right) + 5
    run.adopt(run.calibration)
    run.until(MENDED_S + 15)
    if is_replaced:
        run.lead(0)
    run.until(END_S)
    assert count_twins(run) <= count_twins(right)
    assert len(events_by_sound(run)) >= len(events_by_sound(right)) - 1
    num_strays = np.count_nonzero(run.true_events[sorted(missed)] < 0)
    assert is_replaced or (num_strays > 30) == (aside_m > 40)


def test_a_backlog_in_one_corner_is_located_from_that_corner_s_reports(monkeypatch):
    world, sizes, among = (
        make_world("fernmoor", 24, num_arrays=900, duration_s=25),
        [],
        past.Past.sounds_among,
    )
    xy_m = places_m(true_calibration(world))
    corner = np.argsort(np.abs(xy_m - xy_m[xy_m.sum(axis=1).argmax()]).max(axis=1))[:25]
    is_held = np.isin(world.reports["array"], corner)
    monkeypatch.setattr(
        past.Past, "sounds_among", lambda self, *rest: sizes.append(len(self.ids)) or among(self, *rest)
    )
    run = begun(world, delay_s=is_held * (world.header.start + 60 - world.reports["received_s"]))
    run.until(59)
    before, _ = run.recall(), sizes.clear()
    run.until(120)
    assert before < 0.995 < run.recall() and 0 < max(sizes) < len(world.reports) / 2
