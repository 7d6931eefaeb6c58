"""The last minutes of the lines that concern one core, packed, so that reading them costs only its ground.

The archive holds all parts' lines together, and on a large site a core must unpack twenty for each of its
own. But the core is told of its own as they are committed. It keeps those, and adds earlier ones from the
archive when it has time. See journal/a-parts-own-past.md.
"""

import math
from collections import deque
from itertools import chain
from typing import NamedTuple

import numpy as np

from soundfix.feed.history import AT_HAND_S, BACKLOG_AT_HAND_S
from soundfix.feed.packed.lines import NO_LINES, PackedLines
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.site.feed.places import SAW
from soundfix.store.archive.reader import Archive
from soundfix.store.schema.blocks import Columns, join
from soundfix.store.segments.directory import END, Column, Directory, Role, Series
from soundfix.store.segments.lines import ids_in, index_rows, kind_code, read_lines

ROW = np.dtype(
    [
        ("cursor", "i8"),
        ("event", "i8"),  # as in `LINE`
        ("time_us", "i8"),
        ("is_live", "?"),
        ("is_lasting", "?"),  # as in `History.lasting_between`
    ]
)

_PIECE_LINES = 1024  # A search passes over so many at once.
_MOST_UNINDEXED = 64  # Indexing costs as much for one message as for so many.
_UNUSED_S = 60.0  # Lines from before AT_HAND_S are dropped once they have not been asked for in so long.


class _Chunk(NamedTuple):
    """The cursor of its first line, and the whole second in which that was published."""

    first: int
    since_s: float


class _Piece(NamedTuple):
    """It has at least one line."""

    lines: PackedLines
    rows: Table
    least_event: int
    least_us: int
    most_us: int

    @classmethod
    def of(cls, lines: PackedLines, unlisted: Ints | None = None) -> "_Piece":
        index, rows = index_rows(lines), np.zeros(len(lines), ROW)
        for field in ("cursor", "event", "time_us"):
            rows[field] = index[field]
        rows["is_live"] = ~index["retracted"]
        rows["is_lasting"] = are_lasting(index)
        if unlisted is not None:
            is_listed = ~np.isin(rows["cursor"], unlisted)
            rows["event"] *= is_listed
            rows["is_live"] &= is_listed
        return cls._of_rows(lines, rows)

    @classmethod
    def _of_rows(cls, lines: PackedLines, rows: Table) -> "_Piece":
        return cls(
            lines, rows, int(rows["event"].min()), int(rows["time_us"].min()), int(rows["time_us"].max())
        )

    def followed_by(self, other: "_Piece") -> "_Piece":
        return self._of_rows(PackedLines.join([self.lines, other.lines]), join([self.rows, other.rows], ROW))


def are_lasting(index: Table) -> Mask:
    """Return which `LINE` rows are of an engine, or have no position."""
    return np.asarray(index["is_run"] | (index["kind"] == kind_code(SAW)) | np.isnan(index["x"]))


def is_within(arrays: Mask, others: Mask) -> bool:
    """Return whether some arrays are among others. Both are as in `Following`."""
    if arrays is others:
        return True
    size = max(len(arrays), len(others))
    arrays, others = (np.pad(each, (0, size - len(each)), "edge") for each in (arrays, others))
    return not (arrays & ~others).any()


