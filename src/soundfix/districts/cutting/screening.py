"""One screen, which finds neighbours for the arrays of the pool without comparing all pairs.

A pivot is an array that is compared with the whole site. The first pass has a few pivots of each gateway, and
every array that has no hint. The second has more of those that are still apart from the site's main body.
Every array that has never had a place is then compared with just the groups round its own.
"""

import math
from typing import NamedTuple

import numpy as np
from scipy.sparse.csgraph import reverse_cuthill_mckee

from soundfix.districts.cutting.graph import EDGE, NO_LABEL, Found, Graph
from soundfix.districts.cutting.partners import first_of_each_pair
from soundfix.districts.cutting.search import DECOY, PAIRING, RunSearches, Search
from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.tables import ranks

_PIVOTS_A_GATEWAY = (5, 24)  # These are for the two passes. Five join most gateways to others.
_MOST_PIVOTS = 20_000  # This bounds a search's memory and time. The rest wait for the next screen.
_PARTNERS = 16  # These hold four in five of the neighbours that a fit can show.
_NEARBY_PARTNERS = 4  # They are of other groups, of which even an array on a border has few.
# Fewer pivots than this share of the site, or than so many, have more partners fitted for the same cost.
# A cold site with no hints needs the most, since strangers outrank the few pairs that join its pieces.
_HINTED_SHARE = 0.06
_UNHINTED_SHARE = 1.0
_FEWEST_PIVOTS = 400
_FEW_SHARE = 0.05
_MOST_DEPTH = 16
_DECOY_FITS = 4096  # About a dozen of them lie beyond the quantile that is sought.
_FALSE_RATE = 0.003  # of the fits of false partners, which pass for edges
_LEAST_NATS = 17.0  # No site's decoys have asked for less, and a small pool has too few of them to tell.
_SURE_NATS = 6.0  # So much more evidence makes a false edge about a hundred times rarer.
_ARRAYS_A_SEARCH = 5000  # A search then takes a few seconds.
_MOST_SHARES = _PARTNERS  # Each gives a pivot at least one partner.
# Seconds of one core, as bench/cutting.py measures them.
_STREAM_S = 2e-4
_PAIR_S = 2e-8
_FIT_S = 5e-5


class Span(NamedTuple):
    """The reports that a screen reads."""

    first_id: int
    stop_id: int
    since_ids: Ints
    """By array, as in `Search`."""
    counts: Ints
    """By array: about how many it has sent since then."""


def in_main_body(graph: Graph, settled: Mask) -> Mask:
    """Return which arrays are in the largest connected set. The settled ones count as connected."""
    component = graph.components(np.ones(len(settled), bool), np.where(settled, 0, NO_LABEL))
    return np.asarray(component == np.bincount(component).argmax())


