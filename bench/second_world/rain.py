"""Rain: a downpour and later a steady fall. Drops trigger detectors, and their hiss masks real sounds."""

from dataclasses import replace

import numpy as np
from numpy.random import Generator

from .acoustics import FALSE, Arrivals, spread_db, unit
from .device import DEAD_TIME_S
from .events import Spell
from .fleet import Fleet
from .landscape import Field, Ground, heading
from .scenarios import Floats, Scenario, log_uniform
from .sounds import CHAINSAW, GUNSHOT, OTHER

USUAL_RANGE_M = 650.0  # the range whose shrinking sets the level of the hiss
CELL_EDGE_M = 150.0  # half the distance over which a cell's rain dies away
MOST_STEADY_HZ = 2.5  # false reports an array; more would be a downpour
DRIP_POINTS = 3  # twigs over each array from which water falls in one place


class Shower:
    """One fall of rain, over the whole site or under a cell that drifts across it."""

    def __init__(
        self,
        from_s: float,
        until_s: float,
        range_share: float,
        cell_chance: float,
        ground: Ground,
        rng: Generator,
    ) -> None:
        self.from_s, self.until_s = from_s, until_s
        self.hiss_db = float(spread_db(np.array(range_share * USUAL_RANGE_M), USUAL_RANGE_M))
        self.drain_s = min(rng.uniform(10, 30), 0.3 * (until_s - from_s))
        self._ramp_s = log_uniform(rng, 0.02, 0.15) * (until_s - from_s)
        self._squalls = Field(rng, 600, 600, 20)
        self._drift_mps = rng.uniform(6, 18) * heading(np.array(rng.uniform(0, 2 * np.pi)))
        self._middle_m = 0.6 * ground.scatter(1, rng)[0]
        site_m = np.sqrt(2 * (ground.cells_m**2).sum(axis=1).mean())
        self._radius_m = rng.uniform(0.6, 1.0) * site_m if rng.random() < cell_chance else np.inf

    def strength(self, xyz_m: Floats, time_s: Floats) -> Floats:
        """About 1 in the thick of the rain, and 0 outside it."""
        strength = np.clip(np.minimum(time_s - self.from_s, self.until_s - time_s) / self._ramp_s, 0, 1)
        wet = strength > 0
        since_s = time_s[wet, None] - (self.from_s + self.until_s) / 2
        in_cell_m = xyz_m[wet, :2] - self._middle_m - since_s * self._drift_mps
        cover = 0.5 + 0.5 * np.tanh((self._radius_m - np.hypot(*in_cell_m.T)) / CELL_EDGE_M)
        strength[wet] *= cover * (1 + 0.4 * np.tanh(0.6 * self._squalls(np.hstack([in_cell_m, since_s]))))
        return strength


