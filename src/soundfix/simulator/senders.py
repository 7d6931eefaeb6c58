"""The ways in which a player hands reports to the service. Each sends what it is given without delay.

| Way | Stands for | A request or message holds | After a failure |
|---|---|---|---|
| `batches` | A concentrator on a wired network | All that is due | It is sent again. |
| `gateways` | The site's gateways | What one gateway has heard since its last | It is sent again. |
| `forwarders` | Gateways that run a `Forwarder` | What that puts in it | It joins a backlog. |
| `webhook` | A radio server's HTTP integration | One uplink | It is lost. |
| `mqtt` | A radio server's MQTT integration | One uplink | The run ends. |
"""

import asyncio
import contextlib
import itertools
import logging
import ssl
import time
from array import array
from collections.abc import AsyncIterator, Sequence
from dataclasses import dataclass, field, replace
from typing import Any, Literal, NamedTuple
from urllib.parse import urlsplit

import aiohttp
import aiomqtt
import msgspec

from soundfix.client import Client, ClientOptions, Refused, Unreachable
from soundfix.cluster.tasks import Tasks, task_group
from soundfix.formats.frames import PORT, encode_frames
from soundfix.forwarder import Forwarder
from soundfix.model.errors import InputError
from soundfix.model.report import Report

Way = Literal["batches", "gateways", "forwarders", "webhook", "mqtt"]
GATEWAY_WAYS = ("gateways", "forwarders")
UPLINK_WAYS = ("webhook", "mqtt")
"""Those that carry radio frames, and so need a `framed` scenario."""
SEND_COLUMNS = ("due", "sent", "acknowledged", "reports", "rejected")

_LOG = logging.getLogger(__name__)
_PATIENT = ClientOptions(patience_s=0.1)  # several times a healthy acknowledgement
_WARNING_PERIOD_S = 10.0
_MAX_OPEN_BATCHES = 64  # beyond this, reports that are due wait and leave together
_MAX_OPEN_UPLINKS = 512  # each holds a connection, and the usual limit of open files is 1,024
_MOST_IN_A_REQUEST = 2000  # reports, as after an outage; the service takes 10,000
_WEBHOOK_TIMEOUT = aiohttp.ClientTimeout(total=5.0)  # ChirpStack's
_MQTT_PORTS = {"mqtt": 1883, "mqtts": 8883}


class Due(NamedTuple):
    """A report that is ready to be sent."""

    due_s: float
    gateway: int
    array: str
    body: bytes
    """Its JSON line, or a radio server's message."""


@dataclass(frozen=True, slots=True, kw_only=True)
class Destination:
    urls: tuple[str, ...]
    token: str = field(repr=False)
    tls: ssl.SSLContext | None = None


def as_uplink(report: Report) -> bytes:
    """Return the message in which ChirpStack would pass on this report."""
    (frame,) = encode_frames([report])
    heard_by = [{"gatewayId": report.gateway}] if report.gateway else []
    event = {"deviceInfo": {"devEui": report.array}, "fPort": PORT, "data": frame, "rxInfo": heard_by}
    return msgspec.json.encode(event)


class Sender:
    """Its requests are tasks of the group that it is given."""

    def __init__(self, destination: Destination, tasks: Tasks, stack: contextlib.AsyncExitStack) -> None:
        self.sends = array("d")
        """Rows of SEND_COLUMNS, end to end. One that was never acknowledged has NaN for that time."""
        self._destination, self._tasks, self._stack = destination, tasks, stack

    async def open(self) -> None:
        """Make what lasts for the whole run. The stack closes it."""

    async def until_room(self) -> None:
        """Return once more may be given. What falls due meanwhile is given together."""

    async def take(self, reports: Sequence[Due]) -> None:
        """Begin to send these, which are all due."""
        raise NotImplementedError


class _Posting(Sender):
    """Posts JSON lines, and sends each request again until some node acknowledges it."""

    _warned_s = 0.0

    async def _client(self, number: int) -> Client:
        """Return one that prefers a node of its own, and moves on from one that fails."""
        urls, first = self._destination.urls, number % len(self._destination.urls)
        options = replace(_PATIENT, tls=self._destination.tls)
        client = Client(urls[first:] + urls[:first], self._destination.token, options)
        return await self._stack.enter_async_context(client)

    async def _post(self, client: Client, reports: Sequence[Due]) -> None:
        body, sent_s, receipt = b"".join([each.body for each in reports]), time.time(), None
        while receipt is None:
            try:
                receipt = await client.call("POST", "/v1/reports", body=body)
            except Unreachable as error:
                self._warn(error)
        self._note(reports, sent_s, receipt)

    def _warn(self, error: Unreachable) -> None:
        if isinstance(error.__cause__, Refused):
            raise error.__cause__  # A simulation has nothing to lose by ending.
        if time.time() - self._warned_s > _WARNING_PERIOD_S:
            self._warned_s = time.time()
            _LOG.warning("No node is taking reports; still trying. %s", error)

    def _note(self, reports: Sequence[Due], sent_s: float, receipt: Any) -> None:
        self.sends.extend((reports[0].due_s, sent_s, time.time(), len(reports), len(receipt["rejected"])))


