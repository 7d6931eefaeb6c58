"""Asks a track that rests on rebooted arrays to show that they still stand where they stood.

Until sounds give such an array a clock, it has a rough one and a doubted heading. If it was carried off with
its neighbours, a few of them still fit some place on the old map by chance. But most of those that heard the
sound then point elsewhere, whereas after a power cut nearly all point at it.
Until the calibrator has weighed what the reboot did, a first line must also prove that by its own bearings.
"""

import math

from soundfix.locate.associate.evidence import find_witnesses, place_of_array
from soundfix.locate.fit.measure import arrival, bearing_odds, compare, spread
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import NOBODY, Memory, at
from soundfix.locate.state.scene import Scene
from soundfix.locate.state.timelines import (
    heard_between,
    serial_at,
)
from soundfix.model.calibration import Handling

_NONE, _DOUBTED, _UNTOUCHED = int(Handling.NONE), int(Handling.DOUBTED), int(Handling.UNTOUCHED)
_ROUGH_CLOCK_S = 0.01  # a report with a sharper clock is from before the reboot
_WILD_SHARE = 0.2  # of the bearings of arrays that are in place: echoes, cracks and chance reports
_OWN_HEADING_RAD = math.radians(2.0)  # the error of a heading that nobody has touched
_REHUNG_NATS = 1.0  # against a rehanging, since most reboots are power cuts and watchdogs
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
    scratch, agreeing = memory.scratch, _count_agreeing(scene, memory, track)
    if scratch["streaming"] and agreeing < _PLAIN_REPORTS and scratch["now_s"] < track["born_s"] + _WAIT_S:
        return True
    dissent = _count_dissent(scene, memory, track)
    if dissent > _MOST_DISSENT * agreeing:
        return True
    outsiders = dissent - (track["count"] - agreeing)
    return bool(
        _proof(scene, memory, track) + outsiders * math.log(_WILD_SHARE) < scene.options["bearing_odds"]
    )


@kernel
def is_displaced(scene: Scene, memory: Memory, track: Record) -> bool:
    """Return whether most of a fitted track's arrays point elsewhere, so that its line must be withdrawn."""
    if not _rests_on_doubted(scene, memory, track):
        return False
    return _count_dissent(scene, memory, track) > _count_agreeing(scene, memory, track)


@kernel
def handling_factor(scene: Scene, memory: Memory, track: Record) -> float:
    """Return the factor on a fix's variance for arrays that may have been handled."""
    num_handled = 0
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        handling = scene.placements[heard["placement"]]["handling"]
        num_handled += handling != _NONE and handling != _UNTOUCHED and heard["clock_var"] > _ROUGH_CLOCK_S**2
    rests_on_them = num_handled > 0 and track["count"] - num_handled < _FIRM_REPORTS
    return float(1 + scene.options["handling_excess"] * rests_on_them)


@kernel
def _proof(scene: Scene, memory: Memory, track: Record) -> float:
    """Return the log odds of the members' bearings, by arrays that were untouched or rehung, over chance.

    They are infinite if two members are of arrays that other sounds have borne out. But rough clocks and
    headings let the cracks and echoes of a shot pass for another, so its remains must always fit closely.
    """
    untouched, rehung, num_known, num_remains = 0.0, -_REHUNG_NATS, 0, 0
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        num_remains += _is_beside_larger(memory, track, heard)
        handling = scene.placements[heard["placement"]]["handling"]
        num_known += not (_is_doubted(scene, heard) and handling == _DOUBTED)
        if heard["aimed"]:
            azimuth = compare(scene.laws, track, heard).azimuth
            variance = azimuth.variance + spread(track["covariance"], azimuth)
            rehung += _bearing_nats(azimuth.residual, variance)
            untouched += _bearing_nats(
                azimuth.residual, variance - heard["heading_var"] + _OWN_HEADING_RAD**2
            )
    if 2 * num_remains > track["count"]:
        return untouched
    return math.inf if num_known >= 2 else max(untouched, rehung)


@kernel
def _is_beside_larger(memory: Memory, track: Record, heard: Record) -> bool:
    """Return whether a member's array reported a sound with more reports just before or after."""
    listener = memory.listeners[heard["array"]]
    for place in heard_between(memory, listener, heard["time_s"] - _WINDOW_S, heard["time_s"] + _WINDOW_S):
        other = at(memory.heard, serial_at(memory, place))["track"]
        if (
            other != NOBODY
            and other != track["serial"]
            and at(memory.tracks, other)["count"] > track["count"]
        ):
            return True
    return False


@kernel
def _bearing_nats(error_rad: float, variance: float) -> float:
    return math.log(_WILD_SHARE + (1 - _WILD_SHARE) * bearing_odds(error_rad**2 / variance, variance))


@kernel
def _rests_on_doubted(scene: Scene, memory: Memory, track: Record) -> bool:
    num_doubted = 0
    for k in range(track["count"]):
        num_doubted += _is_doubted(scene, at(memory.heard, track["members"][k]))
    return bool(num_doubted > 0 and track["count"] - num_doubted < _FIRM_REPORTS)


@kernel
def _is_doubted(scene: Scene, heard: Record) -> bool:
    rebooted = scene.placements[heard["placement"]]["handling"] != _NONE
    return bool(rebooted and heard["aimed"] and heard["clock_var"] > _ROUGH_CLOCK_S**2)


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
    for index in range(memory.scratch["num_near"]):
        post = scene.posts[memory.scratch["near"][index]]
        if place_of_array(memory, track, post["array"]) < track["count"]:
            continue
        listener, due_s = memory.listeners[post["array"]], arrival(track, post)[1]
        chance_hz = post["clutter_hz"] + max(listener["surge_hz"] - _UNPLACED_HZ, 0.0)
        count -= min(2 * _WINDOW_S * chance_hz, 1.0)
        for place in heard_between(memory, listener, due_s - _WINDOW_S, due_s + _WINDOW_S):
            heard = at(memory.heard, serial_at(memory, place))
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
