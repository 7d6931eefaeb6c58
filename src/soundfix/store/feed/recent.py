"""All of a site's lines: the newest in memory, because the archive lags, and the rest from the archive."""

import bisect
import itertools

import numpy as np

from soundfix.feed.packed.layout import HEAD
from soundfix.feed.packed.lines import NO_LINES, PackedLines, copy_lines
from soundfix.model.arrays import Ints, Table
from soundfix.model.jit import brief
from soundfix.store.archive.reader import Archive
from soundfix.store.queries.event_index import lines_of_events

_PAGE_LINES = 16_384  # That is under a second of the largest site, so a revision's past is on a few pages.
_PAGE_BYTES = 128 * _PAGE_LINES
# The columns of a line's links. Each is a distance in lines, so that it holds wherever the links are moved.
_BACK = 0  # This leads to the previous line of its event, and is 0 if there is none.
_FORWARD = 1  # In an event's first line, this is one more than the distance to its newest.
_FIRST = 2  # This leads to its event's first line, which may be long gone. It keeps only the low 32 bits.


class RecentLines:
    """Invariant: every line up to `forgotten` is in the archive, and all later ones are here.

    Lines are kept in pages, and are never moved. To move the largest site's would stall its node for 0.1 s.
    """

    def __init__(self, archive: Archive, cursor: int) -> None:
        self._archive = archive
        self.forgotten = self._cursor = self._unlinked = cursor
        self._pages, self._befores = [NO_LINES], [cursor]
        """The lines of each page, and the cursor before its first."""
        self._room, self._num_bytes = NO_LINES, 0
        """The whole of the last page's arrays, and how many bytes of its bodies are in use."""
        self._links = np.zeros((0, 3), np.int32)
        """The first row is for the line after the cursor `_unlinked`."""
        # The compiled code is loaded now, so that the first line does not wait for it.
        self.add(NO_LINES)
        self.with_earlier(NO_LINES)
        self.newest(0)

    def add(self, lines: PackedLines) -> None:
        """Take the next lines, which share their bodies with no others."""
        heads, room, start = lines.heads, self._room, self._cursor - self._befores[-1]
        count, num_bytes = len(heads), len(lines.bodies)
        if start + count > len(room.heads) or self._num_bytes + num_bytes > len(room.bodies):
            bodies = np.empty(max(num_bytes, _PAGE_BYTES), np.uint8)
            room = self._room = PackedLines(np.empty(max(count, _PAGE_LINES), HEAD), bodies)
            self._pages.append(room)
            self._befores.append(self._cursor)
            start = self._num_bytes = 0
        if self._cursor + count - self._unlinked > len(self._links):
            kept = self._links[self.forgotten - self._unlinked : self._cursor - self._unlinked]
            self._links = np.zeros((2 * len(kept) + count + _PAGE_LINES, 3), np.int32)
            self._links[: len(kept)], self._unlinked = kept, self.forgotten
        rest = start, self._num_bytes, self._links, self._unlinked
        self._num_bytes = _keep(heads, lines.bodies, room.heads, room.bodies, *rest)
        self._pages[-1] = PackedLines(room.heads[: start + count], room.bodies)
        self._cursor += count

    def forget(self, cursor: int, published_s: float = np.inf) -> None:
        """Drop the lines up to a cursor, which the archive now has, but for any published after a time."""
        while self.forgotten < cursor:
            times_s = self._pages[0].heads["published_s"]
            last = min(cursor, self._befores[0] + bisect.bisect_right(times_s, published_s))
            self.forgotten = max(self.forgotten, last)
            if self._befores[1:2] != [self.forgotten]:
                return
            del self._pages[0], self._befores[0]

    def between(self, after: int, last: int) -> PackedLines:
        """Return the lines with after < cursor <= last. The feed may have no hole there."""
        if after >= max(before := self._befores[-1], self.forgotten):
            return self._pages[-1][after - before : max(last - before, 0)]
        return self.at(np.arange(after, last) + 1)

    def newest(self, event: int) -> PackedLines:
        """Return an event's newest line, or none if that is not in memory."""
        return self.at(self._search(np.array([event]))[-1:])

    def with_earlier(self, lines: PackedLines) -> PackedLines:
        """Return a stretch's lines, after the lines of their events that come before them all.

        It runs on the event loop, so it raises `SegmentAwaited` rather than wait for a segment.
        """
        parts, events, last = self.earlier(lines)
        if len(events):
            with self._archive.blocks.files.without_waiting():
                parts.insert(0, lines_of_events(self._archive, events, last))
        return PackedLines.join([*parts, lines]) if parts else lines

    def earlier(self, lines: PackedLines) -> tuple[list[PackedLines], Ints, int]:
        """Return those earlier lines that are here, and the events whose lines up to a cursor are not."""
        cursors, events = _follow_links(lines.heads, self._links, self._unlinked, self.forgotten)
        if not len(events):
            return self._parts_at(np.sort(cursors)) if len(cursors) else [], events, 0
        # These events began before the lines in memory, so they have no links.
        after, kept = lines.heads["cursor"].item(0) - 1, self._search(events)
        cursors = np.concatenate([cursors, kept[kept <= after]])
        return self._parts_at(np.sort(cursors)), events, min(after, self.forgotten)

    def at(self, cursors: Ints) -> PackedLines:
        """Return a copy of the lines with some rising cursors."""
        return PackedLines.join(self._parts_at(cursors))

    def _search(self, events: Ints) -> Ints:
        """Return the cursors of these events' lines in memory."""
        rows = slice(self.forgotten - self._unlinked, self._cursor - self._unlinked)
        cursors = _lines_of(np.unique(events.astype(np.int32)), self._links[rows], self.forgotten)
        return cursors[np.isin(self.at(cursors).heads["event"], events)]

    def _parts_at(self, cursors: Ints) -> list[PackedLines]:
        """Return the lines with some rising cursors: those of the archive, and then those of each page."""
        befores = [max(before, self.forgotten) for before in self._befores]
        edges = [*cursors.searchsorted(befores, "right").tolist(), len(cursors)]
        parts = [self._archive.lines(cursors[: edges[0]])] if edges[0] else []
        for page, before, (start, stop) in zip(
            self._pages, self._befores, itertools.pairwise(edges), strict=True
        ):
            if start < stop:
                parts.append(page.take(cursors[start:stop] - (before + 1)))
        return parts


