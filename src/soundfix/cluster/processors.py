"""How the processors that this process may use have spent their time."""

import os
from pathlib import Path

# The columns of a processor's line in /proc/stat. One that waits for a disk is idle.
_COLUMNS = {"busy": (1, 2, 3, 6, 7), "idle": (4, 5), "stolen": (8,)}
_STAT = Path("/proc/stat")


def processor_times_s() -> dict[str, list[float]]:
    """Return, by state, for how long each has been in it, in the order of their numbers."""
    own, ticks = {f"cpu{number}" for number in os.sched_getaffinity(0)}, os.sysconf("SC_CLK_TCK")
    lines = [line for line in map(str.split, _STAT.read_text().splitlines()) if line[0] in own]
    return {
        state: [sum(int(line[column]) for column in columns) / ticks for line in lines]
        for state, columns in _COLUMNS.items()
    }
