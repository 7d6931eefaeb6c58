"""One node's copy of the site: it follows the log into the ledger, and writes to the log.

A write is finished when this node has applied it, which is after it became durable on a majority.
"""

import asyncio
import contextlib
import itertools
import secrets
import time
from collections.abc import Callable, Sequence

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.serving.archiver import Archiver
from soundfix.cluster.serving.forwarder import Forwarder
from soundfix.cluster.serving.metrics import Metrics
from soundfix.cluster.serving.pacing import Pacing
from soundfix.cluster.serving.relay import Relay
from soundfix.store.ledger import Ledger, Outcome, is_input
from soundfix.store.log import Log
from soundfix.store.records import Beat, Record, decode_entry, encode_entry, encode_record

_TIMEOUT_S = 5.0
# While catching up, the event loop gets a turn this often.
_SLICE_S = 0.002


class Replica:
    """`observers` hear of each record as it is applied, before its writer does."""

    def __init__(
        self,
        log: Log,
        relay: Relay | None,
        ledger: Ledger,
        archiver: Archiver,
        metrics: Metrics,
    ) -> None:
        self.log = log
        self.ledger = ledger
        self.archiver = archiver
        self.origin = 1 + secrets.randbits(62)
        self.observers: list[Callable[[Record, Outcome], None]] = []
        self.after_entry: list[Callable[[], None]] = []
        self.forwarder = Forwarder(ledger.state, self.origin, relay, self._append_unheeded, metrics)
        self.pacing = Pacing(ledger.state.next_report_id, time.monotonic())
        self._metrics = metrics
        self._tickets = itertools.count()
        self._writers: dict[int, asyncio.Future[Outcome]] = {}
        self._advanced = asyncio.Event()
        self._appends: set[asyncio.Task[None]] = set()
        self.observers.append(self.forwarder.observe)

    async def run(self) -> None:
        """Apply the log until cancelled. Raises `Trimmed` if the archive is too far behind it."""
        async with contextlib.aclosing(self.log.follow(self.ledger.state.position)) as batches:
            async for batch in batches:
                rested_s = time.monotonic()
                for position, data in batch:
                    await self.archiver.until_room()
                    self._apply(position, data)
                    if time.monotonic() > rested_s + _SLICE_S:
                        await asyncio.sleep(0)
                        rested_s = time.monotonic()
                self._advanced.set()
                self._advanced.clear()

    def close(self) -> None:
        """Give up the writes that are still on their way."""
        self.forwarder.close()
        for append in self._appends:
            append.cancel()

    async def commit(self, record: Record, inputs: Sequence[bytes] = ()) -> Outcome:
        """Return what the record's first copy did. After `Unavailable` it may yet land.

        An input goes through the leader's writer, which alone passes encoded `inputs` for its entry.
        """
        record.origin, record.ticket = self.origin, next(self._tickets)
        applied = self._writers[record.ticket] = asyncio.Future[Outcome]()
        data = encode_record(record)
        try:
            async with asyncio.timeout(_TIMEOUT_S):
                if is_input(record):
                    with self.forwarder.forwarding(data):
                        return await applied
                if isinstance(record, Beat) and self.pacing.gap_s and self.forwarder.pass_on(data):
                    # It shares the writer's next entry, or else has one of its own after all.
                    await asyncio.wait([applied], timeout=self.forwarder.patience_s)
                if not applied.done():
                    self._start_append([*inputs, data], applied)
                return await applied
        except TimeoutError:
            raise Unavailable(f"a write did not come back from the log in {_TIMEOUT_S:.0f} s") from None
        finally:
            del self._writers[record.ticket]

    def _append_unheeded(self, record: Record) -> None:
        self._start_append([encode_record(record)], None)

    def _start_append(self, records: list[bytes], applied: asyncio.Future[Outcome] | None) -> None:
        append = asyncio.create_task(self._append(encode_entry(records), applied))
        self._appends.add(append)
        append.add_done_callback(self._appends.discard)

    async def _append(self, entry: bytes, applied: asyncio.Future[Outcome] | None) -> None:
        """Whether an entry landed is learnt from following the log, and not from here."""
        try:
            await self.log.append(entry)
        except Unavailable as error:
            if applied is not None and not applied.done():
                applied.set_exception(error)

    async def barrier(self) -> None:
        """Return once this node has applied everything that any node had when the call began."""
        try:
            async with asyncio.timeout(_TIMEOUT_S):
                head = await self.log.head()
                while self.ledger.state.position < head or not self.ledger.state.cursor_base:
                    await self._advanced.wait()
        except TimeoutError:
            raise Unavailable("this node is still catching up") from None

    def _apply(self, position: int, data: bytes) -> None:
        records = decode_entry(data)
        if not all(isinstance(record, Beat) for record in records):
            self.archiver.note(position, len(data))
        for record, outcome in self.ledger.apply_entry(position, records):
            self._metrics.records.labels(type(record).__name__, "taken" if outcome.taken else "void").inc()
            for observe in self.observers:
                observe(record, outcome)
            writer = self._writers.get(record.ticket) if record.origin == self.origin else None
            if writer is not None and not writer.done():
                writer.set_result(outcome)
        self.pacing.note(self.ledger.state.next_report_id, time.monotonic())
        for tell in self.after_entry:
            tell()
