"""What heartbeats say of the other nodes, and the clock that all of them keep by it. No I/O.

The service's clock follows the median of the machines' clocks, so one that is wrong moves nothing, not
even on its own machine. Once a node has used that clock it never steps back. If it is ahead, it stands still
until it is right, which the calibrator takes for one step of all arrays. If that would hold sounds up for too
long, or is not worth it, it runs slightly slow instead.
`now_s` here is always this machine's monotonic time; an offset is a clock less that time.
"""

import math
import statistics
from collections import deque
from collections.abc import Collection
from dataclasses import dataclass, field, replace
from typing import Self

from soundfix.store.schema.records import CALIBRATOR, LEADER, Beat, SeatName, seat_kind

# A node is taken to be down after this long, and so many of the log's round trips, without a beat.
ALIVE_S = 3.0
PATIENT_ROUND_TRIPS = 3
# A silent standby is replaced after this long, so that the new one is ready before a killed node is back.
_RELIED_ON_S = ALIVE_S / 2
_FORGET_S = 24 * 3600.0
# Longer than a pause or a restart.
_GONE_S = 20.0
_AWAITED_S = 30.0  # Machines that are switched on together are up within about this long of each other.
SLOWEST_BEAT_S = 6.0  # a node that runs beats this often, however far behind: it gives up on a write at 5 s
# Another's beat is late by the oldest of this node's last few. A stall of the log delays one of each.
_OWN_BEATS = 3
# A beat's time on its way only lowers the offset that it shows, so the highest of a few is taken.
_SAMPLES = 4
# Within this of the median, a machine's own clock is better than what beats can tell.
_AGREE_S = 0.1
# A clock that is further than this behind a time in the log is certainly wrong.
_BEHIND_S = 1.0
_SLEW = 0.001  # seconds a second: slow enough for the calibrator to take as drift
_LONGEST_STANDSTILL_S = 60.0  # no sound is published meanwhile
_UNSET_S = 86_400.0  # a clock that is further behind the log was never set, and says nothing of true time


@dataclass(frozen=True, slots=True)
class NodeHealth:
    """One node, as this one sees it."""

    name: str
    alive: bool
    ready: bool
    roles: list[str]
    """The seats that it holds, such as "leader", "calibrator" and "part/3"."""
    silent_s: float
    clock_error_s: float
    """Its machine's clock less the service's."""
    faults: list[str]
    """What on it does not work. A node with any is not `ready`, though it may still take reports."""
    standby_for: list[str] = field(default_factory=list)
    """The parts' seats that it could take over with no stall."""
    reports_per_s: float = 0.0
    """The live reports that it has taken in, over about the last 30 s."""
    round_trip_s: float = 0.0
    """How long its writes have lately taken to become durable and come back to it."""
    lagging: bool = False
    """Whether it is so much slower than the others that gateways, clients and parts are leaving it."""
    replica: bool = False
    """Whether it has a place among the replicas now, or is taking one."""

    def unheard(self) -> Self:
        """Return it for a node that has just failed to confirm its last beat."""
        return replace(self, ready=False, faults=self.faults or ["it did not answer as ready just now"])


@dataclass(slots=True)
class _Peer:
    beat: Beat
    heard_s: float
    offsets_s: deque[float] = field(default_factory=lambda: deque(maxlen=_SAMPLES))
    late_s: float = 0.0
    """How long this node had gone on beating without it, when its last beat came."""
    excused_s: float = 0.0
    """How much of its silence since then is put down to the log."""
    has_been_able: bool = False
    """Whether any of its beats has said that it can calibrate."""

    @property
    def due_s(self) -> float:
        """From when its silence counts: the end of any rest that its last beat announced."""
        return self.heard_s + self.beat.rest_s


