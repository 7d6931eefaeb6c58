"""Decides of each line whether its ellipse holds the truth, and whether it is a ghost.

A bang is a point. A moving source is its track during the line's reports, and thunder is its channel.
Sounds on top of each other may be covered by a line that does not belong to them.
"""

from dataclasses import dataclass

import numpy as np
from scipy.sparse import csr_array
from scipy.spatial import KDTree

from soundfix.model.arrays import Floats, Ints, Mask
from soundfix.simulator.laws import DIRECT
from soundfix.simulator.scoring.alignment import offsets_on_earth, outside
from soundfix.simulator.scoring.feed import UNKNOWN, Feed
from soundfix.simulator.scoring.maps import Map
from soundfix.simulator.scoring.waits import PROMISE_S, third_report_s
from soundfix.simulator.world import NO_EVENT, World

ON_TOP_S = 0.15  # the gap between two sounds' times, plus the time that sound takes from one to the other
_LONGEST_FLASH_S = 5.0  # an aloft source that is over by then is a lightning channel, and not an aircraft
_TRACK_STEPS = 8  # points tried on each leg of a channel
_EMISSION_ROUNDS = 6  # each shrinks the error by the source's Mach number


@dataclass(frozen=True, slots=True, kw_only=True)
class Verdicts:
    offset_m: Floats  # (lines, 2) from the truth, or from the nearest point of its track; NaN if it has none
    missed: Mask  # by line; a ghost is a miss
    ghost: Mask  # by line
    blend: Mask  # by line: it belongs to no one sound, but covers those that gave most of its reports
    touched: Mask  # by line: its ellipse holds at least one point of its truth
    on_top: Mask  # by event
    covered_s: (
        Floats  # by event: when a line covered it, if it is on top of another and that was in time; or inf
    )


def judge(world: World, feed: Feed, maps: list[Map]) -> Verdicts:
    count = len(feed.lines)
    line, true_m, flash = _true_points(world, feed)
    point_offset_m = offsets(world, feed, maps, line, true_m)
    held = ~outside(feed.lines["ellipse"][line], point_offset_m)
    touched = np.bincount(line[held], minlength=count) > 0
    whole = touched & (np.bincount(line[~held & ~flash], minlength=count) == 0)
    order = np.lexsort((np.hypot(*point_offset_m.T), line))
    nearest = order[np.diff(line[order], prepend=-1) != 0]
    offset_m = np.full((count, 2), np.nan)
    offset_m[line[nearest]] = point_offset_m[nearest]

    on_top, blend, covered_s = _covers(world, feed, maps)
    return Verdicts(
        offset_m=offset_m,
        missed=~whole & ~blend,
        ghost=(feed.true_event == NO_EVENT) & ~blend,
        blend=blend,
        touched=touched,
        on_top=on_top,
        covered_s=covered_s,
    )


def offsets(
    world: World, feed: Feed, maps: list[Map], line: Ints, true_m: Floats, *, scaled: bool = False
) -> Floats:
    """(n, 2) metres from each true point to its located line, in the axes of the line's ellipse.

    An untied line is judged by its frame's newest map that is no newer than the epoch it was solved in,
    or else by the first. Lines of a frame with no map get NaN. `scaled` is never for judging an ellipse.
    """
    lines = feed.lines[line]
    offset_m = offsets_on_earth(world, lines["lon_lat"], true_m)
    untied = np.isnan(lines["lon_lat"]).any(axis=1)
    for frame in np.unique(lines["frame"][untied]):
        own = [each for each in maps if each.frame == frame]
        rows = np.flatnonzero(untied & (lines["frame"] == frame))
        newest = np.searchsorted([each.epoch for each in own[1:]], lines["solved_epoch"][rows], side="right")
        for number, each in enumerate(own):
            judged, fit = rows[newest == number], each.similarity if scaled else each.alignment
            offset_m[judged] = (lines["position_m"][judged] - fit.apply(true_m[judged]))[:, :2] / fit.scale
    return offset_m


