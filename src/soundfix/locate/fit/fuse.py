"""Fuses a track's reports into a source: recursive weighted least squares, and the robust fit behind it.

The source is x, y, z and time. Its height has a prior from a plane through the arrays around it.
These kernels change only the track that they are given, so they serve drafts too.
"""

import math

from soundfix.compiler.small_matrices import add_multiple, invert
from soundfix.locate.associate.volleys import judge_gap
from soundfix.locate.fit.compared import compare_members, compared
from soundfix.locate.fit.hills import guess_rise_m, height_var_m2, highest_hill_m
from soundfix.locate.fit.loudness import allow_for_loudness
from soundfix.locate.fit.measure import (
    Comparison,
    Row,
    arrival,
    compare,
    foreseen,
    held_out,
    log_odds,
    pull,
    robust_weights,
    spread,
)
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import Memory, at
from soundfix.locate.state.scene import FAMILIES, Scene
from soundfix.model.arrays import Floats
from soundfix.model.ground import HEIGHT_SIGMA_M, gradient_covariance, plane_weight
from soundfix.model.jit import inlined

_MAX_ITERATIONS = 10
# A step shorter than this, in squared sigmas, is not taken. A few reports need a much finer fit than many,
# because holding one out magnifies what is left of its residual a thousandfold.
_CONVERGED, _CONVERGED_FEW, _FEW = 0.02, 1e-4, 4
# A fit that stops this short loses about a tenth in log odds.
_ROUGHLY = 0.2
# Keeps the fit solvable when the reports leave a direction free. No sound is heard much farther.
_DAMPING_M = 700.0
# As the air's estimate ages, its variance grows at these rates to these limits: a degree in ten minutes
# up to the swing of a day, and a metre a second in two minutes up to a stiff breeze.
_SPEED_VAR_PER_S, _SPEED_VAR_LIMIT = 0.6**2 / 600, 6.0**2
_WIND_VAR_PER_S, _WIND_VAR_LIMIT = 1.0 / 120, 3.0**2
# A step may always be this long, or a source that starts beside an array could not leave it.
_SAFE_STEP_M = 30.0


@kernel
def start(scene: Scene, memory: Memory, track: Record, x_m: float, y_m: float) -> None:
    """Put the source at a first guess, on the ground, and at the time that its members suggest."""
    source = track["source"]
    source[0], source[1], source[3] = x_m, y_m, at(memory.heard, track["members"][0])["time_s"]
    settle(scene, memory, track)
    source[2] = track["ground_m"] + guess_rise_m(memory, track)
    early_s = 0.0
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        early_s += heard["time_s"] - arrival(track, heard)[1]
    source[3] += early_s / track["count"]
    _linearise(scene, memory, track, False)
    _step(memory.scratch["gradient"], track)


@kernel
def start_among(scene: Scene, memory: Memory, track: Record) -> None:
    """Start amid the first three members, which are usually near the sound."""
    x_m, y_m = 0.0, 0.0
    for k in range(3):
        heard = at(memory.heard, track["members"][k])
        x_m, y_m = x_m + heard["x_m"] / 3, y_m + heard["y_m"] / 3
    start(scene, memory, track, x_m, y_m)


@kernel
def fit(scene: Scene, memory: Memory, track: Record) -> None:
    """Fit the source to all the members by reweighted Gauss-Newton, from where it stands."""
    _descend(scene, memory, track, _CONVERGED_FEW if track["count"] <= _FEW else _CONVERGED)


@kernel
def fit_roughly(scene: Scene, memory: Memory, track: Record) -> None:
    """Fit well enough to judge the track, though not to judge each member by the others."""
    _descend(scene, memory, track, _ROUGHLY)


@kernel
def _descend(scene: Scene, memory: Memory, track: Record, converged: float) -> None:
    settle(scene, memory, track)
    for steps_left in range(_MAX_ITERATIONS, -1, -1):
        if _linearise(scene, memory, track, True) < converged or not steps_left:
            break
        _step(memory.scratch["gradient"], track)
    track["fitted_at"][0], track["fitted_at"][1] = track["source"][0], track["source"][1]


@kernel
def weigh_members(scene: Scene, memory: Memory, track: Record) -> int:
    """Set each gain of the track last fitted, judged by the others, and return the place of the least."""
    weakest = 0
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        seen = held_out(scene.laws, track, compared(memory, k))
        track["gains"][k] = log_odds(scene.laws, track, heard, seen)
        if track["gains"][k] < track["gains"][weakest]:
            weakest = k
    return weakest


