"""What the planner costs on a cold uneven site with no ties, and how good its districts are.

    python -m bench.cutting --arrays 20000 --duration 240 --seed 1 [--no-hints] [--processes 4]

No calibrator runs, so the plans rest on the screen alone. Each new plan prints one line.
"""

import argparse
import time
import tracemalloc
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from soundfix.districts.cutting.planner import SitePlanner
from soundfix.districts.cutting.site_map import SiteMap
from soundfix.districts.plan import WHOLE_SITE
from tests.districts.large_sites import judged, uneven_park


def timed(work, job):
    began_s = time.process_time()
    return work(job), time.process_time() - began_s


def measure(park, duration_s, hints, processes):
    jobs_s = {}

    def map_jobs(work, jobs):
        for result, spent_s in executor.map(partial(timed, work), jobs):
            jobs_s[work.__name__] = jobs_s.get(work.__name__, 0.0) + spent_s
            yield result

    with ProcessPoolExecutor(processes) as executor:
        executor.submit(int).result()  # The workers start before memory is traced.
        tracemalloc.start()
        planner, plan, own_s = SitePlanner(park.roster(hints), map_jobs=map_jobs), WHOLE_SITE, 0.0
        for now_s in range(2, duration_s + 1, 2):
            began_s = time.process_time()
            planner.observe(park.between(now_s - 2, now_s))
            planned = planner.replan(now_s, plan, SiteMap())
            own_s += time.process_time() - began_s
            plan = planned.plan or plan
            if planned.plan and plan.districts:
                figures = {
                    "delay_s": planned.delay_s,
                    **judged(plan, park.xy_m),
                    "planner_s": own_s,
                    "peak_mb": tracemalloc.get_traced_memory()[1] / 1e6,
                    **jobs_s,
                }
                print(f"{now_s} s:", *(f"{name}={value:.4g}" for name, value in figures.items()), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--arrays", type=int, default=9000)
    parser.add_argument("--duration", type=int, default=150)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument("--no-hints", action="store_true")
    given = parser.parse_args()
    park = uneven_park(given.arrays, given.duration, given.seed)
    measure(park, given.duration, not given.no_hints, given.processes)


if __name__ == "__main__":
    main()
