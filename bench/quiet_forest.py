"""Replay quiet forests, pool their shots over the seeds, and print the figures of a quiet site.

    python -m bench.quiet_forest --seeds 20 --first-seed 1000 --generator both
    python -m bench.quiet_forest --test-sounds 3
    python -m bench.quiet_forest year --seeds 1

Each run is `soundfix simulate` and `replay`, as a user would type them. Options not listed here go to
the generator. Shots count if four arrays reported them directly. They are "ready" if they came after the test
sounds, or where there are none, a day after the last array was dropped. Seeds below 100 are for tuning.
"""

import argparse
import json
import shlex
import shutil
import sys
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from bench.scenarios import GENERATORS, call, markdown, timed_replay
from soundfix.simulator.scenario import DAY_S
from soundfix.simulator.scoring.score import score_result
from soundfix.simulator.scoring.shots import TOTALS, line_totals, shot_figures, shot_rows
from soundfix.simulator.world import load_world

COLUMNS = {
    "shots": ("Shots", "{:.0f}"),
    "no_line": ("no line", "{:.1%}"),
    "told.prompt": ("a line in 10 s", "{:.1%}"),
    "shots.ready": ("Ready shots", "{:.0f}"),
    "located.prompt": ("located in 10 s", "{:.1%}"),
    "located.ever": ("ever", "{:.1%}"),
    "first.semi_major_m": ("first major", "{:.1f} m"),
    "final.semi_major_m": ("final major", "{:.1f} m"),
    "first.error_m": ("first error", "{:.1f} m"),
    "misses": ("Misses", "{:.1%}"),
    "ghosts": ("Ghosts", "{:.0f}"),
    "unplaced_ghosts": ("unplaced", "{:.0f}"),
    "calibrated": ("Calibrated", "{:.0%}"),
    "epochs": ("Epochs a day", "{:.0f}"),
    "most_epochs": ("at most", "{:.0f}"),
    "cpu_s": ("CPU a day", "{:.1f} s"),
}


@dataclass(frozen=True)
class Run:
    shots: np.ndarray
    totals: dict[str, int]
    calibrated: float  # the share of the arrays that the last epoch rightly calls so
    epochs_by_day: np.ndarray
    days: float
    cpu_s: float


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("scenario", help="give it first; the default is forest")
    parser.add_argument("--seeds", type=int, default=4)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--generator", choices=[*GENERATORS, "both"], default="first")
    parser.add_argument("--test-sounds", default="0", help="test sounds a km² after the drop")
    parser.add_argument("--days", type=float, help="in place of the scenario's own length")
    parser.add_argument("--replay", default="", help="more options for replay; {world} is the world's folder")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--keep", type=Path, help="keep the worlds and results in this folder")
    # Otherwise the value of one of the generator's options would be taken for the scenario.
    is_named = len(sys.argv) > 1 and not sys.argv[1].startswith("-")
    args, options = parser.parse_known_args(([] if is_named else ["forest"]) + sys.argv[1:])
    options += ["--test-sounds", args.test_sounds]
    return args, options + (["--duration", str(args.days * DAY_S)] if args.days else [])


def epochs_by_day(result: Path, start_s: float, end_s: float) -> np.ndarray:
    """Not every epoch is on file, but they are numbered in turn."""
    lines = map(json.loads, (result / "calibration.jsonl").read_text().splitlines())
    published_s, epochs = np.array(
        [(0, 0), *sorted({(line["published"], line["epoch"]) for line in lines})]
    ).T
    edges_s = np.arange(start_s, end_s + DAY_S, DAY_S)
    return np.diff(epochs[np.searchsorted(published_s, edges_s) - 1])


def run_world(generator: str, seed: int, parent: Path, args: argparse.Namespace, options: list[str]) -> Run:
    folder = parent / f"{generator}-{args.scenario}-{seed}"
    call(*GENERATORS[generator], args.scenario, "--seed", seed, "--out", folder, *options)
    world, result = load_world(folder), folder / "result"
    given = ["--workers=1", *shlex.split(args.replay.format(world=folder))]
    given += ["--ties", folder / "ties.csv"] if world.ties else []
    if world.ties and (noted := folder / "test_sounds.csv").exists():
        given += ["--test-sounds", noted]
    cost = timed_replay(folder / "reports.jsonl", result, *given)
    if cost is None:
        raise SystemExit(f"the replay of seed {seed} of the {generator} generator failed")
    score, start_s, end_s = score_result(world, result), world.header.start, world.header.end
    right = sum(each.right.sum() for each in score.maps if each.epoch == score.maps[-1].epoch)
    run = Run(
        shots=shot_rows(world, score),
        totals=line_totals(world, score),
        calibrated=right / len(np.unique(world.placements["array"])),
        epochs_by_day=epochs_by_day(result, start_s, end_s),
        days=(end_s - start_s) / DAY_S,
        cpu_s=cost["replay.cpu_s"],
    )
    if not args.keep:
        shutil.rmtree(folder)
    return run


def cells(runs: list[Run]) -> list[str]:
    totals = sum((Counter(run.totals) for run in runs), Counter())
    days = sum(run.days for run in runs)
    figures = shot_figures(
        np.concatenate([run.shots for run in runs]), {name: totals[name] for name in TOTALS}
    )
    figures |= {
        "calibrated": np.mean([run.calibrated for run in runs]),
        "epochs": sum(run.epochs_by_day.sum() for run in runs) / days,
        "most_epochs": max(run.epochs_by_day.max() for run in runs),
        "cpu_s": sum(run.cpu_s for run in runs) / days,
    }
    return [
        "" if np.isnan(figures[name]) else form.format(figures[name]) for name, (_, form) in COLUMNS.items()
    ]


def main() -> None:
    args, options = parse_arguments()
    seeds = range(args.first_seed, args.first_seed + args.seeds)
    rows = [["Generator", "Seed", *(heading for heading, _ in COLUMNS.values())]]
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor(args.jobs) as pool:
        parent = Path(args.keep or scratch).resolve()
        started = {
            generator: [pool.submit(run_world, generator, seed, parent, args, options) for seed in seeds]
            for generator in (GENERATORS if args.generator == "both" else [args.generator])
        }
        for generator, futures in started.items():
            runs = [future.result() for future in futures]
            rows += [[generator, str(seed), *cells([run])] for seed, run in zip(seeds, runs, strict=True)]
            rows.append([generator, "all", *cells(runs)])
    print(markdown(rows))


if __name__ == "__main__":
    main()
