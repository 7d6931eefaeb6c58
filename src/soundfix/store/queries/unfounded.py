"""Finds the places that were learned from withdrawn reports.

A forged map, and a right one whose reports were withdrawn, leave the same archive. So nothing here decides
whether such a place is wrong: the admin who withdraws the reports says whether to keep or to forget it.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, Calibration
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.site.feed.withdrawals import Withdrawn, is_reserve, is_withdrawn
from soundfix.store.archive.reader import Archive
from soundfix.store.segments.reports import CHUNK_REPORTS

_SLICE_REPORTS = 32 * CHUNK_REPORTS  # 10 MB
_DISTRICTS_AT_ONCE = 32  # Their calibration takes 25 MB, and the reports are read once for each such group.


class Unfounded(NamedTuple):
    """What a calibration has learned from one withdrawal's reports."""

    placements: Mask
    """Those that were made since its start, and have had mostly its reports since. A tie's are not."""
    sightings: Mask
    """Those that are its reports. A map from ties fits its arrays' headings and places to them."""


def unfounded_arrays(archive: Archive, new: Withdrawn) -> list[int]:
    """Return the arrays of which the newest calibration has anything `unfounded`."""
    epoch, found = archive.state().stored_epoch, set[int]()
    plan = archive.districts.plan_of(epoch)
    districts = (
        plan.home_of(np.array([new.number])).tolist()
        if new.column == "array" and new.number >= 0
        else plan.districts
    )
    for start in range(0, len(districts), _DISTRICTS_AT_ONCE):
        stored = archive.districts.of_districts(epoch, districts[start : start + _DISTRICTS_AT_ONCE])
        placements, sightings = unfounded(archive, stored, new)
        found.update(
            stored.placements["array"][placements].tolist(), stored.sightings["array"][sightings].tolist()
        )
    return sorted(found)


def unfounded(archive: Archive, stored: Calibration, new: Withdrawn) -> Unfounded:
    """Return what rests on a withdrawal. It may read every report since the withdrawal's start."""
    placements, sightings = stored.placements, stored.sightings
    rows = np.flatnonzero(_are_later(archive, stored, new.since_s) & ~_are_tied(stored))
    excess, withdrawn_sightings = np.zeros(len(placements), np.int64), np.zeros(len(sightings), np.bool_)
    stop_id = archive.state().next_report_id if len(rows) or len(sightings) else 0
    arrays = np.union1d(placements["array"][rows], sightings["array"])
    for first_id in range(max(new.first_id, archive.horizon().report_id), stop_id, _SLICE_REPORTS):
        reports = archive.reports_of(arrays, first_id, min(first_id + _SLICE_REPORTS, stop_id))
        reports = reports.compress((reports["kind"] != HEARTBEAT_KIND) & ~is_reserve(reports))
        withdrawn = is_withdrawn(reports, [new])
        excess[rows] += _sums(np.where(withdrawn, 1, -1), reports, placements[rows])
        withdrawn_sightings |= np.isin(_identities(sightings), _identities(reports[withdrawn]))
    return Unfounded(excess > 0, withdrawn_sightings)


def _are_later(archive: Archive, stored: Calibration, since_s: float) -> Mask:
    """Return which placements the epoch in force at a time did not have."""
    sql = "SELECT coalesce(max(epoch), 0) FROM epochs WHERE published_s < ?"
    epoch, arrays = archive.select(sql, since_s)[0][0], stored.placements["array"]
    before = archive.districts.around(epoch, arrays, ("placements", "regions")).placements
    # NaN stands for an array that had no placement, since an array's first is from minus infinity.
    newest_s = np.full(len(stored.arrays), np.nan)
    before = before[before["array"] < len(newest_s)]
    np.fmax.at(newest_s, before["array"], before["from_s"])
    return np.asarray(~(stored.placements["from_s"] <= newest_s[stored.placements["array"]]))


def _are_tied(stored: Calibration) -> Mask:
    """Return which placements a tie gave, and not sounds."""
    placements, ties = stored.placements, stored.ties[stored.ties["rejection"] == NO_ROW]
    is_surveyed = np.array([frame.is_surveyed for frame in stored.frames], np.bool_)
    begins_with_tie = np.isin(placements["from_s"], np.append(ties["time_s"], -np.inf))
    in_survey = is_surveyed[stored.regions["frame"][placements["region"]]]
    return np.asarray(in_survey & begins_with_tie & np.isin(placements["array"], ties["array"]))


def _identities(table: Table) -> NDArray[np.complex128]:
    return np.asarray(table["array"] + 1j * table["array_time_s"])


def _sums(values: Ints, reports: Table, placements: Table) -> Ints:
    """Return, by placement, the sum of the values of the reports that its array made while it lasted."""
    # Complex numbers sort by their real parts first.
    keys = reports["array"] + 1j * reports["received_s"]
    order, ends = np.argsort(keys), np.zeros((2, len(placements)), complex)
    ends.real, ends.imag = placements["array"], [placements["from_s"], placements["until_s"]]
    before, through = np.append(0, np.cumsum(values[order]))[np.searchsorted(keys[order], ends)]
    return np.asarray(through - before)
