"""Takes out of a calibration the places that were learned from reports which have since been withdrawn.

Each withdrawal is heeded once, and the epoch records that, so a place that is learned again stays. When
one is cancelled, the places that it took come back from the epoch before that one.
"""

import bisect
import re
from collections.abc import Sequence
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from soundfix.calibrate.state.gaps import Gaps
from soundfix.cluster.roles.reinstating import reinstated
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, Calibration, Reason, State
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.model.tables import ranks, renumbering
from soundfix.site.withdrawals import Withdrawn, is_withdrawn
from soundfix.store.archive import CHUNK_REPORTS, Archive

_SLICE_REPORTS = 32 * CHUNK_REPORTS


def unlearned(stored: Calibration, archive: Archive, withdrawals: Sequence[Withdrawn]) -> Calibration:
    """Return the newest stored calibration with these withdrawals heeded, or itself if they all were."""
    news = [each for each in withdrawals if each.name not in stored.heeded]
    if not news:
        return stored
    in_force, heeded = [each for each in withdrawals if not each.cancelled], set(map(_id_of, stored.heeded))
    if made := [each for each in news if not each.cancelled]:
        stored = _without(stored, _rest_on(stored, archive, made, in_force))
    if any(each.cancelled and _id_of(each.name) in heeded for each in news):
        # What one withdrawal took may have waited for another to be cancelled, so all are looked at.
        for epoch in sorted({_first_heeded(archive, each) for each in heeded}, reverse=True):
            old, after = archive.calibration(_stored_by(archive, epoch - 1)), archive.calibration(epoch)
            taken = ~np.isin(_keys(old.placements, "from_s"), _keys(after.placements, "from_s"))
            if taken.any():
                stored = reinstated(stored, old, taken, ~_rest_on(old, archive, in_force, in_force))
    return replace(stored, heeded=tuple(each.name for each in withdrawals))


def _id_of(name: str) -> str:
    """Return the part of a withdrawal's name that never changes."""
    return re.split("[/+]", name)[0]


def _stored_by(archive: Archive, epoch: int) -> int:
    """Return the last epoch up to this number. A restore leaves a gap in them."""
    return int(archive.select("SELECT coalesce(max(epoch), 0) FROM epochs WHERE epoch <= ?", epoch)[0][0])


def _first_heeded(archive: Archive, withdrawal_id: str) -> int:
    """Return the epoch that gave up the places which rested on a withdrawal."""

    def heeds(epoch: int) -> bool:
        return withdrawal_id in map(_id_of, archive.calibration(_stored_by(archive, epoch), ()).heeded)

    return bisect.bisect_left(range(archive.state().stored_epoch), True, key=heeds)


def _keys(table: Table, time: str) -> NDArray[np.complex128]:
    """Return each row's array and a time as one number. Complex numbers sort by their real parts first."""
    keys = table["array"].astype(complex)
    keys.imag = table[time]
    return keys


def _rest_on(stored: Calibration, archive: Archive, some: list[Withdrawn], in_force: list[Withdrawn]) -> Mask:
    found = np.zeros(len(stored.placements), bool)
    for each in some:
        found |= _are_unfounded(stored, archive, each, in_force)
    return found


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
    keys = _keys(reports, "received_s")
    order, ends = np.argsort(keys), [_keys(placements, "from_s"), _keys(placements, "until_s")]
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
