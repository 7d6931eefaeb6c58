"""One report against one source: its three residuals, their noise, and the odds that it is the source's.

A residual is what was reported less what is predicted. The predictions are those of `model.measurement`.
"""

import math
from typing import NamedTuple

from soundfix.compiler.simd import where
from soundfix.locate.associate.volleys import gap_odds
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.scene import by_range, label_odds
from soundfix.model.arrays import Floats
from soundfix.model.jit import inlined
from soundfix.model.measurement import (
    Angle,
    Path,
    Reading,
    Sensing,
    aim,
    angle_by_sound,
    likeliest_direction,
    read_direction,
    student_density,
    student_weight,
    time_by_sound,
    trace,
    travel_s,
)
from soundfix.model.noise import RELIABILITY_KNOTS
from soundfix.model.vectors import cross, top_of, turned, vector

# The share of direct reports whose direction says nothing, beyond the Student-t law's own tail.
WILD_DIRECTION_SHARE = 0.03
# The variance of a direction that is absent, in square radians.
_NO_DIRECTION_VAR = 1e12
# Closer than this, the direction of a source is lost in its own size and the array's.
_NEAREST_M = 3.0
# Even at the edge of reach some sounds are loud enough.
_LEAST_DETECTION = 1e-3
# Chance reports come from near the horizon too: most within this sine of it.
_CHANCE_ELEVATION = 0.25
_LAST_RELIABILITY = len(RELIABILITY_KNOTS) - 1
# A fit that followed a member wholly would leave nothing to judge it by.
_MOST_LEVERAGE = 1 - 1e-4
# The peak of a unit bell over the density of a chance bearing: about the root of 2π.
_BEARING_PEAK = 2.5
# The density of a unit Student-t law at its centre, at the 4 degrees of freedom of directions.
_AZIMUTH_PEAK = 0.375


class Row(NamedTuple):
    """One measurement, linearised: the prediction's slopes by the source's x, y, z and time."""

    residual: float
    variance: float
    slopes: tuple[float, float, float, float]


class Comparison(NamedTuple):
    range_m: float
    time: Row
    azimuth: Row
    elevation: Row


@kernel
def note_direction(laws: Record, heard: Record, report: Record, placement: Record) -> None:
    """Fill in a report's direction, and the noise on it that does not depend on the source."""
    turn = placement["frame_from_array"]
    reading = read_direction(turned(turn, vector(report["doa"])), top_of(turn), placement["sensing"])
    x, y, z = likeliest_direction(reading)
    heard["toward_x"], heard["toward_y"], heard["toward_z"], heard["sensing"] = x, y, z, reading.sensing
    for axis in range(3):
        heard["across"][axis], heard["top"][axis] = reading.across[axis], reading.top[axis]
    heard["direction_chance"] = 1 / (2 * math.pi**2 * _CHANCE_ELEVATION * (1 + (z / _CHANCE_ELEVATION) ** 2))
    below = min(int(report["reliability"] * _LAST_RELIABILITY), _LAST_RELIABILITY - 1)
    share, scale = report["reliability"] * _LAST_RELIABILITY - below, placement["direction_scale"]
    azimuth, elevation = laws["azimuth_sigma_rad"], laws["elevation_sigma_rad"]
    heard["azimuth_var"] = (scale * (azimuth[below] + share * (azimuth[below + 1] - azimuth[below]))) ** 2
    heard["elevation_var"] = (
        scale * (elevation[below] + share * (elevation[below + 1] - elevation[below]))
    ) ** 2
    # Each angle errs with a turn about the other one's axis, which on a tilted array is a mix of both kinds.
    heading_var, tilt_var = placement["heading_sigma_rad"] ** 2, placement["tilt_sigma_rad"] ** 2
    heard["heading_var"] = tilt_var + (heading_var - tilt_var) * cross((x, y, z), reading.across)[2] ** 2
    heard["tilt_var"] = tilt_var + (heading_var - tilt_var) * reading.across[2] ** 2
    level2 = max(x * x + y * y, 1e-6)
    heard["east"], heard["north"] = x / math.sqrt(level2), y / math.sqrt(level2)
    heard["bearing_var"] = heard["azimuth_var"] / level2 + heard["heading_var"]
    if reading.sensing != Sensing.FULL:
        # The bearing was found as if the source were level, and it is off by the tilt times the true slope.
        heard["bearing_var"] += (laws["ground_slope"] * reading.across[2]) ** 2