class Rain:
    """A world's showers. A dry world has none."""

    def __init__(self, scenario: Scenario, ground: Ground, rng: Generator, seed: int = 0) -> None:
        self._rng, self._span_s = rng, scenario.duration_s
        self._showers: list[Shower] = []
        if scenario.has("rain"):
            burst_s = rng.uniform(0.3, 0.35) * self._span_s
            length_s = min(rng.uniform(55, 90), 0.2 * self._span_s)
            steady_s = rng.uniform([0.6, 0.9], [0.65, 0.95]) * self._span_s
            # A threshold that has had minutes to follow the hiss costs more range than one taken by surprise.
            self._showers = [
                Shower(burst_s, burst_s + length_s, rng.uniform(0.6, 0.95), 0.45, ground, rng),
                Shower(*steady_s, rng.uniform(0.45, 0.6), 0.15, ground, rng),
            ]
        elif scenario.eventful:
            self._showers = [
                Shower(*scenario.spell_s(seed, "rain"), rng.uniform(0.45, 0.6), 0.3, ground, rng)
            ]

    @property
    def spells(self) -> list[Spell]:
        """Each shower, until the canopy has stopped dripping."""
        return [Spell("rain", s.from_s, min(s.until_s + s.drain_s, self._span_s)) for s in self._showers]

    def masking_db(self, xyz_m: Floats, time_s: Floats) -> Floats:
        """How far the hiss lifts an array's threshold. Its power goes with the rain's strength."""
        power = np.ones(len(time_s))
        for shower in self._showers:
            power += (10 ** (shower.hiss_db / 10) - 1) * shower.strength(xyz_m, time_s)
        return np.asarray(10 * np.log10(power))

    def drops(self, fleet: Fleet, dry_false_count: int) -> list[Arrivals]:
        """The drops and drips that could trigger a detector."""
        if not self._showers:
            return []
        rng, placements = self._rng, len(fleet.array)
        dry_hz = dry_false_count / (placements * self._span_s)
        reported_hz = np.array([rng.uniform(4, 6), min(rng.uniform(10, 50) * dry_hz, MOST_STEADY_HZ)])
        if len(self._showers) == 1:
            reported_hz = log_uniform(rng, 0.2, MOST_STEADY_HZ, 1)
        # Drops that fall in a dead time go unreported, so more must fall than are reported.
        falling_hz = reported_hz / (1 - reported_hz * np.mean(DEAD_TIME_S))
        exposure = rng.lognormal(-0.1, 0.45, placements)
        twigs = unit(rng.normal([0, 0, 0.3], [1, 1, 0.7], (placements, DRIP_POINTS, 3)).reshape(-1, 3))
        drip_share, labels = rng.uniform(0.1, 0.4), rng.uniform([0.1, 0.0, 0.4], [0.6, 0.15, 0.8])
        parts = []
        for shower, hz in zip(self._showers, falling_hz, strict=True):
            parts.append(self._patter(shower, fleet, (1 - drip_share) * hz * exposure))
            parts.append(self._drips(shower, fleet, drip_share * hz * exposure, twigs))
        drops = Arrivals.join(*parts).called([GUNSHOT, CHAINSAW, OTHER], labels, rng)
        drops = replace(drops, length_s=np.full(len(drops.kind), log_uniform(rng, 0.04, 0.25)))
        return [drops.take(drops.time_s < self._span_s)]

    def _patter(self, shower: Shower, fleet: Fleet, hz: Floats) -> Arrivals:
        """Drops on the leaves all round and on the ground, at random moments."""
        rng, most = self._rng, 1.4  # the strongest squall
        counts = rng.poisson(most * hz * (shower.until_s - shower.from_s))
        placement = np.repeat(np.arange(len(hz)), counts)
        time_s = rng.uniform(shower.from_s, shower.until_s, len(placement))
        falls = most * rng.random(len(time_s)) < shower.strength(fleet.xyz_m[placement], time_s)
        toward = unit(rng.normal([0, 0, rng.uniform(0, 0.7)], [1, 1, 0.7], (len(time_s), 3)))
        kind, margin_db = np.full(len(time_s), OTHER), rng.exponential(5, len(time_s))
        return Arrivals.sourceless(placement, FALSE, kind, time_s, toward, margin_db).take(falls)

    def _drips(self, shower: Shower, fleet: Fleet, hz: Floats, twigs: Floats) -> Arrivals:
        """Each twig drips at a nearly steady beat and loudness. It starts and stops after the rain does."""
        rng, span_s = self._rng, shower.until_s - shower.from_s
        twig_hz = (hz[:, None] * rng.dirichlet(np.ones(DRIP_POINTS), len(hz))).ravel()
        counts = np.ceil(twig_hz * span_s).astype(np.int64)
        twig = np.repeat(np.arange(len(twig_hz)), counts)
        beat = np.arange(len(twig)) - (counts.cumsum() - counts)[twig]
        beat = beat + rng.random(len(twig_hz))[twig] + rng.normal(0, 0.12, len(twig))
        fell_s, placement = shower.from_s + beat / twig_hz[twig], twig // DRIP_POINTS
        falls = rng.random(len(twig)) < shower.strength(fleet.xyz_m[placement], fell_s)
        time_s = fell_s + rng.uniform(0, shower.drain_s, len(twig_hz))[twig]
        margin_db = np.abs(rng.exponential(8, len(twig_hz))[twig] + rng.normal(0, 1.5, len(twig)))
        kind = np.full(len(twig), OTHER)
        return Arrivals.sourceless(placement, FALSE, kind, time_s, twigs[twig], margin_db).take(falls)
