"""Who takes over from a lost leader: a hot or a warm standby, or a cold core that replays the last seconds.

    python -m bench.alternatives.takeovers WORLD... [--ways none hot replay-6-3 habits-3-0 ...]

none        No leader is lost.
hot         The successor has located all along, as the standby of a light load has.
warm        It has built its tracks from the feed's lines, as that of a heavy load has.
young-T     It was cold until T seconds before, as at a second loss soon after a first.
replay-W-C  It was cold until now. It replays W seconds, and leaves out the sounds of the first C.
habits-W-C  The same, but it is given what the leader had learned of each array, as a checkpoint could.

The leader is lost every 8 s, and another leads 0.4 s later. There is no backfill. Recall and twins are of the
sounds whose third report came from 1 s before a loss to 3 s after. The rest are of the lines of that time.
The takeover's CPU time is not added to the waits.
"""

import argparse
import time
from collections import Counter
from pathlib import Path

import numpy as np

from bench.core_ceiling import Never
from bench.locator import learned_calibration, majority
from soundfix.model.location import SIGMAS_95
from soundfix.simulator.scoring.waits import third_report_s
from soundfix.simulator.truth import load_world
from soundfix.simulator.world import NO_EVENT
from soundfix.site import site as site_module
from soundfix.site.parts import duty, tracks
from soundfix.site.site import Site
from soundfix.site.storage.memory import MemoryHistory
from soundfix.site.warm import warm_up

STEP_S, GAP_S, EVERY_S, FIRST_S = 0.04, 0.4, 8.0, 20.0
WAYS = ["none", "hot", "warm", "young-3", "replay-6-3", "replay-3-0", "habits-3-0"]


def play(world, calibration, way, losses_s):
    """Return the feed, the CPU time of each takeover, and the leader's and the standby's in all."""
    name, *numbers = way.split("-")
    defaults = site_module.REPLAY_S, tracks.CUT_SHORT_S
    if name in ("replay", "habits"):
        site_module.REPLAY_S, tracks.CUT_SHORT_S = map(float, numbers)
    early_s = {"hot": np.inf, "warm": np.inf, "young": float(numbers[0]) if numbers else 0}.get(name, -np.inf)
    duty.HEAVY_HZ = 0.0 if name == "warm" else np.inf
    history, feed, costs_s, cpu_s = MemoryHistory(world.reports), [], [], np.zeros(2)
    leader, standby = sites = [Site(world.roster, history, Never()) for _ in range(2)]
    for site in sites:
        site.adopt(1, calibration)
    leader.lead()
    # This one is never cold, and never leads. Its habits are what a chain of checkpoints would have kept.
    elder = tracks.Locator(calibration)
    now_s, due_s = world.header.start, [*(losses_s if name != "none" else ()), np.inf]
    while now_s < world.header.end:
        now_s += GAP_S if (lost := now_s >= due_s[0]) else STEP_S
        reports, began_s = history.receive_until(now_s), time.thread_time()
        for site in sites:
            site.receive(reports)
        if lost:
            del due_s[0]
            leader, standby = standby, leader
            if name == "habits":
                inherit(leader._tracks, elder)
            if name == "warm":
                leader.expect_to_lead()
                leader.decide(now_s)
            leader.lead()
        if batch := leader.decide(now_s):
            history.commit(batch)
            feed += batch.revisions
        led_s = time.thread_time()
        if lost:
            costs_s.append(led_s - began_s)
            standby.stand_by()
        standby.is_spare = now_s + early_s < due_s[0]
        standby.decide(now_s)
        cpu_s += (led_s - began_s, time.thread_time() - led_s) if now_s > losses_s[0] else 0
        if name == "habits":
            elder.step(reports, now_s)
    site_module.REPLAY_S, tracks.CUT_SHORT_S = defaults
    return feed, costs_s, cpu_s


def inherit(held, elder):
    def resume(from_s):
        tracks.Tracks.resume(held, from_s)
        held.locator.learn(elder.site_habits(), *elder.crags(np.arange(len(held.setting.usable))))

    held.resume = resume


def misses(world, line, sound):
    xx, xy, yy = line.ellipse.covariance(0.0)
    offset_m = world.events["position_m"][sound, :2] - (line.x, line.y)
    return sound == NO_EVENT or offset_m @ np.linalg.solve([[xx, xy], [xy, yy]], offset_m) > SIGMAS_95**2


def score(world, feed, losses_s):
    def near(time_s):
        return (np.abs(np.subtract.outer(time_s, losses_s + 1)) < 2).any(axis=-1)

    third_s, sound_of = third_report_s(world), world.origins["event"].tolist()
    wanted = np.flatnonzero(near(third_s) & (world.num_direct() >= 3))
    first_s, standing, lines = np.full(len(third_s) + 1, np.inf), {}, []
    for revision in feed:
        line = revision.location
        standing.pop(line.event, None)
        if line.status == "located":
            sound = standing[line.event] = majority([sound_of[each] for each in revision.report_ids])
            first_s[sound] = min(first_s[sound], line.published)
            lines += [(line, sound)] * int(near(line.published))
    counts, ghosts = Counter(standing.values()), {line.event for line, sound in lines if sound == NO_EVENT}
    return (
        f"{len(wanted)} sounds, lost {sum(each not in counts for each in wanted)},"
        f" not in 2 s {np.sum(first_s[wanted] - third_s[wanted] > 2)},"
        f" twins left {sum(counts[each] > 1 for each in wanted)}, ghosts {len(ghosts)},"
        f" misses {np.mean([misses(world, *each) for each in lines]):.2%},"
        f" semi-major {np.median([line.ellipse.semi_major_m for line, _ in lines]):.1f} m"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("worlds", nargs="+", type=Path)
    parser.add_argument("--ways", nargs="+", default=WAYS)
    options = parser.parse_args()
    warm_up()
    duty.BUSY_HZ, duty.HANDOVER_S = -1.0, STEP_S
    for folder in options.worlds:
        world = load_world(folder)
        calibration = learned_calibration(world)
        losses_s = np.arange(world.header.start + FIRST_S, world.header.end - 5, EVERY_S)
        for way in options.ways:
            feed, costs_s, cpu_s = play(world, calibration, way, losses_s)
            cost_ms = 1000 * np.median(costs_s or [0])
            leader_us, standby_us = 1e6 * cpu_s / np.sum(world.reports["received_s"] > losses_s[0])
            print(f"{folder.name} {way}: {score(world, feed, losses_s)}, takeover {cost_ms:.0f} ms,", end=" ")
            print(f"leader {leader_us:.0f} and standby {standby_us:.0f} µs a report", flush=True)


if __name__ == "__main__":
    main()
