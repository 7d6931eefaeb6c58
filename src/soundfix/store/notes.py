"""The newest notes that a cell has sent. The archive has the rest."""

from collections import defaultdict, deque
from itertools import islice

from soundfix.site.history import Note

_KEPT = 4096  # for each neighbour: many seconds of a busy border


class SentNotes:
    """Notes are numbered from 0 for each addressee."""

    def __init__(self, counts: dict[int, int]) -> None:
        """`counts` is kept up to date."""
        self._counts = counts
        self._recent: defaultdict[int, deque[Note]] = defaultdict(lambda: deque(maxlen=_KEPT))

    def add(self, note: Note) -> int:
        """Return the note's number."""
        self._recent[note.cell].append(note)
        self._counts[note.cell] = (number := self._counts.get(note.cell, 0)) + 1
        return number

    def since(self, cell: int, first: int, limit: int) -> list[Note] | None:
        """Return a cell's notes from a number on, or None if they begin in the archive."""
        recent, count = self._recent[cell], max(self._counts.get(cell, 0) - first, 0)
        return list(islice(reversed(recent), count))[::-1][:limit] if count <= len(recent) else None
