"""One node's copy of the site: it follows the log into the ledger, and writes to the log.

A write is finished when this node has applied it, which is after it became durable on a majority.
"""

import asyncio
import contextlib
import functools
import itertools
import math
import secrets
import time
from collections.abc import Callable, Collection
from typing import TypeVar

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.serving.archiver import Archiver
from soundfix.cluster.serving.bundler import Bundler
from soundfix.cluster.serving.cadence import Cadence
from soundfix.cluster.serving.metrics import Metrics
from soundfix.cluster.serving.relay import Relay
from soundfix.store.ledger.inapplicable import WHOLE_ENTRY, Inapplicable, RecordId, is_defect
from soundfix.store.ledger.machine import Ledger, Outcome
from soundfix.store.log.interface import Log
from soundfix.store.schema.records import (
    CALIBRATOR,
    Beat,
    DistrictPart,
    Feed,
    PackedReports,
    Record,
    encode_record,
)
from soundfix.store.schema.state import fingerprint

# A write is given up after this long and some round trips, but never after more than the longest time.
_TIMEOUT_S = 5.0
_LONGEST_TIMEOUT_S = 10.0
_RETRY_S = 0.5  # This is for a write that is not given up.
# While catching up, the event loop gets a turn this often. If its last turn was long, as when many clients
# connect, applying goes on for so many times as long, up to a limit. All else waits for the log anyway.
_SLICE_S, _SLICE_TURNS, _LONGEST_SLICE_S = 0.002, 3.0, 0.06
# The kinds that are frequent enough to be worth sharing an entry. A change of seats relies on no other node.
_RELAYED = (PackedReports, Feed, Beat, DistrictPart)
# A relayed record that is not back by then is appended directly, and so are those of the next while.
_RELAY_PATIENCE_S = 0.1
_DISTRUST_S = 2.0
# That while ends if both copies land as close together as this. The delay was then the log's or this node's.
_SAME_STALL_S = 0.1
# At rest, a record that follows the last entry by this long would have no other to share the next with.
_LONE_S = 0.05
# Patience grows by this many round trips: a slow log must not be given every node's entries.
_PATIENT_ROUND_TRIPS = 2

_Result = TypeVar("_Result")


