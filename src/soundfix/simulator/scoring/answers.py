"""Scores the locations themselves: misses, ghosts, twins, recall, error and the size of the ellipses."""

import numpy as np

from soundfix.model.arrays import Floats, Ints, Mask
from soundfix.model.location import SIGMAS_95
from soundfix.simulator.laws import SORTS, SPELLS
from soundfix.simulator.oracle import OracleFixes
from soundfix.simulator.scoring.feed import Feed
from soundfix.simulator.scoring.figures import Figures, median, percentile, prefixed, share
from soundfix.simulator.scoring.maps import Map
from soundfix.simulator.scoring.verdicts import Verdicts, offsets
from soundfix.simulator.world import NO_EVENT, World

_SILENCE_S = 6 * 3600.0  # long enough for a clock to wander by milliseconds
_WIDEST_M = 50.0  # a tied site's median final semi-major, unless the oracle's is over a third of this
_WIDEST_OVER_ORACLE = 3.0


def miss_figures(world: World, feed: Feed, verdicts: Verdicts) -> Figures:
    """A ghost counts against the kind that it is called, and against the spell in which it was heard."""
    missed, real, event = verdicts.missed, feed.true_event != NO_EVENT, feed.true_event
    kind = np.where(real, world.events["kind"][event], feed.lines["kind"])
    by_kind = {
        world.roster.kinds.names[each]: share(missed[feed.located & (kind == each)])
        for each in np.unique(kind[feed.located])
    }
    own, sort = real & world.events["own"][event], world.events["sort"][event]
    groups = {name: own & (sort == name) for name in SORTS if name != "bang"}
    for what in SPELLS:
        groups[what] = np.where(real, world.made_in(what)[event], world.during(feed.heard_s, what))
    by_group = {name: share(missed[feed.located & lines]) for name, lines in groups.items()}
    return {
        "misses.all": share(missed[feed.located]),
        "misses.first": share(missed[feed.first]),
        "misses.final": share(missed[feed.final]),
        "misses.worst_kind": max(by_kind.values(), default=np.nan),
        "misses.worst_own": max((each for each in by_group.values() if not np.isnan(each)), default=np.nan),
        "misses.track_untouched": share(~verdicts.touched[feed.located & real & (sort == "moving")]),
        "strict.misses": share((missed | verdicts.blend)[feed.located]),
        **prefixed("misses.kind", by_kind),
        **prefixed("misses.own", by_group),
    }


def time_figures(world: World, feed: Feed) -> Figures:
    """How often the bounds on a real bang's time miss it, over all its lines, and how wide they end."""
    earliest_s, latest_s = feed.lines["time_bounds_s"].T
    bangs = (feed.true_event != NO_EVENT) & world.bangs[feed.true_event] & ~np.isnan(earliest_s)
    true_s = world.events["time_s"][feed.true_event]
    return {
        "time.misses": share(((true_s < earliest_s) | (true_s > latest_s))[bangs]),
        "time.median_width_s": median((latest_s - earliest_s)[bangs & feed.final]),
        "time.p99_width_s": percentile((latest_s - earliest_s)[bangs & feed.final], 99),
    }


def ghost_figures(world: World, feed: Feed, verdicts: Verdicts) -> Figures:
    """An event is a ghost if any of its located revisions is one. Those of the rain are counted apart."""
    event, real = feed.lines["event"], feed.true_event != NO_EVENT
    rain = np.isin(event, event[feed.first & world.during(feed.heard_s, "rain")])

    def ghosts(lines: Mask, ghost: Mask) -> float:
        return share(np.isin(np.unique(event[lines]), event[lines & ghost]))

    def twins(lines: Mask) -> float:
        """A source that lasts may be many events, but only one incident."""
        true_event = feed.true_event[lines & real]
        lasts = np.isin(world.events["sort"][true_event], ("lasting", "moving"))
        published = np.where(lasts, feed.lines["incident"][lines & real], event[lines & real])
        return share(np.unique(np.unique(true_event + 1j * published).real, return_counts=True)[1] > 1)

    lasting = np.isin(world.events["sort"], ("lasting", "moving"))[feed.true_event]
    return {
        "ghosts.ever": ghosts(feed.located & ~rain, verdicts.ghost),
        "ghosts.left": ghosts(feed.final, verdicts.ghost),
        "ghosts.rain": ghosts(feed.located & rain, verdicts.ghost),
        "twins.ever": twins(feed.located),
        "twins.left": twins(feed.final),
        "twins.lasting": twins(feed.located & lasting),
        "strict.ghosts": ghosts(feed.located & ~rain, ~real),
    }


