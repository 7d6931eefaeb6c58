"""Three rules for telling an outage from a quiet forest, run with the true calibration.

python -m bench.alternatives.outage_rules [--seed N]
"""

import argparse
from unittest.mock import patch

import numpy as np

from soundfix.simulator.truth import make_world, true_calibration
from soundfix.site.health import reachability
from soundfix.site.health.reachability import Reachability
from soundfix.site.replay import Inline
from soundfix.site.site import Site
from soundfix.site.storage.memory import MemoryHistory

TIMEOUT_S = 20.0  # the longest that still marks an outage within 30 s
STEP_S = 1.0


def by_timeout(self, now_s, _epoch):
    self._rows["unreachable"] |= now_s - self._rows["heard_s"] > TIMEOUT_S


RULES = {
    "silent for 20 s": lambda: patch.object(Reachability, "_spread", by_timeout),
    "missed sounds only": lambda: patch.object(reachability, "_WITNESS_NEIGHBOURS", np.inf),
    "missed sounds, spread inward": lambda: patch.dict({}),
}


def degraded_times(world, until_s):
    """Return the moments, from the world's start, at which any region was degraded."""
    history = MemoryHistory(world.reports)
    site = Site(world.roster, history, Inline(), instant=True)
    site.adopt(1, true_calibration(world))
    site.lead()
    times_s = []
    for time_s in np.arange(0, until_s, STEP_S).tolist():
        site.receive(history.receive_until(world.header.start + time_s))
        if batch := site.decide(world.header.start + time_s):
            history.commit(batch)
        if any(region.state == "degraded" for region in history.head().regions.get(0, ())):
            times_s.append(time_s)
    return np.array(times_s)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    seed = parser.parse_args().seed
    churn = make_world("churn", seed, duration_s=600)
    outage = churn.changes[np.isfinite(churn.changes["until_s"])][0]
    start_s, end_s = outage["time_s"] - churn.header.start, outage["until_s"] - churn.header.start
    quiet = make_world("quiet", seed, duration_s=1800, silence_s=1800)
    for name, rule in RULES.items():
        with rule():
            marked_s = degraded_times(churn, end_s)
            wrong = len(degraded_times(quiet, 3600)) * STEP_S / 3600
        after = f"after {marked_s[0] - start_s:.0f} s" if len(marked_s) else "never"
        print(f"{name:30} outage marked {after:12} quiet forest degraded {wrong:.0%} of the time")


if __name__ == "__main__":
    main()
