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
from soundfix.model.calibration import NO_ROW, Calibration, clock_sigma_s
from soundfix.model.report import HEARTBEAT_KIND, MAX_KINDS
from soundfix.model.tables import joined, recast, widened
from soundfix.site.epochs.epoch import Epoch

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
_FIRST_WEIGHT_S = 1800.0  # the site's mean rate counts for as much as watching the array for this long
_FIRST_KIND_SHARE = 1 / 3  # of strays that bear any one label, at first
_FIRST_KIND_WEIGHT = 30.0  # as if so many had been seen
# A shot has reached nearly all its hearers this long after the third. Thunder goes on to the whole site.
_SPREADING_S = 2.5
_MOST_HEARING_SHARE = 0.85  # of the neighbours; a shot that more of them hear is among dense arrays
_MOST_LATE_SHARE = 0.2  # of that shot's hearers come later
_MOST_HEARERS = 45  # of one shot, at the usual density of arrays
_VOLLEY_LATE_SHARE = 0.5  # of a volley's hearers come later, since its further shots reach a few more arrays
_STEEP_SINE = 0.4  # of an elevation; the tilt of an array seldom makes a sound on the ground seem so high
_MOST_STEEP_SHARE = 0.7  # of the hearers, which allows for flat arrays that guess at elevations
_LEAST_ALIKE_SHARE = 0.5  # of the labels; detectors disagree about a sound that they do not know
_SHARP_CLOCK_S = 0.25  # the locator makes use of a clock that is this sure
_SHARP_HEADING_RAD = 0.2  # and of such a heading
_AMPLE_HEARERS = 8  # with so many such arrays the locator finds any shot, so what it leaves is something else
_MOST_KEPT = 300  # detections, and one more for each hundred arrays; with more, the site is not quiet

