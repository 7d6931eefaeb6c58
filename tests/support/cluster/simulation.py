"""Whole nodes in virtual time, over a log that drops, doubles, delays and reorders appends.

Each node is a real `Service` with a real core and archive, on an event loop of its own that a pause
simply stops stepping. Only the log, the child processes and the calibrator's answers are stand-ins.
"""

import asyncio
import contextlib
import dataclasses
import heapq
import itertools
import random
import time
from collections import deque

from soundfix.cluster import service as service_module
from soundfix.cluster.roles.core_process import CoreHost
from soundfix.cluster.roles.messages import Begin, Calibrate, Calibrated, Warm
from soundfix.cluster.roles.worker import WorkerEnded
from soundfix.cluster.service import Service
from soundfix.cluster.service_options import ServiceOptions
from soundfix.site.balancing.loads import PartOptions
from soundfix.site.replay import Inline
from soundfix.store.log.interface import Unavailable
from soundfix.store.recovery.archive_files import export_state, import_archive
from soundfix.store.schema.epochs import pack_calibration
from soundfix.store.schema.records import LEADER

STEP_S = 0.01
CUT_OFF_S = 0.75


class Loop(asyncio.SelectorEventLoop):
    def run_in_executor(self, executor, work, *arguments):
        return asyncio.wrap_future(Inline().submit(work, *arguments), loop=self)

    def step(self):
        """Run everything that is due at this instant."""
        while self._ready or (self._scheduled and self._scheduled[0].when() <= self.time()):
            self.call_soon(self.stop)
            self.run_forever()


class FaultyLog:
    """One node's view of the cluster's log."""

    def __init__(self, cluster):
        self._cluster = cluster
        self.cut_at_s = None
        self._visible = 0
        self._grown = asyncio.Event()

    @property
    def connected(self):
        return self.cut_at_s is None or time.monotonic() < self.cut_at_s + CUT_OFF_S

    def poll(self):
        if self.cut_at_s is None and self._visible < len(self._cluster.records):
            self._visible = len(self._cluster.records)
            self._grown.set()

    async def _reach(self):
        while self.cut_at_s is not None:
            if not self.connected:
                raise Unavailable("cut off")
            await asyncio.sleep(STEP_S)

    async def append(self, record):
        await self._reach()
        cluster, chance = self._cluster, self._cluster.random.random
        if chance() < cluster.trouble:  # a stray copy, which may overtake or come long after
            cluster.land(record, 5 * chance() ** 4)
        if chance() < cluster.trouble / 10:
            raise Unavailable("the answer was lost")
        delay_s = (0.2 * chance() if chance() < cluster.trouble else 0.0) + cluster.write_s()
        cluster.land(record, delay_s)
        await asyncio.sleep(delay_s + STEP_S / 2)
        await self._reach()

    async def head(self):
        if write_s := self._cluster.write_s():
            await asyncio.sleep(write_s)
        await self._reach()
        return self._cluster.base + len(self._cluster.records)

    async def follow(self, after):
        after -= self._cluster.base
        while True:
            while after >= self._visible:
                self._grown.clear()
                await self._grown.wait()
            batch = self._cluster.records[after : self._visible]
            yield list(enumerate(batch, self._cluster.base + after + 1))
            after += len(batch)


class FaultyRelay:
    """Loses some records, and all for a node that cannot take them."""

    def __init__(self, cluster, log):
        self._cluster, self._log, self.deliver = cluster, log, None

    def gatherer(self):
        """The next running node after the leader, as etcd's lead keeps off the leader's node."""
        nodes = self._cluster.nodes
        seat = next(node for node in nodes if node.service and node.log is self._log).service._state.seats[
            LEADER
        ]
        first = next((number + 1 for number, node in enumerate(nodes) if node.name == seat.node), 0)
        ring = nodes[first:] + nodes[:first]
        return next((node.name for node in ring if node.service and node.log.connected), None)

    def send(self, name, record):
        node = next(node for node in self._cluster.nodes if node.name == name)
        reachable = node.service and self._log.cut_at_s is None and node.log.cut_at_s is None
        if reachable and self._cluster.random.random() >= self._cluster.trouble:
            far_end = node.relay
            node.loop.call_soon(lambda: far_end.deliver and far_end.deliver(record))
        return True

    def drop_link(self):
        pass


class CoreWorker:
    is_still = False

    def __init__(self):
        self.ending = None
        self._inbox, self._outbox, self._host = [], deque([Warm()]), None
        self._stirred = asyncio.Event()

    def send(self, message):
        if isinstance(message, Begin):
            self._host = CoreHost(message, Inline(), Inline())
        else:
            self._inbox.append(message)
        self._stirred.set()

    async def receive(self, timeout_s):
        while not self._outbox:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(self._host.wait_s):
                    await self._stirred.wait()
            self._stirred.clear()
            if self.ending:
                raise self.ending
            messages, self._inbox = self._inbox, []
            try:
                self._outbox += self._host.step(messages)
            except FloatingPointError as error:
                raise WorkerEnded(str(error), crashed=True) from error
        return self._outbox.popleft()


