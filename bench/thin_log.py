"""What the whole reserve's log costs a node that holds no ground, and how long that node ever pauses.

    python -m bench.thin_log
    python -m bench.thin_log --own 0                 # the node takes in no reports itself

The node is a real service with its ledger, feed and archive, and with no core. It follows a real etcd log
over TLS. This process scripts the other nodes: in each entry a record of reports from each, and the leader's
lines. Traffic is uneven, and each gateway is a sender. One report in twenty comes seconds out of order, and
one in thirty comes again by another gateway. The node also parses and stores its own share, but with no HTTP:
that is measured by `bench.way_in`.
"""

import argparse
import asyncio
import contextlib
import multiprocessing
import tempfile
import time
from pathlib import Path

import msgspec
import numpy as np
import psutil
import uvloop

from bench.replicas import replicas
from bench.scripted_lines import Script
from soundfix.cluster.errors import Overloaded, Unavailable
from soundfix.cluster.files.keys import identity_of
from soundfix.cluster.quorum.membership import connect, find_majority
from soundfix.cluster.service import Service
from soundfix.cluster.service_options import ServiceOptions
from soundfix.cluster.serving import housekeeping
from soundfix.cluster.tasks import running
from soundfix.model.calibration import ARRAY, NO_ROW, PLACEMENT, REGION, Calibration, Frame
from soundfix.model.report import Report, parse_reports
from soundfix.model.tables import joined, rows_of
from soundfix.simulator.truth import make_world
from soundfix.store.archive.reader import Archive
from soundfix.store.archive.writer import create_archive
from soundfix.store.ledger.machine import Ledger
from soundfix.store.ledger.senders import Sender
from soundfix.store.log.etcd import EtcdLog
from soundfix.store.reports.drafts import Draft
from soundfix.store.reports.packing import round_measurements
from soundfix.store.schema import records
from soundfix.store.schema.epochs import pack_calibration
from tests.support.web.scripted import Node

REPORTS_HZ, LINES_HZ = 0.75, 21_000 / 260_000  # of one array
ARRAYS_PER_GATEWAY, SPACING_M = 80, 274.0
REQUEST_REPORTS = 100
WARM_UP_S, TICK_S = 8.0, 0.01


