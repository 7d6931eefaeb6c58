"""What archiving costs at a site's peak, and what reads of that archive then cost.

    python -m bench.archive_load --arrays 260000 --seconds 30

Reports are those of a simulated forest, dealt out over more arrays. Lines are made up, with 14 reports
each and two or three for each event. Only the archive's own work is timed: two writes a second, and sealing.
"""

import argparse
import contextlib
import tempfile
import time
from collections import Counter
from pathlib import Path

import numpy as np

from soundfix.feed.history import Batch, Revision
from soundfix.model.ids import make_id
from soundfix.model.location import Ellipse, Location
from soundfix.simulator.truth import make_world
from soundfix.store.archive.checks import archive_bytes
from soundfix.store.archive.reader import Archive
from soundfix.store.archive.writer import ArchiveWriter, create_archive
from soundfix.store.feed.steps import encode_steps
from soundfix.store.ledger.machine import Ledger
from soundfix.store.queries.search import find_events, find_incidents
from soundfix.store.queries.types import Query
from soundfix.store.schema.records import LEADER, Beat, Claim, Feed
from soundfix.store.schema.state import Changes
from soundfix.store.segments.ground import cells_of
from tests.support.districts.sites import bisected, with_margins

BASE, START_S = 2**48, 1.8e9
REPORTS_HZ, LINES_HZ = 0.75, 0.081  # of one array
SPACING_M, WRITE_EVERY_S = 274.0, 0.5


