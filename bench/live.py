"""Run the main job live, and score it from what feed clients received.

    python bench/live.py fernmoor --duration 600 --clients 200
    python bench/live.py fernmoor --duration 600 --fault kill --fault-at 330 --fault-every 30
    python bench/live.py park --duration 720 --clients 3 --area-clients 2000
    python bench/live.py fernmoor --duration 420 --clients 200 --site DIR/cluster.json

Starts `soundfix up`, plays a world to it in real time, follows the feed, and prints the score, the waits,
the acknowledgement times, the reports lost and the CPU used. Waits run from when a report fell due.
With --site it plays to a new site on other machines, whose CPU `bench.park usage` notes there. The order rule
`report_not_yet_received` then compares two machines' clocks, and means nothing unless they agree to 10 ms.
"""

import argparse
import asyncio
import contextlib
import io
import itertools
import json
import multiprocessing
import os
import signal
import subprocess
import sys
import tempfile
import time
import zlib
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

import aiohttp
import msgspec
import numpy as np
import psutil
import uvloop

from soundfix.client import Client, Lost
from soundfix.model.location import Location
from soundfix.simulator.scoring.score import Score, score_result
from soundfix.simulator.scoring.targets import render
from soundfix.simulator.scoring.waits import wait_figures
from soundfix.simulator.world import World, load_world

SOUNDFIX = (sys.executable, "-m", "soundfix")
LEAD_S = 10.0  # for the player and the clients to start
SETTLE_S = 15.0  # after the last sound, for its reports and final revision
START_TIMEOUT_S = 300.0  # a first start compiles
CLIENTS_PER_PROCESS = 50
AREA_CLIENTS_PER_PROCESS, AREA_M = 700, 2000.0
CALIBRATION_LINES_FETCHED = 300_000
LATE_SHARE = 0.25  # of the run: its end is also scored alone, as the state that a site settles in
ROLES = {"core_process": "core", "calibrator_process": "calibrator", "etcd": "etcd"}
ROLES |= {"helper of core": "core's workers", "helper of calibrator": "calibrator's workers"}

decode_location = msgspec.json.Decoder(Location).decode


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario", nargs="?", default="fernmoor")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=600.0, help="seconds of sound")
    parser.add_argument("--arrays", type=int, help="in place of the scenario's own number")
    parser.add_argument("--uneven", action="store_true", help="as in `soundfix simulate`")
    parser.add_argument("--fixes", type=float, help="as in `soundfix simulate`; it needs --ties")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--site", type=Path, help="the cluster.json of a running site; not with --fault")
    parser.add_argument("--start", type=float, help="Unix time of the first sound; default: at once")
    parser.add_argument("--clients", type=int, default=10)
    parser.add_argument("--area-clients", type=int, default=0, help="further ones, each on a 2 km square")
    parser.add_argument("--ties", action="store_true", help="upload the world's phone ties")
    parser.add_argument("--fault", choices=("kill", "pause"), help="done to each node in turn")
    parser.add_argument("--fault-at", type=float, help="seconds to the first fault; default: 60%% of the run")
    parser.add_argument("--fault-every", type=float, help="seconds between faults; default: only one")
    parser.add_argument("--down", type=float, default=10.0, help="seconds until a faulted node is back")
    parser.add_argument("--keep", type=Path, help="keep the cluster, world and result in this new folder")
    return parser.parse_args()


