"""Weighs a weak bang against an aircraft that has not yet been found as a run.

Finding one takes some seconds, after it comes into hearing or a locator starts. Meanwhile its reports fit
places on the ground by chance. But the rays of the other arrays meet where it is: aloft, or far beyond.
So do those of thunder, and of any other far source that is not yet known.
"""

import math

import numpy as np

from soundfix.compiler.simd import from_index, put
from soundfix.locate.associate.drafts import is_readable
from soundfix.locate.associate.routine import is_routine
from soundfix.locate.beams import USUAL_HZ
from soundfix.locate.clutter.singers import chorus
from soundfix.locate.fit.measure import arrival, bearing_odds
from soundfix.locate.kernels.ahead import WHOLE_LINES, fetch_listeners, fetch_timelines
from soundfix.locate.kernels.cache import fetch
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.holds import HELD, hold_on
from soundfix.locate.state.memory import MAX_CANDIDATES, NOBODY, Memory, at, is_listening
from soundfix.locate.state.scene import Scene, find_district
from soundfix.locate.state.timelines import (
    heard_between,
    serial_at,
)
from soundfix.locate.sustained.listen import chance_hz
from soundfix.model.jit import inlined
from soundfix.model.measurement import Sensing
from soundfix.model.report import OTHER_KIND
from soundfix.model.vectors import Vector

ALOFT_M = 80.0
"""A source this far above the ground is not on it."""
# It is sought at these ranges along each member's ray, where that is aloft or this many times the bang's.
_RANGES_M, _BEYOND = np.array([350.0, 600.0, 1000.0, 1700.0, 3000.0]), 1.5
# Any one ray may be wild, so the rays of up to this many members are followed.
_MOST_ANCHORS = 7
# The steps between the ranges, and its flight meanwhile, leave it this far from where it is sought.
_ASTRAY_M = 110.0
# The reports of this span count, or of as much as has been heard, from this many of the nearest arrays.
_SPAN_S, _LEAST_SPAN_S, _DISTRICT_ARRAYS = 6.0, 0.5, 30
# The shares of those arrays that have reported it, as it comes into hearing and once it is near.
_HEARING = (0.15, 0.5)
# An array may have a bird in that direction, so its word is worth no more than these odds.
_MOST_ODDS = 40.0
# Silence has yet to tell against a young track, so it needs up to these log odds more, or these in a chorus.
_YOUNG_MARGIN, _CHORUS_MARGIN = 3.0, 4.0
# An array reports an aircraft about this often. A locator that has listened for less has had no hint yet,
# so it holds back any weak young bang that is not labelled a shot or a saw.
_UNHINTED_S = 2.0


@kernel
def odds_to_beat_aircraft(scene: Scene, memory: Memory, track: Record, young: bool) -> float:
    """Return the log odds that a track needs: those that an unknown aircraft made some of its members."""
    best, num_rays, num_arrays = -math.inf, -1, 0
    # A chorus is full of steady sources, and hides any hint of one.
    least = _CHORUS_MARGIN * chorus(scene, memory, track)
    for k in range(min(track["count"], _MOST_ANCHORS)):
        anchor = at(memory.heard, track["members"][k])
        if not anchor["aimed"]:
            continue
        if young and anchor["kind"] == OTHER_KIND and _listened_s(memory, anchor) < _UNHINTED_S:
            return math.inf
        if num_rays < 0 or not is_routine(scene, memory, track):
            # The members are neighbours, so one's district mostly serves for all.
            num_rays, num_arrays = _gather_rays(scene, memory, track, anchor)
        least_m = _BEYOND * arrival(track, anchor)[0]
        ranges_m, weighed = _RANGES_M[from_index(0)], memory.scratch["weighed"]
        places_m = (
            anchor["x_m"] + ranges_m * anchor["toward_x"],
            anchor["y_m"] + ranges_m * anchor["toward_y"],
            anchor["z_m"] + ranges_m * anchor["toward_z"],
        )
        put(weighed[0], 0, _odds_of_neighbours(memory, num_rays, num_arrays, anchor, places_m))
        put(weighed[1], 0, _odds_of_members(scene, memory, track, anchor, places_m))
        for way, range_m in enumerate(_RANGES_M):
            if (
                range_m > least_m
                or anchor["z_m"] + range_m * anchor["toward_z"] > track["ground_m"] + ALOFT_M
            ):
                hint = math.log(weighed[0, way])
                margin = young * max(min(hint - scene.options["aircraft_hint"], _YOUNG_MARGIN), least)
                best = max(best, math.log(weighed[1, way]) + hint + margin)
    return float(best - scene.options["aircraft_odds"])


@kernel
def _listened_s(memory: Memory, heard: Record) -> float:
    return float(memory.scratch["now_s"] - memory.listeners[heard["array"]]["listening_s"])


