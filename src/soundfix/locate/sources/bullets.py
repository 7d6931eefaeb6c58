"""A supersonic shot: its muzzle, its bullet, and the fit of both to reports of its blast and of its crack.

The bullet flies straight and slows. Its slowness, the speed of sound over its own, grows evenly along the
way. An array hears the crack as a bang at the point where the bullet closed on it at just the speed of sound.
So each report is compared with a stand-in, a draft that is put at the muzzle or at that point.
"""

import math

from soundfix.compiler.small_matrices import invert
from soundfix.locate.fit.fuse import accumulate, accumulate_by
from soundfix.locate.fit.measure import Comparison, Row, compare, log_odds, robust_weights
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import SHOT_STATE, STAND_IN, Memory, at
from soundfix.locate.state.scene import Scene
from soundfix.model.arrays import Floats
from soundfix.model.jit import inlined
from soundfix.model.vectors import Vector, dot, mix, scaled

HEADING, PITCH, SLOWNESS, SLOWING = range(4, SHOT_STATE)
"""Places in a shot's state, after the muzzle's x, y, z and time."""
TAILS = 2.0
"""The covariance of a fit to a few reports is widened by this factor, for the tails of their errors."""
# Means and sigmas. Hunting and service rifles leave the muzzle at 600 to 1,000 m/s, and their bullets lose a
# third of that in 300 to 600 m.
_SLOWNESS, _SLOWNESS_SIGMA = 0.44, 0.09
_SLOWING_PER_M, _SLOWING_SIGMA_PER_M = 5.5e-4, 2.5e-4
# From about 2,000 m/s down to a bullet that hardly sheds a shock.
_LEAST_SLOWNESS, _MOST_SLOWNESS = 0.17, 0.97
# A rifle is aimed along the ground, to within this and the ground's own slope.
_PITCH_SIGMA_RAD = 0.05
# Any heading is as likely as another. This sigma only keeps the fit solvable.
_HEADING_SIGMA_RAD = 1.0
# A bullet flies this far on average before it strikes something.
_FLIGHT_M = 600.0
# A crack carries this share of the blast's range.
_CRACK_RANGE = 0.65
# What the straight flight and the even slowing leave out of a crack's time.
_CRACK_SIGMA_S, _CRACK_SIGMA_S_PER_M = 0.002, 1.5e-5
# No crack is shed behind the muzzle. One that is fitted there is ruled out over about this distance.
_BEHIND_M, _FARTHEST_BEHIND_M = 15.0, 100.0
# A fit starts far off, so the errors of time and direction start this much wider, and shrink at each step.
_FIRST_SLACK_S, _FIRST_SLACK_RAD, _STEPS = 0.12, 0.12, 6
_TIGHTENING = 0.4
# The longest step of the muzzle, and of the heading.
_STEP_M, _STEP_RAD = 120.0, 0.35


@kernel
def cone_rad(along_m: float) -> float:
    """Return the usual angle between a bullet's path and the way that its shock goes, this far along."""
    return math.acos(cone_cosine(along_m))


@kernel
def cone_cosine(along_m: float) -> float:
    """Return the cosine of that angle."""
    return min(_SLOWNESS + _SLOWING_PER_M * along_m, _MOST_SLOWNESS)


@kernel
def flight_chance(along_m: float) -> float:
    """Return the chance that a bullet flies at least this far."""
    return math.exp(-max(along_m, 0.0) / _FLIGHT_M)


