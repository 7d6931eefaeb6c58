"""Measure a large site that runs on other machines.

    python -m bench.park usage NODE_PID FILE                     beside each node
    python -m bench.park play cluster.json I N --start T ...     share I of N, on the players' machines
    python -m bench.park record cluster.json DIR --start T ...   on the clients' machine
    python -m bench.park calibrate NODE_DIR --start T ...        on a stopped node, to skip the cold start
    python -m bench.park local DIR ...                           all of it, on this machine

The scenarios `province` and `reserve` are made, played and scored by districts, so no process holds either.
`judge DIR --scenario reserve --start T ...` scores such a record again, or one made with --no-judge.

`local` ends with the cost of a report, by process. With --checkout it plays the same work to another release.
Without --crowd-at, `play` is `soundfix simulate park --shard I/N --to URL...`.
"""

import argparse
import json
import os
from dataclasses import replace
from pathlib import Path
from typing import get_args

import uvloop

from bench.park import calibrated, local, record, tiled, timeline, usage, verdict
from bench.park.crowd import draw_park
from soundfix.simulator.player import Playback, play
from soundfix.simulator.scenario import SCENARIOS
from soundfix.simulator.senders import UPLINK_WAYS, Way


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    world = argparse.ArgumentParser(add_help=False)
    world.add_argument("--scenario", default="park")
    world.add_argument("--arrays", type=int, help="by default 20,000, or the province's or the reserve's own")
    world.add_argument("--seed", type=int, default=1)
    world.add_argument("--duration", type=float, default=1200.0)
    world.add_argument("--uneven", action=argparse.BooleanOptionalAction, help="busy and quiet districts")
    world.add_argument("--via", choices=get_args(Way), default="batches", help="as for `soundfix simulate`")
    world.add_argument("--ties", action="store_true", help="upload the world's phone fixes")
    world.add_argument("--fixes", type=float, help="the share of arrays that have one; by default eight do")
    world.add_argument("--crowd-at", type=float, help="seconds until the sounds crowd into a twentieth")
    timed = argparse.ArgumentParser(add_help=False, parents=[world])
    timed.add_argument("--start", type=float, required=True, help="Unix time of the world's start")
    here = commands.add_parser("local", parents=[world], help="run everything on this machine")
    here.add_argument("folder", type=Path)
    here.add_argument("--nodes", type=int, default=8)
    here.add_argument("--cores", type=int, default=4, help="for each node; 0 for any")
    here.add_argument("--players", type=int, default=4, help="processes that send the reports")
    here.add_argument("--checkout", type=Path, help="run the nodes from the .venv of this other checkout")
    here.add_argument("--port", type=int, help="the first node's")
    here.add_argument("--clients", type=int, default=2000)
    here.add_argument("--lead", type=float, default=25.0, help="seconds from the nodes' start to the world's")
    here.add_argument("--lose-at", type=float, help="seconds until a node is lost for good")
    here.add_argument("--outage", choices=("stall", "cut"), help="at --lose-at, of every node, for 20 s")
    here.add_argument("--slow", type=int, nargs="+", default=[], help="the numbers of nodes that lose time")
    here.add_argument("--stolen", type=float, default=0.5, help="the share that they lose, in bursts")
    here.add_argument("--slow-at", type=float, default=0.0, help="seconds until they begin to")
    here.add_argument("--victim", choices=local.VICTIMS, default="leader")
    here.add_argument("--cache", type=Path, help="start with the true calibration, which is kept here")
    sampling = commands.add_parser("usage", help="note a node's CPU and memory until it ends")
    sampling.add_argument("pid", type=int)
    sampling.add_argument("file", type=Path)
    commands.add_parser("summary", help="sum up such a file").add_argument("file", type=Path)
    commands.add_parser("timeline", parents=[timed], help="show a record's").add_argument("folder", type=Path)
    playing = commands.add_parser("play", parents=[timed], help="send one share of the reports")
    playing.add_argument("site", type=Path, help="the site's cluster.json")
    playing.add_argument("shard", type=int, nargs=2)
    playing.add_argument("--broker", default="mqtt://127.0.0.1", help="for --via mqtt")
    scoring = argparse.ArgumentParser(add_help=False, parents=[timed])
    scoring.add_argument("--jobs", type=int, default=min(os.cpu_count(), 8), help="the reserve's scorers")
    commands.add_parser("judge", parents=[scoring], help="score the reserve").add_argument(
        "folder", type=Path
    )
    recording = commands.add_parser("record", parents=[scoring], help="follow the feed, and then judge it")
    recording.add_argument("site", type=Path, help="the site's cluster.json")
    recording.add_argument("folder", type=Path)
    recording.add_argument("--clients", type=int, default=2000, help="each on a 2 km square")
    recording.add_argument("--no-judge", action="store_true", help="leave the reserve to `judge`")
    seeding = commands.add_parser("calibrate", parents=[timed], help="store the true calibration")
    seeding.add_argument("node_dir", type=Path)
    seeding.add_argument("--cache", type=Path, required=True, help="keeps it for another start")
    return parser.parse_args()


def main():
    options = parse_arguments()
    if options.command == "usage":
        return usage.sample(options.pid, options.file)
    if options.command == "summary":
        return usage.summarise(options.file)
    if options.command == "timeline":
        return timeline.summarise(options.folder / record.TIMELINE, options.start)
    scenario = SCENARIOS[options.scenario]
    options.arrays = options.arrays or (scenario.num_arrays if scenario.district_arrays else 20_000)
    options.uneven = scenario.uneven if options.uneven is None else options.uneven
    size = {"num_arrays": options.arrays, "duration_s": options.duration}
    scenario = replace(scenario, **size, uneven=options.uneven, framed=options.via in UPLINK_WAYS)
    if options.fixes is not None:
        scenario, options.ties = replace(scenario, fix_share=options.fixes), True
    if scenario.district_arrays and options.crowd_at is not None:
        raise SystemExit("--crowd-at moves sounds across the whole site, so it needs --scenario park")
    if options.command == "local":
        return local.run(options, scenario)
    if options.command == "calibrate":
        return calibrated.store(options.node_dir, scenario, options.seed, options.start, options.cache)
    stage = draw_park(scenario, options.seed, options.crowd_at, options.start)
    if options.command == "judge":
        return judge(stage, options.folder, options.jobs)
    described = json.loads(options.site.read_text())
    urls, tokens = [node["url"] for node in described["nodes"]], described["tokens"]
    if options.command == "play":
        urls = [options.broker] if options.via == "mqtt" else urls
        playback = Playback(
            urls=tuple(urls), token=tokens["device"], way=options.via, shard=tuple(options.shard)
        )
        return print(json.dumps(uvloop.run(play(stage, playback))))
    site = record.Site(urls, tokens["admin"])
    if options.ties:
        record.run(None, record.upload_ties, site, stage)
    if scenario.district_arrays:
        tiled.follow(site, stage, options.clients, options.folder, options.jobs)
    else:
        record.record(site, stage, options.clients, options.folder)
    return None if options.no_judge else judge(stage, options.folder, options.jobs)


def judge(stage, folder, num_jobs):
    timeline.summarise(folder / record.TIMELINE, stage.start_unix_s)
    return tiled.judge(stage, folder, num_jobs) if stage.scenario.district_arrays else verdict.judge(folder)


if __name__ == "__main__":
    main()
