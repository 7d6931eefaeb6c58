"""Uplinks from LoRaWAN servers, on their way into the log.

Those servers never resend, so the resending is done here. `Uplinks` lives as long as the node's process, and
stores through whichever service the node has. Each sender has queues of its own, so none waits for another.
"""

import asyncio
import contextlib
import functools
import itertools
import time
from collections import deque
from collections.abc import AsyncIterator, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple, NoReturn

from cachetools import LRUCache
from prometheus_client import CollectorRegistry, Counter, Gauge

from soundfix.cluster.errors import RETRY_AFTER_S, Overloaded, Unavailable
from soundfix.cluster.files.settings import RadioServer
from soundfix.cluster.giving_back import withdraw_from_now
from soundfix.cluster.service import Service
from soundfix.cluster.serving.flood_gate import LIVE_S, Flooding
from soundfix.cluster.serving.lanes import RECORD_REPORTS
from soundfix.cluster.tasks import keep_running, running
from soundfix.connectors.device_faults import DeviceFaults
from soundfix.connectors.envelopes import BatteryLevel, Opened, read_uplink
from soundfix.connectors.hold import AGREEING_S, Held, Hold, uptime_zero_s
from soundfix.connectors.server_clock import ServerClock
from soundfix.formats.frames import decode_frame, times_of
from soundfix.model.errors import DeviceError, InputError
from soundfix.model.report import MAX_ARRAYS, Report
from soundfix.store.ledger.senders import (
    BROKER_PREFIX,
    HELD_PREFIX,
    NOT_ITS_ARRAY,
    REVOKED,
    Sender,
    over_quota,
)
from soundfix.store.uplink_file import HOLD_FILE, Uplink

_RETRY_S = 0.2
_DEFERRED_S = 10.0
_LEAST_AGE_S = 0.05  # A shorter age is lost in the radio's own spread, and is not worth its room in the log.
_BARRED = (REVOKED, NOT_ITS_ARRAY)


class Arrival(NamedTuple):
    """An uplink that has been read, and the hints that its `Held` gets."""

    uplink: Uplink
    heard_s: float | None = None
    gateways: tuple[str, ...] = ()
    battery_percent: float | None = None
    zero_s: float | None = None


class _Queue(NamedTuple):
    """Names one of a sender's queues: that of its first tries, of its retries, or of one array's flood."""

    sender: str
    limits: Sender | None = None
    """For a first try. A retry looks the sender up again, since an admin may have changed it meanwhile."""
    flooding: str | None = None
    late: bool = False
    """Old reports may have to wait for other backlogs, and live ones must not wait with them."""


