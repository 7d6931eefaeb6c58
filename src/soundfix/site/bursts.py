"""Finds sounds with no map and no clocks: as bursts of detections that strays would hardly ever make.

A burst is judged against the site's own background, of the last hours and of the last half minute. So it
stands out in a quiet forest, and not in rain or in busy traffic. Where arrays have places on the Earth, only
neighbours count together. Times are on the clock of `received_s`.
"""

import math
from collections.abc import Container, Iterator
from typing import NamedTuple

import numpy as np
from scipy.special import bdtrc, pdtrc

from soundfix.calibrate.signs import Signs
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import ClockIndex
from soundfix.model.report import HEARTBEAT_KIND, MAX_KINDS
from soundfix.model.tables import joined, recast, widened

LONGEST_WAY_S = 10.0
"""A report that the radio has held for longer is left out, so a burst's time is always near its receipts."""
_WINDOW_S = 3.5  # sound crosses the range of hearing in less than this, with a radio's own delay added
_LOOKS_S = (4.5, 7.0, 12.0)  # after a detection; the later looks have the reports of a slow radio too
_REACH_M = 2000.0  # between two arrays that hear one sound
_LEAST_HEARERS = 3
_FALSE_BURSTS_HZ = 0.001 / 86_400  # strays may make a burst of any one size this often
_KEPT_S = 30.0
_VOLLEY_S = 12.0  # detections this near a burst may be of the same volley, and are not its background
_LEAST_FLANK_S = 5.0  # of listening, further off than that, before a burst can be told from steady traffic
_CHANCE_STRAYS = 2  # so many in the last half minute show no rise of the background
_HABIT_S = 6 * 3600.0  # the memory of each array's rate of strays
_FIRST_STRAY_HZ = 20 / 86_400  # taken for that rate at first
_FIRST_WEIGHT_S = 1800.0  # as if it had been watched for this long
_FIRST_KIND_SHARE = 1 / 3  # of strays that bear any one label, at first
_FIRST_KIND_WEIGHT = 30.0  # as if so many had been seen
_MOST_KEPT = 300  # detections, and one more for each hundred arrays; with more, the site is not quiet

_DETECTION = np.dtype(
    [("id", "i8"), ("array", "i8"), ("kind", "i8"), ("made_s", "f8"), ("looks", "i8"), ("claimed", "?")]
)


class Burst(NamedTuple):
    """Detections that are nearly sure to be of a sound, or of a volley."""

    report_ids: list[int]
    """Rising."""
    earlier_ids: list[int]
    """The neighbours' other detections of that moment and just before, which are of bursts or events."""
    hearers: Ints
    """In the order in which they heard it."""
    kind: int
    heard_s: float
    """When the median hearer did."""


