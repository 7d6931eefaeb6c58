"""Judges a record against each promise, and prints what each fault cost. Exits with 1 if one is broken.

python -m bench.promises.check RECORD SITE
"""

import argparse
import itertools
import sys
from pathlib import Path

import numpy as np

from bench.promises import keeping, safety
from bench.promises.bounds import bounds_of
from bench.promises.record import Record
from bench.promises.serving import unserved
from bench.promises.site import Site
from bench.promises.timing import Cost, Timing
from soundfix.simulator.scoring.targets import render

_EXAMPLES = 3


def find_breaches(record: Record, site: Site) -> dict[str, list[str]]:
    """Return the breaches of each rule of safety. The logs are those in the site's folder, and beside it."""
    breaches = {rule.__name__: list(rule(record)) for rule in (*safety.RULES, *keeping.RULES)}
    logs = [*site.folder.glob("*.log"), *record.folder.glob("*.log")]
    return breaches | {"no_secret_is_logged": list(safety.secrets_in(logs, list(site.tokens.values())))}


def _print_costs(costs: list[Cost], start_s: float) -> None:
    print(
        f"\n{'at s':>5} {'fault':<17}{'nodes':<16}{'roles hit':<38}",
        " stall  median  ready  lost/late/events",
    )
    for cost in costs:
        fault = cost.fault
        print(
            f"{fault.start_s - start_s:5.0f} {fault.kind:<17}{' '.join(fault.nodes):<16}"
            f"{' '.join(cost.roles):<38}{cost.stall_s:7.2f}{cost.typical_stall_s:8.2f}{cost.ready_s:7.1f}"
            f"  {cost.num_lost}/{cost.num_late}/{cost.num_events}{', no majority' * fault.outage}"
        )
    num_aimed = sum(bool({"etcd", "leader"} & {*cost.roles}) for cost in costs)
    print(f"{num_aimed} of {len(costs)} faults hit etcd's leader or the leader's seat")
    print(f"{sum('part' in cost.roles for cost in costs)} hit a node that held one of several parts\n")


def _print_usage(record: Record, timing: Timing) -> None:
    calm = timing.is_calm(np.array([usage.time_s for usage in record.usage]))
    for node in record.run.nodes:
        if own := [usage for usage in itertools.compress(record.usage, calm) if usage.node == node]:
            kinds = sorted({kind for usage in own for kind in usage.cores})
            cores = (f"{kind} {np.mean([usage.cores.get(kind, 0) for usage in own]):.2f}" for kind in kinds)
            print(
                f"{node} with no fault: {np.mean([u.busy for u in own]):.0%} busy; cores: {', '.join(cores)}"
            )


def report(folder: Path, site_folder: Path) -> int:
    record = Record(folder)
    breaches = find_breaches(record, Site.load(site_folder))
    num_streams = sum(len(follower.streams) for follower in record.followers)
    print(
        f"{len(record.run.nodes)} nodes, {record.run.end_s - record.run.start_s:.0f} s, "
        f"{len(record.faults)} faults, {len(record.sends):,} sends, {len(record.lines):,} lines, "
        f"{sum(each.status == 200 for each in record.lookups):,} answered look-ups, "
        f"{len(record.followers)} clients on {num_streams:,} streams\n"
    )
    for name, found in breaches.items():
        print(f"{f'{len(found):,} BROKEN' if found else 'ok':>14}  {name.replace('_', ' ')}", flush=True)
        print("".join(f"{'':18}{breach}\n" for breach in found[:_EXAMPLES]), end="")
    timing = Timing(record)
    bounds = list(bounds_of(record, timing))
    for name, value, most in bounds:
        print(f"{'ok' if value <= most else 'MISSED':>14}  {name}: {value:.2f} (at most {most})")
    _print_costs(timing.costs, record.run.start_s)
    idle = unserved(record, timing)
    print(
        f"No report was taken for {idle.whole:.2%} of the run, of which {idle.with_no_majority:.2%} had no "
        f"majority. Otherwise the longest such time was {idle.longest_other_s:.1f} s\n"
    )
    for each in timing.spells:
        print(
            f"{each.spell.until - each.spell.since:.0f} s of {each.spell.what}: "
            f"{each.reports_hz:,.0f} reports a second, {each.num_sounds:,} sounds. Third report to feed: "
            f"p50 {1000 * each.wait_p50_s:.0f} ms, p99 {1000 * each.wait_p99_s:.0f} ms"
        )
    _print_usage(record, timing)
    acks_ms = 1000 * np.percentile(timing.acknowledgements_s()[1], [50, 99])
    print(
        f"\nThe whole run, outages included. Acknowledgement p50 {acks_ms[0]:.0f} ms, p99 {acks_ms[1]:.0f} ms"
    )
    print(render(timing.figures, timing.scenario))
    return int(any(breaches.values()) or any(value > most for _, value, most in bounds))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("record", type=Path)
    parser.add_argument("site", type=Path)
    args = parser.parse_args()
    sys.exit(report(args.record, args.site))


if __name__ == "__main__":
    main()
