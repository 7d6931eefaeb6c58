"""Finds the sounds that were published far from a tool's sections, but that new ties have put in them."""

import asyncio
import dataclasses
from collections.abc import Sequence

from soundfix.cluster.errors import Unavailable
from soundfix.cluster.service import Service
from soundfix.cluster.tasks import Tasks
from soundfix.connectors.sections import Section, box_of
from soundfix.store.queries.types import MAX_PAGE, Line, Page, Query

_RETRY_S = 5.0


class Arrivals:
    """One search of all history, newest first. It reads a page ahead, so that no alert waits for it."""

    def __init__(
        self, service: Service, tasks: Tasks, sections: Sequence[Section], kinds: tuple[str, ...]
    ) -> None:
        self._service, self._tasks = service, tasks
        self._query = Query(kinds=kinds, bbox=box_of(sections), newest_first=True, limit=MAX_PAGE)
        self._reading = tasks.create_task(self._read(None))
        self.has_ended = False

    def take(self, cursor: int) -> list[Line]:
        """Return the restated lines of the next page, once it is read and the tool's cursor has passed it."""
        if not self._reading.done():
            return []
        page = self._reading.result()
        if any(line.cursor > cursor for line in page.items):
            return []
        self.has_ended = page.next is None
        if page.next:
            self._reading = self._tasks.create_task(self._read(page.next))
        return [line for line in page.items if line.location.as_published]

    def cancel(self) -> None:
        """End the search early."""
        self._reading.cancel()

    async def _read(self, page: str | None) -> Page[Line]:
        while True:
            try:
                return await self._service.events(dataclasses.replace(self._query, page=page))
            except Unavailable:  # Old history may have to come from another node.
                await asyncio.sleep(_RETRY_S)
