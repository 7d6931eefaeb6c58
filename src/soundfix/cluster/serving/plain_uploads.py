"""Gateways' small requests, which wait unread and are then read, stored and answered together.

Reading a request alone costs far more than its few reports do. So the live lane first tries all that wait as
plain bodies (see `store/reports/plain.py`). One that is not plain, or any of whose reports needs more than to
be stored, is *referred*: it goes the way of any other request. That is safe even once some of its reports are
stored, as a resend always is. So this way only ever accepts a whole request, and decides nothing else.

A front process brings such requests in *bundles*, and itself refers those that it is told are not settled.
"""

import itertools
import time
from collections.abc import Callable
from typing import NamedTuple, TypeVar

import numpy as np

from soundfix.cluster.front.wire import FEW_BYTES, FEW_REPORTS
from soundfix.cluster.serving.lanes import Lane, Upload
from soundfix.cluster.serving.metrics import Metrics
from soundfix.cluster.serving.presence import Presence
from soundfix.cluster.serving.recording import PlainBatch, Recorder
from soundfix.cluster.serving.throttle import Size, Throttle

_ROOM_LASTS_S = 0.02  # How much room there is is asked at most this often.


class Bundle(NamedTuple):
    """Some small requests that are answered together."""

    bodies: list[bytes]
    senders: list[str | None]
    """None stands for one whose token must be judged again."""
    came_s: float
    settle: Callable[[list[int]], None]
    """Takes, once, the number of each body's reports if all are durable, and otherwise 0."""


_Thing = TypeVar("_Thing", Upload, Bundle)


class Group(NamedTuple):
    """The requests of one record."""

    uploads: list[tuple[Upload, int, float]]
    """Each with its number of lines, and when it came."""
    bundles: list[tuple[Bundle, int, float]]
    batch: PlainBatch
    """The uploads' bodies come first."""

    @property
    def came_s(self) -> float:
        """When the oldest came."""
        return min(each[0][2] for each in (self.uploads, self.bundles) if each)


