"""Finds a step of some clocks that is too slight for receipts to show, by the twin sounds that it makes.

*Twins* are two sounds at one spot, a moment apart, of which no array heard both. Two guns can make one such
pair. Several pairs with the same lag, between two groups of arrays that used to agree, are a step.
The other arrays are then sorted into the two groups as sounds reach them, by whether their reports fit those
of the sorted arrays with the step or without it.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.clocks.repair.queues import REACH_M
from soundfix.calibrate.mapping.reassociate import Area
from soundfix.calibrate.resect.search import pile_sizes
from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.effort import Effort
from soundfix.calibrate.state.intake import Intake
from soundfix.calibrate.state.sound_reservoir import SoundReservoir
from soundfix.calibrate.state.working_map import ClockState, WorkingMap
from soundfix.model.arrays import Ints, Mask, Table

_LEAST_LAG_S = 0.2  # the locator makes one sound of closer twins, and `resync.py` finds those steps
_MOST_LAG_TOLERANCES = 1.5  # of the radio's tolerance; receipts show a longer step sooner
_SAME_LAG_S = 0.06  # two pairs of one step agree this well, since a fix is good to about 20 m
_MOST_APART_M = 100.0  # twins whose fixes are further apart say too little of their lag
_LEAST_ARRAYS = 7  # of a pair; fewer may each have missed one of two sounds
_LEAST_PAIRS = 2  # with one lag, for a step
_LEAST_SHARED = 2  # so many arrays in the same group of two pairs count as one more pair
_KEPT_PAIRS = 20  # of earlier rounds; a step is found long before it has made so many
_HEARD_REPORTS = 30  # for each array: the newest so many are associated again
_LEAST_JOINT = 2  # a sound with so many arrays of each group shows that the groups agreed then
_LEAST_SORTED = 3  # a sound with so many sorted arrays is on site time
_VOTE_MARGIN = 2  # an array is sorted by over so many times the votes for the other group
_RINGS = 3  # in one round; the arrays of each ring locate the sounds that sort the next
_SORTING_REPORTS = 60  # for each array; one that so many have not sorted is left to the audit
_PROMPT_QUANTILE = 0.25  # of delays, which have a long tail and so are sharper here than at their median
_STEP_SIGMA_S = 0.02  # the error of a lag from a few pairs


class _Twins(NamedTuple):
    """A pair of twins. The time is the earlier one's."""

    time_s: float
    lag_s: float
    xy_m: complex
    early_arrays: Ints
    late_arrays: Ints


@dataclass(eq=False)
class _Step:
    """A step that has been found, while its frame's arrays are being sorted."""

    frame: int
    size_s: float
    time_s: float
    first_id: int
    """The reports from this id on were received after the first twins were made."""
    sorted_arrays: Ints
    """Those that are known to be on site time, with a new clock or with their old one."""
    involved: Ints
    """Those that have stepped or made twins. Only the arrays near them are sorted."""


