"""The service's own share of the wait, its stalls and its CPU, on a site that is already calibrated.

    python -m bench.service fernmoor --duration 60 --clients 200
    python -m bench.service fernmoor --duration 120 --fault kill --variant warm
    python -m bench.service park --duration 40 --gather-ms 5

Reports are sent when due, whatever is outstanding, so a stall is not hidden. Faults hit the leader.
The true calibration is stored beforehand: `bench/live.py` is the test from a cold start.
"""

import argparse
import asyncio
import contextlib
import gc
import itertools
import json
import multiprocessing
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import aiohttp
import msgspec
import numpy as np
import psutil
import uvloop

from bench.crowd import follow_crowd
from bench.live import AREA_M, Cluster
from bench.park.calibrated import plant, shifted
from bench.ports import lay_out
from soundfix.model.report import Report
from soundfix.simulator.truth import make_world, true_calibration
from soundfix.site.parts.duty import HANDOVER_S

VARIANTS = "bench.alternatives.node_variant"
WARM_UP_S = 5.0  # of the run, left out of the figures
FAULT_EVERY_S, DOWN_S = 15.0, 3.0
RESEND_S = 0.3
RESUMING_CLIENTS, MISSED_LINES = 70, 60


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenario", nargs="?", default="fernmoor")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--arrays", type=int)
    parser.add_argument("--duration", type=float, default=60.0)
    parser.add_argument("--lead", type=float, default=25.0, help="seconds allowed for starting")
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--clients", type=int, default=0, help="of the whole feed; not with --fault")
    parser.add_argument("--area-clients", type=int, default=0, help="each on a 2 km square")
    parser.add_argument("--cores", type=int, help="confine each node to this many of its own")
    parser.add_argument("--gather-ms", type=float, default=1.0, help="reports due this close share a request")
    parser.add_argument("--variant", default="chosen", help=f"see {VARIANTS}")
    parser.add_argument("--twice", action="store_true", help="fail the next leader once the first is back")
    parser.add_argument("--fault", choices=("kill", "pause"))
    parser.add_argument("--slow-disk-ms", type=int, help="added to each sync on n1; needs strace")
    parser.add_argument(
        "--disturb", choices=("history", "backlog", "resume"), help="done again and again on n1"
    )
    parser.add_argument("--keep", type=Path, help="keep the site in this new folder")
    return parser.parse_args()


def make_requests(world, shift_s, gather_s):
    """Return (due, body) for each request, and when each report is due."""
    rows, arrays, kinds = world.reports, world.roster.arrays.names, world.roster.kinds.names
    dues_s = np.ceil((rows["received_s"] + shift_s) / gather_s) * gather_s
    columns = ("array", "boot", "seq", "array_time_s", "doa", "reliability", "kind", "level_db")
    bodies, due_of = {}, {}
    for due_s, array, boot, seq, time_s, doa, reliability, kind, level_db in zip(
        dues_s.tolist(), *(rows[name].tolist() for name in columns), strict=True
    ):
        fields = {"doa": doa, "reliability": reliability, "kind": kinds[kind], "level_db": level_db}
        report = Report(array=arrays[array], boot=boot, seq=seq, time=time_s + shift_s, **fields)
        bodies.setdefault(due_s, []).append(msgspec.json.encode(report))
        due_of[report.array, boot, seq] = due_s
    return [(due_s, b"\n".join(lines)) for due_s, lines in bodies.items()], due_of


