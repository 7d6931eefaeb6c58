"""What befalls a fleet in the `churn` scenario. Changes wait until a cold start has had time to finish."""

from dataclasses import replace

import numpy as np

from soundfix.model.arrays import Floats, Ints, Table
from soundfix.simulator.fleet import CHANGE, Fleet, draw_clocks, draw_placements, in_order
from soundfix.simulator.land import Land, unit_circle
from soundfix.simulator.scenario import Scenario

# Times, as shares of the scenario's duration.
_SINGLE_CHANGES = (0.40, 0.85)
_DISTRICT_REBOOT = 0.50
_OUTAGE = (0.70, 0.78)

# Shares of the fleet. Each array has at most one change, besides the outage.
_SINGLE_SHARE = 0.015  # for each of: reboots, steps, moves and turns
_DISTRICT_SHARE = 0.06
_OUTAGE_SHARE = 0.35
_SHORT_COUNTER_SHARE = 0.1

_BOOT_TIME_S = 5.0  # an array is deaf for this long before it comes up
_STEPS_S = (0.3, 0.005, -0.3, -0.005, 1.0, -0.05)
_MOVE_RANGE_M = (10.0, 500.0)


def with_churn(
    fleet: Fleet, scenario: Scenario, land: Land, rng: np.random.Generator, start_unix_s: float
) -> Fleet:
    """The fleet with changes to come. Array 0, which is tied, is among those moved."""
    count = scenario.num_arrays
    district = np.setdiff1d(_area(fleet, rng, _DISTRICT_SHARE), [0])
    others = np.append(0, rng.permutation(np.setdiff1d(np.arange(1, count), district)))
    moved, turned, stepped, rebooted = others[: 4 * max(1, round(_SINGLE_SHARE * count))].reshape(4, -1)
    time_s = scenario.duration_s * rng.uniform(*_SINGLE_CHANGES, count)
    time_s[district] = scenario.duration_s * _DISTRICT_REBOOT + rng.uniform(0, 3, len(district))
    rebooted = np.append(rebooted, district)

    boots = draw_clocks(rng, rebooted, fleet.clocks["boot"][rebooted] + 1, time_s[rebooted])
    boots["first_seq"], boots["off_s"] = 0, _BOOT_TIME_S
    boots["offset_s"][0] = -(start_unix_s + boots["from_s"][0])  # this one wakes in 1970
    devices = fleet.devices.copy()
    devices["seq_modulus"][rng.random(count) < _SHORT_COUNTER_SHARE] = 2**8

    down_s, up_s = scenario.duration_s * np.array(_OUTAGE)
    singles = {"move": moved, "turn": turned, "step": stepped, "reboot": rebooted}
    changes = [(array, name, time_s[array], np.inf) for name, arrays in singles.items() for array in arrays]
    changes += [(array, "outage", down_s, up_s) for array in _area(fleet, rng, _OUTAGE_SHARE)]
    return replace(
        fleet,
        devices=devices,
        placements=in_order(_replaced(fleet.placements, land, rng, moved, turned, time_s)),
        clocks=in_order(np.concatenate([fleet.clocks, boots, _stepped(fleet.clocks[stepped], time_s)])),
        changes=np.array(changes, CHANGE),
    )


def _area(fleet: Fleet, rng: np.random.Generator, share: float) -> Ints:
    """The arrays nearest to a random one."""
    position_m = fleet.placements["position_m"]
    distance_m = np.linalg.norm(position_m - rng.choice(position_m), axis=1)
    return np.argsort(distance_m)[: max(2, round(share * len(position_m)))]


def _stepped(clocks: Table, time_s: Floats) -> Table:
    after = clocks.copy()
    after["from_s"] = time_s[clocks["array"]]
    after["offset_s"] += clocks["drift"] * after["from_s"] + np.resize(_STEPS_S, len(clocks))
    return after


def _replaced(
    placements: Table, land: Land, rng: np.random.Generator, moved: Ints, turned: Ints, time_s: Floats
) -> Table:
    arrays = np.append(moved, turned)
    distance_m = np.geomspace(*_MOVE_RANGE_M[::-1], len(moved))
    xy_m = placements["position_m"][arrays, :2]
    xy_m[: len(moved)] += distance_m[:, None] * unit_circle(rng.uniform(0, 2 * np.pi, len(moved)))
    after = draw_placements(land, rng, arrays, xy_m, time_s[arrays])
    after["position_m"][len(moved) :] = placements["position_m"][turned]
    before = placements.copy()
    before["until_s"][arrays] = time_s[arrays]
    return np.concatenate([before, after])
