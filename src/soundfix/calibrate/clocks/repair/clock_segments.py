"""Finds clocks for the reports that no live delivery can vouch for.

A *run* is one array's reports by one clock that has no row: a boot that began and ended in an outage, one
that ended or stepped before the map was made, or a present one whose backlog has not caught up. Runs are set
against each other, and against the arrays that have clocks, by their sounds. Where none has, site time comes
from the first of these that can tell:

1. The runs' own deliveries, if they were live.
2. The clocks themselves, if the arrays set them at each boot.
3. The reports of the boots before and after, if they leave little room.

Otherwise the reports stay unread. Each clock must also pass the usual tests of a search.
"""

from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import cached_property, partial
from typing import NamedTuple

import numpy as np

from soundfix.calibrate.clocks.receipts.boots import ended_clocks
from soundfix.calibrate.clocks.receipts.one_report_clocks import read_by_runs
from soundfix.calibrate.clocks.receipts.receipt_offsets import steady_leads_s
from soundfix.calibrate.clocks.repair.offsets import sharpen
from soundfix.calibrate.clocks.repair.pairing import (
    SAME_DIFFERENCE_S,
    Bearings,
    clock_difference,
    solve_offsets,
)
from soundfix.calibrate.clocks.repair.receipt_clocks import STILL_IN_PLACE
from soundfix.calibrate.repair.amend import write_clock
from soundfix.calibrate.repair.resector import blur_of, guess_of
from soundfix.calibrate.resect.case import Case, tabulate_heard
from soundfix.calibrate.resect.fit import EARSHOT, Fit
from soundfix.calibrate.resect.lone import lone_shares
from soundfix.calibrate.resect.search import DRIFT_SIGMA, find_clock, pile_sizes
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.working_map import (
    CLOCK_MEMORY_S,
    TRACKED,
    WANDER,
    ClockState,
    PlacementState,
    WorkingMap,
    site_time_s,
)
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW
from soundfix.model.report import REPORT
from soundfix.model.tables import joined

_LOOK_S = 15.0  # between two looks for runs
# A try waits until the runs have stopped growing, or have grown by this share. One that fails is repeated
# when more arrays have clocks, and after this long, then after twice as long each time.
_GROWTH = 0.5
_RETRY_S = 60.0
_STALLED_S = 45.0  # a present boot that has not been live this long after it began is not waited for
_LEAST_REPORTS = 3
_MOST_REPORTS = 120
_MOST_TIMED_REPORTS = 400
# One try takes at most so many runs, in all and of one array. The next goes on from its clocks.
_MOST_RUNS = 1000
_MOST_RUNS_AN_ARRAY = 4
_NEIGHBOURS = 7
_PAIRING_WORK = 25  # for each pair of runs, in the work of fitting one report
_SIGMAS_S = (0.1, 0.04, 0.015)  # of the draft's clocks in each association
_SHARED_SIGMA_S = 0.01  # clocks that are found from each other's sounds share an error
# So many neighbours must agree, and this share of those with clocks that heard sounds during a run.
_LEAST_WITNESSES = 2
_WITNESS_SHARE = 0.3
_SET_S = 10.0  # a clock that is set at each boot is within this
_ROOM_S = 4.0
_BOUND_QUANTILE = 0.1
_MARGIN_S = 5.0


@dataclass(frozen=True, eq=False)
class _Run:
    array: int
    reports: Table
    """In order of id."""

    @property
    def boot(self) -> int:
        return int(self.reports["boot"][0])

    @cached_property
    def sample(self) -> Table:
        """Its newest reports, in order of time."""
        return self.reports[np.argsort(self.reports["array_time_s"])[-_MOST_REPORTS:]]


class _Witness(NamedTuple):
    """A run, with its offset within its cluster, set against a neighbour that has a clock."""

    offset_s: float
    own: Bearings
    timed: Bearings
    difference: tuple[float, int]


