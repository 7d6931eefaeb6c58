"""One report against one source: its three residuals, their noise, and the odds that it is the source's.

A residual is what was reported less what is predicted. The two of direction are arcs on the unit sphere,
across the predicted direction and above it.
"""

import math
from typing import NamedTuple

from soundfix.locate.kernel import Record, kernel
from soundfix.locate.scene import by_range, label_odds
from soundfix.model.arrays import Floats

# The share of direct reports whose direction says nothing, beyond the Student-t law's own tail.
WILD_DIRECTION_SHARE = 0.03
# The variance of a direction that is absent, in square radians.
_NO_DIRECTION_VAR = 1e12
# Closer than this, the direction of a source is lost in its own size and the array's.
_NEAREST_M = 3.0
# Even at the edge of reach some sounds are loud enough.
_LEAST_DETECTION = 1e-3
# A direction with a cosine below this points straight away, and its error has no side.
_OPPOSITE = -0.999
# A fit that followed a member wholly would leave nothing to judge it by.
_MOST_LEVERAGE = 1 - 1e-4
# The peak of a unit bell over the density of a chance bearing: about the root of 2π.
_BEARING_PEAK = 2.5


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
def arrival(track: Record, place: Record) -> tuple[float, float]:
    """Return the range of a report's array or of a post, and when the track's sound gets there."""
    source, wind = track["source"], track["wind_mps"]
    x_m, y_m, z_m = place["x_m"] - source[0], place["y_m"] - source[1], place["z_m"] - source[2]
    range_m = math.sqrt(x_m * x_m + y_m * y_m + z_m * z_m + 1e-6)
    return range_m, source[3] + range_m**2 / (track["speed_mps"] * range_m + wind[0] * x_m + wind[1] * y_m)


@kernel
def compare(laws: Record, track: Record, heard: Record) -> Comparison:
    range_m, arrival_s = arrival(track, heard)
    source, slowness = track["source"], 1 / track["speed_mps"]
    x = (source[0] - heard["x_m"]) / range_m
    y = (source[1] - heard["y_m"]) / range_m
    z = (source[2] - heard["z_m"]) / range_m
    relative_range = range_m / track["half_range_m"]
    air_var = (track["speed_var"] + track["wind_var"]) * slowness**4
    time_var = (
        track["onset_var"] * by_range(laws["onset_by_range"], relative_range) ** 2
        + (laws["path_sigma_s_per_m"] ** 2 + air_var) * range_m**2
        + (heard["position_var"] + heard["height_var"] * z * z) * slowness**2
        + heard["clock_var"]
    )
    arrival_s += by_range(laws["lag_s"], relative_range)
    time = Row(heard["time_s"] - arrival_s, time_var, (x * slowness, y * slowness, z * slowness, 1.0))
    if not heard["aimed"]:
        absent = Row(0.0, _NO_DIRECTION_VAR, (0.0, 0.0, 0.0, 0.0))
        return Comparison(range_m, time, absent, absent)
    level = math.sqrt(x * x + y * y + 1e-12)
    east, north, per_m = x / level, y / level, 1 / max(range_m, _NEAREST_M)
    ahead = heard["toward_x"] * east + heard["toward_y"] * north
    across = heard["toward_y"] * east - heard["toward_x"] * north
    above = heard["toward_z"] * level - ahead * z
    along = ahead * level + heard["toward_z"] * z
    # Stretching to the chord keeps a direction that points away from looking like one that points here.
    stretch = math.sqrt(2 / max(1 + along, 1e-6))
    if along < _OPPOSITE:
        across, above, stretch = 2.0, 0.0, 1.0
    fading = by_range(laws["direction_by_range"], relative_range) ** 2
    # The centre of a wavefront drifts downwind.
    blown = (track["wind_mps"][1] * east - track["wind_mps"][0] * north) * slowness
    azimuth = Row(
        across * stretch - blown,
        heard["azimuth_var"] * fading + heard["heading_var"] + (heard["position_var"] + 1) * per_m**2,
        (-north * per_m, east * per_m, 0.0, 0.0),
    )
    elevation = Row(
        above * stretch,
        heard["elevation_var"] * fading + heard["tilt_var"] + (heard["height_var"] + 1) * per_m**2,
        (-z * east * per_m, -z * north * per_m, level * per_m, 0.0),
    )
    return Comparison(range_m, time, azimuth, elevation)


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
    return (time_dof + 1) / (time_dof + time_q), (direction_dof + 2) / (direction_dof + direction_q)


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
    density = 1.0
    for cue in range(2):
        if math.isnan(heard["cues"][cue]):
            continue
        means, sigmas = laws["cue_mean"][cue], laws["cue_sigma"][cue]
        mean, sigma = means[-1], sigmas[-1]
        if not math.isnan(relative_range):
            mean, sigma = by_range(means, relative_range), by_range(sigmas, relative_range)
        # Heavy tails, because a loud or a faint sound moves all its reports' cues together.
        density /= sigma * (1 + ((heard["cues"][cue] - mean) / sigma) ** 2 / 5) ** 3
    return density


@kernel
def _student(q: float, dof: int, dimensions: int) -> float:
    """Return a Student-t density at `q` squared sigmas, over its peak. A whole power is much the faster."""
    return float(math.sqrt(dof / (dof + q)) ** (dof + dimensions))


@kernel
def time_density(laws: Record, time: Row) -> float:
    dof, sigma_s = laws["time_dof"], math.sqrt(time.variance)
    density = laws["time_peak"] / sigma_s * _student(time.residual**2 / time.variance, dof, 1)
    density *= 1 - laws["late_share"]
    if time.residual > sigma_s:
        late_s = laws["late_s"] + sigma_s
        density += laws["late_share"] * math.exp(-time.residual / late_s) / late_s
    return float(density)


@kernel
def direction_odds(laws: Record, heard: Record, seen: Comparison) -> float:
    if not heard["aimed"]:
        return 1.0
    dof, area = (
        laws["direction_dof"],
        2 * math.pi * math.sqrt(seen.azimuth.variance * seen.elevation.variance),
    )
    density = _student(_squares(seen)[1], dof, 2) / area
    return float((1 - WILD_DIRECTION_SHARE) * density / heard["direction_chance"] + WILD_DIRECTION_SHARE)


@kernel
def log_odds(laws: Record, track: Record, heard: Record, seen: Comparison) -> float:
    """Return the log odds that the report is the track's direct sound, against any other cause."""
    relative_range = seen.range_m / (track["half_range_m"] * heard["range_scale"])
    direct_hz = detection(laws, relative_range) * time_density(laws, seen.time)
    direct_hz *= label_odds(laws, track["family"], heard["family"])
    other_hz = heard["clutter_hz"] + heard["echo_hz"]
    other_hz *= heard["cue_chance"] / cue_density(laws, heard, relative_range)
    # An unknown sound or a lasting source at the same spot would have the same cues.
    other_hz += heard["repeat_hz"] + heard["lasting_hz"]
    return math.log(direct_hz * direction_odds(laws, heard, seen) / other_hz + 1e-30)
