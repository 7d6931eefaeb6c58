"""What goes wrong with cheap devices: their build, their clocks and their names."""

from dataclasses import dataclass, replace
from typing import Self

import numpy as np

from .acoustics import unit
from .fleet import Change, Fleet
from .scenarios import DAY_S, Bools, Floats, Scenario, log_uniform
from .sounds import HORN, KINDS

GPS_ROLLOVER_S = 1024 * 7 * DAY_S  # the week number has ten bits
STRANGERS_PER_ARRAY = 5


@dataclass(frozen=True)
class Hardware:
    """How each array is built."""

    flat: Bools  # its microphones lie in one plane
    folds: Bools  # if flat, it sends an upward z and not 0
    box_warmth_c: Floats
    axes: Floats  # the sign with which every array sends x, y and z

    @classmethod
    def draw(cls, scenario: Scenario, seed: int) -> Self:
        """Sound hardware, but for the scenario's effects."""
        rng, count = scenario.stream(seed, "hardware"), scenario.arrays
        flat = rng.random(count) < rng.choice([1, rng.uniform(0.3, 0.8)])
        folds = rng.random(count) < rng.choice([0, 1, 0.5], p=[0.4, 0.4, 0.2])
        warmth_c = np.clip(rng.normal(rng.uniform(2.2, 4.8), 0.5, count), 2, 5)
        axes = np.ones(3)
        if scenario.has("mirrored"):
            axes[rng.integers(2)] = -1
        return cls(flat & scenario.has("flat"), folds, warmth_c * scenario.has("boxed"), axes)


def with_clock_steps(fleet: Fleet, scenario: Scenario, seed: int) -> Fleet:
    """Steps that many clocks take together, each when its receiver or its gateway next sets it."""
    rng, count, span_s = scenario.stream(seed, "steps"), scenario.arrays, scenario.duration_s
    waves = []
    if scenario.has("steps"):
        # One make of receiver is scattered over the site. One gateway's arrays are a district.
        distance_m = np.linalg.norm(fleet.xyz_m[:count] - fleet.xyz_m[rng.integers(count)], axis=1)
        order = np.argsort(distance_m) if rng.random() < 0.25 else rng.permutation(count)
        arrays = order[: int(np.ceil(rng.uniform(0.25, 0.5) * count))]
        step_s = rng.choice([-1, -1, 1]) * rng.choice([1, 1, round(rng.uniform(0.7, 1.3), 3)])
        waves.append((arrays, rng.uniform(0.4, 0.55) * span_s, step_s))
        if rng.random() < 0.25:
            # A receiver that took a leap second by mistake takes it back with a later almanac.
            waves.append((arrays, rng.uniform(0.72, 0.8) * span_s, -step_s))
    if scenario.has("leap"):
        years_s = rng.choice([-1, 1]) * round(rng.uniform(1, 12) * 365) * DAY_S
        step_s = rng.choice([3600, -3600, -GPS_ROLLOVER_S, years_s])
        waves.append((np.arange(count), rng.uniform(0.4, 0.55) * span_s, step_s))
    spread_s = min(log_uniform(rng, 0.1, 20), 0.05 * span_s)
    steps = [
        Change(int(array), "step", from_s + rng.uniform(0, spread_s), step_s=float(step_s))
        for arrays, from_s, step_s in waves
        for array in arrays
    ]
    return replace(fleet, changes=sorted(fleet.changes + steps, key=lambda change: change.time_s))


def with_namesakes(fleet: Fleet, scenario: Scenario, seed: int) -> Fleet:
    """Pairs flashed with one name. Some are neighbours, some start late, and some share a boot counter."""
    if not scenario.has("namesakes"):
        return fleet
    rng, count = scenario.stream(seed, "namesakes"), scenario.arrays
    names, from_s, clones = list(fleet.names), fleet.from_s.copy(), []
    free = rng.permutation(count).tolist()
    for _ in range(min(rng.integers(2, 6) + count // 400, count // 8)):
        original = free.pop()
        nearest = np.linalg.norm(fleet.xyz_m[free] - fleet.xyz_m[original], axis=1).argmin()
        copy = free.pop(nearest if rng.random() < 0.25 else -1)
        names[copy] = names[original]
        if rng.random() < 0.35:
            from_s[copy] = max(from_s[copy], rng.uniform(0.25, 0.34) * scenario.duration_s)
        if rng.random() < 0.5:
            clones.append((copy, original))
    return replace(fleet, names=names, from_s=from_s, clones=tuple(clones))


@dataclass(frozen=True)
class Stranger:
    """A name that sends one report and is never heard of again."""

    name: str
    time_s: float
    received_s: float
    clock_error_s: float
    level_db: float
    fields: dict[str, object]


def strangers(scenario: Scenario, fleet: Fleet, seed: int) -> list[Stranger]:
    """Units tried once on a bench, or names garbled on the air: in an early burst, or all along."""
    if not scenario.has("strangers"):
        return []
    rng, count = scenario.stream(seed, "strangers"), STRANGERS_PER_ARRAY * scenario.arrays
    drawn = (f"u-{number:06x}" for number in rng.choice(2**24, count + scenario.arrays, replace=False))
    taken = set(fleet.names)
    names = [name for name in drawn if name not in taken][:count]
    times_s = rng.uniform(0, log_uniform(rng, 0.02, 1) * scenario.duration_s, count)
    found = []
    for name, time_s, doa in zip(names, times_s, unit(rng.normal(0, [1, 1, 0.4], (count, 3))), strict=True):
        fields: dict[str, object] = {
            "boot": int(rng.integers(40)),
            "seq": int(rng.integers(rng.choice([2, 4096]))),
            "kind": KINDS[rng.integers(HORN)],
            "reliability": round(rng.uniform(0.1, 1), 2),
            "doa": doa.round(3).tolist(),
        }
        received_s, level_db = time_s + 0.1 + rng.gamma(3, 0.05), round(42 + rng.exponential(8), 1)
        found.append(Stranger(name, time_s, received_s, rng.uniform(-3, 3), level_db, fields))
    return sorted(found, key=lambda stranger: stranger.received_s)
