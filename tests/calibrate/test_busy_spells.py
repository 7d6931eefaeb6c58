"""A quiet site with fixes turns busy, and then quiet again. Each map starts from what the other knew."""

import numpy as np
import pytest

from soundfix.calibrate.mapping import initializer
from soundfix.calibrate.tied.plan import is_from_ties
from tests.support.calibrate.driving import calibrated
from tests.support.calibrate.plain import START_S
from tests.support.calibrate.woods import HOUR_S, NUM_ARRAYS, Woods

_PEAK_HZ = 1.6  # Each array then reports as often as at Fernmoor's peak.


def turned_busy(seed, spell_s=90):
    woods = Woods(seed, untied=(3, 17)).wait(2 * HOUR_S)
    woods.volley(1)
    woods.sounds(woods.now_s, woods.now_s + spell_s, _PEAK_HZ)
    return woods


def test_a_quiet_site_that_turns_busy_has_its_map_from_sounds_within_half_a_minute(monkeypatch):
    monkeypatch.setattr(initializer, "link_arrays", lambda *_, **__: pytest.fail("it linked blind"))
    woods = turned_busy(1).wait(28, 2)
    assert not is_from_ties(woods.last) and len(calibrated(woods.last)) >= NUM_ARRAYS / 2
    woods.wait(62, 2)
    assert len(calibrated(woods.last)) == NUM_ARRAYS
    assert max(map(woods.error_m, range(NUM_ARRAYS))) < 8


@pytest.mark.parametrize("restarts", [False, True])
def test_after_a_busy_spell_a_quiet_site_locates_better_than_without_one(restarts):
    woods, calm = turned_busy(2).wait(100, 2), Woods(2, untied=(3, 17)).wait(2 * HOUR_S)
    calm.volley(1)
    if restarts:
        woods.restart()
    places = np.random.default_rng(0).uniform(-500, 500, (5, 2)) @ [1, 1j]
    after, without = (
        np.array([each.fire(place)[0] for place in places])
        for each in (woods.wait(12 * HOUR_S), calm.wait(12 * HOUR_S))
    )
    assert is_from_ties(woods.last) and len(calibrated(woods.last)) > len(calibrated(calm.last))
    assert max(map(woods.error_m, calibrated(woods.last))) < 12 and not woods.last.rejected_ties
    assert np.median(after[:, 1]) < np.median(without[:, 1]) and (after[:, 0] < after[:, 1]).all()
    seen = woods.last.sightings
    assert len(np.unique(seen[["array", "array_time_s"]])) == len(seen)
    assert restarts or woods.last.kept_sounds["time_s"].min() < START_S + 2 * HOUR_S + 10


def test_a_second_spell_starts_from_the_map_that_the_first_left():
    woods = turned_busy(3).wait(100, 2).wait(3 * HOUR_S)
    assert is_from_ties(woods.last)
    woods.sounds(woods.now_s, woods.now_s + 60, _PEAK_HZ)
    woods.wait(60, 2)
    assert not is_from_ties(woods.last) and len(placed := calibrated(woods.last)) >= 0.9 * NUM_ARRAYS
    assert max(map(woods.error_m, placed)) < 8
