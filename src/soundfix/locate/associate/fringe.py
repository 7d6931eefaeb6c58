"""Knows a loud sound again when it reaches arrays beyond those that were told to expect it.

They find it among themselves, at the place and time where it is already known.
"""

import math

from soundfix.locate.associate.drafts import count_clashes
from soundfix.locate.associate.evidence import find_witnesses
from soundfix.locate.fit.measure import arrival
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import NOBODY, Memory, at
from soundfix.locate.state.scene import Scene
from soundfix.locate.state.timelines import (
    expected_between,
    serial_at,
)

# Two sounds that overlap share the near arrays between them. A fringe is this many times as far out.
_FARTHER = 1.4
# Beyond their own errors, two fits of one sound differ by these sigmas: and by this many times more if one
# is from its fringe, since long paths are bent and blurred.
_BLUR_M, _BLUR_S, _FRINGE_BLUR = 3.0, 0.012, 7.0
_SIGMAS = 4.0
_MOST_APART_S = 1.0
# A fit to this many reports is sharp enough to be told from another sound's, wherever its arrays are.
_MANY = 8


@kernel
def is_fringe(scene: Scene, memory: Memory, track: Record) -> bool:
    """Return whether a track is made of further reports of a sound that has an event already."""
    if track["count"] < _MANY and track["nearest_m"] < track["half_range_m"]:
        return False
    find_witnesses(scene, memory, track)
    array, nearest_m, due_s = NOBODY, math.inf, 0.0
    for index in range(memory.scratch["num_near"]):
        post = scene.posts[memory.scratch["near"][index]]
        range_m, arrival_s = arrival(track, post)
        if range_m < nearest_m:
            array, nearest_m, due_s = post["array"], range_m, arrival_s
    if array == NOBODY:
        return False
    listener = memory.listeners[array]
    for place in expected_between(memory, listener, due_s - _MOST_APART_S, due_s + _MOST_APART_S):
        serial = serial_at(memory, place)
        other = at(memory.tracks, serial)
        known = other["serial"] == serial and other["number"] != NOBODY and serial != track["serial"]
        if known and other["frame"] == track["frame"] and _is_same_sound(memory, track, other):
            return True
    return False


@kernel
def _is_same_sound(memory: Memory, track: Record, other: Record) -> bool:
    """Arrays that gave a report to each show two sounds."""
    beyond = _mean_range_m(memory, track) > _FARTHER * _mean_range_m(memory, other)
    if not (beyond or track["count"] >= _MANY) or not _coincide(
        track, other, _FRINGE_BLUR if beyond else 1.0
    ):
        return False
    return bool(2 * count_clashes(memory, track, other) < min(track["count"], other["count"]))


@kernel
def _coincide(track: Record, other: Record, blur: float) -> bool:
    own, theirs, blur_m2 = track["covariance"], other["covariance"], (blur * _BLUR_M) ** 2
    xx, xy, yy = (
        own[0, 0] + theirs[0, 0] + blur_m2,
        own[0, 1] + theirs[0, 1],
        own[1, 1] + theirs[1, 1] + blur_m2,
    )
    x_m, y_m = track["source"][0] - other["source"][0], track["source"][1] - other["source"][1]
    near = yy * x_m * x_m - 2 * xy * x_m * y_m + xx * y_m * y_m < _SIGMAS**2 * (xx * yy - xy * xy)
    lag_s = track["source"][3] - other["source"][3]
    return bool(near and lag_s**2 < _SIGMAS**2 * (own[3, 3] + theirs[3, 3] + (blur * _BLUR_S) ** 2))


@kernel
def _mean_range_m(memory: Memory, track: Record) -> float:
    total_m = 0.0
    for k in range(track["count"]):
        total_m += arrival(track, at(memory.heard, track["members"][k]))[0]
    return float(total_m / track["count"])
