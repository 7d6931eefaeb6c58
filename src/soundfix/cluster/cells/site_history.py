"""A divided site's events and incidents, put together from those of its cells.

Each cell passes its own barrier, so no answer is stale. A front then waits until the site's feed has taken
all that the cell had, so no answer shows a line, or the effect of one, that has no cursor yet.
"""

import asyncio
import math
from collections.abc import AsyncIterator, Iterable
from typing import TypeVar

import msgspec
from cachetools import LRUCache

from soundfix.cluster.cells import reads
from soundfix.cluster.cells.client import CellClient
from soundfix.cluster.cells.reads import AsOf, CellIncident, Found, StoredLine
from soundfix.cluster.cells.stamps import Stamps
from soundfix.cluster.serving.calls import Call
from soundfix.cluster.serving.replica import Replica
from soundfix.cluster.tasks import all_of
from soundfix.model.ids import Letter, is_id, number_of
from soundfix.store.cells import ROOT, cell_of
from soundfix.store.cuts import START, VIEW_PREFIX, CellView, decode_view
from soundfix.store.queries import Box, Line, Page, Query, StoredIncident, overlap, page_after

_Item = TypeVar("_Item")

# Stamping an old line reads a block on the event loop. This many hold it for a few milliseconds.
_STAMPS_A_TURN = 20
_FIRST_CURSORS_KEPT = 20_000  # more than a tool's outbox can owe
_SEED_EPOCH = 1
# Better ties may restate a sound, which may itself be outside its region. Both are far less than this.
_SLACK_M = 5000.0
_METRES_PER_DEGREE = 111_000.0


