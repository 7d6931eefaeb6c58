"""What makes a noise, where and when. Sounds are in time order; a sound's id is its row."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from itertools import pairwise

import numpy as np
from numpy.random import Generator

from .crowds import busyness
from .fleet import Fleet
from .landscape import Ground, heading
from .scenarios import Floats, Ints, Scenario, Table

KINDS = ("gunshot", "chainsaw", "other", "horn", "bird", "thunder", "vehicle", "aircraft")
GUNSHOT, CHAINSAW, OTHER, HORN, BIRD, THUNDER, VEHICLE, AIRCRAFT = range(len(KINDS))
BLASTS_PER_LEG = 20  # of the horn, between one array and the next

Traffic = Callable[[Floats], Floats]  # the share of the peak's sounds that are made at each time


@dataclass(frozen=True)
class Sounds(Table):
    """Every sound, heard or not. `loudness_db` is relative to the usual one of its kind."""

    time_s: Floats
    xyz_m: Floats
    kind: Ints
    loudness_db: Floats


@dataclass(frozen=True)
class _Habit:
    """A source that sounds several times from one spot."""

    kind: int
    share: float  # of all sounds
    repeats: tuple[int, int]
    gap_s: tuple[float, float]
    fidget_m: float
    highest_m: float


_HABITS = (
    _Habit(GUNSHOT, 0.22, (1, 1), (0, 0), 0.0, 2.0),
    _Habit(GUNSHOT, 0.15, (2, 7), (0.25, 1.6), 0.05, 2.0),
    _Habit(CHAINSAW, 0.23, (15, 60), (2.0, 8.0), 0.4, 1.5),
    _Habit(OTHER, 0.40, (1, 1), (0, 0), 0.0, 18.0),
)
_QUIET_HABITS = (replace(_HABITS[0], share=0.6), replace(_HABITS[1], share=0.4))


class _Haunts:
    """Where sources stand: anywhere, or for `camp_share` of them at camps and on tracks."""

    def __init__(self, scenario: Scenario, ground: Ground, rng: Generator) -> None:
        self._ground = ground
        self._busy = busyness(ground, rng) if scenario.crowds else None
        self.rate_factor = 1.0 if self._busy is None else self._busy.mean()
        self._share = scenario.camp_share
        count = max(4, scenario.arrays // 20)
        self._start_m = ground.scatter(count, rng)
        length_m = np.where(np.arange(count) % 3 == 0, rng.uniform(800, 2000, count), 0)
        inward_rad = np.arctan2(-self._start_m[:, 1], -self._start_m[:, 0])
        self._run_m = length_m[:, None] * heading(inward_rad + rng.normal(0, 0.5, count))

    def draw(self, count: int, rng: Generator) -> Floats:
        haunt = rng.integers(len(self._start_m), size=count)
        near_m = self._start_m[haunt] + rng.random((count, 1)) * self._run_m[haunt]
        near_m += rng.normal(0, 10, (count, 2))
        at_haunt = rng.random((count, 1)) < self._share
        return np.where(at_haunt, near_m, self._ground.scatter(count, rng, self._busy))


def _traffic(scenario: Scenario, rng: Generator) -> Traffic | None:
    """Some sites are switched on off peak, and a rainy one falls quiet after its downpour."""
    if scenario.has("offpeak", "chorus"):
        share = rng.uniform(0.2, 0.4)
        return lambda time_s: np.full_like(time_s, share)
    if scenario.has("rain"):
        fading_s, late = np.array([0.5, 0.56]) * scenario.duration_s, rng.uniform(0.1, 0.25)
        return lambda time_s: np.interp(time_s, fading_s, [1, late])
    return None


def make_sounds(scenario: Scenario, ground: Ground, fleet: Fleet, rng: Generator) -> Sounds:
    """All the ordinary sounds of a world."""
    traffic = _traffic(scenario, rng)
    haunts, habits = _Haunts(scenario, ground, rng), _QUIET_HABITS if scenario.quiet else _HABITS
    parts = [_bouts(habit, scenario, ground, haunts, traffic, rng) for habit in habits]
    parts += [_horn(leg, ground, fleet, rng) for walk in fleet.walks for leg in pairwise(walk)]
    if scenario.silence_s:
        middle_m = np.median(fleet.xyz_m[:, :2], axis=0) + rng.normal(0, 150, (1, 2))
        time_s = np.array([scenario.end_s - 30])
        parts.append(Sounds(time_s, ground.lift(middle_m, np.ones(1)), np.array([GUNSHOT]), np.zeros(1)))
    sounds = Sounds.join(*parts)
    return sounds.take(np.argsort(sounds.time_s))


def _bouts(
    habit: _Habit,
    scenario: Scenario,
    ground: Ground,
    haunts: _Haunts,
    traffic: Traffic | None,
    rng: Generator,
) -> Sounds:
    """Bouts also begin before the world does, so that the rate is steady from the start."""
    fewest, most = habit.repeats
    lead_s = most * habit.gap_s[1]
    rate_hz = scenario.events_per_array_s * scenario.arrays * habit.share * 2 / (fewest + most)
    count = rng.poisson(haunts.rate_factor * rate_hz * (scenario.duration_s + lead_s))
    gaps_s = rng.uniform(*habit.gap_s, (count, most))
    time_s = rng.uniform(-lead_s, scenario.duration_s, (count, 1)) + gaps_s.cumsum(axis=1)
    sounded = np.arange(most) < rng.integers(fewest, most + 1, (count, 1))
    sounded &= (time_s >= 0) & (time_s < scenario.duration_s)
    if traffic:
        sounded &= rng.random((count, 1)) < traffic(time_s)
    bout = np.nonzero(sounded)[0]
    xy_m = haunts.draw(count, rng)[bout] + rng.normal(0, habit.fidget_m, (len(bout), 2))
    above_m = 0.5 + (habit.highest_m - 0.5) * rng.beta(1, 3, count)
    loudness_db = rng.triangular(-6, 0, 5, count)[bout] + rng.normal(0, 0.7, len(bout))
    kind = np.full(len(bout), habit.kind)
    return Sounds(time_s[sounded], ground.lift(xy_m, above_m[bout]), kind, loudness_db)


def _horn(leg: tuple[int, int], ground: Ground, fleet: Fleet, rng: Generator) -> Sounds:
    here, there = leg
    done = (np.arange(BLASTS_PER_LEG) + rng.uniform(0.2, 0.8, BLASTS_PER_LEG)) / BLASTS_PER_LEG
    xy_m = fleet.xyz_m[here, :2] + done[:, None] * (fleet.xyz_m[there, :2] - fleet.xyz_m[here, :2])
    xy_m += np.sin(np.pi * done)[:, None] * rng.normal(0, 40, 2)
    return Sounds(
        fleet.from_s[here] + done * (fleet.from_s[there] - fleet.from_s[here]),
        ground.lift(xy_m, np.full(BLASTS_PER_LEG, 1.7)),
        np.full(BLASTS_PER_LEG, HORN),
        rng.normal(0, 0.5, BLASTS_PER_LEG),
    )
