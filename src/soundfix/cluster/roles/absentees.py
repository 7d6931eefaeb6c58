"""Keeps absent names from a calibrator, and tells when a new one would do better.

A calibrator cannot unlearn a name, and takes reports only in order of id. So it is replaced when many of its
names have lapsed, and again when an array returns whose reports it passed over.
"""

from collections.abc import Callable

import numpy as np

from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, Calibration
from soundfix.model.report import HEARTBEAT_KIND

# Fewer names that came to nothing, or fewer sounds that an array lacks, do less harm than a restart.
_CROWD_NAMES, _MISSED_REPORTS = 50, 3


class Absentees:
    """The arrays that were absent when a calibrator began. All are in the site's numbers."""

    def __init__(self, absent: Mask, stop_id: int) -> None:
        """Their reports before `stop_id` are passed over. A later one has brought its array back."""
        self._absent, self._stop_id = absent, stop_id
        self._num_sounds, self._last_ids = np.zeros((2, len(absent)), np.int64)
        """By array: of the reports that were passed over, without heartbeats."""

    def pass_over(self, reports: Table) -> Table:
        """Return the `REPORT` rows that the calibrator is to read."""
        passed = _among(reports["array"], self._absent) & (reports["id"] < self._stop_id)
        sounds = reports.compress(passed & (reports["kind"] != HEARTBEAT_KIND))
        np.add.at(self._num_sounds, sounds["array"], 1)
        np.maximum.at(self._last_ids, sounds["array"], sounds["id"])
        return reports.compress(~passed)

    def are_missed(self, absent: Mask, newest: Calibration, first_id: Callable[[], int]) -> bool:
        """Return whether one is back without a place, and has such reports from `first_id` on."""
        arrays = np.flatnonzero(self._num_sounds >= _MISSED_REPORTS)
        back = arrays[~_among(arrays, absent) & ~_among(arrays, newest.arrays["placement"] != NO_ROW)]
        return bool(len(back) and self._last_ids[back].max() >= first_id())


def crowd(arrays: Ints, absent: Mask) -> bool:
    """Return whether so many of a calibrator's arrays are absent that it should start without them."""
    return bool(_among(arrays, absent).sum() >= _CROWD_NAMES)


def _among(arrays: Ints, by_array: Mask) -> Mask:
    """`by_array` may stop short."""
    return np.append(by_array, False).take(arrays, mode="clip")
