"""Keeps districts and backfills off the processors that the cores need.

A low priority is not enough. Linux seeks no free processor for a waking task while all are busy, even with
idle-policy work, so two cores wait on one processor while a district has the next to itself. The node
therefore measures how long its cores wait, and tells its background processes how many processors to use.
While those are too few, as after an outage, it lends them others that are seen to stand idle.
See journal/order-of-priority.md and journal/lending-idle-processors.md.
"""

import asyncio
import contextlib
import ctypes
import math
import operator
import os
import threading
import time
from collections import deque
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NoReturn

from soundfix.cluster import children
from soundfix.cluster.processors import processor_times_s

_VARIABLE = "SOUNDFIX_SPARE_CPUS_FILE"  # It names the node's file, of one byte: how many to leave alone.
_MILD_PAUSE, _PAUSE = 254, 255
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
# Paused processes still run for the rest of each look, all at once, so that they follow the clocks. They need
# more than that in a cold start, and on a machine that stays full for the next time.
_PAUSED_SHARES, _LONG_PAUSE_S = {_PAUSE: 0.85, _MILD_PAUSE: 0.5}, 30.0
# The background is behind once its processors have been idle for less than this share, for so long. A settled
# site's rounds and jobs end sooner. It has caught up once they have been idle for the next share and time.
_FULL_SHARE, _BEHIND_S = 0.05, 8.0
_CAUGHT_UP_SHARE, _CAUGHT_UP_S = 0.15, 4.0
# So many processors' worth must stay idle where only live work runs: for a loan to begin, and for it to last.
_IDLE_TO_LEND, _IDLE_TO_GO_ON = 0.5, 0.25
_AMPLE_IDLE = 1.0  # With so much idle, the cores wait for the machine's host, and not for want of processors.
_PAUSE_TO_LEND_S, _PAUSE_TO_GO_ON_S = 0.012, 0.018  # The node's timers may be so late, on average.
_IDLE_MEMORY_S = 2.0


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
        waiting = math.inf if is_node_late else _waiting(span_s, ran_s, waited_s)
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


class Loan:
    """The processors that the background has beyond its `Allowance`, while it is behind. No I/O.

    Live work wakes on any processor, so the background gets only what that leaves of each. Time that a host
    steals is not idle, so it is never lent.
    """

    def __init__(self, num_cpus: int) -> None:
        self.num_cpus = 0
        self._idle = [0.0] * num_cpus
        """By processor, the share of the last few seconds."""
        self._behind_s = self._caught_up_s = 0.0

    def look(
        self, span_s: float, idle_s: Sequence[float], allowed: int, waiting: float, pause_s: float
    ) -> None:
        """Take how long each processor was idle. The background has the last `allowed`, and those lent.

        `waiting` is the cores' wait over their running time, and `pause_s` is how late the node's timers are.
        """
        gain = min(span_s / _IDLE_MEMORY_S, 1.0)
        # An operator may take processors from a running node.
        self._idle = [old + gain * (new / span_s - old) for old, new in zip(self._idle, idle_s, strict=False)]
        num_live = max(len(self._idle) - allowed - self.num_cpus, 0)
        live, own = self._idle[:num_live], self._idle[num_live:]
        own_share = sum(own) / len(own) if own else 0.0
        self._behind_s = self._behind_s + span_s if own_share < _FULL_SHARE else 0.0
        self._caught_up_s = self._caught_up_s + span_s if own_share > _CAUGHT_UP_SHARE else 0.0

        def has_room(idle: float, least_idle: float, most_pause_s: float) -> bool:
            return pause_s < most_pause_s and idle > (least_idle if waiting < _STARVED else _AMPLE_IDLE)

        is_needless = self._caught_up_s >= _CAUGHT_UP_S
        if self.num_cpus and (is_needless or not has_room(sum(live), _IDLE_TO_GO_ON, _PAUSE_TO_GO_ON_S)):
            self.num_cpus, self._behind_s, self._caught_up_s = self.num_cpus - 1, 0.0, 0.0
        elif self._behind_s >= _BEHIND_S and has_room(sum(live[:-1]), _IDLE_TO_LEND, _PAUSE_TO_LEND_S):
            self.num_cpus, self._behind_s = self.num_cpus + 1, 0.0


