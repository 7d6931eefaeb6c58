"""Congestion control for a node's reports. Every node must apply what any node puts into the log.

Live reports have a window, as in TCP: only so many may be on their way through the log. The rest wait
outside it, where they hold up no beat and no line. A backlog is paced by delay, as in LEDBAT: it goes faster
while the parts' holders keep up, and slower as soon as one of them does not.

On a large site some machine is nearly always late, whatever the backlogs do. So a holder that stays late
while all of them are at their slowest is *excused*, and up to a quarter of the holders are. One that a
backlog has made late recovers then, and still sets the pace. See journal/slow-machines.md.
"""

import math
import time
from collections import deque
from dataclasses import dataclass

from soundfix.cluster.serving.presence import Presence
from soundfix.cluster.serving.rates import Rate
from soundfix.cluster.serving.replica import Replica
from soundfix.store.ledger.machine import Outcome
from soundfix.store.schema.records import LEADER, Beat, Record, seat_kind

_WINDOW_S = 0.5  # The window holds so long's worth. A full machine's writes can take 0.3 s with no harm.
_FIRST_WINDOW = 100  # It starts small, so that a sudden load makes no beat much later than the last.
# On a log that is slow for another reason it still lets an 800-array site's peak through, up to this size.
_SLOW_LOG_HZ = 600.0
_SLOW_LOG_WINDOW = 1000
_USUAL_OVER_S = 30.0  # The usual rate is a mean over about this long, so it outlasts a stall.
_PRESENT_OVER_S = 1.0  # The present rate is one over this long, so a node that starts soon has its window.
_TIMED_BEATS = 240  # The quickest round trip is that of so many beats, which is up to a minute.
# Each record is made so much later than the last, or sooner if that missed its entry. One in 21 then does.
_LATER_S, _SOONER_S = 0.0001, 0.002
_MOST_SLACK = 0.8  # Of the entries' spacing. The largest site's are closer than that, since they fill up.
_TIMED_ENTRIES = 512  # These span several seconds, and any longer lag has the same effect.
# A backlog slows down once a holder is so far behind the log, besides two round trips, or its core so far.
_TOLERATED_LAG_S = 0.15
_TOLERATED_CORE_LAG_S = 0.4
_LAG_LASTS_S = 2.0  # A node's lag counts for so long after its beat, so a lost node soon holds nothing up.
_LEAST_BACKLOG_HZ = 400.0  # A backlog drains even on a site that is never at ease.
# A backlog begins at this share of the live rate, or at its node's share of this rate if that is more.
_FIRST_BACKLOG_SHARE = 0.5
_FIRST_SITE_BACKLOG_HZ = 10_000.0
_MOST_BACKLOG_HZ = 50_000.0  # Reading so many takes about half of an event loop.
_RISE_PER_S = (
    0.7  # With no lag at all, the logarithm of a backlog's rate rises so fast: it doubles each second.
)
_MOST_FALL_PER_S = 3.0  # One lag, as in an election, then costs a backlog only a few seconds.
_BACKLOG_ENDS_S = 5.0  # After so long without a record, the next begins a new backlog.
# A holder is excused for a while once it has been late for so long, and still has this share of its lag.
_UNHELPED_S, _UNHELPED_SHARE, _EXCUSED_S = 2.0, 0.9, 60.0
_HOLDERS_TO_AN_EXCUSE = 4


@dataclass(slots=True, eq=False)
class _Holder:
    """What a node's beats have said."""

    strain: float = 0.0
    """Its lag as a multiple of what is tolerated."""
    until_s: float = -math.inf
    """Until when that counts."""
    trial: tuple[float, float] | None = None
    """While it is late and no backlog is to blame: a time, and its strain then."""
    excused_until_s: float = -math.inf

    def note(self, strain: float, are_backlogs_slowest: bool, now_s: float) -> None:
        self.strain, self.until_s = strain, now_s + _LAG_LASTS_S
        if strain < 1 or not are_backlogs_slowest:
            self.trial = None
        elif self.trial is None or now_s > self.trial[0] + _UNHELPED_S:
            if self.trial and strain > _UNHELPED_SHARE * self.trial[1]:
                self.excused_until_s = now_s + _EXCUSED_S
            self.trial = now_s, strain


