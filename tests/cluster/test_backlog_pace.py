"""A backlog yields to any holder that it makes late, and not to a few that are late anyway."""

import time
from types import SimpleNamespace

import pytest

from soundfix.cluster.serving.congestion import Congestion
from soundfix.store.schema.records import Beat

STEP_S, LATE_S = 0.25, 1.0


class Site:
    """One node's view of so many holders. Its own is the first."""

    def __init__(self, monkeypatch, count):
        self.now_s, self.names, self.hz = 0.0, [f"n{number}" for number in range(count)], 0.0
        monkeypatch.setattr(time, "monotonic", lambda: self.now_s)
        self._replica = SimpleNamespace(observers=[], after_entry=[], origin=0)
        self._presence = SimpleNamespace(name="n0", nodes=self.names, now_s=time.monotonic)
        self._congestion = Congestion(self._replica, self._presence)

    def run(self, duration_s, lag_s, others_hz=0.0):
        """Drain a backlog, and return its pace at each step."""
        paces_hz = []
        for _ in range(round(duration_s / STEP_S)):
            self.now_s += STEP_S
            for number, name in enumerate(self.names):
                said = {"backlog_hz": others_hz if number else self._presence.backlog_hz(), "origin": number}
                beat = Beat(name, 0, self.now_s, [], {f"part/{number}": 1}, 0, core_lag_s=lag_s(name), **said)
                self._replica.observers[0](beat, None)
            self.hz = 1 / self._congestion.backlog_gap_s(1, 0.0)
            paces_hz.append(round(self.hz))
        return paces_hz


@pytest.mark.parametrize(
    ("count", "late", "pace_hz"),
    [(20, "n7", 50_000), (12, "n3 n7", 50_000), (12, "n3 n5 n7", 400), (4, "n3", 400), (20, "n0", 400)],
)
def test_a_few_other_holders_of_many_that_are_late_anyway_hold_nothing_up(monkeypatch, count, late, pace_hz):
    assert Site(monkeypatch, count).run(20, lambda name: LATE_S * (name in late.split()))[-1] == pace_hz


def test_the_one_holder_whose_ground_the_backlog_is_of_still_sets_its_pace(monkeypatch):
    def lag_s(name):
        nonlocal queued
        if name != "n7":
            return 0.0
        queued = max(queued + (site.hz - spare_hz) * STEP_S, 0.0)
        lags_s.append(queued / 20_000)
        return lags_s[-1]

    site, spare_hz, queued, lags_s = Site(monkeypatch, 20), 3000, 0.0, []
    site.run(300, lag_s)
    assert 0.4 < max(lags_s) < 1.5


def test_all_backlogs_share_one_limit_while_a_holder_is_excused(monkeypatch):
    site = Site(monkeypatch, 20)
    assert site.run(20, lambda _: 0.0, others_hz=2500)[-1] == 50_000
    site.run(10, lambda name: LATE_S * (name == "n7"), others_hz=400)
    assert site.run(20, lambda name: LATE_S * (name == "n7"), others_hz=2500)[-1] == 2500
