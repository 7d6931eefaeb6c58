"""The screen: which pairs of nodes are worth a fit, and at what lag and heading.

A node's *signature* is its picks laid on a ring of cells of time, once as counts and once as unit vectors of
bearing. Neighbours fill the same cells, with bearings that differ by about one angle, so the products of
their signatures are large, and the phase of the second is their heading.
This is the only step whose cost grows with the square of the site: it is kept to two products of matrices.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from scipy import ndimage

from soundfix.calibrate.link.jobs import MapJobs, run_jobs
from soundfix.calibrate.link.link import CANDIDATE, candidates
from soundfix.calibrate.link.streams import Picks, Singles
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.jit import compiled

# A cell is one range of hearing long, which holds the delays between two neighbours. Kinds start a third of
# the ring apart. A longer window goes round again: a slow site then has a busy one's chance meetings.
_CELLS, _CELLS_A_KIND = 384, 128
_USUAL_CELLS = 101  # a cell counts by its excess over the mean of this many round it
COUNTS_WEIGHT = 1.3  # against the bearings, whose difference varies with the parallax
_TILE = 2048  # nodes each way: about a third of a second of work
# A node's best partners are spread over the tiles at random, so each keeps this many times its fair share.
_SPARE = 3


@dataclass(frozen=True, slots=True, eq=False)
class _Tile:
    rows: Ints
    columns: Ints
    row_picks: Picks
    column_picks: Picks
    cell_s: float
    most_shift: int
    kept: int
    """Of each row's partners, and of each column's."""


def screen(
    picks: Picks, nodes: Ints, range_s: float, max_lag_s: float, partners: int, map_jobs: MapJobs
) -> tuple[Table, Ints]:
    """Compare the nodes with every stream as it stands.

    Return up to `partners` `CANDIDATE` rows for each node, as `first`, and their ranks from 0.
    """
    tiles = _tiles(picks, nodes, range_s, round(max_lag_s / range_s), partners)
    pieces = [(np.zeros(0, CANDIDATE), np.zeros(0))]
    for some, likeness in run_jobs(map_jobs, _screen_tile, tiles):
        asked = np.isin(some["first"], nodes)
        pieces.append((some[asked], likeness[asked]))
    found, likeness = (np.concatenate(part) for part in zip(*pieces, strict=True))
    del pieces
    _, wanted = np.unique(found["first"] * 2 * len(picks) + found["second"], return_index=True)
    found = found[wanted[np.lexsort((-likeness[wanted], found["first"][wanted]))]]
    rank = np.arange(len(found)) - np.searchsorted(found["first"], found["first"])
    return found[rank < partners], rank[rank < partners]


def _tiles(picks: Picks, nodes: Ints, cell_s: float, most_shift: int, partners: int) -> Iterator[_Tile]:
    """Cover the comparisons. Two nodes that are both rows and columns meet about once."""
    standing = nodes % 2 == 0
    columns = np.concatenate([nodes[standing], np.setdiff1d(2 * np.arange(len(picks)), nodes)])
    kept = min(partners, math.ceil(_SPARE * partners * _TILE / len(picks)))
    for start in range(0, len(columns), _TILE):
        block = columns[start : start + _TILE]
        block_picks = picks.of_nodes(block)
        rows = np.concatenate([nodes[standing][: start + _TILE], nodes[~standing]])
        for first in range(0, len(rows), _TILE):
            some = rows[first : first + _TILE]
            yield _Tile(some, block, picks.of_nodes(some), block_picks, cell_s, most_shift, kept)


def _screen_tile(tile: _Tile) -> tuple[Table, Floats]:
    """Return the best candidates of each row and of each column, and their likeness."""
    likeness, shift, turn = _compare(tile)
    likeness[tile.rows[:, None] // 2 == tile.columns // 2] = 0.0
    row, column = _best(likeness, tile.kept)
    other_column, other_row = _best(likeness.T, tile.kept)
    forward = np.arange(len(row) + len(other_row)) < len(row)
    row, column = np.concatenate([row, other_row]), np.concatenate([column, other_column])
    sign = np.where(forward, 1.0, -1.0)
    found = candidates(
        np.where(forward, tile.rows[row], tile.columns[column]),
        np.where(forward, tile.columns[column], tile.rows[row]),
        sign * shift[row, column] * tile.cell_s,
        sign * np.angle(turn[row, column]),
    )
    return found, likeness[row, column].astype(np.float64)


def _best(likeness: Singles, count: int) -> tuple[Ints, Ints]:
    """Return the row and column of each row's `count` highest positive entries."""
    count = min(count, likeness.shape[1])
    column = np.argpartition(-likeness, count - 1, axis=1)[:, :count].ravel()
    row = np.repeat(np.arange(len(likeness)), count)
    positive = likeness[row, column] > 0
    return row[positive], column[positive]