class PastRuns:
    """Owns the schedule of that search."""

    def __init__(self, working_map: WorkingMap, intake: Intake) -> None:
        self._working_map, self._intake = working_map, intake
        self._looked_s, self._retry_s, self._wait_s = -np.inf, -np.inf, _RETRY_S
        self._num_seen = self._num_tried = self._num_timed = self._num_tries = 0
        self._others, self._sifted_by, self._sifted_id = np.zeros(0, REPORT), b"", 0
        """The reports of other runs than the present ones, among those before that id."""

    def seek(self, now_s: float, effort: Effort) -> None:
        """Do whatever is due."""
        if now_s < self._looked_s + _LOOK_S:
            return
        self._looked_s, unread = now_s, self._unread(now_s)
        growing, self._num_seen = len(unread) > self._num_seen, len(unread)
        self._num_tried = min(self._num_tried, len(unread))
        num_timed = int(np.count_nonzero(self._working_map.arrays["clock"] != NO_ROW))
        if (
            len(unread) > (1 + _GROWTH * growing) * self._num_tried
            or num_timed > (1 + _GROWTH) * self._num_timed
        ):
            self._wait_s = _RETRY_S
        elif now_s < self._retry_s:
            return
        runs, frames = self._runs(unread), self._working_map.frame_of_arrays()
        found = sum(
            self._try([run for run in runs if frames[run.array] == frame], frame, now_s, effort)
            for frame in np.unique(frames[[run.array for run in runs]]).tolist()
        )
        self._num_tried, self._num_timed = len(unread), num_timed
        self._retry_s, self._wait_s = (now_s, _RETRY_S) if found else (now_s + self._wait_s, 2 * self._wait_s)

    def _unread(self, now_s: float) -> Table:
        """Return the reports of placed arrays that no clock reads, and that no other search will serve."""
        working_map, watched = self._working_map, self._working_map.arrays
        # Older ones may only have outlived their clocks, which the epochs of their time still have.
        oldest_id = self._intake.first_id_after(now_s - CLOCK_MEMORY_S)
        settled = working_map.placement_states() > PlacementState.ROUGH
        settled &= ~np.isin(working_map.clock_states(), (ClockState.FRESH, ClockState.UNANCHORED))
        # The reports before this id are of another run, though they may be of the present boot.
        first_ids = np.append(working_map.clocks["first_id"], 0)[watched["clock"]]
        first_ids[working_map.clocks["array"][ended_clocks(working_map)]] = 0
        first_ids[self._stalled(now_s)] = self._intake.last_id + 1
        # An array that is given late brings reports with older ids, but it also brings its first boot.
        if (runs := watched["boot"].tobytes() + first_ids.tobytes()) != self._sifted_by:
            self._others, self._sifted_by, self._sifted_id = self._others[:0], runs, 0
        new = self._intake.since(max(oldest_id, self._sifted_id))
        other = (new["boot"] != watched["boot"][new["array"]]) | (new["id"] < first_ids[new["array"]])
        self._others = joined(self._others.compress(self._others["id"] >= oldest_id), new.compress(other))
        self._sifted_id = self._intake.last_id + 1
        reports = self._others.compress(settled[self._others["array"]])
        return reports.compress(read_by_runs(reports, working_map.clocks)[0] == NO_ROW)

    def _stalled(self, now_s: float) -> Mask:
        """Return, by array, whether its present boot has brought only a backlog for some time."""
        working_map, watched = self._working_map, self._working_map.arrays
        stalled = (watched["clock"] == NO_ROW) & np.isin(watched["reason"], STILL_IN_PLACE)
        stalled[working_map.clocks["array"][working_map.receipt_clocks() | ended_clocks(working_map)]] = False
        return np.asarray(
            stalled
            & ~self._intake.leads.live
            & (watched["boot_id"] < self._intake.first_id_after(now_s - _STALLED_S))
        )

    def _runs(self, unread: Table) -> list[_Run]:
        unread = unread.take(np.lexsort((-unread["boot"], unread["array"])))
        starts = np.flatnonzero(np.diff(unread["array"]) | np.diff(unread["boot"])) + 1
        by_array: dict[int, list[_Run]] = {}
        for reports in np.split(unread, starts):
            if len(reports) >= _LEAST_REPORTS:
                array = int(reports["array"][0])
                by_array.setdefault(array, []).append(_Run(array, reports))
        # Runs that cannot be solved must not keep the others from their turn.
        self._num_tries += 1
        runs = [run for own in by_array.values() for run in _turn(own, _MOST_RUNS_AN_ARRAY, self._num_tries)]
        return _turn(runs, _MOST_RUNS, self._num_tries)

    def _try(self, runs: list[_Run], frame: int, now_s: float, effort: Effort) -> int:
        """Give clocks to as many of a frame's runs as can have one, and return how many."""
        working_map = self._working_map
        arrays = np.array([run.array for run in runs], np.int64)
        near = working_map.nearest(
            arrays, np.flatnonzero(working_map.frame_of_arrays() == frame), _NEIGHBOURS
        )
        known = _Known(working_map, self._intake, near)
        bearings = [_bearings(run.sample, run.sample["array_time_s"], working_map) for run in runs]
        compare = partial(
            clock_difference,
            speed_mps=working_map.speed_mps(frame),
            range_m=EARSHOT * working_map.half_range_m,
        )
        pairs = _pairs(runs, near)
        effort.spend(Task.FIT_REPORT, _PAIRING_WORK * (len(pairs) + near.size))
        clusters, offsets_s = solve_offsets(
            len(runs), {(k, j): compare(bearings[k], bearings[j]) for k, j in pairs}
        )
        leads_s = steady_leads_s([run.reports for run in runs], self._intake.leads.tolerance_s)
        by_receipt_s = leads_s + working_map.radio.usual_s
        for cluster in np.unique(clusters).tolist():
            own = np.flatnonzero(clusters == cluster)
            members = [runs[k] for k in own]
            witnesses = [
                _Witness(offsets_s[k], bearings[k], timed, compare(bearings[k], timed))
                for k in own
                for timed in known.around(runs[k], near[k])
            ]
            shift_s = _shift_by_witnesses_s(witnesses)
            offsets_s[own] += (
                known.anchor_s(members, offsets_s[own], by_receipt_s[own]) if np.isnan(shift_s) else shift_s
            )
        rows = np.flatnonzero(np.isfinite(offsets_s))
        runs = [runs[k] for k in rows]
        clocks = self._rows(runs, offsets_s[rows], now_s)
        sure = self._verify(runs, clocks, known, frame, effort) if runs else np.zeros(0, bool)
        # Without sounds to bear it out, a clock from live receipts is still as good as a receipt clock.
        clocks["offset_s"][~sure], clocks["offset_sigma_s"][~sure] = (
            by_receipt_s[rows][~sure],
            working_map.radio.sigma_s,
        )
        clocks["rough"] = ~sure
        placed_s = working_map.placements["from_s"][clocks["placement"]]
        clocks = clocks[site_time_s(clocks, clocks["reference_array_time_s"]) > placed_s]
        present = clocks["until_array_time_s"] == np.inf
        working_map.add_clocks(clocks[~present])
        clocks["rough"] = True
        working_map.set_receipt_clocks(clocks[present])
        return len(clocks)

    def _rows(self, runs: list[_Run], offsets_s: Floats, now_s: float) -> Table:
        """Return a `TRACKED` row for each run. That of a present one is open-ended."""
        working_map, clocks, stalled = self._working_map, np.zeros(len(runs), TRACKED), self._stalled(now_s)
        clocks["offset_s"], clocks["drift_sigma"], clocks["from_array_time_s"] = (
            offsets_s,
            DRIFT_SIGMA,
            -np.inf,
        )
        for clock, run in zip(clocks, runs, strict=True):
            watched, last_s = working_map.arrays[run.array], run.sample["array_time_s"][-1]
            clock["array"], clock["boot"], clock["placement"] = run.array, run.boot, watched["placement"]
            clock["reference_array_time_s"] = clock["updated_array_time_s"] = last_s
            # Whatever it would date after its receipt is from before a step back, and is another run.
            early = run.reports["array_time_s"] - clock["offset_s"] > run.reports["received_s"] + _MARGIN_S
            clock["wander"] = WANDER
            clock["first_id"] = run.reports["id"][early].max(initial=run.reports["id"][0] - 1) + 1
            if run.boot != watched["boot"]:
                clock["until_array_time_s"] = now_s + clock["offset_s"]  # more of its backlog may come
            else:
                clock["until_array_time_s"] = np.inf if stalled[run.array] else np.nextafter(last_s, np.inf)
        return clocks

    def _verify(self, runs: list[_Run], clocks: Table, known: "_Known", frame: int, effort: Effort) -> Mask:
        """Locate the runs' sounds, and write into `clocks` those that the sounds leave no doubt of."""
        working_map, samples = self._working_map, [run.sample for run in runs]
        draft = replace(working_map, clocks=joined(working_map.clocks, clocks))
        spans_s = np.array(
            [
                site_time_s(clock, sample["array_time_s"][[0, -1]])
                for clock, sample in zip(clocks, samples, strict=True)
            ]
        )
        reports = joined(known.during(spans_s), *samples)
        rows = len(working_map.clocks) + np.arange(len(clocks))
        landmarks = sharpen(reports[np.argsort(reports["id"])], draft, rows, _SIGMAS_S, effort).landmarks
        landmarks, sure = landmarks[landmarks["frame"] == frame], np.zeros(len(runs), bool)
        noise = working_map.calibration.noise
        for k, sample in enumerate(samples):
            placement = working_map.placements[clocks["placement"][k]]
            near = np.abs(landmarks["time_s"] - spans_s[k].mean()) < np.ptp(spans_s[k]) / 2 + _MARGIN_S
            near &= (
                np.linalg.norm(landmarks["position_m"] - placement["position_m"], axis=1)
                < EARSHOT * working_map.half_range_m
            )
            heard = tabulate_heard(sample, lone_shares(sample), noise, WANDER)
            effort.spend(Task.FIT_REPORT, len(heard))
            case = Case(heard, landmarks[near], noise.path_sigma_s_per_m)
            found = find_clock(case, guess_of(placement, draft.clocks[rows[k]]), blur_of(placement))
            if isinstance(found, Fit):
                write_clock(clocks[k : k + 1], found)
                sure[k] = True
        clocks["offset_sigma_s"] = np.hypot(clocks["offset_sigma_s"], _SHARED_SIGMA_S)
        return sure


