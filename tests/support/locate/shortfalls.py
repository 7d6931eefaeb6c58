"""Locating in the second generator's worlds."""

from dataclasses import replace

from bench.second_world.folder import write_world
from bench.second_world.scenarios import SCENARIOS
from bench.second_world.world import generate
from soundfix.simulator.truth import load_world


def second_world(folder, scenario, seed, **changes):
    write_world(generate(replace(SCENARIOS[scenario], **changes), seed), folder)
    return load_world(folder)
