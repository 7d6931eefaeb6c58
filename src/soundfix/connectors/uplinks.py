"""Uplinks from LoRaWAN servers: reading their envelopes, and holding the reports until the log has them.

Those servers never resend, so the resending is done here. What is held is only in this node's memory:
a report is durable from the moment that `Uplinks.take`'s future is done, and not before.
"""

import asyncio
import logging
from collections import defaultdict, deque
from collections.abc import Callable
from typing import Annotated, Any, NamedTuple, NoReturn

import msgspec
from msgspec import Meta
from prometheus_client import Counter, Gauge

from soundfix.cluster.errors import Overloaded, Unavailable
from soundfix.cluster.files.settings import RadioServer
from soundfix.cluster.service import Service
from soundfix.formats.frames import PORT, decode_frame
from soundfix.model.errors import InputError
from soundfix.model.report import Report
from soundfix.store.senders import Sender

MAX_UPLINK_BYTES = 256 << 10
# About 100 MB, and many hours of what LoRaWAN can carry.
MAX_HELD_REPORTS = 200_000
_BATCH_UPLINKS = 250  # of at most 36 reports each, so within one request's limit
_RETRY_S = 0.2

_logger = logging.getLogger(__name__)

_Name = Annotated[str, Meta(min_length=1, max_length=64)]
_Frame = Annotated[bytes, Meta(max_length=256)]


class _Uplink(NamedTuple):
    device: str
    port: int
    frame: bytes
    encrypted: bool
    """A server that does not decrypt a payload names its key instead. Its bytes would pass for a frame."""


class _Held(NamedTuple):
    sender: Sender
    reports: list[Report]
    stored: asyncio.Future[int]


class _ChirpStackDevice(msgspec.Struct, rename="camel"):
    dev_eui: _Name


class _ChirpStackEvent(msgspec.Struct, rename="camel"):
    device_info: _ChirpStackDevice
    f_port: int = 0
    data: _Frame = b""
    join_server_context: dict[str, Any] | None = None


class _ThingsDevice(msgspec.Struct):
    device_id: _Name | None = None
    dev_eui: _Name | None = None


class _ThingsUplink(msgspec.Struct):
    f_port: int = 0
    frm_payload: _Frame = b""
    app_s_key: dict[str, Any] | None = None


class _ThingsMessage(msgspec.Struct):
    end_device_ids: _ThingsDevice
    uplink_message: _ThingsUplink = msgspec.field(default_factory=_ThingsUplink)


def _open_chirpstack(body: bytes) -> _Uplink:
    event = msgspec.json.decode(body, type=_ChirpStackEvent)
    return _Uplink(event.device_info.dev_eui, event.f_port, event.data, bool(event.join_server_context))


def _open_things_stack(body: bytes) -> _Uplink:
    message = msgspec.json.decode(body, type=_ThingsMessage)
    device, uplink = message.end_device_ids, message.uplink_message
    if not (name := device.dev_eui or device.device_id):
        raise msgspec.ValidationError("`end_device_ids` has neither `dev_eui` nor `device_id`")
    return _Uplink(name, uplink.f_port, uplink.frm_payload, bool(uplink.app_s_key))


_OPENERS: dict[RadioServer, Callable[[bytes], _Uplink]] = {
    "chirpstack": _open_chirpstack,
    "things-stack": _open_things_stack,
}


def read_uplink(server: RadioServer, body: bytes) -> list[Report]:
    """Return a message's reports: none if it is not an uplink on our port. Radio metadata is never read."""
    if len(body) > MAX_UPLINK_BYTES:
        raise InputError(f"the message is larger than {MAX_UPLINK_BYTES} bytes")
    try:
        uplink = _OPENERS[server](body)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InputError(f"this is not the JSON that {server} sends: {error}") from None
    if uplink.port != PORT:
        return []
    if uplink.encrypted:
        raise InputError(f"the payload is still encrypted: {server} must have the AppSKey, and use it")
    # One server writes an EUI in capitals and the other does not.
    return decode_frame(uplink.device.lower()[:64], uplink.frame)


class Uplinks:
    """One node's way from uplinks to the log, whether they came by webhook or by MQTT."""

    def __init__(self, service: Service) -> None:
        self._service = service
        self._held: deque[_Held] = deque()
        self._num_held = 0
        self._causes_told: set[str] = set()
        self._filled = asyncio.Event()
        registry = service.registry
        self._outcomes = Counter(
            "soundfix_uplinks", "Radio servers' messages", ["outcome"], registry=registry
        )
        held = Gauge("soundfix_held_reports", "Uplinks' reports that are not durable yet", registry=registry)
        held.set_function(lambda: self._num_held)

    @property
    def full(self) -> bool:
        """Whether `take` would refuse any more reports."""
        return self._num_held >= MAX_HELD_REPORTS

    def take(self, server: RadioServer, body: bytes, sender: Sender) -> asyncio.Future[int]:
        """Hold a message. The future, which must not be cancelled, gives how many reports became durable.

        Raises `InputError`, and `Overloaded` when no more can be held.
        """
        try:
            reports = read_uplink(server, body)
            if reports and sender.arrays is not None and reports[0].array not in sender.arrays:
                raise InputError(
                    f"{reports[0].array!r} is not among the `arrays` that this sender may report for"
                )
        except InputError:
            self._outcomes.labels("bad").inc()
            raise
        stored = asyncio.Future[int]()
        if not reports:
            self._outcomes.labels("ignored").inc()
            stored.set_result(0)
        elif self.full:
            self._outcomes.labels("dropped").inc()
            raise Overloaded("this node can hold no more uplinks until the log takes some")
        else:
            self._held.append(_Held(sender, reports, stored))
            self._num_held += len(reports)
            self._filled.set()
        return stored

    async def run(self) -> NoReturn:
        """Store what is held, until cancelled."""
        try:
            while True:
                while self._held:
                    await self._store_some()
                self._filled.clear()
                await self._filled.wait()
        finally:
            if self._num_held:
                _logger.warning("stopping with %d reports from radios that are not durable", self._num_held)

    async def _store_some(self) -> None:
        # Newest first: after an outage, what is happening now must not wait for the backlog.
        batch = [self._held.pop() for _ in range(min(len(self._held), _BATCH_UPLINKS))][::-1]
        by_sender = defaultdict(list)
        for held in batch:
            by_sender[held.sender].append(held)
        outcomes = await asyncio.gather(*map(self._store, by_sender.values()), return_exceptions=True)
        for outcome in filter(None, outcomes):
            raise outcome

    async def _store(self, batch: list[_Held]) -> None:
        """Store uplinks of one sender, or hold them again."""
        try:
            reports = [report for held in batch for report in held.reports]
            refused = await self._service.submit(reports, batch[0].sender)
        except Exception as error:
            self._held.extendleft(reversed(batch))
            if not isinstance(error, Unavailable | Overloaded):
                raise
            await asyncio.sleep(_RETRY_S)
            return
        first = 0
        for _, reports, stored in batch:
            # A frame is one array's, and an array is refused whole.
            self._outcomes.labels("dropped" if first in refused else "stored").inc()
            stored.set_result(0 if first in refused else len(reports))
            first += len(reports)
        self._num_held -= first
        for cause in set(refused.values()) - self._causes_told:
            # A radio server tells nobody of a refusal.
            self._causes_told.add(cause)
            _logger.warning("dropped uplinks from %s: %s", batch[0].sender.name, cause)
