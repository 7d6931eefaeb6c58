"""Widens an ellipse that rests on untested ties, if its own sound says that the arrays are not at them.

If a survey's names have slipped a row, each array is taken to stand at its neighbour's place. That layout
is much like the true one, so many of a sound's times still fit some place, hundreds of metres from the sound.
But they fit it badly, and the other arrays that heard the sound do not fit it at all. The calibrator needs
tens of sounds to prove a slip, and meanwhile such a sound is only known to be within earshot.
The figures behind the limits are in journal/bugs/half-slipped-survey-guesses.md.
"""

import math

from soundfix.locate.associate.evidence import find_witnesses, place_of_array
from soundfix.locate.fit.beyond import ramp
from soundfix.locate.fit.measure import arrival, compare, leverage, robust_weights
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import NOBODY, Memory, at
from soundfix.locate.state.scene import Scene
from soundfix.locate.state.timelines import (
    heard_between,
    serial_at,
)
from soundfix.model.location import SIGMAS_95

_TESTING_BEARINGS = 3  # An array that has pointed at so many sounds does not stand at its neighbour's place.
# A time's misfit is log(1 + z²/4) for an error of z sigmas. It averages 0.28 where the sigmas are just right.
# It counts up to this, which is three sigmas, and so does an array whose report did not join the sound.
_WORST_MISFIT = 1.18
_MEMBERS_MISFIT = (0.1, 0.22)  # The widening comes in between these mean misfits of the members,
_HEARERS_MISFIT = (0.36, 0.5)  # and between these of all the arrays that reported then.
_WINDOW_S = 1.5  # An array at its neighbour's place reports within this time of when it is expected to.
_EARSHOT = 1.3  # Most hearers are within so many half ranges, which is about 850 m for a shot.
_PLAIN_REPORTS = 8  # A track with fewer may be made of what the line left over.


@kernel
def allow_for_misplacement(
    scene: Scene, memory: Memory, line: Record, covariance: tuple[float, float, float]
) -> tuple[float, float, float]:
    """Return a fitted line's covariance, widened if it misfits a layout that no sounds have borne out."""
    if not scene.regions[line["region"]]["is_surveyed"] or not _rests_on_untested(scene, memory, line):
        return covariance
    count, misfit = line["count"], 0.0
    for k in range(count):
        seen = compare(scene.laws, line, at(memory.heard, line["members"][k]))
        followed = leverage(line["covariance"], seen.time, robust_weights(scene.laws, seen)[0])
        square = seen.time.residual**2 / (seen.time.variance * (1 - followed))
        misfit += min(math.log1p(square / 4), _WORST_MISFIT)
    left_out = _count_left_out(scene, memory, line)
    share = ramp(misfit / count, _MEMBERS_MISFIT)
    share *= ramp((misfit + left_out * _WORST_MISFIT) / (count + left_out), _HEARERS_MISFIT)
    added_m2, (xx, xy, yy) = (share * _EARSHOT * line["half_range_m"] / SIGMAS_95) ** 2, covariance
    return xx + added_m2, xy, yy + added_m2


@kernel
def _rests_on_untested(scene: Scene, memory: Memory, line: Record) -> bool:
    count = 0
    for k in range(line["count"]):
        placement = scene.placements[at(memory.heard, line["members"][k])["placement"]]
        count += placement["provisional"] and placement["num_observations"] < _TESTING_BEARINGS
    return bool(2 * count > line["count"])


@kernel
def _count_left_out(scene: Scene, memory: Memory, line: Record) -> float:
    """Return how many other arrays in earshot made a report then that no larger sound explains.

    Each counts by the chance that it would not have made a stray in that time.
    """
    find_witnesses(scene, memory, line)
    count = 0.0
    for index in range(memory.scratch["num_near"]):
        post = scene.posts[memory.scratch["near"][index]]
        listener, (range_m, due_s) = memory.listeners[post["array"]], arrival(line, post)
        is_member = place_of_array(memory, line, post["array"]) < line["count"]
        if is_member or range_m > _EARSHOT * line["half_range_m"]:
            continue
        for place in heard_between(memory, listener, due_s - _WINDOW_S, due_s + _WINDOW_S):
            other = at(memory.heard, serial_at(memory, place))["track"]
            if other == NOBODY or at(memory.tracks, other)["count"] < min(line["count"], _PLAIN_REPORTS):
                count += math.exp(-2 * _WINDOW_S * post["clutter_hz"])
                break
    return count
