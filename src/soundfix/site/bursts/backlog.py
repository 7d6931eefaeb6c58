"""Finds the bursts among the detections that came late, once the backfill has had its chance to locate them.

A late detection is dated by a prompt report of the same array and boot, from before it or after it. Only if
there is none is it dated by the calibration's clock. Times are on the clock of `received_s`.
"""

import math
from collections.abc import Callable, Generator, Iterator
from copy import deepcopy

import numpy as np

from soundfix.model.arrays import Floats, Mask, Table
from soundfix.model.report import REPORT
from soundfix.model.tables import joined, recast
from soundfix.site.bursts.background import KEPT_S, Background
from soundfix.site.bursts.leftovers import ACCOUNTED_S, account_for
from soundfix.site.bursts.scan import AFTER_S, SPAN_S, shots_in_noise
from soundfix.site.bursts.search import (
    DETECTION,
    LEAST_HEARERS,
    LEAST_NOISE,
    LOOKS_S,
    Burst,
    Search,
    are_rumbles,
    begin_crowds,
    begin_runs,
)
from soundfix.site.epochs.epoch import Epoch

MOST_AT_ONCE = 300
"""With more detections than this in half a minute, they are only scanned for shots in noise."""
MOST_SCANNED = 15_000
"""With more than this, not even that is done."""
_MOST_KEPT = 20_000  # Sixty arrays make so many in a fortnight. Of a longer backlog, the newest are kept.
_DRAINED_S = 30.0  # A backlog is whole when nothing has been added to it for this long.
_HEARTBEATS_S = 1800.0  # Every array that sends heartbeats has sent one within this.
_DATED_SHARE = 0.9  # The rest of a backlog is not waited for.
_STANDBY_S = (
    2 * _HEARTBEATS_S
)  # A core that does not lead keeps a backlog for this long, in case it comes to.

AreHeld = Callable[[Table, float], Generator[None, None, Mask]]
"""Finds, in small steps, which of some `REPORT` rows, made at about a time, belong to events."""


class Backlog:
    """Holds late detections until the leader takes them."""

    def __init__(self, background: Background) -> None:
        self._background, self._now_s = background, -math.inf
        self._reports, self._made_s = np.zeros(0, REPORT), np.zeros(0)

    @property
    def due_s(self) -> float:
        """When it will be ready to `take`; infinite if there is nothing to find."""
        if len(received_s := self._reports["received_s"]) < LEAST_HEARERS:
            return math.inf
        is_dated = np.isfinite(self._made_s).mean() >= _DATED_SHARE
        return float(
            min(received_s[-1] + _DRAINED_S if is_dated else math.inf, received_s[0] + _HEARTBEATS_S)
        )

    @property
    def is_due(self) -> bool:
        """Whether that time has come."""
        return self._now_s >= self.due_s

    @property
    def ids(self) -> range:
        """A span that holds the ids of its detections, if they are enough for a burst."""
        ids = self._reports["id"]
        return range(int(ids.min()), int(ids.max()) + 1) if len(ids) >= LEAST_HEARERS else range(0)

    def add(self, reports: Table, made_s: Floats) -> None:
        """Take late `REPORT` rows, with when each would have come if prompt, or NaN."""
        if len(reports):
            if len(self._reports) < LEAST_HEARERS:
                self._forget_before(reports["received_s"][0] - _DRAINED_S)
            self._reports = joined(self._reports, reports)[-_MOST_KEPT:]
            self._made_s = np.append(self._made_s, made_s)[-_MOST_KEPT:]

    def put_back(self, reports: Table) -> None:
        """Take the `REPORT` rows of a sound that has lost its position. They came promptly, some time ago."""
        again = reports.copy()
        again["received_s"] = self._reports["received_s"].max(initial=self._now_s)
        self.add(again, reports["received_s"])

    def date(self, reports: Table, are_prompt: Mask) -> None:
        """Date the detections of the arrays that have since sent a prompt one of these reports."""
        if len(rows := np.flatnonzero(np.isnan(self._made_s))) and len(
            prompt := reports.compress(are_prompt)
        ):
            arrays, first = np.unique(prompt["array"], return_index=True)
            own = self._reports.take(rows)
            later = prompt.take(first.take(arrays.searchsorted(own["array"]), mode="clip"))
            made_s = later["received_s"] - (later["array_time_s"] - own["array_time_s"])
            fits = (later["array"] == own["array"]) & (later["boot"] == own["boot"])
            self._made_s[rows[fits]] = np.minimum(made_s, own["received_s"])[fits]

    def advance(self, now_s: float) -> None:
        """Call it about once a second."""
        self._forget_before(self._now_s - _STANDBY_S)
        self._now_s = now_s

    def take(self, places_m: Floats, epoch: Epoch, are_held: AreHeld) -> Iterator[Burst | None]:
        """Empty it, and return its bursts, with a None after each small step of the search."""
        reports, made_s = self._reports, self._made_s
        self._forget_before(math.inf)
        made_s = np.where(np.isnan(made_s), epoch.clock_index.read(reports)[1], made_s)
        order = np.argsort(made_s, kind="stable")[: np.count_nonzero(np.isfinite(made_s))]
        order = order[~are_rumbles(reports.take(order), made_s[order])]
        # The background goes on learning, of new arrays too, which `places_m` lacks.
        search = Search(deepcopy(self._background))
        return _find(search, reports.take(order), made_s[order], places_m, are_held)

    def _forget_before(self, received_s: float) -> None:
        count = int(self._reports["received_s"].searchsorted(received_s))
        self._reports, self._made_s = self._reports[count:], self._made_s[count:]