class TwinSteps:
    """Watches the tracker's sounds for twins, and steps the clocks that make them."""

    def __init__(self, working_map: WorkingMap, intake: Intake, evidence: SoundReservoir) -> None:
        self._working_map, self._intake, self._evidence = working_map, intake, evidence
        self._pairs: list[_Twins] = []
        self._num_new = 0
        """So many of the pairs have been noted since the last round."""
        self._steps: dict[int, _Step] = {}
        """By frame."""
        self._has_news = False

    def note(self, trusted: Association) -> None:
        """Take the trusted sounds that the tracker has settled."""
        self._has_news |= len(trusted.sounds) > 0
        self._pairs += (new := self._twins(trusted))
        self._num_new += len(new)

    def repair(self, effort: Effort) -> None:
        """Step the clocks that the sounds so far show to have stepped."""
        if not self._has_news:
            return
        self._steps = {frame: step for frame, step in self._steps.items() if self._sort(step, effort)}
        if (
            (repeated := self._repeated())
            and (step := self._find(repeated, effort))
            and self._sort(step, effort)
        ):
            self._steps[step.frame] = step
        self._pairs, self._num_new, self._has_news = self._pairs[-_KEPT_PAIRS:], 0, False

    def _repeated(self) -> list[_Twins]:
        """Return the pairs with the commonest of the new pairs' lags, if they are several."""
        if not self._num_new:
            return []
        lags_s, new = np.array([each.lag_s for each in self._pairs]), slice(-self._num_new, None)
        alike = _with_lag(self._pairs, lags_s[new][pile_sizes(lags_s, _SAME_LAG_S)[new].argmax()])
        return alike if len(alike) >= _LEAST_PAIRS else []

    def _twins(self, heard: Association) -> list[_Twins]:
        """Return the twins among some trusted sounds, in order of time."""
        sounds, found = heard.sounds, []
        frames = self._working_map.regions["frame"][sounds["region"]]
        most_lag_s = _MOST_LAG_TOLERANCES * self._intake.jumps.tolerance_s
        points = np.column_stack([sounds["position_m"][:, :2] / _MOST_APART_M, sounds["time_s"] / most_lag_s])
        order = np.argsort(heard.matches["sound"], kind="stable")
        hearers = np.split(heard.reports["array"][order], np.cumsum(np.bincount(heard.matches["sound"])))
        for pair in sorted(KDTree(points).query_pairs(1.0, np.inf)):
            first, second = sorted(pair, key=sounds["time_s"].__getitem__)
            early, late = hearers[first], hearers[second]
            time_s, later_s = sounds["time_s"][[first, second]].tolist()
            disjoint = _LEAST_ARRAYS <= len(early) + len(late) == len({*early.tolist(), *late.tolist()})
            if disjoint and frames[first] == frames[second] and later_s - time_s > _LEAST_LAG_S:
                xy_m = complex(*sounds["position_m"][first, :2])
                found.append(_Twins(time_s, later_s - time_s, xy_m, early, late))
        return sorted(found, key=lambda each: each.time_s)

    def _timed(self, frame: int) -> Mask:
        """Return, by array, whether it is in this frame with a clock that the tracker follows."""
        followed = self._working_map.clock_states() == ClockState.TRACKED
        return np.asarray(followed & (self._working_map.frame_of_arrays() == frame))

    def _reports_near(self, arrays: Ints, frame: int, first_id: int) -> Table:
        near = self._working_map.arrays_near(arrays, REACH_M) & self._timed(frame)
        return self._intake.of(near, first_id, _HEARD_REPORTS * int(near.sum()))

    def _find(self, repeated: list[_Twins], effort: Effort) -> _Step | None:
        """Return the step that made some twins, if the present clocks and all the reports still make them."""
        frame = int(self._working_map.frame_of_arrays()[repeated[-1].early_arrays[0]])
        arrays = np.union1d(*_groups(repeated))
        if not len(arrays := arrays[self._timed(frame)[arrays]]):
            return None
        heard = Association.of(self._reports_near(arrays, frame, 0), self._working_map, effort).trusted()
        if not _is_pattern(pairs := _with_lag(self._twins(heard), _usual_lag_s(repeated))):
            return None
        (early, late), first_s = _groups(pairs), pairs[0].time_s
        joint = np.minimum(_count_hearers(heard, early), _count_hearers(heard, late)) >= _LEAST_JOINT
        before = heard.sounds["time_s"] < first_s
        # A volley whose shots are the lag apart makes a few joint sounds even after a step.
        if not (joint & before).any() or _LEAST_PAIRS * (1 + (joint & ~before).sum()) > len(pairs):
            return None
        lag_s = _usual_lag_s(pairs)
        agreed_s = heard.matches["site_time_s"][(joint & before)[heard.matches["sound"]]].max()
        return _Step(
            frame,
            lag_s if _is_forward(heard, early, late, first_s, lag_s) else -lag_s,
            min(float(agreed_s + first_s) / 2, first_s),
            self._intake.first_id_after(first_s),
            np.zeros(0, np.int64),
            np.union1d(early, late),
        )

    def _sort(self, step: _Step, effort: Effort) -> bool:
        """Sort the arrays that sounds have reached since a step. Return whether to go on with the rest."""
        working_map = self._working_map
        step.involved = np.union1d(
            step.involved, np.union1d(*_groups(_with_lag(self._pairs, abs(step.size_s))))
        )
        for _ in range(_RINGS):
            timed = self._timed(step.frame)
            if not len(involved := step.involved[timed[step.involved]]):
                return False
            near = np.flatnonzero(timed & working_map.arrays_near(involved, REACH_M))
            if not len(unsorted := np.setdiff1d(near, step.sorted_arrays)):
                break
            for_step, against = (votes[unsorted] for votes in self._vote(step, unsorted, effort))
            stepped = unsorted[for_step > _VOTE_MARGIN * against]
            # One vote against may be from just before the array's own step.
            kept = unsorted[against > np.maximum(_VOTE_MARGIN * for_step, 1)]
            if not len(stepped) + len(kept):
                break
            step.sorted_arrays = np.concatenate([step.sorted_arrays, stepped, kept])
            if len(stepped):
                self._apply(step, stepped)
        return self._intake.last_id - step.first_id < _SORTING_REPORTS * len(working_map.arrays)

    def _vote(self, step: _Step, unsorted: Ints, effort: Effort) -> tuple[Ints, Ints]:
        """Return, by array, how many of its reports fit a sound with the step, and how many without it."""
        reports = self._reports_near(unsorted, step.frame, step.first_id)
        repaired = reports.copy()
        repaired["array_time_s"][np.isin(reports["array"], unsorted)] -= step.size_s
        associations = [
            Association.of(each, self._working_map, effort).trusted() for each in (repaired, reports)
        ]
        early, late = _groups(_with_lag(self._twins(associations[1]), abs(step.size_s)))
        votes = []
        for heard, twinned in zip(
            associations, (late, early) if step.size_s > 0 else (early, late), strict=True
        ):
            on_time = _count_hearers(heard, step.sorted_arrays) >= _LEAST_SORTED
            on_time &= heard.sounds["time_s"] > step.time_s
            voters = heard.reports["array"][on_time[heard.matches["sound"]]]
            voters = np.append(voters, np.setdiff1d(twinned, voters))
            votes.append(np.bincount(voters, minlength=len(self._working_map.arrays)))
        return votes[0], votes[1]

    def _apply(self, step: _Step, arrays: Ints) -> None:
        working_map, first_id = self._working_map, self._intake.first_id_after(step.time_s)
        rows = self._intake.end_segments(arrays, step.time_s, first_id)
        working_map.step_clocks(rows, step.size_s, _STEP_SIGMA_S)
        # What these clocks have located since is a second copy, which would bear the old clocks out.
        area = Area.around(
            working_map.placements[working_map.arrays["placement"][arrays]], working_map.half_range_m
        )
        self._evidence.forget_span(step.frame, step.time_s, area.holds)
        step.involved = np.union1d(step.involved, arrays)


