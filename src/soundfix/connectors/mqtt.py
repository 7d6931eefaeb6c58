"""Subscribes to a LoRaWAN server's uplinks. Every node does, and the log counts each report once.

A message at QoS 1 is acknowledged only once it is in the log or on the node's disk, so the broker sends it
again to a node that stopped first. Acknowledgements go in the order of the messages, as MQTT demands.

The connection has a thread and an event loop of its own. After a socket's error uvloop reads it only once
more, and aiomqtt, which reads a message at a time, would never learn that the connection is lost.

A connection that falls silent may be stalled, and then TCP still brings its uplinks, or it may be dead. So it
is kept for minutes, and meanwhile a spare connection takes the new uplinks.
"""

import asyncio
import contextlib
import functools
import logging
import math
import threading
import time
from collections.abc import AsyncIterator, Callable
from concurrent.futures import Future
from typing import Any, NoReturn

import aiomqtt
from cachetools import TTLCache
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties
from prometheus_client import Gauge

from soundfix.cluster.errors import Overloaded
from soundfix.cluster.files.settings import MqttSettings, RadioServer
from soundfix.cluster.files.tls import explain
from soundfix.cluster.serving.flood_gate import BURST_REPORTS
from soundfix.cluster.tasks import keep_running, running
from soundfix.connectors.access import client_tls, renewable_secret
from soundfix.connectors.hold import Held
from soundfix.connectors.uplinks import Uplinks
from soundfix.model.errors import DeviceError, InputError
from soundfix.store.senders import BROKER_PREFIX, Sender, permitted

_TOPICS: dict[RadioServer, str] = {
    "chirpstack": "application/+/device/+/event/up",
    "things-stack": "v3/+/devices/+/up",
}
# A broker hangs up after one and a half times this, and uplinks at QoS 0 that are on their way are then lost.
_KEEPALIVE_S = 120
_PING_EVERY_S = 3.0  # A connection that brings nothing between two pings gets a spare.
_SPARE_LINGER_S = 10.0  # It stays this much longer, for the uplinks that are on their way through it.
_SUBSCRIBE_S = 120.0
_RECONNECT_S = 1.0
_COMPLAIN_EVERY_S = 300.0
# The most that MQTT 5 allows. With a broker's usual 20, the wait for the disk would overflow its queue.
_MAX_UNACKNOWLEDGED = 65_535
_NEVER_EXPIRES = 0xFFFFFFFF
_FULL_RETRY_S = 0.2
_CANCEL_EVERY_S = 0.1
_STOP_S = 1.0

_logger = logging.getLogger(__name__)


def sender_of(settings: MqttSettings) -> Sender:
    """Return a broker, as one who brings reports."""
    arrays = None if settings.arrays is None else permitted(settings.arrays)
    return Sender(BROKER_PREFIX + settings.name, arrays, settings.max_unplaced)


