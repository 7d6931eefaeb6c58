"""What the calibrator hears, with vague clocks, of a source that each array reports again and again."""

import numpy as np
import pytest

from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.state.working_map import WorkingMap
from tests.support.calibrate.map_evidence import LATER_S, calibrated_plain
from tests.support.locate.forest import CHAINSAW


@pytest.fixture
def quiet():
    """Return a plain with no reports yet to come, and its working map after hours of silence."""
    plain = calibrated_plain()
    working_map = WorkingMap.resume(plain.drive(LATER_S).last)
    working_map.clocks["offset_sigma_s"] = 0.1
    return plain, working_map


def saw(plain, since_s, place):
    """Each array reports it at moments of its own."""
    everywhere = plain.places
    for array, here in everywhere.items():
        plain.places = {array: here}
        for time_s in since_s - 1 + np.cumsum(plain.rng.uniform(1, 3, 6)):
            plain.sound(time_s, place, CHAINSAW)
    plain.places = everywhere


def hear(plain, working_map, add):
    """Return how many sounds it would learn from, in 30 hearings of a source at as many places."""
    count = len(plain.reports)
    for turn in range(30):
        add(plain, LATER_S + 60 * turn, plain.rng.uniform(-500, 500, 2) @ [1, 1j])
    return len(Association.of(plain.reports[count:], working_map, Effort()).trusted().sounds)


def test_no_clock_is_learned_from_a_running_saw(quiet):
    assert hear(*quiet, saw) == 0


def test_no_clock_is_learned_from_two_saws_at_once(quiet):
    def saws(plain, since_s, place):
        for aside_m in (-150, 150):
            saw(plain, since_s, place + aside_m)

    assert hear(*quiet, saws) == 0


def test_clocks_are_learned_from_every_shot_of_a_volley(quiet):
    def volley(plain, since_s, place):
        for time_s in since_s + np.array([0, 1.5, 3.8]):
            plain.sound(time_s, place)

    assert hear(*quiet, volley) >= 88
