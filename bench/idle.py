"""What a calibrated site costs while its forest is quiet, and how soon it then locates a shot.

    python -m bench.idle --arrays 800 --heartbeat-s 300
    python -m bench.idle --arrays 60 --nodes 1
    python -m bench.idle --duration 0 --faults kill:leader pause:etcd pause-core:leader

Each heartbeat is a request of its own. Bytes are the kernel's `write_bytes`, so TMPDIR must be on a disk.
Each fault strikes a resting site just as the shot's first report arrives, which is the worst moment.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import os
import signal
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path

import aiohttp
import msgspec
import numpy as np
import psutil
import uvloop

from bench.live import processes_of
from bench.park.calibrated import plant, shifted
from bench.service import Run, Site
from soundfix.cluster.tasks import running
from soundfix.model.report import Report
from soundfix.simulator.truth import make_world, true_calibration

DAY_S = 86_400
SHOT_ARRAYS = 6  # A shot is a sound that at least this many arrays heard directly.
SHOT_SPREAD_S = 2.0  # Its reports all arrive within this time.
FAULT_S = 100.0  # of the world's sound for each fault: enough to come to rest, and to restart a node
GAUGES = {"leader": "leading", "calibrator": "calibrating", "etcd": "gathering"}


class QuietSite(Run):
    """A site of real processes, in a world of which it hears only the heartbeats and chosen shots."""

    def __init__(self, site, session, world, shift_s):
        super().__init__(site, session)
        self._world, self._shift_s = world, shift_s
        self._seqs = defaultdict(itertools.count)

    def _line(self, row, time_s, **fields):
        name = self._world.roster.arrays.names[row["array"]]
        report = Report(array=name, boot=int(row["boot"]), seq=next(self._seqs[name]), time=time_s, **fields)
        return msgspec.json.encode(report)

    def arrays(self):
        """Return each array's name, its boot, and how far its reports' times are ahead of their receipts."""
        reports, names = self._world.reports, self._world.roster.arrays.names
        rows = reports[np.unique(reports["array"], return_index=True)[1]]
        return [(names[r["array"]], int(r["boot"]), float(r["array_time_s"] - r["received_s"])) for r in rows]

    async def send_heartbeats(self, every_s):
        """Each array has a phase of its own, and stamps its heartbeats by its own clock."""
        reports, began_s = self._world.reports, time.time()
        rows = reports[np.unique(reports["array"], return_index=True)[1]]
        phases_s = np.sort(np.random.default_rng(0).uniform(0, every_s, len(rows)))
        async with asyncio.TaskGroup() as sending:
            for turn in itertools.count():
                lap, number = divmod(turn, len(rows))
                await asyncio.sleep(began_s + lap * every_s + phases_s[number] - time.time())
                row, now_s = rows[number], time.time()
                line = self._line(
                    row, float(now_s + row["array_time_s"] - row["received_s"]), kind="heartbeat"
                )
                sending.create_task(self.send(now_s, line, turn))

    def _next_shot(self):
        """Return (due, body) for each report of the world's next sound that many arrays heard."""
        world = self._world
        for event in np.flatnonzero(world.num_direct() >= SHOT_ARRAYS):
            rows = world.reports[world.origins["event"] == event]
            dues_s = (rows["received_s"] + self._shift_s).tolist()
            if dues_s[0] > time.time() + 0.2 and dues_s[-1] < dues_s[0] + SHOT_SPREAD_S:
                return list(zip(dues_s, map(self._detection, rows), strict=True))
        raise AssertionError("the world has no more sounds")

    def _detection(self, row):
        fields = {"doa": row["doa"].tolist(), "reliability": float(row["reliability"])}
        return self._line(row, float(row["array_time_s"] + self._shift_s), kind="gunshot", **fields)

    async def until_resting(self, nodes):
        while not all([(await self.metrics(node))["resting"] for node in nodes]):
            await asyncio.sleep(0.5)

    async def holder(self, aim):
        while True:
            for node in self.site.nodes:
                if (await self.metrics(node))[GAUGES[aim]]:
                    return node
            await asyncio.sleep(0.1)

    @contextlib.asynccontextmanager
    async def fault(self, kind, node):
        """`kind` is kill or pause, of the whole node or, as in pause-core, of one child."""
        action, _, job = kind.partition("-")
        pid = dict(self.site.processes())[node["name"], job].pid if job else -node["pid"]
        os.kill(pid, signal.SIGKILL if action == "kill" else signal.SIGSTOP)
        try:
            yield
        finally:
            if action == "pause":
                with contextlib.suppress(ProcessLookupError):  # A node replaces a child that stays paused.
                    os.kill(pid, signal.SIGCONT)
        if kind == "kill":
            self.site.start(node)
        await self.until_ready(node)

    async def shoot(self, fault=None):
        """Return the shot's first located line, and how long after its third report that came."""
        shot = self._next_shot()
        labels = {(each["array"], each["boot"], each["seq"]) for each in (json.loads(b) for _, b in shot)}
        await asyncio.sleep(shot[0][0] - time.time())
        self.lines.clear()
        async with fault or contextlib.nullcontext():
            await self.play(shot)
            while True:
                for text, came_s in self.lines.items():
                    line = json.loads(text[6:])
                    if line["status"] == "located" and labels.intersection(map(tuple, line["reports"])):
                        return line, came_s - shot[2][0]
                await asyncio.sleep(0.05)

    def usage(self):
        """Return the CPU seconds and the bytes written so far, each by node and process."""
        cpu_s, written = Counter(), Counter()
        for node in self.site.nodes:
            for role, process in processes_of(psutil.Process(node["pid"]), "node"):
                cpu_s[node["name"], role] += sum(process.cpu_times()[:2])
                written[node["name"], role] += process.io_counters().write_bytes
        return cpu_s, written