class OwnLines:
    """It has every line from `first` to `last` that concerns its `arrays`, and perhaps some others."""

    def __init__(self) -> None:
        self.arrays: Mask | None = None
        """None stands for all. It then keeps nothing, since the archive is no dearer to read."""
        self.first, self.last, self.archived = END, 0, 0
        """The archive has the lines up to the last of these."""
        self._since_s = math.inf
        """It has all that were published from this time on."""
        self._newest_s = -math.inf
        """When its last line was published."""
        self._asked_s: dict[float, float] = {}
        """By the start of each minute before AT_HAND_S: `_newest_s` when its lines were last asked for."""
        self._pieces, self._unindexed = deque[_Piece](), list[PackedLines]()

    def follow(self, arrays: Mask | None, archived: int) -> None:
        """Go on with other arrays, whose lines after the cursor `archived` will all be added."""
        if arrays is None or self.arrays is None or not is_within(arrays, self.arrays):
            self.first, self.last, self._since_s = END if arrays is None else archived + 1, archived, math.inf
            self._pieces, self._unindexed = deque(), []
        self.arrays = arrays

    def add(self, lines: PackedLines, last: int, archived: int) -> None:
        """Take the next lines, up to a cursor. It may have the first of them already."""
        if self.arrays is not None and len(lines):
            self._unindexed.append(lines[int(lines.heads["cursor"].searchsorted(self.last, "right")) :])
            self._newest_s = float(lines.heads["published_s"][-1])
            if len(self._unindexed) >= _MOST_UNINDEXED:
                self._index()
        self.last, self.archived = last, archived

    def read_back(self, archive: Archive, since_s: float, until_s: float = math.inf) -> bool:
        """Add a few earlier lines, if they were published in this span. Return whether there were none."""
        if AT_HAND_S < self._newest_s - since_s < BACKLOG_AT_HAND_S:
            self._asked_s[since_s - since_s % 60] = self._newest_s
        if self.arrays is None or since_s >= self._since_s:
            return True
        with archive.snapshot():
            if (chunk := _last_chunk(archive, self.first, math.floor(since_s))) is None:
                self._since_s = since_s
                return True
            if chunk.since_s > until_s:
                return True
            first = chunk.first
            blocks = read_lines(archive.blocks, np.arange(first, self.first))
            wanted = (lines[max(first - start, 0) : self.first - start] for start, lines in blocks)
            lines = PackedLines.join([each.concerning(self.arrays) for each in wanted])
            if len(lines):
                self._pieces.appendleft(_Piece.of(lines, _unlisted(archive, first, self.first)))
        self.first = first
        return False

    def between(
        self, since_us: int, until_us: int, cursor: int, *, lasting: bool
    ) -> tuple[PackedLines, Table]:
        """Return a span of sound time's live lines up to a cursor, or its `lasting` ones, with their rows."""
        self._index()
        parts, tables = list[PackedLines](), list[Table]()
        for lines, rows, _, least_us, most_us in self._pieces:
            if least_us < until_us and most_us >= since_us:
                is_wanted = (since_us <= rows["time_us"]) & (rows["time_us"] < until_us) & rows["is_live"]
                is_wanted &= (rows["cursor"] <= cursor) & (rows["is_lasting"] | (not lasting))
                parts.append(lines.take(found := np.flatnonzero(is_wanted)))
                tables.append(rows.take(found))
        return PackedLines.join(parts), join(tables, ROW)

    def are_newest(self, rows: Table, cursor: int) -> Mask:
        """Return which of some lines it has no later one of, up to a cursor. They are in order."""
        if not len(rows):
            return np.zeros(0, np.bool_)
        self._index()
        first, most_event = rows["cursor"][0], rows["event"].max()
        pieces = (each for each in self._pieces if each.least_event <= most_event)
        later = join([each.rows for each in pieces if each.rows["cursor"][-1] > first], ROW)
        later = later.compress((later["cursor"] <= cursor) & np.isin(later["event"], rows["event"]))
        events, places = np.unique(np.append(rows["event"], later["event"]), return_inverse=True)
        np.maximum.at(lasts := np.zeros(len(events), np.int64), places[len(rows) :], later["cursor"])
        return np.asarray(lasts[places[: len(rows)]] <= rows["cursor"])

    def before(self, cursor: int, most: int) -> PackedLines:
        """Return at most so many of its last lines before a cursor, and none only if it has none."""
        self._index()
        for lines, rows, *_ in reversed(self._pieces):
            if rows["cursor"][0] < cursor:
                stop = int(rows["cursor"].searchsorted(cursor))
                return lines[max(stop - most, 0) : stop]
        return NO_LINES

    def _index(self) -> None:
        lines, self._unindexed, pieces = PackedLines.join(self._unindexed), [], self._pieces
        if not len(lines):
            return
        has_room = pieces and len(pieces[-1].rows) < _PIECE_LINES
        pieces.append(pieces.pop().followed_by(_Piece.of(lines)) if has_room else _Piece.of(lines))
        newest_s = float(lines.heads["published_s"][-1])
        self._asked_s = {start: at_s for start, at_s in self._asked_s.items() if newest_s < at_s + _UNUSED_S}
        kept_from_s = min([newest_s - AT_HAND_S, *self._asked_s])
        while (last := pieces[0].lines.heads[-1])["published_s"] < kept_from_s:
            self.first = int(last["cursor"]) + 1
            self._since_s = max(self._since_s, math.nextafter(last["published_s"], math.inf))
            pieces.popleft()


def _last_chunk(archive: Archive, stop: int, since_s: float) -> _Chunk | None:
    """Return the index's last block before a cursor, if that has lines that were published from a time on."""

    def is_wanted(directory: Directory) -> Mask:
        return directory.meeting(Column.STORED_S, [since_s], [np.inf]) & directory.between(0, stop)

    blocks = archive.blocks
    catalogue = blocks.directory(Series.LINES, sealed=True)
    sealed = (
        blocks.sealed_segment(Series.LINES, each) for each in catalogue.chosen(is_wanted(catalogue))[::-1]
    )
    for directory, _ in chain([blocks.open_segment(Series.LINES)], sealed):
        if (is_chosen := is_wanted(directory) & directory.of_role(Role.INDEX)).any():
            rows, lows_s, _ = directory.ranges(Column.STORED_S)
            return _Chunk(
                int(directory.units["first"][is_chosen].max()), float(lows_s[is_chosen[rows]].max())
            )
    return None


def _unlisted(archive: Archive, first: int, stop: int) -> Ints:
    """Return the cursors of the lines that a salvage has taken out of history, from one until another."""
    found = [np.zeros(0, np.int64)]
    for directory, read in archive.blocks.segments(Series.LINES, lambda each: each.between(first, stop)):
        for unit in directory.chosen(directory.between(first, stop) & directory.of_role(Role.INDEX)):
            found.append(unit.first + np.flatnonzero(ids_in(Columns(read(unit)), "event") == 0))
    return np.concatenate(found)
