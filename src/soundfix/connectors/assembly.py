"""One node's connectors, put together from its settings."""

import contextlib
from collections.abc import AsyncIterator, Sequence
from pathlib import Path

from msgspec.structs import replace
from prometheus_client import CollectorRegistry, Gauge

from soundfix.cluster.files.settings import (
    AlertSettings,
    AppriseSettings,
    CotSettings,
    EarthRangerSettings,
    MqttSettings,
    SiteSettings,
    WebhookSettings,
)
from soundfix.cluster.service import Service
from soundfix.cluster.tasks import keep_running, running
from soundfix.connectors.cot import CotTool
from soundfix.connectors.dispatch import Dispatch
from soundfix.connectors.earthranger import EarthRangerTool
from soundfix.connectors.locale import Locale
from soundfix.connectors.mqtt import Place, Subscription, sender_of
from soundfix.connectors.mqtt_sessions import Sessions
from soundfix.connectors.pings import Pinger
from soundfix.connectors.tables import Table, destinations_of
from soundfix.connectors.uplinks import Uplinks
from soundfix.connectors.webhook import WebhookTool


def open_tables(settings: AlertSettings, locale: Locale) -> list[Table]:
    """Return a table with its tool, which has not connected yet. Raises `InputError` if its files are wrong.

    A table of Apprise's gives one for each URL, so that a phone which cannot be reached holds up no other.
    """
    match settings:
        case WebhookSettings():
            return [Table(settings, WebhookTool(settings), locale)]
        case EarthRangerSettings():
            return [Table(settings, EarthRangerTool(settings), locale)]
        case CotSettings():
            return [Table(settings, CotTool(settings), locale)]
        case AppriseSettings():
            # Loading Apprise takes a second, which a site without it is spared.
            from soundfix.connectors.messages import AppriseTool, read_urls

            return [
                Table(
                    replace(settings, name=settings.name + f".{number}" * (number > 1)),
                    AppriseTool(url, locale),
                    locale,
                )
                for number, url in enumerate(read_urls(settings), 1)
            ]


def add_couriers(
    service: Service, tools: Sequence[AlertSettings], locale: Locale, site: SiteSettings
) -> None:
    """Call it before the service runs, so that its first term as leader has its couriers."""
    destinations = destinations_of(table for settings in tools for table in open_tables(settings, locale))
    service.while_leading(Dispatch(service, destinations, locale, site.backup_days).run)
    service.while_leading(Pinger(service, site.ping_url).run)


class Radios:
    """All that takes uplinks. It outlives the node's services, each of which shows its `registry`."""

    def __init__(
        self, node: str, folder: Path, brokers: Sequence[MqttSettings], place: Place | None = None
    ) -> None:
        self._node, self.registry = node, CollectorRegistry()
        senders = {sender.name: sender for sender in map(sender_of, brokers)}
        self.uplinks = Uplinks(folder, senders, self.registry)
        place = place or Place()
        self.uplinks.hold.has_peers = place.num_nodes > 1
        self._connected = connected = Gauge(
            "soundfix_mqtt_connected", "Whether a broker is subscribed to", ["name"], registry=self.registry
        )
        self._subscriptions = [
            Subscription(broker, node, place, self.uplinks, connected.labels(broker.name))
            for broker in brokers
        ]
        for each in self._subscriptions:
            each.beside = [
                other for other in self._subscriptions if other.session.address == each.session.address
            ]

    def silent_brokers(self) -> list[str]:
        """Return the names of those that the node has no working subscription to."""
        (metric,) = self._connected.collect()
        return [sample.labels["name"] for sample in metric.samples if not sample.value]

    @contextlib.asynccontextmanager
    async def running(self) -> AsyncIterator[None]:
        """Take uplinks until the block ends. The node's folder must be locked."""
        async with self.uplinks.hold.running(), contextlib.AsyncExitStack() as subscriptions:
            for subscription in self._subscriptions:
                await subscriptions.enter_async_context(subscription.running())
            yield

    @contextlib.asynccontextmanager
    async def storing(self, service: Service) -> AsyncIterator[None]:
        """Store through this service until the block ends, also what brokers keep for absent nodes."""
        sessions = Sessions(service, self._node, self._subscriptions)
        async with self.uplinks.storing(service), running(keep_running(sessions.run)):
            yield
