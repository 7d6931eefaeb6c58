"""Now and then the archive gets every array's marks, so that a start need read only the later reports.

On a large site they are gathered over several writes, a slice at a time, so that the node never pauses. They
then stand for the moment when the gathering began. Some already show later reports, which does no harm, since
noting a report twice leaves the marks as noting it once does.
"""

import math

import numpy as np

from soundfix.model.arrays import Table
from soundfix.store.reports.repeats import Repeats
from soundfix.store.schema.state import LAST_HEARD, MARK, STORED_MARK, State
from soundfix.store.segments.directory import DAY_S

# They are due after so many reports, and so many for each array. Storing them then costs a report under
# 0.2 µs, and a start reads for about 0.1 s on a small site, and 2 s on the reserve.
_MARKS_EVERY = 250_000
_MARKS_EVERY_OF_ARRAYS = 30_000  # The arrays for which the first is the limit.
_SLICE_ARRAYS = 16_384  # Copying their marks takes about 2 ms.
_QUIET_S = 60.0  # After so long with no report, the next write may be as far off, so all are taken at once.


class MarkGatherer:
    """`marks_id` is the report id of the marks that the archive has."""

    def __init__(self, repeats: Repeats, marks_id: int) -> None:
        self._repeats, self._marks_id = repeats, marks_id
        self._day = self._received_s = math.nan
        self._marks: Table | None = None
        self._num_gathered = 0

    def step(self, state: State, has_news: bool, last_heard: Table) -> tuple[int, Table] | None:
        """Go on, before a write. At the end, return a report id and a `STORED_MARK` for each array."""
        was_quiet, self._received_s = state.received_s > self._received_s + _QUIET_S, state.received_s
        every = _MARKS_EVERY * max(1.0, len(last_heard) / _MARKS_EVERY_OF_ARRAYS)
        # With marks from each day, a start needs no older segment, which retention may have deleted.
        day = state.received_s // DAY_S
        is_due = self._marks is None and state.next_report_id >= self._marks_id + every
        if is_due or (has_news and day != self._day):
            self._marks_id, self._day = state.next_report_id, day
            self._marks, self._num_gathered = np.zeros(len(last_heard), STORED_MARK), 0
        if (marks := self._marks) is None:
            return None
        first = self._num_gathered
        stop = self._num_gathered = len(marks) if was_quiet else min(first + _SLICE_ARRAYS, len(marks))
        marks[list(MARK.names or ())][first:stop] = self._repeats.marks(stop, first)
        for name in LAST_HEARD.names or ():
            marks[name][first:stop] = last_heard[name][first:stop]
        if stop < len(marks):
            return None
        self._marks = None
        return self._marks_id, marks
