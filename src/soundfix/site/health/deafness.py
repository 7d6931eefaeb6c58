"""Which regions are deafened: their arrays report far more than their sounds and their usual clutter explain.

It is judged from the reports and the located sounds alone, because the leader may run no locator itself.
An aircraft is not among the located sounds, but masks nothing. It is known by its directions: neighbouring
arrays point the same way, as they never do in rain or birdsong.
"""

import math
from collections import deque
from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

import msgspec
import numpy as np

from soundfix.locate.proposal import Proposal
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import NO_ROW, Calibration
from soundfix.model.jit import brief
from soundfix.model.location import RegionReason, RegionState
from soundfix.model.report import HEARTBEAT_KIND, REPORT
from soundfix.model.search import first_at_least
from soundfix.model.tables import joined, widened
from soundfix.site.epochs.epoch import Epoch

# A region is deafened by more false reports than true ones, over its usual clutter. Within these bounds, in
# reports a second an array: fewer lose no sound, and more lose some however busy the forest is.
_DEAFENING_HZ = (0.25, 0.6)
# On a site that is always noisy, they must also be this many times the usual ones.
_DEAFENING_FACTOR = 2.0
# No forest is usually noisier than this. A site that has learned more was switched on in a downpour.
_MOST_USUAL_HZ = 1.0
# A deafened region recovers at this share of both, or when they fall to this share of their recent number.
_RECOVERY_SHARE, _EBB_SHARE = 0.5, 0.3
# Thunder makes every array report for a moment, so a region is deafened only after so many seconds.
_DEAFENING_S = 4.0
# A small region's sounds come in lumps, which are spread over this long so that its state does not flicker.
_SMOOTHING_S = 3.0
# An array counts for no more than this many times the threshold, so a few faulty ones deafen no region.
_MOST_PER_ARRAY = 5.0
# A small region's count must also stand this many sigmas clear of chance.
_SIGMAS = 1.0
# Older reports are a backlog, and say nothing of the weather now.
_TIMELY_S = 4.0
_LEAST_SPAN_S = 0.5
# A report is listed within this many looks of its receipt, if at all.
_LISTING_LOOKS = 5
# Even a crowd of overlapping sounds has more than this share of its reports listed.
_MOST_TRUE_SHARE = 0.3
# The arrays in a square of this side are about ten, and see a source a kilometre off in nearly one direction.
_SQUARE_M = 800.0
# Sounds among the arrays are seen from all sides, and align only about this share of their reports.
_ALIGNED_SHARE = 0.3


