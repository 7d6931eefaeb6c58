"""Spells of noise that last for minutes, made to be set into a world that lasts for days.

Each is made on a clock that starts at 0, by the second generator's laws, and is then moved to its time.
"""

from copy import copy
from dataclasses import replace
from types import SimpleNamespace

import numpy as np

from bench.second_world import birds, engines, thunder
from bench.second_world.acoustics import FALSE, HALF_RANGE_M, Arrivals, spread_db, unit
from bench.second_world.events import Events, Heard
from bench.second_world.landscape import heading
from bench.second_world.scenarios import log_uniform
from bench.second_world.sounds import BIRD, CHAINSAW, GUNSHOT, OTHER, Sounds


def thin_chorus(forest, rng):
    """12 to 15 birds a km², each of which sings every 4 to 10 s and is heard to 120 m."""
    span_s, count = forest.scenario.duration_s, round(rng.uniform(12, 15) * forest.scenario.area_km2)
    gaps_s = rng.uniform(4, 10, (count, 1)) * rng.uniform(0.8, 1.2, (count, int(span_s / 3)))
    time_s = gaps_s.cumsum(axis=1) - gaps_s[:, :1] * rng.random((count, 1))
    singer = np.nonzero(time_s < span_s)[0]
    perches_m = forest.ground.lift(forest.ground.scatter(count, rng), rng.uniform(2, 22, count))
    loudness_db = -spread_db(np.full(len(singer), 120.0), HALF_RANGE_M[BIRD])
    songs = Sounds(time_s[time_s < span_s], perches_m[singer], np.full(len(singer), BIRD), loudness_db)
    heard = forest.bangs(songs, reach_m=birds.FARTHEST_M)
    labels = rng.uniform([0.5, 0, 0], [1, 0.3, 0.3])
    return Heard(Events.bangs(songs), heard.called([OTHER, GUNSHOT, CHAINSAW], labels, rng))


def drifting_storm(forest, rng):
    """A flash every minute or two, from a storm that begins 7 km off and ends overhead."""
    span_s = forest.scenario.duration_s
    time_s = rng.uniform(60, 120, int(span_s / 60)).cumsum() - 60
    time_s = time_s[time_s < span_s]
    xy_m = 7000 * (1 - time_s[:, None] / span_s) * heading(np.array(rng.uniform(0, 2 * np.pi)))
    return thunder.flashes(forest, time_s, xy_m + rng.normal(0, 800, xy_m.shape), rng)


def drizzle(fleet, span_s, rng):
    """Light rain that starts and stops everywhere at once."""
    hz = log_uniform(rng, 0.02, 0.5) * rng.lognormal(0, 0.4, len(fleet.array))
    placement = np.repeat(np.arange(len(hz)), rng.poisson(hz * span_s))
    count = len(placement)
    toward, time_s = unit(rng.normal([0, 0, 0.2], [1, 1, 0.5], (count, 3))), rng.uniform(0, span_s, count)
    kind, margin_db = np.full(count, OTHER), rng.exponential(5, count)
    drops = Arrivals.sourceless(placement, FALSE, kind, time_s, toward, margin_db)
    return drops.called([GUNSHOT, CHAINSAW, OTHER], rng.uniform([0.1, 0.0, 0.3], [0.6, 0.3, 0.8]), rng)


SOURCES = {
    "chorus": (600.0, lambda forest, rng: birds.chorus(forest, rng)[1]),
    "thin-chorus": (1500.0, thin_chorus),
    "saw": (120.0, engines.saws),
    "saws": (600.0, engines.saws),
    "motorbikes": (600.0, engines.motorbikes),
    "helicopter": (600.0, engines.helicopters),
    "thunder": (720.0, thunder.storm),
    "drifting-storm": (900.0, drifting_storm),
}
"""By condition: how long its spell lasts, and what makes its sounds."""


def sounded(name, forest, from_s, rng):
    """Return the sounds of one of the `SOURCES`, from this time on."""
    (span_s, make), air, brief = SOURCES[name], forest.air, copy(forest)
    # A copy keeps the forest's sensitivities, path biases and reflectors.
    vars(brief).update(
        scenario=replace(forest.scenario, duration_s=span_s, effects=frozenset([name])),
        masking_db=lambda xyz_m, time_s: forest.masking_db(xyz_m, time_s + from_s),
        air=SimpleNamespace(
            speed_mps=lambda xyz_m, time_s: air.speed_mps(xyz_m, time_s + from_s),
            wind_mps=lambda xyz_m, time_s: air.wind_mps(xyz_m, time_s + from_s),
        ),
    )
    events, arrivals = make(brief, rng)
    for track in events.track:
        if track is not None:
            track[:, 0] += from_s
    events = replace(events, time_s=events.time_s + from_s, until_s=events.until_s + from_s)
    return Heard(events, later(arrivals, from_s))


def later(arrivals, by_s):
    return replace(arrivals, time_s=arrivals.time_s + by_s)