@kernel
def aim_shot(scene: Scene, memory: Memory, muzzle: Record, heading_rad: float) -> None:
    """Start a shot from a track or a draft, whose source and covariance are the prior on the muzzle."""
    shot, memory.drafts[STAND_IN] = memory.scratch["shot"], muzzle
    mean, prior = shot["mean"], shot["prior"]
    for i in range(SHOT_STATE):
        for j in range(SHOT_STATE):
            prior[i, j] = TAILS * muzzle["covariance"][i, j] if max(i, j) < HEADING else 0.0
    # A shot's own fit may have a crack in it. The error of time that goes with that is left free.
    xx, xy, yy = muzzle["crack_spread"][0], muzzle["crack_spread"][1], muzzle["crack_spread"][2]
    prior[0, 0], prior[1, 1] = prior[0, 0] + xx, prior[1, 1] + yy
    prior[0, 1] = prior[1, 0] = prior[0, 1] + xy
    prior[3, 3] += (xx + yy) / muzzle["speed_mps"] ** 2
    prior[HEADING, HEADING] = _HEADING_SIGMA_RAD**2
    prior[PITCH, PITCH] = _PITCH_SIGMA_RAD**2 + scene.laws["ground_slope"] ** 2
    prior[SLOWNESS, SLOWNESS], prior[SLOWING, SLOWING] = _SLOWNESS_SIGMA**2, _SLOWING_SIGMA_PER_M**2
    shot["prior_volume"] = invert(prior, SHOT_STATE)
    mean[HEADING], mean[PITCH], mean[SLOWNESS], mean[SLOWING] = heading_rad, 0.0, _SLOWNESS, _SLOWING_PER_M
    for i in range(SHOT_STATE):
        shot["state"][i] = mean[i] = muzzle["source"][i] if i < HEADING else mean[i]
    shot["half_range_m"], shot["onset_var"] = muzzle["half_range_m"], muzzle["onset_var"]


@kernel
def fit_shot(scene: Scene, memory: Memory, reports: Record, cracks: int) -> float:
    """Fit the shot to a draft's members, and return the log odds that it made them, against chance.

    The bits of `cracks` say which are cracks. The rest are blasts. Any of them may be a stranger.
    """
    shot, stand_in, laws = memory.scratch["shot"], memory.drafts[STAND_IN], scene.laws
    odds, farthest_m, slack, shot["behind"] = 0.0, 0.0, 1.0, 0.0
    for steps_left in range(_STEPS, -1, -1):
        misfit = _begin_sums(shot)
        slack = slack if steps_left > 1 else 0.0
        for k in range(reports["count"]):
            heard, is_crack = at(memory.heard, reports["members"][k]), bool(cracks >> k & 1)
            along_m = stand_for(memory, heard, is_crack)
            seen = compare(laws, stand_in, heard)
            if not steps_left:
                gain = log_odds(laws, stand_in, heard, seen) - _behind(along_m)
                odds += math.log1p(math.exp(gain))
                shot["behind"] += _behind(along_m)
                farthest_m = max(farthest_m, along_m if gain > 0 else 0.0)
            seen = _loosened(seen, slack)
            time_weight, direction_weight = robust_weights(laws, seen)
            if is_crack:
                _add_crack(shot, seen, time_weight, direction_weight)
            else:
                accumulate(shot["covariance"], shot["gradient"], seen, time_weight, direction_weight)
        sharpness = invert(shot["covariance"], SHOT_STATE) * shot["prior_volume"]
        if steps_left:
            _step(shot)
        slack *= _TIGHTENING
    if cracks:
        odds += math.log(_HEADING_SIGMA_RAD / math.sqrt(math.tau)) - farthest_m / _FLIGHT_M
    odds -= (misfit + math.log(sharpness)) / 2
    return odds if math.isfinite(odds) else -math.inf


@kernel
def _behind(along_m: float) -> float:
    return (min(along_m, 0.0) / _BEHIND_M) ** 2 / 2


@kernel
def _loosened(seen: Comparison, slack: float) -> Comparison:
    time, azimuth, elevation, angle_var = (
        seen.time,
        seen.azimuth,
        seen.elevation,
        (slack * _FIRST_SLACK_RAD) ** 2,
    )
    return Comparison(
        seen.range_m,
        Row(time.residual, time.variance + (slack * _FIRST_SLACK_S) ** 2, time.slopes),
        Row(azimuth.residual, azimuth.variance + angle_var, azimuth.slopes),
        Row(elevation.residual, elevation.variance + angle_var, elevation.slopes),
    )


@kernel
def _begin_sums(shot: Record) -> float:
    """Put the prior in the information and the gradient, and return the squared sigmas from its mean."""
    misfit = 0.0
    for i in range(SHOT_STATE):
        pull = 0.0
        for j in range(SHOT_STATE):
            shot["covariance"][i, j] = shot["prior"][i, j]
            pull += shot["prior"][i, j] * (shot["mean"][j] - shot["state"][j])
        shot["gradient"][i] = pull
        misfit += pull * (shot["mean"][i] - shot["state"][i])
    return misfit


