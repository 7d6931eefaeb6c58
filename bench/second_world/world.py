"""Puts a whole world together in memory."""

from dataclasses import dataclass, replace
from zlib import crc32

import numpy as np

from . import birds, device, engines, faults, quiet, rifles, thunder
from .acoustics import Arrivals, Forest
from .events import Events, Heard, Spell, in_time_order
from .fleet import Fleet, deploy
from .landscape import Air, Ground
from .quiet import RADIUS_68_SIGMAS, Fixes
from .radio import Deliveries, deliver
from .rain import Rain
from .scenarios import Character, Floats, Ints, Scenario
from .sounds import Sounds, make_sounds

TIES = 8
THRESHOLD_DB = 42.0  # the level at which an array starts to hear


@dataclass(frozen=True)
class World:
    """Everything that a world folder holds. From `heard` to `temperature_c`, a row is a report."""

    scenario: Scenario
    seed: int
    character: Character
    start_unix_s: float
    origin_deg: tuple[float, float]  # latitude, longitude
    air: Air
    fleet: Fleet
    events: Events
    spells: list[Spell]
    heard: Arrivals
    bearings: device.Bearings
    stamps: device.Stamps
    label: Ints
    level_db: Floats
    duration_s: Floats
    temperature_c: Floats  # NaN without a thermometer
    deliveries: Deliveries
    ties: Fixes
    test_sounds: Fixes
    strangers: list[faults.Stranger]


def generate(scenario: Scenario, seed: int) -> World:
    """The world of this scenario and seed."""
    scenario = scenario.settled(seed)
    rng = np.random.default_rng([seed, crc32(scenario.name.encode())])
    character = Character.draw(scenario, seed, rng)
    ground, air = Ground(scenario, rng), Air(scenario, rng)
    fleet = deploy(scenario, ground, rng)
    if scenario.quiet:
        fleet = quiet.dropped(fleet, scenario, scenario.stream(seed, "drop"))
    fleet = faults.with_clock_steps(fleet, scenario, seed)
    fleet = faults.with_namesakes(fleet, scenario, seed)
    rain = Rain(scenario, ground, scenario.stream(seed, "rain"), seed)
    forest = Forest(scenario, character, ground, air, fleet, rng, rain.masking_db)
    horns = quiet.horn_walk(scenario, ground, fleet, scenario.stream(seed, "horn"))
    return record(forest, *_soundscape(forest, rain, horns, seed), horns, seed)


def record(
    forest: Forest, events: Events, arrivals: Arrivals, spells: list[Spell], horns: Sounds, seed: int
) -> World:
    """The world in which the forest's arrays detect these arrivals, and send their reports."""
    scenario, character, fleet, rng = forest.scenario, forest.character, forest.fleet, forest.rng
    ground, air, hardware = forest.ground, forest.air, faults.Hardware.draw(scenario, seed)
    if character.heartbeat_s is not None:
        beats = device.heartbeats(fleet, character.heartbeat_s, scenario.end_s, rng)
        arrivals = Arrivals.join(arrivals, beats)
    heard = device.detect(arrivals, fleet, character.deafness, rng)
    array, count = fleet.array[heard.placement], len(heard.time_s)
    at_m = fleet.xyz_m[heard.placement]
    over_quiet_db = heard.margin_db + forest.masking_db(at_m, heard.time_s)
    gain_db = rng.normal(0, 3, scenario.arrays)
    phone = quiet.Phone(scenario.stream(seed, "phone"))
    world = World(
        scenario=scenario,
        seed=seed,
        character=character,
        start_unix_s=float(rng.integers(1_790_000_000, 1_810_000_000)),
        origin_deg=(round(rng.uniform(-45, 62), 5), round(rng.uniform(-170, 170), 5)),
        air=air,
        fleet=fleet,
        events=events,
        spells=spells,
        heard=heard,
        bearings=device.bearings(heard, fleet, character, hardware, air.speed_mps(at_m, heard.time_s), rng),
        stamps=device.stamp(heard, fleet, character.seq_modulus, scenario.end_s, rng),
        label=device.labels(heard, character, rng),
        level_db=THRESHOLD_DB + over_quiet_db + gain_db[array] + rng.normal(0, 1.5, count),
        duration_s=heard.length_s * rng.lognormal(0, 0.4, count),
        temperature_c=air.temperature_c(at_m, heard.time_s)
        + hardware.box_warmth_c[array]
        + _thermometer_errors_c(scenario, rng)[array]
        + rng.normal(0, 0.15, count),
        deliveries=deliver(heard, fleet, rng, slow=scenario.slow_radio),
        ties=_ties(fleet, rng),
        test_sounds=phone.fix_sounds(horns),
        strangers=faults.strangers(scenario, fleet, seed),
    )
    if scenario.fix_share is not None:
        world = replace(world, ties=phone.fix_arrays(scenario, fleet))
    if not scenario.quiet:
        return world
    stamps = quiet.with_watch_crystals(world.stamps, heard, fleet, air, scenario.stream(seed, "crystals"))
    deliveries = quiet.deliver_far(heard, fleet, ground, scenario.stream(seed, "radio"))
    return replace(world, stamps=stamps, deliveries=deliveries)


