"""Scores a result folder: locations.jsonl, calibration.jsonl, and perhaps regions.jsonl and steps.jsonl."""

from dataclasses import dataclass
from pathlib import Path

import numpy as np

from soundfix.model.arrays import Floats
from soundfix.model.errors import InputError
from soundfix.model.report import Names
from soundfix.simulator.oracle import oracle_fixes
from soundfix.simulator.scoring import answers, waits
from soundfix.simulator.scoring.areas import area_figures, judge_areas
from soundfix.simulator.scoring.borders import border_figures, homes_of
from soundfix.simulator.scoring.feed import Feed, load_feed
from soundfix.simulator.scoring.figures import Figures, share
from soundfix.simulator.scoring.maps import Map, cold_start_end_s, load_maps, map_figures, step_figures
from soundfix.simulator.scoring.order import order_figures
from soundfix.simulator.scoring.regions import region_figures
from soundfix.simulator.scoring.verdicts import Verdicts, judge
from soundfix.simulator.world import World


@dataclass(frozen=True, slots=True, kw_only=True)
class Score:
    figures: Figures  # holds no NaN: what could not be measured is left out
    feed: Feed
    maps: list[Map]
    verdicts: Verdicts

    @property
    def offset_m(self) -> Floats:
        """By line, from the truth."""
        return self.verdicts.offset_m


def score_result(world: World, result: Path) -> Score:
    if not world.direct.any():
        raise InputError("no array heard a sound in this world, so there is nothing to score")
    feed, regions = load_feed(result / "locations.jsonl", world), Names()
    maps = load_maps(result / "calibration.jsonl", world, feed.frames, regions)
    verdicts = judge(world, feed, maps)
    since_s = cold_start_end_s(world, maps)
    counted = world.events["time_s"] >= since_s
    figures = {
        "lines": len(feed.lines),
        "events": feed.first.sum(),
        "tied": share(~np.isnan(feed.lines["lon_lat"][feed.located, 0])),
        **answers.miss_figures(world, feed, verdicts),
        **answers.ghost_figures(world, feed, verdicts),
        **answers.time_figures(world, feed),
        **answers.recall_figures(world, feed, verdicts, since_s),
        **area_figures(judge_areas(world, feed, verdicts, since_s)),
        **answers.accuracy_figures(world, feed, maps, verdicts.offset_m, oracle_fixes(world)),
        **border_figures(world, feed, verdicts, homes_of(world, maps, regions)),
        **map_figures(world, maps),
        **step_figures(result / "steps.jsonl", world),
        **region_figures(result / "regions.jsonl", world, maps, regions),
        **(waits.wait_figures(world, feed, counted, verdicts.covered_s) if world.has_received else {}),
        **waits.recovery_figures(world, feed, maps, since_s),
        **order_figures(world, feed),
    }
    measured = {name: float(value) for name, value in figures.items() if not np.isnan(value)}
    return Score(figures=measured, feed=feed, maps=maps, verdicts=verdicts)
