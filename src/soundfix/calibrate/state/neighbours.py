"""Searches for the nearest of a map's places. A settled map asks the same ones in every round."""

from functools import lru_cache

import numpy as np
from scipy.spatial import KDTree

from soundfix.model.arrays import Floats, Ints

_KEPT = 32  # A process holds several districts, and each has a few sets of places.


def tree_of(points: Floats) -> KDTree:
    """Return a tree of (n, dimensions) points."""
    return _tree(points.astype(np.float64).tobytes(), points.shape[1])


def rings_of(points: Floats, count: int) -> Ints:
    """Return each point's nearest few, itself among them. The answer is shared, so it cannot be changed."""
    return _rings(points.astype(np.float64).tobytes(), points.shape[1], min(count, len(points)))


@lru_cache(_KEPT)
def _tree(points: bytes, dimensions: int) -> KDTree:
    return KDTree(np.frombuffer(points).reshape(-1, dimensions))


@lru_cache(_KEPT)
def _rings(points: bytes, dimensions: int, count: int) -> Ints:
    tree = _tree(points, dimensions)
    rings: Ints = tree.query(tree.data, range(1, count + 1))[1]
    rings.flags.writeable = False
    return rings
