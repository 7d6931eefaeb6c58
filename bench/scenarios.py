"""Run scenarios over several seeds, with and without ties, and print each run's failures and then tables.

    python bench/scenarios.py --seeds 20 --first-seed 1000
    python bench/scenarios.py rain saws --seeds 3 --generator both --jobs 4 --brief --json runs.jsonl

Each run is `soundfix simulate`, `replay` and `score`, as a user would type them. Its line gives misses,
ellipse size and recall, then each Must that it breaks: of right answers after FAILS, and of time after
SLOW. A table's cell holds the median over seeds, and after it how many seeds broke the Must, if any did.
`rollout`, the longest, gets at most five seeds. Seeds below 100 are for tuning. The exit status is 1 if any
run crashed.
"""

import argparse
import json
import math
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor, as_completed
from contextlib import suppress
from dataclasses import asdict, dataclass
from pathlib import Path

from soundfix.simulator.scenario import SCENARIOS
from soundfix.simulator.scoring.targets import ROWS, TIME, Row, failures, shown_rows

REPOSITORY = Path(__file__).parent.parent
SOUNDFIX = (sys.executable, "-m", "soundfix")
GENERATORS = {"first": (*SOUNDFIX, "simulate"), "second": (sys.executable, "-m", "bench.second_world")}
TIES = {"both": (False, True), "without": (False,), "with": (True,)}
COST_ROWS = (Row("replay.cpu_s", "Replay, CPU time", "s"), Row("replay.memory_mb", "  peak memory, MB", ""))
MISSES = ("misses.all", "misses.first", "misses.final", "misses.worst_kind")
HEADLINES = {
    "misses": "misses.all",
    "worst area": "worst_area.misses",
    "major": "final.semi_major_m",
    "recall": "recall.three",
    "in spell": "recall.spell",
    "ghosts": "ghosts.ever",
    "twins": "twins.ever",
    "start": "cold_start_s",
    "cpu": "replay.cpu_s",
}
BY_FIGURE = {row.figure: row for row in (*ROWS, *COST_ROWS, Row("recall.spell", "", "%"))}
BUSY_SCENARIOS = [
    name
    for name, scenario in SCENARIOS.items()
    if scenario.num_arrays < SCENARIOS["park"].num_arrays and not scenario.quiet
]
MOST_SEEDS = {"rollout": 5}
ENVIRONMENT = os.environ | {"OPENBLAS_NUM_THREADS": "1"}


@dataclass(frozen=True)
class Run:
    generator: str
    scenario: str
    seed: int
    tied: bool
    figures: dict[str, float] | None  # None if a command crashed


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenarios", nargs="*", default=BUSY_SCENARIOS)
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--generator", choices=[*GENERATORS, "both"], default="first")
    parser.add_argument("--ties", choices=TIES, default="both")
    parser.add_argument("--duration", help="seconds of sound, in place of each scenario's own")
    parser.add_argument("--arrays", help="arrays, in place of each scenario's own")
    parser.add_argument(
        "--uneven", action="store_true", help="busy and quiet districts; first generator only"
    )
    parser.add_argument("--with", dest="effects", action="append", default=[], help="add an effect")
    parser.add_argument("--noise", help="multiply the drawn noise; first generator only")
    parser.add_argument("--brief", action="store_true", help="print the summary, but not the full tables")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--keep", type=Path, help="keep the worlds and results in this folder")
    parser.add_argument("--json", type=Path, help="write every run's figures here, one line a run")
    return parser.parse_args()


def call(*command: object) -> str:
    words = [str(word) for word in command]
    return subprocess.check_output(words, cwd=REPOSITORY, env=ENVIRONMENT, text=True)


def timed_replay(reports: Path, result: Path, *options: object) -> dict[str, float] | None:
    """Return the CPU time of all its processes and the memory of the largest, or None if it fails."""
    command = [*SOUNDFIX, "replay", reports, "--out", result, *options]
    with subprocess.Popen(command, env=ENVIRONMENT, stdout=subprocess.DEVNULL) as replay:
        _, status, usage = os.wait4(replay.pid, 0)
    cost = {"replay.cpu_s": usage.ru_utime + usage.ru_stime, "replay.memory_mb": usage.ru_maxrss / 1024}
    return None if status else cost


def replay_and_score(world: Path, tied: bool, *options: str) -> dict[str, float] | None:
    result = world / ("tied" if tied else "untied")
    cost = timed_replay(
        world / "reports.jsonl", result, *(["--ties", world / "ties.csv"] if tied else []), *options
    )
    if cost is None:
        return None
    figures = json.loads(call(*SOUNDFIX, "score", world, result, "--json"))
    return {name: math.inf if value is None else value for name, value in figures.items()} | cost


def run_world(generator: str, scenario: str, seed: int, folder: Path, args: argparse.Namespace) -> list[Run]:
    """A command that crashes has printed its own traceback, and costs only its own runs."""
    world = folder / f"{generator}-{scenario}-{seed}"
    options = [f"--{name}={vars(args)[name]}" for name in ("duration", "arrays", "noise") if vars(args)[name]]
    options += ["--uneven"] * args.uneven
    # The second generator takes its effects as one list, and the first as a repeated option.
    if args.effects:
        listed = ["--with", *args.effects]
        options += listed if generator == "second" else [f"--with={effect}" for effect in args.effects]
    # Left-handed arrays give the same input as ties without their signs, so their operator must speak up.
    told = ["--left-handed"] * ("mirrored" in (scenario, *(args.effects or ())))
    figures = dict.fromkeys(TIES[args.ties])
    with suppress(subprocess.CalledProcessError):
        call(*GENERATORS[generator], scenario, "--seed", seed, "--out", world, *options)
        for tied in figures:
            with suppress(subprocess.CalledProcessError):
                figures[tied] = replay_and_score(world, tied, *told)
    if not args.keep:
        shutil.rmtree(world, ignore_errors=True)
    return [Run(generator, scenario, seed, tied, own) for tied, own in figures.items()]


