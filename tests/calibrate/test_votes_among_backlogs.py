"""The votes of a busy site's backlog pile up by chance, and that is no step of its clocks."""

import numpy as np
import pytest

from soundfix.calibrate.clocks.repair.clock_steps import _Votes

NUM_SUSPECTS = 120


def step_among_backlogs(seed, num_true):
    """Four gateways' backlogs are each about equally late, and their old clocks have no votes."""
    draw = np.random.default_rng(seed)
    shifts_s = draw.choice([-46.0, -41.0, -25.0, -21.0], NUM_SUSPECTS)
    by_chance = draw.integers(NUM_SUSPECTS, size=600)
    truly = draw.choice(np.flatnonzero(shifts_s == -46.0), num_true)
    steps_s = np.append(
        shifts_s[by_chance] + draw.uniform(-0.7, 0.7, 600), draw.normal(-45.8, 0.01, num_true)
    )
    none = np.zeros(NUM_SUSPECTS, np.int64)
    return _Votes(none, steps_s, np.append(by_chance, truly), none + 3.0).common_step(shifts_s)


def test_chance_votes_make_no_step():
    assert sum(step_among_backlogs(seed, 0) is not None for seed in range(200)) <= 2


@pytest.mark.parametrize("seed", range(3))
def test_a_true_step_stands_out_from_them(seed):
    assert step_among_backlogs(seed, 40).size_s == pytest.approx(-45.8, abs=0.02)