@brief
def _keep(
    heads: Table,
    bodies: Table,
    page_heads: Table,
    page_bodies: Table,
    start: int,
    at: int,
    links: Table,
    unlinked: int,
) -> int:
    """Copy new lines to a page, and link them to their events' earlier lines. Return as `copy_lines`."""
    for head in heads:
        first, row = head["event"] - unlinked - 1, head["cursor"] - unlinked - 1
        links[row, _FIRST] = row - first
        if 0 <= first <= row:
            if links[first, _FORWARD]:
                links[row, _BACK] = row - (first + links[first, _FORWARD] - 1)
            links[first, _FORWARD] = row - first + 1
    return copy_lines(heads, bodies, page_heads[start:], page_bodies, at)


@brief
def _lines_of(keys: Table, links: Table, before: int) -> Ints:
    """Return the cursors of the lines whose events have these low 32 bits, which rise."""
    # The list begins with an item that is dropped at the end, which tells the compiler its type.
    cursors = [0]
    for row in range(len(links)):
        key = np.int32(before + 1 + row - links[row, _FIRST])
        if keys[0] <= key <= keys[-1] and keys[np.searchsorted(keys, key)] == key:
            cursors.append(before + 1 + row)
    return np.array(cursors)[1:]


@brief
def _follow_links(heads: Table, links: Table, unlinked: int, forgotten: int) -> tuple[Ints, Ints]:
    """Return the cursors of the earlier lines of some lines' events, and the events that have no links."""
    # The list begins with an item that is dropped at the end, which tells the compiler its type.
    cursors, events, num_events = [0], np.empty(len(heads), np.int64), 0
    for head in heads:
        cursor = head["cursor"]
        if not forgotten < head["event"] <= cursor:
            events[num_events], num_events = head["event"], num_events + 1
        elif cursor - links[cursor - unlinked - 1, _BACK] < heads[0]["cursor"]:
            while links[cursor - unlinked - 1, _BACK]:
                cursor -= links[cursor - unlinked - 1, _BACK]
                cursors.append(cursor)
    return np.array(cursors)[1:], events[:num_events]
