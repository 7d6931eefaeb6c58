"""The doubt that a reboot casts on the way that an array faces.

Whoever changes a battery takes the array down, and hangs it back only roughly as it was, if at all. A
placement's own sigmas leave that out. Its `handling` says what is to be added to them.
"""

import numpy as np

from soundfix.model.arrays import Table
from soundfix.model.calibration import UNKNOWN_HEADING_RAD, Handling

REHUNG_RAD = np.radians(20.0)
"""A sigma of the turn of an array that is hung back by eye."""
UNTOUCHED_RAD = np.radians(5.0)
"""A sigma of the turns that are too slight for a few sounds to show."""
_REHUNG_TILT_RAD = np.radians(6.0)  # it hangs from the same strap

# Sigmas of heading and of tilt.
_DOUBTS_RAD = np.full((len(Handling), 2), (REHUNG_RAD, _REHUNG_TILT_RAD))
_DOUBTS_RAD[Handling.NONE] = 0.0
_DOUBTS_RAD[Handling.UNTOUCHED] *= UNTOUCHED_RAD / REHUNG_RAD
_DOUBTS_RAD[Handling.TURNED, 0] = UNKNOWN_HEADING_RAD
_SIGMAS = ("heading_sigma_rad", "tilt_sigma_rad")


def with_doubts(placements: Table) -> Table:
    """Return a copy of `PLACEMENT` rows whose sigmas include the doubts of their `handling`."""
    doubted = placements.copy()
    for name, doubt_rad in zip(_SIGMAS, _DOUBTS_RAD[placements["handling"]].T, strict=True):
        doubted[name] = np.hypot(placements[name], doubt_rad)
    return doubted


def separate_doubts(placements: Table) -> None:
    """Turn the doubts that releases up to 0.5.0 added to the sigmas themselves into a `handling`."""
    doubts_rad = _DOUBTS_RAD[Handling.DOUBTED].astype(np.float32)
    heading_rad, tilt_rad = (placements[name] for name in _SIGMAS)
    added = (heading_rad >= doubts_rad[0]) & (heading_rad < np.hypot(REHUNG_RAD, REHUNG_RAD / 2))
    added &= (tilt_rad >= doubts_rad[1]) & (placements["handling"] == Handling.NONE)
    placements["handling"][added] = Handling.DOUBTED
    for sigma_rad, doubt_rad in zip((heading_rad, tilt_rad), doubts_rad, strict=True):
        sigma_rad[added] = np.sqrt(sigma_rad[added] ** 2 - doubt_rad**2)
