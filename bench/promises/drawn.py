"""Draws a long run's faults at random, within what a site must ride out with no operator.

The faults come one after another. No disk goes bad while a replica's place has no machine to fill it, and a
machine that is gone is followed by calm until its vote has been taken. Otherwise a person would be needed.
"""

import random

from bench.promises.site import ROLES

_STOPS = ("kill", "long-kill", "pause", "long-pause", "kill-etcd", "pause-etcd")
_CUTS = ("cut", "long-cut", "mute", "deaf")
_DISKS = ("old", "empty", "dark-old", "dark-empty")
_COPY_SHARE = 0.3
_REPLACING_S = 60.0  # after the vote is taken


def draw_faults(
    seed: int, times_s: range, num_nodes: int, num_replicas: int, take_vote_after_s: float, apart: bool
) -> list[tuple[float, str]]:
    """Return a plan. Cuts, and power cuts that lose unsynced writes, need machines that are `apart`."""
    rng, plan, calm_until_s = random.Random(seed), [], 0.0
    aims = [*ROLES, *(f"n{number}" for number in range(1, num_nodes + 1))]
    # Each spare is used up in turn. With none, one replica goes.
    num_deaths = max(num_nodes - num_replicas, 1)
    deaths_s = [times_s[len(times_s) * number // (num_deaths + 1)] for number in range(1, num_deaths + 1)]
    num_left = num_nodes
    for at_s in (at_s for at_s in times_s if at_s >= calm_until_s):
        if deaths_s and at_s >= deaths_s[0]:
            plan.append((at_s, "gone:etcd"))
            deaths_s, num_left = deaths_s[1:], num_left - 1
            calm_until_s = at_s + take_vote_after_s + _REPLACING_S
            continue
        kind = rng.choice([*_STOPS, *_CUTS * apart, *_DISKS * (num_left >= num_replicas), "dark", "dark"])
        aim = "all" if kind == "dark" else rng.choice(aims)
        kind = kind.replace("dark", "power" if apart else "kill")
        if rng.random() < _COPY_SHARE:
            plan.append((at_s - times_s.step / 10, "copy:all"))
        plan.append((at_s, f"{kind}:{aim}"))
    return plan
