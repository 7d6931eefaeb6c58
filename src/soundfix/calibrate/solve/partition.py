"""Cuts a frame into compact pieces: regions, which share out the work, and the stitch's patches."""

import numpy as np
from scipy.spatial import KDTree

from soundfix.model.arrays import Floats, Ints

NEW = -1
ARRAYS_PER_REGION = 200  # 4 km across, over which the air is much the same
# A region is cut only well past its size, so that a few new arrays do not renumber a site.
_SPLIT_AT = 1.5 * ARRAYS_PER_REGION


def partition(positions_m: Floats, previous: Ints | None = None) -> Ints:
    """Return each array's region. `previous` holds their regions so far, and NEW for newcomers.

    An array keeps its region, and a newcomer joins its nearest neighbour's. When a region has grown too
    large, one piece keeps its number and the others take numbers above any in use.
    """
    region = np.full(len(positions_m), NEW) if previous is None else previous.astype(np.int64)
    new = region == NEW
    if new.all():
        region[:] = 0
    elif new.any():
        region[new] = region[~new][KDTree(positions_m[~new, :2]).query(positions_m[new, :2])[1]]
    for number, count in zip(*np.unique(region, return_counts=True), strict=True):
        if count > _SPLIT_AT:
            members = np.flatnonzero(region == number)
            piece = cut(positions_m[members], ARRAYS_PER_REGION)
            region[members] = np.where(piece == 0, number, region.max() + piece)
    return region


def cut(positions_m: Floats, size: int) -> Ints:
    """Number the points by pieces of about `size`, made by cutting again and again across the longer side."""
    piece = np.zeros(len(positions_m), np.int64)
    waiting = [(np.arange(len(positions_m)), 0, round(len(positions_m) / size))]
    while waiting:
        members, first, count = waiting.pop()
        if count <= 1:
            piece[members] = first
            continue
        xy_m = positions_m[members, :2]
        members = members[np.argsort(xy_m[:, xy_m.std(axis=0).argmax()], kind="stable")]
        half = count // 2
        middle = len(members) * half // count
        waiting += [(members[:middle], first, half), (members[middle:], first + half, count - half)]
    return piece
