"""Makes the ellipse of a few nearly parallel rays hold a louder source that lies farther along them.

Such rays show the curvature of a front, which is the inverse of its range, so a fix can fall short by far
more than it can overshoot. Among sounds of the usual loudness the silence of other arrays bounds that. It
does not for lightning or a blast, whose onsets and directions are also more blurred than the fit assumes.
"""

import math

from soundfix.locate.associate.volleys import has_few_sounds
from soundfix.locate.fit.ellipse import map_covariance
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import Memory, at
from soundfix.locate.state.scene import Scene
from soundfix.model.vectors import level_length

# More reports than this are seldom all from one side of a sound, and outvote each other's blur.
_FEW = 5
# The widening comes in between these lengths of the mean bearing, which are spreads of 23° and 14°.
_RESULTANTS = (0.92, 0.97)
# It also comes in between these sigmas of the range, as shares of it. Under the first the fit is linear.
_VAGUENESS = (0.06, 0.13)
# The variance along the rays gains this many times itself, up to the square of this sigma.
_RANGE_EXCESS, _MOST_SIGMA_M = 8.0, 400.0
# Long waves from a broad source put all the rays aside by about this angle.
_BLUR_RAD = 0.06
# However many they are, the slight bends of a quiet site's map are magnified at a source far outside it. Its
# variance gains this share as its nearest array goes from the one number of half ranges to the other.
_OUTSIDE_EXCESS, _OUTSIDE_HALF_RANGES = 0.8, (0.8, 1.3)


@kernel
def allow_for_distance(
    scene: Scene, memory: Memory, line: Record, covariance: tuple[float, float, float]
) -> tuple[float, float, float]:
    """Return a fitted line's covariance, widened if its rays hardly say how far off its source is."""
    count, east, north, range_m = line["count"], 0.0, 0.0, 0.0
    if count > _FEW:
        usual_m = scene.laws["half_range_m"][line["family"]]
        excess = _OUTSIDE_EXCESS if has_few_sounds(scene) else 0.0
        factor = 1 + excess * ramp(line["nearest_m"] / usual_m, _OUTSIDE_HALF_RANGES)
        return factor * covariance[0], factor * covariance[1], factor * covariance[2]
    for k in range(count):
        heard = at(memory.heard, line["members"][k])
        range_m += level_length(line["source"][0] - heard["x_m"], line["source"][1] - heard["y_m"]) / count
        if heard["aimed"]:
            east, north = east + heard["east"] / count, north + heard["north"] / count
    resultant = level_length(east, north)
    if not resultant > _RESULTANTS[0]:
        return covariance
    x, y, (xx, xy, yy) = east / resultant, north / resultant, covariance
    # The map's error moves the arrays with the fix, and so leaves the range as it is.
    map_xx, map_xy, map_yy = map_covariance(scene, line)
    range_var = max((xx - map_xx) * x * x + 2 * (xy - map_xy) * x * y + (yy - map_yy) * y * y, 0.0)
    share = ramp(resultant, _RESULTANTS) * ramp(math.sqrt(range_var) / range_m, _VAGUENESS)
    along = share * min(_RANGE_EXCESS * range_var, _MOST_SIGMA_M**2)
    across = share * (_BLUR_RAD * (range_m + math.sqrt(along))) ** 2
    return (
        xx + along * x * x + across * y * y,
        xy + (along - across) * x * y,
        yy + along * y * y + across * x * x,
    )


@kernel
def ramp(value: float, ends: tuple[float, float]) -> float:
    """Return a share that rises evenly from 0 to 1 between two values."""
    return min(max((value - ends[0]) / (ends[1] - ends[0]), 0.0), 1.0)
