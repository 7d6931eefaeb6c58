"""Tells the operator when a broker's uplinks may have been lost.

A broker keeps no copy of an uplink at QoS 0. It keeps one at QoS 1 only while it has the node's session, and
room in that session's queue. One node's break loses nothing while another takes the same uplinks, so each
node shares its breaks through the log, where they are compared.
"""

import math
import time
from collections.abc import Collection, Iterable, Iterator, Mapping
from typing import Literal

import msgspec

from soundfix.cluster.service import Service
from soundfix.connectors.mqtt_backlog import Resent, is_round

_PREFIX = "mqtt-breaks/"
_SHOWN_S = 3600.0  # A loss is a problem for this long, as a device's is.
_COVERED_S = 15.0  # By then a node that is down has been taken out of its group.
_MOST_KEPT = 32

_Span = tuple[float, float]
Cause = Literal["qos_0", "forgotten", "overflowed", "emptied"]
"""The uplinks were at QoS 0, the broker no longer had the session, the session's queue was full, or the node
came back with an empty disk, and so without what it had acknowledged."""


class _Shared(msgspec.Struct, frozen=True):
    """What the log has of one node's subscription to one broker."""

    group: int | None = None
    has_qos_0: bool = False
    spans_s: list[_Span] = []
    """In these the broker may have dealt the node uplinks that never came."""
    gaps_s: list[tuple[float, float, Cause]] = []
    """In these the node was not subscribed, and the broker kept nothing for it if that cause holds."""
    can_have_qos_1: bool = False

    def way(self, node: str) -> int | str:
        """Return the way in to which the node belongs. The broker gives each uplink once to each way."""
        return node if self.group is None else self.group


class Breaks:
    """The spans in which one node had no subscription to one broker. Its times are the monotonic clock's."""

    def __init__(self, group: int | None, *, can_have_qos_1: bool = False) -> None:
        self.group, self.can_have_qos_1 = group, can_have_qos_1
        self.has_qos_0: bool | None = None
        """That of the last uplink, if any has come since the node started."""
        self.unshared: list[_Span] = []
        self.unshared_gaps: list[tuple[float, float, Cause]] = []
        self._subscribed_s: dict[object, float] = {}
        self._broken_s: float | None = None
        self._session_left_s: float | None = None
        self._first_s: float | None = None
        self._first_cause: Cause = "qos_0"
        self._stopped_s: float | None = None
        self._was_emptied = False
        self._away: _Span | None = None
        """When the lasting session last had no connection, if that is not known to have lost anything."""

    def note_stop(self, stopped_s: float, *, was_emptied: bool) -> None:
        """By its disk, the node's last run ended at about this time. Only the first call counts."""
        if self._stopped_s is None:
            self._stopped_s, self._was_emptied = stopped_s, was_emptied

    def count_stop(self, *, was_subscribed: bool) -> None:
        """Take the time from then to the first subscription for a break, if that run had this broker."""
        if not was_subscribed:
            self._stopped_s = math.inf
        if self._first_s is None:
            return
        stopped_s, self._stopped_s = self._stopped_s or math.inf, math.inf
        if stopped_s < self._first_s:
            cause = "emptied" if self._was_emptied else self._first_cause
            self._add_gap(stopped_s, self._first_s, cause)
            if cause == "qos_0" and self._session_left_s is None:
                self._away = stopped_s, self._first_s
            # In a group, the broker has long since given a stopped node's share to the others.
            if self.group is None:
                self._add(stopped_s, self._first_s)

    def resumed(self, has_session: bool, num_kept: int, resent: Resent | None = None) -> None:
        """The lasting session is subscribed, and the broker has first sent so many messages."""
        is_full = is_round(num_kept) or (resent is not None and resent.fills_queue(num_kept))
        cause: Cause = "overflowed" if is_full else "qos_0" if has_session else "forgotten"
        if self._session_left_s is None:
            self._first_cause = cause
        elif cause != "qos_0":
            self._away = None
            self._add_gap(self._session_left_s, time.monotonic(), cause)
        else:
            self._away = self._session_left_s, time.monotonic()

    def overflowed(self) -> None:
        """The messages that have come since `resumed` show that the session's queue was full after all."""
        if self._away:
            self._add_gap(*self._away, "overflowed")
        elif self._session_left_s is None and self._first_cause == "qos_0":
            self._first_cause = "overflowed"
        self._away = None

    def subscribed(self, link: object) -> None:
        """A connection has begun to bring uplinks."""
        self._subscribed_s[link] = now_s = time.monotonic()
        self._first_s = self._first_s or now_s
        if self._broken_s is not None:
            self._add(self._broken_s, now_s)
        self._broken_s = None

    def ended(self, link: object, heard_s: float, *, is_lasting: bool) -> None:
        """That connection has ended. What the broker sent into it after it was last heard is lost."""
        del self._subscribed_s[link]
        if is_lasting:
            self._session_left_s = heard_s
        if not self._subscribed_s:
            self._broken_s = heard_s
        elif (covered_s := min(self._subscribed_s.values())) > heard_s:
            self._add(heard_s, covered_s)

    def _add(self, start_s: float, end_s: float) -> None:
        self.unshared = [*self.unshared, (start_s, end_s)][-_MOST_KEPT:]

    def _add_gap(self, start_s: float, end_s: float, cause: Cause) -> None:
        self.unshared_gaps = [*self.unshared_gaps, (start_s, end_s, cause)][-_MOST_KEPT:]


