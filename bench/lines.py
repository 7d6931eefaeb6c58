"""What a line of the feed costs: its bytes, and CPU time in the leader's core, a standby's, and every node.

    python -m bench.lines --arrays 3000 --step-s 0.033

A leader locates a tied, uneven park with the true calibration. Its batches go through a ledger into an
archive, which a standby's view of the feed follows. A step of 0.033 s gives the batches of 9,000 arrays.
"""

import argparse
import contextlib
import gc
import hashlib
import tempfile
import time
from collections import Counter
from dataclasses import replace
from pathlib import Path
from unittest import mock

import msgspec

from bench.core_ceiling import Never, make_park
from soundfix.cluster.roles.history import ArchiveHistory
from soundfix.simulator.truth import true_calibration
from soundfix.site.feed.feed_writer import FeedWriter
from soundfix.site.feed.published import Published
from soundfix.site.leader import Leader
from soundfix.site.site import Site
from soundfix.site.storage.memory import MemoryHistory
from soundfix.site.warm import warm_up
from soundfix.store.archive import Archive
from soundfix.store.archive_writer import ArchiveWriter, create_archive
from soundfix.store.feed.steps import encode_steps
from soundfix.store.ledger import Ledger
from soundfix.store.records import Feed

WRITE_EVERY_S = 0.5
ORIGIN = (-24.0, 31.5)
spent_s = Counter()


@contextlib.contextmanager
def timing(name):
    before_s = time.thread_time() - spent_s.total()
    yield
    spent_s[name] += time.thread_time() - spent_s.total() - before_s


def lead(reports, roster, calibration, step_s):
    """Return a leader's batches."""
    history, batches = MemoryHistory(reports), []
    site = Site(roster, history, Never(), names_reports=False)
    frames = tuple(replace(frame, origin_lat_lon=ORIGIN) for frame in calibration.frames)
    site.adopt(1, replace(calibration, frames=frames))
    site.lead()
    now_s, end_s = reports["received_s"][[0, -1]].tolist()
    date = timing("leader: date and label")(FeedWriter._date)
    with (
        mock.patch.object(Leader, "publish", timing("leader: arbitrate")(Leader.publish)),
        mock.patch.object(FeedWriter, "_date", lambda writer: writer._undated and date(writer)),
    ):
        while now_s < end_s:
            site.receive(history.receive_until(now_s))
            if batch := site.decide(now_s):
                history.commit(batch)
                batches.append(batch)
            now_s += step_s
    return batches


def commit(batches, roster, path):
    """Return the bytes that the batches' lines take in the log, and the lines as the archive gives them."""
    create_archive(path)
    writer, ledger = ArchiveWriter(path), Ledger(Archive(path))
    ledger.state.stored_epoch = 1
    standby, written_s, num_writes, size = Published(ArchiveHistory(path, Archive(path), 0, 0)), 0.0, 0, 0
    for sequence, batch in enumerate(batches):
        with timing("leader: encode"):
            steps = list(encode_steps(msgspec.structs.replace(batch, regions=None, checkpoint=None), roster))
        with timing("node: apply"):
            assert ledger.apply(sequence, Feed(0, sequence, steps)).taken
        size += sum(map(len, steps))
        if batch.published_s >= written_s + WRITE_EVERY_S:
            written_s, num_writes = batch.published_s, num_writes + 1
            with timing("node: archive"):
                writer.write(ledger.take_changes())
            with timing("standby: follow"):
                standby.follow()
                if num_writes % 2:
                    standby.age()
                    standby.recall(written_s)
    writer.write(ledger.take_changes())
    writer.close()
    return size, Archive(path).lines(range(1, ledger.state.cursor + 1)).json(roster.arrays.names)


def report(reports, roster, calibration, step_s):
    warm_up()
    gc.set_threshold(*gc.get_threshold()[:2], 2**31 - 1)  # as in the core's process
    batches = lead(reports, roster, calibration, step_s)
    with tempfile.TemporaryDirectory() as folder:
        size, lines = commit(batches, roster, Path(folder) / "archive")
    print(f"{len(lines)} lines in {len(batches)} batches, with the digest", end=" ")
    print(hashlib.sha256(b"".join(lines)).hexdigest()[:12])
    print(f"{size / len(lines):6.0f} bytes a line in the log")
    for name, total_s in spent_s.items():
        print(f"{1e6 * total_s / len(lines):6.1f} µs a line  {name}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--arrays", type=int, default=3000)
    parser.add_argument("--step-s", type=float, default=0.033, help="seconds between the leader's steps")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=60.0, help="seconds of sound")
    parser.set_defaults(crowd_at=None)
    world = make_park((options := parser.parse_args()).arrays, options)
    reports = world.reports[world.reports["received_s"] < world.header.end]
    report(reports, world.roster, true_calibration(world), options.step_s)


if __name__ == "__main__":
    main()