class SiteHistory:
    """Every coroutine may raise `Unavailable`, which names the cell that does not answer."""

    def __init__(self, root: Replica, cells: CellClient, stamps: Stamps) -> None:
        self._root, self._cells, self._stamps = root, cells, stamps
        self._first_cursors: LRUCache[str, int] = LRUCache(_FIRST_CURSORS_KEPT)
        self._restated: dict[int, tuple[tuple[int, int], bool]] = {}
        """By cell: its last answer, and the two epochs that it compared."""

    async def ask(self, cell: int, request: Call[AsOf[_Item]]) -> _Item:
        """Return a cell's answer once the site's feed has caught up with it."""
        answer = await self._cells.ask(cell, request)
        await self._stamps.until_cut(cell, *answer.point)
        return answer.value

    async def every_cell(self) -> list[int]:
        """Return the root and every cell that any node may know of."""
        await self._root.barrier()
        return [ROOT, *self._cells.specs]

    async def event(self, event: str) -> Line | None:
        """See `Service.event`."""
        if (cell := await self._cell_of(event, "e")) is None:
            return None
        found = await self.ask(cell, reads.GetEvent(event))
        return self._line(cell, found) if found else None

    async def incident(self, incident: str) -> StoredIncident | None:
        """See `Service.incident`."""
        if (cell := await self._cell_of(incident, "i")) is None:
            return None
        found = await self.ask(cell, reads.GetIncident(incident))
        return await self._incident(cell, found) if found else None

    async def events(self, query: Query) -> Page[Line]:
        """See `Service.events`."""
        page = await self._search(query, reads.FindEvents(query))
        return Page([self._line(*item) async for item in _in_turns(page.items)], page.next)

    async def incidents(self, query: Query) -> Page[StoredIncident]:
        """See `Service.incidents`."""
        page = await self._search(query, reads.FindIncidents(query))
        return Page([await self._incident(*item) async for item in _in_turns(page.items)], page.next)

    async def incident_ids(self, query: Query, after_cursor: int) -> list[str]:
        """See `Service.incident_ids`."""
        lists = await all_of(
            self.ask(cell, reads.ListIncidents(query, self._stamps.local_cursor(cell, after_cursor)))
            for cell in await self.cells_with_feeds()
        )
        names = (name for names in lists for name in names)
        return [name for _, name in sorted([(self.first_cursor(n), n) async for n in _in_turns(names)])]

    async def restated_since(self, epoch: int) -> tuple[int, bool]:
        """See `Service.restated_since`. A cell is asked only if it has had an epoch since it was last."""
        await self._root.barrier()
        in_force = self._stamps.epoch
        then, now = self._stamps.local_epochs(min(epoch, in_force)), self._stamps.local_epochs(in_force)
        founded = _SEED_EPOCH if epoch else 0
        moved = await all_of(self._has_restated(cell, then.get(cell, founded), now[cell]) for cell in now)
        return in_force, any(moved)

    def first_cursor(self, name: str) -> int:
        """See `Service.first_cursor`."""
        if name not in self._first_cursors:
            self._first_cursors[name] = self._stamps.site_cursor(cell_of(name), number_of(name))[0]
        return self._first_cursors[name]

    async def _has_restated(self, cell: int, then: int, now: int) -> bool:
        if then >= now:
            return False
        compared, restated = self._restated.get(cell, (START, False))
        if compared != (then, now):
            restated = await self.ask(cell, reads.HasRestated(then))
            self._restated[cell] = (then, now), restated
        return restated

    async def _cell_of(self, name: str, letter: Letter) -> int | None:
        if not is_id(name, letter):
            return None
        cell = cell_of(name)
        return cell if cell in self._cells.specs or cell in await self.every_cell() else None

    async def cells_with_feeds(self) -> list[int]:
        """Return the cells that have been cut. One that is only starting has nothing to show yet."""
        await self._root.barrier()
        site = self._root.ledger.state.site
        return sorted(site.cells) if site else [ROOT]

    async def _search(self, query: Query, request: Call[AsOf[Found[_Item]]]) -> Page[tuple[int, _Item]]:
        """Return the site's page, with each item's cell. Every cell reads `Query.page` alike."""
        cells = [
            cell
            for cell in await self.cells_with_feeds()
            if cell == ROOT or may_hold(self._view(cell), query)
        ]
        pages = await all_of(self.ask(cell, request) for cell in cells)
        found = [
            (key, cell, item) for cell, page in zip(cells, pages, strict=True) for key, item in page.items
        ]
        found.sort(key=lambda each: each[0], reverse=query.newest_first)
        has_more = len(found) > query.limit or any(page.has_more for page in pages)
        del found[query.limit :]
        return Page([(cell, item) for _, cell, item in found], page_after(found[-1][0]) if has_more else None)

    def _view(self, cell: int) -> CellView:
        return decode_view(self._root.ledger.setting(f"{VIEW_PREFIX}{cell}").value)

    def _line(self, cell: int, stored: StoredLine) -> Line:
        return self._stamps.line(cell, Line.of(*stored))

    async def _incident(self, cell: int, found: CellIncident) -> StoredIncident:
        summary, delayed = found.summary, found.summary.delayed
        async for event in _in_turns(reversed(found.prompt)):
            if not (delayed := bool(self._stamps.location(cell, event).delayed)):
                break
        cursor, published_s = self._stamps.site_cursor(cell, int(summary.cursor))
        return msgspec.structs.replace(
            summary,
            cursor=str(cursor),
            published=summary.published if published_s is None else published_s,
            delayed=delayed,
            last_event_cursor=summary.last_event and str(self.first_cursor(summary.last_event)),
        )


def may_hold(view: CellView, query: Query) -> bool:
    """Return whether a cell's history may have anything in a query's box."""
    if query.bbox is None:
        return True
    regions = view.regions.values()
    if view.reach.keys() - {"", *(region.frame for region in regions)}:
        return True  # What it published in a frame that is gone may have been restated to anywhere.
    near = Query(bbox=_widened(query.bbox, query.frame is None), frame=query.frame)
    assert near.bbox
    published = view.reach.get(query.frame or "")
    return bool(published and overlap(published, near.bbox)) or any(map(near.overlaps, regions))


def _widened(box: Box, in_degrees: bool) -> Box:
    west, south, east, north = box
    if not in_degrees:
        return west - _SLACK_M, south - _SLACK_M, east + _SLACK_M, north + _SLACK_M
    up = _SLACK_M / _METRES_PER_DEGREE
    across = up / math.cos(math.radians(min(max(abs(south), abs(north)) + up, 90.0)))
    if (east - west if west <= east else east - west + 360) + 2 * across >= 360:
        return -180.0, south - up, 180.0, north + up
    return (west - across + 180) % 360 - 180, south - up, (east + across + 180) % 360 - 180, north + up


async def _in_turns(items: Iterable[_Item]) -> AsyncIterator[_Item]:
    for count, item in enumerate(items, 1):
        yield item
        if count % _STAMPS_A_TURN == 0:
            await asyncio.sleep(0)
