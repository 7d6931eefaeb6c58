"""From a report's id to its row, and to the array, boot and seq by which the feed names it."""

from collections import deque

import numpy as np

from soundfix.model.arrays import Table
from soundfix.model.report import REPORT, Roster
from soundfix.model.tables import rows_of
from soundfix.site.feed.refit import read_reports
from soundfix.site.storage.history import History

Label = tuple[str, int, int]
LABEL_BYTES = 24

_KEEP_S = 30.0  # longer than any track stays open; older reports are read from history
_FIRST_ROOM = 1024


class Labels:
    """Holds the recent reports, whose ids are consecutive, in a ring. A standby makes no tuples."""

    def __init__(self, roster: Roster, history: History, *, are_named: bool = True) -> None:
        self.are_named = are_named
        """Whether new lines get `reports`. The log needs only `Revision.labels`, which cost far less."""
        self._roster = roster
        self._history = history
        self._ring = np.zeros(_FIRST_ROOM, REPORT)
        self._first_id = self._next_id = 0
        self._marks: deque[tuple[float, int]] = deque()
        self._recalled = self._ring[:0]
        self._recalled_rows: dict[int, int] = {}

    def extend(self, reports: Table) -> None:
        """Take the next reports."""
        if self._first_id == self._next_id:
            self._first_id = self._next_id = int(reports["id"][0])
        assert reports["id"][0] == self._next_id, "reports were skipped"
        if (size := self._next_id + len(reports) - self._first_id) > len(self._ring):
            ids, ring = np.arange(self._first_id, self._next_id), np.zeros(size + size // 4, REPORT)
            ring[ids % len(ring)] = rows_of(self._ring, ids % len(self._ring))
            self._ring = ring
        # NumPy copies records field by field, and bytes all at once.
        room, new = self._ring.view(np.uint8).data, reports.tobytes()
        start = self._next_id % len(self._ring) * REPORT.itemsize
        count = min(len(new), len(room) - start)
        room[start : start + count], room[: len(new) - count] = new[:count], new[count:]
        self._next_id += len(reports)

    def trim(self, now_s: float) -> None:
        """Forget old reports. Call it about once a second."""
        self._marks.append((now_s, self._next_id))
        while self._marks[0][0] < now_s - _KEEP_S:
            self._first_id = max(self._first_id, self._marks.popleft()[1])

    def recall(self, reports: Table) -> None:
        """Have these older reports at hand, in place of the last ones recalled."""
        self._recalled = reports
        self._recalled_rows = {each: row for row, each in enumerate(reports["id"].tolist())}

    def are_recent(self, report_ids: list[int]) -> bool:
        """Return whether the ring has the reports with these ids, which rise."""
        return self._first_id <= report_ids[0] and report_ids[-1] < self._next_id

    def reports(self, report_ids: list[int]) -> Table:
        """Return the `REPORT` rows of these ids, which rise unless all are recent."""
        if self.are_recent(report_ids):
            return rows_of(self._ring, np.array(report_ids) % len(self._ring))
        if all(map(self._recalled_rows.__contains__, report_ids)):
            return self._recalled.take([self._recalled_rows[each] for each in report_ids])
        return read_reports(report_ids, self._history)

    def of(self, reports: Table) -> list[Label]:
        """Return the labels of some `REPORT` rows."""
        names = map(self._roster.arrays.names.__getitem__, reports["array"].tolist())
        return list(zip(names, reports["boot"].tolist(), reports["seq"].tolist(), strict=True))


def numbered(reports: Table) -> bytes:
    """Return the labels of some `REPORT` rows as `Revision.labels` has them, each in LABEL_BYTES."""
    return np.array([reports["array"], reports["boot"], reports["seq"]], np.int64).T.tobytes()
