"""Random overlapping faults on real etcd members, under load, checked against every acknowledgement.

    python -m bench.rejoin_soak --seed 1 --rounds 30 [--replicas 5] [--absences] [--spares 2]

Each round loses at most one disk, but its kills, pauses and power cuts land in the middle of each other
and of the rejoining. The seed fixes the faults, and not the timing of real processes.
"""

import argparse
import asyncio
import contextlib
import itertools
import random
import shutil
import signal
import tempfile
import time
from pathlib import Path

import uvloop

from bench.replicas import Replicas, replicas
from soundfix.cluster.tasks import running
from soundfix.store.log.interface import Unavailable

WRITERS = 8
SETTLE_TIMEOUT_S = 40
TAKE_VOTE_AFTER_S = 1.0
ABSENCE_S = (1.0, 3.5)  # The vote is taken at some moment of this span.
REPLACING_S = 3.0  # A spare takes the place within this long after that.


class Soak:
    def __init__(self, cluster: Replicas, seed: int, has_absences: bool) -> None:
        self.cluster, self.has_absences = cluster, has_absences
        self.rng = random.Random(seed)
        self.acknowledged: list[tuple[int, bytes]] = []
        self.numbers = itertools.count()

    async def write(self) -> None:
        while True:
            await asyncio.sleep(0.01)
            if backings := list(self.cluster.backings.values()):
                record = b"%d" % next(self.numbers)
                with contextlib.suppress(Unavailable, TimeoutError):
                    async with asyncio.timeout(0.05):
                        log = await random.choice(backings).log()
                    self.acknowledged.append((await log.append(record.ljust(500)), record))

    async def round(self) -> str:
        """Makes the faults, brings every node back, and returns what it did."""
        cluster, rng = self.cluster, self.rng
        voters = [name for name in cluster.names if cluster.backings[name].is_replica()]
        victim, disk = rng.choice(cluster.names), rng.choice(["old", "old", "empty", "kept"])
        put_back = cluster.copy_disk(victim)
        steps = []
        if self.has_absences:
            await cluster.kill(absent := rng.choice(voters))
            longer_s = REPLACING_S * (voters != cluster.names)
            await asyncio.sleep(away_s := rng.uniform(ABSENCE_S[0], ABSENCE_S[1] + longer_s))
            steps.append(f"voters {'+'.join(voters)}; {absent} away for {away_s:.1f} s")
            if rng.random() < 0.5:
                await cluster.start(absent)
                await asyncio.sleep(rng.uniform(0, 0.6))
        for _ in range(rng.randint(0, 1)):
            steps.append(await self.disturb())
        await asyncio.sleep(0.5)
        dying = cluster.names if rng.random() < 0.6 else [victim]
        await cluster.kill(*(name for name in dying if name in cluster.backings))
        if disk == "old":
            put_back()
        elif disk == "empty":
            shutil.rmtree(cluster.folder(victim))
        steps.append(f"kill {'+'.join(dying)}, {victim} {disk}")
        for name in rng.sample(cluster.names, len(cluster.names)):
            if name not in cluster.backings:
                await cluster.start(name)
                await asyncio.sleep(rng.choice([0, 0.2, 1.5]))
        for _ in range(rng.randint(0, 2)):
            await asyncio.sleep(rng.uniform(0, 0.6))
            steps.append(await self.disturb())
            await cluster.start(*(name for name in cluster.names if name not in cluster.backings))
        return "; ".join(steps)

    async def disturb(self) -> str:
        cluster = self.cluster
        name = self.rng.choice([each for each in cluster.names if each in cluster.backings])
        fault = self.rng.choice(["kill", "kill", "pause", "kill the member of", "power cut"])
        if fault == "pause":
            cluster.signal(name, signal.SIGSTOP)
            await asyncio.sleep(self.rng.uniform(0.1, 1.0))
            cluster.signal(name, signal.SIGCONT)
        elif fault == "kill the member of":
            cluster.signal(name, signal.SIGKILL)
        elif fault == "kill":
            await cluster.kill(name)
        else:
            await cluster.kill(*cluster.backings)
            return fault
        return f"{fault} {name}"

    async def count_lost(self) -> int:
        """Returns how many acknowledged records are not at their positions, on the worst node."""
        acknowledged, lost = list(self.acknowledged), 0
        for log in await self.cluster.voting(*self.cluster.names):
            await log.until_connected()
            head, held = await log.head(), {}
            async with contextlib.aclosing(log.follow(0)) as batches:
                while len(held) < head:
                    held.update(await anext(batches))
            lost = max(
                lost, sum(held.get(position, b"").strip() != record for position, record in acknowledged)
            )
        return lost


async def soak(options: argparse.Namespace, folder: Path) -> int:
    log_settings = {"take_vote_after_s": TAKE_VOTE_AFTER_S} if options.absences else {}
    async with replicas(folder, options.replicas, spares=options.spares, **log_settings) as cluster:
        run = Soak(cluster, options.seed, options.absences)
        async with running(*(run.write() for _ in range(WRITERS))):
            for number in range(options.rounds):
                did = await run.round()
                began_s = time.monotonic()
                try:
                    await asyncio.wait_for(cluster.until_whole(), SETTLE_TIMEOUT_S)
                except TimeoutError:
                    waits = {name: backing.waiting_for for name, backing in cluster.backings.items()}
                    print(f"{number}: stuck after {did}: {waits}")
                    return 1
                print(f"{number}: whole {time.monotonic() - began_s:4.1f} s after {did}", flush=True)
        lost = await run.count_lost()
        print(f"seed {options.seed}: {lost} of {len(run.acknowledged)} acknowledged records lost")
        return int(lost > 0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=30)
    parser.add_argument("--replicas", type=int, choices=[3, 5], default=3)
    parser.add_argument("--absences", action="store_true", help="begin each round with a vote being taken")
    parser.add_argument("--spares", type=int, default=0, help="nodes that may take an absent one's place")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        raise SystemExit(uvloop.run(soak(options, Path(folder))))


if __name__ == "__main__":
    main()
