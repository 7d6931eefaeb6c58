"""What is known of which arrays are near each other: their places, or failing those the graph."""

import functools

import numpy as np
from scipy import sparse
from scipy.spatial import KDTree

from soundfix.districts.cutting.bisection import across_laid_out, across_shortest_cut, bisected
from soundfix.districts.cutting.graph import NO_LABEL, Graph
from soundfix.districts.cutting.places import around, in_commonest_space, spaces
from soundfix.districts.plan import NO_DISTRICT
from soundfix.model.arrays import Floats, Ints, Mask, Table

# An array is astray if it has at least the fewest neighbours, and none of the nearest shares its home.
_FEWEST_NEIGHBOURS = 3
_NEIGHBOURS = 48
_ABROAD_RATIO = 2  # An array with no place goes where it has over this many times the edges.
_LONGEST_EDGE_MARGINS = 1.2  # No two arrays this far apart share most of their sounds.
_SPREAD_STEPS = 12  # Arrays more edges than this from any district are left to found their own.
_SMOOTHING_STEPS = 3  # Gateways' arrays mingle along a border, and so many votes straighten it.
# A margin reaches so many edges out, where distances are unknown. With no hints the graph has fewer edges.
_MARGIN_EDGES, _UNHINTED_MARGIN_EDGES = 2, 3
_MARGIN_MEMBERS = 2  # With so many of a group it takes the rest too, since a quiet border has few edges.
# A margin stays as it is while its width is right to the first share, but for the second share of its arrays.
_WIDTH_SLACK = 0.15
_COUNT_SLACK = 0.01


