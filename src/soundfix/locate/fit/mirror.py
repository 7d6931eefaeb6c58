"""Makes an ellipse hold the fix's mirror image, where the arrays stand in a line and cannot rule that out.

Times alone fit a source on either side of such a line, and the curvature at one of the two says nothing of
the other. So the image is fitted too, and weighed by its reports and by the silence round it.
"""

import math

from soundfix.locate.associate.evidence import count_aimed, find_witnesses, weigh_silence
from soundfix.locate.fit.fuse import fit, ground_row, start
from soundfix.locate.fit.measure import compare, log_odds
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import STAND_IN, Memory, at
from soundfix.locate.state.scene import Scene

# One direction may be wild, but this many are not all wild towards the wrong side.
_SURE_DIRECTIONS = 2
# The arrays' own errors of place are common to all sounds, and are not in the odds. So those count this much.
_TEMPERING = 0.5
# An image that is this likely could use up much of the 5% of misses, and is covered in full.
_GRAVE_CHANCE = 0.03
# With this share of its squared distance as variance, the image lies well inside the 95% ellipse.
_COVERING = 1 / 3
# An image within this many squared sigmas is the same solution.
_SAME = 2.0


@kernel
def allow_for_mirror(
    scene: Scene, memory: Memory, line: Record, covariance: tuple[float, float, float]
) -> tuple[float, float, float]:
    """Return a fitted line's covariance, widened if the other side of its arrays fits about as well."""
    if count_aimed(memory, line) >= _SURE_DIRECTIONS:
        return covariance
    image, memory.drafts[STAND_IN] = memory.drafts[STAND_IN], line
    start(scene, memory, image, *_reflected(memory, line))
    fit(scene, memory, image)
    x_m, y_m = image["source"][0] - line["source"][0], image["source"][1] - line["source"][1]
    xx, xy, yy = covariance
    if not yy * x_m * x_m - 2 * xy * x_m * y_m + xx * y_m * y_m > _SAME * (xx * yy - xy * xy):
        return covariance
    lead = _TEMPERING * (_merit(scene, memory, line) - _merit(scene, memory, image))
    if not lead < math.inf:
        return covariance
    share = min(1 / (1 + math.exp(min(lead, 100.0))) / _GRAVE_CHANCE, 1.0) ** 2
    own = image["covariance"]
    return (
        xx + share * (_COVERING * x_m * x_m + own[0, 0]),
        xy + share * (_COVERING * x_m * y_m + own[0, 1]),
        yy + share * (_COVERING * y_m * y_m + own[1, 1]),
    )


@kernel
def _reflected(memory: Memory, line: Record) -> tuple[float, float]:
    """Return the source's image in the straight line that lies nearest to the members."""
    source, count = line["source"], line["count"]
    x_m = y_m = xx = xy = yy = 0.0
    for k in range(count):
        heard = at(memory.heard, line["members"][k])
        x, y = heard["x_m"] - source[0], heard["y_m"] - source[1]
        x_m, y_m = x_m + x / count, y_m + y / count
        xx, xy, yy = xx + x * x / count, xy + x * y / count, yy + y * y / count
    along_rad = math.atan2(2 * (xy - x_m * y_m), xx - x_m * x_m - yy + y_m * y_m) / 2
    east, north = -math.sin(along_rad), math.cos(along_rad)
    across_m = 2 * (x_m * east + y_m * north)
    return source[0] + across_m * east, source[1] + across_m * north


@kernel
def _merit(scene: Scene, memory: Memory, track: Record) -> float:
    """Return the log of how well a fitted source explains the members, and the other arrays' silence."""
    ground = ground_row(track)
    merit = track["log_volume"] - ground.residual**2 / ground.variance / 2
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        merit += log_odds(scene.laws, track, heard, compare(scene.laws, track, heard))
    find_witnesses(scene, memory, track)
    return float(merit + weigh_silence(scene, memory, track))
