"""Thunder. A crooked channel, kilometres long, sounds all at once, so each array hears its own part first."""

import numpy as np
from numpy.random import Generator
from scipy.spatial import KDTree

from .acoustics import HALF_RANGE_M, Forest, Rays, spread_db, unit
from .events import ALOFT, Events, Heard
from .landscape import heading
from .scenarios import Floats
from .sounds import GUNSHOT, OTHER, THUNDER

SEGMENT_M = 50.0
LEADER_MPS = 1e5  # how fast a discharge runs along its channel
RUMBLE_DB_PER_M = 0.0012
GROUND_STROKE_SHARE = 0.15
STORM_KM2 = 300.0  # a larger site has more than one storm's flashes


def storm(forest: Forest, rng: Generator) -> Heard:
    """One to three flashes a minute, over the site or beside it, from the start or once it is calibrated."""
    scenario = forest.scenario
    from_s, until_s = rng.choice([0, 0.25]) * scenario.duration_s, 0.95 * scenario.duration_s
    hz = rng.uniform(1, 3) / 60 * max(1, scenario.area_km2 / STORM_KM2)
    flashes_s = rng.uniform(from_s, until_s, max(1, round(hz * (until_s - from_s))))
    aside_m = rng.uniform(0, 4000) * heading(np.array(rng.uniform(0, 2 * np.pi)))
    xy_m = forest.ground.scatter(len(flashes_s), rng) + aside_m + rng.normal(0, 1200, (len(flashes_s), 2))
    return flashes(forest, flashes_s, xy_m, rng)


def flashes(forest: Forest, flashes_s: Floats, xy_m: Floats, rng: Generator) -> Heard:
    """The thunder of flashes that begin at these times, over these spots."""
    channels = [_channel(forest, *flash, rng) for flash in zip(flashes_s, xy_m, strict=True)]
    rays = Rays.join(*(_rays(forest, event, channel, rng) for event, channel in enumerate(channels)))
    heard = forest.carry(forest.audible(rays))
    # Long waves from a broad stretch of sky give a small array a poor direction.
    heard = heard.blurred(np.radians(rng.uniform(2, 6)), rng.normal(size=heard.toward.shape))
    labels = rng.uniform([0.15, 0.3, 1], [1, 1, 4]) * [1, 1, rng.random() < 0.2]
    return Heard(Events.along(channels, THUNDER, ALOFT), heard.called([GUNSHOT, OTHER, THUNDER], labels, rng))


def _channel(forest: Forest, time_s: float, xy_m: Floats, rng: Generator) -> Floats:
    """Rows of time, x, y and z. Most flashes stay in the cloud, and some are short enough to be a point."""
    start_m = forest.ground.lift(xy_m[None], rng.uniform(2000, 5000, 1))
    if rng.random() < GROUND_STROKE_SHARE:
        trend, segments = np.array([0, 0, -1.0]), 250
    else:
        trend = np.append(heading(np.array(rng.uniform(0, 2 * np.pi))), rng.normal(0, 0.1))
        segments = round(np.exp(rng.uniform(np.log(200), np.log(7000))) / SEGMENT_M)
    bends = np.repeat(rng.normal(0, [0.45, 0.45, 0.2], (segments // 8 + 1, 3)), 8, axis=0)[:segments]
    xyz_m = start_m + SEGMENT_M * unit(trend + bends + rng.normal(0, 0.25, (segments, 3))).cumsum(axis=0)
    xyz_m = xyz_m[np.logical_and.accumulate(xyz_m[:, 2] > forest.ground.height_m(xyz_m[:, :2]))]
    return np.column_stack([time_s + np.arange(len(xyz_m)) * SEGMENT_M / LEADER_MPS, xyz_m])


def _rays(forest: Forest, event: int, channel: Floats, rng: Generator) -> Rays:
    """An array triggers on the nearest point, may again on each loud bend, and now and then in the rumble."""
    arrays_m = forest.fleet.xyz_m
    count, bends = len(arrays_m), rng.integers(len(channel), size=1 + min(len(channel) // 25, 4))
    nearest = KDTree(channel[:, 1:]).query(arrays_m)[1]
    point = np.column_stack([nearest, np.tile(bends, (count, 1)), rng.integers(len(channel), size=count)])
    triggers = rng.random(point.shape) < [0.9, *rng.uniform(0.2, 0.7, len(bends)), 0.3]
    placement, source = np.nonzero(triggers)[0], channel[point[triggers]]
    range_m = np.linalg.norm(arrays_m[placement] - source[:, 1:], axis=1)
    margin_db = spread_db(range_m, HALF_RANGE_M[THUNDER], RUMBLE_DB_PER_M) + rng.uniform(-8, 5)
    events, kinds = np.full(len(placement), event), np.full(len(placement), THUNDER)
    return Rays(events, placement, kinds, source[:, 0], source[:, 1:], margin_db)
