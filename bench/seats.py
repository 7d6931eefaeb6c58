"""How long each part's ground stands still when a machine fails, on real nodes with the true calibration.

    python -m bench.seats DIR --nodes 5 --arrays 9000 --part-hz 2500 pause:etcd kill:holder stop:leader

A fault is KIND:AIM. The kinds are kill, pause (which looks like a cut to the others) and stop, a clean one.
It is aimed at the node that leads etcd, at the leader's, or at a holder of a part that does neither.
A stall is the longest time in which no node applied a line of a part. `--variant` is as in
`bench/alternatives/node_variant.py`: `spare` has no standbys. The run ends with its score and its cost.
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import time
from collections import defaultdict
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np

from bench.alternatives.node_variant import choose
from bench.live import SOUNDFIX, Cluster
from bench.park import usage
from bench.park.local import BENCH, end
from bench.promises.faults import DOWN_S, Machine
from bench.promises.site import Site
from soundfix.cli.main import main as run_command
from soundfix.cluster.ports import Ports
from soundfix.cluster.roles.core import Core
from soundfix.cluster.serving.seats import Seats
from soundfix.store.schema.records import LEADER, Claim, Feed, seat_kind

AFTER_S = 4.0  # A fault's own stall is over by then.


def run_node(variant, notes):
    """Run a node that notes the parts' records, and does not calibrate."""
    observe, may_claim, file = Seats._observe, Seats._may_claim, Path(notes).open("a", buffering=1)  # noqa: SIM115

    def note(seats, record, outcome):
        observe(seats, record, outcome)
        if outcome.taken and (isinstance(record, Claim) or (isinstance(record, Feed) and outcome.lines)):
            key = [record.seat, record.term, getattr(record, "sequence", None)]
            print(json.dumps([time.time(), key]), file=file)

    def note_calls(owner, name, phase_of):
        call = getattr(owner, name)

        def noted(*arguments):
            if phase := phase_of(*arguments):
                print(json.dumps([time.time(), *phase]), file=phases)
            return call(*arguments)

        setattr(owner, name, noted)

    phases = Path(notes).with_suffix(".phases").open("a", buffering=1)
    note_calls(Seats, "_compete", lambda _, claim, *__: (claim.seat, "suspected"))
    note_calls(Seats, "_claim", lambda _, claim: (claim.seat, "claimed"))
    note_calls(Core, "lead", lambda core, _: (core.seat, "won"))
    note_calls(Core, "_keep_committing", lambda core, _: (core.seat, "told"))
    note_calls(Core, "_commit_waiting", lambda core, tenure: not tenure.sequence and (core.seat, "decided"))
    Seats._observe = note
    Seats._may_claim = lambda seats, seat: seat_kind(seat) == LEADER and may_claim(seats, seat)
    choose(variant)
    run_command()


def aim_at(site, aim):
    """Return the node to fail, once every node is ready and the site has been cut."""
    for _ in range(100):
        holders = site.holders()
        others = [node for seat, node in holders.items() if seat.startswith("part/")]
        if others and {"etcd", LEADER} <= holders.keys() and all(map(site.is_ready, site.names)):
            return holders.get(aim) or min(others, key=[holders["etcd"], holders[LEADER]].count)
        time.sleep(0.5)
    raise SystemExit("the site is not in several parts, or a node is not ready")


def play(options, stack):
    """Return when the world began, and each fault's time, name and the seats that it hit."""
    folder = options.folder
    with contextlib.ExitStack() as laying_out:
        nodes = Cluster(folder, options.nodes, laying_out, port=options.port).nodes
    with (folder / "cluster/soundfix.toml").open("a") as settings:
        settings.write(f"[parts]\nload_hz = {options.part_hz}\n")
    site, machines = Site.load(folder / "cluster"), {}
    # Another site must not take a port while its node is down, or this one's clients would reach that site.
    ports = Ports()
    for url in map(urlsplit, site.urls.values()):
        ports.claim_first(url.hostname, [url.port])
    duration_s = options.settle + options.calm + options.every * len(options.faults)
    world = [f"--arrays={options.arrays}", f"--seed={options.seed}", f"--duration={duration_s}", "--uneven"]
    cache = folder.with_name(f"{options.arrays}-{options.seed}-{duration_s:.0f}.calibration")
    # Making the calibration takes too long to come after the start has been set.
    for _ in range(2 - cache.exists()):
        start = f"--start={(start_s := time.time() + options.lead)}"
        subprocess.run([*BENCH, "calibrate", nodes[0]["dir"], *world, start, f"--cache={cache}"], check=True)

    def begin(*command):
        environment = os.environ | {"SOUNDFIX_TOKEN": site.tokens["device"]}
        stack.callback(end, process := subprocess.Popen(command, env=environment, start_new_session=True))
        return process

    for number, node in enumerate(nodes):
        name, arguments = node["name"], node["command"][node["command"].index("node") :]
        command = [sys.executable, "-m", "bench.seats", "--node", options.variant, folder / f"{name}.notes"]
        cores = ",".join(str(number * options.cores + each) for each in range(options.cores))
        machine = machines[name] = Machine(
            site, name, ["taskset", "-c", cores] * bool(cores) + command + arguments
        )
        stack.callback(lambda children=machine.children: list(map(end, children)))
        machine.start()
        begin(*BENCH, "usage", str(machine.pid), folder / f"{name}.usage")
    for shard in range(options.players):
        sharing = [f"--shard={shard}/{options.players}", "--via=gateways", "--to", *site.urls.values()]
        begin(*SOUNDFIX, "simulate", "park", *world, start, *sharing)
    recorder = begin(
        *BENCH, "record", site.folder / "cluster.json", folder / "record", "--clients=5", *world, start
    )
    done = []
    for number, fault in enumerate(options.faults):
        time.sleep(max(start_s + options.settle + options.calm + options.every * number - time.time(), 0))
        kind, aim = fault.split(":")
        machine, holders = machines[victim := aim_at(site, aim)], site.holders()
        done.append((time.time(), f"{fault} {victim}", [seat for seat in holders if holders[seat] == victim]))
        getattr(machine, kind)()
        time.sleep(DOWN_S)
        (machine.resume if kind == "pause" else machine.start)()
    recorder.wait()
    return start_s, done