_DETECTION = np.dtype(
    [
        ("id", "i8"),
        ("array", "i8"),
        ("kind", "i8"),
        ("made_s", "f8"),
        ("is_sharp", "?"),
        ("is_steep", "?"),
        ("looks", "i8"),
        ("waits_until_s", "f8"),  # it is of a burst that was still spreading
        ("claimed", "?"),
    ]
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
        self._aloft_s = -math.inf
        """When thunder or an aircraft was last heard. What follows at once is more of it."""
        self._strays, self._kinds, self._watched_s = np.zeros(0), np.zeros(MAX_KINDS), np.zeros(0)
        """Fading counts by array and by kind, and the time for which each array has been known."""

    @property
    def is_due(self) -> bool:
        """Whether `find` has anything to look at."""
        return len(self._recent) >= _LEAST_HEARERS and bool((self._looks() > self._recent["looks"]).any())

    def hear(self, reports: Table) -> None:
        """Take the next `REPORT` rows."""
        self._unread.append(reports)

    def advance(self, now_s: float, num_arrays: int, epoch: Epoch) -> None:
        """Read what was heard. Call it about once a second."""
        if math.isnan(self._now_s):
            self._since_s = self._now_s = now_s
        unread, self._unread, most = self._unread, [], _MOST_KEPT + num_arrays / 100
        is_whole = not unread or self._read(joined(*unread), epoch, most)
        count = int(self._recent["made_s"].searchsorted(now_s - _KEPT_S))
        if not is_whole or len(self._recent) - count > most:
            # A busy spell's detections are no background. As strays, they would hide shots for hours.
            count, self._since_s, self._recent = 0, now_s, self._recent[:0]
        old, self._recent = self._recent[:count], self._recent[count:]
        self._learn(old[~old["claimed"]], now_s - self._now_s, num_arrays)
        self._now_s = now_s

    def find(self, places_m: Floats, held: Container[int]) -> Iterator[Burst]:
        """Yield the new bursts. `places_m` is (arrays, 3), NaN if unknown. Events have the `held` reports."""
        recent, looks = self._recent, self._looks()
        due, recent["looks"] = np.flatnonzero(looks > recent["looks"]), looks
        recent["claimed"] |= [report_id in held for report_id in recent["id"].tolist()]
        for first in due.tolist():
            is_free = not recent["claimed"][first] and self._now_s > recent["waits_until_s"][first]
            if is_free and (burst := self._burst_from(first, places_m)):
                yield burst

    def _looks(self) -> Ints:
        """Return how many looks each recent detection should have had. One with no past awaits its future."""
        made_s, flank_s = self._recent["made_s"], _VOLLEY_S + _LEAST_FLANK_S
        has_flank = (made_s >= self._since_s + flank_s) | (made_s <= self._now_s - flank_s)
        return np.asarray(np.searchsorted(_LOOKS_S, self._now_s - made_s) * has_flank)

    def _read(self, reports: Table, epoch: Epoch, most: float) -> bool:
        """Keep the prompt detections. Return False, and keep none, if they alone are too many."""
        made_s = self._signs.read(reports)["made_s"]
        rows = np.flatnonzero(reports["kind"] != HEARTBEAT_KIND)
        if len(rows) > most:
            rows = rows[reports["received_s"][rows] > reports["received_s"][-1] - _KEPT_S]
        if len(rows) > most:
            return False
        detected = reports.take(rows)
        clock_rows, read_s = epoch.clock_index.read(detected)
        clock_rows[~(np.abs(read_s - made_s[rows]) < _WINDOW_S)] = NO_ROW
        earliest_s = np.fmin(read_s, detected["received_s"] - detected["age_s"])
        prompt = detected["received_s"] - np.minimum(earliest_s, made_s[rows]) < LONGEST_WAY_S
        new = recast(detected[prompt], _DETECTION)
        new["made_s"] = made_s[rows[prompt]]
        new["is_sharp"] = _are_sharp(detected[prompt], clock_rows[prompt], epoch.calibration)
        new["is_steep"] = ((detected["reliability"] > 0) & (detected["doa"][:, 2] > _STEEP_SINE))[prompt]
        # The first reports of a backlog pass for prompt ones if nothing earlier is known of their arrays.
        recent = joined(self._recent, new)
        recent = recent[~np.isin(recent["array"], reports["array"][np.isnan(made_s)])]
        self._recent = recent.take(np.argsort(recent["made_s"], kind="stable"))
        return True

    def _learn(self, strays: Table, span_s: float, num_arrays: int) -> None:
        kept, counts = math.exp(-span_s / _HABIT_S), np.bincount(strays["array"], minlength=num_arrays)
        self._strays = kept * widened(self._strays, num_arrays) + counts
        self._watched_s = widened(kept * self._watched_s + span_s, num_arrays)
        self._kinds = kept * self._kinds + np.bincount(strays["kind"], minlength=MAX_KINDS)

    def _usual_hz(self, num_flanking: int) -> Floats:
        """Return each array's rate of strays. Until it has shown its own, it has the site's, taken high."""
        counted_s = (self._watched_s - _KEPT_S).clip(_LEAST_FLANK_S)
        total = self._strays.sum() + num_flanking
        mean_hz = (total + math.sqrt(total) + 1) / counted_s.sum()
        return np.asarray((self._strays + mean_hz * _FIRST_WEIGHT_S) / (counted_s + _FIRST_WEIGHT_S))

    def _burst_from(self, first: int, places_m: Floats) -> Burst | None:
        recent = self._recent
        after_s, place_m = recent["made_s"] - recent["made_s"][first], places_m[recent["array"][first]]
        near = _near(places_m[recent["array"]], place_m)
        following = near & ~recent["claimed"] & (after_s >= 0)
        so_far = recent[following][np.sort(np.unique(recent["array"][following], return_index=True)[1])]
        firsts = so_far[so_far["made_s"] <= recent["made_s"][first] + _WINDOW_S]
        if len(firsts) < _LEAST_HEARERS:
            return None
        flank = recent["array"][near & (np.abs(after_s) > _VOLLEY_S)]
        kind = int(np.bincount(firsts["kind"]).argmax())
        neighbours = _near(places_m, place_m)
        if self._chance_hz(firsts, kind, flank, neighbours) > _FALSE_BURSTS_HZ:
            return None
        spread_s = so_far["made_s"] - firsts["made_s"][_LEAST_HEARERS - 1]
        second_look_s = firsts["made_s"][0] + _LOOKS_S[1]
        if self._now_s <= second_look_s and (spread_s > _SPREADING_S).sum() >= _LEAST_HEARERS:
            recent["waits_until_s"][following] = second_look_s
            return None
        if _is_aloft(so_far, spread_s, int(neighbours.sum())):
            self._aloft_s = firsts["made_s"][0]
        if firsts["made_s"][0] < self._aloft_s + _VOLLEY_S or _is_no_shot(firsts, kind):
            recent["claimed"] |= following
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
        made_s, from_s = firsts["made_s"][0], max(self._since_s, self._now_s - _KEPT_S)
        flank_s = max(made_s - _VOLLEY_S - from_s, 0.0) + max(self._now_s - made_s - _VOLLEY_S, 0.0)
        recent_hz = np.bincount(flank[_CHANCE_STRAYS:], minlength=len(near)) / max(flank_s, _LEAST_FLANK_S)
        # An array counts once in a window, however often it reports.
        expected = float(
            -np.expm1(-np.maximum(self._usual_hz(len(flank)), recent_hz)[near] * _WINDOW_S).sum()
        )
        share = (self._kinds[kind] + _FIRST_KIND_SHARE * _FIRST_KIND_WEIGHT) / (
            self._kinds.sum() + _FIRST_KIND_WEIGHT
        )
        as_many = pdtrc(len(firsts) - 2, expected)
        as_alike = bdtrc(np.count_nonzero(firsts["kind"] == kind) - 1, len(firsts), share)
        return float(expected / _WINDOW_S * len(near) / near.sum() * as_many * as_alike)


def _is_aloft(hearers: Table, spread_s: Floats, num_neighbours: int) -> bool:
    """Return whether a sound came from above, or went on further than a shot does. Each array has one row."""
    late_share = (spread_s > _SPREADING_S).mean()
    is_wide = len(hearers) > _MOST_HEARERS and late_share > _VOLLEY_LATE_SHARE
    fills_site = len(hearers) > _MOST_HEARING_SHARE * num_neighbours and late_share > _MOST_LATE_SHARE
    return bool(is_wide or fills_site or hearers["is_steep"].mean() > _MOST_STEEP_SHARE)


def _is_no_shot(hearers: Table, kind: int) -> bool:
    """Return whether the detectors disagree about a sound, or the locator could have placed it."""
    could_locate = hearers["is_sharp"].sum() >= max(_AMPLE_HEARERS, len(hearers) / 2)
    return bool(could_locate or (hearers["kind"] == kind).mean() < _LEAST_ALIKE_SHARE)


def _are_sharp(reports: Table, clock_rows: Ints, calibration: Calibration) -> Mask:
    """Return which reports have a time and a direction that the locator can use."""
    sharp = (clock_rows != NO_ROW) & (reports["reliability"] > 0)
    clocks = calibration.clocks[clock_rows[sharp]]
    aimed = calibration.placements["heading_sigma_rad"][clocks["placement"]] < _SHARP_HEADING_RAD
    sharp[sharp] = (
        aimed & ~clocks["rough"] & (clock_sigma_s(clocks, reports["array_time_s"][sharp]) < _SHARP_CLOCK_S)
    )
    return np.asarray(sharp)


def _near(places_m: Floats, place_m: Floats) -> Mask:
    """An array with no place may be near any other."""
    return np.asarray(~(np.linalg.norm(places_m - place_m, axis=1) > _REACH_M))
