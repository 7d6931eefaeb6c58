"""What a node measures of its tools' alerts."""

from collections.abc import Sequence

from prometheus_client import CollectorRegistry, Counter, Gauge

from soundfix.connectors.tables import Destination


class AlertMetrics:
    """Shared by a node's couriers."""

    def __init__(self, registry: CollectorRegistry, destinations: Sequence[Destination] = ()) -> None:
        self.alerts = Counter("soundfix_alerts", "Alerts to tools", ["name", "outcome"], registry=registry)
        self.owed = Gauge("soundfix_alerts_owed", "Incidents waiting for a tool", ["name"], registry=registry)
        self.oldest = Gauge(
            "soundfix_alerts_oldest_owed_seconds",
            "How long a tool's oldest alert has been due",
            ["name"],
            registry=registry,
        )
        # Prometheus sees no increase in a series that begins at 1.
        for name in (name for each in destinations for name in each.names):
            for outcome in ("opened", "updated", "retracted", "failed", "folded", "untied"):
                self.alerts.labels(name, outcome)
