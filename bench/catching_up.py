"""How fast clients of small areas catch up, when many come back at once from far behind.

    python -m bench.catching_up FOLDER --clients 300 --lines 300000

The folder has a copy of a large site's archive, with ties. Each client watches 2 km by 2 km.
"""

import argparse
import asyncio
import time
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

import numpy as np

from bench.large_archive import serving

HALF_DEG = 0.01
SPREAD_LINES = 20_000  # The clients of a lost node are this far apart.
PATIENCE_S = 60


async def follow(port, lat_lon, after, end, reached):
    lat, lon = lat_lon
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    box = f"{lon - HALF_DEG},{lat - HALF_DEG},{lon + HALF_DEG},{lat + HALF_DEG}"
    request = f"GET /v1/feed?after={after}&bbox={box}&regions=near&keepalive=0.2 HTTP/1.0"
    writer.write(f"{request}\r\nAuthorization: Bearer viewer\r\n\r\n".encode())
    while reached[after] < end:
        if (line := await reader.readuntil()).startswith((b"id: ", b": cursor ")):
            reached[after] = int(line.split()[-1])


def run_clients(port, places, end, num_lines):
    async def run():
        starts = (
            end - num_lines - np.random.default_rng(1).permutation(SPREAD_LINES)[: len(places)]
        ).tolist()
        reached, began_s = {each: each for each in starts}, time.monotonic()
        tasks = [
            asyncio.create_task(follow(port, *each, end, reached))
            for each in zip(places, starts, strict=True)
        ]
        await asyncio.wait(tasks, timeout=PATIENCE_S)
        return time.monotonic() - began_s, min(last - first for first, last in reached.items())

    return asyncio.run(run())


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--clients", type=int, default=300)
    parser.add_argument("--lines", type=int, default=300_000)
    args = parser.parse_args()
    with serving(args.folder) as node, ProcessPoolExecutor(1, get_context("spawn")) as apart:
        arrays = node.ask("GET", f"/v1/arrays?state=calibrated&limit={args.clients}").json["arrays"]
        places = [(array["lat"], array["lon"]) for array in arrays]
        took_s, count = apart.submit(run_clients, node.port, places, node.service.cursor, args.lines).result()
        print(f"the slowest passed {count:,} lines in {took_s:.1f} s: {count / took_s:,.0f} a second")


if __name__ == "__main__":
    main()
