"""What a crew may have done to the arrays that it switched off: turned them, or hung them on other trees.

Nothing shows that until a sound does. So such a sound is also weighed with its hearers hung afresh, and
meanwhile the locators are told which headings not to trust.
"""

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import connected_components
from scipy.spatial import KDTree

from soundfix.calibrate.estimator.belief import HEADING, HEIGHT, TILT_X, Belief
from soundfix.calibrate.estimator.reboots import REBOOT, newest_of
from soundfix.model.arrays import Floats, Ints, Mask, Table
from soundfix.model.calibration import Calibration

# A crew walks from an array to one of so many nearest, and no other of the next number reboots meanwhile.
_NEXT, _AROUND = 6, 30
_WALK_S = 120.0, 2 * 3600.0  # After a power cut, arrays are first heard sooner after each other than this.
_SHORTEST_ROUTE = 5
_WORKING_DAY_S = 12 * 3600.0
_BRIEF_S = 3 * 3600.0  # This leaves an hour for the work, between hourly heartbeats.
_HABIT_S = 2 * 86_400.0  # An array that reboots twice in this time does so by itself.
_NEIGHBOURS = 15
_FIRST_NEIGHBOURS = 3.0  # So many neighbours that have not changed are added to each share.


def nearest(placements: Table, count: int, chosen: Ints | slice = slice(None)) -> Ints:
    """Return (n, k): the rows that are nearest to each, or to each chosen one, with itself first."""
    places_m = placements["state"][:, :2]
    return np.asarray(KDTree(places_m).query(places_m[chosen], range(1, min(count, len(places_m)) + 1))[1])


def sighted_s(placements: Table) -> Floats:
    """Return the time of each one's newest direct report, or NaN."""
    return np.asarray(placements["sighted_array_time_s"] - placements["sighted_offset_s"])


def untested_reboots(belief: Belief, reboots: Table) -> Table:
    """Return a `REBOOT` row for each placement: the newest that no sound or tie has followed, or NaNs."""
    own, found = belief.placements, newest_of(reboots, belief.placements["array"])
    since_s = np.fmax(
        np.maximum(own["from_s"] + 2, own["tied_s"] + belief.options.priors.visit_s), sighted_s(own)
    )
    found[~(found["on_s"] > since_s) | (own["until_s"] < np.inf)] = np.array((0, np.nan, np.nan), REBOOT)
    return found


def hang_afresh(belief: Belief, rows: Ints, from_s: Floats, is_rehung: Mask) -> None:
    """End some placements, and begin others with no heading. Those that were rehung may be on other trees."""
    new = belief.placements[rows]
    belief.placements["until_s"][rows] = new["from_s"] = from_s
    new["state"][:, TILT_X:HEADING], new["compass_rad"], new["is_stale"] = 0.0, np.nan, True
    new["own_variance"][:, HEADING] = belief.options.priors.free_heading_sigma_rad**2
    new["hung_s"][is_rehung], new["num_direct"], new["num_aimed"] = from_s[is_rehung], 0, 0
    new["own_variance"][is_rehung, :HEIGHT] += belief.options.priors.rehung_sigma_m**2
    belief.add(new)


