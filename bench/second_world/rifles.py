"""Supersonic shots: a bullet that slows as it flies, and the shock wave that it sheds on the way."""

from dataclasses import dataclass, replace

import numpy as np
from numpy.random import Generator
from scipy.spatial import KDTree

from .acoustics import CRACK, Arrivals, Forest, Rays, spread_db, unit
from .events import RIFLE, Events, Heard
from .landscape import heading
from .scenarios import Bools, Floats, Ints, Table, log_uniform
from .sounds import GUNSHOT, OTHER, Sounds

CRACK_REACH_M = 900.0  # from the bullet's path; the loudest crack is inaudible here
SLOWEST_MACH = 1.05  # a slower bullet sheds no shock that a detector would notice


@dataclass(frozen=True)
class Bullets(Table):
    """Straight flights. Drag goes with the square of speed, which so falls by e every `drag_m`."""

    muzzle_m: Floats
    aim: Floats
    muzzle_mps: Floats
    drag_m: Floats
    flown_m: Floats  # until it strikes something or is no longer supersonic
    sound_mps: Floats

    def at_m(self, along_m: Floats) -> Floats:
        """Where each bullet is after flying so far."""
        return self.muzzle_m + along_m[:, None] * self.aim

    def flight_s(self, along_m: Floats) -> Floats:
        """How long each takes to fly so far."""
        return np.asarray(self.drag_m / self.muzzle_mps * np.expm1(along_m / self.drag_m))

    def shed_m(self, listener_m: Floats) -> Floats:
        """How far along the shock leaves for each listener, or NaN where none reaches it.

        It leaves where the bullet closes on the listener at just the speed of sound.
        """

        def outruns(along_m: Floats) -> Bools:
            cosine = (unit(listener_m - self.at_m(along_m)) * self.aim).sum(axis=1)
            return np.asarray(self.muzzle_mps * np.exp(-along_m / self.drag_m) * cosine > self.sound_mps)

        low_m, high_m = np.zeros(len(self.aim)), self.flown_m
        reached = outruns(low_m) & ~outruns(high_m)
        for _ in range(16):
            middle_m = (low_m + high_m) / 2
            early = outruns(middle_m)
            low_m, high_m = np.where(early, middle_m, low_m), np.where(early, high_m, middle_m)
        return np.where(reached, low_m, np.nan)


def with_rifles(forest: Forest, sounds: Sounds, rng: Generator) -> Heard:
    """The ordinary sounds, with many of their shooters given rifles."""
    shots = np.flatnonzero(sounds.kind == GUNSHOT)
    # The shots of a volley come from one spot, and so from one gun.
    spots = KDTree(sounds.xyz_m[shots]).query_ball_point(sounds.xyz_m[shots], 1.0)
    gun = np.array([min(spot) for spot in spots], dtype=np.int64)
    rifled = (rng.random(len(shots)) < rng.uniform(0.4, 0.85))[gun]
    suppressed_db = (rng.random(len(shots)) < rng.uniform(0, 0.12)) * rng.uniform(8, 16, len(shots))
    shots, gun = shots[rifled], gun[rifled]
    bullets = _fire(forest, sounds.take(shots), gun, rng)
    # A muzzle blast is loudest ahead. A suppressor quietens it, and leaves the crack as it is.
    beam_db, loudness_db = np.zeros_like(sounds.xyz_m), sounds.loudness_db.copy()
    beam_db[shots] = rng.uniform(2, 6) * bullets.aim
    loudness_db[shots] -= suppressed_db[gun]
    blasts = forest.bangs(replace(sounds, loudness_db=loudness_db), beam_db)
    cracks = _cracks(forest, bullets, shots, sounds.time_s[shots], rng)
    events = Events.bangs(sounds)
    events.sort[shots], events.own[shots] = RIFLE, True
    return Heard(events, Arrivals.join(blasts.take(~_held_off(blasts, cracks, forest, rng)), cracks))


def _fire(forest: Forest, shots: Sounds, gun: Ints, rng: Generator) -> Bullets:
    """A gun is aimed along the ground or a little over it, and swings between shots."""
    count, guns, ground = len(gun), gun.max(initial=0) + 1, forest.ground
    course = heading(rng.uniform(0, 2 * np.pi, guns)[gun] + rng.normal(0, 0.08, count))
    free_m = log_uniform(rng, rng.uniform(80, 250), rng.uniform(700, 1200), count)
    end_m = ground.lift(
        shots.xyz_m[:, :2] + free_m[:, None] * course, 1 + free_m * rng.uniform(0, 0.06, count)
    )
    sound_mps = forest.air.speed_mps(shots.xyz_m, shots.time_s)
    muzzle_mps, drag_m = rng.uniform(620, 980, guns)[gun], rng.uniform(650, 1500, guns)[gun]
    free_m = np.minimum(free_m, drag_m * np.log(muzzle_mps / (SLOWEST_MACH * sound_mps)))
    bullets = Bullets(shots.xyz_m, unit(end_m - shots.xyz_m), muzzle_mps, drag_m, free_m, sound_mps)
    flown_m = free_m
    for share in np.linspace(1, 0.1, 10):
        at_m = bullets.at_m(share * free_m)
        flown_m = np.where(at_m[:, 2] < ground.height_m(at_m[:, :2]), share * free_m, flown_m)
    return replace(bullets, flown_m=flown_m)


def _cracks(forest: Forest, bullets: Bullets, event: Ints, fired_s: Floats, rng: Generator) -> Arrivals:
    arrays_m = forest.fleet.xyz_m
    pairs = KDTree(bullets.at_m(bullets.flown_m / 2)).sparse_distance_matrix(
        KDTree(arrays_m), CRACK_REACH_M + bullets.flown_m.max(initial=0) / 2, output_type="ndarray"
    )
    along_m = bullets.take(pairs["i"]).shed_m(arrays_m[pairs["j"]])
    reached = ~np.isnan(along_m)
    shot, placement, along_m = pairs["i"][reached], pairs["j"][reached], along_m[reached]
    from_m = bullets.take(shot).at_m(along_m)
    range_m = np.linalg.norm(arrays_m[placement] - from_m, axis=1)
    # A shock's pressure falls with the 3/4 power of distance, and foliage soon takes its high pitch.
    margin_db = 0.75 * spread_db(range_m, rng.uniform(320, 480), 0.05) + rng.normal(0, 2, len(event))[shot]
    time_s = fired_s[shot] + bullets.take(shot).flight_s(along_m)
    rays = Rays(event[shot], placement, np.full(len(shot), GUNSHOT), time_s, from_m, margin_db)
    cracks = forest.carry(forest.audible(rays))
    cracks = cracks.called([GUNSHOT, OTHER], np.array([1, rng.uniform(0, 0.3)]), rng)
    length_s = cracks.length_s * rng.uniform(0.3, 1)
    return replace(cracks, path=np.full(len(length_s), CRACK), length_s=length_s)


def _held_off(blasts: Arrivals, cracks: Arrivals, forest: Forest, rng: Generator) -> Bools:
    """Which blasts are lost to arrays that, after a crack, wait for its reverberation to die."""
    placements = len(forest.fleet.array)
    hold_s = (rng.random(placements) < rng.uniform(0.15, 0.7)) * rng.uniform(0.3, 1.2, placements)
    ready_s = cracks.time_s + hold_s[cracks.placement]
    ready = dict(zip((cracks.event * placements + cracks.placement).tolist(), ready_s.tolist(), strict=True))
    keys = (blasts.event * placements + blasts.placement).tolist()
    return np.asarray(blasts.time_s < np.array([ready.get(key, -np.inf) for key in keys]))
