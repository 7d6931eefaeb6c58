"""What the planner's own process costs through the cold start of a vast site, on scripted input.

    python -m bench.large_plans --arrays 260000 [--no-hints]

Searches are answered from the true places, and the map is whole at 300 s. Each long look prints a line.
"""

import argparse
import resource
import time

import numpy as np
from scipy.spatial import KDTree

from soundfix.districts.assignment import assign
from soundfix.districts.cutting.planner import SitePlanner
from soundfix.districts.cutting.search import PAIRING
from soundfix.districts.cutting.site_map import SiteMap
from soundfix.districts.plan import WHOLE_SITE
from soundfix.model.report import REPORT
from tests.districts.large_sites import Park
from tests.districts.test_cutting_by_places import map_of

SPACING_M, GATEWAY_ARRAYS, REPORTS_HZ, MAPPED_S = 274.0, 80, 0.75, 300
FOUND_SHARE = 0.25  # of an array's twelve nearest, which gives about as many edges as a real screen


def measure(count, hints):
    rng, searching_s = np.random.default_rng(0), [0.0]
    xy_m = rng.uniform(0, SPACING_M * count**0.5, (count, 2))
    gateways = KDTree(xy_m[::GATEWAY_ARRAYS]).query(xy_m)[1]
    park, nearest = (
        Park([f"a{each}" for each in range(count)], gateways, xy_m, None),
        KDTree(xy_m).query(xy_m, 13)[1],
    )

    def answer(search):
        began_s = time.process_time()
        is_found = np.isin(near := nearest[search.sought, 1:], search.among)
        rows, ranks = np.nonzero(is_found & (rng.random(near.shape) < FOUND_SHARE))
        found = np.zeros(len(rows), PAIRING)
        found["first"], found["second"], found["evidence"] = search.sought[rows], near[rows, ranks], 40.0
        searching_s[0] += time.process_time() - began_s
        return found

    planner, plan = SitePlanner(park.roster(hints), lambda searches: map(answer, searches)), WHOLE_SITE
    whole, reports = SiteMap.of(map_of(xy_m)), np.zeros(int(2 * REPORTS_HZ * count), REPORT)
    reports["reliability"], reports["id"] = 1.0, np.arange(len(reports))
    for now_s in range(2, MAPPED_S + 50, 2):
        reports["array"], searching_s[0], began_s = (
            rng.integers(count, size=len(reports)),
            0.0,
            time.process_time(),
        )
        planner.observe(reports)
        plan = planner.replan(now_s, plan, whole if now_s >= MAPPED_S else SiteMap()).plan or plan
        reports["id"] += len(reports)
        if (look_s := time.process_time() - began_s - searching_s[0]) > 0.3:
            began_s = time.process_time()
            read = sum(len(each.own) + len(each.margin) for each in assign(plan, 1)) / count
            peak_mb = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 1000
            print(
                f"{now_s} s: look {look_s:.1f} s, shares {time.process_time() - began_s:.2f} s,",
                f"{len(plan.districts)} districts, read {read:.2f}, peak {peak_mb:.0f} MB",
                flush=True,
            )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--arrays", type=int, default=260_000)
    parser.add_argument("--no-hints", action="store_true")
    given = parser.parse_args()
    measure(given.arrays, not given.no_hints)
