"""Whether a child process is running at all."""

import time
from pathlib import Path

_PROCESS_CPU_CLOCK = 2

LOOK_EVERY_S = 1.0
"""The time between calls of `Vitals.has_stalled`."""
_STILL_LOOKS = 5


def cpu_ns(pid: int) -> int:
    """Returns the CPU time that a process has taken, or raises `OSError`."""
    # This is the id that `clock_getcpuclockid` gives.
    return time.clock_gettime_ns(~pid << 3 | _PROCESS_CPU_CLOCK)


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
            stats = Path(f"/proc/{self._pid}/task").glob("*/stat")
            states = {stat.read_bytes().rpartition(b")")[2].split()[0] for stat in stats}
        except OSError:
            return False
        is_still = used_ns == self._cpu_ns and states.isdisjoint((b"R", b"D"))
        self._cpu_ns, self._num_still = used_ns, (self._num_still + 1) * is_still
        self.is_paused = not states.isdisjoint((b"T", b"t"))
        return self._num_still >= self._still_looks
