"""The feed's lines as a warm standby's locator is told them, and how far they show the holder to be."""

import bisect
from collections import OrderedDict
from collections.abc import Callable
from operator import attrgetter

from soundfix.feed.history import Revision
from soundfix.locate.state.told import Told
from soundfix.model.location import SIGMAS_95

_FIRST_REPORTS = 4  # An event's first line seldom lists more than so many.
_MOST_EVENTS = 20_000  # That is over 15 s of the busiest part, by when an event's track has closed.

_after_id = attrgetter("after_id")


class ToldLines:
    """One locator's."""

    def __init__(self, new_number: Callable[[], int]) -> None:
        self.passed_id = -1
        """The holder has published what the reports up to this one led to."""
        self._new_number = new_number
        self._newest: OrderedDict[str, Told] = OrderedDict()
        self._waiting: list[Told] = []

    def add(self, lines: list[Revision], is_home: Callable[[Revision], bool]) -> None:
        """Take committed lines. Those of any one event are in order."""
        for line in lines:
            self._add(line)
        self._waiting.sort(key=_after_id)
        while len(self._newest) > _MOST_EVENTS:
            self._newest.popitem(last=False)
        later = [line for line in lines if line.report_ids and line.report_ids[-1] > self.passed_id]
        later.sort(key=lambda line: -line.report_ids[-1])
        self.passed_id = next((line.report_ids[-1] for line in later if is_home(line)), self.passed_id)

    def take(self, stop_id: int) -> list[Told]:
        """Remove and return those that are due before the report with this id."""
        count = bisect.bisect_left(self._waiting, stop_id, key=_after_id)
        due, self._waiting = self._waiting[:count], self._waiting[count:]
        return due

    def _add(self, line: Revision) -> None:
        at, ids, last = line.location, line.report_ids, self._newest.get(line.location.event)
        if ids and at.ellipse and not at.sort:
            variance_m2 = (at.ellipse.semi_major_m**2 + at.ellipse.semi_minor_m**2) / SIGMAS_95**2
            fix = at.frame, at.x or 0.0, at.y or 0.0, variance_m2
            after_id, number = (last.after_id, last.number) if last else (0, self._new_number())
            if not last and at.revision > 1 and len(ids) > _FIRST_REPORTS:
                # Its later reports need a track to join, or they would pass for strays.
                self._waiting.append(Told(ids[_FIRST_REPORTS - 1], number, ids[:_FIRST_REPORTS], *fix))
            told = Told(max(after_id, ids[-1]), number, ids, *fix)
        elif last:
            told = Told(last.after_id, last.number)
        else:
            return
        self._newest[at.event] = told
        self._waiting.append(told)
