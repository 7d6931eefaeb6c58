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

from bench.promises import record
from bench.promises.followers import FAILURES
from bench.promises.site import Site

_TICK_S = 0.005
_PATIENCE_S = 0.25  # then the next node is asked too, and the first may still answer
_ANSWER_TIMEOUT_S = 15.0  # longer than a pause, so that a woken node's late answer is heard
_AVOID_S = 1.0
_MAX_OPEN_BATCHES = 64
_MAX_BATCH_LINES = 1000
_REPEAT_EVERY = 20  # batches; such a one goes to two nodes at once, as if an answer had been lost
_LATE_REPEAT_EVERY = 200  # batches; one from half the run ago then goes again, which only the archive knows


class Batch(NamedTuple):
    first: int
    lines: list[bytes]


def due_lines(world: Path) -> Iterator[tuple[float, bytes]]:
    """Yield each report as its array would send it, with the time at which it falls due."""
    with (world / "reports.jsonl").open("rb") as file:
        for line in file:
            report, _, received = line.rpartition(b',"received":')
            yield float(received.rstrip(b"}\n")), report + b"}\n"


class Gateway:
    def __init__(self, site: Site, session: aiohttp.ClientSession, folder: Path) -> None:
        self._site = site
        self._session = session
        self._folder = folder
        self._room = asyncio.Semaphore(_MAX_OPEN_BATCHES)
        self._tasks = asyncio.TaskGroup()
        self._tried_s: dict[str, float] = {}
        """When each node that is failing was last tried."""

    async def play(self) -> None:
        """Return once every report is acknowledged, and every attempt has ended."""
        lines, first = due_lines(self._folder / "world"), 0
        coming, old = next(lines, None), []
        async with self._tasks:
            for number in itertools.count():
                if coming is None:
                    return
                await asyncio.sleep(max(coming[0] - time.time(), _TICK_S))
                await self._room.acquire()
                batch = Batch(first, [coming[1]])
                while (coming := next(lines, None)) and len(batch.lines) < _MAX_BATCH_LINES:
                    if coming[0] > time.time():
                        break
                    batch.lines.append(coming[1])
                first += len(batch.lines)
                self._tasks.create_task(self._deliver(batch, number))
                if number % _LATE_REPEAT_EVERY == 0:
                    old.append(batch)
                    node = self._site.after(self._site.names[0], len(old))
                    self._tasks.create_task(self._attempt(old[len(old) // 2], node, asyncio.Event()))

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
        send = record.Send(batch.first, len(batch.lines), node, time.time(), 0.0, record.NO_ANSWER)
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
