"""Plays a world to a running site, and records all that its clients send and get back.

python -m bench.promises.recorder SITE RECORD fernmoor --duration 1800 --clients 200
"""

import argparse
import asyncio
import contextlib
import csv
import itertools
import multiprocessing
import subprocess
import sys
import time
from dataclasses import dataclass
from multiprocessing.sharedctypes import Synchronized
from pathlib import Path

import msgspec
import uvloop

from bench.promises.admin import Admin
from bench.promises.ending import PROGRESS_S, Reader
from bench.promises.followers import NOT_YET, Following, follow_all, open_session
from bench.promises.gateway import Gateway
from bench.promises.lookups import Asker
from bench.promises.record import Follower, Run, gone_in
from bench.promises.site import Site

_SETTLE_S = 10.0  # for the last sounds' final revisions
_CLIENTS_PER_PROCESS = 40
_FERNMOOR_ARRAYS = 800
_ADMIN_EVERY = 10  # clients; the rest are viewers
_AWAY_S = (4.0, 45.0)
_BOX_DEG = 0.01  # either side of a tie: about a kilometre


@dataclass(frozen=True)
class Load:
    scenario: str
    duration_s: float
    num_clients: int
    seed: int = 1
    backlog_s: float = 0.0
    """Of sound from before the start, which is sent at once. It shortens the cold start."""
    tied: bool = True
    searches: bool = False
    num_arrays: int | None = None
    even: bool = False
    start_s: float | None = None
    """Of the live part, where other machines must know it beforehand."""
    edits_s: float = 0.0
    """For how long an admin adds ties and withdraws reports."""

    @classmethod
    def of(cls, args: argparse.Namespace) -> "Load":
        world = args.scenario, args.duration, args.clients, args.seed, args.backlog
        return cls(*world, not args.untied, args.searches, args.arrays, args.even, args.start)

    def write_world(self, folder: Path) -> float:
        """Return the start of the live part, which is far enough ahead for the writing."""
        writing_s = 5 + self.duration_s / 40 * max((self.num_arrays or 0) / _FERNMOOR_ARRAYS, 1)
        start_s = self.start_s or time.time() + writing_s
        command = [sys.executable, "-m", "soundfix", "simulate", self.scenario]
        command += ["--even" if self.even else "--uneven"]
        command += [f"--arrays={self.num_arrays}"] if self.num_arrays else []
        span = [f"--start={start_s - self.backlog_s}", f"--duration={self.backlog_s + self.duration_s}"]
        subprocess.run([*command, *span, f"--seed={self.seed}", "--out", folder / "world"], check=True)
        return start_s


def record_run(site: Site, folder: Path, load: Load, start_s: float) -> None:
    for name in ("clients", "feeds", "reports", "result"):
        (folder / name).mkdir()
    context = multiprocessing.get_context("spawn")
    last_cursor = context.Value("q", NOT_YET)
    first, *rest = _cast(site, folder, load)
    groups = [rest[i : i + _CLIENTS_PER_PROCESS] for i in range(0, len(rest), _CLIENTS_PER_PROCESS)]
    processes = [context.Process(target=follow_all, args=(g, site, last_cursor, folder)) for g in groups]
    for process in processes:
        process.start()
    try:
        run = Run(site.names, start_s, start_s + load.duration_s, last_cursor=0)
        uvloop.run(_record(site, folder, load, run, first, last_cursor))
        (folder / "run.json").write_bytes(msgspec.json.encode(run))
        deadline_s = time.monotonic() + PROGRESS_S
        for process in processes:
            process.join(deadline_s - time.monotonic())
    finally:
        last_cursor.value = 0
        for process in processes:
            process.join()


