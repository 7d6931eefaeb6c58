"""Replays one world as a user would, and counts what went wrong from its onset on."""

import json
from collections import Counter
from dataclasses import dataclass, field

import numpy as np

from bench.quiet_conditions.alone import locate_alone
from bench.quiet_conditions.worlds import FIRST_ONSET_S, generate, settled
from bench.scenarios import SOUNDFIX, call
from bench.second_world.folder import write_world
from bench.second_world.scenarios import DAY_S
from soundfix.model.report import Names
from soundfix.simulator.scoring.feed import RETRACTED, load_feed
from soundfix.simulator.scoring.maps import load_maps
from soundfix.simulator.scoring.verdicts import judge
from soundfix.simulator.scoring.waits import PROMISE_S, first_seen_s, third_report_s
from soundfix.simulator.world import NO_EVENT, load_world

LEAST_HEARERS = 4
ALERT_KINDS = ["gunshot", "chainsaw"]
BOUT_S = 30.0  # shots that follow each other within this are one bout, and a noise reaches this far
LIMITS = {
    "missed": ("ellipses", 0.05),
    "ghosts": ("events", 0.005),
    "unlocated": ("shots", 0.05),
    "no_line": ("shots", 0.01),
    "unwarned": ("shots", 0.0),
}
"""For each count of faults: what it is a share of, and the most that the share may be."""


@dataclass
class Tally:
    """Counts that can be added up over worlds."""

    counts: Counter = field(default_factory=Counter)
    majors_m: list[float] = field(default_factory=list)
    """The semi-major axes of the shots' last lines."""
    first_majors_m: list[float] = field(default_factory=list)
    """Those of their first lines that have a position."""

    def __add__(self, other):
        majors_m = self.majors_m + other.majors_m, self.first_majors_m + other.first_majors_m
        return Tally(self.counts + other.counts, *majors_m)

    def share(self, name):
        return self.counts[name] / max(self.counts[LIMITS[name][0]], 1)

    @property
    def failures(self):
        return [name for name, (_, most) in LIMITS.items() if self.share(name) > most]


def run_trial(folder, condition, seed, calm_days, days, way="replay"):
    names = settled(condition, seed)
    write_world(generate(names, seed, calm_days, days), folder)
    options = "--out", folder / "result", "--ties", folder / "ties.csv", "--workers=1"
    if way == "alone":
        locate_alone(folder, folder / "result")
    else:
        call(*SOUNDFIX, "replay", folder / "reports.jsonl", *options)
    return tally(
        folder,
        calm_days,
        is_locatable="swapped" not in names,
        is_mirrored="mirrored" in names and way != "alone",
    )


def tally(folder, calm_days, is_locatable=True, is_mirrored=False):
    """Unless the world `is_locatable`, a line with no position will do for a shot."""
    world = load_world(folder)
    onset_s = world.header.start + FIRST_ONSET_S + calm_days * DAY_S
    feed = load_feed(folder / "result" / "locations.jsonl", world)
    # A mirrored site rightly has no latitudes, so its lines are judged by the maps of their frames.
    path = folder / "result" / "calibration.jsonl"
    maps = load_maps(path, world, feed.frames, Names()) if is_mirrored else []
    lines, events, verdicts = feed.lines, world.events, judge(world, feed, maps)
    kinds = np.array(world.roster.kinds.names)
    is_shot = (kinds[events["kind"]] == "gunshot") & (world.num_direct() >= LEAST_HEARERS)
    shots = np.flatnonzero(is_shot & (events["time_s"] > onset_s))
    shots = shots[~_in_noise(world, events["time_s"][shots])]

    counted = (lines["published_s"] > onset_s) & (lines["status"] != RETRACTED)
    located, unplaced = counted & feed.located, counted & ~feed.located
    # A line with no position may hold a volley, so it stands for each sound that gave it two reports.
    sound = np.append(world.origins["event"], NO_EVENT)[feed.cited_report]
    cited = np.stack([feed.citing_line, sound])[:, unplaced[feed.citing_line] & (sound != NO_EVENT)]
    pairs, num_reports = np.unique(cited, axis=1, return_counts=True)
    telling, told = pairs[:, num_reports >= 2]
    is_loud = np.append(np.isin(kinds[events["kind"]], ALERT_KINDS), False)
    is_right = is_loud[feed.true_event] | verdicts.blend
    is_right[telling[is_loud[told]]] = True
    is_ghost = verdicts.ghost & ~is_right

    is_found = np.isin(shots, feed.true_event[feed.final]) | np.isfinite(verdicts.covered_s[shots])
    standing = lines["incident"][(feed.next_line == len(lines)) & (lines["status"] != RETRACTED)]
    is_told = is_found | np.isin(shots, told[np.isin(lines["incident"][telling], standing)])
    alerts = counted & np.isin(kinds[lines["kind"]], ALERT_KINDS)
    waits_s = first_seen_s(world, feed, feed.located) - third_report_s(world)
    counts = {
        "shots": len(shots),
        "prompt": (waits_s[shots] <= PROMISE_S).sum(),
        "located": is_found.sum(),
        "unlocated": (~(is_found if is_locatable else is_told)).sum(),
        "no_line": (~is_told).sum(),
        "ellipses": located.sum(),
        "missed": (located & verdicts.missed).sum(),
        "events": len(np.unique(lines["event"][counted])),
        "ghosts": len(np.unique(lines["event"][counted & is_ghost])),
        "false_alerts": len(np.setdiff1d(lines["incident"][alerts], lines["incident"][is_right])),
    }
    states = [json.loads(line) for line in (folder / "result" / "regions.jsonl").read_text().splitlines()]
    received_s = np.zeros(len(events) + 1)
    np.maximum.at(received_s, world.origins["event"], world.reports["received_s"])
    is_healthy = np.array([_are_healthy(states, at_s + 2 * BOUT_S) for at_s in received_s[shots]], bool)
    counts["unwarned"] = (is_healthy & _loses_most(events["time_s"][shots], is_found)).sum()
    counts["warned"] = (~is_healthy).sum()
    majors_m = lines["ellipse"][feed.final & np.isin(feed.true_event, shots), 0]
    of_shots = np.flatnonzero(feed.located & np.isin(feed.true_event, shots))
    firsts_m = lines["ellipse"][of_shots[np.unique(feed.true_event[of_shots], return_index=True)[1]], 0]
    counted = Counter({name: int(count) for name, count in counts.items()})
    return Tally(counted, majors_m.tolist(), firsts_m.tolist())


def _in_noise(world, time_s):
    """Return which times lie in rain or birdsong, or while an engine runs or thunder rolls."""
    spans_s = [(spell.since, spell.until) for spell in world.header.spells]
    spans_s += world.events[~world.bangs][["time_s", "until_s"]].tolist()
    from_s, until_s = np.reshape(spans_s, (-1, 2)).T
    return ((time_s[:, None] > from_s - BOUT_S) & (time_s[:, None] < until_s + BOUT_S)).any(axis=1)


def _loses_most(time_s, is_found):
    """Return the shots of each bout that is lost whole, as are at least two of the four before it."""
    bout = np.cumsum(np.diff(time_s, prepend=-np.inf) > BOUT_S) - 1
    is_lost = np.bincount(bout, is_found, 1) == 0
    return (is_lost & (np.convolve(is_lost, np.ones(5))[: len(is_lost)] >= 3))[bout]


def _are_healthy(states, time_s):
    newest = {state["region"]: state for state in states if state["published"] <= time_s}
    return {state["state"] for state in newest.values() if "frame" in state} == {"healthy"}
