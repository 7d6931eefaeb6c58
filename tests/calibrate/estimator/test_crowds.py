"""Where sounds overlap, the estimator learns from a sample of the locator's, at a bounded cost."""

import numpy as np

from soundfix.calibrate.estimator.estimated_map import EstimatedMap
from soundfix.calibrate.options import CalibratorOptions
from soundfix.calibrate.state.effort import Effort
from soundfix.model.calibration import Calibration, State
from tests.support.calibrate.plain import START_S
from tests.support.calibrate.tied_map import ALL, heading_errors_rad
from tests.support.calibrate.woods import HOUR_S, Woods

_PEAK_HZ = 1.6


def busy(woods, span_s):
    """Run the estimator alone through a peak. Return the effort of each second's round."""
    woods.wait(2 * HOUR_S).sounds(woods.now_s, woods.now_s + span_s, _PEAK_HZ)
    reports, efforts_s = np.concatenate([*woods.log, woods.reports]), []
    reports["id"] = np.arange(len(reports))
    estimated = EstimatedMap(woods.roster, Calibration(), CalibratorOptions())
    estimated.set_ties(woods.ties)
    times_s = START_S + woods.now_s + np.arange(span_s)
    for now_s, new in zip(
        times_s, np.split(reports, reports["received_s"].searchsorted(times_s)), strict=False
    ):
        estimated.observe(new)
        woods.last = estimated.update(now_s, effort := Effort()) or woods.last
        efforts_s.append(effort.spent_s)
    return np.array(efforts_s)


def test_a_peak_teaches_every_heading_in_short_rounds_that_grow_rare():
    woods = Woods(1)
    efforts_s = busy(woods, 240)
    assert len(errors_rad := heading_errors_rad(woods)) == len(ALL) and errors_rad.max() < 0.1
    assert max(map(woods.error_m, ALL)) < 10 and not woods.last.rejected_ties
    assert efforts_s.max() < 2 and efforts_s[120:].sum() < 0.05 * 120
    assert 0.4 < woods.last.noise.sounds_hz_per_km2 * 2.7 / _PEAK_HZ * (2 * HOUR_S + 240) / 240 < 2.5


def test_a_tie_that_is_a_blunder_is_set_aside_and_no_other():
    wrong = min(ALL, key=lambda array: abs(Woods(2).places[array]))
    woods = Woods(2, wrong_m={wrong: 300j})
    busy(woods, 90)
    assert np.flatnonzero(woods.last.arrays["state"] == State.SUSPECT).tolist() == [wrong]
