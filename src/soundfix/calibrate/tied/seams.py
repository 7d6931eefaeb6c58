"""Seeks a line across a patch of stations whose ties on one side all share an offset.

A second crew's receiver on another datum does that. The fit then bends the map across the line, and draws no
station far from its tie. So the ties are tested together, for the offset that would fit the sounds best.
"""

import numpy as np
from scipy.spatial.distance import cdist

from soundfix.model.arrays import Floats, Mask, Table

_WAYS = np.exp(1j * np.pi * np.arange(12) / 12)
_FEWEST = 6  # on either side; fewer wrong ties are set aside one by one
_OFFSET_SIGMA_M = 60.0
_LEAST_GAIN = (
    9.0  # The sounds must divide that variance by so much, or the equations are too far from linear.
)
_BLUNDERS = 3  # So many of the worst ties are let go first, or one could pass for a whole side.
_SURE_NATS = 12.0  # See journal/bugs/offset-ties-are-confirmed.md for what right ties give.
_LEAST_OFFSET_M = 15.0  # Two days' fixes differ by less, which every ellipse allows for.
_KEEPING_NATS = 6.0  # A seam that has been found stays while a patch that holds it squarely says so much.
_MARKED = 6  # So many stations at the middle of a seam remember it.
_LARGE_SIDE = 20  # A smaller group of ties may be all that the patch shows of it.
_HELD = 90  # Such a group may shift so many stations round it.


def mark_seam(patch: Table, core: Mask, information: Floats, pull: Floats) -> None:
    """Mark the stations at the middle of any seam in a patch. Only those of its `core` can be cleared.

    `information` (2n, 2n) and `pull` (2n) are the normal equations of a shift of each of its n ties in use.
    """
    tied, was_long = np.flatnonzero(patch["anchored"]), patch["seam_is_long"][core].any()
    least_nats = _KEEPING_NATS if patch["seam_m"][core].any() else _SURE_NATS
    patch["seam_m"][core], patch["seam_is_long"][core] = 0.0, False
    if len(tied) < 2 * _FEWEST:
        return
    places_m = patch["fix_m"][tied, :2]
    side, offset_m, nats = _best_seam(places_m, information, pull)
    if nats > least_nats and np.hypot(*offset_m) > _LEAST_OFFSET_M:
        apart_m = cdist(places_m[side], places_m[~side])
        border_m = places_m[side][apart_m.min(axis=1).argsort()[:_FEWEST]].mean(axis=0)
        rows = tied[np.linalg.norm(places_m - border_m, axis=1).argsort()[:_MARKED]]
        patch["seam_m"][rows] = offset_m
        patch["seam_is_long"][rows] |= was_long or min(apart_m.shape) >= _LARGE_SIDE


def seam_shifts_m(stations: Table) -> Floats:
    """Return (n, 2): the offset of the nearest seam that reaches each station, or zeros."""
    shifts_m, placed = np.zeros((len(stations), 2)), np.flatnonzero(stations["placed"])
    if not len(marked := stations[stations["placed"] & stations["seam_m"].any(axis=1)]):
        return shifts_m
    apart_m = cdist(marked["position_m"][:, :2], stations["position_m"][placed, :2])
    apart_m[~marked["seam_is_long"][:, None] & (apart_m.argsort().argsort() >= _HELD)] = np.inf
    shifts_m[placed] = marked["seam_m"][apart_m.argmin(axis=0)] * np.isfinite(apart_m).any(axis=0)[:, None]
    return shifts_m


def _best_seam(places_m: Floats, information: Floats, pull: Floats) -> tuple[Mask, Floats, float]:
    """Return the ties on one side of the likeliest line, their offset along x and y, and its log odds."""
    count = len(places_m)
    for _ in range(_BLUNDERS):
        information, pull = _without_worst(information, pull)
    ranks = (_WAYS[:, None] * (places_m @ [1, 1j])).real.argsort().argsort()
    sides = 1.0 * (ranks[:, None] < np.arange(_FEWEST, count - _FEWEST + 1)[:, None]).reshape(-1, count)
    halfway = (sides @ information.reshape(count, -1)).reshape(len(sides), 2, count, 2)
    precisions = np.vecmat(sides[:, None], halfway) + np.eye(2) / _OFFSET_SIGMA_M**2
    pulls = sides @ pull.reshape(count, 2)
    offsets_m = np.matvec(np.linalg.inv(precisions), pulls)
    ratios = np.linalg.eigvalsh(precisions) * _OFFSET_SIGMA_M**2
    nats = (
        (np.vecdot(offsets_m, pulls) - np.log(ratios.clip(1)).sum(axis=1)) / 2 * (ratios[:, 0] > _LEAST_GAIN)
    )
    best = nats.argmax()
    return sides[best] > 0, offsets_m[best], float(nats[best])


def _without_worst(information: Floats, pull: Floats) -> tuple[Floats, Floats]:
    """Return the normal equations with the shift of one tie integrated out: the one that would gain most."""
    gains = (pull**2 / (information.diagonal().clip(0) + _OFFSET_SIGMA_M**-2)).reshape(-1, 2).sum(axis=1)
    own = 2 * gains.argmax() + np.arange(2)
    coupling = information[:, own]
    shares = coupling @ np.linalg.inv(coupling[own] + np.eye(2) / _OFFSET_SIGMA_M**2)
    return information - shares @ coupling.T, pull - shares @ pull[own]