class Subscription:
    """One broker, for one node. It runs on the node's loop."""

    def __init__(self, settings: MqttSettings, node: str, uplinks: Uplinks, connected: Gauge) -> None:
        self._settings, self._sender = settings, sender_of(settings)
        self._uplinks = uplinks
        self._connection = _Connection(settings, node, connected)
        self._messages = asyncio.Queue[tuple[aiomqtt.Message, _Link]]()
        self._owed = asyncio.Queue[tuple[Held | None, aiomqtt.Message, _Link]]()

    @contextlib.asynccontextmanager
    async def running(self) -> AsyncIterator[None]:
        """Listen until the block ends, connecting again whenever the broker is lost."""
        loop, stop = asyncio.get_running_loop(), Future[None]()

        def receive(message: aiomqtt.Message, link: _Link) -> None:
            loop.call_soon_threadsafe(self._messages.put_nowait, (message, link))

        thread = threading.Thread(target=self._connection.run, args=(receive, stop), daemon=True)
        thread.start()
        async with running(keep_running(self._take), self._acknowledge()):
            try:
                yield
            finally:
                stop.set_result(None)
                await asyncio.to_thread(thread.join, _STOP_S)

    async def _take(self) -> NoReturn:
        while True:
            message, link = await self._messages.get()
            try:
                held = await self._hold(message, link)
            except (InputError, Overloaded) as error:
                held = None
                array = error.array if isinstance(error, DeviceError) else None
                self._uplinks.faults.note(self._sender.name, array, f"{error} (on {message.topic})")
            if message.qos:
                self._owed.put_nowait((held, message, link))

    async def _hold(self, message: aiomqtt.Message, link: "_Link") -> Held | None:
        # A lasting session keeps every earlier subscription, and MQTT cannot list them.
        if not message.topic.matches(self._connection.topic):
            return None
        uplinks = self._uplinks
        arrival = uplinks.read(self._settings.server, message.payload, self._sender)
        while arrival is not None:
            uplink = arrival.uplink
            try:
                return uplinks.take(arrival, self._sender)
            except Overloaded:
                # At QoS 1 the broker keeps it, and those behind it. But none should wait for a flood.
                if not message.qos or uplinks.hold.reports_of(uplink.sender, uplink.array) > BURST_REPORTS:
                    uplinks.outcomes.labels("dropped").inc()
                    raise
            if link.lost:
                break
            await asyncio.sleep(_FULL_RETRY_S)
        return None

    async def _acknowledge(self) -> NoReturn:
        while True:
            await self._acknowledge_one(*await self._owed.get())

    async def _acknowledge_one(self, held: Held | None, message: aiomqtt.Message, link: "_Link") -> None:
        await self._uplinks.hold.until(lambda: held is None or held.safe or link.lost)
        link.acknowledge(message)


class _Link:
    """One connection, as the node's loop sees it. Once it is lost, the broker sends again what is owed."""

    def __init__(self, client: aiomqtt.Client) -> None:
        self.lost = False
        self.has_brought = False
        """Whether a message has come since the last ping."""
        self._loop = asyncio.get_running_loop()
        # aiomqtt 2 does not pass on the late acknowledgements of the library under it.
        self._paho = client._client
        self._paho.manual_ack_set(True)

    def ping(self) -> bool:
        """Ask for a sign of life, and return whether one has come since the last call."""
        is_alive, self.has_brought = self.has_brought or not self._paho._ping_t, False
        if not self._paho._ping_t:
            self._paho._send_pingreq()
        return is_alive

    def acknowledge(self, message: aiomqtt.Message) -> None:
        # The loop is closed once the subscription has ended.
        with contextlib.suppress(RuntimeError):
            self._loop.call_soon_threadsafe(lambda: self.lost or self._paho.ack(message.mid, message.qos))


_Receive = Callable[[aiomqtt.Message, _Link], None]


