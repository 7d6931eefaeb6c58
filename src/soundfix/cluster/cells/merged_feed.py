"""The site's feed on one node: the cells' lines in the order of the cuts, restamped.

Until the first cut it passes on the root's own feed. After that it pulls lines only from the cells that some
watch may want, so a node with no clients pulls nothing.

Invariant: listeners, and `_batches`, have been given every line with covered_from < cursor <= `cursor` that
may pass a watch's filter.
"""

import asyncio
import contextlib
import itertools
import time
from collections import deque
from collections.abc import AsyncIterator, Callable, Iterable, Iterator, Sequence
from typing import NamedTuple, NoReturn

from soundfix.cluster.cells.client import CellClient
from soundfix.cluster.cells.feed_source import DEGREES, PullLines
from soundfix.cluster.cells.stamps import Stamps
from soundfix.cluster.errors import Unavailable
from soundfix.cluster.service import Service
from soundfix.cluster.serving.feed import EVERYTHING, Listener, Watch
from soundfix.model.location import Location, RegionState
from soundfix.store.cells import ROOT
from soundfix.store.cuts import VIEW_PREFIX, CellView, Segment, decode_view
from soundfix.store.ledger import Outcome
from soundfix.store.queries import FeedFilter, Line, overlap
from soundfix.store.records import Cut, Record, cut_at_reports, decode_location

# Lines of the watched cells in one round of pulls. Restamping them all holds the event loop for 25 ms.
_LIVE_LINES, _CATCH_UP_LINES = 4000, 2000
_MAX_SEGMENTS = 4096
# Time to ask all three replicas of a cell. After it, the clients of the other cells go on without it.
_LIVE_PATIENCE_S = 0.3
# Delivered lines are kept for longer than a pull takes, so that a client can always overtake the live ones.
_KEEP_S = 3.0
# Past this many filters, trying each costs a cell more than sending everything.
_MAX_FILTERS = 16


class _Batch(NamedTuple):
    after: int
    through: int
    lines: list[Line]
    delivered_s: float