def _cast(site: Site, folder: Path, load: Load) -> list[Follower]:
    """A quarter of the clients have a filter. Each node has one more, which never leaves it.

    A few more with filters keep going away, so that they catch up from memory and from the archive.
    """
    ties = list(csv.DictReader((folder / "world/ties.csv").read_text().splitlines()))
    followers, num_clients = [], load.num_clients
    for number in range(num_clients):
        lon, lat = (float(ties[number // 4 % len(ties)][axis]) for axis in ("lon", "lat"))
        bbox = f"{lon - _BOX_DEG},{lat - _BOX_DEG},{lon + _BOX_DEG},{lat + _BOX_DEG}"
        filters = [{"bbox": bbox}, {"kind": "gunshot"}, {"bbox": bbox, "kind": "chainsaw,other"}]
        filters = [each for each in filters if load.tied or "bbox" not in each]
        query = filters[number // 4 % len(filters)] if number % 4 == 3 else {}
        role = "admin" if number % _ADMIN_EVERY == 1 else "viewer"
        followers.append(Follower(number, site.after(site.names[0], number), query, moves=True, role=role))
    followers += [Follower(num_clients + i, name, {}, moves=False) for i, name in enumerate(site.names)]
    filtered = [each.query for each in followers if each.query]
    for away_s, query in itertools.product(_AWAY_S, filtered[:3]):
        home = site.after(site.names[0], len(followers))
        followers.append(Follower(len(followers), home, query, moves=True, away_s=away_s))
    return followers


async def _record(
    site: Site, folder: Path, load: Load, run: Run, first: Follower, last_cursor: Synchronized
) -> None:
    async with open_session() as session, asyncio.TaskGroup() as tasks:
        asker, reader = Asker(site, session, folder), Reader(site, session, folder)
        ties = (folder / "world/ties.csv").read_bytes()
        if load.tied and not await reader.call(site.names[0], "PUT /v1/ties", ties):
            raise RuntimeError(f"{site.names[0]} did not take the ties: is the site running?")
        asking = tasks.create_task(asker.run(load.searches))
        if load.edits_s:
            tasks.create_task(Admin(site, session, folder, asker.cited).run(run.start_s + load.edits_s))
        following = tasks.create_task(Following(first, site, asker.hear).run(last_cursor, folder))
        with contextlib.suppress(TimeoutError):  # the check names what was never acknowledged
            async with asyncio.timeout(run.end_s - time.time() + PROGRESS_S):
                await Gateway(site, session, folder).play()
        while asker.latest_sound_s < run.end_s - _SETTLE_S and time.time() < run.end_s + PROGRESS_S:
            await asyncio.sleep(1)
        await asyncio.sleep(run.end_s + _SETTLE_S - time.time())
        site = site.without(gone_in(folder))
        reader = Reader(site, session, folder)
        await asyncio.gather(*itertools.starmap(reader.save_history, (await reader.cursors()).items()))
        ends = await reader.cursors()
        run.last_cursor = last_cursor.value = max(ends.values())
        await asyncio.wait([following], timeout=PROGRESS_S)
        following.cancel()
        asking.cancel()
        await asyncio.gather(*(reader.save_node(name, run.last_cursor) for name in ends))
        await reader.save_calibrations(list(ends))
        if list(ends) == site.names:
            await asker.try_tokens(site)


def add_load_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("record", type=Path, help="a new folder")
    parser.add_argument("scenario", nargs="?", default="fernmoor")
    parser.add_argument("--duration", type=float, default=600.0, help="seconds of sound")
    parser.add_argument("--clients", type=int, default=200)
    parser.add_argument("--backlog", type=float, default=0.0, help="seconds of earlier sound, sent at once")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--arrays", type=int, help="resize the site")
    parser.add_argument("--even", action="store_true", help="give every district the same traffic")
    parser.add_argument("--start", type=float, help="Unix time; by default, as soon as the world is written")
    parser.add_argument("--untied", action="store_true", help="give the site no ties")
    parser.add_argument("--searches", action="store_true", help="also read long pages of history throughout")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("site", type=Path, help="the folder that `soundfix init` or `soundfix up` made")
    add_load_arguments(parser)
    args = parser.parse_args()
    load = Load.of(args)
    args.record.mkdir(parents=True)
    start_s = load.write_world(args.record)
    print(f"The world runs from {time.ctime(start_s)} to {time.ctime(start_s + load.duration_s)}", flush=True)
    record_run(Site.load(args.site), args.record, load, start_s)


if __name__ == "__main__":
    main()
