"""Taking a seat when its holder falls silent, and working in it until it is lost.

Timing here affects only how soon a takeover happens. Safety is the ledger's: a claim is void if the
holder has shown any sign of life since the claimant looked, and a former holder's records are void.

A holder's silence does not count during a rest that its beat has announced. It counts again from the first
entry that wakes the site, so a sound that finds the holder gone waits no longer than it would under load.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import NoReturn

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.serving.metrics import Metrics
from soundfix.cluster.serving.presence import Presence
from soundfix.cluster.serving.replica import Replica
from soundfix.store.ledger import Outcome
from soundfix.store.records import (
    CALIBRATOR,
    LEADER,
    Beat,
    CalibrationPart,
    Claim,
    Feed,
    Record,
    Resign,
    SeatName,
)
from soundfix.store.state import NOBODY, Seat

_LOOK_EVERY_S = 0.025
# On a slow disk or link the holder's beats come less often, so patience grows with a write's time.
_PATIENT_ROUND_TRIPS = 3
# An election in etcd silences a healthy holder too. Once the log works, its beats get this long to land.
_LAST_WORD_S = 0.075
_RESIGN_TIMEOUT_S = 0.25


@dataclass(frozen=True, slots=True)
class _Manners:
    patience_s: float
    """The silence after which a holder is given its last word."""
    other_seat: SeatName
    deference_s: float
    """The head start that a node in the other seat gives the rest, so that the two jobs run apart."""
    yielding_s: float
    """For this long it also gives the seat up to a node that comes late. After that it has work to lose."""


_MANNERS = {LEADER: _Manners(0.2, CALIBRATOR, 0.1, 0.0), CALIBRATOR: _Manners(3.0, LEADER, 3.0, 20.0)}
_logger = logging.getLogger(__name__)


class SeatLost(Exception):
    """The term's work cannot go on. The message says why."""


class Tenure:
    """One term in a seat."""

    def __init__(self, replica: Replica, term: int) -> None:
        self.term = term
        self.sequence = 0
        """What the next record must carry."""
        self._replica = replica
        self._newest = asyncio.Event()
        """Set once the newest record has been taken."""
        self._newest.set()
        self._tangled = False

    async def until_in_order(self) -> None:
        """Return once another record can follow those on their way, with no need to send it twice."""
        while self._tangled and not self._newest.is_set():
            await self._newest.wait()
        self._tangled = False

    async def commit(self, record: Feed | CalibrationPart) -> None:
        """Commit the term's next record. If that is not certain to have happened, the term is over.

        Calls may overlap. A record that overtakes an earlier one is void, and is sent again after it.
        """
        self.sequence += 1
        earlier, own = self._newest, asyncio.Event()
        self._newest, overlaps = own, not earlier.is_set()
        taken = (await self._replica.commit(record)).taken
        if overlaps and not taken:
            self._tangled = True
            await earlier.wait()
            # A stray first copy may land just before the second.
            taken = (await self._replica.commit(record)).taken or self._has_passed(record)
        if not taken:
            raise SeatLost("the ledger refused a record")
        own.set()

    def _has_passed(self, record: Feed | CalibrationPart) -> bool:
        seat = self._replica.ledger.state.seats[LEADER if isinstance(record, Feed) else CALIBRATOR]
        return (seat.origin, seat.term) == (record.origin, record.term) and seat.sequence > record.sequence


