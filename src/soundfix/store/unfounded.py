"""Finds the places that were learned from withdrawn reports.

A forged map, and a right one whose reports were withdrawn, leave the same archive. So nothing here decides
whether such a place is wrong: the admin who withdraws the reports says whether to keep or to forget it.
"""

import numpy as np

from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.calibration import Calibration
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.site.withdrawals import Withdrawn, is_withdrawn
from soundfix.store.archive import CHUNK_REPORTS, Archive

_SLICE_REPORTS = 32 * CHUNK_REPORTS  # 10 MB


def unfounded_arrays(archive: Archive, new: Withdrawn) -> list[int]:
    """Return the arrays that have an `unfounded` placement in the newest calibration."""
    stored = archive.calibration(archive.state().stored_epoch)
    arrays: list[int] = np.unique(stored.placements["array"][unfounded(archive, stored, new)]).tolist()
    return arrays


def unfounded(archive: Archive, stored: Calibration, new: Withdrawn) -> Mask:
    """Return which placements were made since a withdrawal's start, and have had mostly its reports since."""
    sql = "SELECT coalesce(max(epoch), 0) FROM epochs WHERE published_s < ?"
    before = archive.calibration(archive.select(sql, new.since_s)[0][0], ("placements",)).placements
    placements = stored.placements
    # NaN stands for an array that had no placement, since an array's first is from minus infinity.
    newest_s = np.full(len(stored.arrays), np.nan)
    before = before[before["array"] < len(newest_s)]
    np.fmax.at(newest_s, before["array"], before["from_s"])
    is_surveyed = np.array([frame.is_surveyed for frame in stored.frames], np.bool_)
    is_old = placements["from_s"] <= newest_s[placements["array"]]
    rows = np.flatnonzero(~is_old & ~is_surveyed[stored.regions["frame"][placements["region"]]])
    excess, stop_id = np.zeros(len(placements), np.int64), archive.state().next_report_id
    for first_id in range(new.first_id, stop_id if len(rows) else 0, _SLICE_REPORTS):
        reports = archive.reports_by_id(first_id, min(first_id + _SLICE_REPORTS, stop_id))
        reports = reports.compress((reports["kind"] != HEARTBEAT_KIND) & (reports["sender"] >= 0))
        excess[rows] += _sums(np.where(is_withdrawn(reports, [new]), 1, -1), reports, placements[rows])
    return excess > 0


def _sums(values: Ints, reports: Table, placements: Table) -> Ints:
    """Return, by placement, the sum of the values of the reports that its array made while it lasted."""
    # Complex numbers sort by their real parts first.
    keys = reports["array"] + 1j * reports["received_s"]
    order, ends = np.argsort(keys), np.zeros((2, len(placements)), complex)
    ends.real, ends.imag = placements["array"], [placements["from_s"], placements["until_s"]]
    before, through = np.append(0, np.cumsum(values[order]))[np.searchsorted(keys[order], ends)]
    return np.asarray(through - before)
