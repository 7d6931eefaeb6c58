"""Finds streams that hear the same sounds: signatures propose partners, and the linker's fit tests them.

Streams and nodes are those of `calibrate.link.streams`. All heavy work goes out as jobs that carry their own
data. What a fit must score is learned from decoys, which are real streams shifted in time, so that all their
partners are false.
"""

import math
from collections.abc import Iterator, Sequence

import numpy as np

from soundfix.calibrate.link.fit import fit_links
from soundfix.calibrate.link.jobs import MapJobs, run_jobs
from soundfix.calibrate.link.link import RangeAndNoise, candidates
from soundfix.calibrate.link.screen import COUNTS_WEIGHT, cells_of, signatures
from soundfix.calibrate.link.streams import Picks
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.jit import compiled

EDGE = np.dtype([("first", "i4"), ("second", "i4"), ("is_sure", "?")])
"""Two that share sounds. An edge that is not sure needs others to bear it out."""

_FALSE_RATE = 0.003  # of the fits of false partners, which pass for edges
_SURE_NATS = 6.0  # So much more evidence makes a false edge about a hundred times rarer.
_DECOYS = 256  # With their partners, about a dozen fits lie beyond the quantile that is sought.
_DECOY_SHIFT_S = 11.3  # This is longer than a volley with its echoes, and is no round period.
_PARTNERS = 16  # These hold four in five of the neighbours that a fit can show.
_TILE_ROWS = 1024
_TILE_COLUMNS = 8192  # A tile is then about a fifth of a second of work, and carries 5 MB.
_COLUMNS_AT_ONCE = 256  # Their products with a tile's rows stay in the processor's cache.
_LEVELS = 127  # A signature's entries, which are at most 1, are held in a byte each.
_HEARING = RangeAndNoise()

_FOUND = np.dtype([("node", "i4"), ("stream", "i4"), ("likeness", "f4"), ("turn", "c8")], align=True)


class PartnerSearch:
    """Searches among one set of picks, and counts its work."""

    def __init__(self, picks: Picks, sought: Ints, map_jobs: MapJobs) -> None:
        """`sought` has the streams whose partners may be asked for, in random order."""
        self._picks = picks
        self._map_jobs = map_jobs
        self.num_pairs = 0
        self.num_fits = 0
        decoys = sought[: min(_DECOYS, len(picks) // _PARTNERS + 1)]
        picks.rows["time_s"] -= np.median(picks.of_nodes(2 * decoys).rows["time_s"])
        # A short time of listening fills only a part of the ring, and the rest need not be multiplied.
        cells = np.unique(cells_of(picks.of_nodes(2 * sought[:_TILE_ROWS]), _HEARING.range_s)[0])
        self._signatures = np.empty((len(picks), 3, len(cells)), np.int8)
        blocks = _blocks(np.arange(len(picks)), _TILE_ROWS)
        jobs = ((picks.of_nodes(2 * block), cells) for block in blocks)
        for block, packed in zip(blocks, run_jobs(map_jobs, _pack, jobs), strict=True):
            self._signatures[block] = packed
        self._shift(decoys, cells, _DECOY_SHIFT_S)
        false = self._fit(
            [(2 * decoys, np.setdiff1d(np.arange(len(picks)), decoys))], _PARTNERS * _DECOYS // len(decoys)
        )
        self._shift(decoys, cells, -_DECOY_SHIFT_S)
        self.least_nats = float(np.quantile(np.append(false["evidence"].clip(0), 0.0), 1 - _FALSE_RATE))

    def edges(self, searches: Sequence[tuple[Ints, Ints]], depth: int = 1) -> Table:
        """Return `EDGE` rows between streams. Each search has some nodes, and the streams to seek among.

        `depth` multiplies the number of partners that are fitted.
        """
        links = self._fit(searches, depth * _PARTNERS)
        least_nats = self.least_nats + math.log(depth)
        links = links[links["evidence"] > least_nats]
        edges = np.zeros(len(links), EDGE)
        edges["first"], edges["second"] = links["first"] // 2, links["second"] // 2
        edges["is_sure"] = links["evidence"] > least_nats + _SURE_NATS
        return edges

    def _shift(self, streams: Ints, cells: Ints, by_s: float) -> None:
        for stream in streams.tolist():
            self._picks.rows["time_s"][self._picks.starts[stream] : self._picks.starts[stream + 1]] += by_s
        self._signatures[streams] = _pack((self._picks.of_nodes(2 * streams), cells))

    def _fit(self, searches: Sequence[tuple[Ints, Ints]], partners: int) -> Table:
        """Return a `LINK` for each of a stream's likeliest partners, whichever way up it is."""
        tiles = run_jobs(self._map_jobs, _compare, self._tiles(searches, partners))
        found = np.concatenate([np.zeros(0, _FOUND), *tiles])
        found = found.take(np.lexsort((-found["likeness"], found["node"] // 2)))
        stream = found["node"] // 2
        found = found[np.arange(len(found)) - np.searchsorted(stream, stream) < partners]
        found = found[first_of_each_pair(found["node"] // 2, found["stream"])]
        self.num_fits += len(found)
        guesses = candidates(
            found["node"], 2 * found["stream"], np.zeros(len(found)), np.angle(found["turn"])
        )
        return fit_links(self._picks, guesses, _HEARING, self._map_jobs)

    def _tiles(
        self, searches: Sequence[tuple[Ints, Ints]], partners: int
    ) -> Iterator[tuple[Ints, Ints, Table, Table, int]]:
        for nodes, streams in searches:
            self.num_pairs += len(nodes) * len(streams)
            for columns in _blocks(streams, _TILE_COLUMNS):
                theirs = self._signatures[columns]
                for rows in _blocks(nodes, _TILE_ROWS):
                    yield rows, columns, self._signatures[rows // 2], theirs, min(partners, len(columns))


def first_of_each_pair(one: Ints, other: Ints) -> Ints:
    """Return the first row in which each pair occurs, in either order."""
    low, high = np.minimum(one, other).astype(np.int64), np.maximum(one, other)
    return np.asarray(np.unique(low << 32 | high, return_index=True)[1])


def _blocks(items: Ints, size: int) -> list[Ints]:
    return [items[start : start + size] for start in range(0, len(items), size)]


def _pack(job: tuple[Picks, Ints]) -> Table:
    """Return (runs, 3, cells) bytes: the counts, and the two parts of the bearings."""
    picks, cells = job
    counts, bearings = (each[:, cells] for each in signatures(picks, _HEARING.range_s))
    # The cells in use are all fuller than the ring's others, which would make any two streams alike.
    counts -= counts.mean(axis=1, keepdims=True)
    return np.asarray(np.rint(_LEVELS * np.stack([counts, bearings.real, bearings.imag], axis=1)), np.int8)


def _compare(tile: tuple[Ints, Ints, Table, Table, int]) -> Table:
    """Return `_FOUND` rows for the likeliest partners of each of a tile's nodes."""
    nodes, streams, ours, theirs, partners = tile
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
