"""A slow backfill gains on its debts, however often its part changes hands."""

import msgspec
import numpy as np
import pytest

from soundfix.cluster.roles.history import Held
from soundfix.feed.history import Batch
from soundfix.model.calibration import Calibration
from soundfix.site.backfill import backfill, backfill_queue, misreadings
from soundfix.site.backfill.second_look import look_again
from soundfix.site.parts import checkpoint
from soundfix.site.replay import Inline
from soundfix.site.storage import memory
from tests.support.locate.forest import START_S, changed, hear, numbered
from tests.support.site.stage import GROVE, Stage, held_until, shots


@pytest.fixture(autouse=True)
def large_site(monkeypatch):
    """A few hundred reports stand for a province's millions."""
    monkeypatch.setattr(backfill_queue, "_NEAR_IDS", 0)


class Slow(Inline):
    """One process on a crowded processor. A look takes time for each owed report, and so may other jobs."""

    def __init__(self, report_s=0.0, costs_s=None):
        self.report_s, self.costs_s = report_s, costs_s or {}
        self.stage, self.free_s, self.looked_ids = None, 0.0, []

    def submit(self, work, *arguments):
        future, cost_s = super().submit(work, *arguments), self.costs_s.get(work, 0.0)
        if work is look_again:
            self.looked_ids += arguments[2].missed_ids.tolist()
            cost_s += self.report_s * len(arguments[2].missed_ids)
        done_s = self.free_s = max(self.free_s, self.stage.now_s) + cost_s
        future.done = lambda: self.stage.now_s >= done_s
        return future


def staged(executor, *reports, **options):
    executor.stage = Stage(*reports, executor=executor, **options)
    return executor.stage


def hand_over(stage):
    stage.executor.free_s = 0.0
    stage.restart()


def test_an_outage_is_located_although_no_term_is_long_enough_for_all_of_it(monkeypatch):
    monkeypatch.setattr(backfill, "_LEAST_SAVED", 100, raising=False)
    outage = held_until(shots(*range(10, 160, 3)), 160)
    stage = staged(Slow(report_s=0.1), outage, shots(*range(163, 450, 3)))
    for time_s in range(200, 450, 40):
        stage.until(time_s)
        hand_over(stage)
    assert set(range(10, 160, 3)) <= set(stage.times_s())


def test_a_handover_does_not_owe_again_what_was_located_since_an_outage():
    executor = Slow(costs_s={look_again: 1000.0})
    stage = staged(executor, held_until(shots(10, 20), 40), shots(*range(50, 200, 3)))
    stage.until(200)
    executor.costs_s, executor.looked_ids = {}, []
    hand_over(stage)
    stage.until(240)
    times_s = stage.reports["array_time_s"][executor.looked_ids] - START_S
    assert stage.times_s()[:2] == [10, 20] and not np.any((times_s > 30) & (times_s < 170))


def test_an_old_debt_is_paid_although_recent_ones_keep_the_backfill_busy(monkeypatch):
    monkeypatch.setattr(backfill, "_RECENT_REPORTS", 100)
    old = held_until(shots(*range(10, 130, 3)), 130)
    strays = numbered(*(hear(GROVE, 800.0, 800.0, time_s, count=1) for time_s in range(90, 400, 2)))
    strays["received_s"] += 45
    stage = staged(Slow(costs_s={look_again: 20.0}), old, strays)
    stage.until(440)
    assert set(range(10, 130, 3)) <= set(stage.times_s())


def test_an_outage_goes_before_an_older_past_that_a_calibration_has_made_owed(monkeypatch):
    monkeypatch.setattr(backfill, "_RECENT_REPORTS", 200)
    past, outage = shots(*range(10, 40, 3)), held_until(shots(100), 120)
    executor = Slow(costs_s={look_again: 1000.0})
    stage = staged(executor, past, outage, shots(*range(123, 200, 3)), calibration=Calibration())
    stage.until(50)
    stage.adopt(GROVE)
    stage.until(200)
    executor.costs_s = {look_again: 20.0}
    hand_over(stage)
    stage.until(235)
    assert 100 in stage.times_s() and 10 not in stage.times_s()
    stage.until(320)
    assert stage.times_s()[:11] == [*range(10, 40, 3), 100]


