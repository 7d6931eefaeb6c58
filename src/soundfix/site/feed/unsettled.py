"""The `delayed` events that belong to no incident, each of which is owed a position or a retraction.

Such an event is two reports from a degraded region, which may have met by chance. A `delayed` event that has
an incident is a sound that was surely heard. It stands, whether or not a map ever locates it.

The feed says which they are, and each is the business of the part that is home to its first report. The
checkpoint holds only a cursor before which there is none, and a new owner reads the feed back to there.
"""

from collections.abc import Callable, Iterator
from functools import partial
from typing import NamedTuple

from soundfix.feed.history import History, Revision
from soundfix.site.feed.feed_writer import FeedWriter
from soundfix.site.feed.published import Published

# One is retracted once its region has been healthy this long, and what had come in by then is swept.
_BACKLOG_WAIT_S = 60.0
_RETRACTIONS_A_SECOND, _RETRACT_SPAN_S = 200, 30.0  # and the span of sound time that they may lie in
_RETRACT_STEPS = 16  # On a large site that span is so many of `Published.step_s`, which is over a second.


class _Open(NamedTuple):
    cursor: int
    time_s: float
    region: str | None
    seen_s: float


class Unsettled:
    """One leader's view. Times are on the clock of `received_s`."""

    def __init__(self, history: History, published: Published, feed_writer: FeedWriter) -> None:
        self._history, self._published, self._feed_writer = history, published, feed_writer
        self._open: dict[str, _Open] = {}
        self._inherited_cursor = 0
        self._reading: Iterator[bool] | None = None
        self._degraded_s: dict[str | None, float] = {}
        self._due: dict[str, int] = {}
        """By event whose wait is over: the next report id at that moment."""

    @property
    def settled_cursor(self) -> int:
        """No such event of this part's has its newest line at or before this cursor."""
        cursor = min((line.cursor - 1 for line in self._open.values()), default=self._published.cursor)
        return min(cursor, self._inherited_cursor) if self._reading else cursor

    @property
    def pending(self) -> bool:
        """Whether time alone will soon settle any."""
        return any(line.region not in self._feed_writer.degraded for line in self._open.values())

    def inherit(self, settled_cursor: int) -> None:
        """Take over ground whose former owner had got so far."""
        self._inherited_cursor = (
            min(settled_cursor, self._inherited_cursor) if self._reading else settled_cursor
        )
        self._reading = self._read_back()

    def note(self, lines: list[Revision]) -> None:
        """Take newly committed lines, whoever wrote them."""
        for line in lines:
            if self._open:
                self._open.pop(line.location.event, None)
            if line.location.status == "delayed":
                self._keep(line)

    def has_lapsed(self, event: str) -> bool:
        """Return whether an event has waited so long for a position that it is to be retracted."""
        return event in self._due

    def work(self) -> None:
        """Take one small step of reading the feed."""
        if self._reading and next(self._reading, None) is None:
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
            if time_s > ready[0][0] + min(_RETRACT_SPAN_S, _RETRACT_STEPS * self._published.step_s):
                break
            self._feed_writer.transactor.transact(partial(self._retract, event, time_s))

    def _retract(self, event: str, time_s: float) -> None:
        """It stays open until its retraction has been committed."""
        self._published.between(time_s, time_s)
        if (newest := self._published.events.get(event)) and self._is_own(newest):
            self._feed_writer.retract(newest)
        else:
            self._open.pop(event, None)

    def _has_waited(self, line: _Open, now_s: float) -> bool:
        return now_s - max(line.seen_s, self._degraded_s.get(line.region, line.seen_s)) > _BACKLOG_WAIT_S

    def _is_own(self, line: Revision) -> bool:
        is_owed = line.location.status == "delayed" and not line.location.incident and bool(line.report_ids)
        return is_owed and self._feed_writer.labels.is_home(line)

    def _keep(self, line: Revision) -> None:
        if self._is_own(line):
            at = line.location
            self._open[at.event] = _Open(int(at.cursor), at.time or 0.0, at.region, self._feed_writer.now_s)

    def _read_back(self) -> Iterator[bool]:
        revised, cursor = set[str](), self._published.cursor + 1
        while self._history.head().cursor + 1 < cursor:
            yield False
        while cursor > self._inherited_cursor + 1:
            lines, cursor, *_ = self._history.page_before(cursor)
            for line in reversed(lines):
                if (at := line.location).event not in revised and at.event not in self._open:
                    self._keep(line)
                (revised.add if at.revision > 1 else revised.discard)(at.event)
            yield True
