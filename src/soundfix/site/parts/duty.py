"""Decides whether a core must locate, or may be cold while others stand by to take over the lead.

Going cold saves something only on a busy site. It also loses what the locator has learned of each array,
which a busy site teaches again in a minute and a quiet one only in days. So a quiet site's cores stay hot.
"""

import math

BUSY_HZ = 200.0
"""Fewer reports a second cost a locator under a hundredth of a core."""
HANDOVER_S = 20.0
"""A core that is no longer needed goes on for this long, while the one that replaces it learns the site."""


class Duty:
    """One core's. Times are on the service's clock."""

    def __init__(self) -> None:
        self._needed_s = self._counted_s = -math.inf
        self._count = 0
        self.load_hz = 0.0
        """Reports a second, lately."""

    def may_be_cold(self, now_s: float, num_reports: int, *, needed: bool) -> bool:
        """Return whether the core may be cold now. Call it at every step, with that step's reports."""
        self._count += num_reports
        if needed:
            self._needed_s = now_s
        if (span_s := abs(now_s - self._counted_s)) >= HANDOVER_S / 2:
            self.load_hz = self._count / span_s
            self._counted_s, self._count = now_s, 0
        return self.load_hz > BUSY_HZ and now_s - self._needed_s >= HANDOVER_S
