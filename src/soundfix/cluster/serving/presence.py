"""A node's heartbeat, and what follows from it: whether it is current, and the time.

A node is current while its own beats come back promptly, for it has then applied all that came before.

While the log brings nothing but arrays' heartbeats, a node rests, and each of its beats says for how long.
Which records wake the site follows from the log alone, so every node knows when the others owe it a beat.
"""

import asyncio
import contextlib
import logging
import math
import secrets
import time
from collections.abc import Awaitable, Callable, Collection
from typing import NamedTuple, NoReturn

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.serving.agreement import Agreement
from soundfix.cluster.serving.lag import Lag
from soundfix.cluster.serving.peers import ALIVE_S, PATIENT_ROUND_TRIPS, Peers
from soundfix.cluster.serving.replica import Replica
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.store.archive.reader import Archive
from soundfix.store.ledger.machine import Outcome
from soundfix.store.ledger.settings import VALUE_PREFIX
from soundfix.store.log.rest import LOOK_S
from soundfix.store.recovery.lacking import is_at_odds_with_feed
from soundfix.store.schema.records import (
    LEADER,
    Beat,
    Claim,
    Feed,
    Fenced,
    Put,
    Record,
    Resign,
    SeatName,
    Usage,
    seat_kind,
)

_LEADER_BEAT_S = 0.1
_BEAT_S = 0.25
# For a node that is alone, and for one of so many that each would spend its time applying the others' beats.
_SLOW_BEAT_S = 0.5
_MANY_NODES = 8
# A sound's reports and lines come closer together than this.
_REST_AFTER_S = 5.0
# Each round of beats costs every replica two or three pages of its disk. A failure at rest is seen this late.
_REST_S = 10.0
# The machine's clock has been set if it moves by this much against the monotonic one.
_CLOCK_STEP_S = 0.1
# A beat that is applied within this long of this node's last own is recent enough to read a clock by.
_FRESH_S = 1.5
# A starting node listens this long for the others' clocks. It never goes by less than a majority's.
_LISTEN_S = 0.6
_PROMPT_S = 0.2  # for a beat to come back: a leader that is slower is in danger of its seat
_BEHIND_S = 1.0
_CLOCK_WARNING_S = 1.0
_ROLL_CALL_S = 0.7  # A client waits for this. It is a little longer than the gap between slow beats.
_ROLL_CALL_LOOK_S = 0.025
# A site's cursors start anywhere in this range, so that another site's are recognised.
_CURSOR_BASES = range(2**48, 2**51)

AskClocks = Callable[[], Awaitable[dict[str, float]]]
"""Gives other machines' clocks, less this one's monotonic time, even if their services do not run."""

_logger = logging.getLogger(__name__)