class _Connection:
    """Keeps a subscription open. It runs on a thread of its own."""

    def __init__(self, settings: MqttSettings, node: str, connected: Gauge) -> None:
        self.topic = settings.topic or _TOPICS[settings.server]
        self._settings = settings
        self._identifier = f"soundfix-{settings.name}-{node}"
        self._connected = connected
        self._working: set[_Link] = set()
        """The connections that are subscribed, and not silent."""
        self._spare_until_s = -math.inf
        """Until when a spare is wanted, by the monotonic clock."""
        path = settings.password_file
        self._password = renewable_secret(path, "mqtt.password_file") if path else None
        self._tls = client_tls(settings) if settings.tls else None
        self._complaints = _Complaints(settings.name)

    def run(self, receive: _Receive, stop: Future[None]) -> None:
        with asyncio.Runner(loop_factory=asyncio.SelectorEventLoop) as runner:
            runner.run(self._run(receive, stop))

    async def _run(self, receive: _Receive, stop: Future[None]) -> None:
        works = (functools.partial(self._keep_listening, receive, is_spare) for is_spare in (False, True))
        listening = [asyncio.create_task(keep_running(work)) for work in works]
        await asyncio.wrap_future(stop)
        # aiomqtt can swallow a cancellation that comes together with the broker's answer.
        while sum(task.cancel() for task in listening):
            await asyncio.wait(listening, timeout=_CANCEL_EVERY_S)

    async def _keep_listening(self, receive: _Receive, is_spare: bool) -> NoReturn:
        while True:
            try:
                if not is_spare or time.monotonic() < self._spare_until_s:
                    await self._listen(receive, is_spare)
            except aiomqtt.MqttError as error:
                self._complaints.make(str(error), f"no connection to the broker: {explain(error)}")
            await asyncio.sleep(_RECONNECT_S)

    async def _listen(self, receive: _Receive, is_spare: bool) -> None:
        """Return only when a spare is no longer wanted."""
        settings = self._settings
        # A broker keeps uplinks for an absent node only at QoS 1, which The Things Stack does not offer.
        lasting = settings.server == "chirpstack" and not is_spare
        client = aiomqtt.Client(
            settings.host,
            settings.port or (8883 if settings.tls else 1883),
            username=settings.username,
            password=self._password() if self._password else None,
            # A broker would close the first connection for another with the same id.
            identifier=self._identifier + ".spare" * is_spare,
            keepalive=_KEEPALIVE_S,
            tls_context=self._tls() if self._tls else None,
            **(_lasting_session() if lasting else {"clean_session": True}),
        )
        link = _Link(client)

        async def read() -> None:
            async for message in client.messages:
                link.has_brought = True
                receive(message, link)

        try:
            # A broker first sends all that it has kept, and only then answers a subscription.
            async with client, running(read()):
                await self._subscribe(client, lasting)
                await self._watch(link, is_spare)
        finally:
            link.lost = True
            self._note(link, is_working=False)

    async def _subscribe(self, client: aiomqtt.Client, lasting: bool) -> None:
        usual = _TOPICS[self._settings.server]
        (granted,) = await client.subscribe(self.topic, qos=int(lasting), timeout=_SUBSCRIBE_S)
        if granted not in (0, 1):
            raise aiomqtt.MqttError(f"it refuses the topic {self.topic}")
        if lasting and self.topic != usual:
            await client.unsubscribe(usual, timeout=_SUBSCRIBE_S)
        _logger.info("%s: subscribed to %s", self._settings.name, self.topic)
        self._complaints = _Complaints(self._settings.name)

    async def _watch(self, link: _Link, is_spare: bool) -> None:
        is_working = True
        while not is_spare or time.monotonic() < self._spare_until_s:
            self._note(link, is_working)
            if not (is_spare or is_working):
                self._spare_until_s = math.inf
                self._complaints.make("silent", "the broker is silent, so a spare connection is opened")
            elif not is_spare:
                self._spare_until_s = min(self._spare_until_s, time.monotonic() + _SPARE_LINGER_S)
            await asyncio.sleep(_PING_EVERY_S)
            is_working = link.ping()

    def _note(self, link: _Link, is_working: bool) -> None:
        (self._working.add if is_working else self._working.discard)(link)
        self._connected.set(bool(self._working))


class _Complaints:
    def __init__(self, broker: str) -> None:
        self._broker = broker
        self._made: TTLCache[str, bool] = TTLCache(16, _COMPLAIN_EVERY_S)

    def make(self, about: str, text: str) -> None:
        if about not in self._made:
            self._made[about] = True
            _logger.warning("%s: %s", self._broker, text)


def _lasting_session() -> dict[str, Any]:
    """Return the client's options for ChirpStack's broker, which speaks MQTT 5."""
    properties = Properties(PacketTypes.CONNECT)  # type: ignore[no-untyped-call]
    properties.SessionExpiryInterval = _NEVER_EXPIRES
    properties.ReceiveMaximum = _MAX_UNACKNOWLEDGED
    return {"protocol": aiomqtt.ProtocolVersion.V5, "clean_start": False, "properties": properties}
