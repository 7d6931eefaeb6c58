"""Directions as an array reports them."""

import numpy as np

from soundfix.model.measurement import Sensing
from soundfix.model.sensing import flattened


def as_reported(doa, sensing):
    """What an array of each kind makes of (n, 3) directions in its own axes."""
    folded = np.column_stack([doa[:, :2], np.abs(doa[:, 2])])
    return {Sensing.FULL: doa, Sensing.FOLDED: folded, Sensing.AZIMUTH: flattened(doa)}[sensing]
