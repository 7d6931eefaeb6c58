"""Time every command that a user waits for, on a small site and a large one: `python -m bench.commands`.

The service is one embedded node, which is given the world as a backlog.
"""

import argparse
import json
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

DURATION_S = 600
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


def measure(folder: Path, scenario: str, seed: int) -> Iterator[tuple[str, float]]:
    world, result, site = folder / "world", folder / "result", folder / "site"
    drawn = [f"--seed={seed}", f"--duration={DURATION_S}", f"--start={time.time() - DURATION_S - 60}"]
    yield "`--help`", timed("--help")
    yield "`simulate`", timed("simulate", scenario, *drawn, "--out", world)
    yield "`replay`", timed("replay", world / "reports.jsonl", "--out", result)
    yield "`score`", timed("score", world, result)
    with running(site) as taken_s:
        yield "`up`, until ready", taken_s
        yield "`ties`", timed("ties", world / "ties.csv", "--dir", site)
        yield from serve_backlog(site, world)
        yield "`status`", timed("status", "--dir", site)
        for path in ("/v1/events", "/v1/incidents", "/v1/calibration", "/v1/reports"):
            began_s = time.perf_counter()
            request(site, path)
            yield f"`GET {path}`", time.perf_counter() - began_s
        for what in ("events", "incidents"):
            yield f"`export {what}`", timed("export", what, "--out", folder / f"{what}.csv", "--dir", site)
        yield "`backup`", timed("backup", folder / "backup", "--dir", site)
    with running(site) as taken_s:
        yield "`up` again, until ready", taken_s
    yield "`restore`", timed("restore", folder / "backup", "--dir", folder / "restored", "--trial")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", nargs="*", default=["grove", "fernmoor"])
    parser.add_argument("--seed", type=int, default=1)
    args, rows = parser.parse_args(), {}
    for scenario in args.scenarios:
        with tempfile.TemporaryDirectory() as scratch:
            for name, taken_s in measure(Path(scratch), scenario, args.seed):
                print(scenario, name, f"{taken_s:.2f}", file=sys.stderr)
                rows.setdefault(name, [name]).append(f"{taken_s:.2f}")
    print(markdown([[f"Seconds, for {DURATION_S} s of reports", *args.scenarios], *rows.values()]))


if __name__ == "__main__":
    main()
