"""Groups arrays by greedy contraction, given the evidence that each hears each other's sounds.

The evidence between two groups is the sum over their arrays, so a few chance matches cannot hold a long
crack together. Strong joints are made first, so a loop that cannot be closed opens where it is weakest.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from scipy import sparse
from scipy.sparse.csgraph import connected_components

from soundfix.model.arrays import Floats, Ints, Mask
from soundfix.model.jit import compiled

MIN_GROUP_ARRAYS = 4  # fewer cannot locate a sound and check it, so they are left to the repairer
# In both directions together; arrays that match nothing form no group. A conflict is worth an alignment at
# the first, and at the second it stands without one.
_CONFLICT_NATS = 5.0
_PARTING_NATS = 12.0
_JOINT_NATS = (240.0, 120.0, 60.0, 30.0, 0.0)  # groups that are not small are joined at each of these in turn
_SMALL_ARRAYS = 12  # about as many as hear one sound
# The first outweighs all evidence, and the second all bonds of the first kind.
_BOUND_NATS = 1e5
_BARRED_NATS = 1e9


class _Edges(NamedTuple):
    """The evidence between groups, in both directions together. Each pair is listed both ways round."""

    row: Ints
    col: Ints
    data: Floats


@dataclass(frozen=True, eq=False)
class _Stage:
    group: Ints
    """By array."""
    one: Ints
    """This and the rest are by conflict. It is the smaller of the two groups."""
    other: Ints
    nats: Floats


@dataclass(frozen=True, eq=False)
class Grouping:
    """The stages of a contraction that had conflicts, and its last."""

    stages: list[_Stage]

    @property
    def group(self) -> Ints:
        """Each array's group in the end."""
        return self.stages[-1].group

    def parted(self) -> Mask:
        """Return the arrays whose groups are still in conflict in the end."""
        last = self.stages[-1]
        return np.isin(self.group, np.array([last.one, last.other])[:, last.nats < -_PARTING_NATS])

    def conflicts(self, least_nats: float = 0.0) -> Iterator[tuple[Mask, Mask]]:
        """Yield the arrays of the smaller and the larger group of every conflict, the worst first."""
        found = [(nats, k, i) for k, stage in enumerate(self.stages) for i, nats in enumerate(stage.nats)]
        for _, k, i in sorted(each for each in found if each[0] < -least_nats):
            stage = self.stages[k]
            yield stage.group == stage.one[i], stage.group == stage.other[i]


def group_arrays(nats: sparse.csr_array, apart: Sequence[tuple[Ints, Ints]] = ()) -> Grouping:
    """`nats[i, j]` is for array j hearing the sounds of array i. Each two sets `apart` are never joined."""
    group, stages = np.arange(nats.shape[0]), list[_Stage]()
    for sides in apart:
        firsts = [side[0] for side in sides]
        rows = np.concatenate([*sides, firsts])
        columns = np.concatenate([*(np.full(len(side), side[0]) for side in sides), firsts[::-1]])
        values = np.append(np.full(len(rows) - 2, _BOUND_NATS), [-_BARRED_NATS] * 2)
        nats = nats + sparse.csr_array((values, (rows, columns)), nats.shape)
    pairs, sizes = (nats + nats.T).tocoo(), np.bincount(group)
    both = _Edges(pairs.row.astype(np.int64), pairs.col.astype(np.int64), pairs.data)
    stage = _stage(group, sizes, both)
    for joint_nats in _JOINT_NATS:
        while (merged := _merged(sizes, both, joint_nats)) is not None:
            if len(stage.nats):
                stages.append(stage)
            group, sizes = merged[group], np.bincount(merged[group])
            both = _Edges(*_contracted(merged, *both))
            stage = _stage(group, sizes, both)
    return Grouping([*stages, stage])


def _stage(group: Ints, sizes: Ints, both: _Edges) -> _Stage:
    rows = np.flatnonzero((both.data < -_CONFLICT_NATS) & (both.row < both.col))
    rows = rows[np.minimum(sizes[both.row[rows]], sizes[both.col[rows]]) >= MIN_GROUP_ARRAYS]
    one, other = both.row[rows], both.col[rows]
    swap = sizes[one] > sizes[other]
    return _Stage(group, np.where(swap, other, one), np.where(swap, one, other), both.data[rows])


def _merged(sizes: Ints, both: _Edges, joint_nats: float) -> Ints | None:
    """Return each group's new number after one round of joins, or None if there are none to make."""
    if not len(rows := _strongest_joints(sizes, *both, joint_nats)):
        return None
    (one, other, strength), barred = both, np.zeros(len(sizes), bool)
    # Groups that must stay apart from others choose one at a time, so that no two of them choose the same.
    barred[both.row[both.data < -_BARRED_NATS / 2]] = True
    rows = free if len(free := rows[~barred[one[rows]]]) else rows[[strength[rows].argmax()]]
    links = sparse.coo_array((strength[rows], (one[rows], other[rows])), (len(sizes), len(sizes)))
    return np.asarray(connected_components(links, directed=False)[1], np.int64)


@compiled
def _strongest_joints(sizes: Ints, one: Ints, other: Ints, nats: Floats, joint_nats: float) -> Ints:
    """Return each group's strongest edge, if that is strong enough and leads to a group that is no smaller.

    Only the smaller of a pair chooses, or a finished group would take in a stranger for want of better.
    """
    strongest, chosen = np.zeros(len(sizes)), np.full(len(sizes), -1)
    for k in range(len(nats)):
        i, j = one[k], other[k]
        if i != j and nats[k] > (0.0 if min(sizes[i], sizes[j]) < _SMALL_ARRAYS else joint_nats):
            if nats[k] > strongest[i]:
                strongest[i], chosen[i] = nats[k], -1
            if nats[k] == strongest[i] and chosen[i] < 0 and sizes[i] <= sizes[j]:
                chosen[i] = k
    return chosen[chosen >= 0]


@compiled
def _contracted(merged: Ints, one: Ints, other: Ints, nats: Floats) -> tuple[Ints, Ints, Floats]:
    """Return the edges between the groups that `merged` makes, each the sum of those that it replaces."""
    row, column = merged[one], merged[other]
    places, order = np.cumsum(np.bincount(row)), np.empty_like(row)
    for k in range(len(row) - 1, -1, -1):
        places[row[k]] -= 1
        order[places[row[k]]] = k
    rows, columns, sums = np.empty_like(row), np.empty_like(row), np.zeros_like(nats)
    slots, count = np.full(len(merged), -1), 0
    for k in order:
        i, j = row[k], column[k]
        if i != j:
            if slots[j] < 0 or rows[slots[j]] != i:
                slots[j], rows[count], columns[count] = count, i, j
                count += 1
            sums[slots[j]] += nats[k]
    return rows[:count], columns[:count], sums[:count]