@inlined
def _path(track: Record, place: Record) -> Path:
    source = track["source"]
    offset_m = source[0] - place["x_m"], source[1] - place["y_m"], source[2] - place["z_m"]
    return trace(offset_m, track["speed_mps"], track["wind_mps"])


@kernel
def arrival(track: Record, place: Record) -> tuple[float, float]:
    """Return the range of a report's array or of a post, and when the track's sound gets there."""
    path = _path(track, place)
    return path.range_m, track["source"][3] + travel_s(path)


@kernel
def compare(laws: Record, track: Record, heard: Record) -> Comparison:
    path = _path(track, heard)
    range_m, (x, y, z) = path.range_m, time_by_sound(path)
    relative_range = range_m / (track["half_range_m"] * heard["reach"])
    air_var = (track["speed_var"] + track["wind_var"]) * path.slowness**4
    time_var = (
        track["onset_var"] * by_range(laws["onset_by_range"], relative_range) ** 2
        + (laws["path_sigma_s_per_m"] ** 2 + air_var) * range_m**2
        + heard["position_var"] * path.slowness**2
        + heard["height_var"] * z * z
        + heard["clock_var"]
    )
    arrival_s = track["source"][3] + travel_s(path) + by_range(laws["lag_s"], relative_range)
    time = Row(heard["time_s"] - arrival_s, time_var, (x, y, z, 1.0))
    absent = Row(0.0, _NO_DIRECTION_VAR, (0.0, 0.0, 0.0, 0.0))
    if not heard["aimed"]:
        return Comparison(range_m, time, absent, absent)
    doa = vector((heard["toward_x"], heard["toward_y"], heard["toward_z"]))
    seen = aim(path, Reading(doa, vector(heard["across"]), vector(heard["top"]), heard["sensing"]))
    fading = by_range(laws["direction_by_range"], relative_range) ** 2
    azimuth = _angle_row(path, seen.azimuth, heard["azimuth_var"] * fading + heard["heading_var"], heard)
    variance = heard["elevation_var"] * fading
    if heard["sensing"] != Sensing.FULL:
        if not seen.elevation_worth * _NO_DIRECTION_VAR > variance:
            return Comparison(range_m, time, azimuth, absent)
        variance /= seen.elevation_worth
    return Comparison(
        range_m, time, azimuth, _angle_row(path, seen.elevation, variance + heard["tilt_var"], heard)
    )


@inlined
def _angle_row(path: Path, angle: Angle, variance: float, heard: Record) -> Row:
    """Add the error of the array's place to the variance, and a metre for the source's own size."""
    x, y, z = angle_by_sound(path, angle, _NEAREST_M)
    variance += (heard["position_var"] + 1) * (x * x + y * y) + (heard["height_var"] + 1) * z * z
    return Row(-angle.error_rad, variance, (x, y, z, 0.0))


@kernel
def pull(covariance: Floats, row: Row, axis: int) -> float:
    """Return the covariance of one of the source's coordinates with the row's prediction."""
    x, y, z, time = row.slopes
    return float(
        covariance[axis, 0] * x
        + covariance[axis, 1] * y
        + covariance[axis, 2] * z
        + covariance[axis, 3] * time
    )


@kernel
def spread(covariance: Floats, row: Row) -> float:
    """Return the variance of the row's prediction."""
    total = 0.0
    for axis in range(4):
        total += row.slopes[axis] * pull(covariance, row, axis)
    return total


@kernel
def robust_weights(laws: Record, seen: Comparison) -> tuple[float, float]:
    """Return the Student-t weights of the time and of the direction."""
    time_q, direction_q = _squares(seen)
    time_dof, direction_dof = laws["time_dof"], laws["direction_dof"]
    num_angles = 1 + (seen.elevation.variance < 1)  # an elevation that is vaguer than a radian is none
    return student_weight(time_q, 1, time_dof), student_weight(direction_q, num_angles, direction_dof)


@kernel
def _squares(seen: Comparison) -> tuple[float, float]:
    time, azimuth, elevation = seen.time, seen.azimuth, seen.elevation
    return (
        time.residual**2 / time.variance,
        azimuth.residual**2 / azimuth.variance + elevation.residual**2 / elevation.variance,
    )


@kernel
def foreseen(track: Record, seen: Comparison) -> Comparison:
    """Return the comparison for a report that is not in the fit, with the source's own error added."""
    covariance = track["covariance"]
    time, azimuth, elevation = seen.time, seen.azimuth, seen.elevation
    return Comparison(
        seen.range_m,
        Row(time.residual, time.variance + spread(covariance, time), time.slopes),
        Row(azimuth.residual, azimuth.variance + spread(covariance, azimuth), azimuth.slopes),
        Row(elevation.residual, elevation.variance + spread(covariance, elevation), elevation.slopes),
    )