class Standing(NamedTuple):
    """What a node's beat says of seats. The fields are those of `Beat`."""

    able: list[SeatName]
    holds: dict[SeatName, int]
    ready: list[SeatName]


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
        lag: Lag,
    ) -> None:
        self.name = name
        self.lag = lag
        self.peers = Peers(name, num_replicas, time.monotonic(), wall_clock())
        self.agreement = agreement = Agreement(name, replica.ledger.state, num_replicas)
        with contextlib.closing(Archive(replica.archiver.path, patience_s=0)) as archive:
            agreement.is_at_odds = is_at_odds_with_feed(archive)
        replica.after_entry.append(agreement.note_entry)
        replica.archiver.dispute = lambda: agreement.fault
        self.standing: Callable[[], Standing] = lambda: Standing([], {}, [])
        self.holds: dict[SeatName, int] = {}
        self.faults: Callable[[], list[str]] = list
        self.core_lag: Callable[[], int] = int
        self.core_lag_s: Callable[[], float] = float
        self.reports_hz: Callable[[], float] = float
        self.backlog_hz: Callable[[], float] = float
        self.usage: Callable[[], Usage | None] = lambda: None
        self.ready = False
        """What the other nodes are told."""
        self.waking_position = 0
        """Of the last entry that woke the site."""
        self.round_trip_s = 0.0
        """How long a write has lately taken."""
        self._alone = num_replicas == 1
        self.nodes = nodes
        self._replica = replica
        self._wall_clock = wall_clock
        self._ask_clocks = ask_clocks
        self._cursor_base = secrets.choice(_CURSOR_BASES)
        self._confirmed_s = -math.inf
        """When the last beat that came back was sent, plus any rest that it announced."""
        self._confirmed: Beat | None = None
        self._sent_s = -math.inf
        self._wall_offset_s = 0.0
        self._feed_end = replica.ledger.state.cursor, replica.ledger.state.epoch
        self._prompt_s, self._beating_since_s, self._num_late = -math.inf, math.inf, 0
        self._listening_since_s = math.inf
        self._num_timeouts = 0
        self._clock_is_wrong = self._calls_roll = False
        self._namesake_heard_s = -math.inf
        self._fed_s: dict[SeatName, float] = {}
        """When each part's last record from this node came back."""
        self._wanted = asyncio.Event()
        replica.observers.append(self._observe)

    def now_s(self) -> float:
        """Return the time on the service's clock."""
        return self.peers.clock_s(time.monotonic())

    @property
    def current(self) -> bool:
        """Whether this node is caught up, in touch with a majority, and knows the time."""
        prompt = time.monotonic() - self._confirmed_s < ALIVE_S + PATIENT_ROUND_TRIPS * self.round_trip_s
        return prompt and self._replica.log.connected and self.peers.clock_in_use

    @property
    def has_namesake(self) -> bool:
        """Whether another machine is running under this node's name."""
        return time.monotonic() - self._namesake_heard_s < ALIVE_S

    @property
    def keeps_timing_out(self) -> bool:
        """Whether the log has become too slow for beats. A pause of this node costs only one."""
        return self._num_timeouts > 1 and self.peers.clock_in_use

    def lacks_most_nodes(self) -> bool:
        """Return whether at least half of the site's nodes are down."""
        return 0 < 2 * len(self.peers.beats(time.monotonic())) <= len(self.nodes)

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
        self._sent_s = -math.inf
        self._wanted.set()

    async def find_unheard(self, names: set[str], since_s: float) -> set[str]:
        """Wake the site, and return those of these nodes that have not beaten soon after a time.

        The log reaches even a node that has moved, and whose address this one's settings lack.
        """
        until_s = since_s + _ROLL_CALL_S + PATIENT_ROUND_TRIPS * self.round_trip_s
        if names and self._replica.rest.is_resting:
            self._calls_roll = True
            self.hurry()
        while True:
            nodes = self.peers.health(now_s := time.monotonic(), self.nodes)
            names = {node.name for node in nodes if node.name in names and node.silent_s > now_s - since_s}
            if not names or now_s > until_s or not self.current:
                return names
            await asyncio.sleep(_ROLL_CALL_LOOK_S)

    async def run(self) -> NoReturn:
        """Beat until cancelled."""
        while True:
            beat = self._next_beat()
            sent_s = self._sent_s = self._beating_since_s = time.monotonic()
            self._confirmed, self._wall_offset_s = None, beat.wall_s - sent_s
            self._confirmed_s = min(self._confirmed_s, sent_s)
            self.peers.waiting_since_s = sent_s
            self.lag.note_beat_sent(sent_s)
            with contextlib.suppress(Unavailable):
                await self._replica.commit(beat)
                self._note_round_trip(took_s := time.monotonic() - sent_s)
                self._beating_since_s, self._num_late = math.inf, self._num_late + 1
                if took_s < _PROMPT_S:
                    self._prompt_s, self._num_late = time.monotonic(), 0
                if not self._fresh(time.monotonic()):
                    self._listening_since_s = time.monotonic()
                self._confirmed, self._confirmed_s = beat, sent_s + beat.rest_s
                if self.peers.clock_in_use or await self._can_set_clock():
                    self._steer_clock()
            self.peers.waiting_since_s = math.inf
            has_timed_out = self._confirmed is None and time.monotonic() - sent_s > ALIVE_S
            self._num_timeouts = (self._num_timeouts + 1) * has_timed_out
            await self._until_due(beat.rest_s)

    def _note_round_trip(self, took_s: float) -> None:
        self.lag.note_round_trip(took_s)
        self.round_trip_s = self._replica.round_trip_s = self.lag.round_trip_s
        self.peers.note_round_trip(max(self.round_trip_s, took_s), now_s := time.monotonic())
        self._compare(now_s)

    def _compare(self, now_s: float) -> None:
        self.lag.archive_s = self._replica.archiver.write_s
        self.lag.compare(self.name, self.peers.other_beats(now_s), self.ready, now_s)

    def _next_beat(self) -> Beat:
        """Return the beat to send now. The node rests from the moment that a beat says so."""
        beat, rest = self._beat(), self._replica.rest
        beat.wakes, beat.usage, self._calls_roll = self._is_news(beat), self.usage(), False
        if beat.wakes or self._num_late or not self.ready:
            rest.wake()
        elif time.monotonic() - rest.woken_s > _REST_AFTER_S:
            rest.is_resting, beat.rest_s = True, _REST_S
        return beat

    def _is_news(self, beat: Beat) -> bool:
        """Return whether this node has changed since its last beat, or has been out of touch."""
        now_s, last = time.monotonic(), self._confirmed
        return (
            last is None
            or self._calls_roll
            or not self._fresh(now_s)
            or abs(beat.wall_s - now_s - self._wall_offset_s) > _CLOCK_STEP_S
            or _standing(beat) != _standing(last)
        )

    async def _until_due(self, rest_s: float) -> None:
        rest = self._replica.rest
        while not rest_s:
            self._wanted.clear()
            await rest.wait(self._wanted, max((due_s := self._due_s()) - time.monotonic(), 0.0))
            if self._due_s() <= due_s:
                break
        # A look lasts up to one and a half times the usual, and the beat must leave before the rest is over.
        while rest.is_resting and time.monotonic() < self._sent_s + rest_s - 1.5 * LOOK_S:
            if self._is_news(self._beat()):
                return
            self._wanted.clear()
            await rest.wait(self._wanted, 0.0)

    def _due_s(self) -> float:
        sent_s, parts = self._sent_s, [seat for seat in self.holds if seat_kind(seat) == LEADER]
        if self._alone and self.peers.clock_in_use:
            return sent_s + _SLOW_BEAT_S
        if len(self.nodes) < _MANY_NODES:
            return sent_s + (_LEADER_BEAT_S if parts else _BEAT_S)
        # A part's own records are signs of life too, so only a part that has none needs the quick beats.
        renewals_s = (max(self._fed_s.get(seat, sent_s), sent_s) + _LEADER_BEAT_S for seat in parts)
        return min([sent_s + _SLOW_BEAT_S, *renewals_s])

    def _beat(self) -> Beat:
        able, holds, ready = self.standing()
        clock_s = self.now_s() if self.ready else None
        wall_s, base = self._wall_clock(), self._cursor_base
        return Beat(
            self.name,
            wall_s,
            clock_s,
            able,
            holds,
            base,
            faults=self.faults(),
            core_lag=self.core_lag(),
            core_lag_s=self.core_lag_s(),
            position=self._replica.ledger.state.position,
            ready=ready,
            applied=self.agreement.applied(),
            round_trip_s=self.round_trip_s,
            reports_hz=self.reports_hz(),
            lags=self.lag.lags,
            pause_s=self.lag.pause_s,
            archive_s=self.lag.archive_s,
            sheds_gateways=self.lag.sheds_gateways,
            backlog_hz=self.backlog_hz(),
        )

    def _observe(self, record: Record, outcome: Outcome) -> None:
        state, rest = self._replica.ledger.state, self._replica.rest
        if state.position == self.waking_position:  # An earlier record of its entry has woken the node.
            self._feed_end = state.cursor, state.epoch
        elif (state.cursor, state.epoch) != self._feed_end or _wakes(record, outcome):
            self._feed_end, self.waking_position = (state.cursor, state.epoch), state.position
            rest.wake()
        elif rest.is_resting and isinstance(record, Beat) and time.monotonic() - self._sent_s > _REST_S / 2:
            self.hurry()  # All answer the first beat of a round together, and so share an entry.
        if isinstance(record, Beat):
            self.agreement.hear(record)
            if self.agreement.fault:
                rest.wake()
        if isinstance(record, Feed) and record.origin == self._replica.origin and outcome.taken:
            self._fed_s[record.seat] = time.monotonic()
        elif isinstance(record, Beat) and self._fresh(now_s := time.monotonic()):
            self.peers.hear(record, now_s)
            if record.node == self.name and record.origin != self._replica.origin:
                self._namesake_heard_s = now_s
        if isinstance(record, Beat) and record.node != self.name and record.clock_s is not None:
            is_overdue = self.lag.hear(record.node, self.now_s() - record.clock_s, time.monotonic())
            if is_overdue:
                self._compare(time.monotonic())

    def _fresh(self, now_s: float) -> bool:
        return now_s - self._confirmed_s < _FRESH_S + PATIENT_ROUND_TRIPS * self.round_trip_s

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


def _standing(beat: Beat) -> object:
    return (
        beat.able,
        beat.holds,
        beat.ready,
        beat.faults,
        beat.clock_s is None,
        beat.lags,
        beat.sheds_gateways,
    )


def _wakes(record: Record, outcome: Outcome) -> bool:
    """Return whether a record may give the holder of a seat something to do."""
    match record:
        case Beat():
            return record.wakes
        case Put():
            return not record.key.startswith(VALUE_PREFIX)
        case Feed():
            return False
        case Claim() | Resign() | Fenced():
            return True
    if outcome.reports is None or not len(kinds := outcome.reports["kind"]):
        return False
    # On a busy site the first report nearly always settles it.
    return bool(kinds.item(0) != HEARTBEAT_KIND or (kinds != HEARTBEAT_KIND).any())