def shown(figure: str, value: float) -> str:
    return BY_FIGURE[figure].show(value).replace(" ", "")


def line(run: Run) -> str:
    words = [f"{run.generator:<6} {run.scenario:<9} {run.seed:>4} {'tied' if run.tied else 'untied':<6}"]
    if not run.figures:
        return f"{words[0]} CRASHED"
    words += [
        f"{word} {shown(name, run.figures[name])}" for word, name in HEADLINES.items() if name in run.figures
    ]
    wrong, slow = (
        failures(run.figures, run.scenario, run.tied),
        failures(run.figures, run.scenario, run.tied, TIME),
    )
    for heading, broken in (("| FAILS" if wrong else "| ok", wrong), ("| SLOW" if slow else "", slow)):
        words += [heading, *(f"{name}={shown(name, value)}" for name, value in broken.items())]
    return " ".join(words).rstrip()


def summary(runs: list[Run]) -> str:
    """Markdown, with a row a scenario: medians, and how many seeds broke each Must of right answers."""
    rows = [["Generator", "Scenario", "Ties", "Seeds right", *HEADLINES, "Seeds that fail"]]
    for key in dict.fromkeys((run.generator, run.scenario, run.tied) for run in runs):
        own = [run for run in runs if (run.generator, run.scenario, run.tied) == key]
        broken = [failures(run.figures, *key[1:]) if run.figures else {"CRASHED": 0} for run in own]
        counts = Counter(name for names in broken for name in names)
        medians = []
        for name in HEADLINES.values():
            values = [run.figures[name] for run in own if run.figures and name in run.figures]
            medians.append(shown(name, statistics.median(values)) if values else "")
        right, fails = (
            f"{broken.count({})} of {len(own)}",
            ", ".join(f"{name} {n}" for name, n in counts.items()),
        )
        rows.append([*key[:2], "with" if key[2] else "without", right, *medians, fails])
    return markdown(rows)


def cell(row: Row, runs: list[Run]) -> str:
    values = [run.figures[row.figure] for run in runs if run.figures and row.figure in run.figures]
    if not values or row not in (*shown_rows(runs[0].scenario), *COST_ROWS):
        return ""
    missed = sum(not row.holds(value) for value in values) if row.binds(runs[0].scenario, runs[0].tied) else 0
    return row.show(statistics.median(values)) + (f" ({missed} missed)" if missed else "")


def worst_misses(runs: list[Run]) -> str:
    return (
        f"{max((run.figures.get(name, 0) for run in runs if run.figures for name in MISSES), default=0):.2%}"
    )


def table(runs: list[Run]) -> str:
    """Markdown, with a column for each scenario."""
    columns = {run.scenario: [other for other in runs if other.scenario == run.scenario] for run in runs}
    scored = [f"{sum(bool(run.figures) for run in own)} of {len(own)}" for own in columns.values()]
    rows = [["Measure", "Must", "Aim", *columns], ["Seeds scored", "", "", *scored]]
    for row in (*ROWS, *COST_ROWS):
        cells = [cell(row, own) for own in columns.values()]
        if any(cells):
            applies = any(row.applies(scenario, runs[0].tied) for scenario in columns)
            rows.append([row.label, *((row.target, row.aim_text) if applies else ("", "")), *cells])
        if row.figure == MISSES[-1]:
            rows.append(["  the worst of these in any seed", "", "", *map(worst_misses, columns.values())])
    return markdown(rows)


def markdown(rows: list[list[str]]) -> str:
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    ruled = [rows[0], ["-" * width for width in widths], *rows[1:]]
    return "\n".join(f"| {' | '.join(map(str.ljust, row, widths))} |" for row in ruled)


def main() -> None:
    args = parse_arguments()
    generators = list(GENERATORS) if args.generator == "both" else [args.generator]
    seeds = range(args.first_seed, args.first_seed + args.seeds)
    worlds = [
        (generator, scenario, seed)
        for number, seed in enumerate(seeds)
        for generator in generators
        for scenario in args.scenarios
        if number < MOST_SEEDS.get(scenario, args.seeds)
    ]
    runs = []
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(args.jobs) as pool:
        folder = Path(args.keep or scratch).resolve()
        for done in as_completed([pool.submit(run_world, *world, folder, args) for world in worlds]):
            print(*map(line, done.result()), sep="\n", flush=True)
            runs += done.result()
            if args.json:
                args.json.write_text("".join(json.dumps(asdict(run)) + "\n" for run in runs))
    runs.sort(key=lambda run: (run.generator, args.scenarios.index(run.scenario), run.tied, run.seed))
    print(f"\n{summary(runs)}")
    for generator in [] if args.brief else generators:
        for tied in TIES[args.ties]:
            ties = "with" if tied else "without"
            print(f"\n### The {generator} generator, {ties} ties, seeds {seeds[0]} to {seeds[-1]}\n")
            print(table([run for run in runs if (run.generator, run.tied) == (generator, tied)]))
    sys.exit(not all(run.figures for run in runs))


if __name__ == "__main__":
    main()
