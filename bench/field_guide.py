"""The field guide's tables: how far apart to drop arrays, which to tie, and how to walk a horn.

    python -m bench.field_guide spacing ties horn --seeds 5 --first-seed 1000

Each row changes one thing in a simulated world, which is then replayed and scored.
"""

import argparse
import json
import statistics
import tempfile
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

import numpy as np

from bench.scenarios import SOUNDFIX, call
from soundfix.model.arrays import Floats
from soundfix.simulator.folder import write_world
from soundfix.simulator.phones import TIE
from soundfix.simulator.scenario import SCENARIOS, Scenario
from soundfix.simulator.sounds import draw_sounds
from soundfix.simulator.stage import Stage, draw_stage
from soundfix.simulator.truth import load_world

SPACING_AREA_M2 = 9e6
SPACING_SOUNDS_PER_S = 2.5
TIED_SITE = Scenario(name="ties", num_arrays=120, duration_s=400.0)
PHONE_ACCURACY_M = 8.0
RADIUS_68_PER_SIGMA = 1.51
WALK_MPS = 1.0
LANE_REACH_M = 100.0  # a lane runs as far as there is ground this close beside it
# With so few other sounds, the horn does all the work.
SILENT_SITE = replace(SCENARIOS["quiet"], events_per_array_s=0.001 / 60, silence_s=0.0)


@dataclass(frozen=True, slots=True, kw_only=True)
class Spaced(Scenario):
    """A site whose area does not follow its number of arrays."""

    @property
    def area_m2(self) -> float:
        return SPACING_AREA_M2


def spaced(spacing_m: float, seed: int) -> Stage:
    count = round(SPACING_AREA_M2 / spacing_m**2)
    return draw_stage(
        Spaced(name="spacing", num_arrays=count, events_per_array_s=SPACING_SOUNDS_PER_S / count), seed
    )


def far_apart(xy_m: Floats, count: int) -> list[int]:
    """The outermost array, and then again and again the one furthest from those chosen."""
    chosen = [int(np.linalg.norm(xy_m - xy_m.mean(axis=0), axis=1).argmax())]
    while len(chosen) < count:
        chosen.append(int(np.linalg.norm(xy_m[:, None] - xy_m[chosen], axis=2).min(axis=1).argmax()))
    return chosen


def central(xy_m: Floats, count: int) -> list[int]:
    return np.linalg.norm(xy_m - xy_m.mean(axis=0), axis=1).argsort()[:count].tolist()


def tied(choose: Callable[[Floats, int], list[int]], count: int, seed: int) -> Stage:
    stage = draw_stage(TIED_SITE, seed)
    xy_m = stage.fleet.placements["position_m"][:, :2]
    fixes_m = np.random.default_rng(seed).normal(xy_m, PHONE_ACCURACY_M / RADIUS_68_PER_SIGMA)
    ties = [(array, fixes_m[array], PHONE_ACCURACY_M) for array in choose(xy_m, count)]
    return replace(stage, ties=np.array(ties, TIE))


def lanes(ground_m: Floats, width_m: float, beyond_m: float) -> Floats:
    """The corners of a walk up and down the site and `beyond_m` past its edge. It has at least one lane."""
    west_m, east_m = ground_m[:, 0].min(), ground_m[:, 0].max()
    count = max(1, round((east_m - west_m + 2 * beyond_m) / width_m))
    corners = []
    for lane in range(count):
        x_m = (west_m + east_m) / 2 + (lane - (count - 1) / 2) * width_m
        along_m = ground_m[np.abs(ground_m[:, 0] - x_m) < LANE_REACH_M + beyond_m, 1]
        corners += [(x_m, along_m.min() - beyond_m), (x_m, along_m.max() + beyond_m)][:: (-1) ** lane]
    return np.array(corners)


def walked(width_m: float, beyond_m: float, period_s: float, seed: int) -> Stage:
    corners_m = lanes(draw_stage(SILENT_SITE, seed).land.cells_m, width_m, beyond_m)
    reached_s = np.r_[0, np.linalg.norm(np.diff(corners_m, axis=0), axis=1).cumsum()] / WALK_MPS
    stage = draw_stage(replace(SILENT_SITE, duration_s=float(reached_s[-1])), seed)
    rng = np.random.default_rng(seed)
    time_s = np.arange(0, reached_s[-1] - period_s, period_s)
    time_s += rng.uniform(0, period_s / 2, len(time_s))
    blasts = np.column_stack([time_s, *(np.interp(time_s, reached_s, axis_m) for axis_m in corners_m.T)])
    return replace(stage, sounds=draw_sounds(stage.scenario, stage.land, rng, blasts))


TABLES: dict[str, dict[str, Callable[[int], Stage]]] = {
    "spacing": {f"{spacing_m} m": partial(spaced, spacing_m) for spacing_m in (200, 275, 350, 425, 500)},
    "ties": {f"{count} in the middle": partial(tied, central, count) for count in (2, 4)}
    | {f"{count} far apart": partial(tied, far_apart, count) for count in (2, 4, 8, 16)},
    "horn": {
        f"lanes {width_m} m apart, {beyond_m} m beyond, every {period_s} s": partial(
            walked, width_m, beyond_m, period_s
        )
        for width_m, beyond_m, period_s in (
            (400, 200, 30),
            (400, 0, 30),
            (400, 0, 60),
            (800, 0, 30),
            (800, 0, 60),
            (10_000, 0, 30),
        )
    },
}
ACCURACY = ("final.median_m", "final.p95_m", "final.semi_major_m", "misses.all")
FIGURES = {
    "spacing": ("cold_start_s", "arrays.calibrated", "located", *ACCURACY),
    "ties": ACCURACY,
    "horn": ("minutes", "arrays.calibrated", "arrays.wrongly_calibrated", "arrays.median_m"),
}


def measure(table: str, row: str, seed: int) -> dict[str, float | None]:
    stage = TABLES[table][row](seed)
    with tempfile.TemporaryDirectory() as scratch:
        world, result = Path(scratch, "world"), Path(scratch, "result")
        write_world(stage, world)
        ties = ["--ties", world / "ties.csv"] if table == "ties" else []
        call(*SOUNDFIX, "replay", world / "reports.jsonl", "--out", result, *ties)
        figures = json.loads(call(*SOUNDFIX, "score", world, result, "--json"))
        heard_share = (load_world(world).num_direct() >= 3).mean()
    located = heard_share * figures["recall.three_from_start"]
    return figures | {"minutes": stage.scenario.duration_s / 60, "located": located}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("tables", nargs="+", choices=TABLES)
    parser.add_argument("--seeds", type=int, default=5)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=4)
    args = parser.parse_args()
    seeds = range(args.first_seed, args.first_seed + args.seeds)
    with ProcessPoolExecutor(args.jobs) as pool:
        runs = {
            table: {row: [pool.submit(measure, table, row, seed) for seed in seeds] for row in TABLES[table]}
            for table in args.tables
        }
        print("Median (least to most) over seeds; inf is never, or nothing to measure.")
        for table, rows in runs.items():
            print(f"\n{table}", *FIGURES[table], sep=" | ")
            for row, futures in rows.items():
                cells = [summary([run.result().get(name) for run in futures]) for name in FIGURES[table]]
                print(row, *cells, sep=" | ", flush=True)


def summary(figures: list[float | None]) -> str:
    values = [np.inf if figure is None else figure for figure in figures]
    return f"{statistics.median(values):.4g} ({min(values):.3g} to {max(values):.3g})"


if __name__ == "__main__":
    main()
