"""What a first backup to S3, a later one and a restore cost, with a server on this machine.

    python -m bench.stored_backups --arrays 20000 --seconds 300

The site is stopped. Its history is that of `bench.archive_load`: so many seconds at its peak, and a fifth as
many more before the second backup.
"""

import argparse
import contextlib
import tempfile
import time
from pathlib import Path

from bench.archive_load import START_S, WRITE_EVERY_S, Load
from bench.ports import lay_out
from soundfix.cluster.files.origin import ARCHIVE_FILE
from soundfix.store.archive.reader import Archive
from soundfix.store.archive.writer import ArchiveWriter, create_archive
from soundfix.store.ledger.machine import Ledger
from soundfix.store.segments.ground import cells_of
from tests.support.cluster.folders import soundfix
from tests.support.cluster.s3 import BUCKET, serving_s3


def time_command(s3, label, *words):
    def stored_bytes():
        pages = s3.client.get_paginator("list_objects_v2").paginate(Bucket=BUCKET)
        return sum(each["Size"] for page in pages for each in page["Contents"])

    before, began_s, cpu_s = stored_bytes(), time.monotonic(), time.process_time()
    soundfix(*words, *s3.options)
    wall_s, cpu_s = time.monotonic() - began_s, time.process_time() - cpu_s
    print(f"{label}: {wall_s:.1f} s, {cpu_s:.1f} s of CPU, {(stored_bytes() - before) / 1e6:.1f} MB sent")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--arrays", type=int, default=20_000)
    parser.add_argument("--seconds", type=float, default=300)
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        s3 = stack.enter_context(serving_s3(folder))
        lay_out(site := folder / "site", 1)
        (site / "n1").mkdir(exist_ok=True)
        create_archive(path := site / "n1" / ARCHIVE_FILE)
        writer = stack.enter_context(contextlib.closing(ArchiveWriter(path)))
        load = Load(Ledger(stack.enter_context(contextlib.closing(Archive(path)))), options.arrays)
        writer.write(load.ledger.take_changes())
        writer.sort_by(cells_of(load.plan))
        url, count = s3.new_url(), round(options.seconds / WRITE_EVERY_S)
        for label, steps in (("first", range(count)), ("second", range(count, count + count // 5))):
            for step in steps:
                for make in (load.reports, load.lines):
                    writer.write(make(START_S + step * WRITE_EVERY_S))
                if step % 10 == 9:
                    writer.seal_all()
            time_command(s3, label, "backup", url, "--dir", site)
        time_command(s3, "restore", "restore", url, "--dir", folder / "new", "--trial", "--trust-clock")


if __name__ == "__main__":
    main()
