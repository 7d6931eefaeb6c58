"""What a crew may have done to the arrays that it has visited, until a tie or a test sound shows it.

It may hang each array on the next one's spot, which sounds soon rule out. Or it may hang them all a few trees
to one side, which no sound can show. The rule for that is the one of `georeference/carrying.py`.
"""

from typing import NamedTuple

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import connected_components
from scipy.spatial import KDTree

from soundfix.calibrate.georeference.carrying import LEAST_MOVES, SHARED_MOVE_SIGMA_M
from soundfix.calibrate.tied.evidence import Evidence
from soundfix.calibrate.tied.review import SAME_BOOT_S, brief_reboots_s, fitted_spots
from soundfix.model.arrays import Floats, Ints, Table

# A crew walks from an array to one of so many nearest, and no other of the next number reboots meanwhile.
_NEXT, _AROUND = 6, 30
_WALK_S = 120.0, 2 * 3600.0  # After a power cut, arrays are first heard sooner after each other than this.
_SHORTEST_ROUTE = 5
_WORKING_DAY_S = 12 * 3600.0
_ONE_ROUND_S = 14 * 86_400.0  # Arrays that changed within this time were rehung together.
_HEARERS = 12
_OUTVOTED_SHARES = 0.3, 0.7  # A fix follows untested hearers not at all at the first, and wholly by the next.
_TESTING_SPOTS = 2
_FAR_M = 120.0  # on each axis; an array that is farther from its tie was carried to another spot
_SPACING_RANK = 4  # Counting an array itself, the next of its line is about this one in order of distance.
_SPACING_SIGMAS = 1.8


class Rehanging(NamedTuple):
    """Variances on each axis, by station."""

    untested_m2: Floats
    """Sounds will remove this, and the earlier ones are then located again."""
    shared_m2: Floats
    unconfirmed: bool


def visits_s(stations: Table, runs: Table) -> Floats:
    """Return when a crew rebooted each present station since its tie, or NaN. Crews reboot arrays in turn."""
    found_s, rows = np.full(len(stations), np.nan), _present(stations, np.inf)
    boots_s = brief_reboots_s(runs, stations["array"][rows])
    if np.isfinite(boots_s).sum() < _SHORTEST_ROUTE:
        return found_s
    near = _nearest(stations[rows], stations[rows], _AROUND)
    gaps_s = boots_s[near] - boots_s[:, None]
    later_s = np.where(gaps_s > 0, gaps_s, np.inf)
    rank, walk_s = later_s.argmin(axis=1), later_s.min(axis=1)
    left = np.flatnonzero((rank <= _NEXT) & (_WALK_S[0] < walk_s) & (walk_s < _WALK_S[1]))
    walks = sparse.coo_array((np.ones(len(left)), (left, near[left, rank[left]])), (len(rows), len(rows)))
    route = connected_components(walks, directed=False)[1]
    on_route = np.bincount(route)[route] >= _SHORTEST_ROUTE
    visited = (on_route[near] & (np.abs(gaps_s) < _WORKING_DAY_S)).any(axis=1)
    # A tie that was taken at the visit may be a little older than the boot.
    visited &= boots_s > np.maximum(stations["tied_from_s"], stations["taken_s"])[rows] + _WALK_S[1]
    found_s[rows[visited]] = boots_s[visited]
    return found_s


def doubt_rehanging(evidence: Evidence, visited_s: Floats, maybe_turned: Floats, now_s: float) -> Rehanging:
    """`maybe_turned` is each station's chance of a rehanging that no sound has shown yet."""
    stations, (untested_m2, shared_m2) = evidence.stations, np.zeros((2, len(evidence.stations)))
    own = stations[rows := _present(stations, now_s)]
    # These began with a change that sounds or a crew's reboots showed, and not with a tie of their own.
    changed_s = np.where(own["from_s"] > own["tied_from_s"], own["from_s"], np.nan)
    if np.isfinite(changed_s).sum() < LEAST_MOVES and np.isnan(visited_s).all():
        return Rehanging(untested_m2, shared_m2, False)
    hearers = _nearest(own, stations, _HEARERS)
    together = np.abs(changed_s[hearers[rows]] - changed_s[:, None]) < _ONE_ROUND_S
    chances = np.maximum(
        together, maybe_turned[rows][hearers[rows]] * (now_s < changed_s + _ONE_ROUND_S)[:, None]
    )
    rehung = (together.sum(axis=1) >= LEAST_MOVES) & (chances.mean(axis=1) > 1 / 2)

    since_s = visited_s[rows]
    # One bearing that is as before shows that an array was not touched.
    wanted = np.where(own["from_s"] > since_s - SAME_BOOT_S, _TESTING_SPOTS, 1)
    untested = np.isfinite(since_s) & (fitted_spots(evidence, own["array"], since_s, np.inf) < wanted)
    spacing_m = np.median(KDTree(_places_m(own)).query(_places_m(own), [min(_SPACING_RANK, len(own))])[0])
    shares = np.interp(untested[hearers].mean(axis=1), _OUTVOTED_SHARES, (0.0, 1.0))
    untested_m2 = shares * (spacing_m / _SPACING_SIGMAS) ** 2 * (stations["until_s"] > now_s)
    if not rehung.any():
        return Rehanging(untested_m2, shared_m2, bool(untested_m2.any()))

    begun_s = np.where(rehung, changed_s, np.inf)[hearers].min(axis=1)
    tied = own[own["anchored"] & (begun_s[rows] <= own["taken_s"]) & (own["taken_s"] <= now_s)]
    tests = evidence.sounds[evidence.sounds["fix_sigma_m"] > 0]
    tests = tests[begun_s[rows][_nearest(own, tests, 1)[:, 0]] <= tests["time_s"]]
    weights = np.append(tied["fix_sigma_m"], tests["fix_sigma_m"]) ** -2.0
    precision = SHARED_MOVE_SIGMA_M**-2 + weights.sum()
    # The old ties outvote a few new fixes in the fit, so the shift that the new ones show remains an error.
    off_m = np.vstack([each["fix_m"][:, :2] - each["position_m"][:, :2] for each in (tied, tests)])
    shown_m = weights @ off_m / precision
    # Where sounds have drawn some arrays far from their ties, the others may be as far from theirs.
    drawn_m2 = np.nan_to_num(np.square(own["position_m"] - own["fix_m"])[:, :2].mean(axis=1))
    shared_m2 = (
        1 / precision + shown_m @ shown_m / 2 + (drawn_m2 * (drawn_m2 < _FAR_M**2))[hearers].mean(axis=1)
    )
    shared_m2 *= stations["until_s"] > begun_s + _ONE_ROUND_S
    return Rehanging(untested_m2, shared_m2, not len(weights))


def _present(stations: Table, now_s: float) -> Ints:
    """Return the stations of a moment that have ties or places."""
    is_known = stations["placed"] | ~np.isnan(stations["fix_m"][:, 0])
    return np.flatnonzero(is_known & (stations["from_s"] <= now_s) & (now_s <= stations["until_s"]))


def _places_m(table: Table) -> Floats:
    return np.asarray(np.nan_to_num(table["position_m"][:, :2]))


def _nearest(stations: Table, asked: Table, count: int) -> Ints:
    ranks = range(1, min(count, len(stations)) + 1)
    return np.asarray(KDTree(_places_m(stations)).query(_places_m(asked), ranks)[1])
