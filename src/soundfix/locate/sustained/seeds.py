"""Guesses where a run might be, from a report that nothing explains: where other such rays cross its own.

It is asked about most stray reports, so it is rough and cheap, and errs on the side of guessing.
"""

import math

from soundfix.locate.beams import USUAL_HZ
from soundfix.locate.fit.measure import bearing_odds
from soundfix.locate.kernels.ahead import WHOLE_LINES, fetch_listeners, fetch_timelines
from soundfix.locate.kernels.cache import fetch
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.holds import FREE, hold_on
from soundfix.locate.state.memory import MAX_CANDIDATES, Memory, at
from soundfix.locate.state.scene import REACH, Scene, find_near
from soundfix.locate.state.timelines import (
    heard_between,
    serial_at,
)
from soundfix.locate.sustained.listen import chance_hz, is_loose
from soundfix.locate.sustained.workspace import STEPS
from soundfix.model.arrays import Ints

# A run that has just begun is sought among the reports of the first span, and a faint one of the second.
BRIEF_S, LONG_S = 3.0, 8.0
_NEIGHBOURS = 30
# The steps along the ray grow in proportion, from this many half ranges out to the reach.
_FIRST_STEP = 0.08
_GROWTH = (REACH / _FIRST_STEP) ** (1 / (STEPS - 1))
# The odds that the other arrays must give a place together, and the most that one of them can.
_LEAST_VOTES, _MOST_VOTES = 500.0, 100.0
# Rays meet within this many half ranges. With a sine below the next, their errors hide whether they do.
_MEETING, _PARALLEL = 2.5, 0.15
# Three arrays are the fewest that locate, and chance often gives one report from each.
_LEAST_RAYS = 3
# Each array within this many half ranges that gives no vote costs these log odds for each second.
_SURE_RANGE, _SILENCE_HZ = 0.85, 0.1
# An array with more strays than this in the long span is in rain or a chorus, and its reports are poor seeds.
_MOST_STRAYS = 5
# A report is a repeat if it points within this many sigmas of an earlier one.
_REPEAT_SIGMAS = 2.0


@kernel
def span_for(memory: Memory, seed: Record) -> float:
    """Return how far back to look, if at all. Only an array that repeats itself hears a run that is old."""
    listener, span_s, strays = memory.listeners[seed["array"]], BRIEF_S, 0
    for place in heard_between(memory, listener, seed["time_s"] - LONG_S, seed["time_s"]):
        serial = serial_at(memory, place)
        other = at(memory.heard, serial)
        if (
            serial != seed["serial"]
            and hold_on(memory, serial) == FREE
            and is_loose(other, serial, seed["frame"])
        ):
            if is_repeat(seed, other, _REPEAT_SIGMAS):
                span_s = LONG_S
            elif other["lasting_hz"] < other["clutter_hz"]:
                strays += 1
    return span_s if strays <= _MOST_STRAYS else 0.0


@kernel
def is_repeat(seed: Record, other: Record, sigmas: float) -> bool:
    """Return whether another report of a seed's array points within this many sigmas of it."""
    chord2 = (other["east"] - seed["east"]) ** 2 + (other["north"] - seed["north"]) ** 2
    return bool(chord2 < sigmas**2 * (other["bearing_var"] + seed["bearing_var"]))


@kernel
def guess_range_m(
    scene: Scene, memory: Memory, work: Record, draft: Record, seed: Record, span_s: float
) -> float:
    """Return how far along the seed's ray a run may be, or zero. The draft's members are then the rays."""
    laws, scratch, point = scene.laws, memory.scratch, memory.scratch["point"]
    half_range_m, votes, own = laws["half_range_m"][seed["family"]], work["votes"], work["arrays_votes"]
    # The run is likelier in front of the array than behind it, and so are the others that hear it.
    point[0] = seed["x_m"] + seed["east"] * half_range_m / 2
    point[1], point[3] = seed["y_m"] + seed["north"] * half_range_m / 2, seed["time_s"]
    num_near = find_near(
        scene, seed["frame"], point, _NEIGHBOURS, (0.0, REACH * half_range_m), scratch["near"]
    )
    rays, count = (
        work["rays"],
        _gather_rays(scene, memory, work["rays"], seed, num_near, scratch["now_s"] - span_s),
    )
    if count < _LEAST_RAYS:
        return 0.0
    step_m = _FIRST_STEP * half_range_m
    for step in range(STEPS):
        work["step_m"][step], votes[step], own[step], work["voters"][step] = step_m, 1.0, 0.0, 0
        step_m *= _GROWTH
    for k in range(count):
        other = at(memory.heard, rays[k])
        _vote(laws, work, seed, other)
        if k + 1 == count or at(memory.heard, rays[k + 1])["array"] != other["array"]:
            for step in range(STEPS):
                work["voters"][step] += own[step] > 1
                votes[step], own[step] = votes[step] * min(max(own[step], 1.0), _MOST_VOTES), 0.0
    best = 0
    for step in range(STEPS):
        if votes[step] > votes[best]:
            best = step
    draft["members"][0], draft["count"] = seed["serial"], 1
    range_m, silent = work["step_m"][best], -1 - work["voters"][best]
    x_m, y_m = seed["x_m"] + range_m * seed["east"], seed["y_m"] + range_m * seed["north"]
    for index in range(num_near):
        post = scene.posts[scratch["near"][index]]
        silent += (post["x_m"] - x_m) ** 2 + (post["y_m"] - y_m) ** 2 < (_SURE_RANGE * half_range_m) ** 2
    hushed = math.exp(-_SILENCE_HZ * min(span_s, LONG_S) * max(silent, 0))
    return float(range_m) if votes[best] * hushed > _LEAST_VOTES else 0.0


