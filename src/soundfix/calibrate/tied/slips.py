"""Finds a run of a survey's rows whose names have slipped up or down by one.

Those arrays locate few sounds, and only such as happen to fit the wrong places, so `misses` cannot judge
them. Reports that match nothing are no proof either, since rain and saws leave as many. The proof is that
the same reports make far more sounds once each array stands at the next row's place. Where that finds
nothing, `neighbours` is asked. Chance can pass either trial, so fresh reports must give the same verdict.
"""

from dataclasses import replace

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.calibrate.tied.neighbours import slipped_run
from soundfix.calibrate.tied.stations import SAME_PLACE_M
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import NO_ROW, UNKNOWN_HEADING_RAD, Calibration
from soundfix.model.report import REPORT
from soundfix.model.tables import joined, recast

UNAIMED_COST = 30
"""Matching on times alone costs this many times as much as with directions."""

_MOST_REPORTS = 600
_MOST_TIMES = 3000  # Times alone cost little, so this many are kept.
# The reports between trials double from the first of these to the last, so that long rain costs little.
_FIRST_GAP = 150
_LAST_GAP = 9600
# A trial is made only if so many arrays have matched under this share of their reports.
_IDLE_ARRAYS = 5
_IDLE_SHARE = 1 / 3
_LEAST_SUPPORT = 7  # fewer reports fit wrong places too often
# A run has slipped if the next rows' places match so many of its reports, such a share of them, and so many
# times what its own places do. A saw's chance bangs match up to a quarter.
_LEAST_MATCHED = 50
_LEAST_SHARE = 0.4
_REFUTING_RATIO = 4.0
_SPOT_M = 40.0  # a chance fit repeats with its source, so sounds within this distance count once
_VOUCHING_SHARE = 0.15  # of the mean row's matches; a row beside a run that has fewer is part of it
_BUSY_SHARE = 0.3  # of the reports of a usual row of the run
_PLACE = ("position_m", "position_sigma_m", "height_sigma_m", "region")
_TIME = np.dtype([("array", "i8"), ("site_time_s", "f8")])


