"""When each event's first line was published. A revised time is judged late or prompt by that moment.

An event's id names the cursor of its first line. The newest are remembered, and history has the others.
"""

from collections import OrderedDict

from soundfix.feed.history import History, Revision
from soundfix.model.ids import number_of

_MOST_EVENTS = 20_000  # At the largest part's peak these are of 25 s, and they take 3 MB.
_LINES_AHEAD = 100  # Old events are mostly revised in order, so one page serves the next few too.


class FirstLines:
    """One view's."""

    def __init__(self, history: History) -> None:
        self._history = history
        self._published_s = OrderedDict[str, float]()

    def note(self, lines: list[Revision], stamped_s: float = 0.0) -> None:
        """Take committed lines. The ledger may have stamped a draft's lines later than they say."""
        for line in lines:
            if (at := line.location).revision == 1:
                self._published_s[at.event] = max(at.published, stamped_s)
        while len(self._published_s) > _MOST_EVENTS:
            self._published_s.popitem(last=False)

    def remembered_s(self, event: str) -> float | None:
        """Return that moment, if it needs no reading."""
        return self._published_s.get(event)

    def read_s(self, event: str, stored_cursor: int) -> float | None:
        """Return that moment, if history has the line. It has those up to `stored_cursor`."""
        if (cursor := number_of(event)) <= stored_cursor:
            self.note(self._history.page_before(min(cursor + _LINES_AHEAD, stored_cursor) + 1).lines)
            if event not in self._published_s:
                self.note(self._history.page_before(cursor + 1).lines)
        return self._published_s.get(event)