class Deafness:
    """Follows every region while this node leads. Times are on the clock of `received_s`."""

    def __init__(self, published: Sequence[RegionState]) -> None:
        """It begins with the verdicts of the last leader."""
        self._deafened = {state.region: 1.0 for state in published if state.reason == RegionReason.DEAFENED}
        """Each with its recent excess."""
        self._swamped_s: dict[str, float] = {}
        """For how long each other region has had an excess over 1."""
        self.raining = np.zeros(0, np.int64)
        """The placed arrays of the regions whose reports were nearly all false at the last look."""
        self._listed_hz: dict[str, float] = {}
        self._pointing = np.zeros(0, np.complex128)
        """By array, the fading sum of its reports' bearings."""
        self._reports: list[Table] = []
        self._listed_ids: list[int] = []
        self._senders: deque[Ints] = deque(maxlen=_LISTING_LOOKS)
        """For each recent look, the rising ids of its reports and their arrays, as (2, n)."""
        self._judged_s = math.nan

    def hear(self, reports: Table) -> None:
        """Take new reports."""
        self._reports.append(reports)

    def witness(self, proposals: list[Proposal]) -> None:
        """Take located sounds. A sound's revisions together list about as many reports as it causes."""
        for proposal in proposals:
            self._listed_ids += proposal.report_ids

    def mark(self, states: list[RegionState], now_s: float, epoch: Epoch) -> list[RegionState]:
        """Return the states, with the other regions degraded where deafened. Call it about once a second."""
        if not (span_s := now_s - self._judged_s) < _LEAST_SPAN_S:
            if span_s > 0:
                self._judge(span_s, epoch)
            self._reports, self._listed_ids, self._judged_s = [], [], now_s
        return [
            msgspec.structs.replace(state, state="degraded", reason=RegionReason.DEAFENED.value)
            if state.state != "degraded" and state.region in self._deafened
            else state
            for state in states
        ]

    def _judge(self, span_s: float, epoch: Epoch) -> None:
        names, kept = epoch.region_names, math.exp(-span_s / _SMOOTHING_S)
        reports = joined(np.zeros(0, REPORT), *self._reports)
        is_calm = np.count_nonzero(reports["kind"] != HEARTBEAT_KIND) <= 1 + _DEAFENING_HZ[0] * span_s
        if is_calm and not (self._listed_ids or self._deafened or self._swamped_s):
            # So few reports would not deafen even a region of one array.
            self._listed_hz = {name: kept * hz for name, hz in self._listed_hz.items()}
            self._pointing, self.raining = kept * self._pointing, self.raining[:0]
            return
        calibration, swamped_s, deafened = epoch.calibration, {}, {}
        counts, bearings = (
            np.zeros(len(calibration.arrays), np.int64),
            np.zeros(len(calibration.arrays), complex),
        )
        clock_rows, times_s = epoch.clock_index.read(reports)
        _count_timely(
            reports, clock_rows, times_s, calibration.arrays, calibration.placements, counts, bearings
        )
        counts = counts[epoch.placed]
        regions = _ground(epoch).regions
        listed = np.bincount(regions, self._count_listed(reports, epoch), len(names))
        self._listed_hz = {
            name: kept * self._listed_hz.get(name, hz) + (1 - kept) * hz
            for name, hz in zip(names, (listed / span_s).tolist(), strict=True)
        }
        excesses = self._excess(counts, self._count_aligned(bearings, kept, epoch), regions, span_s, epoch)
        raining = (excesses > 1) & (listed < _MOST_TRUE_SHARE * np.bincount(regions, counts, len(names)))
        self.raining = epoch.placed[raining[regions]]
        for name, excess in zip(names, excesses.tolist(), strict=True):
            if name in self._deafened:
                level = self._deafened[name]
                if excess > max(_RECOVERY_SHARE, _EBB_SHARE * level):
                    deafened[name] = kept * level + (1 - kept) * excess
            elif excess > 1:
                swamped_s[name] = self._swamped_s.get(name, 0.0) + span_s
                if swamped_s[name] >= _DEAFENING_S:
                    deafened[name] = excess
        self._swamped_s, self._deafened = swamped_s, deafened

    def _excess(self, counts: Ints, aligned: Floats, regions: Ints, span_s: float, epoch: Epoch) -> Floats:
        """Return, by region, the unexplained reports over the number that would deafen it."""
        usual_hz, num_regions = _ground(epoch).usual_hz, len(epoch.region_names)
        listed = span_s * np.array([self._listed_hz[name] for name in epoch.region_names])
        true_hz = listed[regions] / (span_s * np.bincount(regions)[regions])
        deafening = span_s * np.maximum(true_hz.clip(*_DEAFENING_HZ), _DEAFENING_FACTOR * usual_hz)
        surplus = np.minimum(counts - span_s * usual_hz, _MOST_PER_ARRAY * deafening)
        enough = np.bincount(regions, deafening, num_regions)
        unexplained = np.bincount(regions, surplus, num_regions) - listed
        unexplained -= np.maximum(np.bincount(regions, aligned, num_regions) - _ALIGNED_SHARE * listed, 0.0)
        return np.asarray(unexplained / (enough + _SIGMAS * np.sqrt(enough) + 1))

    def _count_listed(self, reports: Table, epoch: Epoch) -> Ints:
        """Return how often each placed array's reports were listed, be the sound in its region or another."""
        self._senders.append(np.array([reports["id"], reports["array"]], np.int64))
        ids, arrays = np.concatenate(self._senders, axis=1)
        listed = np.fromiter(self._listed_ids, np.int64, len(self._listed_ids))
        senders = arrays[_rows_of(ids, listed)]
        return np.bincount(senders, minlength=len(epoch.calibration.arrays))[epoch.placed]

    def _count_aligned(self, new: np.ndarray, kept: float, epoch: Epoch) -> Floats:
        """Return, by placed array, about how many of its reports come from a source that its neighbours hear.

        Each counts as the cosine of its angle to their recent bearing, which for a false one is 0 on average.
        `new` has the sum of each array's bearings since the last look.
        """
        num_arrays = len(new)
        self._pointing = kept * widened(self._pointing[:num_arrays], num_arrays) + new
        own, squares = self._pointing[epoch.placed], _ground(epoch).squares
        others = _sum_by(squares, own, len(own))[squares] - own
        return np.asarray((new[epoch.placed] * np.conj(others)).real / np.maximum(np.abs(others), 1.0))


