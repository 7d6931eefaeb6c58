"""The few streams that take megabytes a second, as the whole feed of a large site does. No I/O.

The usual buffer holds a few hundredths of a second of such a stream. After every pause of the node it would
have to catch up, and would get only a share of the loop for that. So it is given a larger buffer.

It is also the first thing that a slow node should be rid of. It costs as much as hundreds of an area's
streams while it stays, but little more than one of them to move. So it is told to leave as soon as the node
makes it late, however busy the other nodes are. See journal/wide-streams.md.
"""

import math
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from soundfix.web.hub import Stream

BUFFER_BYTES = 8 << 20
"""That is 0.6 s of the largest site's feed."""
MOST_STREAMS = 16
"""Any further ones are served as all others are. That bounds what clients that stop reading can hold."""
# A stream is wide once it has kept up this rate until it has taken more than a connection's buffers hold.
_WIDE_BYTES_PER_S, _WIDE_BYTES = 800_000, 12_000_000
_SPAN_S = 0.5
# One that is catching up is told to leave once it has lost so much ground, and has waited as long for the
# node.
_LOST_S = 0.4
_TOLD_EVERY_S = 10.0  # Clients leave a node no more often.


@dataclass(slots=True)
class _Course:
    is_flowing: bool = True
    """Whether it took enough in the last span. One that was wide only while it caught up does not."""
    least_behind_s: float = math.inf


class WideStreams:
    """One node's. `behind_s` gives how much older the line after a cursor is than the newest, or NaN."""

    def __init__(self, behind_s: Callable[[int], float]) -> None:
        self._behind_s = behind_s
        self._courses: dict[Stream, _Course] = {}
        self._flowing: dict[Stream, int] = {}
        """Those that kept up the rate in the last span, with their bytes since they last did not."""
        self._looked_s = -math.inf

    def forget(self, stream: "Stream") -> None:
        """Take note that a stream has ended."""
        self._courses.pop(stream, None)

    def find(self, streams: Iterable["Stream"], now_s: float) -> None:
        """Widen the buffers of those that have become wide. Call it often."""
        if (span_s := now_s - self._looked_s) < _SPAN_S:
            return
        before, self._flowing, self._looked_s = self._flowing, {}, now_s
        for stream in streams:
            if stream.num_bytes >= _WIDE_BYTES_PER_S * span_s and not stream.transport.is_closing():
                self._flowing[stream] = before.get(stream, 0) + stream.num_bytes
            stream.num_bytes = 0
        for stream in self._flowing.keys() - self._courses:
            if self._flowing[stream] >= _WIDE_BYTES and len(self._courses) < MOST_STREAMS:
                self._courses[stream] = _Course()
                stream.widen(BUFFER_BYTES)
        for stream, course in self._courses.items():
            course.is_flowing = stream in self._flowing or stream.is_waiting

    def to_leave(
        self, is_live: Callable[["Stream"], bool], is_node_late: bool, now_s: float
    ) -> list["Stream"]:
        """Return those that should now be told to use another node. A client's slow link is no reason."""
        leaving = []
        for stream, course in self._courses.items():
            behind_s = 0.0 if is_live(stream) else self._behind_s(stream.cursor)
            if behind_s < course.least_behind_s:
                course.least_behind_s = behind_s
            is_losing = behind_s > course.least_behind_s + _LOST_S and stream.waited_s > _LOST_S
            is_due = course.is_flowing and now_s > stream.told_of_lag_s + _TOLD_EVERY_S and not stream.ended
            if is_due and (is_node_late or is_losing):
                leaving.append(stream)
        return leaving
