"""Which reports a new epoch shows to have been read with a wrong clock, place or map."""

from typing import NamedTuple

import numpy as np

from soundfix.calibrate.clocks.receipts.one_report_clocks import cover_one_report
from soundfix.calibrate.state.working_map import site_time_s
from soundfix.feed.history import History
from soundfix.model.arrays import Ints, Table
from soundfix.model.calibration import NO_ROW, SHIFT_BY_SLOPE, Reason
from soundfix.model.report import REPORT
from soundfix.model.tables import counterparts, joined, recast, rows_of
from soundfix.site.backfill.past_calibration import reading_error_s
from soundfix.site.backfill.seams import GROSS_STRAIN_M, SLIGHT_STRAIN_M, joined_seams, mended_seams
from soundfix.site.backfill.unread_reports import GROSS_S, MISREAD_S
from soundfix.site.epochs.epoch import Epoch

_LOOK_BACK_REPORTS = 600  # An array sends so many in twelve minutes at peak, which outlasts a cold start.
_LEAST_LOOK_BACK_REPORTS = 1_000_000  # This is half an hour of Fernmoor's peak, and weeks of a usual forest.
_FAULT_LOOK_BACK_REPORTS = 200  # an array; the calibrator finds the faintest faults within half as many
_ENDLESS_S = 1e300
_BENT_M = 8.0, 25.0  # Sounds are located again whenever the error from shared lags falls below one of these.
_SHIFT_LOOK_BACK_S = 86_400.0  # site time is checked against receipts far more often


class Invalidated(NamedTuple):
    """The reports of some arrays in a span of ids."""

    arrays: list[int]
    first_id: int
    stop_id: int
    misread_s: float | None = None
    """How far out their times were, if the events that hold them must be checked."""
    lingers: bool = False
    """Whether the locators will go on missing these arrays' sounds for a while."""
    is_slight: bool = False
    """Whether their sounds may only have been doubled."""


def spoiled_since(
    earlier: Epoch, epoch: Epoch, last_change: int, history: History, share: float
) -> list[Invalidated]:
    """Return what is owed a second look. The changes up to `last_change` have had theirs.

    The epochs cover this `share` of the site's arrays, and so of its reports' ids.
    """
    head, changes = history.head(), epoch.calibration.changes
    # Each district numbers its own changes, so a new one need not have the highest number.
    is_new = ~np.isin(changes["number"], earlier.calibration.changes["number"])
    stop_id, new = head.next_report_id, changes[is_new | (changes["number"] > last_change)]
    spoiled = _after_changes(new, stop_id)
    if earlier is epoch:
        return spoiled
    recent_id = first_recent_id(epoch, stop_id, share)
    slight = mended_seams(earlier, epoch, SLIGHT_STRAIN_M)
    gross = mended_seams(earlier, epoch, GROSS_STRAIN_M) if len(slight) else slight
    if len(arrays := np.union1d(joined_seams(earlier, epoch), gross)):
        spoiled.append(Invalidated(arrays.tolist(), recent_id, stop_id))
    if len(np.setdiff1d(slight, arrays)):
        spoiled.append(Invalidated(slight.tolist(), recent_id, stop_id, is_slight=True))
    if len(arrays := _straightened(earlier, epoch)):
        spoiled.append(Invalidated(arrays.tolist(), recent_id, stop_id))
    # Until a wrong map or heading was noticed, sounds came out double, misplaced or not at all.
    discredited = epoch.discredited_since(earlier)
    since_id = max(0, stop_id - round(_FAULT_LOOK_BACK_REPORTS * len(epoch.calibration.arrays) / share))
    if len(arrays := np.union1d(discredited, epoch.reoriented_since(earlier))):
        spoiled.append(Invalidated(arrays.tolist(), since_id, stop_id, lingers=True))
    # An array whose tie was wrong has no place now, so no second look would reach the events that rest on it.
    if len(discredited) and any(frame.is_surveyed for frame in epoch.calibration.frames):
        spoiled.append(Invalidated(discredited.tolist(), since_id, stop_id, 0.0))
    if len(arrays := np.setdiff1d(_shifted(earlier, epoch), new["array"])):
        first_id = history.first_id_since(head.published_s - _SHIFT_LOOK_BACK_S, stop_id)
        spoiled.append(Invalidated(arrays.tolist(), first_id, stop_id, np.inf))
    return spoiled + _unchecked(earlier, epoch, recent_id, stop_id) + _taken_over(earlier, epoch, history)


def first_recent_id(epoch: Epoch, stop_id: int, share: float) -> int:
    """Return how far back a seam is looked at again, by an epoch that covers this share of the site."""
    num_recent = max(_LOOK_BACK_REPORTS * len(epoch.placed), _LEAST_LOOK_BACK_REPORTS)
    return max(0, stop_id - round(num_recent / share))


def _straightened(earlier: Epoch, epoch: Epoch) -> Ints:
    """Return the arrays of a map from ties whose shared lags have just become much better known."""
    if not any(frame.by_receipts for frame in epoch.calibration.frames):
        return np.zeros(0, np.int64)
    grades = np.zeros((2, max(len(each.calibration.arrays) for each in (earlier, epoch))), np.int64)
    for grade, placements in zip(
        grades, (each.calibration.placements for each in (earlier, epoch)), strict=True
    ):
        sloping_m2 = 2 * (SHIFT_BY_SLOPE * placements["lag_slope_sigma_s_per_m"]) ** 2
        bent_m = np.sqrt(np.trace(placements["bending_covariance_m2"], axis1=1, axis2=2) + sloping_m2)
        grade[placements["array"]] = np.searchsorted(_BENT_M, bent_m)
    return np.flatnonzero(grades[1] < grades[0])