class Uplinks:
    """One node's way from uplinks to the log. `brokers` are the senders that are no tokens, by name."""

    def __init__(self, folder: Path, brokers: Mapping[str, Sender], registry: CollectorRegistry) -> None:
        self.faults = DeviceFaults()
        note_damage = functools.partial(self.faults.note, HOLD_FILE, None)
        self.hold = Hold(folder, lambda held: self._put(_Queue(held.uplink.sender), [held]), note_damage)
        self.outcomes = Counter("soundfix_uplinks", "Radio servers' messages", ["outcome"], registry=registry)
        for outcome in ("stored", "ignored", "bad", "dropped"):
            self.outcomes.labels(outcome)  # Prometheus sees no increase in a series that begins at 1.
        self._brokers = brokers
        self._clocks = dict[str, ServerClock]()
        self._batteries = LRUCache[tuple[str, str], float](MAX_ARRAYS)
        """By sender and array: a level that came by itself, and goes with the array's next uplinks."""
        self._service: Service | None = None
        self._queues: dict[_Queue, deque[Held]] = {}
        self._deferred: dict[Held, None] = {}
        """Other nodes' copies, and what was answered as taken but cannot be stored until an admin acts."""
        self._workers: dict[_Queue, asyncio.Task[None]] = {}
        held = Gauge(
            "soundfix_held_reports", "Uplinks' reports that the log does not have", registry=registry
        )
        held.set_function(lambda: self.hold.num_reports)

    def read(self, server: RadioServer, body: bytes, sender: Sender) -> Arrival | None:
        """Return a message's uplink, or None if it is to be ignored. Raises `InputError`."""
        try:
            found = read_uplink(server, body)
            # A token's limit may have changed unknown to this node, so it is judged on the way to the log.
            limit = sender.arrays if sender.name in self._brokers else None
            if isinstance(found, Opened) and limit is not None and found[0] not in limit:
                raise DeviceError(
                    found[0], f"{found[0]!r} is not among the `arrays` that this sender may report for"
                )
        except InputError:
            self.outcomes.labels("bad").inc()
            raise
        if isinstance(found, BatteryLevel):
            self._batteries[sender.name, found.array] = found.percent
        if not isinstance(found, Opened):
            self.outcomes.labels("ignored").inc()
            return None
        now_s, waited_s, zero_s = time.monotonic(), 0.0, None
        if found.stamped_s is not None:
            # Until the service's clock is known, a server that agrees with this machine's vouches for it.
            if self.hold.true_zero_s is None and abs(now_s + uptime_zero_s() - found.stamped_s) < AGREEING_S:
                self.hold.note_clock(uptime_zero_s())
            if (clock := self._clocks.get(sender.name)) is None:
                clock = self._clocks[sender.name] = ServerClock(
                    self.hold.leads_of(sender.name),
                    functools.partial(self.hold.note_lead, sender.name),
                    self._zero_s,
                    uptime_zero_s(),
                )
            if waited_s := clock.waited_s(found.stamped_s, now_s, found.array, found.frame):
                zero_s = clock.followed_zero_s
        # Any age says that the whole wait is known. With none, the sound's bounds allow for a wait.
        is_known = found.stamped_s is None or not self._clocks[sender.name].is_in_doubt
        heard_s = now_s - waited_s - found.airtime_s if is_known else None
        if (battery := found.battery_percent) is None and self._batteries:
            battery = self._batteries.get((sender.name, found.array))
        return Arrival(
            Uplink(sender.name, found.array, found.frame), heard_s, found.gateways, battery, zero_s
        )

    def _zero_s(self) -> float:
        """Return the service's time at an uptime of 0, or this machine's until that is known."""
        if (service := self._service) and service.ready:
            return service.now_s() - time.monotonic()
        return uptime_zero_s()

    def _note_clock(self) -> None:
        if self._service and self._service.ready:
            self.hold.note_clock(self._zero_s())

    def take(self, arrival: Arrival, sender: Sender) -> Held:
        """Hold an uplink until the log has it or refuses it. Raises `Overloaded` if there is no room."""
        is_allowed = sender.arrays is None or arrival.uplink.array in sender.arrays
        if not (is_allowed or (self._service and self._service.ready)):
            self.outcomes.labels("dropped").inc()
            raise Unavailable(
                "this node is not ready, and does not know that the token may report for that array"
            )
        is_new = (uplink := arrival.uplink) not in self.hold
        held = self.hold.take(uplink)
        if is_new or (held.copies == 1 and held in self._deferred):
            self._deferred.pop(held, None)
            _, held.heard_s, held.gateways, held.battery_percent, held.zero_s = arrival
            if (service := self._service) and service.ready:
                queue = _Queue(
                    sender.name, sender, None, min(times_of(uplink.frame)) < service.now_s() - LIVE_S
                )
            else:
                queue = _Queue(sender.name)
            self._put(queue, (held,))
        return held

    def take_copy(self, arrival: Arrival) -> Held:
        """Do the same for another node. That one is storing it, so this one is in no hurry."""
        is_new = arrival.uplink not in self.hold
        held = self.hold.take(arrival.uplink, is_copy=True)
        if is_new:
            _, held.heard_s, held.gateways, held.battery_percent, held.zero_s = arrival
            self._deferred[held] = None
        return held

    @contextlib.asynccontextmanager
    async def storing(self, service: Service) -> AsyncIterator[None]:
        """Store through this service until the block ends."""
        self._service = service
        for queue in self._queues:
            self._start(queue)
        try:
            async with running(self._keep_retrying()):
                yield
        finally:
            self._service = None
            for worker in self._workers.values():
                worker.cancel()
            await asyncio.gather(*self._workers.values(), return_exceptions=True)
            self._workers.clear()
            for queue in [queue for queue in self._queues if queue.limits]:
                self._put(_Queue(queue.sender), self._queues.pop(queue))

    async def _keep_retrying(self) -> NoReturn:
        while True:
            await asyncio.sleep(_DEFERRED_S)
            self._note_clock()
            deferred, self._deferred = self._deferred, {}
            for held in deferred:
                self._put(_Queue(held.uplink.sender, late=True), [held])

    def _put(self, queue: _Queue, uplinks: Sequence[Held]) -> None:
        if (waiting := self._queues.get(queue)) is None:
            waiting = self._queues[queue] = deque()
            self._start(queue)
        waiting += uplinks

    def _start(self, queue: _Queue) -> None:
        if self._service is not None and queue not in self._workers:
            work = functools.partial(self._drain, self._service, queue)
            self._workers[queue] = asyncio.create_task(keep_running(work))

    async def _drain(self, service: Service, queue: _Queue) -> None:
        waiting = self._queues[queue]
        while waiting:
            batch = _take_newest(waiting)
            flooding: frozenset[str] = frozenset()
            try:
                flooding = await self._store(service, queue, batch)
            except (Unavailable, Overloaded):
                if not queue.limits:
                    await asyncio.sleep(_RETRY_S)
            finally:
                for held in batch:
                    if not (held.settled or held in self._deferred):
                        array = held.uplink.array if held.uplink.array in flooding else queue.flooding
                        self._put(_Queue(queue.sender, flooding=array), [held])
            if flooding and queue.flooding:
                await asyncio.sleep(RETRY_AFTER_S)
        del self._queues[queue], self._workers[queue]

    async def _store(self, service: Service, queue: _Queue, batch: list[Held]) -> frozenset[str]:
        """Settle the uplinks, except the deferred, and those of the arrays that are returned as flooding."""
        if not service.ready:
            raise Unavailable
        self._note_clock()
        refused: Mapping[str, str] = {held.uplink.array: REVOKED for held in batch}
        flooding: frozenset[str] = frozenset()
        if sender := queue.limits or await self._look_up(service, queue.sender):
            refused, flooding = await self._submit(service, batch, sender)
        if doubted := [held for held in batch if held.safe and held.uplink.array in refused]:
            # Nobody tells a holder that another node has stored the same uplink.
            known = await _already_stored(service, doubted)
            self._settle(known, {})
            batch = [held for held in batch if not held.settled]
        # One that is safe may have been answered 202, and nobody will send it again.
        barred = [held for held in batch if held.safe and refused.get(held.uplink.array) in _BARRED]
        # Even a withdrawn report brings a retired array back, which a barred token must not do.
        retired = {held.uplink.array for held in barred if _is_retired(service, held.uplink.array)}
        barred, quota = (
            [held for held in barred if held.uplink.array not in retired],
            (sender or Sender()).max_unplaced,
        )
        if barred and not queue.sender.startswith(BROKER_PREFIX):
            keeper = Sender(HELD_PREFIX + queue.sender, max_unplaced=quota)
            await withdraw_from_now(service, keeper.name)
            for held in barred:
                held.gateways, held.battery_percent = (), None  # A withdrawal does not take hints back.
            lost, waiting = await self._submit(service, barred, keeper)
            note = f"; what a node had taken is stored as withdrawn, under the token {keeper.name}"
            kept = {held.uplink.array: refused[held.uplink.array] + note for held in barred}
            refused, flooding = {**refused, **kept, **lost}, flooding | waiting
        judged, full = [held for held in batch if held.uplink.array not in flooding], over_quota(quota)
        for held in judged if refused else ():
            if held.safe and ((array := held.uplink.array) in retired or refused.get(array) == full):
                self._deferred[held] = None
                if array not in retired:
                    self.faults.note(queue.sender, array, f"{full}; what a node had taken is still held")
        self._settle([held for held in judged if held not in self._deferred], refused)
        return flooding

    async def _look_up(self, service: Service, name: str) -> Sender | None:
        if name.startswith(BROKER_PREFIX):
            return self._brokers.get(name, Sender(name))
        return next((token.sender for token in await service.tokens() if token.id == name), None)

    def _settle(self, batch: list[Held], refused: Mapping[str, str]) -> None:
        num_stored = 0
        for held in batch:
            if refusal := refused.get(held.uplink.array):
                self.outcomes.labels("dropped").inc(held.copies)
                self.faults.note(held.uplink.sender, held.uplink.array, refusal)
            else:
                num_stored += held.copies
        if num_stored:
            self.outcomes.labels("stored").inc(num_stored)
        for held in batch:
            self.hold.settle(held, refused.get(held.uplink.array))

    @staticmethod
    async def _submit(
        service: Service, batch: list[Held], sender: Sender
    ) -> tuple[Mapping[str, str], frozenset[str]]:
        """Return the cause for each array that is refused, and the arrays that must wait."""
        reports = [each for held in batch for each in _reports_of(held, service)]
        try:
            causes = await service.submit(reports, sender)
        except Flooding as error:
            return error.refused, error.arrays
        return {reports[index].array: cause for index, cause in causes.items()}, frozenset()


