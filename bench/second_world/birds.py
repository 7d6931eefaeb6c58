"""Birdsong: many quiet singers, each of which repeats itself from a few perches in its territory."""

from dataclasses import replace

import numpy as np
from numpy.random import Generator

from .acoustics import Forest
from .events import Events, Heard, Spell
from .scenarios import log_uniform
from .sounds import BIRD, CHAINSAW, GUNSHOT, OTHER, Sounds

FARTHEST_M = 650.0  # the loudest singer is far under the threshold here
PERCHES = 3
SHORTEST_GAP_S = 3.0


def chorus(forest: Forest, rng: Generator, seed: int = 0) -> tuple[Spell, Heard]:
    """The chorus of a site that is switched on in it, or else one that begins once it is calibrated."""
    scenario, ground = forest.scenario, forest.ground
    span_s = scenario.duration_s
    if scenario.has("chorus"):
        spell, swell_s = Spell("birdsong", 0.0, span_s), 0.0
    elif scenario.eventful:
        spell, swell_s = Spell("birdsong", *scenario.spell_s(seed, "birdsong")), rng.uniform(10, 40)
    else:
        spell = Spell("birdsong", rng.uniform(0.3, 0.38) * span_s, rng.uniform(0.88, 0.97) * span_s)
        swell_s = rng.uniform(0.02, 0.12) * span_s
    singers = round(rng.uniform(24, 72) * scenario.area_km2)
    shape = singers, int((spell.until_s - spell.from_s) / SHORTEST_GAP_S) + 1
    gap_s = log_uniform(rng, SHORTEST_GAP_S, rng.uniform(8, 16), singers)[:, None]
    # A bird sings a dozen or so songs at its own pace, rests, and may then try another perch.
    rests = rng.random(shape) < 0.06
    gaps_s = gap_s * rng.lognormal(0, 0.15, shape) + rests * rng.exponential(25, shape)
    joins_s = spell.from_s + rng.uniform(0, swell_s, (singers, 1)) - gap_s * rng.random((singers, 1))
    time_s = joins_s + gaps_s.cumsum(axis=1)
    sung = (time_s >= spell.from_s) & (time_s < spell.until_s - rng.uniform(0, swell_s, (singers, 1)))
    singer = np.nonzero(sung)[0]
    perch = (rests & (rng.random(shape) < 0.5)).cumsum(axis=1)[sung] % PERCHES + PERCHES * singer
    xy_m = np.repeat(ground.scatter(singers, rng), PERCHES, axis=0) + rng.normal(
        0, 18, (PERCHES * singers, 2)
    )
    perches_m = ground.lift(xy_m, rng.uniform(2, 22, len(xy_m)))
    voice_db = rng.uniform(-1.5, 1) + rng.normal(0, 2, singers)
    loudness_db = voice_db[singer] + rng.normal(0, 1, len(singer))
    songs = Sounds(time_s[sung], perches_m[perch], np.full(len(singer), BIRD), loudness_db)
    heard = forest.bangs(songs, reach_m=FARTHEST_M)
    # Few detectors have a word for birds. A sharp call passes for a shot, and a trill for a saw.
    labels = rng.uniform([0.5, 0, 0, 2], [1, 0.15, 0.15, 6]) * [1, 1, 1, rng.random() < 0.3]
    heard = heard.called([OTHER, GUNSHOT, CHAINSAW, BIRD], labels, rng)
    length_s = log_uniform(rng, 0.15, 2.5, singers)[singer[heard.event]]
    return spell, Heard(Events.bangs(songs), replace(heard, length_s=length_s))
