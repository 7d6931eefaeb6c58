"""Names that came to nothing leave gaps in the arrays' numbers. They cost a locator nothing."""

import dataclasses

import numpy as np

from bench.locator import learned_calibration
from soundfix.locate.locator import Locator
from soundfix.model.numbering import Numbering
from soundfix.simulator.truth import make_world


def test_a_locator_finds_the_same_sounds_in_the_same_memory_when_the_numbers_have_gaps():
    world = make_world("grove", 11, duration_s=60)
    dense = learned_calibration(world)
    spread = Numbering(3000 * np.arange(1, len(dense.arrays) + 1))
    reachable, found, sizes = np.arange(len(dense.arrays)) % 7 != 0, [], []
    for calibration, numbers in ((dense, np.arange(len(dense.arrays))), (spread.widen(dense), spread.arrays)):
        reports, by_array = world.reports.copy(), np.zeros(numbers[-1] + 1, bool)
        reports["array"], by_array[numbers] = numbers[reports["array"]], reachable
        reports["array"][::50] = 100_001
        locator = Locator(calibration)
        locator.set_reachable(by_array, np.zeros(0, bool))
        found.append(locator.step(reports, world.header.end + 10))
        sizes.append(len(locator._memory.listeners))
    assert len(found[0]) > 100
    assert (found[0], sizes[0]) == (found[1], sizes[1])


def test_a_flood_of_names_with_no_place_takes_none_of_a_locator_s_memory():
    world = make_world("grove", 11, duration_s=60)
    plain = learned_calibration(world)
    junk = Numbering(np.array([100_000])).widen(type(plain)(arrays=plain.arrays[:1])).arrays[:-1]
    junk["boot"] = 1
    flooded = dataclasses.replace(plain, arrays=np.concatenate([plain.arrays, junk], dtype=junk.dtype))
    locators = Locator(plain), Locator(flooded)
    found = [locator.step(world.reports.copy(), world.header.end + 10) for locator in locators]
    assert len(found[0]) > 100 and found[0] == found[1]
    assert len({len(locator._memory.listeners) for locator in locators}) == 1
