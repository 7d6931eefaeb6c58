"""What the etcd log can carry, and how long it stalls when a member fails.

    python -m bench.log load --rates 200 1500 4500    acknowledgement and delivery against appends a second
    python -m bench.log steady --duration 150         etcd's size under trimming, and a rejoin at that size
    python -m bench.log faults --rounds 10            longest stall for each kind of fault, and time to rejoin

Three members run on this machine with mutual TLS and fsync. Each writer is a process of its own that also
follows the whole log, as a node does. Appends are sent on a schedule, so a stall is not hidden.
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import os
import signal
import struct
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import uvloop

from bench.replicas import Replicas, replicas
from soundfix.cluster.files.keys import identity_of
from soundfix.cluster.files.settings import Settings
from soundfix.cluster.quorum.membership import connect
from soundfix.cluster.tasks import running
from soundfix.store.log.etcd import EtcdLog
from soundfix.store.log.interface import Log, Unavailable

STAMP = struct.Struct("d")
STEADY_STEPS = 10


class Traffic:
    """Appends at a steady rate and follows. Waits count from when each append was due."""

    def __init__(self, log: Log, rate: float, size: int) -> None:
        self.acks_s: list[float] = []
        self.deliveries_s: list[float] = []
        self.refused = 0
        self._log, self._rate, self._padding = log, rate, os.urandom(size - STAMP.size)

    async def send(self) -> None:
        due_s = time.monotonic()
        async with asyncio.TaskGroup() as group:
            while True:
                due_s += 1 / self._rate
                if due_s > time.monotonic():
                    await asyncio.sleep(due_s - time.monotonic())
                group.create_task(self._append(due_s))

    async def follow(self) -> None:
        # A paused leader passes on what it was sent when it wakes. Only first copies of this run count.
        seen: set[float] = set()
        began_s = time.monotonic()
        async for batch in self._log.follow(await self._log.head()):
            fresh = {STAMP.unpack_from(record)[0] for _, record in batch} - seen
            seen |= fresh
            self.deliveries_s += [time.monotonic() - due_s for due_s in fresh if due_s >= began_s]

    async def _append(self, due_s: float) -> None:
        while True:
            with contextlib.suppress(Unavailable):
                await self._log.append(STAMP.pack(due_s) + self._padding)
                self.acks_s.append(time.monotonic() - due_s)
                return
            self.refused += 1
            await asyncio.sleep(0.05)


def write(settings: Settings, index: int, rate: float, size: int, duration_s: float) -> tuple:
    async def run() -> tuple:
        async with connect(settings, identity_of(settings.keys, "n1")) as members:
            ordered = [*members.values()][index % 3 :] + [*members.values()][: index % 3]
            stamp, _ = await ordered[0].read_origin(10.0)
            log = EtcdLog(ordered, stamp, 0, settings.log.election_timeout_s)
            await log.until_connected()
            traffic = Traffic(log, rate, size)
            cpu_s = time.process_time()
            async with running(traffic.send(), traffic.follow()):
                await asyncio.sleep(duration_s)
            await log.close()
            return traffic.acks_s, traffic.deliveries_s, (time.process_time() - cpu_s) / duration_s

    return uvloop.run(run())


def percentiles_ms(waits_s: list[float]) -> str:
    return "p50 {:5.1f}  p99 {:5.1f}  worst {:4.0f} ms".format(*np.percentile(waits_s, [50, 99, 100]) * 1000)


async def run_writers(cluster: Replicas, options: argparse.Namespace, rate: int) -> None:
    loop = asyncio.get_running_loop()
    job = (rate / options.writers, options.size, options.duration)
    with ProcessPoolExecutor(options.writers, multiprocessing.get_context("spawn")) as pool:
        results = await asyncio.gather(
            *(loop.run_in_executor(pool, write, cluster.settings, i, *job) for i in range(options.writers))
        )
    acks_s, deliveries_s = ([wait for result in results for wait in result[k]] for k in (0, 1))
    print(
        f"{rate:6} offered, {len(acks_s) / options.duration:6.0f} acknowledged a second | "
        f"ack {percentiles_ms(acks_s)} | delivery {percentiles_ms(deliveries_s)} | "
        f"{np.mean([result[2] for result in results]):.2f} cores a writer"
    )


async def load(options: argparse.Namespace, folder: Path) -> None:
    for rate in options.rates:
        (folder / str(rate)).mkdir()
        async with replicas(folder / str(rate)) as cluster:
            # The supervisors' own logs would follow every record, on this one event loop.
            for log in await cluster.voting(*cluster.names):
                await log.close()
            await run_writers(cluster, options, rate)


async def steady(options: argparse.Namespace, folder: Path) -> None:
    async def observe() -> None:
        for step in range(1, STEADY_STEPS + 1):
            await asyncio.sleep(options.duration / STEADY_STEPS)
            size_mb = (cluster.folder("n1") / "etcd/member/snap/db").stat().st_size / 1e6
            print(f"{step * options.duration / STEADY_STEPS:5.0f} s: etcd's database is {size_mb:.0f} MB")
            if step == STEADY_STEPS - 3:
                await cluster.kill("n3")
                began_s = time.monotonic()
                await cluster.start("n3")
                await keep_up("n3")
                print(f"n3 was replaced, and voted again after {time.monotonic() - began_s:.1f} s")

    async def keep_up(name: str) -> None:
        """Stands in for an archive that is never behind."""
        [log] = await cluster.voting(name)
        archives.enter_context(cluster.backings[name]._folder.archiving(lambda: log._known))

    async with replicas(folder) as cluster:
        with contextlib.ExitStack() as archives:
            for name in cluster.names:
                await keep_up(name)
            async with running(observe()):
                await run_writers(cluster, options, options.rates[0])


async def one_fault(cluster: Replicas, fault: str, rate: float, size: int) -> tuple[float, float, float, int]:
    """Returns the longest wait in the fault and in the return, the time to return, and the refusals."""
    action, target = fault.split()
    leader = await cluster.leader()
    followers = [name for name in cluster.names if name != leader]
    victim = leader if target == "leader" else followers[0]
    [log] = await cluster.voting(followers[1])
    traffic = Traffic(log, rate, size)
    async with running(traffic.send(), traffic.follow()):
        await asyncio.sleep(0.5)
        await cluster.kill(victim) if action == "kill" else cluster.signal(victim, signal.SIGSTOP)
        await asyncio.sleep(1.5)
        stall_s = max(traffic.acks_s + traffic.deliveries_s)
        traffic.acks_s.clear()
        traffic.deliveries_s.clear()
        began_s = time.monotonic()
        await cluster.start(victim) if action == "kill" else cluster.signal(victim, signal.SIGCONT)
        await cluster.voting(victim)
        back_s = time.monotonic() - began_s
        await asyncio.sleep(1.0)
    return stall_s, max(traffic.acks_s + traffic.deliveries_s), back_s, traffic.refused


async def faults(options: argparse.Namespace, folder: Path) -> None:
    async with replicas(folder, election_timeout_ms=options.election_timeout_ms) as cluster:
        for fault in ("kill leader", "pause leader", "kill follower", "pause follower"):
            rounds = np.array(
                [
                    await one_fault(cluster, fault, options.rates[0], options.size)
                    for _ in range(options.rounds)
                ]
            )
            median, worst = np.median(rounds, axis=0), rounds.max(axis=0)
            print(
                f"{fault:15} median / worst: stall {median[0]:.2f} / {worst[0]:.2f} s | "
                f"stall on its return {median[1]:.2f} / {worst[1]:.2f} s | "
                f"votes again after {median[2]:.2f} / {worst[2]:.2f} s | {rounds[:, 3].sum():.0f} refused"
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("what", choices=["load", "steady", "faults"])
    parser.add_argument("--rates", type=int, nargs="+", default=[1500, 200, 4500], help="appends a second")
    parser.add_argument("--size", type=int, default=2000, help="bytes a record")
    parser.add_argument("--writers", type=int, default=3)
    parser.add_argument("--duration", type=float, default=15, help="seconds at each rate")
    parser.add_argument("--rounds", type=int, default=10, help="times that each fault is made")
    parser.add_argument("--election-timeout-ms", type=int, default=200)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        uvloop.run({"load": load, "steady": steady, "faults": faults}[options.what](options, Path(folder)))


if __name__ == "__main__":
    main()
