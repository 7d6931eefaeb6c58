"""Faults of a fleet that the service is not told of: stepped clocks, cheap hardware and confused names."""

from dataclasses import replace

import numpy as np
from scipy.spatial.transform import Rotation

from soundfix.model.arrays import Floats, Ints
from soundfix.simulator.fleet import CHANGE, FOLDED, LEVEL, Fleet, draw_clocks, row_in_force
from soundfix.simulator.land import Land
from soundfix.simulator.scenario import DAY_S, Scenario

_STRANGERS_PER_ARRAY = 5
_GPS_ROLLOVER_S = 1024 * 7 * DAY_S


def _steps(fleet: Fleet, scenario: Scenario, rng: np.random.Generator) -> Fleet:
    """The clocks of one make of receiver, scattered or in one district, step at nearly one moment."""
    count = scenario.num_arrays
    position_m = fleet.placements["position_m"][np.searchsorted(fleet.placements["array"], np.arange(count))]
    district = np.argsort(np.linalg.norm(position_m - rng.choice(position_m), axis=1))
    order = district if rng.random() < 0.3 else rng.permutation(count)
    arrays = order[: round(count * rng.uniform(0.25, 0.5))]
    step_s = rng.choice([-1, 1]) * (1.0 if rng.random() < 0.5 else rng.uniform(0.6, 1.5))
    return _stepped(fleet, arrays, _moments_s(scenario, rng, len(arrays)), step_s)


def _leap(fleet: Fleet, scenario: Scenario, rng: np.random.Generator) -> Fleet:
    years_s = rng.choice([-_GPS_ROLLOVER_S, rng.choice([-1, 1]) * rng.uniform(1, 20) * 365 * DAY_S])
    step_s = rng.choice([-3600.0, 3600.0]) if rng.random() < 0.5 else years_s
    return _stepped(
        fleet, np.arange(scenario.num_arrays), _moments_s(scenario, rng, scenario.num_arrays), step_s
    )


def _moments_s(scenario: Scenario, rng: np.random.Generator, count: int) -> Floats:
    """Once a cold start has had time to finish. Each clock steps when it next hears its time source."""
    return scenario.duration_s * rng.uniform(0.4, 0.55) + rng.uniform(0, rng.uniform(0, 5), count)


def _stepped(fleet: Fleet, arrays: Ints, time_s: Floats, step_s: float) -> Fleet:
    after = fleet.clocks[row_in_force(fleet.clocks, arrays, time_s)]
    time_s = np.maximum(time_s, after["from_s"])
    after["offset_s"] += after["drift"] * (time_s - after["from_s"]) + step_s
    after["from_s"] = time_s
    stepped_s = np.full(len(fleet.names), np.inf)
    stepped_s[arrays] = time_s
    clocks = fleet.clocks.copy()
    clocks["offset_s"] += step_s * (clocks["from_s"] > stepped_s[clocks["array"]])
    clocks = np.concatenate([clocks, after])
    changes = [(array, "step", at_s, np.inf) for array, at_s in zip(arrays, time_s, strict=True)]
    return replace(
        fleet,
        clocks=clocks[np.lexsort((clocks["from_s"], clocks["array"]))],
        changes=np.concatenate([fleet.changes, np.array(changes, CHANGE)]),
    )


def _flat(fleet: Fleet, _scenario: Scenario, rng: np.random.Generator) -> Fleet:
    devices = fleet.devices.copy()
    flat = rng.random(len(devices)) < (1.0 if rng.random() < 0.6 else rng.uniform(0.3, 0.8))
    folded = rng.random(len(devices)) < rng.choice([0, 1, rng.uniform(0.3, 0.7)], p=[0.4, 0.4, 0.2])
    devices["elevation"][flat] = np.where(folded, FOLDED, LEVEL)[flat]
    return replace(fleet, devices=devices)


def _boxed(fleet: Fleet, _scenario: Scenario, rng: np.random.Generator) -> Fleet:
    devices = fleet.devices.copy()
    devices["thermometer_bias_c"] += rng.uniform(2, 5)
    return replace(fleet, devices=devices)


def with_lean(fleet: Fleet, land: Land, rng: np.random.Generator) -> Fleet:
    """Trunks and poles on a slope lean downhill, so the arrays' mean top is not the vertical."""
    east, north = np.array(land.grade) / np.hypot(*land.grade)
    lean = Rotation.from_rotvec(np.radians(rng.uniform(2, 8)) * np.array([north, -east, 0]))
    placements = fleet.placements.copy()
    upright = Rotation.from_quat(placements["orientation"], scalar_first=True)
    placements["orientation"] = (lean * upright).as_quat(scalar_first=True)
    return replace(fleet, placements=placements)


def _namesakes(fleet: Fleet, scenario: Scenario, rng: np.random.Generator) -> Fleet:
    """The last arrays stand at random places, and are not tied unless the fleet is tiny."""
    count, names = scenario.num_arrays, list(fleet.names)
    for pair in range(min(int(rng.integers(2, 6)), max(1, count // 30))):
        names[count - 2 * pair - 1] = names[count - 2 * pair - 2]
    return replace(fleet, names=names)


def _strangers(fleet: Fleet, scenario: Scenario, rng: np.random.Generator) -> Fleet:
    """Names with a clock and no place. Each sends one report, as its clock begins; most do so early."""
    count = _STRANGERS_PER_ARRAY * scenario.num_arrays
    array = len(fleet.names) + np.arange(count)
    early_s = min(rng.uniform(5, 60), scenario.duration_s)
    time_s = rng.random(count) * np.where(rng.random(count) < 0.85, early_s, scenario.duration_s)
    return replace(
        fleet,
        names=fleet.names + [f"a{number:04d}" for number in rng.permutation(array)],
        devices=np.concatenate([fleet.devices, rng.choice(fleet.devices, count)]),
        clocks=np.concatenate([fleet.clocks, draw_clocks(rng, array, rng.integers(1, 6, count), time_s)]),
    )


FAULTS = {
    "steps": _steps,
    "leap": _leap,
    "flat": _flat,
    "boxed": _boxed,
    "namesakes": _namesakes,
    "strangers": _strangers,
}
"""By effect, in the order in which they are applied."""
