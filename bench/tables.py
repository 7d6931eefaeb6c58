"""Print every row of the tables of time and of cost. `make bench` installs the peers and runs it.

    python -m bench.tables --peer-python PATH [time] [cost] [--seed N] [--uneven]

Time comes from two live runs of `fernmoor` with 200 clients, one of them with a node killed every 30 s, and
from a replay of `churn`. Cost is measured on one core, beside the peers. Every run's answers are scored, and
the last row of each table says whether they were right. It takes about an hour, on an otherwise idle machine.
"""

import argparse
import itertools
import json
import os
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, redirect_stdout
from pathlib import Path

from bench.peers import association, geometry, locating
from bench.scenarios import SOUNDFIX, call, markdown, replay_and_score, timed_replay
from soundfix.simulator.scoring.targets import Row, shown_rows
from soundfix.simulator.truth import load_world

SCORED = {row.figure: row for row in shown_rows("fernmoor")}
RIGHT_ANSWERS = ("misses.all", "misses.first", "ghosts.ever", "twins.ever", "recall.three", "order.breaches")
LIVE_S, FIRST_FAULT_S = 420, 210
# The cost of a calibrated site is that of a whole recording less that of its beginning.
WARM_UP_S, CALIBRATED_S, PARK_CALIBRATED_S = 600, 600, 180

Line = tuple[Row, float]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("tables", nargs="*", default=["time", "cost"], help="time, cost or both")
    parser.add_argument("--peer-python", help="a Python that has PyOcto; needed for cost")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--uneven", action="store_true", help="make some districts far busier than others")
    parser.add_argument("--park-arrays", type=int, default=20_000)
    return parser.parse_args()


def wrong_answers(*scores: dict[str, float]) -> Line:
    missed = sum(not SCORED[name].holds(score[name]) for score in scores for name in RIGHT_ANSWERS)
    return Row("", "Targets for misses, ghosts, twins, recall or order that these runs missed", "", 0), missed


def live(folder: Path, *options: object) -> dict:
    command = [sys.executable, "bench/live.py", "fernmoor", f"--duration={LIVE_S}", "--clients=200"]
    print(call(*command, "--keep", folder, *options), file=sys.stderr)
    return json.loads((folder / "figures.json").read_text())


def time_table(folder: Path, drawn: list[str], _: argparse.Namespace) -> Iterator[Line]:
    calm = live(folder / "calm", *drawn)
    faulty = live(
        folder / "faulty", *drawn, "--fault=kill", f"--fault-at={FIRST_FAULT_S}", "--fault-every=30"
    )
    call(*SOUNDFIX, "simulate", "churn", *drawn, "--out", folder / "churn")
    churn = replay_and_score(folder / "churn", tied=False) or sys.exit("The replay of churn failed.")

    def scored(score: dict[str, float], *names: str) -> list[Line]:
        return [(SCORED[name], score[name]) for name in names]

    in_time = "wait.within_2s_of_third"
    yield from scored(calm["score"], in_time)
    yield Row("", "  with a node killed every 30 s", "%", at_least=0.99), faulty["score"][in_time]
    yield from scored(calm["score"], "wait.within_2s_of_sound", "wait.floor", "wait.p50_s", "wait.p99_s")
    yield from scored(calm["score"], "wait.own_p99_s")
    yield Row("", "Acknowledgement, p99", "ms", 0.025), calm["sends"]["ack_p99_s"]
    yield Row("", "Longest stall of the feed at a kill", "ms", 1), faulty["longest_silence_s"]
    yield from scored(calm["score"], "cold_start_s")
    yield from scored(churn, "recovery.reboot.median_s", "recovery.move.median_s")
    yield Row("", "Node restarted until ready, the slowest", "s", 10), max(faulty["restarts_s"])
    yield wrong_answers(calm["score"], faulty["score"], churn)


@contextmanager
def one_core() -> Iterator[None]:
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, [max(cores)])
    yield
    os.sched_setaffinity(0, cores)


def calibrated_cost(world: Path, seconds: int, *scenario: object) -> dict[str, float]:
    """Return a replay's score, with the CPU time and the reports of its last seconds."""
    call(*SOUNDFIX, "simulate", *scenario, f"--duration={WARM_UP_S + seconds}", "--out", world)
    until_s = json.loads((world / "truth/world.json").read_text())["start"] + WARM_UP_S
    with (world / "reports.jsonl").open("rb") as lines, (world / "beginning.jsonl").open("wb") as beginning:
        beginning.writelines(itertools.takewhile(lambda line: json.loads(line)["received"] < until_s, lines))
        num_reports = 1 + sum(1 for _ in lines)
    part = timed_replay(world / "beginning.jsonl", world / "beginning")
    whole = replay_and_score(world, tied=False)
    if not (part and whole):
        sys.exit(f"The replay of {world.name} failed.")
    return whole | {"cpu_s": whole["replay.cpu_s"] - part["replay.cpu_s"], "reports": num_reports}


def cost_table(folder: Path, drawn: list[str], args: argparse.Namespace) -> Iterator[Line]:
    with one_core(), redirect_stdout(sys.stderr):
        forest = calibrated_cost(folder / "fernmoor", CALIBRATED_S, "fernmoor", *drawn)
        world = load_world(folder / "fernmoor")
        ours, *pyocto = association.compare(world, args.peer_python)
        fast, accurate = locating.compare(world)
        solving, with_covariances = geometry.compare(world)
    park = calibrated_cost(folder / "park", PARK_CALIBRATED_S, "park", f"--arrays={args.park_arrays}", *drawn)

    def times(label: str, at_least: float) -> Row:
        return Row("", label, "x", at_least=at_least)

    fastest, best_recall = max(each.reports_per_s for each in pyocto), max(each.recall for each in pyocto)
    yield times("Association against PyOcto's fastest setting", 100), ours.reports_per_s / fastest
    yield Row("", "  recall, against PyOcto's best", "%", at_least=best_recall), ours.recall
    yield times("Locating against soundfinder, speed", 5), fast
    yield times("  accuracy", 2), accurate
    yield times("Geometry against GTSAM", 2), solving
    yield times("  with covariances", 10), with_covariances
    yield times("Replay, calibrated, against real time", 20), CALIBRATED_S / forest["cpu_s"]
    ratio = park["cpu_s"] / park["reports"] / (forest["cpu_s"] / forest["reports"])
    yield Row("", f"Replay of {args.park_arrays:,} arrays against 800, CPU a report", "x", 1.3), ratio
    yield Row("", "  its largest process, MB", "", 2048), park["replay.memory_mb"]
    yield wrong_answers(forest, park)


def main() -> None:
    args = parse_arguments()
    drawn = [f"--seed={args.seed}", *(["--uneven"] if args.uneven else [])]
    for name in args.tables:
        with tempfile.TemporaryDirectory() as scratch:
            lines = list({"time": time_table, "cost": cost_table}[name](Path(scratch), drawn, args))
        rows = [
            [row.label, row.target, row.show(value), "" if row.holds(value) else "MISSED"]
            for row, value in lines
        ]
        print(
            markdown([[name.capitalize(), "Target", f"Seed {args.seed}", ""], *rows]), end="\n\n", flush=True
        )


if __name__ == "__main__":
    main()
