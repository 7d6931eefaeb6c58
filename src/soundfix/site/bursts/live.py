"""Dates each detection by its receipt, and finds the bursts among those that came promptly.

Times are on the clock of `received_s`.
"""

import math
from collections.abc import Callable, Container, Iterator

import numpy as np

from soundfix.calibrate.signs import Signs
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.report import CHAINSAW_KIND, HEARTBEAT_KIND
from soundfix.model.tables import joined, recast, widened
from soundfix.site.bursts.background import KEPT_S, Background
from soundfix.site.bursts.backlog import MOST_AT_ONCE, MOST_SCANNED, Backlog
from soundfix.site.bursts.leftovers import ACCOUNTED_S, account_for
from soundfix.site.bursts.scan import AFTER_S, LEAST_PAST_S, SPAN_S, shots_in_noise
from soundfix.site.bursts.search import (
    DETECTION,
    LEAST_FLANK_S,
    LEAST_HEARERS,
    LEAST_NOISE,
    LOOKS_S,
    SAW_REPORTS,
    VOLLEY_S,
    Burst,
    Role,
    Search,
    are_rumbles,
    begin_crowds,
    begin_runs,
    count_saws,
)
from soundfix.site.bursts.steady_saws import SAW_GAP_S, steady_saws
from soundfix.site.bursts.traffic import Traffic
from soundfix.site.epochs.epoch import Epoch

LONGEST_WAY_S = 10.0
"""A report that the radio has held for longer goes to the backlog, so a live burst is near its receipts."""
_MOST_ROUNDS = 5  # Quick fire may multiply a sparse site's detections by so many.
_STEADY_S = 30.0  # A queue that is being sent gains on the present within this.

# For each array: its boot, and since when its reports have neither gained on the present nor changed boots.
_LINK = np.dtype([("boot", "i8"), ("since_s", "f8")])


