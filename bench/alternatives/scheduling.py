"""A large site's scheduling and spacing, each set another way for a few seconds in turn, within one run.

    python -m bench.alternatives.scheduling DIR OPTIONS_OF_BENCH_PARK_LOCAL

It needs root, to undo each way. It prints the nodes' own means of each stage, and scores nothing.
"""

import contextlib
import ctypes
import json
import os
import struct
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path
from typing import NamedTuple
from urllib.request import Request, urlopen

import psutil

from bench.park.usage import processes_of, queued_s

WARM_UP_S, SETTLING_S, TURN_S = 14.0, 1.0, 4.0
STAGES = ("batching", "ack", "locate", "commit", "delivery", "pause")
ROLES = ("node", "etcd", "core")
_SCHED_SETATTR = 314
# Every Python process of the run imports this.
_KNOBS = """
import json, os, sys, threading, time
def follow():
    while True:
        time.sleep(0.3)
        if bundler := sys.modules.get("soundfix.cluster.serving.bundler"):
            with open(os.environ["KNOBS"]) as file:
                bundler._BUSY_SPACING_S, bundler._APPENDS_PER_GAP, switch_s = json.load(file)
            sys.setswitchinterval(switch_s)
if "node" in sys.orig_argv:
    threading.Thread(target=follow, daemon=True).start()
"""


class Way(NamedTuple):
    slice_ns: int = 0
    policy: int = os.SCHED_OTHER
    etcd_slack_ns: int = 1_000_000
    core_niceness: int = 4
    spacing_s: float = 0.025
    appends_per_gap: float = 2.3
    switch_s: float = 0.0005


ALL = Way(slice_ns=300_000, etcd_slack_ns=50_000, core_niceness=12)
WAYS = {
    "before": Way(),
    "slice": Way(slice_ns=300_000),
    "slack": Way(etcd_slack_ns=50_000),
    "nice 12": Way(core_niceness=12),
    "all three": ALL,
    "again": Way(),
    "realtime": Way(policy=os.SCHED_RR),
    "all, GIL": ALL._replace(switch_s=0.0001),
    "slice, nice": ALL._replace(etcd_slack_ns=1_000_000),
    "all, 18 ms": ALL._replace(spacing_s=0.018),
    "all, 12 ms": ALL._replace(spacing_s=0.012, appends_per_gap=0.0),
}


def schedule(thread, policy, niceness, slice_ns):
    attributes = struct.pack("IIQiIQQQ", 48, policy, 0, niceness, policy == os.SCHED_RR, slice_ns, 0, 0)
    ctypes.CDLL(None).syscall(_SCHED_SETATTR, thread, attributes, 0)


def enter(way, processes, knobs):
    knobs.with_suffix(".new").write_text(json.dumps(way[-3:]))
    knobs.with_suffix(".new").replace(knobs)
    for role, process in processes:
        with contextlib.suppress(psutil.Error, OSError):
            for thread in (each.id for each in process.threads()):
                if role in ("node", "etcd"):
                    schedule(thread, way.policy, 0, way.slice_ns)
                if role == "etcd":
                    Path(f"/proc/{thread}/timerslack_ns").write_text(str(way.etcd_slack_ns))
                if role == "core" and os.getpriority(os.PRIO_PROCESS, thread) in (4, 12):
                    schedule(thread, os.SCHED_OTHER, way.core_niceness, 0)


def look(site, processes):
    counts = Counter(time=time.time())
    for role, process in processes:
        with contextlib.suppress(psutil.Error):
            counts.update({role: sum(process.cpu_times()[:2]), f"{role} queued": queued_s(process)})
    for node in site["nodes"]:
        headers = {"Authorization": f"Bearer {site['tokens']['admin']}"}
        with urlopen(Request(f"{node['url']}/metrics", headers=headers)) as answer:
            for line in answer.read().decode().splitlines():
                if "_seconds_sum " in line or "_seconds_count " in line:
                    counts[line.split()[0].removeprefix("soundfix_")] += float(line.split()[1])
    return counts


def take_turns(folder, run, knobs):
    while not (folder / "record").exists():
        time.sleep(1)
    starts = [word for each in run.children() for word in each.cmdline() if word.startswith("--start=")]
    start_s = float(starts[0].removeprefix("--start="))
    time.sleep(max(start_s + WARM_UP_S - time.time(), 0))
    site = json.loads((folder / "cluster/cluster.json").read_text())
    nodes = [each for each in run.children() if "node" in each.cmdline()]
    print("ms:", *STAGES, "| cores run/queued:", *ROLES)
    for name, way in WAYS.items():
        enter(way, processes := [each for node in nodes for each in processes_of(node, "node")], knobs)
        time.sleep(SETTLING_S)
        before = look(site, processes)
        time.sleep(TURN_S)
        (got := look(site, processes)).subtract(before)
        means = (1000 * got[f"{each}_seconds_sum"] / (got[f"{each}_seconds_count"] or 1) for each in STAGES)
        cores = (f"{got[each] / got['time']:.1f}/{got[f'{each} queued'] / got['time']:.1f}" for each in ROLES)
        print(f"{name:12}", *(f"{each:.0f}" for each in means), "|", *cores, flush=True)


def main():
    folder = Path(sys.argv[1]).resolve()
    (hooks := folder.with_name(f"{folder.name}-hooks")).mkdir(exist_ok=True)
    (hooks / "sitecustomize.py").write_text(_KNOBS)
    enter(Way(), [], knobs := hooks / "knobs.json")
    duration_s = WARM_UP_S + len(WAYS) * (SETTLING_S + TURN_S + 1)
    command = [sys.executable, "-m", "bench.park", "local", *sys.argv[1:], f"--duration={duration_s}"]
    with subprocess.Popen(command, env=os.environ | {"PYTHONPATH": str(hooks), "KNOBS": str(knobs)}) as run:
        try:
            take_turns(folder, psutil.Process(run.pid), knobs)
        finally:
            run.terminate()


if __name__ == "__main__":
    main()