@kernel
def _gather_rays(scene: Scene, memory: Memory, rays: Ints, seed: Record, num_near: int, from_s: float) -> int:
    """Fill `rays` with the near arrays' loose reports that may meet a seed's ray, and return their number."""
    candidates, num_recent, num_alike, count = memory.scratch["candidates"], 0, 0, 0
    fetch_listeners(scene, memory, num_near, 1)
    fetch_timelines(scene, memory, num_near, from_s)
    for index in range(num_near):
        array = scene.posts[memory.scratch["near"][index]]["array"]
        listener = memory.listeners[array]
        for place in heard_between(
            memory, listener, math.inf if array == seed["array"] else from_s, math.inf
        ):
            serial = candidates[num_recent]["serial"] = serial_at(memory, place)
            num_recent = min(num_recent + (hold_on(memory, serial) == FREE), MAX_CANDIDATES - 1)
    for index in range(num_recent):
        fetch(at(memory.heard, candidates[index]["serial"]), 1)
    for index in range(num_recent):
        serial = candidates[num_alike]["serial"] = candidates[index]["serial"]
        other = at(memory.heard, serial)
        num_alike += (other["family"] == seed["family"]) & is_loose(other, serial, seed["frame"])
    reach_m = _MEETING * scene.laws["half_range_m"][seed["family"]]
    for index in range(num_alike):
        other = at(memory.heard, candidates[index]["serial"])
        if count < len(rays) and _may_meet(seed, other, reach_m):
            fetch(other, WHOLE_LINES)
            rays[count], count = other["serial"], count + 1
    return count


@kernel
def _may_meet(seed: Record, other: Record, reach_m: float) -> bool:
    """Return whether two rays cross within reach of both arrays, or run side by side or face to face."""
    x_m, y_m = other["x_m"] - seed["x_m"], other["y_m"] - seed["y_m"]
    sine = seed["east"] * other["north"] - seed["north"] * other["east"]
    beside_m = x_m * seed["north"] - y_m * seed["east"]
    if abs(sine) < _PARALLEL:
        return bool(abs(beside_m) < _PARALLEL * reach_m)
    return bool(
        0 < (x_m * other["north"] - y_m * other["east"]) / sine < reach_m and 0 < beside_m / sine < reach_m
    )


@kernel
def _vote(laws: Record, work: Record, seed: Record, other: Record) -> None:
    """Add, for each step, the odds that another report comes from a run there."""
    half_range_m = laws["half_range_m"][seed["family"]]
    worth = USUAL_HZ * laws["label_odds"][1, seed["family"]] / (chance_hz(laws, other) + other["lasting_hz"])
    blur = seed["bearing_var"] + (_GROWTH - 1) ** 2 / 12
    for step in range(STEPS):
        step_m = work["step_m"][step]
        x_m = seed["x_m"] + step_m * seed["east"] - other["x_m"]
        y_m = seed["y_m"] + step_m * seed["north"] - other["y_m"]
        range_m2 = x_m * x_m + y_m * y_m + 1.0
        chord2 = 2 - 2 * (x_m * other["east"] + y_m * other["north"]) / math.sqrt(range_m2)
        variance = other["bearing_var"] + blur * step_m * step_m / range_m2
        fading = 1 + (range_m2 / half_range_m**2) ** 2
        work["arrays_votes"][step] += worth * bearing_odds(chord2 / variance, variance) / fading


@kernel
def guess_sigma_m(seed: Record, range_m: float) -> float:
    """Return how far a guess at this range may be out."""
    return range_m * math.sqrt(seed["bearing_var"] + (_GROWTH - 1) ** 2 / 4)
