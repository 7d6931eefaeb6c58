"""What it costs a node when a crowd of area clients all arrive at once, some seconds behind the feed.

    python -m bench.late_clients 2000 10 --arrays 260000 --nodes 20 --parts 30 --slow 2

The first two arguments are the crowd and its seconds. A crowd of one follows the whole feed. The rest are
those of `bench.whole_node`.
"""

import asyncio
import contextlib
import functools
import random
import re
import resource
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import uvloop

from bench import whole_node
from bench.returning_clients import measure_with_regions, side_m, use
from bench.thin_log import LINES_HZ
from bench.whole_node import AREA_M

CURSOR = re.compile(rb"(?:cursor|id:) (\d+)\n")


@contextlib.asynccontextmanager
async def opened(port, query):
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    with contextlib.closing(writer):
        writer.write(f"GET /v1/feed?{query} HTTP/1.0\r\nAuthorization: Bearer admin\r\n\r\n".encode())
        yield reader


async def cursor_of(reader):
    while not (found := CURSOR.findall(data := await reader.read(1 << 20))):
        if not data:
            raise ConnectionError
    return int(found[-1])


def area(options):
    x, y = (random.uniform(0, side_m(options)) for _ in "xy")
    return f"frame=f1&bbox={x},{y},{x + AREA_M},{y + AREA_M}&regions=near"


async def catch_up(port, wanted, after, end, waits_s):
    query, began_s = f"{wanted}&keepalive=0.2&after={after}", time.time()
    with contextlib.suppress(OSError):
        async with opened(port, query) as reader:
            while await cursor_of(reader) < end:
                pass
            waits_s.append(time.time() - began_s)


async def arrive(count, behind_s, options, port, from_s):
    await asyncio.sleep(from_s + 1 - time.time())
    async with opened(port, "frame=f1&bbox=0,0,1,1&regions=near") as reader:
        end = await cursor_of(reader)
    lines_hz, waits_s = options.arrays * LINES_HZ, []
    afters = (end - round(lines_hz * behind_s * random.uniform(0.9, 1.0)) for _ in range(count))
    catching = (catch_up(port, area(options) * (count > 1), after, end, waits_s) for after in afters)
    crowd = list(map(asyncio.create_task, catching))
    await asyncio.wait(crowd, timeout=options.duration - 2)
    waits_s = np.array(waits_s + [np.inf] * (count - len(waits_s))) / options.slow
    half_s, most_s, last_s = np.sort(waits_s)[[count // 2, count * 9 // 10, -1]]
    print(f"Caught up: half after {half_s:.2f} s, nine in ten {most_s:.2f} s, the last {last_s:.2f} s")
    for task in crowd:
        task.cancel()


async def use_with_crowd(count, behind_s, options, settings, port, start_s):
    crowd = arrive(count, behind_s, options, port, start_s + options.warm_up)
    await asyncio.gather(use(options, settings, port, start_s), crowd)


def main():
    count, behind_s = int(sys.argv.pop(1)), float(sys.argv.pop(1))
    resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
    whole_node.use = functools.partial(use_with_crowd, count, behind_s)
    options = whole_node.parse_arguments()
    options.warm_up = max(options.warm_up, (behind_s + 3) * options.slow)
    with tempfile.TemporaryDirectory() as scratch:
        uvloop.run(whole_node.script(options, Path(scratch)))


whole_node.measure = measure_with_regions

if __name__ == "__main__":
    main()
