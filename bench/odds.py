"""The locator in rain and birdsong, spell by spell, and whether the odds that it states are borne out.

    python -m bench.odds WORLD... [--set NAME=A,B]       right answers and cost, in each spell and between
    python -m bench.odds WORLD... --reliability          stated odds against outcomes, live and in a batch

The locator has the true geometry and clocks. Its noise laws are learned before the first spell and never
again, so it must follow the weather by itself.
"""

import argparse
from dataclasses import replace
from pathlib import Path

import numpy as np

from bench.locator import Judged, judge, learned_calibration, majority, stream, variants
from soundfix.locate.batch import BATCH_OPTIONS, associate
from soundfix.locate.options import LocatorOptions
from soundfix.model.arrays import Floats, Mask
from soundfix.model.calibration import Calibration
from soundfix.simulator.truth import World, load_world
from soundfix.simulator.world import NO_EVENT

ODDS_EDGES = (-1.0, 0.0, 1.0, 2.0, 3.0, 4.5, 6.0, 9.0, np.inf)


def calm_calibration(world: World) -> Calibration:
    """Return the true geometry and clocks, with the noise laws of the time before the first spell."""
    since_s = min((spell.since for spell in world.header.spells), default=np.inf)
    calm = world.reports["received_s"] < since_s
    return learned_calibration(world, world.reports[calm] if calm.mean() > 0.05 else None)


def phases(world: World, time_s: Floats) -> dict[str, Mask]:
    """Return which of some times lie in each spell, and which in none."""
    spells = {
        f"{spell.what} {number}": (spell.since <= time_s) & (time_s <= spell.until)
        for number, spell in enumerate(world.header.spells, 1)
    }
    return spells | {"calm": ~np.any([np.zeros(len(time_s), bool), *spells.values()], axis=0)}


def figures(world: World, judged: Judged, lines: Mask, events: Mask) -> dict[str, float]:
    """Judge some lines and some true events. Shares are in per cent."""
    event, track, missed, first = judged.event, judged.track, judged.missed, judged.first & lines
    heard = events & ~np.isnan(judged.wait_s) & ~world.events["optional"]
    recalled = np.isin(np.arange(len(world.events)), event[judged.final])
    real = lines & (event != NO_EVENT)
    songs = real & world.events["optional"][event]
    pairs = np.unique(np.column_stack([event, track])[real], axis=0)
    waits_s = judged.wait_s[heard & recalled]
    return {
        "sounds": heard.sum(),
        "events": first.sum(),
        "birds": (first & songs).sum(),
        "miss": 100 * missed[lines].mean(),
        "m.bird": 100 * missed[songs].sum() / max(songs.sum(), 1),
        "first": 100 * missed[first].mean(),
        "final": 100 * missed[judged.final & lines].mean(),
        "ghost": 100 * len(np.unique(track[lines & ~real])) / first.sum(),
        "g.left": 100 * np.mean(~real[judged.final & lines]),
        "twin": 100 * np.mean(np.unique(pairs[:, 0], return_counts=True)[1] > 1),
        "recall4": 100 * recalled[heard & (world.num_direct() >= 4)].mean(),
        "recall3": 100 * recalled[heard].mean(),
        "wait99": 1000 * np.quantile(waits_s, 0.99, method="higher") if len(waits_s) else np.nan,
        "1st.maj": 2.45 * np.median(np.linalg.eigvalsh(judged.covariance_m2[first])[:, 1]) ** 0.5,
    }


def outcomes(world: World, calibration: Calibration, live: bool) -> tuple[Floats, Floats, Mask]:
    """Return the time and the stated log odds of every track's first line, and whether it was real."""
    if live:
        options = LocatorOptions(
            **dict.fromkeys(("publish_odds", "hasty_odds", "last_odds", "closing_odds"), ODDS_EDGES[0])
        )
        proposals = [each for each in stream(world, calibration, options)[0] if each.fix]
        proposals = list({each.track: each for each in reversed(proposals)}.values())
    else:
        options = replace(BATCH_OPTIONS, publish_odds=ODDS_EDGES[0], closing_odds=ODDS_EDGES[0])
        proposals = associate(world.reports, calibration, options=options).proposals()
    event_of = world.origins["event"].tolist()
    real = [majority([event_of[i] for i in each.report_ids]) != NO_EVENT for each in proposals]
    time_s, log_odds = np.array([(each.time_s, each.fix.log_odds) for each in proposals]).T
    return time_s, log_odds, np.array(real)


def reliability(log_odds: Floats, real: Mask) -> list[tuple[int, float, int]]:
    """Return, between each two of ODDS_EDGES, the lines, the ghosts that they foretold, and those seen."""
    bins = np.searchsorted(ODDS_EDGES, log_odds, side="right") - 1
    foretold = 1 / (1 + np.exp(np.minimum(log_odds, 50.0)))
    return [
        (int((bins == k).sum()), float(foretold[bins == k].sum()), int((~real[bins == k]).sum()))
        for k in range(len(ODDS_EDGES) - 1)
    ]


def _print_reliability(worlds: list[World]) -> None:
    print(f"{'ghosts/foretold/lines':22}" + "".join(f"{f'from {edge:g}':>16}" for edge in ODDS_EDGES[:-1]))
    calibrations = [calm_calibration(world) for world in worlds]
    for live in (True, False):
        pooled: dict[str, list[Floats]] = {}
        for world, calibration in zip(worlds, calibrations, strict=True):
            time_s, log_odds, real = outcomes(world, calibration, live)
            for name, within in phases(world, time_s).items():
                pooled.setdefault(name, []).append(np.array(reliability(log_odds[within], real[within])))
        for name, tables in pooled.items():
            cells = (f"{seen:.0f}/{foretold:.1f}/{lines:.0f}" for lines, foretold, seen in sum(tables))
            print(f"{name + (', live' if live else ', batch'):22}" + "".join(f"{cell:>16}" for cell in cells))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("worlds", nargs="+", type=Path)
    parser.add_argument("--set", help="as for bench.locator")
    parser.add_argument("--reliability", action="store_true", help="pooled over the worlds")
    arguments = parser.parse_args()
    if arguments.reliability:
        _print_reliability([load_world(folder) for folder in arguments.worlds])
        return
    headed = False
    for folder in arguments.worlds:
        world = load_world(folder)
        calibration = calm_calibration(world)
        for label, options in variants(arguments.set):
            proposals, cpu_s = stream(world, calibration, options)
            judged = judge(world, proposals)
            lines = phases(world, np.array([each.time_s for each in judged.proposals]))
            events, reports = (
                phases(world, world.events["time_s"]),
                phases(world, world.reports["received_s"]),
            )
            for name in lines:
                row = figures(world, judged, lines[name], events[name])
                row["us/rep"] = 1e6 * cpu_s[reports[name]].mean()
                if not headed:
                    headed = True
                    print(f"{'world':32}" + "".join(f"{column:>8}" for column in row))
                cells = "".join(f"{value:8.{0 if value > 200 else 2}f}" for value in row.values())
                print(f"{f'{folder.name}{label}, {name}':32}{cells}", flush=True)


if __name__ == "__main__":
    main()