def test_a_seam_that_waits_for_its_search_brings_no_paid_debt_back_at_a_handover():
    offsets_s = GROVE.clocks["offset_s"] + 6.0
    stage = staged(
        Slow(), shots(*range(10, 200, 6)), calibration=changed(GROVE, "clocks", offset_s=offsets_s)
    )
    stage.until(30)
    stage.site._leader.repairs.invalidations._twins.add(np.arange(49), 0, 12, START_S + 1000, stage.epoch)
    stage.adopt(GROVE)
    stage.until(200)
    stage.executor.looked_ids = []
    hand_over(stage)
    stage.until(260)
    assert stage.times_s() == list(range(10, 200, 6))
    assert np.all(stage.reports["array_time_s"][stage.executor.looked_ids] > START_S + 170)


def test_the_live_sounds_beside_a_slow_backlog_are_not_located_again(monkeypatch):
    monkeypatch.setattr(backfill, "_BUSY_HZ", 0.0)
    outage = shots(*range(10, 70, 3))
    outage["received_s"] += 60
    stage = staged(Slow(), outage, shots(*np.arange(71.5, 130, 3)))
    stage.until(200)
    assert len(stage.times_s()) == 40 and len(stage.executor.looked_ids) == len(outage)


def misread(monkeypatch, arrays, *reports):
    """At 100 s, some clocks prove to be 6 s out. Each line then takes 2 s to read back."""
    monkeypatch.setattr(memory, "_LINES_AT_ONCE", 1)
    monkeypatch.setattr(misreadings, "_PAGES_A_JOB", 1)
    offsets_s = GROVE.clocks["offset_s"] + 6.0 * np.isin(GROVE.clocks["array"], arrays)
    executor = Slow(costs_s={misreadings.find_misread: 2.0})
    stage = staged(executor, *reports, calibration=changed(GROVE, "clocks", offset_s=offsets_s))
    stage.until(100)
    stage.adopt(GROVE)
    return stage


def test_the_reading_of_suspects_goes_on_from_where_the_last_owner_had_got(monkeypatch):
    times_s = range(10, 90, 6)
    stage = misread(monkeypatch, range(49), shots(*times_s))
    assert stage.times_s() == [each - 6 for each in times_s]
    for time_s in range(130, 400, 30):
        stage.until(time_s)
        hand_over(stage)
    assert stage.times_s() == list(times_s)


def test_a_backlog_does_not_wait_for_the_reading_of_other_arrays_suspects(monkeypatch):
    backlog, live = held_until(shots(51.3), 101), shots(*range(10, 90))
    suspect = np.setdiff1d(live["array"], backlog["array"])[:1]
    stage = misread(monkeypatch, suspect, backlog, live)
    stage.until(115)
    assert 51.3 in stage.times_s() and not stage.site.settled


def backlog_of(stage):
    return checkpoint.site_backlog(stage.history.head().checkpoints, START_S + stage.now_s)


def test_a_debt_keeps_its_age_through_handovers_and_shows_until_it_is_paid():
    stage = staged(Slow(costs_s={look_again: 1000.0}), held_until(shots(10), 40))
    for time_s in 100, 200, 300:
        stage.until(time_s)
        assert backlog_of(stage).arrays >= 12 and abs(backlog_of(stage).age_s - (time_s - 40)) <= 2
        hand_over(stage)
    stage.executor.costs_s = {}
    stage.until(340)
    assert stage.times_s() == [10] and backlog_of(stage) is None


def test_reports_that_wait_for_a_clock_are_no_backlog():
    stage = Stage(shots(10), calibration=Calibration())
    stage.until(100)
    assert checkpoint.Checkpoint.decode(stage.history.head().checkpoints[0]).owed and not backlog_of(stage)


def test_the_debts_and_suspects_that_release_0_8_0_stored_are_taken_over():
    reports = held_until(shots(10, 20, 30, 40), 60)
    stage = Stage(reports, executor=Held(Inline()))
    stage.until(61)
    spans = [(12 * k, 12 * k + 11) for k in range(4)]
    everyone, stored = checkpoint.pack_numbers(np.arange(49)), {"done_report_id": 48, "epoch": 1}
    stored |= {"debts": dict.fromkeys(range(49), spans[0]), "shared_debts": [(*spans[1], everyone)]}
    stored |= {"old_debts": dict.fromkeys(range(49), spans[2]), "old_shared_debts": [(*spans[3], everyone)]}
    stored = msgspec.msgpack.encode(stored | {"suspects": {3: (0, 47)}})
    stage.history.commit(Batch(1, START_S + stage.now_s, [], checkpoint=stored))
    stage.executor = Inline()
    stage.restart()
    assert stage.site._leader.repairs._misreadings.gross[["array", "last_id"]].tolist() == [(3, 47)]
    stage.until(120)
    assert stage.times_s() == [10, 20, 30, 40]
