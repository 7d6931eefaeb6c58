"""A forest that hears one shot a fortnight, and has no heartbeats."""

import numpy as np

from tests.support.site import troubles
from tests.support.site.any_order import faults_of


def test_each_of_a_few_shots_that_are_a_fortnight_apart_ends_once():
    world = troubles.Troubled(rng := np.random.default_rng(1), least_prompt=1)
    troubles.add_spell(world, troubles.PEAK_HZ, troubles.CALIBRATED_S, beating=False)
    for time_s in np.arange(1, 31) / troubles.FORTNIGHTLY_HZ:
        world.shots.append([time_s, *rng.uniform(-800, 800, 2)])
        # Each crystal's rate differs by 1 ppm from one silence to the next.
        world.clock_changes += [(time_s - 600, array, None, rng.normal(0, 1.2)) for array in troubles.ARRAYS]
    assert not faults_of(world)
