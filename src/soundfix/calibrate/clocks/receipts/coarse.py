"""Finds the arrays whose firmware cuts times to whole seconds, which is 340 m of sound.

Neighbours that do so seem to hear everything at one moment, and would be mapped onto one spot.
"""

import numpy as np

from soundfix.model.arrays import Mask, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.model.tables import widened

_TELLING_REPORTS = 8  # in a row; an array is not sought with so few


class CoarseTimes:
    """Counts each array's sounds since the last whose time had a fraction."""

    def __init__(self) -> None:
        self._runs = np.zeros(0, np.int64)

    def are_muted(self, arrays: Table) -> Mask:
        """Return which of the working map's arrays are muted."""
        runs = widened(self._runs[: len(arrays)], len(arrays))
        return np.asarray((runs >= _TELLING_REPORTS) & (arrays["placement"] == NO_ROW))

    def muted(self, reports: Table, arrays: Table) -> Table:
        """Return the reports, as heartbeats where they are of such arrays that have no place in `arrays`."""
        sounded = reports["kind"] != HEARTBEAT_KIND
        whole, array = sounded & (reports["array_time_s"] % 1 == 0), reports["array"]
        count = max(len(self._runs), len(arrays), int(array.max(initial=0)) + 1)
        self._runs = widened(self._runs, count) + np.bincount(array[whole], minlength=count)
        self._runs[array[sounded & ~whole]] = 0
        coarse = self._runs >= _TELLING_REPORTS
        coarse[: len(arrays)] &= arrays["placement"] == NO_ROW
        if coarse.any():
            reports = reports.copy()
            reports["kind"][coarse[array]] = HEARTBEAT_KIND
        return reports
