"""The measurement model: when a sound reaches an array, from which way, and what the array can tell of that.

Locating, resection, tracking and the joint solve all predict reports with these kernels. An error is the
prediction less the report, and a slope is that error's exact derivative. Vectors are in the frame. Moving an
array is moving the sound the other way, so there are no slopes by the array's position.
"""

import math
from enum import IntEnum
from typing import NamedTuple

from soundfix.model.arrays import Floats
from soundfix.model.jit import inlined
from soundfix.model.vectors import Vector, cross, dot, mix, scaled

MIN_RANGE_M = 1e-3
# A direction with a cosine below this points straight away, and its error has no side.
_OPPOSITE = -0.999
# A sound this near to a flat array's axis, as a sine, has an azimuth that swings with any small move.
_OVERHEAD = 0.05
# A flat array measures the cosine of the elevation, which hardly changes near its own plane. At this sine
# the elevation is worth half as much as a full array's.
_GRAZING = 0.2


class Sensing(IntEnum):
    """What an array measures of a direction. Microphones in one plane hear both its sides alike."""

    FULL = 0
    FOLDED = 1
    """The azimuth, and the elevation without its sign."""
    AZIMUTH = 2


class Path(NamedTuple):
    """The straight way between an array and a sound."""

    range_m: float
    toward: Vector
    """The unit vector from the array to the sound."""
    slowness: float
    """Seconds a metre, along this path and with the wind."""
    speed_mps: float
    wind_mps: Vector


class Reading(NamedTuple):
    """A reported direction. Azimuth is about the array's own top, and elevation is from its own plane."""

    doa: Vector
    across: Vector
    """The way in which its azimuth grows."""
    top: Vector
    sensing: int


class Angle(NamedTuple):
    """One of a direction's two errors. They are the chord from the report to the prediction."""

    error_rad: float
    slope: Vector
    """By the apparent direction. `angle_by_sound` and its like turn it into the others."""


class Aim(NamedTuple):
    azimuth: Angle
    elevation: Angle
    elevation_worth: float
    """A factor on the elevation's precision: 1 for a full array, and 0 where there is no elevation."""
    cosine: float
    """Between the report and the prediction."""


@inlined
def trace(offset_m: Vector, speed_mps: float, wind_mps: Floats) -> Path:
    """`offset_m` is the sound's position less the array's, and `wind_mps` is along x and y."""
    range_m = math.sqrt(dot(offset_m, offset_m) + MIN_RANGE_M**2)
    toward, wind = scaled(1 / range_m, offset_m), (wind_mps[0], wind_mps[1], 0.0)
    slowness = range_m / (speed_mps * range_m - wind[0] * offset_m[0] - wind[1] * offset_m[1])
    return Path(range_m, toward, slowness, speed_mps, wind)


@inlined
def travel_s(path: Path) -> float:
    return path.range_m * path.slowness


@inlined
def time_by_sound(path: Path) -> Vector:
    headwind = dot(path.wind_mps, path.toward) * path.slowness
    return mix(path.slowness * (1 - headwind), path.toward, path.slowness**2, path.wind_mps)


@inlined
def time_by_air(path: Path) -> Vector:
    """Return the slopes by the speed, and by the wind along x and y."""
    slope = path.range_m * path.slowness**2
    return -slope, slope * path.toward[0], slope * path.toward[1]


@inlined
def read_direction(doa: Vector, top: Vector, sensing: int) -> Reading:
    """A direction that is absent is all zeros, and gives errors that mean nothing."""
    across = cross(top, doa)
    if dot(across, across) < 1e-12:
        across = cross((top[1], top[2], -top[0]), doa)
    return Reading(doa, scaled(1 / math.sqrt(dot(across, across) + 1e-24), across), top, sensing)