class MergedFeed:
    """It is the one listener of the root's own feed."""

    def __init__(self, root: Service, cells: CellClient, stamps: Stamps) -> None:
        self._listeners: list[Listener] = []
        self.views: dict[int, CellView] = {}
        """By cell, as of the last cut."""
        self._root, self._cells, self._stamps = root, cells, stamps
        self._state = root.replica.ledger.state
        self._delivered = self._state.site.cursor if self._state.site else 0
        self._regions: list[RegionState] = []
        self._region_changes: deque[tuple[int, list[RegionState]]] = deque()
        """Every region's state, each time with the cursor after which listeners are to hear of it."""
        self._watches: set[Watch] = set()
        self._filters: dict[int, list[FeedFilter]] = {}
        self._batches: deque[_Batch] = deque()
        self._was_cut, self._advanced = asyncio.Event(), asyncio.Event()
        keys = (key for key in root.replica.ledger.settings if key.startswith(VIEW_PREFIX))
        self._read_views(int(key.removeprefix(VIEW_PREFIX)) for key in keys)
        if self._state.site:
            root.note_cut(self._state.site.cells[ROOT][0])
        root.replica.observers.append(self._observe)
        root.tail.listeners.append(self)

    @property
    def cursor(self) -> int:
        """The last line that listeners have been given, or that no watch wanted."""
        return self._delivered if self._state.site else self._state.cursor

    @property
    def region_states(self) -> list[RegionState]:
        """As of the last cut."""
        return self._regions if self._state.site else self._state.regions

    def lines(self, lines: Sequence[Line]) -> None:
        """Hear the root's own lines. In a divided site they wait for a cut, as any cell's do."""
        for listener in [] if self._state.site else list(self._listeners):
            listener.lines(lines)

    def regions(self, regions: Sequence[RegionState]) -> None:
        """Hear the root's own regions; likewise."""
        for listener in [] if self._state.site else list(self._listeners):
            listener.regions(regions)

    def cut_off(self) -> None:
        """Pass on that the node has stopped being ready."""
        for listener in list(self._listeners):
            listener.cut_off()

    def subscribe(self, listener: Listener, watches: bool) -> Callable[[], None]:
        """Add a listener, which wants everything unless it keeps watches. Call the result to stop."""
        stack = contextlib.ExitStack()
        self._listeners.append(listener)
        stack.callback(self._listeners.remove, listener)
        if not watches:
            stack.enter_context(self._pulling_for(Watch(EVERYTHING, listener.cut_off)))
        return stack.close

    @contextlib.asynccontextmanager
    async def watching(self, watch: Watch) -> AsyncIterator[None]:
        """Keep a watch. The block begins once it covers everything after `cursor`."""
        with self._pulling_for(watch):
            while self.cursor < watch.covered_from:
                await self._advanced.wait()
            yield

    async def lines_after(self, cursor: int, limit: int) -> list[Line]:
        """Return the next lines of the whole feed; none only if there are none yet."""
        lines: list[Line] = []
        while not lines and limit and cursor < self.cursor:
            lines, cursor = await self._read(cursor, limit, limit, EVERYTHING)
        return lines

    async def lines_for(self, watch: Watch, cursor: int, limit: int) -> tuple[list[Line], int]:
        """Return the next lines that may pass a watch's filter, and the cursor that they go up to."""
        if self._batches and cursor >= max(watch.covered_from, self._batches[0].after):
            batches = (batch.lines for batch in self._batches if batch.through > cursor)
            lines = [line for line in itertools.chain(*batches) if line.cursor > cursor][:_LIVE_LINES]
            return lines, lines[-1].cursor if len(lines) == _LIVE_LINES else self.cursor
        return await self._read(cursor, limit, _CATCH_UP_LINES, watch.wanted)

    async def run(self) -> NoReturn:
        """Deliver until cancelled."""
        while True:
            while self._region_changes and self._region_changes[0][0] <= self._delivered:
                _, regions = self._region_changes.popleft()
                for listener in list(self._listeners):
                    listener.regions(regions)
            stop = self._region_changes[0][0] if self._region_changes else self._stamps.cursor
            if self.cursor < stop:
                await self._deliver(stop)
            else:
                self._was_cut.clear()
                await self._was_cut.wait()

    @contextlib.contextmanager
    def _pulling_for(self, watch: Watch) -> Iterator[None]:
        watch.covered_from = self._stamps.cursor
        self._watches.add(watch)
        self._filters.clear()
        try:
            yield
        finally:
            self._watches.remove(watch)
            self._filters.clear()

    async def _deliver(self, stop: int) -> None:
        after, lines, through = self._delivered, list[Line](), stop
        if self._watches:
            segments, through = self._plan(after, stop, _LIVE_LINES, self._watched)
            lines, failures = await self._pull(segments, self._watched, _LIVE_PATIENCE_S)
            for watch in list(self._watches) if failures else ():
                if any(self._wants(watch.wanted, cell) for cell in failures):
                    watch.covered_from = max(watch.covered_from, through)
                    watch.on_gap()
        self._delivered, now_s = through, time.monotonic()
        self._batches.append(_Batch(after, through, lines, now_s))
        while self._batches[0].delivered_s < now_s - _KEEP_S:
            self._batches.popleft()
        for listener in list(self._listeners) if lines else ():
            listener.lines(lines)
        self._advanced.set()
        self._advanced.clear()

    async def _read(self, cursor: int, limit: int, budget: int, wanted: FeedFilter) -> tuple[list[Line], int]:
        """Read up to `limit` lines from before the division, or else `budget` lines of the wanted cells."""
        site = self._state.site
        if site is None or cursor < site.divided_at[0]:
            end = site.divided_at[0] if site else self.cursor
            lines = [line for line in await self._root.tail.lines_after(cursor, limit) if line.cursor <= end]
            return lines, lines[-1].cursor if lines else end

        def filters_for(cell: int) -> list[FeedFilter]:
            return [wanted] if self._wants(wanted, cell) else []

        segments, through = self._plan(cursor, self._delivered, budget, filters_for)
        lines, failures = await self._pull(segments, filters_for, None)
        for failure in failures.values():
            raise failure
        return lines, max(through, cursor)

    def _plan(
        self, after: int, stop: int, budget: int, filters_for: Callable[[int], list[FeedFilter]]
    ) -> tuple[list[Segment], int]:
        """Return the wanted cells' next segments, trimmed to fit, and the cursor that they go up to."""
        wanted, through = list[Segment](), after
        for count, segment in enumerate(self._stamps.segments_after(after)):
            if segment.site_after >= stop:
                break
            if not budget or count == _MAX_SEGMENTS:
                return wanted, through
            first, through = max(segment.site_after, after), min(segment.site_last, stop)
            if filters_for(segment.cell):
                through = min(through, first + budget)
                budget -= through - first
                wanted.append(segment.between(first, through))
        return wanted, stop if budget else through

    async def _pull(
        self,
        segments: list[Segment],
        filters_for: Callable[[int], list[FeedFilter]],
        patience_s: float | None,
    ) -> tuple[list[Line], dict[int, Unavailable]]:
        """Return the segments' lines in the site's order, and why any cell did not give its own."""
        requests: dict[int, PullLines] = {}
        for segment in segments:
            if segment.cell not in requests:
                requests[segment.cell] = PullLines(segment.after, 0, filters_for(segment.cell))
            requests[segment.cell].last = segment.last
        pulled: dict[int, deque[tuple[Location, bytes, tuple[Location, ...]]]] = {}
        failures: dict[int, Unavailable] = {}

        async def pull(cell: int) -> None:
            found = pulled[cell] = deque()
            try:
                async with asyncio.timeout(patience_s):
                    reply = await self._cells.ask(cell, requests[cell])
            except (Unavailable, TimeoutError) as error:
                failures[cell] = Unavailable(str(error))
                return
            for json, earlier in reply:
                before, reports, after = cut_at_reports(json)
                found.append((decode_location(before + after), reports, earlier))

        await asyncio.gather(*map(pull, requests))
        lines = []
        for segment in segments:
            found = pulled[segment.cell]
            while found and int(found[0][0].cursor) <= segment.last:
                lines.append(self._stamps.stamped(segment, *found.popleft()))
        return lines, failures

    def _wants(self, wanted: FeedFilter, cell: int) -> bool:
        # Cell 0 may revise an event from before the division, and so from anywhere. It is never far.
        if wanted.box is None or cell == ROOT:
            return True
        reach = self.views[cell].reach.get(wanted.frame or DEGREES) if cell in self.views else None
        return reach is not None and overlap(reach, wanted.box)

    def _watched(self, cell: int) -> list[FeedFilter]:
        if cell not in self._filters:
            filters = {watch.wanted for watch in self._watches if self._wants(watch.wanted, cell)}
            too_many = len(filters) > _MAX_FILTERS or EVERYTHING in filters
            self._filters[cell] = [EVERYTHING] if too_many else list(filters)
        return self._filters[cell]

    def _observe(self, record: Record, outcome: Outcome) -> None:
        if not (isinstance(record, Cut) and outcome.taken and (site := self._state.site)):
            return
        if record.number == 1:
            self._delivered = site.cursor
            self._read_views([ROOT])
        if record.views:
            self._read_views(change.cell for change in record.views)
        if any(change.regions or change.removed for change in record.views):
            before = outcome.segments[0].site_after if outcome.segments else site.cursor
            self._region_changes.append((before, self._regions))
        self._root.note_cut(site.cells[ROOT][0])
        self._was_cut.set()

    def _read_views(self, cells: Iterable[int]) -> None:
        for cell in cells:
            self.views[cell] = decode_view(self._root.replica.ledger.setting(f"{VIEW_PREFIX}{cell}").value)
            self._filters.pop(cell, None)
        self._regions = [region for _, view in sorted(self.views.items()) for region in view.regions.values()]
