"""Sets the survey's map against a map from sounds with which none of its ties agree.

A survey that is wrong throughout, as when its names have slipped a row, locates no sounds by which its arrays
could be checked. But the map from sounds may be the wrong one, so both hear the same reports.
"""

import math

import numpy as np

from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.arrays import Table
from soundfix.model.calibration import Calibration
from soundfix.model.report import HEARTBEAT_KIND, REPORT
from soundfix.model.tables import joined

_MOST_REPORTS = 3000
_GAP_S = 30.0
# The survey loses if the other map has this many reports in sounds, and this many times as many pairs.
# Pairs count, since a survey whose halves are out of step holds nearly all reports, in two sounds for each.
_LEAST_REPORTS = 100
_REFUTING_RATIO = 1.4


class Contest:
    """Holds the newest reports."""

    def __init__(self) -> None:
        self._reports, self._due_s, self._news = np.zeros(0, REPORT), -math.inf, False

    def observe(self, reports: Table) -> None:
        if len(sounded := reports[reports["kind"] != HEARTBEAT_KIND]):
            self._reports, self._news = joined(self._reports, sounded)[-_MOST_REPORTS:], True

    def refutes(self, surveyed: Calibration, found: Calibration, now_s: float, effort: Effort) -> bool:
        """Return whether the map from sounds locates far more. Between contests it is False."""
        if now_s < self._due_s or not self._news:
            return False
        self._due_s, self._news = now_s + _GAP_S, False
        by_survey, by_sounds = (
            np.bincount(
                Association.of(self._reports, WorkingMap.resume(each), effort).trusted().matches["sound"]
            )
            for each in (surveyed, found)
        )
        is_better = by_sounds @ by_sounds > _REFUTING_RATIO * (by_survey @ by_survey)
        return bool(is_better and by_sounds.sum() > _LEAST_REPORTS)
