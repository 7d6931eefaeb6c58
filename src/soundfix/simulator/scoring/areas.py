"""Scores the site area by area, since its average can hide ground where most ellipses miss.

An area is a cell of a k-d tree over the true sounds, so all areas hold about equally many, and those of a
crowd are small. The worst one is the area with the largest share of misses.
"""

from collections.abc import Sequence
from dataclasses import replace
from operator import itemgetter

import numpy as np
from scipy.spatial import KDTree

from soundfix.model.arrays import Floats, Ints
from soundfix.simulator.scenario import ARRAYS_PER_KM2, PEAK_EVENTS_PER_ARRAY_S
from soundfix.simulator.scoring.answers import recalled_events
from soundfix.simulator.scoring.feed import UNKNOWN, Feed
from soundfix.simulator.scoring.figures import Figures, median, prefixed, share
from soundfix.simulator.scoring.verdicts import Verdicts
from soundfix.simulator.world import NO_EVENT, World

LEAST_SOUNDS = 500
"""In an area. One saw makes up to 60 sounds that can all miss together, so fewer would judge its luck."""
# A sound's density is taken over this radius, which is about the distance between two arrays.
_DENSITY_RADIUS_M = 300.0
# An area's density is the median of about this many of its sounds'.
_DENSITY_SAMPLES = 50
_PEAK_HZ_PER_M2 = PEAK_EVENTS_PER_ARRAY_S * ARRAYS_PER_KM2 / 1e6


def judge_areas(world: World, feed: Feed, verdicts: Verdicts, since_s: float) -> list[Figures]:
    """Return each area's figures, if the site has two areas or more. The cold start ends at `since_s`."""
    events, located = world.events, np.flatnonzero(feed.located)
    heard = np.flatnonzero((world.num_direct() >= 3) & ~events["optional"])
    if len(heard) < 2 * LEAST_SOUNDS or not len(located):
        return []
    sounds = KDTree(events["position_m"][heard, :2])
    area_of_sound = split_into_areas(sounds.data)
    area_of_line = area_of_sound[sounds.query(_true_places_m(world, feed)[located])[1]]
    peak_count = _PEAK_HZ_PER_M2 * np.pi * _DENSITY_RADIUS_M**2 * np.ptp(events["time_s"])
    # A sound at a tile's edge may have been located by a line that the next tile counts.
    recalled = recalled_events(world, replace(feed, counted=np.True_), verdicts)[1]
    final, areas = feed.final, []
    for area in np.unique(area_of_line):
        lines, own = located[area_of_line == area], heard[area_of_sound == area]
        # Where little was located, as under a map that never formed, recall is the figure that fails.
        if len(lines) >= LEAST_SOUNDS:
            sample_m = events["position_m"][own[:: len(own) // _DENSITY_SAMPLES], :2]
            near = sounds.query_ball_point(sample_m, _DENSITY_RADIUS_M, return_length=True)
            figures = {
                "misses": share(verdicts.missed[lines]),
                "recall": share(recalled[own[events["until_s"][own] >= since_s]]),
                "semi_major_m": median(feed.lines["ellipse"][lines[final[lines]], 0]),
                "density": median(near / peak_count),
            }
            areas.append({name: float(value) for name, value in figures.items()})
    return areas


def area_figures(areas: Sequence[Figures]) -> Figures:
    """Return the figures of the area with the most misses, and of the one with the densest sounds."""
    worst, busiest = (max(areas, key=itemgetter(name), default={}) for name in ("misses", "density"))
    return prefixed("worst_area", worst) | prefixed("busiest_area", busiest)


def split_into_areas(places_m: Floats) -> Ints:
    """Number the areas of (n, 2) places, halving each across its longer side while both halves are enough."""
    area, parts = np.zeros(len(places_m), np.int64), [np.arange(len(places_m))]
    while len(parts[0]) >= 2 * LEAST_SOUNDS:
        ordered = (rows[np.argsort(places_m[rows, places_m[rows].std(axis=0).argmax()])] for rows in parts)
        parts = sorted((half for rows in ordered for half in np.array_split(rows, 2)), key=len)
    for number, rows in enumerate(parts):
        area[rows] = number
    return area


def _true_places_m(world: World, feed: Feed) -> Floats:
    """Return (lines, 2) places. A ghost's is amid the sounds, or the arrays, that made its reports."""
    known = feed.cited_report != UNKNOWN
    line, origins = feed.citing_line[known], world.origins[feed.cited_report[known]]
    made_m = np.where(
        (origins["event"] != NO_EVENT)[:, None],
        world.events["position_m"][origins["event"], :2],
        world.placements["position_m"][origins["placement"], :2],
    )
    amid_m = np.zeros((len(feed.lines), 2))
    np.add.at(amid_m, line, made_m / np.bincount(line)[line, None])
    real = feed.true_event != NO_EVENT
    return np.where(real[:, None], world.events["position_m"][feed.true_event, :2], amid_m)
