"""A site cut into cells must give the feed that it gives whole, whatever befalls the cells."""

import os
from collections import defaultdict
from dataclasses import replace

import numpy as np
import pytest

from soundfix.simulator.laws import DIRECT
from soundfix.simulator.truth import make_world
from soundfix.site.border import notes
from tests.site.cells import Cells, Delays, count_ghosts, cut_up, on_border, score

DURATION_S = 30
NUM_SEEDS = int(os.environ.get("SOUNDFIX_SEEDS", "3"))


@pytest.fixture(scope="module")
def world():
    return make_world("fernmoor", 21, num_arrays=500, duration_s=DURATION_S)


@pytest.fixture(scope="module")
def whole(world):
    return Cells(world, None).until(DURATION_S + 5)


def swept(run, duration_s=60):
    """Let the world end, and then the backfill."""
    run.until(run.world.header.end - run.world.header.start + 3).step_s = 0.1
    return run.until(run.now_s - run.world.header.start + duration_s)


def assert_as_good(run, whole, chosen, most_twins=0.01):
    parted, wanted = score(run, chosen), score(whole, chosen)
    assert parted.sounds > 100
    assert parted.recall >= 0.995 and parted.twins <= most_twins and parted.twins_left <= 0.005
    assert parted.final_error_m <= 1.1 * wanted.final_error_m
    assert parted.final_semi_major_m <= 1.1 * wanted.final_semi_major_m
    assert parted.misses <= 0.05
    return parted, wanted


@pytest.mark.parametrize("count", [2, 4])
def test_a_border_is_as_good_as_no_border(world, whole, count):
    grounds = cut_up(world, count)
    run, border = Cells(world, grounds).until(DURATION_S + 5), on_border(world, grounds)
    parted, wanted = assert_as_good(run, whole, border)
    assert parted.first_error_m <= 1.1 * wanted.first_error_m
    assert parted.wait_s[0] <= wanted.wait_s[0] + 0.04 and parted.wait_s[1] <= wanted.wait_s[1] + 0.1
    parted, wanted = assert_as_good(run, whole, ~border)
    assert parted.wait_s[0] <= wanted.wait_s[0] + 0.015
    assert count_ghosts(run) <= count_ghosts(whole) + 1
    incidents = [len({line.location.incident for line in each.feed}) for each in (run, whole)]
    assert incidents[0] <= 1.02 * incidents[1]


def test_an_undivided_site_commits_nothing_of_borders(whole):
    history = whole.cells[0].history
    assert whole.num_notes == history.head().notes_read == 0
    assert history.holders(0, len(whole.world.reports)) == {}


@pytest.mark.parametrize("log_down", [False, True])
def test_takeovers_lose_and_double_nothing(world, whole, log_down):
    grounds = cut_up(world, 4)
    run = Cells(world, grounds)
    for time_s in range(2, DURATION_S, 2):
        run.until(time_s).take_over(int(run.rng.integers(1, 5)), 0.7, log_down)
    assert_as_good(swept(run), whole, on_border(world, grounds))


def test_a_site_is_divided_and_its_border_moved_under_load(world, whole):
    run = Cells(world, None).until(5)
    run.regroup(cut_up(world, 4), overlap_s=5)
    run.until(15).regroup(cut_up(world, 4, share=0.3), overlap_s=5)
    assert_as_good(swept(run), whole, True)
    assert run.cells[0].states == []


def test_a_home_with_no_calibration_lends_its_reports_to_each_cells_backfill(world, whole):
    grounds = cut_up(world, 4)
    run = Cells(world, grounds, step_s=0.05, calibrated=False)
    run.grounds = np.zeros_like(grounds)
    run.until(DURATION_S + 3)
    for number in range(1, 5):
        run.calibrate(number)
        run.until(DURATION_S + 3 + 4 * number).take_over(0, 0.7)
    assert_as_good(swept(run, 90), whole, on_border(world, grounds))


def test_sounds_that_wait_for_a_home_that_is_down_stay_owed_through_a_takeover(world):
    grounds = cut_up(world, 2)
    run = Cells(world, grounds, step_s=0.1, calibrated=False)
    run.grounds = np.zeros_like(grounds)
    run.until(DURATION_S + 3).take_over(0, 110, log_down=True)
    run.calibrate(1)
    run.calibrate(2)
    run.until(100).take_over(1, 0.7)
    assert run.until(140).feed == []
    assert score(run.until(260)).recall >= 0.995


