"""What one node of a large site costs, with all that it does but locating. The other nodes are scripted.

    python -m bench.whole_node                                                # the province
    python -m bench.whole_node --arrays 260000 --nodes 20 --parts 30 --slow 2  # the reserve

To `bench.thin_log` it adds gateways that keep one request open, clients of areas, every node's beats, a
record for each part's batch, and the routing to two holders and a standby. With --gathers those
records come by the relay, and the node appends them. With --leads it does the leader's duties, to no effect.
With --slow 2 everything runs at half speed and the CPU figures are doubled, which a busy machine may need.
"""

import argparse
import asyncio
import contextlib
import math
import multiprocessing
import os
import ssl
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path
from unittest import mock

import numpy as np
import psutil
import uvloop
from aiohttp import web
from msgspec.structs import replace

from bench import thin_log
from bench.replicas import replicas
from bench.thin_log import ARRAYS_PER_GATEWAY, LINES_HZ, REPORTS_HZ, SPACING_M
from bench.way_in import Link
from soundfix.cluster import children, connections
from soundfix.cluster.files.keys import identity_of, tls_context
from soundfix.cluster.files.tls import server_context
from soundfix.cluster.front.lender import MODULE, Lender
from soundfix.cluster.ports import listen
from soundfix.cluster.roles.core import Core
from soundfix.cluster.roles.messages import Pulse, frame
from soundfix.cluster.serving import archive_work, bundler
from soundfix.cluster.serving.offloading import helpers_cpu_s
from soundfix.cluster.serving.relay import RELAY_PATH, Relay
from soundfix.cluster.tasks import running
from soundfix.connectors.assembly import Radios
from soundfix.model.tables import rows_of
from soundfix.store.ledger.settings import hash_token
from soundfix.store.reports.drafts import Draft
from soundfix.store.schema import records
from soundfix.web.app import create_app
from tests.support.web.scripted import ROLES, Node

ENTRY_BYTES, LOG_BYTES_A_REPORT = 100_000, 43
SPACING_S, BATCHES_HZ, BEATS_HZ = 0.025, 15.0, 5.0
AREA_M, AREA_CLIENTS = 2000.0, 2000
LINE = (
    b'{"array":"a%06d","boot":3,"seq":%d,"time":%.6f,"doa":[0.6123,-0.7904,0.0187],'
    b'"reliability":0.82,"kind":"gunshot","level_db":71.3,"gateway":"g%d"}\n'
)
SPAWN = multiprocessing.get_context("spawn")


class Others(thin_log.Others):
    """Their records are counted in the site's own time, which --slow stretches."""

    num_records = num_batches = num_beats = 0

    def entry(self, number):
        until_s = (number + 1) * self.options.gap
        made = [*self._reports(number, until_s), *self._batches(until_s), *self._beats(until_s)]
        return list(map(records.encode_record, made))

    def _reports(self, number, until_s):
        options, draw, now_s = self.options, self.draw, time.time()
        if not (num_records := int(until_s * (options.nodes - 1) / SPACING_S + 1e-6) - self.num_records):
            return []
        count = round(options.arrays * REPORTS_HZ * (1 - 1 / options.nodes) * until_s) - self.num_reports
        self.num_records, self.num_reports = self.num_records + num_records, self.num_reports + count
        rows = rows_of(self.sample, draw.integers(0, len(self.sample), count))
        rows["array"] = self.arrays[(first := draw.integers(len(self.arrays) - count)) : first + count]
        late_s = (draw.random(count) < 0.05) * draw.exponential(2.0, count) + draw.uniform(0.3, 0.5, count)
        rows["array_time_s"] = now_s - late_s + rows["array"] % 21 - 10
        rows["boot"], rows["seq"] = 3, 100_000 + number
        rows["sender"] = 1 + rows["array"] // ARRAYS_PER_GATEWAY
        draft, checked_id = Draft([], [], self.ledger.roster), self.ledger.state.next_report_id
        return [draft.record(part, now_s, checked_id) for part in np.array_split(rows, num_records)]

    def _batches(self, until_s):
        options = self.options
        num_lines = round(options.arrays * LINES_HZ / options.parts / BATCHES_HZ)
        while self.num_batches < until_s * options.parts * BATCHES_HZ:
            cursor, missed = self.ledger.state.cursor_base + self.num_lines, options.parts * num_lines
            missed *= self.num_lines >= missed
            step = self.script.step(cursor, num_lines, time.time(), missed=missed, closing_s=0.002)
            yield records.Feed(1, self.num_batches, [step], origin=1)
            self.num_lines, self.num_batches = self.num_lines + num_lines, self.num_batches + 1

    def _beats(self, until_s):
        while self.num_beats < until_s * (self.options.nodes - 1) * BEATS_HZ:
            self.num_beats += 1
            yield self.beat(self.num_beats % (self.options.nodes - 1))

    def beat(self, other):
        holds, position = {f"part/{other + 1}": 1}, self.ledger.state.position + 1
        return records.Beat(
            f"o{other}", time.time(), None, [], holds, 2**48, position=position, origin=2 + other
        )


