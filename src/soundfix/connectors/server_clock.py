"""Tells how long an uplink took from its radio server to this node, by a clock that may be wrong."""

import math

_DRIFT = 100e-6  # seconds a second, between the server's clock and this machine's uptime
_LONGEST_LINK_S = 60.0  # a longer wait is a backlog's, which drains
_SET_BACK_S = 600.0  # when every uplink has waited that long for this long, the server's clock was set back


class ServerClock:
    """One sender's. Only the wait beyond its quickest uplink's is told, so a constant error does no harm."""

    def __init__(self) -> None:
        self._least_s = math.inf
        """The least that uptime has been ahead of the server's stamp, with room for drift since."""
        self._noted_s = self._prompt_s = 0.0

    def waited_s(self, stamped_s: float, uptime_s: float) -> float:
        """Take an uplink that the server stamped with one time, and that came at another."""
        ahead_s = uptime_s - stamped_s
        self._least_s = min(ahead_s, self._least_s + _DRIFT * (uptime_s - self._noted_s))
        # Silence is no sign that the clock was set: it is what comes before a backlog.
        if ahead_s - self._least_s < _LONGEST_LINK_S or uptime_s > self._noted_s + _SET_BACK_S:
            self._prompt_s = uptime_s
        elif uptime_s > self._prompt_s + _SET_BACK_S:
            self._least_s = ahead_s
        self._noted_s = uptime_s
        return ahead_s - self._least_s
