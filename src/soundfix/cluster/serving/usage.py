"""What each node has, and what its seats take of it. The leader plans parts and places seats by these.

Every node remembers what the others last said, so a new leader knows it at once.
"""

import contextlib
import math
import os
import random
import statistics
import time
import zlib
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path

import msgspec

from soundfix.cluster import children
from soundfix.cluster.processors import processor_times_s
from soundfix.cluster.serving import offloading
from soundfix.cluster.serving.replica import Replica
from soundfix.site.balancing.capacity import Capacity, NodeLoad, capacity_of
from soundfix.store.ledger.machine import Outcome
from soundfix.store.schema.records import LEADER, Beat, Record, SeatName, Usage, seat_kind

_EVERY_S = 2.0
# A rate is the median of the last few looks, and needs some, so a process's start or one epoch moves no work.
_LOOKS = 5
_FEWEST_LOOKS = 3
# What the kernel's networking takes besides, for each core that the node's own process and etcd do.
_KERNEL_SHARE = 0.25
_NODE_CORES, _ETCD_CORES = 0.2, 0.1  # They are taken to need this until they have been measured.
_NODE_BYTES = 1.5e9
_ETCD_BYTES = 1e9
_LEAST_SHARE = 0.25  # However small a machine is, its seats get this share of it.
# A core's speed is found by compressing some text, which takes this long at a speed of 1.
_PROBE = random.Random(0).randbytes(8000).hex().encode()
_PROBE_S = 0.55e-3
_PROBES = 60
_CGROUP = Path("/sys/fs/cgroup")

Hardware = Callable[[], Usage]
"""Returns what this machine has to spare for seats."""

_USUAL = Usage(cores=3.0, speed=1.0, memory_bytes=14e9)


class Rates:
    """Turns counts of CPU seconds into shares of a core."""

    def __init__(self) -> None:
        self._looked_s = -math.inf
        self._cpu_s: Mapping[str, float] = {}
        self._rates = defaultdict[str, deque[float]](lambda: deque(maxlen=_LOOKS))

    def look(self, now_s: float, cpu_s: Mapping[str, float]) -> dict[str, float]:
        """Return the rates that are known. A count that has gone, or fallen, begins again."""
        for name, before_s in self._cpu_s.items():
            if cpu_s.get(name, -math.inf) >= before_s:
                self._rates[name].append((cpu_s[name] - before_s) / (now_s - self._looked_s))
            else:
                self._rates.pop(name, None)
        self._looked_s, self._cpu_s = now_s, dict(cpu_s)
        known = {name: rates for name, rates in self._rates.items() if len(rates) >= _FEWEST_LOOKS}
        return {name: statistics.median_low(rates) for name, rates in known.items()}


class ThisMachine:
    """The real `Hardware`, within a container's limits."""

    def __init__(self, runs_etcd: bool) -> None:
        self._runs_etcd = runs_etcd
        self._most_cores = _cgroup_limit("cpu.max")
        whole_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
        self._memory_bytes = min(whole_bytes, _cgroup_limit("memory.max"))
        self._probes_s = deque[float](maxlen=_PROBES)
        self._stolen_shares = deque[float](maxlen=_PROBES)
        self._own = Rates()

    def __call__(self) -> Usage:
        began_s = time.thread_time()
        zlib.compress(_PROBE)
        self._probes_s.append(time.thread_time() - began_s or _PROBE_S)
        cores = min(len(os.sched_getaffinity(0)), self._most_cores)
        own_s = time.process_time() + offloading.helpers_cpu_s() + children.cpu_s("front_process")
        cpu_s = {
            "node": own_s,
            "etcd": children.cpu_s("etcd"),
        } | {state: sum(each_s) for state, each_s in processor_times_s().items()}
        rates = self._own.look(time.monotonic(), cpu_s)
        # Only a processor that has work can lose time. One that seldom has any loses much to waking up.
        stolen_cores = rates.get("stolen", 0.0)
        self._stolen_shares.append(stolen_cores / max(stolen_cores + rates.get("busy", 0.0), 1.0))
        # A host's other work comes and goes within a minute, and a district stays where it is first put.
        stolen_share = statistics.median_low(self._stolen_shares)
        usual = {"node": _NODE_CORES, "etcd": _ETCD_CORES * self._runs_etcd}
        serving_cores = (1 + _KERNEL_SHARE) * sum(rates.get(name, usual[name]) for name in usual)
        spare_bytes = self._memory_bytes - _NODE_BYTES - _ETCD_BYTES * self._runs_etcd
        return Usage(
            cores=max((1 - stolen_share) * cores - serving_cores, _LEAST_SHARE * cores),
            # A cold cache only ever makes a probe slower, so the lower quartile is taken.
            speed=_PROBE_S / sorted(self._probes_s)[len(self._probes_s) // 4],
            memory_bytes=max(spare_bytes, _LEAST_SHARE * self._memory_bytes),
            idle_cores=rates.get("idle", cores),
            serving_cores=serving_cores,
            all_cores=cores,
            stolen_share=stolen_share,
        )


class Usages:
    """Makes this node's `Usage` for its beats, and keeps every node's last."""

    def __init__(
        self, replica: Replica, hardware: Hardware | None, cpu_s: Callable[[], Mapping[SeatName, float]]
    ) -> None:
        """With no `hardware` nothing is measured, and the node passes for a usual one of four cores."""
        self.by_node: dict[str, Usage] = {}
        self._hardware, self._cpu_s = hardware, cpu_s
        self._rates = Rates()
        self._told_s = -math.inf
        replica.observers.append(self._observe)

    def of(self, node: str) -> Usage:
        """Return a node's, or a usual one if it has yet to say."""
        return self.by_node.get(node, _USUAL)

    def capacity(self, beats: list[Beat], num_replicas: int) -> Capacity:
        """Return that of the site whose live nodes last said this."""
        return capacity_of({beat.node: _load_of(beat, self.of(beat.node)) for beat in beats}, num_replicas)

    def used_share(self, beats: list[Beat]) -> float:
        """Return `Capacity.used_share`, or 0 if the nodes do not measure it."""
        return self.capacity([beat for beat in beats if self.of(beat.node).all_cores], 0).used_share

    def if_due(self) -> Usage | None:
        """Return this node's, if the next beat should carry it."""
        if self._hardware is None or (now_s := time.monotonic()) < self._told_s + _EVERY_S:
            return None
        self._told_s = now_s
        return msgspec.structs.replace(self._hardware(), busy_cores=self._rates.look(now_s, self._cpu_s()))

    def _observe(self, record: Record, _: Outcome) -> None:
        if isinstance(record, Beat) and record.usage:
            self.by_node[record.node] = record.usage


def _load_of(beat: Beat, usage: Usage) -> NodeLoad:
    def parts(seats: Iterable[SeatName]) -> dict[SeatName, float]:
        return {seat: usage.busy_cores.get(seat, 0.0) for seat in seats if seat_kind(seat) == LEADER}

    return NodeLoad(
        cores=(1 - usage.stolen_share) * usage.all_cores or usage.cores,
        speed=usage.speed,
        serving_cores=usage.serving_cores,
        held=parts(beat.holds),
        standing_by=parts(beat.ready),
        is_replica=beat.applied is None or beat.applied.is_replica,
    )


def _cgroup_limit(name: str) -> float:
    """Return a limit that is given as one number, or as the ratio of two. With none, the file says "max"."""
    with contextlib.suppress(OSError, ValueError):
        amount, *per = map(float, (_CGROUP / name).read_text().split())
        return amount / math.prod(per)
    return math.inf
