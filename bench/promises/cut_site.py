"""The whole check on a site of several parts and districts, from a cold start. It needs root.

    unshare --net --mount python -m bench.promises.cut_site RECORD

Settings make a small site behave as a large one. The sizes of parts and districts are changed meanwhile, so
that they split and merge, and each fault comes early if the seats change. A backup is made after the last
fault, and is restored at the end.
"""

import argparse
import dataclasses
import itertools
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.promises import check, record
from bench.promises.faults import Machine, cause
from bench.promises.rack import rack_running
from bench.promises.recorder import Load, add_load_arguments, record_run
from bench.promises.runbook import try_restores
from bench.promises.site import Site

_FAULTS = (
    "kill:calibrator kill-calibration:calibrator pause:district power:leader copy:all kill-core:part "
    "cut:part kill-calibration:district empty:calibrator pause:leader stop:part old:part "
    "pause-core:part power:all rest:all deaf:leader kill-helpers:all power:part+calibrator mute:district"
)
_SETTINGS = "\n[calibration]\ndistrict_arrays = {}\n[parts]\narrays = {}\nsettle_s = 20\n"
# The arrays of a district and of a part, taken in turn. A node reads them when it next starts.
_SIZES = ((160, 330), (100, 700), (100, 330), (400, 500))
_RESIZE_EVERY = 5  # faults
_LEAST_GAP_S = 10.0  # from one fault's end, so that its node is back before the next
_MOST_GAP_S = 16.0
_LOOK_EVERY_S = 0.3
_FEWEST_SEATS = 6  # of each kind, or the run did not test what it is meant to


def _await_change(site: Site, stopping: threading.Event) -> None:
    """Return once every node is ready, and a seat then comes, goes or moves, or none has for a while."""
    stopping.wait(_LEAST_GAP_S)
    while not all(map(site.is_ready, site.names)) and not stopping.wait(_LOOK_EVERY_S):
        pass
    seats, deadline_s = site.seats(), time.monotonic() + _MOST_GAP_S - _LEAST_GAP_S
    while site.seats() == seats and time.monotonic() < deadline_s and not stopping.wait(_LOOK_EVERY_S):
        pass


def _cause_faults(
    site: Site, machines: dict[str, Machine], faults: list[str], until_s: float, stopping: threading.Event
) -> None:
    settings, sizes = site.folder / "soundfix.toml", itertools.cycle(_SIZES)
    head = settings.read_text().removesuffix(_SETTINGS.format(*_SIZES[0]))
    for number, fault in enumerate(itertools.cycle(faults)):
        if number % _RESIZE_EVERY == 0:
            settings.with_suffix(".new").write_text(head + _SETTINGS.format(*next(sizes)))
            settings.with_suffix(".new").replace(settings)
        if not fault.startswith("copy:"):
            _await_change(site, stopping)
        if stopping.is_set() or time.time() > until_s:
            return
        cause(fault, site, machines, site.folder.parent)


def _report_seats(folder: Path) -> bool:
    """Print how the seats changed, and return whether there were enough."""
    enough = True
    for kind, names in (("parts", ("leader", "part/")), ("districts", ("district/",))):
        held = (each.seats for each in record.read(folder, record.Holders))
        counts = [sum(seat.startswith(names) for seat in seats) for seats in held]
        steady = (count for count, same in itertools.groupby(counts) if len(list(same)) > 1)
        print(f"{kind} with a holder: {' '.join(str(count) for count, _ in itertools.groupby(steady))}")
        enough &= max(counts) >= _FEWEST_SEATS
    print(f"{'ok' if enough else 'MISSED':>14}  at least {_FEWEST_SEATS} parts and districts", flush=True)
    return enough


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add_load_arguments(parser)
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--faults", default=_FAULTS, help="taken in turn")
    parser.add_argument("--first-fault", type=float, default=20.0, help="seconds from the start")
    parser.add_argument("--calm-end", type=float, default=100.0, help="seconds with no fault or edit")
    parser.set_defaults(arrays=1000, clients=16)
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    load = dataclasses.replace(Load.of(args), edits_s=args.duration - args.calm_end)
    folder, stopping = args.record.absolute(), threading.Event()
    backup = folder / "backup.soundfix"
    with (
        rack_running(folder / "site", args.nodes, _SETTINGS.format(*_SIZES[0])) as (site, machines),
        ThreadPoolExecutor(1) as pool,
    ):
        start_s = load.write_world(folder)

        def drive() -> float:
            """Return when the backup was begun."""
            stopping.wait(start_s + args.first_fault - _LEAST_GAP_S - time.time())
            _cause_faults(site, machines, args.faults.split(), start_s + load.edits_s, stopping)
            backup_s, where = time.time(), ["--dir", site.folder, "--name", site.names[0]]
            subprocess.run([sys.executable, "-m", "soundfix", "backup", backup, *where], check=True)
            return backup_s

        driver = pool.submit(drive)
        try:
            record_run(site, folder, load, start_s)
        finally:
            stopping.set()
    missed = check.report(folder, site.folder)
    well = [not missed, _report_seats(folder), try_restores(folder, backup, driver.result())]
    sys.exit(not all(well))


if __name__ == "__main__":
    main()
