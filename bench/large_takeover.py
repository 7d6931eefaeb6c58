"""How one part of a large site is taken over, on one processor. The rest of the site is scripted.

    python -m bench.large_takeover --arrays 130000 --part 8000 --speed 0.7 warm cold new

The ledger, the archive and the part's cores are the real ones. They run in virtual time, in which a step
takes its CPU time over `--speed`. The holder is lost once for each way, which says what its successor was:

warm  A standby that has followed the feed.
cold  One that its full machine had stopped.
new   No core at all, but only a process that has loaded its code.

Each loss prints the part's silence, its worst lag, and for how long its lines were over 2 s late.
"""

import argparse
import gc
import math
import pickle
import tempfile
import time
from collections import Counter, deque
from concurrent.futures import Executor, Future
from pathlib import Path
from unittest import mock

import numpy as np
from msgspec.structs import replace

from bench.scripted_lines import Script
from soundfix.cluster.roles import core_process, messages
from soundfix.cluster.roles.core import _mask_of
from soundfix.districts.plan import Plan
from soundfix.feed.packed.packing import pack
from soundfix.model.report import Report
from soundfix.model.tables import joined, rows_of
from soundfix.simulator.truth import make_world, true_calibration
from soundfix.store.archive.reader import Archive
from soundfix.store.archive.writer import ArchiveWriter, create_archive
from soundfix.store.feed.following import Follower
from soundfix.store.feed.steps import PackedBatch
from soundfix.store.ledger.machine import Ledger
from soundfix.store.ledger.tail import Tail
from soundfix.store.queries.events import as_revisions
from soundfix.store.reports.drafts import Draft
from soundfix.store.reports.packing import round_measurements
from soundfix.store.schema import records
from soundfix.store.schema.district_epochs import Chain
from soundfix.store.schema.epochs import pack_calibration

REPORTS_HZ, LINES_HZ = 0.95, 0.095  # of one array
TICK_S, WRITE_S, STANDBY_S = 0.025, 0.5, 0.2
COMMIT_S, SUSPECTED_S, CLAIMED_S = 0.08, 0.45, 0.7  # as on twelve virtual machines
FIRST_S, EVERY_S, NEXT_STANDBY_S = 70.0, 30.0, 8.0
PART, SEAT = 1, records.part_seat(1)
LONG_S = 0.2


class Clock:
    """Virtual time, which runs on during a core's step."""

    def __init__(self, now_s, speed):
        self.now_s, self._speed, self._began_s = now_s, speed, None

    def __call__(self):
        return self.now_s + ((time.thread_time() - self._began_s) / self._speed if self._began_s else 0.0)

    def timed(self, work, *arguments):
        """Return the result, and the virtual time that it took."""
        self._began_s = time.thread_time()
        result, took_s, self._began_s = work(*arguments), self() - self.now_s, None
        return result, took_s


class Elsewhere(Executor):
    """Runs a job between two steps, and gives its result once it would have ended beside them."""

    def __init__(self, clock, slowness):
        self._clock, self._slowness, self._jobs, self._done = clock, slowness, [], deque()

    def submit(self, work, *arguments):
        self._jobs.append((Future(), work, arguments))
        return self._jobs[-1][0]

    def advance(self):
        for future, work, arguments in self._jobs:
            result, took_s = self._clock.timed(work, *arguments)
            self._done.append((self._clock.now_s + self._slowness * took_s, future, result))
        self._jobs.clear()
        while self._done and self._done[0][0] <= self._clock.now_s:
            _, future, result = self._done.popleft()
            future.set_result(result)


class AtOnce(Executor):
    def submit(self, work, *arguments):
        (future := Future()).set_result(work(*arguments))
        return future


class OthersScript(Script):
    """The other parts' lines. They list none of the first arrays."""

    def __init__(self, num_arrays, num_own):
        super().__init__(num_arrays - num_own)
        lines, shift = as_revisions(self._lines), np.array([num_own, 0, 0])
        labels = (np.frombuffer(line.labels, np.int64).reshape(-1, 3) + shift for line in lines)
        lines = [replace(line, labels=each.tobytes()) for line, each in zip(lines, labels, strict=True)]
        self._lines = pack(lines, (), 0, lines[0].location.published)

    def lines_of(self, events, cursor):
        """Return a line of each of some events, to follow a cursor. An earlier event gets its second."""
        lines = self._lines.take(2 * events % len(self._lines) + (events <= cursor))
        lines.heads["cursor"] = cursor + 1 + np.arange(len(events))
        lines.heads["event"] = lines.heads["incident"] = events
        return lines