async def _already_stored(service: Service, uplinks: list[Held]) -> list[Held]:
    reports = [each for held in uplinks for each in decode_frame(held.uplink.array, held.uplink.frame)]
    is_stored = iter(await service.has_reports(reports))
    return [held for held in uplinks if all(list(itertools.islice(is_stored, held.num_reports)))]


def _is_retired(service: Service, array: str) -> bool:
    number = service.roster.arrays.index.get(array)
    return number is not None and bool(service.heard["is_awaited"][number])


def _take_newest(waiting: deque[Held]) -> list[Held]:
    """Return uplinks for one record. After an outage, what has just happened must not wait for the rest."""
    batch, room = [], RECORD_REPORTS
    while waiting and (room := room - waiting[-1].num_reports) >= 0:
        batch.append(waiting.pop())
    return batch[::-1]


def _reports_of(held: Held, service: Service) -> list[Report]:
    """Return an uplink's reports with its hints, and how long it is since the array began to send them."""
    now_s = time.monotonic() if held.zero_s is None else service.now_s() - held.zero_s
    age_s = 0.0 if held.heard_s is None else round(now_s - held.heard_s, 3)
    if held.read_zero_s and abs(service.now_s() - time.monotonic() - held.read_zero_s) > AGREEING_S:
        age_s = 0.0
    (_, array, frame), gateways, roster = held.uplink, held.gateways, service.roster
    gateway = gateways[0] if gateways else None
    # The strongest gateway varies from one uplink to the next, so an array keeps one that still hears it.
    if len(gateways) > 1 and (known := roster.gateways.get(roster.arrays.index.get(array, -1))) in gateways:
        gateway = known
    return decode_frame(array, frame, age_s if age_s >= _LEAST_AGE_S else None, gateway, held.battery_percent)
