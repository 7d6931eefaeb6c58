"""How many reports a node takes on at once, which follows how well it keeps up.

A request is judged by its number of lines, before they are parsed. Parsing is most of what a report costs
its node, so one that parsed what it then refused would have no time left for the log, its beats or the feed.

The sign of too much work is that the node's beats stay late. They wait for its event loop, for the log, and
for every record before them to be applied. Even then live reports are let in at a least rate, so a site
whose log is slow for another reason refuses none unless it is busy too.
"""

import enum
import logging
import math
import time

from soundfix.cluster.errors import Overloaded
from soundfix.cluster.serving.congestion import Congestion
from soundfix.cluster.serving.metrics import Metrics
from soundfix.cluster.serving.presence import Presence

OVERLOADED = "it is overloaded, and refuses some reports"

# A node that is behind has room for so long's worth of the reports that it usually stores, and at least for
# so many, which is more than a node of Fernmoor gets in two seconds.
_ROOM_S = 2.0
_LEAST_ROOM = 500
# Each second it grows by this share of that. It is slow, since the senders that were refused all wait for it.
_GROWTH = 0.4
# Live reports of each size are let in at this rate, and this many at once, however many are in hand.
_LEAST_HZ, _LEAST_BURST = 300.0, 1000  # more than all of Fernmoor at its peak; the largest live request
_LOOK_LASTS_S = 0.02  # How late the beats are is asked at most this often.
_SHOWN_S = 10.0  # after the last refusal

_logger = logging.getLogger(__name__)


class Size(enum.IntEnum):
    """Of a request. Each has room of its own, so that a backlog keeps no live report out."""

    SMALL = 0  # live
    MIDDLING = 1  # live, from a busy gateway
    LARGE = 2  # a backlog


class Throttle:
    """Has room for any number of reports, until the node falls behind."""

    def __init__(self, presence: Presence, congestion: Congestion, metrics: Metrics) -> None:
        self._congestion = congestion
        self._presence = presence
        self._metrics = metrics
        self.in_hand = dict.fromkeys(Size, 0)
        """The reports that are being parsed or stored."""
        self.large_are_recent = False
        """Whether the last of that size had recent reports: its sender cannot deliver as fast as it hears."""
        self._spent_until_s = dict.fromkeys(Size, -math.inf)
        """When the reports that were let in would all have come, at the least rate."""
        self._narrowed_s = self._refused_s = self._looked_s = -math.inf
        self._narrowed_room = _LEAST_ROOM
        metrics.gauge("overloaded", "Whether this node is refusing reports for want of time", self._is_shown)

    def fault(self) -> str | None:
        """Return what an operator should know of, if anything."""
        return OVERLOADED if self._is_shown() else None

    def has_room(self, num_reports: int, size: Size) -> bool:
        """Return whether a request may be taken on now."""
        is_large, ahead_s = size is Size.LARGE, self._spent_until_s[size] - time.monotonic()
        room = self.room(size)
        if not is_large and _LEAST_HZ * ahead_s + num_reports <= _LEAST_BURST:
            return True
        # Every node applies what this one stores.
        return room > 0 and not (is_large and self._presence.is_ahead())

    def room(self, size: Size) -> float:
        """Return how many more reports of such requests it may have in hand, besides the least rate."""
        now_s = time.monotonic()
        if now_s > self._looked_s + _LOOK_LASTS_S:
            self._looked_s = now_s
            if self._presence.is_behind():
                self._narrowed_s = now_s
                self._narrowed_room = max(_LEAST_ROOM, round(_ROOM_S * self._congestion.live_hz))
        return self._narrowed_room * (1 + _GROWTH * (now_s - self._narrowed_s)) - self.in_hand[size]

    def check(self, num_reports: int, size: Size) -> None:
        """Raise `Overloaded` unless there is room for this request."""
        if not self.has_room(num_reports, size):
            raise self.refusal(size)

    def refusal(self, size: Size) -> Overloaded:
        """Return the answer to a request for which there is no room."""
        if self._presence.is_ahead():
            message = "the site is overloaded: most of its nodes have fallen behind"
        else:
            message = "this node is overloaded: more reports come than it can store"
        return self.counted("overloaded", message, is_shown=size is not Size.LARGE or self.large_are_recent)

    def hold(self, num_reports: int, size: Size) -> None:
        """Count a request, until the caller takes it out of `in_hand`. Raises `Overloaded`."""
        self.check(num_reports, size)
        now_s = time.monotonic()
        spent_s = max(0.0, self._spent_until_s[size] - now_s) + num_reports / _LEAST_HZ
        self._spent_until_s[size] = now_s + min(spent_s, _LEAST_BURST / _LEAST_HZ)
        self.in_hand[size] += num_reports

    def counted(self, cause: str, message: str, *, is_shown: bool) -> Overloaded:
        """Count a refusal. A backlog comes as fast as it is let, so its refusal is not shown as overload."""
        if is_shown:
            if not self._is_shown():
                _logger.warning("%s", message)
            self._refused_s = time.monotonic()
        self._metrics.refusals.labels(cause).inc()
        return Overloaded(message)

    def _is_shown(self) -> bool:
        return time.monotonic() - self._refused_s < _SHOWN_S
