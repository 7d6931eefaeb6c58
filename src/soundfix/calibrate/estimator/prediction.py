"""Predicts a report's time and angles from its placement and its sound, with their exact derivatives.

The physics is `model.measurement`'s. The angles are in the array's own frame, so the azimuth is linear in
the heading. A fit can therefore begin from any heading, and take a report out again exactly.
"""

import math
from typing import NamedTuple

import numpy as np
from scipy.spatial.transform import Rotation

from soundfix.calibrate.estimator.belief import (
    AZIMUTH,
    ELEVATION,
    HEADING,
    LAG,
    ORIGIN,
    SPEED,
    TERMS,
    TILT_X,
    TILT_Y,
    TIME,
    WIND_X,
    WIND_Y,
)
from soundfix.model.arrays import Floats
from soundfix.model.jit import compiled
from soundfix.model.measurement import (
    Angle,
    angle_by_sound,
    angle_by_turn,
    angle_by_wind,
    time_by_air,
    time_by_sound,
    trace,
    travel_s,
)
from soundfix.model.vectors import dot, top_of, turned

_NEAREST_M = 10.0  # Closer than this, a direction is lost in the errors of both places.
_LEAST_LEVEL = 0.05  # A sound this near to an array's axis has an azimuth that swings with any small move.


class Prediction(NamedTuple):
    values: Floats
    """(n, 3), by `TIME`, `AZIMUTH` and `ELEVATION`."""
    by_placement: Floats
    by_sound: Floats
    """Both are (n, 3, TERMS)."""
    range_m: Floats


def frame_from_array(states: Floats) -> Floats:
    """Return the (n, 3, 3) orientations of some placements' states."""
    angles = states[:, TILT_X : HEADING + 1].T
    (cx, cy, cz), (sx, sy, sz) = np.cos(angles), np.sin(angles)
    first = cy * cz, -cy * sz, sy
    second = cx * sz + sx * sy * cz, cx * cz - sx * sy * sz, -sx * cy
    third = sx * sz - cx * sy * cz, sx * cz + cx * sy * sz, cx * cy
    return np.column_stack([*first, *second, *third]).reshape(-1, 3, 3)


def angles_of(orientations: Floats) -> Floats:
    """Return (n, 3): the tilts and headings of such matrices."""
    return np.asarray(Rotation.from_matrix(orientations).as_euler("XYZ"))


def predict(placements: Floats, sounds: Floats) -> Prediction:
    """Both are (n, TERMS) states, taken in pairs."""
    count = len(placements)
    slopes = np.zeros((2, count, 3, TERMS))
    found = Prediction(np.zeros((count, 3)), slopes[0], slopes[1], np.zeros(count))
    if count:
        placements, sounds = np.ascontiguousarray(placements), np.ascontiguousarray(sounds)
        _predict(placements, np.ascontiguousarray(frame_from_array(placements)), sounds, *found)
    return found


@compiled
def _predict(
    placements: Floats,
    turns: Floats,
    sounds: Floats,
    values: Floats,
    by_placement: Floats,
    by_sound: Floats,
    ranges_m: Floats,
) -> None:
    for row in range(len(placements)):
        here, sound, turn = placements[row], sounds[row], turns[row]
        offset_m = (sound[0] - here[0], sound[1] - here[1], sound[2] - here[2])
        path = trace(offset_m, sound[SPEED], sound[WIND_X:])
        ranges_m[row] = path.range_m
        values[row, TIME] = sound[ORIGIN] + travel_s(path) + here[LAG]
        by_place, by_air = time_by_sound(path), time_by_air(path)
        for axis in range(3):
            by_sound[row, TIME, axis], by_sound[row, TIME, SPEED + axis] = by_place[axis], by_air[axis]
        by_sound[row, TIME, ORIGIN] = by_placement[row, TIME, LAG] = 1.0

        toward, drift = path.toward, 1 / sound[SPEED]
        apparent = (toward[0] + drift * sound[WIND_X], toward[1] + drift * sound[WIND_Y], toward[2])
        x, y, z = turned(turn.T, apparent)
        level = math.hypot(x, y)
        values[row, AZIMUTH], values[row, ELEVATION] = math.atan2(y, x), math.atan2(z, level)
        level, length2 = max(level, _LEAST_LEVEL), max(x * x + y * y + z * z, _LEAST_LEVEL**2)
        across = (-y / level**2, x / level**2, 0.0)
        upward = (-z * x / level / length2, -z * y / level / length2, level / length2)
        for part in (AZIMUTH, ELEVATION):
            angle = Angle(0.0, turned(turn, across if part == AZIMUTH else upward))
            by_place, by_wind = angle_by_sound(path, angle, _NEAREST_M), angle_by_wind(path, angle)
            for axis in range(3):
                by_sound[row, part, axis] = by_place[axis]
            by_sound[row, part, WIND_X], by_sound[row, part, WIND_Y] = by_wind
            by_sound[row, part, SPEED] = -drift * (by_wind[0] * sound[WIND_X] + by_wind[1] * sound[WIND_Y])
            by_turn = angle_by_turn(path, angle)
            by_placement[row, part, TILT_X] = by_turn[0]
            by_placement[row, part, TILT_Y] = dot(
                by_turn, (0.0, math.cos(here[TILT_X]), math.sin(here[TILT_X]))
            )
            by_placement[row, part, HEADING] = dot(by_turn, top_of(turn))
        for part in range(3):
            for axis in range(3):
                by_placement[row, part, axis] = -by_sound[row, part, axis]