def test_a_dead_neighbour_costs_only_its_own_reports_and_catches_up(world, whole):
    grounds = cut_up(world, 4)
    run = Cells(world, grounds).until(5)
    run.take_over(2, 20, log_down=True)
    alive = (world.origins["path"] == DIRECT) & (grounds[world.reports["array"]] != 2)
    heard = np.bincount(world.origins["event"][alive], minlength=len(world.events)) >= 4
    time_s, border = world.events["time_s"] - world.header.start, on_border(world, grounds)
    meanwhile = score(run.until(25), border & heard & (time_s > 6) & (time_s < 21))
    assert meanwhile.sounds > 50 and meanwhile.recall >= 0.98 and meanwhile.wait_s[0] < 0.15
    assert_as_good(swept(run, 90), whole, border, most_twins=0.03)


def test_a_cell_publishes_the_regions_of_its_own_ground_alone(world):
    grounds = cut_up(world, 2, share=0.4)
    run = Cells(world, grounds).until(10)
    for cell in run.cells:
        assert sum(state.arrays for state in cell.states) == (grounds == cell.number).sum()
        assert all(state.state == "healthy" for state in cell.states)
        lines = cell.history.lines_before(cell.cut_cursor + 1) if cell.number else []
        assert {line.location.region for line in lines} <= {state.region for state in cell.states}


def test_an_incident_is_in_one_cell(world):
    run, cells = Cells(world, cut_up(world, 4)).until(10), defaultdict(set)
    for line in run.feed:
        cells[line.location.incident].add(int(line.location.event[1:], 36) >> 52)
    assert {len(each) for each in cells.values()} == {1}


def torment(world, seed):
    """Return a run whose cells disagree about the map, with slow links, takeovers, outages and handovers."""
    rng = np.random.default_rng(seed)
    delays = Delays(*(0.01 * 30 ** rng.random(3)).tolist())
    late_s = np.where(rng.random(len(world.reports)) < 0.05, rng.uniform(0, 15, len(world.reports)), 0.0)
    count = int(rng.integers(2, 5))
    run = Cells(world, cut_up(world, count), seed, delays, 0.02, late_s=late_s)
    for number in range(1, count + 1):
        placements = run.calibration.placements.copy()
        placements["position_m"] += rng.normal(0, 3.0, placements["position_m"].shape)
        run.calibrate(number, replace(run.calibration, placements=placements), epoch=2)
    while (time_s := run.now_s - world.header.start + rng.exponential(1.0)) < 20:
        if rng.random() < 0.1:
            run.until(time_s).regroup(cut_up(world, count, rng.uniform(0.2, 0.8)), rng.uniform(0, 2))
        else:
            run.until(time_s).take_over(
                int(rng.integers(1, count + 1)), rng.exponential(1), rng.random() < 0.5
            )
    return swept(run, 50)


@pytest.fixture(scope="module")
def crowded():
    return make_world("camps", 22, num_arrays=200, duration_s=20)


@pytest.mark.parametrize("seed", range(NUM_SEEDS))
def test_a_report_is_in_one_live_event_and_has_one_holder_whatever_happens(crowded, seed):
    run = torment(crowded, seed)
    assert score(run).recall >= 0.9
    holders = np.zeros(len(crowded.reports), int)
    for cell in run.cells:
        moved, homes = cell.history.holders(0, len(cell.world_ids)), cell.reports["home"]
        for report_id, world_id in enumerate(cell.world_ids):
            holders[world_id] += moved.get(report_id, -1 if homes[report_id] else cell.number) == cell.number
    assert (holders == 1).all()


def test_the_check_fails_if_a_note_overtakes_the_line_that_freed_its_report(crowded, monkeypatch):
    send = notes.Outbox.send
    monkeypatch.setattr(notes.Outbox, "send", lambda self, *arguments, **_: send(self, *arguments))
    with pytest.raises(AssertionError, match="took a report"):
        for seed in range(10):
            score(torment(crowded, seed))
