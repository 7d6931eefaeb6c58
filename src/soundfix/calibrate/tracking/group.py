"""The joint covariance of some neighbouring clocks and the air over them.

The estimates stay in the map, which also gets each clock's error against its neighbours. Unknowns are in
this order: every offset, every drift, the speed of sound, and the wind's two parts.
"""

import math
from collections.abc import Iterable

import numpy as np
from scipy.spatial import KDTree
from scipy.spatial.distance import cdist

from soundfix.calibrate.state.working_map import WorkingMap, array_time_s
from soundfix.calibrate.tracking.estimates import (
    AIR_WALK,
    LEAST_OFFSET_VARIANCE,
    MAX_AIR_VARIANCE,
    age_air,
    clock_covariance,
    move_air,
    state_clock,
)
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import NO_ROW, clock_sigma_s
from soundfix.model.jit import compiled
from soundfix.model.tables import find_rows

AIR = slice(-3, None)
_WIND = slice(-2, None)
_NEIGHBOURS = 8  # the ring round an array, against which its clock's error is stated
# A clock that was set from sounds has the error of about so many that are nearest, of those as sharp as this.
# Among vaguer ones it was set from receipts.
_WITNESSES = 3
_WITNESS_SIGMA_S = 0.05
# Sigmas of offset and drift. Two frames keep the mean rates of different crystals, and a seam aligns only
# their offsets. Clocks that come with their own sigmas alone may share errors too, over a few earshots.
_SEAM_SIGMAS = (0.03, 1e-5)
_SHARED_SIGMAS = (0.005, 2e-6)
_SHARED_M = 1500.0
_WIND_MEMORY_S = 2 * MAX_AIR_VARIANCE[1] / AIR_WALK[1]  # fading so, the wind's walk settles at its limit
_KNOWN_S = 1e-3  # the air's error is stated as if each clock were known this well, since the rest cancels
_LEAST_DRIFT_VARIANCE = 1e-18  # against rounding


class Group:
    """Some present clocks of one frame, in order of row."""

    def __init__(
        self, working_map: WorkingMap, rows: Ints, time_s: float, earlier: Iterable["Group"]
    ) -> None:
        """What the `earlier` groups know of these clocks is kept."""
        self._working_map, self._time_s, self._stated = working_map, time_s, working_map.clocks[rows]
        placements = working_map.placements[self._stated["placement"]]
        self.rows, self.regions = rows, np.unique(placements["region"])
        self._frame = int(working_map.regions["frame"][self.regions[0]])
        xy_m, ranks = placements["position_m"][:, :2], range(1, min(_NEIGHBOURS + 1, len(rows)) + 1)
        self._nearest = KDTree(xy_m).query(xy_m, ranks)[1][:, 1:].copy()
        self._age_air(time_s)
        self.covariance = np.zeros((2 * len(rows) + 3,) * 2)
        self.covariance[AIR, AIR] = np.diag(working_map.regions["variance"][self.regions].max(axis=0))
        known = np.zeros(len(rows), bool)
        for group in earlier:
            known |= self._inherit(group, with_air=not known.any())
        self._admit(known, xy_m)
        for name in ("speed_mps", "wind_mps"):
            mean = working_map.regions[name][placements["region"]].mean(axis=0)
            working_map.restate_air(self.regions, **{name: mean})

    @property
    def spoiled(self) -> bool:
        """Whether rounding has made a variance negative, or no number."""
        return not (self.covariance.diagonal() >= 0).all()

    def holds(self, rows: Ints) -> bool:
        """Whether these are its clocks, in its rows and regions, and nothing else has set one since."""
        clocks = self._working_map.clocks[rows]
        regions = np.unique(self._working_map.placements["region"][clocks["placement"]])
        same = np.array_equal(rows, self.rows) and np.array_equal(regions, self.regions)
        return same and bool(_untouched(self._stated, clocks).all())

    def advance(self, time_s: float) -> None:
        """Let time pass, for the covariance and for the working map's air."""
        self._spread(time_s)
        self._age_air(time_s)

    def correct(self, gain: Floats, errors: Floats, alone: bool) -> Floats:
        """Take in whitened errors, and their (errors, unknowns) covariance with the unknowns.

        Return (clocks, 2): how far each clock's neighbours have moved in offset and drift. No sound can tell
        the mean time of a group that is `alone` in its frame, so that stays as it is.
        """
        covariance, step, count = self.covariance, errors @ gain, len(self.rows)
        covariance -= gain.T @ gain
        for part in (slice(count), slice(count, 2 * count)) if alone and count > 1 else ():
            shares = _shares(covariance.diagonal()[part])
            step[part] -= shares @ step[part]
            covariance[part] -= shares @ covariance[part]
            covariance[:, part] -= (covariance[:, part] @ shares)[:, None]
        clocks = self._working_map.clocks[self.rows]
        moved = _restate(clocks, array_time_s(clocks, self._time_s), step, covariance, self._nearest)
        self._working_map.restate_lines(self.rows, clocks)
        self._stated = clocks
        both, offsets = covariance[:count, AIR], covariance[:count, :count] + _KNOWN_S**2 * np.eye(count)
        variances = (covariance[AIR, AIR] - both.T @ np.linalg.solve(offsets, both)).diagonal()
        for region in self.regions:
            for axis in range(3):
                move_air(self._working_map.regions[region], axis, step[AIR][axis], max(variances[axis], 0.0))
        return moved

    def _age_air(self, time_s: float) -> None:
        for region in self.regions:
            age_air(self._working_map.regions[region], time_s, _WIND_MEMORY_S)

    def _spread(self, time_s: float) -> None:
        covariance, count, passed_s = self.covariance, len(self.rows), max(time_s - self._time_s, 0.0)
        self._time_s += passed_s
        covariance[:count] += passed_s * covariance[count : 2 * count]
        covariance[:, :count] += passed_s * covariance[:, count : 2 * count]
        walk = self._working_map.clocks["wander"].max(initial=0.0) ** 2 * passed_s
        self._add_own(np.arange(count), walk * passed_s**2 / 3, walk * passed_s / 2, walk)
        left = math.exp(-passed_s / _WIND_MEMORY_S)
        covariance[_WIND] *= left
        covariance[:, _WIND] *= left
        speed = min(AIR_WALK[0] * passed_s, MAX_AIR_VARIANCE[0])
        covariance[AIR, AIR] += np.diag([speed, *(1 - left**2) * np.array(MAX_AIR_VARIANCE[1:])])

    def _inherit(self, other: "Group", with_air: bool) -> Mask:
        """Copy the covariance of the clocks that another group had, and return which they are."""
        source, joined = find_rows(other._stated["id"], self._stated["id"]), other._frame != self._frame
        kept = source != NO_ROW if joined else _untouched(other._stated[source], self._stated)
        if kept.any():
            other._spread(self._time_s)
            air = np.arange(AIR.start if with_air and not joined else 0, 0)
            to, source = (
                np.concatenate([clocks, len(group.rows) + clocks, air])
                for group, clocks in ((self, np.flatnonzero(kept)), (other, source[kept]))
            )
            self.covariance[np.ix_(to, to)] = other.covariance[np.ix_(source, source)]
            self._add_shared(joined * np.outer(kept, kept), _SEAM_SIGMAS)
        return np.asarray(kept)

    def _admit(self, known: Mask, xy_m: Floats) -> None:
        """Give each clock that is not known the error of its known neighbours, and its own besides."""
        covariance, new = self.covariance, np.flatnonzero(~known)
        times_s = array_time_s(self._stated, self._time_s)
        if len(old := np.flatnonzero(known & (clock_sigma_s(self._stated, times_s) < _WITNESS_SIGMA_S))):
            beside = old[KDTree(xy_m[old]).query(xy_m[new], range(1, min(_WITNESSES, len(old)) + 1))[1]]
            to, source = (np.concatenate([clocks, len(known) + clocks]) for clocks in (new, beside))
            covariance[to] = covariance[source].mean(axis=1)
            covariance[:, to] = covariance[:, source].mean(axis=2)
        else:
            nearness = np.exp(-cdist(xy_m, xy_m, "sqeuclidean") / (2 * _SHARED_M**2))
            self._add_shared(nearness * np.outer(~known, ~known), _SHARED_SIGMAS)
        for clock in new.tolist():
            self._add_own(clock, *clock_covariance(self._stated[clock], times_s[clock]))

    def _add_own(self, clocks: Ints | int, offset: float, both: float, drift: float) -> None:
        drifts = len(self.rows) + clocks
        self.covariance[clocks, clocks] += offset
        self.covariance[clocks, drifts] += both
        self.covariance[drifts, clocks] += both
        self.covariance[drifts, drifts] += drift

    def _add_shared(self, correlation: Floats, sigmas: tuple[float, float]) -> None:
        self.covariance[: AIR.start, : AIR.start] += np.kron(np.diag(np.square(sigmas)), correlation)


