"""Whether a node of a province keeps up while feed clients leave and come back without a pause.

    python -m bench.returning_clients --warm-up 8

It takes the options of `bench.whole_node`. Each client opens its area's feed again after 1.5 s, or as soon as
that has been silent for 0.6 s. Unlike the product's client, it never backs off.
"""

import asyncio
import contextlib
import itertools
import random
import re
import tempfile
import time
from collections import Counter
from pathlib import Path

import uvloop

from bench import whole_node
from bench.thin_log import SPACING_M
from bench.whole_node import AREA_M, measure, use
from tests.support.web.scripted import region

NUM_CLIENTS, STAY_S, SILENCE_S = 500, 1.5, 0.6
REGION_M = 3000


def side_m(options):
    return round(SPACING_M * options.arrays**0.5)


async def measure_with_regions(options, service):
    corners = itertools.product(range(0, side_m(options), REGION_M), repeat=2)
    regions = [region(f"r{x}-{y}", box_m=(x, y, x + REGION_M, y + REGION_M)) for x, y in corners]
    for listener in service.feed.listeners:
        listener.regions(regions)
    await measure(options, service)


async def keep_returning(options, port, from_s, counts):
    until_s = from_s + options.duration - 2
    await asyncio.sleep(from_s - time.time() + random.uniform(0, 0.3))
    x, y, after = *(random.uniform(0, side_m(options)) for _ in "xy"), ""
    query = f"frame=f1&bbox={x},{y},{x + AREA_M},{y + AREA_M}&regions=near&keepalive=0.2"
    while (opened_s := time.time()) < until_s:
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        head = f"GET /v1/feed?{query}{after} HTTP/1.1\r\nHost: n\r\nAuthorization: Bearer admin\r\n\r\n"
        counts["streams"] += 1
        with contextlib.closing(writer):
            writer.write(head.encode())
            try:
                while time.time() < opened_s + STAY_S and not reader.at_eof():
                    data = await asyncio.wait_for(reader.read(1 << 20), SILENCE_S)
                    for cursor in re.findall(rb"(?:cursor|id:) (\d+)\n", data)[-1:]:
                        after = f"&after={int(cursor)}"
            except OSError:
                counts["silent"] += 1


async def use_with_crowd(options, settings, port, start_s):
    counts, from_s = Counter(), start_s + options.warm_up
    crowd = (keep_returning(options, port, from_s, counts) for _ in range(NUM_CLIENTS))
    await asyncio.gather(use(options, settings, port, start_s), *crowd)
    print(f"Of {counts['streams']:,} streams, {counts['silent']:,} fell silent")


whole_node.measure, whole_node.use = measure_with_regions, use_with_crowd

if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        uvloop.run(whole_node.script(whole_node.parse_arguments(), Path(scratch)))
