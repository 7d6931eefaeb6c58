"""What counts and what is void, whatever the log doubles or delays."""

import math
import random

import msgspec
import numpy as np
import pytest

from soundfix.feed.history import Batch, Revision
from soundfix.model.calibration import Calibration, Frame
from soundfix.model.location import Ellipse
from soundfix.model.report import REPORT
from soundfix.store.feed.steps import encode_steps
from soundfix.store.log.interface import MAX_RECORD_BYTES
from soundfix.store.reports import marks
from soundfix.store.reports.repeats import NEW, Repeats
from soundfix.store.schema.epochs import pack_calibration
from soundfix.store.schema.records import (
    CALIBRATOR,
    LEADER,
    Beat,
    CalibrationPart,
    Claim,
    Feed,
    Put,
    Resign,
    decode_entry,
)
from soundfix.store.schema.state import NOBODY
from soundfix.store.schema.versions import FORMAT, NewerFormat
from tests.support.site.packed_lines import steps_of_formats_1_and_2
from tests.support.store.ledgers import BASE, START_S, Store, location, report


@pytest.fixture
def store(tmp_path):
    store = Store(tmp_path / "archive.sqlite", max_arrays=5)
    yield store
    store.close()


def stored_keys(store):
    rows = store.ledger.reports.by_id(0, store.state.next_report_id)
    assert rows["id"].tolist() == list(range(len(rows)))
    names = store.ledger.roster.arrays.names
    return [(names[array], *rest) for array, *rest in rows[["array", "boot", "seq", "array_time_s"]].tolist()]


@pytest.mark.parametrize("seed", range(4))
def test_each_report_counts_once_as_with_a_set_of_all_of_them(store, seed, monkeypatch):
    """Counters wrap and reset, clocks fall to 1970, records land twice and late, and the node restarts."""
    monkeypatch.setattr(marks, "_MARKS_EVERY", 700)
    draw = random.Random(seed)
    arrays = {f"a{number}": [1, 0, START_S] for number in range(4)}
    sent, on_their_way, expected = [], [], {}

    def fresh():
        name = draw.choice(list(arrays))
        boot, seq, time_s = arrays[name]
        if draw.random() < 0.004:
            boot, time_s = draw.choice([0, boot, boot + 1]), draw.choice([0.0, START_S, time_s])
        arrays[name] = [boot, (seq + 1) % 16, time_s + draw.choice([0, 0.5, 1, 40])]
        sent.append((name, *arrays[name]))
        return sent[-1]

    for _ in range(250):
        keys = [
            fresh() if draw.random() < 0.8 or not sent else draw.choice(sent)
            for _ in range(draw.choice([1, 5, 90]))
        ]
        record = store.record_of([report(*key) for key in keys])
        on_their_way += [(record, keys)] * draw.choice([1, 1, 2])
        while len(on_their_way) > draw.randrange(12):
            record, keys = on_their_way.pop(draw.randrange(len(on_their_way)))
            store.apply(record)
            expected.update(dict.fromkeys(keys))
        if draw.random() < 0.03:
            store.restart()
    assert stored_keys(store) == list(expected)


@pytest.mark.parametrize("leaps_s", [(-6e8,), (3e8, -3e8)])
def test_a_clock_that_goes_back_by_years_needs_no_search_of_the_archive(leaps_s):
    reports = np.zeros(200 * (1 + len(leaps_s)), REPORT)
    reports["seq"] = np.arange(len(reports))
    reports["array_time_s"] = START_S + reports["seq"] + np.repeat(np.cumsum([0, *leaps_s]), 200)
    repeats = Repeats()
    assert (repeats.note(reports[:-50]) == NEW).all()
    restarted = Repeats(repeats.marks(1))
    assert (restarted.note(reports[-50:]) == NEW).all() and (restarted.peek(reports) != NEW).all()


def test_the_same_counters_with_another_time_are_a_new_report(store):
    store.submit([report(), report(), report(time=START_S + 1e-6)])
    assert [key[3] for key in stored_keys(store)] == [START_S, START_S + 1e-6]


def test_an_array_past_the_limit_is_refused_and_the_rest_are_kept(store):
    outcome = store.submit([report(f"a{number}") for number in range(7)] + [report("a0", seq=2)])
    assert outcome.refused_arrays == {"a5", "a6"}
    assert [key[0] for key in stored_keys(store)] == ["a0", "a1", "a2", "a3", "a4", "a0"]


def test_the_time_of_receipt_never_falls(store):
    store.submit([report(seq=1)], START_S + 5)
    assert store.submit([report(seq=2)], START_S).reports["received_s"].tolist() == [START_S + 5]


