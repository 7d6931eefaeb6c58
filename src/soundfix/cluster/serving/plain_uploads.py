"""Gateways' small requests, which wait unread and are then read, stored and answered together.

Reading a request alone costs far more than its few reports do. So the live lane first tries all that wait as
plain bodies (see `store/reports/plain.py`). One that is not plain, or any of whose reports needs more than to
be stored, is *referred*: it goes the way of any other request. That is safe even once some of its reports are
stored, as a resend always is. So this way only ever accepts a whole request, and decides nothing else.
"""

import time
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from soundfix.cluster.serving.lanes import Lane, Upload
from soundfix.cluster.serving.metrics import Metrics
from soundfix.cluster.serving.recording import PlainBatch, Recorder
from soundfix.cluster.serving.throttle import Size, Throttle

_ROOM_LASTS_S = 0.02  # How much room there is is asked at most this often.


class Group(NamedTuple):
    """The uploads of one record."""

    uploads: list[tuple[Upload, int, float]]
    """Each with its number of lines, and when it came."""
    batch: PlainBatch


class PlainUploads:
    """They count among the live lane's waiting reports, and among the throttle's small requests."""

    def __init__(
        self, lane: Lane, recorder: Recorder, throttle: Throttle, metrics: Metrics, room: Callable[[], int]
    ) -> None:
        """`room` gives the number of reports that may be taken on now."""
        self.refer: Callable[[Upload], None] = lambda _: None
        self.receipt: Callable[[int], object] = int
        """Gives the answer to so many reports. Whoever offers uploads sets both of these."""
        self._lane, self._recorder, self._ask_room = lane, recorder, room
        self._in_hand, self._metrics = throttle.in_hand, metrics
        self._referred = metrics.referred
        self._waiting: list[tuple[Upload, int, float]] = []
        self._room, self._room_until_s = 0, 0.0

    def offer(self, upload: Upload, num_lines: int) -> bool:
        """Take an upload if there is room for it, and return whether there was."""
        if (now_s := time.monotonic()) > self._room_until_s:
            self._room, self._room_until_s = self._ask_room(), now_s + _ROOM_LASTS_S
        if num_lines > self._room:
            return False
        if not self._waiting:
            self._lane.filled.set()
        self._waiting.append((upload, num_lines, now_s))
        self._room -= num_lines
        self._lane.num_waiting += num_lines
        self._in_hand[Size.SMALL] += num_lines
        return True

    def take(self, room: int) -> Group | None:
        """Read the oldest uploads, with about so many reports. Return those that are plain, if any is."""
        if not (uploads := self._leave_lane(room)):
            return None
        bodies, senders = [each[0].body for each in uploads], [each[0].sender.name for each in uploads]
        batch = self._recorder.read(bodies, senders)
        if np.count_nonzero(batch.counts) < len(uploads):
            counts = batch.counts.tolist()
            for (upload, num_lines, _), count in zip(uploads, counts, strict=True):
                if not count:
                    self._refer(upload, num_lines)
            uploads = [each for each, count in zip(uploads, counts, strict=True) if count]
            batch.counts = batch.counts[batch.counts > 0]
        return Group(uploads, batch) if uploads else None

    def answer(self, group: Group) -> None:
        """Answer the uploads of a record that has been applied."""
        now_s, receipt, observe = time.monotonic(), self.receipt, self._metrics.ack.observe
        num_answered = 0
        for (upload, num_lines, came_s), count in zip(group.uploads, group.batch.settled(), strict=True):
            if count:
                num_answered += num_lines
                observe(now_s - came_s)
                upload.respond(receipt(count), 200)
            else:
                self._refer(upload, num_lines)
        self._in_hand[Size.SMALL] -= num_answered

    def fail(self, group: Group | None, error: Exception) -> None:
        """Refuse the uploads of a record, or with None all that wait."""
        for upload, num_lines, _ in group.uploads if group else self._leave_lane(self._lane.num_waiting):
            self._in_hand[Size.SMALL] -= num_lines
            upload.respond(error, 0)

    def _leave_lane(self, room: int) -> list[tuple[Upload, int, float]]:
        count = num_lines = 0
        for _, own_lines, _ in self._waiting:
            if num_lines >= room:
                break
            count, num_lines = count + 1, num_lines + own_lines
        leaving, self._waiting = self._waiting[:count], self._waiting[count:]
        self._lane.num_waiting -= num_lines
        return leaving

    def _refer(self, upload: Upload, num_lines: int) -> None:
        self._in_hand[Size.SMALL] -= num_lines
        self._referred.inc()
        self.refer(upload)
