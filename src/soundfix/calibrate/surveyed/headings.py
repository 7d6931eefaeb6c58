"""Judges a survey's headings from the first few sounds, long before any array's own can be fitted.

One person with one compass makes the same mistake at every array, such as reading the wrong axis. So the
arrays' errors are pooled, and a single sound can correct them all.
"""

import math
from collections.abc import Mapping

import numpy as np
from scipy.spatial.transform import Rotation

from soundfix.model.arrays import Floats, Table
from soundfix.model.calibration import UNKNOWN_HEADING_RAD, has_heading

# Fewer arrays than this say nothing of the survey, and fewer sights nothing of one array.
_FEWEST_ARRAYS, _FEWEST_SIGHTS = 5, 3
# A shared error is taken out if it passes the first, and the second over the root of the number of arrays.
_SLIGHT_RAD, _CHANCE_RAD = 0.08, 0.4
# A compass and a sight together leave a median error of about 0.11, and chance leaves 1.6. Past these, the
# whole survey's headings are not used, or one array's.
_WORST_SURVEY_RAD, _WORST_ARRAY_RAD = 0.3, 0.45


def judge_headings(given: Table, sights: Mapping[int, Floats]) -> Table:
    """Return the survey's placements, turned by the error that they share, or with their headings unknown.

    By array, `sights` is (n, 2, 3): unit vectors toward sounds in the frame, and as the array reported them.
    """
    judged = given.copy()
    errors_rad = {
        row: _errors_rad(given["frame_from_array"][row], sights[array])
        for row, array in enumerate(given["array"].tolist())
        if array in sights and has_heading(given[row])
    }
    shared_rad = 0.0
    if len(errors_rad) >= _FEWEST_ARRAYS:
        by_array_rad = np.array([_middle_rad(each) for each in errors_rad.values()])
        middle_rad = _middle_rad(by_array_rad)
        if _scatter_rad(by_array_rad, middle_rad) > _WORST_SURVEY_RAD:
            judged["heading_sigma_rad"] = UNKNOWN_HEADING_RAD
        elif abs(middle_rad) > _SLIGHT_RAD + _CHANCE_RAD / math.sqrt(len(by_array_rad)):
            shared_rad = middle_rad
    judged["frame_from_array"] = Rotation.from_euler("z", shared_rad).as_matrix() @ given["frame_from_array"]
    for row, own_rad in errors_rad.items():
        if len(own_rad) >= _FEWEST_SIGHTS and _scatter_rad(own_rad, shared_rad) > _WORST_ARRAY_RAD:
            judged["heading_sigma_rad"][row] = UNKNOWN_HEADING_RAD
    return judged


def _errors_rad(frame_from_array: Floats, sights: Floats) -> Floats:
    """Return the turn about the vertical that would take each reported direction to its sound."""
    toward, doa = sights[:, 0], sights[:, 1] @ frame_from_array.T
    return _wrapped(np.arctan2(toward[:, 1], toward[:, 0]) - np.arctan2(doa[:, 1], doa[:, 0]))


def _middle_rad(angles_rad: Floats) -> float:
    """Return the median of angles, taken on the side of the circle where their mean lies."""
    mean_rad = float(np.angle(np.exp(1j * angles_rad).sum()))
    return mean_rad + float(np.median(_wrapped(angles_rad - mean_rad)))


def _scatter_rad(angles_rad: Floats, about_rad: float) -> float:
    return float(np.median(np.abs(_wrapped(angles_rad - about_rad))))


def _wrapped(angles_rad: Floats) -> Floats:
    return (angles_rad + math.pi) % math.tau - math.pi
