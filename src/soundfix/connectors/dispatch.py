"""A leader gives each tool of its settings a place, a courier and a notifier."""

import asyncio
import contextlib
import functools
import secrets
from collections.abc import Sequence
from typing import NoReturn

import msgspec

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.service import Service
from soundfix.cluster.tasks import keep_running, task_group
from soundfix.connectors.alert_metrics import AlertMetrics
from soundfix.connectors.courier import PLACE_PREFIX, Courier, Shelf
from soundfix.connectors.inheritance import OLD_PREFIX, OldPlace, inherit
from soundfix.connectors.locale import Locale
from soundfix.connectors.notices import Notifier
from soundfix.connectors.problems import FAILING_PREFIX, Sign, find_signs
from soundfix.connectors.tables import Destination, find_moves, find_places
from soundfix.connectors.told import Place, Records

_RETRY_S = 0.5
_LOOK_EVERY_S = 15.0  # for the site's problems
# A tool whose table is put back is sent what it has just missed, as while each node is restarted in turn.
_MISSED_S = 3600.0
_MISSED_LINES = 20_000  # It reads no further back than this, which is ten minutes of a busy forest.
_KEY_BYTES = 4


class Dispatch:
    """`run` is for `Service.while_leading`."""

    def __init__(
        self, service: Service, destinations: Sequence[Destination], locale: Locale, backup_days: float
    ) -> None:
        self._service, self._destinations = service, destinations
        self._locale, self._backup_days = locale, backup_days
        self._signs: list[Sign] = []
        self._looked = asyncio.Condition()
        self._metrics = AlertMetrics(service.registry, destinations)

    async def run(self) -> None:
        """Work until cancelled."""
        keys = None
        while keys is None:
            try:
                keys = await self._give_places()
            except Unavailable:
                await asyncio.sleep(_RETRY_S)
        async with task_group() as tasks:
            for destination, key in zip(self._destinations, keys, strict=True):
                courier = Courier(self._service, destination, key, self._metrics, self._locale)
                notifier = Notifier(self._service, destination, key, self._locale)
                tasks.create_task(keep_running(courier.run))
                tasks.create_task(keep_running(functools.partial(self._keep_notifying, notifier)))
            if keys:
                tasks.create_task(keep_running(self._keep_looking))

    async def _keep_looking(self) -> NoReturn:
        # A node may lead before it has finished starting, which is no problem to tell of.
        while not self._service.ready:
            await asyncio.sleep(_LOOK_EVERY_S)
        while True:
            await asyncio.sleep(_LOOK_EVERY_S)
            with contextlib.suppress(Unavailable):
                self._signs = await find_signs(self._service, self._backup_days)
                async with self._looked:
                    self._looked.notify_all()

    async def _keep_notifying(self, notifier: Notifier) -> NoReturn:
        while True:
            async with self._looked:
                await self._looked.wait()
            with contextlib.suppress(Unavailable):
                await notifier.update(self._signs)

    async def _give_places(self) -> list[str]:
        """Return each destination's key, once the log has its place. Mark the other places as absent."""
        service = self._service
        places = {
            key.removeprefix(PLACE_PREFIX): msgspec.msgpack.decode(value, type=Place)
            for key, value in (await service.get_values(PLACE_PREFIX)).items()
        }
        found, keys = find_places(self._destinations, places), []
        moves = find_moves(self._destinations, found, places)
        # Until every alert that moves is stored, the places must go on showing where each table was.
        for destination, key, came in zip(self._destinations, found, moves, strict=True):
            keys.append(key or secrets.token_hex(_KEY_BYTES))
            place, records = (places[key], Records()) if key else await self._first_place(destination)
            shelf = Shelf(service, keys[-1])
            if key and came:
                _, records = await shelf.load()
            for former, table in came:
                await shelf.take_waiting(place, records, Shelf(service, former), table)
            if place.absent:
                place.cursor, place.correcting = max(place.cursor, service.cursor - _MISSED_LINES), True
                place.since, place.absent, place.resumed_s = {}, False, service.now_s() - _MISSED_S
            if key is None:
                destination.adopt(place)
            if key is None or came:
                await shelf.store(place, records)
            if key is None:
                for name in {*await service.get_values(OLD_PREFIX)} & {OLD_PREFIX + n for n in place.names}:
                    await service.put_value(name, None)
        for destination, key in zip(self._destinations, found, strict=True):
            if key:
                destination.adopt(places[key])
                await Shelf(service, key).store(places[key], Records())
        for key, place in places.items():
            if key not in keys and not place.absent:
                place.absent = True
                await service.put_value(FAILING_PREFIX + key, None)
                await Shelf(service, key).store(place, Records())
        return keys

    async def _first_place(self, destination: Destination) -> tuple[Place, Records]:
        """A tool that is new starts from now, since it must not be sent the site's whole history."""
        service, records = self._service, Records()
        place = Place(
            tool=destination.tool_kind, address="", names=[], cursor=service.cursor, epoch=service.epoch
        )
        olds = {
            key.removeprefix(OLD_PREFIX): msgspec.msgpack.decode(value, type=OldPlace)
            for key, value in (await service.get_values(OLD_PREFIX)).items()
        }
        for table in destination.tables:
            renamed = [old for old in olds.values() if old.address == destination.address]
            own = olds.get(table.settings.name)
            if old := own or max(renamed, key=lambda each: each.cursor, default=None):
                await inherit(service, table.tool, old, table.settings.kinds, place, records)
                place.absent |= own is None
        return place, records