def _find(
    search: Search, reports: Table, made_s: Floats, places_m: Floats, are_held: AreHeld
) -> Iterator[Burst | None]:
    heard = recast(reports, DETECTION)
    heard["made_s"], until_s = made_s, made_s + LOOKS_S[-1] + 1
    starts, stops = made_s.searchsorted(until_s - KEPT_S), made_s.searchsorted(until_s)
    num_asked, is_first = 0, begin_runs(heard)
    num_runs = np.append(0, np.cumsum(is_first))
    is_sparse = (num_runs[stops] - num_runs[starts] <= MOST_AT_ONCE) & (stops - starts <= MOST_SCANNED)
    for first in np.flatnonzero((is_crowd := begin_crowds(made_s)) & is_first & is_sparse).tolist():
        start, stop, now_s = int(starts[first]), int(stops[first]), float(until_s[first])
        if stop > num_asked:
            new, num_asked = slice(max(start, num_asked), stop), stop
            heard["claimed"][new] = yield from are_held(reports[new], float(made_s[first]))
            yield None
        if not heard["claimed"][first]:
            yield search.burst_from(heard[start:stop], first - start, places_m, now_s - KEPT_S, now_s)
    num_asked = 0
    for now_s in (SPAN_S * np.unique(made_s[stops - starts > LEAST_NOISE] // SPAN_S) + AFTER_S).tolist():
        start, stop = made_s.searchsorted([now_s - KEPT_S, now_s]).tolist()
        if stop > num_asked:
            new, num_asked = slice(max(start, num_asked), stop), stop
            heard["claimed"][new] |= yield from are_held(reports[new], now_s - AFTER_S)
        yield from shots_in_noise(heard[start:stop], now_s - AFTER_S - SPAN_S, now_s - KEPT_S, places_m)
        yield None
    for from_s in (SPAN_S * np.unique(made_s[is_crowd & is_sparse] // SPAN_S)).tolist():
        now_s = from_s + SPAN_S + ACCOUNTED_S
        window = slice(*made_s.searchsorted([now_s - KEPT_S, now_s]))
        heard["owned"][window] = yield from are_held(reports[window], from_s)
        yield from account_for(heard[window], from_s, now_s - KEPT_S, now_s, places_m, search)
        yield None
