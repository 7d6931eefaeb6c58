"""Rules for a sound on a border, compared on simulated cells. See journal/borders.md.

python -m bench.alternatives.border_rules [SCENARIO] [--seed N] [--arrays N] [--duration S] [--takeovers]
"""

import argparse
from contextlib import nullcontext
from unittest.mock import patch

from msgspec.structs import replace

from soundfix.simulator.truth import make_world
from soundfix.site.border.claims import Claims
from soundfix.site.refit import read_reports
from tests.site.cells import Cell, Cells, count_ghosts, cut_up, on_border, score


def by_earliest_onset(claims, proposal, solved):
    """The home of its earliest onset has a sound."""
    reports = read_reports(proposal.report_ids, claims._holdings._history)
    return claims._holdings.home(int(reports["id"][solved.clock_index.read(reports)[1].argmin()]))


def without_a_border(cell, *sites):
    for site in filter(None, sites):
        site.exclude((), ~cell.read)


def void_in_order(run):
    """Each cell has published all that it hears. Void each line that takes another live event's report.

    An event whose first line is void is void for good, as is one that has no report from its cell's ground.
    """
    owners, live, void, feed = {}, {}, set(), []
    for revision in run.feed:
        event, report_ids = revision.location.event, revision.report_ids
        at_home = (run.grounds[run.world.reports["array"][report_ids]] == int(event[1:], 36) >> 52).any()
        clashes = any(owners.get(report_id, event) != event for report_id in report_ids)
        if event not in live and (clashes or not at_home or revision.location.revision > 1):
            void.add(event)
        if event in void or clashes:
            continue
        for report_id in live.get(event, ()):
            del owners[report_id]
        owners.update(dict.fromkeys(report_ids, event))
        live[event] = report_ids
        line = replace(revision.location, cursor=str(len(feed) + 1), merged_into=None)
        feed.append(replace(revision, location=line))
    run.feed = feed


RULES = {
    "undivided": nullcontext,
    "loans, by place": nullcontext,
    "loans, by earliest onset": lambda: patch.object(Claims, "_cell_of", by_earliest_onset),
    "loans only when asked": lambda: patch.object(Claims, "_lend", lambda *_: None),
    "void in the feed's order": lambda: patch.object(Cell, "tell_ground", without_a_border),
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", nargs="?", default="fernmoor")
    parser.add_argument("--seed", type=int, default=11001)
    parser.add_argument("--arrays", type=int, default=1000)
    parser.add_argument("--duration", type=int, default=120)
    parser.add_argument("--takeovers", action="store_true", help="of a random cell, every 3 s")
    options = parser.parse_args()
    world = make_world(options.scenario, options.seed, num_arrays=options.arrays, duration_s=options.duration)
    grounds = cut_up(world, 4)
    print("| Rule | Sounds | Recall | Twins | Error, m | Semi-major, m | Misses | Wait, ms |", end="")
    print(" Ghosts | Incidents | Lines | Notes |")
    for name, rule in RULES.items():
        with rule():
            run = Cells(world, None if name == "undivided" else grounds)
            for time_s in range(3, options.duration, 3) if options.takeovers and run.divided else ():
                run.until(time_s).take_over(int(run.rng.integers(1, 5)), 0.7, log_down=True)
            run.until(options.duration + 5).step_s = 0.1
            num_lines = len(run.until(options.duration + 60).feed)
        if name.startswith("void"):
            void_in_order(run)
        got = score(run, on_border(world, grounds))
        print(
            f"| {name} | {got.sounds} | {got.recall:.2%} | {got.twins:.2%} |"
            f" {got.first_error_m:.2f} / {got.final_error_m:.2f} | {got.final_semi_major_m:.2f} |"
            f" {got.misses:.1%} | {1000 * got.wait_s[0]:.0f} / {1000 * got.wait_s[1]:.0f} |"
            f" {count_ghosts(run)} | {len({line.location.incident for line in run.feed})} |"
            f" {num_lines} | {run.num_notes} |",
            flush=True,
        )


if __name__ == "__main__":
    main()
