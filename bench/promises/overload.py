"""Too much of everything, beside a live site: is the excess refused, with memory bounded and nothing lost?

    python -m bench.promises.overload RECORD fernmoor --duration 420 --first-surge 180

Each surge lasts 40 s, on top of the recorder's usual load. Its senders resend until they are acknowledged.
"""

import argparse
import asyncio
import contextlib
import dataclasses
import itertools
import multiprocessing
import signal
import socket
import sys
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

import aiohttp
import msgspec
import psutil
import uvloop

from bench.promises import check, record
from bench.promises.bounds import MOST_MB
from bench.promises.faults import Machine
from bench.promises.followers import FAILURES, open_session
from bench.promises.local import site_running
from bench.promises.recorder import Load, add_load_arguments, record_run
from bench.promises.site import Site

_SURGE_S, _REST_S = 40.0, 20.0
_EXTRA_PEAKS = 4
_TICK_S = 0.02
_BIG_BATCH = 5000
_SENDERS = 12
_DEAF_CLIENTS = 100
_DAY_S = 86_400.0


@dataclasses.dataclass
class Surges:
    """Each public coroutine is one surge. What they send is noted, for the check of stored reports."""

    site: Site
    session: aiohttp.ClientSession
    folder: Path
    reports: list[dict]
    statuses: Counter = dataclasses.field(default_factory=Counter)

    async def five_times(self, until_s: float) -> None:
        """The world's own sounds from other minutes, as if they were made now: the same arrays hear them."""
        now_s, first_s, added = time.time(), self.reports[0]["received"], []
        for number in range(_EXTRA_PEAKS):
            since_s = first_s + number * _SURGE_S
            part = [each for each in self.reports if since_s <= each["received"] < since_s + _SURGE_S]
            added += [_moved(each, now_s - since_s) for each in part]
        added.sort(key=lambda report: report["received"])
        async with asyncio.TaskGroup() as tasks:
            for tick, batch in itertools.groupby(added, lambda report: report["received"] // _TICK_S):
                await asyncio.sleep((tick + 1) * _TICK_S - time.time())
                tasks.create_task(self._deliver(list(batch), int(tick), until_s))

    async def flood(self, until_s: float) -> None:
        """One array of the site, as fast as it is let."""
        model = next(report for report in self.reports if "doa" in report)
        reports = (model | {"seq": seq, "time": time.time() + seq % 1000 / 1e4} for seq in itertools.count())
        await self._pour(reports, 500, until_s)

    async def backlog(self, until_s: float) -> None:
        """Days of every array's reports, as fast as they are taken."""
        days = (_moved(each, -day * _DAY_S) for day in itertools.count(1) for each in self.reports)
        await self._pour(days, _BIG_BATCH, until_s)

    async def deaf_clients(self, until_s: float) -> None:
        """They ask for the whole feed, and read none of it. The count is of those dropped by the end."""
        request = (
            f"GET /v1/feed?after=0 HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {self.site.tokens['viewer']}"
        )
        with contextlib.ExitStack() as held:
            links = []
            for url in itertools.islice(itertools.cycle(self.site.urls.values()), _DEAF_CLIENTS):
                links.append(held.enter_context(socket.create_connection(urlsplit(url).netloc.split(":"))))
                links[-1].sendall(f"{request}\r\n\r\n".encode())
            await asyncio.sleep(until_s - time.time())
            for url in self.site.urls.values():
                async with self.session.get(f"{url}/metrics", headers=self.site.bearer("viewer")) as answer:
                    dropped = (await answer.text()).partition("\nsoundfix_feed_dropped_total ")[2]
                self.statuses["dropped"] += int(float(dropped.split()[0]))

    async def _pour(self, reports: Iterator[dict], batch_size: int, until_s: float) -> None:
        async def send(number: int) -> None:
            while time.time() < until_s:
                await self._deliver(list(itertools.islice(reports, batch_size)), number, until_s)

        await asyncio.gather(*map(send, range(_SENDERS)))

    async def _deliver(self, batch: list[dict], number: int, until_s: float) -> None:
        body, status = msgspec.json.Encoder().encode_lines(batch), record.NO_ANSWER
        for step in itertools.count(number):
            url = self.site.urls[self.site.after(self.site.names[0], step)]
            with contextlib.suppress(*FAILURES):
                post = self.session.post(f"{url}/v1/reports", data=body, headers=self.site.bearer("device"))
                async with post as answer:
                    status = answer.status
            self.statuses[status] += len(batch)
            if status == 200 or time.time() > until_s:
                break
            await asyncio.sleep(1)
        with (self.folder / (record.EXTRA_TAKEN if status == 200 else record.EXTRA_OFFERED)).open(
            "ab"
        ) as file:
            file.write(body)


SURGES = ("deaf_clients", "flood", "five_times", "backlog")


def _moved(report: dict, by_s: float) -> dict:
    """With counters of its own, so that it is never taken for the report that it copies."""
    moved = {name: round(report[name] + by_s, 6) for name in ("time", "received")}
    return report | moved | {"seq": report["seq"] + 100_000 * (1 + int(abs(by_s)) % 20_000)}


def _run_surge(name: str, site: Site, folder: Path, start_s: float) -> Counter:
    async def surge() -> Counter:
        reports = msgspec.json.Decoder().decode_lines((folder / "world/reports.jsonl").read_bytes())
        await asyncio.sleep(start_s - time.time())
        record.append(folder, record.Fault(name, site.names, time.time(), start_s + _SURGE_S))
        async with open_session() as session:
            surges = Surges(site, session, folder, reports)
            await getattr(surges, name)(start_s + _SURGE_S)
            return surges.statuses

    return uvloop.run(surge())


def _largest_mb(machines: dict[str, Machine]) -> float:
    sizes = [0]
    for machine in machines.values():
        with contextlib.suppress(psutil.Error):
            node = psutil.Process(machine.pid)
            sizes += [process.memory_info().rss for process in (node, *node.children(recursive=True))]
    return max(sizes) / 2**20


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add_load_arguments(parser)
    parser.add_argument("--first-surge", type=float, default=180.0, help="seconds from the start")
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    folder, load = args.record.absolute(), Load.of(args)
    context, too_large = multiprocessing.get_context("spawn"), False
    with site_running(folder / "site") as (site, machines), ProcessPoolExecutor(2, context) as pool:
        start_s = load.write_world(folder)
        recording = pool.submit(record_run, site, folder, load, start_s)
        for number, name in enumerate(SURGES):
            at_s = start_s + args.first_surge + number * (_SURGE_S + _REST_S)
            surge, sizes_mb = pool.submit(_run_surge, name, site, folder, at_s), []
            time.sleep(max(at_s - time.time(), 0))
            while not surge.done() or not sizes_mb:
                sizes_mb.append(_largest_mb(machines))
                time.sleep(0.5)
            too_large |= max(sizes_mb) > MOST_MB
            memory = f"largest process {sizes_mb[0]:.0f} MB, then at most {max(sizes_mb):.0f} MB"
            print(f"{name}: reports by answer {dict(surge.result())}; {memory}", flush=True)
        recording.result()
    sys.exit(check.report(folder, folder / "site") or too_large)


if __name__ == "__main__":
    main()
