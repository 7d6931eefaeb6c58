"""Writes down what a site's clients received, and afterwards what the site has stored.

One witness follows the whole feed, and the score is taken from it. The other clients each watch one area.
"""

import asyncio
import contextlib
import json
import multiprocessing
import re
import time
import zlib
from array import array
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from itertools import pairwise

import msgspec
import numpy as np
import uvloop

from bench.park import timeline
from soundfix.client import Client
from soundfix.model.location import Location, RegionState
from soundfix.simulator.folder import ties_csv, write_world

_NO_REPORT_S = 12.0
SETTLE_S = 25.0  # after the last sound, for its late reports and final revision
AREA_M = 2000.0
CLIENTS_PER_PROCESS = 500
JOINING_S = 10.0
MANY_REGIONS = 200  # Only past this does a client ask for just its own, which release 0.5.0 cannot give.
EPOCHS_FETCHED = 12
EXPORTS = 6
TIMELINE = "timeline.jsonl"


@dataclass(frozen=True)
class Site:
    urls: list[str]
    token: str

    def client(self, number=0):
        first = number % len(self.urls)
        return Client(self.urls[first:] + self.urls[:first], self.token)


def record(site, stage, num_clients, folder):
    (folder / "result").mkdir(parents=True)
    until_s = stage.start_unix_s + stage.scenario.end_s + SETTLE_S
    num_groups = -(-num_clients // CLIENTS_PER_PROCESS)
    with ProcessPoolExecutor(max(num_groups + 3, EXPORTS + 1), multiprocessing.get_context("spawn")) as pool:
        jobs = [pool.submit(write_world, stage, folder / "world")]
        jobs.append(pool.submit(run, until_s, timeline.keep, site, folder / TIMELINE))
        jobs += [
            pool.submit(run, until_s, watch_areas, site, range(first, num_clients, num_groups), folder)
            for first in range(num_groups)
        ]
        pool.submit(run, until_s, witness, site, folder / "result").result()
        edges_s = np.linspace(stage.start_unix_s - 1, time.time(), EXPORTS + 1).tolist()
        stored = [pool.submit(run, None, stored_keys, site, *each) for each in enumerate(pairwise(edges_s))]
        run(None, fetch_calibration, site, stage, folder)
        np.save(folder / "stored.npy", np.concatenate([job.result() for job in stored]))
        for job in jobs:
            job.result()


def run(until_s, work, *arguments):
    async def bounded():
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(until_s and until_s - time.time()):
                return await work(*arguments)

    return uvloop.run(bounded())


async def upload_ties(site, stage):
    """The site may still be starting."""
    async with site.client() as client:
        while True:
            with contextlib.suppress(OSError):
                return await client.call("PUT", "/v1/ties", body=ties_csv(stage).encode())


async def witness(site, result):
    with (result / "locations.jsonl").open("wb") as lines, (result / "regions.jsonl").open("wb") as regions:
        async with site.client() as client:
            async for news in client.follow(after="0"):
                if isinstance(news, Location):
                    lines.write(msgspec.json.encode(news)[:-1] + b',"seen":%.6f}\n' % time.time())
                elif isinstance(news, RegionState):
                    regions.write(msgspec.json.encode(news) + b"\n")


async def watch_areas(site, numbers, folder):
    """Watch areas of the largest frame, and start again if another takes its place."""
    boxes, lines, frame, watchers = {}, array("d"), "", []

    async def watch(number, regions):
        rng, filters = np.random.default_rng(number), {"bbox": "0,0,1,1"}  # with no map, nothing matches
        await asyncio.sleep(rng.uniform(0, JOINING_S))
        if regions:
            region = regions[rng.integers(len(regions))]
            corner_m = rng.uniform(region.bbox_m[:2], region.bbox_m[2:]) - AREA_M / 2
            box = [*corner_m.tolist(), *(corner_m + AREA_M).tolist()]
            filters = {"bbox": ",".join(map(str, box)), "frame": region.frame}
            if len(regions) > MANY_REGIONS:
                filters["regions"] = "near"
            boxes[number] = (region.frame, time.time(), box)
        async with site.client(number) as client:
            async for news in client.follow(**filters):
                if isinstance(news, Location):
                    lines.extend((number, int(news.cursor), time.time(), news.published))

    try:
        async with site.client() as client:
            while True:
                with contextlib.suppress(OSError):
                    regions = await client.regions()
                    sizes = Counter()
                    for region in regions:
                        sizes[region.frame] += region.arrays
                    if (largest := max(sizes, key=sizes.get, default=None)) != frame:
                        frame, own = largest, [each for each in regions if largest and each.frame == largest]
                        for watcher in watchers:
                            watcher.cancel()
                        watchers = [asyncio.create_task(watch(number, own)) for number in numbers]
                await asyncio.sleep(JOINING_S / 5)
    finally:
        np.save(folder / f"areas-{numbers[0]}.npy", np.reshape(lines, (-1, 4)))
        (folder / f"areas-{numbers[0]}.json").write_text(json.dumps(boxes))


async def fetch_calibration(site, stage, folder):
    firsts, decode = {}, msgspec.json.Decoder(Location).decode
    with (folder / "result/locations.jsonl").open("rb") as lines:
        for line in map(decode, lines):
            if line.solved_epoch:
                firsts.setdefault(line.frame, line.solved_epoch)
    await fetch_epochs(site, stage, folder, firsts.values(), line.epoch)


async def fetch_epochs(site, stage, folder, firsts, last):
    """Fetch each frame's first epoch, the first few of all, those that end the cold start, and others."""
    spread = np.linspace(1, last, EPOCHS_FETCHED).round().astype(int).tolist()
    spread += timeline.milestones(folder / TIMELINE, stage.scenario.num_arrays)
    with (folder / "result/calibration.jsonl").open("wb") as file:
        async with site.client(len(site.urls) - 1) as client:
            for epoch in sorted({*firsts, *spread, *range(1, min(last, 4))}):
                async for piece in client.download("/v1/calibration", {"epoch": epoch}):
                    file.write(piece)


class Identity(msgspec.Struct, gc=False):
    array: str
    boot: int
    seq: int
    time: float


def keys_of(name_checksums, boots, seqs, times_s):
    """One number for each report, which two different reports hardly ever share."""
    # A frame gives the time exactly, and a world's files to the microsecond.
    key = np.array(times_s, np.float64).round(6).view(np.uint64)
    for column in (name_checksums, boots, seqs):
        key = key * np.uint64(0x9E3779B97F4A7C15) + np.array(column, np.uint64)
    return key


async def until_no_report_comes(site):
    """Gateways that were refused may still be sending. Their reports would be counted as not stored."""
    async with site.client(1) as client:
        before, stored = -1.0, 0.0
        while stored > before:
            await asyncio.sleep(_NO_REPORT_S * (before >= 0))
            metrics = b"".join([piece async for piece in client.download("/metrics")])
            before, stored = stored, float(re.search(rb"\nsoundfix_stored_reports (\S+)", metrics)[1])
        print(f"The site has stored {stored:,.0f} reports", flush=True)


async def stored_keys(site, number, span_s):
    keys, rest, decode = [np.zeros(0, np.uint64)], b"", msgspec.json.Decoder(Identity).decode_lines
    async with site.client(number) as client:
        async for piece in client.download("/v1/reports", {"since": span_s[0], "until": span_s[1]}):
            whole, _, rest = (rest + piece).rpartition(b"\n")
            if rows := [(zlib.crc32(r.array.encode()), r.boot, r.seq, r.time) for r in decode(whole)]:
                keys.append(keys_of(*zip(*rows, strict=True)))
    return np.concatenate(keys)
