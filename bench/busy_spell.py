"""Replay a quiet site with fixes that has one spell at peak, beside the same site without it.

    python -m bench.busy_spell --arrays 120 --seeds 3 --first-seed 1000 --keep worlds
    python -m bench.busy_spell spell silent --python ../other/.venv/bin/python --keep worlds

The worlds are both generators' `field`. Each case leaves some of their reports out.

    spell     none
    calm      those of the spell
    onset     those of birdsong, and all after the spell's first two minutes
    fresh     all but the spell's, so that a new site begins in it
    silent    the heartbeats
    birdsong  all from before the birdsong, so that a new site begins in it

"Ready" is the time from the spell's start until nine sounds in ten, of each 10 s, are located within 10 s.
"Lineless" is the share of its first 20 s's sounds that no line cites within a minute. "After" is of the shots
from an hour after the spell. "Map" is the time from the first report to the first epoch with a placement.
"""

import argparse
import json
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from itertools import compress, product
from pathlib import Path

import numpy as np

from bench.scenarios import GENERATORS, call
from soundfix.simulator.scoring.feed import RETRACTED, load_feed
from soundfix.simulator.scoring.verdicts import judge
from soundfix.simulator.world import NO_EVENT, load_world

CASES = ("spell", "calm", "onset", "fresh", "silent", "birdsong")
BIN_S, LINE_S, FIRST_S, AFTER_S = 10.0, 60.0, 20.0, 3600.0


def spell_of(world):
    """Return when the spell at peak begins and ends."""
    times_s = np.sort(world.events["time_s"])
    times_s = times_s[~world.during(times_s, "rain", "birdsong")]
    dense = np.flatnonzero(times_s[20:] - times_s[:-20] < 30)
    dense = dense[np.abs(times_s[dense] - np.median(times_s[dense])) < 900]
    dense = dense[np.argmax(np.diff(times_s)[dense] < 3) :]
    return times_s[dense[0]], times_s[dense[-1] + 20]


def cut(whole, folder, case):
    """Write a case's world, and return the times of its spell."""
    world = load_world(whole)
    from_s, until_s = spell_of(world)
    origins = [json.loads(line) for line in (whole / "truth" / "origins.jsonl").read_text().splitlines()]
    is_beat = np.array([each["path"] == "heartbeat" for each in origins])
    times_s = np.array([each["time"] for each in origins])
    birds_s = next(spell.since for spell in world.header.spells if spell.what == "birdsong")
    kept = {
        "spell": np.ones(len(origins), bool),
        "calm": is_beat | (times_s < from_s) | (times_s > until_s + BIN_S),
        "onset": (times_s < from_s + 2 * LINE_S) & ~world.during(times_s, "birdsong"),
        "fresh": (times_s > from_s) & (times_s < until_s),
        "silent": ~is_beat,
        "birdsong": (times_s > birds_s + LINE_S) & (times_s < birds_s + AFTER_S),
    }[case]
    (folder / "truth").mkdir(parents=True, exist_ok=True)
    for path in (*whole.glob("*.*"), *whole.glob("truth/*")):
        lines = path.read_text().splitlines(True)
        is_cut = path.name in ("reports.jsonl", "origins.jsonl")
        (folder / path.relative_to(whole)).write_text("".join(compress(lines, kept) if is_cut else lines))
    return from_s, until_s


