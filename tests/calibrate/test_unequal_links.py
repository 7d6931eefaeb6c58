"""Two halves of a new site, one of which is on a link that holds every report for many seconds."""

import functools

import numpy as np
import pytest

from soundfix.model.calibration import ClockIndex
from tests.support.calibrate.driving import calibrated
from tests.support.calibrate.plain import Plain
from tests.support.open_bugs import open_case

LARGER, SMALLER, END_S = range(25), range(25, 45), 420.0


class Halves(Plain):
    def __init__(self, seed, slow, lag_s):
        super().__init__(seed)
        self._slow, self._lag_s = slow, lag_s
        self.put(LARGER, self.grid(5, 5, -690))
        self.put(SMALLER, self.grid(4, 5, 550))
        for middle in (-600, 500):
            self.sounds(0, END_S, 0.6, middle)

    def _report(self, array, time_s, doa, kind):
        super()._report(array, time_s, doa, kind)
        self._parts[-1]["received_s"] += self._lag_s * (array in self._slow)


@functools.cache
def driven(slow, lag_s):
    return Halves(1, slow, lag_s).drive(END_S)


@pytest.mark.parametrize(("slow", "lag_s"), [(LARGER, 15), (SMALLER, 15), (SMALLER, 50)])
def test_all_arrays_stay_calibrated_and_no_report_comes_before_its_sound(slow, lag_s):
    drive = driven(slow, lag_s)
    for _, found in drive.epochs:
        early_s = ClockIndex(found.clocks).read(drive.reports)[1] - drive.reports["received_s"]
        assert not np.any(early_s > 1)
    assert len(calibrated(drive.last)) == len(LARGER) + len(SMALLER)


@pytest.mark.parametrize(("slow", "lag_s"), [(LARGER, 15), (SMALLER, 15), (SMALLER, 50)])
def test_the_halves_are_joined_on_the_time_of_the_faster(slow, lag_s):
    drive = driven(slow, lag_s)
    delays_s = drive.reports["received_s"] - ClockIndex(drive.last.clocks).read(drive.reports)[1]
    assert len(drive.last.frames) == 1
    assert np.nanmax(np.abs(delays_s - lag_s * np.isin(drive.reports["array"], slow))) < 1


@pytest.mark.parametrize("lag_s", [0, open_case(15, reason="journal/a-delay-for-each-link.md")])
def test_a_fifth_of_the_arrays_that_are_alone_on_the_fast_link_come_into_use(lag_s):
    assert len(calibrated(Halves(1, range(36), lag_s).drive(200).last)) == len(LARGER) + len(SMALLER)
