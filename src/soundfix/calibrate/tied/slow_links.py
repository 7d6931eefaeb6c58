"""Finds the arrays whose link has always been slower than the others', which no receipt can show.

Their clocks are late by that link's delay, so the onsets of a sound that both groups heard fall into two
clusters. An echo or a second shot can do that once. But only a link does it with the same gap, for the same
arrays, and from several spots. Each later sound then sorts its hearers, by those of them that are sorted.
"""

from collections import deque
from typing import NamedTuple

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.resect.search import pile_sizes
from soundfix.calibrate.state.association import Association
from soundfix.calibrate.tied.errors import compare
from soundfix.calibrate.tied.evidence import TIME, Evidence
from soundfix.calibrate.tied.receipts import Receipts
from soundfix.calibrate.tied.surroundings import are_onsets
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW

_SOUNDS = 40  # So many of the newest are remembered.
_LEAST_GAP_S = 0.6  # The locator blends closer clusters, and the stations' own lags take up the gap.
_MOST_GAP_S = 4.0  # Later reports may not have come when their sound is learned from.
_CLUSTER_S = 0.25  # A rough fix and the arrays' own lags put an onset this far from its cluster's middle.
_EARSHOT_HALF_RANGES = 1.5
_LEAST_ARRAYS = 3  # of a cluster
_CLUSTERED_SHARE = 0.75  # Two clusters hold this share of a sound's onsets, unlike a rifle's cracks.
_SPOT_M = 150.0  # Sounds that are nearer to each other may share their echoes.
_LEAST_WITNESSES = 2  # So many arrays show that a cluster is on one link.
_MAJORITY = 2  # A claim needs over so many times the support of its opposite.
_AGREEING_SOUNDS = 2
_NEIGHBOURS = 3
_RINGS = 4  # The arrays that each pass sorts tell the links of the sounds for the next.


class _Onsets(NamedTuple):
    """One sound's hearers, and how much later than its largest cluster each was, by its receipts alone."""

    xy_m: complex
    arrays: Ints
    late_s: Floats

    def near(self, late_s: float) -> Ints:
        return np.asarray(self.arrays[np.abs(self.late_s - late_s) < _CLUSTER_S])

    def split_s(self) -> float:
        """Return how much later its second cluster is, or NaN if it does not fall into two."""
        others_s = self.late_s[np.abs(self.late_s) > _LEAST_GAP_S - _CLUSTER_S]
        if len(others_s) < _LEAST_ARRAYS or abs(split_s := _middle_s(others_s)) < _LEAST_GAP_S:
            return np.nan
        sizes = len(self.near(0.0)), len(self.near(split_s))
        is_split = min(sizes) >= _LEAST_ARRAYS and sum(sizes) >= _CLUSTERED_SHARE * len(self.arrays)
        return split_s if is_split else np.nan


