"""Whether this node is much slower than the site's others, so that nobody should wait for it. No I/O.

The measure is the round trip of a node's beats: through its event loop, into the log, and back through all
that the node has yet to apply. A gateway waits as long for an acknowledgement, and a client no longer for a
line. It is compared with the other nodes', so a slow log moves nobody. The time of a write to its archive is
compared in the same way, since every alert and query waits for one.

Every move costs the node that takes it, and moves that made another node late have brought a whole site down.
So the more a move costs, the more it asks for. See journal/slow-machines.md.

| What leaves | When the node is | The others | At most |
|---|---|---|---|
| Wide streams | late for three round trips | may be busy | |
| Gateways | late for seconds | may be busy | one node in five, each for a minute or more |
| Other streams, and parts | late for seconds, and alone | have time to spare | one in six, which *lags* |
"""

import logging
import math
import statistics
from collections import Counter, deque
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
_NODES_TO_A_SHEDDER = 5  # The others then take a quarter more gateways each.
_LEAST_TAKERS = 2
_DELAYING_S = 0.4  # With round trips so much longer than the others', lines may soon miss their 2 s.
_DELAYING_LOOKS = 3  # When the whole log becomes slow, the others' beats say so by the third.
_OVERDUE_LOOK_S = 0.1
# A node that has been relieved is prompt again, and would lag again with the same work. So it counts as
# lagging for a while longer. That time doubles whenever it is late again within the longest.
_FIRST_RELIEF_S, _LONGEST_RELIEF_S = 60.0, 960.0
_STRAINED_S = 3.0
# After so long with no beat, the others may tell of round trips from before the outage for so long.
_OUTAGE_S, _RETURNING_S = 10.0, 20.0
_SHUNNED_S = 60.0  # Another node counts as slow for so long after it last seemed so.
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
        self.sheds_gateways = False
        """Whether gateways, and all other callers but streams, should use other nodes."""
        self.lags = False
        """Whether streams and seats should too."""
        self.ready_others: set[str] = set()
        """The other nodes that are alive and ready."""
        self.trails = False
        """Whether it is too far behind, just now, to take a seat over with no stall."""
        self._round_trips_s = deque([0.0], maxlen=_ROUND_TRIPS)
        self._lateness = self._late_for_s = 0.0
        self._num_late = 0
        self._compared_s = self._late_s = self._delaying_s = -math.inf
        self._may_shed, self._back_s = False, -math.inf
        self._shedding, self._lagging = _Relief(), _Relief()
        self._sent_s, self._overdue_s, self._num_others = math.inf, 0.0, 0
        self._limit_s = math.inf
        """A longer round trip is late."""
        self._slow_s: dict[str, float] = {}
        """By other node: when its machine last seemed much slower than most."""
        self._num_heard = Counter[str]()
        """By node: its beats since this node's own left."""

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

    def delays_lines(self, now_s: float) -> bool:
        """Return whether a wide stream would plainly be better off on another node."""
        return now_s < self._delaying_s + _LONGEST_LOOK_S or self.is_strained(now_s)

    def slow_others(self, now_s: float) -> list[str]:
        """Return the other nodes whose machines have lately been much slower than most."""
        return [node for node, slow_s in self._slow_s.items() if now_s < slow_s + _SHUNNED_S]

    def note_beat_sent(self, now_s: float) -> None:
        """Begin to wait for a beat."""
        self._sent_s, self._overdue_s = now_s, 0.0
        self._num_heard.clear()

    def hear(self, node: str, age_s: float, now_s: float) -> bool:
        """Take another node's beat. Return whether this one's is overdue, so that it is time to `compare`.

        It is once most others have had two come back meanwhile. A stall of the log holds theirs up too.
        It counts for no more than their age, since a beat that was only lost shows nothing of this node.
        """
        self._num_heard[node] += 1
        if self._num_heard[node] < 2 or now_s < max(self._sent_s, self._compared_s + _OVERDUE_LOOK_S):
            return False
        overdue_s, num_ahead = min(now_s - self._sent_s, age_s), sum(n > 1 for n in self._num_heard.values())
        if is_overdue := overdue_s > self._limit_s and 2 * num_ahead > self._num_others:
            self._overdue_s = overdue_s
        return is_overdue

    def note_round_trip(self, took_s: float) -> None:
        """Take the time in which a beat came back."""
        self.note_beat_sent(math.inf)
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
        late_s = self._limit_s = _LATE_S + _LATE_RATIO * statistics.median_high(theirs_s)
        # After a slow spell of the whole log, a node that beats seldom is the last whose quartile forgets it.
        own_s = min(self.round_trip_s, max(list(self._round_trips_s)[-_LAST_ROUND_TRIPS:]))
        own_s, self._num_others = is_serving * max(own_s, self._overdue_s), len(others)
        if _OUTAGE_S < now_s - self._compared_s < math.inf:
            self._back_s = now_s
        writes_s = [beat.archive_s for beat in others if beat.archive_s] or [math.inf]
        slow_write_s = _SLOW_WRITE_S + _SLOW_WRITE_RATIO * statistics.median_high(writes_s)
        lateness = max(own_s / late_s, is_serving * self.archive_s / slow_write_s)
        self._count_lateness((now_s > self._back_s + _RETURNING_S) * lateness, now_s)
        present_s = min(own_s, max(self._round_trips_s[-1], self._overdue_s))
        if self._num_late >= _DELAYING_LOOKS and present_s > _DELAYING_S + statistics.median_high(theirs_s):
            self._delaying_s = now_s
        self.ready_others = {beat.node for beat in others if beat.clock_s is not None}
        takers = [beat for beat in others if beat.clock_s is not None and not beat.lags]
        self._may_shed = _have_room(takers, late_s)
        num_prompt = sum(not beat.sheds_gateways and beat.round_trip_s <= late_s for beat in takers)
        if self.is_strained(now_s):
            if self.sheds_gateways or num_prompt >= _LEAST_TAKERS:
                self._shedding.renew(now_s)
            if self.lags or self._may_shed:
                self._lagging.renew(now_s)
        self._take_places(name, others, now_s)
        usual_s = statistics.median([self.pause_s, *(beat.pause_s for beat in others)])
        slow_pause_s = max(_CALM_PAUSE_S, _LATE_RATIO * usual_s)
        self._slow_s |= {
            beat.node: now_s for beat in others if beat.sheds_gateways or beat.pause_s > slow_pause_s
        }

    def _take_places(self, name: str, others: Sequence[Beat], now_s: float) -> None:
        """Give up any relief that enough others have. Of those that began together, the first stay."""
        # A site keeps its places through the loss of one node.
        most = max((2 + len(others)) // _NODES_TO_A_SHEDDER, 1)
        shedders = [beat.node for beat in others if beat.sheds_gateways or beat.lags]
        if sum(node < name or not self.sheds_gateways for node in shedders) >= most:
            self._shedding.end()
            self._lagging.end()
        num_before = sum(beat.lags and (beat.node < name or not self.lags) for beat in others)
        if num_before >= max((1 + len(others)) // _NODES_TO_A_LAGGARD, 1):
            self._lagging.end()
        lags = now_s < self._lagging.until_s
        sheds = lags or now_s < self._shedding.until_s
        if lags != self.lags:
            _logger.info("%s %s", name, "lags, so others take its work" if lags else "no longer lags")
        elif sheds != self.sheds_gateways:
            _logger.info(
                "%s %s", name, "is late, so others take its gateways" if sheds else "takes gateways again"
            )
        self.sheds_gateways, self.lags = sheds, lags

    def _count_lateness(self, lateness: float, now_s: float) -> None:
        """A round trip counts only if the one before it was late too. By then the others' have been heard."""
        passed_s, lasting = min(now_s - self._compared_s, _LONGEST_LOOK_S), min(lateness, self._lateness)
        weight = min(lasting, _MOST_LATENESS) if lasting > 1 else -_FORGIVEN_SHARE
        self._late_for_s = min(max(self._late_for_s + weight * passed_s, 0.0), _LATE_FOR_S)
        self._compared_s, self._lateness = now_s, lateness
        self._num_late = (self._num_late + 1) * (lateness > 1)
        if self._late_for_s == _LATE_FOR_S:
            self._late_s = now_s


class _Relief:
    """How long some of a node's work stays away."""

    def __init__(self) -> None:
        self.until_s, self._span_s = -math.inf, _FIRST_RELIEF_S

    def renew(self, now_s: float) -> None:
        if now_s >= self.until_s:
            is_relapse = now_s < self.until_s + _LONGEST_RELIEF_S
            self._span_s = min(2 * self._span_s, _LONGEST_RELIEF_S) if is_relapse else _FIRST_RELIEF_S
        self.until_s = now_s + self._span_s

    def end(self) -> None:
        self.until_s = -math.inf


def _have_room(takers: Sequence[Beat], late_s: float) -> bool:
    """Return whether these nodes can take another's gateways and clients, which spread over them all."""
    if len(takers) < _LEAST_TAKERS or any(beat.round_trip_s > late_s for beat in takers):
        return False
    pauses_s = [beat.pause_s for beat in takers]
    return statistics.median(pauses_s) < _CALM_PAUSE_S and max(pauses_s) < 2 * _CALM_PAUSE_S
