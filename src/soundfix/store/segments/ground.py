"""Cuts ground into compact pieces: points as a k-d tree does, and arrays by their districts. No I/O."""

import numpy as np
from numpy.typing import NDArray
from scipy.sparse import csr_array
from scipy.sparse.csgraph import reverse_cuthill_mckee

from soundfix.districts.plan import Plan
from soundfix.model.arrays import Floats, Ints

Cells = NDArray[np.uint8]
"""By array, the number of its piece of ground. Close numbers are close on the ground. 0 means no home."""

_NUM_CELLS = 255


def pieces_of(frames: Ints, points_m: Floats, most: int) -> list[Ints]:
    """Return the rows of each piece, given (n, 2) points. A piece has one frame, and at most so many rows."""

    def halve(rows: Ints) -> list[Ints]:
        if len(rows) <= most:
            return [np.sort(rows)]
        along_m = max((points_m[:, axis][rows] for axis in (0, 1)), key=np.ptp)
        rows = rows[np.argpartition(along_m, middle := len(rows) // 2)]
        return halve(rows[:middle]) + halve(rows[middle:])

    order = np.argsort(frames, kind="stable")
    by_frame = np.split(order, np.flatnonzero(np.diff(frames[order])) + 1)
    return [piece for rows in by_frame if len(rows) for piece in halve(rows)]


def cells_of(plan: Plan) -> Cells:
    """Return each array's cell, by its home. Districts that share arrays get close numbers."""
    if not (count := len(districts := np.array(plan.districts))):
        return np.zeros(0, np.uint8)
    shares_arrays = np.array(
        [np.isin(districts, plan.home_of(plan.margins[each])) for each in plan.districts]
    )
    cells = np.zeros(districts[-1] + 2, np.uint8)  # The last is for NO_DISTRICT.
    cells[districts[reverse_cuthill_mckee(csr_array(shares_arrays))]] = (
        1 + _NUM_CELLS * np.arange(count) // count
    )
    return cells[plan.home]


def cell_of(cells: Cells, arrays: Ints) -> Cells:
    """Return the cells of some arrays, which may be newer than the list."""
    return np.append(cells, np.uint8(0)).take(arrays, mode="clip")
