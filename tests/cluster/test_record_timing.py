"""When a node makes its records of live reports, between the entries of a busy log."""

import random
import time
from types import SimpleNamespace

import pytest

from soundfix.cluster.serving.bundler import spacing_s
from soundfix.cluster.serving.congestion import Congestion


def slacks_and_misses(monkeypatch, bytes_per_s, round_trip_s):
    """Play a log whose entries leave at the busiest spacing. Return the last slack, and the share missed."""
    now_s, draw, apart_s, num_missed = 0.0, random.Random(1), spacing_s(1e9), 0
    monkeypatch.setattr(time, "monotonic", lambda: now_s)
    state = SimpleNamespace(position=0)
    replica = SimpleNamespace(observers=[], after_entry=[], ledger=SimpleNamespace(state=state))
    congestion, replica.entry_bytes = Congestion(replica, SimpleNamespace()), bytes_per_s * apart_s
    for _ in range(2000):
        now_s += apart_s
        congestion._note_entry()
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