@kernel
def _add_crack(shot: Record, seen: Comparison, time_weight: float, direction_weight: float) -> None:
    """The information is summed where the covariance will be."""
    moves = shot["moves"]
    slopes = _slopes(moves, seen.time), _slopes(moves, seen.azimuth), _slopes(moves, seen.elevation)
    accumulate_by(slopes, shot["covariance"], shot["gradient"], seen, time_weight, direction_weight)


@inlined
def _slopes(moves: Floats, row: Row) -> tuple[float, ...]:
    """In a tuple the slopes stay in registers."""
    return (
        _slope(moves, row, 0),
        _slope(moves, row, 1),
        _slope(moves, row, 2),
        _slope(moves, row, 3),
        _slope(moves, row, 4),
        _slope(moves, row, 5),
        _slope(moves, row, 6),
        _slope(moves, row, 7),
    )


@inlined
def _slope(moves: Floats, row: Row, place: int) -> float:
    """Return the slope of a row's prediction by one place in the shot's state."""
    x, y, z, time = row.slopes
    return float(x * moves[place, 0] + y * moves[place, 1] + z * moves[place, 2] + time * moves[place, 3])


@kernel
def _step(shot: Record) -> None:
    state, step = shot["state"], shot["slopes"]
    for i in range(SHOT_STATE):
        step[i] = _inner(shot["covariance"][i], shot["gradient"])
    too_long = max(1.0, math.sqrt(step[0] ** 2 + step[1] ** 2) / _STEP_M, abs(step[HEADING]) / _STEP_RAD)
    for i in range(SHOT_STATE):
        state[i] += step[i] / too_long
    state[SLOWNESS] = min(max(state[SLOWNESS], _LEAST_SLOWNESS), _MOST_SLOWNESS)
    state[SLOWING] = max(state[SLOWING], 0.0)


@kernel
def stand_for(memory: Memory, place: Record, is_crack: bool) -> float:
    """Put the stand-in where an array hears the blast or the crack from, and return how far along that is.

    It is negative for the crack of an array behind the first cone, which hears none. The shot's `moves` are
    left as the slopes of the stand-in's source by the state.
    """
    shot, stand_in = memory.scratch["shot"], memory.drafts[STAND_IN]
    state, moves, source = shot["state"], shot["moves"], stand_in["source"]
    for axis in range(4):
        source[axis] = state[axis]
        for i in range(SHOT_STATE):
            moves[i, axis] = 1.0 if i == axis else 0.0
    stand_in["half_range_m"], stand_in["onset_var"] = shot["half_range_m"], shot["onset_var"]
    if not is_crack:
        return 0.0
    (east, north), (level, rise) = (
        _unit(shot["units"][0], state[HEADING]),
        _unit(shot["units"][1], state[PITCH]),
    )
    ahead = (level * east, level * north, rise)
    turns = ((-level * north, level * east, 0.0), (-rise * east, -rise * north, level))
    offset_m = (place["x_m"] - state[0], place["y_m"] - state[1], place["z_m"] - state[2])
    along_m = _shed(shot, offset_m, ahead, turns)
    per_m, slowness = 1 / stand_in["speed_mps"], state[SLOWNESS] + state[SLOWING] * along_m
    for axis in range(3):
        source[axis] += along_m * ahead[axis]
        moves[HEADING, axis], moves[PITCH, axis] = along_m * turns[0][axis], along_m * turns[1][axis]
    source[3] += along_m * per_m * (state[SLOWNESS] + slowness) / 2
    moves[SLOWNESS, 3], moves[SLOWING, 3] = along_m * per_m, along_m**2 * per_m / 2
    for i in range(SHOT_STATE):
        for axis in range(3):
            moves[i, axis] += shot["slopes"][i] * ahead[axis]
        moves[i, 3] += shot["slopes"][i] * slowness * per_m
    stand_in["half_range_m"] *= _CRACK_RANGE
    stand_in["onset_var"] += _CRACK_SIGMA_S**2 + (_CRACK_SIGMA_S_PER_M * along_m) ** 2
    return along_m


