"""A quiet forest: a slow drop, a few shots a day, far radios, watch crystals and a crew with phones."""

from dataclasses import dataclass, replace

import numpy as np
from numpy.random import Generator
from scipy.spatial.transform import Rotation

from .acoustics import FALSE, HEARTBEAT, Arrivals, Forest, unit
from .device import Stamps
from .fleet import Change, Fleet, nearest_first
from .landscape import Air, Field, Ground, heading
from .radio import REPEAT_SHARE, Deliveries
from .scenarios import DAY_S, Floats, Ints, Scenario, log_uniform
from .sounds import HORN, OTHER, Sounds

SHIFT_S = 7 * 3600.0
ARRAYS_PER_GATEWAY = 40
TURNOVER_C = 25.0  # a tuning-fork crystal runs fastest here
CURVATURE = 0.034e-6  # and slower by this for each squared degree either side
RADIUS_68_SIGMAS = 1.51  # of a round Gaussian in the plane
WALK_MPS = 0.8


@dataclass(frozen=True)
class Fixes:
    """What phones noted: of arrays' first placements, or of test sounds."""

    array: Ints
    xy_m: Floats
    accuracy_m: Floats
    time_s: Floats | None = None


def dropped(fleet: Fleet, scenario: Scenario, rng: Generator) -> Fleet:
    """One crew hangs the arrays shift by shift. It comes back to change batteries, and arrays also crash."""
    count = scenario.arrays
    route = nearest_first(np.arange(count), fleet.xyz_m[:, :2])
    drop_s = scenario.drop_share * scenario.duration_s
    from_s = np.zeros(count)
    from_s[route] = _shifts_s(count, int(np.ceil(drop_s / DAY_S)), min(SHIFT_S, drop_s), rng)
    # Some firmware leaks memory, so a few arrays crash far more often than the rest.
    gap_s = (scenario.reboot_days or log_uniform(rng, 5, 40)) * DAY_S
    crashes = rng.poisson(scenario.duration_s / gap_s * rng.gamma(2, 0.5, count))
    changes = [
        Change(int(array), "reboot", rng.uniform(0, scenario.duration_s), off_s=rng.uniform(3, 40))
        for array in np.repeat(np.arange(count), crashes)
    ]
    period_s, careless = scenario.battery_days * DAY_S or np.inf, rng.uniform(0, 0.15)
    for round_s in period_s * np.arange(1, scenario.duration_s / period_s):
        visits_s = round_s + _shifts_s(count, min(-(-count // 60), 5), SHIFT_S, rng)
        for array, time_s in zip(route.tolist(), visits_s.tolist(), strict=True):
            changes.append(Change(array, "reboot", time_s, off_s=rng.uniform(40, 300)))
            changes += [Change(array, "turn", time_s)] * (rng.random() < careless)
    changes = [each for each in changes if from_s[each.array] + 600 < each.time_s < scenario.duration_s]
    fleet = replace(fleet, from_s=from_s, changes=sorted(changes, key=lambda change: change.time_s))
    for change in fleet.changes:
        fleet = _rehung(fleet, change, rng) if change.what == "turn" else fleet
    return fleet


def _shifts_s(count: int, days: int, shift_s: float, rng: Generator) -> Floats:
    batches = np.array_split(rng.gamma(4, size=count), max(days, 1))
    return np.concatenate(
        [day * DAY_S + shift_s * (legs.cumsum() - legs) / legs.sum() for day, legs in enumerate(batches)]
    )


def _rehung(fleet: Fleet, change: Change, rng: Generator) -> Fleet:
    """The strap goes back round the same trunk, on whichever side."""
    last, until_s = np.flatnonzero(fleet.array == change.array)[-1], fleet.until_s.copy()
    until_s[last] = change.time_s
    turn = Rotation.from_euler("zxy", [rng.uniform(0, 2 * np.pi), *rng.normal(0, 0.04, 2)])
    return replace(
        fleet,
        array=np.append(fleet.array, change.array),
        from_s=np.append(fleet.from_s, change.time_s),
        until_s=np.append(until_s, np.inf),
        xyz_m=np.vstack([fleet.xyz_m, fleet.xyz_m[last] + rng.normal(0, 0.2, 3)]),
        map_from_array=np.vstack(
            [fleet.map_from_array, (turn * Rotation.from_quat(fleet.map_from_array[last])).as_quat()]
        ),
    )


def horn_walk(scenario: Scenario, ground: Ground, fleet: Fleet, rng: Generator) -> Sounds:
    """Once all hang, the crew sounds a horn at spots that it picks to be far from the earlier ones."""
    count = round(scenario.test_sounds_per_km2 * scenario.area_km2)
    xy_m = ground.scatter(min(count, 1), rng)
    while len(xy_m) < count:
        choices_m = ground.scatter(6, rng)
        apart_m = np.linalg.norm(choices_m[:, None] - xy_m, axis=2).min(axis=1)
        xy_m = np.vstack([xy_m, choices_m[apart_m.argmax()]])
    xy_m = xy_m[nearest_first(np.arange(count), xy_m)] if count else xy_m
    legs_s = 60 + np.linalg.norm(np.diff(xy_m, axis=0, prepend=xy_m[:1]), axis=1) / WALK_MPS
    crews = max(np.ceil(legs_s.sum() / SHIFT_S), 1)
    time_s = fleet.from_s[: scenario.arrays].max() + legs_s.cumsum() / crews
    sounds = Sounds(
        time_s, ground.lift(xy_m, np.full(count, 1.7)), np.full(count, HORN), rng.normal(0, 0.5, count)
    )
    return sounds.take(time_s < scenario.duration_s)


def creaks(forest: Forest, rng: Generator) -> Arrivals:
    """Trees creak several times in a row, and far more when it is windy over the whole site."""
    fleet, end_s = forest.fleet, forest.scenario.duration_s
    weight = rng.gamma(1.5, 1 / 1.5, len(fleet.names))[fleet.array]
    bouts = rng.poisson(log_uniform(rng, 1, 12) / DAY_S * end_s * weight)
    hours_s = np.arange(0, end_s, 600.0)
    windiness = np.exp(Field(rng, 4 * 3600)(hours_s[:, None]))
    bout_s = rng.choice(hours_s, bouts.sum(), p=windiness / windiness.sum()) + rng.uniform(
        0, 600, bouts.sum()
    )
    bout = np.repeat(np.arange(len(bout_s)), rng.geometric(0.6, len(bout_s)))
    placement = np.repeat(np.arange(len(bouts)), bouts)[bout]
    toward = unit(rng.normal([0, 0, 0.2], [1, 1, 0.4], (len(bout_s), 3)))[bout]
    kind = np.where(rng.random(len(bout_s)) < 0.4, OTHER, rng.integers(HORN, size=len(bout_s)))[bout]
    time_s = bout_s[bout] + rng.uniform(0, 20, len(bout))
    strays = Arrivals.sourceless(placement, FALSE, kind, time_s, toward, rng.exponential(6, len(bout)))
    return strays.take(time_s < end_s)


def with_watch_crystals(stamps: Stamps, heard: Arrivals, fleet: Fleet, air: Air, rng: Generator) -> Stamps:
    """Clocks whose rate follows the air. One that has no backup cell stands still while its array is off."""
    grid_s = np.arange(0, heard.time_s.max() + 1200, 600.0)
    off_turnover_c = air.temperature_c(np.zeros((len(grid_s), 3)), grid_s) - TURNOVER_C
    uncompensated, set_by_hand_s, backed = (
        rng.uniform(0.1, 0.8),
        log_uniform(rng, 2, 120),
        rng.uniform(0.3, 1),
    )
    clock_s, array = heard.time_s.copy(), fleet.array[heard.placement]
    for each in range(len(fleet.names)):
        rate = (
            rng.uniform(-12e-6, 12e-6) - uncompensated * CURVATURE * (off_turnover_c + rng.normal(0, 3)) ** 2
        )
        rows = slice(*np.searchsorted(array, [each, each + 1]))
        time_s, has_cell = heard.time_s[rows], rng.random() < backed
        error_s = rng.normal(0, set_by_hand_s) + np.interp(time_s, grid_s, 600 * rate.cumsum())
        for change in fleet.changes:
            if change.array == each and change.step_s is not None:
                error_s[time_s >= change.time_s] += change.step_s
            elif change.array == each and change.off_s is not None:
                # The real-time clock keeps only whole seconds.
                error_s[time_s >= change.time_s] -= rng.random() + (0 if has_cell else change.off_s)
        clock_s[rows] += error_s
    return replace(stamps, clock_s=clock_s)


def deliver_far(heard: Arrivals, fleet: Fleet, ground: Ground, rng: Generator) -> Deliveries:
    """A chirp radio. A far array sends more slowly, and a detection is longer on the air than a heartbeat."""
    gateways_m = ground.scatter(1 + len(fleet.names) // ARRAYS_PER_GATEWAY, rng)
    range_m = np.linalg.norm(fleet.xyz_m[: len(fleet.names), None, :2] - gateways_m, axis=2)
    array, count = fleet.array[heard.placement], len(heard.time_s)
    # Each step of the spreading factor doubles the time on the air.
    steps = np.round(np.log2(range_m.min(axis=1) / rng.uniform(400, 1500)) + rng.normal(0, 0.5, len(range_m)))
    air_s = 0.06 * 2 ** steps.clip(0, 3)[array] * np.where(heard.path == HEARTBEAT, 0.75, 1.0)
    backhaul_s = log_uniform(rng, 0.04, 0.6) * rng.lognormal(0, 0.15, len(gateways_m))[range_m.argmin(axis=1)]
    waking_s = log_uniform(rng, 0.05, 0.25) * rng.random(
        len(range_m)
    )  # each array's modem takes its own time
    delay_s = waking_s[array] + air_s + backhaul_s[array] + rng.gamma(2, log_uniform(rng, 0.01, 0.2), count)
    # Arrays that hear one sound speak at once, so their frames collide more often, and are sent again.
    clear = 1 - rng.uniform(0.01, 0.05) * np.where(heard.event >= 0, 3, 1)
    retries = rng.geometric(clear) - 1
    received_s = heard.time_s + delay_s + retries * (air_s + rng.uniform(1, 3, count))
    loss = rng.uniform(0.01, 0.08) * rng.gamma(3, 1 / 3, len(range_m))
    once = np.flatnonzero(rng.random(count) >= loss[array])
    twice = once[rng.random(len(once)) < REPEAT_SHARE]
    all_s = np.concatenate([received_s[once], received_s[twice] + rng.uniform(1, 3, len(twice))])
    order = np.argsort(all_s, kind="stable")
    return Deliveries(np.concatenate([once, twice])[order], all_s[order])


class Phone:
    """Its error has a constant part, a part that wanders with the satellites, and heavy tails under trees."""

    def __init__(self, rng: Generator) -> None:
        self._rng = rng
        self._bias_m = rng.uniform(1, 4) * heading(np.array(rng.uniform(0, 2 * np.pi)))
        self._wander_m, self._sky = rng.uniform(0.5, 2), [Field(rng, 3 * 3600) for _ in range(2)]

    def fix_arrays(self, scenario: Scenario, fleet: Fleet) -> Fixes:
        """A few fixes were saved before the phone had caught up with the walk from the last array."""
        rng, count = self._rng, scenario.arrays
        route = np.argsort(fleet.from_s[:count], kind="stable")
        if not scenario.quiet:
            route = nearest_first(route, fleet.xyz_m[:, :2])
        xy_m = fleet.xyz_m[route, :2]
        stale = rng.random(count) < rng.uniform(0.01, 0.04)
        xy_m -= (stale * rng.uniform(0.2, 1, count))[:, None] * np.diff(xy_m, axis=0, prepend=xy_m[:1])
        kept = rng.permutation(count) < round((scenario.fix_share or 0) * count)
        time_s = fleet.from_s[route] if scenario.quiet else 400.0 * np.arange(count)
        return Fixes(route[kept], *self._noted(xy_m[kept], time_s[kept]))

    def fix_sounds(self, sounds: Sounds) -> Fixes:
        """The time is noted a moment after the blast."""
        late_s = self._rng.uniform(0, 1.2, len(sounds.time_s))
        return Fixes(sounds.kind, *self._noted(sounds.xyz_m[:, :2], sounds.time_s), sounds.time_s + late_s)

    def _noted(self, xy_m: Floats, time_s: Floats) -> tuple[Floats, Floats]:
        rng = self._rng
        accuracy_m = np.ceil(rng.lognormal(np.log(6), 0.35, len(xy_m)))
        tails = np.sqrt(6 / rng.chisquare(6, (len(xy_m), 1)))
        own_m = rng.normal(size=xy_m.shape) * tails * accuracy_m[:, None] / RADIUS_68_SIGMAS
        wander_m = self._wander_m * np.column_stack([field(time_s[:, None]) for field in self._sky])
        return xy_m + self._bias_m + wander_m + own_m, accuracy_m
