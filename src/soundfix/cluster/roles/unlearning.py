"""Withholds the places that were learned from reports which have since been withdrawn.

Nothing is deleted. The epoch ends such an array's clock at the moment of the withdrawal, so earlier sounds
are read as before, and later ones stay owed. The calibrator goes on with the whole map. The clock is opened
again when a sound bears the place out, or when the withdrawal is cancelled.
"""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from soundfix.calibrate.state.chart import array_time_s
from soundfix.calibrate.surveyed.survey_map import is_surveyed
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, WITHHELD, Calibration, Reason, State
from soundfix.model.report import HEARTBEAT_KIND
from soundfix.model.tables import joined, ranks
from soundfix.site.withdrawals import Withdrawn, is_reserve, is_withdrawn
from soundfix.store.archive import CHUNK_REPORTS, Archive

_SLICE_REPORTS = 32 * CHUNK_REPORTS


def heeding(stored: Calibration, archive: Archive, withdrawals: Sequence[Withdrawn]) -> Calibration:
    """Return the calibration with the arrays withheld that these withdrawals call for. Each acts once."""
    in_force = [each for each in withdrawals if not each.cancelled]
    if set(names := tuple(each.name for each in in_force)) == set(stored.heeded):
        return stored
    whole, arrays = released(stored), np.flatnonzero(stored.arrays["clock"] != NO_ROW)
    kept, new = np.zeros(len(stored.withheld), bool), np.zeros(len(arrays), bool)
    for each in (each for each in in_force if len(kept) or each.name not in stored.heeded):
        unfounded = _are_unfounded(whole, archive, each, in_force)
        kept |= unfounded[whole.arrays["placement"][stored.withheld["array"]]]
        new |= unfounded[whole.arrays["placement"][arrays]] & (each.name not in stored.heeded)
    rows = np.zeros(new.sum(), WITHHELD)
    rows["array"], rows["since_s"] = arrays[new], archive.state().received_s
    return withholding(whole, joined(stored.withheld[kept], rows), names)


def withholding(whole: Calibration, rows: Table, heeded: tuple[str, ...]) -> Calibration:
    """Return a calibration with the present clocks of some `WITHHELD` rows' arrays ended."""
    rows = rows[:0] if is_surveyed(whole) else rows[whole.arrays["clock"][rows["array"]] != NO_ROW]
    arrays, clocks, own = whole.arrays.copy(), whole.clocks.copy(), rows["array"]
    ended = rows["clock"] = arrays["clock"][own]
    until_s = array_time_s(clocks[ended], rows["since_s"])
    clocks["until_array_time_s"][ended] = until_s.clip(clocks["from_array_time_s"][ended])
    arrays["clock"][own], arrays["state"][own], arrays["reason"][own] = NO_ROW, State.SUSPECT, Reason.UNLINKED
    return replace(whole, arrays=arrays, clocks=clocks, withheld=rows, heeded=heeded)


def released(stored: Calibration) -> Calibration:
    """Undo `withholding`."""
    arrays, clocks, rows = stored.arrays.copy(), stored.clocks.copy(), stored.withheld
    clocks["until_array_time_s"][rows["clock"]], arrays["clock"][rows["array"]] = np.inf, rows["clock"]
    arrays["state"][rows["array"]], arrays["reason"][rows["array"]] = State.CALIBRATED, Reason.NONE
    return replace(stored, arrays=arrays, clocks=clocks, withheld=rows[:0], heeded=())


def _are_unfounded(stored: Calibration, archive: Archive, new: Withdrawn, in_force: list[Withdrawn]) -> Mask:
    """Return the placements made since a withdrawal's start, most of whose reports do not count."""
    sql = "SELECT coalesce(max(epoch), 0) FROM epochs WHERE published_s < ?"
    before = archive.calibration(archive.select(sql, new.since_s)[0][0], ("placements",)).placements
    placements = stored.placements
    num_before = np.bincount(before["array"], minlength=len(stored.arrays))
    young = ranks(placements["array"]) >= num_before[placements["array"]]
    rows = np.flatnonzero(young & (not is_surveyed(stored)))
    excess, stop_id = np.zeros(len(placements)), archive.state().next_report_id
    for first_id in range(new.first_id, stop_id if len(rows) else 0, _SLICE_REPORTS):
        reports = archive.reports_by_id(first_id, min(first_id + _SLICE_REPORTS, stop_id))
        reports = reports.compress(
            (reports["kind"] != HEARTBEAT_KIND)
            & ~is_reserve(reports)
            & (reports["received_s"] >= new.since_s)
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
