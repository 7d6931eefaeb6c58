"""No report is left without a look, whatever happens to the part that owed it one."""

from dataclasses import replace

import numpy as np
import pytest

from soundfix.districts.assignment import share_of
from soundfix.districts.plan import NO_DISTRICT, Plan
from soundfix.model.calibration import Calibration
from soundfix.model.report import Roster
from soundfix.simulator.truth import make_world, true_calibration
from soundfix.site.backfill import backfill
from soundfix.site.parts import ground
from soundfix.site.parts.checkpoint import Checkpoint, site_verdicts
from soundfix.site.parts.lateness import Lateness
from tests.support.site.parted import Parted, begun, count_doubled, places_m, tiles

DURATION_S = 50


@pytest.fixture(scope="module")
def world():
    return make_world("fernmoor", 14, num_arrays=500, duration_s=DURATION_S)


@pytest.fixture(scope="module")
def true(world):
    return true_calibration(world)


@pytest.fixture(scope="module")
def whole(world):
    run = begun(world)
    run.until(DURATION_S + 40)
    return run


def shake(run, true):
    """Split, crash, move twice before any checkpoint, pass through no part at all, and merge."""
    time_s = run.now_s - run.world.header.start
    run.follow(tiles(true, 2, 2))
    run.until(time_s + 1.5)
    del run.leaders[1]
    run.follow(tiles(true, 3, 1), untold=[1])
    run.follow(tiles(true, 1, 3), untold=[1])
    run.until(time_s + 12)
    run.follow(np.where(tiles(true, 3, 1) == 1, NO_DISTRICT, tiles(true, 1, 3)))
    run.until(time_s + 13.5)
    run.follow(tiles(true, 2, 1))
    run.until(time_s + 15)


def assert_nothing_is_left(run, whole):
    run.until(DURATION_S + 130)
    found, wanted = run.located(), whole.located()
    assert len(wanted) > 900 and len(wanted.keys() - found.keys()) <= 0.003 * len(wanted)
    assert np.mean([abs(found[each].time - wanted[each].time) > 1 for each in found.keys() & wanted]) <= 0.003
    checkpoints = run.history.head().checkpoints
    assert sorted(checkpoints) == run.plan.districts
    for each in map(Checkpoint.decode, checkpoints.values()):
        assert not (each.owed or each.old_owed or each.doubts or each.suspected or each.former)


def test_a_backlogs_debts_move_with_their_arrays(world, true, whole):
    time_s, x_m = world.reports["received_s"] - world.header.start, places_m(true)[world.reports["array"], 0]
    held = (time_s > 3) & (time_s < 18) & (np.abs(x_m - np.median(x_m)) < 1500)
    run = begun(world, tiles(true, 2, 1), np.where(held, 30 - time_s, 0.0))
    run.until(33)
    shake(run, true)
    assert_nothing_is_left(run, whole)


def test_a_reboots_doubts_move_with_their_arrays_in_a_small_checkpoint(world, true, whole):
    clocks = true.clocks.copy()
    clocks["boot"] -= 1
    run = begun(world, calibration=replace(true, clocks=clocks))
    run.until(25)
    assert not run.feed and len(run.history.head().checkpoints[0]) < 10 * len(true.arrays)
    shake(run, true)
    run.until(DURATION_S + 45)
    run.adopt(true)
    assert_nothing_is_left(run, whole)
    assert count_doubled(run) <= count_doubled(whole) + 2


@pytest.mark.parametrize("stored", [False, True])
def test_suspects_move_with_their_arrays_whether_or_not_a_checkpoint_has_them(world, true, whole, stored):
    clocks = true.clocks.copy()
    clocks["offset_s"] += 8.0
    run = begun(world, tiles(true, 2, 1), calibration=replace(true, clocks=clocks))
    run.until(19.5)
    assert len(run.located()) > 300
    run.adopt(true)
    if stored:
        run.follow(tiles(true, 2, 1))
        run.until(20)
    assert bool(Checkpoint.decode(run.history.head().checkpoints[1]).suspected) == stored
    shake(run, true)
    assert_nothing_is_left(run, whole)


