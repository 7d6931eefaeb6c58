"""The gate's worlds, in suites. This checkout's generators write each once, and both sides replay it."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

import numpy as np

from bench import hard_shots
from bench.quiet_conditions import worlds as quiet
from bench.scenarios import BUSY_SCENARIOS, GENERATORS, call
from bench.second_world.acoustics import HALF_RANGE_M, spread_db
from bench.second_world.events import Events, Heard
from bench.second_world.folder import write_world
from bench.second_world.landscape import heading
from bench.second_world.radio import Deliveries
from bench.second_world.scenarios import SCENARIOS as SECOND_SCENARIOS
from bench.second_world.sounds import GUNSHOT, OTHER, Sounds
from soundfix.simulator.scenario import SCENARIOS

QUIET_DAYS, BUSY_S, SMALL_SITE = 1.5, 300, 150
CALM_DAYS, PLAIN_DAYS, SHOTS_BEFORE, SHOTS_AFTER = 0.02, 0.12, 12, 16
FAR_REACH_M = 4500.0
AIRTIMES_S = (0.0, 0.06, 0.16, 0.35, 0.75, 1.4)
# The second generator's guns have about 105 dB at a metre. A real one has this much more.
TRUE_LEVEL_DB = 25.0
PLAIN = ("late-service", "far-shots", "airtimes", "near-labels")
"""What a healthy site meets in plain use. None of it is a fault of the map, so none may be repaired."""


@dataclass(frozen=True)
class Trial:
    suite: str
    name: str
    write: Callable[[int, Path], None]
    is_tied: bool = True
    options: tuple[str, ...] = ()


def _write_quiet(condition, seed, folder):
    write_world(quiet.generate(quiet.settled(condition, seed), seed, 0, QUIET_DAYS), folder)


def _write_hard(kind, seed, folder):
    write_world(hard_shots.generate(kind, seed), folder)


def _write_busy(generator, scenario, options, seed, folder):
    call(*GENERATORS[generator], scenario, "--seed", seed, "--out", folder, "--duration", BUSY_S, *options)


def _write_plain(names, seed, folder):
    write_world(plain_world(names, seed), folder)


def plain_world(names, seed):
    """A healthy quiet site locates some shots, and then meets the named conditions of `PLAIN`."""
    effects = frozenset({"power-cut", "beat-at-boot"} if "late-service" in names else ())
    world = quiet.generate(effects, seed, CALM_DAYS, PLAIN_DAYS, partial(_shots, "far-shots" in names))
    for name, alter in (("airtimes", _airtimes), ("late-service", _late), ("near-labels", _near_labels)):
        world = alter(world, world.scenario.stream(seed, name)) if name in names else world
    return world


def _shots(are_far, forest, _names, from_s, seed):
    """After the onset, every other shot may be a loud one from 0.7 to 2 km beyond the outermost array."""
    rng, onset_s = forest.scenario.stream(seed, "gate shots"), quiet.onset_after(CALM_DAYS)
    before_s = rng.uniform(from_s + 900, onset_s - 1800, SHOTS_BEFORE)
    time_s = np.sort(np.append(before_s, rng.uniform(onset_s, forest.scenario.duration_s - 300, SHOTS_AFTER)))
    xy_m, loudness_db = forest.ground.scatter(len(time_s), rng), rng.triangular(-6, 0, 5, len(time_s))
    if are_far:
        far = np.arange(SHOTS_BEFORE, len(time_s), 2)
        toward, out_m = heading(rng.uniform(0, 2 * np.pi, len(far))), rng.uniform(700, 2000, len(far))
        xy_m[far] = toward * ((toward @ forest.fleet.xyz_m[:, :2].T).max(axis=1) + out_m)[:, None]
        loudness_db[far] = -spread_db(out_m + rng.uniform(500, 1200, len(far)), HALF_RANGE_M[GUNSHOT])
    xyz_m = forest.ground.lift(xy_m, np.full(len(time_s), 1.5))
    sounds = Sounds(time_s, xyz_m, np.full(len(time_s), GUNSHOT), loudness_db)
    return Heard(Events.bangs(sounds), forest.bangs(sounds, reach_m=FAR_REACH_M))


def _received(world, received_s):
    order = np.argsort(received_s, kind="stable")
    return replace(world, deliveries=Deliveries(world.deliveries.row[order], received_s[order]))


def _airtimes(world, rng):
    """Each array has a spreading factor of its own, and no gateway states an age."""
    array = world.fleet.array[world.heard.placement[world.deliveries.row]]
    return _received(
        world, world.deliveries.received_s + rng.choice(AIRTIMES_S, len(world.fleet.names))[array]
    )


def _late(world, rng):
    """The power cut took the service too, and it is back some seconds after the arrays."""
    onset_s, received_s = quiet.onset_after(CALM_DAYS), world.deliveries.received_s
    ready_s = onset_s + rng.uniform(12, 30)
    return _received(world, np.where((received_s > onset_s) & (received_s < ready_s), ready_s, received_s))


def _near_labels(world, rng):
    """Guns have their true level, and detectors near one often call it `other`."""
    heard = world.heard
    range_m = np.linalg.norm(world.events.xyz_m[heard.event] - world.fleet.xyz_m[heard.placement], axis=1)
    is_near = (heard.event >= 0) & (range_m < rng.uniform(300, 550))
    label = np.where(is_near & (rng.random(len(range_m)) < rng.uniform(0.6, 0.95)), OTHER, world.label)
    character = replace(world.character, sends_level=True)
    return replace(world, label=label, level_db=world.level_db + TRUE_LEVEL_DB, character=character)


def _busy_trials():
    for name in BUSY_SCENARIOS:
        told = ("--left-handed",) * (name == "mirrored")
        for generator, scenarios in (("first", SCENARIOS), ("second", SECOND_SCENARIOS)):
            if SCENARIOS[name].num_arrays == SMALL_SITE and name in scenarios:
                write = partial(_write_busy, generator, name, ())
                yield Trial("busy", f"{name}-{generator}", write, options=told)
    yield Trial("busy", "fernmoor", partial(_write_busy, "first", "fernmoor", ("--uneven",)))


TRIALS = (
    *(Trial("plain", name, partial(_write_plain, {name})) for name in PLAIN),
    Trial("plain", "all", partial(_write_plain, set(PLAIN))),
    *(
        Trial("hard", kind + "-untied" * (not is_tied), partial(_write_hard, kind), is_tied)
        for kind in hard_shots.KINDS
        for is_tied in (True, False)
    ),
    *(Trial("quiet", each, partial(_write_quiet, each)) for each in quiet.CONDITIONS),
    *_busy_trials(),
)
