"""A report stays owed until a sound clock has read it, and a `delayed` line until it is settled."""

from dataclasses import replace

import msgspec
import numpy as np
import pytest

from soundfix.cluster.roles import history as roles
from soundfix.model.calibration import Frame
from soundfix.model.tables import joined
from soundfix.site.backfill import backfill
from soundfix.site.backfill.second_look import look_again
from soundfix.site.backfill.unread_reports import Doubt, UnreadReports, as_stored, find_doubts, tabulated
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.parts.checkpoint import Checkpoint
from soundfix.site.replay import Inline
from tests.support.locate.forest import START_S, changed, drone, hear, numbered
from tests.support.site.stage import DAY_S, GROVE, Stage, heartbeats, held_until, shots

IN_BOOT_5 = changed(changed(GROVE, "clocks", boot=5), "arrays", boot=5)


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("boot", [1, 6])
def test_reports_of_a_boot_without_a_clock_are_located_whenever_it_gets_one(boot, restarts):
    stage = Stage(shots(10, 20, boot=boot), calibration=IN_BOOT_5)
    stage.until(300)
    if restarts:
        stage.restart()
    stage.until(400)
    stage.adopt(
        replace(IN_BOOT_5, clocks=joined(IN_BOOT_5.clocks, changed(GROVE, "clocks", boot=boot).clocks))
    )
    stage.until(420)
    assert stage.times_s() == [10, 20]
    checkpoint = Checkpoint.decode(stage.history.head().checkpoints[0])
    assert not checkpoint.owed and not checkpoint.doubts


def test_a_backlog_is_located_although_its_arrays_have_since_rebooted():
    stage = Stage(held_until(shots(10, 20), 100), calibration=changed(GROVE, "arrays", boot=1))
    stage.until(110)
    assert stage.times_s() == [10, 20]


def test_a_backlog_that_came_while_the_services_clock_was_slow_is_located_once_that_is_set():
    stage = Stage(shots(300, 400, received_s=START_S + 5))
    stage.until(60)
    assert not stage.standing()
    stage.leap(660)
    stage.until(680)
    assert stage.times_s() == [300, 400]


def test_a_shot_that_was_read_by_clocks_which_had_run_on_for_weeks_ends_as_one_event():
    shot_s, errors_s = 14 * DAY_S, np.random.default_rng(1).choice([-3.0, 0.0, 3.0], 49)
    offsets_s = GROVE.clocks["offset_s"] + errors_s
    stage = Stage(shots(shot_s), calibration=changed(GROVE, "clocks", offset_s=offsets_s, drift_sigma=2e-6))
    stage.leap(shot_s)
    stage.until(shot_s + 15)
    stage.adopt(changed(GROVE, "clocks", reference_array_time_s=START_S + shot_s + 2))
    stage.until(shot_s + 60)
    (line,) = stage.standing()
    assert line.time == pytest.approx(START_S + shot_s, abs=0.05) and line.heard_by == 12


def test_sounds_between_two_frames_are_located_although_the_leader_changes_as_they_join():
    regions, placements = np.repeat(GROVE.regions, 2), GROVE.placements.copy()
    regions["number"] = regions["frame"] = [0, 1]
    reports = hear(GROVE, -130.0, -120.0, 10, count=4)
    placements["region"][reports["array"][::2]] = 1
    apart = replace(GROVE, frames=(Frame("a"), Frame("b")), regions=regions, placements=placements)
    stage = Stage(reports, calibration=apart)
    stage.until(42)
    assert not stage.standing()
    stage.adopt(GROVE)
    stage.until(42.5)
    stage.restart()
    stage.until(70)
    assert stage.times_s() == [10]


class Elsewhere(Inline):
    """A job is not yet done when it is first asked after, as in another process."""

    def submit(self, *arguments):
        future, answers = super().submit(*arguments), iter([False])
        future.done = lambda: next(answers, True)
        return future


def test_a_new_backlog_does_not_wait_for_the_sweep_of_a_long_one():
    old = numbered(*(hear(GROVE, 0.0, 0.0, -60.0 * minute, count=1) for minute in range(1, 400)))
    stage = Stage(held_until(old, 1), held_until(shots(-5), 16), executor=Elsewhere())
    stage.until(30)
    assert stage.times_s() == [-5]


@pytest.mark.parametrize("failures", [2, 3, 4])
def test_looks_that_fail_for_no_fault_of_the_reports_cost_no_sound(monkeypatch, failures):
    bad_luck = [True, True, False, False][:failures] + [True] * (failures == 4)

    def killed(*arguments):
        if bad_luck and bad_luck.pop(0):
            raise ConnectionError("killed")
        return look_again(*arguments)

    monkeypatch.setattr(backfill, "look_again", killed)
    stage = Stage(held_until(hear(GROVE, 700.0, 700.0, 10, count=4), 50))
    stage.until(120)
    assert [line.heard_by for line in stage.standing()] == [4]


def test_the_reports_of_an_array_that_made_a_look_fail_are_tried_again(monkeypatch):
    stage = Stage(reports := held_until(shots(10, count=3), 50))

    def unlucky(opener, calibration, window, shunned, workers):
        if stage.now_s < 80 and not shunned[reports["array"][0]]:
            raise FloatingPointError("unlucky")
        return look_again(opener, calibration, window, shunned, workers)

    monkeypatch.setattr(backfill, "look_again", unlucky)
    stage.until(80)
    assert not stage.feed
    stage.until(130)
    assert stage.times_s() == [10]


