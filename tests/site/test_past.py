"""A past sound is solved from all its reports, by the clocks of its time."""

import itertools
from dataclasses import replace
from functools import partial

import msgspec
import numpy as np
import pytest

from soundfix.locate.proposal import Sort
from soundfix.model.calibration import CHANGE, Frame, Reason
from soundfix.model.tables import joined
from soundfix.site.backfill.backfill import Backfill
from soundfix.site.backfill.past_calibration import as_of
from soundfix.site.backfill.second_look import look_round
from soundfix.site.feed.withdrawals import Withdrawn
from tests.support.locate.forest import START_S, changed, drone, hear
from tests.support.site.past import assert_at_their_spots, out_by
from tests.support.site.stage import DAY_S, GROVE, SPOTS_M, Stage, heartbeats, held_until, shots


def a_week_on():
    """Each clock's line is right today, and its rate is off by what it may be."""
    drifts = np.random.default_rng(2).normal(0, 2e-6, 49)
    return changed(
        GROVE, "clocks", reference_array_time_s=START_S + 7 * DAY_S, drift=drifts, drift_sigma=2e-6
    )


def a_month_on():
    return changed(GROVE, "clocks", reference_array_time_s=START_S + 32 * DAY_S, boot=1)


def aged(days, calibration, *reports):
    stage = Stage(*reports)
    stage.until(60)
    stage.leap(days * DAY_S)
    stage.adopt(calibration)
    stage.until(stage.now_s + 2)
    return stage


@pytest.mark.parametrize(("days", "today"), [(7, a_week_on), (32, a_month_on)])
def test_old_events_are_located_again_without_a_withdrawn_array(days, today):
    stage = aged(days, today(), shots(10, 20, 30, 40))
    events = [line.event for line in stage.standing()]
    names = {line.reports[0][0] for line in stage.standing()}
    stage.withdraw(*(int(name[1:]) for name in names))
    stage.until(stage.now_s + 20)
    assert [line.event for line in stage.standing()] == events
    assert not names & {report[0] for line in stage.standing() for report in line.reports}
    assert_at_their_spots(stage, [10, 20, 30, 40])


@pytest.mark.parametrize(("days", "today"), [(7, a_week_on), (32, a_month_on)])
def test_cancelling_a_withdrawal_brings_old_sounds_back(days, today):
    stage = aged(days, today(), shots(10, 20, 30, 40))
    stage.withdraw(*range(49))
    stage.until(stage.now_s + 20)
    assert not stage.standing()
    stage.withdraw(*range(49), cancelled=True)
    stage.until(stage.now_s + 20)
    assert_at_their_spots(stage, [10, 20, 30, 40])


def test_an_old_clock_that_has_since_been_corrected_is_not_borrowed():
    stage = Stage(shots(10), calibration=out_by(600.0))
    stage.leap(7 * DAY_S)
    stage.adopt(today := a_week_on())
    stage.until(stage.now_s + 1)
    assert np.array_equal(as_of(stage.history, today, START_S + 10).clocks, today.clocks)


@pytest.mark.parametrize("num_withdrawn", [2, 4])
def test_an_event_that_loses_its_listed_reports_is_located_from_those_that_it_did_not_list(num_withdrawn):
    reports = shots(10, count=9)
    held_until(reports[4:], 40)
    stage = Stage(reports)
    stage.until(30)
    (before,) = stage.standing()
    stage.until(41)
    stage.withdraw(*reports["array"][:num_withdrawn].tolist())
    stage.until(43)
    (after,) = stage.standing()
    assert (after.event, after.heard_by) == (before.event, 9 - num_withdrawn)


def test_a_backlog_of_clocks_that_count_from_1970_is_located_although_it_comes_array_by_array():
    unset_s = -START_S + np.random.default_rng(3).uniform(1e3, 1e5, 49)
    reports = shots(10, count=6)
    reports["array_time_s"] += unset_s[reports["array"]]
    reports["received_s"] = START_S + 100 + 40 * np.arange(6)
    stage = Stage(reports, calibration=out_by(unset_s, reference_array_time_s=START_S + unset_s))
    stage.until(330)
    assert stage.times_s() == [10]


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("cause", ["site time", "rough", "step"])
def test_events_that_a_wrong_clock_dated_are_corrected_and_not_doubled(cause, restarts):
    late = held_until(hear(GROVE, *SPOTS_M[0], 700, count=13)[12:], 803)
    stage = Stage(shots(700, 710), late, calibration=out_by(600.0, rough=cause == "rough"))
    stage.leap(690)
    stage.until(800)
    assert stage.times_s() == [100, 110]
    events, changes = [line.event for line in stage.standing()], np.zeros(49 * (cause == "step"), CHANGE)
    changes["number"], changes["array"] = 1 + np.arange(len(changes)), np.arange(len(changes))
    changes["what"], changes["step_s"] = Reason.CLOCK_STEPPED, -600.0
    stage.adopt(replace(GROVE, changes=changes))
    stage.until(801)
    if restarts:
        stage.restart()
    stage.until(900)
    assert stage.times_s() == [700, 710]
    assert [line.event for line in stage.standing()] == events


