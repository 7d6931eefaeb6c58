"""What a large, silent site costs, from only phone fixes and heartbeats, and how soon it locates a shot.

    python -m bench.quiet_reserve FOLDER --arrays 20000 --nodes 1
    python -m bench.quiet_reserve FOLDER --arrays 260000 --nodes 3

Each gateway keeps a connection. Once every array has been heard and the site has settled, its costs are
counted through a silence. Then come sounds, nearly each the first that its ground has ever heard. They are
scored by kind, since only a gunshot is published at once there. See docs/limits.md.
"""

import argparse
import asyncio
import contextlib
import os
import subprocess
import time
from collections import Counter, defaultdict
from dataclasses import replace
from pathlib import Path

import numpy as np
import psutil
import uvloop

from bench.live import Cluster
from bench.park import record, timeline
from bench.park.usage import processes_of
from bench.ports import lay_out
from soundfix.cluster.tasks import running
from soundfix.model.location import Location
from soundfix.simulator.districts import Districts
from soundfix.simulator.folder import report_lines
from soundfix.simulator.laws import BEAT, DIRECT, KINDS
from soundfix.simulator.lines import Origin
from soundfix.simulator.scenario import SCENARIOS, Radio
from soundfix.simulator.senders import Destination, Due, sending
from soundfix.simulator.stage import draw_stage

LEAST_ARRAYS = 4  # A sound counts if so many reported it directly.
TAIL_S = 15.0


def make_world(options):
    """Return the stage, and the deliveries of every heartbeat and of the sounds that follow the silence."""
    scenario = replace(
        SCENARIOS["reserve"],
        num_arrays=options.arrays,
        duration_s=options.shots_from + options.shooting,
        events_per_array_s=options.sounds_hz / options.arrays,
        uneven=False,
        heartbeat_s=options.heartbeat_s,
        fix_share=options.fixes,
        radio=Radio(lost_share=0.0),
    )
    stage, slices = Districts(draw_stage(scenario, options.seed)).whole()
    delivered = np.concatenate(list(slices))
    detections = delivered["detection"]
    # Each array's first heartbeat arrives, or the site would go on growing for several more periods.
    is_lost = np.random.default_rng(options.seed).random(len(delivered)) < Radio().lost_share
    is_lost &= detections["onset_s"] > options.heartbeat_s
    is_sent = (detections["path"] == BEAT) | (detections["onset_s"] > options.shots_from)
    return stage, delivered[is_sent & ~is_lost]


async def play(stage, delivered, cluster, lags_s):
    arrays, due_s = delivered["detection"]["array"], stage.start_unix_s + delivered["received_s"]
    async with sending(
        "gateways", Destination(urls=tuple(cluster.urls), token=cluster.tokens["device"])
    ) as to:
        for start in range(0, len(delivered), 500):
            piece = slice(start, start + 500)
            lines = report_lines(stage, delivered[piece], received=False).splitlines(True)
            for at_s, array, line in zip(due_s[piece].tolist(), arrays[piece].tolist(), lines, strict=True):
                await asyncio.sleep(at_s - time.time())
                lags_s.append(time.time() - at_s)
                await to.take(
                    [Due(at_s, int(stage.fleet.devices["gateway"][array]), stage.fleet.names[array], line)]
                )


async def follow(site, seen):
    async with site.client() as client:
        async for news in client.follow():
            if isinstance(news, Location):
                seen.append((time.time(), news))


def used(pids):
    """Return CPU seconds and memory by node and role. Memory that processes share is divided among them."""
    cpu_s, memory_mb, largest_mb = Counter(), Counter(), 0
    for number, pid in enumerate(pids, 1):
        for role, process in processes_of(psutil.Process(pid), "node"):
            with contextlib.suppress(psutil.Error):
                cpu_s[number, role] += sum(process.cpu_times()[:4])
                memory = process.memory_full_info()
                memory_mb[number, role] += memory.pss >> 20
                largest_mb = max(largest_mb, memory.rss >> 20)
    return cpu_s, memory_mb, largest_mb


async def print_costs(title, pids, until_s):
    began_s, (before_s, *_) = time.time(), await asyncio.to_thread(used, pids)
    await asyncio.sleep(until_s - began_s)
    cpu_s, memory_mb, largest_mb = await asyncio.to_thread(used, pids)
    cores = {key: (cpu_s[key] - before_s[key]) / (time.time() - began_s) for key in cpu_s}
    print(f"{title}, in cores and MB; the largest process has {largest_mb} MB")
    for number in range(1, len(pids) + 1):
        own = [key for key in sorted(cores) if key[0] == number]
        total = f"{sum(map(cores.get, own)):.2f} {sum(map(memory_mb.get, own))}"
        print(
            f" n{number} {total}:",
            *(f"{key[1]} {cores[key]:.2f} {memory_mb[key]}" for key in own),
            flush=True,
        )


