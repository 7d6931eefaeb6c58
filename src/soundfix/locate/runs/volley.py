"""Weighs a run against a volley or a revving saw: bangs from one spot, which the arrays hear together.

Such bangs point to one place just as a run does, and are left unexplained when they are faint or the clocks
are unsure. Only their times tell them apart: a bang is reported by nearly all its arrays at once.
What the bangs of a busy camp leave over has no common times, and is known by the crowd at its place.
"""

import math

from soundfix.locate.beams import USUAL_HZ, runs_hz_per_m2
from soundfix.locate.crowds import LONE_HZ, crowd_hz
from soundfix.locate.kernel import Record, kernel
from soundfix.locate.memory import Memory, at
from soundfix.locate.scene import Scene

ONSET_S = 0.3
"""Sounds made within this span, as far as directions can place them, may be one bang."""
# An array that hears a spot reports this share of its bangs, and they follow each other at this rate.
_HEARD_SHARE, _BANGS_HZ = 0.7, 0.2
# The sounds of a camp are made within this distance of the place to which their leftovers point.
_CAMP_M = 80.0
# An array's report of up to this share of a camp's sounds ends in no bang, since they overlap or are faint.
_LEFTOVER_SHARE = 0.25
# The log odds against a run beginning at any one camp in the span that it is judged on.
_NO_RUN_ODDS = 10.0


@kernel
def volley_odds(scene: Scene, memory: Memory, work: Record, run: Record) -> float:
    """Return the log odds that bangs made the members that a run has just been given, and not the run."""
    made_s, count = work["member_made_s"], run["count"]
    num_arrays, first_s, last_s = 0, math.inf, -math.inf
    for k in range(count):
        array, earlier = at(memory.heard, run["members"][k])["array"], 0
        for other in range(k):
            earlier += at(memory.heard, run["members"][other])["array"] == array
        num_arrays, first_s, last_s = (
            num_arrays + (earlier == 0),
            min(first_s, made_s[k]),
            max(last_s, made_s[k]),
        )
    num_bangs, bang_s = 0, first_s
    while bang_s < math.inf:
        num_bangs, from_s, bang_s = num_bangs + 1, bang_s + ONSET_S, math.inf
        for k in range(count):
            if made_s[k] > from_s:
                bang_s = min(bang_s, made_s[k])
    laws, family = scene.laws, run["family"]
    bangs_hz_per_m2 = laws["sounds_hz_per_km2"] * 1e-6 * laws["kind_share"][family]
    as_bangs = math.log(bangs_hz_per_m2) + (num_bangs - 1) * math.log(_BANGS_HZ)
    as_bangs += count * math.log(_HEARD_SHARE) - (count - num_bangs) * math.log(ONSET_S)
    as_bangs += max(num_bangs * num_arrays - count, 0) * math.log(1 - _HEARD_SHARE)
    as_run = math.log(runs_hz_per_m2(scene, memory.desk, family)) + count * math.log(USUAL_HZ)
    listened_s = num_arrays * max(last_s - first_s, 0.0)
    return float(max(as_bangs - as_run + USUAL_HZ * listened_s, _crowd_odds(scene, memory, run, listened_s)))


@kernel
def _crowd_odds(scene: Scene, memory: Memory, run: Record, listened_s: float) -> float:
    """Return the log odds that a run's members are what the bangs of a crowd at its place have left over.

    Those come at no common moments either, so only their number can tell. `listened_s` is over all arrays.
    """
    left_hz = _LEFTOVER_SHARE * (crowd_hz(scene, memory, run, _CAMP_M) - LONE_HZ)
    expected, count = left_hz * listened_s, run["count"]
    if expected <= 0:
        return -math.inf
    surprise = count * math.log(count / expected) - count + expected if count > expected else 0.0
    return float(_NO_RUN_ODDS - surprise)
