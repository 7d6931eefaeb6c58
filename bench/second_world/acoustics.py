"""From a sound to the wavefronts that reach arrays: range, wind, hills, echoes and onsets.

Times are true. Directions are in the map's frame, before any error of the microphones.
"""

from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Self

import numpy as np
from numpy.random import Generator
from scipy.spatial import KDTree

from .fleet import Fleet
from .landscape import Air, Ground, heading
from .scenarios import Character, Floats, Ints, Scenario, Table
from .sounds import HORN, OTHER, Sounds

PATHS = ("direct", "echo", "false", "heartbeat", "crack")
DIRECT, ECHO, FALSE, HEARTBEAT, CRACK = range(len(PATHS))

# By kind: the range at which half the arrays hear it, the jitter when loud and faint, and its length.
HALF_RANGE_M = np.array([770.0, 590.0, 620.0, 720.0, 175.0, 9000.0, 480.0, 2200.0])
JITTER_S = np.array([[1, 3], [10, 50], [2, 12], [3, 8], [6, 35], [8, 60], [10, 50], [10, 50]]) / 1000
LENGTH_S = np.array([0.15, 1.5, 0.4, 0.8, 1.0, 2.5, 1.5, 1.5])
FARTHEST_M = 1500.0  # over 20 dB under the threshold for every ordinary kind
FOLIAGE_DB_PER_M = 0.022
DEEPEST_SHADOW_DB = 20.0  # scattering fills the lee of a ridge to about this
PATH_BIAS_SCALE_M = 140.0  # sources this close share most of their bias
PATH_BEND_RAD = np.radians(0.7)
REFLECTORS_PER_ARRAY = 3
ECHO_LOSS_DB = 5.0


@dataclass(frozen=True)
class Rays(Table):
    """One row for each way from a point that emits to an array. `time_s` is that of emission."""

    event: Ints
    placement: Ints
    kind: Ints
    time_s: Floats
    from_m: Floats
    margin_db: Floats  # over the array's threshold


@dataclass(frozen=True)
class Arrivals(Table):
    """One row for each thing that an array could report. `event` is -1 where there is none."""

    event: Ints
    placement: Ints
    path: Ints
    kind: Ints  # what the detector would call it, but for its random mistakes
    time_s: Floats
    toward: Floats
    margin_db: Floats  # over the array's threshold
    sigma_time_s: Floats  # NaN where the sound has no onset
    length_s: Floats
    blur_rad: Floats  # the sigma of any scatter in `toward` that is peculiar to the source

    @classmethod
    def sourceless(
        cls, placement: Ints, path: int, kind: Ints, time_s: Floats, toward: Floats, margin_db: Floats
    ) -> Self:
        """Rows that belong to no event."""
        none, zero = np.full(len(kind), -1), np.zeros(len(kind))
        paths = np.full(len(kind), path)
        return cls(none, placement, paths, kind, time_s, toward, margin_db, zero, LENGTH_S[kind], zero)

    def blurred(self, sigma_rad: float, normal: Floats) -> Self:
        """The rows with their directions scattered by the given standard normal vectors."""
        toward = unit(self.toward + sigma_rad * normal)
        return replace(self, toward=toward, blur_rad=np.hypot(self.blur_rad, sigma_rad))

    def called(self, kinds: list[int], shares: Floats, rng: Generator) -> Self:
        """The rows as a detector labels them that splits such sounds between `kinds`."""
        return replace(self, kind=rng.choice(kinds, len(self.kind), p=shares / shares.sum()))


def unit(vectors: Floats) -> Floats:
    """Each row scaled to length 1."""
    return np.asarray(vectors / np.linalg.norm(vectors, axis=1, keepdims=True))


def faintness(margin_db: Floats) -> Floats:
    """1 at the threshold of hearing, falling to 0 for a loud sound."""
    return np.asarray(np.exp(-np.maximum(margin_db, 0) / 9))


def _path_field(frequency: Floats, phase: Floats, placement: Ints, source_m: Floats) -> Floats:
    """A unit-variance map over source positions, a different one for each placement."""
    angle = np.einsum("nwk,nk->nw", frequency[placement], source_m[:, :2]) + phase[placement]
    return np.asarray(np.cos(angle).sum(axis=1) * np.sqrt(2 / phase.shape[1]))


def spread_db(range_m: Floats, half_m: Floats | float, db_per_m: float = FOLIAGE_DB_PER_M) -> Floats:
    """How much louder a sound is at `range_m` than at `half_m`."""
    range_m = np.maximum(range_m, 1)
    return np.asarray(20 * np.log10(half_m / range_m) + db_per_m * (half_m - range_m))


