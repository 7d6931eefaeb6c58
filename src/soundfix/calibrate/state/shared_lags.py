"""Keeps account of why all of a site's reports have become late alike.

Its clocks may have stepped back, its link may be slower, or the service's clock may have been put forward.
Receipts are the same for all three. Site time follows the lag as if the clocks had stepped, unless they are
seen not to have. What the machine's uptime shows is the service's own doing, and what the arrays' counters or
heartbeats prove is theirs. The rest is *unproven*, and every later line's bounds on time allow for it.
"""

import math

_LONGEST_LINK_S = 60.0  # no link holds every report for longer than this, and each for just as long
_UPTIME_DRIFT = 200e-6  # seconds a second; a machine's own crystal is no further from true time
_LEAST_GAIN_S = 0.5  # receipts would not show less
_GAIN_MEMORY_S = 86_400.0  # a gain that no lag has matched by then was a suspended machine catching up
_MOST_ENTRIES = 16


class SharedLags:
    """`unproven` is `Calibration.unproven_lags`."""

    def __init__(self, unproven: tuple[tuple[float, float], ...] = ()) -> None:
        self.unproven = unproven
        self._gained_s, self._gained_at_s = 0.0, -math.inf
        self._now_s, self._uptime_s = math.nan, math.nan

    @property
    def gain(self) -> tuple[float, float] | None:
        """How far the service's clock has been put forward and not yet followed, and when it last was."""
        return (self._gained_s, self._gained_at_s) if self._gained_s > _LEAST_GAIN_S else None

    def note_uptime(self, now_s: float, uptime_s: float) -> None:
        """Take the service's time, and the same moment by a clock that nothing sets or slews."""
        passed_s = uptime_s - self._uptime_s
        if (gained_s := now_s - self._now_s - passed_s * (1 + _UPTIME_DRIFT)) > 0 and passed_s >= 0:
            self._gained_s, self._gained_at_s = self._gained_s + gained_s, now_s
        elif now_s > self._gained_at_s + _GAIN_MEMORY_S or (self.gain is None and gained_s < 0):
            self._gained_s = 0.0
        self._now_s, self._uptime_s = now_s, uptime_s

    def is_gain(self, lag_s: float) -> bool:
        """Return whether a lag is what the service's clock has gained."""
        return self.gain is not None and abs(lag_s - self._gained_s) < _LEAST_GAIN_S

    def follow(self, since_s: float, lag_s: float, *, proven: bool = False) -> None:
        """Note that site time has followed a lag from this time on. A negative one undoes earlier ones."""
        if self.is_gain(lag_s):
            self._gained_s = 0.0
        elif abs(lag_s) < _LONGEST_LINK_S and not (proven and lag_s > 0):
            before_s = self.unproven[-1][1] if self.unproven else 0.0
            if (after_s := round(max(before_s + lag_s, 0.0), 2)) != before_s:
                # The moment is known only roughly, so the larger doubt holds on both sides of it.
                since_s -= math.copysign(_LONGEST_LINK_S, lag_s)
                entries = [*(each for each in self.unproven if each[0] < since_s), (since_s, after_s)]
                if len(entries) > _MOST_ENTRIES:
                    entries[:2] = [(entries[0][0], max(entries[0][1], entries[1][1]))]
                self.unproven = tuple(entries)
