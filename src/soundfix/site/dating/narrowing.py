"""Revises the lines whose bounds on time are wide, once later deliveries have narrowed them.

A backlog is located before its arrays have shown that their clocks ran on through the outage. The lines that
wait for that are kept in memory alone: after a change of leader they stay wide, which is still true.
"""

import math
from functools import partial

from soundfix.feed.history import Revision
from soundfix.site.dating.live_spans import LiveSpans
from soundfix.site.dating.time_bounds import Bounds, Onsets
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.feed.feed_writer import FeedWriter
from soundfix.site.feed.published import Published

_NARROWER_SHARE = 0.5  # bounds are worth a revision at this share of their published width
_LINES_A_STEP = 50  # as many as one step of the backfill
_LEAST_WAIT_S = 2.0  # between two passes over the lines
_WAIT_S_A_LINE = 0.005  # a line takes a few microseconds, so a pass never costs more than 1% of a core


class Narrowing:
    """One leader's. It passes over `FeedWriter.wide` again and again, while reports keep coming."""

    def __init__(self, published: Published, feed_writer: FeedWriter, spans: LiveSpans) -> None:
        self._published, self._feed_writer, self._spans = published, feed_writer, spans
        self._unchecked: list[int] = []
        self._frame_names: set[str] = set()
        self._due_s, self._num_deliveries = -math.inf, 0

    @property
    def settled(self) -> bool:
        """Whether only further deliveries can narrow any line."""
        is_stale = bool(self._feed_writer.wide) and self._num_deliveries != self._spans.num_deliveries
        return not (self._unchecked or is_stale)

    @property
    def busy(self) -> bool:
        """Whether a pass is under way."""
        return bool(self._unchecked)

    def work(self, now_s: float, epoch: Epoch) -> None:
        """Take one small step."""
        wide, self._frame_names = self._feed_writer.wide, epoch.frame_names
        if not self._unchecked and not self.settled and now_s >= self._due_s:
            self._unchecked, self._num_deliveries = list(reversed(wide)), self._spans.num_deliveries
            self._due_s = now_s + _LEAST_WAIT_S + _WAIT_S_A_LINE * len(wide)
        for _ in range(min(_LINES_A_STEP, len(self._unchecked))):
            if (waiting := wide.get(key := self._unchecked.pop())) is None:
                continue
            (line, onsets), bounds = waiting, waiting[1].bounds(self._spans)
            assert line.location.time_latest is not None and line.location.time_earliest is not None
            width_s = line.location.time_latest - line.location.time_earliest
            if line.location.frame not in epoch.frame_names:
                del wide[key]
            elif bounds.latest_s - bounds.earliest_s < _NARROWER_SHARE * width_s:
                del wide[key]
                self._feed_writer.transactor.transact(partial(self._narrow, line, onsets, bounds))
            elif not bounds.is_open:
                del wide[key]

    def _narrow(self, line: Revision, onsets: Onsets, bounds: Bounds) -> None:
        self._published.recall(onsets.time_s)
        if self._published.is_newest(line) and line.location.frame in self._frame_names:
            self._feed_writer.narrow(line, onsets, bounds)