def test_a_move_is_owed_a_second_look_though_the_numbers_of_changes_have_begun_again(monkeypatch):
    """A survey's map lists no changes, so a calibrator that restarts on it counts from 1."""

    def moved(number, array):
        changes = np.zeros(1, CHANGE)
        changes["number"], changes["array"], changes["what"] = number, array, Reason.MOVED
        return replace(GROVE, changes=changes)

    stage, owed = Stage(shots(10)), []
    stage.until(40)
    monkeypatch.setattr(Backfill, "owe", lambda _, arrays, *__, **___: owed.extend(arrays))
    for calibration in (moved(100, 3), replace(GROVE), moved(1, 7)):
        stage.adopt(calibration)
        stage.until(stage.now_s + 5)
    assert owed == [3, 7]


def test_an_event_whose_rough_clocks_are_taken_back_is_retracted_until_it_has_true_ones():
    stage = Stage(shots(10), calibration=out_by(-5.0, rough=True))
    stage.until(40)
    assert stage.times_s() == [15]
    stage.adopt(changed(GROVE, "clocks", from_array_time_s=0.0, until_array_time_s=0.0))
    stage.until(80)
    assert not stage.standing()
    stage.adopt(GROVE)
    stage.until(100)
    assert stage.times_s() == [10]


@pytest.mark.parametrize("cause", ["restart", "backlog"])
def test_a_saw_that_has_rested_keeps_its_incident(cause):
    cuts = [drone(GROVE, [*SPOTS_M[3], 0.0], from_s, from_s + 30, seed=from_s) for from_s in (10, 130)]
    stage = Stage(heartbeats([70], [0]), cuts[0], held_until(cuts[1], 900 * (cause == "backlog")))
    stage.until(100)
    if cause == "restart":
        stage.restart()
    stage.until(950)
    assert min(stage.times_s()) < 40 and max(stage.times_s()) > 130
    assert len({line.incident for line in stage.standing()}) == 1


def test_a_withdrawal_leaves_a_saw_that_others_heard_as_it_was():
    reports = drone(GROVE, [*SPOTS_M[3], 0.0], 10, 200, half_range_m=430)
    stage = Stage(reports)
    stage.until(230)
    before = [(line.event, line.sort) for line in stage.standing()]
    stage.withdraw(array := int(reports["array"][0]))
    stage.until(260)
    assert len(before) > 15 and [(line.event, line.sort) for line in stage.standing()] == before
    assert f"a{array}" not in {report[0] for line in stage.standing() for report in line.reports}


def test_the_backfill_publishes_nothing_in_a_frame_that_has_gone():
    stage = Stage(held_until(shots(*np.arange(1, 25, 0.2)), 50))
    while not stage.feed:
        stage.until(stage.now_s + 0.25)
    stage.adopt(replace(GROVE, frames=(Frame("f2"),)))
    stage.until(120)
    assert {each.location.frame for each in stage.feed if each.location.epoch == 2} == {"f2"}
    assert len(stage.standing()) == 120


def test_a_backlog_that_is_a_week_old_is_located_by_the_clocks_of_its_time():
    stage = aged(7, a_week_on(), held_until(shots(10, 20, 30, 40), 7 * DAY_S + 5))
    stage.until(stage.now_s + 20)
    assert_at_their_spots(stage, [10, 20, 30, 40])


