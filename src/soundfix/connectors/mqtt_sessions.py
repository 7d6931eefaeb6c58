"""Empties and ends the sessions that brokers keep for nodes which are gone.

A broker deals uplinks to a lasting session whether or not anybody is connected to it, and MQTT can list
neither sessions nor subscriptions. So each node records its own in the log. The first ready node that reaches
the broker winds up those of an absent node, and each node those that it had under a broker's former `name`.

A node that is only cut off from the site takes its session back, and keeps its share. So while every group
has a node that cannot store its share, that first node also takes all the uplinks.
"""

import asyncio
import contextlib
import time
from collections.abc import Sequence
from typing import NoReturn

import msgspec

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.service import Service
from soundfix.cluster.tasks import running
from soundfix.connectors import node_checks
from soundfix.connectors.mqtt import Session, Subscription
from soundfix.connectors.mqtt_breaks import lacks_whole_way, note_stops, share_breaks

_PREFIX = "mqtt-sessions/"
_LOOK_EVERY_S = 1.0
_ABSENT_S = 10.0
_RETRY_S = 30.0
_AGAIN_S = 600.0  # A node can subscribe again without ever reaching the log, as a removed replica does.


class Sessions:
    """One node's part in that, for the life of one service."""

    def __init__(self, service: Service, node: str, subscriptions: Sequence[Subscription]) -> None:
        self._service, self._node = service, node
        self._subscriptions = [each for each in subscriptions if each.is_lasting]
        self._all = subscriptions
        self._breaks = {each.session.name: each.breaks for each in subscriptions}
        note_stops(service, self._breaks)
        self._due_s: dict[tuple[str, str], float] = {}
        """By node and broker's name: when its session may next be wound up, by the monotonic clock."""

    async def run(self) -> None:
        """Work until cancelled, if there is any broker."""
        if self._breaks:
            async with running(self._keep_covering()):
                await self._keep_tending()

    async def _keep_covering(self) -> NoReturn:
        """This has a task of its own, since winding up a session takes seconds."""
        while True:
            for each in self._all if self._service.ready else ():
                working, broker = self._working(each), each.session.name
                if working[:1] == [self._service.name] and lacks_whole_way(self._service, broker, working):
                    each.take_all()
            await asyncio.sleep(_LOOK_EVERY_S)

    def _working(self, subscription: Subscription) -> list[str]:
        """Return in order the nodes that can store what a broker brings them."""
        ready = {node.name for node in self._service.health() if node.ready}
        working = ready - node_checks.nodes_without(self._service, subscription.session.name)
        own = {self._service.name}
        return sorted(working | own if subscription.is_working else working - own)

    async def _keep_tending(self) -> NoReturn:
        while True:
            with contextlib.suppress(Unavailable):
                if self._service.ready:
                    await share_breaks(self._service, self._breaks)
                if self._service.ready and self._subscriptions:
                    await self._tend_own()
                    await self._tend_others()
            await asyncio.sleep(_LOOK_EVERY_S)

    def _recorded(self, node: str) -> list[Session]:
        value = self._service.known_values(_PREFIX + node).get(_PREFIX + node)
        return msgspec.msgpack.decode(value, type=list[Session]) if value else []

    async def _tend_own(self) -> None:
        present, recorded = [each.session for each in self._subscriptions], self._recorded(self._node)
        former = [each for each in recorded if each not in present and not await self._give_up(each)]
        if present + former != recorded:
            await self._service.share_value(_PREFIX + self._node, msgspec.msgpack.encode(present + former))

    async def _give_up(self, session: Session) -> bool:
        """Return whether nothing is left to do about what this node subscribed to under earlier settings."""
        if (heir := self._heir_of(session)) is None:
            self._subscriptions[0].note_left(self._node, session, "no table names that broker now")
            return True
        if heir.session.name == session.name:
            return heir.leave(session.filters)
        return await self._wind_up(heir, self._node, session)

    async def _tend_others(self) -> None:
        service = self._service
        listed = {node.name: node for node in service.health()}
        # Release 0.6.0 recorded no sessions, but each of its nodes recorded its checks.
        prefixes = (_PREFIX, node_checks.PREFIX)
        known = {key.removeprefix(prefix) for prefix in prefixes for key in service.known_values(prefix)}
        for name in sorted({*known, *listed} - {self._node, service.name}):
            if (node := listed.get(name)) and (node.alive or node.silent_s < _ABSENT_S):
                self._due_s = {key: due_s for key, due_s in self._due_s.items() if key[0] != name}
                continue
            for session in self._recorded(name) or [each.session for each in self._subscriptions]:
                heir = self._heir_of(session)
                # One node is enough. A second would take the session from the first.
                if not heir or self._working(heir)[:1] != [service.name]:
                    continue
                # A node that may return keeps a session that takes nothing from the others.
                if not node or (session.is_shared and session.topic == heir.session.topic):
                    await self._wind_up(heir, name, session)

    def _heir_of(self, session: Session) -> Subscription | None:
        """Return the present subscription to a session's broker that is most like it."""

        def likeness(each: Subscription) -> tuple[bool, bool, bool]:
            own = each.session
            return own.name == session.name, own.address == session.address, own.topic == session.topic

        heir = max(self._subscriptions, key=likeness)
        return heir if any(likeness(heir)[:2]) else None

    async def _wind_up(self, heir: Subscription, node: str, session: Session) -> bool:
        """The heir must be subscribed first, so that no uplink falls between the two."""
        if not heir.is_working or time.monotonic() < self._due_s.get((node, session.name), 0.0):
            return False
        has_ended = await heir.wind_up(node, session)
        self._due_s[node, session.name] = time.monotonic() + (_AGAIN_S if has_ended else _RETRY_S)
        return has_ended
