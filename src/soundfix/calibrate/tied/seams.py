"""Seeks a line across a patch of stations whose ties on one side all share an offset.

A second crew's receiver on another datum does that. The fit then bends the map across the line, and draws no
station far from its tie. So the ties are tested together, for the offset that would fit the sounds best.
"""

import numpy as np

from soundfix.model.arrays import Floats

_WAYS = np.exp(1j * np.pi * np.arange(12) / 12)
_FEWEST = 6  # on either side; fewer wrong ties are set aside one by one
_OFFSET_SIGMA_M = 60.0
_LEAST_GAIN = (
    9.0  # The sounds must divide that variance by so much, or the equations are too far from linear.
)
_BLUNDERS = 3  # So many of the worst ties are let go first, or one could pass for a whole side.
_SURE_NATS = 12.0
_LEAST_OFFSET_M = 15.0  # Two days' fixes differ by less, which every ellipse allows for.


def seam_offset_m(places_m: Floats, information: Floats, pull: Floats) -> Floats:
    """Return the offset along x and y, or zeros if no line shows one.

    `information` (2n, 2n) and `pull` (2n) are the normal equations of a shift of each of the (n, 2) ties.
    """
    count = len(places_m)
    if count < 2 * _FEWEST:
        return np.zeros(2)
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
    offset_m = offsets_m[nats.argmax()]

    return np.asarray(offset_m * (nats.max() > _SURE_NATS and np.hypot(*offset_m) > _LEAST_OFFSET_M))


def _without_worst(information: Floats, pull: Floats) -> tuple[Floats, Floats]:
    """Return the normal equations with the shift of one tie integrated out: the one that would gain most."""
    gains = (pull**2 / (information.diagonal().clip(0) + _OFFSET_SIGMA_M**-2)).reshape(-1, 2).sum(axis=1)
    own = 2 * gains.argmax() + np.arange(2)
    coupling = information[:, own]
    shares = coupling @ np.linalg.inv(coupling[own] + np.eye(2) / _OFFSET_SIGMA_M**2)
    return information - shares @ coupling.T, pull - shares @ pull[own]
