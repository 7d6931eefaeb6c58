"""A large site's scheduling and spacing, each set another way for a few seconds in turn, within one run.

    python -m bench.alternatives.scheduling DIR OPTIONS_OF_BENCH_PARK_LOCAL

It needs root, to undo each way. It prints the nodes' own times of each stage, and scores nothing.
`queue` is from sending a holder reports until a pulse says that it has read them.
"""

import contextlib
import ctypes
import json
import os
import struct
import subprocess
import sys
import threading
import time
from collections import defaultdict
from pathlib import Path
from typing import NamedTuple

import numpy as np
import psutil

from bench.park.usage import processes_of

WARM_UP_S, SETTLING_S, TURN_S = 12.0, 1.0, 5.0
STAGES = ("ack", "queue", "locate", "commit", "delivery")
ROLES = ("node", "front", "etcd", "core", "districts")
_SCHED_SETATTR = 314  # on x86-64
_HOOK = """
import sys
if "node" in sys.orig_argv:
    sys.path.append({!r})
    from bench.alternatives import scheduling
    scheduling.install({!r})
"""


class Way(NamedTuple):
    slice_ns: int = 0
    realtime: tuple[str, ...] = ()
    """These roles run in real time."""
    standby_niceness: int = 4
    pins: str = ""
    """`apart` keeps the cores off the first processor. `each` also gives every holder one of its own."""
    spare_cpus: int | None = None
    spacing_s: float = 0.025


WAYS = {
    "before": Way(),
    "slice": Way(slice_ns=300_000),
    "standby": Way(standby_niceness=14),
    "apart": Way(pins="apart"),
    "each": Way(pins="each"),
    "all three": Way(slice_ns=300_000, standby_niceness=14, pins="each"),
    "3, spare 4": Way(slice_ns=300_000, standby_niceness=14, pins="each", spare_cpus=4),
    "spare 4": Way(spare_cpus=4),
    "spare 0": Way(spare_cpus=0),
    "again": Way(),
    "realtime": Way(realtime=ROLES[:3]),
    "rt etcd": Way(realtime=("etcd", "front")),
    "17 ms": Way(spacing_s=0.017),
}
# For example, "before,realtime,before,realtime". A way's turns are pooled.
TURNS = os.environ.get("WAYS", ",".join(WAYS)).split(",")


def schedule(thread, policy, niceness, slice_ns):
    attributes = struct.pack("IIQiIQQQ", 48, policy, 0, niceness, policy == os.SCHED_RR, slice_ns, 0, 0)
    ctypes.CDLL(None).syscall(_SCHED_SETATTR, thread, attributes, 0)


