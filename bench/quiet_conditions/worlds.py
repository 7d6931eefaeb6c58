"""A quiet tied site under any set of conditions: 60 arrays on 4.5 km², and ten shots a day.

Nine arrays in ten have a phone's fix, with no height. The physics is the second generator's. A spell or a
mishap begins at the world's *onset*, and the other conditions hold throughout.
"""

from dataclasses import replace

import numpy as np

from bench.quiet_conditions import noises
from bench.quiet_conditions.mishaps import MISHAPS
from bench.second_world import faults, quiet, rifles
from bench.second_world.acoustics import CRACK, DIRECT, ECHO, HEARTBEAT, Arrivals, Forest
from bench.second_world.events import Events, Heard, Spell, in_time_order
from bench.second_world.fleet import deploy
from bench.second_world.landscape import Air, Ground
from bench.second_world.radio import Deliveries, deliver
from bench.second_world.rain import Rain
from bench.second_world.scenarios import DAY_S, SCENARIOS, Character
from bench.second_world.sounds import OTHER, make_sounds
from bench.second_world.world import record

DROP_S = 4 * 3600.0
FIRST_ONSET_S = 6 * 3600.0
RAIN_S, DRIZZLE_S = 720.0, 1800.0
DRY_FALSE_HZ = 0.03  # of an array; steady rain is 10 to 50 times this
QUEUE_SPEED = 200.0  # an outage's queue is sent this many times as fast as it was made

GROUPS = (
    ("rain", "drizzle"),
    ("chorus", "thin-chorus"),
    ("saw", "saws", "motorbikes", "helicopter"),
    ("thunder", "drifting-storm"),
    ("rifles", "dropped-blasts"),
    ("slope", "mountains", "islands"),
    ("wind",),
    ("flat", "boxed", "mirrored", "retriggers"),
    ("strangers", "namesakes"),
    ("slow-radio", "far-rim"),
    tuple(MISHAPS),
)
"""A mixed world takes one condition from each of three groups."""
CONDITIONS = ("fair", *(name for group in GROUPS for name in group), "mixed")


def settled(condition, seed):
    """Return the single conditions of `mixed`, or of names that are joined by `+`."""
    if condition != "mixed":
        return frozenset(condition.split("+"))
    rng = np.random.default_rng(seed)
    return frozenset(str(rng.choice(GROUPS[group])) for group in rng.choice(len(GROUPS), 3, replace=False))


def onset_after(calm_days):
    return FIRST_ONSET_S + calm_days * DAY_S


def generate(names, seed, calm_days, days, make_shots=None, deafness=None):
    """Return a world with so many days before its onset, and so many after. With none, no shot precedes it.

    Fair weather and every spell have the same site and the same shots, for one seed. `make_shots` may replace
    those, and `deafness` the factor on the detectors' dead times.
    """
    onset_s = onset_after(calm_days)
    scenario = replace(
        SCENARIOS["forest"],
        duration_s=(end_s := onset_s + days * DAY_S),
        events_per_array_s=10 / 60 / DAY_S,
        drop_share=DROP_S / end_s,
        battery_days=0.0,
        storm="wind" in names,
        effects=names,
        thermometer_share=0.6 if "boxed" in names else 0.25,
    )
    rng = scenario.stream(seed, "site")
    character, ground, air = Character.draw(scenario, seed, rng), Ground(scenario, rng), Air(scenario, rng)
    character = replace(character, deafness=deafness or character.deafness)
    fleet = quiet.dropped(deploy(scenario, ground, rng), scenario, scenario.stream(seed, "drop"))
    fleet = faults.with_namesakes(fleet, scenario, seed)
    for name in sorted(names & MISHAPS.keys()):
        fleet = MISHAPS[name](fleet, ground, onset_s, scenario.stream(seed, name))
    rain = Rain(replace(scenario, duration_s=RAIN_S), ground, scenario.stream(seed, "rain"))
    forest = Forest(
        scenario, character, ground, air, fleet, rng, lambda at_m, at_s: rain.masking_db(at_m, at_s - onset_s)
    )
    shots = (make_shots or _shots)(forest, names, DROP_S if calm_days else onset_s, seed)
    heard, spells = [shots], [("rain", RAIN_S)] * ("rain" in names)
    false = [forest.false(len(shots.arrivals.event)), quiet.creaks(forest, scenario.stream(seed, "creaks"))]
    drops = rain.drops(fleet, round(DRY_FALSE_HZ * RAIN_S * len(fleet.array)))
    if "drizzle" in names:
        drops.append(noises.drizzle(fleet, DRIZZLE_S, scenario.stream(seed, "drizzle")))
        spells.append(("rain", DRIZZLE_S))
    false += [noises.later(each, onset_s) for each in drops]
    if "beat-at-boot" in names:
        false.append(_beats_at_boot(fleet))
    for name in sorted(names & noises.SOURCES.keys()):
        heard.append(noises.sounded(name, forest, onset_s, scenario.stream(seed, name)))
        spells += [("birdsong", noises.SOURCES[name][0])] * name.endswith("chorus")
    events, real = in_time_order(*heard)
    if "retriggers" in names:
        real = _with_retriggers(real, scenario.stream(seed, "retriggers"))
    spells = [Spell(what, onset_s, onset_s + span_s) for what, span_s in spells]
    no_horns = quiet.horn_walk(scenario, ground, fleet, rng)
    world = record(forest, events, Arrivals.join(real, *false), spells, no_horns, seed)
    return replace(world, deliveries=_deliveries(world, names, scenario.stream(seed, "slow radio")))


