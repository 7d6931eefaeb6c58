"""The `rollout` scenario: two teams work inward from the ends of the site, in three daily shifts."""

from dataclasses import replace

import numpy as np
from scipy.spatial.transform import Rotation

from soundfix.model.arrays import Floats, Ints
from soundfix.simulator.fleet import Fleet
from soundfix.simulator.scenario import Scenario

_NUM_SHIFTS = 3
_SHIFT_SHARE = 1 / 3  # of a day
_LANE_WIDTH_M = 400.0
_UPSIDE_DOWN_SHARE = 0.1
_HORN_PERIOD_S = 20.0
_MEANDER_M = 120.0  # how far the ranger with the horn strays from the team


def with_rollout(fleet: Fleet, scenario: Scenario, rng: np.random.Generator) -> tuple[Fleet, Floats]:
    """The fleet dropped one array at a time, and the horn's blasts as (n, 3) rows of time, x and y."""
    placements, clocks = fleet.placements.copy(), fleet.clocks.copy()
    flipped = rng.permutation(len(placements)) < _UPSIDE_DOWN_SHARE * len(placements)
    upright = Rotation.from_quat(placements["orientation"][flipped], scalar_first=True)
    placements["orientation"][flipped] = (upright * Rotation.from_rotvec([np.pi, 0, 0])).as_quat(
        scalar_first=True
    )
    xy_m = placements["position_m"][:, :2]
    blasts = []
    for side in (-1, 1):
        route = _route(xy_m * side)
        progress = np.arange(len(route)) / len(route)
        placements["from_s"][route] = clocks["from_s"][route] = _time_s(progress, scenario)
        blasts.append(_horn(scenario, rng, progress, xy_m[route]))
    return replace(fleet, placements=placements, clocks=clocks), np.concatenate(blasts)


def _route(xy_m: Floats) -> Ints:
    """The western half of the points, swept toward the middle."""
    half = np.flatnonzero(xy_m[:, 0] <= np.median(xy_m[:, 0]))
    return half[sweep(xy_m[half])]


def sweep(xy_m: Floats) -> Ints:
    """The order in which a walk from west to east, up one lane and down the next, passes the points."""
    lane = xy_m[:, 0] // _LANE_WIDTH_M
    return np.lexsort((xy_m[:, 1] * (-1) ** lane, lane))


def _time_s(progress: Floats, scenario: Scenario) -> Floats:
    """When a team has done this share of its work."""
    shift, within = np.divmod(progress * _NUM_SHIFTS, 1)
    return (shift + within * _SHIFT_SHARE) * scenario.duration_s / _NUM_SHIFTS


def _horn(scenario: Scenario, rng: np.random.Generator, progress: Floats, route_m: Floats) -> Floats:
    count = int(scenario.duration_s * _SHIFT_SHARE / _HORN_PERIOD_S)
    walked = (np.arange(count) + rng.uniform(0, 0.5, count)) / max(count, 1)
    turns = np.linspace(0, 1, 6 * len(route_m))
    xy_m = [
        np.interp(walked, progress, axis_m) + np.interp(walked, turns, rng.normal(0, _MEANDER_M, len(turns)))
        for axis_m in route_m.T
    ]
    return np.column_stack([_time_s(walked, scenario), *xy_m])
