"""Firmware whose seconds and whose fraction roll over at different moments."""

import numpy as np
import pytest

from soundfix.calibrate.clocks.receipts.torn_times import TornTimes
from soundfix.calibrate.unfit import describe_unfit
from soundfix.evidence.record import Clock
from soundfix.model.calibration import CLOCK, Calibration, ClockIndex, Refusal
from soundfix.model.report import REPORT
from tests.support.calibrate.driving import grove
from tests.support.calibrate.plain import OTHER, START_S
from tests.support.calibrate.woods import HOUR_S, NUM_ARRAYS, Woods
from tests.support.open_bugs import open_bug

PHASES_S = np.random.default_rng(0).random(60)


def chip_and_millis(times_s, arrays):
    return times_s + PHASES_S[arrays], np.floor(times_s)


def drifting_apart(times_s, arrays):
    return times_s + PHASES_S[arrays] + 50e-6 * (times_s - times_s[0]).clip(0, 500), np.floor(times_s)


def late_sentence(times_s, _):
    return times_s, np.floor(times_s - 0.25)


def rounded_seconds(times_s, _):
    return times_s, np.round(times_s)


def one_array(times_s, arrays):
    return times_s, np.floor(times_s - 0.4 * (arrays == 5))


def mended(reports):
    torn_times = TornTimes(Calibration())
    return np.concatenate([torn_times.mended(some) for some in np.array_split(reports, 50)]), torn_times


@pytest.mark.parametrize(
    "habit", [chip_and_millis, drifting_apart, late_sentence, rounded_seconds, one_array]
)
def test_torn_times_are_mended(habit):
    reports = grove().reports.copy()
    steady_s, seconds = habit(grove().reports["array_time_s"], reports["array"])
    reports["array_time_s"] = seconds + steady_s % 1
    errors_s = (mended(reports)[0]["array_time_s"] - steady_s).round()
    late = reports["received_s"] > reports["received_s"][0] + 100
    owns = (errors_s[late & (reports["array"] == array)] for array in range(60))
    shares = [np.mean(own != np.median(own)) for own in owns]
    assert np.mean(shares) < 0.015 and max(shares) < 0.06


@pytest.mark.parametrize("forwards_each_second", [False, True])
@pytest.mark.parametrize("delay_s", [0.0, 0.3, 1.0])
def test_sound_times_are_left_alone_whatever_the_radio_does(delay_s, forwards_each_second):
    reports = grove().reports.copy()
    if forwards_each_second:
        reports["received_s"] = np.ceil(reports["array_time_s"] + 0.05)
    reports["received_s"] += delay_s * np.random.default_rng(0).lognormal(0, 0.6, len(reports))
    after, torn_times = mended(reports)
    assert (after["array_time_s"] == reports["array_time_s"]).all() and not len(torn_times.arrays)


def test_evidence_reads_a_torn_clock_as_the_service_does():
    clocks, reports = np.zeros(1, CLOCK), np.zeros(3, REPORT)
    clocks["until_array_time_s"], clocks["tear_s"], reports["array_time_s"] = np.inf, 0.25, (7.125, 7.5, 7.0)
    clock = Clock(*clocks[list(Clock.__struct_fields__)].item())
    assert ClockIndex(clocks).read(reports)[1].tolist() == [8.125, 7.5, 7.0]
    assert [clock.site_time_s(each) for each in reports["array_time_s"]] == [8.125, 7.5, 7.0]


class TornWoods(Woods):
    def _report(self, array, time_s, doa, kind):
        super()._report(array, time_s, doa, kind)
        shown_s = self._parts[-1]["array_time_s"]
        self._parts[-1]["array_time_s"] = np.floor(shown_s - 0.2 - 0.6 * PHASES_S[array]) + shown_s % 1


def test_a_quiet_site_names_torn_clocks_and_locates_by_them_also_after_a_restart():
    woods = TornWoods(1)
    for array in range(NUM_ARRAYS):
        for time_s in woods.rng.uniform(0, 30 * HOUR_S, 60):
            woods._report(array, time_s, woods.rng.normal(0, [1, 1, 0.4]), OTHER)
    woods.wait(31 * HOUR_S)
    assert "roll over" in describe_unfit(woods.calibrator.run(START_S + woods.now_s).unfit)[0]
    for _ in range(2):
        errors_m, majors_m = woods.volley(6).T
        assert (errors_m < majors_m).all() and np.median(majors_m) < 60
        assert (woods.last.arrays["refusal"] == Refusal.TORN_TIMES).all()
        woods.restart()


@open_bug("journal/torn-times.md")
def test_a_quiet_site_s_first_shot_has_one_event_that_holds_it_though_its_times_are_torn():
    for seed in (1, 2):
        errors_m, majors_m = TornWoods(seed).wait(6 * HOUR_S).fire().T
        assert len(errors_m) and (errors_m < majors_m).all()
