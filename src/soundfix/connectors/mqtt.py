"""Subscribes to a LoRaWAN server's uplinks. Every node does, and the log counts each report once.

A message at QoS 1 is acknowledged only once its reports are durable, so the broker sends it again to a node
that stopped first. Acknowledgements go in the order of the messages, as MQTT demands.
"""

import asyncio
import logging
from typing import Any, NoReturn

import aiomqtt
from cachetools import TTLCache
from paho.mqtt.client import Client as PahoClient
from paho.mqtt.packettypes import PacketTypes
from paho.mqtt.properties import Properties
from prometheus_client import Gauge

from soundfix.cluster.errors import Overloaded
from soundfix.cluster.files.settings import MqttSettings, RadioServer
from soundfix.cluster.tasks import running
from soundfix.connectors.access import client_tls, read_secret
from soundfix.connectors.uplinks import Uplinks
from soundfix.model.errors import InputError
from soundfix.store.senders import BROKER_PREFIX, Sender, permitted

_TOPICS: dict[RadioServer, str] = {
    "chirpstack": "application/+/device/+/event/up",
    "things-stack": "v3/+/devices/+/up",
}
_KEEPALIVE_S = 5
_RECONNECT_S = 1.0
_COMPLAIN_EVERY_S = 300.0
# The most that MQTT 5 allows. With a broker's usual 20, an outage of the log would overflow its queue.
_MAX_UNACKNOWLEDGED = 65_535
_NEVER_EXPIRES = 0xFFFFFFFF
_FULL_RETRY_S = 0.2

# A message, and what gives the number of its reports once they are durable. None if it has none to store.
_Owed = tuple[aiomqtt.Message, asyncio.Future[int] | None]

_logger = logging.getLogger(__name__)


class Subscription:
    """One broker, for one node."""

    def __init__(self, settings: MqttSettings, node: str, uplinks: Uplinks, connected: Gauge) -> None:
        self._settings = settings
        self._identifier = f"soundfix-{settings.name}-{node}"
        self._uplinks = uplinks
        arrays = None if settings.arrays is None else permitted(settings.arrays)
        self._sender = Sender(BROKER_PREFIX + settings.name, arrays, settings.max_unplaced)
        self._connected = connected
        path = settings.password_file
        self._password = read_secret(path, "mqtt.password_file") if path else None
        self._tls = client_tls(settings) if settings.tls else None
        self._complaints: TTLCache[str, bool] = TTLCache(16, _COMPLAIN_EVERY_S)

    async def run(self) -> NoReturn:
        """Listen until cancelled, connecting again whenever the broker is lost."""
        while True:
            self._connected.set(False)
            try:
                await self._listen()
            except aiomqtt.MqttError as error:
                self._complain(str(error), f"no connection to the broker: {error}")
            await asyncio.sleep(_RECONNECT_S)

    async def _listen(self) -> None:
        settings = self._settings
        topic = settings.topic or _TOPICS[settings.server]
        # A broker keeps uplinks for an absent node only at QoS 1, which The Things Stack does not offer.
        lasting = settings.server == "chirpstack"
        client = aiomqtt.Client(
            settings.host,
            settings.port or (8883 if settings.tls else 1883),
            username=settings.username,
            password=self._password,
            identifier=self._identifier,
            keepalive=_KEEPALIVE_S,
            tls_context=self._tls,
            **(_lasting_session() if lasting else {"clean_session": True}),
        )
        # aiomqtt 2 does not pass on the late acknowledgements of the library under it.
        paho = client._client
        paho.manual_ack_set(True)
        owed = asyncio.Queue[_Owed]()
        async with client, running(_acknowledge(paho, owed)):
            (granted,) = await client.subscribe(topic, qos=int(lasting))
            if granted not in (0, 1):
                raise aiomqtt.MqttError(f"it refuses the topic {topic}")
            if lasting and topic != _TOPICS[settings.server]:
                await client.unsubscribe(_TOPICS[settings.server])
            _logger.info("%s: subscribed to %s", settings.name, topic)
            self._complaints.clear()
            self._connected.set(True)
            async for message in client.messages:
                # A lasting session keeps every earlier subscription, and MQTT cannot list them.
                stored = await self._hold(message) if message.topic.matches(topic) else None
                if message.qos:
                    owed.put_nowait((message, stored))

    async def _hold(self, message: aiomqtt.Message) -> asyncio.Future[int] | None:
        # Those behind a message at QoS 1 can wait with it, since the broker sends only so many.
        while message.qos and self._uplinks.full:
            await asyncio.sleep(_FULL_RETRY_S)
        try:
            return self._uplinks.take(self._settings.server, message.payload, self._sender)
        except (InputError, Overloaded) as error:
            self._complain(type(error).__name__, f"dropped a message on {str(message.topic)!r}: {error}")
            return None

    def _complain(self, about: str, text: str) -> None:
        if about not in self._complaints:
            self._complaints[about] = True
            _logger.warning("%s: %s", self._settings.name, text)


def _lasting_session() -> dict[str, Any]:
    """Return the client's options for ChirpStack's broker, which speaks MQTT 5."""
    properties = Properties(PacketTypes.CONNECT)  # type: ignore[no-untyped-call]
    properties.SessionExpiryInterval = _NEVER_EXPIRES
    properties.ReceiveMaximum = _MAX_UNACKNOWLEDGED
    return {"protocol": aiomqtt.ProtocolVersion.V5, "clean_start": False, "properties": properties}


async def _acknowledge(paho: PahoClient, owed: asyncio.Queue[_Owed]) -> NoReturn:
    while True:
        message, stored = await owed.get()
        if stored is not None:
            await asyncio.shield(stored)
        paho.ack(message.mid, message.qos)
