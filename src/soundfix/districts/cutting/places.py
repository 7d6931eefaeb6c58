"""Where each array stands, as far as the map and the ties tell, in one space in which distances are metres.

A place on the Earth is a point from the Earth's centre. Each untied frame is a plane of its own, far from the
Earth and from the others, so that arrays whose distance is unknown never seem to be neighbours.
"""

import functools
from collections.abc import Sequence

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.georeference.carrying import taken_s
from soundfix.districts.cutting.site_map import STANDING, SiteMap
from soundfix.districts.overview import Overview
from soundfix.model import earth
from soundfix.model.arrays import Floats, Ints, Mask
from soundfix.model.calibration import NO_ROW, State
from soundfix.model.report import Roster
from soundfix.model.tables import recast
from soundfix.model.tie import Tie

_SPACES_APART_M = 1e8  # This is many times the Earth's diameter.
_GATEWAY_GAP_M = 1500.0  # An array that changes between two gateways in its reach is nearer to their others.


def site_map(overview: Overview) -> SiteMap:
    """Return the map of a stored epoch, for which no district need be composed."""
    rows = recast(overview.arrays, STANDING)
    is_doubted = np.isin(overview.arrays["state"], (State.CALIBRATING, State.SUSPECT))
    rows["array"], rows["in_use"] = np.arange(len(rows)), (rows["frame"] != NO_ROW) & ~is_doubted
    return SiteMap(overview.frames, rows)


def are_known(points_m: Floats) -> Mask:
    """Return which of (n, 3) points are places, and not NaN."""
    return np.asarray(np.isfinite(points_m[:, 0]))


def spaces(points_m: Floats) -> Ints:
    """Return 0 for a point on the Earth, a higher number for each untied frame, and -1 for no place."""
    return np.asarray(np.nan_to_num(np.rint(points_m[:, 2] / _SPACES_APART_M), nan=-1), np.int64)


def in_commonest_space(space: Ints) -> Mask:
    """Return which of some `spaces` are the one that most places are in."""
    return np.asarray(space == np.bincount(space[space >= 0], minlength=1).argmax())


def around(points_m: Floats, own: Ints, others: Ints, reach_m: float) -> tuple[Ints, Floats]:
    """Return those of the other arrays that are within reach of any of the first, and their distances."""
    if not len(own):
        return own, np.zeros(0)
    own_m = points_m[own]
    for axis_m, low_m, high_m in zip(points_m.T, own_m.min(axis=0), own_m.max(axis=0), strict=True):
        others = others[np.abs(axis_m[others] - (low_m + high_m) / 2) <= (high_m - low_m) / 2 + reach_m]
    away_m = KDTree(own_m).query(points_m[others], distance_upper_bound=reach_m)[0]
    return others[away_m <= reach_m], away_m[away_m <= reach_m]


def flagged(site: SiteMap, flag: str, num_arrays: int) -> Mask:
    """Return one of the flags of `STANDING`, by array."""
    return np.bincount(site.standings["array"], site.standings[flag], num_arrays)[:num_arrays] > 0


def far_from_their_gateways(points_m: Floats, in_use: Mask, hints: Ints, arrays: Ints) -> Mask:
    """Return, by array, which of some are placed far from every other array in use that shares their hint."""
    is_far, hosts = np.zeros(len(hints), bool), np.flatnonzero(in_use & are_known(points_m) & (hints >= 0))
    if len(arrays := arrays[are_known(points_m[arrays]) & np.isin(hints[arrays], hints[hosts])]):
        by_hint_m = np.column_stack([points_m, _SPACES_APART_M * hints])
        away_m = KDTree(by_hint_m[hosts[np.isin(hints[hosts], hints[arrays])]]).query(by_hint_m[arrays], 2)[0]
        is_far[arrays] = np.where(in_use[arrays], away_m[:, 1], away_m[:, 0]) > _GATEWAY_GAP_M
    return is_far


def mapped_points_m(site: SiteMap, num_arrays: int) -> Floats:
    """Return (arrays, 3): each array's present placement, or NaN."""
    points_m = np.full((num_arrays, 3), np.nan)
    placed = site.standings[(site.standings["frame"] != NO_ROW) & (site.standings["array"] < num_arrays)]
    arrays, frames = placed["array"], placed["frame"]
    for frame in np.unique(frames).tolist():
        x_m, y_m = placed["position_m"][frames == frame, :2].T.astype(np.float64)
        if origin := site.frames[frame].origin_lat_lon:
            lons, lats = earth.projection(origin)(x_m, y_m, inverse=True)
            found_m = earth.points_m(lats, lons)
        else:
            found_m = np.column_stack([x_m, y_m, np.full(len(x_m), (frame + 1) * _SPACES_APART_M)])
        points_m[arrays[frames == frame]] = found_m
    return points_m


class TiedPoints:
    """The ties as points. Nothing is worked out until it is asked for."""

    def __init__(self, roster: Roster, ties: Sequence[Tie] = ()) -> None:
        self._roster = roster
        self._ties = ties
        self._arrays = np.full(len(ties), NO_ROW)

    @functools.cached_property
    def _columns(self) -> tuple[Floats, Floats]:
        lats, lons = [tie.lat for tie in self._ties], [tie.lon for tie in self._ties]
        return earth.points_m(lats, lons), taken_s(self._ties)

    def at(self, now_s: float) -> tuple[Floats, Floats]:
        """Return (arrays, 3) points and their ages: each array's newest tie, or NaN.

        A replay is given its ties in advance, so an array whose ties are all still to come has its first.
        """
        points_m, times_s = self._columns
        names, waiting = self._roster.arrays, np.flatnonzero(self._arrays == NO_ROW).tolist()
        self._arrays[waiting] = [names.index.get(self._ties[row].array, NO_ROW) for row in waiting]
        rows = np.lexsort((np.where(times_s <= now_s, times_s, -times_s), times_s <= now_s))
        rows = rows[self._arrays[rows] != NO_ROW]
        found_m, age_s = np.full((len(names), 3), np.nan), np.full(len(names), np.nan)
        found_m[self._arrays[rows]], age_s[self._arrays[rows]] = points_m[rows], now_s - times_s[rows]
        return found_m, age_s