def print_shots(stage, delivered, seen):
    direct = delivered[delivered["detection"]["path"] == DIRECT]
    event_of, dues_s = {}, defaultdict(dict)
    for row in direct:
        event, array = int(row["detection"]["event"]), stage.fleet.names[row["detection"]["array"]]
        event_of[array, int(row["boot"]), int(row["seq"])] = event
        dues_s[event].setdefault(array, stage.start_unix_s + row["received_s"])
    thirds_s = {event: sorted(own.values())[2] for event, own in dues_s.items() if len(own) >= LEAST_ARRAYS}
    firsts, to_metres, fits = {"any": {}, "located": {}}, Origin(*stage.origin_deg).projection(), []
    for seen_s, line in seen:
        votes = Counter(event_of.get(tuple(label)) for label in line.reports or ())
        if (event := max(votes, key=votes.get, default=None)) in thirds_s:
            firsts["any"].setdefault(event, seen_s - thirds_s[event])
            if line.lat is not None and event not in firsts["located"]:
                firsts["located"][event] = seen_s - thirds_s[event]
                error_m = np.hypot(*(to_metres(line.lon, line.lat) - stage.sounds["position_m"][event, :2]))
                fits.append((error_m, line.ellipse.semi_major_m))
    for kind in np.unique(stage.sounds["kind"][list(thirds_s)]):
        events = [event for event in thirds_s if stage.sounds["kind"][event] == kind]
        for name, first_s in firsts.items():
            waits_s = np.sort([first_s.get(event, np.inf) for event in events])
            half_s, most_s, last_s = waits_s[[len(waits_s) // 2, len(waits_s) * 9 // 10, -1]]
            print(
                f"Of {len(waits_s)} first sounds ({KINDS[kind]}), first line ({name}): "
                f"{np.isfinite(waits_s).sum()} had one, {(waits_s <= 2).sum()} within 2 s; "
                f"half {half_s:.2f} s, nine in ten {most_s:.2f}, last {last_s:.2f}"
            )
    errors_m, majors_m = np.reshape(fits or [np.nan] * 2, (-1, 2)).T
    print(
        f"Median error {np.median(errors_m):.0f} m and semi-major {np.median(majors_m):.0f} m; "
        f"{(errors_m > majors_m).sum()} were further off than their semi-majors"
    )


async def measure(options, stage, delivered, cluster):
    site, pids, seen = (
        record.Site(cluster.urls, cluster.tokens["admin"]),
        [n["pid"] for n in cluster.nodes],
        [],
    )
    await record.upload_ties(site, stage)
    stage = replace(stage, start_unix_s=(start_s := time.time() + 1))
    watching = (
        follow(site, seen),
        timeline.keep(site, options.folder / record.TIMELINE, every_s=options.look_s),
    )
    async with running(*watching), asyncio.TaskGroup() as tasks:
        playing = tasks.create_task(play(stage, delivered, cluster, lags_s := []))
        await print_costs(
            "While arrays are first heard", pids, start_s + options.shots_from - options.silence
        )
        await print_costs("In silence", pids, start_s + options.shots_from)
        await print_costs("With sounds", pids, start_s + options.shots_from + options.shooting)
        await asyncio.sleep(TAIL_S)
        playing.cancel()
    print(f"The player was at most {max(lags_s):.1f} s late, and {lags_s[-1]:.1f} s at the end.")
    print_shots(stage, delivered, seen)
    return start_s


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--arrays", type=int, default=260_000)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--cores", type=int, default=4, help="for each node; 0 for any")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--fixes", type=float, default=0.95, help="the share of arrays that have one")
    parser.add_argument("--heartbeat-s", type=float, default=300.0)
    parser.add_argument("--settling", type=float, default=60.0, help="seconds after every array is heard")
    parser.add_argument("--silence", type=float, default=60.0, help="seconds")
    parser.add_argument("--shooting", type=float, default=60.0, help="seconds")
    parser.add_argument("--sounds-hz", type=float, default=0.5, help="about a third are gunshots")
    parser.add_argument("--look-s", type=float, default=60.0, help="between two looks at the site's status")
    options = parser.parse_args()
    options.shots_from = options.heartbeat_s + options.settling + options.silence
    stage, delivered = make_world(options)
    options.folder.mkdir(parents=True)
    lay_out(options.folder / "cluster", options.nodes)
    with contextlib.ExitStack() as laying_out:
        cluster = Cluster(options.folder, options.nodes, laying_out)
    with contextlib.ExitStack() as stack:
        allowed, log = (
            sorted(os.sched_getaffinity(0))[::-1],
            stack.enter_context((options.folder / "log").open("wb")),
        )
        for number, node in enumerate(cluster.nodes):
            cores = ",".join(map(str, allowed[number * options.cores :][: options.cores] or allowed))
            process = subprocess.Popen(
                ["taskset", "--cpu-list", cores, *node["command"]], stdout=log, stderr=log
            )
            stack.callback(process.wait)
            stack.callback(process.terminate)
            node["pid"] = process.pid
        start_s = uvloop.run(measure(options, stage, delivered, cluster))
    timeline.summarise(options.folder / record.TIMELINE, start_s)


if __name__ == "__main__":
    main()
