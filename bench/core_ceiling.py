"""How many reports a second one core can carry, and how long it pauses.

    python -m bench.core_ceiling --arrays 800 5000 20000
    python -m bench.core_ceiling --arrays 20000 --crowd-at 20

A leader and a standby read a world at its peak rate, with the true calibration. Each step takes what came
during the last, or in 10 ms; a report's wait is until the end of its step. The ceiling is the rate of a
second leader that reads half a second at a time. These are wall times, and want idle cores. The backfill,
which has a process of its own, is left out.
"""

import argparse
import gc
import tempfile
import time
from collections import Counter
from concurrent.futures import Executor, Future
from dataclasses import replace
from pathlib import Path

import numpy as np

from bench.park.crowd import draw_park
from soundfix.cluster.roles.worker import shorten_pauses
from soundfix.simulator.folder import write_world
from soundfix.simulator.scenario import SCENARIOS
from soundfix.simulator.scoring.waits import third_report_s
from soundfix.simulator.truth import load_world, true_calibration
from soundfix.site.site import Site
from soundfix.site.storage.memory import MemoryHistory
from soundfix.site.warm import warm_up
from soundfix.store.feed.steps import encode_steps

STEP_S, BEHIND_STEP_S = 0.01, 0.5
WARM_S = 10.0
COLUMNS = [
    *("arrays", "reports/s", "cpu_us", "standby_us", "arbiter_us", "ceiling_hz", "p99_wait_ms"),
    *("worst_ms", "epoch_ms", "new_map_ms", "takeover_ms", "  recall", " ghosts", "  twins", "  lines"),
]


class Never(Executor):
    def submit(self, *_arguments, **_options):
        return Future()


def make_park(num_arrays, options):
    scenario = replace(SCENARIOS["park"], num_arrays=num_arrays, duration_s=options.duration)
    stage = draw_park(scenario, options.seed, options.crowd_at)
    with tempfile.TemporaryDirectory() as folder:
        write_world(stage, Path(folder))
        return load_world(folder)


def timed(work, *arguments):
    """Return the wall time, the CPU time, and this thread's share of that; and the result."""
    before_s = np.array([time.perf_counter(), time.process_time(), time.thread_time()])
    result = work(*arguments)
    return np.array([time.perf_counter(), time.process_time(), time.thread_time()]) - before_s, result


def step(site, reports, now_s):
    site.receive(reports)
    if batch := site.decide(now_s):
        list(encode_steps(batch, site._roster))
    return batch


def play(world, calibration, step_s, num_sites):
    """Return the sites, of which the first leads; each step's reports and times; and the feed."""
    history, steps, feed = MemoryHistory(world.reports), [], []
    sites = [Site(world.roster, history, Never()) for _ in range(num_sites)]
    for site in sites:
        site.adopt(1, calibration)
    sites[0].lead()
    now_s = world.header.start
    while now_s < world.header.end:
        reports = history.receive_until(now_s)
        times_s, batches = zip(*(timed(step, site, reports, now_s) for site in sites), strict=True)
        if now_s > world.header.start + WARM_S and len(reports):
            wait_s = now_s + times_s[0][0] - reports["received_s"][len(reports) // 2]
            steps.append((len(reports), *np.concatenate(times_s), wait_s))
        now_s += max(step_s, float(times_s[0][0]))
        if batches[0]:
            history.commit(batches[0])
            feed += [
                (line.location.event, np.array(line.report_ids, np.int64)) for line in batches[0].revisions
            ]
    return sites, np.transpose(steps), feed


def answers(world, feed):
    """Return recall of the sounds with four direct reports, and the shares of ghosts and of twins."""
    sounds_of, true_events = {}, world.origins["event"].copy()
    for event, ids in feed:
        if len(ids):
            sound, count = Counter(true_events[ids].tolist()).most_common(1)[0]
            sounds_of.setdefault(event, set()).add(sound if 2 * count > len(ids) else -1)
    counts = Counter(sound for sounds in sounds_of.values() for sound in sounds)
    heard = (world.num_direct() >= 4) & (third_report_s(world) < world.header.end - WARM_S)
    recall = np.isin(np.flatnonzero(heard), list(counts)).mean()
    ghosts = sum(sounds == {-1} for sounds in sounds_of.values())
    return (
        recall,
        ghosts / len(sounds_of),
        sum(n > 1 for sound, n in counts.items() if sound >= 0) / len(counts),
    )


def epoch_pause_s(site, calibration, world, moved_s):
    """Return how long the feed waits for an epoch that moves every clock. Another thread prepares it."""
    clocks = calibration.clocks.copy()
    clocks["offset_s"] += moved_s
    prepared = site.prepare(2, replace(calibration, clocks=clocks))
    return timed(site.enter, prepared)[0][0] + timed(step, site, world.reports[:0], world.header.end)[0][0]


def take_over(site, world):
    site.lead()
    step(site, world.reports[:0], world.header.end)


def measure(world):
    calibration = true_calibration(world)
    sites, steps, feed = play(world, calibration, STEP_S, 2)
    counts, wall_s, cpu_s, _, _, standby_s, _, wait_s = steps
    takeover_s, _ = timed(take_over, sites.pop(), world)
    epochs_s = [epoch_pause_s(sites[0], calibration, world, moved_s) for moved_s in (0.0002, 0.005)]
    del sites
    behind = play(world, calibration, BEHIND_STEP_S, 1)[2]
    costs_us = [1e6 * each.sum() / counts.sum() for each in (cpu_s, standby_s, behind[3])]
    pauses_ms = [
        1e3 * each
        for each in (
            np.quantile(wait_s, 0.99, weights=counts, method="inverted_cdf"),
            wall_s.max(),
            *epochs_s,
            takeover_s[0],
        )
    ]
    sizes = [
        len(calibration.arrays),
        counts.sum() / (world.header.end - world.header.start - WARM_S),
    ]
    figures = [f"{each:.0f}" for each in (*sizes, *costs_us, behind[0].sum() / behind[1].sum(), *pauses_ms)]
    figures += [*(f"{share:.3%}" for share in answers(world, feed)), str(len(feed))]
    print(*(figure.rjust(len(name)) for figure, name in zip(figures, COLUMNS, strict=True)), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--arrays", nargs="+", type=int, default=[800, 5000, 20_000])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=50.0, help="seconds of sound")
    parser.add_argument("--crowd-at", type=float, help="seconds until the sounds crowd into a twentieth")
    options = parser.parse_args()
    warm_up()
    shorten_pauses()
    gc.set_threshold(*gc.get_threshold()[:2], 2**31 - 1)  # as in the core's process
    print(*COLUMNS)
    for num_arrays in options.arrays:
        measure(make_park(num_arrays, options))


if __name__ == "__main__":
    main()
