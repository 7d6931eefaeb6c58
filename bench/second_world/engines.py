"""Saws, motorbikes and helicopters: sounds with no onset, which each array reports by its own timer."""

from dataclasses import dataclass, replace

import numpy as np
from numpy.random import Generator
from scipy.spatial import KDTree

from .acoustics import FOLIAGE_DB_PER_M, HALF_RANGE_M, Arrivals, Forest, Rays, spread_db
from .events import LASTING, MOVING, Events, Heard
from .landscape import Field, heading
from .scenarios import Floats, log_uniform
from .sounds import AIRCRAFT, CHAINSAW, GUNSHOT, OTHER, VEHICLE

OPEN_AIR_DB_PER_M = 0.003  # absorption of a low drone that comes from over the canopy
TRACK_STEP_S = 0.5


@dataclass(frozen=True)
class _Engine:
    """How one sort of engine sounds."""

    kind: int
    sort: int
    db_per_m: float
    idle_db: float  # how much quieter it is off the throttle
    sway_m: float  # how far it strays from its track


_SAW = _Engine(CHAINSAW, LASTING, FOLIAGE_DB_PER_M, 12.0, 0.7)
_MOTORBIKE = _Engine(VEHICLE, MOVING, FOLIAGE_DB_PER_M, 6.0, 0.0)
_HELICOPTER = _Engine(AIRCRAFT, MOVING, OPEN_AIR_DB_PER_M, 2.0, 0.0)


def saws(forest: Forest, rng: Generator) -> Heard:
    """Saws that run for one to five minutes. In some worlds, a few work near each other as a gang."""
    runs = _runs(forest, rng.uniform(0.2, 0.6), (60, 300), rng)
    xy_m, gang_share = forest.ground.scatter(len(runs), rng), rng.choice([0, 0.2])
    for run in np.flatnonzero(rng.random(len(runs) - 1) < gang_share) + 1:
        xy_m[run] = xy_m[run - 1] + rng.uniform(120, 400) * heading(np.array(rng.uniform(0, 2 * np.pi)))
    xyz_m = forest.ground.lift(xy_m, rng.uniform(0.4, 1.4, len(runs)))
    tracks = [
        np.column_stack([time_s, np.tile(at_m, (len(time_s), 1))])
        for time_s, at_m in zip(runs, xyz_m, strict=True)
    ]
    events, heard = _drone(forest, _SAW, tracks, rng)
    return Heard(events, heard.called([CHAINSAW, OTHER], np.array([1, rng.uniform(0, 0.15)]), rng))


def motorbikes(forest: Forest, rng: Generator) -> Heard:
    """Bikes on winding tracks. A small engine is often taken for a saw."""
    tracks = []
    for time_s in _runs(forest, rng.uniform(0.05, 0.15), (40, 150), rng):
        xy_m = _course(forest, time_s, rng.uniform(4, 14), rng.uniform(15, 40), rng)
        tracks.append(np.column_stack([time_s, forest.ground.lift(xy_m, np.full(len(xy_m), 0.6))]))
    events, heard = _drone(forest, _MOTORBIKE, tracks, rng)
    labels = rng.uniform([0.1, 0.2, 1], [1, 1, 4]) * [1, 1, rng.random() < 0.3]
    return Heard(events, heard.called([CHAINSAW, OTHER, VEHICLE], labels, rng))


def helicopters(forest: Forest, rng: Generator) -> Heard:
    """Level flights, 100-500 m over the highest ground on the way. Blade slap can pass for shots."""
    tracks = []
    for time_s in _runs(forest, rng.uniform(0.015, 0.035), (90, 160), rng):
        xy_m = _course(forest, time_s, rng.uniform(25, 60), rng.uniform(60, 200), rng)
        z_m = forest.ground.height_m(xy_m).max() + rng.uniform(100, 500)
        tracks.append(np.column_stack([time_s, xy_m, np.full(len(xy_m), z_m)]))
    events, heard = _drone(forest, _HELICOPTER, tracks, rng)
    labels = rng.uniform([0.4, 0, 0, 1], [1, 0.5, 0.2, 4]) * [1, 1, 1, rng.random() < 0.3]
    return Heard(events, heard.called([OTHER, CHAINSAW, GUNSHOT, VEHICLE], labels, rng))


