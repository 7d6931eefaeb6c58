"""Reports as the log holds them, and as the ledger applies them on a large site."""

import itertools
import math
import random

import numpy as np
import pytest

from soundfix.model.report import MAX_TIME_S, Roster
from soundfix.simulator.truth import make_world
from soundfix.store.ledger import recent
from soundfix.store.reports import applier, last_heard, marks
from soundfix.store.reports.drafts import Draft
from soundfix.store.reports.opening import open_record
from soundfix.store.reports.packing import round_measurements
from soundfix.store.schema.records import DeviceHints, encode_record
from tests.support.store.earlier_reports import digest_of
from tests.support.store.ledgers import START_S, Store, report

DIGESTS_OF_050 = [
    "993fc1695cb2",
    "969c259fd0c5",
    "4349b238f239",
    "bff7170097b3",
    "8696a2498617",
    "f2b6192b3881",
]


@pytest.fixture
def store(tmp_path):
    store = Store(tmp_path / "archive.sqlite")
    yield store
    store.close()


def test_every_bit_of_a_draft_comes_back_from_its_record():
    draw, counters = random.Random(1), [0, 1, 127, 128, 2**32, 2**63 - 1]
    times_s = [0.0, -0.0, 5e-324, -MAX_TIME_S, MAX_TIME_S, START_S, math.nextafter(START_S, 0)]
    reports = [
        report(
            f"a{draw.randrange(300)}",
            *draw.choices(counters, k=2),
            draw.choice(times_s),
            kind=draw.choice(["heartbeat", "gunshot", f"k{draw.randrange(300)}"]),
            reliability=draw.choice([0, 1e-50, draw.random(), 1]),
            **{
                name: draw.choice([None, 0, 1000 * draw.random()])
                for name in ("level_db", "temperature_c", "duration_s", "age_s")
            },
        )
        for _ in range(2000)
    ]
    draft = Draft(reports, [f"s{draw.randrange(200)}" for _ in reports], Roster())
    draft.rows["id"], draft.rows["received_s"] = np.arange(len(reports)), 0.0
    assert open_record(draft.record(draft.rows, START_S, 0)).rows.tobytes() == draft.rows.tobytes()
    assert draft.rows[["boot", "seq", "array_time_s"]].tolist() == [
        (each.boot, each.seq, each.time) for each in reports
    ]


def test_a_report_of_the_reserve_takes_at_most_32_bytes():
    round_measurements(rows := make_world("grove", 1, duration_s=20).reports[:400].copy())
    rows["array"] += 200_000
    rows["seq"] += 1_000_000
    rows["sender"] = 3000 + np.arange(len(rows)) // 3
    record = Draft([], [], Roster()).record(rows, rows["received_s"][-1], 10**10)
    assert len(encode_record(record)) <= 32 * len(rows)


@pytest.mark.parametrize("seed", range(len(DIGESTS_OF_050)))
def test_records_of_earlier_formats_do_what_they_did_in_their_own_release(tmp_path, seed):
    assert digest_of(seed, tmp_path / "archive.sqlite") == DIGESTS_OF_050[seed]


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize(("gap_s", "most_reports"), [(10, 1000), (0, 1)])
def test_a_record_that_was_checked_too_long_ago_is_void(store, monkeypatch, restarts, gap_s, most_reports):
    monkeypatch.setattr(applier, "_CHECK_LASTS_REPORTS", most_reports)
    late = []
    for seq in range(4):
        late.append(store.record_of([report("late", seq=seq)]))
        store.submit([report(seq=seq)], START_S + seq * gap_s)
    if restarts:
        store.restart()
    monkeypatch.setattr(store.archive, "reports_by_id", pytest.fail)
    assert [store.apply(record).taken for record in late[:3]] == [False, False, True]


@pytest.mark.parametrize("own", [[], ["ash"]])
def test_a_record_that_was_drafted_on_another_history_is_void(store, tmp_path, own):
    other = Store(tmp_path / "other.sqlite")
    other.submit([report("oak")])
    record = other.record_of([report("oak", seq=2)])
    other.close()
    store.submit(list(map(report, own)))
    assert not store.apply(record).taken


def test_marks_and_hints_that_are_stored_in_slices_outlast_any_restart(store, monkeypatch):
    monkeypatch.setattr(recent, "_LEAST_CAPACITY", 64)
    monkeypatch.setattr(marks, "_MARKS_EVERY", 50)
    monkeypatch.setattr(marks, "_SLICE_ARRAYS", 7)
    monkeypatch.setattr(last_heard, "_MOST_BLOCKS", 9)
    monkeypatch.setattr(last_heard, "_SLICE_ARRAYS", 7)
    draw, sent, gateways, heard_s = random.Random(1), [], {}, {}
    for step in range(150):
        new = [
            report(f"a{each}", seq=step, time=START_S + draw.uniform(0, step))
            for each in draw.sample(range(30), 5)
        ]
        record = store.record_of(new + draw.sample(sent, min(len(sent), 3)), START_S + step)
        record.hints, gateways[new[0].array] = DeviceHints({0: f"g{step}"}), f"g{step}"
        store.apply(record)
        sent, heard_s = sent + new, heard_s | {each.array: START_S + step for each in new}
        store.restart() if draw.random() < 0.1 else store.flush()
        roster = store.ledger.roster
        assert store.state.next_report_id == len(sent)
        assert {roster.arrays.names[array]: name for array, name in roster.gateways.items()} == gateways
        assert store.ledger.last_heard["received_s"].tolist() == [
            heard_s[name] for name in roster.arrays.names
        ]
    assert store.archive.marks()[0] > len(sent) - 200 and len(store.archive.hints()) < 30


def test_a_roster_that_is_read_during_writes_has_no_gateway_of_an_unnamed_array(store, monkeypatch):
    """The planner crashed on such a roster."""
    steps, unseal_all = itertools.count(), store.archive._unseal_all

    def read_then_write(*arguments):
        read, step = unseal_all(*arguments), next(steps)
        record = store.record_of([report(f"a{step}", seq=0, time=START_S)], START_S)
        record.hints = DeviceHints({0: "g"})
        store.apply(record)
        store.flush()
        return read

    monkeypatch.setattr(store.archive, "_unseal_all", read_then_write)
    store.archive.roster()
    roster = store.archive.roster()
    assert roster.gateways and max(roster.gateways) < len(roster.arrays)


def test_the_copies_of_many_senders_share_blocks_and_are_read_by_owner(store):
    for number in range(100):
        records = [store.record_of([report(f"a{number}")], sender=f"g{number + each}") for each in range(2)]
        assert [len(store.apply(record).reports) for record in records] == [1, 0]
    store.restart()
    assert store.archive.select("SELECT count(*) FROM copies")[0][0] < 20
    for number in range(100):
        found = np.concatenate(list(store.ledger.copies.of(number + 1, 0, 100, math.inf)))
        assert found[["id", "sender"]].tolist() == [(number, number + 2)]
