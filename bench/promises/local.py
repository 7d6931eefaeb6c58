"""The whole check on one machine: start a site, record it under faults, and judge the record.

python -m bench.promises.local RECORD fernmoor --duration 480 --first-fault 150
python -m bench.promises.local RECORD grove --clients 10 --broken fence
    unshare --net --mount python -m bench.promises.local RECORD --apart --faults "cut:etcd full:leader"
    unshare --net --mount python -m bench.promises.local RECORD --apart --nodes 7 --draw 1 --duration 3600
"""

import argparse
import contextlib
import itertools
import json
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from bench.ports import ports_for_a_site
from bench.promises import check
from bench.promises.broken import BREAKAGES
from bench.promises.distant import distant_running
from bench.promises.drawn import draw_faults
from bench.promises.faults import Machine, can_cause, cause
from bench.promises.rack import rack_running
from bench.promises.recorder import Load, add_load_arguments, record_run
from bench.promises.site import Site
from soundfix.cluster.files.settings import LogSettings
from soundfix.cluster.files.site_folder import count_replicas

USUAL_FAULTS = (
    "kill:leader pause:etcd empty:calibrator pause:leader kill:etcd old:leader "
    "alone:leader lag-empty:etcd damaged:etcd lag-old:etcd kill:all"
)
# These settings cut 1,000 arrays at their peak into at least six parts and six districts.
_SMALL = "[parts]\nload_hz = 150\nsettle_s = 20\n[calibration]\ndistrict_arrays = 160\n"
_OVERLAP_AFTER_S = 4.0  # Faults that are joined by commas begin so far apart.
_START_TIMEOUT_S = 600.0  # a first start compiles


@contextlib.contextmanager
def site_running(
    folder: Path,
    num_nodes: int = 3,
    broken: str | None = None,
    small: bool = False,
    take_vote_after_s: float | None = None,
    as_large: bool = False,
) -> Iterator[tuple[Site, dict[str, Machine]]]:
    folder.mkdir(parents=True, exist_ok=True)
    options = ["--dir", folder, f"--nodes={num_nodes}", f"--port={ports_for_a_site()[0]}"]
    with (folder.parent / "up.log").open("wb") as log:
        command = [sys.executable, "-m", "soundfix", "up", *options]
        up = subprocess.Popen(command, stdout=log, stderr=log)
    machines: dict[str, Machine] = {}
    try:
        deadline_s = time.monotonic() + _START_TIMEOUT_S
        while not (folder / "cluster.json").exists():
            if up.poll() is not None or time.monotonic() > deadline_s:
                raise RuntimeError(f"the site did not start:\n{Path(log.name).read_text()}")
            time.sleep(0.1)
        site = Site.load(folder)
        for node in json.loads((folder / "cluster.json").read_text())["nodes"]:
            command = node["command"]
            if broken or as_large:
                wrapper = ["bench.promises.broken", broken] if broken else ["bench.promises.as_large"]
                command = [sys.executable, "-m", *wrapper, *command[command.index("node") :]]
            machines[node["name"]] = Machine(site, node["name"], command)
            machines[node["name"]].adopt(node["pid"])
        settings = folder / "soundfix.toml"
        if take_vote_after_s:
            setting = f"[log]\ntake_vote_after_s = {take_vote_after_s}\n"
            settings.write_text(settings.read_text().replace("[log]\n", setting, 1))
        if small:
            settings.write_text(settings.read_text().replace("[calibration]\n", _SMALL, 1))
        if broken or small or take_vote_after_s or as_large:
            cause("kill:all", site, machines, None)
        yield site, machines
    finally:
        up.terminate()
        for machine in machines.values():
            machine.kill()
        for process in (up, *(child for machine in machines.values() for child in machine.children)):
            process.wait()


def record_locally(
    folder: Path, load: Load, plan: Sequence[tuple[float, str]], running: contextlib.AbstractContextManager
) -> None:
    """`plan` has each fault, after its time from the world's start. `running` starts the site."""
    with running as (site, machines):
        for fault in (each for _, faults in plan for each in faults.split(",")):
            if not can_cause(fault, site, machines[site.names[0]]):
                sys.exit(f"the fault `{fault}` needs --apart or --round-trip")
        start_s, stopping = load.write_world(folder), threading.Event()

        def cause_at(at_s: float, fault: str) -> None:
            if not stopping.wait(start_s + at_s - time.time()):
                cause(fault, site, machines, folder)

        def cause_faults() -> None:
            for at_s, faults in plan:
                list(pool.map(cause_at, itertools.count(at_s, _OVERLAP_AFTER_S), faults.split(",")))

        with ThreadPoolExecutor() as pool:
            driver = pool.submit(cause_faults)
            try:
                record_run(site, folder, load, start_s)
            finally:
                stopping.set()
            driver.result()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add_load_arguments(parser)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--faults", default=USUAL_FAULTS, help="taken in turn")
    parser.add_argument("--draw", type=int, metavar="SEED", help="draw the faults at random instead")
    parser.add_argument("--first-fault", type=int, default=150, help="seconds from the start")
    parser.add_argument("--fault-every", type=int, default=30, help="seconds")
    parser.add_argument("--take-vote-after", type=float, help="seconds of a replica's silence")
    either = parser.add_mutually_exclusive_group()
    either.add_argument("--broken", choices=BREAKAGES, help="put a bug into the nodes")
    either.add_argument("--apart", action="store_true", help="give each node a network, a disk and a clock")
    either.add_argument("--small", action="store_true", help="have small parts and districts")
    either.add_argument("--round-trip", type=float, help="seconds between any two nodes, after `far:all`")
    parser.add_argument("--far", action="store_true", help="have that round trip from the start")
    parser.add_argument("--as-large", action="store_true", help="take the paths of the largest sites")
    args = parser.parse_args()
    if args.as_large and (args.broken or args.apart or args.round_trip):
        parser.error("--as-large goes with none of --broken, --apart and --round-trip")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    times_s = range(args.first_fault, int(args.duration) - args.fault_every + 1, args.fault_every)
    faults = zip(times_s, itertools.cycle(args.faults.split()))
    if args.draw is not None:
        sizes = args.nodes, count_replicas(args.nodes, None)
        patience_s = args.take_vote_after or LogSettings().take_vote_after_s
        faults = draw_faults(args.draw, times_s, *sizes, patience_s, args.apart)
    plan = [(args.first_fault / 2, "copy:all"), *faults]
    load = Load.of(args)
    site = args.record.absolute() / "site"
    together = site_running(site, args.nodes, args.broken, args.small, args.take_vote_after, args.as_large)
    running = rack_running(site, args.nodes, "", args.take_vote_after) if args.apart else together
    if args.round_trip:
        running = distant_running(site, args.nodes, args.round_trip, args.far)
    record_locally(site.parent, load, plan, running)
    sys.exit(check.report(args.record, site))


if __name__ == "__main__":
    main()