class Load:
    """Makes each write's reports and lines."""

    def __init__(self, ledger, num_arrays):
        self.ledger, self.draw = ledger, np.random.default_rng(1)
        self.places_m = self.draw.uniform(0, SPACING_M * num_arrays**0.5, (num_arrays, 2))
        self.plan = with_margins(bisected(self.places_m, num_arrays // 2000 or 1), self.places_m, 1400.0)
        self.sample = make_world("fernmoor", 1, duration_s=60).reports.copy()
        for field in ("doa", "reliability", "level_db", "temperature_c", "duration_s"):
            self.sample[field].view(np.uint32)[:] &= 0xFFFFFF00
        for number in range(num_arrays):
            ledger.roster.arrays.add(f"a{number:06}")
        ledger.apply(1, Beat("n1", START_S, None, [], {}, BASE))
        ledger.apply(1, Claim("n1", LEADER, 0, 0, origin=1))

    def reports(self, now_s):
        rows = self.sample.take(self.draw.integers(0, len(self.sample), self._count(REPORTS_HZ)))
        rows["id"] = self.ledger.state.next_report_id + np.arange(len(rows))
        rows["array"] = self.draw.integers(0, len(self.places_m), len(rows))
        received_s = now_s + np.arange(len(rows)) * 20 // len(rows) / 40
        rows["array_time_s"] += received_s - rows["received_s"]
        rows["received_s"] = np.floor(received_s * 1024) / 1024
        self.ledger.state.next_report_id += len(rows)
        self.ledger.state.received_s = now_s
        return Changes(self.ledger.state, reports=rows)

    def lines(self, now_s):
        state, draw, revisions = self.ledger.state, self.draw, []
        while len(revisions) < self._count(LINES_HZ):
            first, place_m = (
                state.cursor + len(revisions) + 1,
                self.places_m[draw.integers(len(self.places_m))],
            )
            labels = draw.integers(0, (len(self.places_m), 6, 50_000), (20, 3))
            ids, time_s = np.sort(draw.integers(0, 2**18, 20)).tolist(), round(now_s - draw.random(), 4)
            for revision, count in enumerate((9, 18, 20)[: 2 + (draw.random() < 0.2)], 1):
                x_m, y_m = (place_m + draw.normal(0, 3, 2)).round(2).tolist()
                line = Location(
                    event=make_id("e", first),
                    incident=make_id("i", first),
                    revision=revision,
                    epoch=0,
                    status="located",
                    kind="gunshot",
                    frame="f1",
                    region="r1",
                    x=x_m,
                    y=y_m,
                    z=1.5,
                    lat=round(y_m / 111e3, 7),
                    lon=round(x_m / 111e3, 7),
                    ellipse=Ellipse(*draw.uniform((9, 4, 0), (20, 9, 180)).round(1).tolist()),
                    time=time_s,
                    published=now_s,
                    heard_by=count,
                    cursor=str(first + revision - 1),
                )
                revisions.append(Revision(line, ids[:count], labels[:count].tobytes()))
        steps = list(encode_steps(Batch(0, now_s, revisions), self.ledger.roster))
        assert self.ledger.apply(1, Feed(1, state.seats[LEADER].sequence, steps, origin=1)).taken
        return self.ledger.take_changes()

    def _count(self, rate_hz):
        return round(rate_hz * len(self.places_m) * WRITE_EVERY_S)


def written_bytes():
    return int(Path("/proc/self/io").read_text().split("wchar:")[1].split()[0])


def write(path, series, num_arrays, seconds):
    create_archive(path)
    with contextlib.closing(ArchiveWriter(path)) as writer, contextlib.closing(Archive(path)) as archive:
        load, spent = Load(Ledger(archive), num_arrays), Counter()
        writer.write(load.ledger.take_changes())
        writer.sort_by(cells_of(load.plan))
        for step in range(round(seconds / WRITE_EVERY_S)):
            changes = getattr(load, series)(START_S + step * WRITE_EVERY_S)
            spent.subtract(cpu_s=time.process_time(), bytes=written_bytes())
            writer.write(changes)
            if step % 10 == 9:
                writer.seal_all()
            spent.update(cpu_s=time.process_time(), bytes=written_bytes())
        ((free,),) = archive.select(
            "SELECT freelist_count * page_size FROM pragma_freelist_count, pragma_page_size"
        )
        kept = archive_bytes(archive) - free
    count = load.ledger.state.next_report_id or load.ledger.state.num_lines
    print(
        f"{count / seconds:,.0f} {series} a second: {spent['cpu_s'] / seconds:.3f} cores, "
        f"{1e6 * spent['cpu_s'] / count:.2f} µs and {kept / count:.1f} bytes each; "
        f"{spent['bytes'] / seconds / 1e6:.2f} MB/s written to keep {kept / seconds / 1e6:.2f}"
    )
    return load


def time_read(path, name, read):
    with contextlib.closing(Archive(path)) as archive:
        began_s = time.process_time()
        count = len(read(archive))
        print(f"  {name}: {count:,} in {1000 * (time.process_time() - began_s):.1f} ms")


def read_reports(path, load):
    plan, count, stop_id = load.plan, len(load.places_m), 2**62
    by_distance = np.argsort(np.abs(load.places_m - load.places_m.mean(axis=0)).max(axis=1))
    district = plan.read(plan.home[by_distance[0]], count)
    for name, arrays in (("all", None), ("a part's", by_distance[:12_000]), ("a district's", district)):
        time_read(path, name, lambda archive, arrays=arrays: archive.reports_of(arrays, 0, stop_id))
    time_read(path, "one", lambda archive: archive.reports_by_id(7, 8))


def read_lines(path, _):
    box = Query(frame="f1", bbox=(1000, 1000, 2000, 2000), limit=1000)
    time_read(path, "a page of events", lambda archive: find_events(archive, Query(), []).items)
    time_read(path, "a page of incidents", lambda archive: find_incidents(archive, Query(), []).items)
    time_read(path, "the events of 1 km²", lambda archive: find_events(archive, box, []).items)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--arrays", type=int, default=260_000)
    parser.add_argument("--seconds", type=float, default=30)
    parser.add_argument("--series", nargs="+", default=["reports", "lines"])
    options = parser.parse_args()
    for series in options.series:
        with tempfile.TemporaryDirectory() as scratch:
            load = write(path := Path(scratch, "archive.sqlite"), series, options.arrays, options.seconds)
            {"reports": read_reports, "lines": read_lines}[series](path, load)
