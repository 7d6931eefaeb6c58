"""Finds out how many messages a broker will send a connection without acknowledgements: its *window*.

A node that reaches no other withholds acknowledgements, so that the broker keeps a second copy. But once the
window is full the broker sends nothing more, and soon drops what its queue cannot hold. No broker says how
large its window is, and a full one looks like a quiet forest. So after an unusual silence the node
acknowledges one message. If another comes at once, the broker was waiting for room.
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
        self._most_owed = 0
        """The window holds at least so many."""
        self._tried_s = -math.inf
        self._is_full = False

    def note_message(self, num_owed: int, now_s: float) -> None:
        """A message has come. With it, so many await an acknowledgement."""
        self._is_full |= num_owed == self._most_owed and now_s < self._tried_s + _ANSWER_S
        self._is_full &= num_owed <= self._most_owed
        self._most_owed = max(self._most_owed, num_owed)
        self._arrivals_s.append(now_s)

    def release(self, num_owed: int, now_s: float) -> int:
        """Return how many of the withheld messages must be acknowledged now, for the broker to go on."""
        if self._is_full:
            return num_owed
        if num_owed < self._most_owed or now_s < self._arrivals_s[-1] + self._patience_s():
            return 0
        self._tried_s = now_s
        return 1

    def _patience_s(self) -> float:
        if len(self._arrivals_s) < 2:
            return _MOST_PATIENCE_S
        gap_s = (self._arrivals_s[-1] - self._arrivals_s[0]) / (len(self._arrivals_s) - 1)
        return min(max(_PATIENT_MESSAGES * gap_s, _LEAST_PATIENCE_S), _MOST_PATIENCE_S)
