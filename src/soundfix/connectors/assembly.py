"""One node's connectors, put together from its settings."""

import contextlib
from collections.abc import AsyncIterator, Sequence
from pathlib import Path

from prometheus_client import CollectorRegistry, Gauge

from soundfix.cluster.files.settings import (
    AlertSettings,
    CotSettings,
    EarthRangerSettings,
    MqttSettings,
    WebhookSettings,
)
from soundfix.cluster.service import Service
from soundfix.connectors.alert import Tool
from soundfix.connectors.cot import CotTool
from soundfix.connectors.dispatch import Dispatch
from soundfix.connectors.earthranger import EarthRangerTool
from soundfix.connectors.mqtt import Subscription, sender_of
from soundfix.connectors.tables import Table, destinations_of
from soundfix.connectors.uplinks import Uplinks
from soundfix.connectors.webhook import WebhookTool


def open_tool(settings: AlertSettings) -> Tool:
    """Return the tool, which has not connected yet. Raises `InputError` if its files are wrong."""
    match settings:
        case WebhookSettings():
            return WebhookTool(settings)
        case EarthRangerSettings():
            return EarthRangerTool(settings)
        case CotSettings():
            return CotTool(settings)


def add_couriers(service: Service, tools: Sequence[AlertSettings], page_url: str) -> None:
    """Call it before the service runs, so that its first term as leader has its couriers."""
    destinations = destinations_of(Table(settings, open_tool(settings)) for settings in tools)
    service.while_leading(Dispatch(service, destinations, page_url).run)


class Radios:
    """All that takes uplinks. It outlives the node's services, each of which shows its `registry`."""

    def __init__(self, node: str, folder: Path, brokers: Sequence[MqttSettings]) -> None:
        self.registry = CollectorRegistry()
        senders = {sender.name: sender for sender in map(sender_of, brokers)}
        self.uplinks = Uplinks(folder, senders, self.registry)
        connected = Gauge(
            "soundfix_mqtt_connected", "Whether a broker is subscribed to", ["name"], registry=self.registry
        )
        self._subscriptions = [
            Subscription(broker, node, self.uplinks, connected.labels(broker.name)) for broker in brokers
        ]

    @contextlib.asynccontextmanager
    async def running(self) -> AsyncIterator[None]:
        """Take uplinks until the block ends. The node's folder must be locked."""
        async with self.uplinks.hold.running(), contextlib.AsyncExitStack() as subscriptions:
            for subscription in self._subscriptions:
                await subscriptions.enter_async_context(subscription.running())
            yield
