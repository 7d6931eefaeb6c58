"""Sums up what the cores of a live site did, second by second, and names their long steps.

    PYTHONPATH=$PWD/bench/core_trace CORE_TRACES=$PWD/traces python -m bench.park local run ...
    python -m bench.core_trace traces

Each core has a row, with a character for each second. A holder's is its lag: a dot below half a second, and
then the nearest whole second. A standby's is `s`, or `c` while it is cold. A blank is a second with no step.
"""

import argparse
import json
from collections import defaultdict
from itertools import pairwise
from pathlib import Path

import numpy as np


def sign_of(line):
    if line["role"] != "holder":
        return line["role"][0]
    return "." if line["lag_s"] < 0.5 else str(min(round(line["lag_s"]), 9))


def costs_of(seconds):
    """Return a core's figures for each role, over the seconds in which it had reports."""
    sums = defaultdict(lambda: np.zeros(4))
    for before, after in pairwise(seconds):
        if after["reports"] > before["reports"] + 100:
            keys = ("time_s", "reports", "all_cpu_s", "waited_s")
            sums[after["role"]] += [after[key] - before[key] for key in keys]
    return ", ".join(
        f"{role} {count / span_s:.0f}/s at {cpu_s / span_s:.2f} cores, waiting {waited_s / span_s:.2f}"
        for role, (span_s, count, cpu_s, waited_s) in sums.items()
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--long", type=float, default=0.4, help="seconds from which a step is shown")
    options = parser.parse_args()
    cores = {
        path.stem: [json.loads(line) for line in path.read_text().splitlines() if line.endswith("}")]
        for path in options.folder.rglob("*.trace")
    }
    cores = dict(sorted(filter(lambda each: each[1], cores.items()), key=lambda each: each[1][-1]["part"]))
    start_s = min(lines[0]["time_s"] for lines in cores.values())
    print(f"from {start_s:.1f}")
    for name, lines in cores.items():
        if seconds := [line for line in lines if "lag_s" in line]:
            signs = {int(line["time_s"] - start_s): sign_of(line) for line in seconds}
            last = seconds[-1]
            print(
                f"{last['part']:3} {last['node']:7}",
                "".join(signs.get(each, " ") for each in range(max(signs) + 1)),
            )
            print(f"{'':12}{name}: {last['arrays']} arrays, {last['mb']} MB, {costs_of(seconds)}")
    steps = [line for lines in cores.values() for line in lines if line.get("took_s", 0) > options.long]
    for line in sorted(steps, key=lambda line: line["time_s"]):
        when = f"{line['time_s'] - start_s:6.1f} s, part {line['part']}, {line['role']}"
        print(f"{when}: {line['call']} took {line['took_s']:.2f} s, and {line['cpu_s']:.2f} of CPU time")
        for stack, count in line["stacks"][:2]:
            print(f"{count:12} {stack}")


if __name__ == "__main__":
    main()
