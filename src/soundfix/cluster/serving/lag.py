"""Whether this node is much slower than the site's others, so that nobody should wait for it. No I/O.

The measure is the round trip of a node's beats: through its event loop, into the log, and back through all
that the node has yet to apply. A gateway waits as long for an acknowledgement, and a client no longer for a
line. It is compared with the other nodes', so a slow log moves nobody. The time of a write to its archive is
compared in the same way, since every alert and query waits for one.

Every move costs the node that takes it, and moves that made another node late have brought a whole site down.
So a node lags only if it is late alone and for seconds, while the others have time to spare. Only one node in
six does at a time, and it stays so for minutes. See journal/slow-machines.md.
"""

import logging
import math
import statistics
from collections import deque
from collections.abc import Sequence

from soundfix.store.schema.records import Beat

# A round trip is late if it takes so many times as long as most other nodes', and this much more.
_LATE_RATIO, _LATE_S = 2.0, 0.1
# It is too late for a takeover with no stall if it takes this. Over a slow link, a follower's writes take
# twice as long as those of etcd's leader.
_TRAILING_RATIO, _TRAILING_S = 2.5, 0.3
# The same for a write to the archive. On a large site's busy machines those differ widely.
_SLOW_WRITE_RATIO, _SLOW_WRITE_S = 4.0, 0.4
_ROUND_TRIPS, _LAST_ROUND_TRIPS = 16, 3
# A node is strained once it has been late for so long. Its time counts up to three times over, by how late it
# is, and at most a second at once. Time in which it is prompt counts back at this share.
_LATE_FOR_S, _MOST_LATENESS, _LONGEST_LOOK_S, _FORGIVEN_SHARE = 4.0, 3.0, 1.0, 0.25
_CALM_PAUSE_S = 0.012  # A loop whose timers are later than this is about three quarters busy.
_NODES_TO_A_LAGGARD = 6
# A node that has been relieved is prompt again, and would lag again with the same work. So it counts as
# lagging for a while longer. That time doubles whenever it is late again within the longest.
_FIRST_RELIEF_S, _LONGEST_RELIEF_S = 60.0, 960.0
_STRAINED_S = 3.0
# After so long with no beat, the others may tell of round trips from before the outage for so long.
_OUTAGE_S, _RETURNING_S = 10.0, 20.0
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
        self.archive_s = 0.0
        """As in `Beat`."""
        self.lags = False
        """Whether gateways, clients and seats should use other nodes."""
        self.trails = False
        """Whether it is too far behind, just now, to take a seat over with no stall."""
        self._round_trips_s = deque([0.0], maxlen=_ROUND_TRIPS)
        self._lateness = self._late_for_s = 0.0
        self._compared_s = self._late_s = self._relieved_until_s = -math.inf
        self._may_shed, self._back_s = False, -math.inf
        self._relief_s = _FIRST_RELIEF_S

    def is_strained(self, now_s: float) -> bool:
        """Return whether it has been late for seconds, and still is."""
        return now_s < self._late_s + _STRAINED_S

    def needs_cpus(self, now_s: float) -> bool:
        """Return whether its machine's background work should wait, however the other nodes are doing."""
        return self.is_strained(now_s) or self.pause_s > 2 * _CALM_PAUSE_S

    def is_outdone_by(self, other: Beat) -> bool:
        """Return whether another node's machine has time to spare, and this one is plainly slower."""
        is_calm = other.pause_s < _CALM_PAUSE_S and not other.lags
        return is_calm and self.pause_s > _CALM_PAUSE_S / 2 + _LATE_RATIO * other.pause_s

    def sheds_clients(self, now_s: float) -> bool:
        """Return whether feeds should move too. That costs far more than moving gateways does."""
        return self.lags and self._may_shed and self.is_strained(now_s)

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
        late_s = _LATE_S + _LATE_RATIO * statistics.median_high(theirs_s)
        # After a slow spell of the whole log, a node that beats seldom is the last whose quartile forgets it.
        own_s = is_serving * min(self.round_trip_s, max(list(self._round_trips_s)[-_LAST_ROUND_TRIPS:]))
        if _OUTAGE_S < now_s - self._compared_s < math.inf:
            self._back_s = now_s
        writes_s = [beat.archive_s for beat in others if beat.archive_s] or [math.inf]
        slow_write_s = _SLOW_WRITE_S + _SLOW_WRITE_RATIO * statistics.median_high(writes_s)
        lateness = max(own_s / late_s, is_serving * self.archive_s / slow_write_s)
        self._count_lateness((now_s > self._back_s + _RETURNING_S) * lateness, now_s)
        takers = [beat for beat in others if beat.clock_s is not None and not beat.lags]
        self._may_shed = _have_room(takers, late_s)
        if self.is_strained(now_s) and (self.lags or self._may_shed):
            self._relieve(now_s)
        # Of nodes that began to lag together, the first by name stay so.
        num_before = sum(beat.lags and (beat.node < name or not self.lags) for beat in others)
        if num_before >= max((1 + len(others)) // _NODES_TO_A_LAGGARD, 1):
            self._relieved_until_s = -math.inf
        if (lags := now_s < self._relieved_until_s) != self.lags:
            _logger.info("%s %s", name, "lags, so others take its work" if lags else "no longer lags")
        self.lags = lags

    def _count_lateness(self, lateness: float, now_s: float) -> None:
        """A round trip counts only if the one before it was late too. By then the others' have been heard."""
        passed_s, lasting = min(now_s - self._compared_s, _LONGEST_LOOK_S), min(lateness, self._lateness)
        weight = min(lasting, _MOST_LATENESS) if lasting > 1 else -_FORGIVEN_SHARE
        self._late_for_s = min(max(self._late_for_s + weight * passed_s, 0.0), _LATE_FOR_S)
        self._compared_s, self._lateness = now_s, lateness
        if self._late_for_s == _LATE_FOR_S:
            self._late_s = now_s

    def _relieve(self, now_s: float) -> None:
        if now_s >= self._relieved_until_s:
            is_relapse = now_s < self._relieved_until_s + _LONGEST_RELIEF_S
            self._relief_s = min(2 * self._relief_s, _LONGEST_RELIEF_S) if is_relapse else _FIRST_RELIEF_S
        self._relieved_until_s = now_s + self._relief_s


def _have_room(takers: Sequence[Beat], late_s: float) -> bool:
    """Return whether these nodes can take another's gateways and clients, which spread over them all."""
    if len(takers) < 2 or any(beat.round_trip_s > late_s for beat in takers):
        return False
    pauses_s = [beat.pause_s for beat in takers]
    return statistics.median(pauses_s) < _CALM_PAUSE_S and max(pauses_s) < 2 * _CALM_PAUSE_S