class Replica:
    """`observers` hear of each record as it is applied, before its writer does."""

    def __init__(
        self,
        name: str,
        log: Log,
        bundler: Bundler,
        relay: Relay | None,
        ledger: Ledger,
        archiver: Archiver,
        metrics: Metrics,
    ) -> None:
        self.log = log
        self.ledger = ledger
        self.archiver = archiver
        self.rest = archiver.rest
        self.origin = 1 + secrets.randbits(62)
        self.observers: list[Callable[[Record, Outcome], None]] = []
        self.after_entry: list[Callable[[], None]] = []
        self.cadence = Cadence()
        self.passed_over: Collection[RecordId] = ()
        self.round_trip_s = 0.0
        """How long a write has lately taken, as the node's beats find."""
        self._name = name
        self._bundler, bundler.on_append = bundler, metrics.append.observe
        self._relay = relay
        self._distrust_s = self._applied_s = -math.inf
        self._first_copies_s: dict[int, float] = {}
        """By ticket: when a record that was sent both ways came back."""
        self._doubt: asyncio.TimerHandle | None = None
        """Replaces the link, unless that proves sound first."""
        self._metrics = metrics
        self._tickets = itertools.count()
        self._writers: dict[int, asyncio.Future[Outcome]] = {}
        self._advanced = asyncio.Event()
        if relay is not None:
            relay.deliver = bundler.put

    async def run(self) -> None:
        """Apply the log until cancelled. Raises `Trimmed` if the archive is too far behind it."""
        async with contextlib.aclosing(self.log.follow(self.ledger.state.position)) as batches:
            async for batch in batches:
                self._applied_s = time.monotonic()
                until_s = self._applied_s + _SLICE_S
                for position, data in batch:
                    await self.archiver.until_room()
                    try:
                        self._apply(position, data)
                    except Exception as error:
                        self.ledger.failure = error
                        raise
                    if (paused_s := time.monotonic()) > until_s:
                        await asyncio.sleep(0)
                        turn_s = (now_s := time.monotonic()) - paused_s
                        until_s = now_s + min(max(_SLICE_TURNS * turn_s, _SLICE_S), _LONGEST_SLICE_S)
                self._advanced.set()
                self._advanced.clear()

    def close(self) -> None:
        """Give up the writes that are still on their way."""
        self._bundler.close()
        if self._relay is not None:
            self._relay.deliver = None
            self._end_doubt(drops_link=True)

    async def commit(self, record: Record, *, persists: bool = False) -> Outcome:
        """Return what the record's first copy did. After `Unavailable` it may yet land.

        A write that `persists` never raises that, and is sent until it lands.
        """
        if isinstance(record, DistrictPart) and record.seat != CALIBRATOR:
            await self._bundler.until_turn(len(record.data))
        record.origin, record.ticket = self.origin, next(self._tickets)
        applied = self._writers[record.ticket] = asyncio.Future[Outcome]()
        data = encode_record(record)
        is_detour = self._relay is not None and self._relay.gatherer() != self._name
        append = functools.partial(self._append, data, applied, is_detour, persists)
        timeout_s = self._timeout_s()
        try:
            async with asyncio.timeout(None if persists else timeout_s):
                if self._may_share(record) and self._relay and self._pass_on(self._relay, data):
                    return await self._until_relayed(record.ticket, applied, append)
                append()
                return await applied
        except TimeoutError:
            raise Unavailable(f"a write did not come back from the log in {timeout_s:.0f} s") from None
        finally:
            del self._writers[record.ticket]

    def _timeout_s(self) -> float:
        return min(_TIMEOUT_S + _PATIENT_ROUND_TRIPS * self.round_trip_s, _LONGEST_TIMEOUT_S)

    def _append(self, data: bytes, applied: asyncio.Future[Outcome], is_detour: bool, persists: bool) -> None:
        def try_again(_: Unavailable) -> None:
            asyncio.get_running_loop().call_later(_RETRY_S, self._append, data, applied, is_detour, persists)

        if not applied.done():
            self._bundler.put(data, try_again if persists else functools.partial(_fail, applied), is_detour)

    def _may_share(self, record: Record) -> bool:
        """Return whether other nodes are likely to have records for the same entry. Beats come in rounds."""
        is_lone = self.rest.is_resting and time.monotonic() - self._applied_s > _LONE_S
        return isinstance(record, Beat if is_lone else _RELAYED)

    def _pass_on(self, relay: Relay, data: bytes) -> bool:
        """Return whether another node will append the record with its own."""
        gatherer = relay.gatherer() or self._name
        is_passed = (
            gatherer != self._name and time.monotonic() > self._distrust_s and relay.send(gatherer, data)
        )
        if gatherer != self._name and not is_passed:
            self._metrics.relayed["bypassed"] += 1
        return is_passed

    async def _until_relayed(
        self, ticket: int, applied: asyncio.Future[Outcome], append: Callable[[], None]
    ) -> Outcome:
        fate, loop = "landed", asyncio.get_running_loop()

        def append_after_all() -> None:
            nonlocal fate
            fate, self._distrust_s = "sent_again", time.monotonic() + _DISTRUST_S
            self._doubt = self._doubt or loop.call_later(_DISTRUST_S / 2, self._end_doubt, True)
            self._first_copies_s[ticket] = math.inf
            append()

        patience_s = _RELAY_PATIENCE_S + _PATIENT_ROUND_TRIPS * self.round_trip_s
        overdue = loop.call_later(patience_s, append_after_all)
        try:
            return await applied
        finally:
            overdue.cancel()
            self._metrics.relayed[fate] += 1

    def _note_copy(self, ticket: int) -> None:
        if self._first_copies_s[ticket] == math.inf:
            self._first_copies_s[ticket] = time.monotonic()
        elif time.monotonic() < self._first_copies_s[ticket] + _SAME_STALL_S:
            self._distrust_s = -math.inf
            self._end_doubt(drops_link=False)

    def _end_doubt(self, drops_link: bool) -> None:
        if self._doubt is not None:
            self._doubt.cancel()
        self._doubt, self._first_copies_s = None, {}
        if drops_link and self._relay is not None:
            self._relay.drop_link()

    async def barrier(self) -> None:
        """Return once this node has applied everything that any node had when the call began."""
        try:
            async with asyncio.timeout(self._timeout_s()):
                head = await self.log.head()
                while self.ledger.state.position < head or not self.ledger.state.cursor_base:
                    await self._advanced.wait()
        except TimeoutError:
            raise Unavailable("this node is still catching up") from None

    def _apply(self, position: int, data: bytes) -> None:
        records = self._step(self.ledger.begin_entry, position, data, data, WHOLE_ENTRY)
        if not all(isinstance(record, Beat) for record in records):
            self.archiver.note(position, len(data))
        for place, record in enumerate(records):
            outcome = self._step(self.ledger.apply, position, record, data, place)
            self._metrics.count_record(record, outcome.taken)
            for observe in self.observers:
                observe(record, outcome)
            if record.origin == self.origin:
                if record.ticket in self._first_copies_s:
                    self._note_copy(record.ticket)
                if (writer := self._writers.get(record.ticket)) is not None and not writer.done():
                    writer.set_result(outcome)
        for tell in self.after_entry:
            tell()
        self.cadence.note_entry(len(data), self.round_trip_s)

    def _step(
        self, step: Callable[..., _Result], position: int, given: object, entry: bytes, place: int
    ) -> _Result:
        """Have the ledger take an entry, or one of its records. Raises `Inapplicable`."""
        try:
            if self.passed_over and RecordId(*fingerprint(position, entry), place) in self.passed_over:
                return step(position, given, is_void=True)
            return step(position, given)
        except Exception as error:
            if is_defect(error, entry):
                raise Inapplicable(RecordId(*fingerprint(position, entry), place), entry) from error
            raise


def _fail(applied: asyncio.Future[Outcome], error: Unavailable) -> None:
    if not applied.done():
        applied.set_exception(error)
