"""The times in which nothing shows where an array stood, between its sounds in one place and in the next.

An array that has lost its place has an open gap, and its next placement cannot begin before that does.
"""

import numpy as np

from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import GAP, UNHEARD, Reason
from soundfix.model.tables import joined


class Gaps:
    """`GAP` rows, carried on from those of an epoch. `table` is replaced, never altered."""

    def __init__(self, earlier: Table | None = None) -> None:
        self.table = np.zeros(0, GAP) if earlier is None else earlier
        self.heard_s = np.zeros(0)
        """By array: the site time of the last sound that bore its placement out."""

    def know_arrays(self, count: int) -> None:
        self.heard_s = np.append(self.heard_s, np.full(count - len(self.heard_s), -np.inf))

    def confirm(self, arrays: Ints, times_s: Floats) -> None:
        """Note sounds that these arrays heard in their present placements."""
        np.maximum.at(self.heard_s, arrays, times_s)

    def doubt(self, arrays: Ints, since_s: Floats | float) -> None:
        """Take back what these arrays seemed to hear since these times."""
        self.heard_s[arrays] = np.minimum(self.heard_s[arrays], since_s)

    def unheard(self, arrays: Ints, times_s: Floats) -> Table:
        """Return an `UNHEARD` row for each of these arrays that has heard no sound since its time."""
        arrays = np.unique(arrays[times_s > self.heard_s[arrays]])
        rows = np.zeros(len(arrays), UNHEARD)
        rows["array"], rows["since_s"] = arrays, self.heard_s[arrays]
        return rows

    def open(self, arrays: Ints) -> None:
        """Begin a gap for each of these arrays, which have left their placements."""
        gaps = np.zeros(len(arrays), GAP)
        gaps["array"], gaps["from_s"] = arrays, self.heard_s[arrays]
        gaps["until_s"], gaps["rebooted_s"] = np.inf, -np.inf
        self.table = joined(self.table, gaps)

    def newest_since_s(self) -> Floats:
        """Return, by array, when its newest gap began, or -inf."""
        since_s = np.full(len(self.heard_s), -np.inf)
        np.maximum.at(since_s, self.table["array"], self.table["from_s"])
        return since_s

    def close(self, arrays: Ints, times_s: Floats, changes: Table) -> None:
        """End any open gaps of these arrays, which sounds of these times have placed anew."""
        self.heard_s[arrays], gaps = times_s, self.table.copy()
        rows = (gaps["until_s"] == np.inf) & np.isin(gaps["array"], arrays)
        gaps["until_s"][rows] = np.maximum(self.heard_s[gaps["array"]], gaps["from_s"])[rows]
        gaps["rebooted_s"][rows] = last_reboots_s(changes, len(self.heard_s))[gaps["array"][rows]]
        self.table = gaps

    def reopen(self, placements: Table) -> None:
        """Open the gaps that led to these present placements, which have come to nothing."""
        gaps = self.table.copy()
        gaps["until_s"][self._newest(placements["array"][placements["from_s"] > -np.inf])] = np.inf
        self.table = gaps

    def cancel(self, array: int) -> None:
        """Remove the open gap of an array that turns out never to have left."""
        self.table = self.table[(self.table["array"] != array) | (self.table["until_s"] < np.inf)]

    def _newest(self, arrays: Ints) -> Mask:
        newest = np.full(len(self.heard_s), -1)
        newest[self.table["array"]] = np.arange(len(self.table))
        return np.isin(np.arange(len(self.table)), newest[arrays])


def last_reboots_s(changes: Table, num_arrays: int) -> Floats:
    """Return, by array, when it last rebooted, or -inf."""
    reboots, last_s = changes[changes["what"] == Reason.REBOOTED], np.full(num_arrays, -np.inf)
    np.maximum.at(last_s, reboots["array"], reboots["time_s"])
    return last_s