class Others:
    """The other nodes. They know the site from a ledger that follows the log."""

    def __init__(self, options, log, archive):
        self.options, self.log, self.ledger = options, log, Ledger(archive)
        self.draw, self.script, self.sample = np.random.default_rng(1), Script(options.arrays), self._sample()
        weights = np.repeat(
            self.draw.lognormal(0, 1, options.arrays // ARRAYS_PER_GATEWAY), ARRAYS_PER_GATEWAY
        )
        self.arrays = self.draw.choice(len(weights), 4_000_000, p=weights / weights.sum())
        self.num_reports = self.num_lines = self.num_rows = self.report_bytes = self.line_bytes = 0

    @staticmethod
    def _sample():
        round_measurements(rows := make_world("fernmoor", 1, duration_s=60).reports.copy())
        rows["array_time_s"] -= rows["received_s"]
        rows["kind"] = np.minimum(rows["kind"], 3)
        return rows

    async def follow(self):
        async for batch in self.log.follow(0):
            for position, entry in batch:
                for record in self.ledger.begin_entry(position, entry):
                    self.ledger.apply(position, record)
            self.ledger.reports.forget(self.ledger.state.least_checked_id)

    async def commit(self, record):
        record.origin = 1
        position = await self.log.append(records.encode_entry([records.encode_record(record)]))
        while self.ledger.state.position < position:
            await asyncio.sleep(0.001)

    async def found_site(self):
        count, state = self.options.arrays, self.ledger.state
        await self.commit(records.Beat("others", time.time(), None, [], {}, 2**48))
        for seat in (records.LEADER, records.CALIBRATOR):
            await self.commit(records.Claim("others", seat, 0, 0))
        for first in range(0, count, 4000):
            numbers, time_s = range(first, min(first + 4000, count)), time.time() - 100
            beats = [
                Report(array=f"a{each:06}", boot=3, seq=0, time=time_s, kind="heartbeat") for each in numbers
            ]
            draft = Draft(beats, [f"g{each // ARRAYS_PER_GATEWAY}" for each in numbers], self.ledger.roster)
            await self.commit(draft.record(draft.rows, time.time(), state.next_report_id))
        placements = np.zeros(count, PLACEMENT)
        placements["array"] = np.arange(count)
        placements["position_m"][:, :2] = self.draw.uniform(0, SPACING_M * count**0.5, (count, 2))
        arrays = np.zeros(count, ARRAY)
        arrays["placement"], arrays["clock"] = np.arange(count), NO_ROW
        block = pack_calibration(
            Calibration((Frame("f1"),), np.zeros(1, REGION), arrays=arrays, placements=placements), None
        )
        for part, start in enumerate(range(0, len(block), records.PART_BYTES)):
            stop = start + records.PART_BYTES
            await self.commit(records.CalibrationPart(1, part, True, stop >= len(block), block[start:stop]))

    def entry(self, sequence):
        options, draw, now_s = self.options, self.draw, time.time()
        count = round(options.arrays * REPORTS_HZ * (1 - options.own) * options.gap)
        rows = rows_of(self.sample, draw.integers(0, len(self.sample), count))
        rows["array"] = self.arrays[(first := draw.integers(len(self.arrays) - count)) : first + count]
        late_s = (draw.random(count) < 0.05) * draw.exponential(2.0, count) + draw.uniform(0.3, 0.5, count)
        rows["array_time_s"] = now_s - late_s + rows["array"] % 21 - 10  # Clocks are up to 10 s out.
        rows["boot"], rows["seq"], rows["sender"] = (
            3,
            100_000 + sequence,
            1 + rows["array"] // ARRAYS_PER_GATEWAY,
        )
        again = rows[: count // 30].copy()
        again["sender"] = 1 + again["sender"] % (options.arrays // ARRAYS_PER_GATEWAY)
        rows, draft, made = joined(rows, again), Draft([], [], self.ledger.roster), []
        for part in np.array_split(rows_of(rows, rows["sender"].argsort()), options.nodes - 1):
            made.append(records.encode_record(draft.record(part, now_s, self.ledger.state.next_report_id)))
        num_lines = round(options.arrays * LINES_HZ * options.gap)
        step = self.script.step(self.ledger.state.cursor_base + self.num_lines, num_lines, now_s)
        self.num_reports, self.num_rows = self.num_reports + count, self.num_rows + len(rows)
        self.num_lines, self.line_bytes = self.num_lines + num_lines, self.line_bytes + len(step)
        self.report_bytes += sum(map(len, made))
        return [*made, records.encode_record(records.Feed(1, sequence, [step], origin=1))]


async def script(options, folder):
    create_archive(folder / "others.sqlite")
    async with replicas(folder) as cluster:
        (log,) = await cluster.voting("n1")
        others, (pipe, far_end) = (
            Others(options, log, Archive(folder / "others.sqlite")),
            multiprocessing.Pipe(),
        )
        async with running(others.follow()):
            await others.found_site()
            arguments = options, cluster.settings, folder, far_end
            node = multiprocessing.get_context("spawn").Process(target=run_node, args=arguments, daemon=True)
            node.start()
            far_end.close()
            start_s = await asyncio.to_thread(pipe.recv)
            for sequence in range(round((WARM_UP_S + options.duration + 1) / options.gap)):
                await asyncio.sleep(start_s + sequence * options.gap - time.time())
                relayed = []
                while pipe.poll():
                    relayed.append(pipe.recv_bytes())
                await log.append(records.encode_entry(others.entry(sequence) + relayed))
            sizes = others.report_bytes / others.num_rows, others.line_bytes / others.num_lines
            print("In the log: {:.1f} bytes a report, {:.0f} a line".format(*sizes), flush=True)
            pipe.send((options.arrays + others.num_reports, others.num_lines))
            await asyncio.to_thread(node.join)


class PipeRelay:
    """Gives the node's records to the script, as its relay would to the node that gathers them."""

    def __init__(self, pipe):
        self.pipe, self.deliver, self.gatherer, self.drop_link = pipe, None, lambda: None, lambda: None

    def send(self, _, record):
        self.pipe.send_bytes(record)
        return True


def own_bodies(options, start_s):
    rate_hz, draw = options.arrays * REPORTS_HZ * options.own, np.random.default_rng(2)
    fields = {
        "boot": 3,
        "doa": (0.6123, -0.7904, 0.0187),
        "reliability": 0.82,
        "kind": "gunshot",
        "level_db": 71.3,
    }
    for number in range(int(rate_hz * (WARM_UP_S + options.duration)) // REQUEST_REPORTS):
        due_s = start_s + number * REQUEST_REPORTS / rate_hz
        arrays = enumerate(draw.integers(0, options.arrays, REQUEST_REPORTS).tolist())
        reports = [
            Report(array=f"a{each:06}", seq=seq, time=due_s + each % 21 - 10.4, **fields)
            for seq, each in arrays
        ]
        yield due_s, msgspec.json.Encoder().encode_lines(reports)


def run_node(*arguments):
    housekeeping._CELLS_EVERY_S = 1.0  # Otherwise the archive would not sort by ground in the first minute.
    uvloop.run(node(*arguments))


async def node(options, settings, folder, pipe):
    async with connect(settings, identity_of(settings.keys, "n1")) as members:
        live = await find_majority(list(members.values()), 5.0)
        log, core = (
            EtcdLog(list(members.values()), live.stamp, live.origin.base, 0.2),
            Node(folder).children()[0],
        )
        given = ServiceOptions(relay=PipeRelay(pipe), start_worker=lambda _: contextlib.nullcontext(core))
        service = Service("thin", log, folder / "thin" / "archive.sqlite", given)
        service._seats._may_claim = lambda _: False
        async with running(service.run()):
            while not service.ready or not service._archiver.stored.stored_epoch:
                await asyncio.sleep(0.1)
            await service.census.read_epoch()
            await measure(options, service, given.relay, pipe)
        await log.close()


async def measure(options, service, relay, pipe):
    start_s = time.time() + 1 + 4e-6 * options.arrays * options.own * (WARM_UP_S + options.duration)
    bodies, answers, pauses_s, began = list(own_bodies(options, start_s))[::-1], [], [], None
    pipe.send(start_s)
    await asyncio.sleep(start_s - time.time())
    relay.gatherer = lambda: "others"
    while (now_s := time.time()) < start_s + WARM_UP_S + options.duration:
        if began is None and now_s > start_s + WARM_UP_S:
            began, pauses_s = (time.process_time(), time.thread_time(), service._state.next_report_id), []
        with contextlib.suppress(Overloaded, Unavailable):  # The rest are offered again at the next tick.
            while bodies and bodies[-1][0] < now_s:
                with service.expecting(REQUEST_REPORTS):
                    answers.append(
                        service.submit_soon(parse_reports(bodies.pop()[1].splitlines())[0], Sender("own"))
                    )
        slept_s, worked_s = time.time(), time.thread_time()
        await asyncio.sleep(TICK_S)
        pauses_s.append((time.time() - slept_s - TICK_S, time.thread_time() - worked_s))
    ended = time.process_time(), time.thread_time(), service._state.next_report_id
    cores, loop_cores, rate_hz = np.subtract(ended, began) / options.duration
    print(f"{rate_hz:,.0f} reports a second cost {cores:.2f} core, {loop_cores:.2f} of it on the event loop")
    (slow_ms, _), (latest_ms, longest_ms) = 1e3 * np.percentile(pauses_s, [99, 100], axis=0)
    print(f"The loop was late by {slow_ms:.0f} ms at p99, and by {latest_ms:.0f} ms at most")
    print(f"Its own longest work between two ticks took {longest_ms:.0f} ms of CPU")
    print(f"Memory: {psutil.Process().memory_info().rss / 1e6:,.0f} MB", flush=True)
    assert not any(await asyncio.gather(*answers))
    relay.gatherer = lambda: None
    num_reports, num_lines = await asyncio.to_thread(pipe.recv)
    await service.until_archived()
    stored, num_reports = service._archiver.stored, num_reports + REQUEST_REPORTS * len(answers)
    print(f"Archived {stored.next_report_id:,} of {num_reports:,} reports")
    print(f"Archived {stored.num_lines:,} of {num_lines:,} lines")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--arrays", type=int, default=260_000)
    parser.add_argument("--nodes", type=int, default=10)
    parser.add_argument(
        "--own", type=float, default=0.1, help="the share of the reports that the node takes in"
    )
    parser.add_argument("--gap", type=float, default=0.025, help="seconds between entries")
    parser.add_argument("--duration", type=float, default=30.0)
    with tempfile.TemporaryDirectory() as scratch:
        uvloop.run(script(parser.parse_args(), Path(scratch)))
