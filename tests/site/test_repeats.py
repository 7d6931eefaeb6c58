"""A line that may be a second event of one sound says so, and the shots of a plain volley do not."""

import numpy as np
import pytest

from soundfix.site.feed.incidents import summarise
from tests.support.locate.forest import hear, numbered
from tests.support.locate.retriggers import retriggers
from tests.support.site.stage import GROVE, SPOTS_M, Stage, shots


@pytest.mark.parametrize("gap_s", [0.12, 0.5])
def test_second_events_are_marked_once_detectors_have_doubled_a_few_shots_in_a_row(gap_s):
    reports = shots(*range(20, 500, 40), count=16)
    stage = Stage(reports, retriggers(reports, gap_s))
    stage.until(520)
    lines = stage.standing()[-16:]
    assert [line.may_repeat for line in lines] == [None, True] * 8
    incident = summarise(lines[-2:])
    assert (incident.events, incident.possible_repeats) == (2, 1)


def test_no_shot_is_marked_where_every_other_incident_is_a_volley():
    first = shots(*range(20, 500, 40), count=16)
    more = (
        hear(GROVE, *SPOTS_M[turn % 4], 20 + 40 * turn + after_s, count=16)
        for turn in range(0, 12, 2)
        for after_s in (0.4, 0.9)
    )
    stage = Stage(first, *more)
    stage.until(520)
    assert len(stage.standing()) == 24 and not any(each.location.may_repeat for each in stage.feed)


def test_a_live_copy_among_other_sounds_is_marked_at_once_and_then_merged():
    shot = numbered(hear(GROVE, *SPOTS_M[0], 21, count=14))
    shot["array_time_s"][::3] -= 0.7
    times_s = np.arange(4, 60, 4)
    stage = Stage(shot, *(hear(GROVE, *SPOTS_M[2], time_s, count=12) for time_s in times_s))
    stage.until(24)
    assert sum(bool(line.may_repeat) for line in stage.standing()) == 1
    stage.until(70)
    assert len(stage.standing()) == len(times_s) + 1 and stage.standing("retracted")[0].merged_into


@pytest.mark.parametrize("late_s", [1.0, -1.0, 2.8])
def test_every_copy_that_a_step_makes_in_a_volley_is_marked(late_s):
    before = numbered(*(hear(GROVE, *SPOTS_M[0], time_s, count=14) for time_s in (20, 24.3)))
    after = numbered(*(hear(GROVE, *SPOTS_M[0], time_s, count=14) for time_s in (31, 37.6, 45)))
    after["array_time_s"][after["array"] % 2 == 0] -= late_s
    stage = Stage(before, after)
    stage.until(60)
    firsts = [each.location for each in stage.feed if each.location.revision == 1]
    assert len(firsts) == 8 and sum(not line.may_repeat for line in firsts) == 5
