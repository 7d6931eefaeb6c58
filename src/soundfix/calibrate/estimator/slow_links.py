"""Finds the arrays whose link has always been slower than the others', which no receipt can show.

Their clocks are late by that link's delay, so the onsets of a sound fall into one cluster for each link. An
echo or a second shot can do that once. But only links make the same arrays late alike, from several spots.
"""

import numpy as np
from scipy.spatial import KDTree
from scipy.spatial.distance import cdist

from soundfix.calibrate.estimator import grid
from soundfix.calibrate.estimator.belief import Belief
from soundfix.calibrate.estimator.bursts import Burst
from soundfix.calibrate.estimator.clock_errors import runs_of
from soundfix.calibrate.estimator.laws import VAGUE_FADE, detection, normal
from soundfix.calibrate.state.effort import Effort, Task
from soundfix.calibrate.tied.receipts import Receipts
from soundfix.model.arrays import Floats, Ints, Mask
from soundfix.model.calibration import NO_ROW
from soundfix.model.jit import compiled

_SIGMA_S = 0.11  # of the difference between two onsets behind one link
_ALIKE_S = 0.22  # A rough fix and its own lag put an onset up to this far from its link's delay.
_EMPTY_S, _LEAST_GAP_S = 0.25, 0.5  # Two links have no array between them, and differ by more than lags do.
_LONE_HZ = 0.05  # The density of an onset that is like no other.
_FARTHEST_SIGMAS = 5.0
_SPOT_M = 150.0  # Sounds that are nearer to each other may share their echoes.
_LEAST_ARRAYS, _LEAST_WITNESSES, _NEIGHBOURS = 3, 2, 3
_STEADY_SHARE = 0.75  # Where fewer arrays are late alike twice, something else is wrong.


def sorted_links_s(
    belief: Belief, receipts: Receipts, bursts: list[Burst], arrays: Ints, air: grid.Air, effort: Effort
) -> Floats:
    """Return every run's `link_s`, as a patch's bursts show it. `links` judges those that a step began."""
    runs, were_s = receipts.runs, receipts.runs["link_s"]
    late_s, spots_m = np.full((len(runs), len(bursts)), np.nan), np.zeros((len(bursts), 2))
    for column, burst in enumerate(bursts):
        rows, own_s, spots_m[column] = _lateness_s(belief, receipts, burst, air, effort)
        late_s[rows, column] = own_s + were_s[rows]
    has_later = np.triu(cdist(spots_m, spots_m) < _SPOT_M, 1).any(axis=1)
    rows = np.flatnonzero(~np.isnan(late_s).all(axis=1))
    late_s = _aligned_s(late_s[rows], were_s[rows])
    delays_s = np.array([_commonest_s(each) for each in late_s])
    counts = np.sum(np.abs(late_s[:, ~has_later] - delays_s[:, None]) < _ALIKE_S, axis=1)
    is_steady = (counts >= _LEAST_WITNESSES) & (2 * counts > np.isfinite(late_s[:, ~has_later]).sum(axis=1))
    is_free = (runs["step_s"] == 0) & ~runs["stored"] & np.isin(runs["array"], arrays)
    levels_s = np.union1d(were_s[is_free], [0.0])
    if is_steady.sum() >= _STEADY_SHARE * (np.isfinite(late_s[:, ~has_later]).sum(axis=1) > 1).sum():
        found_s = _levels_s(delays_s[is_steady])
        is_new = np.abs(found_s[:, None] - levels_s).min(axis=1) > _LEAST_GAP_S
        levels_s = np.append(levels_s, found_s[is_new & (len(found_s) > 1)])
    if len(levels_s) < 2:
        return were_s.copy()
    votes = (np.abs(late_s[:, :, None] - levels_s) < _ALIKE_S).sum(axis=1) + (
        were_s[rows, None] == levels_s
    ) / 2
    links_s, is_sorted = were_s.copy(), np.isin(np.arange(len(runs)), rows[votes.max(axis=1) >= 1])
    links_s[rows] = levels_s[votes.argmax(axis=1)]
    links_s = np.where(is_free & is_sorted, links_s, were_s)
    _guess(belief, receipts, links_s, is_free & is_sorted, is_free & ~is_sorted)
    # No link is faster than it should be, so the fastest is the one that dates sounds rightly.
    links_s[is_free] -= min(links_s[is_free].min(initial=0.0), 0.0)
    return np.asarray(links_s)