def onset(world, feed, verdicts, from_s, until_s):
    lines, times_s = feed.lines, world.events["time_s"]
    located_s, told_s = np.append(verdicts.covered_s, np.inf), np.full(len(times_s) + 1, np.inf)
    np.minimum.at(located_s, feed.true_event[feed.located], lines["published_s"][feed.located])
    sounds = np.append(world.origins["event"], NO_EVENT)[feed.cited_report]
    np.minimum.at(told_s, sounds, lines["published_s"][feed.citing_line])
    counted = np.flatnonzero((world.num_direct() >= 4) & (times_s >= from_s) & (times_s <= until_s))
    if len(counted) < 20:
        return ""
    bins, is_prompt = (times_s[counted] - from_s) // BIN_S, located_s[counted] < times_s[counted] + BIN_S
    shares = np.bincount(bins.astype(int), is_prompt) / np.bincount(bins.astype(int)).clip(1)
    ready_s = BIN_S * (np.flatnonzero(shares[:-1] < 0.9).max(initial=-1) + 1)
    first = counted[times_s[counted] < from_s + FIRST_S]
    lineless = np.minimum(told_s, located_s)[first] > times_s[first] + LINE_S
    own = feed.located & (lines["time_s"] >= from_s) & (lines["time_s"] <= until_s)
    told = np.unique([feed.true_event[own], lines["event"][own]], axis=1)[0]
    num_twins = np.sum(np.bincount(told[told != NO_EVENT]) > 1)
    return (
        f"ready {ready_s:.0f} s {(100 * shares[:6]).round().astype(int).tolist()}; "
        f"lineless {lineless.sum()}/{len(first)}; misses {verdicts.missed[own].mean():.1%}; "
        f"ghosts {len(set(lines['event'][own & verdicts.ghost]))}, twins {num_twins} of {len(counted)}; "
        f"major {np.median(lines['ellipse'][own & feed.final, 0]):.1f} m; "
    )


def run(folder, name, generator, case, seed, python):
    whole = folder / f"{generator}-{seed}"
    from_s, until_s = cut(whole, folder := folder / f"{generator}-{seed}-{case}-{name}", case)
    began_s, result = time.monotonic(), folder / "result"
    options = "--out", result, "--ties", folder / "ties.csv", "--workers=1"
    call(python, "-m", "soundfix", "replay", folder / "reports.jsonl", *options)
    world = load_world(folder)
    feed = load_feed(result / "locations.jsonl", world)
    verdicts, lines = judge(world, feed, []), feed.lines
    epochs = [json.loads(line) for line in (result / "calibration.jsonl").read_text().splitlines()]
    epochs = [each for each in epochs if each.get("frame")]
    first_s = min(each["published"] for each in epochs) - world.reports["received_s"][0]
    frames = " ".join(dict.fromkeys(each["frame"] for each in epochs))
    is_shot = np.array(world.roster.kinds.names)[world.events["kind"]] == "gunshot"
    shots = np.flatnonzero(is_shot & (world.num_direct() >= 4) & (world.events["time_s"] > until_s + AFTER_S))
    later = feed.located & (lines["time_s"] > until_s + AFTER_S) & (lines["status"] != RETRACTED)
    final = feed.final & np.isin(feed.true_event, shots)
    after = (
        f"after: {len(set(feed.true_event[final]))}/{len(shots)} located, "
        f"{verdicts.missed[later].sum()}/{later.sum()} missed, "
        f"major {np.median(lines['ellipse'][final, 0]):.1f} m, "
        f"error {np.median(np.hypot(*verdicts.offset_m[final].T)):.1f} m; "
        if final.any()
        else ""
    )
    return (
        f"{generator} {seed} {case}: {frames}; map {first_s:.0f} s; "
        f"all ghosts {len(set(lines['event'][feed.located & verdicts.ghost]))}; "
        f"{onset(world, feed, verdicts, from_s, until_s)}{after}{time.monotonic() - began_s:.0f} s"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="*", default=CASES)
    parser.add_argument("--arrays", type=int, default=120)
    parser.add_argument("--days", type=float, default=2)
    parser.add_argument("--seeds", type=int, default=1)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=3)
    parser.add_argument("--python", default=sys.executable, help="that of the release to replay with")
    parser.add_argument("--name", default="here", help="of that release, for its results' folders")
    parser.add_argument("--keep", type=Path, help="keep the worlds and results in this folder")
    given = parser.parse_args()
    seeds = range(given.first_seed, given.first_seed + given.seeds)
    with tempfile.TemporaryDirectory() as scratch, ProcessPoolExecutor(given.jobs) as pool:
        folder = given.keep or Path(scratch)
        size = "--arrays", given.arrays, "--duration", given.days * 86_400
        for generator, seed in product(GENERATORS, seeds):
            if not (whole := folder / f"{generator}-{seed}").exists():
                call(*GENERATORS[generator], "field", "--seed", seed, *size, "--out", whole)
        runs = product(GENERATORS, given.cases, seeds)
        for each in [pool.submit(run, folder, given.name, *each, given.python) for each in runs]:
            print(each.result(), flush=True)


if __name__ == "__main__":
    main()
