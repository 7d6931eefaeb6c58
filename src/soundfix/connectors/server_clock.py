"""Tells how long an uplink took from its radio server to this node, by a clock that may be wrong.

A clock that is set back looks like a wait. The arrays' own clocks tell the two apart, since a wait makes an
uplink late by those too. So does a backlog that drains. A wait that neither bears out is not told: a report
with no age gets wider bounds, but one with a false age is dated wrongly.

Only this machine's wall clock spans a reboot, and it may have been set then. So what was known before one is
believed only if the server agreed with that clock, which shows that both were right. It then follows the
service's clock, which other machines may keep right, until an uplink comes promptly.

One sender may stand for several servers, each with its own error. So an array whose uplinks seem to wait
while the link is prompt gets a clock of its own, until one of them is prompt too.
"""

import math
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field

from soundfix.formats.frames import decode_frame
from soundfix.model.report import MAX_ARRAYS

SERVER, _UPTIME, _NOTED = "", "uptime", "noted"
"""The names under which leads are kept, besides those of arrays. The last is of a clock that stands at 0."""
_NUM_KEPT = 64  # After a restart, a wait gets no age until one of these arrays reports or it drains.
_KEEP_EVERY_S = 600.0  # Each costs a write to the disk.
_KEPT_REPORT_WITHIN_S = 3600.0
_DRIFT = 100e-6  # seconds a second, between the server's clock and this machine's uptime
_PROMPT_S = 1.0  # A shorter wait is within a radio's own spread, so no array can bear it out.
_SHARE = 0.25  # An array's clock shows all of a wait, or none of it, to within this share.
_WITNESSES = 3
_AGREEING_S = 2.0  # Two clocks that are set from a time server are this near, with a link's least delay.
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

    def __init__(
        self,
        leads_s: Mapping[str, float] = {},
        keep: Callable[[str, float | None], None] = lambda *_: None,
        zero_s: Callable[[], float] = lambda: 0.0,
        wall_zero_s: float = 0.0,
    ) -> None:
        """`leads_s` is what `keep` was given before a restart. It dates the queue that has built up since.

        `zero_s` gives the service's time at an uptime of 0. The leads were read by the wall clock's.
        """
        self._keep, self._zero_s = keep, zero_s
        self.least_s = leads_s.get(SERVER, math.inf)
        """The least that uptime has been ahead of the server's stamp, with room for drift since."""
        self._noted_s = leads_s.get(_NOTED, 0.0)
        self._kept_noted_s = self._prompt_stamp_s = -math.inf
        self._prompt: dict[str, tuple[bytes, float, float]] = {}
        """By array: its last frame that came promptly, the uptime then, and its stamp."""
        self._own_clocks: dict[str, ServerClock] = {}
        self._newly_parted: list[str] | None = None
        """Those that got such a clock since the last prompt uplink. It is None while the link may be slow."""
        self._doubt: _Doubt | None = None
        self._borne_s = 0.0
        """The last wait that was borne out, if no uplink has come promptly since."""
        self.is_in_doubt = False
        """Whether the last uplink may have waited for longer than was told."""
        self._kept = {
            name: lead_s for name, lead_s in leads_s.items() if name not in (SERVER, _UPTIME, _NOTED)
        }
        """By boot and array, of a few: how far uptime was ahead of its own clock when it came promptly."""
        self._kept_s, self._is_checked = -math.inf, False
        self.followed_zero_s: float | None = None
        """While the leads rest on the wall clock: the `zero_s` that they last followed."""
        if abs(leads_s.get(_UPTIME, math.inf)) > _PROMPT_S:
            if abs(self.least_s + wall_zero_s) < _AGREEING_S:
                self.followed_zero_s = wall_zero_s
            else:
                self._leave_wall_clock()

    def waited_s(self, stamped_s: float, uptime_s: float, array: str, frame: bytes) -> float:
        """Take an uplink that the server stamped with one time, and that came at another."""
        self._follow_service_clock()
        self.is_in_doubt = False
        wait_s = self._judge(stamped_s, uptime_s, array, frame)
        # Arrays' own clocks are not kept. Too long a lead is mended by the first quicker uplink.
        newest = next(reversed(self._own_clocks.values()), self)
        self._keep(SERVER, max(self.least_s, newest.least_s))
        if uptime_s >= self._kept_noted_s + _KEEP_EVERY_S:
            self._kept_noted_s = uptime_s
            self._keep(_NOTED, uptime_s)
        return wait_s

    def _follow_service_clock(self) -> None:
        if self.followed_zero_s is None:
            return
        set_s = self._zero_s() - self.followed_zero_s
        self.followed_zero_s += set_s
        self.least_s -= set_s
        self._kept = {name: lead_s - set_s for name, lead_s in self._kept.items()}

    def _leave_wall_clock(self) -> None:
        """If it has been set, the kept arrays would seem late by just as much as the server."""
        self.followed_zero_s = None
        for name in list(self._kept):
            self._forget(name)

    def _judge(self, stamped_s: float, uptime_s: float, array: str, frame: bytes) -> float:
        ahead_s = uptime_s - stamped_s
        self.least_s = min(ahead_s, self.least_s + _DRIFT * max(uptime_s - self._noted_s, 0.0))
        self._noted_s, wait_s = uptime_s, ahead_s - self.least_s
        if wait_s < _PROMPT_S:
            if self.followed_zero_s is not None:
                self._leave_wall_clock()
            if len(self._prompt) > MAX_ARRAYS:
                self._prompt.clear()
            is_new = array not in self._prompt
            self._prompt[array], self._prompt_stamp_s = (frame, uptime_s, stamped_s), stamped_s
            self._doubt, self._is_checked, self._newly_parted, self._borne_s = None, True, [], 0.0
            self._own_clocks.pop(array, None)
            if uptime_s >= self._kept_s + _KEEP_EVERY_S * (len(self._prompt) > _NUM_KEPT or not is_new):
                self._keep_witness(array, frame, uptime_s)
            return wait_s
        if own := self._own_clocks.get(array) or self._part(array, ahead_s):
            wait_s = own.waited_s(stamped_s, uptime_s, array, frame)
            self.is_in_doubt = own.is_in_doubt
            return wait_s
        share = self._late_s(array, frame, uptime_s) / wait_s
        if abs(share - 1) < _SHARE and (self.followed_zero_s is None or wait_s < _LONGEST_LINK_S):
            for each in self._newly_parted or ():
                self._own_clocks.pop(each, None)
            self._doubt, self._is_checked, self._newly_parted, self._borne_s = None, True, None, wait_s
            return wait_s
        if (doubt := self._doubt) is None or not doubt.goes_on(wait_s, uptime_s):
            if doubt and wait_s < doubt.wait_s and not (doubt.deniers or doubt.went_back):
                self._borne_s = wait_s
            doubt = self._doubt = _Doubt(wait_s, uptime_s, stamped_s < self._prompt_stamp_s - _PROMPT_S)
        doubt.count += 1
        if abs(share) < _SHARE:
            doubt.deniers.add(array)
        # Either clock may have been set while the node was down. The kept arrays get some time to tell.
        may_be_told = bool(self._kept) and uptime_s < doubt.since_s + _KEPT_REPORT_WITHIN_S
        if doubt.is_step(uptime_s, is_unchecked=not (self._is_checked or may_be_told)):
            self.least_s, self._borne_s, self.is_in_doubt = ahead_s, 0.0, True
            return 0.0
        self.is_in_doubt = bool(doubt.deniers) or doubt.went_back or wait_s > self._borne_s + _PROMPT_S
        return 0.0 if self.is_in_doubt else wait_s

    def _part(self, array: str, ahead_s: float) -> "ServerClock | None":
        """Give an array a clock of its own, if nothing shows that its uplinks have ever come more quickly."""
        if array in self._prompt:
            _, prompt_s, stamped_s = self._prompt[array]
            if ahead_s - (prompt_s - stamped_s) > _SHARE * (ahead_s - self.least_s):
                return None
        elif self._newly_parted is None or any(name.partition(" ")[2] == array for name in self._kept):
            return None
        if len(self._own_clocks) > MAX_ARRAYS:
            self._own_clocks, self._newly_parted = {}, None
        if array not in self._prompt and self._newly_parted is not None:
            self._newly_parted.append(array)
        return self._own_clocks.setdefault(array, ServerClock())

    def _keep_witness(self, array: str, frame: bytes, uptime_s: float) -> None:
        name, self._kept[name] = _lead_over(array, frame, uptime_s)
        self._kept_s = uptime_s
        if len(self._kept) > _NUM_KEPT:
            self._forget(next(iter(self._kept)))
        # All are given anew, since the wall clock, by which they are stored, may have been set.
        for clock, lead_s in (self._kept | {_UPTIME: 0.0}).items():
            self._keep(clock, lead_s)

    def _forget(self, name: str) -> None:
        del self._kept[name]
        self._keep(name, None)

    def _late_s(self, array: str, frame: bytes, uptime_s: float) -> float:
        """Return how late a frame is by its array's own clock, or NaN if that is not known."""
        if array not in self._prompt:
            name, lead_s = _lead_over(array, frame, uptime_s)
            return lead_s - self._kept.get(name, math.nan)
        prompt_frame, prompt_s, _ = self._prompt[array]
        old, new = decode_frame(array, prompt_frame)[-1], decode_frame(array, frame)[-1]
        return uptime_s - prompt_s - (new.time - old.time) if old.boot == new.boot else math.nan


def _lead_over(array: str, frame: bytes, uptime_s: float) -> tuple[str, float]:
    """Return the name of the clock that timed a frame, and how far uptime is ahead of it."""
    last = decode_frame(array, frame)[-1]
    return f"{last.boot} {array}", uptime_s - last.time
