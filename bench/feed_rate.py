"""What the reserve's feed costs one real node, with no client, one of the whole feed, or many of small areas.

    python -m bench.feed_rate --lines-hz 21000 --clients none viewer admin areas

A script stands in for the core, and its own time is not counted. The node's embedded log and its archive are.
The clients are in another process. One of the whole feed must get every cursor, in order.
"""

import argparse
import asyncio
import multiprocessing
import random
import re
import resource
import tempfile
import time
from pathlib import Path

import numpy as np
import uvloop

from bench.scripted_lines import Script
from soundfix.cluster.roles.messages import Decided
from tests.support.web.scripted import Node

NUM_ARRAYS, NUM_AREAS, AREA_SIDE_M = 260_000, 2000, 5000
STEP_S = 0.025
EVENT = re.compile(rb'id: (\d+)\n.*?"published":([\d.]+)')


class Reader(asyncio.Protocol):
    def __init__(self):
        self.rest, self.cursors, self.waits_s = b"", [], []

    def data_received(self, data):
        whole, _, self.rest = (self.rest + data).rpartition(b"\n\n")
        if events := EVENT.findall(whole):
            self.cursors += (int(cursor) for cursor, _ in events)
            self.waits_s.append(time.time() - float(events[0][1]))


def follow(port, requests, pipe):
    async def run():
        readers = []
        for query, token in requests:
            transport, reader = await asyncio.get_running_loop().create_connection(Reader, "127.0.0.1", port)
            transport.write(
                f"GET /v1/feed?{query} HTTP/1.0\r\nAuthorization: Bearer {token}\r\n\r\n".encode()
            )
            readers.append((transport, reader))
        await asyncio.to_thread(pipe.recv)
        pipe.send([(reader.cursors, reader.waits_s) for _, reader in readers])

    uvloop.run(run())


def requests_of(clients, side_m):
    if clients != "areas":
        return [("", clients)] * (clients != "none")
    draw = random.Random(1)
    corners = [(draw.uniform(0, side_m), draw.uniform(0, side_m)) for _ in range(NUM_AREAS)]
    return [(f"frame=f1&bbox={x},{y},{x + AREA_SIDE_M},{y + AREA_SIDE_M}", "viewer") for x, y in corners]


async def measure(folder, script, clients, options):
    node, requests, (pipe, theirs) = Node(folder), requests_of(clients, script.side_m), multiprocessing.Pipe()
    async with node.serving():
        for number in range(NUM_ARRAYS):
            node.service._replica.ledger.roster.arrays.add(f"a{number:06}")
        await asyncio.sleep(3.0)  # So many names at once hold the node up, and it refuses clients meanwhile.
        multiprocessing.get_context("spawn").Process(
            target=follow, args=(node.port, requests, theirs), daemon=True
        ).start()
        async with asyncio.timeout(30):
            while node.service.registry.get_sample_value("soundfix_feed_clients") < len(requests):
                await asyncio.sleep(0.1)
        first, count, num_steps = (
            node.cursor + 1,
            round(options.lines_hz * STEP_S),
            round(options.duration / STEP_S),
        )
        began_s, spent_s = time.monotonic(), -np.array([time.process_time(), time.thread_time()])
        for number in range(num_steps):
            await asyncio.sleep(began_s + number * STEP_S - time.monotonic())
            spent_s += time.thread_time()
            step = script.step(first - 1 + number * count, count, time.time())
            spent_s -= time.thread_time()
            node._core.outbox.put_nowait(Decided(node._core.term, [step], 0.0))
        await asyncio.sleep(1.0)
        spent_s += time.process_time(), time.thread_time()
        pipe.send(None)
        heard, published = await asyncio.to_thread(pipe.recv), list(range(first, node.service.cursor + 1))
    assert len(published) == num_steps * count, "the node did not keep up"
    assert clients == "areas" or all(cursors == published for cursors, _ in heard), "a client missed lines"
    waits_ms = 1e3 * np.quantile([each for _, waits_s in heard for each in waits_s] or [np.nan], [0.5, 0.99])
    all_us, loop_us = 1e6 * spent_s / len(published)
    print(
        f"{clients:6} {spent_s[0] / options.duration:.2f} core, {all_us:.1f} µs a line",
        f"({loop_us:.1f} on the event loop);",
        f"{sum(len(cursors) for cursors, _ in heard)} delivered, after {waits_ms.round()} ms (p50, p99)",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    kinds = ["none", "viewer", "admin", "areas"]
    parser.add_argument("--clients", nargs="+", choices=kinds, default=kinds)
    parser.add_argument("--lines-hz", type=float, default=21_000)
    parser.add_argument("--duration", type=float, default=30.0, help="seconds")
    options = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
    for clients in options.clients:
        with tempfile.TemporaryDirectory() as folder:
            uvloop.run(measure(Path(folder), Script(NUM_ARRAYS), clients, options))


if __name__ == "__main__":
    main()