async def script(options, folder):
    thin_log.create_archive(folder / "others.sqlite")
    async with replicas(folder) as cluster:
        (log,) = await cluster.voting("n1")
        others, entries = Others(options, log, thin_log.Archive(folder / "others.sqlite")), asyncio.Queue()

        async def keep_appending():  # One at a time, since a seat's records must stay in order.
            while True:
                due_s, entry = await entries.get()
                await asyncio.sleep(due_s - time.time())
                await log.append(entry)

        async with running(others.follow(), keep_appending()):
            await others.found_site()
            pipe, far_end = multiprocessing.Pipe()
            node = SPAWN.Process(target=run, args=(serve, options, cluster.settings, folder, far_end))
            node.start()
            far_end.close()
            port, relay_port, start_s = await asyncio.to_thread(pipe.recv)
            users = SPAWN.Process(
                target=run, args=(use, options, cluster.settings, port, start_s), daemon=True
            )
            users.start()
            relays = [relay_to(cluster.settings, relay_port) for _ in range(options.nodes - 1)]
            while options.gathers and not min(
                each.send("n1", records.encode_record(others.beat(0))) for each in relays
            ):
                await asyncio.sleep(0.1)
            gap_s, number = options.gap * options.slow, 0
            with contextlib.suppress(EOFError, OSError):  # The node has finished.
                while True:
                    await asyncio.sleep(start_s + number * gap_s - time.time())
                    made = others.entry(number)
                    while pipe.poll():
                        made.append(pipe.recv_bytes())
                    if not options.gathers:
                        entries.put_nowait(
                            (time.time() + options.delay * options.slow, records.encode_entry(made))
                        )
                    for place, record in enumerate(made * options.gathers, number):
                        is_ordered = records.kind_of(record) is records.Feed
                        relays[0 if is_ordered else place % len(relays)].send("n1", record)
                    number += 1
            for each in relays:
                each.drop_link()
            await asyncio.to_thread(users.join)
            print(f"The script had {entries.qsize()} entries still to append")


def relay_to(settings, port):
    return Relay(
        replace(settings, nodes=[replace(settings.node("n1"), peer_port=port)]),
        identity_of(settings.keys, "n1"),
    )


def run(work, *arguments):
    uvloop.run(work(*arguments))


