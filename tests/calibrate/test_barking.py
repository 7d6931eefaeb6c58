"""A map from ties learns from faint shots and from loud ones, although a dog barks at each."""

import pytest

from tests.support.calibrate.handedness import started
from tests.support.calibrate.plain import GUNSHOT, OTHER, Plain
from tests.support.calibrate.survey_contest import survey


@pytest.mark.parametrize("half_range_m", [430.0, 1500.0])
def test_the_shots_that_a_dog_barks_at_are_learned_from(half_range_m):
    plain = Plain(1)
    plain.put(range(49), plain.grid(7, 7))
    plain.clocks = dict.fromkeys(plain.clocks, (1, 0.0))
    plain.false_reports(0, 600, 0.01)
    places = plain.rng.uniform(-500, 500, (6, 2)) @ [1, 1j]
    for k, place in enumerate(places):
        plain.sound(700 + 200 * k, place, half_range_m=half_range_m)
    for k, place in enumerate(places):
        for after_s in plain.rng.uniform(0.6, 2, 8).cumsum():
            plain.sound(700 + 200 * k + after_s, place + 150, OTHER, min(0.75 * half_range_m, 700))
    found = started(plain, survey(plain)).until(1900).last
    assert found.placements["num_observations"].sum() > 0.75 * (plain.reports["kind"] == GUNSHOT).sum()