def note_stops(service: Service, by_broker: Mapping[str, Breaks]) -> None:
    """Find when the node last ran. Call it before the service has caught up."""
    shared = [each for own in _read(service).values() for each in own.values()]
    # A break whose end it knows of was over by then, so a rolling restart of a quiet site is no loss.
    ends_s = [end_s for each in shared for _, end_s in each.spans_s]
    ends_s += [end_s for each in shared for _, end_s, _ in each.gaps_s]
    known_s = max([float(service.heard["received_s"].max(initial=0.0)), *ends_s])
    for breaks in by_broker.values():
        breaks.note_stop(time.monotonic() - service.now_s() + known_s, was_emptied=not (shared or known_s))


async def share_breaks(service: Service, by_broker: Mapping[str, Breaks]) -> None:
    """Add to what the log has of this node's breaks. Raises `Unavailable`."""
    old, new = _read(service).get(service.name, {}), {}
    offset_s = service.now_s() - time.monotonic()
    for name, breaks in by_broker.items():
        breaks.count_stop(was_subscribed=name in old)
    taken = {name: (breaks.unshared, breaks.unshared_gaps) for name, breaks in by_broker.items()}
    for name, breaks in by_broker.items():
        was, (spans_s, gaps_s) = old.get(name, _Shared()), taken[name]
        new[name] = _Shared(
            breaks.group,
            was.has_qos_0 if breaks.has_qos_0 is None else breaks.has_qos_0,
            (was.spans_s + [(a + offset_s, b + offset_s) for a, b in spans_s])[-_MOST_KEPT:],
            (was.gaps_s + [(a + offset_s, b + offset_s, cause) for a, b, cause in gaps_s])[-_MOST_KEPT:],
            breaks.can_have_qos_1,
        )
    if new != old:
        await service.share_value(_PREFIX + service.name, msgspec.msgpack.encode(new))
    for name, breaks in by_broker.items():
        breaks.unshared = [span for span in breaks.unshared if span not in taken[name][0]]
        breaks.unshared_gaps = [gap for gap in breaks.unshared_gaps if gap not in taken[name][1]]


def needless_qos_0(service: Service) -> list[str]:
    """Return the brokers whose server publishes at QoS 0, although it can be set to QoS 1."""
    shared = _read(service)
    own = [each for node in service.health() if node.alive for each in shared.get(node.name, {}).items()]
    return sorted({name for name, each in own if each.has_qos_0 and each.can_have_qos_1})


def lacks_whole_way(service: Service, broker: str, working: Collection[str]) -> bool:
    """Return whether some of a broker's uplinks can go only to nodes that are not among the `working`."""
    shared = _read(service)
    nodes = [(node.name, own) for node in service.health() if (own := shared.get(node.name, {}).get(broker))]
    broken = {own.way(name) for name, own in nodes if name not in working}
    return bool(broken) and broken == {own.way(name) for name, own in nodes}


def recent_losses(service: Service) -> Iterator[tuple[str, float, Cause]]:
    """Yield each broker from which uplinks lately had no way in, with the last such time and its cause."""
    shared, now_s = _read(service), service.now_s()
    for broker in sorted({name for own in shared.values() for name in own}):
        nodes = [(node, own) for node in service.health() if (own := shared.get(node.name, {}).get(broker))]
        has_qos_0 = any(own.has_qos_0 for _, own in nodes)
        groups: dict[int | str, list[_Span]] = {}
        gaps_s: list[list[_Span]] = []
        full_queues: dict[int | str, list[_Span]] = {}
        causes: dict[float, Cause] = {}
        for node, own in nodes:
            spans_s = groups.setdefault(own.way(node.name), [])
            spans_s += own.spans_s
            overflows_s = [gap[:2] for gap in own.gaps_s if gap[2] == "overflowed"]
            full_queues.setdefault(own.way(node.name), []).extend(overflows_s)
            unkept = [gap for gap in own.gaps_s if has_qos_0 or gap[2] != "qos_0"]
            causes |= {start_s: cause for start_s, _, cause in unkept if not has_qos_0}
            # A node that is down cannot show that it covered the others' gaps, so it is left out of those.
            if node.alive or node.name == service.name:
                gaps_s.append([gap[:2] for gap in unkept])
            else:
                down_s = now_s - node.silent_s
                spans_s.append((down_s, math.inf if own.group is None else down_s + _COVERED_S))
        # In a group, an uplink goes to one node. So one full queue in each group is enough to lose some.
        ways = [gaps_s, (groups if has_qos_0 else full_queues).values()]
        if found := [start_s for way in ways for start_s in _common_starts(way, now_s - _SHOWN_S)]:
            yield broker, max(found), causes.get(max(found), "qos_0")


def _common_starts(lists: Collection[Iterable[_Span]], after_s: float) -> Iterator[float]:
    """Yield the start of each stretch that lies in a span of every list, and ends after a time."""
    for start_s in {start_s for spans_s in lists for start_s, _ in spans_s}:
        ends_s = [max((b for a, b in spans_s if a <= start_s), default=0.0) for spans_s in lists]
        if min(ends_s) > max(start_s, after_s):
            yield start_s


def _read(service: Service) -> dict[str, dict[str, _Shared]]:
    return {
        key.removeprefix(_PREFIX): msgspec.msgpack.decode(value, type=dict[str, _Shared])
        for key, value in service.known_values(_PREFIX).items()
    }
