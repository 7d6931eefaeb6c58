"""What history costs: bytes a report under each way of storing it, and start-up and queries as it grows.

python -m bench.archive bytes WORLD_FOLDER...
python -m bench.archive year --days 30
"""

import argparse
import contextlib
import itertools
import sqlite3
import tempfile
import time
from pathlib import Path

import numpy as np
import zstandard

from soundfix.feed.history import Revision
from soundfix.feed.packed.lines import PackedLines
from soundfix.feed.packed.packing import pack
from soundfix.model.ids import make_id
from soundfix.model.location import Ellipse, Location
from soundfix.model.report import REPORT, Roster, parse_reports, tabulate
from soundfix.store.archive.checks import check_archive
from soundfix.store.archive.reader import Archive
from soundfix.store.archive.writer import ArchiveWriter, create_archive
from soundfix.store.ledger.machine import Ledger
from soundfix.store.queries.events import revisions_of
from soundfix.store.queries.search import find_events, find_incidents
from soundfix.store.queries.types import Query
from soundfix.store.reports.drafts import Draft
from soundfix.store.reports.repeats import Repeats
from soundfix.store.schema.blocks import pack_table
from soundfix.store.schema.state import Changes, State
from soundfix.store.segments.reports import CHUNK_REPORTS

NUM_REPORTS = 50 * CHUNK_REPORTS
BASE, START_S = 2**48, 1.8e9


def compressed(data):
    return len(zstandard.compress(data, 3))


def as_sql_rows(table, folder):
    """One SQLite row a report, with the unique index that would recognise repeats."""
    names = [name for name in REPORT.names if name != "doa"]
    with contextlib.closing(sqlite3.connect(folder / "rows")) as db, db:
        db.execute(f"CREATE TABLE reports (id INTEGER PRIMARY KEY, {', '.join(names[1:])}, east, north, up)")
        db.execute("CREATE UNIQUE INDEX identity ON reports (array, boot, seq, array_time_s)")
        rows = ((*row, *doa) for row, doa in zip(table[names].tolist(), table["doa"].tolist(), strict=True))
        db.executemany(f"INSERT INTO reports VALUES ({', '.join('?' * (len(names) + 3))})", rows)
    return (folder / "rows").stat().st_size


def as_archive(reports, folder):
    """The product, in records of ten reports and writes of three hundred. Return its size and count."""
    create_archive(folder / "archive")
    writer, archive = ArchiveWriter(folder / "archive"), Archive(folder / "archive")
    ledger = Ledger(archive)
    for position, start in enumerate(range(0, len(reports), 10), 1):
        draft = Draft(some := reports[start : start + 10], [""] * len(some), ledger.roster)
        ledger.apply(position, draft.record(draft.rows, reports[start].received, ledger.state.next_report_id))
        if position % 30 == 0 or start + 10 >= len(reports):
            writer.write(ledger.take_changes())
    archive.close()
    writer.close()
    return (folder / "archive").stat().st_size, ledger.state.next_report_id


def compare_bytes(world, folder):
    with (world / "reports.jsonl").open("rb") as file:
        lines = list(
            {
                line.split(b',"received"')[0]: line for line in reversed(file.readlines(250 * NUM_REPORTS))
            }.values()
        )
    lines = lines[::-1][:NUM_REPORTS]
    reports, _, _ = parse_reports(lines)
    table = tabulate(reports, Roster())
    chunks = [slice(start, start + CHUNK_REPORTS) for start in range(0, len(table), CHUNK_REPORTS)]
    sizes = {
        "JSON": sum(map(len, lines)),
        "SQL rows and index": as_sql_rows(table, folder),
        "JSON, compressed": sum(compressed(b"".join(lines[chunk])) for chunk in chunks),
        "binary rows, compressed": sum(compressed(table[chunk].tobytes()) for chunk in chunks),
        "byte planes, unrounded": sum(
            len(pack_table(table[chunk], ("id", "received_s"))) for chunk in chunks
        ),
    }
    size, count = as_archive(reports, folder)
    print(
        world.name,
        {name: round(size / len(table), 1) for name, size in sizes.items()},
        f"archive file {size / count:.1f}",
    )