@kernel
def fold_in(laws: Record, track: Record, heard: Record, gain: float) -> None:
    """Make the report a member, and update the source and its covariance by recursive least squares."""
    track["members"][track["count"]], track["gains"][track["count"]] = heard["serial"], gain
    track["count"] += 1
    seen = compare(laws, track, heard)
    time_weight, direction_weight = robust_weights(laws, foreseen(track, seen))
    moved = update(track, seen.time, time_weight, (0.0, 0.0, 0.0, 0.0))
    if heard["aimed"]:
        moved = update(track, seen.azimuth, direction_weight, moved)
        moved = update(track, seen.elevation, direction_weight, moved)
    for axis in range(4):
        track["source"][axis] += moved[axis]


@kernel
def has_strayed(track: Record) -> bool:
    """Return whether the source has moved so far that its linearisation no longer holds."""
    source, fitted_at = track["source"], track["fitted_at"]
    moved_m2 = (source[0] - fitted_at[0]) ** 2 + (source[1] - fitted_at[1]) ** 2
    # The range to the nearest array is then out by about half a metre.
    return bool(moved_m2 > track["nearest_m"])


@kernel
def remove_member(track: Record, place: int) -> None:
    last = track["count"] = track["count"] - 1
    track["members"][place], track["gains"][place] = track["members"][last], track["gains"][last]


@kernel
def update(
    track: Record, row: Row, weight: float, moved: tuple[float, float, float, float]
) -> tuple[float, float, float, float]:
    covariance = track["covariance"]
    pulls = (
        pull(covariance, row, 0),
        pull(covariance, row, 1),
        pull(covariance, row, 2),
        pull(covariance, row, 3),
    )
    precision = 1 / (row.variance / weight + spread(covariance, row))
    innovation = row.residual
    for i in range(4):
        innovation -= row.slopes[i] * moved[i]
        for j in range(4):
            covariance[i, j] -= pulls[i] * pulls[j] * precision
    step = innovation * precision
    return (
        moved[0] + pulls[0] * step,
        moved[1] + pulls[1] * step,
        moved[2] + pulls[2] * step,
        moved[3] + pulls[3] * step,
    )


@kernel
def settle(scene: Scene, memory: Memory, track: Record) -> None:
    """Set what the fit takes as given: the ground, the region and its air, and the kind of sound."""
    source = track["source"]
    _find_ground(scene.laws, memory, track)
    region = scene.regions[track["region"]]
    age_s = max(abs(source[3] - region["air_time_s"]) - region["air_lasts_s"], 0.0)
    track["speed_mps"] = region["speed_mps"]
    track["wind_mps"][0], track["wind_mps"][1] = region["wind_mps"][0], region["wind_mps"][1]
    track["speed_var"] = region["speed_sigma_mps"] ** 2 + min(_SPEED_VAR_PER_S * age_s, _SPEED_VAR_LIMIT)
    track["wind_var"] = region["wind_sigma_mps"] ** 2 + min(_WIND_VAR_PER_S * age_s, _WIND_VAR_LIMIT)
    _judge_kind(scene.laws, memory, track)
    judge_gap(memory, track)
    allow_for_loudness(scene, memory, track)
    track["hill_m"] = highest_hill_m(scene.options, track)


@kernel
def _find_ground(laws: Record, memory: Memory, track: Record) -> None:
    """Fit `model.ground`'s plane to the members, and note the nearest of them."""
    source, nearest_m2, roughness = track["source"], math.inf, laws["ground_roughness"]
    total = east_m = north_m = height_m = xx = xy = yy = xz = yz = 0.0
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        x, y, z = heard["x_m"] - source[0], heard["y_m"] - source[1], heard["z_m"]
        weight = plane_weight(x * x + y * y, roughness)
        total, height_m = total + weight, height_m + weight * z
        east_m, north_m = east_m + weight * x, north_m + weight * y
        xx, xy, yy = xx + weight * x * x, xy + weight * x * y, yy + weight * y * y
        xz, yz = xz + weight * x * z, yz + weight * y * z
        if x * x + y * y < nearest_m2:
            nearest_m2 = x * x + y * y
            track["region"], track["placement"] = heard["region"], heard["placement"]
    x, y = east_m / total, north_m / total
    xx, xy, yy = gradient_covariance(
        xx - x * east_m, xy - x * north_m, yy - y * north_m, laws["ground_slope"]
    )
    xz, yz, gradient = xz - x * height_m, yz - y * height_m, track["ground_gradient"]
    gradient[0], gradient[1] = xx * xz + xy * yz, xy * xz + yy * yz
    track["ground_at"][0], track["ground_at"][1] = source[0], source[1]
    track["ground_m"] = height_m / total - gradient[0] * x - gradient[1] * y
    track["nearest_m"] = math.sqrt(nearest_m2)
    track["ground_var"] = (
        HEIGHT_SIGMA_M**2 + roughness**2 * nearest_m2 + xx * x * x + 2 * xy * x * y + yy * y * y
    )


