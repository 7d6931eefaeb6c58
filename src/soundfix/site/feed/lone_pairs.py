"""Notices two live events that may be one sound, at a time when there is little else.

A slight step of some clocks splits a quiet forest's next sound in two. Nothing is owed a second look for
that, so the copies would never be compared. A busy site notices the step itself within seconds.
"""

import math

from soundfix.feed.history import Revision

_ALONE_S = 10.0  # the events are the part's only ones within this
_MOST_EVENTS = 3  # a third may be an echo, or a third copy
_APART_M = 300.0  # two copies are no further apart than this


class LonePairs:
    """One leader's."""

    def __init__(self) -> None:
        self._recent = dict[str, Revision]()
        """The newest lines of the last few events that were located promptly."""
        self._num_events, self._last_s = 0, -math.inf

    @property
    def pending(self) -> bool:
        """Whether `take` may have something once time has passed."""
        return 1 < self._num_events <= _MOST_EVENTS

    def note(self, lines: list[Revision]) -> None:
        """Take newly committed lines."""
        for line in lines:
            at = line.location
            if at.revision == 1 and at.published - (at.time or 0.0) < _ALONE_S:
                self._num_events, self._last_s = self._num_events + 1, at.published
                if self._num_events <= _MOST_EVENTS:
                    self._recent[at.event] = line
            elif at.event in self._recent:
                self._recent[at.event] = line

    def take(self, now_s: float) -> list[int]:
        """Return the rising ids of the reports of any such events, once the site has fallen quiet again."""
        if now_s < self._last_s + _ALONE_S:
            return []
        lines = [each for each in self._recent.values() if each.location.ellipse and not each.location.sort]
        pairs = [(one, other) for k, one in enumerate(lines) for other in lines[:k] if self.pending]
        self._recent, self._num_events = {}, 0
        return sorted(
            {each for pair in pairs if _may_be_copies(*pair) for line in pair for each in line.report_ids}
        )


def _may_be_copies(one: Revision, other: Revision) -> bool:
    lines = one.location, other.location
    apart_m = math.dist(*((line.x or 0.0, line.y or 0.0) for line in lines))
    return one.arrays.isdisjoint(other.arrays) and apart_m < _APART_M
