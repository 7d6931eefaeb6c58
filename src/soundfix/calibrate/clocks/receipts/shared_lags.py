"""Keeps account of why all of a site's reports have become late alike.

Its clocks may have stepped back, its link may be slower, or the service's clock may have been put forward.
Receipts are the same for all three. Site time follows the lag as if the clocks had stepped, unless they are
seen not to have. What the machine's uptime shows is the service's own doing, and what the arrays' counters or
heartbeats prove is theirs. Any other lag may be the link's, and later lines' bounds on time allow for it.
"""

import math

_UPTIME_DRIFT = 200e-6  # seconds a second; a machine's own crystal is no further from true time
_LEAST_GAIN_S = 0.5  # receipts would not show less
_GAIN_MEMORY_S = 86_400.0  # a gain that no lag has matched by then was a suspended machine catching up


class SharedLags:
    """`proven` is `Calibration.proven_lag`."""

    def __init__(self, proven: tuple[float, float] | None = None) -> None:
        self.proven = proven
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
        """Note that site time has followed a lag from this time on, and whether the arrays prove a step."""
        if lag_s > 0 and (proven or self.is_gain(lag_s)):
            self.proven, self._gained_s = (float(since_s), float(lag_s)), 0.0
