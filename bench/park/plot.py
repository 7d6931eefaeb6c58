"""Draws the plot of docs/sizing.md from the runs noted in load.csv: `python -m bench.park.plot FILE.png`."""

import csv
import sys
from collections import defaultdict
from pathlib import Path

from matplotlib.figure import Figure

ON_TIME = 0.99
COLOURS = {
    "0.3.0": "tab:grey",
    "cells": "tab:orange",
    "0.6.0": "tab:blue",
    "0.8.0": "tab:green",
    "0.9.0": "tab:red",
}


def main():
    points = defaultdict(list)
    with Path(__file__).with_name("load.csv").open() as file:
        for run in csv.DictReader(file):
            is_held = float(run["within_2s"] or 0) >= ON_TIME
            points[run["design"], is_held].append((int(run["machines"]), int(run["arrays"])))
    figure = Figure((6.4, 4), layout="constrained")
    axes = figure.add_subplot(xlabel="Machines, of 4 cores each", ylabel="Arrays", xticks=range(0, 21, 2))
    for (design, is_held), runs in sorted(points.items()):
        marker, verdict = ("o", "held") if is_held else ("x", "not held")
        axes.plot(
            *zip(*runs, strict=True), marker, c=COLOURS[design], mfc="none", label=f"{design}, {verdict}"
        )
    axes.set_ylim(bottom=0)
    figure.legend(loc="outside upper center", ncols=len(COLOURS), frameon=False)
    figure.savefig(sys.argv[1], dpi=110)


if __name__ == "__main__":
    main()
