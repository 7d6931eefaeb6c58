"""What a leader has heard from other cells: which of them answer, and their events near the border."""

import math
from collections import Counter
from dataclasses import dataclass

from soundfix.locate.proposal import Proposal
from soundfix.site.arbiter import are_twins

SILENT_S = 1.2
"""A cell that has not answered for this long is not waited for. It is longer than a takeover."""
# A cell is waited for this many times as long as its answers have lately taken, and at least the least.
# A fixed wait would have an overloaded site locate every border's sounds twice, which overloads it more.
_PATIENCE_FACTOR, _LEAST_PATIENCE_S, _ANSWER_MEMORY = 4.0, 0.3, 0.1
_MEMORY_S = 40.0  # longer than any sound waits at a border


@dataclass(slots=True)
class Event:
    """A live event of another cell."""

    cell: int
    report_ids: list[int]
    """Those of its reports that this cell has, by this cell's ids."""
    unlisted_ids: list[int]
    """Others that are known to be of its sound."""
    num_reports: int
    located: bool
    heard_s: float


class Neighbours:
    """All of it is a hint. Times are on the clock of `received_s`."""

    def __init__(self) -> None:
        self._asked_s: dict[int, float] = {}
        self._noted_s: dict[int, float] = {}
        self._answer_s: dict[int, float] = {}
        """A running mean of the time from a claim to the next note."""
        self._events: dict[str, Event] = {}
        self.owners: dict[int, str] = {}
        """The other cell's event that lists each report, or has its sound."""

    def ask(self, cell: int, now_s: float) -> None:
        """Say that a cell has been sent something that it must answer."""
        self._asked_s.setdefault(cell, now_s)

    def hear(self, cell: int, now_s: float) -> None:
        """Say that a note has come."""
        if (asked_s := self._asked_s.pop(cell, None)) is not None:
            usual_s = self._answer_s.get(cell, 0.0)
            self._answer_s[cell] = usual_s + _ANSWER_MEMORY * (min(now_s - asked_s, SILENT_S) - usual_s)
        self._noted_s[cell] = now_s

    def patience_s(self, cell: int) -> float:
        """Return how long a first line should wait for a cell."""
        return min(max(_PATIENCE_FACTOR * self._answer_s.get(cell, 0.0), _LEAST_PATIENCE_S), SILENT_S)

    def is_silent(self, cell: int, now_s: float) -> bool:
        return now_s - self._asked_s.get(cell, math.inf) >= SILENT_S

    def has_written(self, cell: int, since_s: float) -> bool:
        return self._noted_s.get(cell, -math.inf) > since_s

    def record(self, name: str, event: Event) -> list[int]:
        """Take an event's newest state, and return the reports that it lists or has freed."""
        if old := self._events.get(name):
            event.unlisted_ids = list({*old.unlisted_ids, *event.unlisted_ids})
        old_ids = self._drop(name)
        if event.num_reports:
            event.report_ids += event.unlisted_ids
            self._events[name] = event
            self.owners.update(dict.fromkeys(event.report_ids, name))
        return old_ids + event.report_ids

    def twin_of(self, proposal: Proposal) -> Event | None:
        """Return the event that is this same sound."""
        if self.owners.keys().isdisjoint(proposal.report_ids):
            return None
        for name, shared in Counter(filter(None, map(self.owners.get, proposal.report_ids))).most_common():
            if are_twins(shared, len(proposal.report_ids), self._events[name].num_reports):
                return self._events[name]
        return None

    def forget(self, now_s: float) -> None:
        """Drop old events. Call it about once a second."""
        for name in [name for name, event in self._events.items() if now_s - event.heard_s > _MEMORY_S]:
            self._drop(name)

    def _drop(self, name: str) -> list[int]:
        if (event := self._events.pop(name, None)) is None:
            return []
        for report_id in event.report_ids:
            if self.owners.get(report_id) == name:
                del self.owners[report_id]
        return event.report_ids