def show_phases(folder, fault_s, hit):
    """Print how long after a fault each seat's successor reached each phase of its takeover."""
    for path in folder.glob("*.phases"):
        reached = defaultdict(dict)
        for time_s, seat, phase in map(json.loads, path.read_text().splitlines()):
            if seat in hit and fault_s < time_s < fault_s + AFTER_S:
                reached[seat].setdefault(phase, time_s - fault_s)
        for seat, phases in reached.items():
            if "won" in phases:
                print(f"    {seat}:", ", ".join(f"{phase} {at_s:.2f}" for phase, at_s in phases.items()))


def report(options, start_s, faults):
    notes = [
        json.loads(line) for path in options.folder.glob("*.notes") for line in path.read_text().splitlines()
    ]
    lines_s, claims_s = defaultdict(list), []
    for (seat, _, sequence), time_s in {tuple(key): time_s for time_s, key in sorted(notes)[::-1]}.items():
        (claims_s if sequence is None else lines_s[seat]).append(time_s)

    def show(name, from_s, until_s, hit):
        stalls = {True: [], False: []}
        for seat, times_s in lines_s.items():
            times_s = np.sort(times_s)
            gaps_s = np.diff(times_s)[(times_s[1:] > from_s) & (times_s[:-1] < until_s)]
            stalls[seat in hit] += [gaps_s.max()] if len(gaps_s) else []
        num_claims, worst = (
            sum(from_s <= each < until_s for each in claims_s),
            map(max, ([0, *each] for each in stalls.values())),
        )
        print(f"{name:22}{'etcd' * ('etcd' in hit):5}", *(f"{each:9.2f}" for each in worst), end="")
        print(f"{len(stalls[True]):6} of {len(stalls[True] + stalls[False]):<3}{num_claims:6}")

    print(f"\n{'':27} its parts    others  parts hit  claims")
    show("no fault", calm_s := start_s + options.settle, calm_s + options.calm - 1, [])
    for time_s, name, hit in faults:
        show(name, time_s, time_s + AFTER_S, hit)
        show_phases(options.folder, time_s, hit)
        show("  afterwards", time_s + AFTER_S, time_s + options.every - 1, hit)
    usage.account(
        sorted(options.folder.glob("*.usage")), calm_s, calm_s + options.calm - 1, 0.85 * options.arrays
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=lambda text: Path(text).resolve())
    parser.add_argument("faults", nargs="*")
    parser.add_argument("--lead", type=float, default=30.0, help="seconds for the nodes to start")
    parser.add_argument("--settle", type=float, default=60.0, help="seconds for the site to be cut")
    parser.add_argument("--calm", type=float, default=30.0, help="further seconds, which give the cost")
    parser.add_argument("--every", type=float, default=25.0, help="seconds between faults")
    parser.add_argument("--nodes", type=int, default=5)
    parser.add_argument("--cores", type=int, default=0, help="for each node; 0 for any")
    parser.add_argument("--arrays", type=int, default=9000)
    parser.add_argument("--part-hz", type=float, default=2500.0, help="the setting parts.load_hz")
    parser.add_argument("--players", type=int, default=2)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--port", type=int, help="the first node's")
    parser.add_argument("--variant", default="chosen")
    options = parser.parse_intermixed_args()
    options.folder.mkdir(parents=True)
    with contextlib.ExitStack() as stack:
        played = play(options, stack)
    report(options, *played)


if __name__ == "__main__":
    if sys.argv[1:2] == ["--node"]:
        _, variant, notes = (sys.argv.pop(1) for _ in range(3))
        run_node(variant, notes)
    else:
        main()
