"""What a line of the feed costs: its bytes, and CPU time in the leader's core, a standby's, and every node.

    python -m bench.lines --arrays 3000 --step-s 0.033

A leader locates a tied, uneven park with the true calibration. Its batches go through a ledger into an
archive, and to a standby's view of the feed. A step of 0.033 s gives the batches of 9,000 arrays.
With `--overtaken`, another part writes before each batch, so every line is renumbered, as on a large site.
"""

import argparse
import contextlib
import copy
import gc
import hashlib
import itertools
import tempfile
import time
from collections import Counter
from dataclasses import replace
from pathlib import Path
from unittest import mock

import msgspec
import numpy as np

from bench.core_ceiling import Never, make_park
from soundfix.feed.history import Batch, Revision
from soundfix.model.ids import make_id
from soundfix.model.location import Location
from soundfix.simulator.truth import true_calibration
from soundfix.site.feed.feed_writer import FeedWriter
from soundfix.site.feed.published import Published
from soundfix.site.leader import Leader
from soundfix.site.site import Site
from soundfix.site.storage.memory import MemoryHistory
from soundfix.site.warm import warm_up
from soundfix.store.archive.reader import Archive
from soundfix.store.archive.writer import ArchiveWriter, create_archive
from soundfix.store.feed.following import Follower, Inbox
from soundfix.store.feed.ground import GroundLines
from soundfix.store.feed.steps import encode_steps
from soundfix.store.ledger.machine import Ledger
from soundfix.store.schema.records import Feed

WRITE_EVERY_S = 0.5
STANDBY_GAPS_S = (0.125, 0.25)
"""Between the messages to a standby, and between its readings of them."""
ORIGIN = (-24.0, 31.5)
spent_s = Counter()


@contextlib.contextmanager
def timing(name):
    before_s = time.thread_time() - spent_s.total()
    yield
    spent_s[name] += time.thread_time() - spent_s.total() - before_s


class NodeHistory(MemoryHistory):
    """It has the reports in memory, and the lines as a node's core has them."""

    def __init__(self, reports, path, ledger, arrays):
        super().__init__(reports)
        self.inbox, self.follower = Inbox(), Follower(ledger.feed)
        self.news, self.events_between = self.inbox.news, GroundLines(Archive(path)).events_between
        self.follower.follow(arrays)
        self.inbox.add(self.follower.take(ledger.state))


def play(reports, roster, calibration, step_s, overtaken, path):
    """Return the number of batches, the bytes of their lines in the log, and those lines as archived."""
    create_archive(path)
    writer, ledger, sequence = ArchiveWriter(path), Ledger(Archive(path)), itertools.count()
    stored, ledger.state.stored_epoch = copy.copy(ledger.state), 1
    arrays = np.arange(len(roster.arrays) + 1) < len(roster.arrays) if overtaken else None
    histories = [NodeHistory(reports, path, ledger, arrays) for _ in range(2)]
    site, standby = Site(roster, histories[0], Never(), names_reports=False), Published(histories[1])
    frames = tuple(replace(frame, origin_lat_lon=ORIGIN) for frame in calibration.frames)
    site.adopt(1, replace(calibration, frames=frames))
    site.lead()
    cursors, size, num_batches = [], 0, 0
    for step, now_s in enumerate(np.arange(*reports["received_s"][[0, -1]], step_s).tolist()):
        site.receive(histories[0].receive_until(now_s))
        if batch := site.decide(now_s):
            with timing("leader: encode"):
                steps = list(
                    encode_steps(msgspec.structs.replace(batch, regions=None, checkpoint=None), roster)
                )
            if overtaken:
                ledger.apply(step, Feed(0, next(sequence), foreign_steps(ledger.state.cursor + 1, now_s)))
            with timing("node: apply"):
                outcome = ledger.apply(step, Feed(0, next(sequence), steps))
            histories[0].follower.hear(outcome.verdicts)
            cursors += outcome.lines.heads["cursor"].tolist()
            size, num_batches = size + sum(map(len, steps)), num_batches + 1
        is_due = [step % round(gap_s / step_s) == 0 for gap_s in (*STANDBY_GAPS_S, WRITE_EVERY_S, 1.0)]
        for name, history in zip(
            ("leader: settle", "standby: follow"), histories[: 1 + is_due[0]], strict=False
        ):
            with timing("node: tell both cores"):
                news = history.follower.take(stored)
            with timing(name):
                news and history.inbox.add(news)
        if is_due[2]:
            with timing("node: archive"):
                writer.write(changes := ledger.take_changes())
                stored = changes.state
        with timing("standby: follow"):
            if is_due[1]:
                standby.follow()
            if is_due[3]:
                standby.age(now_s)
                standby.recall(now_s)
    writer.write(ledger.take_changes())
    writer.close()
    return num_batches, size, Archive(path).lines(cursors).json(roster.arrays.names)


def foreign_steps(cursor, now_s):
    fields = {"revision": 1, "epoch": 0, "status": "retracted", "published": now_s}
    line = Location(event=make_id("e", cursor), cursor=str(cursor), **fields)
    return list(encode_steps(Batch(0, now_s, [Revision(line, [])])))


def report(reports, roster, calibration, step_s, overtaken):
    warm_up()
    gc.set_threshold(*gc.get_threshold()[:2], 2**31 - 1)  # as in the core's process
    with (
        tempfile.TemporaryDirectory() as folder,
        mock.patch.object(Leader, "publish", timing("leader: arbitrate")(Leader.publish)),
        mock.patch.object(FeedWriter, "finish", timing("leader: write")(FeedWriter.finish)),
        mock.patch.object(FeedWriter, "flush", timing("leader: write")(FeedWriter.flush)),
        mock.patch.object(Leader, "begin", timing("leader: settle")(Leader.begin)),
    ):
        num_batches, size, lines = play(
            reports, roster, calibration, step_s, overtaken, Path(folder, "archive")
        )
    spent_s["leader, in all"] = sum(each for name, each in spent_s.items() if name.startswith("leader"))
    print(f"{len(lines)} lines in {num_batches} batches, with the digest", end=" ")
    print(hashlib.sha256(b"".join(lines)).hexdigest()[:12])
    print(f"{size / len(lines):6.0f} bytes a line in the log")
    for name, total_s in sorted(spent_s.items()):
        print(f"{1e6 * total_s / len(lines):6.1f} µs a line  {name}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--arrays", type=int, default=3000)
    parser.add_argument("--step-s", type=float, default=0.033, help="seconds between the leader's steps")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=60.0, help="seconds of sound")
    parser.add_argument("--overtaken", action="store_true")
    parser.set_defaults(crowd_at=None)
    world = make_park((options := parser.parse_args()).arrays, options)
    reports = world.reports[world.reports["received_s"] < world.header.end]
    report(reports, world.roster, true_calibration(world), options.step_s, options.overtaken)


if __name__ == "__main__":
    main()
