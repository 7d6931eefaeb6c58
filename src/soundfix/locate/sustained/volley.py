"""Weighs a run against a volley or a revving saw: bangs from one spot, which the arrays hear together.

Such bangs point to one place just as a run does, and are left unexplained when they are faint or the clocks
are unsure. Only their times tell them apart: a bang is reported by nearly all its arrays at once.
What the bangs of a busy camp leave over has no common times, and is known by the crowd at its place.
"""

import math

from soundfix.locate.associate.crowds import LONE_HZ, crowd_hz
from soundfix.locate.beams import USUAL_HZ, runs_hz_per_m2, runs_per_sound
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import Memory, at
from soundfix.locate.state.scene import Scene
from soundfix.model.report import GUNSHOT_KIND

ONSET_S = 0.3
"""Sounds made within this span, as far as directions can place them, may be one bang."""
# Unsure clocks spread a bang over this many of their sigmas. In a span beyond the longest, a run's reports
# would pass for one bang's.
_CLOCK_SIGMAS, _LONGEST_ONSET_S = 4.0, 1.0
# With clocks that are vaguer still, only a run that each array reports this often can be told from shots.
_LEAST_REPEATS = 2.5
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
    num_bangs, bang_s, onset_s = 0, first_s, _onset_s(memory, run)
    prior = math.log(_bangs_per_run(scene, memory.scratch, run))
    if onset_s > _LONGEST_ONSET_S and count < _LEAST_REPEATS * num_arrays:
        return prior
    onset_s = min(onset_s, _LONGEST_ONSET_S)
    while bang_s < math.inf:
        num_bangs, from_s, bang_s = num_bangs + 1, bang_s + onset_s, math.inf
        for k in range(count):
            if made_s[k] > from_s:
                bang_s = min(bang_s, made_s[k])
    as_bangs = prior + (num_bangs - 1) * math.log(_BANGS_HZ)
    as_bangs += count * math.log(_HEARD_SHARE) - (count - num_bangs) * math.log(onset_s)
    as_bangs += max(num_bangs * num_arrays - count, 0) * math.log(1 - _HEARD_SHARE)
    as_run = count * math.log(USUAL_HZ)
    listened_s = num_arrays * max(last_s - first_s, 0.0)
    return float(max(as_bangs - as_run + USUAL_HZ * listened_s, _crowd_odds(scene, memory, run, listened_s)))


@kernel
def _bangs_per_run(scene: Scene, scratch: Record, run: Record) -> float:
    """A saw may start in the most silent forest, but silence does not make a run of shots any likelier."""
    laws, family = scene.laws, run["family"]
    if run["kind"] == GUNSHOT_KIND:
        return float(laws["kind_share"][family] / runs_per_sound(scratch, family))
    bangs_hz_per_m2 = laws["sounds_hz_per_km2"] * 1e-6 * laws["kind_share"][family]
    return float(bangs_hz_per_m2 / runs_hz_per_m2(scene, scratch, family))


@kernel
def _onset_s(memory: Memory, run: Record) -> float:
    """Return the span within which a run's members would seem to have been made, if one bang made them.

    A saw that is often reported fills a long span as a volley does, so only shots get one.
    """
    if run["kind"] != GUNSHOT_KIND:
        return ONSET_S
    clock_var = 0.0
    for k in range(run["count"]):
        clock_var += at(memory.heard, run["members"][k])["clock_var"] / run["count"]
    return math.hypot(ONSET_S, _CLOCK_SIGMAS * math.sqrt(clock_var))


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