class Node:
    """The ledger and the archive that all cores share. The world's arrays have the lowest numbers."""

    def __init__(self, path, world, num_arrays):
        create_archive(path)
        self.path, self.ledger, self._writer = path, Ledger(Archive(path)), ArchiveWriter(path)
        self._world, self._num_own, self._num_arrays = world, len(world.roster.arrays), num_arrays
        self._draw, self._script = np.random.default_rng(1), OthersScript(num_arrays, self._num_own)
        self._num_ticks, self._written_s, self._firsts = 0, -math.inf, deque()
        round_measurements(world.reports)
        self.now_s = world.header.start
        self.apply(records.Beat("n", self.now_s, None, [], {}, 2**48))
        self._found()
        others = 9 + np.arange(num_arrays - self._num_own) * 240 // num_arrays
        self._writer.sort_by(np.append(np.ones(self._num_own), others).astype(np.uint8))
        self.tail = Tail(self.ledger.reports, 0)
        self.write()

    def apply(self, record):
        record.origin = 1
        return self.ledger.apply(self.ledger.state.position + 1, record)

    def fenced(self, kind, seat, *fields):
        state = self.ledger.state.seats[seat]
        return self.apply(kind(state.term, state.sequence, *fields, seat=seat))

    def claim(self, seat):
        self.apply(records.Claim("n", seat, self.ledger.state.seats[seat].term, None))
        return self.ledger.state.seats[seat].term

    def tick(self):
        """Store the next reports, and the other parts' lines."""
        self._num_ticks += 1
        self.now_s, reports = self.now_s + TICK_S, self._world.reports
        own = reports[slice(*reports["received_s"].searchsorted([self.now_s - TICK_S, self.now_s]))].copy()
        num_others = self._num_arrays - self._num_own
        others = rows_of(
            reports, self._draw.integers(0, len(reports), round(num_others * REPORTS_HZ * TICK_S))
        )
        others["array"] = self._draw.integers(self._num_own, self._num_arrays, len(others))
        others["array_time_s"] += self.now_s - others["received_s"]
        others["seq"], own["kind"] = self._num_ticks, self._kinds[own["kind"]]
        others["kind"], rows = self._kinds[others["kind"]], joined(own, others)
        rows["id"] = rows["sender"] = 0
        self._store(Draft([], [], self.ledger.roster), rows)
        self.fenced(records.Feed, records.LEADER, self._lines(round(num_others * LINES_HZ * TICK_S / 2)))
        self.tail.catch_up()
        return self.now_s >= self._written_s + WRITE_S and self.write()

    def write(self):
        self._writer.write(changes := self.ledger.take_changes())
        self._writer.seal_all()
        self.stored, self._written_s = changes.state, self.now_s
        self.tail.note_archived(self.stored.next_report_id)
        self.ledger.reports.forget(self.stored.next_report_id - 500_000)
        return True

    def _store(self, draft, rows):
        self.apply(draft.record(rows, self.now_s, self.ledger.state.next_report_id))

    def _lines(self, count):
        """Return the first lines of so many events, and the second lines of those of a second ago."""
        cursor = self.ledger.state.cursor
        self._firsts.append(cursor + 1 + np.arange(count))
        seconds = self._firsts.popleft() if len(self._firsts) > 1 / TICK_S else np.zeros(0, np.int64)
        lines = self._script.lines_of(np.append(self._firsts[-1], seconds), cursor)
        return list(PackedBatch(1, self.now_s, cursor, *lines.encode()).steps())

    def _found(self):
        roster, kinds = self._world.roster, self._world.roster.kinds.names
        names = [*roster.arrays.names, *(f"x{each}" for each in range(self._num_own, self._num_arrays))]
        for first in range(0, len(names), 4000):
            beats = [
                Report(array=name, boot=0, seq=0, time=self.now_s - 100, kind="heartbeat")
                for name in names[first : first + 4000]
            ]
            draft = Draft(beats, ["g"] * len(beats), self.ledger.roster)
            draft.rows["seq"] = 2**30
            self._store(draft, draft.rows)
        self._kinds = np.array(list(map(self.ledger.roster.kinds.add, kinds)))
        self.claim(records.LEADER)
        self.claim(records.CALIBRATOR)
        block = pack_calibration(true_calibration(self._world), None)
        self.fenced(records.CalibrationPart, records.CALIBRATOR, True, True, block)
        none = np.zeros(0, np.int64)
        plan = Chain(Plan).pack(Plan(np.full(self._num_own, PART), {0: none, PART: none}, 0))
        self.fenced(records.PartsPlan, records.LEADER, [0, PART], True, plan)
        self.planned = messages.Planned(PART, 1, plan)


