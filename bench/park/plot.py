"""Draws the plot of docs/sizing.md from the runs noted in load.csv: `python -m bench.park.plot FILE.png`."""

import csv
import itertools
import sys
from pathlib import Path

from matplotlib.figure import Figure

ON_TIME = 0.99
PARK_HZ = 15_000
COLOURS = {"0.3.0": "grey", "0.5.0": "green"}


def is_held(run):
    return float(run["within_2s"] or 0) >= ON_TIME


def main():
    with Path(__file__).with_name("load.csv").open() as file:
        runs = list(csv.DictReader(file))
    figure = Figure((6.4, 4), layout="constrained")
    axes = figure.add_subplot(xlabel="Machines, of 4 cores each", ylabel="Reports a second", ylim=(0, 80_000))
    for (release, colour), held in itertools.product(COLOURS.items(), (True, False)):
        chosen = [run for run in runs if (run["release"], is_held(run)) == (release, held)]
        label = f"{release}, {'held' if held else 'not held'}"
        machines, loads_hz = ([int(run[name]) for run in chosen] for name in ("machines", "reports_per_s"))
        axes.plot(machines, loads_hz, "o" if held else "x", color=colour, label=label)
    axes.axhline(PARK_HZ, color="black", linestyle=":", label="A park's usual peak")
    axes.set_xticks(sorted({int(run["machines"]) for run in runs}))
    figure.legend(loc="outside upper center", ncols=3, frameon=False)
    figure.savefig(sys.argv[1], dpi=110)


if __name__ == "__main__":
    main()