def install(folder):
    """Run in each node."""
    from soundfix.cluster.roles import core, cores, spare_cpus
    from soundfix.cluster.serving import bundler, metrics

    times_s, now, roles, cpus = defaultdict(list), [Way()], [], sorted(os.sched_getaffinity(0))
    take_message, look, begin = core.Core.take_message, spare_cpus.Allowance.look, cores.CoreRole.__init__

    async def timed(self):
        await take_message(self)
        if self._term is not None and isinstance(unread := getattr(self, "unread", None), list):
            times_s["queue"] += [time.monotonic() - s.time_s for s in unread if s.stop_id <= self.read_id]
        self.unread = list(self._unread)

    def look_in_turn(self, *arguments):
        self.num_cpus = getattr(self, "own", self.num_cpus)
        look(self, *arguments)
        self.own, self.num_cpus = (
            self.num_cpus,
            self.num_cpus if now[0].spare_cpus is None else now[0].spare_cpus,
        )

    def enter(way):
        now[0], bundler.BUSY_SPACING_S = way, way.spacing_s
        bundler._APPENDS_PER_GAP = 2.3 if way.spacing_s >= 0.018 else 0.0
        for role, process in processes_of(psutil.Process(), "node"):
            for thread in process.threads() if role in ROLES[:3] else ():
                schedule(thread.id, os.SCHED_RR if role in way.realtime else os.SCHED_OTHER, 0, way.slice_ns)
        own = sorted(roles[-1].cores.values(), key=lambda each: each._term is None)
        for number, each in enumerate(own):
            pid, is_holder = each._worker._child.pid, each._term is not None
            schedule(pid, os.SCHED_OTHER, 4 if is_holder else way.standby_niceness, 0)
            is_pinned = way.pins == "each" and is_holder
            os.sched_setaffinity(pid, [cpus[1 + number % 3]] if is_pinned else cpus[bool(way.pins) :])

    def cpu_s():
        found = defaultdict(float)
        for role, process in processes_of(psutil.Process(), "node"):
            found[role] += sum(process.cpu_times()[:2])
        return found

    def take_turns():
        while not (path := Path(folder, "start")).exists():
            time.sleep(1)
        start_s = float(path.read_text()) + WARM_UP_S
        for number, name in enumerate(TURNS):
            time.sleep(max(start_s + number * TURN_S - time.time(), 0))
            with contextlib.suppress(psutil.Error, OSError):
                enter(WAYS[name])
                before, began_s = cpu_s(), time.time()
                time.sleep(max(start_s + number * TURN_S + SETTLING_S - time.time(), 0))
                times_s.clear()
                time.sleep(max(start_s + (number + 1) * TURN_S - 0.2 - time.time(), 0))
                found = {stage: times_s[stage][:: 1 + len(times_s[stage]) // 1000] for stage in STAGES}
                used = {
                    role: (each - before[role]) / (time.time() - began_s) for role, each in cpu_s().items()
                }
                with Path(folder, f"{os.getpid()}.turns").open("a") as file:
                    print(json.dumps([name, found, used]), file=file)

    core.Core.take_message, spare_cpus.Allowance.look = timed, look_in_turn
    cores.CoreRole.__init__ = lambda self, *arguments: begin(self, *arguments) or roles.append(self)
    metrics.Waits.observe = lambda self, s, count=1: times_s[self._name.split("_")[1]].append(s)
    threading.Thread(target=take_turns, daemon=True).start()


def summarise(folder):
    rows = [json.loads(line) for path in folder.glob("*.turns") for line in path.read_text().splitlines()]
    print("mean/p99 ms:", *STAGES, "| cores:", *ROLES)
    for name in dict.fromkeys(TURNS):
        own = [row for row in rows if row[0] == name]
        times_ms = (1000 * np.concatenate([[0], *(row[1][stage] for row in own)]) for stage in STAGES)
        cores = (f"{sum(row[2].get(role, 0) for row in own) / TURNS.count(name):.1f}" for role in ROLES)
        print(
            f"{name:11}",
            *(f"{each.mean():.0f}/{np.percentile(each, 99):.0f}" for each in times_ms),
            "|",
            *cores,
        )


def main():
    folder = Path(sys.argv[1]).resolve()
    (hooks := folder.with_name(f"{folder.name}-turns")).mkdir()
    (hooks / "sitecustomize.py").write_text(_HOOK.format(str(Path(__file__).parents[2]), str(hooks)))
    duration_s = WARM_UP_S + len(TURNS) * TURN_S
    command = [sys.executable, "-m", "bench.park", "local", *sys.argv[1:], f"--duration={duration_s + 5}"]
    with subprocess.Popen(command, env=os.environ | {"PYTHONPATH": str(hooks)}) as run:
        try:
            while not (folder / "record").exists() and run.poll() is None:
                time.sleep(1)
            words = [word for each in psutil.Process(run.pid).children() for word in each.cmdline()]
            start = next(word for word in words if word.startswith("--start=")).removeprefix("--start=")
            (hooks / "next").write_text(start)
            (hooks / "next").rename(hooks / "start")
            time.sleep(float(start) + duration_s + 1 - time.time())
        finally:
            run.terminate()
    summarise(hooks)


if __name__ == "__main__":
    main()
