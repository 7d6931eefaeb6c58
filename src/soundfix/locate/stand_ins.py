"""Asks a track that rests on rebooted arrays to show that they still stand where they stood.

Until sounds give such an array a clock, it has a rough one and a doubted heading. If it was carried off with
its neighbours, a few of them still fit some place on the old map by chance. But most of those that heard the
sound then point elsewhere, whereas after a power cut nearly all point at it.
"""

import numpy as np

from soundfix.locate.evidence import find_witnesses, place_of_array
from soundfix.locate.kernel import Record, kernel
from soundfix.locate.measure import arrival, compare
from soundfix.locate.memory import NOBODY, RECENT, Memory, at, heard_between
from soundfix.locate.scene import Scene

DOUBTED_HEADING_RAD = np.float32(np.radians(20.0))
"""What a reboot adds to a heading's sigma."""

_ROUGH_CLOCK_S = 0.01  # with a sharper clock, a vague heading is a survey's
_FIRM_REPORTS = 3  # from other arrays; so many place a sound by themselves
_AGREES_Q = 5.0  # in squared sigmas, or 45 degrees; a quarter of chance bearings are within it
_WINDOW_S = 2.0  # either side of an arrival; a chance fit may have the sound's time this wrong
_MOST_DISSENT = 0.35  # arrays that point elsewhere, beyond chance reports, for each that agrees
_UNPLACED_HZ = 0.2  # a surge up to this may be the very sounds that moved arrays cannot place
# With fewer reports that agree, a first line waits this long for those that might not.
_PLAIN_REPORTS, _WAIT_S = 6, 0.9


@kernel
def may_be_displaced(scene: Scene, memory: Memory, track: Record) -> bool:
    """Return whether a fitted track's arrays may have been moved, so that it must not have a first line."""
    if not _rests_on_doubted(scene, memory, track):
        return False
    desk, agreeing = memory.desk, _count_agreeing(scene, memory, track)
    if desk["streaming"] and agreeing < _PLAIN_REPORTS and desk["now_s"] < track["born_s"] + _WAIT_S:
        return True
    return _count_dissent(scene, memory, track) > _MOST_DISSENT * agreeing


@kernel
def is_displaced(scene: Scene, memory: Memory, track: Record) -> bool:
    """Return whether most of a fitted track's arrays point elsewhere, so that its line must be withdrawn."""
    if not _rests_on_doubted(scene, memory, track):
        return False
    return _count_dissent(scene, memory, track) > _count_agreeing(scene, memory, track)


@kernel
def _rests_on_doubted(scene: Scene, memory: Memory, track: Record) -> bool:
    num_doubted = 0
    for k in range(track["count"]):
        num_doubted += _is_doubted(scene, at(memory.heard, track["members"][k]))
    return bool(num_doubted > 0 and track["count"] - num_doubted < _FIRM_REPORTS)


@kernel
def _is_doubted(scene: Scene, heard: Record) -> bool:
    vague = scene.placements[heard["placement"]]["heading_sigma_rad"] >= DOUBTED_HEADING_RAD
    return bool(vague and heard["aimed"] and heard["clock_var"] > _ROUGH_CLOCK_S**2)


@kernel
def _agrees(scene: Scene, track: Record, heard: Record) -> bool:
    azimuth = compare(scene.laws, track, heard).azimuth
    return not _is_doubted(scene, heard) or azimuth.residual**2 < _AGREES_Q * azimuth.variance


@kernel
def _count_agreeing(scene: Scene, memory: Memory, track: Record) -> int:
    count = 0
    for k in range(track["count"]):
        count += _agrees(scene, track, at(memory.heard, track["members"][k]))
    return count


@kernel
def _count_dissent(scene: Scene, memory: Memory, track: Record) -> float:
    """Return the members that point elsewhere, and the doubted others that reported then, beyond chance."""
    find_witnesses(scene, memory, track)
    count = 0.0
    for index in range(memory.desk["num_near"]):
        post = scene.posts[memory.desk["near"][index]]
        if place_of_array(memory, track, post["array"]) < track["count"]:
            continue
        listener, due_s = memory.listeners[post["array"]], arrival(track, post)[1]
        chance_hz = post["clutter_hz"] + max(listener["surge_hz"] - _UNPLACED_HZ, 0.0)
        count -= min(2 * _WINDOW_S * chance_hz, 1.0)
        for place in heard_between(listener, due_s - _WINDOW_S, due_s + _WINDOW_S):
            heard = at(memory.heard, listener["heard"][place % RECENT])
            if _is_doubted(scene, heard) and not _is_explained(scene, memory, heard):
                count += 1
                break
    return float(max(count, 0.0) + track["count"] - _count_agreeing(scene, memory, track))


@kernel
def _is_explained(scene: Scene, memory: Memory, heard: Record) -> bool:
    """Return whether a report plainly belongs to another sound."""
    if heard["track"] == NOBODY:
        return False
    other = at(memory.tracks, heard["track"])
    plain = other["number"] != NOBODY or _count_agreeing(scene, memory, other) >= _PLAIN_REPORTS
    return bool(plain and _agrees(scene, other, heard))
