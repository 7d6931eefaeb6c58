"""Finds a run of a survey's rows whose names have slipped up or down by one, where sounds overlap.

A busy site has no bursts by which `runs` could judge them. Reports that match nothing are no proof, since
rain and saws leave as many. The proof is that the same reports make far more sounds once each array stands at
the next row's place. Where that finds nothing, `neighbours` is asked. Chance can pass either trial, so
fresh reports must give the same verdict.
"""

from dataclasses import replace

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.estimator.belief import Belief
from soundfix.calibrate.estimator.crowds import with_busy_rates
from soundfix.calibrate.estimator.detections import DETECTION
from soundfix.calibrate.estimator.neighbours import slipped_run
from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import NO_ROW, UNKNOWN_HEADING_RAD, Calibration
from soundfix.model.report import CHAINSAW_KIND, REPORT
from soundfix.model.tables import find_rows, joined, recast

_MOST_REPORTS = 600
_MOST_TIMES = 3000  # Times alone cost little, so this many are kept.
# The reports between trials double from the first of these to the last, so that long rain costs little.
_FIRST_GAP = 150
_LAST_GAP = 9600
_PATIENT_GAP = 1200  # By then an early map, and a run that no trial has found again, are forgotten.
_BUSY_S = 120.0  # A trial is made only if the last `_FIRST_GAP` came within this time,
_IDLE_ARRAYS = 5  # and so many of their arrays have yet to be borne out.
_HEIGHT_M = 25.0  # An array may be this far above or below its neighbours.
_LEAST_SUPPORT = 7  # fewer reports fit wrong places too often
# A run has slipped if the next rows' places match so many of its reports, such a share of them, and so many
# times what its own places do. A saw's chance bangs match up to a quarter.
_LEAST_MATCHED = 50
_LEAST_SHARE = 0.4
_REFUTING_RATIO = 4.0
_SPOT_M = 40.0  # a chance fit repeats with its source, so sounds within this distance count once
_VOUCHING_SHARE = 0.15  # of the mean row's matches; a row beside a run that has fewer is part of it
_BUSY_SHARE = 0.3  # of the reports of a usual row of the run


