"""Names the arrays whose firmware leaves the leading zeros out of a time's fraction.

They stay in use, since the locator doubts the times that may be wrong: see `locate/clutter/misprints.py`.
"""

import numpy as np

from soundfix.model.arrays import Mask, Table
from soundfix.model.jit import compiled
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.model.tables import widened
from soundfix.model.unpadded_times import FRACTIONS, lack_zeros, note_fraction


class UnpaddedTimes:
    """Follows the fractions of each array's times."""

    def __init__(self) -> None:
        self._fractions = np.zeros(0, FRACTIONS)

    def observe(self, reports: Table) -> None:
        """Take `REPORT` rows."""
        if (count := int(reports["array"].max(initial=-1)) + 1) > len(self._fractions):
            self._fractions = widened(self._fractions, count)
        _follow(reports, self._fractions)

    def are_shown(self, num_arrays: int) -> Mask:
        """Return, by array, whether it has shown the habit."""
        return lack_zeros(widened(self._fractions[:num_arrays], num_arrays))


@compiled
def _follow(reports: Table, fractions: Table) -> None:
    for i in range(len(reports)):
        if reports[i]["kind"] != HEARTBEAT_KIND:
            note_fraction(fractions[reports[i]["array"]], reports[i]["array_time_s"])