class Bursts:
    """Listens on every core, so that a new leader knows the background. Only the leader's `find` any."""

    def __init__(self) -> None:
        self._signs, self._links, self._background = Signs(), np.zeros(0, _LINK), Background()
        self._search, self.backlog = Search(self._background), Backlog(self._background)
        self._unread: list[Table] = []
        self._recent = np.zeros(0, DETECTION)
        """In order of `made_s`."""
        self._since_s = self._now_s = math.nan
        """From when `_recent` has missed nothing, and up to when."""
        self._scanned_s = -math.inf
        """Shots in noise have been sought up to this time."""
        self._accounted_s = self._sawed_s = -math.inf
        """The last account has got so far, and last looked for saws then."""
        self._traffic = Traffic()
        self.missed_ids = range(0)
        """Those of the detections that the last `advance` has dropped before they had their last look."""

    @property
    def is_due(self) -> bool:
        """Whether `find` has anything to look at."""
        if len(self._recent) < LEAST_HEARERS:
            return False
        has_look = self.is_sparse and (self._looks() > self._recent["looks"]).any()
        return bool(has_look or len(self._scans_s()) or len(self._accounts_s()) or self._has_saws)

    @property
    def is_sparse(self) -> bool:
        """Whether there is time to look at each detection. Quick fire counts once at each array."""
        return self._are_few(begin_runs)

    def _are_few(self, count: Callable[[Table], Mask]) -> bool:
        """Return whether the recent detections are few, if only some of them count."""
        most, recent = MOST_AT_ONCE + len(self._background.present_hz) / 100, self._recent
        if self._traffic.is_heavy or len(recent) > _MOST_ROUNDS * most:
            return False
        return bool(len(recent) <= most or count(recent).sum() <= most)

    def hear(self, reports: Table) -> None:
        """Take the next `REPORT` rows."""
        self._unread.append(reports)

    def advance(self, now_s: float, num_arrays: int, epoch: Epoch) -> None:
        """Read what was heard. Call it about once a second."""
        if math.isnan(self._now_s):
            self._since_s = self._now_s = now_s
        if num_arrays > len(self._links):
            self._links = widened(self._links, 2 * num_arrays)
        unread, self._unread = self._unread, []
        was_heavy = self._traffic.is_heavy
        self._traffic.advance(now_s, num_arrays)
        is_whole = not unread or self._read(joined(*unread), epoch)
        count = int(self._recent["made_s"].searchsorted(now_s - KEPT_S))
        if not is_whole or len(self._recent) - count > MOST_SCANNED or was_heavy != self._traffic.is_heavy:
            count, self._since_s = len(self._recent), now_s
        old, self._recent = self._recent[:count], self._recent[count:]
        is_owed = (old["made_s"] >= self._accounted_s) & ~old["owned"]
        ids = old["id"][is_owed]
        is_missed = self._since_s < now_s and begin_crowds(old["made_s"][is_owed]).any()
        self.missed_ids = range(ids.min(), ids.max() + 1) if is_missed else range(0)
        self._background.learn(old.compress(~old["claimed"]), max(now_s - self._now_s, 0.0), num_arrays)
        self.backlog.advance(now_s)
        self._now_s = now_s

    def find(self, places_m: Floats, held: Container[int]) -> Iterator[Burst]:
        """Yield the new bursts. `places_m` is (arrays, 3), NaN if unknown. Events have the `held` reports."""
        recent, looks, since_s = self._recent, self._looks(), max(self._since_s, self._now_s - KEPT_S)
        due, recent["looks"] = np.flatnonzero(looks > recent["looks"]), looks
        free = np.flatnonzero(~recent["claimed"])
        recent["claimed"][free] = recent["owned"][free] = [
            each in held for each in recent["id"][free].tolist()
        ]
        for first in due[begin_runs(recent)[due]].tolist() if (is_sparse := self.is_sparse) else ():
            if burst := self._search.burst_from(recent, first, places_m, since_s, self._now_s):
                yield burst
        for from_s in self._scans_s().tolist():
            self._scanned_s = from_s + SPAN_S
            yield from shots_in_noise(recent, from_s, since_s, places_m)
        for from_s in self._accounts_s().tolist():
            self._accounted_s = from_s + SPAN_S
            # The account takes saws out, so they do not make a site too busy for it.
            is_whole = is_sparse or self._are_few(lambda heard: count_saws(heard) < SAW_REPORTS)
            rows = np.arange(len(recent)) if is_whole else np.flatnonzero(self._traffic.are_calm(recent))
            calm = recent.take(rows)
            calm["owned"] = [each in held for each in calm["id"].tolist()]
            for burst in account_for(calm, from_s, since_s, self._now_s, places_m, self._search):
                # Calm arrays alone do not show all the shots that their leftovers may be of.
                if is_whole or burst.role != Role.BESIDE:
                    yield burst
            calm["claimed"] |= calm["accounted"]
            recent[rows] = calm
        if self._has_saws:
            self._sawed_s = self._now_s
            recent["owned"] = [each in held for each in recent["id"].tolist()]
            for burst in steady_saws(recent, self._now_s, places_m):
                yield burst._replace(is_crowded=not is_sparse)

    @property
    def _has_saws(self) -> bool:
        """Whether it is time to look for saws that go on."""
        is_due = self._now_s >= self._sawed_s + SAW_GAP_S
        return bool(is_due and np.count_nonzero(self._recent["kind"] == CHAINSAW_KIND) > LEAST_NOISE)

    def _accounts_s(self) -> Floats:
        """Return the starts of the spans that have detections, and are ready for the last account."""
        made_s = self._recent["made_s"]
        starts_s = SPAN_S * np.unique(
            made_s[slice(*made_s.searchsorted([self._accounted_s, self._now_s]))] // SPAN_S
        )
        flank_s = VOLLEY_S + LEAST_FLANK_S
        wait_s = SPAN_S + np.where(starts_s >= self._since_s + flank_s, ACCOUNTED_S, flank_s)
        return np.asarray(starts_s[np.logical_and.accumulate(starts_s + wait_s <= self._now_s)])

    def _scans_s(self) -> Floats:
        """Return the starts of the spans that are ready to be scanned for shots in noise."""
        if len(self._recent) <= LEAST_NOISE or self._traffic.is_heavy:
            return np.zeros(0)
        from_s = max(self._scanned_s, max(self._since_s, self._now_s - KEPT_S) + LEAST_PAST_S)
        return np.arange(from_s, self._now_s - SPAN_S - AFTER_S, SPAN_S)

    def _looks(self) -> Ints:
        """Return how many looks each recent detection should have had. One with no past awaits its future."""
        made_s, flank_s = self._recent["made_s"], VOLLEY_S + LEAST_FLANK_S
        has_flank = (made_s >= self._since_s + flank_s) | (made_s <= self._now_s - flank_s)
        return np.asarray(np.searchsorted(LOOKS_S, self._now_s - made_s) * has_flank)

    def _read(self, reports: Table, epoch: Epoch) -> bool:
        """Keep the detections. Return False, and keep none, if the prompt ones alone are too many."""
        received_s, signed_s = reports["received_s"], self._signs.read(reports)["made_s"]
        is_aged = reports["age_s"] >= LONGEST_WAY_S
        made_s = np.fmin(signed_s, received_s - reports["age_s"] * is_aged)
        is_steady, is_held = (
            self._are_steady(reports, np.isnan(signed_s)),
            received_s - made_s >= LONGEST_WAY_S,
        )
        rows = np.flatnonzero(reports["kind"] != HEARTBEAT_KIND)
        is_prompt = ~is_held[rows] & ~np.isnan(signed_s[rows])
        self._traffic.count(reports["array"][rows[is_prompt]], received_s[rows[is_prompt]])
        if self._traffic.is_heavy:
            is_kept = ~self._traffic.are_busy(reports["array"][rows])
            rows, is_prompt = rows[is_kept], is_prompt[is_kept]
        if np.count_nonzero(received_s[rows[is_prompt]] > received_s[-1] - KEPT_S) > MOST_SCANNED:
            return False
        detected = reports.take(rows)
        is_prompt &= ~(received_s[rows] - epoch.clock_index.read(detected)[1] >= LONGEST_WAY_S)
        new, late = recast(detected.compress(is_prompt), DETECTION), rows[~is_prompt]
        new["made_s"] = made_s[rows[is_prompt]]
        self.backlog.add(detected.compress(~is_prompt), np.where(is_steady | is_aged, made_s, np.nan)[late])
        self.backlog.date(reports, is_steady & ~is_held)
        # The first reports of a backlog pass for prompt ones if nothing earlier is known of their arrays.
        recent = joined(self._recent, new)
        recent = recent.compress(~np.isin(recent["array"], reports["array"][np.isnan(signed_s)]))
        recent = recent.compress(~are_rumbles(recent, recent["made_s"]))
        self._recent = recent.take(np.argsort(recent["made_s"], kind="stable"))
        return True

    def _are_steady(self, reports: Table, has_gained: Mask) -> Mask:
        """Return which reports' arrays have lately kept pace with the present, as those in a queue do not."""
        links, arrays = self._links, reports["array"]
        rows = np.flatnonzero(
            has_gained | (links["boot"][arrays] != reports["boot"]) | (links["since_s"][arrays] == 0)
        )
        links["boot"][arrays[rows]], links["since_s"][arrays[rows]] = (
            reports["boot"][rows],
            reports["received_s"][rows],
        )
        return np.asarray(reports["received_s"] > links["since_s"][arrays] + _STEADY_S)
