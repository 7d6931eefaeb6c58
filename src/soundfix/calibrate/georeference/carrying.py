"""The error of carrying ties across a time in which most arrays were rehung, with no sound between.

The maps from before and after share no sound. They are laid over each other as if the arrays' moves cancelled
out. They do so only as well as so many random moves can, and not at all if the arrays were all moved one way.
"""

from collections.abc import Iterator, Sequence

import numpy as np

from soundfix.calibrate.georeference.georeference import MARGIN, sigmas_m
from soundfix.calibrate.georeference.pairing import SHIFT_S
from soundfix.model.arrays import Floats, Ints, Table
from soundfix.model.tie import Tie

_FAR_MEDIANS = 4.0  # an array that has moved further has little say in the solve, and counts as this far
_LEAST_SCATTER_M2 = 1e-4
LEAST_MOVES = 3
# No sound shows a move that all arrays share. A 95% region at this sigma holds one of 50 m, a few trees away.
SHARED_MOVE_SIGMA_M = 22.0


def carried_m2(placements: Table, gaps: Table, ties: Sequence[Tie], rows: Ints) -> Floats:
    """Return each of a frame's placements' variance on each axis. `ties` are in use, and of these `rows`.

    With no ties, its users know the frame by where its arrays stood at first, which is as good as exact ties.
    """
    places_m, weights = placements["position_m"][:, :2] @ [1, 1j], sigmas_m(ties) ** -2.0
    variance_m2 = np.zeros(len(placements))
    for time_s, old, new in rehangings(placements, gaps):
        moved_m = np.abs(places_m[new] - places_m[old])
        scatter_m2 = np.mean(moved_m.clip(0, _FAR_MEDIANS * np.median(moved_m)) ** 2) / 2
        scatter_m2 += (
            np.median(placements["position_sigma_m"][new]) ** 2
        )  # moves that have yet to be measured
        link = _information(places_m[new], np.full(len(new), 1 / max(scatter_m2, _LEAST_SCATTER_M2)))
        link[0] = 1 / (1 / link[0] + SHARED_MOVE_SIGMA_M**2 / MARGIN)
        before = placements["until_s"] <= placements["until_s"][old].max()
        early = before[rows] | (taken_s(ties) <= time_s)
        one, other = (_information(places_m[rows], weights * side) for side in (early, ~early))
        one = one if ties else np.ones(2)
        both = np.maximum(one + other, 1e-12)
        # A map is drawn aside by the other's share of the ties. Ties in both help to lay them together.
        share = np.where(before[:, None], other, one) / both
        shift_m2, turn = (share**2 / np.maximum(link + one * other / both, 1e-12)).T
        variance_m2 += shift_m2 + turn * np.abs(places_m - places_m[new].mean()) ** 2
    return MARGIN * variance_m2


def is_carried(placements: Table, gaps: Table, ties: Sequence[Tie]) -> bool:
    """Return whether most arrays have been rehung since the last of the ties that are in use."""
    return any(taken_s(ties).max() <= time_s for time_s, _, _ in rehangings(placements, gaps))


def taken_s(ties: Sequence[Tie]) -> Floats:
    """Return each tie's time. One that has none is older than any."""
    return np.array([-np.inf if tie.time is None else tie.time for tie in ties])


def _information(places_m: Floats, weights: Floats) -> Floats:
    """Return what points of these inverse variances tell of a shift, and of a turn or a stretch."""
    middle_m = weights @ places_m / (weights.sum() or 1.0)
    return np.array([weights.sum(), weights @ np.abs(places_m - middle_m) ** 2])


def rehangings(placements: Table, gaps: Table) -> Iterator[tuple[float, Ints, Ints]]:
    """Yield each time that lies in the gaps of most arrays, with their rows from before and after it."""
    order = np.argsort(placements["array"], kind="stable")
    same = np.diff(placements["array"][order]) == 0
    old, new = order[:-1][same], order[1:][same]
    gaps = np.sort(gaps[gaps["until_s"] < np.inf], order=["array", "from_s"])
    keys = placements["array"][new] + 1j * (placements["from_s"][new] + SHIFT_S)
    found = np.searchsorted(gaps["array"] + 1j * gaps["from_s"].clip(0), keys) - 1
    known = np.append(gaps["array"], -1)[found] == placements["array"][new]
    old, new, gaps = old[known], new[known], gaps[found[known]]
    while len(gaps) >= LEAST_MOVES:
        since_s = np.sort(gaps["from_s"])
        num_open = np.arange(len(gaps)) - np.searchsorted(np.sort(gaps["until_s"]), since_s)
        time_s = float(since_s[num_open.argmax()])
        inside = (gaps["from_s"] <= time_s) & (time_s <= gaps["until_s"])
        if inside.sum() < LEAST_MOVES:
            return
        standing = (placements["from_s"] <= time_s) & (time_s < placements["until_s"])
        if 2 * inside.sum() > len(np.union1d(placements["array"][standing], gaps["array"][inside])):
            yield time_s, old[inside], new[inside]
        old, new, gaps = old[~inside], new[~inside], gaps[~inside]
