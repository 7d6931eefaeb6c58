"""Picks the new lines that concern each of a node's cores, reading each line once for them all."""

from weakref import WeakKeyDictionary

import numpy as np

from soundfix.feed.packed.concerns import concern_bits
from soundfix.feed.packed.lines import PackedLines
from soundfix.model.arrays import Mask
from soundfix.store.feed.recent import RecentLines

_BITS = frozenset(1 << place for place in range(8))
_KEPT_LINES = 2**15  # That is over a second of the largest site's, and a standby is told five times in one.


class Router:
    """Each of the first eight followers has a bit, in a byte for each array and for each recent line."""

    def __init__(self) -> None:
        self._bit_of = WeakKeyDictionary[object, int]()
        self._of_arrays = np.zeros(1, np.uint8)
        """The last stands for all further arrays."""
        self._of_lines, self._cursor = np.zeros(0, np.uint8), 0
        """The last of these is for the line with this cursor."""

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
        if (first := max(self._cursor, oldest)) < last:
            new = lines.between(first, last)
            added = concern_bits(new.heads, new.bodies, self._of_arrays)
            self._of_lines, self._cursor = np.concatenate([self._of_lines[-_KEPT_LINES:], added]), last
        rows = (self._of_lines[len(self._of_lines) - (last - after) :] & bit).nonzero()[0]
        return PackedLines.join([lines.between(after, last).take(rows)])
