"""The graph of arrays that hear the same sounds, and its groups.

A hint is a number for each array that is shared by those of one gateway. A group is the arrays of one hint,
or else a cluster of about as many that is grown along the edges.
"""

from enum import IntEnum

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import connected_components

from soundfix.model.arrays import Ints, Mask, Table
from soundfix.model.jit import compiled
from soundfix.model.report import Names, Roster

NO_LABEL = -1


_LARGEST_GATEWAY = 500  # One with more arrays says too little of where they are.
# A gateway is no hint if it has at least so many ends of edges, and under this share of them stay within it.
_JUDGED_ENDS = 20
_LEAST_INSIDE_SHARE = 0.15
_CLUSTER_ARRAYS = 40  # These cover about two ranges of hearing each way.
_FIRM_BORDER_EDGES = 5  # Four in five borders between groups have so many, and hardly a false one does.
# An exclave is given away once one in so many of its outer edges leads to a home, in at most so many steps.
_CLEAR_RATIO, _EXCLAVE_STEPS = 3, 4


class Found(IntEnum):
    """How an edge was found."""

    ANYWHERE = 0
    NEARBY = 1
    """Its ends were compared because their groups were near."""
    ALIKE = 2
    """Its ends are of one group, and were not fitted."""


EDGE = np.dtype([("first", "i4"), ("second", "i4"), ("is_sure", "?"), ("found", "i1")])
"""Two arrays that share sounds. An edge that is not sure needs others to bear it out."""


def hints_of(roster: Roster, gateways: Names) -> Ints:
    """Return each array's hint, or NO_LABEL. It is the gateway's number among these, which gain new ones."""
    hints = np.full(len(roster.arrays), NO_LABEL)
    for name in dict.fromkeys(roster.gateways.values()):
        gateways.add(name)
    hints[list(roster.gateways)] = list(map(gateways.index.__getitem__, roster.gateways.values()))
    return np.where(np.bincount(hints + 1)[hints + 1] <= _LARGEST_GATEWAY, hints, NO_LABEL)


def membership(labels: Ints) -> sparse.csr_array:
    """Return (arrays, labels), with a 1 for each array that has a label."""
    rows = np.flatnonzero(labels != NO_LABEL)
    return sparse.csr_array(
        (np.ones(len(rows)), (rows, labels[rows])), (len(labels), labels.max(initial=0) + 1)
    )


def commonest(votes: sparse.csr_array) -> Ints:
    """Return the column of each row's greatest entry, or NO_LABEL for an empty row."""
    cast, winners = votes.tocoo(), np.full(votes.shape[0], NO_LABEL)
    order = np.lexsort((cast.col, cast.data))
    winners[cast.row[order]] = cast.col[order]
    return winners