def test_a_backfill_that_is_held_goes_on_by_itself(monkeypatch):
    clock_s = [0.0]
    monkeypatch.setattr(roles.time, "monotonic", lambda: clock_s[0])
    stage = Stage(held_until(shots(10), 50), executor=roles.Held(Inline()))
    stage.until(70)
    assert not stage.feed
    clock_s[0] = 3601.0
    stage.until(120)
    assert stage.times_s() == [10]


def test_an_array_that_claims_ever_new_boots_has_few_doubts_and_loses_none():
    reports, epoch = shots(*range(100), count=1), Epoch(1, GROVE)
    reports["array"], reports["boot"] = 0, np.arange(1, 101)
    doubts = UnreadReports(find_doubts(reports, epoch))
    assert not doubts.lift(epoch, leapt=False)[0].size and len(doubts.outstanding()) <= 16
    assert not doubts.lift(Epoch(2, GROVE), leapt=False)[0].size
    (doubt,), _ = doubts.lift(Epoch(3, changed(GROVE, "clocks", boot=7)), leapt=False)
    assert doubt["first_id"] <= 6 <= doubt["last_id"]


def test_old_unread_reports_are_owed_again_only_when_the_clocks_of_their_own_time_change():
    """The array lost its place on the first day, and each refit moves the end of its clock's row."""

    def epoch_until(time_s, *boots):
        clocks = changed(GROVE, "clocks", until_array_time_s=START_S + time_s).clocks
        later = [changed(GROVE, "clocks", boot=boot).clocks for boot in boots]
        return Epoch(1, replace(GROVE, clocks=joined(clocks, *later)))

    reports = shots(*DAY_S * np.arange(1, 366), count=1, array=0)
    doubts = UnreadReports(find_doubts(reports, epoch_until(100.0)))
    for epoch in epoch_until(100.0), epoch_until(100.001), epoch_until(107.0), epoch_until(107.0, 1):
        assert not doubts.lift(epoch, leapt=False)[0].size
    (doubt,), _ = doubts.lift(epoch_until(1.5 * DAY_S), leapt=False)
    assert doubt["first_id"] == 0


def test_a_doubt_as_release_0_5_0_stored_it_is_lifted_when_its_boot_gets_a_clock():
    (doubt,) = as_stored(find_doubts(shots(10, count=1, boot=3), Epoch(1, GROVE)))
    stored = msgspec.convert(msgspec.to_builtins(doubt)[:10], Doubt)
    stored = Checkpoint.decode(msgspec.msgpack.encode(Checkpoint(doubts=[stored]))).doubts
    epoch = Epoch(2, changed(GROVE, "clocks", boot=3))
    assert UnreadReports(tabulated(stored)).lift(epoch, leapt=False)[0].size


@pytest.mark.parametrize("trouble", ["restart", "trickle"])
def test_a_delayed_line_is_settled_soon_after_its_outage(trouble):
    pair = hear(GROVE, -130.0, -120.0, 50, count=2)
    beats = heartbeats(np.arange(1, 200, 2.0))
    time_s = beats["received_s"] - START_S
    beats = beats[np.isin(beats["array"], pair["array"]) | (time_s < 20) | (time_s > 60)]
    strays = numbered(*(hear(GROVE, 800.0, 800.0, time_s, count=1) for time_s in range(0, 200, 3)))
    strays["received_s"] += 15
    stage = Stage(pair, beats, *[strays] * (trouble == "trickle"))
    while not stage.standing("delayed") and stage.now_s < 60:
        stage.until(stage.now_s + 0.25)
    assert stage.standing("delayed")
    if trouble == "restart":
        stage.until(stage.now_s + 0.25)
        stage.shown["kind"][np.isin(stage.reports["array"], pair["array"])] = 0
        stage.restart()
    stage.until(115)
    assert stage.standing("delayed")
    stage.until(175)
    assert not stage.standing("delayed")


def test_a_standby_that_took_its_own_pause_for_an_outage_publishes_no_pair_when_it_leads():
    stage = Stage(hear(GROVE, -130.0, -120.0, 24, count=2), heartbeats(np.arange(1, 60, 2.0)))
    stage.until(20)
    stage.site.stand_by()
    stage.leap(30)
    stage.until(30.25, writing=False)
    stage.until(33)
    stage.site.lead()
    stage.until(40)
    assert {state for _, state in stage.states} == {"healthy"}
    assert not stage.feed


@pytest.mark.parametrize("shot_s", [19, 21, 22.5])
@pytest.mark.parametrize("held_s", [0, 4, 8, 10])
def test_a_shot_whose_reports_come_round_a_restart_is_located(shot_s, held_s):
    stage = Stage(heartbeats([20], [0]), held_until(shots(shot_s), shot_s + held_s))
    stage.until(20.5)
    stage.restart()
    stage.until(70)
    assert stage.times_s() == [shot_s]


def test_a_late_shot_is_located_although_its_write_to_the_log_was_slow():
    stage = Stage(drone(GROVE, [600.0, -600.0, 0.0], 0, 18), held_until(shots(10), 18.5))
    stage.until(18.25)
    stage.until(26, writing=False)
    stage.until(60)
    assert [round(line.time - START_S, 1) for line in stage.standing() if line.kind == "gunshot"] == [10]


def test_a_sparse_backlog_does_not_wait_for_history_after_each_shot(monkeypatch):
    stage = Stage(held_until(shots(*range(10, 1200, 60)), 1300))
    stage.leap(1299)
    head = stage.history.head
    monkeypatch.setattr(stage.history, "head", lambda: msgspec.structs.replace(head(), cursor=0))
    stage.until(1400)
    assert len(stage.standing()) == 20
