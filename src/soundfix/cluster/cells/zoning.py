"""How many cells a site should have, where their borders run, and on which nodes they are. No I/O."""

import math
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence

import msgspec
import numpy as np
from scipy.spatial import cKDTree

from soundfix.cluster.cells.directory import Directory
from soundfix.cluster.cells.surveys import Survey
from soundfix.model.arrays import Floats, Ints, Mask
from soundfix.site.dividing import divide
from soundfix.store.cells import ROOT

NUM_REPLICAS = 3
# In `most_arrays`: the size at which a cell is split, and the largest that one is made.
_SPLIT_SHARE, FULLEST = 1.25, 1.1
# No cell is made with a smaller share of `most_arrays` just to employ a node: it would be mostly margin.
_LEAST_SHARE = 0.25
# A cell with a smaller share than this gives its arrays to its neighbours.
MERGE_SHARE = 0.125
# A cell is split for its load if that is more than `most_arrays` send at peak, and more than a node's share.
_PEAK_HZ_PER_ARRAY = 0.8
_LOAD_PERIOD_S = 300.0  # a split lasts, so it is not made for a passing backlog or a clap of thunder
# How much of an array's weight is its traffic, the rest being its calibration, which costs the same for all.
# The later ones are for traffic so uneven that a quiet cell would get too many arrays.
_TRAFFIC_WEIGHTS = (0.75, 0.5, 0.25, 0.0)
# An array that sends more than this many times the mean is faulty, and says nothing of the forest round it.
_BUSIEST = 10.0
# etcd takes 1.5 MiB. The ground of a cell that is about to split lists an array as its own, and as read from
# two former homes, and has a margin besides.
_GROUND_BYTES, _NAMES_PER_ARRAY = 1_400_000, 5
_NAMES_SAMPLED = 200

Wanted = dict[str, int]
"""The cell that should have each of some arrays, which it has not got yet."""