class SlowLinks:
    """Keeps the onsets of the newest sounds. What it finds is stored as the runs' `link_s`."""

    def __init__(self, evidence: Evidence, receipts: Receipts) -> None:
        self._evidence, self._receipts, self._heard = evidence, receipts, deque[_Onsets](maxlen=_SOUNDS)

    def note(self, sounds: Table, around: Association, speed_mps: float) -> None:
        """Take some located sounds, and all the reports of about their time."""
        stations, runs = self._standing(), self._unstepped()
        rows = np.flatnonzero(around.matches["clock"] != NO_ROW)
        stations = stations[np.isin(stations["array"], runs["array"])]
        rows = rows[are_onsets(around.reports["array"][rows], around.matches["site_time_s"][rows])]
        rows = rows[np.isin(around.reports["array"][rows], stations["array"])]
        arrays = around.reports["array"][rows].astype(np.int64)
        own = stations[stations["array"].searchsorted(arrays)]
        taken_off_s = own["lag_s"] + runs["link_s"][runs["array"].searchsorted(arrays)]
        for sound in sounds:
            ranges_m = np.linalg.norm(own["position_m"] - sound["position_m"], axis=1)
            late_s = around.matches["site_time_s"][rows] - sound["time_s"] - ranges_m / speed_mps
            near = np.abs(late_s) < _MOST_GAP_S
            near &= ranges_m < _EARSHOT_HALF_RANGES * self._evidence.noise.half_range_m[sound["kind"]]
            if near.any():
                late_s = (late_s + taken_off_s)[near]
                xy_m = complex(*sound["position_m"][:2])
                self._heard.append(_Onsets(xy_m, arrays[near], late_s - _middle_s(late_s)))

    def sort(self) -> bool:
        """Give each array the delay of the link that it seems to be on. Return whether any has changed."""
        runs = self._unstepped()
        was_slow = np.zeros(int(self._receipts.runs["array"].max()) + 1, bool)
        was_slow[runs["array"]] = runs["link_s"] > _LEAST_GAP_S
        known_s = runs["link_s"][was_slow[runs["array"]]]
        if not (gap_s := float(np.median(known_s)) if len(known_s) else self._repeated_gap_s(len(was_slow))):
            return False
        is_slow = self._with_guesses(_are_slow(list(self._heard), gap_s, was_slow))
        if has_recovered := self._has_recovered(is_slow):
            is_slow[:] = False
            self._heard.clear()
        if not len(runs := runs[(is_slow != was_slow)[runs["array"]] & ~runs["stored"]]):
            return False
        slower_s = np.zeros(len(was_slow))
        slower_s[runs["array"]] = gap_s * is_slow[runs["array"]] - runs["link_s"]
        self._redate(slower_s, runs if has_recovered else self._receipts.runs)
        return True

    def _has_recovered(self, is_slow: Mask) -> bool:
        """Return whether the groups agreed in the last sounds that both heard. A reboot can hide that."""
        shared = [each for each in self._heard if _are_mixed(is_slow[each.arrays])][-_AGREEING_SOUNDS:]
        agreed = [_are_mixed(is_slow[each.near(0.0)]) and np.isnan(each.split_s()) for each in shared]
        return sum(agreed) == _AGREEING_SOUNDS

    def _with_guesses(self, is_slow: Mask) -> Mask:
        """Put each array that has heard nothing yet on the slow link, if all its nearest hearers are."""
        stations = self._standing()
        heard = np.concatenate([self._evidence.seen["array"], *(each.arrays for each in self._heard)])
        has_heard = np.isin(stations["array"], heard)
        hearers, others = stations[has_heard], stations[~has_heard]
        if len(hearers) >= _NEIGHBOURS:
            nearest = KDTree(hearers["position_m"]).query(others["position_m"], _NEIGHBOURS)[1]
            is_slow[others["array"]] = is_slow[hearers["array"][nearest]].all(axis=1)
        return is_slow

    def _standing(self) -> Table:
        """Return the present stations that have places, in order of array."""
        stations = self._evidence.stations
        return np.asarray(stations[stations["placed"] & (stations["until_s"] == np.inf)])

    def _unstepped(self) -> Table:
        """Return, in order of array, the present runs that no step began. `links.py` judges the others."""
        rows = self._receipts.present(int(self._receipts.runs["array"].max()) + 1)
        runs = self._receipts.runs[rows[rows != NO_ROW]]
        return np.asarray(runs[runs["step_s"] == 0])

    def _repeated_gap_s(self, num_arrays: int) -> float:
        """Return the gap by which sounds from several spots split the same arrays alike, or 0."""
        splits_s = np.array([each.split_s() for each in self._heard])
        if not (are_split := np.isfinite(splits_s)).any():
            return 0.0
        gap_s, spots = _middle_s(np.abs(splits_s[are_split])), list[complex]()
        counts = np.zeros((2, num_arrays), np.int64)
        for each, split_s in zip(self._heard, splits_s.tolist(), strict=True):
            if abs(abs(split_s) - gap_s) < _CLUSTER_S and all(abs(each.xy_m - at) > _SPOT_M for at in spots):
                spots.append(each.xy_m)
                counts[0, each.near(min(split_s, 0.0))] += 1
                counts[1, each.near(max(split_s, 0.0))] += 1
        groups = counts > counts[::-1]
        repeats, conflicts = (groups & (counts > 1)).sum(axis=1).min(), counts.all(axis=0).sum()
        # A sound in which the two groups agreed speaks against a link, and for a step or a volley.
        num_joint = sum(
            groups[:, each.near(0.0)].sum(axis=1).min() >= _LEAST_WITNESSES for each in self._heard
        )
        is_link = repeats >= _LEAST_WITNESSES + conflicts and len(spots) > _MAJORITY * num_joint
        return gap_s if is_link else 0.0

    def _redate(self, slower_s: Floats, boots: Table) -> None:
        """Add a delay to each array's link in the boots of some runs, and date the kept sounds again."""
        evidence, runs = self._evidence, self._receipts.runs
        rows = np.flatnonzero((slower_s[runs["array"]] != 0) & ~runs["stored"] & _are_of(runs, boots))
        self._receipts.set_links(rows, runs["link_s"][rows] + slower_s[runs["array"][rows]])
        seen, stations = evidence.seen, evidence.stations
        seen["lead_s"] += slower_s[seen["array"]] * _are_of(seen, boots)
        # The lags may have taken up part of the gap, on either side of it, so they are learned again.
        stations["lag_s"] = stations["usual_lag_s"] = 0.0
        evidence.spreads.lag_sigma_s = self._receipts.first_lag_sigma_s
        rows = np.flatnonzero(stations["placed"][seen["station"]])
        late_s = -compare(evidence, rows).errors[:, TIME]
        for sound in np.unique(seen["sound"][rows]).tolist():
            evidence.sounds["time_s"][sound] += _middle_s(late_s[seen["sound"][rows] == sound])


def _are_of(rows: Table, boots: Table) -> Mask:
    """Return the rows that have the array and the boot of one of the others."""
    return np.isin(rows["array"] + 1j * rows["boot"], boots["array"] + 1j * boots["boot"])


def _are_mixed(is_slow: Mask) -> bool:
    """Return whether some arrays include witnesses on both links."""
    return bool(min(is_slow.sum(), (~is_slow).sum()) >= _LEAST_WITNESSES)


def _middle_s(times_s: Floats) -> float:
    """Return the middle of the largest cluster."""
    apart_s = times_s - times_s[pile_sizes(times_s, _CLUSTER_S).argmax()]
    return float(np.median(times_s[np.abs(apart_s) <= _CLUSTER_S]))


def _are_slow(heard: list[_Onsets], gap_s: float, was_slow: Mask) -> Mask:
    """Return, by array, whether more sounds put it on the slow link than on the fast one."""
    votes = was_slow / 2
    for _ in range(_RINGS):
        signs, votes = np.sign(votes), was_slow / 2
        for each in heard:
            early, middle, late = (each.near(side * gap_s) for side in (-1, 0, 1))
            for_slow = len(early) + int(np.count_nonzero(signs[middle] > 0))
            for_fast = len(late) + int(np.count_nonzero(signs[middle] < 0))
            if for_slow >= max(_LEAST_WITNESSES, _MAJORITY * for_fast + 1):
                votes[early] -= 1
                votes[middle] += 1
            elif for_fast >= max(_LEAST_WITNESSES, _MAJORITY * for_slow + 1):
                votes[middle] -= 1
                votes[late] += 1
    return np.asarray(votes > 0)
