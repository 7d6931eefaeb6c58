"""Scores a site tile by tile, by the rules for a whole one, and puts the tiles' figures together.

A tile sees more than it counts. Each sound, each published event and each report is counted by one tile.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np

from soundfix.model.arrays import Floats, Ints, Mask
from soundfix.simulator.oracle import oracle_fixes
from soundfix.simulator.scoring import answers, waits
from soundfix.simulator.scoring.areas import area_figures, judge_areas
from soundfix.simulator.scoring.borders import border_figures
from soundfix.simulator.scoring.feed import Feed
from soundfix.simulator.scoring.figures import Figures, Percentile, Share, percentile, prefixed, share
from soundfix.simulator.scoring.maps import Map
from soundfix.simulator.scoring.order import order_figures
from soundfix.simulator.scoring.verdicts import judge
from soundfix.simulator.world import NO_EVENT, World

WINDOW_S = 30.0
_MOST_VALUES = 5000  # kept of a tile's, evenly by rank, so a percentile is right to a 5,000th of the ranks
_ORACLE_SOUNDS = 5000  # a tile; the oracle is slow, and only its medians are used


@dataclass(frozen=True, slots=True, kw_only=True)
class Counted:
    """What one tile answers for. It must see every report that concerns these, and every such line."""

    sounds: Mask
    lines: Mask  # all of a published event's, or none
    reports: Mask


@dataclass(frozen=True, slots=True, kw_only=True)
class Tally:
    """One tile's part of each figure."""

    counts: Figures
    shares: dict[str, tuple[float, int]]  # the share, and of how many
    percentiles: dict[str, tuple[float, Floats, int]]  # which one, values evenly by rank, and of how many
    areas: list[Figures]


def tally(world: World, feed: Feed, maps: list[Map], counted: Counted, since_s: float, homes: Ints) -> Tally:
    """The cold start ends at `since_s`, and `homes` are as `homes_of` gives them."""
    verdicts = judge(world, feed, maps)
    own_lines = replace(feed, counted=counted.lines)
    of_own_sounds = np.append(counted.sounds, False)[feed.true_event]
    own_sounds = replace(feed, true_event=np.where(of_own_sounds, feed.true_event, NO_EVENT))
    events = world.events.copy()
    events["optional"] |= ~counted.sounds
    owed = replace(world, events=events)
    step = 1 + int(counted.sounds.sum()) // _ORACLE_SOUNDS
    oracle = oracle_fixes(world, counted.sounds & (np.arange(len(events)) % step == 0))
    twins = answers.ghost_figures(world, own_sounds, verdicts)
    of_sounds = answers.accuracy_figures(world, own_sounds, maps, verdicts.offset_m, oracle)
    figures = {
        "tied": share(~np.isnan(feed.lines["lon_lat"][own_lines.located, 0])),
        **answers.miss_figures(world, own_lines, verdicts),
        **answers.ghost_figures(world, own_lines, verdicts),
        **{name: value for name, value in twins.items() if name.startswith("twins.")},
        **answers.recall_figures(owed, feed, verdicts, since_s),
        **answers.accuracy_figures(world, own_lines, maps, verdicts.offset_m, oracle),
        **{name: value for name, value in of_sounds.items() if name.startswith("oracle.")},
        **border_figures(world, own_lines, verdicts, homes),
        **waits.wait_figures(owed, feed, events["time_s"] >= since_s, verdicts.covered_s),
        **_window_figures(world, feed, counted.sounds),
    }
    # These are picked from other figures, or depend on the order of the whole feed.
    for name in ("misses.worst_kind", "misses.worst_own", "recall.spell", "wait.longest_gap_s"):
        del figures[name]
    counts = {"lines": float(counted.lines.sum()), "events": float(own_lines.first.sum())}
    received = np.histogram(world.reports["received_s"][counted.reports], window_edges_s(world))[0]
    counts |= {f"window.{number}.reports": float(count) for number, count in enumerate(received)}
    return Tally(
        areas=judge_areas(owed, own_lines, verdicts, since_s),
        counts=counts | order_figures(world, own_lines, counted.reports),
        shares={name: (float(each), each.count) for name, each in figures.items() if isinstance(each, Share)},
        percentiles={
            name: (each.percent, _thinned(each.values), len(each.values))
            for name, each in figures.items()
            if isinstance(each, Percentile)
        },
    )


def window_edges_s(world: World) -> Floats:
    return np.append(np.arange(world.header.start, world.header.end, WINDOW_S), world.header.end)


def _window_figures(world: World, feed: Feed, sounds: Mask) -> Figures:
    """Waits by the half minute of the third report, cold start included and with no covering."""
    third_s = waits.third_report_s(world)[sounds]
    wait_s = waits.first_seen_s(world, feed, feed.located)[sounds] - third_s
    edges_s = window_edges_s(world)
    window = edges_s.searchsorted(third_s, side="right") - 1
    figures: Figures = {}
    for number in range(len(edges_s) - 1):
        own_s = wait_s[window == number]
        within = {"located": share(np.isfinite(own_s)), "within_2s": share(own_s <= waits.PROMISE_S)}
        spread = {"p50_s": percentile(own_s, 50), "p99_s": percentile(own_s, 99)}
        figures |= prefixed(f"window.{number}", within | spread)
    return figures


def _thinned(values: Floats) -> Floats:
    kept = min(len(values), _MOST_VALUES)
    return np.sort(values)[((np.arange(kept) + 0.5) * len(values) / kept).astype(np.int64)]


def pooled(tallies: Sequence[Tally], whole_feed_breaches: Figures) -> Figures:
    """The site's figures. The breaches are of the order rules that no tile can check alone."""
    names = {name for each in tallies for name in each.counts}
    figures = {name: sum(each.counts.get(name, 0.0) for each in tallies) for name in names}
    figures |= prefixed("order", whole_feed_breaches) | {"order.breaches": 0.0}
    figures["order.breaches"] = sum(count for name, count in figures.items() if name.startswith("order."))
    for name in {name for each in tallies for name in each.shares}:
        shares, counts = np.transpose([each.shares[name] for each in tallies if name in each.shares])
        figures[name] = float(np.average(shares, weights=counts))
    for name in {name for each in tallies for name in each.percentiles}:
        parts = [each.percentiles[name] for each in tallies if name in each.percentiles]
        values = np.concatenate([kept for _, kept, _ in parts])
        weights = np.concatenate([np.full(len(kept), count / len(kept)) for _, kept, count in parts])
        figures[name] = float(np.percentile(values, parts[0][0], method="inverted_cdf", weights=weights))
    figures |= area_figures([area for each in tallies for area in each.areas])
    kinds = [value for name, value in figures.items() if name.startswith("misses.kind.")]
    figures["misses.worst_kind"] = max(kinds, default=np.nan)
    floor, within = (figures.get(f"wait.{name}", np.nan) for name in ("floor", "within_2s_of_sound"))
    figures["wait.below_floor"] = floor - within
    major_m, oracle_m = (figures.get(f"{name}.semi_major_m", np.nan) for name in ("final", "oracle"))
    figures["final.semi_major_over_allowed"] = major_m / answers.allowed_semi_major_m(oracle_m)
    return {name: value for name, value in sorted(figures.items()) if not np.isnan(value)}
