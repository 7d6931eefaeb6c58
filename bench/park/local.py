"""The whole test on one large machine: each node is confined to cores of its own."""

import asyncio
import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from itertools import cycle, islice, pairwise
from urllib.parse import urlsplit
from urllib.request import urlopen

from bench.broker import running_broker
from bench.live import SOUNDFIX, Cluster
from bench.park import stages, tails, usage
from bench.park.thief import Thief
from soundfix.client import Client
from soundfix.cluster.ports import Ports

BENCH = (sys.executable, "-m", "bench.park")
OUTAGE_S = 20.0
WARM_UP_S = 20.0  # left out of the cost of a report
# By the line of its metrics that shows it. The gatherer is the node whose etcd member leads.
VICTIMS = {"leader": b"leading 1", "follower": b"leading 0", "gatherer": b"gathering 1"}


def run(options, scenario):
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    folder = options.folder.resolve()
    folder.mkdir(parents=True)
    python = options.checkout.resolve() / ".venv/bin/python" if options.checkout else sys.executable
    with contextlib.ExitStack() as laying_out:
        cluster = Cluster(
            folder, options.nodes, laying_out, soundfix=(python, "-m", "soundfix"), port=options.port
        )
    # Another site that is brought up meanwhile must not take the ports, or this one's clients would reach it.
    ports = Ports()
    for url in map(urlsplit, cluster.urls):
        ports.claim_first(url.hostname, [url.port])
    world = [f"--{name}={getattr(options, name)}" for name in ("arrays", "seed", "duration")]

    def calibrate(node_dir, start_s):
        command = [python, *BENCH[1:], "calibrate", node_dir, f"--scenario={scenario.name}", *world]
        command += [f"--start={start_s}", f"--cache={options.cache.resolve()}"]
        subprocess.run(command, cwd=options.checkout, check=True)

    if options.cache:  # so that making the cache takes none of the lead
        with tempfile.TemporaryDirectory() as scratch:
            calibrate(scratch, time.time())
    start_s = time.time() + options.lead
    if options.cache:
        calibrate(cluster.nodes[0]["dir"], start_s)
    world += [f"--start={start_s}", f"--via={options.via}"]
    world += [] if options.crowd_at is None else [f"--crowd-at={options.crowd_at}"]
    with contextlib.ExitStack() as stack:
        allowed = sorted(os.sched_getaffinity(0), reverse=True)
        # The players and clients stand for other machines, so they keep off the nodes' cores if they can.
        spare = allowed[options.nodes * options.cores :]
        spare = spare if len(spare) >= options.players else allowed

        def start(*command, log=None, cores=spare):
            command = ("taskset", "--cpu-list", ",".join(map(str, cores)), *command)
            output = log and stack.enter_context((folder / log).open("ab"))
            environment = os.environ | {"SOUNDFIX_TOKEN": cluster.tokens["device"]}
            process = subprocess.Popen(
                list(map(str, command)), stdout=output, stderr=output, env=environment, start_new_session=True
            )
            stack.callback(end, process)
            return process

        urls = cluster.urls
        if options.via == "mqtt":
            urls = [f"mqtt://127.0.0.1:{(port := stack.enter_context(running_broker(folder)))}"]
            with (folder / "cluster/soundfix.toml").open("a") as settings:
                settings.write(
                    f'[[mqtt]]\nname="radio"\nserver="chirpstack"\nhost="127.0.0.1"\nport={port}\ntls=false\n'
                )

        def start_node(node):
            node["process"] = start(*node["command"], log=f"{node['name']}.log", cores=node["cores"])
            start(*BENCH, "usage", node["process"].pid, folder / f"{node['name']}.usage")

        dealt = cycle(allowed)
        for node in cluster.nodes:
            node["cores"] = list(islice(dealt, options.cores)) or allowed
            start_node(node)
        for shard in range(options.players):
            sharing = [f"--shard={shard}/{options.players}", "--to", *urls]
            traffic = "--uneven" if scenario.uneven else "--even"
            command = [*SOUNDFIX, "simulate", scenario.name, *world, traffic, *sharing]
            if options.crowd_at is not None:
                site = folder / "cluster/cluster.json"
                command = [
                    *BENCH,
                    "play",
                    site,
                    shard,
                    options.players,
                    *world,
                    *["--uneven"] * scenario.uneven,
                ]
            start(*command, log="players.log")
        watching = [folder / "cluster/cluster.json", folder / "record", f"--clients={options.clients}"]
        world += [f"--scenario={scenario.name}", "--uneven" if scenario.uneven else "--no-uneven"]
        watching += ["--ties"] * options.ties
        world += [] if options.fixes is None else [f"--fixes={options.fixes}"]
        recorder = start(*BENCH, "record", *watching, "--no-judge", *world)
        thieves = {
            number: stack.enter_context(
                Thief(cluster.nodes[number - 1]["process"].pid, options.stolen, start_s + options.slow_at)
            )
            for number in options.slow
        }
        scraped = []
        for after_s in (WARM_UP_S, options.lose_at or options.duration):
            time.sleep(max(start_s + after_s - time.time(), 0))
            scraped.append([metrics_of(node, cluster.tokens["admin"]) for node in cluster.nodes])
        if options.outage:
            interrupt(cluster, options.outage, start_node)
            print(
                f"{time.time() - start_s:.1f} s: all nodes are ready after the {options.outage}", flush=True
            )
        elif options.lose_at:
            sign = b"\nsoundfix_" + VICTIMS[options.victim]
            victim = next(node for node, text in zip(cluster.nodes, scraped[-1], strict=True) if sign in text)
            print(f"{time.time() - start_s:.1f} s: losing the {options.victim} {victim['name']}", flush=True)
            if thief := thieves.get(1 + cluster.nodes.index(victim)):
                thief.close()
            # A machine that is lost closes no connection, so its processes are stopped and not killed.
            os.killpg(victim["process"].pid, signal.SIGSTOP)
        fault_s = time.time() if options.lose_at else None
        recorder.wait()
    subprocess.run([*BENCH, "judge", folder / "record", *world], check=True)
    print((folder / "players.log").read_text())
    for node in cluster.nodes:
        print(node["name"])
        usage.summarise(folder / f"{node['name']}.usage")
    paths, end_s = sorted(folder.glob("*.usage")), start_s + options.duration
    for span_s in pairwise(filter(None, (start_s + WARM_UP_S, fault_s, end_s))):
        print(f"\nFrom {span_s[0] - start_s:.0f} s to {span_s[1] - start_s:.0f} s")
        usage.print_uses(paths, *span_s)
    if scenario.district_arrays:
        tails.summarise(folder / "record", start_s, end_s, fault_s)
    stages.summarise(*scraped)
    players = [line for line in (folder / "players.log").read_text().splitlines() if line.startswith("{")]
    rate = sum(json.loads(line)["reports"] for line in players) / options.duration
    usage.account(paths, start_s + WARM_UP_S, end_s, rate)


def interrupt(cluster, outage, start_node):
    """Stall or kill every node, and return once all are ready again."""
    for node in cluster.nodes:
        os.killpg(node["process"].pid, signal.SIGSTOP if outage == "stall" else signal.SIGKILL)
    time.sleep(OUTAGE_S)
    for node in cluster.nodes:
        os.killpg(node["process"].pid, signal.SIGCONT) if outage == "stall" else start_node(node)
    for node in cluster.nodes:
        while True:
            with contextlib.suppress(OSError), urlopen(f"{node['url']}/readyz"):
                break
            time.sleep(0.1)


def metrics_of(node, token):
    async def metrics():
        async with Client([node["url"]], token) as client:
            return b"".join([piece async for piece in client.download("/metrics")])

    return asyncio.run(metrics())


def end(process):
    if process.poll() is None:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()
