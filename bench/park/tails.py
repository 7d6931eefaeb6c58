"""Who was last: when each district's sounds came on time, after the start and after a fault."""

import numpy as np

from soundfix.simulator.scoring import waits
from soundfix.simulator.scoring.tiles import WINDOW_S

WAIT = np.dtype([("third_s", "f8"), ("published_s", "f8"), ("seen_s", "f8")])
SOUNDS_A_STEP = 40  # A district is on time from the first run of these in which nine in ten are, for good.
PLACES = (50, 90, 100)


def waits_of(world, feed, sounds):
    """For the sounds that three arrays heard: when the third report came, and the first location."""
    table = np.zeros(len(world.events), WAIT)
    table["third_s"] = waits.third_report_s(world)
    table["seen_s"] = waits.first_seen_s(world, feed, feed.located)
    table["published_s"] = np.inf
    lines = feed.located & (feed.true_event >= 0)
    np.minimum.at(table["published_s"], feed.true_event[lines], feed.lines["published_s"][lines])
    return np.sort(table[sounds & ~np.isnan(table["third_s"])], order="third_s")


def summarise(folder, start_s, end_s, fault_s=None):
    tiles = {int(path.stem): np.load(path) for path in (folder / "waits").glob("*.npy")}
    print("\nfrom_s  third report to published, and on to the feed: p50 p99 ms; districts' p99: 50% 90% last")
    for since_s in np.arange(start_s, end_s, WINDOW_S):
        parts = [_during(each, since_s, min(since_s + WINDOW_S, end_s)) for each in tiles.values()]
        found = np.concatenate(parts)
        found = found[np.isfinite(found["seen_s"])]
        stages = found["published_s"] - found["third_s"], found["seen_s"] - found["published_s"]
        slowest_s = [_at(each["seen_s"] - each["third_s"], 99) for each in parts]
        row = [_at(stage, at) for stage in stages for at in (50, 99)] + [_at(slowest_s, at) for at in PLACES]
        print(f"{since_s - start_s:6.0f}", *(f"{1000 * each:7.0f}" for each in row))
    _print_phase("On time after the start", _on_time_s, tiles, start_s, fault_s or end_s)
    if fault_s:
        _print_phase("On time after the fault", _on_time_s, tiles, fault_s, end_s)
        _print_phase("Longest stall at the fault", _stall_s, tiles, fault_s - 1, fault_s + WINDOW_S)


def _print_phase(name, measure, tiles, since_s, until_s):
    taken_s = {tile: measure(_during(each, since_s, until_s), since_s) for tile, each in tiles.items()}
    last = sorted(taken_s, key=taken_s.get)[-3:]
    spread = ", ".join(f"{at}% {_at(list(taken_s.values()), at):.1f} s" for at in PLACES)
    load = {tile: round(len(_during(tiles[tile], since_s, until_s)) / (until_s - since_s)) for tile in last}
    print(f"{name}, by district: {spread}. The last, with their sounds a second: {load}")


def _on_time_s(table, since_s):
    if len(table) < SOUNDS_A_STEP:
        return 0.0
    prompt = table["seen_s"] - table["third_s"] <= waits.PROMISE_S
    late = np.flatnonzero(np.convolve(prompt, np.ones(SOUNDS_A_STEP), "valid") < 0.9 * SOUNDS_A_STEP)
    if not len(late):
        return 0.0
    after = late[-1] + SOUNDS_A_STEP
    return np.inf if after >= len(table) else table["third_s"][after - SOUNDS_A_STEP // 10] - since_s


def _stall_s(table, _):
    """The longest that a sound waited with no first location coming from anywhere in its district."""
    found = table[np.isfinite(table["seen_s"])]
    seen_s = np.sort(found["seen_s"])
    next_s = seen_s[seen_s.searchsorted(found["third_s"]).clip(max=len(seen_s) - 1)]
    return (next_s - found["third_s"]).max(initial=0.0)


def _during(table, since_s, until_s):
    return table[slice(*table["third_s"].searchsorted([since_s, until_s]))]


def _at(values, percent):
    return np.percentile(values, percent, method="higher") if len(values) else np.nan
