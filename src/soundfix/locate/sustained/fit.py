"""Fits a run's position and velocity to its members' directions, and weighs which sort of source it is.

The sorts differ only in their priors on height and velocity. So the reports are linearised once, and each
sort's evidence is a Gaussian integral.
"""

import math

from soundfix.compiler.small_matrices import invert
from soundfix.locate.beams import place_for, swerve_var
from soundfix.locate.fit.fuse import settle
from soundfix.locate.fit.hills import height_var_m2
from soundfix.locate.fit.measure import Row, compare, foreseen, robust_weights
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import Memory, at
from soundfix.locate.state.scene import Scene
from soundfix.locate.sustained.labels import keep_kind
from soundfix.locate.sustained.workspace import ALOFT, STATE

# By sort: the sigmas of velocity on each axis and of acceleration. A sawyer walks round a tree, a motorbike
# follows a track, and a helicopter cruises at up to 70 m/s.
_VELOCITY_MPS = (0.4, 9.0, 35.0)
_SWERVE_MPS2 = (0.05, 1.2, 2.0)
_SORT_SHARES = (0.6, 0.3, 0.1)
# An aircraft's height above the ground, and its sigma.
_ALOFT_M, _ALOFT_SIGMA_M = 250.0, 250.0
# Over the canopy nothing absorbs a sound, so the odds on an aircraft grow as this power of the loudness.
_ALOFT_IF_LOUD = 5.0
# Keeps the fit solvable when all the rays are parallel. No run is heard much farther.
_DAMPING_M = 1000.0
# The share of a direction's variance that comes from its path, and so is the same in the array's next report.
_REPEATING_SHARE = 0.7
# A steady tone arrives mixed with its reflections, which bend it by this much more than an onset.
_STEADY_TONE_RAD = math.radians(1.5)
# The sigmas of a run's extent, with their chances: one sawyer, or several whom directions cannot tell apart.
_EXTENTS = ((3.0, 0.8), (12.0, 0.15), (25.0, 0.05))
APART_M = 60.0
"""Several sources that pass for one run lie about this far from it, along each axis."""
# A line is of several if their jumps, as of a source of this extent, give it these log odds.
_SEVERAL_EXTENT_M, _SEVERAL_ODDS = 100.0, 1.0
_MOST_SEVERAL_ODDS = 4.0  # A line passes on no more than this, since any of the sources may stop.
# At most this share of a lone saw's variance of direction is new in each report.
_JUMPING_SHARE = 0.5
# Each line keeps this share of the evidence on the extent, so an ellipse shrinks once one of two saws stops.
_EXTENT_KEPT = 0.8
_MAX_ITERATIONS = 6
# A step shorter than this, in squared sigmas, is the last.
_CONVERGED = 0.1
# A step may always be this long, or a source that starts beside an array could not leave it.
_SAFE_STEP_M = 30.0
# No sort is ever ruled out by more than these log odds: a vehicle stops, and a helicopter lands.
_MOST_CONVICTION = 10.0


@kernel
def begin(scene: Scene, memory: Memory, run: Record, x_m: float, y_m: float, sigma_m: float) -> None:
    """Put a run with members at a first guess, of no sort yet, on the ground."""
    state, known = run["state"], run["state_covariance"]
    state[0], state[1], state[3], state[4] = x_m, y_m, 0.0, 0.0
    _settle(scene, memory, run)
    state[2], run["swerve_mps2"] = run["ground_m"], 0.0
    for i in range(STATE):
        for j in range(STATE):
            known[i, j] = 0.0
    known[0, 0] = known[1, 1] = sigma_m**2
    known[2, 2] = run["ground_var"]
    for sort in range(3):
        run["sort_odds"][sort] = math.log(_SORT_SHARES[sort])
    for index in range(len(_EXTENTS)):
        run["extent_odds"][index] = 0.0
    run["several_odds"] = 0.0


@kernel
def _settle(scene: Scene, memory: Memory, run: Record) -> None:
    for axis in range(3):
        run["source"][axis] = run["state"][axis]
    run["source"][3] = run["state_s"]
    family = run["family"]
    settle(scene, memory, run)
    keep_kind(scene.laws, run, family)


