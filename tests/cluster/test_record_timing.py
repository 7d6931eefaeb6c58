"""When a node makes its records of live reports, and when it passes on what a busy log brings."""

import random
import time
from types import SimpleNamespace

import pytest

from soundfix.cluster.serving.bundler import spacing_s
from soundfix.cluster.serving.cadence import Cadence
from soundfix.cluster.serving.congestion import Congestion
from tests.support.cluster.simulation import Loop


def slacks_and_misses(monkeypatch, bytes_per_s, round_trip_s, is_spaced=True):
    """Play a log whose entries leave at the busiest spacing. Return the last slack, and the share missed."""
    now_s, draw, apart_s, num_missed = 0.0, random.Random(1), spacing_s(1e9), 0
    monkeypatch.setattr(time, "monotonic", lambda: now_s)
    replica = SimpleNamespace(observers=[], after_entry=[], cadence=Cadence())
    congestion, replica.cadence.is_spaced = Congestion(replica, SimpleNamespace()), is_spaced
    for _ in range(2000):
        now_s += apart_s
        replica.cadence.note_entry(bytes_per_s * apart_s)
        is_missed = congestion.slack_s + round_trip_s * draw.uniform(0.7, 1.3) > apart_s
        congestion.note_commit(apart_s * (1 + is_missed) - congestion.slack_s)
        num_missed += is_missed
    return congestion.slack_s, num_missed / 2000


@pytest.mark.parametrize("round_trip_s", [0.004, 0.008])
def test_a_record_is_made_as_late_as_the_next_entry_allows(monkeypatch, round_trip_s):
    slack_s, missed = slacks_and_misses(monkeypatch, 1e6, round_trip_s)
    assert slack_s == pytest.approx(spacing_s(1e6) - round_trip_s, abs=0.004) and missed < 0.1


@pytest.mark.parametrize(("bytes_per_s", "round_trip_s"), [(25_000, 0.004), (1e6, 0.05)])
def test_it_is_not_put_off_on_a_small_site_or_a_slow_log(monkeypatch, bytes_per_s, round_trip_s):
    assert slacks_and_misses(monkeypatch, bytes_per_s, round_trip_s)[0] < 0.002


def test_a_single_node_puts_nothing_off(monkeypatch):
    assert slacks_and_misses(monkeypatch, 1e6, 0.001, is_spaced=False)[0] == 0


@pytest.mark.parametrize(
    ("gap_ms", "num_bytes", "told_ms"), [(25, 60_000, 25), (11, 100_000, 22), (5, 100, 5)]
)
def test_news_is_passed_on_after_each_entry_unless_they_crowd(monkeypatch, gap_ms, num_bytes, told_ms):
    now_ms, loop, cadence, told = 0, Loop(), Cadence(), []
    monkeypatch.setattr(time, "monotonic", lambda: now_ms / 1000)
    cadence.is_spaced, cadence.tellers = True, [lambda: told.append(now_ms)]
    task = loop.create_task(cadence.run())
    for now_ms in range(2100):
        if now_ms <= 2000 and (now_ms % gap_ms == 0 or now_ms == 2000):
            loop.call_soon(cadence.note_entry, num_bytes)
        loop.step()
    task.cancel()
    loop.step()
    loop.close()
    assert told[-3] - told[-4] == told_ms and 2000 <= told[-1] <= 2026


@pytest.mark.parametrize(
    ("bytes_per_s", "round_trip_s", "least_ms", "most_ms"),
    [(4e6, 0.03, 15, 15), (4e6, 0.15, 50, 50), (4e6, 3.0, 60, 60), (25_000, 0.7, 0, 6.1)],
)
def test_only_a_busy_site_takes_fewer_turns_when_its_writes_are_slow(
    monkeypatch, bytes_per_s, round_trip_s, least_ms, most_ms
):
    now_s, cadence, told_s = 0.0, Cadence(), []
    monkeypatch.setattr(time, "monotonic", lambda: now_s)
    cadence.is_spaced, cadence.tellers = True, [lambda: told_s.append(now_s)]
    for step in range(100_000):
        now_s = step / 10_000
        cadence.note_entry(bytes_per_s / 10_000, round_trip_s)
    assert least_ms - 0.2 <= 1000 * (told_s[-1] - told_s[-2]) <= most_ms + 0.2