def recalled_events(world: World, feed: Feed, verdicts: Verdicts) -> tuple[Mask, Mask]:
    """By event: whether it is left with a location, and whether it is either that or covered."""
    located = np.isin(np.arange(len(world.events)), feed.true_event[feed.final])
    return located, located | np.isfinite(verdicts.covered_s)


def recall_figures(world: World, feed: Feed, verdicts: Verdicts, since_s: float) -> Figures:
    """An event is recalled if it is left with a location, or covered. The cold start ends at `since_s`."""
    located, recalled = recalled_events(world, feed, verdicts)
    num_direct = np.where(world.events["optional"], 0, world.num_direct())
    three, four = num_direct >= 3, num_direct >= 4
    time_s, counted = world.events["time_s"], world.events["until_s"] >= since_s
    after_silence = np.diff(time_s, prepend=time_s[0]) > _SILENCE_S
    spell = world.made_in(*SPELLS)
    by_spell = {what: share(recalled[counted & three & world.made_in(what)]) for what in SPELLS}
    return {
        "recall.four": share(recalled[counted & ~spell & four]),
        "recall.three": share(recalled[counted & ~spell & three]),
        "recall.spell": min((each for each in by_spell.values() if not np.isnan(each)), default=np.nan),
        "recall.spell_four": share(recalled[counted & spell & four]),
        "recall.lasting": share(recalled[counted & three & ~world.bangs]),
        "recall.three_from_start": share(recalled[three]),
        "recall.after_silence": share(recalled[after_silence & three & world.bangs]),
        "strict.recall_four": share(located[counted & ~spell & four]),
        "strict.recall_three": share(located[counted & ~spell & three]),
        "strict.on_top": share(verdicts.on_top[counted & three]),
        **prefixed("recall", by_spell),
    }


def allowed_semi_major_m(oracle_major_m: float) -> float:
    return float(np.fmax(_WIDEST_M, _WIDEST_OVER_ORACLE * oracle_major_m))


def accuracy_figures(
    world: World, feed: Feed, maps: list[Map], offset_m: Floats, oracle: OracleFixes
) -> Figures:
    error_m, (major_m, minor_m, _) = np.hypot(*offset_m.T), feed.lines["ellipse"].T
    real = np.flatnonzero(feed.final & (feed.true_event != NO_EVENT))
    event = feed.true_event[real]
    oracle_error_m = np.hypot(*oracle.offset_m[event].T)
    both: Ints = np.flatnonzero(~np.isnan(oracle_error_m))
    oracle_area_m2 = np.pi * SIGMAS_95**2 * np.sqrt(np.linalg.det(oracle.covariance_m2[event[both]]))
    oracle_major_m = median(SIGMAS_95 * np.sqrt(np.linalg.eigvalsh(oracle.covariance_m2[event[both]])[:, 1]))
    scaled_m = offsets(world, feed, maps, real[both], world.events["position_m"][event[both]], scaled=True)
    return {
        "first.median_m": median(error_m[feed.first]),
        "first.p95_m": percentile(error_m[feed.first], 95),
        "first.semi_major_m": median(major_m[feed.first]),
        "final.median_m": median(error_m[feed.final]),
        "final.p95_m": percentile(error_m[feed.final], 95),
        "final.semi_major_m": median(major_m[feed.final]),
        "final.semi_major_over_allowed": median(major_m[feed.final]) / allowed_semi_major_m(oracle_major_m),
        "final.error_over_oracle": median(error_m[real[both]]) / median(oracle_error_m),
        "final.scaled_error_over_oracle": median(np.hypot(*scaled_m.T)) / median(oracle_error_m),
        "final.area_over_oracle": median((np.pi * major_m * minor_m)[real[both]]) / median(oracle_area_m2),
        "final.time_error_s": median(
            (feed.lines["time_s"][real] - world.events["time_s"][event])[world.bangs[event]]
        ),
        "final.right_kind": share(feed.lines["kind"][real] == world.events["kind"][event]),
        "oracle.median_m": median(oracle_error_m),
        "oracle.semi_major_m": oracle_major_m,
        "oracle.area_m2": median(oracle_area_m2),
    }