@kernel
def move_to(run: Record, time_s: float) -> None:
    """Make the state that of another moment."""
    state, known, since_s = run["state"], run["state_covariance"], time_s - run["state_s"]
    for i in range(2):
        state[i] += state[3 + i] * since_s
        for j in range(STATE):
            known[i, j] += since_s * known[3 + i, j]
    for i in range(2):
        for j in range(STATE):
            known[j, i] += since_s * known[j, 3 + i]
    for i in range(2):
        known[i, i] += swerve_var(run, since_s)
        known[3 + i, 3 + i] += (run["swerve_mps2"] * since_s) ** 2
    run["state_s"] = time_s


@kernel
def fit(scene: Scene, memory: Memory, work: Record, run: Record, news: float) -> float:
    """Fit a run as its likeliest sort, and return the log of the area, in m², that its members allow it.

    `news` is the share of the members that its `sort_odds` have not yet counted. They are not changed.
    """
    _prepare(scene, memory, work, run)
    work["extent_var"] = _EXTENTS[0][0] ** 2
    total = 0.0
    for _ in range(_MAX_ITERATIONS):
        _linearise(scene, memory, work, run)
        best, most = 0, -math.inf
        for sort in range(3):
            work["sort_evidence"][sort] = _solve(work, run, sort)
            if run["sort_odds"][sort] + news * work["sort_evidence"][sort] > most:
                best, most = sort, run["sort_odds"][sort] + news * work["sort_evidence"][sort]
        total = run["sort_odds"][best] + _solve(work, run, best)
        if _step(work, run, best) < _CONVERGED:
            break
    return total


@kernel
def fit_as(scene: Scene, memory: Memory, work: Record, run: Record, sort: int) -> None:
    """Fit a run as one sort, allowing for its extent."""
    _prepare(scene, memory, work, run)
    for _ in range(_MAX_ITERATIONS):
        work["extent_var"] = _extent_var(scene, memory, work, run)
        _linearise(scene, memory, work, run)
        _solve(work, run, sort)
        if _step(work, run, sort) < _CONVERGED:
            break


@kernel
def _extent_var(scene: Scene, memory: Memory, work: Record, run: Record) -> float:
    """Return the expected square of a run's extent. Two saws side by side are one run that is wide."""
    total, weights = 0.0, 0.0
    for index in range(len(_EXTENTS)):
        (extent_m, chance), odds = _EXTENTS[index], run["extent_odds"][index]
        for k in range(run["count"]):
            residual_rad, variance, range_m = _bearing_error(scene, memory, run, k)
            worth = _odds_on_extent(scene, residual_rad, variance, extent_m / range_m)
            odds += worth / math.sqrt(work["member_repeats"][k])
        weight = chance * math.exp(odds)
        total, weights = total + weight * extent_m**2, weights + weight
    return total / weights


@kernel
def learn_extent(scene: Scene, memory: Memory, line: Record) -> None:
    """Add to a line's `extent_odds` how far each array's bearings jump from one report to the next.

    A path's own error drops out of a jump, so unlike a misfit this is new evidence in every slot.
    """
    odds = line["extent_odds"]
    for k in range(line["count"]):
        jump_rad, variance, range_m = _jump(scene, memory, line, k)
        if math.isnan(jump_rad):
            continue
        variance *= _JUMPING_SHARE
        for index in range(1, len(_EXTENTS)):
            odds[index] += _odds_on_extent(scene, jump_rad, variance, _EXTENTS[index][0] / range_m)
            odds[index] -= _odds_on_extent(scene, jump_rad, variance, _EXTENTS[0][0] / range_m)
    for index in range(len(_EXTENTS)):
        odds[index] = max(_EXTENT_KEPT * odds[index], 0.0)