class Graph:
    """Immutable. It is made from `EDGE` rows between arrays, and drops the hints that they refute."""

    def __init__(self, edges: Table, hints: Ints) -> None:
        self._edges = edges
        one_way = sparse.csr_array(
            (np.ones(len(edges)), (edges["first"], edges["second"])), (len(hints),) * 2
        )
        self.adjacency: sparse.csr_array = (one_way + one_way.T).sign()
        self.degrees: Ints = np.diff(self.adjacency.indptr)
        self.hints: Ints = np.where(
            _are_refuted(edges[edges["found"] == Found.ANYWHERE], hints), NO_LABEL, hints
        )

    def between(self, labels: Ints) -> sparse.csr_array:
        """Return (labels, labels): the edges summed by the labels of their two ends."""
        members = membership(labels)
        return (members.T @ self.adjacency @ members).tocsr()

    def borne_out(self) -> Table:
        """Return the edges that are sure, or close a triangle of arrays or of surely adjacent gateways."""
        kept = self._edges["is_sure"] | (self._edges["found"] == Found.ALIKE)
        first, second = self._edges["first"][~kept], self._edges["second"][~kept]
        borders = Graph(self._edges[self._edges["is_sure"]], self.hints).between(self.hints)
        one, other = self.hints[first], self.hints[second]
        # Gateways that were compared for sharing a neighbour are not borne out by that.
        is_near = _share_a_neighbour(borders, one, other) & (self._edges["found"][~kept] == Found.ANYWHERE)
        is_near |= (one == other) | (
            borders[one].multiply(sparse.eye_array(borders.shape[0]).tocsr()[other]).sum(axis=1) > 0
        )
        by_hints = is_near & (np.minimum(one, other) != NO_LABEL)
        kept[~kept] = by_hints | _share_a_neighbour(self.adjacency, first, second)
        return self._edges.compress(kept)

    def components(self, within: Mask, joined: Ints) -> Ints:
        """Number the sets of arrays `within` that are connected by edges, hints or a label in `joined`."""
        hubs = sparse.hstack([membership(self.hints), membership(joined)]).tocsr()[within]
        whole = sparse.block_array([[self.adjacency[within][:, within], hubs], [hubs.T, None]])
        labels = np.full(len(within), NO_LABEL)
        labels[within] = connected_components(whole, directed=False)[1][: within.sum()]
        return labels

    def groups(self) -> Ints:
        """Return each array's group, numbered from 0."""
        first, second = self._edges["first"], self._edges["second"]
        unhinted = (self.hints[first] == NO_LABEL) & (self.hints[second] == NO_LABEL)
        first, second = first[unhinted], second[unhinted]
        order = np.argsort(-_common_neighbours(self.adjacency, first, second), kind="stable")
        clusters = _grow_clusters(first[order], second[order], len(self.hints))
        return np.unique(np.where(self.hints == NO_LABEL, -1 - clusters, self.hints), return_inverse=True)[1]

    def voted(self, labels: Ints) -> Ints:
        """Return the commonest label among each array and its neighbours. Its own breaks a tie."""
        members = membership(labels)
        return commonest(self.adjacency @ members + members / 2)

    def spread(self, labels: Ints, open_to: Mask, steps: int) -> Ints:
        """Return the labels, passed on so many times to arrays that have none: by edges, or else by hints."""
        labels, gateways = labels.copy(), membership(self.hints).T
        for _ in range(steps):
            bare, members = np.flatnonzero(open_to & (labels == NO_LABEL)), membership(labels)
            by_edges = commonest(self.adjacency[bare] @ members)
            by_hints = np.append(commonest(gateways @ members), NO_LABEL)[self.hints[bare]]
            labels[bare] = np.where(by_edges == NO_LABEL, by_hints, by_edges)
            if (labels[bare] == NO_LABEL).all():
                break
        return labels

    def without_exclaves(self, labels: Ints, groups: Ints) -> Ints:
        """Return the labels, where each outlying body of one has that to which it has the most edges."""
        if not len(rows := np.flatnonzero(labels != NO_LABEL)):
            return labels
        labels, cell = labels.copy(), np.full(len(labels), NO_LABEL)
        keys, cell[rows] = np.unique(labels[rows] * len(groups) + groups[rows], return_inverse=True)
        own, borders = keys // len(groups), self.between(cell).tocoo()
        is_firm = (borders.data >= _FIRM_BORDER_EDGES) & (own[borders.row] == own[borders.col])
        firm = sparse.coo_array(
            (is_firm[is_firm], (borders.row[is_firm], borders.col[is_firm])), borders.shape
        )
        body = np.append(connected_components(firm, directed=False)[1], NO_LABEL)[cell]
        shared = membership(labels).T @ membership(body)
        home, main = np.full(body.max() + 1, NO_LABEL), commonest(shared.tocsr())
        home[main[main != NO_LABEL]] = np.flatnonzero(main != NO_LABEL)
        between = self.between(body)
        for _ in range(_EXCLAVE_STEPS):
            # A body that lies beyond another waits for it, or a few false edges would decide.
            votes = between @ membership(home)
            outer = between.sum(axis=1) - between.diagonal()
            is_clear = (home == NO_LABEL) & (_CLEAR_RATIO * votes.sum(axis=1) >= outer)
            home[is_clear] = commonest(votes.tocsr())[is_clear]
        labels[rows] = np.where(home[body[rows]] == NO_LABEL, labels[rows], home[body[rows]])
        return labels


def _are_refuted(edges: Table, hints: Ints) -> Mask:
    """Return the arrays whose gateways keep few of these edges within them. A doubtful one goes with most."""
    ends = np.stack([hints[edges["first"]], hints[edges["second"]]])
    ends = ends[:, ends.min(axis=0, initial=0) != NO_LABEL]
    all_ends, inside = (
        np.bincount(some.ravel(), minlength=hints.max(initial=0) + 1)
        for some in (ends, ends[:, ends[0] == ends[1]])
    )
    all_ends, inside = (np.where(all_ends < _JUDGED_ENDS, each.sum(), each) for each in (all_ends, inside))
    return np.asarray(((all_ends >= _JUDGED_ENDS) & (inside < _LEAST_INSIDE_SHARE * all_ends))[hints])


def _common_neighbours(adjacency: sparse.csr_array, first: Ints, second: Ints) -> Ints:
    return np.asarray(np.diff(adjacency[first].multiply(adjacency[second]).indptr))


def _share_a_neighbour(adjacency: sparse.csr_array, first: Ints, second: Ints) -> Mask:
    return _common_neighbours(adjacency, first, second) > 0


@compiled
def _grow_clusters(first: Ints, second: Ints, num_arrays: int) -> Ints:
    """Join the ends of each edge in turn, unless their cluster would be too large. Return the roots."""
    parent, size = np.arange(num_arrays), np.ones(num_arrays, np.int64)
    for edge in range(len(first)):
        one, other = _root(parent, first[edge]), _root(parent, second[edge])
        if one != other and size[one] + size[other] <= _CLUSTER_ARRAYS:
            parent[one] = other
            size[other] += size[one]
    for array in range(num_arrays):
        parent[array] = _root(parent, array)
    return parent


@compiled
def _root(parent: Ints, array: int) -> int:
    while parent[array] != array:
        array = parent[array]
    return array
