"""Blocks: the pieces of ground that parts are made of. A block is a whole district, or one region of it.

The *fullness* of some blocks is what a part made of them would read, over what a part is meant to.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from scipy import sparse
from scipy.spatial import KDTree

from soundfix.districts.cutting.graph import NO_LABEL
from soundfix.districts.cutting.places import around, mapped_points_m
from soundfix.districts.cutting.site_map import SiteMap
from soundfix.districts.overview import Overview
from soundfix.model.arrays import Floats, Ints, Mask
from soundfix.model.calibration import NO_ROW, Calibration
from soundfix.model.noise import Noise

# In half ranges. The least reaches from a sound's first array to all that add much to its fix, and must stay
# above what `seams.py` takes for thin. The most reaches nearly all that hear it.
_LEAST_MARGIN, _MOST_MARGIN = 1.2, 2.0
_MARGIN_NEIGHBOURS = 28  # Where arrays are sparse each one counts, so a margin takes in about so many.
_MARGIN_STEP_M = 100.0  # A margin that followed every change of the half range would need many plans.
_MAPPED_SHARE = 0.95  # A district keeps its own margin until so many of its arrays are in one frame.


class Block(NamedTuple):
    """Both lists rise."""

    own: Ints
    margin: Ints


def regions_of(district: Block, calibration: Calibration) -> list[Block]:
    """Return a district's regions. Array i of the calibration is the i-th lowest that the district reads."""
    read = np.union1d(*district)
    rows = calibration.arrays["placement"][: len(read)]
    region = np.full(len(read), NO_LABEL)
    region[np.flatnonzero(rows != NO_ROW)] = calibration.placements["region"][rows[rows != NO_ROW]]
    placed, points_m = np.flatnonzero(region != NO_LABEL), mapped_points_m(SiteMap.of(calibration), len(read))
    region[np.isin(read, district.margin)] = NO_LABEL
    blocks, reach_m = [], _margin_m(points_m[placed], calibration.noise)
    for number in np.setdiff1d(region, NO_LABEL):
        own = np.flatnonzero(region == number)
        near, _ = around(points_m, own, placed, reach_m)
        blocks.append(Block(read[own], read[np.setdiff1d(near, own)]))
    return blocks


class Margins:
    """Draws districts' margins for locating, by the map.

    A district's own margin is for calibrating. Once it is mapped, that is wider than a part needs. In a cold
    start it has gaps, at which two parts would each publish the sounds between them.
    """

    def __init__(self, places: Overview, num_arrays: int) -> None:
        rows, self._noise = places.padded(num_arrays), places.noise
        self._frames, self._points_m = rows["frame"].copy(), np.asfortranarray(rows["position_m"][:, :2])

    def redrawn(self, district: Block) -> Block:
        """Return a district with all the arrays near it, and without any that are known to be far off."""
        margin, frames = district.margin, self._frames[district.own]
        for frame in np.setdiff1d(frames, NO_ROW).tolist():
            own, placed = district.own[frames == frame], np.flatnonzero(self._frames == frame)
            if len(own) >= _MAPPED_SHARE * len(frames):
                margin = margin[self._frames[margin] != frame]
            near, _ = around(self._points_m, own, placed, _margin_m(self._points_m[own], self._noise))
            margin = np.union1d(margin, near)
        return Block(district.own, np.setdiff1d(margin, district.own, assume_unique=True))


def _margin_m(points_m: Floats, noise: Noise) -> float:
    """Return the width of a margin among arrays at these points."""
    half_range_m, sample_m = float(noise.half_range_m.max()), points_m[:: 1 + len(points_m) // 200]
    reach_m = np.median(KDTree(points_m).query(sample_m, [_MARGIN_NEIGHBOURS])[0]) if len(points_m) else 0.0
    reach_m = min(max(reach_m, _LEAST_MARGIN * half_range_m), _MOST_MARGIN * half_range_m)
    return _MARGIN_STEP_M * math.ceil(reach_m / _MARGIN_STEP_M)


class Blocks:
    """Immutable. Arrays that the same blocks read are summed once, so no question costs as the site does."""

    def __init__(self, blocks: Sequence[Block], shares: Floats) -> None:
        """`shares` is (arrays, measures): how much of a part each array fills, by each measure."""
        self.sizes: Ints = np.array([len(block.own) for block in blocks], np.int64)
        reads = [np.concatenate(block) for block in blocks]
        group, owner, num_groups = np.zeros(len(shares), np.int64), np.full(len(shares), len(blocks)), 1
        for number, read in enumerate(reads):
            former, index = np.unique(group[read], return_inverse=True)
            group[read], owner[blocks[number].own] = num_groups + index, number
            num_groups += len(former)
        group = np.cumsum(np.bincount(group) > 0)[group] - 1
        self._shares = np.column_stack([np.bincount(group, column) for column in shares.T])
        self._reads = np.zeros((len(blocks), len(self._shares)), bool)
        borders = np.zeros((len(blocks), len(blocks) + 1))
        for number, read in enumerate(reads):
            self._reads[number, group[read]] = True
            borders[number] = np.bincount(owner[blocks[number].margin], minlength=len(blocks) + 1)
        self.borders: Floats = borders[:, :-1] + borders[:, :-1].T
        """(blocks, blocks): how many arrays each of two has in the other's margin."""
        self.alone: Floats = (self._reads @ self._shares).max(axis=1)
        """Each block's fullness."""

    def fullness(self, some: Ints | Mask) -> float:
        """Return that of some blocks together, by the measure that they fill most."""
        return float((self._reads[some].any(axis=0) @ self._shares).max())

    def running_fullness(self, ordered: Ints) -> Floats:
        """Return the fullness of the first of some blocks, of the first two, and so on."""
        reads = self._reads[ordered]
        is_read = reads.any(axis=0)
        first = reads[:, is_read].argmax(axis=0)
        added = [np.bincount(first, column, len(ordered)) for column in self._shares[is_read].T]
        return np.asarray(np.cumsum(added, axis=1).max(axis=0))

    def borders_among(self, some: Ints) -> sparse.csr_array:
        """Return `borders` for some blocks alone."""
        return sparse.csr_array(self.borders[np.ix_(some, some)])