@pytest.mark.parametrize("num_wrong", [24, 49])
def test_a_later_clock_that_dates_reports_after_their_receipt_spoils_no_event(num_wrong):
    stage = Stage(shots(10, 20, 30, 40))
    stage.until(200)
    changes = np.zeros(num_wrong, CHANGE)
    changes["number"], changes["array"] = 1 + np.arange(num_wrong), 2 * np.arange(num_wrong) % 49
    changes["what"], changes["step_s"] = Reason.CLOCK_STEPPED, -27.0
    stage.adopt(replace(out_by(-27.0 * np.isin(np.arange(49), changes["array"])), changes=changes))
    stage.until(300)
    assert_at_their_spots(stage, [10, 20, 30, 40])


def test_the_backlog_of_an_outage_of_weeks_is_read_between_the_clocks_before_and_after_it():
    """Both epochs have the time right, and the rates far out. The later has more placements."""
    rng, middle_s = np.random.default_rng(4), 10 * DAY_S
    before = changed(GROVE, "clocks", drift=rng.normal(0, 3e-5, 49), drift_sigma=3e-5)
    after = changed(
        before, "clocks", drift=rng.normal(0, 3e-5, 49), reference_array_time_s=START_S + 2 * middle_s
    )
    after = replace(after, placements=np.tile(after.placements, 2))
    after.clocks["placement"] += 49
    after = changed(after, "arrays", placement=after.clocks["placement"])
    stage = Stage(held_until(shots(middle_s, middle_s + 3600), 2 * middle_s + 5), calibration=before)
    stage.leap(2 * middle_s)
    stage.adopt(after)
    stage.until(2 * middle_s + 30)
    assert_at_their_spots(stage, [middle_s, middle_s + 3600])


def test_clocks_that_are_taken_from_two_epochs_keep_one_time():
    """Half a day on, site time has drifted by 0.3 s, and half the clocks are still sharp among themselves."""
    today = out_by(0.3, offset_sigma_s=np.where(np.arange(49) % 2, 0.005, 0.05))
    stage = aged(0.5, today, held_until(shots(10, 20, 30, 40), DAY_S / 2 + 5))
    stage.until(stage.now_s + 20)
    assert_at_their_spots(stage, [10, 20, 30, 40])


@pytest.mark.parametrize("held_s", [0, 400])
def test_an_event_keeps_its_reports_when_a_new_row_reads_them_as_a_minute_earlier(held_s):
    """No change is listed, and the present is read as before. One more report then brings a sweep."""
    reports = hear(GROVE, *SPOTS_M[0], 200, count=13)
    stage = Stage(held_until(reports[:12], held_s), held_until(reports[12:], 700))
    stage.until(600)
    past = out_by(60.0, from_array_time_s=START_S + 100, until_array_time_s=START_S + 300).clocks
    after = changed(GROVE, "clocks", from_array_time_s=START_S + 300).clocks
    before = changed(GROVE, "clocks", until_array_time_s=START_S + 100).clocks
    stage.adopt(replace(GROVE, clocks=joined(after, past, before)))
    stage.until(800)
    assert len(stage.standing()) == 1


@pytest.mark.parametrize("num_failures", [1, 20])
def test_a_withdrawal_loses_no_shot_though_the_look_round_it_fails(monkeypatch, num_failures):
    def unlucky(*arguments):
        if next(tries) < num_failures:
            raise OSError("the process has gone")
        return look_round(*arguments)

    tries, reports = itertools.count(), shots(10)
    monkeypatch.setattr("soundfix.site.backfill.corrections.look_round", unlucky)
    stage = Stage(reports)
    stage.until(60)
    (before,) = stage.standing()
    withdraw_listed(stage)
    (after,) = stage.standing()
    assert after.heard_by == 12 - before.heard_by and (after.event == before.event) == (num_failures == 1)


def withdraw_listed(stage):
    stage.reports["sender"][stage.feed[-1].report_ids] = 1
    stage.exclude([Withdrawn("gateway", "sender", 1, 0.0, np.inf, 0)])
    stage.until(stage.now_s + 60)


def test_a_withdrawal_keeps_a_shot_whose_other_reports_came_late_from_clocks_at_1970():
    unset_s = -START_S + np.random.default_rng(3).uniform(1e3, 1e5, 49)
    reports = shots(10, count=14)
    reports["array_time_s"] += unset_s[reports["array"]]
    held_until(reports[8:], 100)
    stage = Stage(reports, calibration=out_by(unset_s, reference_array_time_s=START_S + unset_s))
    stage.until(200)
    (before,) = stage.standing()
    withdraw_listed(stage)
    assert [line.event for line in stage.standing()] == [before.event]