class Layout:
    """Immutable. Where an edge and a place disagree, the place stands only if its array is in use."""

    def __init__(self, points_m: Floats, in_use: Mask, edges: Table, hints: Ints, margin_m: float) -> None:
        """`points_m` has each array's point as `places` gives them, and `edges` has `EDGE` rows."""
        self._points_m = points_m
        self._in_use = in_use
        self._margin_m = margin_m
        self._space = spaces(points_m)
        ends = np.stack([edges["first"], edges["second"]])
        length_m = np.linalg.norm(points_m[ends[0]] - points_m[ends[1]], axis=1)
        longest_m = _LONGEST_EDGE_MARGINS * margin_m
        too_long = (self._space[ends[0]] == self._space[ends[1]]) & (length_m > longest_m)
        against, in_favour = (
            np.bincount(ends[:, some].ravel(), minlength=len(points_m))
            for some in (too_long, length_m <= longest_m)
        )
        self._space[~in_use & (against > in_favour)] = NO_LABEL
        self._placed = self._space != NO_LABEL
        self._graph = Graph(edges[~(too_long & self._placed[ends].all(axis=0))], hints)
        self.known: Mask = self._placed | (self._graph.degrees > 0)
        """Which arrays have a place or an edge."""

    def housed(self, home: Ints) -> Ints:
        """Return the homes, where each array that has none, or is astray, has taken its neighbours'."""
        home, graph = self._housed_by_places(home), self._graph
        one, other = graph.adjacency.nonzero()
        is_home = home[one] == home[other]
        # Only arrays in use draw another away, or two that are unplaced could change homes for ever.
        at_home, abroad = (
            np.bincount(one[some], minlength=len(home)) for some in (is_home, ~is_home & self._in_use[other])
        )
        doubted = ~self._in_use & ~in_commonest_space(self._space)
        home[doubted & (abroad > _ABROAD_RATIO * at_home)] = NO_DISTRICT
        return graph.spread(home, ~self._placed | (graph.degrees > 0), _SPREAD_STEPS)

    def _housed_by_places(self, home: Ints) -> Ints:
        home = home.copy()
        hosts = np.flatnonzero(self._placed & (home != NO_DISTRICT))
        arrays = np.flatnonzero(
            self._placed & (self._in_use | (self._graph.degrees == 0) | (home == NO_DISTRICT))
        )
        tree = KDTree(self._points_m[hosts], balanced_tree=False)
        # Nearly every array shares its home with its nearest neighbour, and needs no wider look.
        beside = tree.query(self._points_m[arrays], [2], distance_upper_bound=self._margin_m)[1][:, 0]
        arrays = arrays[
            (home[arrays] == NO_DISTRICT) | (np.append(home[hosts], NO_DISTRICT)[beside] != home[arrays])
        ]
        nearest = tree.query(self._points_m[arrays], _NEIGHBOURS + 1, distance_upper_bound=self._margin_m)[1]
        theirs = np.append(home[hosts], NO_DISTRICT)[nearest]
        astray = (theirs[:, 1:] != home[arrays, None]).all(axis=1)
        astray &= theirs[:, _FEWEST_NEIGHBOURS] != NO_DISTRICT
        home[arrays] = np.select([home[arrays] == NO_DISTRICT, astray], theirs.T[:2], home[arrays])
        return home

    def bodies(self, within: Mask) -> Ints:
        """Number the sets of these arrays that the graph connects, or whose places are in one space."""
        return self._graph.components(within, self._space)

    def is_mapped(self, arrays: Ints) -> bool:
        """Return whether most of some arrays have places in one space."""
        return bool(2 * in_commonest_space(self._space[arrays]).sum() > len(arrays))

    def pieces(self, arrays: Ints, count: int) -> Ints:
        """Cut some arrays into so many compact pieces. Return each one's piece, or NO_LABEL."""
        piece, within = np.full(len(self.known), NO_LABEL), np.zeros(len(self.known), bool)
        within[arrays] = True
        placed = arrays[in_commonest_space(self._space[arrays])]
        by_places = self.is_mapped(arrays) or len(placed) >= np.count_nonzero(self._graph.degrees[arrays])
        chosen, ordering = (placed, self._by_places) if by_places else (arrays, self._by_edges)
        for index, some in enumerate(bisected(chosen, min(count, len(chosen)), ordering)):
            piece[some] = index
        for _ in range(0 if by_places else _SMOOTHING_STEPS):
            piece[arrays] = self._graph.voted(piece)[arrays]
        piece = self._graph.spread(piece, within, _SPREAD_STEPS)
        # With no hints, true borders too have few edges.
        if not by_places and np.median(self._graph.hints) != NO_LABEL:
            piece = self._graph.without_exclaves(piece, self._groups[0])
        return piece[arrays]

    def _by_places(self, arrays: Ints, share: float) -> Ints:
        return across_shortest_cut(self._points_m[arrays], share)

    def _by_edges(self, arrays: Ints, share: float) -> Ints:
        group, borders = self._groups
        groups, member_of, sizes = np.unique(group[arrays], return_inverse=True, return_counts=True)
        return np.argsort(across_laid_out(borders[groups][:, groups], sizes, share)[member_of], kind="stable")

    @functools.cached_property
    def _groups(self) -> tuple[Ints, sparse.csr_array]:
        group = self._graph.groups()
        return group, self._graph.between(group)

    def margin(self, own: Ints, old: Ints) -> Ints:
        """Return the margin of a district with these arrays, which is its old one if that is near enough."""
        old, placed = np.setdiff1d(old, own), own[self._placed[own]]
        reach_m = (1 + _WIDTH_SLACK) * self._margin_m
        others, away_m = around(self._points_m, placed, np.flatnonzero(self._placed), reach_m)
        linked = self.linked(own)
        # An array whose distance is unknown stays, since it may be what joins two frames.
        own_space = self._space[placed[in_commonest_space(self._space[placed])][:1]]
        kept = old[~np.isin(self._space[old], own_space) | np.isin(old, others)]
        linked = linked[~np.isin(self._space[linked], own_space)]
        needed = np.setdiff1d(np.append(linked, others[away_m <= (1 - _WIDTH_SLACK) * self._margin_m]), own)
        if len(old) - len(kept) + len(np.setdiff1d(needed, old)) <= _COUNT_SLACK * len(old):
            return old
        return np.setdiff1d(np.concatenate([kept, linked, others[away_m <= self._margin_m]]), own)

    def linked(self, own: Ints) -> Ints:
        """Return the arrays within a few edges of these, and those known only to be in their groups."""
        graph, group = self._graph, self._groups[0]
        for _ in range(_UNHINTED_MARGIN_EDGES if np.median(graph.hints) == NO_LABEL else _MARGIN_EDGES):
            inner, own = own, np.union1d(own, graph.adjacency[own].indices)
        is_near = np.bincount(group[inner], minlength=group.max() + 1) >= _MARGIN_MEMBERS
        return np.union1d(own, self._loosely_known[is_near[group[self._loosely_known]]])

    @functools.cached_property
    def _loosely_known(self) -> Ints:
        """The arrays that go with their groups. A gateway is too wide for that, if edges tell more."""
        graph = self._graph
        is_loose = (graph.hints == NO_LABEL) | (graph.degrees == 0)
        return np.flatnonzero(is_loose & ~(self._in_use & in_commonest_space(self._space)))
