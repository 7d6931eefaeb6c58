"""Many small parts race for one feed, through faults, and are compared with one part that has none.

    python -m bench.racing_parts --seeds 1000 1200

The simulation is that of `tests/site/test_racing_parts.py`.
Each row gives one part's figure, and then the parts'.
"""

import argparse
import sys
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from tests.support.site.racing import trial

COMPARED = ("lines", "sounds", "missed", "twins", "ghosts", "incidents", "runs")


def attempt(options, seed):
    try:
        return trial(seed, options.arrays, options.parts)
    except Exception:
        return traceback.format_exc(-4)


def row(name, one, several):
    compared = (f"{key} {one[key]}/{several[key]}" for key in COMPARED)
    rest = (f"{key} {count}" for key, count in sorted(several.items()) if key not in COMPARED)
    return "  ".join([f"{name:>5}", *compared, *rest])


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seeds", type=int, nargs=2, default=(1000, 1012), metavar=("FIRST", "STOP"))
    parser.add_argument("--arrays", type=int, default=400)
    parser.add_argument("--parts", type=int, default=5)
    parser.add_argument("--processes", type=int, default=4)
    options = parser.parse_args()
    seeds, totals, failed = range(*options.seeds), (Counter(), Counter()), []
    with ProcessPoolExecutor(options.processes) as pool:
        for seed, result in zip(seeds, pool.map(partial(attempt, options), seeds), strict=True):
            if isinstance(result, str):
                failed.append(seed)
                print(f"{seed:5} FAILED\n{result}", flush=True)
                continue
            print(row(seed, *result), flush=True)
            for total, figures in zip(totals, result, strict=True):
                total.update(figures)
    print(row("all", *totals))
    sys.exit(f"These seeds broke a promise: {failed}" if failed else 0)


if __name__ == "__main__":
    main()
