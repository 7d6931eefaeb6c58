"""What the reserve's log costs etcd when twenty nodes follow it, and how long an entry takes to reach them.

    python -m bench.wide_log
    python -m bench.wide_log --entry-kb 225
    python -m bench.wide_log --no-spread     # every worker reads from etcd's leader

The members and the nodes' clients are real, and the log is trimmed as a site's is. Entries are random bytes,
which nobody applies. A member's memory levels off only after 6,000 entries.
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import os
import struct
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import psutil
import uvloop

from bench.replicas import replicas
from soundfix.cluster.files.keys import identity_of
from soundfix.cluster.quorum.fan_out import FanOut
from soundfix.cluster.quorum.membership import connect, find_majority
from soundfix.cluster.quorum.trimming import Trimmer
from soundfix.cluster.tasks import running
from soundfix.store.log.etcd import EtcdLog
from soundfix.store.log.interface import Unavailable

FOLLOWERS_A_PROCESS, WARM_UP_S, TRIM_EVERY_S, ROW_S = 4, 10.0, 10.0, 25.0


async def follow(settings, number, num_workers, until_s):
    """Return when each entry was sent, and its delay, as the node with this number sees them."""
    async with connect(settings, identity_of(settings.keys, "n1")) as named:
        members, seen = list(np.roll(list(named.values()), -number)), []
        live, fan_out, rank = await find_majority(members, 5.0), FanOut(), number - len(members)

        def home():
            shared = fan_out.follower(members, log.leader, rank, num_workers, log.watched_bytes)
            return members[0] if rank < 0 else shared

        log = EtcdLog(members, live.stamp, live.origin.base, 0.2, home)
        await log.until_connected()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(until_s - time.time()):
                async for batch in log.follow(await log.head()):
                    seen += [(struct.unpack_from("d", entry)[0], time.time()) for _, entry in batch]
        await log.close()
        return [(sent_s, came_s - sent_s) for sent_s, came_s in seen]


def follow_several(settings, numbers, *rest):
    async def together():
        return await asyncio.gather(*(follow(settings, number, *rest) for number in numbers))

    return np.concatenate(uvloop.run(together()))


async def append(log, body):
    entry = struct.pack("d", time.time()) + body
    while True:
        await log.until_connected()
        with contextlib.suppress(Unavailable):
            return await log.append(entry)


async def keep_trimming(log, settings):
    trimmer = Trimmer(settings.log)
    while True:
        await asyncio.sleep(TRIM_EVERY_S)
        with contextlib.suppress(Unavailable):
            head = await log.head()
            await log.trim(trimmer.trim_through(time.time(), [head], head, 0, log.watched_bytes))


async def main(options, folder):
    async with replicas(folder, options.replicas) as cluster:
        (log,) = await cluster.voting(leader := await cluster.leader())
        start_s, loop = time.time() + WARM_UP_S, asyncio.get_running_loop()
        body, gap_s = os.urandom(options.entry_kb * 1000), options.entry_kb / 1000 / options.mb_s
        groups = np.array_split(np.arange(options.nodes), -(-options.nodes // FOLLOWERS_A_PROCESS))
        with ProcessPoolExecutor(len(groups), multiprocessing.get_context("spawn")) as pool:
            until_s, num_workers = (
                start_s + options.duration,
                (options.nodes - options.replicas) * options.spread,
            )
            following = [
                loop.run_in_executor(pool, follow_several, cluster.settings, each, num_workers, until_s)
                for each in groups
            ]
            async with running(keep_trimming(log, cluster.settings)), asyncio.TaskGroup() as appends:
                for number in range(round(options.duration / gap_s)):
                    await asyncio.sleep(start_s + number * gap_s - time.time())
                    appends.create_task(append(log, body))
            sent_s, delays_s = np.concatenate(await asyncio.gather(*following)).T
        for name in cluster.names:
            member = psutil.Process(cluster.backings[name]._voter._member._process.pid)
            disk = sum(path.stat().st_size for path in cluster.folder(name).rglob("*"))
            cores = sum(member.cpu_times()[:2]) / options.duration
            print(
                f"{name}{' (leader)' * (name == leader)}: {cores:.2f} "
                f"core, {member.memory_info().rss / 1e9:.2f} GB of memory, {disk / 1e9:.2f} GB of disk"
            )
    print("| From, s | Delivery p50, ms | p99 | Worst |")
    for from_s in np.unique(spans_s := (sent_s - start_s) // ROW_S * ROW_S):
        figures = 1e3 * np.percentile(delays_s[spans_s == from_s], [50, 99, 100])
        print("| {:.0f} | {:.0f} | {:.0f} | {:.0f} |".format(from_s, *figures))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--nodes", type=int, default=20)
    parser.add_argument("--replicas", type=int, default=5)
    parser.add_argument("--spread", action=argparse.BooleanOptionalAction, default=True, help="the workers")
    parser.add_argument("--mb-s", type=float, default=9.0)
    parser.add_argument("--entry-kb", type=int, default=100)
    parser.add_argument("--duration", type=float, default=220.0)
    with tempfile.TemporaryDirectory() as scratch:
        uvloop.run(main(parser.parse_args(), Path(scratch)))
