"""How many of a machine's cores this process could have: those that are idle, and those that it uses."""

import os
import time
from pathlib import Path

_EVERY_S = 2.0
_NEWEST_WEIGHT = 0.25  # so that a burst of a few seconds moves no work
_LEAST_CORES = 0.25  # even a full machine gives a process its share
_IDLE_FIELDS = slice(4, 6)  # of the first line of /proc/stat: idle, and waiting for a disk


class Room:
    """A running mean."""

    def __init__(self) -> None:
        self._cores = self._most_cores = float(len(os.sched_getaffinity(0)))
        self._looked_s, self._free_s = time.monotonic(), _free_s()

    def cores(self) -> float:
        """Return the mean, having looked again if it is time."""
        if (elapsed_s := time.monotonic() - self._looked_s) >= _EVERY_S:
            before_s, self._free_s = self._free_s, _free_s()
            self._looked_s += elapsed_s
            newest = min(max((self._free_s - before_s) / elapsed_s, _LEAST_CORES), self._most_cores)
            self._cores += _NEWEST_WEIGHT * (newest - self._cores)
        return self._cores


def _free_s() -> float:
    with Path("/proc/stat").open() as file:
        idle_ticks = sum(map(int, file.readline().split()[_IDLE_FIELDS]))
    return idle_ticks / os.sysconf("SC_CLK_TCK") + time.process_time()
