"""From a report's id to its row, and to the array, boot and seq by which the feed names it."""

from collections import deque

import numpy as np

from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.report import REPORT, Roster
from soundfix.model.tables import joined, rows_of
from soundfix.site.feed.refit import read_reports
from soundfix.site.storage.history import History

Label = tuple[str, int, int]
LABEL_BYTES = 24

_KEEP_S = 30.0  # longer than any track stays open; older reports are read from history
_FIRST_ROOM = 1024


class Labels:
    """Holds the recent reports, whose ids rise. A standby makes no tuples."""

    def __init__(self, roster: Roster, history: History, *, are_named: bool = True) -> None:
        self.are_named = are_named
        """Whether new lines get `reports`. The log needs only `Revision.labels`, which cost far less."""
        self.site_numbers: Ints | None = None
        """By the core's number for an array, the site's; None if they are the same."""
        self.is_home: Mask | None = None
        """By the site's number: whether the array is this part's. The last entry stands for all further."""
        self._roster = roster
        self._history = history
        self._ring = np.zeros(_FIRST_ROOM, REPORT)
        self._ids = np.zeros(_FIRST_ROOM, np.int64)
        self._first_id = self._next_id = self._count = 0
        self._marks: deque[tuple[float, int]] = deque()
        self._recalled = self._ring[:0]
        self._recalled_rows: dict[int, int] = {}

    def extend(self, reports: Table) -> None:
        """Take the next reports."""
        if self._count + len(reports) > len(self._ring):
            kept = self._ring[self._ids[: self._count].searchsorted(self._first_id) : self._count]
            self._ring, self._count = joined(kept, np.zeros(len(kept) + 2 * len(reports), REPORT)), len(kept)
            self._ids = self._ring["id"].copy()
        rows = slice(self._count, self._count + len(reports))
        self._ring[rows], self._ids[rows] = reports, reports["id"]
        self._count, self._next_id = rows.stop, int(reports["id"][-1]) + 1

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
        rows = self._ids[: self._count].searchsorted(report_ids)
        return max(report_ids) < self._next_id and self._ids[rows].tolist() == report_ids

    def reports(self, report_ids: list[int]) -> Table:
        """Return the `REPORT` rows of these ids, which rise unless all are recent."""
        if self.are_recent(report_ids):
            return rows_of(self._ring, self._ids[: self._count].searchsorted(report_ids))
        if all(map(self._recalled_rows.__contains__, report_ids)):
            return self._recalled.take([self._recalled_rows[each] for each in report_ids])
        return read_reports(report_ids, self._history)

    def of(self, reports: Table) -> list[Label]:
        """Return the labels of some `REPORT` rows."""
        names = map(self._roster.arrays.names.__getitem__, reports["array"].tolist())
        return list(zip(names, reports["boot"].tolist(), reports["seq"].tolist(), strict=True))

    def numbered(self, reports: Table) -> bytes:
        """Return the labels of some `REPORT` rows as `Revision.labels` has them, each in LABEL_BYTES."""
        arrays = reports["array"] if self.site_numbers is None else self.site_numbers[reports["array"]]
        return np.array([arrays, reports["boot"], reports["seq"]], np.int64).T.tobytes()
