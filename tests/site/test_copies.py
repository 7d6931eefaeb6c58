"""A sound that two groups of clocks have each located ends as one event, and two sounds stay two."""

import pytest

from tests.locate.forest import hear, numbered
from tests.site.stage import GROVE, SPOTS_M, Stage, held_until


@pytest.mark.parametrize("step_s", [0.3, -1.2])
def test_copies_of_a_sound_are_merged_although_no_clock_is_corrected(step_s):
    reports = numbered(hear(GROVE, *SPOTS_M[0], 20, count=14))
    reports["array_time_s"][::3] += step_s
    stage = Stage(held_until(reports, 100))
    stage.until(150)
    (kept,), (copy,) = stage.standing(), stage.standing("retracted")
    assert copy.merged_into == kept.event and stage.times_s() == [20]


@pytest.mark.parametrize("gap_s", [0.3, 1.2])
def test_two_shots_from_one_spot_stay_two(gap_s):
    first, second = (hear(GROVE, *SPOTS_M[0], time_s, count=14) for time_s in (20, 20 + gap_s))
    stage = Stage(held_until(numbered(first, second), 100))
    stage.until(150)
    assert stage.times_s() == [20, 20 + gap_s]
