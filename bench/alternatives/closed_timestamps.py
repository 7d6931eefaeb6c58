"""Both ways of ordering a divided site's feed, over the same stand-in cells: cuts, and closed timestamps.

With closed timestamps the root commits nothing. Each of a cell's commits promises that no earlier line will
follow, and a front sends a line once every cell that the client watches has promised as much.

The cuts are the product's own, in a real front. Calls cross real WebSockets, without TLS. The root's log is
the embedded one, slowed to a replicated commit's time. Delays run from a line's commit in its cell.

    python -m bench.alternatives.closed_timestamps --cells 40 --lines 525 --clients area [--stall]
"""

import argparse
import asyncio
import contextlib
import heapq
import multiprocessing
import random
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from types import SimpleNamespace

import aiohttp
import msgspec
import numpy as np
import uvloop
from aiohttp import web

from soundfix.cluster.cells.feed_source import FeedSource, may_pass
from soundfix.cluster.cells.merged_feed import _MAX_FILTERS
from soundfix.cluster.front import Front
from soundfix.cluster.roles.messages import Calibrated, Pulse
from soundfix.cluster.service import ServiceOptions
from soundfix.cluster.serving.calls import Call, Calls
from soundfix.cluster.serving.feed import Watch
from soundfix.cluster.serving.wire import CallServer, _Link
from soundfix.cluster.tasks import running
from soundfix.model.ids import make_id
from soundfix.model.location import Ellipse, Location
from soundfix.store.cells import CellSpec, Member, cell_key, cell_of
from soundfix.store.ledger import Outcome
from soundfix.store.queries import FeedFilter, Line, overlap
from soundfix.store.records import Feed
from soundfix.store.sqlite_log import SqliteLog
from soundfix.web.filters import FilterIndex, RegionExtents
from tests.web.scripted import _Child

NODES = ("a", "b", "c")
NUM_HOSTS = 3
WIDTH_M, VIEW_M = 22_000.0, 4000.0
COLUMNS = 8
COMMIT_S, BEAT_S, ROOT_COMMIT_S = 0.010, 0.1, 0.005
SETTLE_S, MEASURE_S, STALL_S = 4.0, 12.0, 4.0
STALLED_CELL = 2
REPORTS = [(f"a{number:06}", 3, 1289) for number in range(12)]


class Follow(Call[tuple[list[bytes], int, float]]):
    """The rival's one call: the lines after a cursor, the last cursor, and the closed timestamp."""

    after: int
    closed_s: float
    filters: list[FeedFilter]


def ground(cell):
    row, column = divmod(cell - 1, COLUMNS)
    return column * WIDTH_M, row * WIDTH_M, (column + 1) * WIDTH_M, (row + 1) * WIDTH_M