class Site:
    """Nodes that `up` laid out, each run as the variant."""

    def __init__(self, folder, arguments, stack):
        self._stack, self._variant, self._cores = stack, arguments.variant, arguments.cores
        self._slow_ms = arguments.slow_disk_ms
        lay_out(folder / "cluster", arguments.nodes)
        with contextlib.ExitStack() as laying_out:
            cluster = Cluster(folder, arguments.nodes, laying_out)
        self.nodes, self.token = cluster.nodes, cluster.tokens["admin"]
        self._log = stack.enter_context((folder / "log").open("wb"))

    def _start(self, command):
        process = subprocess.Popen(command, stdout=self._log, stderr=self._log, start_new_session=True)
        self._stack.callback(process.wait)
        self._stack.callback(process.terminate)
        return process

    def start(self, node):
        command = [
            sys.executable,
            "-m",
            VARIANTS,
            self._variant,
            *node["command"][node["command"].index("node") :],
        ]
        if self._cores:
            last = os.cpu_count() - 1 - self._cores * self.nodes.index(node)
            command = ["taskset", "--cpu-list", f"{last - self._cores + 1}-{last}", *command]
        if self._slow_ms and node["name"] == "n1":
            delay = f"--inject=fsync,fdatasync:delay_exit={self._slow_ms}ms"
            command = [
                "strace",
                "-DDD",
                "-f",
                "--seccomp-bpf",
                "-o/dev/null",
                "--trace=fsync,fdatasync",
                delay,
                *command,
            ]
        node["pid"] = self._start(command).pid

    def processes(self):
        for node in self.nodes:
            parent = psutil.Process(node["pid"])
            yield (node["name"], "node"), parent
            for child in parent.children(recursive=True):
                words = " ".join(child.cmdline()).strip().replace("helper of", "")
                jobs = {"core_": "core", "calibrator_": "calibrator", "etcd": "etcd", "helper": "historian"}
                if job := next((job for word, job in jobs.items() if word in words), None):
                    yield (node["name"], job), child