@kernel
def _odds_of_members(scene: Scene, memory: Memory, track: Record, anchor: Record, place_m: Vector) -> float:
    odds = 1.0
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        if heard["aimed"]:
            odds *= 1 + USUAL_HZ * _likeness(heard, anchor, place_m) / chance_hz(scene.laws, heard)
    return odds


@kernel
def _gather_rays(scene: Scene, memory: Memory, track: Record, anchor: Record) -> tuple[int, int]:
    """Put in `scratch` the aimed reports of no event round an anchor, array by array.

    Return their number, and that of the arrays that are listening.
    """
    scratch, count, num_arrays, from_s = memory.scratch, 0, 0, anchor["time_s"] - _SPAN_S
    find_district(scene, scratch, anchor, _DISTRICT_ARRAYS)
    fetch_listeners(scene, memory, scratch["num_near"], 1)
    fetch_timelines(scene, memory, scratch["num_near"], from_s)
    rays, num_recent = scratch["rays"], 0
    for index in range(scratch["num_near"]):
        listener = memory.listeners[scene.posts[scratch["near"][index]]["array"]]
        if not is_listening(listener):
            continue
        num_arrays += 1
        for place in heard_between(memory, listener, from_s, math.inf):
            serial = rays[num_recent]["serial"] = serial_at(memory, place)
            num_recent = min(num_recent + (hold_on(memory, serial) <= HELD), MAX_CANDIDATES - 1)
    for index in range(num_recent):
        fetch(at(memory.heard, rays[index]["serial"]), WHOLE_LINES)
    for index in range(num_recent):
        serial = rays[count]["serial"] = rays[index]["serial"]
        heard = at(memory.heard, serial)
        count += is_readable(heard, serial, anchor["frame"]) & heard["aimed"] & _is_free(memory, track, heard)
    span_s = min(max(_listened_s(memory, anchor), _LEAST_SPAN_S), _SPAN_S)
    for index in range(count):
        heard = at(memory.heard, scratch["rays"][index]["serial"])
        scratch["rays"][index]["weight"] = 1 / ((chance_hz(scene.laws, heard) + heard["lasting_hz"]) * span_s)
    return count, num_arrays


@kernel
def _odds_of_neighbours(
    memory: Memory, num_rays: int, num_arrays: int, anchor: Record, place_m: Vector
) -> float:
    """Return the odds on a source at each of a vector of places, from the rays in `scratch`."""
    rays, seldom, often, odds = memory.scratch["rays"], 0.5, 0.5, 0.0
    for index in range(num_rays):
        heard = at(memory.heard, rays[index]["serial"])
        odds = min(odds + _likeness(heard, anchor, place_m) * rays[index]["weight"], _MOST_ODDS)
        following = at(memory.heard, rays[index + 1]["serial"])
        # An array's odds count at its last ray. They are against its silence.
        whole = odds * ((index + 1 == num_rays) | (following["array"] != heard["array"]))
        seldom *= 1 + whole * (_HEARING[0] / (1 - _HEARING[0]))
        often *= 1 + whole * (_HEARING[1] / (1 - _HEARING[1]))
        odds -= whole
    return float(seldom * (1 - _HEARING[0]) ** num_arrays + often * (1 - _HEARING[1]) ** num_arrays)


@kernel
def _is_free(memory: Memory, track: Record, heard: Record) -> bool:
    """Return whether a report is neither this track's nor that of one with an event."""
    holder = heard["track"]
    return bool(
        (holder == NOBODY) | (holder != track["serial"]) & (at(memory.tracks, holder)["number"] == NOBODY)
    )


@inlined
def _likeness(heard: Record, anchor: Record, place_m: Vector) -> float:
    """Return how much likelier a direction is from a place on the anchor's ray than by chance."""
    x_m, y_m, z_m = place_m[0] - heard["x_m"], place_m[1] - heard["y_m"], place_m[2] - heard["z_m"]
    level_m2 = x_m * x_m + y_m * y_m + 1.0
    per_m = 1 / math.sqrt(level_m2 + z_m * z_m)
    variance = heard["bearing_var"] + anchor["bearing_var"] + (_ASTRAY_M * per_m) ** 2
    if max(heard["sensing"], anchor["sensing"]) != Sensing.FULL:
        cosine = (x_m * heard["east"] + y_m * heard["north"]) / math.sqrt(level_m2)
        return bearing_odds(2 * (1 - cosine) / variance, variance)
    ahead_m = x_m * heard["toward_x"] + y_m * heard["toward_y"] + z_m * heard["toward_z"]
    widened = variance + (1 - ahead_m * per_m) / 2
    return float(variance**2 / (math.tau * widened**3 * heard["direction_chance"]))
