"""The events that are still only `delayed`, each of which is owed a position or a retraction.

The feed says which they are. The checkpoint holds only a cursor before which there is none, and a new
leader reads the feed back to there.
"""

from collections.abc import Callable, Iterator
from typing import NamedTuple

from soundfix.model.location import Location
from soundfix.site.feed.feed_writer import FeedWriter
from soundfix.site.feed.published import Published
from soundfix.site.health.regions import UNPLACED
from soundfix.site.storage.history import History, Revision

# One is retracted once its region has been healthy this long, and what had come in by then is swept.
_BACKLOG_WAIT_S = 60.0
# A sound that no map has placed was still real, so its line stands while a map may yet come. But a new leader
# reads the feed back to it, and a feed that has grown by so many lines has long had its map.
_UNPLACED_WAIT_S = 7 * 86_400.0
_UNPLACED_WAIT_LINES = 50_000
_RETRACTIONS_A_SECOND, _RETRACT_SPAN_S = 200, 30.0  # and the span of sound time that they may lie in


class _Open(NamedTuple):
    cursor: int
    time_s: float
    region: str | None
    seen_s: float


class Unsettled:
    """One leader's view. Times are on the clock of `received_s`."""

    def __init__(
        self, history: History, published: Published, feed_writer: FeedWriter, settled_cursor: int
    ) -> None:
        self._history, self._published, self._feed_writer = history, published, feed_writer
        self._open: dict[str, _Open] = {}
        self._inherited_cursor = settled_cursor
        self._reading: Iterator[bool] | None = self._read_back(feed_writer.cursor)
        self._degraded_s: dict[str | None, float] = {}
        self._due: dict[str, int] = {}
        """By event whose wait is over: the next report id at that moment."""

    @property
    def settled_cursor(self) -> int:
        """No event whose newest line is at or before this cursor is still `delayed`."""
        if self._reading:
            return self._inherited_cursor
        cursors = [line.cursor for line in self._open.values()]
        cursors += [int(line.location.cursor) for line in self._feed_writer.written[:1]]
        return min(cursors, default=self._feed_writer.cursor + 1) - 1

    @property
    def pending(self) -> bool:
        """Whether time alone will soon settle any."""
        waiting = {UNPLACED, *self._feed_writer.degraded}
        return any(line.region not in waiting for line in self._open.values())

    def inherit(self, settled_cursor: int) -> None:
        """Read the feed back to a former owner's `settled_cursor`."""
        self._inherited_cursor = min(self.settled_cursor, settled_cursor)
        self._reading = self._read_back(self._feed_writer.cursor)

    def note(self, lines: list[Revision]) -> None:
        """Take the lines that this leader has written."""
        for line in lines:
            if line.location.status == "delayed":
                self._keep(line.location)
            elif self._open:
                self._open.pop(line.location.event, None)

    def work(self) -> None:
        """Take one small step of reading the feed."""
        if self._reading and not next(self._reading, False):
            self._reading = None

    def retract(self, now_s: float, next_report_id: int, swept_id: Callable[[], int]) -> None:
        """Retract some that their backlog did not locate. Call it about once a second."""
        self._degraded_s.update(dict.fromkeys(self._feed_writer.degraded, now_s))
        self._due = {
            event: self._due.get(event, next_report_id)
            for event, line in self._open.items()
            if self._has_waited(line, now_s)
        }
        stop_id = swept_id() if self._due else 0
        ready = sorted(
            (self._open[event].time_s, event) for event, each in self._due.items() if each <= stop_id
        )
        for time_s, event in ready[:_RETRACTIONS_A_SECOND]:
            if time_s > ready[0][0] + _RETRACT_SPAN_S:
                break
            self._published.between(time_s, time_s)
            if (newest := self._published.events.get(event)) and newest.location.status == "delayed":
                self._feed_writer.retract(newest)
            del self._open[event]

    def _has_waited(self, line: _Open, now_s: float) -> bool:
        if line.region == UNPLACED:
            is_buried = self._feed_writer.cursor > line.cursor + _UNPLACED_WAIT_LINES
            return now_s > line.time_s + _UNPLACED_WAIT_S or (
                is_buried and now_s > line.seen_s + _BACKLOG_WAIT_S
            )
        return now_s - max(line.seen_s, self._degraded_s.get(line.region, line.seen_s)) > _BACKLOG_WAIT_S

    def _keep(self, line: Location) -> None:
        assert line.time is not None
        self._open[line.event] = _Open(int(line.cursor), line.time, line.region, self._feed_writer.now_s)

    def _read_back(self, cursor: int) -> Iterator[bool]:
        revised: set[str] = set()
        while cursor > self._inherited_cursor and (lines := self._history.lines_before(cursor + 1)):
            for line in (each.location for each in reversed(lines)):
                if line.status == "delayed" and line.event not in revised and line.event not in self._open:
                    self._keep(line)
                (revised.add if line.revision > 1 else revised.discard)(line.event)
            cursor = int(lines[0].location.cursor) - 1
            yield True