class _Batches(_Posting):
    async def open(self) -> None:
        self._clients = itertools.cycle(
            [await self._client(each) for each in range(len(self._destination.urls))]
        )
        self._room = asyncio.Semaphore(_MAX_OPEN_BATCHES)

    async def until_room(self) -> None:
        await self._room.acquire()

    async def take(self, reports: Sequence[Due]) -> None:
        posting = self._tasks.create_task(self._post(next(self._clients), reports))
        posting.add_done_callback(lambda _: self._room.release())


class _Gateways(_Posting):
    """Each gateway has a connection of its own, keeps one request open, and batches behind it."""

    async def open(self) -> None:
        self._clients: dict[int, Client] = {}
        self._waiting: dict[int, list[Due]] = {}
        """By gateway. One is here for as long as it has a request open."""

    async def take(self, reports: Sequence[Due]) -> None:
        for report in reports:
            if report.gateway not in self._waiting:
                self._waiting[report.gateway] = []
                self._tasks.create_task(self._forward(report.gateway))
            self._waiting[report.gateway].append(report)

    async def _forward(self, gateway: int) -> None:
        if gateway not in self._clients:
            self._clients[gateway] = await self._client(gateway)
        waiting = self._waiting[gateway]
        while reports := waiting[:_MOST_IN_A_REQUEST]:
            del waiting[:_MOST_IN_A_REQUEST]
            await self._post(self._clients[gateway], reports)
        del self._waiting[gateway]


class _Forwarders(_Posting):
    """Each gateway has a client and a forwarder of its own."""

    async def open(self) -> None:
        self._forwarders: dict[int, Forwarder[Due]] = {}

    async def take(self, reports: Sequence[Due]) -> None:
        for report in reports:
            if report.gateway not in self._forwarders:
                client = await self._client(report.gateway)
                self._forwarders[report.gateway] = Forwarder(client, self._tasks, self._note, self._warn)
            self._forwarders[report.gateway].put(report.body, report)


class _Uplinks(Sender):
    """Sends each report by itself, and only once."""

    async def open(self) -> None:
        self._room = asyncio.Semaphore(_MAX_OPEN_UPLINKS)

    async def take(self, reports: Sequence[Due]) -> None:
        for report in reports:
            await self._room.acquire()
            self._tasks.create_task(self._send_and_note(report))

    async def _send_and_note(self, report: Due) -> None:
        sent_s = time.time()
        is_acknowledged = await self._send(report)
        self.sends.extend((report.due_s, sent_s, time.time() if is_acknowledged else float("nan"), 1, 0))
        self._room.release()

    async def _send(self, report: Due) -> bool:
        raise NotImplementedError


class _Webhook(_Uplinks):
    """The nodes take turns, as behind a load balancer that does not know which of them work."""

    async def open(self) -> None:
        await super().open()
        urls, tls = self._destination.urls, self._destination.tls
        self._urls = itertools.cycle([f"{url.rstrip('/')}/v1/uplinks/chirpstack?event=up" for url in urls])
        headers = {"Authorization": f"Bearer {self._destination.token}", "Content-Type": "application/json"}
        connector = aiohttp.TCPConnector(ssl=tls or True, limit=0)
        session = aiohttp.ClientSession(headers=headers, timeout=_WEBHOOK_TIMEOUT, connector=connector)
        self._session = await self._stack.enter_async_context(session)

    async def _send(self, report: Due) -> bool:
        try:
            async with self._session.post(next(self._urls), data=report.body) as answer:
                said = await answer.text()
        except (aiohttp.ClientError, TimeoutError):
            return False
        if answer.status in (401, 403, 404):
            raise InputError(f"the service refused the uplink: {said} (HTTP {answer.status})")
        return answer.ok


class _Mqtt(_Uplinks):
    """An uplink counts as acknowledged once the broker has it."""

    async def open(self) -> None:
        await super().open()
        url = urlsplit(self._destination.urls[0])
        tls = (self._destination.tls or ssl.create_default_context()) if url.scheme == "mqtts" else None
        self._client = aiomqtt.Client(
            url.hostname or "",
            url.port or _MQTT_PORTS[url.scheme],
            tls_context=tls,
            max_inflight_messages=_MAX_OPEN_UPLINKS,
        )
        self._client.pending_calls_threshold = _MAX_OPEN_UPLINKS
        await self._stack.enter_async_context(self._client)

    async def _send(self, report: Due) -> bool:
        await self._client.publish(f"application/0/device/{report.array}/event/up", report.body, qos=1)
        return True


_SENDERS: dict[Way, type[Sender]] = {
    "batches": _Batches,
    "gateways": _Gateways,
    "forwarders": _Forwarders,
    "webhook": _Webhook,
    "mqtt": _Mqtt,
}


@contextlib.asynccontextmanager
async def sending(way: Way, destination: Destination) -> AsyncIterator[Sender]:
    """Yield a sender, and on leaving wait until it has sent all that it was given."""
    try:
        try:
            async with contextlib.AsyncExitStack() as stack, task_group() as tasks:
                sender = _SENDERS[way](destination, tasks, stack)
                await sender.open()
                yield sender
        except ExceptionGroup as errors:
            raise errors.exceptions[0] from None
    except Refused as error:
        raise InputError(f"the service refused the reports: {error}") from error
    except aiomqtt.MqttError as error:
        raise InputError(f"the broker does not take the uplinks: {error}") from error