class Core:
    """A core, and what its node does for it."""

    def __init__(self, node, clock, name):
        self._node, self._clock, self.name = node, clock, name
        self.sheds, self.term, self.pulse = False, None, messages.Pulse(0, {}, is_ready=False)
        self._read, self._follower = _mask_of(node.planned.assignment()), Follower(node.ledger.feed)
        self._follower.follow(self._read)
        self._sent_id, self._told_s, self._stepped_s = node.stored.next_report_id, -math.inf, -math.inf
        self._inbox, self._outbox, self._backfill = [], deque(), Elsewhere(clock, 4)
        self.totals, self.began_s, self.ready_s = Counter(), node.now_s, math.inf
        roster, exclude = node.ledger.roster, messages.Exclude([], b"")
        fields = str(node.path), node.tail.path, self._status(), roster.arrays.names, roster.kinds.names
        begin = messages.Begin(*fields, 0, False, exclude, node.planned)
        self._host, took_s = clock.timed(core_process.CoreHost, begin, self._backfill, AtOnce())
        self._free_s = node.now_s + took_s
        self._show("its start", took_s)

    def send(self, message):
        self._send_news()
        self._inbox += [self._status(), message]

    def tick(self, has_written):
        """Return the lines that are committed now."""
        now_s, lines = self._node.now_s, []
        while self._outbox and self._outbox[0][0] <= now_s:
            outcome = self._node.fenced(records.Feed, SEAT, self._outbox.popleft()[1])
            self._follower.hear(outcome.verdicts)
            lines.append(outcome.lines)
        if self.term or now_s >= self._told_s + STANDBY_S:
            self._send_news()
            self._inbox += [self._status()] * (has_written or not self.term)
            self._told_s = now_s
        self._backfill.advance()
        while (start_s := max(self._free_s, now_s)) < now_s + TICK_S:
            if not self._inbox and start_s < self._stepped_s + self._host.wait_s:
                break
            self._step(start_s)
        self._clock.now_s = now_s
        return lines

    def _step(self, start_s):
        self._clock.now_s, inbox, self._inbox = start_s, self._inbox, []
        replies, took_s = self._clock.timed(counted_step, self._host, inbox)
        self._free_s = self._stepped_s = start_s + took_s
        self.totals.update(took_s=took_s, steps=1)
        self._show("a step", took_s)
        for reply in replies:
            assert not isinstance(reply, messages.StepFailed)
            if isinstance(reply, messages.Decided):
                self._outbox.append((self._free_s + COMMIT_S, reply.steps))
            else:
                self.pulse = reply
                self.ready_s = min(self.ready_s, self._free_s if reply.is_ready else math.inf)

    def _show(self, what, took_s):
        if took_s > LONG_S:
            when_s = self._clock.now_s - self._node._world.header.start
            print(f"    {when_s:6.2f} s: {what} of {self.name} took {took_s:.2f} s", flush=True)

    def _send_news(self):
        ledger = self._node.ledger
        rows = ledger.reports.view(self._sent_id, stop_id := ledger.state.next_report_id)
        own = rows_of(rows, np.flatnonzero(self._read.take(rows["array"], mode="clip")))
        heard_s, feed = rows["received_s"].max(initial=-math.inf), self._follower.take(self._node.stored)
        self._inbox.append(messages.Heard(own.tobytes(), stop_id, float(heard_s), [], [], feed))
        self._sent_id = stop_id
        self.totals.update(reports=len(own))

    def _status(self):
        return messages.Status(0.0, self._node.stored.next_report_id, 1, sheds=self.sheds)


def counted_step(host, inbox):
    """A profile of the time under this function is that of the cores alone."""
    return host.step(inbox)


