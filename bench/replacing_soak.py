"""Random deaths, pauses, power cuts and bad disks among real etcd members, while replicas are being replaced.

After each round every node is started, and the site must become whole with no operator and no record lost.

python -m bench.replacing_soak --replicas 5 --spares 2 --rounds 20 --seed 1
"""

import argparse
import asyncio
import contextlib
import logging
import random
import shutil
import signal
import tempfile
import time
from pathlib import Path

import uvloop

from bench.replicas import Replicas, replicas
from soundfix.cluster.tasks import running
from soundfix.store.log import Unavailable

REPLACE_AFTER_S = 1.5
PATIENCE_S = 60.0
FAULTS_A_ROUND = 4


async def keep_writing(cluster: Replicas, acknowledged: dict[int, bytes]) -> None:
    while True:
        await asyncio.sleep(0.02)
        for backing in [each for each in cluster.backings.values() if each.progress().following][-1:]:
            with contextlib.suppress(Unavailable):
                position = await (await backing.log()).append(record := b"%d" % time.time_ns())
                assert acknowledged.setdefault(position, record) == record, "a position was given twice"


async def until_whole(cluster: Replicas) -> int:
    """Returns the number of the last change."""
    while True:
        states = [each.progress() for each in cluster.backings.values()]
        numbers = {each.replica_set.number for each in states}
        is_served = all(each.following for each in states) and len(numbers) == 1
        if is_served and sum(each.voting for each in states) == len(cluster.settings.replicas):
            return numbers.pop()
        await asyncio.sleep(0.1)


async def check_kept(cluster: Replicas, acknowledged: dict[int, bytes]) -> None:
    for log in await cluster.voting(*cluster.names):
        seen: dict[int, bytes] = {}
        async with contextlib.aclosing(log.follow(0)) as batches:
            while len(seen) < max(acknowledged, default=0):
                seen.update(await anext(batches))
        assert acknowledged.items() <= seen.items(), "a record was lost"


async def play_round(cluster: Replicas, draw: random.Random, put_backs: dict) -> list[str]:
    faults, may_spoil = [], len(cluster.settings.replicas) // 2
    for _ in range(FAULTS_A_ROUND):
        kind = draw.choice(["kill", "kill", "start", "power", "pause", "copy", "old", "empty"])
        name = draw.choice(cluster.names)
        is_up = name in cluster.backings
        if kind == "power":
            await cluster.kill(*(up := list(cluster.backings)))
            await cluster.start(*up)
        elif kind == "start" and not is_up:
            await cluster.start(name)
        elif kind == "pause" and is_up:
            cluster.signal(name, signal.SIGSTOP)
        elif kind == "copy" and is_up:
            with contextlib.suppress(OSError):  # Its member may be wiped just then.
                put_backs.pop(name, None)
                put_backs[name] = cluster.copy_disk(name)
        elif is_up and kind != "start":
            await cluster.kill(name)
            if may_spoil and (kind == "empty" or (kind == "old" and name in put_backs)):
                may_spoil -= 1
                shutil.rmtree(cluster.folder(name)) if kind == "empty" else put_backs.pop(name)()
                await cluster.start(name)
        faults.append(f"{kind}:{name}")
        await asyncio.sleep(draw.uniform(0, 2 * REPLACE_AFTER_S))
    for name in cluster.names:
        cluster.signal(name, signal.SIGCONT) if name in cluster.backings else await cluster.start(name)
    return faults


async def soak(folder: Path, options: argparse.Namespace) -> None:
    draw, acknowledged = random.Random(options.seed), {}
    async with replicas(
        folder, options.replicas, spares=options.spares, replace_after_s=REPLACE_AFTER_S
    ) as cluster:
        put_backs = {name: cluster.copy_disk(name) for name in cluster.names}
        for number in range(options.rounds):
            async with running(keep_writing(cluster, acknowledged)):
                faults = await play_round(cluster, draw, put_backs)
            try:
                async with asyncio.timeout(PATIENCE_S):
                    changes = await until_whole(cluster)
                    await check_kept(cluster, acknowledged)
            except TimeoutError:
                for name, each in cluster.backings.items():
                    print(name, each.waiting_for, await each.holding())
                raise SystemExit(f"round {number} is stuck after {' '.join(faults)}") from None
            print(f"{number}: {' '.join(faults)}; {changes} changes, {len(acknowledged)} records", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--replicas", type=int, choices=[3, 5], default=3)
    parser.add_argument("--spares", type=int, default=2)
    parser.add_argument("--rounds", type=int, default=20)
    parser.add_argument("--seed", type=int, default=1)
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    with tempfile.TemporaryDirectory() as folder:
        uvloop.run(soak(Path(folder), parser.parse_args()))


if __name__ == "__main__":
    main()
