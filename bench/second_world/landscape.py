"""The ground, the site's outline and the air. All are fixed functions of place and time."""

import numpy as np
from numpy.random import Generator

from .scenarios import AREA_PER_ARRAY_M2, DAY_S, Floats, Scenario

CELL_M = 25.0  # grain of the outline
STRIP_HALF_WIDTH_M = 200.0  # one or two arrays abreast
LAPSE_C_PER_M = 0.0065
FRONT_SPEED_MPS = 12.0
FRONT_WIDTH_M = 900.0
FRONT_DROP_C = 8.0
STEEPEST_MEAN_SLOPE = np.tan(np.radians(28))  # forest does not hold on much more


def heading(angle_rad: Floats) -> Floats:
    """Horizontal unit vectors, anticlockwise from east."""
    return np.stack([np.cos(angle_rad), np.sin(angle_rad)], axis=-1)


class Field:
    """A smooth random function of unit variance, with one length scale for each input."""

    def __init__(self, rng: Generator, *scales: float, waves: int = 16) -> None:
        self._frequency = rng.normal(size=(len(scales), waves)) / np.array(scales)[:, None]
        self._phase = rng.uniform(0, 2 * np.pi, waves)

    def __call__(self, points: Floats) -> Floats:
        """The value at each row of `points`."""
        waves = np.cos(points @ self._frequency + self._phase)
        return np.asarray(waves.sum(axis=-1) * np.sqrt(2 / len(self._phase)))


class _Ridges:
    """Massifs with rounded crests, of a given relief unless a small site would be too steep for it."""

    def __init__(self, cells_m: Floats, relief_m: float, rng: Generator) -> None:
        scale_m = rng.uniform(1100, 1900)
        self._massifs, self._crests = Field(rng, scale_m, scale_m), Field(rng, scale_m, scale_m)
        sample_m = cells_m[rng.integers(len(cells_m), size=4000)]
        shape = self._shape(sample_m)
        slope = np.hypot(*(self._shape(sample_m + step_m) - shape for step_m in np.eye(2)))
        self._mean = shape.mean()
        self._scale_m = min(relief_m / np.ptp(shape), STEEPEST_MEAN_SLOPE / slope.mean())

    def _shape(self, xy_m: Floats) -> Floats:
        return np.asarray(self._massifs(xy_m) - 0.7 * np.hypot(self._crests(xy_m), 0.25))

    def __call__(self, xy_m: Floats) -> Floats:
        return np.asarray(self._scale_m * (self._shape(xy_m) - self._mean))


class Ground:
    """Hills, and the cells that belong to the site."""

    def __init__(self, scenario: Scenario, rng: Generator) -> None:
        self._hills = Field(rng, 900, 900)
        self._knolls = Field(rng, 200, 200)
        self._relief_m = rng.uniform(12, 35)
        self.cells_m = _islands(scenario, rng) if scenario.has("islands") else _outline(scenario, rng)
        self._ridges: _Ridges | None = None
        self._gradient = np.zeros(2)
        if scenario.has("mountains"):
            self._ridges = _Ridges(self.cells_m, rng.uniform(600, 1000), rng)
        elif scenario.has("flat") and rng.random() < 0.5:
            self._ridges = _Ridges(self.cells_m, rng.uniform(200, 450), rng)
        if scenario.has("slope"):
            uphill = heading(np.array(rng.uniform(0, 2 * np.pi)))
            self._gradient = np.tan(np.radians(rng.uniform(17, 23))) * uphill
            self._relief_m *= 0.4

    @property
    def rugged(self) -> bool:
        """Whether there are ridges high enough to cast a shadow."""
        return self._ridges is not None

    def height_m(self, xy_m: Floats) -> Floats:
        """The ground's height."""
        hills_m = self._relief_m * (self._hills(xy_m) + 0.1 * self._knolls(xy_m))
        return hills_m + xy_m @ self._gradient + (self._ridges(xy_m) if self._ridges else 0)

    def lift(self, xy_m: Floats, above_m: Floats) -> Floats:
        """Points in space, at the given heights over the ground."""
        return np.column_stack([xy_m, self.height_m(xy_m) + above_m])

    def scatter(self, count: int, rng: Generator, weights: Floats | None = None) -> Floats:
        """Points spread over the site, evenly or by a weight for each cell."""
        cells_m = rng.choice(self.cells_m, count, p=None if weights is None else weights / weights.sum())
        return np.asarray(cells_m + rng.uniform(-CELL_M / 2, CELL_M / 2, (count, 2)))


def _outline(scenario: Scenario, rng: Generator) -> Floats:
    area_m2 = scenario.arrays * AREA_PER_ARRAY_M2
    radius_m = float(np.sqrt(area_m2 / np.pi))
    axis_m = np.arange(-2.5 * radius_m, 2.5 * radius_m, CELL_M)
    cells_m = np.stack(np.meshgrid(axis_m, axis_m), axis=-1).reshape(-1, 2)
    along_m, across_m = cells_m.T
    if scenario.two_parts:
        remoteness_m = np.hypot(np.abs(along_m) - 0.7 * radius_m - 700, across_m)
    else:
        remoteness_m = np.hypot(along_m / 1.2, across_m * 1.2)
    remoteness_m += 0.13 * radius_m * Field(rng, radius_m / 2.5, radius_m / 2.5)(cells_m)
    if scenario.two_parts:
        strip = (np.abs(across_m) < STRIP_HALF_WIDTH_M) & (np.abs(along_m) < 0.7 * radius_m + 700)
        remoteness_m[strip] = -np.inf
    inside_m = cells_m[np.argsort(remoteness_m, kind="stable")[: int(area_m2 / CELL_M**2)]]
    turn_rad = rng.uniform(0, np.pi)
    return np.asarray(inside_m @ heading(np.array([turn_rad, turn_rad + np.pi / 2])))