class Slips:
    """Holds the newest reports that were read by the survey's places, and which of them were matched."""

    def __init__(self) -> None:
        self._reports, self._matched = np.zeros(0, REPORT), np.zeros(0, bool)
        self._times = np.zeros(0, _TIME)
        self._gap = self._wanted = _FIRST_GAP
        self._named = np.zeros(0, np.int64)
        """The arrays that a trial last found to have slipped."""
        self._put_away: tuple[Table, ...] = ()
        """What it held at that trial, which the next may not use."""

    def observe(self, heard: Association) -> None:
        timed = heard.matches["clock"] != NO_ROW
        self._reports = joined(self._reports, heard.reports[timed])[-_MOST_REPORTS:]
        self._matched = np.append(self._matched, heard.matches["sound"][timed] != NO_ROW)[-_MOST_REPORTS:]
        times = recast(heard.matches[timed], _TIME)
        times["array"] = heard.reports["array"][timed]
        self._times = joined(self._times, times)[-_MOST_TIMES:]
        self._wanted -= int(timed.sum())

    def slipped(self, rows: Table, calibration: Calibration, effort: Effort) -> Ints:
        """Return the arrays of such a run. `rows` has the survey's present placements, in its own order."""
        arrays = self._reports["array"]
        idle = np.bincount(arrays, self._matched) < _IDLE_SHARE * np.bincount(arrays)
        if self._wanted > 0 or idle.sum() < _IDLE_ARRAYS:
            return np.zeros(0, np.int64)
        self._gap = self._wanted = min(2 * self._gap, _LAST_GAP)
        # An array that sounds have since put somewhere else no longer rests on its row.
        placements = calibration.placements[calibration.placements["until_s"] == np.inf]
        _, placed, listed = np.intersect1d(placements["array"], rows["array"], return_indices=True)
        apart_m = np.linalg.norm(
            (placements["position_m"][placed] - rows["position_m"][listed])[:, :2], axis=1
        )
        resting = listed[apart_m < SAME_PLACE_M]
        if not len(named := self._trial(rows, resting, calibration, effort)):
            return named
        held, self._named = (
            (self._reports, self._matched, self._times),
            np.intersect1d(self._named, rows["array"][resting]),
        )
        if 2 * np.isin(named, self._named).sum() <= min(len(self._named), len(named)):
            self._named, self._put_away = named, held
            self._reports, self._matched, self._times = (each[:0] for each in held)
            self._gap = self._wanted = _FIRST_GAP
            return named[:0]
        # Both trials' reports together show best where the run ends.
        self._reports, self._matched, self._times = map(np.append, self._put_away, held)
        self._put_away = tuple(each[:0] for each in held)
        return both if len(both := self._trial(rows, resting, calibration, effort)) else named

    def _trial(self, rows: Table, resting: Ints, calibration: Calibration, effort: Effort) -> Ints:
        own = self._matches(rows, 0, calibration, effort)
        run = self._run_by_matching(rows, own, calibration, effort)
        if run is None and (run := self._run_by_neighbours(rows, resting)).stop:
            # Neighbours show a run's ends only to a row, so the next goes too if none of its reports match.
            idle = np.append(np.isin(rows["array"], self._reports["array"]) & (own == 0), [False, False])
            run = slice(run.start - int(idle[run.start - 1]), run.stop + int(idle[run.stop]))
        return np.intersect1d(rows["array"][run], rows["array"][resting]).astype(np.int64)

    def _run_by_neighbours(self, rows: Table, resting: Ints) -> slice:
        times = self._times[np.isin(self._times["array"], rows["array"][resting])]
        own = resting[rows["array"][resting].searchsorted(times["array"])]
        return slipped_run(rows["position_m"][:, :2], own, times["site_time_s"])

    def _run_by_matching(
        self, rows: Table, own: Floats, calibration: Calibration, effort: Effort
    ) -> slice | None:
        counts = (self._reports["array"] == rows["array"][:, None]).sum(axis=1)
        for slip in (1, -1):
            other = self._matches(rows, slip, calibration, effort)
            gains = other - own
            gains[-1 if slip > 0 else 0] = 0.0  # the end row has no next, and goes with its neighbour
            # A row that has heard little says nothing, so it joins a run only between others.
            busy = counts >= _BUSY_SHARE * np.median(counts[gains > 0].tolist() or [np.inf])
            run = _best_run(gains + busy * _VOUCHING_SHARE * np.maximum(own, other).mean())
            # An end row that nothing bears out goes with its neighbour.
            start, stop = run.start, run.stop
            run = slice(start - (start == 1 and not own[0]), stop + (stop == len(rows) - 1 and not own[-1]))
            least = max(_LEAST_MATCHED, _LEAST_SHARE * counts[run].sum())
            if other[run].sum() >= max(least, _REFUTING_RATIO * own[run].sum()):
                return run
        return None

    def _matches(self, rows: Table, slip: int, calibration: Calibration, effort: Effort) -> Floats:
        """Return, by row, how many reports make sounds on their times alone, with the names slipped."""
        placements = calibration.placements.copy()
        _, placed, listed = np.intersect1d(placements["array"], rows["array"], return_indices=True)
        for name in _PLACE:
            placements[name][placed] = rows[name][(listed + slip) % len(rows)]
        placements["heading_sigma_rad"] = UNKNOWN_HEADING_RAD
        effort.spend(Task.ASSOCIATE_REPORT, UNAIMED_COST * len(self._reports))
        working_map = WorkingMap.resume(replace(calibration, placements=placements))
        heard = Association.of(np.sort(self._reports, order="id"), working_map, effort).trusted()
        sure = heard.sounds["support"] >= _LEAST_SUPPORT
        repeats = KDTree(heard.sounds["position_m"][:, :2]).query_pairs(_SPOT_M, output_type="ndarray")
        sure[repeats[:, 1]] = False
        arrays = heard.reports["array"][sure[heard.matches["sound"]]]
        return np.asarray((arrays == rows["array"][:, None]).sum(axis=1), float)


def _best_run(gains: Floats) -> slice:
    """Return the fewest consecutive rows with the greatest sum."""
    totals = np.append(0.0, gains.cumsum())
    stop = int((totals - np.minimum.accumulate(totals)).argmax())
    return slice(stop - int(totals[stop::-1].argmin()), stop)
