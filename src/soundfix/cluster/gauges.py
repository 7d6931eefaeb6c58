"""The gauges that show how a node's service stands."""

import time

from soundfix.cluster.roles.core import Surroundings
from soundfix.cluster.roles.cores import CoreRole
from soundfix.cluster.serving.relay import Relay
from soundfix.store.schema.records import CALIBRATOR, LEADER


def add_gauges(node: Surroundings, cores: CoreRole, relay: Relay | None) -> None:
    """Add them to the node's metrics."""
    ledger, archiver, presence, metrics = (
        node.replica.ledger,
        node.replica.archiver,
        node.presence,
        node.metrics,
    )
    state, gauge = ledger.state, metrics.gauge
    gauge("ready", "Whether this node can serve", lambda: presence.ready)
    gauge("lagging", "Whether it is so slow that others take its work", lambda: presence.lag.lags)
    gauge(
        "shedding_gateways",
        "Whether it is so late that it sends them away",
        lambda: presence.lag.sheds_gateways,
    )
    gauge("round_trip_seconds", "How long its writes have lately taken", lambda: presence.round_trip_s)
    gauge("faults", "Parts of this node that do not work", lambda: len(presence.faults()))
    gauge("leading", "Whether this node writes the feed", lambda: LEADER in presence.holds)
    gauge("calibrating", "Whether this node runs the calibrator", lambda: CALIBRATOR in presence.holds)
    metrics.gauges(
        "seat",
        "1 for each seat that this node holds, and 0 for each that it stands by for",
        lambda: {(seat,): seat in presence.holds for seat in (*presence.holds, *cores.cores)},
        "seat",
    )
    gauge(
        "gathering",
        "Whether its etcd member leads",
        lambda: bool(relay and relay.gatherer() == presence.name),
    )
    gauge("resting", "Whether it has nothing to locate, and saves power", lambda: archiver.rest.is_resting)
    gauge("nodes_alive", "Nodes that this one hears", lambda: len(presence.peers.beats(time.monotonic())))
    gauge("epoch", "The calibration in force", lambda: state.epoch)
    gauge("arrays", "Arrays that have ever reported", lambda: len(ledger.roster.arrays))
    gauge("stored_reports", "Reports in the site's history", lambda: state.next_report_id)
    gauge(
        "degraded_regions",
        "Regions that are degraded",
        lambda: sum(r.state == "degraded" for r in state.regions),
    )
    gauge("core_lag_reports", "Reports that its slowest core has still to read", cores.lag)
    gauge("log_position", "The last entry applied", lambda: state.position)
    gauge("synced_position", "The last entry that the archive has synced", lambda: archiver.synced_position)
    gauge("archive_failing", "Whether the disk refuses writes", lambda: bool(archiver.failure))
    gauge(
        "clock_error_seconds",
        "This machine's clock less the service's",
        lambda: time.time() - presence.now_s(),
    )