def are_visited(belief: Belief, reboots: Table) -> Mask:
    """Return the placements whose untested reboots lie on a crew's route. Crews reboot arrays in turn."""
    visited, rows = (
        np.zeros(len(belief.placements), bool),
        np.flatnonzero(belief.placements["until_s"] == np.inf),
    )
    own, newest = belief.placements[rows], newest_of(reboots, belief.placements["array"][rows])
    earlier = reboots[reboots["on_s"] < newest_of(reboots, reboots["array"])["on_s"]]
    before_s = newest_of(earlier, own["array"])["on_s"]
    is_rare = (newest["on_s"] - newest["off_s"] < _BRIEF_S) & ~(before_s > newest["on_s"] - _HABIT_S)
    if is_rare.sum() < _SHORTEST_ROUTE:
        return visited
    boots_s, rare = np.where(is_rare, newest["on_s"], np.nan), np.flatnonzero(is_rare)
    near = nearest(own, _AROUND, rare)
    gaps_s = boots_s[near] - boots_s[rare, None]
    later_s = np.where(gaps_s > 0, gaps_s, np.inf)
    rank, walk_s = later_s.argmin(axis=1), later_s.min(axis=1)
    left = np.flatnonzero((rank <= _NEXT) & (_WALK_S[0] < walk_s) & (walk_s < _WALK_S[1]))
    walks = sparse.coo_array(
        (np.ones(len(left)), (rare[left], near[left, rank[left]])), (len(rows), len(rows))
    )
    route = connected_components(walks, directed=False)[1]
    on_route = np.bincount(route)[route] >= _SHORTEST_ROUTE
    visited[rows[rare]] = (on_route[near] & (np.abs(gaps_s) < _WORKING_DAY_S)).any(axis=1)
    return np.asarray(visited & ~np.isnan(untested_reboots(belief, reboots)["on_s"]))


def follow_crews(belief: Belief, reboots: Table) -> None:
    """Take the arrays that a crew has visited for rehung, if they had no heading to show otherwise."""
    rows = np.flatnonzero(are_visited(belief, reboots) & (belief.placements["num_aimed"] == 0))
    if len(rows):
        hang_afresh(belief, rows, untested_reboots(belief, reboots)["on_s"][rows] - 1, rows >= 0)
        belief.placements = np.sort(belief.placements, order=["array", "from_s"])


def recall_crews(belief: Belief, previous: Calibration) -> None:
    """Give the placements of an epoch, once they have their spots, what they owe to crews."""
    own, order = belief.placements, np.lexsort((previous.placements["from_s"], previous.placements["array"]))
    own["tied_s"] = own["hung_s"] = -np.inf
    boots = set(
        zip(
            order.argsort()[previous.clocks["placement"]].tolist(),
            previous.clocks["boot"].tolist(),
            strict=True,
        )
    )
    goes_on = {row for row, boot in boots if (row - 1, boot) in boots}
    for row in np.flatnonzero(np.diff(own["array"]) == 0) + 1:
        is_untouched = row in goes_on and own["spot"][row] == own["spot"][row - 1]
        own["hung_s"][row] = own["hung_s"][row - 1] if is_untouched else own["from_s"][row]


def turn_chances(belief: Belief, reboots: Table) -> Floats:
    """Return the chance that each lasting placement has been turned since its newest direct report.

    A crew turns many arrays at once. So that is the share of its neighbours which have changed since, or
    which have rebooted as it has and have not been heard since either.
    """
    chances, rows = np.zeros(len(belief.placements)), np.flatnonzero(belief.placements["until_s"] == np.inf)
    own = belief.placements[rows]
    if not (is_sighted := own["num_aimed"] > 0).any():
        return chances
    last_s, near = np.where(is_sighted, sighted_s(own), np.inf), nearest(own, _NEIGHBOURS)
    rebooted_s = newest_of(reboots, own["array"])["on_s"]
    has_changed = own["from_s"][near] > last_s[:, None]
    since_s = np.where(has_changed, own["from_s"][near], np.inf).min(axis=1, keepdims=True)
    has_rebooted = rebooted_s > last_s
    since_s = np.where(has_rebooted[:, None], np.minimum(since_s, rebooted_s[:, None]), since_s)
    has_stayed = ~has_changed & is_sighted[near] & (last_s[near] > since_s)
    shares = has_rebooted * has_rebooted[near].sum(axis=1) / is_sighted[near].sum(axis=1).clip(1)
    first, changed = _FIRST_NEIGHBOURS * belief.options.faults.rehung_share * shares, has_changed.sum(axis=1)
    chances[rows] = (changed + first) / (changed + has_stayed.sum(axis=1) + _FIRST_NEIGHBOURS)
    return chances
