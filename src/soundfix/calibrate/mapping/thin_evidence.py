"""Finds the inherited placements that the sounds heard since a restart would fix far worse than they are.

A quiet tract beside busy ground is such a case. It keeps its map, and only follows its neighbours.
"""

import numpy as np

from soundfix.calibrate.state.sound_reservoir import SoundReservoir
from soundfix.calibrate.state.working_map import WorkingMap
from soundfix.model.arrays import Floats, Ints, Mask
from soundfix.model.calibration import NO_ROW
from soundfix.model.measurement import MIN_RANGE_M

_VAGUER = 2.0  # Evidence is thin if it would give so many times the placement's present sigma.
_FEWER = 2.0  # So it is if the placement rests on so many times as many reports.


def have_thin_evidence(row: Ints, working_map: WorkingMap, evidence: SoundReservoir) -> Mask:
    """Return it by placement, given the placement of each kept report, or NO_ROW."""
    placements = working_map.placements
    judged = placements["inherited"] & placements["shown"] & ~placements["provisional"]
    chosen = (row != NO_ROW) & judged[row]
    reports, row = evidence.reports[chosen], row[chosen]
    sounds = evidence.sounds[reports["sound"]]
    path_m = (sounds["position_m"] - placements["position_m"][row])[:, :2]
    range_m = np.linalg.norm(path_m, axis=1) + MIN_RANGE_M
    time_s, azimuth_rad, _ = working_map.calibration.noise.sigmas(
        reports["reliability"], sounds["kind"], range_m, np.ones(len(row))
    )
    by_time = path_m / (range_m * time_s * sounds["speed_mps"])[:, None]
    by_bearing = path_m[:, ::-1] * [1, -1] / (range_m**2 * azimuth_rad)[:, None]
    information = _information(by_time, row, len(judged)) + _information(by_bearing, row, len(judged))
    least = np.linalg.eigvalsh(information)[:, 0]
    is_vague = least * (_VAGUER * np.where(judged, placements["position_sigma_m"], 0)) ** 2 < 1
    are_few = _FEWER * np.bincount(row, minlength=len(judged)) < placements["num_observations"]
    return np.asarray(judged & (is_vague | are_few))


def _information(gradients: Floats, row: Ints, count: int) -> Floats:
    """Return (count, 2, 2): what some reports say of each position, if its clock or heading is unknown."""
    total, squares = np.zeros((count, 2)), np.zeros((count, 2, 2))
    np.add.at(total, row, gradients)
    centred = gradients - total[row] / np.bincount(row)[row, None]
    np.add.at(squares, row, centred[:, :, None] * centred[:, None, :])
    return squares
