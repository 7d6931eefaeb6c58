"""Replay and score worlds of the third generator, one line for each setting of its switches.

    python -m bench.other_physics                       # every case
    python -m bench.other_physics gale "wind_mps=8 gust_mps=2" --seeds 3 --with arrays=800

A case is a name from CASES, `mixed`, or switches. A star marks a figure that misses its target.
"""

import argparse
import os
import random
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from soundfix.simulator.scoring.targets import shown_rows

from .scenarios import TIES, replay_and_score
from .third_world import parse_switches, write_world

CASES = {
    "plain": "",
    "calm": "wind_mps=0",
    "gale": "wind_mps=10",
    "gale-turning": "wind_mps=10 wind_turns=1",
    "gusts": "wind_mps=6 gust_mps=2",
    "humid": "speed_law=root humidity=0.8 temperature_c=28",
    "hot": "temperature_c=35",
    "frost": "temperature_c=0 thermometer_share=0",
    "soaked": "speed_law=root humidity=1 temperature_c=26",
    "sunlit": "thermometer_shared_c=1.5 temperature_c=10",
    "dappled": "thermometer_shared_c=5 thermometer_bias_c=2.5",
    "flat": "hills_m=0 array_height_m=0 tilt_deg=0 layout=grid",
    "steep": "hills_m=60 hill_length_m=1500 lapse_c_per_km=6.5",
    "treetops": "array_height_m=25",
    "fisher": "directions=fisher direction_deg=2 reliability=constant level=0",
    "blurred": "direction_deg=6 array_spread=0.4 reliability=useless level=0",
    "bent": "direction_bias_deg=2",
    "array-bias": "bias=array bias_s=0.008",
    "cell-bias": "bias=cell bias_s=0.012",
    "broad-bias": "bias_s=0.008 bias_cell_m=500",
    "detours": "bias=range bias_s=0.006",
    "cold-detours": "bias=range bias_s=0.012 temperature_c=2",
    "faint": "faint_late_s=0.03",
    "walls": "echo_share=0.15 reflectors_per_km2=0.5",
    "noisy": "false_share=0.4 wrong_label_share=0.2",
    "true-order": "order=true seq_wrap=256",
    "own-order": "order=own",
    "quick-radio": "radio=exponential",
    "saws": "shots=0.05 saws=0.9 saw_jitter_s=0.04",
    "others": "shots=0.05 saws=0.05",
    "bursts": "shots=0.7 saws=0.2 volley_gap_s=0.25",
    "deaf": "dead_s=0.3",
    "outside": "margin_m=400 fade=0.3",
    "strip": "aspect=8",
    "lobes": "layout=lobes wind_mps=8",
    "spots": "spot_share=0.9",
    "crowd": "crowd=11",
    "deaf-crowd": "crowd=11 dead_s=0.3 echo_share=0.3",
    "wander": "wander_s=0.003",
    "two-ties": "ties=2 tie_accuracy_m=15",
    "wrong-tie": "ties=4 tie_accuracy_m=5 wrong_ties=1",
}
# The case `mixed` draws each of these switches by the seed, from what a forest is said to span.
MIXED = {
    "layout": ("uniform", "grid"),
    "hills_m": (3, 15, 40),
    "wind_mps": (0, 2, 5, 8),
    "gust_mps": (0, 0.3, 1),
    "wind_turns": (0, 1),
    "temperature_c": (0, 10, 20, 28, 35),
    "speed_law": ("linear", "root"),
    "thermometer_bias_c": (0, 0.5, 1.5),
    "directions": ("mixture", "fisher"),
    "direction_deg": (2, 4, 6),
    "reliability": ("loose", "loose", "useless"),
    "level": (0, 1),
    "bias": ("array", "cell", "field", "range"),
    "bias_s": (0.002, 0.004, 0.008),
    "faint_late_s": (0.001, 0.004, 0.012),
    "shot_jitter_s": (0.001, 0.003),
    "saw_jitter_s": (0.01, 0.03, 0.05),
    "fade": (0.08, 0.15, 0.25),
    "dead_s": (0.02, 0.05, 0.15),
    "reflectors_per_km2": (2, 10, 40),
    "false_share": (0.05, 0.2, 0.4),
    "wrong_label_share": (0.05, 0.2),
    "shots": (0.1, 0.3, 0.4),
    "saws": (0.1, 0.35, 0.55),
    "volley_gap_s": (0.4, 1.5),
    "rev_gap_s": (2, 6),
    "radio": ("lognormal", "exponential"),
    "seq_wrap": (256, 65536),
    "tie_accuracy_m": (5, 8, 15),
}
COLUMNS = {
    "misses.all": "misses",
    "misses.first": "first",
    "misses.final": "final",
    "misses.worst_kind": "kind",
    "worst_area.misses": "area",
    "ghosts.ever": "ghosts",
    "twins.ever": "twins",
    "recall.four": "recall 4",
    "recall.three": "recall 3",
    "cold_start_s": "cold",
    "wait.within_2s_of_third": "in 2 s",
    "final.median_m": "error",
    "final.semi_major_m": "major",
    "arrays.shape_median_m": "shape",
    "arrays.scale_error": "scale",
}
_ROWS = {row.figure: row for row in shown_rows("fernmoor")}


def cell(figure: str, figures: dict[str, float], tied: bool) -> str:
    if figure not in figures:
        return "- "
    row, value = _ROWS[figure], figures[figure]
    return row.show(value) + ("*" if row.binds("fernmoor", tied) and not row.holds(value) else " ")


def run(case: str, seed: int, folder: Path, args: argparse.Namespace) -> None:
    world = folder / "-".join([*case.split(), str(seed)])
    words = CASES.get(case, case).split()
    if case == "mixed":
        rng = random.Random(seed)
        words = [f"{name}={rng.choice(values)}" for name, values in MIXED.items()]
    write_world(parse_switches([*words, *args.common]), seed, world)
    for tied in TIES[args.ties]:
        figures = replay_and_score(world, tied)
        cells = [cell(figure, figures, tied) for figure in COLUMNS] if figures else ["CRASHED"]
        show(f"{case} {seed}{' tied' * tied}", cells)


def show(name: str, cells: list[str]) -> None:
    print(f"{name:<22}" + "".join(f"{each:>9}" for each in cells), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="*", default=list(CASES))
    parser.add_argument("--with", dest="common", nargs="*", default=[], help="switches for every case")
    parser.add_argument("--seeds", type=int, default=1)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--ties", choices=TIES, default="without")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--keep", type=Path, help="keep the worlds and results in this folder")
    args = parser.parse_args()
    show("", [f"{name} " for name in COLUMNS.values()])
    seeds = range(args.first_seed, args.first_seed + args.seeds)
    with tempfile.TemporaryDirectory() as scratch, ProcessPoolExecutor(args.jobs) as pool:
        folder = Path(args.keep or scratch).resolve()
        for job in [pool.submit(run, case, seed, folder, args) for case in args.cases for seed in seeds]:
            job.result()


if __name__ == "__main__":
    main()
