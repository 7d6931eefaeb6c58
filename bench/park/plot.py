"""Draws the plot of docs/sizing.md from the runs noted in load.csv: `python -m bench.park.plot FILE.png`."""

import csv
import sys
from pathlib import Path

from matplotlib.figure import Figure

ON_TIME, BELOW_FLOOR = 0.99, 0.01
PARK_HZ = 15_000
STYLES = {"Held": "og", "Held, but late for the sound": "^y", "Not held": "xr"}


def verdict(run):
    held, late, failed = STYLES
    if float(run["within_2s"] or 0) < ON_TIME:
        return failed
    return held if float(run["below_floor"]) <= BELOW_FLOOR else late


def main():
    with Path(__file__).with_name("load.csv").open() as file:
        runs = list(csv.DictReader(file))
    figure = Figure((6.4, 4), layout="constrained")
    axes = figure.add_subplot(xlabel="Machines, of 4 cores each", ylabel="Reports a second", ylim=(0, 50_000))
    for label, style in STYLES.items():
        chosen = [run for run in runs if verdict(run) == label]
        machines, loads_hz = ([int(run[name]) for run in chosen] for name in ("machines", "reports_per_s"))
        axes.plot(machines, loads_hz, style, label=label)
    axes.axhline(PARK_HZ, color="grey", linestyle=":", label="A park's usual peak")
    axes.set_xticks(sorted({int(run["machines"]) for run in runs}))
    figure.legend(loc="outside upper center", ncols=2, frameon=False)
    figure.savefig(sys.argv[1], dpi=110)


if __name__ == "__main__":
    main()
