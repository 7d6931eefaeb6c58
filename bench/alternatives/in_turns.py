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

from soundfix.cluster.quorum.backing import Replicated
from soundfix.cluster.serving import bundler, intake
from soundfix.cluster.serving.replica import Replica
from soundfix.cluster.serving.seats import Tenure
from soundfix.simulator.scoring.score import score_result
from soundfix.simulator.scoring.waits import third_report_s, wait_figures
from soundfix.simulator.world import load_world
from soundfix.store.schema.records import LEADER, Feed

TURN_S, SETTLING_S = 8.0, 2.0


@dataclass(frozen=True)
class Way:
    gap_bounds_s: tuple[float, float] = bundler.GAP_BOUNDS_S
    lines_share: float = bundler._SHARES[Feed]
    record_gap_s: float = intake.LIVE_PACE.gap_s
    own_member: bool = True
    gathers_at_etcd: bool = True
    overlaps: bool = True


WAYS = {
    "chosen": Way(),
    "through etcd's leader": Way(own_member=False),
    "gathered at the seat": Way(gathers_at_etcd=False),
    "one Feed at a time": Way(overlaps=False),
    "gap of 10 ms": Way(gap_bounds_s=(0.010, 0.010)),
    "gap of 6 ms": Way(gap_bounds_s=(0.006, 0.006)),
    "lines at once": Way(lines_share=0.0),
    "1 ms between records": Way(record_gap_s=0.001),
}


def turn_at(time_s):
    return time_s // TURN_S % len(WAYS)


def install():
    ways = list(WAYS.values())
    put, fit_home = bundler.Bundler.put, Replicated._fit_home
    pass_on, until_in_order = Replica._pass_on, Tenure.until_in_order

    def now():
        return ways[int(turn_at(time.time()))]

    def put_in_turn(self, *arguments):
        self._gap_bounds_s, bundler._SHARES[Feed] = now().gap_bounds_s, now().lines_share
        put(self, *arguments)

    def pass_on_in_turn(self, relay, data):
        object.__setattr__(intake.LIVE_PACE, "gap_s", now().record_gap_s)
        if now().gathers_at_etcd:
            return pass_on(self, relay, data)
        leader = self.ledger.state.seats[LEADER].node
        return leader != self._name and relay.send(leader, data)

    async def until_in_order_in_turn(self):
        self._tangled |= not now().overlaps
        await until_in_order(self)

    bundler.Bundler.put, Replica._pass_on = put_in_turn, pass_on_in_turn
    Tenure.until_in_order = until_in_order_in_turn
    Replicated._fit_home = lambda self: fit_home(self) if now().own_member else None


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