class CalibratorWorker:
    """Gives the true calibration, a little changed each time so that epochs differ."""

    def __init__(self, calibration):
        self._calibration, self._base, self._now_s = calibration, None, 0.0

    def send(self, message):
        if isinstance(message, Calibrate):
            self._now_s = message.now_s

    async def receive(self, timeout_s):
        await asyncio.sleep(0.1)
        regions = self._calibration.regions.copy()
        regions["air_time_s"] = self._now_s
        calibration = dataclasses.replace(self._calibration, regions=regions)
        base, self._base = self._base, calibration
        return Calibrated(pack_calibration(calibration, base), base is None, 3.0)


class Node:
    def __init__(self, cluster, name):
        self.name = name
        self.archive = cluster.folder / name / "archive.sqlite"
        self.skew_s = 0.0
        self.paused = False
        self.service = None
        self._cluster = cluster

    def start(self):
        cluster = self._cluster
        self.loop, self.log = Loop(), FaultyLog(cluster)
        self.relay = FaultyRelay(cluster, self.log)
        options = ServiceOptions(
            relay=self.relay,
            first_tokens=cluster.first_tokens,
            num_replicas=len(cluster.nodes),
            wall_clock=lambda: cluster.wall_s + self.skew_s,
            start_worker=self._start_worker,
            parts=cluster.parts,
            hardware=cluster.hardware,
        )
        self.service = Service(self.name, self.log, self.archive, options)
        cluster.prepare(self.service)
        self.running = self.loop.create_task(self.service.run())

    @property
    def cores(self):
        return {seat: core._worker for seat, core in self.service._core.cores.items()}

    @property
    def core(self):
        return self.cores[LEADER]

    @contextlib.asynccontextmanager
    async def _start_worker(self, module):
        if module == "core_process":
            yield CoreWorker()
        else:
            yield CalibratorWorker(self._cluster.calibration)

    def step(self):
        if self.service and not self.paused:
            self.log.poll()
            self.loop.step()
            if self.running.done():
                self.running.result()

    def stop(self):
        self.paused = False
        tasks = asyncio.all_tasks(self.loop) - {self.running}
        self.running.cancel()
        while not self.running.done():
            self.loop.step()
            self._cluster.pass_time()
        for task in tasks:
            task.cancel()
        self.loop.step()
        self.loop.close()
        self.service = None

    def kill(self):
        """Stop without a word to the log, and with the archive as it was."""
        copy = self.archive.with_name("as-killed")
        export_state(self.archive, copy)
        self.log.cut_at_s = -CUT_OFF_S
        self.stop()
        import_archive(copy, self.archive)

    def gauge(self, name, **labels):
        return self.service.registry.get_sample_value(f"soundfix_{name}", labels)


class Cluster:
    """`trouble` is the chance that an append is doubled, and that it is late."""

    def __init__(self, monkeypatch, folder, calibration, start_s, seed=0, num_nodes=3, base=0):
        self.folder, self.calibration, self.random = folder, calibration, random.Random(seed)
        self.start_s, self.now_s, self.trouble = start_s, 0.0, 0.0
        self.base, self.records, self.first_tokens = base, [], {}
        self.parts, self.hardware = PartOptions(), None
        self.write_s = float
        """Gives the time that a write begun now takes, besides any trouble."""
        self.cpu_share = 0.0
        """How much of a processor each core seems to use."""
        self.prepare = lambda service: None
        self._landing, self._order = [], itertools.count()
        monkeypatch.setattr(time, "monotonic", lambda: 1000 + self.now_s)
        monkeypatch.setattr(time, "process_time", lambda: self.cpu_share * self.now_s)
        monkeypatch.setattr(service_module, "shorten_pauses", lambda: None)
        self.nodes = [Node(self, f"n{number + 1}") for number in range(num_nodes)]

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for node in self.nodes:
            if node.service:
                node.stop()

    @property
    def wall_s(self):
        return self.start_s + self.now_s

    def start(self):
        for node in self.nodes:
            node.start()
        self.until(lambda: all(node.service.ready for node in self.nodes) and self.leader())

    def holder(self, gauge):
        live = [node for node in self.nodes if node.service and not node.paused and node.log.cut_at_s is None]
        return next((node for node in live if node.gauge(gauge)), None)

    def leader(self):
        return self.holder("leading")

    def land(self, record, delay_s):
        heapq.heappush(self._landing, (self.now_s + delay_s, next(self._order), record))

    def pass_time(self):
        self.now_s += STEP_S
        while self._landing and self._landing[0][0] <= self.now_s:
            self.records.append(heapq.heappop(self._landing)[2])

    def step(self):
        self.pass_time()
        for node in self.nodes:
            node.step()

    def run(self, duration_s):
        for _ in range(round(duration_s / STEP_S)):
            self.step()

    def until(self, condition, limit_s=30.0):
        deadline_s = self.now_s + limit_s
        while not condition():
            assert self.now_s < deadline_s, "it never happened"
            self.step()

    def call(self, node, coroutine):
        task = node.loop.create_task(coroutine)
        self.until(task.done)
        return task.result()
