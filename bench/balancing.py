"""How well the parts' plan follows a site's load, with no reports and no nodes.

    python -m bench.balancing --arrays 260000

Each row is one change of the load, after which the planner looks until its plan stays as it is.
"""

import argparse
import time

import numpy as np

from soundfix.site.balancing import grouping
from tests.support.site.ground import PEAK_HZ, Ground


def changes(ground):
    yield "uneven peak", (first_hz := ground.uneven_hz())
    yield "a fifth more", 1.2 * first_hz
    yield "half moves elsewhere", (first_hz + ground.uneven_hz()) / 2
    away_m = np.linalg.norm(ground.points_m - ground.points_m.mean(axis=0), axis=1)
    crowd = away_m < np.quantile(away_m, 0.05)
    yield "90% in a twentieth", PEAK_HZ * np.where(crowd, 0.9 / 0.05, 0.1 / 0.95)
    yield "uneven peak again", first_hz
    yield "quiet", first_hz / 1000


def cut_afresh(parts, _):
    """This alternative cuts the whole site again whenever one part is too full."""
    parts._number(parts._fewest_pieces(np.arange(len(parts.part)), parts._most_parts))


def main(options):
    if options.afresh:
        grouping._Grouping.relieve = cut_afresh
    ground = Ground(options.arrays, options.seed, is_cut=not options.uncut)
    print("| Load | Parts | Fullest reads, a second | Read over own | Looks | Arrays moved | CPU a look |")
    for name, loads_hz in changes(ground):
        ground.loads_hz, ground.num_moved, began_s = loads_hz, 0, time.process_time()
        num_looks = ground.settle()
        took_s, read_hz = (time.process_time() - began_s) / (num_looks + 1), ground.read_hz()
        print(
            f"| {name} | {len(read_hz)} | {read_hz.max():,.0f} | {read_hz.sum() / ground.loads_hz.sum():.2f} "
            f"| {num_looks} | {ground.num_moved / ground.count:.0%} | {took_s:.2f} s |"
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--arrays", type=int, default=65_000)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--uncut", action="store_true", help="the site is one district")
    parser.add_argument("--afresh", action="store_true", help=cut_afresh.__doc__)
    main(parser.parse_args())