class PlainUploads:
    """They count among the live lane's waiting reports, and among the throttle's small requests."""

    def __init__(
        self,
        lane: Lane,
        recorder: Recorder,
        throttle: Throttle,
        presence: Presence,
        metrics: Metrics,
        room: Callable[[], int],
    ) -> None:
        """`room` gives the number of reports that may be taken on now."""
        self.refer: Callable[[Upload], None] = lambda _: None
        self.receipt: Callable[[int], object] = int
        """Gives the answer to so many reports. Whoever offers uploads sets both of these."""
        self.collect: Callable[[], None] = lambda: None
        """Is called before each record is made, to offer any bundles that have come."""
        self._lane, self._recorder, self._presence, self._ask_room = lane, recorder, presence, room
        self._in_hand, self._metrics = throttle.in_hand, metrics
        self._referred = metrics.referred
        self._waiting: list[tuple[Upload, int, float]] = []
        self._bundles: list[tuple[Bundle, int, float]] = []
        self._room, self._room_until_s = 0, 0.0

    def offer(self, upload: Upload) -> None:
        """Take an upload if it is small and there is room for it, and otherwise refer it."""
        is_small = len(body := upload.body) <= FEW_BYTES and not upload.is_backlog
        if is_small and (num_lines := body.count(b"\n", 0, -1) + 1) <= FEW_REPORTS and self._admit(num_lines):
            self._waiting.append((upload, num_lines, time.monotonic()))
        else:
            self.refer(upload)

    def offer_bundle(self, bundle: Bundle) -> None:
        """Take a bundle if there is room for it, and otherwise settle none of it."""
        bodies = bundle.bodies
        num_ended = sum(map(bytes.endswith, bodies, itertools.repeat(b"\n")))
        if self._admit(num_lines := b"".join(bodies).count(b"\n") + len(bodies) - num_ended):
            self._bundles.append((bundle, num_lines, bundle.came_s))
        else:
            bundle.settle([0] * len(bodies))

    def _admit(self, num_lines: int) -> bool:
        if (now_s := time.monotonic()) > self._room_until_s:
            self._room, self._room_until_s = self._ask_room(), now_s + _ROOM_LASTS_S
        if num_lines > self._room or not self._presence.ready:
            return False
        if not self._lane.num_waiting:
            self._lane.filled.set()
        self._room -= num_lines
        self._lane.num_waiting += num_lines
        self._in_hand[Size.SMALL] += num_lines
        return True

    def take(self, room: int) -> Group | None:
        """Read the oldest requests, with about so many reports. Return them, if any is plain."""
        uploads, bundles = self._leave_lane(room)
        if not (uploads or bundles):
            return None
        bodies = [each[0].body for each in uploads]
        senders: list[str | None] = [each[0].sender.name for each in uploads]
        for bundle, _, _ in bundles:
            bodies += bundle.bodies
            senders += bundle.senders
        batch = self._recorder.read(bodies, senders)
        if uploads and np.count_nonzero(own := batch.counts[: len(uploads)]) < len(uploads):
            for upload, num_lines, _ in itertools.compress(uploads, own == 0):
                self._refer(upload, num_lines)
            uploads = list(itertools.compress(uploads, own))
            batch.counts = np.delete(batch.counts, np.flatnonzero(own == 0))
        if len(batch.rows):
            return Group(uploads, bundles, batch)
        self._settle(bundles, batch.settled())
        return None

    def answer(self, group: Group) -> None:
        """Answer the requests of a record that has been applied."""
        now_s, receipt, observe = time.monotonic(), self.receipt, self._metrics.ack.observe
        counts, num_answered = group.batch.settled(), 0
        self._settle(group.bundles, counts[len(group.uploads) :])
        for (upload, num_lines, came_s), count in zip(group.uploads, counts, strict=False):
            if count:
                num_answered += num_lines
                observe(now_s - came_s)
                upload.respond(receipt(count), 200)
            else:
                self._refer(upload, num_lines)
        self._in_hand[Size.SMALL] -= num_answered

    def fail(self, group: Group | None, error: Exception) -> None:
        """Refuse the requests of a record, or with None all that wait."""
        uploads, bundles = group[:2] if group else self._leave_lane(2 * self._lane.num_waiting)
        self._settle(bundles, [0] * sum(len(bundle.bodies) for bundle, _, _ in bundles))
        for upload, num_lines, _ in uploads:
            self._in_hand[Size.SMALL] -= num_lines
            upload.respond(error, 0)

    def _settle(self, bundles: list[tuple[Bundle, int, float]], counts: list[int]) -> None:
        start = 0
        for bundle, num_lines, came_s in bundles:
            own = counts[start : (start := start + len(bundle.bodies))]
            self._in_hand[Size.SMALL] -= num_lines
            self._metrics.ack.observe(time.monotonic() - came_s, len(own) - own.count(0))
            bundle.settle(own)

    def _leave_lane(
        self, room: int
    ) -> tuple[list[tuple[Upload, int, float]], list[tuple[Bundle, int, float]]]:
        """Each kind gets a share, however many of the other wait."""
        uploads, num_lines = _take_oldest(self._waiting, (room + 1) // 2 if self._bundles else room)
        bundles, num_bundled = _take_oldest(self._bundles, max(room - num_lines, 1))
        self._lane.num_waiting -= num_lines + num_bundled
        return uploads, bundles

    def _refer(self, upload: Upload, num_lines: int) -> None:
        self._in_hand[Size.SMALL] -= num_lines
        self._referred.inc()
        self.refer(upload)


def _take_oldest(
    waiting: list[tuple[_Thing, int, float]], room: int
) -> tuple[list[tuple[_Thing, int, float]], int]:
    count = num_lines = 0
    for _, own_lines, _ in waiting:
        if num_lines >= room:
            break
        count, num_lines = count + 1, num_lines + own_lines
    oldest, waiting[:count] = waiting[:count], []
    return oldest, num_lines
