"""Decides whether a core must locate, or may be cold while others stand by to take over the lead.

Going cold saves something only on a busy site. It also loses what the locator has learned of each array,
which a busy site teaches again in a minute and a quiet one only in days. So a quiet site's cores stay hot.
A standby of a part with a heavy load is warm: see `tracks.py`.
"""

import math

BUSY_HZ = 200.0
"""Fewer reports a second cost a locator under a hundredth of a core."""
HEAVY_HZ = 2000.0
"""With fewer, a hot standby takes under a tenth of a core, and a warm one would save little."""
HANDOVER_S = 20.0
"""A core that is no longer needed goes on for this long, while the one that replaces it learns the site."""
_STILL_HEAVY_SHARE = 0.7  # A load stays heavy down to this share, so that a standby seldom changes its way.


class Duty:
    """One core's. Times are on the service's clock."""

    def __init__(self) -> None:
        self._needed_s = self._counted_s = -math.inf
        self._count = 0
        self.load_hz = 0.0
        """Reports a second, lately."""
        self.is_heavy = False

    def weigh(self, load_hz: float) -> None:
        """Judge by this load whether the part's is heavy."""
        self.is_heavy = load_hz > HEAVY_HZ * (_STILL_HEAVY_SHARE if self.is_heavy else 1.0)

    def may_be_cold(self, now_s: float, num_reports: int, *, needed: bool) -> bool:
        """Return whether the core may be cold now. Call it at every step, with that step's reports."""
        self._count += num_reports
        if needed:
            self._needed_s = now_s
        if (span_s := abs(now_s - self._counted_s)) >= HANDOVER_S / 2:
            self.load_hz = self._count / span_s
            self._counted_s, self._count = now_s, 0
            if span_s < math.inf:
                self.weigh(self.load_hz)
        return self.load_hz > BUSY_HZ and now_s - self._needed_s >= HANDOVER_S