def most_that_fit(names: Sequence[str]) -> int:
    """Return the highest `most_arrays` at which a ground of names like these fits one record of the log."""
    sample = names[:: 1 + len(names) // _NAMES_SAMPLED]
    return int(_GROUND_BYTES * max(len(sample), 1) / (_NAMES_PER_ARRAY * len(msgspec.msgpack.encode(sample))))


def count_cells(num_arrays: int, most_arrays: int, num_nodes: int) -> int:
    """Return how many cells a site should have: the same number for each node, unless they would be tiny."""
    fewest = math.ceil(num_arrays / most_arrays)
    even = num_nodes * math.ceil(fewest / num_nodes)
    return max(fewest, min(even, int(num_arrays / (_LEAST_SHARE * most_arrays))))


def cut(survey: Survey, chosen: Mask, num_parts: int, most_arrays: int) -> list[list[str]]:
    """Return the chosen arrays in compact parts of about equal load."""
    rows = np.flatnonzero(chosen)
    if len(rows) < num_parts:
        return []
    counts = survey.counts[rows] + 1
    traffic = np.minimum(counts, _BUSIEST * counts.mean())
    for weight in _TRAFFIC_WEIGHTS:
        parts = divide(survey.ground_m[rows], 1 - weight + weight * traffic / traffic.mean(), num_parts)
        sizes = np.bincount(parts, minlength=num_parts)
        if 2 * MERGE_SHARE * most_arrays <= sizes.min() and sizes.max() <= FULLEST * most_arrays:
            break
    return [[survey.names[row] for row in rows[parts == part].tolist()] for part in np.unique(parts)]


class Loads:
    """How many reports a second each cell has stored."""

    def __init__(self) -> None:
        self.rates_hz: dict[int, float] = {}
        """Over its last whole period."""
        self._began: dict[int, tuple[int, float]] = {}

    def note(self, cell: int, num_reports: int, now_s: float) -> None:
        """Take a cell's count of all its reports."""
        num_then, then_s = self._began.setdefault(cell, (num_reports, now_s))
        if now_s >= then_s + _LOAD_PERIOD_S:
            self.rates_hz[cell] = (num_reports - num_then) / (now_s - then_s)
            self._began[cell] = num_reports, now_s


def choose_split(
    sizes: Mapping[int, int], rates_hz: Mapping[int, float], most_arrays: int, num_nodes: int
) -> tuple[int, int]:
    """Return a cell, and into how many to split it: for its size, to employ a node, or for its load."""
    largest = max(sizes, key=sizes.__getitem__)
    if sizes[largest] > _SPLIT_SHARE * most_arrays:
        return largest, math.ceil(sizes[largest] / most_arrays)
    halvable = [cell for cell, size in sizes.items() if size >= 2 * _LEAST_SHARE * most_arrays]
    if not halvable:
        return largest, 1
    busiest = max(halvable, key=lambda cell: (rates_hz.get(cell, 0.0), sizes[cell]))
    loads_hz = [rates_hz.get(cell, 0.0) for cell, size in sizes.items() if size]
    most_hz = _SPLIT_SHARE * max(_PEAK_HZ_PER_ARRAY * most_arrays, sum(loads_hz) / num_nodes)
    return busiest, 2 if len(loads_hz) < num_nodes or rates_hz.get(busiest, 0.0) > most_hz else 1


def grants(
    survey: Survey, directory: Directory, parent: int, num_parts: int, first_cell: int, most_arrays: int
) -> dict[int, tuple[list[str], list[str]]]:
    """Return the arrays and the margin of each new cell. A parent keeps one part, unless it is the root."""
    parts = cut(survey, homes_in(survey, directory, {}) == parent, num_parts, most_arrays)
    own = dict(enumerate(parts if parent == ROOT else parts[1:], first_cell))
    near = margins(survey, homes_in(survey, directory, {name: cell for cell in own for name in own[cell]}))
    return {cell: (names, near[cell]) for cell, names in own.items()}


def choose_nodes(nodes: Sequence[str], others: Iterable[Sequence[str]]) -> list[str]:
    """Return the nodes of a new cell, given those of the others. The first of each is meant to write."""
    cells = list(others)
    writers, replicas = Counter(cell[0] for cell in cells), Counter(node for cell in cells for node in cell)
    first = min(nodes, key=lambda node: (writers[node], replicas[node]))
    start = nodes.index(first)
    return [first, *sorted([*nodes[start + 1 :], *nodes[:start]], key=replicas.__getitem__)][:NUM_REPLICAS]


def choose_transfer(nodes: Sequence[str], cells: Mapping[int, Sequence[str]]) -> tuple[int, str, str] | None:
    """Return a cell, a node that should give up its replica of it, and one that has at least two fewer."""
    replicas = Counter(node for cell in cells.values() for node in cell)
    writers = Counter(cell[0] for cell in cells.values())
    giver, taker = max(nodes, key=replicas.__getitem__), min(nodes, key=replicas.__getitem__)
    if replicas[giver] < replicas[taker] + 2:
        return None
    with_writing = writers[giver] > writers[taker] + 1
    movable = [number for number, cell in cells.items() if giver in cell and taker not in cell]
    return max(movable, key=lambda number: (cells[number][0] == giver) == with_writing), giver, taker


def homes_in(survey: Survey, directory: Directory, wanted: Wanted) -> Ints:
    """Return, by array of a survey, its home once the wanted moves are made."""
    homes = [wanted[name] if name in wanted else directory.home_of(name) for name in survey.names]
    return np.array(homes, np.int64)


def margins(survey: Survey, homes: Ints) -> dict[int, list[str]]:
    """Return, for each cell but the root, the other arrays of a survey that are within its margin."""
    ground_m, margin_m, found = survey.ground_m, survey.margin_m, {}
    for cell in np.setdiff1d(homes, [ROOT]).tolist():
        own_m = ground_m[homes == cell]
        boxed = (ground_m >= own_m.min(axis=0) - margin_m) & (ground_m <= own_m.max(axis=0) + margin_m)
        rows = np.flatnonzero(boxed.all(axis=1) & (homes != cell))
        distances_m, _ = tree_of(own_m).query(ground_m[rows], distance_upper_bound=margin_m)
        found[cell] = [survey.names[row] for row in rows[np.isfinite(distances_m)].tolist()]
    return found


def tree_of(ground_m: Floats) -> cKDTree:
    """Return a tree that is quick to build, for it is searched only once."""
    return cKDTree(ground_m, balanced_tree=False, compact_nodes=False)
