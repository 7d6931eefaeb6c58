"""Keeps districts and backfills off the processors that the cores need.

A low priority is not enough. Linux seeks no free processor for a waking task while all are busy, even with
idle-policy work, so two cores wait on one processor while a district has the next to itself. The node
therefore measures how long its cores wait, and tells its background processes how many processors to use.
See journal/order-of-priority.md.
"""

import asyncio
import contextlib
import ctypes
import math
import os
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

from soundfix.cluster import children

_VARIABLE = "SOUNDFIX_SPARE_CPUS_FILE"  # It names the node's file, of one byte: how many to leave alone.
_PAUSE = 255
_LOOK_S, _QUIET_LOOK_S = 0.5, 5.0
_BUSY_CORES = 0.3  # Cores that take less than this are hardly delayed.
# The shares of their running time for which the cores may wait: before the background gives up a processor,
# before it pauses, and if it is to get one back after some time.
_CROWDED, _STARVED, _CALM = 0.25, 0.6, 0.12
_CALM_S = 15.0
_WORKING_CORES = 0.6  # Beside cores that take more, the background has only the processors that are to spare.
_MAPPING_STARVED = 1.0  # Up to this share, districts that lack their first maps keep their processors.
# A core that sleeps for over this share of its time, as in a cold start, is delayed only by milliseconds.
_PRESSED_SHARE = 0.5
# Live work is never left more processors than the cores use, with this margin and these for the node.
_MARGIN, _SERVING_CPUS = 1.25, 1.5
_PAUSED_SHARE = 0.9  # A paused process still runs for the rest of the time, so that it follows the clocks.


class Allowance:
    """How many of a machine's processors the background may use. With none, it pauses. No I/O."""

    def __init__(self, num_cpus: int) -> None:
        self.num_cpus = self._all = num_cpus
        self._calm_s = 0.0

    def look(
        self,
        span_s: float,
        ran_s: float,
        waited_s: float,
        is_node_late: bool = False,
        mapping_share: float = 0.0,
    ) -> None:
        """Take the time for which the cores, all together, have run and have waited for a processor.

        `mapping_share` of the processors are wanted by districts that lack their first maps.
        """
        # On a large machine, other programs are the cause of any wait.
        free = self._all - math.ceil(_MARGIN * ran_s / span_s + _SERVING_CPUS)
        waiting = waited_s / ran_s if ran_s > _BUSY_CORES * span_s else 0.0
        waiting = math.inf if is_node_late else waiting
        self._calm_s = self._calm_s + span_s if waiting < _CALM else 0.0
        if self.num_cpus <= 1 and free <= 1:
            self.num_cpus = int(waiting <= (_STARVED if self.num_cpus else _CROWDED))
        elif waiting > _CROWDED:
            self.num_cpus = max(self.num_cpus - 1, free, 1)
        self.num_cpus = max(self.num_cpus, free if free > 1 else 0)
        # Ground with no map has no live sounds at all, so it comes before the others' milliseconds.
        if not is_node_late and waiting <= _MAPPING_STARVED:
            self.num_cpus = max(self.num_cpus, int(mapping_share * self._all))
        if self._calm_s >= _CALM_S:
            self.num_cpus, self._calm_s = min(self.num_cpus + 1, self._all), 0.0
        # The node's waits are not measured, and each try of one processor more would make some sounds late.
        if ran_s > _WORKING_CORES * span_s and not mapping_share:
            self.num_cpus = min(self.num_cpus, max(free, 1))


class SpareCpus:
    """The node's side. Make it before any child process."""

    def __init__(self) -> None:
        self.is_node_late: Callable[[float], bool] = lambda _: False
        self.mapping_share: Callable[[float], float] = lambda _: 0.0
        """As in `Allowance.look`. Both are given the monotonic time."""
        self._file = os.memfd_create("spare-cpus")
        os.pwrite(self._file, b"\0", 0)
        os.environ[_VARIABLE] = f"/proc/{os.getpid()}/fd/{self._file}"

    async def run(self) -> NoReturn:
        """Watch the cores and the node until cancelled."""
        num_cpus = len(os.sched_getaffinity(0))
        allowance, looked_s, before, wait_s = Allowance(num_cpus), time.monotonic(), _core_times_s(), _LOOK_S
        while True:
            await asyncio.sleep(wait_s)
            span_s, times_s = time.monotonic() - looked_s, _core_times_s()
            both = times_s.keys() & before.keys()
            each_s = [(times_s[pid][0] - before[pid][0], times_s[pid][1] - before[pid][1]) for pid in both]
            ran_s, waited_s = sum(ran for ran, _ in each_s), harmful_wait_s(span_s, each_s)
            allowance.look(span_s, ran_s, waited_s, self.is_node_late(looked_s), self.mapping_share(looked_s))
            left = min(num_cpus - allowance.num_cpus, _PAUSE - 1) if allowance.num_cpus else _PAUSE
            os.pwrite(self._file, bytes([left]), 0)
            looked_s, before = looked_s + span_s, times_s
            wait_s = _LOOK_S if left or ran_s > _BUSY_CORES * span_s / 2 else _QUIET_LOOK_S


def harmful_wait_s(span_s: float, cores_s: list[tuple[float, float]]) -> float:
    """Given how long each core ran and waited, return the waits of those that have little time to spare."""
    return sum(waited_s for ran_s, waited_s in cores_s if ran_s + waited_s > _PRESSED_SHARE * span_s)


def _core_times_s() -> dict[int, tuple[float, float]]:
    """Return, by process, how long each core's first thread has run, and has waited for a processor."""
    times_s = {}
    for pid in children.pids("core_process"):
        with contextlib.suppress(OSError):  # It has just ended, or this kernel does not count.
            ran_ns, waited_ns, *_ = map(int, Path(f"/proc/{pid}/schedstat").read_bytes().split())
            times_s[pid] = ran_ns / 1e9, waited_ns / 1e9
    return times_s


def keep_to_spare_cpus() -> None:
    """Have this process follow its node's allowance, if it has a node."""
    if path := os.environ.get(_VARIABLE):
        threading.Thread(target=_follow, args=[path, sorted(os.sched_getaffinity(0))], daemon=True).start()


def _follow(path: str, cpus: list[int]) -> None:
    # A call through `PyDLL` keeps Python's lock, so the other threads stop once they need it.
    sleep_holding_lock, last = ctypes.PyDLL(None).usleep, 0
    with contextlib.suppress(OSError), open(path, "rb", buffering=0) as file:
        while True:
            (left,) = os.pread(file.fileno(), 1, 0)
            for task in os.listdir("/proc/self/task") if left or last else ():
                with contextlib.suppress(OSError):  # A thread has ended.
                    os.sched_setaffinity(int(task), cpus[min(left, len(cpus) - 1) :])
            paused_s, last = _PAUSED_SHARE * _LOOK_S * (left == _PAUSE), left
            sleep_holding_lock(round(1e6 * paused_s))
            time.sleep(_LOOK_S - paused_s)
