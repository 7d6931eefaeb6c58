"""A divided site in virtual time, whose cells publish what a seeded script says.

Services, ledgers, archives, the sequencer, the merged feeds and the hubs are real. The logs are the faulty
ones of `simulation`, and the network, the cores and the clients' sockets are stand-ins.
"""

import asyncio
import contextlib
import dataclasses
import json
import random
import time
from collections import Counter
from types import SimpleNamespace

import msgspec

from soundfix.cluster.cells.feed_source import FeedSource, PullLines
from soundfix.cluster.errors import Unavailable
from soundfix.cluster.front import Front
from soundfix.cluster.roles.messages import Calibrated, Decided, Pulse
from soundfix.cluster.service import Service
from soundfix.cluster.serving.calls import reply_decoder
from soundfix.model.calibration import Calibration
from soundfix.site.history import Batch, Revision
from soundfix.store.archive_writer import create_archive
from soundfix.store.cells import CellSpec, Member, cell_key
from soundfix.store.epochs import pack_calibration
from soundfix.store.records import encode_steps
from soundfix.store.state import Changes, State
from soundfix.web.feed import _serve
from soundfix.web.hub import Framing, Hub, Stream
from tests.cluster import simulation
from tests.web.scripted import Author, _Child, region

START_S = 1_800_000_000.0
CELL_WIDTH_M = 10_000
NUM_EPOCHS = 400


class Replica(simulation.Node):
    def __init__(self, cell, name):
        super().__init__(cell, name)
        block = pack_calibration(Calibration(), None)
        state = State(cursor_base=cell.cursor_base, cursor=cell.cursor_base, stored_epoch=NUM_EPOCHS)
        epochs = [(epoch, True, block) for epoch in range(1, NUM_EPOCHS + 1)]
        create_archive(self.archive, Changes(state, calibrations=epochs))
        self.pulled = Counter()
        """By cell: the requests for lines that this front has sent."""

    def start(self):
        site, number = self._cluster.site, self._cluster.number

        def make(name, log, path, options):
            if number == 0:
                return Front(name, log, path, options, self)
            FeedSource(service := Service(name, log, path, dataclasses.replace(options, cell=number)))
            return service

        site.monkeypatch.setattr(simulation, "Service", make)
        super().start()
        self.hub, self.core = None, None

    @contextlib.asynccontextmanager
    async def _start_worker(self, module):
        if module == "core_process":
            self.core = _Child(lambda: Pulse(1 << 60, {}))
            yield self.core
        else:
            yield _Child(lambda: Calibrated(None, False, 0.0))

    @property
    def reachable(self):
        return self.service and self.log.cut_at_s is None

    async def ask(self, node, port, request):
        """Stand for the network. A dead replica refuses, and one that is cut off or paused is silent."""
        far = self._cluster.site.cells[port or 0].replica(node)
        self.pulled[port] += isinstance(request, PullLines)
        # As over TCP, a request that meets a partition is delivered once that heals.
        while far.service and far.name != self.name and not (far.reachable and self.reachable):
            await asyncio.sleep(simulation.STEP_S)
        if not far.service:
            raise Unavailable("refused")
        reply, loop = self.loop.create_future(), self.loop

        def send_back(task):
            if not loop.is_closed():
                loop.call_soon(lambda: reply.done() or reply.set_result(task))

        sent = far.service.calls.decode(type(request).__name__, msgspec.msgpack.encode(request))
        far.loop.create_task(far.service.calls.answer(sent)).add_done_callback(send_back)
        if (task := await reply).cancelled():
            raise Unavailable("the link was lost")
        return reply_decoder(type(request))(msgspec.msgpack.encode(task.result()))


class Cell(simulation.Cluster):
    """One cell's log and replicas, and the script of its lines."""

    def __init__(self, site, number, nodes):
        self.site, self.number = site, number
        super().__init__(site.monkeypatch, site.folder / str(number), None, START_S, site.random.random(), 0)
        self.now_s, self.cursor_base = site.now_s, (number << 52) + 2**48
        self.nodes = [Replica(self, name) for name in nodes]
        self.rate, self.epoch_rate = 0.0, 0.0
        """Batches of lines, and new epochs, a second."""
        self._term, self._author, self._events = None, Author(), []

    def replica(self, name):
        return next(replica for replica in self.nodes if replica.name == name)

    def pass_time(self):
        self.site.now_s += simulation.STEP_S
        for cell in self.site.cells.values():
            simulation.Cluster.pass_time(cell)

    def write(self):
        chance = self.site.random.random
        for replica in self.nodes:
            if replica.service and not replica.paused and replica.core and replica.core.term:
                state = replica.service.replica.ledger.state
                if replica.core.term > (self._term or 0):
                    self._term, self._events = replica.core.term, []
                    self._author.cursor, self._author.epoch = state.cursor, max(state.epoch, 1)
                    self._decide(replica, 0, [self.region()])
                elif replica.core.term == self._term:
                    if new_epoch := chance() < self.epoch_rate * simulation.STEP_S:
                        self._author.epoch += 1
                    num_lines = self.site.random.randint(1, 3) * (chance() < self.rate * simulation.STEP_S)
                    if new_epoch or num_lines:
                        self._decide(replica, num_lines, None)

    def region(self):
        west_m = self.number * CELL_WIDTH_M
        return region(f"r{self.number}", box_m=(west_m, 0, west_m + 5000, 5000))

    def _decide(self, replica, num_lines, regions):
        now_s = max(replica.service.now_s(), replica.service.replica.ledger.state.published_s)
        batch = Batch(self._author.epoch, now_s, [self._line(now_s) for _ in range(num_lines)], regions)
        decided = Decided(self._term, list(encode_steps(batch)), 0.0, 0)
        replica.loop.call_soon(replica.core.outbox.put_nowait, decided)

    def _line(self, now_s):
        draw, epoch = self.site.random, self._author.epoch
        old = self._events.pop(0) if len(self._events) > 5 else None
        line = self._author.line(
            self.number * CELL_WIDTH_M + draw.uniform(0, 5000),
            draw.uniform(0, 5000),
            revises=old,
            time=old.time if old else now_s - 1.0,
            published=now_s,
            solved_epoch=draw.choice([epoch, max(epoch - 1, 1)]),
            heard_by=1,
            reports=[("a]", 1, self._author.cursor % 1000)],
        )
        if line.revision < 3:
            self._events.append(line)
        return Revision(line, [])

    def truth(self):
        """Return the cell's own feed."""
        replica = next(replica for replica in self.nodes if replica.service)
        return self.site.read_all(replica, replica.service.tail.lines_after, self.cursor_base)


