"""A core's place in time, on the clock of `received_s`.

A core that has fallen behind must not take reports that are still on their way to it for silence. So its time
is the newest receipt, plus the time since that was handed over.
"""

import math

import numpy as np

from soundfix.model.arrays import Table
from soundfix.site.health.reachability import LEAST_SKIP_S


class ReceiptTime:
    """One core's. It never runs back."""

    def __init__(self) -> None:
        self.now_s = -math.inf
        self.received_s = self.handed_s = -math.inf
        """The newest receipt that the core has read, and the site's newest that it has been told of."""
        self._lag_s = 0.0

    def advance(self, reports: Table, service_s: float, *, is_instant: bool) -> float:
        """Take a step's reports. Return the length of any leap, in which no node received anything."""
        self.now_s, leap_s = max(self.now_s, self.handed_s), 0.0
        lag_s = 0.0 if is_instant else max(0.0, service_s - self.now_s)
        if len(reports):
            if self._lag_s - lag_s > LEAST_SKIP_S:
                gap_s = float(np.diff(reports["received_s"], prepend=self.received_s).max())
                leap_s = min(self._lag_s - lag_s, gap_s)
            self._lag_s, self.received_s = lag_s, float(reports["received_s"][-1])
        self.now_s = max(self.now_s, service_s - self._lag_s)
        return leap_s
