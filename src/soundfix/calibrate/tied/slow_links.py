"""Finds the arrays whose link has always been slower than the others', which no receipt can show.

Their clocks are late by that link's delay, so the onsets of a sound fall into one cluster for each link. An
echo or a second shot can do that once. But only links do it with the same gaps, for the same arrays, and from
several spots. Each later sound then sorts its hearers, by those of them that are sorted.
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
_CLUSTERED_SHARE = 0.75  # Clusters hold this share of a sound's onsets, unlike a rifle's cracks.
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

    def clusters_s(self) -> list[float]:
        """Return the middles of its clusters, or none if many of its onsets lie between them."""
        middles_s, left_s, count = list[float](), self.late_s, 0
        while len(left_s) and len(near := self.near(middle_s := _middle_s(left_s))) >= _LEAST_ARRAYS:
            if all(abs(middle_s - each) >= _LEAST_GAP_S for each in middles_s):
                middles_s, count = [*middles_s, middle_s], count + len(near)
            left_s = left_s[np.abs(left_s - middle_s) > _CLUSTER_S]
        return middles_s if count >= _CLUSTERED_SHARE * len(self.arrays) else []

    def less(self, links_s: Floats) -> "_Onsets":
        """Return it with a delay taken off each array."""
        late_s = self.late_s - links_s[self.arrays]
        return self._replace(late_s=late_s - _middle_s(late_s))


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
        were_s = np.zeros(int(self._receipts.runs["array"].max()) + 1)
        were_s[runs["array"]] = runs["link_s"] * (runs["link_s"] > _LEAST_GAP_S - _CLUSTER_S)
        if not (links_s := self._with_new_links(were_s)).any():
            return False
        links_s = self._with_guesses(_sorted_s(list(self._heard), links_s))
        if has_recovered := self._has_recovered(links_s > 0):
            links_s[:] = 0.0
            self._heard.clear()
        if not len(runs := runs[(links_s != were_s)[runs["array"]] & ~runs["stored"]]):
            return False
        slower_s = np.zeros(len(were_s))
        slower_s[runs["array"]] = links_s[runs["array"]] - runs["link_s"]
        self._redate(slower_s, runs if has_recovered else self._receipts.runs)
        return True

    def _has_recovered(self, is_slow: Mask) -> bool:
        """Return whether the groups agreed in the last sounds that both heard. A reboot can hide that."""
        shared = [each for each in self._heard if _are_mixed(is_slow[each.arrays])][-_AGREEING_SOUNDS:]
        agreed = [_are_mixed(is_slow[each.near(0.0)]) and len(each.clusters_s()) < 2 for each in shared]
        return sum(agreed) == _AGREEING_SOUNDS

    def _with_guesses(self, links_s: Floats) -> Floats:
        """Put each array that has heard nothing yet on the fastest link of its nearest hearers."""
        stations = self._standing()
        heard = np.concatenate([self._evidence.seen["array"], *(each.arrays for each in self._heard)])
        has_heard = np.isin(stations["array"], heard)
        hearers, others = stations[has_heard], stations[~has_heard]
        if len(hearers) >= _NEIGHBOURS:
            nearest = KDTree(hearers["position_m"]).query(others["position_m"], _NEIGHBOURS)[1]
            links_s[others["array"]] = links_s[hearers["array"][nearest]].min(axis=1)
        return links_s

    def _standing(self) -> Table:
        """Return the present stations that have places, in order of array."""
        stations = self._evidence.stations
        return np.asarray(stations[stations["placed"] & (stations["until_s"] == np.inf)])

    def _unstepped(self) -> Table:
        """Return, in order of array, the present runs that no step began. `links.py` judges the others."""
        rows = self._receipts.present(int(self._receipts.runs["array"].max()) + 1)
        runs = self._receipts.runs[rows[rows != NO_ROW]]
        return np.asarray(runs[runs["step_s"] == 0])

    def _with_new_links(self, links_s: Floats) -> Floats:
        """Return each array's delay, with any that a sound shows which the known ones leave in clusters."""
        left = [each.less(links_s) for each in self._heard]
        for sound, rest in list(zip(self._heard, left, strict=True))[::-1]:
            groups = [rest.near(each) for each in rest.clusters_s()]
            if len(groups) > 1 and len(groups := _borne_out(rest, groups, left)) > 1:
                late_s = np.array([np.median(sound.late_s[np.isin(sound.arrays, each)]) for each in groups])
                found_s, links_s = late_s - late_s.min() + links_s[sound.arrays].min(), links_s.copy()
                for group, link_s in zip(groups, found_s.tolist(), strict=True):
                    known_s = min([0.0, *links_s], key=lambda each: abs(each - link_s))
                    links_s[group] = known_s if abs(known_s - link_s) < _LEAST_GAP_S - _CLUSTER_S else link_s
                break
        return links_s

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


def _borne_out(sound: _Onsets, groups: list[Ints], heard: list[_Onsets]) -> list[Ints]:
    """Return those of a sound's clusters that sounds from other spots have split from its first alike."""
    kept, middles_s = groups[:1], sound.clusters_s()
    for group, gap_s in zip(groups[1:], np.subtract(middles_s[1:], middles_s[0]).tolist(), strict=True):
        spots, num_joint = [sound.xy_m], 0
        for each in heard:
            first_s, second_s = (each.late_s[np.isin(each.arrays, some)] for some in (groups[0], group))
            if min(len(first_s), len(second_s)) >= _LEAST_WITNESSES:
                # A sound in which the two groups agreed speaks against a link, and for a step or a volley.
                num_joint += _are_one_cluster(first_s, second_s)
                # Among scattered onsets, as in a crowd of sounds or with a poor fix, any gap can be found.
                is_new = len(each.clusters_s()) > 1 and all(abs(each.xy_m - at) > _SPOT_M for at in spots)
                spots += [each.xy_m] * (is_new and _are_one_cluster(first_s, second_s - gap_s))
        kept += [group] * (len(spots) > max(_MAJORITY * num_joint, 1))
    return kept


def _are_one_cluster(first_s: Floats, second_s: Floats) -> bool:
    middle_s = _middle_s(np.append(first_s, second_s))
    counts = [np.count_nonzero(np.abs(each - middle_s) < _CLUSTER_S) for each in (first_s, second_s)]
    return bool(
        min(counts) >= _LEAST_WITNESSES and sum(counts) >= _CLUSTERED_SHARE * (len(first_s) + len(second_s))
    )


def _sorted_s(heard: list[_Onsets], links_s: Floats) -> Floats:
    """Return, by array, the one of these delays that most sounds give it."""
    levels_s = np.union1d(links_s, [0.0])
    votes = first = (links_s[:, None] == levels_s) * (levels_s > 0) / 2
    for _ in range(_RINGS):
        known, votes = (votes == votes.max(axis=1, keepdims=True)) & (votes > 0), first.copy()
        for each in heard:
            # By the link of its largest cluster, by hearer, and by that hearer's link.
            fits = np.abs(levels_s[:, None, None] + each.late_s[:, None] - levels_s) < _CLUSTER_S
            is_telling = (np.abs(each.late_s) >= _CLUSTER_S) & ~known[each.arrays].any(axis=1)
            support = (fits & (known[each.arrays] | is_telling[:, None])).sum(axis=(1, 2))
            if support.max() >= max(_LEAST_WITNESSES, _MAJORITY * np.sort(support)[-2] + 1):
                votes[each.arrays] += fits[support.argmax()]
    return np.asarray(levels_s[votes.argmax(axis=1)])
