"""Picks the new reports and lines that concern each of a node's cores. A line is read once for all."""

from weakref import WeakKeyDictionary

import numpy as np

from soundfix.feed.packed.concerns import concern_bits
from soundfix.feed.packed.integers import Bytes
from soundfix.feed.packed.layout import HEAD
from soundfix.feed.packed.lines import NO_LINES, PackedLines, copy_lines
from soundfix.model.arrays import Mask, Table
from soundfix.model.jit import brief
from soundfix.model.report import REPORT
from soundfix.store.feed.recent import RecentLines

_BITS = frozenset(1 << place for place in range(8))
_KEPT_LINES = 2**15  # That is over a second of the largest site's, and a standby is told five times in one.


class Router:
    """Each of the first eight followers has a bit, in a byte for each array and for each recent line."""

    def __init__(self) -> None:
        self._bit_of = WeakKeyDictionary[object, int]()
        self._of_arrays = np.zeros(1, np.uint8)
        """The last stands for all further arrays."""
        self._of_lines, self._cursor = np.zeros(_KEPT_LINES, np.uint8), 0
        """A ring by cursor, and the last line that it has."""

    def follow(self, follower: object, arrays: Mask | None) -> None:
        """Note a follower's arrays, as in `Following.arrays`. They count only for lines yet to come."""
        self._bit_of.pop(follower, None)
        if arrays is not None and (free := _BITS.difference(self._bit_of.values())):
            bit = self._bit_of[follower] = min(free)
            size = max(len(arrays), len(self._of_arrays))
            tables = self._of_arrays, arrays.view(np.uint8)
            old, own = (np.pad(each, (0, size - len(each)), "edge") for each in tables)
            self._of_arrays = old & ~np.uint8(bit) | own * np.uint8(bit)

    def lines_for(self, follower: object, lines: RecentLines, after: int, last: int) -> PackedLines | None:
        """Return a copy of a follower's lines up to the newest, or None if it must pick them itself."""
        oldest = max(last - _KEPT_LINES, lines.forgotten)
        if (bit := self._bit_of.get(follower)) is None or after < oldest:
            return None
        new = lines.between(first := min(after, max(self._cursor, oldest)), last)
        heads, num_read = new.heads, max(self._cursor, oldest) - first
        num_bytes = _mark(heads, new.bodies, num_read, after - first, self._of_arrays, self._of_lines, bit)
        own_heads, own_bodies = np.empty(last - after, HEAD), np.empty(num_bytes, np.uint8)
        count = _pick_lines(heads, new.bodies, after - first, self._of_lines, bit, own_heads, own_bodies)
        self._cursor = last
        return PackedLines(own_heads[:count], own_bodies)


def reports_of(reports: Table, arrays: Mask | None) -> bytes:
    """Return the `REPORT` rows of some arrays, which are given as in `Following.arrays`."""
    if arrays is None:
        return reports.tobytes()
    own = np.empty(len(reports), REPORT)
    return own[: _pick_reports(reports, arrays, own)].tobytes()


def warm_up() -> None:
    """Compile, or load from the cache, the code that routes."""
    heads, bodies = NO_LINES.heads, NO_LINES.bodies
    _mark(heads, bodies, 0, 0, bodies, bodies, 0)
    _pick_lines(heads, bodies, 0, bodies, 0, heads, bodies)
    reports_of(np.zeros(0, REPORT), np.zeros(1, np.bool_))


@brief
def _pick_reports(reports: Table, arrays: Mask, own: Table) -> int:
    # Whose a report is cannot be predicted, so the rows are found with no branch before any is copied.
    count, rows = 0, np.empty(len(reports) + 1, np.int64)
    for row in range(len(reports)):
        rows[count] = row
        count += int(arrays[min(max(reports[row]["array"], 0), len(arrays) - 1)])
    for place in range(count):
        own[place] = reports[rows[place]]
    return count


@brief
def _mark(
    heads: Table, bodies: Bytes, num_read: int, first: int, arrays: Bytes, ring: Bytes, bit: int
) -> int:
    """Put the unread lines' bits into the ring. Return the size of a follower's bodies."""
    unread, num_bytes = heads[num_read:], 0
    for row, bits in enumerate(concern_bits(unread, bodies, arrays)):
        ring[unread[row]["cursor"] % len(ring)] = bits
    for head in heads[first:]:
        num_bytes += head["size"] if ring[head["cursor"] % len(ring)] & bit else 0
    return num_bytes


@brief
def _pick_lines(
    heads: Table, bodies: Bytes, first: int, ring: Bytes, bit: int, own_heads: Table, own_bodies: Bytes
) -> int:
    count = 0
    for head in heads[first:]:
        if ring[head["cursor"] % len(ring)] & bit:
            own_heads[count], count = head, count + 1
    copy_lines(own_heads[:count].copy(), bodies, own_heads, own_bodies, 0)
    return count
