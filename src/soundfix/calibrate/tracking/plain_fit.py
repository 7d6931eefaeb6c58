"""The records of the search for plain sounds, and the robust fit of one sound to its reports."""

import math
from typing import NamedTuple

import numpy as np

from soundfix.compiler.small_matrices import add_multiple, invert
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.model.arrays import Floats, Table
from soundfix.model.jit import inlined
from soundfix.model.measurement import (
    Path,
    Reading,
    aim,
    angle_by_sound,
    time_by_sound,
    trace,
    travel_s,
)
from soundfix.model.noise import RANGE_KNOTS
from soundfix.model.vectors import between, level_length, top_of, vector

NEIGHBOURS = 40  # A sound is sought among so many arrays round the first that heard it.
DOF = 4.0  # the tails of onset errors and of directions
_NEAREST_M = 20.0  # Within this range, the slopes of a direction mean nothing.
_STEP_M = 200.0  # One step of a fit is damped as if by a prior this wide.

LISTENER = np.dtype(
    [
        ("position_m", "f8", 3),
        ("frame_from_array", "f8", (3, 3)),
        ("variance", "f8", 4),  # what the map adds to its time, azimuth and elevation; and that of its height
        ("direction_scale", "f8"),
        ("range_scale", "f8"),
        ("sensing", "i8"),
        ("region", "i8"),
        ("first", "i8"),  # its rows among the reports heard
        ("stop", "i8"),
        ("next", "i8"),  # the first of those that a sound may still have
    ],
    align=True,
)


HEARD = np.dtype(
    [
        ("time_s", "f8"),
        ("doa", "f8", 3),  # in the frame
        ("across", "f8", 3),  # as in `Reading`
        ("bearing", "f8", 2),  # a unit vector, or zeros
        ("sigma_rad", "f8", 2),  # of azimuth and elevation, at the usual range
        ("row", "i8"),
        ("array", "i4"),
        ("kind", "i4"),
        ("taken", "?"),
    ],
    align=True,
)


SOURCE = np.dtype(
    [
        ("state", "f8", 4),  # its place and its time
        ("covariance", "f8", (4, 4)),
        ("gradient", "f8", 4),
        ("ground_m", "f8"),
        ("ground_variance", "f8"),
        ("speed_mps", "f8"),
        ("wind_mps", "f8", 2),
        ("air_variance", "f8"),  # as a share of the speed
        ("kind", "i8"),
        ("count", "i8"),
        ("members", "i8", NEIGHBOURS),  # rows of the reports heard
        ("num_missed", "i8"),
        ("missed", "i8", NEIGHBOURS),  # by these arrays
    ],
    align=True,
)


class Laws(NamedTuple):
    """The fields are as in `Noise`."""

    onset_sigma_s: Floats
    half_range_m: Floats
    onset_by_range: Floats
    lag_s: Floats
    direction_by_range: Floats
    azimuth_sigma_rad: Floats
    elevation_sigma_rad: Floats
    path_sigma_s_per_m: float
    ground_roughness: float


class _Row(NamedTuple):
    """One of a report's three measurements. The slopes are of its prediction, by the sound's state."""

    residual: float
    variance: float
    slopes: tuple[float, float, float, float]


@inlined
def law_at(values: Floats, share: float) -> float:
    """Return a law's value at this share of the way along its evenly spaced knots."""
    place = min(share, 1.0) * (len(values) - 1)
    knot = min(int(place), len(values) - 2)
    return float(values[knot] + (place - knot) * (values[knot + 1] - values[knot]))


@kernel
def begin_sound(
    source: Record, listener: Record, air: Record, laws: Laws, first: Record, range_m: float
) -> None:
    for a in range(2):
        source["state"][a] = listener["position_m"][a] + range_m * first["bearing"][a]
        source["wind_mps"][a] = air["wind_mps"][a]
    source["state"][2] = source["ground_m"] = listener["position_m"][2]
    source["ground_variance"] = (laws.ground_roughness * range_m) ** 2 + _NEAREST_M
    source["state"][3] = first["time_s"] - range_m / air["speed_mps"]
    source["speed_mps"], source["kind"] = air["speed_mps"], first["kind"]
    source["air_variance"] = (air["speed_sigma_mps"] ** 2 + air["wind_sigma_mps"] ** 2) / air[
        "speed_mps"
    ] ** 2


@inlined
def path_to(source: Record, listener: Record, laws: Laws) -> tuple[Path, float]:
    """Return an array's way to a sound, and its share of the way along the laws that go by range."""
    path = trace(between(listener["position_m"], source["state"]), source["speed_mps"], source["wind_mps"])
    reach_m = laws.half_range_m[source["kind"]] * listener["range_scale"] * RANGE_KNOTS[-1]
    return path, path.range_m / reach_m


@inlined
def time_row(source: Record, listener: Record, time_s: float, path: Path, share: float, laws: Laws) -> _Row:
    """Return the row of a report with this site time."""
    flight_s, by_place, own = travel_s(path), time_by_sound(path), listener["variance"]
    variance = (laws.onset_sigma_s[source["kind"]] * law_at(laws.onset_by_range, share)) ** 2 + own[0]
    variance += (laws.path_sigma_s_per_m * path.range_m) ** 2 + source["air_variance"] * flight_s**2
    variance += own[3] * by_place[2] ** 2
    return _Row(
        time_s - source["state"][3] - flight_s - law_at(laws.lag_s, share), variance, (*by_place, 1.0)
    )


