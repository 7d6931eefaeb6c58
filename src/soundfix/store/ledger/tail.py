"""The reports that a node's archive may still lack, in memory that the node shares with its children.

A core is sent only the reports of its own ground. Its history must answer for any report all the same.
"""

import mmap
import os
from collections import deque
from pathlib import Path

import numpy as np

from soundfix.model.arrays import Ints, Table
from soundfix.model.report import REPORT
from soundfix.store.archive.reader import Archive, around, only_of
from soundfix.store.ledger.recent import AllReports, RecentReports
from soundfix.store.schema.blocks import join

# The file's first page has the lowest id that is still in the file. The rows follow, as a ring.
_ID_BYTES = 8
_CAPACITY = 2**21
MOST_UNARCHIVED = _CAPACITY // 2
"""No further entry may be applied while the archive lacks more reports than this."""
# Rows stay for this many more writes to the archive, since a child learns of each write a little late.
_WRITES_KEPT = 4
# After so many reports in so many writes, the ring soon comes round again, and so keeps its pages. A few
# writes would not tell, since an epoch or a takeover brings several at once.
_BUSY_REPORTS, _BUSY_WRITES = 2**18, 20
_SIFTED_REPORTS = 2**15  # A reader of some arrays holds so many of the whole site's at once.


class Tail:
    """The node's end: a sparse file in memory, which its children open by `path`."""

    def __init__(self, reports: RecentReports, first_id: int) -> None:
        self._reports, self._next_id = reports, first_id
        self._file = os.memfd_create("soundfix-reports")
        self.path = f"/proc/{os.getpid()}/fd/{self._file}"
        self._archived_ids = deque([first_id] * _BUSY_WRITES, _BUSY_WRITES)
        os.ftruncate(self._file, _offset(0) + _CAPACITY * REPORT.itemsize)
        self._pages = mmap.mmap(self._file, 0)
        self._header = np.frombuffer(self._pages, np.int64, 1)
        self._header[0] = first_id

    def catch_up(self) -> None:
        """Take the ledger's new reports. Call it before a child is told of them."""
        if self._next_id < (stop_id := self._reports.next_id):
            # The header goes first, so a child that reads it after its rows knows which of them were whole.
            self._header[0] = max(self._header.item(0), stop_id - _CAPACITY)
            for start, stop in _runs(max(self._next_id, stop_id - _CAPACITY), stop_id):
                self._pages.seek(_offset(start))
                self._pages.write(self._reports.view(start, stop).view(np.uint8).data)
            self._next_id = stop_id

    def note_archived(self, stop_id: int) -> None:
        """Say that the archive now has the reports below this id. Children are told that first."""
        self.catch_up()
        self._archived_ids.append(stop_id)
        self._header[0] = kept_id = max(self._header.item(0), self._archived_ids[-1 - _WRITES_KEPT])
        if self._next_id - self._archived_ids[0] < _BUSY_REPORTS:
            for start, stop in _runs(self._next_id, kept_id + _CAPACITY):
                self._release(_offset(start), _offset(stop - 1) + REPORT.itemsize)

    def _release(self, start: int, stop: int) -> None:
        start += -start % mmap.PAGESIZE
        if (size := stop - stop % mmap.PAGESIZE - start) > 0:
            self._pages.madvise(mmap.MADV_REMOVE, start, size)

    def close(self) -> None:
        """Release the memory."""
        del self._header
        self._pages.close()
        os.close(self._file)


class SharedReports(AllReports):
    """A child's end. It is told how far the reports go, by `next_id`, and how far the archive does."""

    def __init__(self, archive: Archive, first_id: int, tail: str) -> None:
        super().__init__(archive, first_id)
        self.tail = tail
        """The path of the node's `Tail`."""

    def forget(self, stop_id: int) -> None:
        self.first_id = max(self.first_id, min(stop_id, self.next_id))

    def by_id(self, first_id: int, stop_id: int) -> Table:
        return self.stored(first_id, min(stop_id, self.next_id))

    def around(self, since_s: float, until_s: float, arrays: Ints | None = None) -> Table:
        if arrays is None or self.first_id >= self.next_id:
            return super().around(since_s, until_s, arrays)
        # A job may begin long after it was given. The archive then has more, and can read it by ground.
        with Path(self.tail).open("rb", buffering=0) as file:
            first_id = min(max(self.first_id, _kept_id(file.fileno())), self.next_id)
        parts, own = [self._archive.reports_around(since_s, until_s, first_id, arrays)], only_of(arrays)
        for start in range(first_id, self.next_id, _SIFTED_REPORTS):
            parts.append(around(own(self.by_id(start, start + _SIFTED_REPORTS)), since_s, until_s))
        return join(parts, REPORT)

    def stored(self, first_id: int, stop_id: int) -> Table:
        """Return reports that the node has applied. Another part's line may list some beyond `next_id`."""
        recent = np.zeros(0, REPORT)
        if (start := max(first_id, self.first_id)) < stop_id:
            with Path(self.tail).open("rb", buffering=0) as file:
                start = max(start, stop_id - _CAPACITY)
                recent = np.empty(stop_id - start, REPORT)
                for first, stop in _runs(start, stop_id):
                    os.preadv(file.fileno(), [recent[first - start : stop - start].data], _offset(first))
                kept_id = _kept_id(file.fileno())
            recent = recent[max(kept_id - start, 0) :]
        if max(first_id, 0) >= stop_id - len(recent):
            return recent
        return join([self._archive.reports_by_id(max(first_id, 0), stop_id - len(recent)), recent], REPORT)


def _kept_id(file: int) -> int:
    return int(np.frombuffer(os.pread(file, _ID_BYTES, 0), np.int64).item())


def _offset(report_id: int) -> int:
    return mmap.PAGESIZE + report_id % _CAPACITY * REPORT.itemsize


def _runs(first_id: int, stop_id: int) -> list[tuple[int, int]]:
    """Split at most a ring's worth of ids where the ring ends."""
    end_id = first_id - first_id % _CAPACITY + _CAPACITY
    return [(a, b) for a, b in ((first_id, min(stop_id, end_id)), (end_id, stop_id)) if a < b]