@kernel
def held_out(laws: Record, track: Record, seen: Comparison) -> Comparison:
    """Return the comparison that a member would have had if it had been left out of the fit."""
    time_weight, direction_weight = robust_weights(laws, seen)
    return Comparison(
        seen.range_m,
        _hold_out(track["covariance"], seen.time, time_weight),
        _hold_out(track["covariance"], seen.azimuth, direction_weight),
        _hold_out(track["covariance"], seen.elevation, direction_weight),
    )


@kernel
def leverage(covariance: Floats, row: Row, weight: float) -> float:
    """Return the share of a member's own error that the fit follows."""
    return min(weight * spread(covariance, row) / row.variance, _MOST_LEVERAGE)


@kernel
def _hold_out(covariance: Floats, row: Row, weight: float) -> Row:
    followed = leverage(covariance, row, weight)
    variance = row.variance * (1 + followed / (weight * (1 - followed)))
    return Row(row.residual / (1 - followed), variance, row.slopes)


@kernel
def detection(laws: Record, relative_range: float) -> float:
    return max(by_range(laws["detection"], relative_range), _LEAST_DETECTION)


@kernel
def bearing_odds(q: float, variance: float) -> float:
    """Return the odds against a chance bearing of one that is out by `q` squared sigmas, with heavy tails."""
    return _BEARING_PEAK / (math.sqrt(variance) * (1 + q / 4) ** 3)


@kernel
def cue_density(laws: Record, heard: Record, relative_range: float) -> float:
    """Return the density, up to a constant, of the report's cues at this range, or by chance if it is NaN."""
    above = below = 1.0
    for cue in range(2):
        if math.isnan(heard["cues"][cue]):
            continue
        means, sigmas = laws["cue_mean"][cue], laws["cue_sigma"][cue]
        seeming, by_chance = relative_range * heard["cue_stretch"][cue], math.isnan(relative_range)
        mean = where(by_chance, means[-1], by_range(means, seeming))
        sigma = where(by_chance, sigmas[-1], by_range(sigmas, seeming))
        # A Student-t law with five degrees of freedom, since a loud or a faint sound moves all its cues.
        above *= 125 * sigma**5
        below *= (5 * sigma**2 + (heard["cues"][cue] - mean) ** 2) ** 3
    return above / below


@kernel
def time_density(laws: Record, time: Row) -> float:
    dof, sigma_s = laws["time_dof"], math.sqrt(time.variance)
    density = laws["time_peak"] / sigma_s * student_density(time.residual**2 / time.variance, 1, dof)
    density *= 1 - laws["late_share"]
    if time.residual > sigma_s:
        late_s = laws["late_s"] + sigma_s
        density += laws["late_share"] * math.exp(-time.residual / late_s) / late_s
    return float(density)


@kernel
def direction_odds(laws: Record, heard: Record, seen: Comparison) -> float:
    if not heard["aimed"]:
        return 1.0
    dof, azimuth = laws["direction_dof"], seen.azimuth
    if heard["sensing"] == Sensing.FULL:
        area = 2 * math.pi * math.sqrt(azimuth.variance * seen.elevation.variance)
        odds = student_density(_squares(seen)[1], 2, dof) / (area * heard["direction_chance"])
    else:
        density = _AZIMUTH_PEAK * student_density(azimuth.residual**2 / azimuth.variance, 1, dof)
        odds = 2 * math.pi * density / math.sqrt(azimuth.variance)
    return float((1 - WILD_DIRECTION_SHARE) * odds + WILD_DIRECTION_SHARE)


@kernel
def log_odds(laws: Record, track: Record, heard: Record, seen: Comparison) -> float:
    """Return the log odds that the report is the track's direct sound, against any other cause."""
    relative_range = seen.range_m / (track["half_range_m"] * heard["range_scale"])
    direct_hz = detection(laws, relative_range / heard["reach"]) * time_density(laws, seen.time)
    direct_hz *= label_odds(laws, track["family"], heard["family"]) * gap_odds(track, heard)
    other_hz = heard["clutter_hz"] + heard["echo_hz"]
    other_hz *= heard["cue_chance"] / cue_density(laws, heard, relative_range)
    # An unknown sound or a lasting source at the same spot would have the same cues.
    other_hz += heard["repeat_hz"] + heard["lasting_hz"] + heard["misprint_hz"]
    return math.log(direct_hz * direction_odds(laws, heard, seen) / other_hz + 1e-30)
