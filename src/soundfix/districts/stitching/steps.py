"""States the steps that a stitch leaves where two pieces touch: how far one side may lie from the other.

A step is measured by the arrays that both pieces have mapped nearby. Young districts may touch for kilometres
with no such array, and the step there is unknown. The locator would publish a sound twice if it trusted both
sides of a step, so the arrays beside one are given errors that cover it.
"""

import numpy as np
from scipy.spatial import KDTree

from soundfix.calibrate.state.sim3 import tying_of
from soundfix.districts.stitching.borders import LEAST_SHARED, shared_rows
from soundfix.districts.stitching.heights import rises_m
from soundfix.districts.stitching.network import Network
from soundfix.model.arrays import Floats

# An array feels the whole of a step that is within the first distance, and none from beyond the second.
_FELT_M = 700.0, 1400.0
# Shared arrays measure a step that is within the first distance, and say nothing of one beyond the second.
_MEASURED_M = 1000.0, 2500.0
# The next two each give a level step, and then one in height.
_UNMEASURED_M = np.array([25.0, 120.0])  # Most unmeasured steps are smaller, and none is twice this.
_HARMLESS_M = np.array([4.0, 12.0])  # The arrays' own errors and the reports' noise cover so much.
_NEAREST_STEPS = 6  # An array takes the worst of so many, which span about as far as it hears.


def find_steps(network: Network, bumps_m: list[Floats | None]) -> list[Floats | None]:
    """Return each piece's `Alignment.steps_m`, given its `Alignment.bumps_m`."""
    pieces = network.pieces

    def laid(index: int, positions_m: Floats) -> Floats:
        laid_m = network.motions[index].apply(positions_m)
        if (own_m := bumps_m[index]) is not None:
            laid_m[:, 2] += rises_m(own_m, tying_of(pieces[index].frame).apply(positions_m))
        return laid_m

    grounds_m = [laid(index, piece.ground_m) for index, piece in enumerate(pieces)]
    compared_m = [laid(index, piece.compared["position_m"]) for index, piece in enumerate(pieces)]
    trees = [KDTree(each[:, :2]) for each in grounds_m]
    lows_m, highs_m = np.array([tree.mins for tree in trees]), np.array([tree.maxes for tree in trees])
    is_before = (lows_m[:, None] < highs_m + _FELT_M[1]).all(axis=2)
    shared, found = (
        shared_rows([piece.compared["array"] for piece in pieces]),
        [np.zeros((0, 4))] * len(pieces),
    )
    for first, second in np.argwhere(np.triu(is_before & is_before.T, 1)).tolist():
        rows = shared.get((first, second), np.zeros((0, 2), np.int64))
        one_m, other_m = compared_m[first][rows[:, 0]], compared_m[second][rows[:, 1]]
        for own, foreign in (first, second), (second, first):
            away_m = trees[own].query(trees[foreign].data, distance_upper_bound=_FELT_M[1])[0]
            at_m = grounds_m[foreign][away_m < np.inf]
            sizes_m = _sizes_m(at_m, one_m, other_m)
            at_m = tying_of(pieces[own].frame).after(network.motions[own].inverse()).apply(at_m)
            found[own] = np.vstack([found[own], np.hstack([at_m[:, :2], sizes_m])[sizes_m.any(axis=1)]])
    return [each.astype(np.float32) if len(each) else None for each in found]


def felt_m(steps_m: Floats, positions_m: Floats) -> Floats:
    """Return (n, 2): the level step and the step in height that arrays at (n, 3) points must allow for."""
    count = min(_NEAREST_STEPS, len(steps_m))
    away_m, nearest = KDTree(steps_m[:, :2]).query(positions_m[:, :2], range(1, count + 1))
    return np.asarray((np.interp(away_m, _FELT_M, (1.0, 0.0))[:, :, None] * steps_m[nearest, 2:]).max(axis=1))


def _sizes_m(at_m: Floats, one_m: Floats, other_m: Floats) -> Floats:
    """Return (n, 2) steps at some points, given where each of two pieces puts the arrays that they share."""
    squares_m2 = np.tile(_UNMEASURED_M**2, (len(at_m), 1))
    if len(one_m):
        away_m, nearest = KDTree(one_m[:, :2]).query(at_m[:, :2], LEAST_SHARED)
        apart_m = one_m - other_m
        sizes_m = np.column_stack([np.hypot(*apart_m[:, :2].T), np.abs(apart_m[:, 2])])
        squares_m2 *= np.interp(np.median(away_m, axis=1), _MEASURED_M, (0.0, 1.0))[:, None] ** 2
        squares_m2 += np.median(sizes_m[nearest], axis=1) ** 2
    return np.asarray(np.sqrt((squares_m2 - _HARMLESS_M**2).clip(0.0)))
