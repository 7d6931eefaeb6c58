"""Notices that the ties are the mirror image of what the arrays hear.

Either the arrays' axes are left-handed, or the ties have lost their minus signs or are swapped. Times fit a
mirror image just as well, so sounds are located all the same, and only their bearings turn the wrong way.
The map then works with every direction mirrored, and its placements say so by being reflections.
"""

from dataclasses import replace

import numpy as np

from soundfix.calibrate.tied.evidence import Evidence
from soundfix.model.arrays import Table
from soundfix.model.calibration import MIRROR, NO_ROW, Calibration

_CLEAR_LEAD = 0.7  # A station votes if one hand suits it by this much more, as two sounds 25° apart do.
_LEAST_VOTES = 8  # So many stations must vote for the mirror image.
_VOTES_PER_RIVAL = 3.0  # Arrays that hang upside down, and echoes, give up to a fifth of the votes to it.


def looks_mirrored(evidence: Evidence) -> bool:
    """Return whether most stations' directions turn against the bearings of their sounds."""
    stations, seen = evidence.stations, evidence.seen
    seen = seen[
        (seen["station"] != NO_ROW) & stations["anchored"][seen["station"]] & (seen["reliability"] > 0)
    ]
    paths_m = evidence.sounds["position_m"][seen["sound"]] - stations["position_m"][seen["station"]]
    bearings_rad, heard_rad = (np.arctan2(each[:, 1], each[:, 0]) for each in (paths_m, seen["doa"]))
    # With the right hand, all of a station's sightings give one heading, so their unit vectors add up.
    sums = np.zeros((len(stations), 2), complex)
    np.add.at(sums, seen["station"], np.exp(1j * (bearings_rad[:, None] + np.outer(heard_rad, [-1, 1]))))
    leads = np.abs(sums) ** 2 @ [-1, 1]
    return bool(
        (leads > _CLEAR_LEAD).sum() >= max(_LEAST_VOTES, _VOTES_PER_RIVAL * (leads < -_CLEAR_LEAD).sum())
    )


def with_other_hand(rows: Table) -> Table:
    """Return a copy of some reports or sightings, with their directions mirrored."""
    rows = rows.copy()
    rows["doa"] *= MIRROR
    return rows


def reflected(calibration: Calibration) -> Calibration:
    """Return the calibration that reads mirrored directions as this one reads plain ones, or the reverse."""
    placements = calibration.placements.copy()
    placements["frame_from_array"] *= MIRROR
    return replace(calibration, placements=placements)
