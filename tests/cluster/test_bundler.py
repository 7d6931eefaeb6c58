"""When entries leave, in virtual time."""

import asyncio
import random
import time

import pytest

from soundfix.cluster.serving.bundler import GAP_BOUNDS_S, Bundler
from soundfix.store.schema.records import (
    LEADER,
    Feed,
    PackedReports,
    Resign,
    RosterSize,
    decode_entry,
    encode_record,
)
from tests.support.cluster.simulation import Loop

REPORTS, LINES, RARE = map(
    encode_record, (PackedReports(0.0, 0, RosterSize(), {}, 0, b""), Feed(1, 0, []), Resign(LEADER, 1))
)
STEP_S = 0.0005


class Rig:
    """A bundler on a log whose appends take `append_s`."""

    def __init__(self, monkeypatch, append_s, num_nodes=3):
        self.now_s, self.append_s, self.entries, self.loop = 0.0, append_s, [], Loop()
        monkeypatch.setattr(time, "monotonic", lambda: self.now_s)
        self.bundler = Bundler(self, GAP_BOUNDS_S, num_nodes)

    async def append(self, entry):
        self.entries.append((self.now_s, [type(record) for record in decode_entry(entry)]))
        await asyncio.sleep(self.append_s)

    def play(self, records, is_detour=False):
        """Put one record, or none, in each step. Then let everything land."""
        for record in [*records, *[None] * 200]:
            if record:
                self.loop.call_soon(self.bundler.put, record, None, is_detour)
            self.loop.step()
            self.now_s += STEP_S
        self.loop.close()


@pytest.mark.parametrize(("append_s", "gap_s"), [(0.001, 0.010), (0.006, 0.014), (0.040, 0.018)])
def test_the_gap_follows_the_logs_speed_within_its_bounds(monkeypatch, append_s, gap_s):
    rig = Rig(monkeypatch, append_s)
    rig.play([REPORTS] * 600)
    assert rig.entries[0] == (0.0, [PackedReports])
    assert sum(len(kinds) for _, kinds in rig.entries) == 600
    assert rig.entries[-1][0] - rig.entries[-2][0] == pytest.approx(gap_s, abs=0.002)


@pytest.mark.parametrize(("bytes_per_s", "spacing_s"), [(30_000, 0.005), (1_000_000, 0.025)])
def test_only_a_large_site_s_lines_wait_for_fewer_entries(monkeypatch, bytes_per_s, spacing_s):
    rig, lines = Rig(monkeypatch, 0.001), encode_record(Feed(1, 0, [bytes(bytes_per_s // 500)]))
    rig.play([lines, None, None, None] * 2000)
    assert sum(len(kinds) for _, kinds in rig.entries) == 2000
    assert rig.entries[-1][0] - rig.entries[-2][0] == pytest.approx(spacing_s, abs=0.001)


@pytest.mark.parametrize(("record", "kind", "left_s"), [(LINES, Feed, 0.005), (RARE, Resign, 0.001)])
def test_lines_and_rare_records_leave_sooner_and_take_the_reports_along(monkeypatch, record, kind, left_s):
    rig = Rig(monkeypatch, 0.001)
    rig.play([REPORTS, REPORTS, record])
    assert rig.entries[1:] == [(pytest.approx(left_s, abs=0.0006), [PackedReports, kind])]


@pytest.mark.parametrize("num_nodes", [10, 20, 40])
def test_nodes_that_all_append_for_themselves_make_no_more_entries_for_being_many(monkeypatch, num_nodes):
    rig = Rig(monkeypatch, 0.001, num_nodes)
    rig.play([LINES] * round(1 / STEP_S), is_detour=True)
    assert 150 < num_nodes * len(rig.entries) < 450


def test_the_largest_sites_entries_stay_small_enough_for_etcds_memory(monkeypatch):
    rig, lines = Rig(monkeypatch, 0.001), encode_record(Feed(1, 0, [bytes(5000)]))
    rig.play([lines] * 2000)
    assert 6000 * len(lines) * max(len(kinds) for _, kinds in rig.entries) < 0.7e9


def test_all_districts_versions_at_once_take_turns(monkeypatch):
    rig = Rig(monkeypatch, 0.001, num_nodes=20)
    turns = [rig.loop.create_task(rig.bundler.until_turn(90_000)) for _ in range(4)]
    times_s = []
    for turn in turns:
        turn.add_done_callback(lambda _: times_s.append(rig.now_s))
    rig.play([None] * round(1 / STEP_S))
    assert times_s == pytest.approx([0.0, 0.3, 0.6, 0.9], abs=0.01)


@pytest.mark.parametrize("records_a_step", [0.25, 0.5])
def test_large_records_cost_no_more_entries_than_their_bytes_need(monkeypatch, records_a_step):
    """The sizes are those of reports, of lines, and of pieces of districts' versions."""
    rig, draw = Rig(monkeypatch, 0.001), random.Random(1)
    sizes = draw.choices([8_000, 14_000, 96_000], [70, 28, 2], k=round(20_000 * records_a_step))
    steps = (
        [encode_record(Feed(1, 0, [bytes(size)])), *[None] * round(1 / records_a_step - 1)] for size in sizes
    )
    rig.play([each for step in steps for each in step])
    assert 95_000 < sum(sizes) / len(rig.entries) < 101_000
