"""Keeps a located shot from having a `delayed` twin, made of the reports that its clocks date otherwise.

Such a twin shares no report with the shot, and may stand at any time. So the two are found through the
reports that were delivered with them, and `bursts/same_sound.py` judges them. Time alone proves nothing.
Two events that are both located are the business of `backfill/copies.py`.
"""

from collections import deque
from collections.abc import Iterator
from functools import partial

import numpy as np

from soundfix.feed.history import History, Revision
from soundfix.model.arrays import Table
from soundfix.model.location import Location
from soundfix.site.bursts.same_sound import (
    MOST_IDS_APART,
    TOGETHER_S,
    are_of,
    delivered_round,
    is_heard_once,
)
from soundfix.site.epochs.epoch import Epoch
from soundfix.site.feed.anchors import times_to_recall_s
from soundfix.site.feed.announcer import is_unplaced
from soundfix.site.feed.feed_writer import FeedWriter
from soundfix.site.feed.places import SHOT
from soundfix.site.feed.published import Published

_UNDATED_S = 30.0  # If both have closer bounds on their times, the clocks tell whether they are one sound.
_MOST_WAITING = 1024

Span = tuple[float, float]
"""The earliest and the latest time at which a sound may have been made."""


class Twins:
    """One leader's."""

    def __init__(self, feed_writer: FeedWriter, published: Published, history: History) -> None:
        self._feed_writer, self._published, self._history = feed_writer, published, history
        self._waiting = deque[Revision](maxlen=_MOST_WAITING)
        self._looking: Iterator[bool] | None = None
        self._merged = deque[str](maxlen=_MOST_WAITING)

    @property
    def pending(self) -> bool:
        """Whether it has lines to look round."""
        return bool(self._looking or self._waiting)

    def has_merged(self, event: str) -> bool:
        """Return whether an event has lately proved to be a twin, so that it hid no other shot."""
        return event in self._merged

    def note(self, lines: list[Revision]) -> None:
        """Take newly committed lines, whoever wrote them. A shot that is surely recent has no twin yet."""
        self._waiting.extend(
            line
            for line in lines
            if line.location.delayed and _is_located_shot(line)
            if _is_undated((_span(line.location)[0], line.location.published))
            if max(line.report_ids) - min(line.report_ids) < MOST_IDS_APART
        )

    def work(self, epoch: Epoch) -> None:
        """Take one small step towards merging the twins of a newly located shot."""
        if self._waiting and not self._looking:
            self._looking = self._look_round(self._waiting.popleft(), epoch)
        if self._looking and not next(self._looking, False):
            self._looking = None

    def beside(self, reports: Table) -> Table:
        """Return the detections whose events `are_located` will need, or none if they are too many."""
        if np.ptp(reports["id"]) >= MOST_IDS_APART:
            return reports[:0]
        return _together(reports, delivered_round(reports, self._history))

    def are_located(self, reports: Table, span: Span, epoch: Epoch) -> bool:
        """Return whether some free reports, of a sound in a span of time, are of a located shot."""
        if not len(beside := self.beside(reports)):
            return False
        shots = [each for each in self._holders(beside, span[1], epoch) if _is_located_shot(each)]
        return any(self._is_of(each, reports, span, epoch) for each in shots)

    def _look_round(self, line: Revision, epoch: Epoch) -> Iterator[bool]:
        own = self._feed_writer.labels.reports(line.report_ids)
        delivered = delivered_round(own, self._history)
        if is_heard_once(line.location, own, delivered, epoch):
            beside = _together(own, delivered)
            times_s = recall_times_s(epoch, beside, line.location.time or 0.0)
            yield from (True for _ in self._published.prepare(*times_s))
            self._feed_writer.transactor.transact(partial(self._merge_twins, line, beside, epoch))

    def _merge_twins(self, line: Revision, beside: Table, epoch: Epoch) -> None:
        labels, events = self._feed_writer.labels, self._holders(beside, line.location.time or 0.0, epoch)
        if not (shot := next((each for each in events if each.location.event == line.location.event), None)):
            return
        for twin in filter(is_unplaced, events if _is_located_shot(shot) else ()):
            if twin.location.kind != SHOT or not labels.is_home(twin):
                continue
            if self._is_of(shot, labels.reports(twin.report_ids), _span(twin.location), epoch):
                self._feed_writer.retract(twin, merged_into=shot.location.event)
                self._merged.append(twin.location.event)

    def _holders(self, reports: Table, time_s: float, epoch: Epoch) -> list[Revision]:
        for each_s in recall_times_s(epoch, reports, time_s):
            self._published.recall(each_s)
        return [event for event, _ in self._published.owning(reports["id"].tolist())]

    def _is_of(self, shot: Revision, reports: Table, span: Span, epoch: Epoch) -> bool:
        own, own_span = self._feed_writer.labels.reports(shot.report_ids), _span(shot.location)
        return (
            (_is_undated(span) or _is_undated(own_span))
            and max(span[0], own_span[0]) <= min(span[1], own_span[1])
            and are_of(shot.location, own, reports, delivered_round(reports, self._history), epoch)
        )


def recall_times_s(epoch: Epoch, reports: Table, time_s: float) -> list[float]:
    """Return the times round which events may hold some `REPORT` rows of a sound at about this time."""
    return times_to_recall_s(np.append(reports["received_s"], epoch.clock_index.read(reports)[1]), time_s)


def _together(reports: Table, delivered: Table) -> Table:
    return delivered.compress(np.abs(delivered["received_s"] - np.median(reports["received_s"])) < TOGETHER_S)


def _is_located_shot(event: Revision) -> bool:
    line = event.location
    return bool(line.ellipse and event.report_ids and line.kind == SHOT and not line.sort)


def _span(line: Location) -> Span:
    return line.time_earliest or 0.0, line.time_latest or 0.0


def _is_undated(span: Span) -> bool:
    return span[1] - span[0] > _UNDATED_S
