"""One screen, which finds neighbours for the arrays of the pool without comparing all pairs.

A pivot is an array that is compared with the whole site. Pivots are taken in passes, and only from arrays
that are not yet connected to the site's main body. Every array of the pool is then compared with just the
groups round its own.
"""

from typing import NamedTuple

import numpy as np

from soundfix.calibrate.link.jobs import MapJobs
from soundfix.districts.cutting.graph import NO_LABEL, Graph, membership
from soundfix.districts.cutting.partners import PartnerSearch, first_of_each_pair
from soundfix.districts.cutting.recent import RecentReports
from soundfix.model.arrays import Ints, Mask, Table

_PIVOT_SHARE = (
    1 / 16
)  # of the streams, in a pass. That is five of a usual gateway, which join most to others.
_FEWEST_PIVOTS = 128  # A smaller pass would cost more in setting up than in comparing.
# The pivots of a pool below this share of the site have more partners fitted, for the same cost in all.
_DEEPER_BELOW = 0.25
_MOST_DEPTH = 16
_GROUPS_AT_ONCE = 256  # This bounds the memory of their fits.
# Seconds of one core, as bench/cutting.py measures them.
_STREAM_S = 6e-4
_PAIR_S = 2e-8
_FIT_S = 7e-5


class Screened(NamedTuple):
    """What a screen found."""

    edges: Table
    """`EDGE` rows between arrays: those from before, and the new ones."""
    work_s: float
    """About how long it would take one core."""


def in_main_body(graph: Graph, settled: Mask) -> Mask:
    """Return which arrays are in the largest connected set. The settled ones count as connected."""
    component = graph.components(np.ones(len(settled), bool), np.where(settled, 0, NO_LABEL))
    return np.asarray(component == np.bincount(component).argmax())


def screen_pool(
    recent: RecentReports, pool: Mask, settled: Mask, edges: Table, hints: Ints, map_jobs: MapJobs
) -> Screened:
    """Seek the neighbours of the arrays in `pool`. Those that are `settled` are in the site's main map."""
    arrays, picks = recent.picks(map_jobs)
    waiting = np.random.default_rng(len(picks.rows)).permutation(np.flatnonzero(pool[arrays]))
    if not len(waiting):
        return Screened(edges, _STREAM_S * len(arrays))
    sought = waiting
    search, everywhere = PartnerSearch(picks, waiting, map_jobs), np.arange(len(arrays))

    def with_found(found: Table) -> Table:
        found["first"], found["second"] = arrays[found["first"]], arrays[found["second"]]
        return np.concatenate([edges, found])

    at_once = max(_FEWEST_PIVOTS, round(_PIVOT_SHARE * len(arrays)))
    # An array may hang upside down. While most of a site is sought, those that hang alike find each other.
    pivots, either_way = waiting[:at_once], 2 * len(waiting) < len(arrays)
    while len(pivots):
        nodes, depth = (
            _both_sides(pivots) if either_way else 2 * pivots,
            round(_DEEPER_BELOW * len(arrays) / len(sought)),
        )
        edges = with_found(search.edges([(nodes, everywhere)], min(max(depth, 1), _MOST_DEPTH)))
        waiting, graph = waiting[~np.isin(waiting, pivots)], Graph(Graph(edges, hints).borne_out(), hints)
        apart = waiting[~in_main_body(graph, settled)[arrays[waiting]]]
        pivots = apart[:at_once]
    searches = _nearby_searches(graph, arrays, sought)
    for start in range(0, len(searches), _GROUPS_AT_ONCE):
        edges = with_found(search.edges(searches[start : start + _GROUPS_AT_ONCE]))
    work_s = _STREAM_S * len(arrays) + _PAIR_S * search.num_pairs + _FIT_S * search.num_fits
    return Screened(Graph(_distinct(edges), hints).borne_out(), work_s)


def _both_sides(streams: Ints) -> Ints:
    return np.concatenate([2 * streams, 2 * streams + 1])


def _nearby_searches(graph: Graph, arrays: Ints, sought: Ints) -> list[tuple[Ints, Ints]]:
    """Return, for each group, its sought nodes and the streams of the groups within two edges of it."""
    group = graph.groups()
    borders, members = graph.between(group), membership(group)[arrays].T.tocsr()
    ours = membership(group[arrays[sought]]).T.tocsr()
    asked = np.flatnonzero(np.diff(ours.indptr))
    near = (borders[asked] @ borders + borders[asked]) @ members + members[asked]
    own, others = (np.split(rows.indices, rows.indptr[1:-1]) for rows in (ours[asked], near))
    return [
        (_both_sides(sought[some]), streams)
        for some, streams in zip(own, others, strict=True)
        if len(streams) > 1
    ]


def _distinct(edges: Table) -> Table:
    """Return one edge for each pair of arrays, which is a sure one if any is."""
    edges = edges[np.argsort(~edges["is_sure"], kind="stable")]
    return np.asarray(edges[first_of_each_pair(edges["first"], edges["second"])])