def _untouched(stated: Table, clocks: Table) -> Mask:
    """A solve moves clocks along with the map. Whatever sets one afresh also gives it new sigmas."""
    names = ["id", "offset_sigma_s", "drift_sigma"]
    return np.asarray(stated[names] == clocks[names])


def _shares(variances: Floats) -> Floats:
    """Return each clock's say in a mean: about equal, but little for a vague one."""
    weights = 1 / (variances + np.median(variances))
    return np.asarray(weights / weights.sum())


@compiled
def _restate(clocks: Table, times_s: Floats, step: Floats, covariance: Floats, nearest: Ints) -> Floats:
    """Correct each clock, and state its error against its neighbours' mean. Return that mean's step."""
    count, moved = len(clocks), np.zeros((len(clocks), 2))
    for i in range(count):
        ring, weights = np.append(nearest[i], i), np.zeros(nearest.shape[1] + 1)
        for a, j in enumerate(nearest[i]):
            weights[a] = 1 / max(
                covariance[i, i] + covariance[j, j] - 2 * covariance[i, j], LEAST_OFFSET_VARIANCE
            )
        weights[:-1] /= weights.sum()
        moved[i, 0], moved[i, 1] = (weights * step[ring]).sum(), (weights * step[count + ring]).sum()
        weights[-1] = -1.0
        offset = both = drift = 0.0
        for a, j in enumerate(ring):
            for b, k in enumerate(ring):
                offset += weights[a] * weights[b] * covariance[j, k]
                both += weights[a] * weights[b] * covariance[j, count + k]
                drift += weights[a] * weights[b] * covariance[count + j, count + k]
        clock = clocks[i]
        offset_s = clock["offset_s"] + clock["drift"] * (times_s[i] - clock["reference_array_time_s"])
        clock["drift"] += step[count + i]
        state_clock(clock, times_s[i], offset_s + step[i], offset, both, max(drift, _LEAST_DRIFT_VARIANCE))
    return moved
