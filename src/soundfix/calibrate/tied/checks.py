"""How far sounds have checked each tie. One in twenty is a blunder, and looks like the rest until they have.

A station's first sightings only give it a lag and a heading. Those from further spots must then agree. The
figures behind the counts are in journal/trusting-ties.md.
"""

from typing import NamedTuple

import numpy as np

from soundfix.calibrate.state.gate import count_spots
from soundfix.calibrate.tied.evidence import Evidence
from soundfix.model.arrays import Mask
from soundfix.model.calibration import NO_ROW

_GROSS_SPOTS = 4  # Sounds from so many spots rule out a blunder that a provisional ellipse would not hold.
_BUSY_SPOTS = 10  # Among sounds as frequent as the next, a wrong place matches a few by chance.
_BUSY_HZ_PER_KM2 = 0.02
_SLIGHT_SPOTS = 7  # So many rule out one of 50 m.
_FITS_PER_MISFIT = 2.0  # Echoes and strays seldom spoil more than a third of a right station's spots.


class Checks(NamedTuple):
    """By station. Either way its reports are used."""

    unconfirmed: Mask
    provisional: Mask
    """Its ellipse must hold a blunder."""


def check_ties(evidence: Evidence, true_clocks: bool) -> Checks:
    """A site with true clocks was surveyed, so only sounds that misfit leave its stations unconfirmed."""
    stations, seen = evidence.stations, evidence.seen[evidence.seen["station"] != NO_ROW]
    paths_m = evidence.sounds["position_m"][seen["sound"]] - stations["position_m"][seen["station"]]
    fits = np.where(seen["reliability"] > 0, seen["aimed"], seen["direct"]) > 0.5
    fitting, misfitting = (
        count_spots(paths_m[each], seen["station"][each], len(stations)) for each in (fits, ~fits)
    )
    doubted, tied = fitting < _FITS_PER_MISFIT * misfitting, stations["anchored"]
    gross_spots = _BUSY_SPOTS if evidence.noise.sounds_hz_per_km2 > _BUSY_HZ_PER_KM2 else _GROSS_SPOTS
    unconfirmed = doubted | (tied & (fitting < gross_spots) & (not true_clocks))
    return Checks(unconfirmed, tied & (doubted | (fitting < _SLIGHT_SPOTS)))