def _runs(
    forest: Forest, running_per_km2: float, length_s: tuple[float, float], rng: Generator
) -> list[Floats]:
    """The times along each run, in order of start. The world's ends cut short those that overlap them."""
    scenario = forest.scenario
    count = max(1, round(running_per_km2 * scenario.area_km2 * scenario.duration_s / np.mean(length_s)))
    middle_s, half_s = rng.uniform(0, scenario.duration_s, count), rng.uniform(*length_s, count) / 2
    ends_s = np.clip([middle_s - half_s, middle_s + half_s], 0, scenario.duration_s).T
    return [np.arange(from_s, until_s, TRACK_STEP_S) for from_s, until_s in sorted(ends_s.tolist())]


def _course(forest: Forest, time_s: Floats, speed_mps: float, turn_s: float, rng: Generator) -> Floats:
    """A way whose middle is on the site, and whose heading changes by a radian in about `turn_s`."""
    course_rad = rng.uniform(0, 2 * np.pi) + Field(rng, turn_s)(time_s[:, None])
    step_m = TRACK_STEP_S * speed_mps * np.exp(0.15 * Field(rng, turn_s / 2)(time_s[:, None]))
    xy_m = (step_m[:, None] * heading(course_rad)).cumsum(axis=0)
    return np.asarray(xy_m - xy_m[len(xy_m) // 2] + forest.ground.scatter(1, rng))


def _drone(forest: Forest, engine: _Engine, tracks: list[Floats], rng: Generator) -> Heard:
    """An array that hears an engine reports it, waits, and reports it again."""
    placements = len(forest.fleet.array)
    wait_s = rng.uniform(2, 6) * rng.lognormal(0, rng.uniform(0.01, 0.25), placements)
    # Some firmware fires on the dot, and some waits for the level to rise again.
    looseness = log_uniform(rng, 0.03, 0.7)
    parts = [
        _rays(forest, engine, event, track, wait_s, looseness, rng) for event, track in enumerate(tracks)
    ]
    rays = forest.audible(Rays.join(*parts))
    count = len(rays.event)
    pairs, pair = np.unique(rays.event * placements + rays.placement, return_inverse=True)
    # A steady tone arrives mixed with its reflections, which bend its direction. While the source
    # stays put, so does most of that error, and no number of reports averages it away.
    normal = rng.normal(size=(count, 3))
    if engine.sort == LASTING:
        normal = 0.8 * rng.normal(size=(len(pairs), 3))[pair] + 0.6 * normal
    direct = forest.carry(rays).blurred(np.radians(rng.uniform(0.7, 2.2)), normal)
    # On a few paths one reflection is the stronger for most of the time.
    share = forest.character.echo_share
    echoed = rng.random(count) < rng.beta(2 * share, 2 * (1 - share), len(pairs))[pair]
    heard = Arrivals.join(direct.take(~echoed), forest.echoes(direct.take(echoed), rays.take(echoed)))
    # Some firmware gives the time since its last report as the length, and some only its clip's.
    length_s = wait_s[heard.placement] if rng.random() < 0.5 else heard.length_s
    heard = replace(heard, sigma_time_s=np.full(count, np.nan), length_s=length_s)
    return Heard(Events.along(tracks, engine.kind, engine.sort), heard)


def _rays(
    forest: Forest,
    engine: _Engine,
    event: int,
    track: Floats,
    wait_s: Floats,
    looseness: float,
    rng: Generator,
) -> Rays:
    """The moments at which each array near the track samples the engine, and how loud it is then."""
    arrays_m, half_m = forest.fleet.xyz_m, HALF_RANGE_M[engine.kind]
    from_s, until_s = track[[0, -1], 0]
    near = np.flatnonzero(KDTree(track[:, 1:]).query(arrays_m)[0] < 2.5 * half_m)
    shape = len(near), int(1.5 * (until_s - from_s) / wait_s.min()) + 10
    gaps_s = wait_s[near, None] * (1 - looseness + looseness * rng.exponential(size=shape))
    time_s = from_s + gaps_s.cumsum(axis=1) - gaps_s[:, :1] * rng.random((len(near), 1))
    running = time_s < until_s
    placement, time_s = near[np.nonzero(running)[0]], time_s[running]
    from_m = np.column_stack([np.interp(time_s, track[:, 0], track[:, axis]) for axis in (1, 2, 3)])
    from_m[:, :2] += engine.sway_m * np.column_stack([Field(rng, 20)(time_s[:, None]) for _ in "xy"])
    idling = Field(rng, rng.uniform(2, 5))(time_s[:, None]) > 0.7
    range_m = np.linalg.norm(arrays_m[placement] - from_m, axis=1)
    margin_db = spread_db(range_m, half_m, engine.db_per_m) + rng.uniform(-3, 4) - engine.idle_db * idling
    count = len(time_s)
    return Rays(np.full(count, event), placement, np.full(count, engine.kind), time_s, from_m, margin_db)