def an_hour(state, draw):
    """One event a second, each with 20 reports and three revisions."""
    reports = np.zeros(20 * 3600, REPORT)
    reports["id"] = state.next_report_id + np.arange(len(reports))
    reports["received_s"] = START_S + reports["id"] // 20
    reports["array_time_s"] = reports["received_s"] + draw.uniform(-3, 3, len(reports))
    reports["array"], reports["seq"] = draw.integers(0, 800, len(reports)), reports["id"] // 800
    lines = []
    for time_s, (x, y) in zip(
        reports["received_s"][::20].tolist(), draw.uniform(0, 8000, (3600, 2)).round(1).tolist(), strict=True
    ):
        first = state.cursor + 1
        for revision in (1, 2, 3):
            state.cursor += 1
            location = Location(
                event=make_id("e", first),
                revision=revision,
                epoch=0,
                status="located",
                kind="gunshot" if x < 800 else "other",
                incident=make_id("i", first),
                time=time_s,
                published=time_s + revision,
                frame="f1",
                region="r1",
                x=x,
                y=y,
                ellipse=Ellipse(9.0, 5.0, 37.0),
                cursor=str(state.cursor),
            )
            lines.append(location)
    state.next_report_id += len(reports)
    return Changes(state, reports=reports, lines=packed(lines))


def packed(lines):
    batches = itertools.groupby(lines, lambda line: (line.epoch, line.published))
    return PackedLines.join(
        [pack([Revision(line, []) for line in group], (), *stamps) for stamps, group in batches]
    )


def time_reads(path, days):
    def ms(work):
        with contextlib.closing(Archive(path)) as archive:
            started_s = time.perf_counter()
            work(archive)
            return round(1000 * (time.perf_counter() - started_s), 1)

    end_s, size = START_S + days * 86_400, sum(each.stat().st_size for each in path.parent.rglob("*"))
    night = Query(since_s=end_s - 12 * 3600, until_s=end_s, kinds=("gunshot",))
    reads = {
        "check": lambda _: check_archive(path),
        "open": Ledger,
        "events": lambda archive: find_events(archive, night, []),
        "incidents": lambda archive: find_incidents(archive, night, []),
        "oldest event": lambda archive: revisions_of(archive, [make_id("e", BASE + 1)]),
        "old repeat": lambda archive: archive.holds(archive.reports_by_id(5, 6)),
    }
    print(
        f"{days} days, {size / 1e9:.2f} GB, ms:",
        {name: ms(read) for name, read in reads.items()},
        flush=True,
    )


def grow(days, folder):
    path, state, draw = folder / "archive", State(cursor_base=BASE, cursor=BASE), np.random.default_rng(1)
    create_archive(path)
    writer, repeats = ArchiveWriter(path), Repeats()
    writer.write(Changes(state, [f"a{number}" for number in range(800)]))
    for day in range(1, days + 1):
        for _ in range(24):
            changes = an_hour(state, draw)
            repeats.note(changes.reports)
            changes.marks = state.next_report_id, repeats.marks(800)
            writer.write(changes)
            writer.seal_all()
        if day in (1, 7, 30, 100, days):
            time_reads(path, day)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("what", choices=("bytes", "year"))
    parser.add_argument("worlds", nargs="*", type=Path)
    parser.add_argument("--days", type=int, default=365)
    arguments = parser.parse_args()
    for world in arguments.worlds if arguments.what == "bytes" else [None]:
        with tempfile.TemporaryDirectory() as scratch:
            compare_bytes(world, Path(scratch)) if world else grow(arguments.days, Path(scratch))