class Bursts:
    """Listens on every core, so that a new leader knows the background. Only the leader's `find` any."""

    def __init__(self) -> None:
        self._signs = Signs()
        self._unread: list[Table] = []
        self._recent = np.zeros(0, _DETECTION)
        """In order of `made_s`."""
        self._since_s = self._now_s = math.nan
        """From when `_recent` has missed nothing, and up to when."""
        self._strays, self._kinds, self._watched_s = np.zeros(0), np.zeros(MAX_KINDS), 0.0
        """Fading counts by array and by kind, and the time in which they came."""

    @property
    def is_due(self) -> bool:
        """Whether `find` has anything to look at."""
        return len(self._recent) >= _LEAST_HEARERS and bool((self._looks() > self._recent["looks"]).any())

    def hear(self, reports: Table) -> None:
        """Take the next `REPORT` rows."""
        self._unread.append(reports)

    def advance(self, now_s: float, num_arrays: int, clocks: ClockIndex) -> None:
        """Read what was heard. Call it about once a second."""
        if math.isnan(self._now_s):
            self._since_s = self._now_s = now_s
        unread, self._unread, most = self._unread, [], _MOST_KEPT + num_arrays / 100
        is_whole = not unread or self._read(joined(*unread), clocks, most)
        count = int(self._recent["made_s"].searchsorted(now_s - _KEPT_S))
        if not is_whole or len(self._recent) - count > most:
            count, self._since_s = len(self._recent), now_s
        old, self._recent = self._recent[:count], self._recent[count:]
        self._learn(old[~old["claimed"]], now_s - self._now_s, num_arrays)
        self._now_s = now_s

    def find(self, places_m: Floats, held: Container[int]) -> Iterator[Burst]:
        """Yield the new bursts. `places_m` is (arrays, 3), NaN if unknown. Events have the `held` reports."""
        recent, looks = self._recent, self._looks()
        due, recent["looks"] = np.flatnonzero(looks > recent["looks"]), looks
        recent["claimed"] |= [report_id in held for report_id in recent["id"].tolist()]
        for first in due.tolist():
            if not recent["claimed"][first] and (burst := self._burst_from(first, places_m)):
                yield burst

    def _looks(self) -> Ints:
        """Return how many looks each recent detection should have had. One with no past awaits its future."""
        made_s, flank_s = self._recent["made_s"], _VOLLEY_S + _LEAST_FLANK_S
        has_flank = (made_s >= self._since_s + flank_s) | (made_s <= self._now_s - flank_s)
        return np.asarray(np.searchsorted(_LOOKS_S, self._now_s - made_s) * has_flank)

    def _read(self, reports: Table, clocks: ClockIndex, most: float) -> bool:
        """Keep the prompt detections. Return False, and keep none, if they alone are too many."""
        made_s = self._signs.read(reports)["made_s"]
        rows = np.flatnonzero(reports["kind"] != HEARTBEAT_KIND)
        rows = (
            rows[reports["received_s"][rows] > reports["received_s"][-1] - _KEPT_S]
            if len(rows) > most
            else rows
        )
        if len(rows) > most:
            return False
        detected = reports.take(rows)
        earliest_s = np.fmin(clocks.read(detected)[1], detected["received_s"] - detected["age_s"])
        prompt = detected["received_s"] - np.minimum(earliest_s, made_s[rows]) < LONGEST_WAY_S
        new = recast(detected[prompt], _DETECTION)
        new["made_s"] = made_s[rows[prompt]]
        # The first reports of a backlog pass for prompt ones if nothing earlier is known of their arrays.
        recent = joined(self._recent, new)
        recent = recent[~np.isin(recent["array"], reports["array"][np.isnan(made_s)])]
        self._recent = recent.take(np.argsort(recent["made_s"], kind="stable"))
        return True

    def _learn(self, strays: Table, span_s: float, num_arrays: int) -> None:
        kept = math.exp(-span_s / _HABIT_S)
        self._strays = kept * widened(self._strays, num_arrays) + np.bincount(
            strays["array"], minlength=num_arrays
        )
        self._kinds = kept * self._kinds + np.bincount(strays["kind"], minlength=MAX_KINDS)
        self._watched_s = kept * self._watched_s + span_s

    def _burst_from(self, first: int, places_m: Floats) -> Burst | None:
        recent = self._recent
        after_s, place_m = recent["made_s"] - recent["made_s"][first], places_m[recent["array"][first]]
        near = _near(places_m[recent["array"]], place_m)
        following = near & ~recent["claimed"] & (after_s >= 0)
        window = recent[following & (after_s <= _WINDOW_S)]
        firsts = window[np.sort(np.unique(window["array"], return_index=True)[1])]
        if len(firsts) < _LEAST_HEARERS:
            return None
        flank = recent["array"][near & (np.abs(after_s) > _VOLLEY_S)]
        kind = int(np.bincount(firsts["kind"]).argmax())
        if self._chance_hz(firsts, kind, flank, _near(places_m, place_m)) > _FALSE_BURSTS_HZ:
            return None
        # The first may be a stray, which leaves part of the sound outside the window.
        heard_s = float(np.median(firsts["made_s"]))
        members = following & (recent["made_s"] <= heard_s + _WINDOW_S)
        earlier = near & recent["claimed"] & (after_s > -2 * _WINDOW_S) & (after_s <= _WINDOW_S)
        recent["claimed"] |= members
        return Burst(
            sorted(recent["id"][members].tolist()),
            recent["id"][earlier].tolist(),
            firsts["array"],
            kind,
            heard_s,
        )

    def _chance_hz(self, firsts: Table, kind: int, flank: Ints, near: Mask) -> float:
        """Return how often strays would give as many neighbours at once, with as many of one kind."""
        usual_hz = (self._strays + _FIRST_STRAY_HZ * _FIRST_WEIGHT_S) / (self._watched_s + _FIRST_WEIGHT_S)
        made_s, from_s = firsts["made_s"][0], max(self._since_s, self._now_s - _KEPT_S)
        flank_s = max(made_s - _VOLLEY_S - from_s, 0.0) + max(self._now_s - made_s - _VOLLEY_S, 0.0)
        recent_hz = np.bincount(flank[_CHANCE_STRAYS:], minlength=len(near)) / max(flank_s, _LEAST_FLANK_S)
        # An array counts once in a window, however often it reports.
        expected = float(-np.expm1(-np.maximum(usual_hz, recent_hz)[near] * _WINDOW_S).sum())
        share = (self._kinds[kind] + _FIRST_KIND_SHARE * _FIRST_KIND_WEIGHT) / (
            self._kinds.sum() + _FIRST_KIND_WEIGHT
        )
        as_many = pdtrc(len(firsts) - 2, expected)
        as_alike = bdtrc(np.count_nonzero(firsts["kind"] == kind) - 1, len(firsts), share)
        return float(expected / _WINDOW_S * len(near) / near.sum() * as_many * as_alike)


def _near(places_m: Floats, place_m: Floats) -> Mask:
    """An array with no place may be near any other."""
    return np.asarray(~(np.linalg.norm(places_m - place_m, axis=1) > _REACH_M))
