"""The cuts in the root's archive: segments in numbered chunks, and the changes of the site's epoch.

A finished chunk has a row in `segment_starts` for each cell that it holds, and one for the site as a whole.
"""

import bisect
import operator
from collections.abc import Iterable
from typing import Literal

from soundfix.store.archive import Archive
from soundfix.store.blocks import unseal
from soundfix.store.cuts import EpochChange, Segment

# A second of the largest site's feed. A chunk unpacks in a third of a millisecond.
CHUNK_SEGMENTS = 1024
ANY_CELL = -1

SCHEMA = """
CREATE TABLE IF NOT EXISTS segments (first INTEGER PRIMARY KEY, count INTEGER NOT NULL, block BLOB NOT NULL);
CREATE TABLE IF NOT EXISTS segment_starts (
    cell INTEGER, after INTEGER, site_after INTEGER, chunk INTEGER, PRIMARY KEY (cell, after)
) WITHOUT ROWID;
CREATE INDEX IF NOT EXISTS segment_starts_by_site ON segment_starts (cell, site_after, chunk);
CREATE TABLE IF NOT EXISTS site_epochs (
    cell INTEGER, local INTEGER, epoch INTEGER, published_s REAL, directory INTEGER, PRIMARY KEY (cell, local)
) WITHOUT ROWID;
CREATE INDEX IF NOT EXISTS site_epochs_by_site ON site_epochs (cell, epoch);
"""

Numbering = Literal["after", "site_after"]
"""Whether a cursor is a cell's own or the site's."""

_KEYS = {name: operator.attrgetter(name) for name in ("after", "site_after")}


class Chunk:
    """Consecutive segments, also listed by cell."""

    def __init__(self, number: int, segments: Iterable[Segment] = ()) -> None:
        self.number = number
        self.segments: list[Segment] = []
        self._by_cell = {ANY_CELL: self.segments}
        for segment in segments:
            self.add(segment)

    def add(self, segment: Segment) -> None:
        """Add the next segment."""
        self.segments.append(segment)
        self._by_cell.setdefault(segment.cell, []).append(segment)

    def last_before(self, cell: int, numbering: Numbering, cursor: int) -> Segment | None:
        """Return the cell's last segment whose first line is at or before the cursor."""
        segments = self._by_cell.get(cell, ())
        row = bisect.bisect_left(segments, cursor, key=_KEYS[numbering])
        return segments[row - 1] if row else None

    def following(self, site_cursor: int) -> list[Segment]:
        """Return the segments that have a line after the site's cursor."""
        return self.segments[bisect.bisect_right(self.segments, site_cursor, key=lambda s: s.site_last) :]

    def starts(self) -> list[tuple[int, int, int, int]]:
        """Return its rows of `segment_starts`."""
        return [
            (cell, first.site_after if cell == ANY_CELL else first.after, first.site_after, self.number)
            for cell, (first, *_) in self._by_cell.items()
        ]


def read_chunk(archive: Archive, number: int) -> Chunk:
    """Return as much of a chunk as is stored."""
    sql = "SELECT block FROM segments WHERE first >= ? AND first < ? ORDER BY first"
    blocks = archive.select(sql, number * CHUNK_SEGMENTS, (number + 1) * CHUNK_SEGMENTS)
    return Chunk(number, (segment for (block,) in blocks for segment in unseal(block, list[Segment])))


def find_chunk(archive: Archive, cell: int, numbering: Numbering, cursor: int) -> int | None:
    """Return the last finished chunk in which the cell has a line at or before the cursor."""
    sql = f"""SELECT chunk FROM segment_starts WHERE cell = ? AND {numbering} < ?
        ORDER BY {numbering} DESC LIMIT 1"""
    return next((chunk for (chunk,) in archive.select(sql, cell, cursor)), None)


def first_epoch_from(archive: Archive, cell: int, local: int) -> int | None:
    """Return the site's first epoch in which the cell's own is this or a later one."""
    sql = "SELECT epoch FROM site_epochs WHERE cell = ? AND local >= ? ORDER BY local LIMIT 1"
    return next((epoch for (epoch,) in archive.select(sql, cell, local)), None)


def last_change(archive: Archive, cell: int, epoch: int) -> EpochChange | None:
    """Return the cell's last change of epoch up to one of the site's."""
    sql = "SELECT * FROM site_epochs WHERE cell = ? AND epoch <= ? ORDER BY epoch DESC LIMIT 1"
    return next((EpochChange(*row) for row in archive.select(sql, cell, epoch)), None)
