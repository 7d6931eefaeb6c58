"""Step any share of a calm world's clocks by any amount half way through, then replay and score it.

    python -m bench.clock_steps 0.5:-1 0.1:30 1:-3600 0.5:-1:radio --scenario fernmoor --arrays 150

A case is SHARE:SECONDS, with any of these after it:

    :district   the arrays are neighbours, not scattered
    :unlike     each steps by its own amount, of up to so many seconds
    :radio      the clocks stay right, and the radio is that much slower instead
    :unreceived the recording has no `received`
"""

import argparse
import contextlib
import io
import json
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

from soundfix.simulator.truth import World, make_world
from tests.support.simulator.trial import replay_and_score

FIGURES = ("misses.all", "twins.ever", "twins.left", "recall.four", "wait.within_2s_of_third")


def draw_steps(world: World, share: float, step_s: float, flags: list[str]) -> dict[str, float]:
    rng, placements = np.random.default_rng(0), world.placements
    nearest = np.argsort(np.linalg.norm(placements["position_m"] - placements["position_m"][0], axis=1))
    order = nearest if "district" in flags else rng.permutation(len(placements))
    arrays = placements["array"][order[: round(share * len(order))]]
    steps_s = step_s * (rng.random(len(arrays)) if "unlike" in flags else np.ones(len(arrays)))
    return {
        world.roster.arrays.names[array]: float(each) for array, each in zip(arrays, steps_s, strict=True)
    }


def spoil(folder: Path, world: World, steps_s: dict[str, float], flags: list[str]) -> None:
    """Rewrite the recording. Each line's origin, in the truth, moves with it."""
    paths, from_s = (
        (folder / "reports.jsonl", folder / "truth/origins.jsonl"),
        np.median(world.events["time_s"]),
    )
    reports, origins = (path.read_text().splitlines() for path in paths)
    reports = [json.loads(line) for line in reports]
    for report in reports:
        if report["time"] > from_s and (step_s := steps_s.get(report["array"])):
            name, by_s = ("received", abs(step_s)) if "radio" in flags else ("time", step_s)
            report[name] = round(report[name] + by_s, 6)
    order = np.argsort([report["received"] for report in reports], kind="stable")
    for report in reports if "unreceived" in flags else ():
        del report["received"]
    paths[0].write_text("".join(json.dumps(reports[row]) + "\n" for row in order))
    paths[1].write_text("".join(origins[row] + "\n" for row in order))


def run(case: str, args: argparse.Namespace) -> str:
    share, step_s, *flags = case.split(":")
    sizes = {"num_arrays": args.arrays, "duration_s": args.duration, "silence_s": 0.0}
    with tempfile.TemporaryDirectory() as scratch, contextlib.redirect_stdout(io.StringIO()):
        world = make_world(args.scenario, args.seed, Path(scratch), **sizes)
        spoil(Path(scratch), world, draw_steps(world, float(share), float(step_s), flags), flags)
        trial = replay_and_score(Path(scratch))
        last = {line["array"]: line for line in trial.lines("calibration")}.values()
    recorded = sum(any(each["what"] == "clock_stepped" for each in line.get("changes", ())) for line in last)
    figures = "; ".join(f"{name} {trial.figures.get(name, np.nan):.2%}" for name in FIGURES)
    return f"{case}: {figures}; {recorded} steps recorded; {trial.figures['order.breaches']:.0f} breaches"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--scenario", default="fernmoor")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--arrays", type=int, default=150)
    parser.add_argument("--duration", type=float, default=600.0)
    parser.add_argument("--jobs", type=int, default=4)
    args = parser.parse_args()
    with ProcessPoolExecutor(args.jobs) as pool:
        for line in pool.map(partial(run, args=args), args.cases):
            print(line, flush=True)


if __name__ == "__main__":
    main()
