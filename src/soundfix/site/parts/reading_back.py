"""Paces a core's reading of its last minutes of the feed, and says whether unplaced sounds must wait for it.

Whether a burst needs a line may turn on those minutes, and live sounds must not wait while they are read.
"""

import math

from soundfix.site.feed.published import Published

_READS_A_STEP = 3  # Each takes 3 ms.
_LONGEST_WAIT_S = 12.0  # The largest site's past is read by then, and bursts are kept for over twice as long.


class ReadingBack:
    """One core's, for one term or one spell as a standby. Times are on the service's clock."""

    def __init__(self, published: Published) -> None:
        self._published, self._since_s = published, math.inf

    def step(self, now_s: float, *, is_behind: bool) -> None:
        """Read a little, if there is anything to read. A core that is behind reads less."""
        is_read = any(self._published.read_back(now_s) for _ in range(1 if is_behind else _READS_A_STEP))
        self._since_s = math.inf if is_read else min(self._since_s, now_s)

    def is_awaited(self, now_s: float) -> bool:
        """Return whether the search for unplaced sounds should be put off."""
        return self._since_s <= now_s < self._since_s + _LONGEST_WAIT_S
