"""Troubles that still mislead a quiet tied site, if they come before its first shot."""

import json

import pytest
from click.testing import CliRunner

from bench.quiet_conditions.trial import LIMITS, tally
from bench.quiet_conditions.worlds import generate
from bench.second_world.folder import write_world
from soundfix.cli import replay
from soundfix.simulator.scoring.feed import load_feed
from soundfix.simulator.world import NO_EVENT, load_world


@pytest.fixture
def replayed(tmp_path, monkeypatch):
    """Replays a condition's first hours in this process, and returns their tally."""
    monkeypatch.setattr(replay, "compile_locator", lambda _: False)  # It would start processes.

    def run(condition, seed):
        write_world(generate(frozenset([condition]), seed, 0, 0.7), tmp_path)
        words = tmp_path / "reports.jsonl", "--out", tmp_path / "result", "--ties", tmp_path / "ties.csv"
        CliRunner().invoke(
            replay.replay, [*map(str, words), "--workers=1"], catch_exceptions=False, standalone_mode=False
        )
        return tally(tmp_path, 0)

    return run


@pytest.mark.parametrize(
    ("condition", "seed"),
    [
        ("fair", 2),
        ("swapped", 2),
        ("dropped-blasts", 1),
    ],
)
def test_ellipses_hold(replayed, condition, seed):
    assert replayed(condition, seed).share("missed") <= LIMITS["missed"][1]


def test_a_shot_is_one_sure_event_though_detectors_fire_twice(replayed, tmp_path):
    counts = replayed("retriggers", 2).counts
    lines = list(map(json.loads, (tmp_path / "result" / "locations.jsonl").read_text().splitlines()))
    shots = load_feed(tmp_path / "result" / "locations.jsonl", load_world(tmp_path)).true_event.tolist()
    newest = {line["event"]: row for row, line in enumerate(lines) if line["status"] != "retracted"}
    sure = [shots[row] for row in newest.values() if not lines[row].get("may_repeat")]
    assert len(sure) == len(set(sure) - {NO_EVENT}) == counts["shots"] == counts["located"]


def test_two_devices_under_one_name_are_noticed(replayed, tmp_path):
    replayed("namesakes", 2)
    lines = (tmp_path / "result" / "calibration.jsonl").read_text().splitlines()
    assert "shared_name" in {json.loads(line).get("reason") for line in lines}
