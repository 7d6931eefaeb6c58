"""How fast one array may add reports to the site.

An array is charged only for reports that were stored, and meanwhile for those that are on their way. So
sending a request again, whole, never keeps any of its arrays over the limit. A request that the
burst has no room for stores the new reports that fit, and is refused, so each resend gets further.
"""

import contextlib
from collections import Counter
from collections.abc import Iterator, Mapping

from soundfix.cluster.errors import Overloaded

# No array hears this many sounds a second for long. The burst lets hours of one array's backlog through.
REPORTS_PER_S = 100.0
BURST_REPORTS = 10_000
_LEAST_SWEEP = 1024
# With less room a large request is refused unread, or a flood would be looked up as often as it is sent.
_LEAST_STEP = 1000


class Flooding(Overloaded):
    """Some arrays must wait. The others' reports are durable, but for the arrays in `refused`, by cause."""

    def __init__(self, arrays: frozenset[str], refused: Mapping[str, str]) -> None:
        super().__init__(f"array {min(arrays)!r} sends over {REPORTS_PER_S:.0f} reports a second")
        self.arrays, self.refused = arrays, refused


class Ration:
    """What one request may store of each array."""

    def __init__(self, counts: Mapping[str, int], room: Mapping[str, int]) -> None:
        self.waiting = frozenset(name for name in counts if room[name] < min(counts[name], _LEAST_STEP))
        """The arrays whose reports are not looked at."""
        self.left = {name: room[name] for name in counts if _LEAST_STEP <= room[name] < counts[name]}
        """For those that may not all fit. Which of their reports are repeats is not yet known."""
        self.cut = set[str]()

    def take(self, array: str) -> bool:
        """Return whether one more new report fits."""
        if array not in self.left:
            return True
        self.left[array] -= 1
        if self.left[array] < 0:
            self.cut.add(array)
        return array not in self.cut


class FloodGate:
    """A leaky bucket for each array. An array that has been quiet takes no memory."""

    def __init__(self) -> None:
        self._empty_at_s: dict[str, float] = {}
        self._coming = Counter[str]()
        self._sweep_size = _LEAST_SWEEP

    def room(self, array: str, now_s: float) -> int:
        """Return how many more reports an array may add now."""
        stored = max(0.0, self._empty_at_s.get(array, now_s) - now_s) * REPORTS_PER_S
        return BURST_REPORTS - round(stored) - self._coming.get(array, 0)

    @contextlib.contextmanager
    def passing(self, counts: Mapping[str, int]) -> Iterator[None]:
        """Count so many reports of each array against it, until the block ends."""
        self._coming.update(counts)
        try:
            yield
        finally:
            for array, count in counts.items():
                if left := self._coming.pop(array) - count:
                    self._coming[array] = left

    def charge(self, counts: Mapping[str, int], now_s: float) -> None:
        """Take note that so many reports of each array were stored."""
        empty_at_s = self._empty_at_s
        for array, count in counts.items():
            empty_at_s[array] = max(empty_at_s.get(array, now_s), now_s) + count / REPORTS_PER_S
        if len(empty_at_s) > self._sweep_size:
            self._empty_at_s = {array: at_s for array, at_s in empty_at_s.items() if at_s > now_s}
            self._sweep_size = _LEAST_SWEEP + 2 * len(self._empty_at_s)
