"""Weighs a line against a bird's song, and says what its ellipse needs to hold under both.

A song swells slowly, so its onsets are far less sure than its label suggests. And two arrays often hear one
bird, so a third report that fits by chance can draw the fix hundreds of metres along their rays. Each reading
is weighed on the line's own reports, since the first bird of the day sings before any surge shows.

A song is faint, so it lies near the array that heard it. Its odds are summed over places along a member's
ray, which needs no fit, and holds where two rays are nearly parallel and a linear covariance would not.
"""

import math

from soundfix.compiler.simd import WIDTH, from_index, total
from soundfix.locate.clutter.singers import MOST_HEARERS, chorus, may_be_waking
from soundfix.locate.fit.measure import WILD_DIRECTION_SHARE, bearing_odds, cue_density, detection
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import Memory, at
from soundfix.locate.state.scene import Scene

# Detectors disagree by about this much on when a song or a call begins.
_ONSET_SIGMA_S = 0.045
# A song's half range is about this share of other sounds'. A ray is followed for two, in this many steps.
_CARRY, _RAY_HALF_RANGES, _STEPS = 0.35, 2.0, 2 * WIDTH
# A few rays are followed, because any one of them may be wild.
_MOST_RAYS = 3
# Among more reports than this, a stranger is outvoted.
_FEW = 4
# The songs' own ellipses must hold however rare songs are, so a reading counts in full until it is this far
# behind the line, in log odds: in a calm forest, and in a chorus.
_SONG_MARGINS, _STRANGER_MARGINS = (3.0, 6.0), (1.0, 4.0)
# A song's reports are worth at most these log odds each, so a line that is surer needs no weighing.
_MOST_GAIN = 5.0
# With this share of a reading's mean square offset, an ellipse reaches 1.7 times its root.
_OFFSET_SHARE = 0.5
# The density of a unit Student-t law with five degrees of freedom at its centre.
_T_PEAK = 0.38
_NONE_LEFT_OUT = -1

_Square = tuple[float, float, float]


@kernel
def song_doubts(scene: Scene, memory: Memory, line: Record) -> tuple[float, _Square]:
    """Return what an ellipse must add to the variance of each onset, and to its own xx, xy and yy."""
    xx = xy = yy = 0.0
    if line["count"] > MOST_HEARERS:
        return 0.0, (xx, xy, yy)
    singing = 1.0 if may_be_waking(scene, memory, line) else chorus(scene, memory, line)
    for left_out in range(line["count"] if line["count"] <= _FEW else 0):
        share, square = _share(scene.laws, memory, line, left_out, singing)
        share *= _OFFSET_SHARE
        xx, xy, yy = xx + share * square[0], xy + share * square[1], yy + share * square[2]
    return _share(scene.laws, memory, line, _NONE_LEFT_OUT, singing)[0] * _ONSET_SIGMA_S**2, (xx, xy, yy)


@kernel
def _share(
    laws: Record, memory: Memory, line: Record, left_out: int, singing: float
) -> tuple[float, _Square]:
    """Return how far one reading counts, from 0 to 1, and its mean square offset from the fix."""
    calm, sung = _SONG_MARGINS if left_out == _NONE_LEFT_OUT else _STRANGER_MARGINS
    # A reading's odds are against chance, as the line's support is. Its odds against an echo rise far slower.
    needed = line["support"] - (calm + singing * (sung - calm))
    if needed > _MOST_GAIN * (line["count"] - (left_out != _NONE_LEFT_OUT)):
        return 0.0, (0.0, 0.0, 0.0)
    odds, square = _weigh_song(laws, memory, line, left_out)
    return math.exp(min(math.log(odds + 1e-300) - needed, 0.0)), square


@kernel
def _weigh_song(laws: Record, memory: Memory, line: Record, left_out: int) -> tuple[float, _Square]:
    """Return the odds against chance that all members but one are a song's, and its mean square offset.

    Chance includes songs that one array hears alone, so these are the odds that the others heard it too.
    """
    half_range_m = _CARRY * laws["typical_half_range_m"]
    step_m = _RAY_HALF_RANGES * half_range_m / _STEPS
    num_rays, summed, xx, xy, yy = 0, 0.0, 0.0, 0.0, 0.0
    for k in range(line["count"]):
        first = at(memory.heard, line["members"][k])
        if k == left_out or not first["aimed"] or num_rays == _MOST_RAYS:
            continue
        num_rays, own_range_m = num_rays + 1, half_range_m * first["range_scale"]
        heard_area = 0.0
        for step in range(0, _STEPS, WIDTH):
            steps = from_index(step) + 0.5
            heard_area += total(steps * detection(laws, steps * step_m / own_range_m))
        for step in range(0, _STEPS, WIDTH):
            steps = from_index(step) + 0.5
            range_m = steps * step_m
            odds = steps / heard_area * _faintness_odds(laws, first, range_m / own_range_m)
            for place in range(line["count"]):
                if place != k and place != left_out:
                    other = at(memory.heard, line["members"][place])
                    odds *= _odds_of_hearing(laws, line, first, other, range_m, step_m)
            x_m = first["x_m"] + range_m * first["east"] - line["source"][0]
            y_m = first["y_m"] + range_m * first["north"] - line["source"][1]
            summed += total(odds)
            xx, xy, yy = xx + total(odds * x_m**2), xy + total(odds * x_m * y_m), yy + total(odds * y_m**2)
    if not summed > 0:
        return 0.0, (0.0, 0.0, 0.0)
    return summed / num_rays, (xx / summed, xy / summed, yy / summed)


@kernel
def _faintness_odds(laws: Record, heard: Record, relative_range: float) -> float:
    """Return the chance that a song is reported from this range, times the odds of the report's cues."""
    cued = cue_density(laws, heard, relative_range) / heard["cue_chance"]
    return float(detection(laws, relative_range) * cued)


@kernel
def _odds_of_hearing(
    laws: Record, line: Record, first: Record, other: Record, range_m: float, step_m: float
) -> float:
    """Return the odds against chance that the other report is of a song this far along the first's ray."""
    x_m = first["x_m"] + range_m * first["east"] - other["x_m"]
    y_m = first["y_m"] + range_m * first["north"] - other["y_m"]
    other_m = math.sqrt(x_m * x_m + y_m * y_m + 1.0)
    # The place is unsure across the ray by the bearing's error, and along it by the step.
    across_var, along_var = first["bearing_var"] * range_m**2, step_m**2 / 12
    cosine = (x_m * first["east"] + y_m * first["north"]) / other_m
    path_var = (1 - cosine**2) * across_var + (1 - cosine) ** 2 * along_var
    time_var = 2 * _ONSET_SIGMA_S**2 + path_var / line["speed_mps"] ** 2
    late_s = other["time_s"] - first["time_s"] - (other_m - range_m) / line["speed_mps"]
    song_hz = _T_PEAK / (math.sqrt(time_var) * (1 + late_s**2 / time_var / 5) ** 3)
    if other["aimed"]:
        variance = other["bearing_var"] + (across_var + along_var) / other_m**2
        chord2 = 2 * (1 - (x_m * other["east"] + y_m * other["north"]) / other_m)
        song_hz *= WILD_DIRECTION_SHARE + bearing_odds(chord2 / variance, variance)
    half_range_m = _CARRY * laws["typical_half_range_m"] * other["range_scale"]
    song_hz *= _faintness_odds(laws, other, other_m / half_range_m)
    return float(song_hz / (other["clutter_hz"] + other["echo_hz"] + other["repeat_hz"]))
