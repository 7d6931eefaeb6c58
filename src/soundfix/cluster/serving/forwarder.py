"""Takes a node's inputs to the leader's writer, which alone commits them. A second copy is harmless.

An input goes straight to the leader's node, and again to each new leader. One that is not soon applied is
also offered through the log, so a node that can reach a majority can store reports, whatever else is cut.
"""

import asyncio
import contextlib
import math
import time
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass

from soundfix.cluster.serving.metrics import Metrics
from soundfix.cluster.serving.relay import Relay
from soundfix.store.ledger import Outcome
from soundfix.store.records import LEADER, Claim, Offer, Record
from soundfix.store.state import NOBODY, State

# A relayed input that is not applied by then is offered through the log, and so are those of the next while.
_RELAY_PATIENCE_S = 0.1
_DISTRUST_S = 2.0
# Patience grows by this many round trips: a slow log must not be given every input twice.
_PATIENT_ROUND_TRIPS = 2
# Another node may learn of this one's claim first, and send at once. It cannot be further ahead than this.
_EARLY_S = 1.0


class Inbox:
    """The encoded inputs that wait for this node's writer, oldest first."""

    def __init__(self) -> None:
        self.stirred = asyncio.Event()
        """Set when one comes."""
        self._waiting: deque[tuple[float, bytes]] = deque()

    def __bool__(self) -> bool:
        return bool(self._waiting)

    def put(self, record: bytes) -> None:
        """Take another."""
        self._waiting.append((time.monotonic(), record))
        self.stirred.set()

    def take(self, room_bytes: int) -> list[bytes]:
        """Return the first, and as many more as there is room for."""
        taken = list[bytes]()
        while self._waiting and (len(self._waiting[0][1]) <= room_bytes or not taken):
            taken.append(self._waiting.popleft()[1])
            room_bytes -= len(taken[-1])
        return taken

    def drop_stale(self) -> None:
        """Forget those that were meant for an earlier term. Their senders have turned elsewhere."""
        while self._waiting and self._waiting[0][0] < time.monotonic() - _EARLY_S:
            self._waiting.popleft()


@dataclass(eq=False, slots=True)
class _Pending:
    record: bytes
    overdue: asyncio.TimerHandle | None = None
    route: str = "own"


class Forwarder:
    """Both ends: this node's inputs on their way, and the inbox of its writer."""

    def __init__(
        self,
        state: State,
        origin: int,
        relay: Relay | None,
        append: Callable[[Offer], None],
        metrics: Metrics,
    ) -> None:
        self.inbox = Inbox()
        self.round_trip_s = 0.0
        """How long a write has lately taken, as the node's beats find."""
        self._state = state
        self._origin = origin
        self._relay = relay
        self._append = append
        self._metrics = metrics
        self._pending: dict[_Pending, None] = {}
        self._distrust_s = -math.inf
        if relay is not None:
            relay.deliver = self._receive

    @property
    def patience_s(self) -> float:
        """How long a record that was passed on may take to be applied, if all is well."""
        return _RELAY_PATIENCE_S + _PATIENT_ROUND_TRIPS * self.round_trip_s

    def pass_on(self, record: bytes) -> bool:
        """Send an encoded record straight to the writer, once, and return whether it may get there."""
        seat = self._state.seats[LEADER]
        if self._leads():
            self.inbox.put(record)
            return True
        if seat.origin == NOBODY or self._relay is None or not self._trusts_relay():
            return False
        return self._relay.send(seat.node, record)

    def close(self) -> None:
        """Take no more from other nodes."""
        if self._relay is not None:
            self._relay.deliver = None
            self._relay.drop_link()

    @contextlib.contextmanager
    def forwarding(self, record: bytes) -> Iterator[None]:
        """Keep an encoded input on its way to whichever node leads, until the block ends."""
        self._pending[pending := _Pending(record)] = None
        try:
            self._send(pending)
            yield
            self._metrics.forwarded.labels(pending.route).inc()
        finally:
            del self._pending[pending]
            if pending.overdue:
                pending.overdue.cancel()

    def observe(self, record: Record, outcome: Outcome) -> None:
        """Hear of an applied record."""
        if isinstance(record, Offer) and self._leads():
            self.inbox.put(record.record)
        elif isinstance(record, Claim) and record.seat == LEADER and outcome.taken:
            self._distrust_s = -math.inf
            for pending in self._pending:
                self._send(pending)

    def _leads(self) -> bool:
        return self._state.seats[LEADER].origin == self._origin

    def _receive(self, record: bytes) -> None:
        if not self._leads():
            self.inbox.drop_stale()
        self.inbox.put(record)

    def _send(self, pending: _Pending) -> None:
        if pending.overdue:
            pending.overdue.cancel()
        if self._state.seats[LEADER].origin == NOBODY:
            return
        if not self.pass_on(pending.record):
            self._offer(pending, self.patience_s)
        elif self._leads():
            pending.route = "own"
        else:
            pending.route = "relay"
            self._offer_after(pending, self.patience_s)

    def _trusts_relay(self) -> bool:
        return time.monotonic() > self._distrust_s

    def _offer_after(self, pending: _Pending, patience_s: float) -> None:
        pending.overdue = asyncio.get_running_loop().call_later(patience_s, self._offer, pending, patience_s)

    def _offer(self, pending: _Pending, patience_s: float) -> None:
        if pending.route == "relay" and self._relay and self._trusts_relay():
            self._distrust_s = time.monotonic() + _DISTRUST_S
            self._relay.drop_link()
        pending.route = "log"
        self._append(Offer(pending.record))
        self._offer_after(pending, 2 * patience_s)