def _unchecked(earlier: Epoch, epoch: Epoch, since_id: int, stop_id: int) -> list[Invalidated]:
    """Return the recent changes of arrays that have got their clocks back, and can now refute events."""
    changes = epoch.calibration.changes
    back = np.setdiff1d(np.flatnonzero(epoch.clocked), np.flatnonzero(earlier.clocked), assume_unique=True)
    changes = changes[np.isin(changes["array"], back) & (changes["first_id"] >= since_id)]
    return _after_changes(changes, stop_id)


def _after_changes(changes: Table, stop_id: int) -> list[Invalidated]:
    """Until a step, a move or a turn was noticed, its array's reports were read wrongly."""
    changes = changes[(changes["first_id"] != NO_ROW) & (changes["what"] != Reason.REBOOTED)]
    return [
        Invalidated([array], first_id, stop_id, abs(step_s))
        for array, first_id, step_s in changes[["array", "first_id", "step_s"]].tolist()
    ]


def _taken_over(earlier: Epoch, epoch: Epoch, history: History) -> list[Invalidated]:
    """Return the reports that one row had read, and that another now reads otherwise, listed or not."""
    old, new = earlier.calibration.clocks, epoch.calibration.clocks
    gains = _gains(old, new)
    clocks = joined(gains, gains)
    shown_s = np.append(gains["from_array_time_s"], np.nextafter(gains["until_array_time_s"], -np.inf))
    within_s = clocks["reference_array_time_s"].clip(
        clocks["from_array_time_s"], clocks["until_array_time_s"]
    )
    probes = recast(clocks, REPORT)
    probes["id"], probes["array_time_s"] = (
        clocks["first_id"],
        np.where(np.abs(shown_s) < _ENDLESS_S, shown_s, within_s),
    )
    probes["received_s"] = site_time_s(clocks, probes["array_time_s"])
    rows, old_s = earlier.clock_index.read(probes)
    moved_s = np.abs(old_s - probes["received_s"])
    error_s = np.minimum(reading_error_s(probes, old, rows), GROSS_S)
    misread_s = np.where(moved_s > MISREAD_S + error_s, moved_s, 0.0).reshape(2, -1).max(axis=0)
    gains, misread_s = gains[misread_s > 0], misread_s[misread_s > 0]
    stop_id, pins = history.head().next_report_id, cover_one_report(gains)
    first_ids, dated = gains["first_id"].copy(), ~pins & (gains["from_array_time_s"] > -np.inf)
    if dated.any():
        since_s = site_time_s(gains[dated], gains["from_array_time_s"][dated]).min()
        first_ids[dated] = first_ids[dated].clip(history.first_id_since(since_s, stop_id))
    stop_ids = np.where(pins, first_ids + 1, stop_id)
    return [
        Invalidated([array], *rest)
        for array, *rest in zip(
            *(each.tolist() for each in (gains["array"], first_ids, stop_ids, misread_s)), strict=True
        )
    ]


def _gains(old: Table, new: Table) -> Table:
    """Return `CLOCK` rows for the spans that some new rows cover, and that their counterparts did not."""
    rows = counterparts(new, old)
    kept = (rows != NO_ROW) & (np.append(old["boot"], 0)[rows] == new["boot"])
    before, after, was = new.compress(kept), new.compress(kept), rows_of(old, rows[kept])
    before["until_array_time_s"] = np.minimum(was["from_array_time_s"], before["until_array_time_s"])
    after["from_array_time_s"] = np.maximum(was["until_array_time_s"], after["from_array_time_s"])
    gains = joined(new[~kept], before, after)
    return np.asarray(gains[gains["from_array_time_s"] < gains["until_array_time_s"]])


def _shifted(earlier: Epoch, epoch: Epoch) -> Ints:
    """Return the arrays with a clock that seemed sound and was seconds out, as when site time is mended."""
    clocks = earlier.calibration.clocks
    probes = np.zeros(len(clocks), REPORT)
    probes["id"], probes["array"], probes["boot"] = np.iinfo(np.int64).max, clocks["array"], clocks["boot"]
    probes["array_time_s"] = clocks["reference_array_time_s"]
    probes["received_s"] = clocks["reference_array_time_s"] - clocks["offset_s"]
    (old_rows, old_s), (rows, new_s) = earlier.clock_index.read(probes), epoch.clock_index.read(probes)
    chosen = np.flatnonzero(np.abs(new_s - old_s) > GROSS_S)
    error_s = reading_error_s(probes[chosen], clocks, old_rows[chosen])
    error_s += reading_error_s(probes[chosen], epoch.calibration.clocks, rows[chosen])
    shifted = (np.abs(new_s - old_s)[chosen] > GROSS_S + error_s) & ~clocks["rough"][old_rows[chosen]]
    return np.asarray(clocks["array"][chosen[shifted]], np.int64)
