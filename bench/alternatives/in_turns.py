"""The write path's choices, each made the other way for a few seconds in turn, within one run.

A shared machine's speed changes between runs by more than these choices matter. Turns go by the wall clock.

    python -m bench.alternatives.node_variant turns node ...     on each machine, with `bench.park usage`
    python bench/live.py fernmoor --site FILE --keep FOLDER ...
    python -m bench.alternatives.in_turns FOLDER                 the waits
    python -m bench.alternatives.in_turns USAGE_FILE             how busy that machine was
"""

import json
import sys
import time
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from soundfix.cluster.roles.core import CoreRole
from soundfix.cluster.serving import intake
from soundfix.cluster.serving.writer import Writer
from soundfix.simulator.scoring.score import score_result
from soundfix.simulator.scoring.waits import third_report_s, wait_figures
from soundfix.simulator.world import load_world

TURN_S, SETTLING_S = 8.0, 2.0


@dataclass(frozen=True)
class Way:
    locates_first: bool = True
    overlaps: bool = True
    record_gap_s: float = 0.0


WAYS = {
    "chosen": Way(),
    "reports go ahead": Way(locates_first=False),
    "one entry in flight": Way(overlaps=False),
    "5 ms between records": Way(record_gap_s=0.005),
}


def turn_at(time_s):
    return time_s // TURN_S % len(WAYS)


def install():
    ways = list(WAYS.values())
    next_report_id, may_take, observe = CoreRole.next_report_id, Writer._may_take_inputs, Writer._observe

    def now():
        return ways[int(turn_at(time.time()))]

    def observe_in_turn(self, record, outcome):
        observe(self, record, outcome)
        if not now().overlaps:
            self._stirred.set()

    def pace_in_turn(lane, *arguments):
        object.__setattr__(intake.LIVE_PACE, "gap_s", now().record_gap_s)
        return put(lane, *arguments)

    put, intake._Lane.put, Writer._observe = intake._Lane.put, pace_in_turn, observe_in_turn
    CoreRole.next_report_id = lambda self: next_report_id(self) if now().locates_first else None
    Writer._may_take_inputs = lambda self: may_take(self) and (now().overlaps or not self._unapplied)


def within(turn, times_s):
    return (turn_at(times_s) == turn) & (times_s % TURN_S > SETTLING_S)


def print_waits(folder):
    world = load_world(folder / "world")
    feed, third_s = score_result(world, folder / "result").feed, np.nan_to_num(third_report_s(world))
    _, sent_s, acknowledged_s, *_ = np.loadtxt(folder / "world/sends.csv", delimiter=",", skiprows=1).T
    for turn, name in enumerate(WAYS):
        acks_ms = 1000 * np.percentile((acknowledged_s - sent_s)[within(turn, sent_s)], [50, 99])
        waits = wait_figures(world, feed, within(turn, third_s) & within(turn, third_s + 1))
        third_ms, newest_ms = 1000 * waits["wait.p50_s"], 1000 * waits["wait.own_p99_s"]
        print(f"{name:24}ack {acks_ms[0]:.1f} / {acks_ms[1]:.1f}", end="  ")
        print(f"third report, p50 {third_ms:.1f}  newest report, p99 {newest_ms:.1f} ms")


def print_busy(usage):
    samples = [json.loads(line) for line in usage.read_text().splitlines()]
    times_s, used_s = np.array([(each["time"], each["cpu_s"]["machine"]) for each in samples]).T
    for turn, name in enumerate(WAYS):
        whole = within(turn, times_s[1:]) & (turn_at(times_s[:-1]) == turn)
        print(f"{name:24}{np.median((np.diff(used_s) / np.diff(times_s))[whole]):.3f} cores")


if __name__ == "__main__":
    path = Path(sys.argv[1])
    print_waits(path) if path.is_dir() else print_busy(path)