class Congestion:
    """One node's view, which it takes from the beats in the log."""

    def __init__(self, replica: Replica, presence: Presence) -> None:
        self.slack_s = 0.0
        """How long after an entry has been applied a record can be made, and still be in the next."""
        self._replica, self._presence = replica, presence
        self._usual, self._present = Rate(_USUAL_OVER_S), Rate(_PRESENT_OVER_S)
        self._round_trips_s = deque[float](maxlen=_TIMED_BEATS)
        self._quickest_s = 0.0
        self._applied = deque[tuple[int, float]](maxlen=_TIMED_ENTRIES)
        """The last entries' positions, and when this node applied them."""
        self._holders: dict[str, _Holder] = {}
        """By node. This one counts as a holder, and is never excused."""
        self._backlogs: dict[str, tuple[float, float]] = {}
        """By node that has any: its `backlog_hz`, and until when that counts."""
        self._backlog_hz, self._paced_s = _LEAST_BACKLOG_HZ, -math.inf
        presence.reports_hz = lambda: self._usual.hz
        presence.backlog_hz = lambda: self._backlog_hz * (time.monotonic() < self._paced_s + _BACKLOG_ENDS_S)
        replica.observers.append(self._observe)
        replica.after_entry.append(self._note_entry)

    @property
    def live_hz(self) -> float:
        """How fast this node has lately stored live reports."""
        return max(self._usual.hz, self._present.hz)

    def note_stored(self, num_reports: int) -> None:
        """Count live reports toward `live_hz`."""
        self._usual.add(num_reports)
        self._present.add(num_reports)

    def window(self) -> int:
        """Return how many live reports may be on their way through the log."""
        least = min(_SLOW_LOG_HZ * self._replica.round_trip_s, _SLOW_LOG_WINDOW)
        return round(
            max(_FIRST_WINDOW, least, 0.0 if self._presence.is_ahead() else _WINDOW_S * self.live_hz)
        )

    def note_commit(self, took_s: float) -> None:
        """Take the time that a record of live reports took to come back, and move `slack_s` by it."""
        apart_s = self._replica.cadence.spacing_s
        has_missed = self.slack_s + took_s > 1.5 * apart_s  # It came back with the second entry, or later.
        slack_s = self.slack_s + (-_SOONER_S if has_missed else _LATER_S)
        self.slack_s = min(max(slack_s, 0.0), _MOST_SLACK * apart_s)

    def backlog_gap_s(self, num_reports: int, live_strain: float) -> float:
        """Return how long to wait after sending so many reports of a backlog.

        `live_strain` is how many live reports are waiting, as a multiple of what is tolerated.
        """
        now_s = time.monotonic()
        if (passed_s := now_s - self._paced_s) > _BACKLOG_ENDS_S:
            own_hz = _FIRST_SITE_BACKLOG_HZ / max(len(self._presence.nodes), 1)
            self._backlog_hz, passed_s = max(own_hz, _FIRST_BACKLOG_SHARE * self._usual.hz), 0.0
        strain, most_hz = self._limits(now_s)
        strain = max(strain, live_strain)
        change = _RISE_PER_S * (1 - strain) if strain < 1 else -_MOST_FALL_PER_S * min(strain - 1, 1)
        rate_hz = self._backlog_hz * math.exp(change * passed_s)
        self._backlog_hz, self._paced_s = max(min(rate_hz, most_hz), _LEAST_BACKLOG_HZ), now_s
        return num_reports / self._backlog_hz

    def _limits(self, now_s: float) -> tuple[float, float]:
        """Return the strain that sets the pace, and the greatest pace.

        A late holder that is excused must still apply all backlogs, so they then share one node's most.
        """
        holders = [each for each in self._holders.values() if now_s < each.until_s]
        slow = [each for each in holders if now_s < each.excused_until_s]
        excused = sorted(slow, key=lambda each: -each.strain)[: (len(holders) - 1) // _HOLDERS_TO_AN_EXCUSE]
        strain = max((each.strain for each in holders if each not in excused), default=0.0)
        num_others = sum(node != self._presence.name for node in self._backlogs)
        return strain, _MOST_BACKLOG_HZ / (1 + num_others * bool(excused))

    def _note_entry(self) -> None:
        self._applied.append((self._replica.ledger.state.position, time.monotonic()))

    def _observe(self, beat: Record, _: Outcome) -> None:
        if not isinstance(beat, Beat) or beat.clock_s is None:
            return
        now_s = time.monotonic()
        if beat.backlog_hz or self._backlogs:
            paces = self._backlogs | {beat.node: (beat.backlog_hz, now_s + _LAG_LASTS_S)}
            self._backlogs = {node: pace for node, pace in paces.items() if pace[0] and now_s < pace[1]}
        if is_own := beat.origin == self._replica.origin:
            self._round_trips_s.append(self._presence.now_s() - beat.clock_s)
            self._quickest_s = min(self._round_trips_s)
        if is_own or any(seat_kind(seat) == LEADER for seat in beat.holds):
            strain = max(
                self._lag_s(beat.position) / (_TOLERATED_LAG_S + 2 * self._quickest_s),
                beat.core_lag_s / _TOLERATED_CORE_LAG_S,
            )
            are_slowest = not is_own and all(hz < 2 * _LEAST_BACKLOG_HZ for hz, _ in self._backlogs.values())
            self._holders.setdefault(beat.node, _Holder()).note(strain, are_slowest, now_s)

    def _lag_s(self, position: int) -> float:
        """Return how long ago this node applied the first entry after a position."""
        applied_s = now_s = time.monotonic()
        for later, time_s in reversed(self._applied):
            if later <= position:
                break
            applied_s = time_s
        return now_s - applied_s