class SpareCpus:
    """The node's side. Make it before any child process."""

    def __init__(self) -> None:
        self.is_node_late: Callable[[float], bool] = lambda _: False
        self.mapping_share: Callable[[float], float] = lambda _: 0.0
        """As in `Allowance.look`. Both are given the monotonic time."""
        self.pause_s: Callable[[], float] = lambda: 0.0
        """As in `Loan.look`."""
        self._file = os.memfd_create("spare-cpus")
        os.pwrite(self._file, b"\0", 0)
        os.environ[_VARIABLE] = f"/proc/{os.getpid()}/fd/{self._file}"

    async def run(self) -> NoReturn:
        """Watch the cores and the node until cancelled."""
        num_cpus = len(os.sched_getaffinity(0))
        allowance, loan, wait_s, paused_s = Allowance(num_cpus), Loan(num_cpus), _LOOK_S, 0.0
        looked_s, before, idle_before_s = time.monotonic(), _core_times_s(), processor_times_s()["idle"]
        while True:
            await asyncio.sleep(wait_s)
            span_s, times_s, idle_s = (
                time.monotonic() - looked_s,
                _core_times_s(),
                processor_times_s()["idle"],
            )
            both = times_s.keys() & before.keys()
            each_s = [(times_s[pid][0] - before[pid][0], times_s[pid][1] - before[pid][1]) for pid in both]
            ran_s, waited_s = sum(ran for ran, _ in each_s), harmful_wait_s(span_s, each_s)
            is_late, mapping_share = self.is_node_late(looked_s), self.mapping_share(looked_s)
            allowance.look(span_s, ran_s, waited_s, is_late, mapping_share)
            loan.look(
                span_s,
                list(map(operator.sub, idle_s, idle_before_s)),
                allowance.num_cpus,
                _waiting(span_s, ran_s, waited_s),
                math.inf if is_late else self.pause_s(),
            )
            allowed = min(allowance.num_cpus + loan.num_cpus, num_cpus)
            paused_s = max(paused_s - span_s, 0.0) if allowed else min(paused_s + span_s, 2 * _LONG_PAUSE_S)
            pause = _PAUSE if paused_s < _LONG_PAUSE_S and not mapping_share else _MILD_PAUSE
            left = min(num_cpus - allowed, _MILD_PAUSE - 1) if allowed else pause
            os.pwrite(self._file, bytes([left]), 0)
            looked_s, before, idle_before_s = looked_s + span_s, times_s, idle_s
            is_quiet = not left and ran_s < _BUSY_CORES * span_s / 2
            # A cut site's districts all begin to work within a second of its first sounds.
            wait_s = _QUIET_LOOK_S if is_quiet and not children.pids("districts_process") else _LOOK_S


def _waiting(span_s: float, ran_s: float, waited_s: float) -> float:
    return waited_s / ran_s if ran_s > _BUSY_CORES * span_s else 0.0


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
    sleep_holding_lock, told = ctypes.PyDLL(None).usleep, deque([0], maxlen=3)
    with contextlib.suppress(OSError), open(path, "rb", buffering=0) as file:
        while True:
            told.append(left := os.pread(file.fileno(), 1, 0)[0])
            # A new thread has its parent's processors, so a change is made twice, lest one slip through.
            for task in os.listdir("/proc/self/task") if len(set(told)) > 1 else ():
                with contextlib.suppress(OSError):  # A thread has ended.
                    os.sched_setaffinity(int(task), cpus[min(left, len(cpus) - 1) :])
            # All processes pause together. In turn, six of them would fill most of a processor.
            if (paused_s := _PAUSED_SHARES.get(left, 0.0) * _LOOK_S - time.monotonic() % _LOOK_S) > 0:
                sleep_holding_lock(round(1e6 * paused_s))
            time.sleep(-time.monotonic() % _LOOK_S)