def _shots(forest, names, from_s, seed):
    sounds = make_sounds(
        replace(forest.scenario, effects=frozenset()), forest.ground, forest.fleet, forest.rng
    )
    sounds, rng = sounds.take(sounds.time_s > from_s), forest.scenario.stream(seed, "rifles")
    if names.isdisjoint({"rifles", "dropped-blasts"}):
        return Heard(Events.bangs(sounds), forest.bangs(sounds))
    events, arrivals = rifles.with_rifles(forest, sounds, rng)
    if "dropped-blasts" in names:
        # Half the detectors report nothing more of a shot whose crack they have heard.
        is_hasty = (rng.random(len(forest.fleet.names)) < 0.5)[forest.fleet.array[arrivals.placement]]
        pairs, is_crack = (
            arrivals.event * len(forest.fleet.array) + arrivals.placement,
            arrivals.path == CRACK,
        )
        arrivals = arrivals.take(is_crack | ~(is_hasty & np.isin(pairs, pairs[is_crack])))
    return Heard(events, arrivals)


def _beats_at_boot(fleet):
    """An array sends a heartbeat a second after it starts. Only its placement of that time will keep it."""
    boots = [change for change in fleet.changes if change.what == "reboot"]
    boot, placement = np.nonzero(np.array([[each.array] for each in boots]) == fleet.array)
    time_s, count = np.array([each.time_s + 1 for each in boots])[boot], len(boot)
    toward = np.tile([1.0, 0, 0], (count, 1))
    return Arrivals.sourceless(placement, HEARTBEAT, np.full(count, OTHER), time_s, toward, np.zeros(count))


def _with_retriggers(arrivals, rng):
    """A detector often fires again in the tail of a sound."""
    again = arrivals.take(
        (arrivals.path == DIRECT) & (rng.random(len(arrivals.path)) < rng.uniform(0.3, 0.9))
    )
    count = len(again.path)
    again = noises.later(again, rng.uniform(0.15, 0.5) * rng.lognormal(0, 0.15, count))
    return Arrivals.join(arrivals, replace(again, path=np.full(count, ECHO), margin_db=again.margin_db / 2))


def _deliveries(world, names, rng):
    fleet, sent = world.fleet, world.deliveries
    if "slow-radio" in names:
        sent = deliver(world.heard, replace(fleet, changes=[]), rng, slow=True)
    received_s, placement = sent.received_s.copy(), world.heard.placement[sent.row]
    if "far-rim" in names:
        out_m = np.linalg.norm(fleet.xyz_m[:, :2] - fleet.xyz_m[:, :2].mean(axis=0), axis=1)
        received_s += 1.4 * (out_m / out_m.max())[placement] ** 2
    for change in fleet.changes:
        if change.what == "outage":
            held = (fleet.array[placement] == change.array) & (received_s >= change.time_s)
            held &= received_s < change.until_s
            received_s[held] = change.until_s + (received_s[held] - change.time_s) / QUEUE_SPEED
    order = np.argsort(received_s, kind="stable")
    return Deliveries(sent.row[order], received_s[order])