def test_at_a_cold_start_parts_gain_arrays_in_place_and_owe_them_from_the_first(
    world, true, whole, monkeypatch
):
    monkeypatch.setattr(ground, "_SPARE_ARRAYS", 0)
    run, homes = begun(world, calibration=Calibration()), np.full(len(true.arrays), NO_DISTRICT)
    run.until(2)
    run.follow(homes)
    run.until(10)
    assert not len(run.leaders[0].ground.site_numbers)
    assert [(name, state.arrays) for name, state in run.regions[-1].items()] == [("unplaced", 500)]
    run.adopt(true)
    for wave in range(5):
        run.follow(np.where(tiles(true, 1, 5) <= wave, tiles(true, 2, 1), NO_DISTRICT))
        run.until(14 + 4 * wave)
    assert "unplaced" not in run.regions[-1]
    assert_nothing_is_left(run, whole)


def test_while_old_debts_are_held_a_takeovers_gap_is_still_located(world, true, whole, monkeypatch):
    monkeypatch.setattr(backfill, "_RECENT_REPORTS", int(0.3 * len(world.reports)))
    run = begun(world, calibration=Calibration())
    run.leaders[0].holds_old_debts = True
    run.until(0.75 * DURATION_S)
    run.adopt(true)
    run.until(DURATION_S - 4)
    del run.leaders[0]
    run.until(DURATION_S + 40)
    run.lead(0)
    run.leaders[0].holds_old_debts = True
    run.until(DURATION_S + 100)
    times_s = np.array([line.location.time for line in run.feed]) - world.header.start
    assert np.sum(times_s > DURATION_S - 3) > 50 and not np.any(times_s < 3)
    run.leaders[0].holds_old_debts = False
    run.until(DURATION_S + 200)
    assert_nothing_is_left(run, whole)


def test_recent_debts_go_before_old_ones_and_a_takeover_keeps_them_apart(world, true, whole, monkeypatch):
    monkeypatch.setattr(backfill, "_RECENT_REPORTS", 8000)
    run = begun(world, calibration=Calibration())
    run.until(DURATION_S + 30)
    run.adopt(true)
    while len(run.feed) < 100:
        run.until(run.now_s - world.header.start + 0.1)
    assert np.median([line.location.time for line in run.feed]) > world.header.start + 20
    run.follow(tiles(true, 1, 1))
    run.until(run.now_s - world.header.start + 0.1)
    assert Checkpoint.decode(run.history.head().checkpoints[0]).old_owed
    shake(run, true)
    assert_nothing_is_left(run, whole)