@inlined
def angle_rows(listener: Record, report: Record, path: Path, share: float, laws: Laws) -> tuple[_Row, _Row]:
    """Return a report's rows of azimuth and elevation."""
    top, own = top_of(listener["frame_from_array"]), listener["variance"]
    seen = aim(path, Reading(vector(report["doa"]), vector(report["across"]), top, listener["sensing"]))
    factor = law_at(laws.direction_by_range, share)
    azimuth = _Row(
        -seen.azimuth.error_rad,
        (factor * report["sigma_rad"][0]) ** 2 + own[1],
        (*angle_by_sound(path, seen.azimuth, _NEAREST_M), 0.0),
    )
    elevation = _Row(
        -seen.elevation.error_rad,
        ((factor * report["sigma_rad"][1]) ** 2 + own[2]) / seen.elevation_worth,
        (*angle_by_sound(path, seen.elevation, _NEAREST_M), 0.0),
    )
    return azimuth, elevation


@inlined
def measure(source: Record, listener: Record, report: Record, laws: Laws) -> tuple[float, _Row, _Row, _Row]:
    """Return a report's range from a sound, and its rows of time, azimuth and elevation."""
    path, share = path_to(source, listener, laws)
    azimuth, elevation = angle_rows(listener, report, path, share, laws)
    return path.range_m, time_row(source, listener, report["time_s"], path, share, laws), azimuth, elevation


@inlined
def _weight(row: _Row, leniency: float) -> float:
    """It is `student_weight` over the variance, with one division for four."""
    return (DOF + 1) * leniency / (DOF * leniency * row.variance + row.residual**2)


@inlined
def spread(source: Record, row: _Row) -> float:
    """Return the variance that the sound's own error gives to a row's prediction."""
    (x, y, z, t), c = row.slopes, source["covariance"]
    # Few of these sums wait for one another, as all would in a loop.
    level = x * (x * c[0, 0] + 2 * (y * c[0, 1] + z * c[0, 2])) + y * (y * c[1, 1] + 2 * z * c[1, 2])
    timed = t * (t * c[3, 3] + 2 * (x * c[0, 3] + y * c[1, 3] + z * c[2, 3]))
    return float(level + (z * z * c[2, 2] + timed))


@inlined
def density(row: _Row) -> float:
    share = 1 / (1 + row.residual**2 / row.variance / DOF)
    return 0.375 * share * share * math.sqrt(share / row.variance)


@inlined
def _add_row(matrix: Floats, gradient: Floats, row: _Row, leniency: float) -> None:
    weight, (x, y, z, t) = _weight(row, leniency), row.slopes
    add_multiple(gradient, weight * row.residual, row.slopes)
    add_multiple(matrix[0], weight * x, row.slopes)
    add_multiple(matrix[1], weight * y, row.slopes)
    add_multiple(matrix[2], weight * z, row.slopes)
    add_multiple(matrix[3], weight * t, row.slopes)


@kernel
def fit_sound(source: Record, listeners: Table, heard: Table, laws: Laws, leniency: float) -> float:
    """Take one robust Gauss-Newton step, and return its length on the level."""
    x_m, y_m = source["state"][0], source["state"][1]
    matrix, gradient = source["covariance"], source["gradient"]
    for a in range(4):
        gradient[a] = 0.0
        for b in range(4):
            matrix[a, b] = _STEP_M**-2 * (a == b)
    matrix[2, 2] = 1 / source["ground_variance"]
    gradient[2] = (source["ground_m"] - source["state"][2]) / source["ground_variance"]
    for member in source["members"][: source["count"]]:
        _, time, azimuth, elevation = measure(source, listeners[heard[member]["array"]], heard[member], laws)
        _add_row(matrix, gradient, time, leniency)
        _add_row(matrix, gradient, azimuth, leniency)
        _add_row(matrix, gradient, elevation, leniency)
    invert(matrix, 4)
    for a in range(4):
        for b in range(4):
            source["state"][a] += matrix[a, b] * gradient[b]
    return level_length(source["state"][0] - x_m, source["state"][1] - y_m)


@kernel
def take_reports(
    source: Record, sound: int, listeners: Table, heard: Table, laws: Laws, matches: Table
) -> None:
    """Give a sound its reports for good, and fill in their matches."""
    for member in source["members"][: source["count"]]:
        report = heard[member]
        range_m, time, azimuth, elevation = measure(source, listeners[report["array"]], report, laws)
        match, report["taken"] = matches[report["row"]], True
        match["sound"], match["range_m"] = sound, range_m
        for part, row in enumerate((time, azimuth, elevation)):
            match["residual"][part] = row.residual if row.variance < np.inf else 0.0
            match["sigma"][part] = math.sqrt(row.variance)
            match["leverage"][part] = _weight(row, 1.0) * spread(source, row)
