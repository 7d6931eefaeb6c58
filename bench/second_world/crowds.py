"""Ground that is 5 to 20 times as busy as the peak: patches, one shore of the site, or a winding river."""

import numpy as np
from numpy.random import Generator

from .landscape import CELL_M, Field, Ground, heading
from .scenarios import Floats

BUSY_KM2 = (0.7, 4.0)  # all of it together


def busyness(ground: Ground, rng: Generator) -> Floats:
    """For each cell, its rate of sounds over the peak's."""
    cells_m = ground.cells_m
    patches = Field(rng, 600, 600)(cells_m)
    shore = cells_m @ heading(np.array(rng.uniform(0, 2 * np.pi)))
    river = -np.abs(Field(rng, 1500, 1500)(cells_m) - Field(rng, 1500, 1500)(cells_m))
    rank = np.argsort(np.argsort(-(patches, shore, river)[rng.integers(3)]))
    busy_cells = min(rng.uniform(*BUSY_KM2) * 1e6 / CELL_M**2, len(cells_m) / 4)
    return np.asarray(rng.uniform(0.3, 1.0) + rng.uniform(5, 19) / (1 + (rank / busy_cells) ** 4))
