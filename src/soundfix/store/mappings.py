"""Tables that may reach hundreds of megabytes, in a process that must not pause to copy them.

Each lives in a private mapping, whose pages take no memory until they are written.
"""

import contextlib
import mmap
from typing import Any

import numpy as np

from soundfix.model.arrays import Table

BUSY_SHARE = 1 / 8
"""A window of this share of its ring soon comes round again. New pages would cost 50 ns a report."""


def _mapping(num_bytes: int) -> mmap.mmap:
    return mmap.mmap(-1, num_bytes, mmap.MAP_PRIVATE)


class Growing:
    """Rows that begin as zeros. The kernel makes room for more by moving pages, so nothing is copied."""

    def __init__(self, dtype: np.dtype[Any]) -> None:
        self._dtype, self._pages = dtype, _mapping(dtype.itemsize)
        self.rows: Table = np.frombuffer(self._pages, dtype)
        """No view of them may outlive the next `make_room`."""

    def make_room(self, count: int) -> None:
        """See that there are at least so many rows."""
        if count > len(self.rows):
            del self.rows
            self._pages.resize(2 * count * self._dtype.itemsize)
            self.rows = np.frombuffer(self._pages, self._dtype)

    def prefer_huge_pages(self) -> None:
        """Make rows quicker to reach at random. The first that is written in a page then takes 2 MB."""
        with contextlib.suppress(OSError):  # A kernel may be built without them.
            self._pages.madvise(mmap.MADV_HUGEPAGE)


class Ring:
    """A window on numbered rows. Row n is `rows[n % len(rows)]`, and a small window takes little memory."""

    def __init__(self, dtype: np.dtype[Any], capacity: int) -> None:
        self._pages = _mapping(capacity * dtype.itemsize)
        self.rows: Table = np.frombuffer(self._pages, dtype)

    def write(self, first: int, data: bytes) -> None:
        """Put rows in, from this number on."""
        rest = memoryview(data)
        for start, stop in self._spans(first, first + len(data) // self.rows.itemsize):
            self._pages[start:stop], rest = rest[: stop - start], rest[stop - start :]

    def read(self, first: int, stop: int) -> Table:
        """Return a copy of the rows with first <= number < stop."""
        data = self.rows.view(np.uint8)
        parts = [data[start:end] for start, end in self._spans(first, stop)]
        return np.concatenate(parts).view(self.rows.dtype)

    def release(self, first: int, stop: int) -> None:
        """Give back the pages that hold only rows with first <= number < stop, unless the ring is busy."""
        if stop - first < (1 - BUSY_SHARE) * len(self.rows):
            return
        for start, end in self._spans(first, stop):
            start, end = start + -start % mmap.PAGESIZE, end - end % mmap.PAGESIZE
            if start < end:
                self._pages.madvise(mmap.MADV_DONTNEED, start, end - start)

    def _spans(self, first: int, stop: int) -> list[tuple[int, int]]:
        size, row_bytes = len(self._pages), self.rows.itemsize
        start = first * row_bytes % size
        end = start + max(stop - first, 0) * row_bytes
        return [(start, end)] if end <= size else [(start, size), (0, end - size)]