class _Known:
    """The reports of some arrays that have clocks, with their site times."""

    def __init__(self, working_map: WorkingMap, intake: Intake, arrays: Ints) -> None:
        reports = intake.of(np.isin(np.arange(len(working_map.arrays)), arrays), 0)
        rows, times_s = working_map.read(reports)
        chosen = np.flatnonzero(rows != NO_ROW)
        chosen = chosen[np.lexsort((times_s[chosen], reports["array"][chosen]))]
        self._working_map, self._reports, self._times_s = working_map, reports.take(chosen), times_s[chosen]
        self._sharp = working_map.clocks["offset_sigma_s"][rows[chosen]] < _SIGMAS_S[1]
        self._starts = np.searchsorted(self._reports["array"], np.arange(len(working_map.arrays) + 1))

    def bounds_s(self, run: _Run) -> tuple[float, float]:
        """Return the site times between which a run was made, by its array's other boots and its receipts."""
        own = slice(*self._starts[[run.array, run.array + 1]])
        boots, times_s, sharp = self._reports["boot"][own], self._times_s[own], self._sharp[own]
        until_s = float(times_s[boots > run.boot].min(initial=run.reports["received_s"].max()))
        return float(times_s[sharp & (boots < run.boot) & (times_s < until_s)].max(initial=-np.inf)), until_s

    def around(self, run: _Run, arrays: Ints) -> Iterator[Bearings]:
        """Yield the newest of other arrays' reports that may be of a run's sounds, in site time."""
        since_s, until_s = self.bounds_s(run)
        for array in arrays[arrays != run.array].tolist():
            own = np.arange(*self._starts[[array, array + 1]])
            own = own[self._sharp[own] & (self._times_s[own] > since_s) & (self._times_s[own] < until_s)]
            if len(own := own[-_MOST_TIMED_REPORTS:]):
                yield _bearings(self._reports[own], self._times_s[own], self._working_map)

    def during(self, spans_s: Floats) -> Table:
        """Return the reports that were made in or near any of some (n, 2) spans."""
        begun = np.searchsorted(np.sort(spans_s[:, 0]), self._times_s + _MARGIN_S)
        return self._reports[begun > np.searchsorted(np.sort(spans_s[:, 1]), self._times_s - _MARGIN_S)]

    def anchor_s(self, runs: list[_Run], offsets_s: Floats, by_receipt_s: Floats) -> float:
        """Return what puts the offsets of a cluster of runs on site time; NaN if nothing tells."""
        if np.isfinite(by_receipt_s).mean() > 0.5:
            return float(np.nanmedian(by_receipt_s - offsets_s))
        if len(runs) < _LEAST_REPORTS:
            return np.nan
        since_s, until_s = np.array([self.bounds_s(run) for run in runs]).T
        # Clocks that count from 1970 agree with each other as well as any that were set.
        since_s = since_s.clip(until_s - CLOCK_MEMORY_S)
        first_s, last_s = (
            np.array([np.sort(run.reports["array_time_s"])[[0, -1]] for run in runs]).T - offsets_s
        )
        least_s = float(np.quantile(last_s - until_s, 1 - _BOUND_QUANTILE, method="nearest"))
        most_s = float(np.quantile(first_s - since_s, _BOUND_QUANTILE, method="nearest"))
        clocks = self._working_map.clocks[
            np.isin(self._working_map.clocks["array"], [run.array for run in runs])
        ]
        shown_s = -float(np.median(offsets_s))
        are_set = max(np.median(np.abs(clocks["offset_s"])), np.median(np.abs(offsets_s + shown_s))) < _SET_S
        if are_set and least_s - _SET_S < shown_s < most_s + _SET_S:
            return min(max(shown_s, least_s), most_s)
        return (least_s + most_s) / 2 if abs(most_s - least_s) < _ROOM_S else np.nan