@kernel
def are_several(scene: Scene, memory: Memory, run: Record, line: Record) -> bool:
    """Return whether a fitted line's arrays point now one way and now another, as to sources well apart.

    Rough headings let one run take the reports of them all. A heading's error drops out of a jump.
    """
    odds, source = run["several_odds"], line["source"]
    fitted = source[0], source[1], source[2], source[3]
    for k in range(line["count"]):
        jump_rad, variance, range_m = _jump(scene, memory, line, k)
        if not math.isnan(jump_rad):
            variance -= at(memory.heard, line["members"][k])["heading_var"]
            worth = _odds_on_extent(scene, jump_rad, variance, _SEVERAL_EXTENT_M / range_m)
            worth -= _odds_on_extent(scene, jump_rad, variance, _EXTENTS[1][0] / range_m)
            # Half of the jumps are between two reports of one of the sources.
            odds += math.log((1 + math.exp(worth)) / 2)
    source[0], source[1], source[2], source[3] = fitted
    run["several_odds"] = min(max(_EXTENT_KEPT * odds, 0.0), _MOST_SEVERAL_ODDS)
    return bool(odds > _SEVERAL_ODDS)


@kernel
def _jump(scene: Scene, memory: Memory, line: Record, k: int) -> tuple[float, float, float]:
    """Return `_bearing_error` with the change since the array's member before, which is NaN for its first."""
    array, before = at(memory.heard, line["members"][k])["array"], k - 1
    while before >= 0 and at(memory.heard, line["members"][before])["array"] != array:
        before -= 1
    if before < 0:
        return math.nan, math.nan, math.nan
    residual_rad, variance, range_m = _bearing_error(scene, memory, line, k)
    return (residual_rad - _bearing_error(scene, memory, line, before)[0]) / math.sqrt(2), variance, range_m


@kernel
def _bearing_error(scene: Scene, memory: Memory, run: Record, k: int) -> tuple[float, float, float]:
    """Return a member's error of azimuth, its variance if the run is a point, and its range."""
    heard = at(memory.heard, run["members"][k])
    place_for(run, heard)
    seen = compare(scene.laws, run, heard)
    return seen.azimuth.residual, seen.azimuth.variance + _STEADY_TONE_RAD**2, seen.range_m


@kernel
def _odds_on_extent(scene: Scene, error_rad: float, least: float, extent_rad: float) -> float:
    """Return the log odds that an error gives a source of this angular sigma, against a point's variance."""
    dof, variance = scene.laws["direction_dof"], least + extent_rad**2
    misfit = (dof + error_rad**2 / least) / (dof + error_rad**2 / variance)
    return float((dof + 1) * math.log(misfit) - math.log(variance / least)) / 2


@kernel
def aloft_by_loudness(run: Record) -> float:
    """Return the log odds on an aircraft from how far a run carries. Far off, nothing else shows one."""
    return _ALOFT_IF_LOUD * math.log(max(run["loudness"], 1.0))


@kernel
def learn_sort(work: Record, run: Record, news: float) -> None:
    """Count the evidence of the last `fit` toward the run's sort."""
    odds = run["sort_odds"]
    odds[ALOFT] += news * aloft_by_loudness(run)
    for sort in range(3):
        odds[sort] += news * work["sort_evidence"][sort]
    most = max(odds[0], odds[1], odds[2])
    total = most + math.log(math.exp(odds[0] - most) + math.exp(odds[1] - most) + math.exp(odds[2] - most))
    for sort in range(3):
        odds[sort] = max(odds[sort] - total, -_MOST_CONVICTION)


@kernel
def _prepare(scene: Scene, memory: Memory, work: Record, run: Record) -> None:
    _settle(scene, memory, run)
    for k in range(run["count"]):
        heard, repeats, later_s = at(memory.heard, run["members"][k]), 0, 0.0
        for place in range(run["count"]):
            other = at(memory.heard, run["members"][place])
            if other["array"] == heard["array"]:
                repeats, later_s = repeats + 1, later_s + other["time_s"] - heard["time_s"]
        work["member_repeats"][k], work["member_mean_s"][k] = repeats, later_s / repeats


@kernel
def count_arrays(work: Record, run: Record) -> int:
    """Return the number of arrays among a fitted run's members."""
    total = 0.0
    for k in range(run["count"]):
        total += 1 / work["member_repeats"][k]
    return round(total)


