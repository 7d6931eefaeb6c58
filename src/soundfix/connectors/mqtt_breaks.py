"""Tells the operator when uplinks at QoS 0 may have been lost.

A broker keeps no copy of such an uplink, so nothing can bring it back. One node's break loses nothing while
another group of nodes is whole, so each node shares its breaks through the log, where they are compared.
"""

import math
import time
from collections.abc import Iterator, Mapping

import msgspec

from soundfix.cluster.service import Service

_PREFIX = "mqtt-breaks/"
_SHOWN_S = 3600.0  # A loss is a problem for this long, as a device's is.
_COVERED_S = 15.0  # By then a node that is down has been taken out of its group.
_MOST_KEPT = 32


class _Shared(msgspec.Struct, frozen=True):
    """What the log has of one node's subscription to one broker."""

    group: int | None
    has_qos_0: bool
    spans_s: list[tuple[float, float]]


class Breaks:
    """The spans in which one node had no subscription to one broker. Its times are the monotonic clock's."""

    def __init__(self, group: int | None) -> None:
        self.group, self.has_qos_0 = group, False
        self.unshared: list[tuple[float, float]] = []
        self._subscribed_s: dict[object, float] = {}
        self._broken_s: float | None = None
        self._first_s: float | None = None
        self._stopped_s: float | None = None

    def note_stop(self, stopped_s: float) -> None:
        """The node's last run ended at about this time. Only the first call counts."""
        self._stopped_s = stopped_s if self._stopped_s is None else self._stopped_s

    def count_stop(self, *, was_subscribed: bool) -> None:
        """Take the time since then for a break, once it is known whether that run had this broker."""
        stopped_s, self._stopped_s = self._stopped_s or math.inf, math.inf
        # In a group, the broker has long since given a stopped node's share to the others.
        if was_subscribed and self.group is None and stopped_s < (self._first_s or time.monotonic()):
            if self._first_s is None:
                self._broken_s = stopped_s
            else:
                self._add(stopped_s, self._first_s)

    def subscribed(self, link: object) -> None:
        """A connection has begun to bring uplinks."""
        self._subscribed_s[link] = now_s = time.monotonic()
        self._first_s = self._first_s or now_s
        if self._broken_s is not None:
            self._add(self._broken_s, now_s)
        self._broken_s = None

    def ended(self, link: object, heard_s: float) -> None:
        """That connection has ended. What the broker sent into it after it was last heard is lost."""
        del self._subscribed_s[link]
        if not self._subscribed_s:
            self._broken_s = heard_s
        elif (covered_s := min(self._subscribed_s.values())) > heard_s:
            self._add(heard_s, covered_s)

    def _add(self, start_s: float, end_s: float) -> None:
        self.unshared = [*self.unshared, (start_s, end_s)][-_MOST_KEPT:]


def note_stops(service: Service, by_broker: Mapping[str, Breaks]) -> None:
    """Find when the node last ran. Call it before the service has caught up."""
    shared = _read(service)
    # A break whose end it knows of was over by then, so a rolling restart of a quiet site is no loss.
    ends_s = [end_s for own in shared.values() for each in own.values() for _, end_s in each.spans_s]
    ago_s = service.now_s() - max([float(service.heard["received_s"].max(initial=0.0)), *ends_s])
    for breaks in by_broker.values():
        breaks.note_stop(time.monotonic() - ago_s)


async def share_breaks(service: Service, by_broker: Mapping[str, Breaks]) -> None:
    """Add to what the log has of this node's breaks. Raises `Unavailable`."""
    old, new = _read(service).get(service.name, {}), {}
    offset_s = service.now_s() - time.monotonic()
    for name, breaks in by_broker.items():
        breaks.count_stop(was_subscribed=name in old)
    taken = {name: breaks.unshared for name, breaks in by_broker.items()}
    for name, breaks in by_broker.items():
        was = old.get(name, _Shared(None, False, []))
        spans_s = was.spans_s + [(start_s + offset_s, end_s + offset_s) for start_s, end_s in taken[name]]
        new[name] = _Shared(breaks.group, breaks.has_qos_0, spans_s[-_MOST_KEPT:])
    if new != old:
        await service.share_value(_PREFIX + service.name, msgspec.msgpack.encode(new))
    for name, breaks in by_broker.items():
        breaks.unshared = [span for span in breaks.unshared if span not in taken[name]]


def recent_losses(service: Service) -> Iterator[tuple[str, float]]:
    """Yield each broker whose every group of nodes lately had a break at once, with the last such time."""
    shared, now_s = _read(service), service.now_s()
    for broker in sorted({name for own in shared.values() for name in own if own[name].has_qos_0}):
        groups: dict[int | str, list[tuple[float, float]]] = {}
        for node in service.health():
            if own := shared.get(node.name, {}).get(broker):
                spans_s = groups.setdefault(node.name if own.group is None else own.group, [])
                spans_s += own.spans_s
                if not node.alive and node.name != service.name:
                    down_s = now_s - node.silent_s
                    spans_s.append((down_s, math.inf if own.group is None else down_s + _COVERED_S))
        starts_s = {start_s for spans_s in groups.values() for start_s, _ in spans_s}
        for start_s in sorted(starts_s, reverse=True):
            ends_s = [
                max((b for a, b in spans_s if a <= start_s), default=0.0) for spans_s in groups.values()
            ]
            if min(ends_s) > max(start_s, now_s - _SHOWN_S):
                yield broker, start_s
                break


def _read(service: Service) -> dict[str, dict[str, _Shared]]:
    return {
        key.removeprefix(_PREFIX): msgspec.msgpack.decode(value, type=dict[str, _Shared])
        for key, value in service.known_values(_PREFIX).items()
    }
