"""Cuts a site into parts of equal load, and finds the margin that each must read beyond its own arrays."""

import numpy as np
from scipy.spatial import cKDTree

from soundfix.model.arrays import Floats, Ints, Mask

# A margin is measured in square cells, this many across. More would trace it more closely, and take longer.
_MARGIN_CELLS = 3
_CELLS_A_COLUMN = 1 << 24  # far more than any frame is high


def divide(ground_m: Floats, loads: Floats, num_parts: int) -> Ints:
    """Return a part for each of the points (n, 2), by cutting across the longer side again and again."""
    parts = np.zeros(len(loads), np.int64)
    if num_parts > 1 and len(loads):
        order = np.argsort(ground_m[:, np.ptp(ground_m, axis=0).argmax()], kind="stable")
        num_low, summed = num_parts // 2, np.cumsum(loads[order])
        low, high = np.split(order, [summed.searchsorted(summed[-1] * num_low / num_parts)])
        parts[low] = divide(ground_m[low], loads[low], num_low)
        parts[high] = num_low + divide(ground_m[high], loads[high], num_parts - num_low)
    return parts


def nearest_known(ground_m: Floats, known: Mask) -> Ints:
    """Return, for each point that is not known, the index of the nearest that is."""
    tree = cKDTree(ground_m[known], balanced_tree=False, compact_nodes=False)
    return np.asarray(np.flatnonzero(known)[tree.query(ground_m[~known])[1]])


def spread(ground_m: Floats, bits: Ints, margin_m: float) -> Ints:
    """Return each point's bits, joined with those of all the points within about the margin."""
    column, row = np.floor(ground_m.T * (_MARGIN_CELLS / margin_m)).astype(np.int64)
    cells, cell_of = np.unique(column * _CELLS_A_COLUMN + row, return_inverse=True)
    own, joined = np.zeros((2, len(cells)), np.int64)
    np.bitwise_or.at(own, cell_of, bits)
    steps = range(-_MARGIN_CELLS, _MARGIN_CELLS + 1)
    for east, north in ((e, n) for e in steps for n in steps if e * e + n * n < (_MARGIN_CELLS + 0.5) ** 2):
        wanted = cells + east * _CELLS_A_COLUMN + north
        found = cells.searchsorted(wanted).clip(max=len(cells) - 1)
        joined |= np.where(cells[found] == wanted, own[found], 0)
    return np.asarray(joined[cell_of])
