"""Cuts ground into compact pieces with equal numbers of points, as a k-d tree does. No I/O."""

import numpy as np
from numpy.typing import NDArray

from soundfix.model.arrays import Floats, Ints
from soundfix.model.calibration import Calibration

Cells = NDArray[np.uint8]
"""By array, the number of its piece of ground. Close numbers are close on the ground. 0 means no place."""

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


def cells_of(calibration: Calibration) -> Cells:
    """Return each array's cell, by its newest placement."""
    placements = calibration.placements
    cells = np.zeros(placements["array"].max(initial=-1) + 1, np.uint8)
    by_age = np.argsort(-placements["from_s"], kind="stable")
    arrays, newest = np.unique(placements["array"][by_age], return_index=True)
    rows = by_age[newest]
    frames = calibration.regions["frame"][placements["region"][rows]]
    pieces = pieces_of(frames, placements["position_m"][rows, :2], len(rows) // _NUM_CELLS + 1)
    num_before = 0
    for piece in pieces:
        cells[arrays[piece]] = 1 + _NUM_CELLS * num_before // len(rows)
        num_before += len(piece)
    return cells


def cell_of(cells: Cells, arrays: Ints) -> Cells:
    """Return the cells of some arrays, which may be newer than the list."""
    return np.append(cells, np.uint8(0)).take(arrays, mode="clip")
