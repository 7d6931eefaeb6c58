"""Sends a world's reports when they fall due, and again to other nodes until they are acknowledged.

The load is open-loop: a slow service gets larger batches, and never fewer reports.
"""

import asyncio
import contextlib
import itertools
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import aiohttp
import msgspec
import numpy as np

from bench.promises import record
from bench.promises.followers import FAILURES
from bench.promises.site import Site
from soundfix.simulator.world import load_world

_TICK_S = 0.005
_PATIENCE_S = 0.25  # then the next node is asked too, and the first may still answer
_ANSWER_TIMEOUT_S = 15.0  # longer than a pause, so that a woken node's late answer is heard
_AVOID_S = 1.0
_MAX_OPEN_BATCHES, _MAX_OPEN_DISTRICT_BATCHES = 64, 8
_MAX_BATCH_LINES = 1000
_REPEAT_EVERY = 20  # batches; such a one goes to two nodes at once, as if an answer had been lost


class Batch(NamedTuple):
    rows: list[int]
    lines: list[bytes]


def due_lines(world: Path) -> Iterator[tuple[float, bytes]]:
    """Yield each report as its array would send it, with the time at which it falls due."""
    with (world / "reports.jsonl").open("rb") as file:
        for line in file:
            report, _, received = line.rpartition(b',"received":')
            yield float(received.rstrip(b"}\n")), report + b"}\n"


def districts_of(folder: Path, across: int) -> list[set[str]]:
    """Return the arrays of `across` by `across` gateways, which each serve one stretch of forest."""
    world = load_world(folder / "world")
    arrays, firsts = np.unique(world.placements["array"], return_index=True)
    x_m, y_m = world.placements["position_m"][firsts, :2].T
    names = np.array(world.roster.arrays.names)[arrays]
    strips = np.array_split(np.argsort(x_m), across)
    blocks = (block for strip in strips for block in np.array_split(strip[np.argsort(y_m[strip])], across))
    districts = [set(names[block].tolist()) for block in blocks]
    districts[0] |= set(world.roster.arrays.names).difference(*districts)
    return districts


class Gateway:
    """With `arrays` it sends only theirs, so that a cell that is down holds up only its own gateways."""

    def __init__(
        self, site: Site, session: aiohttp.ClientSession, folder: Path, arrays: set[str] | None = None
    ) -> None:
        self._arrays = arrays
        self._site = site
        self._session = session
        self._folder = folder
        self._room = asyncio.Semaphore(_MAX_OPEN_DISTRICT_BATCHES if arrays else _MAX_OPEN_BATCHES)
        self._tasks = asyncio.TaskGroup()
        self._tried_s: dict[str, float] = {}
        """When each node that is failing was last tried."""

    async def play(self) -> None:
        """Return once every report is acknowledged, and every attempt has ended."""
        lines = (
            (due_s, line, row)
            for row, (due_s, line) in enumerate(due_lines(self._folder / "world"))
            if self._arrays is None or msgspec.json.decode(line)["array"] in self._arrays
        )
        coming = next(lines, None)
        async with self._tasks:
            for number in itertools.count():
                if coming is None:
                    return
                await asyncio.sleep(max(coming[0] - time.time(), _TICK_S))
                await self._room.acquire()
                batch = Batch([coming[2]], [coming[1]])
                while (coming := next(lines, None)) and len(batch.lines) < _MAX_BATCH_LINES:
                    if coming[0] > time.time():
                        break
                    batch.lines.append(coming[1])
                    batch.rows.append(coming[2])
                self._tasks.create_task(self._deliver(batch, number))

    async def _deliver(self, batch: Batch, number: int) -> None:
        names, acknowledged = self._site.names, asyncio.Event()
        ring = [names[(number + step) % len(names)] for step in range(len(names))]
        # A failing node still gets a copy now and then, to show what it does with one and when it is back.
        spare = [name for name, tried_s in self._tried_s.items() if time.monotonic() > tried_s + _AVOID_S]
        self._tried_s.update(dict.fromkeys(spare, time.monotonic()))
        for node in spare + ring[-1:] * (number % _REPEAT_EVERY == 0):
            self._tasks.create_task(self._attempt(batch, node, acknowledged))
        pause_s = _PATIENCE_S
        while not acknowledged.is_set():
            for node in sorted(ring, key=self._tried_s.__contains__):
                attempt = self._tasks.create_task(self._attempt(batch, node, acknowledged))
                await _first_of(attempt, acknowledged, _PATIENCE_S)
                if acknowledged.is_set():
                    break
                self._tried_s.setdefault(node, time.monotonic())
            else:
                await _first_of(None, acknowledged, pause_s)
                pause_s = min(2 * pause_s, _AVOID_S)
        self._room.release()

    async def _attempt(self, batch: Batch, node: str, acknowledged: asyncio.Event) -> None:
        send = record.Send(batch.rows[0], len(batch.lines), node, time.time(), 0.0, record.NO_ANSWER)
        send.scattered = batch.rows if self._arrays else []
        url, headers = f"{self._site.urls[node]}/v1/reports", self._site.bearer("device")
        with contextlib.suppress(*FAILURES):
            async with (
                asyncio.timeout(_ANSWER_TIMEOUT_S),
                self._session.post(url, data=b"".join(batch.lines), headers=headers) as answer,
            ):
                if answer.ok:
                    send.accepted = (await answer.json())["accepted"]
                    acknowledged.set()
                send.status, send.retry_after = answer.status, "Retry-After" in answer.headers
        send.end_s = time.time()
        if send.status == 200 and send.end_s < send.start_s + _PATIENCE_S:
            self._tried_s.pop(node, None)
        record.append(self._folder, send)


async def _first_of(attempt: asyncio.Task | None, acknowledged: asyncio.Event, timeout_s: float) -> None:
    waiting = asyncio.create_task(acknowledged.wait())
    await asyncio.wait({attempt or waiting, waiting}, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
    waiting.cancel()