@kernel
def is_in_cone(shot: Record, place: Record) -> bool:
    """Return whether an array lies ahead of the shock that leaves the muzzle. Any other hears no crack."""
    state = shot["state"]
    east, north = _unit(shot["units"][0], state[HEADING])
    level, rise = _unit(shot["units"][1], state[PITCH])
    offset_m = (place["x_m"] - state[0], place["y_m"] - state[1], place["z_m"] - state[2])
    ahead_m = dot(offset_m, (level * east, level * north, rise))
    return bool(ahead_m * abs(ahead_m) > state[SLOWNESS] ** 2 * dot(offset_m, offset_m))


@inlined
def _unit(last: Floats, angle_rad: float) -> tuple[float, float]:
    """Return an angle's cosine and sine. `last` holds an angle and those, since each is asked for often."""
    if angle_rad != last[0] or not (last[1] or last[2]):
        last[0], last[1], last[2] = angle_rad, math.cos(angle_rad), math.sin(angle_rad)
    return float(last[1]), float(last[2])


@kernel
def _shed(shot: Record, offset_m: Vector, ahead: Vector, turns: tuple[Vector, Vector]) -> float:
    """Return how far along the shock leaves for an array, and leave its slopes by the state in `slopes`.

    The array is then farther ahead by its distance aside times the cotangent of the shock's angle.
    """
    state, slopes, ahead_m = shot["state"], shot["slopes"], dot(offset_m, ahead)
    aside = mix(1.0, offset_m, -ahead_m, ahead)
    aside_m = math.sqrt(dot(aside, aside) + 1.0)
    aside, along_m = scaled(1 / aside_m, aside), 0.0
    last_m = (_MOST_SLOWNESS - state[SLOWNESS]) / (state[SLOWING] + 1e-9)
    for _ in range(4):
        slowness = state[SLOWNESS] + state[SLOWING] * along_m
        # Newton's step is multiplied through by the sine cubed, which leaves it one division.
        sine2 = 1 - slowness**2
        sine3 = sine2 * math.sqrt(sine2)
        scale = 1 / (sine3 + aside_m * state[SLOWING])
        along_m += scale * (sine3 * (ahead_m - along_m) - aside_m * slowness * sine2)
        along_m = min(max(along_m, -_FARTHEST_BEHIND_M), last_m)
    give, give_cotangent, by_slowness_m = scale * sine3, scale * slowness * sine2, -scale * aside_m
    for axis in range(3):
        slopes[axis] = give_cotangent * aside[axis] - give * ahead[axis]
    lever_m = give * aside_m + give_cotangent * ahead_m
    slopes[HEADING], slopes[PITCH] = lever_m * dot(aside, turns[0]), lever_m * dot(aside, turns[1])
    slopes[3], slopes[SLOWNESS], slopes[SLOWING] = 0.0, by_slowness_m, by_slowness_m * along_m
    return along_m


@kernel
def foresee(memory: Memory, place: Record, is_crack: bool) -> float:
    """Do as `stand_for` does with a fitted shot, and give the stand-in its covariance too."""
    along_m, shot = stand_for(memory, place, is_crack), memory.scratch["shot"]
    moves, pulls, covariance = shot["moves"], shot["slopes"], memory.drafts[STAND_IN]["covariance"]
    for axis in range(4):
        if not is_crack:
            for other in range(4):
                covariance[axis, other] = shot["covariance"][other, axis]
            continue
        for i in range(SHOT_STATE):
            pulls[i] = _inner(shot["covariance"][i], moves[:, axis])
        for other in range(4):
            covariance[axis, other] = _inner(pulls, moves[:, other])
    return along_m


@inlined
def _inner(one: Floats, other: Floats) -> float:
    total = 0.0
    for i in range(SHOT_STATE):
        total += one[i] * other[i]
    return total


@inlined
def turn_between(from_rad: float, to_rad: float) -> float:
    """Return the shortest turn from one heading to another."""
    return to_rad - from_rad - math.tau * math.floor((to_rad - from_rad) / math.tau + 0.5)
