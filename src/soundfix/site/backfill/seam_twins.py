"""Searches a slight seam for the sounds that it doubled, by their events alone.

A map that was strained by a few tens of metres lost no sound, so its reports need not be read again. Only
those of two events that are nearly at one place and time, and that share no array, are owed a look.
"""

from collections.abc import Callable
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from scipy.spatial import KDTree

from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import Calibration
from soundfix.model.report import REPORT
from soundfix.site.backfill.backfill import Backfill
from soundfix.site.backfill.copies import bangs_between
from soundfix.site.backfill.past_calibration import read_past
from soundfix.site.backfill.windows import BEFORE_S, SETTLE_S
from soundfix.site.feed.refit import read_reports
from soundfix.site.jobs import Jobs, Opener, Steps

_APART_M, _APART_S = 260.0, 0.8  # A view from one side is vague along its range, and so in time.
_MOST_SHARED = 1  # Two sounds at one spot share more arrays.
_JOB_S = 120.0  # In a busy part, the lines of so long take about a second to sift.
_MOST_JOBS = 30  # A longer past is a quiet one, and is cut into no more spans than this.


class _Seam(NamedTuple):
    arrays: Ints
    first_id: int
    stop_id: int
    until_s: float
    epoch: int
    """One before that which mended it."""


class SeamTwins:
    """One leader's. Times are on the clock of `received_s`."""

    def __init__(self, jobs: Jobs, backfill: Backfill, owns: Callable[[Ints], Mask]) -> None:
        self._jobs, self._backfill, self._owns = jobs, backfill, owns
        self._seams: list[_Seam] = []
        self._search: Steps[None] | None = None

    @property
    def epochs(self) -> list[int]:
        """One before each that has mended a seam which is still to be searched."""
        return [each.epoch for each in self._seams]

    @property
    def due_s(self) -> float:
        """When it has work to do. The live locator's last lines by the old map must be in history."""
        return self._seams[0].until_s + SETTLE_S if self._seams else np.inf

    def add(self, arrays: Ints, first_id: int, stop_id: int, now_s: float, epoch: int) -> None:
        """Have the sounds of some arrays searched, from those of one report until now."""
        if len(arrays) and first_id < stop_id:
            self._seams.append(_Seam(arrays, first_id, stop_id, now_s, epoch))

    def work(self, now_s: float) -> None:
        """Take one small step."""
        if now_s >= self.due_s:
            self._search = self._search or self._run(self._seams[0])
            if next(self._search, None) is None:
                self._search = None
                del self._seams[0]

    def _run(self, seam: _Seam) -> Steps[None]:
        if found := (yield from self._jobs.run(_first_receipt_s, seam.first_id, seam.stop_id)):
            since_s = found[0] - BEFORE_S
            count = int(np.clip((seam.until_s - since_s) // _JOB_S + 1, 1, _MOST_JOBS))
            edges_s = np.linspace(since_s, seam.until_s + BEFORE_S, count + 1).tolist()
            for span_s in pairwise(edges_s):
                if not (twins := (yield from self._jobs.run(find_twins, seam.arrays, *span_s))):
                    break
                reports, time_s = twins[0]
                self._backfill.owe_looks(reports.compress(own := self._owns(reports["array"])), time_s[own])
            else:
                return
        self._backfill.owe(seam.arrays[self._owns(seam.arrays)], seam.first_id, seam.stop_id)


def find_twins(
    opener: Opener, calibration: Calibration, arrays: Ints, since_s: float, until_s: float
) -> tuple[Table, Floats]:
    """Return the `REPORT` rows of what may be twins among some arrays' events, and their site times."""
    history = opener()
    events = bangs_between(history.of(arrays), since_s - _APART_S, until_s + _APART_S)
    points = np.reshape([(each.location.x, each.location.y, each.location.time) for each in events], (-1, 3))
    near = KDTree(points / (_APART_M, _APART_M, _APART_S)).query_pairs(1.0, np.inf)
    pairs = [
        events[k].report_ids + events[j].report_ids
        for k, j in sorted(near)
        if events[k].location.frame == events[j].location.frame
    ]
    if not pairs:
        return np.zeros(0, REPORT), np.zeros(0)
    reports = read_reports(sorted(set().union(*pairs)), history)
    ids, is_twin = reports["id"].copy(), np.zeros(len(reports), np.bool_)
    for pair in pairs:
        rows = ids.searchsorted(np.array(pair))
        is_twin[rows] |= len(set(reports["array"][rows].tolist())) >= len(rows) - _MOST_SHARED
    time_s = read_past(reports := reports.compress(is_twin), history, calibration)
    return reports.compress(is_read := np.isfinite(time_s)), time_s[is_read]


def _first_receipt_s(opener: Opener, _: Calibration, first_id: int, stop_id: int) -> float:
    history = opener()
    first_id = max(first_id, min(history.head().first_report_id, stop_id - 1))
    return float(history.reports_by_id(first_id, first_id + 1)["received_s"][0])