class Cluster:
    """A `soundfix up` or a given site, the nodes restarted since, and what their processes here have used."""

    def __init__(
        self,
        folder: Path,
        num_nodes: int,
        stack: contextlib.ExitStack,
        site: Path | None = None,
        soundfix: tuple = SOUNDFIX,
        port: int | None = None,
    ) -> None:
        self._stack, self._soundfix, self._port = stack, soundfix, port
        self._log = stack.enter_context((folder / "service.log").open("wb"))
        self._cpu_s: dict[tuple[str, psutil.Process], float] = {}
        self.peak_memory_mb: Counter = Counter()
        self.restarts_s: list[float] = []
        described = json.loads((site or self._bring_up(folder, num_nodes)).read_text())
        self.nodes, self.tokens = described["nodes"], described["tokens"]
        self.urls = [node["url"] for node in self.nodes]
        self._nodes_here = [] if site else self.nodes

    def _bring_up(self, folder: Path, num_nodes: int) -> Path:
        options = [f"--dir={folder / 'cluster'}", f"--nodes={num_nodes}"]
        up = self._start([*self._soundfix, "up", *options, *[f"--port={self._port}"] * bool(self._port)])
        description, deadline_s = folder / "cluster/cluster.json", time.monotonic() + START_TIMEOUT_S
        while not description.exists():
            if up.poll() is not None or time.monotonic() > deadline_s:
                sys.exit(f"`soundfix up` did not start:\n{(folder / 'service.log').read_text()}")
            time.sleep(0.1)
        return description

    def _start(self, command: list[str]) -> subprocess.Popen:
        process = subprocess.Popen(command, stdout=self._log, stderr=self._log, start_new_session=True)
        self._stack.callback(process.wait)
        self._stack.callback(process.terminate)
        return process

    async def call(self, method: str, path: str, body: bytes | None = None, **params: float) -> bytes:
        async with Client(self.urls, self.tokens["admin"]) as client:
            return b"".join([piece async for piece in client.download(path, params, method, body)])

    def get(self, path: str, **params: float) -> bytes:
        return asyncio.run(self.call("GET", path, **params))

    async def fault(self, node: dict, kind: str, down_s: float) -> None:
        os.killpg(node["pid"], signal.SIGKILL if kind == "kill" else signal.SIGSTOP)
        try:
            await asyncio.sleep(down_s)
        finally:
            if kind == "pause":
                os.killpg(node["pid"], signal.SIGCONT)
        if kind == "kill":
            node["pid"] = self._start(node["command"]).pid
        began_s = time.monotonic()
        async with aiohttp.ClientSession(raise_for_status=True) as session:
            while True:
                with contextlib.suppress(aiohttp.ClientError):
                    async with session.get(f"{node['url']}/readyz"):
                        break
                await asyncio.sleep(0.1)
        self.restarts_s.append(time.monotonic() - began_s)

    def cpu_s(self) -> Counter:
        """CPU time so far by node and role. Call it often, as processes get killed."""
        for node in self._nodes_here:
            with contextlib.suppress(psutil.Error):
                for role, process in processes_of(psutil.Process(node["pid"]), "node"):
                    self._cpu_s[(node["name"], role), process] = sum(process.cpu_times()[:2])
                    self.peak_memory_mb |= Counter({role: process.memory_info().rss >> 20})
        totals: Counter = Counter()
        for (name, _), used_s in self._cpu_s.items():
            totals[name] += used_s
        return totals


def processes_of(process: psutil.Process, role: str) -> Iterator[tuple[str, psutil.Process]]:
    yield role, process
    for child in process.children():
        command = " ".join(child.cmdline())
        named = [name for word, name in ROLES.items() if word in command]
        yield from processes_of(child, named[0] if named else role.removesuffix("'s workers") + "'s workers")


@dataclass
class Viewer:
    """What one feed client received. Only the first keeps the text."""

    number: int
    seen_s: list[float] = field(default_factory=list)
    checksums: list[int] = field(default_factory=list)
    locations: list[bytes] = field(default_factory=list)
    regions: list[bytes] = field(default_factory=list)

    async def follow(self, urls: list[str], token: str) -> None:
        first = self.number % len(urls)
        async with Client(urls[first:] + urls[:first], token) as client:
            async for news in client.follow(after="0"):
                text = msgspec.json.encode(news)
                if isinstance(news, Location):
                    self.seen_s.append(time.time())
                    self.checksums.append(zlib.crc32(text))
                if self.number == 0 and not isinstance(news, Lost):
                    (self.locations if isinstance(news, Location) else self.regions).append(text)