class SeatKeeper:
    """Competes for one seat, and runs `work` during each term that this node wins."""

    def __init__(
        self,
        name: SeatName,
        replica: Replica,
        presence: Presence,
        metrics: Metrics,
        work: Callable[[Tenure], Awaitable[None]],
        unready_s: Callable[[], float] = float,
    ) -> None:
        """`unready_s` is the head start that other nodes get while this one would be slow to begin work."""
        self._unready_s = unready_s
        self._name: SeatName = name
        self._replica = replica
        self._presence = presence
        self._metrics = metrics
        self._work = work
        self._seen = (self._seat.term, self._seat.pulse)
        self._heard_s = time.monotonic()
        """From when the holder's silence counts. During its rest this is in the future."""
        self._look_again = asyncio.Event()
        replica.observers.append(self._observe)

    @property
    def _seat(self) -> Seat:
        return self._replica.ledger.state.seats[self._name]

    async def run(self) -> NoReturn:
        """Compete until cancelled."""
        while True:
            await self._until_due()
            claim = Claim(self._presence.name, self._name, self._seat.term, self._seat.pulse)
            try:
                won = await self._holder_stays_silent() and (await self._replica.commit(claim)).taken
            except Unavailable:
                continue
            if won:
                # A task group that is failing drops a cancellation, so only this task's count shows one.
                await asyncio.create_task(self._serve(claim.term + 1))
                if (keeper := asyncio.current_task()) and keeper.cancelling():
                    raise asyncio.CancelledError

    def _observe(self, record: Record, _: Outcome) -> None:
        seat, now_s, waking_position = self._seat, time.monotonic(), self._presence.waking_position
        if self._heard_s > now_s and waking_position == self._replica.ledger.state.position:
            self._heard_s = now_s
            self._look_again.set()
        if (seat.term, seat.pulse) != self._seen:
            self._seen, self._heard_s = (seat.term, seat.pulse), max(self._heard_s, now_s)
            if isinstance(record, Beat) and record.position >= waking_position:
                self._heard_s = max(self._heard_s, now_s + record.rest_s)
        if seat.origin == NOBODY:
            self._look_again.set()

    async def _until_due(self) -> None:
        presence, manners = self._presence, _MANNERS[self._name]
        due_since_s = time.monotonic()
        while True:
            await asyncio.sleep(_LOOK_EVERY_S)
            if not self._is_vacant() and self._patience_left_s() > 0:
                self._look_again.clear()
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(self._patience_left_s()):
                        await self._look_again.wait()
                due_since_s = time.monotonic()
            now_s, vacant = time.monotonic(), self._is_vacant() or self._patience_left_s() <= 0
            if not (vacant and presence.current and presence.able[self._name]()):
                due_since_s = now_s
                continue
            deference_s = manners.deference_s if self._is_better_elsewhere() else 0.0
            if now_s - due_since_s >= max(deference_s, self._unready_s()):
                return

    def _patience_left_s(self) -> float:
        patience_s = _MANNERS[self._name].patience_s + _PATIENT_ROUND_TRIPS * self._presence.round_trip_s
        return self._heard_s + patience_s - time.monotonic()

    async def _holder_stays_silent(self) -> bool:
        if self._is_vacant():
            return True
        seen = self._seen
        await self._replica.barrier()
        await asyncio.sleep(_LAST_WORD_S)
        return self._seen == seen

    def _is_vacant(self) -> bool:
        is_own = self._seat.node == self._presence.name and not self._presence.has_namesake
        return self._seat.origin == NOBODY or is_own

    def _is_better_elsewhere(self) -> bool:
        busy = _MANNERS[self._name].other_seat in self._presence.holds
        return busy and self._presence.peers.other_is_able(self._name, time.monotonic())

    async def _serve(self, term: int) -> None:
        _logger.info("%s is the %s in term %d", self._presence.name, self._name, term)
        self._metrics.terms.labels(self._name).inc()
        self._presence.holds[self._name] = term
        self._presence.hurry()
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._watch(term))
                await self._work(Tenure(self._replica, term))
        except* (SeatLost, Unavailable) as ended:
            _logger.warning(
                "%s is no longer the %s: %s", self._presence.name, self._name, ended.exceptions[0]
            )
        finally:
            del self._presence.holds[self._name]
            await self._resign(term)

    async def _watch(self, term: int) -> NoReturn:
        won_s = time.monotonic()
        while (self._seat.term, self._seat.origin) == (term, self._replica.origin):
            if not self._replica.log.connected:
                raise SeatLost("it is cut off")
            if failure := self._replica.archiver.failure:
                raise SeatLost(failure)
            if time.monotonic() - won_s < _MANNERS[self._name].yielding_s and self._is_better_elsewhere():
                raise SeatLost("another node has less to do")
            await self._replica.rest.sleep(_LOOK_EVERY_S)
        raise SeatLost(f"term {term} is over")

    async def _resign(self, term: int) -> None:
        if self._seat.term == term:
            with contextlib.suppress(Unavailable, TimeoutError):
                async with asyncio.timeout(_RESIGN_TIMEOUT_S):
                    await self._replica.commit(Resign(self._name, term))
