"""Replay quiet tied sites under each condition, pool the seeds, and print what breaks a limit.

    python -m bench.quiet_conditions --seeds 20 --first-seed 1000 --jobs 30
    python -m bench.quiet_conditions drizzle saw slope+rifles --calm-days 0 --keep worlds

Each condition is run twice: beginning before the site's first shot, and after a calm week. Only what follows
that onset counts. A shot counts if four arrays heard it, outside any spell of noise. The limits are these.

    missed     At most 5% of ellipses miss.
    ghosts     At most 0.5% of events are of no one sound.
    unlocated  At most 5% of shots end with no position. After `swapped`, a `delayed` line will do.
    no_line    At most 1% of shots get no line in an incident that still stands.
    unwarned   No shot is lost, as were most of the last five, while every region says `healthy`.

"In 2 s" counts from a shot's third report. "False alerts" are incidents of a gunshot or a saw that were
neither. "Warned" is the share of shots at which some region was not healthy. Seeds below 100 are for tuning.
The exit status is 1 if a limit is broken.
"""

import argparse
import shutil
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np

from bench.quiet_conditions.trial import Tally, run_trial
from bench.quiet_conditions.worlds import CONDITIONS, settled
from bench.scenarios import markdown

HEADINGS = (
    *("Condition", "Calm days", "Shots", "located", "in 2 s", "no line"),
    *("Ellipses", "missed", "first major", "last major"),
    *("Events", "ghosts", "False alerts", "Warned", "Breaks"),
)


def parse_arguments():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("conditions", nargs="*", default=CONDITIONS, help=", ".join(CONDITIONS))
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--calm-days", type=float, nargs="+", default=[0, 7], help="before the onset")
    parser.add_argument("--days", type=float, default=3, help="after the onset")
    parser.add_argument(
        "--way",
        choices=("replay", "alone"),
        default="replay",
        help="the product's lines, or the estimator's own solutions of shots",
    )
    parser.add_argument("--each", action="store_true", help="print a row for each seed too")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--keep", type=Path, help="keep the worlds and results in this folder")
    args = parser.parse_args()
    if unknown := {name for each in args.conditions for name in each.split("+")}.difference(CONDITIONS):
        parser.error(f"no condition is called {min(unknown)}")
    return args


def run_world(parent, condition, calm_days, seed, args):
    folder = parent / f"{condition}-{calm_days:g}-{seed}"
    tally = run_trial(folder, condition, seed, calm_days, args.days, args.way)
    if not args.keep:
        shutil.rmtree(folder)
    return tally


def row(name, calm_days, tally):
    counts, num_shots = tally.counts, max(tally.counts["shots"], 1)
    cells = (
        *(name, f"{calm_days:g}", counts["shots"]),
        *(f"{counts[each] / num_shots:.1%}" for each in ("located", "prompt")),
        *(counts["no_line"], counts["ellipses"], f"{tally.share('missed'):.1%}"),
        *(f"{np.median(each or [np.nan]):.1f} m" for each in (tally.first_majors_m, tally.majors_m)),
        *(counts["events"], counts["ghosts"], counts["false_alerts"], f"{counts['warned'] / num_shots:.0%}"),
        " ".join(tally.failures),
    )
    return list(map(str, cells))


def main():
    args = parse_arguments()
    seeds, rows, has_failed = range(args.first_seed, args.first_seed + args.seeds), [list(HEADINGS)], False
    with tempfile.TemporaryDirectory() as scratch, ProcessPoolExecutor(args.jobs) as pool:
        parent = Path(args.keep or scratch).resolve()
        started = {
            (condition, calm_days): [
                pool.submit(run_world, parent, condition, calm_days, n, args) for n in seeds
            ]
            for condition in args.conditions
            for calm_days in args.calm_days
        }
        for (condition, calm_days), futures in started.items():
            tallies = [future.result() for future in futures]
            for seed, tally in zip(seeds, tallies, strict=True) if args.each else ():
                rows.append(row(f"  {seed}: {'+'.join(sorted(settled(condition, seed)))}", calm_days, tally))
            rows.append(row(condition, calm_days, total := sum(tallies, Tally())))
            has_failed |= bool(total.failures)
    print(markdown(rows))
    raise SystemExit(has_failed)


if __name__ == "__main__":
    main()