def test_a_sweep_goes_on_while_plans_take_strip_after_strip_of_its_ground(world, true, whole, monkeypatch):
    run, looks = begun(world, tiles(true, 10, 1) // 9, calibration=Calibration()), []
    run.until(DURATION_S + 30)
    loser = run.leaders[0]._leader.backfill
    look = loser._look
    monkeypatch.setattr(loser, "_look", lambda *given: looks.append(given[0].missed_ids) or look(*given))
    run.adopt(true)
    while not looks:
        run.until(run.now_s - world.header.start + 0.01)
    for kept in (8, 7, 6, 5):
        assert loser.busy
        run.follow((tiles(true, 10, 1) >= kept).astype(int))
        run.until(run.now_s - world.header.start + 0.5)
    assert_nothing_is_left(run, whole)
    assert np.bincount(np.concatenate(looks)).max() == 1
    assert count_doubled(run) <= count_doubled(whole) + 2


def test_arrays_that_no_checkpoint_names_are_owed_from_their_first_report(world, true, whole):
    run = begun(world, np.where(tiles(true, 2, 1), NO_DISTRICT, 0))
    run.until(40)
    run.follow(tiles(true, 2, 1))
    assert_nothing_is_left(run, whole)


def test_a_core_that_has_lost_most_of_its_ground_begins_again_with_few_numbers(
    world, true, whole, monkeypatch
):
    monkeypatch.setattr(ground, "_SPARE_ARRAYS", 0)
    run, homes = begun(world), tiles(true, 4, 4).clip(max=1)
    run.follow(0 * homes, homes)
    run.until(20)
    run.follow(homes)
    run.until(21)
    assert np.array_equal(run.leaders[0].ground.site_numbers, run.plan.read(0, len(homes)))
    assert_nothing_is_left(run, whole)
    assert count_doubled(run) <= count_doubled(whole) + 1


def test_new_names_cost_part_0_no_epoch_or_checkpoint_and_are_owed_from_their_first_report(
    world, true, whole
):
    run = Parted(world)
    run.world = replace(world, roster=Roster(kinds=world.roster.kinds))
    run.adopt(Calibration())
    run.lead(0)
    names, site, checkpoints = run.world.roster.arrays, run.leaders[0], set()
    site.assign(share_of(Plan(np.array([NO_DISTRICT]), {0: np.array([0])}, default_home=0), 0, 0))

    def hand_over(_, reports):
        for name in world.roster.arrays.names[len(names) : reports["array"].max(initial=0) + 1]:
            names.add(name)
        site.receive(reports)
        if len(names) > 100:
            assert not site.needs_epoch
            checkpoints.add(run.history.head().checkpoints[0])

    run.hand_over = hand_over
    run.until(15)
    assert len(names) > 490 and len(checkpoints) <= 3
    run.until(DURATION_S)
    run.adopt(true)
    run.until(DURATION_S + 40)
    assert len(whole.located().keys() - run.located().keys()) <= 2


def test_an_outage_is_still_known_to_the_part_that_gains_its_arrays(world, true):
    is_down = tiles(true, 2, 1) == 1
    is_lost = is_down[world.reports["array"]] & (world.reports["received_s"] > world.header.start + 10)
    run = begun(world, delay_s=np.where(is_lost, np.inf, 0.0))
    run.until(45)
    before = site_verdicts(run.history.head().checkpoints, len(is_down)).unreachable
    run.follow(tiles(true, 2, 2))
    run.until(45.2)
    assert len(before) > 200
    assert set(before) <= set(site_verdicts(run.history.head().checkpoints, len(is_down)).unreachable)


def test_a_part_that_lies_wholly_in_an_outage_learns_of_it_from_its_neighbours(world, true):
    x_m = places_m(true)[:, 0]
    is_down = x_m < np.quantile(x_m, 0.8)
    is_lost = is_down[world.reports["array"]] & (world.reports["received_s"] > world.header.start + 20)
    run = begun(world, tiles(true, 3, 1), np.where(is_lost, np.inf, 0.0))
    assert is_down[run.plan.read(0, len(x_m))].all()
    run.until(DURATION_S)
    marked = np.isin(np.arange(len(x_m)), site_verdicts(run.history.head().checkpoints, len(x_m)).unreachable)
    assert marked[tiles(true, 3, 1) == 0].mean() > 0.9 and marked[~is_down].mean() < 0.05


def test_a_part_that_cannot_keep_up_skips_ahead_and_is_marked_and_owes_the_gap(world, true, whole):
    run = begun(world, true.placements["region"][true.arrays["placement"]].clip(max=1).astype(int))
    slow, lags_s = run.leaders[1], []

    def hand_over(site, reports):
        """For 20 s, part 1 locates at half the pace that it needs, but skips at five times that pace."""
        if site is slow:
            is_busy = 10 < run.now_s - world.header.start < 30 and not site._lateness._is_skipping
            reports = run.history.reports_by_id(
                first := site.next_report_id, first + (20 if is_busy else 200)
            )
            lags_s.extend(run.now_s - reports["received_s"][:1])
        site.receive(reports)

    run.hand_over = hand_over
    run.until(30)
    reasons = {part: {each.reason for each in states} for part, states in run.history.head().regions.items()}
    assert reasons == {0: {None}, 1: {"overloaded"}} and 3 < max(lags_s) < 4
    assert_nothing_is_left(run, whole)
    assert count_doubled(run) <= count_doubled(whole) + 2
    assert "overloaded" not in {state.reason for state in run.regions[-1].values()}


def test_a_standby_that_has_lately_skipped_reports_degrades_no_region_when_it_takes_over(world, true):
    run, skips = begun(world, tiles(true, 2, 1)), []
    run.stand_by(1)

    def hand_over(site, reports):
        if site is run.standbys.get(1):
            skips.append(site._lateness._is_skipping)
            count = 20 if 5 < run.now_s - world.header.start < 15 and not skips[-1] else 200
            reports = run.history.reports_by_id(site.next_report_id, site.next_report_id + count)
        site.receive(reports)

    run.hand_over = hand_over
    run.until(22)
    run.lead(1)
    run.until(26)
    assert any(skips)
    assert {state.state for each in run.regions for state in each.values() if state.frame} == {"healthy"}


def skipped_s(lags_s):
    lateness = Lateness()
    return sum(lateness.must_skip(step / 10, step / 10 - lag_s) for step, lag_s in enumerate(lags_s)) / 10


def test_a_core_that_is_catching_up_skips_nothing():
    assert skipped_s(np.linspace(6, 0, 50)) == 0


def test_a_slow_log_costs_one_skip():
    assert 0 < skipped_s(np.full(600, 5.0)) < 1.5
