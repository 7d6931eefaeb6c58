"""Finds the arrays that two pieces share, and how well they fix one piece against the other.

A map's errors along one border are nearly all shared, so a border counts as at most one array, however many
it has.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from scipy.sparse import csr_array

from soundfix.calibrate.state.sim3 import Sim3
from soundfix.districts.stitching.pieces import Piece
from soundfix.model.arrays import Floats, Ints, Mask
from soundfix.model.tables import ranks

LEAST_SHARED = 4
"""Fewer arrays could not show that one of them is wrong."""

_MOST_HEADING_SIGMA_RAD = 0.03  # A border that fixes the turn no better than this is only a hinge.
_ARRAYS_A_DRAW = 40.0  # A border of fewer arrays counts as less than one, in proportion.
_LEAST_DRAWS = 0.25
_HEIGHT_RATIO = 3.0  # Heights bend more than places do, since arrays and sounds all lie near one plane.
_LEAST_HEIGHT_M = 3.0
_LEAST_SIGMA_M = 0.3  # Published rows are not restated for less.
# Two maps whose metres differ by this many sigmas, and by this share, are not of the same ground.
_MOST_STRETCH_SIGMAS = 6.0
_LEAST_STRETCH = 0.03
# An array that misses by this many times the median, and by this far, has been moved or misplaced.
_OUTLYING_MEDIANS = 4.0
_OUTLYING_M = 5.0
_TRIMMINGS = 3
_UPRIGHT_ARM_M = 10.0  # The vertical counts as this much relief, which levels a border that is one line.


@dataclass(frozen=True, slots=True, eq=False)
class Border:
    """The arrays that two pieces share."""

    ends: tuple[int, int]
    positions_m: tuple[Floats, Floats]
    """In each end's axes."""
    variance_m2: Floats
    """On each horizontal axis, of the difference between an array's two places."""
    weights: Floats
    """(arrays, 3)."""
    first_from_second: Sim3
    was_joined: bool
    """Its ends are already published as one frame."""
    is_alike: bool
    """Its ends have about the same metres, and the same way up."""
    is_firm: bool
    """It can join two pieces by itself."""

    def sigmas(self, first: Sim3, second: Sim3) -> float:
        """Return the median miss in sigmas, when the ends are laid in these ways."""
        miss_m = (first.apply(self.positions_m[0]) - second.apply(self.positions_m[1]))[:, :2]
        return float(np.median(np.sqrt(np.vecdot(miss_m, miss_m) / self.variance_m2)))


def shared_rows(arrays: Sequence[Ints]) -> dict[tuple[int, int], Ints]:
    """Given each piece's column of arrays, return by pair of pieces the (n, 2) rows that name the same."""
    sizes, named = [len(column) for column in arrays], np.concatenate([np.zeros(0, np.int64), *arrays])
    piece, each = np.repeat(np.arange(len(arrays)), sizes), np.arange(len(named))
    naming = csr_array((np.ones(len(named)), (each, named)), (len(named), named.max(initial=0) + 1))
    pairs = np.column_stack((naming @ naming.T).nonzero())
    pairs = pairs[piece[pairs[:, 0]] < piece[pairs[:, 1]]]
    pairs = pairs[np.lexsort((pairs[:, 1], pairs[:, 0], piece[pairs] @ [len(arrays), 1]))]
    groups = np.split(pairs, np.flatnonzero(np.diff(piece[pairs], axis=0).any(axis=1)) + 1)
    rows = ranks(piece)
    return {tuple(piece[group[0]].tolist()): rows[group] for group in groups if len(group) >= LEAST_SHARED}


def find_borders(pieces: Sequence[Piece], frames: Sequence[str | None]) -> list[Border]:
    """Return the borders, the firmest first. `frames` names the site's frame that each piece was last in."""
    borders = (
        _border(pieces, (first, second), rows, frames[first] is not None and frames[first] == frames[second])
        for (first, second), rows in shared_rows([piece.compared["array"] for piece in pieces]).items()
    )
    return sorted(borders, key=lambda border: -border.weights[:, 0].sum())


def _border(pieces: Sequence[Piece], ends: tuple[int, int], rows: Ints, was_joined: bool) -> Border:
    first, second = (pieces[end] for end in ends)
    one, other = first.compared[rows[:, 0]], second.compared[rows[:, 1]]
    motion, used = fit_similarity(other["position_m"], one["position_m"])
    one, other = one[used], other[used]
    own_m2 = one["position_sigma_m"] ** 2 + other["position_sigma_m"] ** 2 + _LEAST_SIGMA_M**2
    shared_m2 = one["shared_m2"] + other["shared_m2"]
    repeats = len(one) / np.clip(len(one) / _ARRAYS_A_DRAW, _LEAST_DRAWS, 1.0)
    height_m2 = one["height_sigma_m"] ** 2 + other["height_sigma_m"] ** 2
    height_m2 += repeats * (_HEIGHT_RATIO**2 * shared_m2 + _LEAST_HEIGHT_M**2)
    weights = 1 / np.column_stack([own_m2 + repeats * shared_m2] * 2 + [height_m2]).astype(np.float64)
    arm_m = (one["position_m"] - np.average(one["position_m"], 0, weights[:, 0]))[:, :2]
    scale_sigma = np.hypot(first.frame.scale_sigma, second.frame.scale_sigma)
    most_stretch = max(_MOST_STRETCH_SIGMAS * scale_sigma, _LEAST_STRETCH)
    return Border(
        ends,
        (one["position_m"], other["position_m"]),
        own_m2 + shared_m2,
        weights,
        motion,
        was_joined,
        is_alike=abs(motion.scale - 1) < most_stretch and motion.rotation[2, 2] > 0,
        is_firm=was_joined or weights[:, 0] @ np.vecdot(arm_m, arm_m) > _MOST_HEADING_SIGMA_RAD**-2,
    )


def fit_similarity(from_m: Floats, to_m: Floats) -> tuple[Sim3, Mask]:
    """Return the similarity that lays some (n, 3) points over others, and which of them it rests on."""
    used = np.ones(len(from_m), bool)
    for _ in range(_TRIMMINGS):
        centres_m = from_m[used].mean(axis=0), to_m[used].mean(axis=0)
        old_m, new_m = from_m[used] - centres_m[0], to_m[used] - centres_m[1]
        left, _, right = np.linalg.svd(new_m.T @ old_m + np.diag([0, 0, len(old_m) * _UPRIGHT_ARM_M**2]))
        rotation = left * [1, 1, np.linalg.det(left @ right)] @ right
        scale = float(np.sqrt((np.square(new_m).sum() + 1e-9) / (np.square(old_m).sum() + 1e-9)))
        motion, rested = Sim3(scale, rotation, centres_m[1] - scale * rotation @ centres_m[0]), used
        misses_m = np.linalg.norm((motion.apply(from_m) - to_m)[:, :2], axis=1)
        used = misses_m <= max(_OUTLYING_MEDIANS * np.median(misses_m), _OUTLYING_M)
        if (used == rested).all():
            break
    return motion, rested