@brief
def _count_timely(
    reports: Table,
    clock_rows: Ints,
    times_s: Floats,
    arrays: Table,
    placements: Table,
    counts: Ints,
    bearings: np.ndarray,
) -> None:
    """Count each placed array's reports of sounds that came in good time, and sum their unit bearings."""
    for row in range(len(reports)):
        report, array = reports[row], reports[row]["array"]
        is_timely = clock_rows[row] != NO_ROW and abs(report["received_s"] - times_s[row]) < _TIMELY_S
        is_placed = array < len(arrays) and arrays[array]["placement"] != NO_ROW
        if is_timely and is_placed and report["kind"] != HEARTBEAT_KIND:
            turn, toward = placements[arrays[array]["placement"]]["frame_from_array"], 0j
            for axis in range(3):
                toward += complex(turn[0, axis], turn[1, axis]) * report["doa"][axis]
            counts[array] += 1
            bearings[array] += toward / abs(toward) if toward else 0j


@brief
def _rows_of(ids: Ints, wanted: Ints) -> Ints:
    """Return the row of each wanted id that is among some rising ones."""
    rows, count = np.empty(len(wanted), np.int64), 0
    if not len(ids):
        return rows[:0]
    # Each search begins in a bucket of about one id.
    width = (ids[-1] - ids[0]) // len(ids) + 1
    starts = np.zeros(len(ids) + 1, np.int64)
    for each in ids:
        starts[(each - ids[0]) // width + 1] += 1
    starts = np.cumsum(starts)
    for each in wanted:
        if ids[0] <= each <= ids[-1]:
            bucket = (each - ids[0]) // width
            rows[count] = first_at_least(ids, each, starts[bucket], starts[bucket + 1])
            count += ids[rows[count]] == each
    return rows[:count]


def warm_up_deafness() -> None:
    """Compile, or load from the cache, the code that counts reports."""
    found, rows = Calibration(), np.zeros(0, np.int64)
    _count_timely(np.zeros(0, REPORT), rows, np.zeros(0), found.arrays, found.placements, rows, rows + 0j)
    _rows_of(rows, rows)


def _sum_by(groups: Ints, bearings: np.ndarray, size: int) -> np.ndarray:
    return np.bincount(groups, bearings.real, size) + 1j * np.bincount(groups, bearings.imag, size)


class _Ground(NamedTuple):
    """Each placed array's region, the number of its square, and its usual rate of false reports."""

    regions: Ints
    squares: Ints
    usual_hz: Floats


@lru_cache(maxsize=1)
def _ground(epoch: Epoch) -> _Ground:
    found = epoch.calibration
    rows = found.arrays["placement"][epoch.placed]
    usual_hz = found.placements["clutter_hz"][rows]
    return _Ground(
        found.placements["region"][rows].astype(np.int64),
        np.unique(np.floor(epoch.placed_ground_m / _SQUARE_M) @ [1, 1j], return_inverse=True)[1],
        np.where(usual_hz > 0, usual_hz, found.noise.clutter_hz).clip(max=_MOST_USUAL_HZ),
    )
