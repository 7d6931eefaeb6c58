"""Temperature and wind, as fields over place and time, and how sound travels through them."""

from dataclasses import dataclass, replace

import numpy as np

from soundfix.model.arrays import Floats
from soundfix.simulator.globe import paths_m
from soundfix.simulator.land import Waves, unit_circle
from soundfix.simulator.scenario import DAY_S, YEAR_S, Scenario

_LAPSE_C_PER_M = 0.0065
_DAILY_SWING_C = 3.0
_FRONT_SPEED_MPS = 12.0
_FRONT_HALF_WIDTH_M = 700.0


@dataclass(frozen=True, slots=True)
class Seasons:
    """How the air changes from day to day, and over a year."""

    yearly_c: float
    weather_c: float  # one sigma, as is the next
    weather_mps: float
    weather: tuple[Waves, ...]  # over time: of the temperature, and of the wind's two parts

    def warmth_c(self, time_s: Floats) -> Floats:
        yearly_c: Floats = self.yearly_c * np.sin(2 * np.pi * time_s / YEAR_S)
        return yearly_c + self.weather_c * self._weather(time_s)[:, 0]

    def wind_mps(self, time_s: Floats) -> Floats:
        return self.weather_mps * self._weather(time_s)[:, 1:]

    def _weather(self, time_s: Floats) -> Floats:
        return np.column_stack([waves.at(np.outer(time_s, [1, 1])) for waves in self.weather])


@dataclass(frozen=True, slots=True, kw_only=True)
class Air:
    mean_temperature_c: float
    day_phase_rad: float
    mean_wind_mps: Floats  # (2,) east and north, where it blows to
    gust_mps: float
    gusts: tuple[Waves, Waves]  # frozen eddies, carried along by the mean wind
    front_time_s: float  # when the front crosses the origin
    front_heading: Floats  # (2,) unit vector
    front_cooling_c: float
    front_wind_mps: Floats  # (2,) added behind the front
    seasons: Seasons | None = None
    origin_deg: tuple[float, float] | None = None  # if given, it lies over the real Earth, and not a plane

    def temperature_c(self, position_m: Floats, time_s: Floats) -> Floats:
        daily_c = _DAILY_SWING_C * np.sin(2 * np.pi * time_s / DAY_S + self.day_phase_rad)
        cooling_c = self.front_cooling_c * self._behind_front(position_m, time_s)
        mean_c = self.mean_temperature_c + (self.seasons.warmth_c(time_s) if self.seasons else 0.0)
        return mean_c + daily_c - cooling_c - _LAPSE_C_PER_M * position_m[:, 2]

    def speed_mps(self, position_m: Floats, time_s: Floats) -> Floats:
        return 331.3 * np.sqrt(1 + self.temperature_c(position_m, time_s) / 273.15)

    def wind_mps(self, position_m: Floats, time_s: Floats) -> Floats:
        """(n, 2) east and north."""
        upwind_m = position_m[:, :2] - time_s[:, None] * self.mean_wind_mps
        gusts_mps = self.gust_mps * np.column_stack([field.at(upwind_m) for field in self.gusts])
        front_mps = self._behind_front(position_m, time_s)[:, None] * self.front_wind_mps
        mean_mps = self.mean_wind_mps + (self.seasons.wind_mps(time_s) if self.seasons else 0.0)
        return mean_mps + gusts_mps + front_mps

    def travel(self, source_m: Floats, listener_m: Floats, time_s: Floats) -> tuple[Floats, Floats]:
        """Travel times (n,), and unit vectors (n, 3) toward where each wavefront seems to come from.

        The front is a sphere that drifts with the air at the path's middle: |path - wind t| = speed t.
        """
        middle_m = (source_m + listener_m) / 2
        path_m = paths_m(self.origin_deg, source_m, listener_m) if self.origin_deg else listener_m - source_m
        speed_mps = self.speed_mps(middle_m, time_s)
        wind_mps = np.pad(self.wind_mps(middle_m, time_s), ((0, 0), (0, 1)))
        along = np.vecdot(path_m, wind_mps)
        net = speed_mps**2 - np.vecdot(wind_mps, wind_mps)
        travel_s = (np.sqrt(along**2 + net * np.vecdot(path_m, path_m)) - along) / net
        return travel_s, (wind_mps - path_m / travel_s[:, None]) / speed_mps[:, None]

    def _behind_front(self, position_m: Floats, time_s: Floats) -> Floats:
        past_m = (time_s - self.front_time_s) * _FRONT_SPEED_MPS - position_m[:, :2] @ self.front_heading
        share: Floats = (1 + np.tanh(past_m / _FRONT_HALF_WIDTH_M)) / 2
        return share


def with_seasons(air: Air, rng: np.random.Generator) -> Air:
    weather = tuple(Waves.draw(rng, DAY_S / 2, 6 * DAY_S) for _ in range(3))
    yearly_c = rng.uniform(3, 12) * rng.choice([-1, 1])
    seasons = Seasons(yearly_c, rng.uniform(1.5, 4), rng.uniform(0.5, 1.5), weather)
    return replace(air, mean_temperature_c=rng.uniform(8, 24), seasons=seasons)


def draw_air(scenario: Scenario, rng: np.random.Generator) -> Air:
    wind_heading, front_heading = unit_circle(rng.uniform(0, 2 * np.pi, 2))
    storm = scenario.storm
    wind_mps = rng.uniform(3, 6) if storm else rng.uniform(0.5, 3)
    cooling_c = rng.uniform(5, 9) if storm else 0.0
    return Air(
        mean_temperature_c=rng.uniform(_DAILY_SWING_C + cooling_c, 35 - _DAILY_SWING_C),
        day_phase_rad=rng.uniform(0, 2 * np.pi),
        mean_wind_mps=wind_mps * wind_heading,
        gust_mps=wind_mps * (0.25 if storm else 0.1),
        gusts=(Waves.draw(rng, 500.0, 4000.0, 5), Waves.draw(rng, 500.0, 4000.0, 5)),
        front_time_s=0.65 * scenario.duration_s,
        front_heading=front_heading,
        front_cooling_c=cooling_c,
        front_wind_mps=front_heading * (rng.uniform(3, 5) if storm else 0.0),
    )