def _true_points(world: World, feed: Feed) -> tuple[Ints, Floats, Mask]:
    """Located lines, repeated for each (n, 3) point of their truth, and whether any one point will do."""
    real = np.flatnonzero(feed.located & (feed.true_event != NO_EVENT))
    tracked = np.isin(feed.true_event[real], list(world.tracks))
    plain = real[~tracked]
    parts = [(plain, world.events["position_m"][feed.true_event[plain]], np.zeros(len(plain), bool))]
    for line in real[tracked].tolist():
        event = int(feed.true_event[line])
        track = world.tracks[event]
        flash = world.events["sort"][event] == "aloft" and np.ptp(track[:, 0]) < _LONGEST_FLASH_S
        if flash:
            steps = np.linspace(0, len(track) - 1, _TRACK_STEPS * (len(track) - 1) + 1)
            points_m = _along(np.arange(len(track), dtype=np.float64), track, steps)
        else:
            emitted_s = _emitted_s(world, feed, line, event)
            between = (track[:, 0] > emitted_s.min()) & (track[:, 0] < emitted_s.max())
            points_m = _along(track[:, 0], track, np.append(track[between, 0], emitted_s))
        parts.append((np.full(len(points_m), line), points_m, np.full(len(points_m), flash)))
    lines, true_m, flashes = (np.concatenate(column) for column in zip(*parts, strict=True))
    return lines, true_m, flashes


def _along(knots: Floats, track: Floats, at: Floats) -> Floats:
    return np.column_stack([np.interp(at, knots, axis_m) for axis_m in track.T[1:]])


def _emitted_s(world: World, feed: Feed, line: int, event: int) -> Floats:
    """When the sound behind each of the line's reports of this source left it. Echoes do only if all are."""
    rows = feed.cited_report[slice(*np.searchsorted(feed.citing_line, [line, line + 1]))]
    origins = world.origins[rows[rows != UNKNOWN]]
    origins = origins[origins["event"] == event]
    direct = origins["path"] == DIRECT
    origins, track = origins[direct | ~direct.any()], world.tracks[event]
    listener_m = world.placements["position_m"][origins["placement"]]
    emitted_s: Floats = origins["time_s"]
    for _ in range(_EMISSION_ROUNDS):
        range_m = np.linalg.norm(_along(track[:, 0], track, emitted_s) - listener_m, axis=1)
        emitted_s = origins["time_s"] - range_m / world.events["speed_mps"][event]
    return emitted_s


def _pairs_on_top(world: World) -> Ints:
    """(n, 2) pairs of bangs, both of which somebody reported."""
    heard = np.flatnonzero(world.bangs & np.isin(np.arange(len(world.events)), world.origins["event"]))
    events = world.events[heard]
    points = np.column_stack([events["time_s"], events["position_m"] / events["speed_mps"].max(initial=1)])
    pairs = KDTree(points).query_pairs(ON_TOP_S, output_type="ndarray")
    one, other = events[pairs[:, 0]], events[pairs[:, 1]]
    travel_s = np.linalg.norm(one["position_m"] - other["position_m"], axis=1) / one["speed_mps"]
    on_top: Ints = heard[pairs[np.abs(one["time_s"] - other["time_s"]) + travel_s <= ON_TOP_S]]
    return on_top


def _covers(world: World, feed: Feed, maps: list[Map]) -> tuple[Mask, Mask, Floats]:
    """Which events are on top of another, which lines are blends, and when each such event was covered.

    A line is of a sound's moment if that sound and those on top of it gave more than half of its reports.
    That does not depend on the service's clock, which is only as good as the radio's delays.
    """
    num_events, num_lines = len(world.events), len(feed.lines)
    pairs = _pairs_on_top(world)
    stacked = np.unique(pairs)
    one, other = np.concatenate([pairs, pairs[:, ::-1], np.column_stack([stacked, stacked])]).T
    together = csr_array((np.ones(len(one)), (one, other)), shape=(num_events, num_events))
    cited = np.append(world.origins["event"], NO_EVENT)[feed.cited_report]
    used = np.isin(cited, stacked) & feed.located[feed.citing_line]
    votes = csr_array((np.ones(used.sum()), (feed.citing_line[used], cited[used])), (num_lines, num_events))
    num_cited = np.bincount(feed.citing_line, minlength=num_lines)

    moments = (votes @ together).tocoo()
    most = 2 * moments.data > num_cited[moments.row]
    line, event = moments.row[most].astype(np.int64), moments.col[most].astype(np.int64)
    offset_m = offsets(world, feed, maps, line, world.events["position_m"][event])
    held = ~outside(feed.lines["ellipse"][line], offset_m)
    line, event = line[held], event[held]

    holds = csr_array((np.ones(len(line)), (line, event)), shape=votes.shape)
    blend = (feed.true_event == NO_EVENT) & (2 * (votes * holds).sum(axis=1) > num_cited)
    covered_s = np.full(num_events, np.inf)
    np.minimum.at(covered_s, event, feed.lines["seen_s"][line])
    covered_s[~(covered_s - third_report_s(world) <= PROMISE_S)] = np.inf
    return np.isin(np.arange(num_events), stacked), blend, covered_s
