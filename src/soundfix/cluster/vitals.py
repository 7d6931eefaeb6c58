"""Whether a child process is running at all."""

import os
import time

_PROCESS_CPU_CLOCK = 2

LOOK_EVERY_S = 1.0
"""The time between calls of `Vitals.has_stalled`."""
_STILL_LOOKS = 5


def cpu_ns(pid: int) -> int:
    """Returns the CPU time that a process has taken, or raises `OSError`."""
    # This is the id that `clock_getcpuclockid` gives.
    return time.clock_gettime_ns(~pid << 3 | _PROCESS_CPU_CLOCK)


def _state_of(path: str) -> bytes:
    with open(path, "rb", buffering=0) as stat:
        return stat.read().rpartition(b")")[2].split(maxsplit=1)[0]


class Vitals:
    """Tells a child that is paused or deadlocked from one that is only slow, with no help from the child.

    Looks are counted, not time, so that a pause of the whole machine is not taken for the child's.
    """

    def __init__(self, pid: int, still_looks: int = _STILL_LOOKS) -> None:
        self.is_paused = False
        self._pid = pid
        self._still_looks = still_looks
        self._cpu_ns = self._num_still = 0

    def has_stalled(self) -> bool:
        """Returns whether the last few looks found it neither running nor waiting for a core or a disk."""
        try:
            used_ns = cpu_ns(self._pid)
            # Of a process that has run, only a pause is of interest, and that shows in any thread.
            threads = os.listdir(f"/proc/{self._pid}/task") if used_ns == self._cpu_ns else [str(self._pid)]
            states = {_state_of(f"/proc/{self._pid}/task/{thread}/stat") for thread in threads}
        except OSError:
            return False
        is_still = used_ns == self._cpu_ns and states.isdisjoint((b"R", b"D"))
        self._cpu_ns, self._num_still = used_ns, (self._num_still + 1) * is_still
        self.is_paused = not states.isdisjoint((b"T", b"t"))
        return self._num_still >= self._still_looks
