"""Applies a usual record of reports in one compiled call.

A record is *usual* if it has only rows: no new names, quotas, copies or hints. Nearly all are. The steps are
those that the applier takes one by one for any other, where the calls cost more than the rows do.
"""

import numpy as np

from soundfix.model.arrays import Table
from soundfix.model.jit import brief
from soundfix.store.reports.index import IndexTables, append_rows
from soundfix.store.reports.last_heard import note_rows
from soundfix.store.reports.packing import Bytes, unpack_into
from soundfix.store.reports.permits import PermitTables, find_unproven
from soundfix.store.reports.repeats import UNSURE, RepeatTables, sift

UNPROVEN = -1
"""In place of a count: a token's list of names must be consulted, and nothing has been changed."""


@brief
def apply_rows(
    packed: bytes,
    near_s: float,
    checked_id: int,
    num_known: int,
    next_id: int,
    received_s: float,
    rows: Table,
    verdicts: Bytes,
    permits: PermitTables,
    repeats: RepeatTables,
    index: IndexTables,
    heard: Table,
) -> tuple[int, bool]:
    """Fill `rows` and `verdicts`. Return how many rows were stored, and whether an awaited array has one."""
    unpack_into(np.frombuffer(packed, np.uint8), near_s, rows)
    if find_unproven(rows, num_known, *permits, np.empty(len(rows), np.int64)):
        return UNPROVEN, False
    verdicts[:] = 0
    sift(rows, *repeats, True, verdicts)
    verdicts[:] = UNSURE
    count = append_rows(rows, verdicts, checked_id, next_id, received_s, *index)
    return count, note_rows(rows, verdicts, heard)