class Slips:
    """Holds the newest detections."""

    def __init__(self) -> None:
        self._heard, self._last_id = np.zeros(0, DETECTION), -1
        self._gap = self._wanted = _FIRST_GAP
        self._early, self._named, self._put_away = Calibration(), np.zeros(0, np.int64), self._heard
        """The last two are the arrays that a trial has named, and its reports, which the next may not use."""
        self.suspects = np.zeros(0, np.int64)
        """The arrays that the newest trial named, until the next has proven or refuted that."""

    def slipped(self, belief: Belief, detections: Table, calibration: Calibration, effort: Effort) -> Ints:
        """Take the newest `DETECTION` rows, and return the arrays of such a run."""
        new = detections[detections["id"].searchsorted(self._last_id, "right") :]
        self._last_id = int(new["id"].max(initial=self._last_id))
        new = new[(new["kind"] != CHAINSAW_KIND) & ~np.isnan(new["time_s"])]
        self._heard, self._wanted = joined(self._heard, new)[-_MOST_TIMES:], self._wanted - len(new)
        if (
            not len(new)
            or self._wanted > 0
            or not len(calibration.clocks)
            or np.ptp(self._heard["received_s"][-_FIRST_GAP:]) > _BUSY_S
        ):
            return self.suspects[:0]
        rows, own = belief.ties[belief.ties["until_s"] == np.inf], belief.placements[belief.standing(np.inf)]
        is_idle = own["num_direct"] < belief.options.groups.testing_sounds
        if np.isin(own["array"][is_idle], self._heard["array"]).sum() < _IDLE_ARRAYS and not len(self._named):
            return self._named
        self._gap = self._wanted = min(2 * self._gap, _LAST_GAP)
        # The map soon bends to a slip and sets right arrays aside, so the first trials go by an early one.
        if (
            self._gap > _PATIENT_GAP
            or len(calibration.placements) > len(self._early.placements)
            or calibration.frames[0].name != self._early.frames[0].name
        ):
            self._early = calibration
        # An array that sounds have always put somewhere else no longer rests on its row.
        elsewhere = np.setdiff1d(
            own["array"],
            belief.placements["array"][np.isin(belief.placements[["array", "tie"]], rows[["array", "tie"]])],
        )
        resting = np.flatnonzero(np.isin(rows["array"], np.append(elsewhere, NO_ROW), invert=True))
        resting = resting[np.argsort(rows["array"][resting])]
        self.suspects = named = self._trial(rows, resting, self._early, effort)
        if not len(named):
            self._named = self._named[: len(self._named) * (self._gap <= _PATIENT_GAP)]
            return named
        if 2 * np.isin(named, self._named).sum() <= min(len(self._named), len(named)):
            self._named, self._put_away, self._heard = named, self._heard, self._heard[:0]
            self._gap = self._wanted = _FIRST_GAP
            return named[:0]
        # Both trials' reports together show best where the run ends.
        self._heard, self._named = joined(self._put_away, self._heard), named[:0]
        named = np.union1d(named, self._trial(rows, resting, self._early, effort))
        self.suspects, self._early = named[:0], Calibration()
        return named

    @property
    def _reports(self) -> Table:
        return recast(self._heard[-_MOST_REPORTS:], REPORT)

    def _trial(self, rows: Table, resting: Ints, calibration: Calibration, effort: Effort) -> Ints:
        own = self._matches(rows, 0, calibration, effort)
        run = self._run_by_matching(rows, own, calibration, effort)
        if run is None and (run := self._run_by_neighbours(rows, resting)).stop:
            # Neighbours show a run's ends only to a row, so the next goes too if none of its reports match.
            idle = np.append(np.isin(rows["array"], self._reports["array"]) & (own == 0), [False, False])
            run = slice(run.start - int(idle[run.start - 1]), run.stop + int(idle[run.stop]))
        return np.intersect1d(rows["array"][run], rows["array"][resting]).astype(np.int64)

    def _run_by_neighbours(self, rows: Table, resting: Ints) -> slice:
        times = self._heard[np.isin(self._heard["array"], rows["array"][resting])]
        own = resting[find_rows(rows["array"][resting], times["array"])]
        return slipped_run(rows["prior_m"][:, :2], own, times["time_s"])

    def _run_by_matching(
        self, rows: Table, own: Floats, calibration: Calibration, effort: Effort
    ) -> slice | None:
        counts = (self._reports["array"] == rows["array"][:, None]).sum(axis=1)
        for slip in (1, -1):
            other = self._matches(rows, slip, calibration, effort)
            gains = other - own
            gains[-1 if slip > 0 else 0] = 0.0  # the end row has no next, and goes with its neighbour
            if len(named := np.flatnonzero(np.isin(rows["array"], self._named))):
                gains[: named[0]] = gains[named[-1] + 1 :] = -other.sum()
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
        # Sounds on the border of a run that has been named match only if the other rows stay.
        slips = slip * (np.isin(rows["array"][listed], self._named) | (not len(self._named)))
        placements["position_m"][placed] = rows["state"][(listed + slips) % len(rows), :3]
        placements["position_sigma_m"][placed] = rows["prior_sigma_m"][(listed + slips) % len(rows)]
        # What has been learned on a wrong layout would count against the right one.
        placements["height_sigma_m"], placements["clutter_hz"], placements["range_scale"] = (
            _HEIGHT_M,
            0.0,
            0.0,
        )
        placements["heading_sigma_rad"] = UNKNOWN_HEADING_RAD
        effort.spend(Task.UNAIMED_REPORT, len(self._reports))
        working_map = WorkingMap.resume(replace(with_busy_rates(calibration), placements=placements))
        if not calibration.frames[0].by_receipts:
            now_s = float(self._heard["time_s"][-1])
            working_map.restate_clocks(slice(None), reference_array_time_s=now_s, updated_array_time_s=now_s)
        heard = Association.of(self._reports, working_map, effort).trusted()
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