def _lateness_s(
    belief: Belief, receipts: Receipts, burst: Burst, air: grid.Air, effort: Effort
) -> tuple[Ints, Floats, Floats]:
    """Return a burst's runs, their times less their flights, and the place where those cluster best."""
    run, placed = runs_of(receipts, burst.onsets), belief.rows_at(burst.onsets["array"], burst.time_s)
    if not (is_used := (run != NO_ROW) & (placed != NO_ROW)).any():
        return run[:0], np.zeros(0), burst.centre_m
    run, places_m = run[is_used], belief.placements["state"][placed[is_used], :2]
    times_s = burst.onsets["array_time_s"][is_used]
    times_s = times_s - receipts.posterior(run, times_s[:, None])[0][:, 0] - burst.time_s
    cells_m = grid.lattice_m(places_m, belief.options.search.cell_m, belief.options.groups.reach_m)
    late_s = times_s - (ranges_m := cdist(cells_m, places_m)) / air.speed_mps
    alike = _densities_hz(late_s)
    heard = detection(ranges_m, air.half_range_m, VAGUE_FADE)
    working_m = belief.placements["state"][
        np.setdiff1d(belief.rows_at(burst.listening, burst.time_s), NO_ROW)
    ]
    scores = np.log((alike / len(run) + _LONE_HZ) * heard / (1 - heard)).sum(axis=1)
    best = np.argmax(scores + grid.log_silence(cells_m, working_m, air.half_range_m))
    effort.spend(Task.SEARCH_PAIR, late_s.size * len(run))
    return run, late_s[best], cells_m[best]


@compiled
def _densities_hz(times_s: Floats) -> Floats:
    """Return the density that the other times of its row give each."""
    densities_hz = np.zeros(times_s.shape)
    for row in range(len(times_s)):
        for one in range(times_s.shape[1]):
            for other in range(one):
                apart_s = times_s[row, one] - times_s[row, other]
                if abs(apart_s) < _FARTHEST_SIGMAS * _SIGMA_S:
                    density_hz = normal(apart_s, _SIGMA_S**2)
                    densities_hz[row, one] += density_hz
                    densities_hz[row, other] += density_hz
    return densities_hz


def _aligned_s(late_s: Floats, links_s: Floats) -> Floats:
    """Take each burst's own time off its column: by its hearers' earlier delays, or else by their links."""
    late_s = late_s.copy()
    for column in range(late_s.shape[1]):
        earlier_s = np.array([_commonest_s(each) for each in late_s[:, :column]])
        apart_s = late_s[:, column] - earlier_s
        is_known = np.sum(np.abs(apart_s - _commonest_s(apart_s)) < _ALIKE_S) >= _LEAST_ARRAYS
        late_s[:, column] -= _commonest_s(apart_s if is_known else late_s[:, column] - links_s)
    return late_s


def _commonest_s(times_s: Floats) -> float:
    """Return the middle of the largest cluster, or NaN."""
    if not len(times_s := times_s[~np.isnan(times_s)]):
        return np.nan
    is_near = np.abs(times_s - times_s[:, None]) < _ALIKE_S
    return float(np.median(times_s[is_near[is_near.sum(axis=1).argmax()]]))


def _levels_s(delays_s: Floats) -> Floats:
    """Return the middle of each group of delays that stands apart."""
    delays_s = np.sort(delays_s)
    groups = np.split(delays_s, np.flatnonzero(np.diff(delays_s) > _EMPTY_S) + 1)
    return np.array([np.median(each) for each in groups if len(each) >= _LEAST_ARRAYS])


def _guess(belief: Belief, receipts: Receipts, links_s: Floats, is_sorted: Mask, is_unsorted: Mask) -> None:
    """Give a link to the runs that have heard no burst."""
    runs, placed = receipts.runs, belief.rows_at(receipts.runs["array"], np.inf)
    is_sorted, own = is_sorted & (placed != NO_ROW), belief.placements[placed]
    # A link that has changed in a reboot, as all those heard since have shown, has done so for the others.
    has_rebooted = runs["first_id"] > 0
    for was_s in np.setdiff1d(runs["link_s"][is_sorted & has_rebooted], [0.0]).tolist():
        is_behind = has_rebooted & (runs["link_s"] == was_s)
        if len(now_s := links_s[is_behind & is_sorted]) >= _LEAST_WITNESSES and not np.ptp(now_s):
            links_s[is_behind & is_unsorted] = now_s[0]
    is_new = is_unsorted & (placed != NO_ROW) & (own["num_direct"] == 0)
    if is_sorted.sum() >= _NEIGHBOURS:
        near = KDTree(own["state"][is_sorted, :2]).query(own["state"][is_new, :2], _NEIGHBOURS)[1]
        links_s[is_new] = np.median(links_s[is_sorted][near], axis=1)
