"""What each fault cost the clients, and the figures that need the world's truth."""

import math
import zlib
from dataclasses import dataclass

import msgspec
import numpy as np

from bench.promises.record import EXTRA_OFFERED, EXTRA_TAKEN, Fault, Holders, Record
from bench.promises.safety import PROMPT_S, keys_in
from bench.promises.spells import spell_figures
from soundfix.simulator.scoring.answers import recalled_events
from soundfix.simulator.scoring.maps import cold_start_end_s
from soundfix.simulator.scoring.score import score_result
from soundfix.simulator.scoring.waits import first_seen_s, third_report_s, wait_figures
from soundfix.simulator.world import load_world

CRASHES = ("kill", "power", "empty", "old", "damaged")
STOPPAGES = (*CRASHES, "stop", "pause", "cut", "deaf", "mute")
"""The faults for which the stall and the waits are promised, so long as a majority is left."""
_EARLY_S = 2.5  # a fault's effect is looked for from this long before it, as its time is not exact
_AFTERMATH_S = 22.0
_BACKLOG_S = 100.0  # from the start; until then the site works on the backlog, and the load is above the peak


@dataclass(frozen=True)
class Cost:
    """Of one fault, from just before it until the next."""

    fault: Fault
    roles: list[str]
    stall_s: float
    """The longest silence at any unfiltered client."""
    typical_stall_s: float
    """The median of the clients' longest."""
    ready_s: float
    """From the fault's end until all its nodes were ready."""
    num_events: int
    """None of a cold start is counted."""
    num_late: int
    num_lost: int
    """Those that have no location at the end."""


class Timing:
    def __init__(self, record: Record) -> None:
        self._record = record
        self._watchers = [each.deliveries for each in record.followers if each.moves and not each.query]
        self._write_locations()
        world = load_world(record.folder / "world")
        score = score_result(world, record.folder / "result")
        self.figures = score.figures
        self.scenario = world.header.scenario
        self.spells = [spell_figures(record, world, score, spell) for spell in world.header.spells]
        self._third_s = third_report_s(world)
        self._wait_s = first_seen_s(world, score.feed, score.feed.located) - self._third_s
        self._counted = (world.events["time_s"] >= cold_start_end_s(world, score.maps)) & ~world.events[
            "optional"
        ]
        self._recalled = recalled_events(world, score.feed, score.verdicts)[1]
        self.calm_figures = wait_figures(world, score.feed, self.is_calm(world.events["time_s"]))
        """The waits of the sounds that no fault was near."""
        starts_s = [*(fault.start_s for fault in record.faults), record.run.end_s + _EARLY_S]
        self.costs = [
            self._cost(fault, min(next_s - _EARLY_S, fault.end_s + _AFTERMATH_S))
            for fault, next_s in zip(record.faults, starts_s[1:], strict=True)
        ]

    def is_calm(self, times_s: np.ndarray) -> np.ndarray:
        """By time: whether the load was the usual one, and every fault and its aftermath over."""
        run = self._record.run
        calm = (times_s > run.start_s + _BACKLOG_S) & (times_s < run.end_s - _EARLY_S)
        for each in self.spells:
            calm &= (times_s < each.spell.since - 2 * _EARLY_S) | (times_s > each.spell.until)
        for fault in self._record.faults:
            calm &= (times_s < fault.start_s - 2 * _EARLY_S) | (times_s > fault.end_s + _AFTERMATH_S)
        return calm

    def _write_locations(self) -> None:
        """Each event is timed at one client, so that the waits sample them all."""
        extra = self._extra_events()
        with (self._record.folder / "result/locations.jsonl").open("wb") as file:
            for place, line in enumerate(self._record.lines):
                if line["event"] in extra:
                    continue
                got = self._watchers[zlib.crc32(line["event"].encode()) % len(self._watchers)]
                seen_s = float(got["seen_s"][place]) if place < len(got) else line["published"] + 1e6
                file.write(msgspec.json.encode(line | {"seen": seen_s}) + b"\n")

    def _extra_events(self) -> set[str]:
        """Those made mostly of a surge's reports. They are copies of sounds, unknown to the truth."""
        keys = (key for name in (EXTRA_TAKEN, EXTRA_OFFERED) for key in keys_in(self._record.folder / name))
        extra = {(key.array, key.boot, key.seq) for key in keys}
        return {
            line["event"]
            for line in self._record.lines
            if 2 * sum(tuple(each) in extra for each in line.get("reports", ()))
            > len(line.get("reports", ()))
        }

    def _cost(self, fault: Fault, until_s: float) -> Cost:
        since_s = fault.start_s - _EARLY_S
        *_, held = Holders(0, {}), *(each for each in self._record.holders if each.time_s < since_s + 1)
        roles = sorted({role.partition("/")[0] for role, node in held.by_role.items() if node in fault.nodes})
        stalls_s = [_longest_gap_s(got["seen_s"], since_s, until_s) for got in self._watchers]
        near = (self._third_s >= since_s) & (self._third_s < until_s)
        waits_s, recalled = self._wait_s[near & self._counted], self._recalled[near & self._counted]
        ready_s = max(
            (self._ready_again_s(node, fault.end_s) - fault.end_s for node in fault.nodes), default=0
        )
        num_late = int((waits_s > PROMPT_S).sum())
        return Cost(
            fault,
            roles,
            max(stalls_s),
            float(np.median(stalls_s)),
            ready_s,
            len(waits_s),
            num_late,
            int((~recalled).sum()),
        )

    def _ready_again_s(self, node: str, since_s: float) -> float:
        changes = [change for change in self._record.readiness if change.node == node]
        earlier = [change for change in changes if change.time_s <= since_s]
        if earlier and earlier[-1].ready:
            return since_s
        return next((c.time_s for c in changes if c.ready and c.time_s > since_s), math.inf)

    def acknowledgements_s(self) -> tuple[np.ndarray, np.ndarray]:
        """By batch: when it was first sent, and the wait for its first acknowledgement, by any node."""
        sent_s, taken_s = {}, {}
        for send in self._record.sends:
            sent_s[send.first] = min(send.start_s, sent_s.get(send.first, math.inf))
            if send.status == 200:
                taken_s[send.first] = min(send.end_s, taken_s.get(send.first, math.inf))
        starts_s = np.array([sent_s[first] for first in taken_s])
        return starts_s, np.array(list(taken_s.values())) - starts_s


def _longest_gap_s(seen_s: np.ndarray, since_s: float, until_s: float) -> float:
    """The longest silence that begins in the period."""
    first, stop = np.searchsorted(seen_s, [since_s, until_s])
    tail = seen_s[stop : stop + 1] if stop < len(seen_s) else [until_s]
    return float(np.diff([since_s, *seen_s[first:stop], *tail]).max())
