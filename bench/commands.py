"""Time the commands and calls, on a small site and a large one: `python -m bench.commands`.

The service is one embedded node, which is given the world as a backlog.
"""

import argparse
import json
import re
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import islice
from pathlib import Path

from bench.scenarios import SOUNDFIX, call, markdown

LINES_A_REQUEST = 5000
SETTLED_S = 20  # without a new line, after which the backlog counts as located


def timed(*words: object) -> float:
    began_s = time.perf_counter()
    try:
        call(*SOUNDFIX, *words)
    except subprocess.CalledProcessError as error:
        if (words[0], error.returncode) != ("status", 3):  # It has only listed a problem.
            raise
    return time.perf_counter() - began_s


@contextmanager
def running(site: Path) -> Iterator[float]:
    """Yield the time that the node took to be ready."""
    began_s = time.perf_counter()
    with subprocess.Popen([*SOUNDFIX, "up", "--dir", site], stdout=subprocess.PIPE) as up:
        up.stdout.readline()
        try:
            yield time.perf_counter() - began_s
        finally:
            up.terminate()


def request(site: Path, path: str, body: bytes | None = None) -> bytes:
    cluster = json.loads((site / "cluster.json").read_text())
    headers = {"Authorization": f"Bearer {cluster['tokens']['admin']}"}
    while True:
        try:
            asked = urllib.request.Request(cluster["nodes"][0]["url"] + path, body, headers)
            with urllib.request.urlopen(asked) as answer:
                return answer.read()
        except urllib.error.HTTPError as refusal:
            if "Retry-After" not in refusal.headers:
                raise
            time.sleep(float(refusal.headers["Retry-After"]))


def serve_backlog(site: Path, world: Path) -> Iterator[tuple[str, float]]:
    began_s = time.perf_counter()
    with (world / "reports.jsonl").open("rb") as lines:
        while body := b"".join(islice(lines, LINES_A_REQUEST)):
            request(site, "/v1/reports", body)
    yield "Post the reports", time.perf_counter() - began_s
    first = cursor = json.loads(request(site, "/v1/status"))["cursor"]
    moved_s = time.perf_counter()
    while cursor == first or time.perf_counter() < moved_s + SETTLED_S:
        time.sleep(0.5)
        if (newest := json.loads(request(site, "/v1/status"))["cursor"]) != cursor:
            cursor, moved_s = newest, time.perf_counter()
    yield "  until all are located", moved_s - began_s


def time_calls(site: Path) -> Iterator[tuple[str, float]]:
    """Time every read that the service describes, but for the endless feed and the absent basemap."""
    (event,) = json.loads(request(site, "/v1/events?limit=1&order=newest&kind=gunshot"))["events"]
    for path, methods in json.loads(request(site, "/openapi.json"))["paths"].items():
        if "get" in methods and path not in ("/v1/feed", "/v1/basemap"):
            asked = re.sub(r"\{\w+\}", event["incident" if "incidents" in path else "event"], path)
            began_s = time.perf_counter()
            request(site, asked + "?epoch=1" * (path == "/v1/restated"))
            yield f"`GET {path}`", time.perf_counter() - began_s
    yield "`evidence`", timed("evidence", event["incident"], "--out", site / "evidence.html", "--dir", site)
    yield "`verify`", timed("verify", site / "evidence.html")


def time_commands(site: Path) -> Iterator[tuple[str, float]]:
    (array,) = json.loads(request(site, "/v1/arrays?limit=1"))["arrays"]
    options = {
        **dict.fromkeys(("status", "arrays", "device-faults", "summary", "retention", "ties"), ()),
        "watch": ("--after=0", "--count=1"),
        "test-sounds": ("--lat=54.3", "--lon=-2.4"),
        "token issue": ("viewer",),
        **{f"export {what}": ("--out", site / f"{what}.csv") for what in ("events", "incidents", "arrays")},
        **{f"export {what}": ("--out", site / f"{what}.jsonl") for what in ("reports", "calibration")},
        "withdraw": ("--of-array", array["array"], "--since", time.time() - 60, "--places=keep"),
        "retire": (array["array"],),
        "backup": (site.with_name("backup"),),
    }
    for command, words in options.items():
        yield f"`{command}`", timed(*command.split(), *words, "--dir", site)


def measure(folder: Path, scenario: str, seed: int, duration_s: int) -> Iterator[tuple[str, float]]:
    world, result, site = folder / "world", folder / "result", folder / "site"
    drawn = [f"--seed={seed}", f"--duration={duration_s}", f"--start={time.time() - duration_s - 60}"]
    yield "`--help`", timed("--help")
    yield "`simulate`", timed("simulate", *scenario.split(), *drawn, "--out", world)
    yield "`replay`", timed("replay", world / "reports.jsonl", "--out", result)
    yield "`score`", timed("score", world, result)
    with running(site) as taken_s:
        yield "`up`, until ready", taken_s
        yield "`ties FILE`", timed("ties", world / "ties.csv", "--dir", site)
        yield from serve_backlog(site, world)
        yield from time_calls(site)
        yield from time_commands(site)
    with running(site) as taken_s:
        yield "`up` again, until ready", taken_s
    yield "`restore`", timed("restore", folder / "backup", "--dir", folder / "restored", "--trial")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", default=["grove", "fernmoor"], help="or 'park --arrays 5000'")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=int, default=600, help="seconds of reports")
    args, rows = parser.parse_args(), {}
    for scenario in args.scenarios:
        with tempfile.TemporaryDirectory() as scratch:
            for name, taken_s in measure(Path(scratch), scenario, args.seed, args.duration):
                print(scenario, name, f"{taken_s:.2f}", file=sys.stderr)
                rows.setdefault(name, [name]).append(f"{taken_s:.2f}")
    print(markdown([[f"Seconds, for {args.duration} s of reports", *args.scenarios], *rows.values()]))


if __name__ == "__main__":
    main()
