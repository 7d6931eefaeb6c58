"""The screen: which pairs of nodes are worth a fit, and at what lag and heading.

Pairs of picks of one kind are counted by lag and by difference of bearing. Neighbours pile up in one
cell. Chance is taken from the two nodes' own rates and bearings, so one-sided hearing is no surprise.
This is the only step whose cost grows with the square of the site: it is kept to a few additions a pair.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from soundfix.calibrate.link.jobs import MapJobs, run_jobs
from soundfix.calibrate.link.link import CANDIDATE, candidates
from soundfix.calibrate.link.streams import Picks, Singles
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.jit import compiled

# Three cells each way hold most sounds of a pair that stands half a hearing range apart.
_HEADINGS = 16
_CELLS_A_RANGE = 2.5
_SIDE_WEIGHT = 0.8  # of the cells beside the middle one
# One row's counts against this many columns fit in a core's second-level cache.
_COLUMNS = 256
_ROWS = 2048  # about a sixth of a second of work
_TURN = 1 << 16
# A node's best partners are spread over the tiles at random, so each keeps this many times its fair share.
_SPARE = 3


@dataclass(frozen=True, slots=True, eq=False)
class _Tile:
    rows: Ints
    columns: Ints
    row_picks: Picks
    column_picks: Picks
    cell_s: float
    lags: int
    a_row: int
    a_column: int


def screen(
    picks: Picks, nodes: Ints, range_s: float, max_lag_s: float, partners: int, map_jobs: MapJobs
) -> tuple[Table, Ints]:
    """Compare the nodes with every stream as it stands.

    Return up to `partners` `CANDIDATE` rows for each node, as `first`, and their ranks from 0.
    """
    cell_s = range_s / _CELLS_A_RANGE
    lags = 2 * math.ceil(max_lag_s / cell_s) + 3
    tiles = _tiles(picks, nodes, cell_s, lags, partners)
    pieces = [(np.zeros(0, CANDIDATE), np.zeros(0))]
    for some, surprise in run_jobs(map_jobs, _screen_tile, tiles):
        asked = np.isin(some["first"], nodes)
        pieces.append((some[asked], surprise[asked]))
    found, surprise = (np.concatenate(part) for part in zip(*pieces, strict=True))
    del pieces
    _, wanted = np.unique(found["first"] * 2 * len(picks) + found["second"], return_index=True)
    found = found[wanted[np.lexsort((-surprise[wanted], found["first"][wanted]))]]
    rank = np.arange(len(found)) - np.searchsorted(found["first"], found["first"])
    return found[rank < partners], rank[rank < partners]


def _tiles(picks: Picks, nodes: Ints, cell_s: float, lags: int, partners: int) -> Iterator[_Tile]:
    """Cover the comparisons. Two nodes that are both rows and columns meet about once."""
    standing = nodes % 2 == 0
    columns = np.concatenate([nodes[standing], np.setdiff1d(2 * np.arange(len(picks)), nodes)])
    a_row = math.ceil(_SPARE * partners * _COLUMNS / len(picks))
    a_column = min(partners, math.ceil(_SPARE * partners * _ROWS / len(picks)))
    for start in range(0, len(columns), _COLUMNS):
        block = columns[start : start + _COLUMNS]
        block_picks = picks.of_nodes(block)
        rows = np.concatenate([nodes[standing][: start + _COLUMNS], nodes[~standing]])
        for first in range(0, len(rows), _ROWS):
            some = rows[first : first + _ROWS]
            yield _Tile(some, block, picks.of_nodes(some), block_picks, cell_s, lags, a_row, a_column)


def _screen_tile(tile: _Tile) -> tuple[Table, Floats]:
    """Return the best candidates of each row and of each column, and their surprise."""
    surprise, cell = _compare(tile.row_picks, tile.column_picks, tile.cell_s, tile.lags)
    surprise[tile.rows[:, None] // 2 == tile.columns // 2] = 0.0
    row, column = _best(surprise, tile.a_row)
    other_column, other_row = _best(surprise.T, tile.a_column)
    forward = np.arange(len(row) + len(other_row)) < len(row)
    row, column = np.concatenate([row, other_row]), np.concatenate([column, other_column])
    lag, heading = np.divmod(cell[row, column], _HEADINGS)
    sign = np.where(forward, 1.0, -1.0)
    found = candidates(
        np.where(forward, tile.rows[row], tile.columns[column]),
        np.where(forward, tile.columns[column], tile.rows[row]),
        sign * (lag - tile.lags // 2) * tile.cell_s,
        sign * heading * math.tau / _HEADINGS,
    )
    return found, surprise[row, column].astype(np.float64)


def _best(surprise: Singles, count: int) -> tuple[Ints, Ints]:
    """Return the row and column of each row's `count` highest positive entries."""
    count = min(count, surprise.shape[1])
    column = np.argpartition(-surprise, count - 1, axis=1)[:, :count].ravel()
    row = np.repeat(np.arange(len(surprise)), count)
    positive = surprise[row, column] > 0
    return row[positive], column[positive]


