"""A cold start with districts, or with one calibrator: its cost, and its answers on borders and inside.

    soundfix simulate park --arrays 9000 --uneven --seed 41 --duration 330 --out WORLD
    python -m bench.districts WORLD --ties 8 --cut planner

The whole recording is calibrated as `replay` does it, and its last seconds are located and scored. With
`--cut truth` the true places are bisected at once, which shows the districts without the planner.
"""

import argparse
import json
import math
import resource
import tempfile
import time
from contextlib import closing
from dataclasses import replace
from functools import partial
from pathlib import Path

import numpy as np

from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.workers import InProcess
from soundfix.cli.large_replay import mapped_recording
from soundfix.cli.result_folder import ResultFolder
from soundfix.cluster.helpers import Stream
from soundfix.cluster.roles.pool import ProcessPool
from soundfix.districts.cutting.planner import SitePlanner
from soundfix.districts.district import District
from soundfix.feed.history import Batch
from soundfix.simulator.scoring.score import score_result
from soundfix.simulator.world import load_world
from soundfix.site.replay import Inline, replay
from soundfix.site.replaying.calibration_run import CalibrationRun, Hosting
from tests.support.districts.sites import Script, by_ground, cut, phone_fixes, recording_of

OWN_ARRAYS = 2000
MARGIN_M = 1400.0
WARM_UP_S = 5.0
SHOWN = ("cold_start", "misses.all", "ghosts.ever", "twins.ever", "arrays.", "final.")
RUN = District.run


def scripted(script, *_):
    return script


def slowed(core_share, open_recording):
    """Have each round of a district in this process take its real CPU time, on such a share of a core."""

    def run(district, now_s):
        began_s = time.process_time()
        done, version = RUN(district, now_s)
        return replace(done, delay_s=(time.process_time() - began_s) / core_share), version

    District.run = run
    return open_recording()


def peak_mb(pid):
    return int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) / 1000


def cost_of_host(_host):
    return sum(resource.getrusage(resource.RUSAGE_SELF)[:2]), peak_mb("self")


def calibrating(open_recording, ties, make_planner, num_hosts):
    """Yield the rounds, the last plan and the cost, from a process that does nothing else."""
    with closing(ProcessPool(num_hosts, math.inf)) as pool:
        hosting = Hosting(pool, num_hosts, open_recording)
        run = CalibrationRun(open_recording(), CalibratorOptions(), InProcess(), make_planner, (), hosting)
        run.set_ties(ties)
        rounds = [each for each in run if each.round.calibration or each.failure]
        hosts = pool.call(cost_of_host, [()] * num_hosts) if pool.helpers else []
    cpu_s, largest_mb = np.transpose([cost_of_host(None), *hosts])
    cost = {"cpu_s": cpu_s.sum(), "central_cpu_s": cpu_s[0], "largest_mb": largest_mb.max()}
    yield rounds, run.plans[-1], cost | {"epochs": len(rounds), "plans": len(run.plans) - 1}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("world", type=Path)
    parser.add_argument("--ties", type=int, default=0)
    parser.add_argument("--cut", choices=("none", "truth", "planner"), default="planner")
    parser.add_argument("--no-hints", action="store_true")
    parser.add_argument("--core-share", type=float, help="of each district, by real CPU time")
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--located", type=float, default=45.0, help="seconds at the end")
    args = parser.parse_args()
    world = load_world(args.world)
    if args.no_hints:
        world.roster.gateways.clear()
    bisected = cut(world, math.ceil(len(world.roster.arrays) / OWN_ARRAYS), MARGIN_M)
    planners = {
        "none": None,
        "truth": partial(scripted, Script(world, {0: bisected})),
        "planner": SitePlanner,
    }
    ties, since_s = phone_fixes(world, args.ties), world.header.end - args.located
    tail = replace(recording_of(world), reports=world.reports[world.reports["received_s"] > since_s])
    tail.reports["id"] = np.arange(len(tail.reports))
    with tempfile.TemporaryDirectory() as scratch:
        world.reports.tofile(path := Path(scratch, "spool"))
        opener = partial(mapped_recording, path, replace(tail, reports=tail.reports[:0]))
        opener = partial(slowed, args.core_share, opener) if args.core_share else opener
        with closing(Stream(1, calibrating, opener, ties, planners[args.cut], args.workers)) as results:
            rounds, plan, cost = next(results)
        with closing(ResultFolder(Path(scratch), tail)) as folder:
            for adopted in rounds:
                if adopted.failure:
                    raise adopted.failure
                folder.write(adopted)
            first = sum(each.published_s < since_s for each in rounds) - 1
            for output in replay(tail, iter(rounds[first:]), Inline(), InProcess()):
                if isinstance(output, Batch):
                    folder.write(output)
        score = score_result(world, Path(scratch))
    plan = plan if len(plan.districts) > 1 else bisected
    border, inside = by_ground(world, score, plan, since_s + WARM_UP_S - world.header.start)
    shown = {name: value for name, value in score.figures.items() if name.startswith(SHOWN)}
    print(args, folder.summary(), f"{len(plan.districts)} districts", sep="\n")
    for name, figures in {"cost": cost, "border": border, "inside": inside, "all": shown}.items():
        print(name, json.dumps({key: round(float(value), 4) for key, value in figures.items()}))
    print(
        "seconds, frames, and the share of the arrays in the largest:", *map(partial(largest, world), rounds)
    )


def largest(world, adopted):
    found = adopted.round.calibration
    sizes = np.bincount(found.regions["frame"][found.placements["region"]], minlength=1)
    share = sizes.max() / len(world.roster.arrays)
    return f"{adopted.published_s - world.header.start:.0f}:{len(sizes)}:{share:.3f}"


if __name__ == "__main__":
    main()