@pytest.mark.parametrize("frame", ["f1", "f2"])
def test_a_withdrawal_keeps_a_shot_that_ties_have_moved_since(frame):
    stage = Stage(shots(10))
    stage.until(60)
    (before,) = stage.standing()
    moved = changed(GROVE, "placements", position_m=GROVE.placements["position_m"] + (900.0, 0.0, 0.0))
    stage.adopt(replace(moved, frames=(Frame(frame, (54.0, -2.0)),)))
    stage.until(200)
    withdraw_listed(stage)
    assert [(line.event, round(line.x - before.x, -1)) for line in stage.standing()] == [(before.event, 900)]


def test_a_volley_that_vague_clocks_mixed_up_is_sorted_out_by_clocks_that_are_less_vague():
    rng, times_s = np.random.default_rng(0), [10, 10.8, 11.7]
    for spot_m in SPOTS_M:
        stale = out_by(
            rng.normal(0, 0.6, 49), reference_array_time_s=START_S - DAY_S, drift_sigma=0.6 / DAY_S
        )
        stage = Stage(*(hear(GROVE, *spot_m, time_s) for time_s in times_s), calibration=stale)
        stage.until(30)
        stage.adopt(out_by(0.0, offset_sigma_s=0.04, reference_array_time_s=START_S + 30))
        stage.until(120)
        assert stage.times_s() == times_s


def test_a_vague_clock_is_not_given_the_older_line_from_the_other_side_of_its_step():
    before, after = GROVE.clocks.copy(), GROVE.clocks.copy()
    before["until_array_time_s"], after["from_array_time_s"] = START_S + 30, START_S + 10
    after["offset_s"] -= 2.2
    stage = Stage(shots(20), calibration=replace(GROVE, clocks=joined(after, before)))
    stage.until(200)
    stage.leap(DAY_S / 2)
    after["reference_array_time_s"], after["drift_sigma"] = START_S + DAY_S / 2, 15e-6
    stage.adopt(replace(GROVE, clocks=joined(after, before)))
    stage.until(DAY_S / 2 + 1)
    clocks = as_of(stage.history, stage.calibration, START_S + 20).clocks
    assert clocks["offset_s"][:49] == pytest.approx(after["offset_s"])
    assert (clocks["drift_sigma"][:49] == 0).all()


@pytest.mark.parametrize("was_quiet", [False, True])
def test_the_past_keeps_its_own_rates_when_a_site_has_turned_busy_or_quiet_since(was_quiet):
    frames, noise = (
        (replace(GROVE.frames[0], by_receipts=True),),
        replace(GROVE.noise, sounds_hz_per_km2=2e-4),
    )
    quiet = replace(GROVE, frames=frames, noise=noise)
    then, today = (quiet, GROVE) if was_quiet else (GROVE, quiet)
    stage = Stage(shots(20), calibration=then)
    stage.until(200)
    stage.adopt(today)
    stage.until(201)
    found = as_of(stage.history, today, START_S + 20)
    assert found.frames == then.frames and found.noise.sounds_hz_per_km2 == then.noise.sounds_hz_per_km2


def test_two_events_that_mixed_two_shots_do_not_end_as_halves_of_the_first():
    first, second = (hear(GROVE, *SPOTS_M[3], time_s, 18) for time_s in (20, 20.5))
    second["sender"] = 1
    stage = Stage(held_until(first, 100), held_until(second, 100), hear(GROVE, *SPOTS_M[2], 20.3, 30))
    stage.until(101)
    reports = stage.reports[stage.reports["received_s"] == START_S + 100]
    ones, others = (reports["id"][reports["sender"] == sender].tolist() for sender in (0, 1))
    leader = stage.site._leader
    sound, solved = leader._refit(ones, Sort.BANG)
    for ids in (ones[5:] + others[:6], ones[:5] + others[6:11]):
        mixed = msgspec.structs.replace(sound, report_ids=sorted(ids))
        leader._transactor.transact(partial(leader.backfill._arbiter.offer, mixed, solved))
    stage.until(150)
    assert stage.times_s() == [20, 20.3, 20.5]


def test_a_rebooted_array_s_first_clock_dates_no_report_after_its_receipt():
    stage = Stage(shots(20, boot=1), shots(300, boot=1))
    stage.reports["array_time_s"][12:] -= 113
    stage.shown[:] = stage.reports
    stage.until(310)
    stage.adopt(out_by(-113, boot=1))
    stage.until(400)
    assert stage.times_s() == [300]
