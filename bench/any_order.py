"""Play many worlds of `tests/site/test_any_order.py`, and judge every line of each.

    python -m bench.any_order --first-seed 7000 --seeds 100
    python -m bench.any_order --slow-links --ages

A world with a fault gets a line. The totals quote the bounds' widths and the recall beside the faults, since
wide bounds or few lines would make any run look honest. It exits with 1 if any line was outside its bounds.
"""

import argparse
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np

from tests.support.locate.forest import START_S
from tests.support.site import troubles
from tests.support.site.any_order import NEAR_S, Played, widths_s

QUANTILES = (0.5, 0.9, 0.99)
WIDE_S = (2.0, 10.0, 60.0)


def run(seed: int, args: argparse.Namespace) -> tuple[Counter, dict[str, np.ndarray], str]:
    """Return a world's counts, the widths of its lines' bounds, and what went wrong in it."""
    world = troubles.draw(seed, (*troubles.TROUBLES, *["slow link"] * args.slow_links))
    world.states_ages = args.ages
    played = Played(world)
    lines = [event for event in played.feed if event.report_ids]
    faults = {f"{name}, on the way": times_s for name, times_s in played.faults_on_the_way().items()}
    faults |= {f"{name}, at the end": times_s for name, times_s in played.faults_at_the_end().items()}
    counts = Counter({name: len(times_s) for name, times_s in faults.items()})
    counts["lines"], counts["shots that five arrays reported"] = len(lines), int(played.locatable.sum())
    errors_s = [each.location.time - START_S - world.shots[played.shot(each)[0]][0] for each in lines]
    counts[f"lines whose `time` is over {NEAR_S:.0f} s out"] = int((np.abs(errors_s) > NEAR_S).sum())
    told = "; ".join(f"{name}: {len(times_s)}, from {min(times_s):.1f} s" for name, times_s in faults.items())
    return counts, {"all lines": widths_s(lines), "last revisions": widths_s(played.standing)}, told


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--first-seed", type=int, default=7000)
    parser.add_argument("--seeds", type=int, default=100)
    parser.add_argument("--slow-links", action="store_true", help="a sixth trouble: links turn slower")
    parser.add_argument("--ages", action="store_true", help="the gateways state each report's age")
    parser.add_argument("--jobs", type=int, default=4)
    args = parser.parse_args()
    seeds, totals, widths = range(args.first_seed, args.first_seed + args.seeds), Counter(), []
    with ProcessPoolExecutor(args.jobs) as pool:
        for seed, (counts, own, told) in zip(seeds, pool.map(partial(run, args=args), seeds), strict=True):
            totals.update(counts)
            widths.append(own)
            if told:
                print(f"{seed}: {told}", flush=True)
    for name, count in totals.items():
        print(f"{count:8d} {name}")
    print(f"recall: {1 - totals['lost, at the end'] / totals['shots that five arrays reported']:.4%}")
    for name in widths[0]:
        all_s = np.concatenate([each[name] for each in widths])
        quantiles = ", ".join(f"p{100 * each:.0f} {np.quantile(all_s, each):.2f} s" for each in QUANTILES)
        shares = ", ".join(f"{np.mean(all_s > each):.2%} over {each:.0f} s" for each in WIDE_S)
        print(f"widths of {name}: {quantiles}; {shares}")
    sys.exit(int(totals["outside its bounds, on the way"] > 0))


if __name__ == "__main__":
    main()