class StandIn:
    """What `FeedSource` needs of a service. One object stands for all of a cell's replicas."""

    def __init__(self, cell):
        self.cell, self.calls, self.tail = cell, Calls(lambda: True), self
        base = (cell << 52) + 2**48
        self.state = SimpleNamespace(cursor_base=base, cursor=base, epoch=1, position=0, regions=[])
        self.replica = SimpleNamespace(ledger=self, observers=[])
        self.lines, self.closed_s, self._closed = [], 0.0, asyncio.Event()
        FeedSource(self)
        self.calls.add(Follow, self._follow)

    def note_cut(self, cursor):
        pass

    async def lines_after(self, cursor, limit):
        first = cursor - self.state.cursor_base
        return self.lines[first : first + limit]

    async def _follow(self, asked):
        while self.closed_s <= asked.closed_s:
            await self._closed.wait()
        lines = await self.lines_after(asked.after or self.state.cursor, len(self.lines))
        return (
            [line.json for line in lines if may_pass(line, asked.filters)],
            self.state.cursor,
            self.closed_s,
        )

    async def publish(self, rate, stall_at_s):
        draw = np.random.default_rng(self.cell)
        await asyncio.sleep(draw.uniform(0, BEAT_S))
        while True:
            await asyncio.sleep(COMMIT_S)
            now_s, count = time.time(), draw.poisson(rate * COMMIT_S)
            if self.cell == STALLED_CELL and stall_at_s < now_s < stall_at_s + STALL_S:
                continue
            for x, y in draw.uniform(ground(self.cell)[:2], ground(self.cell)[2:], (count, 2)).tolist():
                self._add(round(x, 2), round(y, 2), now_s)
            if count:
                self.replica.observers[0](Feed(0, 0, []), Outcome())
            if count or now_s > self.closed_s + BEAT_S:
                self.closed_s = now_s
                self._closed.set()
                self._closed.clear()

    def _add(self, x, y, now_s):
        cursor = self.state.cursor = self.state.cursor + 1
        at = Location(
            event=make_id("e", cursor), revision=1, epoch=1, solved_epoch=1, status="located", delayed=False,
            kind="gunshot", incident=make_id("i", cursor), time=now_s, published=now_s, frame="f1",
            region="r1", x=x, y=y, z=0.0, ellipse=Ellipse(9.1, 5.2, 37.0), heard_by=12, reports=REPORTS,
            cursor=str(cursor),
        )  # fmt: skip
        self.lines.append(Line(cursor, msgspec.json.encode(at), at))


def host(cells, rate, stall_at_s, ports):
    async def serve():
        app, tasks = web.Application(), []
        for cell in cells:
            server, stand_in = CallServer(), StandIn(cell)
            server.calls = stand_in.calls
            app.router.add_get(f"/{cell}", server.serve)
            tasks.append(stand_in.publish(rate, stall_at_s))
        await (runner := web.AppRunner(app, access_log=None)).setup()
        await web.TCPSite(runner, "127.0.0.1", 0).start()
        ports.put(dict.fromkeys(cells, runner.addresses[0][1]))
        await asyncio.gather(*tasks)

    uvloop.run(serve())


class Network:
    def __init__(self, session, ports):
        self.num_calls = 0
        self._links = {
            (node, cell): _Link(session, f"http://127.0.0.1:{port}/{cell}", node)
            for cell, port in ports.items()
            for node in NODES
        }

    async def ask(self, node, port, request):
        self.num_calls += 1
        return await self._links[node, port].ask(request)


class ReplicatedLog(SqliteLog):
    async def append(self, record):
        await asyncio.sleep(ROOT_COMMIT_S)
        return await super().append(record)


class Delays:
    """Notes how long each line took to reach each client. The stalled cell's own lines are left out."""

    def __init__(self, filters):
        self.taken_s = []
        self.index = FilterIndex(RegionExtents())
        for wanted in filters:
            self.index.add(wanted)

    def lines(self, lines):
        for line in lines:
            if self.index.passed_by(line):
                self.note(line)

    def note(self, line):
        if cell_of(line.location.event) != STALLED_CELL:
            self.taken_s.append(time.time() - line.location.time)

    def regions(self, regions):
        pass

    def cut_off(self):
        pass


async def by_cuts(network, cells, filters, delays):
    def start(module):
        idle = Pulse(1 << 60, {}) if module == "core_process" else Calibrated(None, False, 0.0)
        return contextlib.nullcontext(_Child(lambda: idle))

    with tempfile.TemporaryDirectory() as folder:
        log = ReplicatedLog(Path(folder, "log"), 0)
        front = Front("n1", log, Path(folder, "archive"), ServiceOptions(start_worker=start), network)
        async with running(front.run()):
            while not front.ready:
                await asyncio.sleep(0.05)
            for cell in cells:
                spec = CellSpec(cell, [Member(node, cell, 0, 0) for node in NODES], 0, 0, 0)
                await front.put_setting(cell_key(cell), msgspec.msgpack.encode(spec))
            front.subscribe(delays, watches=True)
            async with contextlib.AsyncExitStack() as watches:
                for wanted in filters:
                    await watches.enter_async_context(front.watching(Watch(wanted, lambda: None)))
                await asyncio.Event().wait()


