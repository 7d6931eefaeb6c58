"""A step that a slow radio hides from the receipts is found by the twin sounds that it makes."""

import numpy as np
import pytest

from bench import clock_steps
from soundfix.simulator.scenario import SCENARIOS
from soundfix.simulator.truth import make_world
from tests.support.calibrate.clock_steps import HALF, steps_of
from tests.support.calibrate.driving import Drive, grove
from tests.support.calibrate.outages import Troubles
from tests.support.simulator.trial import replay_and_score


def slow_world():
    quiet = SCENARIOS["quiet"]
    return grove(1, 800.0, radio=quiet.radio, events_per_array_s=quiet.events_per_array_s)


@pytest.mark.parametrize("step_s", [0.6, -0.6])
def test_the_arrays_that_stepped_are_named_and_read_rightly_on_both_sides(step_s):
    troubles = Troubles(slow_world()).step(600, step_s, HALF)
    last = Drive(slow_world(), troubles.reports).until(690).last
    steps = steps_of(last)
    assert np.isin(steps["array"], HALF).all() and len(steps) >= 0.8 * len(HALF)
    assert steps["step_s"] == pytest.approx(step_s, abs=0.05)
    errors_s = troubles.errors_s(last, 500, 680)
    assert np.mean(np.abs(errors_s - np.nanmedian(errors_s)) > 0.1) < 0.02


def test_a_radio_that_turns_slower_for_half_the_arrays_makes_no_twins_and_no_step():
    troubles = Troubles(slow_world())
    troubles._reports["received_s"] += 0.6 * (troubles._of(HALF) & (troubles.made_s > 600))
    assert not len(steps_of(Drive(slow_world(), troubles.reports).until(790).last))


def test_one_pair_of_twins_is_no_step():
    """Two guns make such a pair if each array reports only one of them."""
    world, troubles = slow_world(), Troubles(slow_world())
    later = world.bangs & (np.abs(world.events["time_s"] - world.header.start - 650) < 50)
    own = world.origins["event"] == (world.num_direct() * later).argmax()
    troubles._reports["array_time_s"][own & troubles._of(HALF)] += 0.6
    assert not len(steps_of(Drive(world, troubles.reports).until(790).last))


def test_a_step_of_a_second_in_a_cold_start_on_a_slow_radio_leaves_no_sound_doubled_or_lost(tmp_path):
    world = make_world("quiet", 1, tmp_path, num_arrays=60, duration_s=600, silence_s=0.0)
    clock_steps.spoil(tmp_path, world, clock_steps.draw_steps(world, 0.5, 1.0, []), [])
    figures = replay_and_score(tmp_path).figures
    assert figures["twins.left"] == 0 and figures["twins.ever"] < 0.1 and figures["recall.four"] >= 0.97
