"""Recursive bisection of arrays into compact pieces of equal size."""

from collections.abc import Callable

import numpy as np

from soundfix.model.arrays import Floats, Ints

_DIRECTIONS = 12  # A cut is tried every 15 degrees.
_BORDER_SHARE = 0.1  # of the points on each side of a cut, whose depth measures how short the cut is

Ordering = Callable[[Ints, float], Ints]
"""Given arrays and a share, returns indices that sort them so that the first such share is one side."""


def bisected(arrays: Ints, count: int, ordering: Ordering) -> list[Ints]:
    """Return the arrays in so many pieces."""
    if count <= 1:
        return [arrays]
    low = count // 2
    first, second = np.split(arrays[ordering(arrays, low / count)], [len(arrays) * low // count])
    return bisected(first, low, ordering) + bisected(second, count - low, ordering)


def across_shortest_cut(points_m: Floats, share: float) -> Ints:
    """Order (n, 3) points across the straight cut that has the fewest of them near it."""
    centred_m = points_m - np.median(points_m, axis=0)
    # Directions alone give the plane, so that one wild tie cannot tilt it.
    toward = centred_m / (np.linalg.norm(centred_m, axis=1, keepdims=True) + 1.0)
    plane = np.linalg.eigh(toward.T @ toward)[1][:, 1:]
    angle_rad = np.arange(2 * _DIRECTIONS) * np.pi / _DIRECTIONS
    along_m = np.column_stack([np.cos(angle_rad), np.sin(angle_rad)]) @ (centred_m @ plane).T
    before_m, after_m = np.quantile(along_m, [share - _BORDER_SHARE, share + _BORDER_SHARE], axis=1)
    return np.argsort(along_m[np.argmax(after_m - before_m)], kind="stable")