def run_viewers(numbers: range, urls: list[str], token: str, until_s: float) -> list[Viewer]:
    viewers = [Viewer(number) for number in numbers]

    async def follow_all() -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(until_s - time.time()):
                await asyncio.gather(*(viewer.follow(urls, token) for viewer in viewers))

    uvloop.run(follow_all())
    return viewers


def run_area_viewers(numbers: range, urls: list[str], token: str, until_s: float) -> np.ndarray:
    """Join once there is a map. Return, for each line received, when that was and when it was published."""
    times_s: list[tuple[float, float]] = []

    async def follow(number: int, regions: list[dict]) -> None:
        rng, first = np.random.default_rng(number), number % len(urls)
        region = regions[rng.integers(len(regions))]
        corner_m = rng.uniform(region["bbox_m"][:2], region["bbox_m"][2:]) - AREA_M / 2
        box = ",".join(str(edge_m) for edge_m in (*corner_m, *corner_m + AREA_M))
        await asyncio.sleep(rng.uniform(0, LEAD_S))
        async with Client(urls[first:] + urls[:first], token) as client:
            async for news in client.follow(bbox=box, frame=region["frame"]):
                if isinstance(news, Location):
                    times_s.append((time.time(), news.published))

    async def follow_all() -> None:
        regions = []
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(until_s - time.time()), Client(urls, token) as client:
                while not regions:
                    await asyncio.sleep(1)
                    regions = [
                        r for r in (await client.call("GET", "/v1/regions"))["regions"] if "frame" in r
                    ]
                await asyncio.gather(*(follow(number, regions) for number in numbers))

    uvloop.run(follow_all())
    return np.reshape(times_s, (-1, 2))


async def run_faults(cluster: Cluster, args: argparse.Namespace, start_s: float) -> None:
    """One node at a time: a fault waits until the node before is ready again."""
    first_s = args.fault_at or 0.6 * args.duration
    times_s = np.arange(first_s, args.duration, args.fault_every or args.duration) if args.fault else ()
    for time_s, node in zip(times_s, itertools.cycle(cluster.nodes)):
        await asyncio.sleep(start_s + time_s - time.time())
        print(f"{time.time() - start_s:.0f} s: {args.fault} {node['name']}", file=sys.stderr)
        await cluster.fault(node, args.fault, args.down)


async def supervise(
    cluster: Cluster, args: argparse.Namespace, start_s: float, world: Path
) -> tuple[Counter, Counter]:
    """Upload the ties, cause the faults, and return the CPU time used in all and in the last quarter."""
    await asyncio.sleep(start_s - time.time())
    if args.ties:
        await cluster.call("PUT", "/v1/ties", (world / "ties.csv").read_bytes())
    faults = asyncio.create_task(run_faults(cluster, args, start_s))
    used_s = [cluster.cpu_s()]
    for share in (1 - LATE_SHARE, 1):
        while time.time() < start_s + share * args.duration:
            cluster.cpu_s()
            await asyncio.sleep(1)
        used_s.append(cluster.cpu_s())
    try:
        await asyncio.wait_for(faults, args.down + SETTLE_S)
    except TimeoutError:
        print("A FAULTED NODE NEVER BECAME READY", file=sys.stderr)
    return used_s[2] - used_s[0], used_s[2] - used_s[1]


def cores_busy(used_s: Counter, duration_s: float) -> dict[str, float]:
    nodes = sorted({node for node, _ in used_s})
    return {node: sum(s for (name, _), s in used_s.items() if name == node) / duration_s for node in nodes}


