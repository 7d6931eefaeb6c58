"""One device that reports under two names is one witness."""

import numpy as np
import pytest

from soundfix.site.epochs.calibration_lines import calibration_lines
from tests.support.calibrate.driving import Drive, calibrated
from tests.support.calibrate.plain import START_S, Plain

DEVICE, ALIAS = 12, 25


def drive_with_a_copy(copied_s, original_s=(0, np.inf), later_s=0.0):
    """Each name delivers within its own span."""
    plain = Plain(1)
    plain.put(range(ALIAS), plain.grid())
    plain.sounds(0, 300, 1.5)
    plain.roster.arrays.add("again")
    reports = plain.reports
    own, time_s = reports["array"] == DEVICE, reports["received_s"] - START_S
    copies = reports[own & (copied_s[0] < time_s) & (time_s < copied_s[1])]
    copies["array"], copies["received_s"] = ALIAS, copies["received_s"] + later_s
    reports = reports[~own | (original_s[0] < time_s) & (time_s < original_s[1])]
    reports = np.sort(np.concatenate([reports, copies]), order="received_s")
    reports["id"] = np.arange(len(reports))
    return Drive(plain, reports).until(300)


def names_in_use(found):
    return set(calibrated(found)) & {DEVICE, ALIAS}


def reasons(drive):
    return [line.reason for line in calibration_lines(1, START_S, drive.last, drive.world.roster)]


@pytest.mark.parametrize("later_s", [-0.05, 3.0])
def test_a_second_name_is_never_placed_and_says_why(later_s):
    drive = drive_with_a_copy((0, np.inf), later_s=later_s)
    assert all(ALIAS not in names_in_use(found) for _, found in drive.epochs)
    assert reasons(drive) == [None] * ALIAS + ["second_name"]


def test_the_name_that_has_a_place_is_the_one_that_is_kept():
    drive = drive_with_a_copy((0, np.inf), original_s=(150, np.inf))
    assert names_in_use(drive.last) == {ALIAS} and reasons(drive)[DEVICE] == "second_name"


def test_the_second_name_is_placed_once_the_first_has_stopped():
    drive = drive_with_a_copy((0, np.inf), original_s=(0, 120))
    assert ALIAS in names_in_use(drive.last) and "second_name" not in reasons(drive)
