"""The pool: arrays that are new, stranded or carried off, and when they are screened again.

An array is in use while the map locates with it, and settled while that is in the site's main frame. Every
other array is in the pool. One is due for a screen when its reports have grown by a factor since its last, so
an array that can never be placed costs less and less.
"""

import math
from collections import deque

import numpy as np

from soundfix.districts.cutting.graph import EDGE, NO_LABEL, Graph
from soundfix.districts.cutting.recent import KEPT_REPORTS
from soundfix.districts.cutting.screening import Screen, Span, in_main_body
from soundfix.districts.cutting.search import RunSearches
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.tables import widened

# A new site is screened once three arrays in four have so many reports, or else after so long. Quiet ground
# that is left out of the first cut makes the districts ragged, and they could not map it any sooner.
_FIRST_REPORTS = 20, 42  # The first screen only shows the second which gateways to compare.
# Fewer will do after these times. A count that is reached sooner may be of a noisy site's false reports.
_LATE_FIRST_REPORTS, _LATE_S = (15, 34), (60.0, 125.0)
# A site of more arrays always waits until then. It has so many borders that a screen before would miss some.
_VAST_ARRAYS = 30_000
_FIRST_UNHINTED_REPORTS = 38
_FIRST_WAIT_S = 140.0
_FEWEST_REPORTS = 12  # An array with fewer seldom shows an edge.
# An array is due again at the first growth if it is lost, is apart from the main body, or had few reports.
# Any other is probably in the right district, whose calibrator is given time to place it.
_APART_GROWTH = 1.5
_HOUSED_GROWTH = 4.0
_AMPLE_REPORTS = 24
_LOST_REPORTS = 16  # An array has sent about so many from its new place by when it is known to be lost.
_LEAST_WAIT_S = 30.0  # Any screen reads the whole site, which takes the largest about this long on one core.
_ISLAND_SCREENS = 6  # By then an array has had at least 90 reports.

_WATCHED = np.dtype(
    [
        ("count", "i8"),  # of its reports with a direction, since it was first heard or last went out of use
        ("since_id", "i8"),
        ("screened_at", "i8"),  # its count at its last screen
        ("times_apart", "i8"),  # how many screens in a row have left it apart from the main body
        ("was_in_use", "?"),
    ],
    align=True,
)


class Pool:
    """Counts each array's reports, and keeps the edges that screens have found."""

    def __init__(self, run_searches: RunSearches) -> None:
        self.edges: Table = np.zeros(0, EDGE)
        self._run_searches = run_searches
        self._rows: Table = np.zeros(0, _WATCHED)
        self._marks = deque[int](maxlen=KEPT_REPORTS)
        """Report ids. From each to the next, the mean array has sent one report."""
        self._until_mark = self._stop_id = 0
        self._began_s = math.inf
        self._screened_s = -math.inf
        self.num_screens = 0

    @property
    def is_island(self) -> Mask:
        """Which arrays have been sought so often that they probably share no sound with the main body."""
        return np.asarray(self._rows["times_apart"] >= _ISLAND_SCREENS)

    def is_young(self, now_s: float) -> bool:
        """Return whether it still waits for the site's quiet ground to say enough."""
        return now_s < self._began_s + _FIRST_WAIT_S

    def observe(self, reports: Table, num_arrays: int) -> None:
        """Count some `REPORT` rows."""
        self._grow(num_arrays)
        aimed = reports["reliability"] > 0
        np.add.at(self._rows["count"], reports["array"][aimed], 1)
        if len(ids := reports["id"][aimed]):
            self._marks.extend(ids[self._until_mark :: num_arrays].tolist())
            self._until_mark, self._stop_id = (self._until_mark - len(ids)) % num_arrays, int(ids[-1]) + 1

    def follow(self, now_s: float, in_use: Mask) -> None:
        """Forget the reports and edges of arrays that have gone out of use, which may have been moved."""
        self._began_s = min(self._began_s, now_s)
        self._grow(len(in_use))
        if (lost := self._rows["was_in_use"] & ~in_use).any():
            count = min(_LOST_REPORTS, len(self._marks))
            self._rows[lost] = (count, self._marks[-count] if count else 0, count, 0, False)
            self.edges = self.edges[~lost[self.edges["first"]] & ~lost[self.edges["second"]]]
        self._rows["was_in_use"] = in_use

    def forget_edges_among(self, settled: Mask) -> None:
        """Drop the edges that say nothing which the map does not."""
        self.edges = self.edges[~(settled[self.edges["first"]] & settled[self.edges["second"]])]

    def screen_if_due(
        self, now_s: float, settled: Mask, was_placed: Mask, homeless: Mask, hints: Ints
    ) -> float:
        """Screen the pool if it is time to. Return about how long that takes one core."""
        rows, counts = self._rows, self._rows["count"]
        is_apart = homeless | was_placed | (rows["times_apart"] > 0)
        growth = np.where(is_apart | (rows["screened_at"] < _AMPLE_REPORTS), _APART_GROWTH, _HOUSED_GROWTH)
        due = ~settled & (counts >= np.maximum(_FEWEST_REPORTS, growth * rows["screened_at"]))
        if self.is_young(now_s):
            is_hinted, turn = np.median(hints) != NO_LABEL, min(self.num_screens, 1)
            is_late = now_s >= self._began_s + _LATE_S[turn]
            hinted = _LATE_FIRST_REPORTS if is_late else _FIRST_REPORTS
            first = hinted[turn] if is_hinted else _FIRST_UNHINTED_REPORTS
            due &= is_late or not is_hinted or len(counts) <= _VAST_ARRAYS
            due &= is_apart & (np.quantile(counts, 0.25) >= first)
        if not due.any() or now_s < self._screened_s + _LEAST_WAIT_S:
            return 0.0
        span = Span(self._marks[0], self._stop_id, rows["since_id"], counts)
        screen = Screen(span, self.edges, hints, self._run_searches)
        self.edges = screen.run(due | homeless, settled, was_placed)
        rows["times_apart"][due] += 1
        rows["times_apart"] *= ~in_main_body(
            Graph(self.edges, np.where(was_placed & ~rows["was_in_use"], NO_LABEL, hints)), settled
        )
        rows["screened_at"][due], self._screened_s = counts[due], now_s
        self.num_screens += 1
        return screen.work_s

    def _grow(self, num_arrays: int) -> None:
        if num_arrays > len(self._rows):
            self._rows = widened(self._rows, num_arrays)
