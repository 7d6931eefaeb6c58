"""Count the shots that get no line where they are easy to lose: beside saws, in volleys, and in noise.

    python -m bench.hard_shots burst deaf --seeds 4 --first-seed 1000

Each world is a new quiet site with twelve episodes. It is replayed with its ties and without. A shot counts
if four arrays heard it, and has a line if it is located, or if a standing `delayed` line lists two of its
reports. Such a line is false if no sound of its kind gave it two, and spare if all its shots are located.
"""

import argparse
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np

from bench.quiet_conditions import noises, worlds
from bench.scenarios import SOUNDFIX, call, markdown
from bench.second_world.events import Events, Heard
from bench.second_world.folder import write_world
from bench.second_world.landscape import heading
from bench.second_world.sounds import GUNSHOT, Sounds
from soundfix.simulator.scoring.feed import RETRACTED, load_feed
from soundfix.simulator.world import NO_EVENT, load_world

NUM_EPISODES, EPISODE_S, DAYS, LEAST_HEARERS = 12, 2400.0, 0.4, 4
SPELLS_S = {"drizzle": worlds.DRIZZLE_S, "rain": worlds.RAIN_S} | {
    name: noises.SOURCES[name][0] for name in ("thin-chorus", "chorus", "thunder", "saws")
}
COUNTS = ("shots", "located", "no line", "false", "spare")


def burst(rng):
    """Automatic fire, and then another gun. Each shot is a time, a distance aside and a loudness."""
    times_s = rng.uniform(0.07, 0.15) * np.arange(rng.integers(3, 25))
    other = times_s[-1] + rng.uniform(0.5, 4), rng.uniform(100, 700), rng.normal(0, 3)
    return [*((time_s, 0, 0) for time_s in times_s), other]


EPISODES = {
    "burst": burst,
    "deaf": lambda rng: [(time_s, 0, 0) for time_s in rng.uniform(0.3, 1.2, rng.integers(2, 6)).cumsum()],
    "guns": lambda rng: [(0, 0, 0), (rng.uniform(0.15, 1.5), rng.uniform(20, 500), rng.uniform(-9, 0))],
    "pairs": lambda rng: [(0, 0, 0), (rng.uniform(2, 25), rng.uniform(20, 900), rng.uniform(-10, -3))],
}
KINDS = (*EPISODES, *SPELLS_S)


def make_shots(kind, forest, _names, from_s, seed):
    rng, rows = forest.scenario.stream(seed, "hard shots"), []
    gap_s = SPELLS_S[kind] / (NUM_EPISODES + 1) if kind in SPELLS_S else EPISODE_S
    for number, xy_m in enumerate(forest.ground.scatter(NUM_EPISODES, rng), 1):
        start_s, loudness_db = from_s + gap_s * (number + rng.uniform(0, 0.1)), rng.triangular(-6, 0, 5)
        for after_s, aside_m, more_db in EPISODES[kind](rng) if kind in EPISODES else [(0, 0, 0)]:
            at_m = xy_m + aside_m * heading(np.array(rng.uniform(0, 2 * np.pi)))
            rows.append((start_s + after_s, *at_m, loudness_db + more_db))
    rows = np.array(rows)
    xyz_m = forest.ground.lift(rows[:, 1:3], np.full(len(rows), 1.5))
    sounds = Sounds(rows[:, 0], xyz_m, np.full(len(rows), GUNSHOT), rows[:, 3])
    return Heard(Events.bangs(sounds), forest.bangs(sounds))


def tally(world, feed):
    lines, kinds = feed.lines, np.array(world.roster.kinds.names)[world.events["kind"]]
    shots = set(np.flatnonzero((kinds == "gunshot") & (world.num_direct() >= LEAST_HEARERS)).tolist())
    located, told, counts = set(feed.true_event[feed.final].tolist()), set(), Counter()
    origins = np.append(world.origins["event"], NO_EVENT)[feed.cited_report]
    for row in np.flatnonzero(
        (feed.next_line == len(lines)) & ~feed.located & (lines["status"] != RETRACTED)
    ):
        kind = world.roster.kinds.names[lines["kind"][row]]
        cited = Counter(origins[(feed.citing_line == row) & (origins != NO_EVENT)].tolist())
        own = {sound for sound, count in cited.items() if count >= 2 and kinds[sound] == kind}
        told |= own
        counts.update(false=not own, spare=bool(own) and kind == "gunshot" and own <= located)
    counts.update(
        {"shots": len(shots), "located": len(shots & located), "no line": len(shots - located - told)}
    )
    return counts


def generate(kind, seed):
    names, deafness = frozenset(SPELLS_S.keys() & {kind}), 10.0 if kind == "deaf" else None
    return worlds.generate(names, seed, 0, DAYS, partial(make_shots, kind), deafness)


def run_world(kind, seed):
    """Return the counts with ties, and without."""
    with tempfile.TemporaryDirectory() as scratch:
        folder, found = Path(scratch), []
        write_world(generate(kind, seed), folder)
        world = load_world(folder)
        for ties in (("--ties", folder / "ties.csv"), ()):
            result = folder / f"result{len(found)}"
            call(*SOUNDFIX, "replay", folder / "reports.jsonl", "--out", result, "--workers=1", *ties)
            found.append(tally(world, load_feed(result / "locations.jsonl", world)))
    return found


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("kinds", nargs="*", default=KINDS, help=", ".join(KINDS))
    parser.add_argument("--seeds", type=int, default=4)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=4)
    args, rows = parser.parse_args(), [["Kind", "Ties", *COUNTS]]
    seeds = range(args.first_seed, args.first_seed + args.seeds)
    with ProcessPoolExecutor(args.jobs) as pool:
        started = {kind: [pool.submit(run_world, kind, seed) for seed in seeds] for kind in args.kinds}
        for kind, futures in started.items():
            for ties, each in zip(
                ("yes", "no"), zip(*(future.result() for future in futures), strict=True), strict=True
            ):
                rows.append([kind, ties, *(str(sum(counts[name] for counts in each)) for name in COUNTS)])
    print(markdown(rows))


if __name__ == "__main__":
    main()
