"""Judges from what a broker has kept for a session whether that session's queue was full.

No broker says that it has dropped messages, or where its limit is. But limits are round numbers, and a full
queue takes no more, so its uplinks end long before the live ones begin. See journal/other-brokers.md.
"""

import contextlib
import time
from typing import NamedTuple

from soundfix.cluster.files.settings import RadioServer
from soundfix.connectors.envelopes import Opened, read_uplink
from soundfix.connectors.mqtt_link import Link, Message
from soundfix.model.errors import InputError

_LEAST_QUEUE = 100  # Mosquitto 1 kept so many messages for a session by default. Most brokers keep 1,000.
_QUEUE_SLACK = 0.02  # Some live uplinks come with those that were kept.
# Uplinks have stopped if none has come in so many of their usual gaps, and for so long.
_SILENT_GAPS, _LEAST_SILENCE_S = 20, 3.0


def is_round(count: int) -> bool:
    """Return whether so many messages may be all that a queue can hold."""
    if count < _LEAST_QUEUE:
        return False
    beyond = count % 10 ** (len(str(count)) - 1)
    return bool(beyond <= _QUEUE_SLACK * 10 ** (len(str(count)) - 1))


class Resent(NamedTuple):
    """The messages that a broker had sent into a dead connection, as after a power cut, and sends again."""

    num_messages: int
    stamps_s: list[float]
    """The radio server's times of the first and the last, if they have any."""

    @classmethod
    def of(cls, link: Link, server: RadioServer) -> "Resent":
        stamps_s = (_stamp_s(server, payload) for payload in link.resent_payloads)
        return cls(link.num_resent, [each for each in stamps_s if each is not None])

    def fills_queue(self, num_kept: int) -> bool:
        """A broker keeps these past its limit, and then nothing else. So they end early, and none follows."""
        if self.num_messages < _LEAST_QUEUE or num_kept > (1 + _QUEUE_SLACK) * self.num_messages:
            return False
        if len(self.stamps_s) < 2:
            return True
        first_s, last_s = self.stamps_s
        return _is_silence(abs(time.time() - last_s), (last_s - first_s) / self.num_messages)


class Backlog:
    """Finds the end of a full queue among the first messages of one connection.

    Under MQTT 3.1.1 a broker sends its queue a few messages at a time, so live ones follow it with no break.
    There the radio server's stamps leap ahead by far more than the time that has passed.
    """

    def __init__(self, link: Link, server: RadioServer) -> None:
        self.link, self._server = link, server
        self._count = 0
        self._first_s: float | None = None
        self._last: tuple[float, float] | None = None
        """The stamp and the arrival of the last message, if a full queue could have ended with it."""

    def follows_full_queue(self, message: Message) -> bool:
        """Take the connection's next message at QoS 1, and return whether some before it were dropped."""
        last, self._last = self._last, None
        self._count += 1
        # Those that were on their way when the last connection ended may not count toward the limit.
        may_end = is_round(self._count) or is_round(self._count - self.link.num_resent)
        if not (last or may_end or self._first_s is None):
            return False
        if (stamp_s := _stamp_s(self._server, message.payload)) is None:
            self._last = last
            return False
        self._first_s, now_s = self._first_s or stamp_s, time.monotonic()
        self._last = (stamp_s, now_s) if may_end else None
        if not last:
            return False
        leap_s = (stamp_s - last[0]) - (now_s - last[1])
        return _is_silence(leap_s, (last[0] - self._first_s) / self._count)


def _is_silence(span_s: float, usual_gap_s: float) -> bool:
    return span_s > max(_SILENT_GAPS * usual_gap_s, _LEAST_SILENCE_S)


def _stamp_s(server: RadioServer, payload: bytes) -> float | None:
    with contextlib.suppress(InputError):
        if isinstance(found := read_uplink(server, payload), Opened):
            return found.stamped_s
    return None