def _compare(rows: Picks, columns: Picks, cell_s: float, lags: int) -> tuple[Singles, Ints]:
    """Return the surprise of each pair's best cell, and that cell, both shaped (rows, columns)."""
    # Kinds are laid end to end on one axis of time, so a pick meets only those of its own kind.
    stride = 2 * (max(np.abs(side.rows["time_s"]).max() for side in (rows, columns)) / cell_s + lags)
    row_at, column_at = (
        side.rows["kind"] * stride + side.rows["time_s"] / cell_s for side in (rows, columns)
    )
    order = np.argsort(column_at, kind="stable")
    column_at, row_at = column_at[order], row_at - lags / 2
    kinds = 1 + max(int(side.rows["kind"].max()) for side in (rows, columns))
    row_rates, row_spans, row_shares = _marginals(rows, kinds)
    column_rates, column_spans, column_shares = _marginals(columns, kinds)
    overlap_s = np.minimum(row_spans[:, 1:], column_spans[:, 1]) - np.maximum(
        row_spans[:, :1], column_spans[:, 0]
    )
    chance = (row_rates @ column_rates.T) * np.maximum(overlap_s, cell_s * lags) * cell_s
    return _pile_up(
        (rows.starts, row_at, _turns(rows.rows), rows.rows["weight"].copy(), row_shares),
        (
            columns.run[order].astype(np.uint32),
            column_at,
            _turns(columns.rows)[order],
            columns.rows["weight"][order],
            np.ascontiguousarray(column_shares.T),
        ),
        np.searchsorted(column_at, row_at),
        chance.astype(np.float32),
        lags,
    )


def _turns(picks: Table) -> NDArray[np.uint32]:
    """Return bearings as whole fractions of a turn, whose differences wrap by a mask."""
    return np.asarray((picks["bearing_rad"] * (_TURN / math.tau)).astype(np.int32) & (_TURN - 1), np.uint32)


def _marginals(picks: Picks, kinds: int) -> tuple[Floats, Floats, Singles]:
    """Return each run's weight a second by kind, its first and last time, and its shares by bearing."""
    run, weight = picks.run, picks.rows["weight"]
    spans_s = picks.rows["time_s"][np.stack([picks.starts[:-1], picks.starts[1:] - 1], axis=1)]
    by_kind = np.bincount(run * kinds + picks.rows["kind"], weight, len(picks) * kinds).reshape(-1, kinds)
    sector = _turns(picks.rows) // (_TURN // _HEADINGS)
    by_sector = np.bincount(run * _HEADINGS + sector, weight, len(picks) * _HEADINGS).reshape(-1, _HEADINGS)
    shares = by_sector / by_sector.sum(axis=1, keepdims=True)
    return by_kind / np.diff(spans_s), spans_s, shares.astype(np.float32)


_Side = tuple[NDArray[np.integer], Floats, NDArray[np.uint32], Singles, Singles]


@compiled
def _pile_up(rows: _Side, columns: _Side, firsts: Ints, chance: Singles, lags: int) -> tuple[Singles, Ints]:
    starts, row_at, row_turn, row_weight, row_shares = rows
    column_of, column_at, column_turn, column_weight, column_shares = columns
    surprise = np.zeros(chance.shape, np.float32)
    cell = np.zeros(chance.shape, np.int64)
    # Columns are the last axis, so that the search for peaks runs in vector registers.
    counts = np.zeros((lags + 1, _HEADINGS, chance.shape[1]), np.float32)
    for row in range(len(chance)):
        counts.fill(0.0)
        for k in range(starts[row], starts[row + 1]):
            at, weight = row_at[k], row_weight[k]
            turn = row_turn[k] + _TURN + _TURN // _HEADINGS // 2
            other = np.uint64(firsts[k])
            while other < len(column_at) and column_at[other] - at < lags:
                heading = np.uint64(turn - column_turn[other]) // np.uint64(_TURN // _HEADINGS)
                lag = np.uint32(column_at[other] - at)
                counts[lag, heading % np.uint64(_HEADINGS), column_of[other]] += weight * column_weight[other]
                other += np.uint64(1)
        _find_peaks(counts, row_shares[row], column_shares, chance[row], surprise[row], cell[row])
    return surprise, cell


@compiled
def _find_peaks(
    counts: Singles, shares: Singles, column_shares: Singles, chance: Singles, best: Singles, cell: Ints
) -> None:
    """Write each column's most surprising cell. Square roots give all counts about the same spread."""
    lags, columns = len(counts) - 1, len(chance)
    side = np.float32(_SIDE_WEIGHT)
    across = np.zeros((lags, columns), np.float32)
    expected, peak = np.zeros(columns, np.float32), np.zeros(columns, np.float32)
    peak_lag = np.zeros(columns, np.int32)
    for heading in range(_HEADINGS):
        left, right = (heading - 1) % _HEADINGS, (heading + 1) % _HEADINGS
        expected.fill(0.0)
        for sector in range(_HEADINGS):
            share = shares[(sector + heading) % _HEADINGS]
            share += side * (shares[(sector + left) % _HEADINGS] + shares[(sector + right) % _HEADINGS])
            for j in range(columns):
                expected[j] += share * column_shares[sector, j]
        for lag in range(lags):
            for j in range(columns):
                across[lag, j] = counts[lag, heading, j] + side * (
                    counts[lag, left, j] + counts[lag, right, j]
                )
        peak.fill(0.0)
        for lag in range(1, lags - 1):
            for j in range(columns):
                total = across[lag, j] + side * (across[lag - 1, j] + across[lag + 1, j])
                peak_lag[j] = lag if total > peak[j] else peak_lag[j]
                peak[j] = max(peak[j], total)
        for j in range(columns):
            mean = expected[j] * chance[j] * np.float32(1 + 2 * _SIDE_WEIGHT)
            score = np.sqrt(peak[j] + np.float32(0.5)) - np.sqrt(mean + np.float32(0.5))
            cell[j] = peak_lag[j] * _HEADINGS + heading if score > best[j] else cell[j]
            best[j] = max(best[j], score)
