"""Fernmoor with a fix for every array, all shifted one way: `python -m bench.biased_ties --seeds 10`.

Phones claim 4 to 10 m, and one fix in fifty is 40 to 400 m out. Each line is one world.
"""

import argparse
import tempfile
from pathlib import Path

import numpy as np

from bench.scenarios import GENERATORS, Run, call, line, replay_and_score
from soundfix.model.fix_error import own_sigma_m
from soundfix.simulator.world import load_world

GROSS_SHARE, GROSS_M = 0.02, (40, 400)


def write_ties(folder: Path, seed: int, bias_m: float) -> None:
    world, rng = load_world(folder), np.random.default_rng(seed)
    shared_m, rows = bias_m * np.exp(2j * np.pi * rng.random()), ["array,lat,lon,accuracy_m"]
    projection = world.header.origin.projection()
    for array, (x_m, y_m, _) in world.placements[["array", "position_m"]].tolist():
        accuracy_m = rng.integers(4, 11)
        fix_m = complex(x_m, y_m) + shared_m + own_sigma_m(accuracy_m) * rng.normal(size=2) @ [1, 1j]
        fix_m += (rng.random() < GROSS_SHARE) * rng.uniform(*GROSS_M) * np.exp(2j * np.pi * rng.random())
        lon, lat = projection(fix_m.real, fix_m.imag, inverse=True)
        rows.append(f"{world.roster.arrays.names[array]},{lat},{lon},{accuracy_m}")
    (folder / "ties.csv").write_text("\n".join(rows))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--first-seed", type=int, default=31001)
    parser.add_argument("--bias", type=float, default=4.0, help="in metres")
    args = parser.parse_args()
    for seed in range(args.first_seed, args.first_seed + args.seeds):
        for generator, command in GENERATORS.items():
            with tempfile.TemporaryDirectory() as folder:
                call(*command, "fernmoor", "--seed", seed, "--duration", 420, "--out", folder)
                write_ties(Path(folder), seed, args.bias)
                print(
                    line(Run(generator, "fernmoor", seed, True, replay_and_score(Path(folder), True))),
                    flush=True,
                )


if __name__ == "__main__":
    main()