class Run:
    def __init__(self, node, clock):
        self._node, self._clock, self.holder, self.standby = node, clock, None, None
        self.commits = []
        """The time of each that had first lines, and the median age of their newest reports."""

    def until(self, until_s):
        node = self._node
        while node.now_s < until_s:
            has_written = node.tick()
            self._clock.now_s = node.now_s
            for core in filter(None, (self.holder, self.standby)):
                for lines in core.tick(has_written):
                    edges, ids = lines.report_ids()
                    if len(newest := ids[edges[1:][lines.heads["event"] == lines.heads["cursor"]] - 1]):
                        middle = int(np.median(newest))
                        received_s = node.ledger.reports.by_id(middle, middle + 1)["received_s"].item()
                        self.commits.append((node.now_s, node.now_s - received_s, len(newest)))

    def lead(self, core):
        self.holder, self.standby, core.term = core, None, self._node.claim(SEAT)
        self._node.write()
        core.send(messages.Lead(core.term))

    def lose_holder(self, way):
        lost_s, self.holder, self.commits = self._node.now_s, None, self.commits[-1:]
        print(f"  {lost_s - self._node._world.header.start:8.2f} s: the holder is lost")
        self.until(lost_s + SUSPECTED_S)
        if self.standby:
            self.standby.send(messages.Suspected())
        self.until(lost_s + CLAIMED_S)
        self.lead(self.standby or Core(self._node, self._clock, f"the {way} core"))
        self.until(lost_s + NEXT_STANDBY_S)

    def show(self, way):
        times_s, ages_s, counts = np.transpose(self.commits)
        late_s = counts[ages_s > 2].sum() / counts.sum() * (times_s[-1] - times_s[0])
        print(f"{way}: silent for {np.diff(times_s).max():.2f} s,", end=" ")
        print(f"worst lag {ages_s[times_s < times_s[0] + NEXT_STANDBY_S].max():.2f} s,", end=" ")
        print(f"late for {late_s:.1f} s, {counts.sum()} events")


def show_cost(core, speed):
    if core and core.totals["reports"]:
        cost_us = 1e6 * speed * core.totals["took_s"] / core.totals["reports"]
        ready_s = core.ready_s - core.began_s
        print(f"  {core.name} took {cost_us:.1f} µs a report, and was ready in {ready_s:.1f} s")


def play(world, folder, options):
    node = Node(folder / "archive.sqlite", world, options.arrays)
    clock, start_s = Clock(node.now_s, options.speed), node.now_s
    with mock.patch("time.monotonic", clock):
        run = Run(node, clock)
        run.lead(Core(node, clock, "the first holder"))
        run.until(start_s + options.first - EVERY_S + NEXT_STANDBY_S)
        for number, way in enumerate([*options.ways, "new"]):
            if way != "new":
                run.standby = Core(node, clock, f"the {way} core")
                run.standby.sheds = way == "cold"
            run.holder.totals.clear()
            run.until(start_s + options.first + number * EVERY_S)
            for core in (run.holder, run.standby):
                show_cost(core, options.speed)
            if number:
                run.show(options.ways[number - 1])
            if number < len(options.ways):
                run.lose_holder(way)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("ways", nargs="+", choices=["warm", "cold", "new"])
    parser.add_argument("--arrays", type=int, default=130_000, help="the site's")
    parser.add_argument("--part", type=int, default=8000, help="the part's arrays")
    parser.add_argument("--speed", type=float, default=0.7, help="of the cores' machine, against this one")
    parser.add_argument("--first", type=float, default=FIRST_S, help="seconds until the first loss")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--cache", type=Path, help="a file in which the world is kept")
    options = parser.parse_args()
    if options.cache and options.cache.exists():
        world = pickle.loads(options.cache.read_bytes())
    else:
        duration_s = options.first + len(options.ways) * EVERY_S + 5
        world = make_world("park", options.seed, num_arrays=options.part, duration_s=duration_s, uneven=True)
        if options.cache:
            options.cache.write_bytes(pickle.dumps(world))
    core_process.warm_up()
    core_process.shorten_pauses()
    gc.set_threshold(*gc.get_threshold()[:2], 2**31 - 1)  # as in the core's process
    with tempfile.TemporaryDirectory() as folder:
        play(world, Path(folder), options)


if __name__ == "__main__":
    main()
