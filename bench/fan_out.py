"""How long the feed takes to reach many clients of one node, and what that costs the node.

    python -m bench.fan_out fernmoor|park [--design hub|queues] [--clients N]

The node is real, with a script for its core. A wait runs from the node's applying a line to a client's
reading it. The clients are one other process, so its own queueing is in the wait too.
"""

import asyncio
import json
import multiprocessing
import random
import re
import resource
import tempfile
import time
from array import array
from dataclasses import dataclass
from pathlib import Path

import click
import numpy as np
import uvloop
from aiohttp import web

from bench.alternatives.queue_per_client import Queues
from tests.support.web.scripted import Node

REVISIONS = 3
REPORTS = [(f"a{number:04d}", 3, 10_000 + number) for number in range(12)]
COMMIT_GAP_S = 0.004  # lines that are decided during one commit share the next
SETTLE_S = 1.0
CURSOR = re.compile(rb"\nid: (\d+)\n")


@dataclass(frozen=True)
class Site:
    clients: int
    lines_per_s: float
    side_m: float
    watched_m: float | None  # the side of each client's area; None takes everything


SITES = {"fernmoor": Site(200, 90, 7750, None), "park": Site(2000, 2250, 38_700, 2000)}


class Reader(asyncio.Protocol):
    """Notes when each line arrives, as cheaply as it can."""

    def __init__(self, arrivals):
        self._arrivals, self._rest = arrivals, b""
        self.answered = asyncio.Event()

    def data_received(self, data):
        now_s = time.monotonic()
        whole, end, self._rest = (self._rest + data).rpartition(b"\n\n")
        for cursor in CURSOR.findall(b"\n" + whole + end):
            self._arrivals.extend((int(cursor) % 10**9, now_s))
        self.answered.set()


def listen(port, site, num_clients, seed, pipe):
    async def run():
        loop, rng, arrivals = asyncio.get_running_loop(), random.Random(seed), array("d")
        for _ in range(num_clients):
            query = ""
            if site.watched_m:
                x, y = (rng.uniform(0, site.side_m - site.watched_m) for _ in range(2))
                query = f"frame=f1&bbox={x},{y},{x + site.watched_m},{y + site.watched_m}"
            transport, reader = await loop.create_connection(lambda: Reader(arrivals), "127.0.0.1", port)
            transport.write(
                f"GET /v1/feed?{query} HTTP/1.1\r\nHost: n1\r\nAuthorization: Bearer viewer\r\n\r\n".encode()
            )
            await reader.answered.wait()
        pipe.send(None)
        await asyncio.to_thread(pipe.recv)
        pipe.send(arrivals)

    uvloop.run(run())


class Stopwatch:
    """The first listener, so that it hears of a line before any client is written to."""

    def __init__(self):
        self.applied_s = {}

    def lines(self, lines):
        self.applied_s.update(dict.fromkeys((lines.lines.heads["cursor"] % 10**9).tolist(), time.monotonic()))

    def regions(self, regions):
        pass

    def cut_off(self):
        pass


async def publish(node, site, duration_s, rng):
    """Open loop: lines fall due at Poisson times however slow the node is."""
    due_s, end_s, previous = time.monotonic(), time.monotonic() + duration_s, None
    while due_s < end_s:
        await asyncio.sleep(max(due_s - time.monotonic(), COMMIT_GAP_S))
        lines = []
        while due_s <= min(time.monotonic(), end_s):
            if previous is None or previous.revision == REVISIONS:
                previous = node.line(
                    rng.uniform(0, site.side_m), rng.uniform(0, site.side_m), reports=REPORTS
                )
            else:
                previous = node.line(previous.x + 1, previous.y, revises=previous)
            lines.append(previous)
            due_s += rng.expovariate(site.lines_per_s)
        node.decide(lines)
    await asyncio.sleep(SETTLE_S)
    if node.service.cursor < node.cursor:
        raise click.ClickException("the node could not keep up")


async def serve_queues(node):
    queues, app = Queues(), web.Application()
    node.service.subscribe(queues)
    app.router.add_get("/v1/feed", queues.feed)
    runner = web.AppRunner(app, access_log=None, handler_cancellation=True)
    await runner.setup()
    await web.TCPSite(runner, "127.0.0.1", 0).start()
    return runner.addresses[0][1]


async def measure(folder, site, design, num_clients, duration_s, seed):
    node, stopwatch = Node(folder), Stopwatch()
    async with node.serving():
        node.service.feed.listeners.insert(0, stopwatch)
        port = await serve_queues(node) if design == "queues" else node.port
        ours, theirs = multiprocessing.Pipe()
        clients = multiprocessing.get_context("spawn").Process(
            target=listen, args=(port, site, num_clients, seed, theirs), daemon=True
        )
        clients.start()
        await asyncio.to_thread(ours.recv)
        began_cpu_s = time.thread_time()
        await publish(node, site, duration_s, random.Random(seed))
        busy = (time.thread_time() - began_cpu_s) / duration_s
        ours.send(None)
        arrivals = np.reshape(await asyncio.to_thread(ours.recv), (-1, 2))
        await asyncio.to_thread(clients.join)
    figures = {
        "lines": len(stopwatch.applied_s),
        "deliveries": len(arrivals),
        "event_loop_busy": round(busy, 3),
    }
    if len(arrivals):
        waits_ms = 1000 * (arrivals[:, 1] - [stopwatch.applied_s[cursor] for cursor in arrivals[:, 0]])
        figures |= {f"p{percent}_ms": round(np.percentile(waits_ms, percent), 1) for percent in (50, 99, 100)}
    return figures


@click.command()
@click.argument("name", type=click.Choice(list(SITES)))
@click.option("--design", type=click.Choice(["hub", "queues"]), default="hub")
@click.option("--clients", type=int, help="0 measures the node and its script alone.")
@click.option("--duration", default=15.0)
@click.option("--seed", default=1)
def main(name, design, clients, duration, seed):
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    site = SITES[name]
    num_clients = site.clients if clients is None else clients
    with tempfile.TemporaryDirectory() as folder:
        figures = uvloop.run(measure(Path(folder), site, design, num_clients, duration, seed))
    print(json.dumps({"site": name, "design": design, "clients": num_clients, **figures}))


if __name__ == "__main__":
    main()
