"""What the planner costs on a cold uneven site with no ties, and how good its districts are.

    python -m bench.cutting --arrays 20000 --duration 240 --seed 1 [--no-hints]

No calibrator runs, so the plans rest on the screen alone. Each new plan prints one line.
"""

import argparse
import time

from soundfix.districts.cutting.planner import SitePlanner
from soundfix.districts.cutting.search import find_edges
from soundfix.districts.cutting.site_map import SiteMap
from soundfix.districts.plan import WHOLE_SITE
from tests.support.districts.large_sites import judged, uneven_park


def measure(park, duration_s, hints):
    searches_s = []

    def run_searches(searches):
        for search in searches:
            began_s = time.process_time()
            yield find_edges(search, park.reports_of)
            searches_s.append(time.process_time() - began_s)

    planner, plan, spent_s = SitePlanner(park.roster(hints), run_searches), WHOLE_SITE, 0.0
    for now_s in range(2, duration_s + 1, 2):
        began_s = time.process_time()
        planner.observe(park.between(now_s - 2, now_s))
        planned = planner.replan(now_s, plan, SiteMap())
        spent_s += time.process_time() - began_s
        plan = planned.plan or plan
        if planned.plan and plan.districts:
            figures = {
                "delay_s": planned.delay_s,
                **judged(plan, park.xy_m),
                "planner_s": spent_s - sum(searches_s),
                "searches_s": sum(searches_s),
                "longest_search_s": max(searches_s),
            }
            print(f"{now_s} s:", *(f"{name}={value:.3g}" for name, value in figures.items()), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--arrays", type=int, default=9000)
    parser.add_argument("--duration", type=int, default=150)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--no-hints", action="store_true")
    given = parser.parse_args()
    park = uneven_park(given.arrays, given.duration, given.seed)
    measure(park, given.duration, not given.no_hints)


if __name__ == "__main__":
    main()