def _soundscape(forest: Forest, rain: Rain, horns: Sounds, seed: int) -> tuple[Events, Arrivals, list[Spell]]:
    """Everything that sounds, everything that reaches an array, and the spells of rain or birdsong."""
    scenario = forest.scenario
    sounds = make_sounds(scenario, forest.ground, forest.fleet, forest.rng)
    sounds = Sounds.join(sounds, horns)
    if scenario.has("rifles"):
        ordinary = rifles.with_rifles(forest, sounds, scenario.stream(seed, "rifles"))
    else:
        ordinary = Heard(Events.bangs(sounds), forest.bangs(sounds))
    false = forest.false(len(ordinary.arrivals.event))
    if scenario.quiet:
        false = Arrivals.join(false, quiet.creaks(forest, scenario.stream(seed, "creaks")))
    spells, others = rain.spells, []
    if scenario.has("dawn", "chorus") or scenario.eventful:
        spell, songs = birds.chorus(forest, scenario.stream(seed, "birds"), seed)
        spells, others = [*spells, spell], [songs]
    if scenario.has("saws", "offpeak"):
        others.append(engines.saws(forest, scenario.stream(seed, "saws")))
    if scenario.has("sky"):
        others.append(engines.motorbikes(forest, scenario.stream(seed, "motorbikes")))
        others.append(engines.helicopters(forest, scenario.stream(seed, "helicopters")))
        others.append(thunder.storm(forest, scenario.stream(seed, "thunder")))
    if scenario.eventful:
        others.append(_busy_spell(forest, seed))
        begins_s, ends_s = scenario.spell_s(seed, "busy")
        twigs = forest.false(len(others[-1].arrivals.event))
        moved_s = begins_s + twigs.time_s * (ends_s - begins_s) / scenario.duration_s
        false = Arrivals.join(false, replace(twigs, time_s=moved_s))
    for spell in spells:
        ordinary.events.own[(sounds.time_s >= spell.from_s) & (sounds.time_s < spell.until_s)] = True
    events, real = in_time_order(ordinary, *others)
    return events, Arrivals.join(real, false, *rain.drops(forest.fleet, len(false.event))), spells


def _busy_spell(forest: Forest, seed: int) -> Heard:
    """Some minutes of the peak's sounds."""
    scenario, (begins_s, ends_s) = forest.scenario, forest.scenario.spell_s(seed, "busy")
    peak = Scenario(scenario.name, scenario.arrays, ends_s - begins_s)
    sounds = make_sounds(peak, forest.ground, forest.fleet, scenario.stream(seed, "busy"))
    sounds = replace(sounds, time_s=sounds.time_s + begins_s)
    return Heard(Events.bangs(sounds), forest.bangs(sounds))


def _thermometer_errors_c(scenario: Scenario, rng: np.random.Generator) -> Floats:
    """Each thermometer is a little off, and one in twelve hangs in the sun."""
    count = scenario.arrays
    error_c = rng.normal(0, 0.6, count) + (rng.random(count) < 1 / 12) * rng.uniform(1, 5, count)
    return np.where(rng.permutation(count) < scenario.thermometer_share * count, error_c, np.nan)


def _ties(fleet: Fleet, rng: np.random.Generator) -> Fixes:
    array = rng.choice(len(fleet.names), TIES, replace=False)
    accuracy_m = rng.integers(4, 13, TIES).astype(float)
    error_m = rng.normal(size=(TIES, 2)) * accuracy_m[:, None] / RADIUS_68_SIGMAS
    return Fixes(array, fleet.xyz_m[array, :2] + error_m, accuracy_m)