def cpu_facts(whole_s: Counter, late_s: Counter, duration_s: float) -> dict[str, str]:
    facts = {}
    for node, cores in cores_busy(whole_s, duration_s).items():
        roles = [role for name, role in whole_s if name == node]
        facts[f"Cores busy on {node}"] = f"{cores:.2f}"
        late = {role: late_s[node, role] / (LATE_SHARE * duration_s) for role in roles}
        facts[f"  in the last quarter, {node}"] = ", ".join(f"{role} {n:.2f}" for role, n in late.items())
    return facts


def write_result(cluster: Cluster, viewers: list[Viewer], result: Path) -> None:
    """Each event is timed at one client, taken in turn, so that the score samples them all."""
    result.mkdir()
    frame_firsts: dict[str | None, int] = {}
    with (result / "locations.jsonl").open("wb") as file:
        for number, text in enumerate(viewers[0].locations):
            line = decode_location(text)
            seen_s = viewers[zlib.crc32(line.event.encode()) % len(viewers)].seen_s
            file.write(
                text[:-1] + b',"seen":%.6f}\n' % (seen_s[number] if number < len(seen_s) else time.time())
            )
            if line.solved_epoch:
                frame_firsts.setdefault(line.frame, line.solved_epoch)
    (result / "regions.jsonl").write_bytes(b"".join(text + b"\n" for text in viewers[0].regions))
    newest = cluster.get("/v1/calibration")
    last = json.loads(newest.splitlines()[0])["epoch"] if newest else 0
    stride = 1 + last * newest.count(b"\n") // CALIBRATION_LINES_FETCHED
    epochs = {*range(1, last, stride), *frame_firsts.values()} - {last}
    earlier = [cluster.get("/v1/calibration", epoch=epoch) for epoch in sorted(epochs)]
    (result / "calibration.jsonl").write_bytes(b"".join([*earlier, newest]))


class Key(msgspec.Struct, frozen=True, gc=False):
    array: str
    boot: int
    seq: int
    time: float
    kind: str


def report_hashes(text: bytes) -> np.ndarray:
    keys = map(msgspec.json.Decoder(Key).decode, io.BytesIO(text))
    return np.fromiter((hash(key) for key in keys if key.kind != "heartbeat"), np.int64)


def late_facts(world: World, score: Score, area_times_s: np.ndarray) -> dict[str, str]:
    since_s = world.header.end - LATE_SHARE * (world.header.end - world.header.start)
    waits = wait_figures(world, score.feed, world.events["time_s"] >= since_s)
    p50_ms, p99_ms = 1000 * waits["wait.p50_s"], 1000 * waits["wait.p99_s"]
    facts = {
        "In the last quarter, within 2 s": f"{waits['wait.within_2s_of_third']:.2%} of the third report",
        "  third report to feed, p50 / p99": f"{p50_ms:.0f} / {p99_ms:.0f} ms",
        "  newest report to feed, p99": f"{waits['wait.own_p99_s'] * 1000:.0f} ms",
    }
    if len(area_times_s := area_times_s[area_times_s[:, 1] >= since_s]):
        p50, p99 = 1000 * np.percentile(area_times_s @ [1, -1], [50, 99])
        facts["  published to area, p50 / p99"] = f"{p50:.0f} / {p99:.0f} ms, of {len(area_times_s):,} lines"
    return facts


def longest_silence_s(viewers: list[Viewer], since_s: float, until_s: float) -> float:
    seen_s = ([s for s in viewer.seen_s if since_s <= s <= until_s] for viewer in viewers)
    return max(float(np.diff(times_s).max(initial=0)) for times_s in seen_s)


def grouped(count: int, size: int) -> list[range]:
    return [range(count)[first : first + size] for first in range(0, count, size)]


