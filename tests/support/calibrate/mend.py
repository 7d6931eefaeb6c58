"""A settled map that is then spoiled."""

import copy
import functools

import numpy as np

from soundfix.model.calibration import ClockIndex
from tests.support.calibrate.driving import Drive, grove

CHANGE_S = 240.0


@functools.cache
def _settled():
    return Drive(grove()).until(CHANGE_S - 20)


def spoiled(reports, end_s, pause_s=0.0):
    """A pause shifts the rounds of calibration."""
    drive = copy.deepcopy(_settled())
    drive.reports, drive.now_s = reports, drive.now_s + pause_s
    return drive.until(end_s)


def clock_errors_s(calibration, reports, rows):
    """Against the site's median, as only differences locate a sound. NaN where no clock covers one."""
    error_s = ClockIndex(calibration.clocks).read(reports)[1] - grove().origins["time_s"]
    return error_s[rows] - np.nanmedian(error_s[np.abs(reports["id"] - reports["id"][rows][-1]) < 2000])
