"""When and where a world's sounds are made: volleys, running chainsaws and single noises."""

from dataclasses import dataclass, replace

import numpy as np

from soundfix.model.arrays import Floats, Table
from soundfix.simulator.crowds import draw_density
from soundfix.simulator.land import Land, Waves, unit_circle
from soundfix.simulator.laws import CHAINSAW, GUNSHOT, HORN, OTHER
from soundfix.simulator.scenario import Scenario

SOUND = np.dtype(
    [
        ("time_s", "f8"),
        ("position_m", "f8", 3),
        ("kind", "i8"),  # what a detector takes it for
        ("loudness", "f8"),  # scales the range at which it is detected
        ("maker", "i1"),  # laws.ORDINARY or laws.BIRD
    ]
)

_ARRAYS_PER_CAMP = 33
_CAMP_RADIUS_M = 20.0
_TRACK_LENGTH_M = 1200.0
_TRACK_WIDTH_M = 4.0


@dataclass(frozen=True, slots=True)
class _Habit:
    """How one kind of source repeats itself."""

    kind: int
    share: float  # of all sounds
    repeats: tuple[int, ...]  # sounds from one source, each entry as likely as another
    gap_s: tuple[float, float]
    stray_m: float  # between one sound and the next


_HABITS = (
    _Habit(GUNSHOT, 0.35, (1, 1, 1, 1, 1, 1, 2, 3, 4, 6), (0.3, 1.5), 0.0),
    _Habit(CHAINSAW, 0.25, tuple(range(15, 60)), (2.0, 7.0), 1.0),
    _Habit(OTHER, 0.40, (1,), (1.0, 1.0), 0.0),
)
_QUIET_HABITS = (replace(_HABITS[0], share=1.0),)


def busyness(land: Land, rng: np.random.Generator) -> Floats:
    """By raster cell: the relative traffic of an uneven site."""
    return np.exp(Waves.draw(rng, 3000.0, 12_000.0).at(land.cells_m))


class _Haunts:
    """Where sources turn up."""

    def __init__(
        self, scenario: Scenario, land: Land, rng: np.random.Generator, weights: Floats | None
    ) -> None:
        self._land = land
        self._camp_share = scenario.camp_share
        busy = busyness(land, rng)
        self._cell_weights = busy if scenario.uneven and weights is None else weights
        self.rate_factor = 1.0  # a factor on the scenario's rate of sounds
        if scenario.crowds:
            self._cell_weights = draw_density(land, rng)
            self.rate_factor = float(self._cell_weights.mean())
        count = max(3, scenario.num_arrays // _ARRAYS_PER_CAMP)
        self._camps_m = land.scatter(rng, count)
        headings = np.arctan2(-self._camps_m[:, 1], -self._camps_m[:, 0]) + rng.normal(0, 0.5, count)
        self._tracks_m = unit_circle(headings) * min(_TRACK_LENGTH_M, np.sqrt(scenario.area_m2) / 2)

    def draw(self, rng: np.random.Generator, count: int) -> Floats:
        """(count, 2) places. Every other camp has a track leading inward from it."""
        camp = rng.integers(len(self._camps_m), size=count)
        on_track = ((camp % 2 == 0) & (rng.random(count) < 0.6))[:, None]
        along_m = self._tracks_m[camp] * rng.random((count, 1)) + rng.normal(0, _TRACK_WIDTH_M, (count, 2))
        near_m = self._camps_m[camp] + np.where(on_track, along_m, rng.normal(0, _CAMP_RADIUS_M, (count, 2)))
        anywhere_m = self._land.scatter(rng, count, self._cell_weights)
        return np.where(rng.random((count, 1)) < self._camp_share, near_m, anywhere_m)


def draw_sounds(
    scenario: Scenario,
    land: Land,
    rng: np.random.Generator,
    horn_blasts: Floats,
    cell_weights: Floats | None = None,
) -> Table:
    """Every sound, in time order. `horn_blasts` is (n, 3): time, x and y."""
    haunts = _Haunts(scenario, land, rng, cell_weights)
    habits = _QUIET_HABITS if scenario.quiet else _HABITS
    parts = [_habit_sounds(habit, scenario, land, haunts, rng) for habit in habits]
    parts.append(_sounds(land, rng, HORN, horn_blasts[:, 0], horn_blasts[:, 1:]))
    if scenario.silence_s:
        inland_m = land.scatter(rng, 1) / 2
        parts.append(_sounds(land, rng, GUNSHOT, np.array([scenario.end_s]), inland_m))
    sounds = np.concatenate(parts)
    return sounds.take(np.argsort(sounds["time_s"], kind="stable"))


def _habit_sounds(
    habit: _Habit, scenario: Scenario, land: Land, haunts: _Haunts, rng: np.random.Generator
) -> Table:
    # Sources start before the world does, so that the first minutes are as busy as the rest.
    lead_s = max(habit.repeats) * habit.gap_s[1]
    sources_per_s = haunts.rate_factor * scenario.events_per_s * habit.share / np.mean(habit.repeats)
    count = rng.poisson(sources_per_s * (scenario.duration_s + lead_s))
    repeats = rng.choice(habit.repeats, count)
    source = np.repeat(np.arange(count), repeats)
    first = (np.cumsum(repeats) - repeats)[source]
    elapsed_s = np.cumsum(rng.uniform(*habit.gap_s, len(source)))
    strayed_m = np.cumsum(rng.normal(0, habit.stray_m, (len(source), 2)), axis=0)
    time_s = rng.uniform(-lead_s, scenario.duration_s, count)[source] + elapsed_s - elapsed_s[first]
    xy_m = haunts.draw(rng, count)[source] + strayed_m - strayed_m[first]
    sounds = _sounds(land, rng, habit.kind, time_s, xy_m)
    for shared_by_a_source in (sounds["loudness"], sounds["position_m"][:, 2]):
        shared_by_a_source[:] = shared_by_a_source[first]
    return sounds.compress((time_s >= 0) & (time_s < scenario.duration_s))


def _sounds(land: Land, rng: np.random.Generator, kind: int, time_s: Floats, xy_m: Floats) -> Table:
    sounds = np.zeros(len(time_s), SOUND)
    sounds["time_s"] = time_s
    sounds["position_m"] = land.above_ground(xy_m, rng.uniform(0.5, 2, len(time_s)))
    sounds["kind"] = kind
    sounds["loudness"] = rng.lognormal(0, 0.07, len(time_s))
    return sounds
