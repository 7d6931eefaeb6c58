"""Tells how long an uplink took from its radio server to this node, by a clock that may be wrong.

A clock that is set back looks like a wait. The arrays' own clocks tell the two apart, since a wait makes an
uplink late by those too. Where they cannot, a wait is not told if anything speaks against it: a report with
no age is dated more slowly, but one with a false age is dated wrongly.
"""

import math
from dataclasses import dataclass, field

from soundfix.formats.frames import decode_frame
from soundfix.model.report import MAX_ARRAYS

_DRIFT = 100e-6  # seconds a second, between the server's clock and this machine's uptime
_PROMPT_S = 1.0  # A shorter wait is within a radio's own spread, so no array can bear it out.
_SHARE = 0.25  # An array's clock shows all of a wait, or none of it, to within this share.
_WITNESSES = 3
_LONGEST_LINK_S = 60.0  # a longer wait is a backlog's, which drains
_STEADY_S = 10.0  # A wait that has stayed the same for this long is not draining.


@dataclass(slots=True)
class _Doubt:
    """A run of uplinks that all seem to have waited equally long, which no array has borne out."""

    wait_s: float
    since_s: float
    went_back: bool
    """Whether it began with a stamp from before that of an uplink which had come promptly."""
    count: int = 0
    deniers: set[str] = field(default_factory=set)
    """The arrays by whose own clocks they were prompt."""

    def goes_on(self, wait_s: float, uptime_s: float) -> bool:
        return abs(wait_s - self.wait_s) <= _PROMPT_S + 2 * _DRIFT * (uptime_s - self.since_s)

    def is_step(self, uptime_s: float, is_unchecked: bool) -> bool:
        is_steady = self.count >= _WITNESSES and uptime_s >= self.since_s + _STEADY_S
        is_no_link = self.went_back or bool(self.deniers) or self.wait_s > _LONGEST_LINK_S
        return len(self.deniers) >= _WITNESSES or (is_steady and (is_no_link or is_unchecked))


class ServerClock:
    """One sender's. Only the wait beyond its quickest uplink's is told, so a constant error does no harm."""

    def __init__(self, least_s: float | None = None) -> None:
        """`least_s` is from before a restart, and dates the queue that has built up since."""
        self.least_s = math.inf if least_s is None else least_s
        """The least that uptime has been ahead of the server's stamp, with room for drift since."""
        self._noted_s, self._prompt_stamp_s = 0.0, -math.inf
        self._prompt: dict[str, tuple[bytes, float]] = {}
        """By array: its last frame that came promptly, and the uptime then."""
        self._doubt: _Doubt | None = None

    def waited_s(self, stamped_s: float, uptime_s: float, array: str, frame: bytes) -> float:
        """Take an uplink that the server stamped with one time, and that came at another."""
        ahead_s = uptime_s - stamped_s
        self.least_s = min(ahead_s, self.least_s + _DRIFT * (uptime_s - self._noted_s))
        self._noted_s, wait_s = uptime_s, ahead_s - self.least_s
        if wait_s < _PROMPT_S:
            if len(self._prompt) > MAX_ARRAYS:
                self._prompt.clear()
            self._prompt[array], self._prompt_stamp_s, self._doubt = (frame, uptime_s), stamped_s, None
            return wait_s
        share = self._late_s(array, frame, uptime_s) / wait_s
        if abs(share - 1) < _SHARE:
            self._doubt = None
            return wait_s
        if (doubt := self._doubt) is None or not doubt.goes_on(wait_s, uptime_s):
            doubt = self._doubt = _Doubt(wait_s, uptime_s, stamped_s < self._prompt_stamp_s - _PROMPT_S)
        doubt.count += 1
        if abs(share) < _SHARE:
            doubt.deniers.add(array)
        # Until an uplink has come promptly, either clock may have been set while the node was down.
        if doubt.is_step(uptime_s, is_unchecked=not self._prompt):
            self.least_s = ahead_s
            return 0.0
        return 0.0 if doubt.deniers or doubt.went_back else wait_s

    def _late_s(self, array: str, frame: bytes, uptime_s: float) -> float:
        """Return how late a frame is by its array's own clock, or NaN if that is not known."""
        if array not in self._prompt:
            return math.nan
        prompt_frame, prompt_s = self._prompt[array]
        old, new = decode_frame(array, prompt_frame)[-1], decode_frame(array, frame)[-1]
        return uptime_s - prompt_s - (new.time - old.time) if old.boot == new.boot else math.nan
