"""States how far pieces may be swung by a young map that is their only join to the rest.

A first map can be bent while it fits each of its borders. Only a loop of borders, or a tie beyond it, would
show that. Later solves straighten it, so the doubt ends with the map's youth.
"""

import numpy as np
from scipy.sparse.csgraph import connected_components

from soundfix.districts.stitching.continuity import Continuity
from soundfix.districts.stitching.network import Network
from soundfix.districts.stitching.pieces import Piece
from soundfix.model.arrays import Floats, Mask

_YOUNG_S = 180.0  # The worst bend that has been seen was straight after 110 s.
_SWING_SIGMA_RAD = 0.04  # That bend turned the next district by about twice this.


def is_young(piece: Piece, continuity: Continuity, now_s: float) -> bool:
    """Return whether a piece's map was founded lately, or has never been published."""
    return now_s < piece.frame.founded_s + _YOUNG_S or not continuity.frames_of([piece])


class LoneJoins:
    """The young pieces without which a network would fall apart."""

    def __init__(self, network: Network, young: Mask, tied: Mask) -> None:
        """The masks are by piece. A `tied` one has a tie in use."""
        count, sizes = len(network.pieces), np.array([piece.num_own for piece in network.pieces])
        touching = np.zeros((count, count), bool)
        for first, second in (border.ends for border in network.borders):
            touching[first, second] = touching[second, first] = True
        self._pivots_m: list[list[Floats]] = [[] for _ in range(count)]
        """By piece: the points about which it may be swung, in the network's axes."""
        for join in np.flatnonzero(young).tolist():
            others = np.arange(count) != join
            num_parts, parts = connected_components(touching & others & others[:, None])
            if num_parts <= 2:  # One of the parts is the join itself.
                continue
            # An untied frame's axes are those of its largest part.
            firm_parts = parts[tied] if tied.any() else np.bincount(parts, sizes * others).argmax()
            held = np.isin(parts, firm_parts)
            # The bend may begin anywhere beyond the join's borders with the pieces that are held.
            pivot_m = network.centres_m[join]
            if not held[join]:
                pivot_m = (pivot_m + network.centres_m[held & touching[join]].mean(axis=0)) / 2
            for piece in np.flatnonzero(~held).tolist():
                self._pivots_m[piece].append(pivot_m)

    def variance_m2(self, piece: int, positions_m: Floats) -> Floats:
        """Return the doubt on each axis at points of a piece. Bends are rare, so only the worst counts."""
        arms_m = (positions_m[:, None] - np.reshape(self._pivots_m[piece], (-1, 3)))[:, :, :2]
        return np.asarray(_SWING_SIGMA_RAD**2 * np.vecdot(arms_m, arms_m).max(axis=1, initial=0.0))
