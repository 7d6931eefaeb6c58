"""Weighs a young bang against a run whose times agree by chance, and makes its ellipse hold under both.

Three reports fit some time and place, whatever made them. If a run did, only directions say where it is.
"""

import math

from soundfix.locate.associate.evidence import ECHO_WINDOW_S, count_aimed, find_witnesses, place_of_array
from soundfix.locate.beams import USUAL_HZ, runs_hz_per_m2
from soundfix.locate.fit.beyond import ramp
from soundfix.locate.fit.measure import arrival, compare, log_odds, robust_weights, time_density
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import Memory, at
from soundfix.locate.state.scene import Scene
from soundfix.locate.state.timelines import (
    heard_between,
)

FEWEST_AIMED = 2
"""With fewer directions than this no two rays cross, and a place rests on times alone."""
# Strangers then bend a fit unseen. Its variance grows by this over the number of reports, which outvote them.
_UNAIMED_EXCESS = 8.0
# Near echoes and far true times fit a place out by this sigma. Such a fit explains its reports poorly:
# two in five miss under the first log odds, and hardly any over the second.
_DRAWN_M, _DRAWN_ODDS = 60.0, (10.0, 18.0)
# That doubt comes in between these shares of reports that have an echo. A forest has fewer, and a town more.
_ECHO_SHARES = (0.3, 0.5)
# More onsets than this hardly agree by chance.
_MOST_BY_CHANCE = 7
# A run sounds for about this long before it is found.
_UNFOUND_S = 2.0
# Keeps the fix solvable when the rays are parallel. No sound is heard much farther.
_DAMPING_M = 500.0
# A fix from a few directions is widened by this factor for their tails, and by this for a vehicle's motion.
_TAILS, _MOTION_M = 2.0, 8.0


@kernel
def _drawn_by_echoes_m2(scene: Scene, memory: Memory, line: Record) -> float:
    """Return what a fix gains on each axis where echoes are common, and arrays send no directions."""
    blind = 0
    for k in range(line["count"]):
        blind += at(memory.reports, line["members"][k])["reliability"] == 0
    echoing = ramp(scene.laws["echo_share"], _ECHO_SHARES) if 2 * blind > line["count"] else 0.0
    drawn_m2 = _DRAWN_M**2 * echoing * (1 - ramp(line["odds"], _DRAWN_ODDS)) ** 2
    return drawn_m2 if drawn_m2 > 0 and _leaves_reports_out(scene, memory, line) else 0.0


@kernel
def _leaves_reports_out(scene: Scene, memory: Memory, line: Record) -> bool:
    """Return whether an array reported anything else as the sound passed it.

    A fit that echoes have drawn aside leaves out true times, or further echoes.
    """
    find_witnesses(scene, memory, line)
    for index in range(memory.scratch["num_near"]):
        post = scene.posts[memory.scratch["near"][index]]
        due_s = arrival(line, post)[1]
        around = heard_between(
            memory, memory.listeners[post["array"]], due_s - ECHO_WINDOW_S, due_s + ECHO_WINDOW_S
        )
        if len(around) > int(place_of_array(memory, line, post["array"]) < line["count"]):
            return True
    return False


@kernel
def is_in_beams(memory: Memory, track: Record) -> bool:
    """Return whether known runs could have given most of a track's members, but for their times."""
    explained = 0.0
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        explained += heard["lasting_hz"] / (heard["lasting_hz"] + heard["clutter_hz"] + heard["echo_hz"])
    return bool(2 * explained > track["count"])


@kernel
def allow_for_run(
    scene: Scene, memory: Memory, line: Record, covariance: tuple[float, float, float]
) -> tuple[float, float, float]:
    """Return a fitted line's covariance, widened as far as the doubt about its common onset calls for."""
    if count_aimed(memory, line) < FEWEST_AIMED:
        # Nothing could place a run, and nothing but its time shows a member to be another sound's.
        factor = 1 + _UNAIMED_EXCESS / line["count"]
        drawn_m2 = _drawn_by_echoes_m2(scene, memory, line)
        return factor * covariance[0] + drawn_m2, factor * covariance[1], factor * covariance[2] + drawn_m2
    if line["count"] > _MOST_BY_CHANCE:
        return covariance
    laws = scene.laws
    xx, xy, yy, x_sum, y_sum = 1 / _DAMPING_M**2, 0.0, 1 / _DAMPING_M**2, 0.0, 0.0
    unfound = 0.0
    for k in range(line["count"]):
        heard = at(memory.heard, line["members"][k])
        seen = compare(laws, line, heard)
        x, y, _, _ = seen.azimuth.slopes
        precision = robust_weights(laws, seen)[1] / seen.azimuth.variance
        xx, xy, yy = xx + precision * x * x, xy + precision * x * y, yy + precision * y * y
        x_sum, y_sum = (
            x_sum + precision * x * seen.azimuth.residual,
            y_sum + precision * y * seen.azimuth.residual,
        )
        unfound += log_odds(laws, line, heard, seen) + math.log(USUAL_HZ / time_density(laws, seen.time))
    determinant = xx * yy - xy * xy
    x_m, y_m = (yy * x_sum - xy * y_sum) / determinant, (xx * y_sum - xy * x_sum) / determinant
    runs = (
        runs_hz_per_m2(scene, memory.scratch, line["family"]) * _UNFOUND_S * math.tau / math.sqrt(determinant)
    )
    unfound += math.log(runs) + (x_m * x_sum + y_m * y_sum) / 2
    # Where a known run explains most of the members, it is what the track's odds were taken against.
    doubt = math.exp(unfound - line["support"]) + is_in_beams(memory, line) * math.exp(-line["support"])
    share = min(doubt / scene.options["onset_doubt"], 1.0) ** 2
    return (
        covariance[0] + share * (_TAILS * yy / determinant + x_m * x_m + _MOTION_M**2),
        covariance[1] + share * (-_TAILS * xy / determinant + x_m * y_m),
        covariance[2] + share * (_TAILS * xx / determinant + y_m * y_m + _MOTION_M**2),
    )
