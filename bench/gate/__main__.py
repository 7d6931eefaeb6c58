"""Replay the same new worlds with this checkout and with its parent, and refuse the change if it does harm.

    python -m bench.gate --jobs 30
    python -m bench.gate plain hard/thunder 'quiet/*storm' --parent main --seeds 5 --keep worlds

The suites are these. Name a suite, a world in it, or a pattern.

    plain   Healthy sites that meet a power cut, far shots, unequal airtimes, or near arrays that mislabel.
    hard    The worlds of `bench.hard_shots`, with ties and without.
    quiet   The conditions of `bench.quiet_conditions`.
    busy    The scenarios of 150 arrays from both generators, and Fernmoor.
    order   The worlds of `bench.any_order`.
    real    The real shots at Pittsburgh, whose folder SOUNDFIX_PITTSBURGH must name.

A shot counts if four arrays heard it. These are the figures that need a definition.

    silent       Shots with no standing line, and no degraded region.
    unalerted    Shots with no standing line that calls them a gunshot.
    gross        Lines that miss by over 50 m, and by over twice their semi-major axis.
    rewritten    Events that had a right line, and end with a gross miss.
    places lost  The most arrays that had lost their places at one time.
    misplaced    The most arrays that were called calibrated while over 50 m out and outside their ellipses.

`verdict.py` has the rules. The exit status is 1 if the change is refused. Trace the worlds that are listed
then, with their seeds and `--keep`. Do not draw new seeds until some pass.
"""

import argparse
import secrets
import tempfile
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor, as_completed
from fnmatch import fnmatch
from functools import partial
from pathlib import Path

from bench.gate import sides
from bench.gate.counts import Tally
from bench.gate.verdict import NEVER_MORE, median_major_m, objections
from bench.gate.worlds import TRIALS
from bench.scenarios import markdown

HARMS = (
    *("silent", "unalerted", "unlocated", "twins", "false alerts", "missed", "gross", "rewritten", "ghosts"),
    *("misdated", "places lost", "misplaced", "crashes"),
)
FIGURES = ("shots", "ellipses", "events", *HARMS, "CPU s")
FIRST_FRESH_SEED, NUM_FRESH_SEEDS = 100_000, 900_000


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("worlds", nargs="*", default=list(NEVER_MORE))
    parser.add_argument("--parent", default="HEAD", help="the commit to compare with; by default HEAD")
    parser.add_argument("--change", help="a commit to judge, in place of the files as they are")
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument(
        "--first-seed", type=int, default=FIRST_FRESH_SEED + secrets.randbelow(NUM_FRESH_SEEDS)
    )
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--keep", type=Path, help="keep the worlds and both results in this folder")
    args = parser.parse_args()
    jobs = all_jobs(range(args.first_seed, args.first_seed + args.seeds), args.keep)
    chosen = {each: [key for key in jobs if matches(key, each)] for each in args.worlds}
    if unknown := [each for each, keys in chosen.items() if not keys]:
        parser.error(f"no world matches {unknown[0]}; `real` needs SOUNDFIX_PITTSBURGH")
    return args, {key: jobs[key] for keys in chosen.values() for key in keys}


def matches(key, pattern):
    return key[0] == pattern or fnmatch(f"{key[0]}/{key[1]}", pattern)


def all_jobs(seeds, keep):
    """Return, by suite, world and seed, a function from the sides to their tallies."""
    jobs = {
        (trial.suite, trial.name, seed): partial(sides.run_trial, trial, seed, keep=keep)
        for seed in seeds
        for trial in TRIALS
    }
    jobs |= {("order", "any", seed): partial(sides.run_any_order, seed) for seed in seeds}
    return jobs | {
        ("real", each.name, 0): partial(sides.run_firing_point, each) for each in sides.firing_points()
    }


def cell(before, after):
    return f"{before:.0f}" if round(before) == round(after) else f"{before:.0f} > {after:.0f}"


def table(totals):
    rows = [["Parent > change", *totals]]
    rows += [[name, *(cell(a.counts[name], b.counts[name]) for a, b in totals.values())] for name in FIGURES]
    rows.append(["semi-major m", *(cell(*map(median_major_m, pair)) for pair in totals.values())])
    return markdown(rows)


def main():
    args, jobs = parse_arguments()
    print(f"{len(jobs)} worlds, from seed {args.first_seed}. Those whose counts differ:", flush=True)
    totals = defaultdict(lambda: (Tally(), Tally()))
    with tempfile.TemporaryDirectory() as scratch, ProcessPoolExecutor(args.jobs) as pool:
        folders = Path(scratch) / "parent", Path(scratch) / "change"
        both = list(pool.map(sides.copy_side, (args.parent, args.change), folders))
        started = {pool.submit(job, both): key for key, job in jobs.items()}
        for done in as_completed(started):
            (suite, name, seed), (parent, change) = started[done], done.result()
            totals[suite] = totals[suite][0] + parent, totals[suite][1] + change
            differing = [each for each in HARMS if parent.counts[each] != change.counts[each]]
            if differing:
                told = (f"{each} {cell(parent.counts[each], change.counts[each])}" for each in differing)
                print(f"  {suite}/{name} {seed}: {', '.join(told)}", flush=True)
    print(table(dict(sorted(totals.items()))))
    refusals = [f"{suite}: {name}" for suite, pair in totals.items() for name in objections(suite, *pair)]
    print(f"REFUSED. {'; '.join(refusals)}" if refusals else "PASSED")
    raise SystemExit(bool(refusals))


if __name__ == "__main__":
    main()
