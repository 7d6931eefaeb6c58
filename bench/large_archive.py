"""Time each call and command on a node whose archive has a drawn site of many districts.

    python -m bench.large_archive FOLDER --districts 130 --ties 8

The archive is made once, and kept in the folder. It has 40 epochs 4 s apart. Each has new clocks for an
eighth of the districts, and 25 sounds a district. In every fifth, one district's map is solved again.
"""

import argparse
import asyncio
import contextlib
import math
import subprocess
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
import psutil

from soundfix.cluster.files.origin import ARCHIVE_FILE
from soundfix.model.location import RegionState
from soundfix.store.archive.reader import Archive
from soundfix.store.recovery.archive_files import read_state
from soundfix.store.segments.directory import Series
from tests.support.districts.drawn import ORIGIN, DrawnSite
from tests.support.store.cut_sites import CutStore, with_no_plans_made
from tests.support.web.scripted import Node

NUM_EPOCHS = 40
BOX = f"bbox={ORIGIN[1] - 0.03},{ORIGIN[0] - 0.03},{ORIGIN[1] + 0.03},{ORIGIN[0] + 0.03}"
CALLS = [
    *(
        "status",
        "regions",
        f"regions?{BOX}",
        "problems",
        "condition",
        f"condition?{BOX}",
        "calibration/needs",
    ),
    *(f"events?{BOX}", f"incidents?{BOX}&order=newest", "events?order=newest", "events", "incidents"),
    *(f"restated?epoch=2&{BOX}", "restated?epoch=2", f"summary?{BOX}", "summary", f"events?{BOX}&format=csv"),
    *(f"arrays?{BOX}", "arrays", "arrays?search=1999", f"calibration?live=true&{BOX}", "ties?limit=100"),
    *("calibration", "arrays?format=csv", "tokens", "device-faults"),
]
COMMANDS = ["status", "ties", "arrays --state suspect"]


def build(path, num_districts, num_ties):
    rows = min(5, math.isqrt(num_districts))
    site = DrawnSite(num_districts // rows, rows, 2000, num_ties, 1.0, 1)
    store, districts = CutStore(path).lay_out(site, round(time.time()) - 600.0), site.plan.districts
    for turn in range(NUM_EPOCHS):
        store.shoot(site.rng.integers(0, len(site.lat), 25 * len(districts)))
        for district in districts[turn % 8 :: 8]:
            store.add_version(store.retimed(district))
        if turn % 5 == 4:
            solved = store.maker.newest[int(site.rng.choice(districts))]
            moves_m = site.rng.normal(0, 0.7, (len(solved.arrays), 3))
            store.add_version(store.shifted(solved.district, solved.arrays, moves_m))
        store.add_epoch()
        store.writer.seal_all()
    regions = [
        RegionState(region=f"r{n}", state="healthy", reachable=1.0, arrays=200, published=0.0, frame="f1",
                    bbox_m=(0, 0, 1, 1), bbox=(lon - 0.02, lat - 0.02, lon + 0.02, lat + 0.02))
        for n, (lon, lat) in enumerate(zip(site.lon[::200].tolist(), site.lat[::200].tolist(), strict=True))
    ]  # fmt: skip
    store.publish(regions=regions, published_s=store.now_s)
    store.flush()
    store.close()
    rows = [f"{tie.array},{tie.lat},{tie.lon}" for tie in site.ties.values()]
    path.with_name("ties.csv").write_text("\n".join(["array,lat,lon", *rows]))


def follow(path, name, read):
    """Print the CPU that a reader of every epoch takes."""
    with contextlib.closing(Archive(path)) as archive:
        spent_s = []
        for epoch in range(1, NUM_EPOCHS + 2):
            began_s = time.process_time()
            read(archive.districts, epoch)
            spent_s.append(time.process_time() - began_s)
    first_ms, *later_ms = 1e3 * np.array(spent_s)
    print(
        f"{name}: {first_ms:.0f} ms, and then {np.mean(later_ms):.0f} an epoch, at most {max(later_ms):.0f}"
    )


def time_readers(path):
    with contextlib.closing(Archive(path)) as archive:
        arrays = np.flatnonzero(archive.districts.plan().home < 15)
        for series in (Series.EPOCHS, Series.VERSIONS):
            size = sum(
                archive.blocks.directory(series, sealed=each).units["size"].sum() for each in (False, True)
            )
            print(f"{series}: {size / 1e6:.1f} MB")
    follow(path, "a core of 15 districts", lambda reader, epoch: reader.around(epoch, arrays))
    follow(path, "the overview", lambda reader, epoch: reader.overview(epoch))


@contextlib.contextmanager
def serving(folder):
    """Yield a node that neither locates nor calibrates."""
    with with_no_plans_made(), Node(folder, log_base=read_state(folder / ARCHIVE_FILE).position) as node:
        yield node


def memory():
    """Return what this process holds, and what its children do."""
    node = psutil.Process()
    own = node.memory_info().rss // 10**6
    children = sum(each.memory_full_info().pss for each in node.children(recursive=True)) // 10**6
    return f"node {own} MB, helpers {children} MB"


def time_calls(node, folder):
    stalls_s = [0.0]

    async def watch():
        while True:
            before_s = time.monotonic()
            await asyncio.sleep(0.002)
            stalls_s.append(time.monotonic() - before_s)

    def timed(name, work):
        took_s = []
        del stalls_s[1:]
        for _ in range(2):
            began_s, size = time.monotonic(), len(work())
            took_s.append(time.monotonic() - began_s)
        print(
            f"{name:44} {took_s[0]:6.2f} s, again {took_s[1]:6.2f} s; "
            f"loop held {1e3 * max(stalls_s):4.0f} ms; {size / 1e3:,.0f} kB; {memory()}"
        )

    def call(method, path, body=None):
        with node.open(method, f"/v1/{path}", body) as response:
            assert response.status == 200, response.read()
            return range(sum(map(len, iter(lambda: response.read(1 << 20), b""))))

    def run(command):
        line = [sys.executable, "-m", "soundfix", *command.split(), "--url", node.url, "--token", "admin"]
        return subprocess.run(line, stdout=subprocess.PIPE, check=False).stdout

    watching = asyncio.run_coroutine_threadsafe(watch(), node._loop)
    timed("PUT ties", lambda: call("PUT", "ties?limit=1", (folder / "ties.csv").read_bytes()))
    for path in CALLS:
        timed(path.replace(BOX, "bbox=6km"), lambda path=path: call("GET", path))
    incident = node.ask("GET", "/v1/incidents?limit=1").json["incidents"][0]["incident"]
    timed("evidence", lambda: call("GET", f"incidents/{incident}/evidence"))
    for command in COMMANDS:
        timed(f"soundfix {command}", lambda command=command: run(command))
    watching.cancel()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--districts", type=int, default=130)
    parser.add_argument("--ties", type=int, default=8)
    args = parser.parse_args()
    if not (path := args.folder / ARCHIVE_FILE).exists():
        build(path, args.districts, args.ties)
        sys.exit("The archive is made. Run this again to time it.")
    with ProcessPoolExecutor(1) as apart:
        apart.submit(time_readers, path).result()
    with serving(args.folder) as node:
        time_calls(node, args.folder)


if __name__ == "__main__":
    main()
