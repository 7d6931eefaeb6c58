"""Spells of rain and birdsong, and the lull in traffic that goes with some of them."""

from dataclasses import dataclass

import numpy as np

from soundfix.model.arrays import Floats, Table
from soundfix.simulator.land import Land, unit_circle
from soundfix.simulator.laws import BIRD, OTHER, Laws
from soundfix.simulator.scenario import Scenario
from soundfix.simulator.sounds import SOUND

_FRONT_HALF_WIDTH_M = 150.0
_REPORTS_PER_SOUND = 17.0  # at the usual density of arrays
_SONGS_PER_PERCH = 12
# Ranges of singers a km², and of the seconds between one's songs.
_DAWN = (24, 72), (5, 10)
_FULL_CHORUS = (48, 96), (3, 7)


@dataclass(frozen=True, slots=True, kw_only=True)
class Shower:
    """Rain that builds up and dies away behind a moving front."""

    from_s: float
    until_s: float
    ramp_s: float
    front_heading: Floats  # (2,) unit vector
    front_m: float  # how far along its heading the front is at `from_s`; inf if it rains everywhere
    front_speed_mps: float
    drops_hz: float  # loud enough to trigger a typical array, were it never deaf
    range_factor: float  # what the rain's hiss leaves of the range of detection
    rise: tuple[float, float]  # mean and spread of the slope toward a drop

    def strength(self, position_m: Floats, time_s: Floats) -> Floats:
        """From 0, where and when it is dry, to 1."""
        built = (np.minimum(time_s - self.from_s, self.until_s - time_s) / self.ramp_s).clip(0, 1)
        front_m = self.front_m + self.front_speed_mps * (time_s - self.from_s)
        behind = (front_m - position_m[:, :2] @ self.front_heading) / _FRONT_HALF_WIDTH_M
        strength: Floats = built * (1 + behind.clip(-1, 1)) / 2
        return strength


def draw_showers(scenario: Scenario, land: Land, laws: Laws, rng: np.random.Generator) -> tuple[Shower, ...]:
    """A cloudburst at peak traffic, then steady rain in the lull."""
    if "rain" not in scenario.effects:
        return ()

    def shower(from_s: float, length_s: float, reports_hz: float, range_factor: float, part: bool) -> Shower:
        (heading,) = unit_circle(rng.uniform(0, 2 * np.pi, 1))
        return Shower(
            from_s=from_s,
            until_s=from_s + length_s,
            ramp_s=min(rng.uniform(1, 8), length_s / 4),
            front_heading=heading,
            front_m=float(np.quantile(land.cells_m @ heading, rng.uniform(0.3, 0.6))) if part else np.inf,
            front_speed_mps=rng.uniform(6, 15),
            # Each report leaves the array deaf for a moment, so more drops fall than are reported.
            drops_hz=reports_hz / (1 - min(reports_hz * laws.dead_time_s, 0.6)),
            range_factor=range_factor,
            rise=(rng.uniform(0, 0.3), rng.uniform(0.2, 0.6)),
        )

    duration_s = scenario.duration_s
    burst_s = min(rng.uniform(55, 80), 0.15 * duration_s)
    burst = shower(
        duration_s * rng.uniform(0.33, 0.38),
        burst_s,
        rng.uniform(4, 6),
        rng.uniform(0.75, 1),
        rng.random() < 0.4,
    )
    # Twigs do not fall silent when people do, so the lull keeps a good part of the peak's false reports.
    peak_hz = scenario.events_per_array_s * _REPORTS_PER_SOUND * laws.false_share / (1 - laws.false_share)
    steady = shower(
        duration_s * rng.uniform(0.6, 0.65),
        duration_s * rng.uniform(0.25, 0.32),
        float(np.clip(peak_hz * rng.uniform(0.2, 0.4) * rng.uniform(10, 50), 0.3, 3)),
        rng.uniform(0.45, 0.6),
        False,
    )
    return burst, steady


def draw_birdsong(scenario: Scenario, rng: np.random.Generator) -> tuple[float, float] | None:
    """When the birds begin and end."""
    if "chorus" in scenario.effects:
        return 0.0, scenario.duration_s
    if "dawn" in scenario.effects:
        return scenario.duration_s * rng.uniform(0.33, 0.38), scenario.duration_s * rng.uniform(0.9, 0.97)
    return None


def draw_songs(
    scenario: Scenario, land: Land, laws: Laws, span_s: tuple[float, float], rng: np.random.Generator
) -> Table:
    """Each bird sings at its own pace from a perch, and now and then flits to another near by."""
    singers_per_km2, gaps_s = _FULL_CHORUS if "chorus" in scenario.effects else _DAWN
    count = round(rng.uniform(*singers_per_km2) * scenario.area_m2 / 1e6)
    gap_s = rng.uniform(*gaps_s) * rng.lognormal(0, 0.25, count)
    num_songs = ((span_s[1] - span_s[0]) / gap_s).astype(np.int64) + 1
    bird = np.repeat(np.arange(count), num_songs)
    first = (np.cumsum(num_songs) - num_songs)[bird]
    elapsed_s = np.cumsum(gap_s[bird] * rng.uniform(0.6, 1.4, len(bird)))
    waking_s = rng.exponential(0.03 * (span_s[1] - span_s[0]), count) * (span_s[0] > 0)
    begin_s = span_s[0] + waking_s + gap_s * rng.random(count)
    flits = (rng.random(len(bird)) < 1 / _SONGS_PER_PERCH) | (np.arange(len(bird)) == first)
    perch, owner = np.cumsum(flits) - 1, bird[flits]
    perch_xy_m = land.scatter(rng, count)[owner] + rng.normal(0, 15, (len(owner), 2))

    songs = np.zeros(len(bird), SOUND)
    songs["time_s"] = begin_s[bird] + elapsed_s - elapsed_s[first]
    songs["position_m"] = land.above_ground(perch_xy_m, rng.uniform(3, 20, len(owner)))[perch]
    songs["kind"], songs["maker"] = OTHER, BIRD
    half_range_m = rng.uniform(140, 200) * rng.lognormal(0, 0.15, count)
    songs["loudness"] = half_range_m[bird] / laws.half_range_m[OTHER]
    return songs[songs["time_s"] < span_s[1]]


def with_lull(sounds: Table, scenario: Scenario, rng: np.random.Generator) -> Table:
    """The sounds that are left once traffic falls off its peak."""
    if scenario.effects & {"offpeak", "chorus"}:
        from_share, kept_share = 0.0, rng.uniform(0.08, 0.2)
    elif scenario.effects & {"rain", "dawn"}:
        from_share, kept_share = 0.56, rng.uniform(0.08, 0.25)
    else:
        return sounds
    lull = (sounds["time_s"] >= from_share * scenario.duration_s) & (sounds["time_s"] < scenario.duration_s)
    kept: Table = sounds[~lull | (rng.random(len(sounds)) < kept_share)]
    return kept