@inlined
def likeliest_direction(reading: Reading) -> Vector:
    """Return the unit vector nearest to level among those that the array would report alike."""
    doa, top = reading.doa, reading.top
    if reading.sensing == Sensing.FULL:
        return doa
    if reading.sensing == Sensing.FOLDED:
        image = mix(1.0, doa, -2 * dot(doa, top), top)
        return image if abs(image[2]) < abs(doa[2]) else doa
    ahead = cross(reading.across, top)
    level = mix(abs(top[2]) + _OVERHEAD**2, ahead, -ahead[2] * math.copysign(1.0, top[2]), top)
    return scaled(1 / math.sqrt(dot(level, level) + 1e-24), level)


@inlined
def aim(path: Path, reading: Reading) -> Aim:
    """Compare a reported direction with the path's, in as much as the array can measure."""
    apparent, doa, top, worth = _apparent(path), reading.doa, reading.top, 1.0
    if reading.sensing == Sensing.FOLDED:
        rise = dot(apparent, top)
        worth = rise * rise / (rise * rise + _GRAZING**2)
        if rise * dot(doa, top) < 0:
            doa = mix(1.0, doa, -2 * dot(doa, top), top)
    elif reading.sensing == Sensing.AZIMUTH:
        apparent, doa = mix(1.0, apparent, -dot(apparent, top), top), cross(reading.across, top)
        worth = 0.0
    per_length = 1 / math.sqrt(max(dot(apparent, apparent), _OVERHEAD**2))
    predicted = scaled(per_length, apparent)
    cosine = dot(doa, predicted)
    if cosine < _OPPOSITE:
        return Aim(Angle(2.0, (0.0, 0.0, 0.0)), Angle(0.0, (0.0, 0.0, 0.0)), worth, cosine)
    # Stretching to the chord keeps a direction that points away from looking like one that points here.
    stretch = math.sqrt(2 / (1 + cosine))
    astray = mix(1.0, doa, -cosine, predicted)
    azimuth = _angle(reading.across, predicted, astray, stretch, per_length)
    upward = cross(doa, reading.across) if reading.sensing != Sensing.AZIMUTH else (0.0, 0.0, 0.0)
    return Aim(azimuth, _angle(upward, predicted, astray, stretch, per_length), worth, cosine)


@inlined
def _apparent(path: Path) -> Vector:
    """The centre of a wavefront drifts with the air, so a sound seems to come from downwind."""
    return mix(1.0, path.toward, 1 / path.speed_mps, path.wind_mps)


@inlined
def _angle(axis: Vector, predicted: Vector, astray: Vector, stretch: float, per_length: float) -> Angle:
    sine, scale = dot(axis, predicted), stretch * per_length
    slope = mix(scale, mix(1.0, axis, -sine, predicted), -scale * sine * stretch * stretch / 4, astray)
    return Angle(stretch * sine, slope)


@inlined
def angle_by_sound(path: Path, angle: Angle, nearest_m: float = 0.0) -> Vector:
    """Within `nearest_m` the slope is held to what it is there."""
    per_m = 1 / max(path.range_m, nearest_m)
    return mix(per_m, angle.slope, -per_m * dot(angle.slope, path.toward), path.toward)


@inlined
def angle_by_turn(path: Path, angle: Angle) -> Vector:
    """Return the slopes by a small turn of the array about each of the frame's axes."""
    return cross(angle.slope, _apparent(path))


@inlined
def angle_by_wind(path: Path, angle: Angle) -> tuple[float, float]:
    return angle.slope[0] / path.speed_mps, angle.slope[1] / path.speed_mps


@inlined
def student_weight(misfit: float, dimensions: float, dof: float) -> float:
    """Return the weight, under a Student-t law, of an error whose square is `misfit` sigmas²."""
    return (dof + dimensions) / (dof + misfit)


@inlined
def student_density(misfit: float, dimensions: int, dof: int) -> float:
    """Return that law's density there, over its peak. A whole power is much the faster."""
    return float(math.sqrt(dof / (dof + misfit)) ** (dof + dimensions))
