"""After an outage, live uplinks are stored first, and the held ones follow with their ages."""

import numpy as np
import pytest

from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.calibrate.tracking.ages import Ages
from soundfix.model.report import REPORT


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="An age takes a report back only to the one before"
)
def test_the_wait_of_a_held_uplink_is_not_taken_for_the_radio_s_delay():
    reports = np.zeros(2, REPORT)
    reports["id"] = reports["array"] = [0, 1]
    reports["received_s"], reports["age_s"], reports["array_time_s"] = 1000.0, [0, 60], [1000, 940]
    taught = Ages(WorkingMap()).deducted(reports)
    assert (taught["received_s"] - taught["array_time_s"]).max() < 1