def _compare(tile: _Tile) -> tuple[Singles, Table, Table]:
    """Return each pair's greatest likeness, and its shift in cells and product of bearings there."""
    (counts, bearings), (other_counts, other_bearings) = (
        signatures(picks, tile.cell_s) for picks in (tile.row_picks, tile.column_picks)
    )
    counts, other_bearings = COUNTS_WEIGHT * counts, other_bearings.conj()
    shape = len(tile.rows), len(tile.columns)
    best, shifts, turns = (np.zeros(shape, kind) for kind in (np.float32, np.int16, np.complex64))
    for shift in range(-tile.most_shift, tile.most_shift + 1):
        turn = np.roll(bearings, shift, axis=1) @ other_bearings.T
        _keep_better(np.roll(counts, shift, axis=1) @ other_counts.T, turn, shift, best, shifts, turns)
    return best, shifts, turns


@compiled
def _keep_better(
    counts: Singles, turn: Table, shift: int, best: Singles, shifts: Table, turns: Table
) -> None:
    """Update the last three wherever the products at this shift make a pair more alike."""
    for row in range(len(best)):
        for column in range(best.shape[1]):
            product = turn[row, column]
            likeness = counts[row, column] + np.sqrt(
                product.real * product.real + product.imag * product.imag
            )
            if likeness > best[row, column]:
                best[row, column], shifts[row, column], turns[row, column] = likeness, shift, product


def cells_of(picks: Picks, cell_s: float) -> tuple[Ints, Floats]:
    """Return the two cells between which each pick lies, and its share of each, both shaped (2, picks)."""
    cell, share = np.divmod(picks.rows["time_s"] / cell_s + picks.rows["kind"] * _CELLS_A_KIND, 1.0)
    return np.stack([cell, cell + 1]).astype(np.int64) % _CELLS, np.stack([1 - share, share])


def signatures(picks: Picks, cell_s: float) -> tuple[Singles, Table]:
    """Return the runs' counts and bearings, shaped (runs, cells), each of unit length."""
    rows = picks.rows
    cells, shares = cells_of(picks, cell_s)
    index = picks.run * _CELLS + cells
    weights = rows["weight"] * np.sqrt(rows["odds"] * np.sqrt(rows["lone"])) * shares

    def laid(values: Table) -> Table:
        cells = np.zeros((len(picks), _CELLS), values.dtype)
        np.add.at(cells.reshape(-1), index.ravel(), values.ravel())
        cells -= ndimage.uniform_filter1d(cells, _USUAL_CELLS, mode="wrap")
        # Square roots keep one volley from outweighing many lone sounds.
        cells = np.sign(cells) * np.sqrt(np.abs(cells))
        return np.asarray(cells / np.linalg.norm(cells, axis=1, keepdims=True))

    turned = weights * np.exp(1j * rows["bearing_rad"])
    return laid(weights.astype(np.float32)), laid(turned.astype(np.complex64))
