"""Two ways to catch up with the etcd log, and what each does to other writers meanwhile.

    python -m bench.alternatives.watch_from_the_past

The obvious way is a watch that starts at an old revision. The product reads by revision instead.
"""

import asyncio
import contextlib
import tempfile
import time
from pathlib import Path

import uvloop
from aetcd import rpc

from bench.log import Traffic, percentiles_ms
from bench.replicas import replicas
from soundfix.cluster.tasks import running
from soundfix.store.log.etcd import EtcdLog

BEHIND = 40_000
SIZE = 2000
BURST = 200


async def by_watch(log: EtcdLog) -> None:
    request, count = rpc.WatchRequest(create_request=rpc.WatchCreateRequest(key=b"log", start_revision=1)), 0
    async with contextlib.aclosing(log._quorum.member.watch.Watch(request)) as answers:
        while count < BEHIND:
            count += len((await anext(answers)).events)


async def by_reads(log: EtcdLog) -> None:
    async with contextlib.aclosing(log.follow(0)) as batches:
        while (await anext(batches))[-1][0] < BEHIND:
            pass


async def main(folder: Path) -> None:
    async with replicas(folder) as cluster:
        log, *others = await cluster.voting(*cluster.names)
        for other in others:
            await other.close()
        for _ in range(BEHIND // BURST):
            await asyncio.gather(*(log.append(bytes(SIZE)) for _ in range(BURST)))
        for catch_up in (by_watch, by_reads):
            traffic = Traffic(log, 100, SIZE)
            began_s = time.monotonic()
            async with running(traffic.send()):
                await catch_up(log)
            took_s = time.monotonic() - began_s
            print(f"{catch_up.__name__}: {took_s:.1f} s | acks meanwhile {percentiles_ms(traffic.acks_s)}")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        uvloop.run(main(Path(scratch)))