@contextlib.asynccontextmanager
async def quiet_site(folder, num_nodes, num_arrays, sound_s, heartbeat_s, seed=1):
    """Give a site that is ready. Shots can be had for `sound_s`. A `heartbeat_s` of 0 sends none."""
    world = make_world("grove", seed, duration_s=sound_s, num_arrays=num_arrays)
    options = argparse.Namespace(nodes=num_nodes, variant="chosen", cores=None, slow_disk_ms=None)
    with contextlib.ExitStack() as stack:
        site = Site(folder, options, stack)
        shift_s = time.time() - world.header.start
        plant(Path(site.nodes[0]["dir"]), shifted(true_calibration(world), shift_s), world.roster)
        for node in site.nodes:
            site.start(node)
        headers, timeout = {"Authorization": f"Bearer {site.token}"}, aiohttp.ClientTimeout()
        async with aiohttp.ClientSession(headers=headers, timeout=timeout) as session:
            quiet = QuietSite(site, session, world, shift_s)
            await asyncio.gather(*map(quiet.until_ready, site.nodes))
            heartbeats = [quiet.send_heartbeats(heartbeat_s)] if heartbeat_s else []
            async with running(*map(quiet.follow, site.nodes), *heartbeats):
                yield quiet


async def print_costs(quiet, duration_s):
    first = quiet.site.nodes[0]
    position, before = (await quiet.metrics(first))["log_position"], quiet.usage()
    await asyncio.sleep(duration_s)
    cpu_s, written = (after - earlier for after, earlier in zip(quiet.usage(), before, strict=True))

    def cost(keys):
        cores, rate = (sum(used[key] for key in keys) / duration_s for used in (cpu_s, written))
        return f"{cores:.2%} {rate * DAY_S / 1e9:.2f} GB"

    for node in quiet.site.nodes:
        keys = sorted(key for key in cpu_s | written if key[0] == node["name"])
        print(f"{node['name']}: {cost(keys)} a day |", ", ".join(f"{key[1]} {cost([key])}" for key in keys))
    num_entries = (await quiet.metrics(first))["log_position"] - position
    print(f"{num_entries / duration_s:.2f} entries/s; load {os.getloadavg()[0]:.0f}", flush=True)


async def measure(folder, arguments):
    sound_s = FAULT_S * (1 + len(arguments.faults)) + bool(arguments.faults) * arguments.duration
    sizes = arguments.nodes, arguments.arrays, sound_s, arguments.heartbeat_s
    async with quiet_site(folder, *sizes, arguments.seed) as quiet:
        if arguments.duration:
            await asyncio.sleep(arguments.settle)
            await print_costs(quiet, arguments.duration)
        for fault in arguments.faults:
            kind, _, aim = fault.partition(":")
            await quiet.until_resting(quiet.site.nodes)
            line, wait_s = await quiet.shoot(quiet.fault(kind, await quiet.holder(aim)) if aim else None)
            print(f"{fault}: third report to feed {wait_s:.2f} s, delayed: {line.get('delayed')}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--arrays", type=int, default=60)
    parser.add_argument("--heartbeat-s", type=float, default=300.0, help="of each array; 0 for none")
    parser.add_argument("--settle", type=float, default=30.0, help="seconds before the costs are counted")
    parser.add_argument("--duration", type=float, default=120.0, help="seconds for which they are")
    parser.add_argument(
        "--faults", nargs="*", default=[], help=f"none, or KIND:AIM with an aim of {[*GAUGES]}"
    )
    parser.add_argument("--keep", type=Path, help="keep the site in this new folder")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        (folder := arguments.keep or Path(scratch)).mkdir(exist_ok=True)
        uvloop.run(measure(folder, arguments))


if __name__ == "__main__":
    main()
