"""When arrays began again, as their clocks' runs show it."""

import numpy as np

from soundfix.model.arrays import Ints, Table
from soundfix.model.tables import recast

REBOOT = np.dtype([("array", "i8"), ("off_s", "f8"), ("on_s", "f8")])
"""The last report of one boot and the first of the next, by their leads."""


def reboots_of(runs: Table) -> Table:
    """Return a `REBOOT` row for each, oldest first. One from before a restart has no time, and no row."""
    runs = runs[np.lexsort((runs["first_id"], runs["array"]))]
    rows = np.flatnonzero((np.diff(runs["array"]) == 0) & (np.diff(runs["boot"]) != 0))
    before, after = runs[rows], runs[rows + 1]
    reboots = recast(after, REBOOT)
    reboots["on_s"] = after["first_s"] - after["offset_s"]
    reboots["off_s"] = np.minimum(before["last_s"] - before["offset_s"], reboots["on_s"])
    return np.sort(reboots[np.isfinite(reboots["on_s"])], order="on_s")


def newest_of(reboots: Table, arrays: Ints) -> Table:
    """Return each array's newest `REBOOT` row, whose times are NaN if it has none."""
    newest = np.full(
        int(np.append(arrays, reboots["array"]).max(initial=0)) + 1, np.array((0, np.nan, np.nan), REBOOT)
    )
    newest[reboots["array"]] = reboots
    return np.asarray(newest[arrays])
