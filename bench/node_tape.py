"""What the whole site's log costs a node, item by item, on a tape that is the same in every run.

    python -m bench.node_tape /tmp/tape --arrays 260000 --nodes 20 --parts 30

The first run writes the tape, with the scripted peers of `bench.whole_node`. A real service then applies it,
routes it to three cores, and writes and seals its archive, all on one thread. Between two entries the
processor's caches are emptied, as the node's cores would. Equal checksums show that two versions agree.
"""

import argparse
import asyncio
import contextlib
import pickle
import tempfile
import time
import zlib
from collections import Counter
from pathlib import Path
from unittest import mock

import numpy as np

from bench import thin_log, whole_node
from soundfix.cluster.roles.worker import shorten_pauses
from soundfix.cluster.serving import archive_work
from soundfix.cluster.serving.archiver import WRITE_EVERY_S
from soundfix.store.archive.writer import ArchiveWriter
from soundfix.store.schema import records

START_S, EVICTED_BYTES = 1.8e9 + 1000, 4 << 20


class Tape(list):
    """Stands for the log, and applies each entry to the script's own ledger at once."""

    async def append(self, entry):
        super().append(entry)
        for record in self.ledger.begin_entry(len(self), entry):
            self.ledger.apply(len(self), record)
        self.ledger.reports.forget(self.ledger.state.least_checked_id)
        return len(self)


async def write_tape(options, folder):
    thin_log.create_archive(folder / "others.sqlite")
    others = whole_node.Others(options, tape := Tape(), thin_log.Archive(folder / "others.sqlite"))
    tape.ledger, now_s = others.ledger, START_S
    with mock.patch("time.time", lambda: now_s):
        await others.found_site()
        num_founding = len(tape)
        for number in range(round(options.duration / options.gap)):
            now_s += options.gap
            await tape.append(records.encode_entry(others.entry(number)))
    options.tape.write_bytes(pickle.dumps((tape[:num_founding], tape[num_founding:])))


async def play(options, folder):
    founding, entries = pickle.loads(options.tape.read_bytes())
    service = thin_log.Service("thin", mock.Mock(), path := folder / "archive.sqlite")
    replica, ledger, stored = service._replica, service._replica.ledger, service._archiver
    writer, evicting = ArchiveWriter(path, has_peers=True), np.zeros(EVICTED_BYTES // 8)
    cells = (1 + np.arange(options.arrays) * (options.arrays // 2000) // options.arrays).astype(np.uint8)
    spent_s, every = Counter(), round(WRITE_EVERY_S / options.gap)

    @contextlib.contextmanager
    def timing(item):
        np.add(evicting, 1, out=evicting)
        began_s = time.thread_time()
        yield
        spent_s[item] += time.thread_time() - began_s

    for position, entry in enumerate(founding, 1):
        replica._apply(position, entry)
    whole_node.route_to_cores(options, service)
    tellers, replica.cadence.tellers = replica.cadence.tellers, []
    service._presence._fresh = lambda _: True
    shorten_pauses()
    for number, entry in enumerate(entries, 1):
        if number == len(entries) // 4:
            spent_s.clear()
        with timing("applying"):
            replica._apply(len(founding) + number, entry)
        if number % round(whole_node.SPACING_S / options.gap) == 0:
            with timing("routing"):
                for tell in tellers:
                    tell()
        if number % every == 0:
            with timing("taking changes"):
                stored.stored = (changes := ledger.take_changes(lends=True)).state
            with timing("writing"):
                archive_work.write_once(writer, changes, cells)
            with timing("taking changes"):
                ledger.reports.forget(changes.state.least_checked_id)
                service._core._note_stored()
            with timing("sealing"):
                if number % (10 * every) == 0:
                    writer.seal_all()
    for item, each_s in spent_s.items():
        print(f"{item:15} {each_s / (0.75 * len(entries) * options.gap):.4f} cores")
    archive, state = thin_log.Archive(path), stored.stored
    reports = archive.reports_by_id(0, state.next_report_id).tobytes()
    lines = archive.lines(np.arange(state.cursor_base, state.cursor) + 1).encode()
    num_bytes = sum(each.stat().st_size for each in folder.glob("archive.sqlite-segments/*"))
    checksums = f"reports {zlib.crc32(reports):08x}, lines {zlib.crc32(b''.join(lines)):08x}"
    print(f"Digest {state.digest:08x}, {checksums}. Segments take {num_bytes / 1e6:.2f} MB")


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("tape", type=Path, help="a file, which is written if there is none")
    parser.add_argument("--arrays", type=int, default=130_000)
    parser.add_argument("--nodes", type=int, default=12)
    parser.add_argument("--parts", type=int, default=18)
    parser.add_argument("--duration", type=float, default=40.0)
    options = parser.parse_args()
    options.gap = whole_node.gap_s(options.arrays)
    return options


if __name__ == "__main__":
    given = parse_arguments()
    with tempfile.TemporaryDirectory() as scratch:
        if not given.tape.exists():
            asyncio.run(write_tape(given, Path(scratch)))
        asyncio.run(play(given, Path(scratch)))