async def use(options, settings, port, start_s):
    """Be the node's gateways and clients."""
    await asyncio.sleep(start_s - 3 - time.time())
    loop, draw, counts, waits_s = asyncio.get_running_loop(), np.random.default_rng(3), Counter(), []
    tls = tls_context(identity_of(settings.keys, "n1"), ssl.Purpose.SERVER_AUTH) if options.tls else None

    async def connect(on_data):
        return (await loop.create_connection(lambda: Link(on_data), "127.0.0.1", port, ssl=tls))[1]

    corners = draw.uniform(0, SPACING_M * options.arrays**0.5 - AREA_M, (options.clients, 2))
    queries = [f"frame=f1&bbox={x},{y},{x + AREA_M},{y + AREA_M}&" for x, y in corners] + [""] * options.whole
    for query in queries:
        link = await connect(lambda _, data: counts.update(lines=data.count(b"\ndata:")))
        head = f"GET /v1/feed?{query}keepalive={0.2 * options.slow} HTTP/1.1\r\nHost: n\r\n"
        link.transport.write(f"{head}Authorization: Bearer {options.role}\r\n\r\n".encode())

    def offer(link):
        if link.sent_s is None and (due := link.waiting[:250]):
            link.sent_s, body = due[0][0], b"".join([line for _, line in due])
            del link.waiting[:250]
            head = b"POST /v1/reports HTTP/1.1\r\nHost: n\r\nAuthorization: Bearer device\r\n"
            link.transport.write(b"%bContent-Length: %d\r\n\r\n%b" % (head, len(body), body))

    def on_answer(link, data):
        counts["refused"] += b"accepted" not in data
        waits_s.append(time.time() - link.sent_s)
        link.sent_s = None
        offer(link)

    links = [await connect(on_answer) for _ in range(options.arrays // ARRAYS_PER_GATEWAY // options.nodes)]
    weights, rate_hz = (
        draw.lognormal(0, 1, len(links)),
        options.own * options.arrays * REPORTS_HZ / options.slow,
    )
    gateways = draw.choice(len(links), 2**19, p=weights / weights.sum())
    arrays, seq = (gateways * ARRAYS_PER_GATEWAY + draw.integers(0, ARRAYS_PER_GATEWAY, 2**19)).tolist(), 0
    for until_s in (start_s + options.warm_up, start_s + options.warm_up + options.duration):
        waits_s.clear()
        counts.clear()
        while (now_s := time.time()) < until_s:
            while seq < (now_s - start_s) * rate_hz:
                link = links[gateway := (array := arrays[seq % len(arrays)]) // ARRAYS_PER_GATEWAY]
                time_s = now_s + array % 21 - 10.2 + seq % 997 * 1e-6
                link.waiting.append((now_s, LINE % (array, seq, time_s, gateway)))
                offer(link)
                seq += 1
            await asyncio.sleep(0.002)
    scale = options.slow / options.duration
    usual_ms, slow_ms = 1e3 * np.percentile(waits_s or [0.0], [50, 99]) / options.slow
    print(
        f"A second: {len(waits_s) * scale:,.0f} requests, {counts['lines'] * scale:,.0f} lines to clients. "
        f"Due to acknowledged: {usual_ms:.0f} ms, p99 {slow_ms:.0f} ms. Refused: {counts['refused']}",
        flush=True,
    )


class InOrder:
    """Stands for the log. The scripted lines are all one seat's, so no entry may overtake another.

    Unlike a real gatherer it thus falls behind if a write takes longer than the gap between entries.
    """

    def __init__(self, log):
        self._log, self._turn = log, asyncio.Lock()

    async def append(self, entry):
        async with self._turn:
            await self._log.append(entry)


class Sink:
    """Stands for a core's process."""

    is_still = False

    def __init__(self):
        self._file = os.open(os.devnull, os.O_WRONLY)

    def send(self, message):
        os.write(self._file, frame(message))


def route_to_cores(options, service):
    for part in range(3):
        core = Core(records.LEADER, service._core._node, Sink(), 0)
        core._read, core._term = (
            np.arange(options.arrays + 1) % options.parts == part,
            None if part == 2 else 1,
        )
        core._follower.follow(core._read)
        service._replica.cadence.tellers.insert(0, core.offer_news)


@contextlib.asynccontextmanager
async def answering(relay, own):
    (app := web.Application()).router.add_get(RELAY_PATH, relay.answer)
    with listen("127.0.0.1", 0) as listener:
        tls = tls_context(own, ssl.Purpose.CLIENT_AUTH)
        async with connections.Port(listener, lambda: tls).serving(app):
            yield listener.getsockname()[1]


async def serve(options, settings, folder, pipe):
    bundler.BUSY_SPACING_S = SPACING_S * options.slow
    for name in ("_ARCHIVIST", "_SEALER", "_READER"):
        terms = getattr(archive_work, name)
        free_cores = {"auto": terms.free_cores / options.slow, "always": 0.0, "never": math.inf}[
            options.helpers
        ]
        setattr(archive_work, name, terms._replace(worth_s=terms.worth_s / 4, free_cores=free_cores))
    own = identity_of(settings.keys, "n1")
    async with thin_log.connect(settings, own) as members, contextlib.AsyncExitStack() as stack:
        live = await thin_log.find_majority(list(members.values()), 5.0)
        log = thin_log.EtcdLog(list(members.values()), live.stamp, live.origin.base, 0.2)
        stack.push_async_callback(log.close)
        idle = Node(folder).children()[0]
        relay = Relay(settings, own) if options.gathers else thin_log.PipeRelay(pipe)
        relay_port = await stack.enter_async_context(answering(relay, own)) if options.gathers else 0
        idle._idle_message = lambda: Pulse(service._state.next_report_id, {}, is_cold=True)
        given = thin_log.ServiceOptions(
            relay=relay,
            first_tokens={hash_token(role): role for role in ROLES},
            start_worker=lambda _: contextlib.nullcontext(idle),
        )
        service = thin_log.Service("thin", log, folder / "thin" / "archive.sqlite", given)
        service._seats._may_claim, service._replica.cadence.is_spaced = lambda _: False, True
        if options.gathers:
            gatherer = service._replica._bundler = bundler.Bundler(InOrder(log), bundler.GAP_BOUNDS_S)
            relay.deliver = gatherer.put
        await stack.enter_async_context((radios := Radios("thin", folder, [])).running())
        await stack.enter_async_context(running(service.run()))
        listener, tls = (
            stack.enter_context(listen("127.0.0.1", options.port)),
            server_context(own.certificate, own.key),
        )
        lender = Lender(*[own.certificate, own.key] * options.tls) if options.front else None
        if lender:
            lender.wanted.set()
            await stack.enter_async_context(running(lender.run()))
        port = connections.Port(listener, (lambda: tls) if options.tls else None, lender)
        await stack.enter_async_context(port.serving(create_app(service, radios)))
        while not (service.ready and service._archiver.stored.stored_epoch) or (lender and not lender.is_up):
            await asyncio.sleep(0.1)
        await service.census.read_epoch()
        route_to_cores(options, service)
        pipe.send((listener.getsockname()[1], relay_port, start_s := time.time() + 8))
        await asyncio.sleep(start_s - time.time())
        relay.gatherer = lambda: "thin" if options.gathers else "others"
        duties = (work(mock.AsyncMock(term=1)) for work in service._leader_work * options.leads)
        await stack.enter_async_context(running(*duties))
        await asyncio.sleep(options.warm_up)
        await measure(options, service)
        await asyncio.sleep(0.5)
        relay.gatherer = lambda: None


async def measure(options, service):
    def look():
        cpu_s = time.thread_time(), time.process_time(), helpers_cpu_s(), children.cpu_s(MODULE)
        return np.array([time.time(), *cpu_s, service._state.next_report_id])

    if options.profile:
        command = f"py-spy record --gil --nonblocking -t -f raw -r 400 -d {int(options.duration) - 1}"
        subprocess.Popen(
            [*command.split(), "-p", str(os.getpid()), "-o", options.profile], stdout=subprocess.DEVNULL
        )
    began, late_s = look(), []
    while (slept_s := time.time()) < began[0] + options.duration:
        await asyncio.sleep(0.05)
        late_s.append(time.time() - slept_s - 0.05)
    span_s, *used = look() - began
    loop, process, helpers, front, rate_hz = np.array(used) / span_s * options.slow
    print(
        f"{rate_hz:,.0f} reports a second. "
        f"Cores: loop {loop:.3f}, process {process:.3f}, helpers {helpers:.3f}, front {front:.3f}. "
        f"All nodes: {1e6 * options.nodes * (process + helpers + front) / rate_hz:.0f} µs a report. "
        f"The loop was late by {1e3 * np.percentile(late_s, 99):.0f} ms at p99. "
        f"Memory: {psutil.Process().memory_info().rss >> 20} MB",
        flush=True,
    )


def gap_s(num_arrays):
    """Return the time between two of a site's entries."""
    return min(SPACING_S, ENTRY_BYTES / (LOG_BYTES_A_REPORT * REPORTS_HZ * num_arrays))


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--arrays", type=int, default=65_000)
    parser.add_argument("--nodes", type=int, default=6)
    parser.add_argument("--parts", type=int, default=8)
    parser.add_argument("--own", type=float, help="the node's share of the reports; by default an even one")
    parser.add_argument("--clients", type=int, help="of areas; by default an even share of 2,000")
    parser.add_argument("--whole", type=int, default=0, help="clients of the whole feed")
    parser.add_argument("--role", choices=("admin", "viewer"), default="admin", help="that of all clients")
    parser.add_argument(
        "--helpers", choices=("auto", "always", "never"), default="auto", help="the archive's"
    )
    parser.add_argument("--front", action=argparse.BooleanOptionalAction, default=True, help="a process")
    parser.add_argument("--gathers", action="store_true")
    parser.add_argument("--leads", action="store_true")
    parser.add_argument("--tls", action="store_true")
    parser.add_argument(
        "--delay", type=float, default=0.0, help="seconds that each append waits, as on full machines"
    )
    parser.add_argument("--slow", type=float, default=1.0)
    parser.add_argument("--warm-up", type=float, default=15.0)
    parser.add_argument("--duration", type=float, default=20.0)
    parser.add_argument("--port", type=int, default=0)
    parser.add_argument("--profile", help="a file for py-spy's samples of the node")
    options = parser.parse_args()
    options.gap = gap_s(options.arrays)
    options.gap = 0.002 if options.gathers else options.gap  # Each record then comes by itself.
    options.own = 1 / options.nodes if options.own is None else options.own
    options.clients = AREA_CLIENTS // options.nodes if options.clients is None else options.clients
    return options


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        uvloop.run(script(parse_arguments(), Path(scratch)))