def _pairs(runs: list[_Run], near: Ints) -> list[tuple[int, int]]:
    """Return the pairs of runs whose arrays are neighbours."""
    of_array: dict[int, list[int]] = {}
    for k, run in enumerate(runs):
        of_array.setdefault(run.array, []).append(k)
    pairs = {
        (min(k, j), max(k, j))
        for k, run in enumerate(runs)
        for array in near[k][near[k] != run.array].tolist()
        for j in of_array.get(array, [])
    }
    return sorted(pairs)


def _shift_by_witnesses_s(witnesses: list[_Witness]) -> float:
    """Return what puts a cluster on its neighbours' time; NaN unless many who heard sounds then agree.

    Volleys from one spot can make a few agree by chance.
    """
    shifts_s = np.array([each.difference[0] - each.offset_s for each in witnesses if each.difference[1]])
    if (sizes := pile_sizes(shifts_s, SAME_DIFFERENCE_S)).max(initial=0) < _LEAST_WITNESSES:
        return np.nan
    shift_s = float(np.median(shifts_s[np.abs(shifts_s - shifts_s[sizes.argmax()]) < SAME_DIFFERENCE_S]))
    spans_s = [
        each.own.times_s[[0, -1]] - each.offset_s - shift_s for each in witnesses if len(each.own.times_s)
    ]
    timed = [each.timed for each in witnesses if len(each.own.times_s)]
    heard = sum(
        np.ptp(each.times_s.searchsorted(span_s)) > _LEAST_REPORTS
        for each, span_s in zip(timed, spans_s, strict=True)
    )
    return shift_s if sizes.max() >= _WITNESS_SHARE * heard else np.nan


def _turn(runs: list[_Run], most: int, turn: int) -> list[_Run]:
    """Return at most so many runs, and others at each turn."""
    start = turn % -(-max(len(runs), 1) // most) * most
    return runs[start : start + most]


def _bearings(reports: Table, times_s: Floats, working_map: WorkingMap) -> Bearings:
    placement = working_map.placements[working_map.arrays["placement"][reports["array"][0]]]
    aimed = reports["reliability"] > 0
    toward = (reports["doa"][aimed] @ placement["frame_from_array"].T)[:, :2] @ [1, 1j]
    return Bearings(complex(*placement["position_m"][:2]), times_s[aimed], np.exp(1j * np.angle(toward)))
