"""Widens an ellipse for the chance that one of its reports is a stranger: an echo, or another sound's report.

Among few reports a stranger draws the fit after it, and then seems to agree with the rest. So the ellipse
must also hold the fix that the other reports give by themselves, as far as that report is in doubt.
"""

import math

from soundfix.locate.fit.fuse import update
from soundfix.locate.fit.measure import Comparison, robust_weights, spread
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import WITHOUT, Memory
from soundfix.locate.state.scene import Scene

# A gain overstates its case, because a search chose the report for it. Counted in three simulators, half the
# members with the first gain are strangers, and the log odds on that fall by the second for each unit more.
_EVEN_GAIN = 0.7
_GAIN_WORTH = 0.65
# In a crowd, members that are this likely to be strangers could alone use up the 5% of misses.
_GRAVE_DOUBT_IN_CROWD = 0.2
# In a crowd most lines have a member in some doubt, so slight doubts add up. They count this much more there.
_CROWD_WEIGHT = 3.0
# A smaller share of the widening is not worth working out.
_LEAST_SHARE = 0.002
# A row is taken out of the fit all but this share, which keeps the fit solvable.
_LEFT_SHARE = 1e-4
# In squared sigmas. A fix that seems to move farther without a member comes from a fit that has not settled.
_MOST_SURPRISE = 16.0


@kernel
def stranger_covariance(
    scene: Scene, memory: Memory, track: Record, seen: Comparison, gain: float, crowding: float
) -> tuple[float, float, float]:
    """Return what xx, xy and yy gain for one member of a fitted track, given its comparison and its gain."""
    doubt = 1 / (1 + math.exp(_GAIN_WORTH * (gain - _EVEN_GAIN)))
    share = min(doubt / scene.options["stranger_doubt"], 1.0) ** 2
    share += _CROWD_WEIGHT * min(crowding, 1.0) * min(doubt / _GRAVE_DOUBT_IN_CROWD, 1.0)
    if share < _LEAST_SHARE:
        return 0.0, 0.0, 0.0
    own, rest = track["covariance"], memory.drafts[WITHOUT]["covariance"]
    for i in range(4):
        for j in range(4):
            rest[i, j] = own[i, j]
    (by_time, by_direction), moved = robust_weights(scene.laws, seen), (0.0, 0.0, 0.0, 0.0)
    for row, weight in ((seen.azimuth, by_direction), (seen.elevation, by_direction), (seen.time, by_time)):
        # An update with a negative weight takes the row out of the fit.
        whole = row.variance / (spread(rest, row) + 1e-30)
        moved = update(memory.drafts[WITHOUT], row, -min(weight, (1 - _LEFT_SHARE) * whole), moved)
    (x_m, y_m, _, _), xx, xy, yy = (
        moved,
        rest[0, 0] - own[0, 0],
        rest[0, 1] - own[0, 1],
        rest[1, 1] - own[1, 1],
    )
    kept = min(_MOST_SURPRISE * (xx + yy) / (x_m * x_m + y_m * y_m + 1e-30), 1.0)
    return share * (xx + kept * x_m * x_m), share * (xy + kept * x_m * y_m), share * (yy + kept * y_m * y_m)
