"""The root's leader asks every replica of every cell how far it has got, and commits the cuts.

It works in rounds, each with at most one cut. A replica that had new lines is asked again when the next round
begins. One with nothing new holds the question, so a quiet site's lines are cut at once.
"""

import asyncio
import contextlib
import time
from collections.abc import Callable, Mapping
from typing import NoReturn

from soundfix.cluster.cells.client import CellClient
from soundfix.cluster.cells.cutter import LAG_S, Cutter, Pace
from soundfix.cluster.cells.feed_source import AskProgress
from soundfix.cluster.errors import Unavailable
from soundfix.cluster.service import Service
from soundfix.store.cells import ROOT
from soundfix.store.cuts import START, CellView
from soundfix.store.records import Cut, Run, ViewChange

# A cut waits up to this share of its round for the replicas that were asked at the start.
_GATHER_SHARE = 0.4
_RETRY_S = 0.1
# A cut that has not come back by then is drawn up again. Only one of the two can count.
_COMMIT_PATIENCE_S, _PATIENT_ROUND_TRIPS = 0.2, 3
_RECOMMIT_S = 0.01


class Sequencer:
    """`run` is for `Service.while_leading`. It does nothing until the site has a cell."""

    def __init__(self, root: Service, cells: CellClient, views: Mapping[int, CellView]) -> None:
        self.directory_version: Callable[[], int] = lambda: 0
        self._root, self._cells, self._views = root, cells, views
        self._state = root.replica.ledger.state
        self._news, self._round_begun, self._gathered = asyncio.Event(), asyncio.Event(), asyncio.Event()
        self._resting: set[tuple[int, str]] = set()
        """The replicas that are to be asked when the next round begins."""
        self._awaited: set[tuple[int, str]] = set()
        """Those that were asked when this one began, and have yet to answer."""

    def wake(self) -> None:
        """Take note that the cells have changed."""
        self._news.set()

    async def run(self) -> NoReturn:
        """Cut until cancelled."""
        while self._state.site is None:
            self._news.clear()
            await (self._commit([], []) if self._cells.specs else self._news.wait())
        cutter, pace = Cutter(), Pace(self._state.site.cursor, time.monotonic())
        while True:
            specs = self._cells.specs
            replicas = {number: [member.node for member in spec.members] for number, spec in specs.items()}
            # Cell 0's lines come before the cut in the same log, so every node that has the cut has them.
            replicas[ROOT] = [self._root.name]
            cutter.set_replicas(replicas, time.monotonic())
            async with asyncio.TaskGroup() as tasks:
                askers = [
                    tasks.create_task(self._keep_asking(cutter, cell, node))
                    for cell, nodes in replicas.items()
                    for node in nodes
                ]
                while self._cells.specs is specs:
                    await self._round(
                        cutter, pace.gap_s(self._state.site.cursor, len(specs), time.monotonic())
                    )
                for asker in askers:
                    asker.cancel()

    async def _round(self, cutter: Cutter, gap_s: float) -> None:
        self._awaited, self._resting = self._resting, set()
        self._round_begun.set()
        self._round_begun.clear()
        end_s = time.monotonic() + gap_s
        if self._awaited:
            self._gathered.clear()
            await _wait(self._gathered, _GATHER_SHARE * gap_s)
        else:
            await _wait(self._news, LAG_S)
            end_s = time.monotonic() + gap_s
        while not await self._cut(cutter) and await _wait(self._news, end_s - time.monotonic()):
            if time.monotonic() > end_s:
                return
        await asyncio.sleep(end_s - time.monotonic())

    async def _cut(self, cutter: Cutter) -> bool:
        """Return whether there was anything to cut."""
        assert self._state.site
        self._news.clear()
        runs, views = cutter.propose(self._state.site, self._views, time.monotonic())
        if runs or views:
            await self._commit(runs, views)
        return bool(runs or views)

    async def _commit(self, runs: list[Run], views: list[ViewChange]) -> None:
        replica, site = self._root.replica, self._state.site
        cut = Cut(site.num_cuts + 1 if site else 1, self._root.now_s(), runs, views, self.directory_version())
        try:
            async with asyncio.timeout(
                _COMMIT_PATIENCE_S + _PATIENT_ROUND_TRIPS * replica.forwarder.round_trip_s
            ):
                await replica.commit(cut)
        except (Unavailable, TimeoutError):
            await asyncio.sleep(_RECOMMIT_S)

    async def _keep_asking(self, cutter: Cutter, cell: int, node: str) -> NoReturn:
        regions_at = -1
        while True:
            assert self._state.site
            question = AskProgress(self._state.site.cells.get(cell, START), regions_at)
            try:
                progress = await self._cells.ask_replica(cell, node, question)
            except Unavailable:
                cutter.lose(cell, node)
                self._note_answer(cell, node)
                await asyncio.sleep(_RETRY_S)
                continue
            cutter.hear(cell, node, progress)
            regions_at = progress.regions_at
            if progress.runs or progress.regions is not None:
                self._note_answer(cell, node)
            if progress.runs:
                self._resting.add((cell, node))
                await self._round_begun.wait()

    def _note_answer(self, cell: int, node: str) -> None:
        self._news.set()
        self._awaited.discard((cell, node))
        if not self._awaited:
            self._gathered.set()


async def _wait(event: asyncio.Event, timeout_s: float) -> bool:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            await event.wait()
    return event.is_set()
