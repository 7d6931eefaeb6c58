"""A leader's work for rangers' tools: it gives each tool of its settings a place, and then a courier."""

import asyncio
import secrets
from collections.abc import Sequence

import msgspec

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.service import Service
from soundfix.cluster.tasks import keep_running
from soundfix.connectors.courier import PLACE_PREFIX, AlertMetrics, Courier, Shelf
from soundfix.connectors.inheritance import OLD_PREFIX, OldPlace, inherit
from soundfix.connectors.tables import Destination, find_places
from soundfix.connectors.told import Place, Records

_RETRY_S = 0.5
# A tool whose table is put back is sent what it has just missed, as while each node is restarted in turn.
_MISSED_S = 3600.0
_MISSED_LINES = 20_000  # It reads no further back than this, which is ten minutes of a busy forest.
_KEY_BYTES = 4


class Dispatch:
    """`run` is for `Service.while_leading`."""

    def __init__(self, service: Service, destinations: Sequence[Destination], page_url: str) -> None:
        self._service, self._destinations, self._page_url = service, destinations, page_url
        self._metrics = AlertMetrics(service.registry)

    async def run(self) -> None:
        """Work until cancelled."""
        keys = None
        while keys is None:
            try:
                keys = await self._give_places()
            except Unavailable:
                await asyncio.sleep(_RETRY_S)
        async with asyncio.TaskGroup() as tasks:
            for destination, key in zip(self._destinations, keys, strict=True):
                courier = Courier(self._service, destination, key, self._metrics, self._page_url)
                tasks.create_task(keep_running(courier.run))

    async def _give_places(self) -> list[str]:
        """Return each destination's key, once the log has its place. Mark the other places as absent."""
        service = self._service
        places = {
            key.removeprefix(PLACE_PREFIX): msgspec.msgpack.decode(value, type=Place)
            for key, value in (await service.get_values(PLACE_PREFIX)).items()
        }
        found, keys = find_places(self._destinations, places), []
        for destination, key in zip(self._destinations, found, strict=True):
            keys.append(key or secrets.token_hex(_KEY_BYTES))
            place, records = (places[key], Records()) if key else await self._first_place(destination)
            if place.absent:
                place.cursor, place.correcting = max(place.cursor, service.cursor - _MISSED_LINES), True
                place.since, place.absent, place.resumed_s = {}, False, service.now_s() - _MISSED_S
            destination.adopt(place)
            await Shelf(service, keys[-1]).store(place, records)
            if key is None:
                for name in {*await service.get_values(OLD_PREFIX)} & {OLD_PREFIX + n for n in place.names}:
                    await service.put_value(name, None)
        for key, place in places.items():
            if key not in keys and not place.absent:
                place.absent = True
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
