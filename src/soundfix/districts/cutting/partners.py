"""Finds streams that hear the same sounds: signatures propose partners, and the linker's fit tests them.

Streams and nodes are those of `calibrate.link.streams`.
"""

import numpy as np

from soundfix.calibrate.link.fit import fit_links
from soundfix.calibrate.link.link import RangeAndNoise, candidates
from soundfix.calibrate.link.screen import COUNTS_WEIGHT, cells_of, signatures
from soundfix.calibrate.link.streams import Picks
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.jit import compiled
from soundfix.model.tables import joined, ranks

_DECOY_SHIFT_S = 11.3  # This is longer than a volley with its echoes, and is no round period.
_ROWS_AT_ONCE = 1024
_COLUMNS_AT_ONCE = 256  # Their products with the rows stay in the processor's cache.
_LEVELS = 127  # A signature's entries, which are at most 1, are held in a byte each.
_HEARING = RangeAndNoise()

_FOUND = np.dtype([("node", "i4"), ("stream", "i4"), ("likeness", "f4"), ("turn", "c8")], align=True)


class Partners:
    """Searches among one set of picks."""

    def __init__(self, picks: Picks, sought: Ints, num_decoys: int) -> None:
        """`sought` has the streams whose partners may be asked for. The first so many also make decoys."""
        sample = 2 * sought[:: len(sought) // _ROWS_AT_ONCE + 1]
        picks.rows["time_s"] -= np.median(picks.of_nodes(sample).rows["time_s"])
        decoys = picks.of_nodes(2 * sought[:num_decoys])
        decoys.rows["time_s"] += _DECOY_SHIFT_S
        self.decoys: Ints = len(picks) + np.arange(len(decoys))
        """Their streams, which follow the real ones."""
        starts = np.append(picks.starts, len(picks.rows) + decoys.starts[1:])
        self._picks = picks = Picks(joined(picks.rows, decoys.rows), starts)
        # A short time of listening fills only a part of the ring, and the rest need not be multiplied.
        cells = np.unique(cells_of(picks.of_nodes(sample), _HEARING.range_s)[0])
        self._signatures = np.empty((len(picks), 3, len(cells)), np.int8)
        for block in _blocks(np.arange(len(picks)), _COLUMNS_AT_ONCE):
            self._signatures[block] = _pack(picks.of_nodes(2 * block), cells)

    def likeliest(self, streams: Ints, among: Ints, count: int, num_sides: int) -> Table:
        """Return `_FOUND` rows: so many partners for each of some streams, which have so many sides."""
        theirs, tiles = self._signatures[among], [np.zeros(0, _FOUND)]
        for nodes in _blocks((2 * streams[:, None] + np.arange(num_sides)).ravel(), _ROWS_AT_ONCE):
            tiles.append(_compare(nodes, among, self._signatures[nodes // 2], theirs, count))
        found = np.concatenate(tiles)
        found = found.take(np.lexsort((-found["likeness"], found["node"] // 2)))
        return found.compress(ranks(found["node"] // 2) < count)

    def fit(self, found: Table) -> tuple[Table, Floats]:
        """Return the distinct pairs among some `_FOUND` rows, and the evidence of each in nats."""
        found = found.take(np.sort(first_of_each_pair(found["node"] // 2, found["stream"])))
        guesses = candidates(
            found["node"], 2 * found["stream"], np.zeros(len(found)), np.angle(found["turn"])
        )
        return found, fit_links(self._picks, guesses, _HEARING, map)["evidence"]


def first_of_each_pair(one: Ints, other: Ints) -> Ints:
    """Return the first row in which each pair occurs, in either order."""
    low, high = np.minimum(one, other).astype(np.int64), np.maximum(one, other)
    return np.asarray(np.unique(low << 32 | high, return_index=True)[1])


def _blocks(items: Ints, size: int) -> list[Ints]:
    return [items[start : start + size] for start in range(0, len(items), size)]


def _pack(picks: Picks, cells: Ints) -> Table:
    """Return (runs, 3, cells) bytes: the counts, and the two parts of the bearings."""
    counts, bearings = (each[:, cells] for each in signatures(picks, _HEARING.range_s))
    # The cells in use are all fuller than the ring's others, which would make any two streams alike.
    counts -= counts.mean(axis=1, keepdims=True)
    return np.asarray(np.rint(_LEVELS * np.stack([counts, bearings.real, bearings.imag], axis=1)), np.int8)


def _compare(nodes: Ints, streams: Ints, ours: Table, theirs: Table, partners: int) -> Table:
    """Return `_FOUND` rows for the likeliest partners of each of some nodes, given the signatures."""
    counts, bearings = _unpacked(ours)
    counts *= COUNTS_WEIGHT
    bearings.imag[nodes % 2 == 1] *= -1
    best = np.zeros((len(nodes), partners), _FOUND)
    for some in _blocks(np.arange(len(streams)), _COLUMNS_AT_ONCE):
        other_counts, other_bearings = _unpacked(theirs[some])
        _keep_best(nodes, streams[some], counts @ other_counts.T, bearings @ other_bearings.conj().T, best)
    return np.asarray(best[best["likeness"] > 0])


def _unpacked(packed: Table) -> tuple[Table, Table]:
    values = packed.astype(np.float32)
    return values[:, 0], values[:, 1] + 1j * values[:, 2]


@compiled
def _keep_best(nodes: Ints, streams: Ints, counts: Floats, turns: Table, best: Table) -> None:
    """Let each pair take the place of its node's least likely partner so far, if it is likelier."""
    for row in range(len(nodes)):
        kept = best[row]
        worst = kept["likeness"].argmin()
        least = kept[worst]["likeness"]
        for column in range(len(streams)):
            turn = turns[row, column]
            likeness = counts[row, column] + np.sqrt(turn.real * turn.real + turn.imag * turn.imag)
            if likeness > least and streams[column] != nodes[row] // 2:
                found = kept[worst]
                found["node"], found["stream"] = nodes[row], streams[column]
                found["likeness"], found["turn"] = likeness, turn
                worst = kept["likeness"].argmin()
                least = kept[worst]["likeness"]
