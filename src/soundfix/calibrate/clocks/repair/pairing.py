"""Sets runs of clocks against each other by their sounds alone, where the arrays' places are known.

Two reports whose bearings cross give a place, and so how much later the sound reached one array than the
other. Every such pair of two neighbours' reports votes for the difference of their clocks. True pairs agree.
"""

from dataclasses import dataclass

import numpy as np
from scipy import sparse
from scipy.sparse import csgraph

from soundfix.calibrate.resect.search import pile_sizes
from soundfix.model.arrays import Floats, Ints

_LEAST_CROSSING = 0.25  # the sine of the angle between two bearings; a flatter crossing says little of range
_WIDTH_S = 0.12  # of a pile; bearings that are 2° out misplace a sound by about 30 m
# A pile needs so many votes, and so many times any other pile's.
_LEAST_VOTES = 4
_VOTE_MARGIN = 1.8
_SWEEPS = 4

SAME_DIFFERENCE_S = 2 * _WIDTH_S
"""Two measures of one difference agree this well."""


@dataclass(frozen=True, slots=True, eq=False)
class Bearings:
    """Some reports of one array, all by one clock."""

    position_m: complex
    times_s: Floats
    toward: Floats
    """Unit vectors in the frame, as complex numbers."""


def clock_difference(one: Bearings, other: Bearings, speed_mps: float, range_m: float) -> tuple[float, int]:
    """Return one clock less the other, and its votes, which are 0 if the reports leave a doubt."""
    apart_m = other.position_m - one.position_m
    crossing = (np.conj(one.toward)[:, None] * other.toward).imag
    rows, columns = np.nonzero(np.abs(crossing) > _LEAST_CROSSING)
    one_m = (np.conj(apart_m) * other.toward[columns]).imag / crossing[rows, columns]
    other_m = (np.conj(apart_m) * one.toward[rows]).imag / crossing[rows, columns]
    heard = (np.minimum(one_m, other_m) > 0) & (np.maximum(one_m, other_m) < range_m)
    lags_s = (one.times_s[rows] - other.times_s[columns] - (one_m - other_m) / speed_mps)[heard]
    if (sizes := pile_sizes(lags_s, _WIDTH_S)).max(initial=0) < _LEAST_VOTES:
        return 0.0, 0
    away_s = np.abs(lags_s - lags_s[sizes.argmax()])
    if sizes.max() < _VOTE_MARGIN * sizes[away_s > 4 * _WIDTH_S].max(initial=0):
        return 0.0, 0
    return float(np.median(lags_s[away_s < _WIDTH_S])), int(sizes.max())


def solve_offsets(count: int, links: dict[tuple[int, int], tuple[float, int]]) -> tuple[Ints, Floats]:
    """Return each clock's cluster, and its offset from the cluster's first.

    `links` has the `clock_difference` of some pairs. Only those that close a triangle are believed. The
    strongest give a tree, and medians then bring in the others.
    """
    found: list[dict[int, tuple[float, int]]] = [{} for _ in range(count)]
    for (one, other), (difference_s, votes) in links.items():
        if votes:
            found[one][other], found[other][one] = (difference_s, votes), (-difference_s, votes)
    neighbours = [
        {
            other: link
            for other, link in own.items()
            if any(
                abs(link[0] + found[other][third][0] - own[third][0]) < SAME_DIFFERENCE_S
                for third in own.keys() & found[other].keys()
            )
        }
        for own in found
    ]
    costs = sparse.lil_array((count, count))
    for one, others in enumerate(neighbours):
        for other, (_, votes) in others.items():
            costs[one, other] = 1 / votes
    tree, offsets_s = csgraph.minimum_spanning_tree(costs.tocsr()), np.zeros(count)
    clusters = csgraph.connected_components(tree, directed=False)[1]
    firsts = np.unique(clusters, return_index=True)[1]
    for first in firsts[np.bincount(clusters) > 1]:
        order, parents = csgraph.breadth_first_order(tree, first, directed=False)
        for one in order[1:].tolist():
            offsets_s[one] = offsets_s[parents[one]] + neighbours[one][parents[one]][0]
    for _ in range(_SWEEPS):
        for one in np.setdiff1d(np.arange(count), firsts).tolist():
            offsets_s[one] = np.median(
                [offsets_s[other] + link[0] for other, link in neighbours[one].items()]
            )
    return np.asarray(clusters, np.int64), offsets_s
