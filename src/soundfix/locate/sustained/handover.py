"""Hands the runs that are sounding at the end of one batch to the next, which may overlap it.

A run takes some seconds to find. A batch of only a few seconds would otherwise make bangs of it every time.
"""

import numpy as np

from soundfix.locate.state.memory import NOBODY, RUN, Memory
from soundfix.locate.sustained.workspace import ON_TRIAL, Workspace
from soundfix.model.arrays import Floats, Table

NO_RUNS = np.zeros(0, RUN)
# A few reports come late, so a batch is complete only from this quantile of its times.
_COMPLETE_QUANTILE = 0.05


def sounding(memory: Memory) -> Table:
    """Return a copy of the runs that have been found and have not ended."""
    runs = memory.runs
    return runs.compress((runs["serial"] != NOBODY) & (runs["heard_s"] != ON_TRIAL))


def resume(memory: Memory, workspace: Workspace, runs: Table, times_s: Floats) -> None:
    """Put runs in a new memory, to be followed before the first of the reports with these rising times."""
    if not len(runs):
        return
    runs = runs[: len(memory.runs) - 1].copy()
    runs["serial"], runs["number"], runs["num_kin"] = np.arange(len(runs)) + 1, NOBODY, 0
    runs["due_s"], workspace.work["complete_s"] = -np.inf, times_s[int(_COMPLETE_QUANTILE * len(times_s))]
    memory.runs[runs["serial"]] = runs
    memory.scratch["last_run"], memory.scratch["sweep_s"] = len(runs), times_s[0]
