"""A backlog that drains slowly says nothing against its array's clock."""

import numpy as np
import pytest

from soundfix.calibrate.clocks.receipts.boot_habits import BootHabits
from soundfix.model.report import REPORT

START_S = 1.8e9


def is_ever_restless(shown_s, received_s):
    reports, habits = np.zeros(len(shown_s), REPORT), BootHabits(np.zeros(1, np.int64))
    reports["array_time_s"], reports["received_s"] = shown_s, START_S + received_s
    verdicts = []
    for row in np.argsort(received_s, kind="stable"):
        habits.steadied(reports[row : row + 1], 1.0)
        verdicts.append(habits.are_restless(1)[0])
    return any(verdicts)


@pytest.mark.parametrize("zero_s", [0.0, START_S])
@pytest.mark.parametrize("fresh_gap_s", [1.0, 20.0])
def test_fresh_reports_between_the_pieces_of_a_backlog_show_that_the_clock_runs_on(zero_s, fresh_gap_s):
    fresh_s, old_s = np.arange(100, 400, fresh_gap_s), np.arange(40.0, 100.0)
    drained_s = 100.5 + 5 * (old_s - 40)
    assert not is_ever_restless(zero_s + np.append(fresh_s, old_s), np.append(fresh_s, drained_s))


@pytest.mark.parametrize("reports_a_wake", [1, 4])
def test_a_clock_that_starts_again_at_each_wake_is_still_found(reports_a_wake):
    awake_s = np.tile(np.arange(reports_a_wake), 12)
    assert is_ever_restless(awake_s, awake_s + np.repeat(30.0 * np.arange(12), reports_a_wake))