class Client:
    """Follows the feed through the web layer, and resumes on another node whenever its stream ends."""

    def __init__(self, site, wanted, nodes):
        self.wanted, self.cursor = wanted, "0"
        self.lines, self.regions, self.heard_s = [], [], []
        self._site, self._nodes = site, nodes
        self.front = self._task = self._stream = None

    def tend(self):
        if self._task and (self._task.done() or self.front.paused):
            self.drop()
        fronts = [each for each in self._nodes if each.service and not each.paused]
        if not self._task and fronts:
            self.front = self._site.random.choice(fronts)
            self._task = self.front.loop.create_task(self._follow(self.front))

    def drop(self):
        task, self._task, self._stream = self._task, None, None
        if task.done() and not task.cancelled():
            task.result()
        task.cancel()

    async def _follow(self, front):
        if front.hub is None:
            front.service.subscribe(hub := Hub(front.service), watches=True)
            front.hub = hub
        hub, task = front.hub, self._task
        with contextlib.suppress(Unavailable):
            cursor = await front.service.resolve_cursor(self.cursor)
            if not front.service.ready:
                return
            socket = SimpleNamespace(
                write=lambda data: self._read(data) if self._task is task else None,
                is_closing=lambda: False,
                get_write_buffer_size=lambda: 0,
            )
            hub.streams.add(stream := Stream(socket, "", "admin", self.wanted, Framing(False, 1.0, False)))
            stream.cursor = cursor
            try:
                request = SimpleNamespace(writer=SimpleNamespace(drain=lambda: asyncio.sleep(0)))
                await _serve(request, stream, front.service, hub)
            finally:
                hub.release(stream)
                hub.streams.remove(stream)

    def _read(self, data):
        for event in data.split(b"\n\n"):
            if event.startswith(b"id: "):
                self.lines.append(event.partition(b"\ndata: ")[2])
                self.cursor = json.loads(self.lines[-1])["cursor"]
                self.heard_s.append(self._site.now_s)
            elif event.startswith(b"event: region"):
                self.regions.append(json.loads(event.partition(b"\ndata: ")[2]))
            elif event:
                self.cursor = event.split()[-1].decode()


class Site:
    """The root is on n1 to n3. Use it with `with`."""

    def __init__(self, monkeypatch, folder, seed=0):
        self.monkeypatch, self.folder, self.random = monkeypatch, folder, random.Random(seed)
        self.now_s, self.cells, self.clients = 0.0, {}, []
        self.root = self._add(0, ["n1", "n2", "n3"])
        self.fronts = self.root.nodes

    def __enter__(self):
        self.until(lambda: all(front.service.ready for front in self.fronts) and self.root.leader())
        return self

    def __exit__(self, *_):
        for cell in self.cells.values():
            cell.__exit__()

    def _add(self, number, nodes):
        cell = self.cells[number] = Cell(self, number, nodes)
        self.monkeypatch.setattr(time, "monotonic", lambda: 1000 + self.now_s)
        for replica in cell.nodes:
            replica.start()
        return cell

    def add_cell(self, nodes=("m1", "m2", "m3")):
        cell = self._add(number := len(self.cells), nodes)
        spec = CellSpec(number, [Member(node, number, 0, 0) for node in nodes], cell.cursor_base, 0, 1)
        front = self.root.leader()
        self.call(front, front.service.put_setting(cell_key(number), msgspec.msgpack.encode(spec)))
        self.until(lambda: cell.region().region in [region.region for region in front.service.regions])
        return cell

    def follow(self, wanted, fronts=None):
        self.clients.append(Client(self, wanted, fronts or self.fronts))
        return self.clients[-1]

    def step(self):
        self.root.pass_time()
        for cell in self.cells.values():
            cell.write()
            for replica in cell.nodes:
                replica.step()
        for client in self.clients:
            client.tend()

    run = simulation.Cluster.run
    until = simulation.Cluster.until
    call = simulation.Cluster.call

    def read_all(self, replica, lines_after, cursor):
        lines = []
        while more := self.call(replica, lines_after(lines[-1].cursor if lines else cursor, 97)):
            lines += more
        return lines
