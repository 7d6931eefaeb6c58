"""Two halves of a new site, one of which is on a link that holds every report for many seconds."""

import functools

import numpy as np
import pytest

from soundfix.model.calibration import ClockIndex
from tests.support.calibrate.driving import calibrated
from tests.support.calibrate.plain import Plain
from tests.support.open_bugs import open_bug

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


def test_a_smaller_half_on_a_slower_link_is_joined():
    assert len(driven(SMALLER, 15).last.frames) == 1


@open_bug("journal/bugs/rare-faults-in-any-order.md")
@pytest.mark.parametrize(("slow", "lag_s"), [(LARGER, 15), (SMALLER, 50)])
def test_a_larger_or_far_slower_half_is_joined(slow, lag_s):
    assert len(driven(slow, lag_s).last.frames) == 1
