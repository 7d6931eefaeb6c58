"""Takes out of a calibration the places that were learned from reports which have since been withdrawn.

Each withdrawal is heeded once, and the epoch records that, so a place that is learned again stays.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from soundfix.calibrate.state.gaps import Gaps
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, Calibration, Reason, State
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.model.tables import ranks, renumbering
from soundfix.site.withdrawals import Withdrawn, is_withdrawn
from soundfix.store.archive import CHUNK_REPORTS, Archive

_SLICE_REPORTS = 32 * CHUNK_REPORTS


def unlearned(stored: Calibration, archive: Archive, withdrawals: Sequence[Withdrawn]) -> Calibration:
    """Return the calibration with these withdrawals heeded. It is the same one if they all were already."""
    in_force = [each for each in withdrawals if not each.cancelled]
    news = [each for each in in_force if each.name not in stored.heeded]
    if not news:
        return stored
    unfounded = np.any([_are_unfounded(stored, archive, each, in_force) for each in news], axis=0)
    return replace(_without(stored, unfounded), heeded=tuple(each.name for each in in_force))


def _are_unfounded(stored: Calibration, archive: Archive, new: Withdrawn, in_force: list[Withdrawn]) -> Mask:
    """Return the placements made since a withdrawal's start, most of whose reports do not count."""
    sql = "SELECT coalesce(max(epoch), 0) FROM epochs WHERE published_s < ?"
    before = archive.calibration(archive.select(sql, new.since_s)[0][0], ("placements",)).placements
    placements, surveyed = stored.placements, np.array([frame.is_surveyed for frame in stored.frames], bool)
    num_before = np.bincount(before["array"], minlength=len(stored.arrays))
    young = ranks(placements["array"]) >= num_before[placements["array"]]
    rows = np.flatnonzero(young & ~surveyed[stored.regions["frame"][placements["region"]]])
    excess, stop_id = np.zeros(len(placements)), archive.state().next_report_id
    for first_id in range(new.first_id, stop_id if len(rows) else 0, _SLICE_REPORTS):
        reports = archive.reports_by_id(first_id, min(first_id + _SLICE_REPORTS, stop_id))
        reports = reports.compress(
            (reports["kind"] != HEARTBEAT_KIND) & (reports["received_s"] >= new.since_s)
        )
        excess[rows] += _sums(np.where(is_withdrawn(reports, in_force), 1, -1), reports, placements[rows])
    return excess > 0


def _sums(values: Ints, reports: Table, placements: Table) -> Ints:
    """Return, by placement, the sum over the reports that came from its array while it lasted."""
    # Complex numbers sort by their real parts first.
    keys = reports["array"] + 1j * reports["received_s"]
    order, ends = np.argsort(keys), np.zeros((2, len(placements)), complex)
    ends.real, ends.imag = placements["array"], [placements["from_s"], placements["until_s"]]
    before, through = np.append(0, np.cumsum(values[order]))[np.searchsorted(keys[order], ends)]
    return np.asarray(through - before)


def _without(stored: Calibration, dropped: Mask) -> Calibration:
    """Remove some placements with their clocks. An array that stood in one is unlinked."""
    arrays, gaps = stored.arrays.copy(), Gaps(stored.gaps)
    lost = np.append(dropped, False)[arrays["placement"]]
    gaps.know_arrays(len(arrays))
    gaps.reopen(stored.placements[arrays["placement"][lost]])
    kept = ~dropped[stored.clocks["placement"]]
    clocks = stored.clocks[kept]
    clocks["placement"] = renumbering(~dropped)[clocks["placement"]]
    arrays["placement"] = renumbering(~dropped)[arrays["placement"]]
    arrays["clock"] = np.where(lost, NO_ROW, renumbering(kept)[arrays["clock"]])
    arrays["state"][lost], arrays["reason"][lost] = State.CALIBRATING, Reason.UNLINKED
    return replace(
        stored, arrays=arrays, placements=stored.placements[~dropped], clocks=clocks, gaps=gaps.table
    )
