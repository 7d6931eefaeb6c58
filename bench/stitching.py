"""Compares the stitched map of a world that is cut into cells with that of one calibrator of the whole.

python -m bench.stitching fernmoor --arrays 600 --cells 3 2 --seed 11001 --ties late
"""

import argparse
import sys
import time

import numpy as np

from soundfix.simulator.truth import make_world
from tests.calibrate.celled import Celled, published, score
from tests.calibrate.driving import Drive


def describe(world, found) -> str:
    errors_m, missed, sizes_m = score(world, *found)
    frames = sorted({frame.name + "*" * bool(frame.origin_lat_lon) for frame in found[3]})
    return (
        f"{len(errors_m)} arrays, error {np.median(errors_m):.1f}/{np.quantile(errors_m, 0.95):.1f} m, "
        f"ellipse {np.median(sizes_m):.1f} m, missed {missed.mean():.1%}, {' '.join(frames)}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("--arrays", type=int, default=400)
    parser.add_argument("--cells", type=int, nargs=2, default=(2, 2), help="columns and rows")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--ties", choices=("none", "early", "late"), default="none")
    parser.add_argument("--divided", type=float, default=300.0, help="seconds from the start")
    parser.add_argument("--duration", type=float, default=1500.0)
    parser.add_argument("--margin", type=float, default=1200.0, help="metres")
    args = parser.parse_args()
    world = make_world(args.scenario, args.seed, num_arrays=args.arrays, duration_s=args.duration)
    ties = world.ties if args.ties == "early" else []
    whole = Drive(world, ties=ties).until(args.divided)
    cells = Celled(world, whole.last, args.divided, args.cells, args.margin, ties)
    print(*sys.argv[1:], f"\n  at the division: {describe(world, published(whole.last))}")
    for step, end_s in enumerate(np.linspace(args.divided + 40, args.duration, 4)):
        if step == 2 and args.ties == "late":
            whole.calibrator.set_ties(world.ties)
            cells.ties = world.ties
        print(f"  {end_s:5.0f} s whole: {describe(world, published(whole.until(end_s).last))}")
        apart_m = cells.until(end_s).disagreements_m()
        print(
            f"          cells: {describe(world, cells.published())}; "
            f"borders {np.median(apart_m):.1f}/{np.quantile(apart_m, 0.95):.1f} m apart, "
            f"told {sum(cell.num_told for cell in cells.cells.values())} times"
        )
    began_s = time.process_time()
    pieces = {number: cell.pieces(cells.ties) for number, cell in cells.cells.items()}
    condensed_s = time.process_time()
    cells.stitcher.stitch(pieces, cells.ties, 0.0)
    print(f"  condensed in {condensed_s - began_s:.3f} s, fit in {time.process_time() - condensed_s:.3f} s")


if __name__ == "__main__":
    main()
