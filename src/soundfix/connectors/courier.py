"""Carries one tool's alerts while this node leads. Each tool has its own, so none can hold up another.

The place is stored after sending, so an alert may be sent twice but never missed. Only the leader's term
can store it.
"""

import asyncio
import logging
import math
import time
from collections.abc import Collection
from typing import NoReturn

import msgspec
from prometheus_client import CollectorRegistry, Counter, Gauge

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.service import Service
from soundfix.connectors.alert import TIMEOUT_S, TOO_SLOW, Alert, Tool, Undelivered
from soundfix.connectors.memos import MemoKeeper
from soundfix.connectors.outbox import RECENT_S, SWEPT_AT_ONCE, Outbox
from soundfix.connectors.place import Place, digest_of, read_place
from soundfix.connectors.reach import succeed, take_kinds
from soundfix.store.queries import Query

_PLACES = "alerts/"
_LOOK_EVERY_S = 0.05
_AT_ONCE = 8
_PAGE_LINES = 500
_AHEAD_LINES = 4 * _PAGE_LINES
# From reading an incident to the end of its last call, so that a node that was paused sends nothing stale.
_ROUND_S = 3 * TIMEOUT_S
# Each store is a record on every node. With nothing sent, a stale place only costs a successor some reading.
_STORE_GAP_S, _IDLE_STORE_GAP_S = 0.25, 10.0
_REST_AFTER_FAILURE_S = 0.5

_logger = logging.getLogger(__name__)


class AlertMetrics:
    """Shared by a node's couriers."""

    def __init__(self, registry: CollectorRegistry) -> None:
        self.alerts = Counter("soundfix_alerts", "Alerts to tools", ["name", "outcome"], registry=registry)
        self.owed = Gauge("soundfix_alerts_owed", "Incidents waiting for a tool", ["name"], registry=registry)


