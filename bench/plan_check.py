"""Set a plan's forecast beside `simulate` and `replay` of it: `python -m bench.plan_check PLAN_JSON`."""

import argparse
import tempfile
from pathlib import Path

import numpy as np

from bench.scenarios import GENERATORS, call, timed_replay
from soundfix.formats.plans import parse_plan
from soundfix.simulator.scenario import DAY_S
from soundfix.simulator.scoring.score import score_result
from soundfix.simulator.scoring.shots import line_totals, shot_rows
from soundfix.simulator.world import load_world


def play(plan_path, seeds, days):
    """Return figures over the shots that came after the test sounds. Misses are of all lines."""
    rows, num_shots, num_lines, num_misses = [], 0, 0, 0
    for seed in seeds:
        with tempfile.TemporaryDirectory() as name:
            folder = Path(name)
            options = ["--plan", plan_path, "--duration", days * DAY_S, "--battery-days", 0]
            call(*GENERATORS["first"], "forest", "--seed", seed, "--out", folder, *options)
            given = ["--ties", folder / "ties.csv", "--test-sounds", folder / "test_sounds.csv"]
            timed_replay(folder / "reports.jsonl", folder / "result", *given)
            world = load_world(folder)
            score = score_result(world, folder / "result")
        own, kinds = shot_rows(world, score), np.array(world.roster.kinds.names)[world.events["kind"]]
        rows.append(own[own["ready"]])
        num_shots += np.count_nonzero(kinds[np.flatnonzero(kinds == "horn").max() :] == "gunshot")
        totals = line_totals(world, score)
        num_lines, num_misses = num_lines + totals["located_lines"], num_misses + totals["misses"]
    shots = np.concatenate(rows)
    sizes_m = shots["final_major_m"]
    return {
        "shots": num_shots,
        "heard": len(shots) / num_shots,
        "located": np.isfinite(sizes_m).mean() * len(shots) / num_shots,
        "median_m": np.nanmedian(sizes_m),
        "most_m": np.nanquantile(sizes_m, 0.9),
        "misses": num_misses / num_lines,
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("plan", type=Path)
    parser.add_argument("--seeds", type=int, default=4)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--days", type=float, default=5)
    args = parser.parse_args()
    print("Forecast:", parse_plan(args.plan.read_bytes()).expected)
    found = play(args.plan.resolve(), range(args.first_seed, args.first_seed + args.seeds), args.days)
    print("Replayed:", ", ".join(f"{name} {value:.3g}" for name, value in found.items()))
