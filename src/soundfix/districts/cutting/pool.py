"""The pool: arrays that are new, stranded or carried off, and when they are screened again.

An array is in use while the map locates with it, and settled while that is in the site's main frame. Every
other array is in the pool. One is due for a screen when its reports have grown by a factor since its last, so
an array that can never be placed costs less and less.
"""

import math

import numpy as np

from soundfix.calibrate.link.jobs import MapJobs
from soundfix.districts.cutting.graph import Graph
from soundfix.districts.cutting.partners import EDGE
from soundfix.districts.cutting.recent import RecentReports
from soundfix.districts.cutting.screening import in_main_body, screen_pool
from soundfix.model.arrays import Ints, Mask, Table

# A site is first screened when half of its arrays have so many reports, or else after so long.
_FIRST_REPORTS = 36
_FIRST_WAIT_S = 120.0
# An array with no home, or apart from the main body, is due with so many reports, and at each such growth.
_APART_REPORTS = 12
_APART_GROWTH = 1.5
# Any other is probably in the right district, whose calibrator is given time to place it.
_HOUSED_REPORTS = 32
_HOUSED_GROWTH = 3.0
# Any screen reads every array's reports. With this wait, screens for a few arrays take a quarter of a core.
_WAIT_AN_ARRAY_S = 0.0025
_HALVING_SHARE = 0.005  # When this share of the site is due, the wait is half as long.
_LEAST_WAIT_S = 30.0
_ISLAND_SCREENS = 6  # By then an array has had at least 90 reports, and usually a full ring.


class Pool:
    """Keeps the reports that a screen needs, and the edges that screens have found."""

    def __init__(self, map_jobs: MapJobs) -> None:
        self.recent = RecentReports()
        self.edges: Table = np.zeros(0, EDGE)
        self._map_jobs = map_jobs
        self._was_in_use: Mask = np.zeros(0, bool)
        self._times_apart: Ints = np.zeros(0, np.int64)
        """By array: how many screens in a row have left it apart from the main body."""
        self._screened_at: Ints = np.zeros(0, np.int64)
        """By array: its count of reports at its last screen."""
        self._began_s = math.inf
        self._screened_s = -math.inf

    @property
    def is_island(self) -> Mask:
        """Which arrays have been sought so often that they probably share no sound with the main body."""
        return self._times_apart >= _ISLAND_SCREENS

    def follow(self, now_s: float, in_use: Mask) -> None:
        """Forget the reports and edges of arrays that have gone out of use, which may have been moved."""
        self._began_s = min(self._began_s, now_s)
        self.recent.grow(len(in_use))
        added = 0, len(in_use) - len(self._was_in_use)
        lost, self._was_in_use = np.pad(self._was_in_use, added) & ~in_use, in_use
        self._times_apart = np.pad(self._times_apart, added) * ~lost
        self._screened_at = np.pad(self._screened_at, added)
        self.recent.counts[lost] = self._screened_at[lost] = 0
        self.edges = self.edges[~lost[self.edges["first"]] & ~lost[self.edges["second"]]]

    def screen_if_due(self, now_s: float, settled: Mask, homeless: Mask, hints: Ints) -> float:
        """Screen the pool if it is time to. Return about how long that takes one core."""
        counts = self.recent.counts
        due = (homeless | (self._times_apart > 0)) & (
            counts >= np.maximum(_APART_REPORTS, _APART_GROWTH * self._screened_at)
        )
        if now_s >= self._began_s + _FIRST_WAIT_S:
            due |= counts >= np.maximum(_HOUSED_REPORTS, _HOUSED_GROWTH * self._screened_at)
        elif np.median(counts) < _FIRST_REPORTS:
            return 0.0
        due &= ~settled
        wait_s = max(_LEAST_WAIT_S, _WAIT_AN_ARRAY_S * len(counts) / (1 + due.mean() / _HALVING_SHARE))
        if not due.any() or now_s < self._screened_s + wait_s:
            return 0.0
        self.edges, work_s = screen_pool(
            self.recent, due | homeless, settled, self.edges, hints, self._map_jobs
        )
        self._times_apart[due] += 1
        self._times_apart *= ~in_main_body(Graph(self.edges, hints), settled)
        self._screened_at[due], self._screened_s = counts[due], now_s
        return work_s