class Screen:
    """Adds to some `EDGE` rows. What it finds does not depend on where its searches run."""

    def __init__(self, span: Span, edges: Table, hints: Ints, run_searches: RunSearches) -> None:
        self._span, self._edges, self._hints, self._run_searches = span, edges, hints, run_searches
        self._least_nats = _LEAST_NATS
        self._rng = np.random.default_rng(span.stop_id)
        self.work_s = 0.0
        """About how long its searches would take one core."""

    def run(self, pool: Mask, settled: Mask, was_placed: Mask) -> Table:
        """Seek the neighbours of the arrays in `pool`, and return all the edges that are borne out."""
        # An array may hang upside down. While many are sought, those that hang alike find each other.
        waiting, num_sides = pool.copy(), 1 + (pool.mean() < _FEW_SHARE)
        graph = self._graph()
        for most in _PIVOTS_A_GATEWAY:
            # A gateway says nothing of an array that may have been carried away from it.
            hints = np.where(was_placed, NO_LABEL, graph.hints)
            if len(pivots := self._pivots(np.flatnonzero(waiting), hints, most)):
                share = (
                    _UNHINTED_SHARE
                    if np.median(graph.hints) == NO_LABEL and num_sides == 1
                    else _HINTED_SHARE
                )
                depth = int(np.clip(max(share * len(pool), _FEWEST_PIVOTS) / len(pivots), 1, _MOST_DEPTH))
                self._seek_everywhere(pivots, depth, int(num_sides))
                graph = self._graph()
                waiting[pivots] &= (graph.hints[pivots] == NO_LABEL) & (depth == 1)
                waiting &= ~in_main_body(graph, settled)
        self._seek_nearby(graph, pool & ~was_placed)
        edges = self._edges[np.lexsort((self._edges["found"], ~self._edges["is_sure"]))]
        return Graph(edges[first_of_each_pair(edges["first"], edges["second"])], self._hints).borne_out()

    def _graph(self) -> Graph:
        return Graph(Graph(self._edges, self._hints).borne_out(), self._hints)

    def _pivots(self, arrays: Ints, hints: Ints, most: int) -> Ints:
        """Draw at most so many arrays of each hint. Those that have said more are likelier."""
        arrays = arrays[np.argsort(-self._span.counts[arrays] * self._rng.random(len(arrays)), kind="stable")]
        rank = ranks(hints[arrays]) * (hints[arrays] != NO_LABEL)
        drawn = np.argsort(rank, kind="stable")[: min(np.count_nonzero(rank < most), _MOST_PIVOTS)]
        return self._rng.permutation(arrays[drawn])

    def _seek_everywhere(self, pivots: Ints, depth: int, num_sides: int) -> None:
        """Each search has a scattered share of the site, and so about that share of each pivot's partners."""
        num_arrays, num_partners = len(self._hints), depth * _PARTNERS
        wanted = _count_searches(num_arrays)
        # A power of two divides the partners. Beyond the most shares, the pivots are divided as well.
        count = min(2 ** math.floor(math.log2(wanted)), _MOST_SHARES)
        batches = np.array_split(pivots, min(wanted // count, math.ceil(len(pivots) / _ARRAYS_A_SEARCH)))
        num_decoys = _DECOY_FITS // num_partners // len(batches)
        shares = (np.arange(first, num_arrays, count) for first in range(count))
        found = self._ask(
            [
                Search(*self._of(some), among, num_partners // count, num_sides, num_decoys)
                for among in shares
                for some in batches
            ]
        )
        self.work_s += _PAIR_S * num_sides * len(pivots) * num_arrays
        false = np.append(found["evidence"][found["first"] == DECOY].clip(0), 0.0)
        self._least_nats = max(float(np.quantile(false, 1 - _FALSE_RATE)), _LEAST_NATS)
        self._add(found[found["first"] != DECOY], self._least_nats + math.log(depth), Found.ANYWHERE)

    def _seek_nearby(self, graph: Graph, sought: Mask) -> None:
        """Compare some arrays with the groups within two edges of their own."""
        group, searches = graph.groups(), []
        borders = graph.between(group)
        # In this order neighbours come together, so that a search reads few groups besides its own.
        asked = reverse_cuthill_mckee(borders, symmetric_mode=True)
        has_company = (np.diff(borders.indptr) > 0) | (np.bincount(group) > 1)
        asked = asked[np.isin(asked, group[sought]) & has_company[asked]]
        for some in filter(len, np.array_split(asked, _count_searches(np.isin(group, asked).sum()))):
            rows, theirs = (borders[some] @ borders + borders[some]).nonzero()
            near = np.column_stack([some[rows], theirs])[some[rows] != theirs].astype(np.int64)
            own = np.flatnonzero(sought & np.isin(group, some))
            among = np.flatnonzero(np.isin(group, np.append(some, theirs)))
            searches.append(Search(*self._of(own), among, _NEARBY_PARTNERS, 1, 0, group[among], near.ravel()))
        if searches:
            self._add(self._ask(searches), self._least_nats, Found.NEARBY)

    def _of(self, sought: Ints) -> tuple[int, int, Ints, Ints]:
        """Return the first fields of a search for these arrays."""
        since_ids = self._span.since_ids[sought]
        return max(self._span.first_id, int(since_ids.min())), self._span.stop_id, sought, since_ids

    def _ask(self, searches: list[Search]) -> Table:
        for each in searches:
            self.work_s += _STREAM_S * len(each.among) + len(each.sought) * (
                _STREAM_S + _FIT_S * each.num_partners
            )
        found = np.concatenate([np.zeros(0, PAIRING), *self._run_searches(searches)])
        return found.take(np.argsort(found["first"].astype(np.int64) << 32 | found["second"]))

    def _add(self, found: Table, least_nats: float, how: Found) -> None:
        found = found[~(found["evidence"] <= least_nats)]
        edges = np.zeros(len(found), EDGE)
        edges["first"], edges["second"] = found["first"], found["second"]
        edges["is_sure"] = found["evidence"] > least_nats + _SURE_NATS
        edges["found"] = np.where(np.isnan(found["evidence"]), Found.ALIKE, how)
        self._edges = np.concatenate([self._edges, edges])


def _count_searches(num_arrays: int) -> int:
    """Return how many searches share so many arrays."""
    return max(int(num_arrays) // _ARRAYS_A_SEARCH, 1)