@kernel
def _linearise(scene: Scene, memory: Memory, work: Record, run: Record) -> None:
    information, gradient = work["information"], work["gradient"]
    for i in range(STATE):
        gradient[i] = 0.0
        for j in range(STATE):
            information[i, j] = 0.0
    misfit, weights = 0.0, 0.0
    for k in range(run["count"]):
        heard = at(memory.heard, run["members"][k])
        place_for(run, heard)
        seen, since_s = compare(scene.laws, run, heard), run["source"][3] - run["state_s"]
        weight = run["gains"][k] * robust_weights(scene.laws, foreseen(run, seen))[1]
        repeats = 1 + _REPEATING_SHARE * (work["member_repeats"][k] - 1)
        swerve = (swerve_var(run, since_s) + work["extent_var"]) / seen.range_m**2 + _STEADY_TONE_RAD**2
        mean_s, precision = since_s + work["member_mean_s"][k], weight / (seen.azimuth.variance + swerve)
        _accumulate(work, seen.azimuth, 1.0, mean_s, precision / repeats)
        _accumulate(
            work, seen.elevation, 1.0, mean_s, weight / (repeats * (seen.elevation.variance + swerve))
        )
        # The error of a path drops out of how one array's bearing changes, which shows only the velocity.
        _accumulate(work, seen.azimuth, 0.0, since_s - mean_s, precision)
        misfit += weight / repeats * seen.azimuth.residual**2 / (seen.azimuth.variance + swerve)
        weights += run["gains"][k] / repeats
    work["misfit"] = misfit / weights


@kernel
def _accumulate(work: Record, row: Row, by_position: float, since_s: float, precision: float) -> None:
    x, y, z, _ = row.slopes
    slopes = (x * by_position, y * by_position, z * by_position, x * since_s, y * since_s)
    for i in range(STATE):
        work["gradient"][i] += precision * slopes[i] * row.residual
        for j in range(STATE):
            work["information"][i, j] += precision * slopes[i] * slopes[j]


@kernel
def _solve(work: Record, run: Record, sort: int) -> float:
    """Set the covariance and the next step under a sort's prior, and return the log of its evidence."""
    state, known, pull, step = run["state"], run["state_covariance"], work["pull"], work["step"]
    height_m, height_var = run["ground_m"], height_var_m2(run, state[2] - run["ground_m"])
    if sort == ALOFT:
        height_m, height_var = height_m + _ALOFT_M, run["ground_var"] + _ALOFT_SIGMA_M**2
    velocity_var = _VELOCITY_MPS[sort] ** 2
    means = (state[0], state[1], height_m, 0.0, 0.0)
    variances = (_DAMPING_M**2, _DAMPING_M**2, height_var, velocity_var, velocity_var)
    squares = 0.0
    for i in range(STATE):
        for j in range(STATE):
            known[i, j] = work["information"][i, j]
        known[i, i] += 1 / variances[i]
        pull[i] = work["gradient"][i] + (means[i] - state[i]) / variances[i]
        squares -= (means[i] - state[i]) ** 2 / variances[i]
    determinant = invert(known, STATE)
    for i in range(STATE):
        step[i] = 0.0
        for j in range(STATE):
            step[i] += known[i, j] * pull[j]
        squares += step[i] * pull[i]
    return (squares - math.log(determinant * height_var * velocity_var**2)) / 2 + math.log(math.tau)


@kernel
def _step(work: Record, run: Record, sort: int) -> float:
    """Take the step that was last solved, and return its squared length in sigmas."""
    step, squares = work["step"], 0.0
    # Directions are far from linear over a step as long as the range.
    longest_m = 0.5 * math.hypot(run["nearest_m"], run["state"][2] - run["ground_m"]) + _SAFE_STEP_M
    share = min(1.0, longest_m / (math.hypot(step[0], step[1]) + 1e-9))
    for i in range(STATE):
        run["state"][i] += share * step[i]
        squares += step[i] * work["pull"][i]
    run["swerve_mps2"] = _SWERVE_MPS2[sort]
    return squares
