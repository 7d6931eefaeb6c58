"""Finds out how many messages a broker will send a connection without acknowledgements: its *window*.

A node that is cut off withholds acknowledgements, so that the broker keeps a further copy. But once the
window is full the broker sends nothing more, and soon drops what its queue cannot hold. No broker says how
large its window is, and a full one looks like a quiet forest. So after an unusual silence the node
acknowledges one message. If another comes at once, the broker may have been waiting for room. Or that may be
chance, so the node tries again with twice as many, for as long as just so many come.
"""

import math
from collections import deque

_RATE_MESSAGES = 10  # The rate is judged by the last so many.
_PATIENT_MESSAGES = 50  # A silence is unusual once so many should have come. Any broker can queue that many.
_LEAST_PATIENCE_S, _MOST_PATIENCE_S = 2.0, 60.0
_ANSWER_S = 2.0  # A message that was waiting for room comes within this, even over a satellite link.


class Window:
    """That of one connection. Times are the monotonic clock's."""

    def __init__(self) -> None:
        self._arrivals_s = deque[float](maxlen=_RATE_MESSAGES + 1)
        self._num_owed = self._most_owed = 0
        """So many messages await an acknowledgement, and the window holds at least the second number."""
        self._tried_s, self._num_tried = -math.inf, 0
        self._num_replaced = 0
        """So many were last acknowledged as a trial, if the broker then sent just as many."""

    def note_message(self, now_s: float) -> None:
        """A message has come that must be acknowledged."""
        self._num_owed += 1
        if self._num_owed > self._most_owed:
            self._most_owed, self._num_replaced = self._num_owed, 0
        elif self._num_owed == self._most_owed and now_s < self._tried_s + _ANSWER_S:
            self._num_replaced = self._num_tried
        self._arrivals_s.append(now_s)

    def note_acknowledged(self, count: int) -> None:
        """So many of them have been."""
        self._num_owed -= count

    def release(self, now_s: float) -> int:
        """Return how many of the withheld messages must be acknowledged now, for the broker to go on."""
        if self._num_replaced >= self._most_owed:
            return self._num_owed
        is_due = self._num_replaced or now_s >= self._arrivals_s[-1] + self._patience_s()
        if self._num_owed < self._most_owed or not is_due:
            return 0
        self._num_tried = min(max(2 * self._num_replaced, 1), self._num_owed)
        self._tried_s, self._num_replaced = now_s, 0
        return self._num_tried

    def _patience_s(self) -> float:
        if len(self._arrivals_s) < 2:
            return _MOST_PATIENCE_S
        gap_s = (self._arrivals_s[-1] - self._arrivals_s[0]) / (len(self._arrivals_s) - 1)
        return min(max(_PATIENT_MESSAGES * gap_s, _LEAST_PATIENCE_S), _MOST_PATIENCE_S)
