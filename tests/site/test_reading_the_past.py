"""A core of a large site reads the feed's past in small steps, however many times one sound leads to."""

from collections import Counter
from dataclasses import replace

import numpy as np

from soundfix.feed.history import Following
from tests.support.locate.forest import START_S
from tests.support.open_bugs import open_bug
from tests.support.site.past import out_by
from tests.support.site.stage import DAY_S, GROVE, Stage, held_until, shots
from tests.support.site.unplaced import stage_of

STEP_S = 1.0
MOST_S = 12 * STEP_S


def counting_seconds(stage):
    """Returns, by step, how many seconds of the feed's past the core has read."""
    seconds, view = Counter(), stage.site._published
    read = view._read

    def counted(since_s, until_s):
        seconds[stage.now_s] += max(min(until_s, START_S + stage.now_s) - since_s, 0.0)
        return read(since_s, until_s)

    view._read = counted
    return seconds


def as_on_a_large_site(stage):
    """There, a second of the whole site's feed is all that a step may read."""
    view = stage.site._published
    view.step_s, view._set_pace = STEP_S, lambda _: None
    view.recall(START_S + stage.now_s)
    return counting_seconds(stage)


def follow(stage, num_arrays):
    view = stage.site._published
    view._newest_s = START_S + stage.now_s  # The other parts are busy.
    view._follow_anew(Following(np.arange(50) < num_arrays, 0, []))


def said(stage):
    return sorted((line.status, round(line.time - START_S, 1), line.reports) for line in lines_of(stage))


def lines_of(stage):
    return stage.standing() + stage.standing("delayed")


def misdated_backlog():
    stage = Stage(held_until(shots(700, 710), 900), calibration=out_by(600.0))
    stage.leap(890)
    stage.until(1100)
    assert stage.times_s() == [100, 110]
    return stage


def test_a_correction_reads_round_its_new_time_and_its_receipts_in_small_steps():
    small, large = misdated_backlog(), misdated_backlog()
    events, seconds = [line.event for line in large.standing()], as_on_a_large_site(large)
    for stage in (small, large):
        stage.adopt(replace(GROVE))
        stage.until(1400)
    assert large.times_s() == [700, 710] and [line.event for line in large.standing()] == events
    assert said(large) == said(small) and large.site.settled
    assert seconds.total() > 120 and max(seconds.values()) <= MOST_S


def test_an_array_that_is_withdrawn_while_a_correction_reads_stays_out_of_it():
    stage = misdated_backlog()
    seconds = as_on_a_large_site(stage)
    stage.adopt(replace(GROVE))
    while seconds.total() < 70:  # The first 40 s are round the line's own time.
        stage.until(stage.now_s + 0.25)
        assert stage.now_s < 1200
    stage.withdraw(*(arrays := [int(line.reports[0][0][1:]) for line in stage.standing()]))
    stage.until(1500)
    assert stage.times_s() == [700, 710] and stage.site.settled
    assert not {int(name[1:]) for line in stage.standing() for name, *_ in line.reports} & set(arrays)


def test_a_backlog_s_sound_keeps_what_it_has_read_while_it_reads_round_its_other_receipts():
    reports = shots(10, count=6)
    reports["received_s"] = START_S + 100 + 60 * np.arange(6)
    stage = Stage(reports)
    stage.until(600)
    view = stage.site._published
    seconds, times_s = as_on_a_large_site(stage), reports["received_s"]
    for _ in stage.site._leader.backfill._arbiter.prepare(START_S + 10, times_s):
        stage.until(stage.now_s + 1)
    assert seconds.total() > 200
    seconds.clear()
    for time_s in (START_S + 10, *(times_s - 7)):
        view.recall(time_s)
    assert seconds.total() <= 6 * 5


def test_what_was_read_before_the_ground_grew_is_read_again_in_small_steps():
    stage = Stage(shots(10))
    stage.until(200)
    view, seconds = stage.site._published, as_on_a_large_site(stage)
    follow(stage, 20)
    for step, _ in enumerate(view.prepare(START_S + 10)):
        stage.now_s += 0.25
        if step == 30:
            follow(stage, 49)
    view.recall(START_S + 10)
    assert len(view.between(START_S + 9, START_S + 11)) == 1 and max(seconds.values()) <= MOST_S


def unplaced_shot_on_new_ground():
    stage = stage_of(shots(100.0))
    stage.until(90)
    seconds = as_on_a_large_site(stage)
    follow(stage, 20)
    stage.until(99)
    follow(stage, 49)
    return stage, seconds


def test_a_new_burst_on_new_ground_is_told_once_the_events_round_it_have_been_read_in_small_steps():
    small, (large, seconds) = stage_of(shots(100.0)), unplaced_shot_on_new_ground()
    for stage in (small, large):
        stage.until(125)
    assert len(large.standing("delayed")) == 1 and said(large) == said(small)
    assert seconds.total() > 40 and max(seconds.values()) <= MOST_S


def test_a_burst_that_waits_for_the_feed_is_left_to_the_next_holder():
    stage, _ = unplaced_shot_on_new_ground()
    stage.until(108)
    unplaced, ids = stage.site._leader.repairs.unplaced, stage.reports["id"][-12:]
    assert not stage.standing("delayed") and unplaced.pending
    assert any(first <= ids[0] and ids[-1] < stop for first, stop in unplaced.unsearched)
    stage.restart()
    stage.until(200)
    assert len(stage.standing("delayed")) == 1


@open_bug("A correction reads up to three stored epochs in one step, which took 1.3 s on the largest site.")
def test_a_correction_reads_at_most_one_past_epoch_in_a_step(monkeypatch):
    stage, num_read = Stage(shots(10)), Counter()
    stage.until(40)
    stage.leap(7 * DAY_S)
    stage.adopt(out_by(0.0, offset_sigma_s=0.05))
    stage.until(stage.now_s + 20)
    read = stage.site._history.calibration_at
    monkeypatch.setattr(
        stage.site._history, "calibration_at", lambda time_s: num_read.update([stage.now_s]) or read(time_s)
    )
    stage.withdraw(int(stage.standing()[0].reports[0][0][1:]))
    stage.until(stage.now_s + 20)
    assert max(num_read.values()) <= 1
