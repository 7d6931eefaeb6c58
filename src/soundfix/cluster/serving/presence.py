"""A node's heartbeat, and what follows from it: whether it is current, and the time.

A node is current while its own beats come back promptly, for it has then applied all that came before.
"""

import asyncio
import contextlib
import logging
import math
import secrets
import time
from collections import deque
from collections.abc import Awaitable, Callable, Collection
from typing import NoReturn

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.serving.peers import ALIVE_S, Peers
from soundfix.cluster.serving.replica import Replica
from soundfix.store.ledger import Outcome
from soundfix.store.records import LEADER, Beat, Record, SeatName

_LEADER_BEAT_S = 0.1
_BEAT_S = 0.25
_LONE_BEAT_S = 0.5
# A beat that is applied within this long of this node's last own is recent enough to read a clock by.
_FRESH_S = 1.5
# A starting node listens this long for the others' clocks. It never goes by less than a majority's.
_LISTEN_S = 0.6
_ROUND_TRIPS = 16
_PROMPT_S = 0.2  # for a beat to come back: a leader that is slower is in danger of its seat
_BEHIND_S = 1.0
_CLOCK_WARNING_S = 1.0
# A site's cursors start anywhere in this range, so that another site's are recognised.
_CURSOR_BASES = range(2**48, 2**51)

AskClocks = Callable[[], Awaitable[dict[str, float]]]
"""Gives other machines' clocks, less this one's monotonic time, even if their services do not run."""

_logger = logging.getLogger(__name__)


class Presence:
    """Beats, and listens to the others' beats."""

    def __init__(
        self,
        name: str,
        num_replicas: int,
        nodes: Collection[str],
        replica: Replica,
        wall_clock: Callable[[], float],
        ask_clocks: AskClocks | None,
    ) -> None:
        self.name = name
        self.peers = Peers(name, num_replicas, time.monotonic(), wall_clock())
        self.able: dict[SeatName, Callable[[], bool]] = {}
        """For each seat, whether this node could work in it now."""
        self.holds: dict[SeatName, int] = {}
        self.faults: Callable[[], list[str]] = list
        self.core_lag: Callable[[], int] = int
        self.ready = False
        """What the other nodes are told."""
        self._alone = num_replicas == 1
        self.nodes = nodes
        self._replica = replica
        self._wall_clock = wall_clock
        self._ask_clocks = ask_clocks
        self._cursor_base = secrets.choice(_CURSOR_BASES)
        self._confirmed_s = -math.inf
        self._prompt_s, self._beating_since_s, self._num_late = -math.inf, math.inf, 0
        self._listening_since_s = math.inf
        self._round_trips_s = deque([0.0], maxlen=_ROUND_TRIPS)
        self._clock_is_wrong = False
        self._namesake_heard_s = -math.inf
        self._wanted = asyncio.Event()
        replica.observers.append(self._observe)

    def now_s(self) -> float:
        """Return the time on the service's clock."""
        return time.monotonic() + self.peers.offset_s

    @property
    def current(self) -> bool:
        """Whether this node is caught up, in touch with a majority, and knows the time."""
        prompt = time.monotonic() - self._confirmed_s < ALIVE_S + 2 * self.round_trip_s
        return prompt and self._replica.log.connected and self.peers.clock_in_use

    @property
    def has_namesake(self) -> bool:
        """Whether another machine is running under this node's name."""
        return time.monotonic() - self._namesake_heard_s < ALIVE_S

    @property
    def round_trip_s(self) -> float:
        """How long a write has lately taken: the upper quartile, which one stall does not move."""
        return sorted(self._round_trips_s)[len(self._round_trips_s) * 3 // 4]

    def late_beats(self) -> int:
        """Return how many of the last beats in a row were late, counting one that is still on its way."""
        return self._num_late + (time.monotonic() - self._beating_since_s > _PROMPT_S)

    def is_behind(self) -> bool:
        """Return whether beats keep coming back late. A stall of the log, however long, delays only one."""
        return self.late_beats() > 1 and time.monotonic() - self._prompt_s > _BEHIND_S

    def is_ahead(self) -> bool:
        """Return whether most nodes cannot apply the log as fast as this one."""
        return self.peers.most_lag(_BEHIND_S + 2 * self.round_trip_s)

    def hurry(self) -> None:
        """Beat without the usual wait."""
        self._wanted.set()

    async def run(self) -> NoReturn:
        """Beat until cancelled."""
        while True:
            sent_s = self._beating_since_s = time.monotonic()
            self._wanted.clear()
            with contextlib.suppress(Unavailable):
                await self._replica.commit(self._beat())
                self._round_trips_s.append(time.monotonic() - sent_s)
                self._beating_since_s, self._num_late = math.inf, self._num_late + 1
                if self._round_trips_s[-1] < _PROMPT_S:
                    self._prompt_s, self._num_late = time.monotonic(), 0
                self._replica.round_trip_s = self.round_trip_s
                if not self._fresh(time.monotonic()):
                    self._listening_since_s = time.monotonic()
                self._confirmed_s = sent_s
                if self.peers.clock_in_use or await self._can_set_clock():
                    self._steer_clock()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(sent_s + self._interval_s() - time.monotonic()):
                    await self._wanted.wait()

    def _interval_s(self) -> float:
        if self._alone and self.peers.clock_in_use:
            return _LONE_BEAT_S
        return _LEADER_BEAT_S if LEADER in self.holds else _BEAT_S

    def _beat(self) -> Beat:
        able = [seat for seat, is_able in self.able.items() if is_able()]
        holds = {seat: term for seat, term in self.holds.items() if seat in able}
        clock_s = self.now_s() if self.ready else None
        wall_s, base = self._wall_clock(), self._cursor_base
        return Beat(
            self.name, wall_s, clock_s, able, holds, base, faults=self.faults(), core_lag=self.core_lag()
        )

    def _observe(self, record: Record, _: Outcome) -> None:
        if isinstance(record, Beat) and self._fresh(now_s := time.monotonic()):
            self.peers.hear(record, now_s)
            if record.node == self.name and record.origin != self._replica.origin:
                self._namesake_heard_s = now_s

    def _fresh(self, now_s: float) -> bool:
        return now_s - self._confirmed_s < _FRESH_S + 2 * self.round_trip_s

    async def _can_set_clock(self) -> bool:
        if not self._alone and time.monotonic() - self._listening_since_s < _LISTEN_S:
            return False
        if self._ask_clocks and self.peers.lacks_clocks(time.monotonic()):
            self.peers.asked_offsets_s = await self._ask_clocks()
        return self.peers.knows_most_clocks(time.monotonic())

    def _steer_clock(self) -> None:
        now_s, wall_s, state = time.monotonic(), self._wall_clock(), self._replica.ledger.state
        self.peers.steer_clock(now_s, wall_s, max(state.received_s, state.published_s))
        self.peers.clock_in_use = True
        error_s = wall_s - self.now_s()
        if abs(error_s) > _CLOCK_WARNING_S and not self._clock_is_wrong:
            _logger.warning(
                "this machine's clock is %+.1f s from the service's, and is not followed", error_s
            )
        self._clock_is_wrong = abs(error_s) > _CLOCK_WARNING_S