class Peers:
    """Every node that has been heard, this one included."""

    def __init__(self, name: str, num_replicas: int, now_s: float, wall_s: float) -> None:
        self.offset_s = wall_s - now_s
        """Of the service's clock, unless that is standing still."""
        self.ahead_s = 0.0
        """How far the service's clock is ahead of the machines' median, if that is plain."""
        self._still_s = -math.inf
        self.clock_in_use = False
        self.asked_offsets_s: dict[str, float] = {}
        """Of other machines' clocks, as learnt outside the log. They count until the clock is in use."""
        self.waiting_since_s = math.inf
        """When it sent the beat that is on its way."""
        self._name = name
        self._round_trip_s = 0.0
        self._num_replicas = num_replicas
        self._peers: dict[str, _Peer] = {}
        self._began_s = self._steered_s = now_s
        self._own_beats_s = deque([now_s], maxlen=_OWN_BEATS)

    def hear(self, beat: Beat, now_s: float) -> None:
        """Take a beat that was sent a moment ago."""
        peer = self._peers.setdefault(beat.node, _Peer(beat, now_s))
        peer.beat, peer.heard_s, peer.late_s = beat, now_s, self._own_beats_s[0] - peer.due_s
        peer.has_been_able |= CALIBRATOR in beat.able
        if beat.node == self._name:
            self._own_beats_s.append(now_s)
        peer.offsets_s.append(beat.wall_s - now_s)

    def note_round_trip(self, round_trip_s: float, now_s: float) -> None:
        """Take the time in which this node's beats come back. It brings no node that is down back to life."""
        self._round_trip_s = round_trip_s
        for peer in self._peers.values():
            if self._silent_s(peer, now_s) < ALIVE_S:
                peer.excused_s = PATIENT_ROUND_TRIPS * round_trip_s

    def knows_most_clocks(self, now_s: float) -> bool:
        """Return whether as many machines' clocks are known as a majority of the replicas."""
        return 2 * (1 + len(self._offsets_s(now_s, self.offset_s))) > self._num_replicas

    def lacks_clocks(self, now_s: float) -> bool:
        """Return whether beats leave it open what the service's clock should be."""
        others = self._others(now_s)
        is_in_use = any(peer.beat.clock_s is not None for peer in others)
        num_needed = self._num_replicas // 2 + 1 if is_in_use else self._num_replicas
        return 1 + len(others) < num_needed or any(self._longest_way_s(peer) > _AGREE_S for peer in others)

    def beats(self, now_s: float) -> list[Beat]:
        """Return the last beat of each node that is alive, this one included."""
        return [peer.beat for peer in self._peers.values() if self._silent_s(peer, now_s) < ALIVE_S]

    def other_beats(self, now_s: float) -> list[Beat]:
        """Return the same, without this node's."""
        return [peer.beat for peer in self._others(now_s)]

    def is_awaited(self, node: str, now_s: float) -> bool:
        """Return whether a node may only be starting later than this one, as after a power cut."""
        return node not in self._peers and now_s < self._began_s + _AWAITED_S

    def is_starting(self, node: str, now_s: float) -> bool:
        """Return the same, but until that node has also said that it can calibrate."""
        has_started = node in self._peers and self._peers[node].has_been_able
        return not has_started and now_s < self._began_s + _AWAITED_S

    def other_is_able(self, seat: SeatName, now_s: float) -> bool:
        """Return whether another node could take a seat of this kind."""
        return any(seat in peer.beat.able for peer in self._others(now_s))

    def is_spare(self, holds: Collection[SeatName], now_s: float) -> bool:
        """Return whether enough other nodes come before this one, which has these seats, to lead or stand by.

        Enough is a majority, so one of them outlasts any loss that the log does. The calibrator's comes last.
        """
        own = _rank(self._name, holds)
        beats = [peer.beat for peer in self._others(now_s) if self._silent_s(peer, now_s) < _RELIED_ON_S]
        ranks = [_rank(beat.node, beat.holds) for beat in beats if LEADER in beat.able]
        return sum(rank < own for rank in ranks) > max(self._num_replicas // 2, 1)

    def most_lag(self, by_s: float) -> bool:
        """Return whether most running nodes' beats trail this one's by so long, as they do when far behind.

        A silent node may have stopped, so it counts only if its last beat was late, or the log needs it.
        """
        own_s = self._own_beats_s[-1]
        peers = [peer for peer in self._peers.values() if own_s - peer.due_s < _GONE_S]
        heard = [peer for peer in peers if own_s - peer.due_s <= by_s]
        if 2 * len(heard) <= self._num_replicas:
            return 2 * len(heard) < len(peers)
        num_late = sum(peer.late_s > by_s and own_s - peer.due_s < SLOWEST_BEAT_S for peer in peers)
        return num_late > sum(peer.late_s <= by_s for peer in heard)

    def core_lag(self, now_s: float) -> int:
        """Return how many reports most nodes' cores have still to read."""
        return statistics.median_low([beat.core_lag for beat in self.beats(now_s)] or [0])

    def clock_s(self, now_s: float) -> float:
        """Return the time on the service's clock."""
        return max(now_s + self.offset_s, self._still_s)

    def steer_clock(self, now_s: float, wall_s: float, floor_s: float) -> None:
        """Bring the service's clock toward the median. It is never behind `floor_s`, a time in the log."""
        target_s = self._median_offset_s(now_s, wall_s - now_s, floor_s - now_s)
        least_s = max(floor_s, self.clock_s(now_s)) if self.clock_in_use else floor_s
        ahead_s = least_s - now_s - target_s
        self.ahead_s = ahead_s if _AGREE_S < ahead_s < _UNSET_S else 0.0
        offset_s = self.clock_s(now_s) - now_s
        if (0.0 if self._still_s > now_s + self.offset_s else _BEHIND_S) < ahead_s <= _LONGEST_STANDSTILL_S:
            self._still_s = least_s
        else:
            slewed_s = offset_s - _SLEW * (now_s - self._steered_s) if self.clock_in_use else -math.inf
            self._still_s = -math.inf
            target_s = max(target_s, slewed_s, floor_s - now_s)
        self.offset_s, self._steered_s = target_s, now_s

    def _median_offset_s(self, now_s: float, own_s: float, least_s: float) -> float:
        beats = self.other_beats(now_s)
        offsets_s = self._offsets_s(now_s, self.offset_s if self.clock_in_use else own_s)
        votes_s = [own_s, *offsets_s.values()]
        if self.clock_in_use:
            # A replica that is not heard is taken to agree with things as they are.
            votes_s += [self.offset_s] * (self._num_replicas - len(votes_s))
        if len(votes_s) % 2 == 0:
            # The clock in use breaks a tie. Failing one, the earliest that can be right does: it can still
            # be put forward.
            possible_s = [vote_s for vote_s in votes_s if vote_s > least_s - _BEHIND_S]
            in_use_s = [
                offsets_s[beat.node] + beat.clock_s - beat.wall_s
                for beat in beats
                if beat.clock_s is not None
            ]
            votes_s.append(self.offset_s if self.clock_in_use else min(in_use_s or possible_s or votes_s))
        median_s = statistics.median(votes_s)
        return own_s if abs(median_s - own_s) < _AGREE_S else median_s

    def _offsets_s(self, now_s: float, expected_s: float) -> dict[str, float]:
        offsets_s = {} if self.clock_in_use else dict(self.asked_offsets_s)
        for peer in self._others(now_s):
            asked_s = offsets_s.get(name := peer.beat.node)
            offsets_s[name] = (
                self._offset_s(peer, expected_s) if asked_s is None else max(asked_s, *peer.offsets_s)
            )
        return offsets_s

    def _offset_s(self, peer: _Peer, expected_s: float) -> float:
        """A clock is taken to be as expected, if its beats' time on their way can explain the rest."""
        least_s = max(peer.offsets_s)
        return expected_s if 0 < expected_s - least_s < self._longest_way_s(peer) else least_s

    def _longest_way_s(self, peer: _Peer) -> float:
        """Its beat goes to the log as its own writes do, and comes from there as this node's do."""
        return peer.beat.round_trip_s + self._round_trip_s

    def health(self, now_s: float, nodes: Collection[str] = ()) -> list[NodeHealth]:
        """Return the site's `nodes`, and any other that was heard in the last day, by name."""
        unheard = [
            NodeHealth(name, False, False, [], round(now_s - self._began_s, 3), 0.0, [])
            for name in nodes
            if name not in self._peers
        ]
        heard = [
            NodeHealth(
                name=name,
                alive=(alive := self._silent_s(peer, now_s) < ALIVE_S),
                ready=alive and peer.beat.clock_s is not None and not peer.beat.faults,
                roles=[seat for seat in peer.beat.holds if alive and self._holds_last(peer, seat)],
                silent_s=round(now_s - peer.heard_s, 3),
                clock_error_s=round(self._offset_s(peer, self.offset_s) - self.offset_s, 3),
                faults=peer.beat.faults if alive else [],
                standby_for=[seat for seat in peer.beat.ready if alive and seat_kind(seat) == LEADER],
                reports_per_s=round(peer.beat.reports_hz, 2) if alive else 0.0,
                round_trip_s=round(peer.beat.round_trip_s, 3) if alive else 0.0,
                lagging=alive and peer.beat.lags,
                replica=alive and (peer.beat.applied is None or peer.beat.applied.is_replica),
            )
            for name, peer in self._peers.items()
            if name in nodes or now_s - peer.heard_s < _FORGET_S
        ]
        return sorted(unheard + heard, key=lambda node: node.name)

    def _holds_last(self, peer: _Peer, seat: SeatName) -> bool:
        """A dead node's last beat names its seats until it has been silent for a while."""
        return all(other.beat.holds.get(seat, 0) <= peer.beat.holds[seat] for other in self._peers.values())

    def _others(self, now_s: float) -> list[_Peer]:
        return [
            peer
            for name, peer in self._peers.items()
            if name != self._name and self._silent_s(peer, now_s) < ALIVE_S
        ]

    def _silent_s(self, peer: _Peer, now_s: float) -> float:
        """Return how much of a node's silence a slow log does not explain."""
        return min(now_s, self.waiting_since_s) - peer.due_s - peer.excused_s


def _rank(name: str, holds: Collection[SeatName]) -> tuple[bool, bool, str]:
    return LEADER not in holds, CALIBRATOR in holds, name