def test_a_former_leader_can_write_nothing(store):
    paused = store.feed_of([location(BASE + 1)])
    store.claim(LEADER, origin=2)
    assert not store.apply(paused).taken
    assert not store.apply(Put("value/place", 0, b"7", term=paused.term)).taken
    assert not store.apply(Resign(LEADER, paused.term)).taken
    assert store.state.cursor == BASE and store.state.seats[LEADER].origin == 2


def test_a_batch_that_lands_twice_counts_once_and_keeps_its_leader(store):
    feed = store.feed_of([location(BASE + 1)])
    assert [store.apply(feed).taken for _ in range(2)] == [True, False]
    assert store.state.cursor == BASE + 1 and store.state.seats[LEADER].origin == 1


def test_a_claim_is_void_if_the_holder_has_been_heard_since_or_another_came_first(store):
    store.claim(LEADER)
    store.apply(Beat("n1", START_S, None, [LEADER], {LEADER: 1}, 0))
    assert not store.apply(Claim("n2", LEADER, 1, 0), 2).taken
    assert [store.apply(Claim(f"n{origin}", LEADER, 1, 1), origin).taken for origin in (2, 3, 2)] == [
        True,
        False,
        False,
    ]


@pytest.mark.parametrize(
    ("cursor", "batch"), [(BASE + 3, {}), (BASE + 2, {"epoch": 1}), (BASE + 2, {"published_s": START_S - 1})]
)
def test_an_earlier_release_s_batch_that_would_break_the_order_ends_the_term(
    store, cursor, batch, monkeypatch
):
    monkeypatch.setattr(
        "tests.support.store.ledgers.encode_steps", lambda batch, _: steps_of_formats_1_and_2(batch)
    )
    store.publish({})
    assert not store.apply(store.feed_of([location(cursor)], **batch)).taken
    assert store.state.cursor == BASE + 1 and store.state.seats[LEADER].origin == NOBODY


def test_a_calibration_in_parts_survives_a_restart_and_is_unseen_until_a_batch_names_it(store):
    block = pack_calibration(Calibration(frames=(Frame("f1"),)), None)
    store.claim(CALIBRATOR, origin=2)
    store.apply(CalibrationPart(1, 0, True, False, b"of a calibrator that died"), 2)
    store.claim(CALIBRATOR)
    first = CalibrationPart(2, 0, True, False, block[:10])
    store.apply(first)
    store.restart()
    store.apply(first)
    store.apply(CalibrationPart(2, 1, True, True, block[10:]))
    store.flush()
    assert (store.state.stored_epoch, store.archive.epoch(1)) == (1, None)
    store.publish(epoch=1, published_s=START_S + 9)
    store.flush()
    epoch = store.archive.epoch(1)
    assert (epoch.published_s, epoch.calibration.frames) == (START_S + 9, (Frame("f1"),))
    assert epoch.widened


def test_a_late_copy_of_a_write_does_not_undo_a_later_one(store):
    issue = Put("token/abc", 0, b"admin")
    store.apply(issue)
    store.apply(Put("token/abc", 1, None))
    store.restart()
    assert not store.apply(issue).taken and store.ledger.setting("token/abc").value is None


def test_a_record_of_a_newer_format_stops_the_node():
    with pytest.raises(NewerFormat, match="upgrade"):
        decode_entry(bytes([FORMAT + 1]) + b"whatever")


def test_a_batch_of_any_size_fits_the_log_and_its_checkpoint_counts_only_when_whole(store):
    store.claim(LEADER)
    lines = [Revision(location(BASE + 1 + number), [number]) for number in range(5000)]
    checkpoint = random.Random(1).randbytes(3 * MAX_RECORD_BYTES)
    for sequence, step in enumerate(encode_steps(Batch(0, START_S, lines, None, checkpoint))):
        assert len(step) < MAX_RECORD_BYTES / 2 and not store.state.checkpoints
        assert store.apply(Feed(1, sequence, [step])).taken
    assert (store.state.cursor, store.state.checkpoints[0]) == (BASE + 5000, checkpoint)


def test_what_no_node_could_read_back_never_reaches_the_log(store):
    with pytest.raises(msgspec.ValidationError, match="azimuth_deg"):
        store.feed_of([location(BASE + 1, ellipse=Ellipse(9.0, 5.0, math.nan))])
    with pytest.raises(msgspec.ValidationError, match="frames"):
        pack_calibration(Calibration(frames=(Frame("f1", (54.3,)),)), None)
