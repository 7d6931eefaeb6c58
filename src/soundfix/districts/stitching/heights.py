"""Closes the steps in height that a network's similarities leave along its borders.

Arrays and sounds all lie near one plane, so a district's heights bow by tens of metres. At a step between
two districts the locator would not believe that both sides heard one sound, and would publish it twice.
"""

from collections.abc import Sequence

import numpy as np
from scipy.spatial.distance import cdist

from soundfix.calibrate.state.sim3 import tying_of
from soundfix.districts.stitching.borders import shared_rows
from soundfix.districts.stitching.network import Network
from soundfix.districts.stitching.pieces import Piece
from soundfix.model.arrays import Floats

_NUM_BUMPS = 40  # A district's borders then have about one for each kilometre.
_BUMP_WIDTH_M = 1800.0  # A bow changes over about this distance.
_BUMP_SIGMA_M = 10.0
_STEP_SIGMA_M = 10.0  # One array shows a step this well, given that its neighbours repeat its errors.
_HOLD = 1e-6  # This keeps the mean level of maps that have no altitudes.


def rises_m(bumps_m: Floats, positions_m: Floats) -> Floats:
    """Return what some bumps add to the heights of (n, 3) points."""
    return np.asarray(_shapes(bumps_m, positions_m) @ bumps_m[:, 2])


def fit_bumps(network: Network, index: int) -> Floats | None:
    """Return the `Alignment.bumps_m` with which a piece meets its neighbours half way."""
    piece, points_m, halves_m = network.pieces[index], [], []
    for border in (each for each in network.borders if index in each.ends):
        side = border.ends.index(index)
        heights_m = [
            network.motions[end].apply(at)[:, 2]
            for end, at in zip(border.ends, border.positions_m, strict=True)
        ]
        points_m.append(tying_of(piece.frame).apply(border.positions_m[side]))
        halves_m.append((heights_m[1 - side] - heights_m[side]) / 2)
    if not points_m:
        return None
    at_m = np.concatenate(points_m)
    bumps_m = at_m[:: len(at_m) // _NUM_BUMPS + 1].copy()
    design, ridge = _shapes(bumps_m, at_m), (_STEP_SIGMA_M / _BUMP_SIGMA_M) ** 2 * np.eye(len(bumps_m))
    bumps_m[:, 2] = np.linalg.solve(design.T @ design + ridge, design.T @ np.concatenate(halves_m))
    return np.asarray(bumps_m.astype(np.float32))


def level_surveys_m(pieces: Sequence[Piece]) -> Floats:
    """Return how far to raise each map from ties to meet its neighbours. One with altitudes stays put."""
    is_free = np.array([all(tie.alt_m is None for tie in piece.ties) for piece in pieces])
    normal, pull_m = _HOLD * np.eye(len(pieces)), np.zeros(len(pieces))
    for ends, rows in shared_rows([piece.compared["array"] for piece in pieces]).items():
        first_m, second_m = (pieces[ends[side]].compared["position_m"][rows[:, side], 2] for side in (0, 1))
        signs = is_free[list(ends)] * [1.0, -1.0]
        normal[np.ix_(ends, ends)] += np.outer(signs, signs)
        pull_m[list(ends)] += signs * np.median(second_m - first_m)
    # Rounding keeps each lesson of one district from moving all the others.
    return np.asarray(_STEP_SIGMA_M * (np.linalg.solve(normal, pull_m) / _STEP_SIGMA_M).round())


def _shapes(bumps_m: Floats, positions_m: Floats) -> Floats:
    apart_m2 = cdist(positions_m[:, :2], bumps_m[:, :2], "sqeuclidean")
    return np.asarray(np.exp(-apart_m2 / (2 * _BUMP_WIDTH_M**2)))
