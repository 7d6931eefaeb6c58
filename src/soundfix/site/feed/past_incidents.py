"""Says which stretches of the feed's past to read for their incidents, which reach further than events do."""

import math
from collections import deque
from collections.abc import Iterator
from itertools import pairwise

from soundfix.feed.history import CLOCK_SLACK_S
from soundfix.site.feed.grouping import LONGEST_GAP_S

_STRETCH_S = 4.0
_REACH = math.ceil(LONGEST_GAP_S / _STRETCH_S) + 1
_STEPS = sorted(range(-_REACH, _REACH + 1), key=abs)
_EVENTS_AN_AGE = 2000  # The largest part has a hundred thousand within reach.
_STEPS_AN_AGE = 8  # That is a sixth of the core's time.
INCIDENT_AGES = round(1.25 * LONGEST_GAP_S)
"""An incident is remembered for at least so many calls of `age`."""


class PastIncidents:
    """Times are those of sounds. The stretches that are nearest to a sound come first."""

    def __init__(self, newest_s: float) -> None:
        self.num_events = 0
        """How many the caller has read in this age."""
        self._newest_s, self._age, self._num_steps = newest_s, 0, 0.0
        self._read: dict[int, int] = {}
        """The age at which each stretch was begun."""
        self._slices = deque[tuple[float, float]]()
        """What is left of the last."""

    def near(self, time_s: float, step_s: float) -> Iterator[tuple[float, float]]:
        """Yield the next spans to read for a sound at this time: in all, about `step_s` at the most."""
        self._newest_s, read_s = max(self._newest_s, time_s), 0.0
        numbers = (math.floor(time_s / _STRETCH_S) + step for step in _STEPS)
        unread = (each for each in numbers if each not in self._read and each * _STRETCH_S <= self._newest_s)
        while self.num_events < _EVENTS_AN_AGE and self._num_steps < _STEPS_AN_AGE and 2 * read_s < step_s:
            if not self._slices:
                if (number := next(unread, None)) is None:
                    return
                self._read[number], count = self._age, math.ceil(_STRETCH_S / step_s)
                self._slices += pairwise((number + each / count) * _STRETCH_S for each in range(count + 1))
            yield (span_s := self._slices.popleft())
            read_s += span_s[1] - span_s[0]
            self._num_steps += (span_s[1] - span_s[0]) / step_s

    def forget(self) -> None:
        """Have every stretch read again."""
        self._read.clear()

    def age(self, now_s: float) -> None:
        """Call it about once a second, with a time that no line so far was published after."""
        if math.isfinite(now_s):
            # The caller is told of every line that is still to come, so their stretch need not be read.
            self._read.setdefault(math.ceil((now_s + CLOCK_SLACK_S) / _STRETCH_S), self._age)
        self._age, self.num_events, self._num_steps = self._age + 1, 0, 0.0
        self._read = {number: age for number, age in self._read.items() if self._age - age < INCIDENT_AGES}
