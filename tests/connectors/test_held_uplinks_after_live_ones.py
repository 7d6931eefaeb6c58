"""Tied arrays reboot in an outage. Live uplinks are stored first, and the held ones follow with ages."""

import numpy as np
import pytest

from soundfix.model.calibration import ClockIndex
from soundfix.model.report import HEARTBEAT_KIND, REPORT
from tests.support.calibrate.plain import START_S
from tests.support.calibrate.woods import NUM_ARRAYS, Woods


@pytest.mark.parametrize("outage_s", [55.0, 100.0, 600.0])
def test_the_wait_of_a_held_uplink_is_not_taken_for_the_radio_s_delay(outage_s):
    woods, back_s = Woods(1), 30 + outage_s
    made_s = np.arange(0, back_s + 60, 5 / NUM_ARRAYS)
    reports, held = np.zeros(len(made_s), REPORT), (made_s > 30) & (made_s < back_s)
    reports["array"], reports["kind"] = np.arange(len(made_s)) % NUM_ARRAYS, HEARTBEAT_KIND
    reports["boot"] = np.searchsorted([40, back_s - 10], made_s)
    reports["array_time_s"] = START_S + made_s + 0.123 - 5000 * reports["boot"]
    reports["age_s"] = held * (back_s + 1 - made_s)
    reports["received_s"] = START_S + made_s + reports["age_s"] + woods.rng.gamma(2, 0.01, len(made_s))
    order = np.argsort(reports["received_s"])
    reports, made_s = reports[order], made_s[order]
    reports["id"] = np.arange(len(reports))
    for now_s in START_S + np.arange(5, back_s + 60, 5):
        woods.calibrator.observe(
            reports[(reports["received_s"] > now_s - 5) & (reports["received_s"] <= now_s)]
        )
        woods.last = woods.calibrator.run(now_s).calibration or woods.last
    assert np.abs(ClockIndex(woods.last.clocks).read(reports)[1] - START_S - made_s).max() < 0.3
    assert woods.last.radio_delays_s[-1] < 0.5
