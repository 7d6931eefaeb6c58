"""A world on the ground of a plan, with its arrays where the plan drops them."""

from dataclasses import replace

import numpy as np

from soundfix.formats.plans import Plan
from soundfix.simulator.fleet import Fleet, draw_placements
from soundfix.simulator.land import Land
from soundfix.simulator.laws import GUNSHOT, Laws
from soundfix.simulator.scenario import DAY_S, Scenario

_TREE_SIGMA_M = 15.0  # A crew hangs an array on a good tree near its drop point.


def following(scenario: Scenario, plan: Plan) -> Scenario:
    """A quiet forest also takes the plan's rate of sounds, its heartbeats and its number of test sounds."""
    scenario, area_km2 = replace(scenario, plan=plan, num_arrays=len(plan.arrays)), plan.area_m2 / 1e6
    if not scenario.quiet:
        return scenario
    return replace(
        scenario,
        events_per_array_s=plan.sounds_per_km2_day * area_km2 / DAY_S / len(plan.arrays),
        heartbeat_s=plan.heartbeat_s,
        test_sounds_per_km2=len(plan.test_sounds) / area_km2,
    )


def planned_laws(laws: Laws, plan: Plan) -> Laws:
    """Every kind of sound carries farther, or less far, as a shot does."""
    return replace(laws, half_range_m=laws.half_range_m * plan.range_m / laws.half_range_m[GUNSHOT])


def planned_land(land: Land, plan: Plan) -> Land:
    return replace(land, cells_m=np.array(plan.cells), cell_size_m=plan.cell_m)


def planned_fleet(fleet: Fleet, land: Land, plan: Plan, rng: np.random.Generator) -> Fleet:
    """The arrays are shuffled, since it is the first of them that get phone fixes."""
    names = rng.permutation(list(plan.arrays)).tolist()
    xy_m = np.array([plan.arrays[name] for name in names]) + rng.normal(0, _TREE_SIGMA_M, (len(names), 2))
    placements = draw_placements(land, rng, np.arange(len(names)), xy_m, np.zeros(len(names)))
    return replace(fleet, names=names, placements=placements)