@kernel
def ground_row(track: Record) -> Row:
    """Return the prior that the source is on the ground."""
    source, at_m, (east, north) = (
        track["source"],
        track["ground_at"],
        (track["ground_gradient"][0], track["ground_gradient"][1]),
    )
    ground_m = track["ground_m"] + east * (source[0] - at_m[0]) + north * (source[1] - at_m[1])
    rise_m = source[2] - ground_m
    return Row(-rise_m, height_var_m2(track, rise_m), (-east, -north, 1.0, 0.0))


@kernel
def _judge_kind(laws: Record, memory: Memory, track: Record) -> None:
    """Take the likeliest kind, but an onset noise that allows for the labels being wrong."""
    total, onset_var, best = 0.0, 0.0, 0.0
    for family in range(FAMILIES):
        chance, kind = laws["kind_share"][family], -1
        for k in range(track["count"]):
            heard = at(memory.heard, track["members"][k])
            if heard["family"] == family:
                chance, kind = chance * laws["label_worth"], heard["kind"]
        total += chance
        onset_var += chance * laws["onset_sigma_s"][family] ** 2
        if kind >= 0 and chance > best:
            best, track["family"], track["kind"] = chance, family, kind
    track["onset_var"] = onset_var / total
    track["half_range_m"] = laws["half_range_m"][track["family"]]


@kernel
def _linearise(scene: Scene, memory: Memory, track: Record, trust_times: bool) -> float:
    """Set the covariance and the gradient, and return the next step's squared length in sigmas.

    The information is summed where the covariance will be, and inverted there.
    From a first guess every time looks like an outlier, so unless `trust_times` they keep full weight.
    """
    information, gradient, ground = track["covariance"], memory.scratch["gradient"], ground_row(track)
    for i in range(4):
        gradient[i] = ground.slopes[i] * ground.residual / ground.variance
        for j in range(4):
            information[i, j] = ground.slopes[i] * ground.slopes[j] / ground.variance
    information[0, 0] += 1 / _DAMPING_M**2
    information[1, 1] += 1 / _DAMPING_M**2
    compare_members(scene, memory, track)
    for k in range(track["count"]):
        seen = compared(memory, k)
        time_weight, direction_weight = robust_weights(scene.laws, seen)
        accumulate(information, gradient, seen, time_weight if trust_times else 1.0, direction_weight)
    track["log_volume"] = 2 * math.log(2 * math.pi) - math.log(invert(information, 4)) / 2
    return spread(track["covariance"], _as_row(gradient))


@kernel
def _as_row(gradient: Floats) -> Row:
    return Row(0.0, 0.0, (gradient[0], gradient[1], gradient[2], gradient[3]))


@kernel
def _step(gradient: Floats, track: Record) -> None:
    covariance, downhill = track["covariance"], _as_row(gradient)
    step_m = math.sqrt(pull(covariance, downhill, 0) ** 2 + pull(covariance, downhill, 1) ** 2)
    # Directions are far from linear over a step as long as the range.
    share = min(1.0, (0.5 * track["nearest_m"] + _SAFE_STEP_M) / (step_m + 1e-9))
    for axis in range(4):
        track["source"][axis] += share * pull(covariance, downhill, axis)


@kernel
def accumulate(
    information: Floats, gradient: Floats, seen: Comparison, time_weight: float, direction_weight: float
) -> None:
    """Add one report to the sums of a fit, whose first unknowns are the source's."""
    slopes = seen.time.slopes, seen.azimuth.slopes, seen.elevation.slopes
    accumulate_by(slopes, information, gradient, seen, time_weight, direction_weight)


@inlined
def accumulate_by(
    slopes: tuple[tuple[float, ...], ...],
    information: Floats,
    gradient: Floats,
    seen: Comparison,
    time_weight: float,
    direction_weight: float,
) -> None:
    """Do the same given the slopes of its time, azimuth and elevation by any unknowns."""
    time, azimuth, elevation = slopes
    time_precision = time_weight / seen.time.variance
    azimuth_precision = direction_weight / seen.azimuth.variance
    elevation_precision = direction_weight / seen.elevation.variance
    add_multiple(gradient, time_precision * seen.time.residual, time)
    add_multiple(gradient, azimuth_precision * seen.azimuth.residual, azimuth)
    add_multiple(gradient, elevation_precision * seen.elevation.residual, elevation)
    for i in range(len(time)):
        add_multiple(information[i], time_precision * time[i], time)
        add_multiple(information[i], azimuth_precision * azimuth[i], azimuth)
        add_multiple(information[i], elevation_precision * elevation[i], elevation)
