"""Scores the regions' states against the outages, spells and clock steps that truly happened."""

from collections.abc import Callable
from pathlib import Path

import numpy as np

from soundfix.model.arrays import Floats, Ints, Mask
from soundfix.model.location import RegionState
from soundfix.model.report import Names
from soundfix.simulator.laws import FALSE, SPELLS
from soundfix.simulator.scoring.figures import Figures, share
from soundfix.simulator.scoring.maps import Map
from soundfix.simulator.world import World, read_lines

_SAMPLE_S = 1.0
_TROUBLED_SHARE = 0.1  # of a region's arrays; one stepped clock among many is no excuse
_MENDING_S = 120.0  # after a clock step; the time that a moved array is allowed
_DEAFENING = 2.0  # a spell deafens an array whose stray reports come this many times as fast as usual
_MIN_CALM_S = 30.0  # with less time outside the spells, there is no usual rate

_Test = Callable[[Ints, Floats], Mask]
"""Of arrays and times, which are broadcast together."""


def region_figures(path: Path, world: World, maps: list[Map], regions: Names) -> Figures:
    """A region's arrays at any time are those that the newest calibration gave it."""
    states = read_lines(path, RegionState, optional=True)
    if not states or not maps:
        return {}
    time_s = np.arange(maps[0].published_s, world.header.end, _SAMPLE_S)
    down_share = _shares(world.cut_off, maps, len(regions), time_s)
    troubled = _shares(_troubles(world), maps, len(regions), time_s) >= _TROUBLED_SHARE
    degraded = np.zeros(down_share.shape, bool)
    for state in states:
        if state.region in regions.index:
            since = np.searchsorted(time_s, state.published)
            degraded[regions.index[state.region], since:] = state.state == "degraded"
    return {
        "regions.wrongly_degraded": share(degraded[(down_share < 0.5) & ~troubled]),
        "regions.troubled_degraded": share(degraded[troubled]),
        "regions.outage_unmarked_s": max(map(_longest_run_s, (down_share > 0.5) & ~degraded))
        if (down_share > 0.5).any()
        else np.nan,
    }


def _troubles(world: World) -> _Test:
    """Whether a spell is deafening an array, or its clock has lately stepped."""
    count, origins = len(world.roster.arrays), world.origins
    songs = world.bangs & world.events["optional"]
    stray = (origins["path"] == FALSE) | np.append(songs, False)[origins["event"]]
    array, onset_s = world.reports["array"][stray], origins["time_s"][stray]
    calm_s = _SAMPLE_S * np.sum(
        ~world.during(np.arange(world.header.start, world.header.end, _SAMPLE_S), *SPELLS)
    )
    calm = np.bincount(array[~world.during(onset_s, *SPELLS)], minlength=count)
    usual_hz = calm / calm_s if calm_s >= _MIN_CALM_S else np.zeros(count)
    spans = []
    for spell in world.header.spells:
        heard = np.bincount(array[(onset_s >= spell.since) & (onset_s <= spell.until)], minlength=count)
        deafened = heard > _DEAFENING * usual_hz * (spell.until - spell.since)
        spans.append((np.where(deafened, spell.since, np.inf), spell.until - spell.since))
    steps = world.changes[world.changes["change"] == "step"]
    while len(steps):
        first = np.unique(steps["array"], return_index=True)[1]
        stepped_s = np.full(count, np.inf)
        stepped_s[steps["array"][first]] = steps["time_s"][first]
        spans.append((stepped_s, _MENDING_S))
        steps = np.delete(steps, first)

    def troubled(array: Ints, time_s: Floats) -> Mask:
        found = np.zeros(np.broadcast(array, time_s).shape, bool)
        for from_s, length_s in spans:
            found |= (time_s >= from_s[array]) & (time_s <= from_s[array] + length_s)
        return found

    return troubled


def _shares(test: _Test, maps: list[Map], num_regions: int, time_s: Floats) -> Floats:
    """(regions, times): the share of each region's arrays that pass the test; NaN while it has none."""
    shares = np.full((num_regions, len(time_s)), np.nan)
    epochs_s = sorted({each.published_s for each in maps})
    until_s = dict(zip(epochs_s, [*epochs_s[1:], np.inf], strict=True))
    for each in maps:
        span = slice(*np.searchsorted(time_s, [each.published_s, until_s[each.published_s]]))
        for region in np.unique(each.arrays["region"]):
            members = each.arrays["array"][each.arrays["region"] == region]
            shares[region, span] = test(members[:, None], time_s[span]).mean(axis=0)
    return shares


def _longest_run_s(flags: Mask) -> float:
    edges = np.flatnonzero(np.diff(flags, prepend=False, append=False))
    return float((edges[1::2] - edges[::2]).max(initial=0)) * _SAMPLE_S
