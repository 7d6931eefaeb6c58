"""Follows the clocks and the air of a slow site together, in one Kalman filter for each frame or region.

A sound sets a clock only against its neighbours. A filter for each clock takes those to be right, so an error
that neighbours share, such as a step across a gap, is corrected only as it seeps out from array to array.
Where sounds are few it grows faster than that. Here one sound across a gap corrects all the clocks behind it.
"""

import math

import numpy as np

from soundfix.calibrate.solve.partition import ARRAYS_PER_REGION
from soundfix.calibrate.state.association import Association
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.calibrate.tracking.estimates import learn_gusts
from soundfix.calibrate.tracking.group import AIR, Group
from soundfix.calibrate.tracking.judge import PLACE_PRECISION, judge_sound, rows_by_sound
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.calibration import NO_ROW

# A sound costs the square of its group's size. A frame with more clocks has a group for each region.
_LARGEST_GROUP = 2 * ARRAYS_PER_REGION
# A site is slow below this many reports a second for each region's worth of arrays, a fifteenth of the peak.
# Above it, shared errors seep out quickly, and this filter would cost more than all the rest.
_SLOW_REPORTS_HZ = 10.0
_RATE_SPAN_S = 120.0
_TAIL_FACTOR = 1.4  # weighted rows overstate what Student-t errors tell, by (dof + 3) / (dof + 1)
_LEAST_PRECISION = 1e-6  # stands for a missing direction's


class JointClockFilter:
    """Owns the groups, and knows whether the site is slow enough for them."""

    def __init__(self, working_map: WorkingMap) -> None:
        self._working_map = working_map
        self._groups: dict[tuple[int, int], Group] = {}
        """By frame, and by region or NO_ROW."""
        self._counted_s, self._num_reports = -math.inf, 0
        self.slow = False

    def count_reports(self, now_s: float) -> None:
        """Keep `slow` up to date. A site becomes so after a whole span, and stops as soon as it is busy."""
        arrays, span_s = self._working_map.arrays, now_s - self._counted_s
        count, size = int(arrays["num_reports"].sum()), max(len(arrays) / ARRAYS_PER_REGION, 1)
        few = count - self._num_reports < _SLOW_REPORTS_HZ * size * max(span_s, _RATE_SPAN_S) < math.inf
        if span_s >= _RATE_SPAN_S or not few:
            self.slow = few
            self._counted_s, self._num_reports = now_s, count
            if not self.slow:
                self._groups = {}

    def follow(self, association: Association, landmarks: Table) -> tuple[Table, Floats]:
        """Do as `follow.follow` does. Also return (arrays, 2): the steps of each one's neighbours' clocks."""
        working_map, moved = self._working_map, np.zeros((len(self._working_map.arrays), 2))
        rows, order, starts = rows_by_sound(association, landmarks, working_map)
        if len(landmarks):
            self._regroup(float(landmarks["time_s"][0]))
        for j, landmark in enumerate(landmarks):
            self._follow_sound(landmark, order[starts[j] : starts[j + 1]], rows, moved)
        return rows, moved

    def _regroup(self, time_s: float) -> None:
        earlier = {key: group for key, group in self._groups.items() if not group.spoiled}
        working_map, self._groups = self._working_map, {}
        present = np.sort(working_map.arrays["clock"][working_map.arrays["clock"] != NO_ROW]).astype(np.int64)
        present = present[~working_map.clocks["fresh"][present]]
        regions = working_map.placements["region"][working_map.clocks["placement"][present]]
        frames = working_map.regions["frame"][regions]
        regions = np.where(np.bincount(frames)[frames] > _LARGEST_GROUP, regions, NO_ROW)
        for key in sorted(set(zip(frames.tolist(), regions.tolist(), strict=True))):
            rows = present[(frames == key[0]) & (regions == key[1])]
            unchanged = key in earlier and earlier[key].holds(rows)
            self._groups[key] = (
                earlier[key] if unchanged else Group(working_map, rows, time_s, earlier.values())
            )

    def _follow_sound(self, landmark: Table, members: Ints, rows: Table, moved: Floats) -> None:
        """One Kalman update, in which the sound's own place, time and gust count as correlated noise."""
        working_map = self._working_map
        clocks = rows["clock"][members]
        air = self._working_map.regions[landmark["region"]]
        heard = self._groups_of(clocks)
        for group, _ in heard:
            group.advance(float(landmark["time_s"]))
        system, precisions, _, _ = judge_sound(landmark, air, members, rows, working_map.clocks)
        lines = np.concatenate([system[:, 0], system[:, 1]])
        slopes, errors = lines[:, :-2], lines[:, -2]
        own_s2 = rows["variance"][members, 0]
        clock_s2, noise = system[:, 0, -1] - own_s2, 1 / precisions.T.ravel().clip(_LEAST_PRECISION)
        noise[: len(members)] = np.maximum(noise[: len(members)] - clock_s2, own_s2)
        prior = np.concatenate([1 / np.array(PLACE_PRECISION), air["gust_variance"]])
        total = slopes * prior @ slopes.T + np.diag(noise * _TAIL_FACTOR / landmark["weight"])
        crosses = []
        for group, _ in heard:
            design = np.zeros((len(lines), len(group.covariance)))
            design[: len(members), : len(group.rows)] = clocks[:, None] == group.rows
            design[:, AIR] = slopes[:, AIR] * (landmark["region"] in group.regions)
            used = np.flatnonzero(design.any(axis=0))
            crosses.append(design[:, used] @ group.covariance[used])
            total += crosses[-1] @ design.T
            clock_s2[np.isin(clocks, group.rows)] = 0.0
        # A clock that has ended belongs to no group, and its error is noise.
        total[np.diag_indices(len(members))] += clock_s2
        if (whiten := _whitening(total)) is None:
            # Rounding has spoiled a covariance. The groups begin again from the working map's sigmas.
            self._groups = {}
            return
        errors = whiten @ errors
        for part, by_air in enumerate((whiten @ slopes[:, AIR]).T):
            learn_gusts(air, part, by_air @ errors, by_air @ by_air)
        for (group, alone), cross in zip(heard, crosses, strict=True):
            moved[working_map.clocks["array"][group.rows]] += group.correct(whiten @ cross, errors, alone)

    def _groups_of(self, clocks: Ints) -> list[tuple[Group, bool]]:
        """Return the groups of these clocks' placements, and whether each is alone in its frame."""
        working_map = self._working_map
        regions = np.unique(
            working_map.placements["region"][working_map.clocks["placement"][clocks]]
        ).tolist()
        keys = [(int(working_map.regions["frame"][regions[0]]), region) for region in (NO_ROW, *regions)]
        return [(self._groups[key], key[1] == NO_ROW) for key in keys if key in self._groups]


def _whitening(covariance: Floats) -> Floats | None:
    """Return the matrix that makes these errors independent and of unit size, if there is one."""
    try:
        whiten = np.linalg.inv(np.linalg.cholesky(covariance))
    except np.linalg.LinAlgError:
        return None
    return whiten if np.isfinite(whiten).all() else None
