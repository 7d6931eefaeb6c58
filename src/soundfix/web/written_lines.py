"""What streams that are catching up have been sent, for others with the same filter and role. No I/O.

Clients come back in crowds, which would never gain on the feed if each filtered and wrote out its own lines.
Invariant: no piece of a key lies within another, so its pieces are in the order of both their ends.
"""

import bisect
from collections import OrderedDict
from collections.abc import Hashable
from dataclasses import dataclass

_MOST_BYTES = 32 << 20
_BYTES_A_PIECE, _BYTES_A_LINE = 400, 80  # Python's own, besides the text.


@dataclass(frozen=True, slots=True, eq=False)
class Piece:
    """All that such a stream is due of the lines with after < cursor <= last."""

    after: int
    last: int
    cursors: list[int]
    events: list[bytes]

    @property
    def size(self) -> int:
        """About how many bytes it takes."""
        return _BYTES_A_PIECE + _BYTES_A_LINE * len(self.events) + sum(map(len, self.events))


class WrittenLines:
    """One node's. A key stands for all that decides what a stream is sent. The oldest pieces are dropped."""

    def __init__(self) -> None:
        self._pieces: dict[Hashable, list[Piece]] = {}
        self._keys = OrderedDict[Piece, Hashable]()
        self._size = 0

    def after(self, key: Hashable, cursor: int, most: int) -> tuple[list[bytes], int]:
        """Return at most so many events that follow a cursor, and the cursor that they bring a stream to."""
        events: list[bytes] = []
        while len(events) < most and (piece := self._find(key, cursor)):
            start = bisect.bisect_right(piece.cursors, cursor)
            stop = start + most - len(events)
            events += piece.events[start:stop]
            cursor = piece.last if stop >= len(piece.events) else piece.cursors[stop - 1]
        return events, cursor

    def has(self, key: Hashable, cursor: int) -> bool:
        """Return whether `after` would bring a stream any further."""
        return self._find(key, cursor) is not None

    def add(self, key: Hashable, piece: Piece) -> None:
        """Keep a piece, unless its beginning is here already."""
        if piece.last <= piece.after or self.has(key, piece.after):
            return
        start = self._place(key, piece.after)
        for within in self._pieces.get(key, [])[start : self._place(key, piece.last)]:
            self._remove(within)
        self._pieces.setdefault(key, []).insert(start, piece)
        self._keys[piece] = key
        self._size += piece.size
        while self._size > _MOST_BYTES:
            self._remove(next(iter(self._keys)))

    def _place(self, key: Hashable, cursor: int) -> int:
        """Return that of the first piece that ends after a cursor."""
        return bisect.bisect_right(self._pieces.get(key, ()), cursor, key=lambda piece: piece.last)

    def _find(self, key: Hashable, cursor: int) -> Piece | None:
        pieces, place = self._pieces.get(key, ()), self._place(key, cursor)
        return pieces[place] if place < len(pieces) and pieces[place].after <= cursor else None

    def _remove(self, piece: Piece) -> None:
        key = self._keys.pop(piece)
        del self._pieces[key][self._place(key, piece.last) - 1]
        if not self._pieces[key]:
            del self._pieces[key]
        self._size -= piece.size
