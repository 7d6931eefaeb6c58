"""All of a site's lines: the newest in memory, because the archive lags, and the rest from the archive."""

import numpy as np

from soundfix.model.arrays import Ints, Table
from soundfix.model.jit import compiled
from soundfix.site.feed.packed.layout import HEAD
from soundfix.site.feed.packed.lines import NO_LINES, PackedLines, copy_lines
from soundfix.store.archive import Archive
from soundfix.store.event_index import rows_of_events

_LEAST_ROOM_LINES = 1024
_LEAST_ROOM_BYTES = 128 * _LEAST_ROOM_LINES
# The columns of a line's links. Each is a distance in lines, so that it holds wherever the lines are moved.
_BACK = 0  # This leads to the previous line of its event, and is 0 if there is none.
_FORWARD = 1  # In an event's first line, this is one more than the distance to its newest.


class RecentLines:
    """Invariant: every line up to `forgotten` is in the archive, and all later ones are here."""

    def __init__(self, archive: Archive, cursor: int) -> None:
        self._archive = archive
        self.forgotten = cursor
        self._room, self._links = NO_LINES, np.zeros((0, 2), np.int32)
        self._start = self._stop = self._num_bytes = 0
        """The lines are `_room[_start:_stop]`, and their bodies end at `_num_bytes`."""
        # The compiled code is loaded now, so that the first line does not wait for it.
        self.add(NO_LINES)
        self.with_earlier(NO_LINES)

    @property
    def kept(self) -> PackedLines:
        """The lines that are in memory."""
        return self._room[self._start : self._stop]

    def add(self, lines: PackedLines) -> None:
        """Take the next lines, which share their bodies with no others."""
        room, stop = self._room, self._stop + len(lines)
        if stop > len(room) or self._num_bytes + len(lines.bodies) > len(room.bodies):
            self._move(len(lines), len(lines.bodies))
        room, start, self._stop = self._room, self._stop, self._stop + len(lines)
        self._num_bytes = copy_lines(
            lines.heads, lines.bodies, room.heads[start:], room.bodies, self._num_bytes
        )
        _link(room.heads, self._links, start, self._stop)

    def forget(self, cursor: int) -> None:
        """Drop the lines up to this cursor, which the archive now has."""
        if cursor > self.forgotten:
            self._start, self.forgotten = self._row_after(cursor), cursor

    def between(self, after: int, last: int) -> PackedLines:
        """Return the lines with after < cursor <= last. The feed may have no hole there."""
        start, stop = (self._row_after(max(cursor, self.forgotten)) for cursor in (after, last))
        if after >= self.forgotten:
            return self._room[start:stop]
        older = self._archive.lines(np.arange(after, min(last, self.forgotten)) + 1)
        return PackedLines.join([older, self._room[start:stop]])

    def newest(self, event: int) -> PackedLines:
        """Return an event's newest line, or none if that is not in memory."""
        lines = self.kept[max(event - self.forgotten - 1, 0) :]
        return lines.take(np.flatnonzero(lines.heads["event"] == event)[-1:])

    def with_earlier(self, lines: PackedLines) -> PackedLines:
        """Return some consecutive lines of the feed, after all the earlier lines of their events."""
        after = int(lines.heads["cursor"][0]) - 1 if len(lines) else self.forgotten
        start, events = self._row_after(after), lines.heads["event"]
        if after >= self.forgotten:
            rows, events = _follow_links(
                self._room.heads, self._links, start, start + len(lines), self.forgotten
            )
            rows.sort()
            lines = self._room.take(rows)
        if not len(events):
            return lines
        # These events began before the lines in memory, so they have no links.
        archived = rows_of_events(self._archive, events, min(after, self.forgotten))["cursor"]
        before = self._room[self._start : max(start, 0)]
        kept = before.take(np.flatnonzero(np.isin(before.heads["event"], events)))
        lines = PackedLines.join([self._archive.lines(archived), kept, lines])
        return lines.take(np.argsort(lines.heads["cursor"]))

    def _row_after(self, cursor: int) -> int:
        return self._start + cursor - self.forgotten

    def _move(self, more_lines: int, more_bytes: int) -> None:
        """Move to new arrays with room for more. Lines that were handed out go on using the old ones."""
        kept, links = self.kept, self._links[self._start : self._stop]
        num_lines = 2 * (len(kept) + more_lines) + _LEAST_ROOM_LINES
        num_bytes = 2 * (int(kept.heads["size"].sum()) + more_bytes) + _LEAST_ROOM_BYTES
        room = self._room = PackedLines(np.empty(num_lines, HEAD), np.empty(num_bytes, np.uint8))
        self._num_bytes = copy_lines(kept.heads, kept.bodies, room.heads, room.bodies, 0)
        self._links, self._start, self._stop = np.zeros((num_lines, 2), np.int32), 0, len(kept)
        self._links[: len(kept)] = links


@compiled
def _link(heads: Table, links: Table, start: int, stop: int) -> None:
    """Link the new lines in some rows to the earlier lines of their events."""
    for row in range(start, stop):
        first = row - (heads[row]["cursor"] - heads[row]["event"])
        if 0 <= first <= row:
            if links[first, _FORWARD]:
                links[row, _BACK] = row - (first + links[first, _FORWARD] - 1)
            links[first, _FORWARD] = row - first + 1


@compiled
def _follow_links(heads: Table, links: Table, start: int, stop: int, forgotten: int) -> tuple[Ints, Ints]:
    """Return some rows with the earlier rows of their events, and the events that have no links."""
    rows, unlinked, num_unlinked = list(range(start, stop)), np.empty(stop - start, np.int64), 0
    for row in range(start, stop):
        if not forgotten < heads[row]["event"] <= heads[row]["cursor"]:
            unlinked[num_unlinked], num_unlinked = heads[row]["event"], num_unlinked + 1
        elif row - links[row, _BACK] < start:
            earlier = row
            while links[earlier, _BACK]:
                earlier -= links[earlier, _BACK]
                rows.append(earlier)
    return np.array(rows), unlinked[:num_unlinked]