def _with_lag(pairs: list[_Twins], lag_s: float) -> list[_Twins]:
    return [each for each in pairs if abs(each.lag_s - lag_s) < _SAME_LAG_S]


def _usual_lag_s(pairs: list[_Twins]) -> float:
    return float(np.median([each.lag_s for each in pairs]))


def _is_pattern(pairs: list[_Twins]) -> bool:
    """Return whether some pairs with one lag are beyond chance. One gun may repeat itself, so spots count."""
    xy_m = np.array([each.xy_m for each in pairs[-_KEPT_PAIRS:]])
    num_spots = np.count_nonzero(~np.tril(np.abs(xy_m[:, None] - xy_m) < _MOST_APART_M, -1).any(axis=1))
    hearers = [array for each in pairs for array in (*each.early_arrays, *each.late_arrays)]
    grouped = np.union1d(*_groups(pairs))
    share_arrays = np.isin(hearers, grouped).sum() - len(grouped) >= _LEAST_SHARED
    return bool(num_spots + share_arrays > _LEAST_PAIRS)


def _groups(pairs: list[_Twins]) -> tuple[Ints, Ints]:
    """Return the arrays that heard only earlier twins, and those that heard only later ones."""
    early = np.array([array for each in pairs for array in each.early_arrays], np.int64)
    late = np.array([array for each in pairs for array in each.late_arrays], np.int64)
    return np.setdiff1d(early, late), np.setdiff1d(late, early)


def _count_hearers(heard: Association, arrays: Ints) -> Ints:
    """Return, for each trusted sound, how many of these arrays heard it."""
    sounds = heard.matches["sound"][np.isin(heard.reports["array"], arrays)]
    return np.bincount(sounds, minlength=len(heard.sounds))


def _is_forward(heard: Association, early: Ints, late: Ints, since_s: float, lag_s: float) -> bool:
    """Return whether the late arrays stepped forward, and not the early ones back.

    Sounds cannot tell. But if the early ones did, all the reports seem slower by the lag on their time.
    """
    arrays, time_s = heard.reports["array"], heard.matches["site_time_s"]
    after = heard.sounds["time_s"][heard.matches["sound"]] >= since_s
    grouped = np.isin(arrays, np.union1d(early, late))
    delays_s = heard.reports["received_s"] - time_s + lag_s * (after & np.isin(arrays, late))
    was_s, is_s = (np.quantile(delays_s[grouped & each], _PROMPT_QUANTILE) for each in (~after, after))
    return bool(is_s - was_s < lag_s / 2)