class Run:
    def __init__(self, site, session):
        self.site, self.session = site, session
        self.acks, self.lines, self.faults_s, self.restarts_s = [], {}, [], []
        self.statuses, self.resumes_s = Counter(), []

    async def send(self, due_s, body, turn):
        for attempt in itertools.count(turn):
            url = self.site.nodes[attempt % len(self.site.nodes)]["url"]
            with contextlib.suppress(aiohttp.ClientError, TimeoutError):
                async with (
                    asyncio.timeout(RESEND_S),
                    self.session.post(f"{url}/v1/reports", data=body) as answer,
                ):
                    self.statuses[answer.status] += 1
                    await answer.read()
                    if answer.status == 200:
                        self.acks.append((due_s, time.time() - due_s))
                        return
            if (attempt + 1 - turn) % len(self.site.nodes) == 0:
                await asyncio.sleep(0.1)

    async def play(self, requests):
        async with asyncio.TaskGroup() as sending:
            for turn, (due_s, body) in enumerate(requests):
                await asyncio.sleep(max(0, due_s - time.time()))
                sending.create_task(self.send(due_s, body, turn))

    async def follow(self, node):
        """Note when each line first came from any node: the feed's own stall, without a client's moving."""
        while True:
            with contextlib.suppress(aiohttp.ClientError):
                async with self.session.get(f"{node['url']}/v1/feed") as answer:
                    rest = b""
                    async for data in answer.content.iter_any():
                        *texts, rest = (rest + data).split(b"\n")
                        for text in texts:
                            if text.startswith(b'data: {"event"'):
                                self.lines.setdefault(text, time.time())
            await asyncio.sleep(0.1)

    async def resume_crowd(self, url):
        """Time a failed node's clients, which all come at once, until the last has a line."""

        async def resume(cursor):
            async with self.session.get(f"{url}/v1/feed?after={cursor}") as answer:
                await answer.content.readuntil(b"\nid: ")

        while True:
            await asyncio.sleep(1)
            cursor = int(json.loads(next(reversed(self.lines))[6:])["cursor"]) - MISSED_LINES
            began_s = time.time()
            await asyncio.gather(*(resume(cursor) for _ in range(RESUMING_CLIENTS)))
            self.resumes_s.append(time.time() - began_s)

    async def disturb(self, kind, url):
        if kind == "resume":
            await self.resume_crowd(url)
        paths = itertools.cycle(["reports", "incidents?limit=1000", "events?limit=1000", "calibration"])
        for turn in itertools.count():
            if kind == "history":
                request = self.session.get(f"{url}/v1/{next(paths)}")
            else:
                line = b'{"array":"old%d","boot":1,"seq":%d,"time":%d,"reliability":0,"kind":"other"}'
                lines = [line % (k % 500, turn, time.time() - 3600 - turn - k // 500) for k in range(5000)]
                request = self.session.post(f"{url}/v1/reports", data=b"\n".join(lines))
            async with request as answer:
                self.statuses[f"{kind} {answer.status}"] += 1
                async for _ in answer.content.iter_any():
                    pass

    async def metrics(self, node):
        async with self.session.get(f"{node['url']}/metrics") as answer:
            rows = (line.rsplit(" ", 1) for line in (await answer.text()).splitlines() if line[0] != "#")
            return {name.removeprefix("soundfix_"): float(value) for name, value in rows}

    async def received(self, node):
        """Return when each stored report was stamped, which is as its record was made."""
        async with self.session.get(f"{node['url']}/v1/reports") as answer:
            reports = map(msgspec.json.decode, (await answer.read()).splitlines())
            return {(each["array"], each["boot"], each["seq"]): each["received"] for each in reports}

    async def until_ready(self, node):
        while True:
            with contextlib.suppress(aiohttp.ClientError):
                async with self.session.get(f"{node['url']}/readyz") as answer:
                    if answer.status == 200:
                        return
            await asyncio.sleep(0.05)

    async def break_leaders(self, fault, until_s, twice):
        # Between two pairs of faults, the spare core has time to go cold.
        every_s = FAULT_EVERY_S + twice * HANDOVER_S
        for gap_s in itertools.cycle([every_s, DOWN_S if twice else every_s]):
            if time.time() + gap_s + 2 * DOWN_S >= until_s:
                break
            await asyncio.sleep(gap_s - DOWN_S)
            node = None
            while node is None:
                node = next(iter([n for n in self.site.nodes if (await self.metrics(n))["leading"]]), None)
            self.faults_s.append(time.time())
            os.killpg(node["pid"], signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
            try:
                await asyncio.sleep(DOWN_S)
            finally:
                self.site.start(node) if fault == "kill" else os.killpg(node["pid"], signal.SIGCONT)
            back_s = time.time()
            await self.until_ready(node)
            self.restarts_s.append(round(time.time() - back_s, 1))


def quantiles_ms(values_s):
    return "p50 {:.1f}  p99 {:.1f}  worst {:.0f} ms".format(*np.quantile(values_s, [0.5, 0.99, 1]) * 1000)


def crowd_queries(world, arguments):
    calibration, rng = true_calibration(world), np.random.default_rng(arguments.seed)
    middles_m = rng.choice(calibration.placements["position_m"][:, :2], arguments.area_clients)
    boxes = (",".join(map(str, (*middle_m - AREA_M / 2, *middle_m + AREA_M / 2))) for middle_m in middles_m)
    return [{}] * arguments.clients + [{"bbox": box, "frame": "f1"} for box in boxes]


def print_waits(run, due_of, received_of, crowd, span_s):
    """A line's wait is counted from its newest report, and for each client that got it."""
    acks_s = [wait_s for due_s, wait_s in run.acks if span_s[0] < due_s < span_s[1]]
    print(f"{'acknowledgement':<34}", quantiles_ms(acks_s), dict(run.statuses))
    steps_s, own = {}, []
    for text, came_s in run.lines.items():
        line = json.loads(text[6:])
        if span_s[0] < came_s < span_s[1] and line["status"] == "located":
            newest = max(map(tuple, line["reports"]), key=received_of.get)
            steps_s[int(line["cursor"])] = (due_of[newest], received_of[newest], line["published"])
            own.append((int(line["cursor"]), came_s))
    deliveries = zip(*(column.tolist() for column in crowd), strict=True) if len(crowd[0]) else own
    times_s = np.array([(*steps_s[cursor], came_s) for cursor, came_s in deliveries if cursor in steps_s])
    print(
        f"{'newest report to client':<34}", quantiles_ms(times_s[:, 3] - times_s[:, 0]), f"{len(own)} lines"
    )
    parts = ("request and batching", "log and locating", "commit and delivery")
    for part, waits_s in zip(parts, np.diff(times_s).T, strict=True):
        print(f"  {part:<32}", quantiles_ms(waits_s))
    if run.resumes_s:
        print(f"{'the last of a crowd to resume':<34}", quantiles_ms(run.resumes_s))
    came_s = np.sort(list(run.lines.values()))
    gaps_s, ends_s = np.diff(came_s), came_s[1:]
    if run.faults_s:
        stalls_s = [
            gaps_s[(ends_s > at_s) & (ends_s < at_s + 10)].max().round(2).item() for at_s in run.faults_s
        ]
        print("stalls", stalls_s, "s; back until ready", run.restarts_s, "s")


async def measure(site, arguments, requests, due_of, start_s, crowd):
    headers = {"Authorization": f"Bearer {site.token}"}
    connector, timeout = aiohttp.TCPConnector(limit=0), aiohttp.ClientTimeout()
    async with aiohttp.ClientSession(headers=headers, connector=connector, timeout=timeout) as session:
        run = Run(site, session)
        async with asyncio.timeout(start_s - time.time()):  # if this runs out, raise --lead
            await asyncio.gather(*map(run.until_ready, site.nodes))
        span_s = start_s + WARM_UP_S, start_s + arguments.duration
        followers = [asyncio.create_task(run.follow(node)) for node in site.nodes]
        playing = asyncio.create_task(run.play([request for request in requests if request[0] < span_s[1]]))
        await asyncio.sleep(span_s[0] - time.time())
        if arguments.disturb:
            followers.append(asyncio.create_task(run.disturb(arguments.disturb, site.nodes[0]["url"])))
        if arguments.fault:
            await run.break_leaders(arguments.fault, span_s[1], arguments.twice)
        since_s, before = (
            time.time(),
            {key: (child, sum(child.cpu_times()[:2])) for key, child in site.processes()},
        )
        await playing
        taken_s = time.time() - since_s
        used_s = {key: sum(child.cpu_times()[:2]) - cpu_s for key, (child, cpu_s) in before.items()}
        for follower in followers:
            follower.cancel()
        await asyncio.wait(followers)
        print_waits(run, due_of, await run.received(site.nodes[0]), await asyncio.wrap_future(crowd), span_s)
        for node in site.nodes:
            found = await run.metrics(node)
            costs = [
                f"{job} {used_s[name, job] / taken_s:.0%} {child.memory_info().rss >> 20} MB"
                for (name, job), (child, _) in before.items()
                if name == node["name"]
            ]
            means = [
                f"{part} {1000 * found[f'{part}_seconds_sum'] / count:.1f}"
                for part in ("batching", "ack", "locate", "commit", "delivery", "archive")
                if (count := found[f"{part}_seconds_count"])
            ]
            terms = found.get('terms_total{seat="leader"}', 0)
            print(node["name"], ", ".join(costs), "| mean ms:", ", ".join(means), f"| led {terms:.0f} times")
        print(f"{found['log_position'] / arguments.duration:.0f} entries/s; load {os.getloadavg()[0]:.0f}")


def main():
    arguments = parse_arguments()
    sizes = {"num_arrays": arguments.arrays} if arguments.arrays else {}
    world = make_world(arguments.scenario, arguments.seed, duration_s=arguments.duration, **sizes)
    with contextlib.ExitStack() as stack:
        folder = arguments.keep or Path(stack.enter_context(tempfile.TemporaryDirectory()))
        folder.mkdir(exist_ok=True)
        site = Site(folder, arguments, stack)
        start_s = time.time() + arguments.lead
        calibration = shifted(true_calibration(world), start_s - world.header.start)
        plant(Path(site.nodes[0]["dir"]), calibration, world.roster)
        for node in site.nodes:
            site.start(node)
        requests, due_of = make_requests(world, start_s - world.header.start, arguments.gather_ms / 1000)
        pool = stack.enter_context(ProcessPoolExecutor(1, multiprocessing.get_context("spawn")))
        urls, span_s = [node["url"] for node in site.nodes], (start_s, start_s + arguments.duration)
        crowd = pool.submit(follow_crowd, urls, site.token, crowd_queries(world, arguments), span_s)
        gc.freeze()
        uvloop.run(measure(site, arguments, requests, due_of, start_s, crowd))


if __name__ == "__main__":
    main()