async def by_closed_timestamps(network, cells, filters, delays):
    # Clients that watch the same cells share a queue.
    groups = defaultdict(set)
    for wanted in filters:
        groups[tuple(cell for cell in cells if not wanted.box or overlap(ground(cell), wanted.box))].add(
            wanted
        )
    closed_s, queues = dict.fromkeys(cells, 0.0), {watched: [] for watched in groups}

    async def follow(cell):
        after, own = 0, [watched for watched in groups if cell in watched]
        pushed = [wanted for watched in own for wanted in groups[watched]]
        pushed = pushed if len(pushed) <= _MAX_FILTERS else [FeedFilter()]
        while own:
            found, after, closed_s[cell] = await network.ask(
                NODES[0], cell, Follow(after, closed_s[cell], pushed)
            )
            for at in (Line.of(0, json) for json in found):
                passed = delays.index.passed_by(at)
                for watched in own:
                    if not passed.isdisjoint(groups[watched]):
                        heapq.heappush(queues[watched], (at.location.published, at.location.cursor, at))
            for watched in own:
                queue, until_s = queues[watched], min(closed_s[each] for each in watched)
                while queue and queue[0][0] <= until_s:
                    delays.note(heapq.heappop(queue)[2])

    await asyncio.gather(*map(follow, cells))


def client_filters(kind, cells):
    draw, filters = random.Random(1), []
    for _ in range(2000 // len(cells) if kind == "area" else 0):
        west, south, east, north = ground(draw.choice(cells))
        x, y = draw.uniform(west, east), draw.uniform(south, north)
        filters.append(
            FeedFilter(box=(x - VIEW_M / 2, y - VIEW_M / 2, x + VIEW_M / 2, y + VIEW_M / 2), frame="f1")
        )
    return [FeedFilter()] if kind == "whole" else filters


async def measure(order, ports, filters, start_s):
    delays = Delays(filters)
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)) as session:
        network = Network(session, ports)
        async with running(order(network, sorted(ports), filters, delays)):
            await asyncio.sleep(start_s - time.time())
            delays.taken_s, network.num_calls, cpu_s = [], 0, time.process_time()
            await asyncio.sleep(MEASURE_S)
            cores = (time.process_time() - cpu_s) / MEASURE_S
            p50, p99, most = 1000 * np.percentile(delays.taken_s or [np.nan], [50, 99, 100])
            print(
                f"{order.__name__:22} p50 {p50:.0f} ms, p99 {p99:.0f} ms, longest {most:.0f} ms; "
                f"{len(delays.taken_s) / MEASURE_S:.0f} lines/s, "
                f"{network.num_calls / MEASURE_S:.0f} calls/s, {cores:.2f} cores"
            )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--cells", type=int, default=40)
    parser.add_argument("--lines", type=float, default=525.0, help="a second, in each cell")
    parser.add_argument("--clients", choices=["none", "area", "whole"], default="area", help="of this front")
    parser.add_argument("--stall", action="store_true", help=f"one cell commits nothing for {STALL_S:g} s")
    options = parser.parse_args()
    cells, context = list(range(1, options.cells + 1)), multiprocessing.get_context("fork")
    for order in (by_cuts, by_closed_timestamps):
        start_s, queue = time.time() + SETTLE_S + 1, context.Queue()
        stall_at_s = start_s + STALL_S if options.stall else 0.0
        shares = [(cells[first::NUM_HOSTS], options.lines, stall_at_s, queue) for first in range(NUM_HOSTS)]
        hosts = [context.Process(target=host, args=share, daemon=True) for share in shares]
        for each in hosts:
            each.start()
        ports = {cell: port for _ in hosts for cell, port in queue.get().items()}
        uvloop.run(measure(order, ports, client_filters(options.clients, cells), start_s))
        for each in hosts:
            each.terminate()


if __name__ == "__main__":
    main()