def _islands(scenario: Scenario, rng: Generator) -> Floats:
    """A chain of woods. Each gap is out of earshot, barely within it, or bridged by a line of trees."""
    count = rng.integers(2, 4) if scenario.arrays >= 100 else 2
    share = rng.uniform(1, 2, count)
    radii_m = np.sqrt(share / share.sum() * scenario.arrays * AREA_PER_ARRAY_M2 / np.pi)
    centre_m, course_rad, parts = np.zeros(2), rng.uniform(0, 2 * np.pi), []
    for island, radius_m in enumerate(radii_m):
        if island:
            course_rad += rng.uniform(-0.9, 0.9)
            along, across = heading(np.array([course_rad, course_rad + np.pi / 2]))
            link = rng.choice(["apart", "near", "bridged"], p=[0.5, 0.25, 0.25])
            gap_m = rng.uniform(550, 850) if link == "near" else rng.uniform(1500, 2200)
            shore_m = centre_m + radii_m[island - 1] * along
            if link == "bridged":
                spine_m = shore_m + np.arange(0, gap_m, CELL_M)[:, None] * along
                parts += [spine_m + row * CELL_M * across for row in range(-3, 4)]
            centre_m = shore_m + (gap_m + radius_m) * along
        axis_m = np.arange(-1.5 * radius_m, 1.5 * radius_m, CELL_M)
        cells_m = np.stack(np.meshgrid(axis_m, axis_m), axis=-1).reshape(-1, 2)
        remoteness = np.hypot(*cells_m.T) / radius_m + 0.07 * Field(rng, radius_m / 2, radius_m / 2)(cells_m)
        parts.append(centre_m + cells_m[remoteness < 1])
    inside_m = np.concatenate(parts)
    return np.asarray(inside_m - inside_m.mean(axis=0))


class Air:
    """Temperature and wind under the canopy. A storm adds a cold front and strong gusts."""

    def __init__(self, scenario: Scenario, rng: Generator) -> None:
        self._storm = scenario.storm
        self._mean_c = rng.uniform(13 if scenario.storm else 5, 30)
        self._day_phase = rng.uniform(0, 2 * np.pi)
        self._patches = Field(rng, 2000, 2000, 1500)
        self._wind_mps = rng.uniform(3, 5) if scenario.storm else rng.uniform(0.4, 2.0)
        self._wind_rad = rng.uniform(0, 2 * np.pi)
        self._veer = Field(rng, 6 * 3600)
        self._gusts = [Field(rng, 1200, 1200, 25) for _ in range(2)]
        self._front_s = 0.6 * scenario.duration_s
        self._days = [Field(rng, 1.5 * DAY_S) for _ in range(2)] if scenario.quiet else []
        self._season_c, self._season_rad = rng.uniform([2, 0], [10, 2 * np.pi]) if scenario.quiet else (0, 0)

    def _weather(self, which: int, time_s: Floats) -> Floats:
        """How far a day is from the usual: in warmth, or in wind. Only a world that lasts has any."""
        return self._days[which](time_s[:, None]) if self._days else np.zeros(len(time_s))

    def _behind_front(self, xy_m: Floats, time_s: Floats) -> Floats:
        if not self._storm:
            return np.zeros(len(time_s))
        ahead_m = xy_m @ heading(np.array(self._wind_rad))
        passed_m = FRONT_SPEED_MPS * (time_s - self._front_s) - ahead_m
        return np.asarray(0.5 + 0.5 * np.tanh(passed_m / FRONT_WIDTH_M))

    def temperature_c(self, xyz_m: Floats, time_s: Floats) -> Floats:
        """The day's swing, warm and cool patches, height, and the front."""
        xy_m = xyz_m[:, :2]
        return np.asarray(
            self._mean_c
            + 4 * np.sin(2 * np.pi * time_s / DAY_S + self._day_phase)
            + 2.5 * self._weather(0, time_s)
            + self._season_c * np.sin(2 * np.pi * time_s / (365 * DAY_S) + self._season_rad)
            + 0.25 * self._patches(np.column_stack([xy_m, time_s]))
            - LAPSE_C_PER_M * xyz_m[:, 2]
            - FRONT_DROP_C * self._behind_front(xy_m, time_s)
        )

    def speed_mps(self, xyz_m: Floats, time_s: Floats) -> Floats:
        """The speed of sound in still, dry air."""
        return np.asarray(331.3 * np.sqrt(1 + self.temperature_c(xyz_m, time_s) / 273.15))

    def wind_mps(self, xyz_m: Floats, time_s: Floats) -> Floats:
        """East and north wind."""
        behind = self._behind_front(xyz_m[:, :2], time_s)
        toward = heading(self._wind_rad + 0.8 * self._veer(time_s[:, None]) - 1.1 * behind)
        where = np.column_stack([xyz_m[:, :2], time_s])
        gust = np.column_stack([field(where) for field in self._gusts])
        gustiness = 0.3 if self._storm else 0.12
        mean_mps = self._wind_mps * np.exp(0.5 * self._weather(1, time_s))[:, None]
        return np.asarray(mean_mps * (1 + 0.4 * behind[:, None]) * (toward + gustiness * gust))
