"""What the reserve's feed costs a node when forty parts write it, and a core when it reads its own past.

    python -m bench.many_writers

Scripted lines go through a real ledger into an archive. Each batch has missed one of every other part's.
"""

import argparse
import tempfile
import time
from collections import Counter
from pathlib import Path

import numpy as np

from bench.scripted_lines import REVISED_AFTER, Script
from soundfix.store.archive.reader import Archive
from soundfix.store.archive.writer import ArchiveWriter, create_archive
from soundfix.store.feed.following import Follower
from soundfix.store.feed.ground import GroundLines
from soundfix.store.ledger.machine import Ledger
from soundfix.store.schema.records import Feed

START_S = 1.8e9
LINES_AN_ARRAY_HZ = 21_700 / 260_000
ENTRY_S = 0.025
"""Each part has a batch in every other entry."""
NUM_CORES = 2
"""So many of a node's cores lead, and are told of every entry."""


def write(path, options, arrays):
    """Return the CPU time of each piece of work, and the number of lines."""
    create_archive(path)
    writer, ledger, script = ArchiveWriter(path), Ledger(Archive(path)), Script(options.arrays)
    followers, stored, spent_s = [Follower(ledger.feed) for _ in range(NUM_CORES)], ledger.state, Counter()
    for follower in followers:
        follower.follow(arrays)
    count, sequence = round(options.arrays * LINES_AN_ARRAY_HZ * 2 * ENTRY_S / options.parts), 0
    for entry in range(round(options.duration / ENTRY_S)):
        for part in range(options.parts // 2):
            missed = count * (options.parts - 1) * (ledger.state.cursor > 2 * REVISED_AFTER)
            now_s = START_S + (entry - part % 3 / 4) * ENTRY_S
            record = Feed(0, sequence, [script.step(ledger.state.cursor, count, now_s, missed=missed)])
            spent_s["applying"] -= time.thread_time()
            assert len(ledger.apply(entry, record).lines) == count
            spent_s["applying"] += time.thread_time()
            sequence += 1
        spent_s["picking one core's"] -= time.thread_time() / NUM_CORES
        for follower in followers:
            follower.take(stored)
        spent_s["picking one core's"] += time.thread_time() / NUM_CORES
        if entry % 20 == 19:
            writer.write(changes := ledger.take_changes())
            ledger.feed.lines.forget((stored := changes.state).cursor)
    writer.close()
    return spent_s, ledger.state.cursor


def read(path, options, arrays, cursor):
    for name, span_s in (("by half seconds", 0.5), ("by 4 s", 4.0)):
        lines, pauses_s, count = GroundLines(Archive(path)), [], 0
        for since_s in np.arange(START_S, START_S + options.duration, span_s).tolist():
            before_s = time.thread_time()
            count += len(lines.events_between(since_s, since_s + span_s, cursor, arrays))
            pauses_s.append(time.thread_time() - before_s)
        print(f"{1e3 * sum(pauses_s) / options.duration:6.1f} ms a second of the past, read {name}:", end=" ")
        print(f"{count / options.duration:.0f} events, and {1e3 * max(pauses_s):.0f} ms at the most")
    before_s = time.thread_time()
    while cursor:
        cursor = lines.page_before(cursor, arrays).cursor
    print(f"{1e3 * (time.thread_time() - before_s) / options.duration:6.1f} ms a second, read back by pages")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--arrays", type=int, default=260_000)
    parser.add_argument("--parts", type=int, default=40)
    parser.add_argument("--duration", type=float, default=40.0)
    options = parser.parse_args()
    # A scripted line has nine arrays drawn at random, so this few give a part's share of the lines.
    arrays = np.arange(options.arrays) < options.arrays / options.parts * 1.25 / 9
    with tempfile.TemporaryDirectory() as folder:
        spent_s, count = write(path := Path(folder, "archive"), options, arrays)
        for name, total_s in spent_s.items():
            print(f"{1e6 * total_s / count:6.2f} µs a line, {total_s / options.duration:.3f} core: {name}")
        read(path, options, arrays, count)


if __name__ == "__main__":
    main()