class Courier:
    """`run` is for `Service.while_leading`."""

    def __init__(
        self,
        service: Service,
        name: str,
        kinds: Collection[str],
        standing_kinds: Collection[str],
        tool: Tool,
        memos: MemoKeeper,
        metrics: AlertMetrics,
    ) -> None:
        """A sound of `kinds` is news. An incident stands while it has one of `standing_kinds`."""
        self._service = service
        self._name = name
        self._key = _PLACES + name
        self._kinds, self._standing_kinds = kinds, standing_kinds
        self._tool, self._memos = tool, memos
        self._metrics = metrics
        self._rest_until_s = 0.0
        self._trouble = ""
        self._stored: Place | None = None

    async def run(self) -> NoReturn:
        """Work until cancelled."""
        try:
            while True:
                try:
                    await self._carry()
                except Unavailable:
                    await asyncio.sleep(_REST_AFTER_FAILURE_S)
        finally:
            self._metrics.owed.labels(self._name).set(0)
            await self._tool.aclose()

    async def _carry(self) -> NoReturn:
        place, tool = await self._load(), self._tool
        await self._memos.load()
        outbox = Outbox(
            place,
            self._service.cursor,
            self._kinds,
            repeats=not tool.keeps_newest,
            shown_for_s=tool.shown_for_s,
            can_amend=tool.can_amend,
        )
        stored_s, has_sent, epoch = time.monotonic(), False, outbox.epoch
        while True:
            busy = await self._read(outbox)
            moved = False
            if epoch != self._service.epoch:
                epoch = self._service.epoch
                moved = await self._correct(outbox)
            if outbox.take_corrections(self._service.now_s()) or moved:
                # Were the ties undone during a takeover, a successor could not tell what is owed.
                await self._store(outbox)
            if not busy and await self._sweep(outbox):
                await self._store(outbox)
            if time.monotonic() >= self._rest_until_s and (
                due := outbox.due(self._service.now_s(), _AT_ONCE)
            ):
                await self._send_round(outbox, due)
                busy = has_sent = True
            self._metrics.owed.labels(self._name).set(len(outbox))
            if time.monotonic() > stored_s + (_STORE_GAP_S if has_sent else _IDLE_STORE_GAP_S):
                await self._store(outbox)
                stored_s, has_sent = time.monotonic(), False
            await asyncio.sleep(0 if busy else _LOOK_EVERY_S)

    async def _load(self) -> Place:
        """A tool that is new starts from now: it must not be sent the site's whole history."""
        service, tool, address = self._service, self._tool, digest_of(self._tool.address)
        places = {key: read_place(value) for key, value in (await service.get_values(_PLACES)).items()}
        self._stored = places.pop(self._key, None)
        others = [other for other in places.values() if other.address == address]
        if self._stored:
            return take_kinds(msgspec.structs.replace(self._stored, address=address), self._kinds, others)
        cursor = service.cursor
        place = Place(cursor, epoch=service.epoch, first_cursor=cursor, blank=True, address=address)
        # Any other tool would take a correction of all that no table sent it, however old, for an opening.
        if not (tool.can_amend or math.isfinite(tool.shown_for_s)):
            others = []
        unread = max(min((other.cursor for other in others), default=cursor), cursor - _PAGE_LINES)
        place = succeed(place, self._kinds, others, await service.lines_after(unread, cursor - unread))
        await service.put_value(self._key, msgspec.msgpack.encode(place))
        self._stored = place
        return place

    async def _store(self, outbox: Outbox) -> None:
        await self._memos.store()
        if (place := outbox.place()) != self._stored:
            await self._service.put_value(self._key, msgspec.msgpack.encode(place))
            self._stored = place

    async def _read(self, outbox: Outbox) -> bool:
        """Read a page of the feed, and return whether there is more."""
        service, limit = self._service, min(outbox.room, _PAGE_LINES)
        lines = await service.lines_after(outbox.cursor, limit)
        outbox.read(lines, service.now_s())
        if len(lines) == limit < _PAGE_LINES:
            after = max(outbox.cursor, outbox.ahead_cursor, service.cursor - _AHEAD_LINES)
            lines = await service.lines_after(after, _PAGE_LINES)
            outbox.read_ahead(lines, service.now_s())
        return len(lines) == _PAGE_LINES

    async def _correct(self, outbox: Outbox) -> bool:
        """Return whether new ties or a merge have moved earlier incidents, which the feed does not say."""
        service = self._service
        epoch, restated = await service.restated_since(outbox.epoch)
        if restated:
            recent = Query(since_s=service.now_s() - RECENT_S, kinds=tuple(self._kinds))
            outbox.correct(await service.incident_ids(recent, outbox.first_cursor), epoch)
        return restated

    async def _sweep(self, outbox: Outbox) -> bool:
        """Return whether more of the older incidents have become debts."""
        service, now_s = self._service, self._service.now_s()
        if (span := outbox.sweep_span(now_s)) is None:
            return False
        older = Query(until_s=now_s - RECENT_S, kinds=tuple(self._kinds), limit=SWEPT_AT_ONCE)
        names, rest_cursor = await service.incident_ids_between(older, *span)
        outbox.sweep(names, rest_cursor, now_s)
        return bool(names)

    async def _send_round(self, outbox: Outbox, names: list[str]) -> None:
        service, deadline_s = self._service, asyncio.get_running_loop().time() + _ROUND_S
        unannounced = outbox.may_not_concern(names)
        for start, kinds in outbox.kinds_by_start().items():
            if unannounced:
                unannounced = await service.unannounced(unannounced, kinds, start, outbox.upgraded_cursor)
        for name in unannounced:
            outbox.pass_by(name)
            names.remove(name)
        now_s = service.now_s()
        revision, incidents = await service.incidents_of_kinds(names, self._standing_kinds)
        alerts = []
        for incident in incidents:
            untied = self._tool.needs_ties and incident.status == "located" and incident.lat is None
            if alert := outbox.draft(incident, revision, now_s, shown=not untied):
                alerts.append(alert)
            elif untied:
                self._note("untied", "its map has no ties yet, so an incident has no latitude and longitude")
        if alerts and outbox.blank:
            outbox.blank = False
            await self._store(outbox)
        async with asyncio.TaskGroup() as tasks:
            sendings = [tasks.create_task(self._send(outbox, alert, deadline_s)) for alert in alerts]
        if sendings and not any(sending.result() for sending in sendings):
            self._rest(_REST_AFTER_FAILURE_S)

    async def _send(self, outbox: Outbox, alert: Alert, deadline_s: float) -> bool:
        try:
            try:
                async with asyncio.timeout_at(deadline_s):
                    await self._tool.send(alert, self._memos.memo)
            except TimeoutError:
                raise Undelivered(TOO_SLOW) from None
        except Undelivered as error:
            self._rest(error.wait_s)
            self._note("failed" if outbox.failed(alert, self._service.now_s()) else "given_up", str(error))
            return False
        outbox.delivered(alert, self._service.now_s())
        self._note(alert.news)
        return True

    def _rest(self, wait_s: float) -> None:
        self._rest_until_s = max(self._rest_until_s, time.monotonic() + wait_s)

    def _note(self, outcome: str, trouble: str = "") -> None:
        self._metrics.alerts.labels(self._name, outcome).inc()
        if trouble and trouble != self._trouble:
            _logger.warning("an alert did not reach %s: %s", self._name, trouble)
        elif self._trouble and not trouble:
            _logger.info("alerts reach %s again", self._name)
        self._trouble = trouble
