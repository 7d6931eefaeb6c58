"""Whether this node is much slower than the site's others, so that nobody should wait for it. No I/O.

The measure is the round trip of a node's beats: through its event loop, into the log, and back through all
that the node has yet to apply. A gateway waits as long for an acknowledgement, and a client no longer for a
line. It is compared with the other nodes', so a slow log or a site that is overloaded throughout moves
nobody. Fewer than half of the nodes lag at any time. See journal/slow-machines.md.
"""

import logging
import math
import statistics
from collections import deque
from collections.abc import Sequence

from soundfix.store.records import Beat

# A round trip is late if it takes so many times as long as most other nodes', and this much more.
_LATE_RATIO, _LATE_S = 2.0, 0.1
# It is too late for a takeover with no stall if it takes this. Over a slow link, a follower's writes take
# twice as long as those of etcd's leader.
_TRAILING_RATIO, _TRAILING_S = 2.5, 0.3
_ROUND_TRIPS, _LAST_ROUND_TRIPS = 16, 3
# If the whole log has become slow, the others' beats say so within a round trip and this long.
_HEARD_WITHIN_S = 0.3
# A node that has been relieved is prompt again, and would lag again with the same work. So it counts as
# lagging for a while longer. That time doubles whenever it is late again within the longest.
_FIRST_RELIEF_S, _LONGEST_RELIEF_S = 20.0, 320.0
_STRAINED_S = 3.0
# The mean pause is of the last 200 timers, which is 5 s. One long stall counts for no more than this.
_PAUSES, _LONGEST_PAUSE_S = 200, 0.1

_logger = logging.getLogger(__name__)


class Lag:
    """One node's. `now_s` is its machine's monotonic time."""

    def __init__(self) -> None:
        self.round_trip_s = 0.0
        """The upper quartile. One stall does not move it, but two slow writes in a row do."""
        self.pause_s = 0.0
        """How late the event loop runs a timer, on average. All nodes wait so for the one that gathers."""
        self.lags = False
        """Whether gateways, clients and seats should use other nodes."""
        self.trails = False
        """Whether it is too far behind, just now, to take a seat over with no stall."""
        self._round_trips_s = deque([0.0], maxlen=_ROUND_TRIPS)
        self._late_since_s = math.inf
        self._late_s = self._relieved_until_s = -math.inf
        self._relief_s = _FIRST_RELIEF_S

    def is_strained(self, now_s: float) -> bool:
        """Return whether it is late even now, so that its machine's background work should wait."""
        return now_s < self._late_s + _STRAINED_S

    def note_round_trip(self, took_s: float) -> None:
        """Take the time in which a beat came back."""
        times_s = self._round_trips_s
        times_s.append(took_s)
        self.round_trip_s = max(sorted(times_s)[len(times_s) * 3 // 4], min(times_s[-2], took_s))

    def note_pause(self, late_s: float) -> None:
        """Take the time by which a timer was late."""
        self.pause_s += (min(late_s, _LONGEST_PAUSE_S) - self.pause_s) / _PAUSES

    def compare(self, name: str, others: Sequence[Beat], is_serving: bool, now_s: float) -> None:
        """Judge the node of this name by the last beats of the other live nodes."""
        theirs_s = [beat.round_trip_s for beat in others] or [math.inf]
        self.trails = self.round_trip_s > _TRAILING_S + _TRAILING_RATIO * statistics.median_low(theirs_s)
        # After a slow spell of the whole log, a node that beats seldom is the last whose quartile forgets it.
        own_s = min(self.round_trip_s, max(list(self._round_trips_s)[-_LAST_ROUND_TRIPS:]))
        is_late = is_serving and _is_late(own_s, statistics.median_high(theirs_s))
        self._late_since_s = min(self._late_since_s, now_s) if is_late else math.inf
        if now_s > self._late_since_s + _HEARD_WITHIN_S + own_s:
            self._note_late(now_s)
        elif _is_late(statistics.median_low(theirs_s), self.round_trip_s):
            self._relieved_until_s = min(self._relieved_until_s, now_s)  # The others need its help.
        # Of nodes that began to lag together, the first by name stay so.
        num_before = sum(beat.lags and (beat.node < name or not self.lags) for beat in others)
        num_serving = 1 + sum(beat.clock_s is not None for beat in others)
        lags = now_s < self._relieved_until_s and 2 * (num_before + 1) < num_serving
        if lags != self.lags:
            _logger.info("%s %s", name, "lags, so others take its work" if lags else "no longer lags")
        self.lags = lags

    def _note_late(self, now_s: float) -> None:
        if now_s >= self._relieved_until_s:
            is_relapse = now_s < self._relieved_until_s + _LONGEST_RELIEF_S
            self._relief_s = min(2 * self._relief_s, _LONGEST_RELIEF_S) if is_relapse else _FIRST_RELIEF_S
        self._late_s, self._relieved_until_s = now_s, now_s + self._relief_s


def _is_late(round_trip_s: float, usual_s: float) -> bool:
    return round_trip_s > _LATE_S + _LATE_RATIO * usual_s