def run(args: argparse.Namespace, folder: Path, stack: contextlib.ExitStack) -> None:
    cluster = Cluster(folder, args.nodes, stack, args.site)
    world_dir, start_s = folder / "world", args.start or time.time() + LEAD_S
    sizes = [f"--duration={args.duration}", *([f"--arrays={args.arrays}"] if args.arrays else [])]
    sizes += ["--uneven"] * args.uneven + [f"--fixes={args.fixes}"] * bool(args.fixes)
    command = [*SOUNDFIX, "simulate", args.scenario, f"--seed={args.seed}", f"--start={start_s}", *sizes]
    player = subprocess.Popen(
        [*command, "--out", world_dir, "--to", *cluster.urls],
        env=os.environ | {"SOUNDFIX_TOKEN": cluster.tokens["device"], "OPENBLAS_NUM_THREADS": "1"},
        stdout=subprocess.PIPE,
    )
    stack.callback(player.terminate)
    groups, areas = (
        grouped(args.clients, CLIENTS_PER_PROCESS),
        grouped(args.area_clients, AREA_CLIENTS_PER_PROCESS),
    )
    # The score needs each line's reports, which only an admin gets.
    following = (cluster.urls, cluster.tokens["admin"], start_s + args.duration + SETTLE_S)
    with ProcessPoolExecutor(len(groups) + len(areas), multiprocessing.get_context("spawn")) as pool:
        jobs = [pool.submit(run_viewers, group, *following) for group in groups]
        area_jobs = [pool.submit(run_area_viewers, group, *following) for group in areas]
        whole_s, late_s = asyncio.run(supervise(cluster, args, start_s, world_dir))
        viewers = [viewer for job in jobs for viewer in job.result()]
        area_times_s = np.concatenate([np.zeros((0, 2)), *(job.result() for job in area_jobs)])
    sends = json.loads(player.communicate(timeout=START_TIMEOUT_S)[0])

    with ThreadPoolExecutor(1) as reader:
        stored_text = reader.submit(cluster.get, "/v1/reports", since=start_s - 60, until=time.time() + 60)
        write_result(cluster, viewers, folder / "result")
        world = load_world(world_dir)
        score = score_result(world, folder / "result")
    figures, late = score.figures, late_facts(world, score, area_times_s)
    print(render(figures, args.scenario), end="\n\n", flush=True)
    sent, stored = (
        report_hashes((world_dir / "reports.jsonl").read_bytes()),
        report_hashes(stored_text.result()),
    )
    silence_s = longest_silence_s(viewers, start_s + figures["cold_start_s"], start_s + args.duration)
    facts = {
        "Reports acknowledged": f"{sends['reports']:,.0f}, {sends['rejected']:.0f} refused",
        "  lost": len(np.setdiff1d(sent, stored)),
        "  stored twice": len(stored) - len(np.unique(stored)),
        "Acknowledgement, p50 / p99 / worst": " / ".join(
            f"{sends[f'ack_{name}_s'] * 1000:.1f}" for name in ("p50", "p99", "worst")
        )
        + " ms",
        "The player's own lag, p99": f"{sends['send_lag_p99_s'] * 1000:.1f} ms",
        "Clients whose feed differs": sum(viewer.checksums != viewers[0].checksums for viewer in viewers),
        "Longest silence at any client": f"{silence_s * 1000:.0f} ms",
        "Ready again after a fault": ", ".join(f"{taken_s:.1f} s" for taken_s in cluster.restarts_s) or "-",
        **cpu_facts(whole_s, late_s, args.duration),
        "Largest processes": ", ".join(f"{role} {mb} MB" for role, mb in cluster.peak_memory_mb.items()),
        **late,
    }
    print("\n".join(f"{label:<36}{value}" for label, value in facts.items()))
    numbers = {
        "longest_silence_s": silence_s,
        "restarts_s": cluster.restarts_s,
        "cores_busy": cores_busy(whole_s, args.duration),
    }
    (folder / "figures.json").write_text(
        json.dumps({"score": figures, "sends": sends, "facts": facts, **numbers})
    )


def main() -> None:
    args = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.ExitStack() as stack:
        folder = args.keep or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        folder.mkdir(parents=True, exist_ok=not args.keep)
        run(args, folder, stack)


if __name__ == "__main__":
    main()
