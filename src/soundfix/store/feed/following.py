"""Tells a core what has been committed, without waiting for the archive.

A core *follows* the arrays that it reads. A line *concerns* it if the line lists a report of one of them, or
frees one. A node has a `Follower` for each core, whose messages go, in order, to that core's `Inbox`.
"""

from collections import deque
from collections.abc import Sequence
from functools import reduce

import msgspec
import numpy as np

from soundfix.feed.history import Batch, Following, News, Verdict
from soundfix.feed.packed.layout import HEAD
from soundfix.feed.packed.lines import PackedLines
from soundfix.model.arrays import Mask
from soundfix.store.feed.ledger import FeedLedger
from soundfix.store.feed.own_lines import OwnLines
from soundfix.store.queries.events import as_revisions
from soundfix.store.schema.state import State


class _Change(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """A `Following`, whose mask has been through `numpy.packbits`."""

    arrays: bytes | None
    num_arrays: int
    from_report_id: int

    @classmethod
    def of(cls, arrays: Mask | None, from_report_id: int) -> "_Change":
        if arrays is None:
            return cls(None, 0, from_report_id)
        return cls(np.packbits(arrays).tobytes(), len(arrays), from_report_id)

    def unpacked(self) -> Following:
        bits = np.unpackbits(np.frombuffer(self.arrays or b"", np.uint8), count=self.num_arrays)
        return Following(None if self.arrays is None else bits > 0, self.from_report_id, [])


class _Message(msgspec.Struct, array_like=True, frozen=True, gc=False):
    cursor: int
    epoch: int
    archived: int
    """The archive has the lines up to this cursor."""
    heads: bytearray
    bodies: bytearray
    verdicts: list[Verdict]
    change: _Change | None
    """With this, the lines are all that concern the new arrays and that the archive may lack."""

    def lines(self) -> PackedLines:
        return PackedLines(np.frombuffer(self.heads, HEAD), np.frombuffer(self.bodies, np.uint8))


_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(_Message).decode


class Follower:
    """The node's side, for one run of one core. It follows every array until it is told otherwise."""

    def __init__(self, feed: FeedLedger) -> None:
        self._feed = feed
        self._arrays: Mask | None = None
        self._has_changed = True
        self._cursor, self._epoch = feed.state.cursor, feed.state.epoch
        self._verdicts: list[Verdict] = []

    def follow(self, arrays: Mask | None) -> None:
        """Follow these arrays from now on. See `Following.arrays`."""
        self._arrays, self._has_changed = arrays, True

    def hear(self, verdicts: Sequence[Verdict]) -> None:
        """Take the verdicts on a record of this core's."""
        self._verdicts += verdicts

    def take(self, stored: State) -> bytes | None:
        """Return the next message, if there is any news, given the state that the archive has."""
        state, after, archived, change = self._feed.state, self._cursor, stored.cursor, None
        feed, lines = self._feed, None
        if self._has_changed:
            feed.router.follow(self, self._arrays)
            after = max(min(after, archived), state.cursor_base)
            change = _Change.of(self._arrays, stored.next_report_id)
        elif (after, self._epoch) == (state.cursor, state.epoch) and not self._verdicts:
            return None
        else:
            lines = feed.router.lines_for(self, feed.lines, after, state.cursor)
        if lines is None:
            lines = feed.lines.between(after, state.cursor).concerning(self._arrays)
        packed = bytearray(lines.heads.tobytes()), bytearray(lines.bodies.data)
        message = _Message(state.cursor, state.epoch, archived, *packed, self._verdicts, change)
        self._cursor, self._epoch, self._verdicts, self._has_changed = state.cursor, state.epoch, [], False
        return _encode(message)


class Inbox:
    """The core's side. It keeps the lines that it has handed on until the archive has them too."""

    def __init__(self) -> None:
        self._read, self._unread = deque[_Message](), list[_Message]()
        self._last: _Message | None = None
        self._change = _Change(None, 0, 0)
        """The last before the messages that it has kept."""
        self.own = OwnLines()

    def add(self, data: bytes) -> None:
        """Take the follower's next message."""
        self._last = message = _decode(data)
        self._unread.append(message)
        if message.change:
            self.own.follow(message.change.unpacked().arrays, message.archived)
        self.own.add(message.lines(), message.cursor, message.archived)

    def news(self, after: int | None, sent: list[Batch]) -> News | None:
        """Implements `History.news`, for one reader at a time."""
        # Any earlier verdicts are those of a term that has ended.
        verdicts = [each for message in self._unread for each in message.verdicts][-len(sent) :]
        if (last := self._last) is None or sum(map(Verdict.is_for, verdicts, sent)) < len(sent):
            return None
        verdict = reduce(_joined, verdicts) if sent else None
        news = News(last.cursor, last.epoch, last.archived, [], verdict, [])
        if after is None:
            news.changes.append(self._change.unpacked())
        own, parts = set(verdict.cursors if verdict else ()), list[PackedLines]()
        for message in [*self._read, *self._unread] if after is None else self._unread:
            if message.change:
                _hand_on(parts, news)
                news.changes.append(message.change.unpacked())
            cursors = (lines := message.lines()).heads["cursor"].tolist()
            if rows := [row for row, cursor in enumerate(cursors) if cursor not in own]:
                parts.append(lines.take(rows))
        _hand_on(parts, news)
        self._read += self._unread
        self._unread = []
        while self._read and self._read[0].cursor <= last.archived:
            self._change = self._read.popleft().change or self._change
        return news


def _joined(first: Verdict, second: Verdict) -> Verdict:
    marked = [*first.marked, *(len(first.cursors) + row for row in second.marked)]
    least_epoch = max(first.least_epoch, second.least_epoch)
    return Verdict(first.written_s, first.cursors + second.cursors, marked, least_epoch, second.published_s)


def _hand_on(parts: list[PackedLines], news: News) -> None:
    """Move some lines to the end of some news."""
    if parts:
        (news.changes[-1] if news.changes else news).lines.extend(as_revisions(PackedLines.join(parts)))
        parts.clear()
