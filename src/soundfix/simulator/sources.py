"""Sources that are not one bang from a point: running saws, motorbikes, helicopters and thunder."""

from dataclasses import dataclass

import numpy as np

from soundfix.model.arrays import Floats
from soundfix.simulator.land import Land, unit_circle
from soundfix.simulator.laws import CHAINSAW, GUNSHOT, OTHER, Laws
from soundfix.simulator.scenario import Scenario

_TRACK_STEP_S = 0.5
_CHANNEL_POINTS = 21


@dataclass(frozen=True, slots=True, kw_only=True)
class Source:
    sort: str  # lasting, moving or aloft
    maker: str  # the truth's kind
    kind: int  # what a detector takes it for
    track: Floats  # (n, 4) time of emission, x, y and z; thunder's channel sounds all at once
    half_range_m: float
    period_s: float = 0.0  # between one array's reports of it, on average; 0 for thunder
    jitter_s: float = 0.0  # of the onset of thunder, which swells
    optional: bool = False

    @property
    def from_s(self) -> float:
        return float(self.track[0, 0])

    @property
    def until_s(self) -> float:
        return float(self.track[-1, 0])

    def position_m(self, time_s: Floats) -> Floats:
        return np.column_stack([np.interp(time_s, self.track[:, 0], axis) for axis in self.track.T[1:]])


def draw_saws(scenario: Scenario, land: Land, laws: Laws, rng: np.random.Generator) -> list[Source]:
    period_s = rng.uniform(2, 5)
    saws = []
    for span_s in _spans_s(scenario, rng, rng.uniform(0.3, 0.9), (60, 300)):
        position_m = land.above_ground(land.scatter(rng, 1), rng.uniform(0.5, 1.5, 1))
        saw = Source(
            sort="lasting",
            maker="chainsaw",
            kind=CHAINSAW,
            track=np.column_stack([span_s, position_m.repeat(2, axis=0)]),
            half_range_m=laws.half_range_m[CHAINSAW] * rng.lognormal(0, 0.1),
            period_s=period_s,
        )
        saws.append(saw)
    return saws


def draw_sky(scenario: Scenario, land: Land, rng: np.random.Generator) -> list[Source]:
    period_s = rng.uniform(1.5, 4)
    motorbikes = [
        _motorbike(land, span_s, period_s, rng)
        for span_s in _spans_s(scenario, rng, rng.uniform(0.08, 0.2), (60, 180))
    ]
    helicopters = [
        _helicopter(land, span_s, period_s, rng)
        for span_s in _spans_s(scenario, rng, rng.uniform(0.3, 0.6) / (scenario.area_m2 / 1e6), (90, 180))
    ]
    num_peals = 1 + rng.poisson(scenario.duration_s / rng.uniform(20, 60))
    thunder = [_thunder(land, time_s, rng) for time_s in rng.uniform(0, scenario.duration_s, num_peals)]
    return motorbikes + helicopters + thunder


def _spans_s(
    scenario: Scenario, rng: np.random.Generator, at_once_per_km2: float, length_s: tuple[float, float]
) -> Floats:
    """(n, 2) starts and ends, at least one. Some sources are already going when the world begins."""
    at_once = at_once_per_km2 * scenario.area_m2 / 1e6
    count = max(1, rng.poisson(at_once * (1 + scenario.duration_s / np.mean(length_s))))
    lengths_s = rng.uniform(*length_s, count)
    from_s = rng.uniform(-0.8 * lengths_s, scenario.duration_s - min(0.2 * length_s[0], scenario.duration_s))
    return np.column_stack([from_s, from_s + lengths_s]).clip(0, scenario.duration_s)


def _route(
    land: Land, span_s: Floats, speed_mps: float, turning_rad_s: float, rng: np.random.Generator
) -> tuple[Floats, Floats]:
    """Times and (n, 2) places along a winding route, whose middle is inside the site."""
    time_s = np.linspace(span_s[0], span_s[1], int((span_s[1] - span_s[0]) / _TRACK_STEP_S) + 2)
    bends_rad_s = rng.uniform(0.03, 0.2, 4)
    waves = np.sin(time_s[:, None] * bends_rad_s + rng.uniform(0, 2 * np.pi, 4))
    heading_rad = rng.uniform(0, 2 * np.pi) + waves[:, :3] @ (turning_rad_s / bends_rad_s[:3])
    step_m = speed_mps * (1 + 0.2 * waves[:, 3:]) * (time_s[1] - time_s[0])
    xy_m = np.cumsum(step_m * unit_circle(heading_rad), axis=0)
    return time_s, xy_m - xy_m[len(xy_m) // 2] + land.scatter(rng, 1)


def _motorbike(land: Land, span_s: Floats, period_s: float, rng: np.random.Generator) -> Source:
    time_s, xy_m = _route(land, span_s, rng.uniform(5, 16), 0.04, rng)
    return Source(
        sort="moving",
        maker="motorbike",
        kind=int(rng.choice([CHAINSAW, OTHER])),
        track=np.column_stack([time_s, land.above_ground(xy_m, np.ones(len(xy_m)))]),
        half_range_m=rng.uniform(450, 700),
        period_s=period_s,
    )


def _helicopter(land: Land, span_s: Floats, period_s: float, rng: np.random.Generator) -> Source:
    time_s, xy_m = _route(land, span_s, rng.uniform(25, 60), 0.01, rng)
    height_m = land.ground_m(xy_m).max() + rng.uniform(100, 500)
    return Source(
        sort="moving",
        maker="helicopter",
        kind=OTHER,
        track=np.column_stack([time_s, xy_m, np.full(len(xy_m), height_m)]),
        half_range_m=rng.uniform(1200, 2500),
        period_s=period_s,
        optional=True,
    )


def _thunder(land: Land, time_s: float, rng: np.random.Generator) -> Source:
    """A crooked channel in the cloud, over the site or some kilometres from it."""
    length_m = np.exp(rng.uniform(np.log(100), np.log(3000)))
    steps = rng.normal(0, 1, 3) * [1, 1, 0.4] + rng.normal(0, 0.7, (_CHANNEL_POINTS, 3))
    channel_m = np.cumsum(steps / np.linalg.norm(steps, axis=1, keepdims=True), axis=0)
    channel_m *= length_m / _CHANNEL_POINTS
    below_m = land.scatter(rng, 1) + rng.normal(0, 2000, 2)
    channel_m += land.above_ground(below_m, rng.uniform(1500, 5000, 1) - channel_m[:, 2].min())
    return Source(
        sort="aloft",
        maker="thunder",
        kind=int(rng.choice([GUNSHOT, OTHER, OTHER])),
        track=np.column_stack([np.full(_CHANNEL_POINTS, time_s), channel_m]),
        half_range_m=rng.uniform(6000, 14_000),
        jitter_s=rng.uniform(0.01, 0.08),
        optional=True,
    )
