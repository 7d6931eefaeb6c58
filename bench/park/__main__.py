"""Measure a large site that runs on other machines.

    python -m bench.park usage NODE_PID FILE                     beside each node
    python -m bench.park play cluster.json I N --start T ...     share I of N, on the players' machines
    python -m bench.park record cluster.json DIR --start T ...   on the clients' machine
    python -m bench.park calibrate NODE_DIR --start T ...        on a stopped node, to skip the cold start
    python -m bench.park local DIR ...                           all of it, on this machine

Without --crowd-at, `play` is `soundfix simulate park --shard I/N --to URL...`.
"""

import argparse
import json
from dataclasses import replace
from pathlib import Path

import uvloop

from bench.park import calibrated, local, record, usage, verdict
from bench.park.crowd import draw_park
from soundfix.simulator.player import Playback, play
from soundfix.simulator.scenario import SCENARIOS


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    world = argparse.ArgumentParser(add_help=False)
    world.add_argument("--scenario", default="park")
    world.add_argument("--arrays", type=int, default=20_000)
    world.add_argument("--seed", type=int, default=1)
    world.add_argument("--duration", type=float, default=1200.0)
    timed = argparse.ArgumentParser(add_help=False, parents=[world])
    timed.add_argument("--start", type=float, required=True, help="Unix time of the world's start")
    timed.add_argument("--crowd-at", type=float, help="seconds until the sounds crowd into a twentieth")
    here = commands.add_parser("local", parents=[world], help="run everything on this machine")
    here.add_argument("folder", type=Path)
    here.add_argument("--nodes", type=int, default=8)
    here.add_argument("--cores", type=int, default=4, help="for each node")
    here.add_argument("--clients", type=int, default=2000)
    here.add_argument("--lose-at", type=float, help="seconds until a node is lost for good")
    here.add_argument("--victim", choices=("leader", "follower"), default="leader")
    here.add_argument("--cache", type=Path, help="start with the true calibration, which is kept here")
    sampling = commands.add_parser("usage", help="note a node's CPU and memory until it ends")
    sampling.add_argument("pid", type=int)
    sampling.add_argument("file", type=Path)
    commands.add_parser("summary", help="sum up such a file").add_argument("file", type=Path)
    playing = commands.add_parser("play", parents=[timed], help="send one share of the reports")
    playing.add_argument("site", type=Path, help="the site's cluster.json")
    playing.add_argument("shard", type=int, nargs=2)
    recording = commands.add_parser("record", parents=[timed], help="follow the feed, and then judge it")
    recording.add_argument("site", type=Path, help="the site's cluster.json")
    recording.add_argument("folder", type=Path)
    recording.add_argument("--clients", type=int, default=2000, help="each on a 2 km square")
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
    scenario = replace(SCENARIOS[options.scenario], num_arrays=options.arrays, duration_s=options.duration)
    if options.command == "local":
        return local.run(options, scenario)
    if options.command == "calibrate":
        return calibrated.store(options.node_dir, scenario, options.seed, options.start, options.cache)
    described = json.loads(options.site.read_text())
    urls, tokens = [node["url"] for node in described["nodes"]], described["tokens"]
    stage = draw_park(scenario, options.seed, options.crowd_at, options.start)
    if options.command == "play":
        playback = Playback(urls=tuple(urls), token=tokens["device"], shard=tuple(options.shard))
        return print(json.dumps(uvloop.run(play(stage, playback))))
    record.record(record.Site(urls, tokens["admin"]), stage, options.clients, options.folder)
    return verdict.judge(options.folder)


if __name__ == "__main__":
    main()