@dataclass(frozen=True)
class Forest:
    """Carries sounds to arrays. Sensitivities, path biases and reflectors are the same for all sources."""

    scenario: Scenario
    character: Character
    ground: Ground
    air: Air
    fleet: Fleet
    rng: Generator
    masking_db: Callable[[Floats, Floats], Floats]  # the rise of the noise floor, by place and time

    def bangs(self, sounds: Sounds, beam_db: Floats | None = None, reach_m: float = FARTHEST_M) -> Arrivals:
        """Direct sounds and echoes. `beam_db` is a vector for each sound: its gain straight ahead."""
        pairs = KDTree(sounds.xyz_m).sparse_distance_matrix(
            KDTree(self.fleet.xyz_m), reach_m, output_type="ndarray"
        )
        event, placement = pairs["i"], pairs["j"]
        kind, from_m = sounds.kind[event], sounds.xyz_m[event]
        margin_db = spread_db(pairs["v"], HALF_RANGE_M[kind]) + sounds.loudness_db[event]
        if beam_db is not None:
            margin_db += (beam_db[event] * unit(self.fleet.xyz_m[placement] - from_m)).sum(axis=1)
        rays = self.audible(Rays(event, placement, kind, sounds.time_s[event], from_m, margin_db))
        direct = self.carry(rays)
        # Of the echoes that come on top of a direct sound, about a third fall in its dead time.
        echoed = self.rng.random(len(direct.event)) < 1.3 * self.character.echo_share
        masked = echoed & (self.rng.random(len(echoed)) < 0.2 + 0.5 * faintness(direct.margin_db))
        return Arrivals.join(direct.take(~masked), self.echoes(direct.take(echoed), rays.take(echoed)))

    def audible(self, rays: Rays) -> Rays:
        """The rays that are heard, after the array's sensitivity, fading, noise and ridges."""
        margin_db = rays.margin_db + self._sensitivity_db[self.fleet.array[rays.placement]]
        margin_db += self.rng.logistic(0, 1.6, len(margin_db))
        rays = replace(rays, margin_db=margin_db).take(margin_db > 0)
        to_m = self.fleet.xyz_m[rays.placement]
        range_m = np.linalg.norm(to_m - rays.from_m, axis=1)
        margin_db = rays.margin_db - self.masking_db(to_m, rays.time_s + range_m / 340)
        if self.ground.rugged:
            # A barrier's loss grows with the logarithm of the detour, counted in wavelengths of 0.5 m.
            detour_m = range_m * (np.hypot(1, self._climb(rays.from_m, to_m)) - 1)
            margin_db -= np.minimum(10 * np.log10(1 + detour_m / 0.5), DEEPEST_SHADOW_DB)
        return replace(rays, margin_db=margin_db).take(margin_db > 0)

    @cached_property
    def _sensitivity_db(self) -> Floats:
        return self.rng.normal(0, 2, len(self.fleet.names))

    def _climb(self, from_m: Floats, to_m: Floats) -> Floats:
        """The gradient at which sound must climb to clear a ridge at mid-path."""
        middle_m, range_m = (from_m + to_m) / 2, np.linalg.norm(to_m - from_m, axis=1)
        return np.asarray(2 * np.maximum(self.ground.height_m(middle_m[:, :2]) - middle_m[:, 2], 0) / range_m)

    def _flight(self, from_m: Floats, to_m: Floats, time_s: Floats) -> tuple[Floats, Floats]:
        """Travel time, and the direction that the wavefront seems to come from.

        The front is a sphere whose centre drifts with the wind: |span - wind t| = c t.
        """
        middle_m, span_m = (from_m + to_m) / 2, to_m - from_m
        speed_mps = self.air.speed_mps(middle_m, time_s)
        wind_mps = np.pad(self.air.wind_mps(middle_m, time_s), ((0, 0), (0, 1)))
        along = (span_m * wind_mps).sum(axis=1)
        slack = speed_mps**2 - (wind_mps**2).sum(axis=1)
        flight_s = (np.sqrt(along**2 + slack * (span_m**2).sum(axis=1)) - along) / slack
        return flight_s, unit(wind_mps * flight_s[:, None] - span_m)

    def carry(self, rays: Rays) -> Arrivals:
        """The direct arrival of each ray."""
        event, placement, kind, from_m = rays.event, rays.placement, rays.kind, rays.from_m
        to_m = self.fleet.xyz_m[placement]
        flight_s, toward = self._flight(from_m, to_m, rays.time_s)
        # Sound climbs over a ridge at mid-path, so it comes later and from higher up.
        climb = self._climb(from_m, to_m)
        detour_s = flight_s * (np.hypot(1, climb) - 1)
        toward[:, 2] += climb
        reach = np.sqrt(np.linalg.norm(to_m - from_m, axis=1) / 500)
        bias_sigma_s = self.character.path_bias_s * reach
        delay, bend = (_path_field(*waves, placement, from_m) for waves in self._path_waves)
        toward[:, :2] += (PATH_BEND_RAD * reach * bend)[:, None] * toward[:, [1, 0]] * [-1, 1]
        pick_s, pick_sigma_s = self._onset_error(kind, rays.margin_db)
        return Arrivals(
            event=event,
            placement=placement,
            path=np.full(len(event), DIRECT),
            kind=kind,
            time_s=rays.time_s + flight_s + detour_s + bias_sigma_s * delay + pick_s,
            toward=unit(toward),
            margin_db=rays.margin_db,
            sigma_time_s=np.hypot(pick_sigma_s, bias_sigma_s),
            length_s=LENGTH_S[kind],
            blur_rad=np.zeros(len(event)),
        )

    @cached_property
    def _path_waves(self) -> list[tuple[Floats, Floats]]:
        """Each placement's frequencies and phases, for the delay of its paths and then for their bend."""
        rng, shape = self.rng, (len(self.fleet.array), 6)
        return [
            (rng.normal(0, 1 / PATH_BIAS_SCALE_M, (*shape, 2)), rng.uniform(0, 2 * np.pi, shape))
            for _ in range(2)
        ]

    def _onset_error(self, kind: Ints, margin_db: Floats) -> tuple[Floats, Floats]:
        """Laplace jitter, a lag when faint, and now and then a pick on a later peak.

        The level that comes with it is the root mean square of the first two.
        """
        rng, count, faint = self.rng, len(kind), faintness(margin_db)
        loud_s, faint_s = JITTER_S[kind].T
        jitter_s = loud_s + (faint_s - loud_s) * faint
        lag_s = jitter_s * faint
        error_s = rng.laplace(0, jitter_s / np.sqrt(2)) + lag_s * rng.gamma(2, 0.5, count)
        slipped = rng.random(count) < 0.005 + 0.05 * faint
        error_s += slipped * rng.uniform(0.005, 0.04, count)
        return error_s, np.sqrt(jitter_s**2 + 1.5 * lag_s**2)

    @cached_property
    def _reflectors_m(self) -> Floats:
        """Each placement's three nearest reflectors. They are fixed, and neighbours share them."""
        spots_m = self.ground.scatter(REFLECTORS_PER_ARRAY * len(self.fleet.names), self.rng)
        reflectors_m = self.ground.lift(spots_m, self.rng.uniform(2, 20, len(spots_m)))
        return np.asarray(reflectors_m[KDTree(reflectors_m).query(self.fleet.xyz_m, k=3)[1]])

    def echoes(self, direct: Arrivals, rays: Rays) -> Arrivals:
        """An echo of each ray, given with its direct arrival."""
        count = len(direct.event)
        via_m = self._reflectors_m[direct.placement, self.rng.choice(3, count, p=[0.5, 0.3, 0.2])]
        out_s, _ = self._flight(rays.from_m, via_m, rays.time_s)
        back_s, toward = self._flight(via_m, self.fleet.xyz_m[direct.placement], rays.time_s)
        margin_db = np.maximum(direct.margin_db - ECHO_LOSS_DB, 0)
        pick_s, sigma_s = self._onset_error(direct.kind, margin_db)
        time_s = np.maximum(rays.time_s + out_s + back_s + pick_s, direct.time_s + 0.002)
        path = np.full(count, ECHO)
        return replace(
            direct, path=path, time_s=time_s, toward=toward, margin_db=margin_db, sigma_time_s=sigma_s
        )

    def false(self, real_count: int) -> Arrivals:
        """Some arrays are far noisier than others, and each has a creaking tree of its own."""
        rng, placements, share = self.rng, len(self.fleet.array), self.character.false_share
        count = rng.poisson(real_count * share / (1 - share))
        weight = rng.gamma(1.5, size=placements)
        placement = rng.choice(placements, count, p=weight / weight.sum())
        anywhere = np.column_stack([heading(rng.uniform(0, 2 * np.pi, count)), rng.normal(0.15, 0.35, count)])
        tree = rng.normal(0, [1, 1, 0.4], (placements, 3))[placement]
        toward = unit(np.where(rng.random((count, 1)) < 0.35, tree, anywhere))
        kind = np.where(rng.random(count) < 0.4, OTHER, rng.integers(HORN, size=count))
        time_s = rng.uniform(0, self.scenario.duration_s, count)
        return Arrivals.sourceless(placement, FALSE, kind, time_s, toward, rng.exponential(6, count))
