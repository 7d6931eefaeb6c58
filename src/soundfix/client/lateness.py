"""Whether a stream of the feed is falling behind, by its lines' own times. No I/O.

A line's age is the client's clock less the line's `published`. Only its growth counts, from the least that
the stream has had. So the clocks need not agree, a stream that is catching up is never late, and a client
that finds the next node no better stays there.
"""

import math
import re

_LINE = b"\n\nid: "
_PUBLISHED = re.compile(rb'id: \d+\ndata: [^\n]*?,"published":([0-9.]+)')
# Lines must be late for so long, so the burst after a stall of the whole site moves nobody.
_LATE_FOR_S = 0.5
# They must also be so many. The thousands of clients of small areas thus wait for seconds, and not in step.
_LATE_LINES = 50
_WAITED_S = 0.005
_DRIFT = 0.002  # The service's clock may run this much slower than the client's.
# A client whose own link is too slow finds every node late. So it stays for this long after a first such
# move, and twice as long after each further one, until it has had no such move for the longest time.
_FIRST_STAY_S, _LONGEST_STAY_S = 1.0, 600.0


class Lateness:
    """One follower's. A stream is late once its lines have kept coming `late_s` later than they once did."""

    def __init__(self, late_s: float) -> None:
        self._late_s = late_s
        self._moved_s, self._stay_s = -math.inf, 0.0
        self.begin_stream()

    def begin_stream(self) -> None:
        """Forget the last stream's lines."""
        self._least_s, self._noted_s = math.inf, 0.0
        self._since: tuple[float, float] | None = None
        """When its lines were first late, and their age then."""
        self._num_late = 0

    def is_late(self, events: bytes, waited_s: float, now_s: float) -> bool:
        """Take the next whole events. A client that hardly had to wait for them may be the slow one."""
        last = events.rfind(_LINE)
        if not (found := _PUBLISHED.match(events, last + 2 if last >= 0 else 0)):
            return False
        age_s = now_s - float(found[1])
        self._least_s, self._noted_s = min(self._least_s + _DRIFT * (now_s - self._noted_s), age_s), now_s
        if age_s < self._least_s + self._late_s:
            self._since, self._num_late = None, 0
            return False
        if self._since is None or age_s < self._since[1] - self._late_s / 2:  # It is gaining again.
            self._since, self._num_late = (now_s, age_s), 0
        self._num_late += (waited_s > _WAITED_S) * (1 + events.count(_LINE))
        free_s = self._moved_s + self._stay_s
        if self._num_late < _LATE_LINES or now_s < max(self._since[0] + _LATE_FOR_S, free_s):
            return False
        is_first = now_s > free_s + _LONGEST_STAY_S
        self._moved_s, self._stay_s = (
            now_s,
            _FIRST_STAY_S if is_first else min(2 * self._stay_s, _LONGEST_STAY_S),
        )
        return True
