"""Counts the harm in one result. The counts of many worlds can be added up."""

from collections import Counter
from dataclasses import dataclass, field

import numpy as np

from bench.quiet_conditions.trial import ALERT_KINDS, LEAST_HEARERS
from soundfix.model.location import RegionState
from soundfix.model.report import Names
from soundfix.simulator.scoring.feed import RETRACTED, load_feed
from soundfix.simulator.scoring.maps import load_maps
from soundfix.simulator.scoring.verdicts import judge
from soundfix.simulator.world import NO_EVENT, read_lines

GROSS_M, GROSS_AXES = 50.0, 2.0
MARKED_WITHIN_S = 60.0  # of a shot's last receipt, for a degraded region to answer for it


@dataclass
class Tally:
    counts: Counter = field(default_factory=Counter)
    majors_m: list[float] = field(default_factory=list)
    """The semi-major axes of the shots' last lines."""

    def __add__(self, other):
        return Tally(self.counts + other.counts, self.majors_m + other.majors_m)


def is_gross(error_m, major_m):
    return (error_m > GROSS_M) & (error_m > GROSS_AXES * major_m)


def tally(world, result):
    """A shot counts if four arrays heard it, in any weather."""
    feed, regions = load_feed(result / "locations.jsonl", world), Names()
    maps = load_maps(result / "calibration.jsonl", world, feed.frames, regions)
    lines, verdicts, kinds = feed.lines, judge(world, feed, maps), np.array(world.roster.kinds.names)
    true_kinds, said_kinds = kinds[world.events["kind"]], kinds[lines["kind"]]
    shots = np.flatnonzero((true_kinds == "gunshot") & (world.num_direct() >= LEAST_HEARERS))

    line, sound = _accounts(world, feed)
    stands = (feed.next_line == len(lines)) & (lines["status"] != RETRACTED)
    is_covered = np.isfinite(verdicts.covered_s[shots])
    is_told = is_covered | np.isin(shots, sound[stands[line]])
    is_alerted = is_covered | np.isin(shots, sound[stands[line] & (said_kinds[line] == "gunshot")])
    is_right = verdicts.blend.copy()
    is_right[line[np.isin(true_kinds[sound], ALERT_KINDS)]] = True
    alerts = np.isin(said_kinds, ALERT_KINDS) & (lines["status"] != RETRACTED)

    gross = feed.located & is_gross(np.hypot(*verdicts.offset_m.T), lines["ellipse"][:, 0])
    were_right = lines["event"][feed.located & ~verdicts.missed]
    last_of_shots = feed.final & np.isin(feed.true_event, shots)
    num_located = len(np.unique(feed.true_event[last_of_shots]))
    counts = {
        "shots": len(shots),
        "silent": (~_are_marked(world, result, maps, regions, shots[~is_told])).sum(),
        "unalerted": (~is_alerted).sum(),
        "unlocated": (~is_covered & ~np.isin(shots, feed.true_event[feed.final])).sum(),
        "twins": last_of_shots.sum() - num_located,
        "false alerts": len(np.setdiff1d(lines["incident"][alerts], lines["incident"][is_right])),
        "ellipses": feed.located.sum(),
        "missed": (feed.located & verdicts.missed).sum(),
        "gross": gross.sum(),
        "rewritten": np.isin(lines["event"][feed.final & gross], were_right).sum(),
        "events": feed.first.sum(),
        "ghosts": len(np.unique(lines["event"][feed.located & verdicts.ghost])),
        "places lost": _most_places_lost(maps),
        "misplaced": max((each.wrong.sum() for each in maps), default=0),
    }
    majors_m = lines["ellipse"][last_of_shots, 0].tolist()
    return Tally(Counter({name: int(count) for name, count in counts.items()}), majors_m)


def _accounts(world, feed):
    """Return the pairs of a line and a sound that it tells of.

    A located line tells of its own sound. A line with no position may hold a volley, so it tells of
    each sound that gave it two reports.
    """
    sound = np.append(world.origins["event"], NO_EVENT)[feed.cited_report]
    cited = np.stack([feed.citing_line, sound])[:, ~feed.located[feed.citing_line] & (sound != NO_EVENT)]
    pairs, num_reports = np.unique(cited, axis=1, return_counts=True)
    own = np.flatnonzero(feed.located & (feed.true_event != NO_EVENT))
    return np.hstack([pairs[:, num_reports >= 2], [own, feed.true_event[own]]])


def _are_marked(world, result, maps, regions, shots):
    """Return for each shot whether a region of its hearers was `degraded` then, or soon after."""
    states = read_lines(result / "regions.jsonl", RegionState, optional=True)
    homes = {array: region for each in maps for array, region in each.arrays[["array", "region"]].tolist()}
    marked = np.zeros(len(shots), bool)
    for row, shot in enumerate(shots):
        reports = world.reports[world.origins["event"] == shot]
        # Arrays that never had a place belong to the regions that have none on any map.
        own = {homes.get(array) for array in reports["array"].tolist()}
        told = [each for each in states if regions.index.get(each.region) in own]
        from_s, until_s = reports["received_s"].min(), reports["received_s"].max() + MARKED_WITHIN_S
        before = {each.region: each for each in told if each.published <= from_s}
        during = [each for each in told if from_s < each.published <= until_s]
        marked[row] = any(each.state == "degraded" for each in (*before.values(), *during))
    return marked


def _most_places_lost(maps):
    """Return the most by which the number of placed arrays ever fell below its earlier best."""
    placed = Counter()
    for each in maps:
        placed[each.epoch] += len(each.arrays)
    sizes = np.array([0, *placed.values()])
    return (np.maximum.accumulate(sizes) - sizes).max()
