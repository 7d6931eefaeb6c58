"""Holds back a bang of a few reports while an aircraft or thunder is being heard about it.

Such a source gives a district thousands of reports, with nearly parallel rays and echoes from all round.
Sooner or later two of them and a stranger fit a place on the ground, a kilometre or more from any sound.
Their odds are never high, and most fall once the arrays that should have heard it have stayed silent.
"""

import math

from soundfix.locate.crowds import is_hurried
from soundfix.locate.fronts import is_in_rumble, is_part_of_rumble
from soundfix.locate.kernel import Record, kernel
from soundfix.locate.memory import RECENT, Memory, at, heard_between
from soundfix.locate.runs.lines import aircraft_hz
from soundfix.locate.runs.listen import is_loose
from soundfix.locate.scene import REACH, Scene, find_near
from soundfix.locate.strokes import may_be_part_of_stroke

# The log odds that a track needs, while it is young and once it has waited. The number of such false tracks
# falls by a factor of e for about each 1.3. Their odds allow for a source that is known, but not for one that
# shows only as parallel rays, so that calls for more.
_KNOWN_ODDS, _PARALLEL_ODDS = (6.5, 4.5), (9.0, 6.0)
# Under a known source that is a few sounds in a hundred, so they wait only for the nearest arrays' word.
_KNOWN_WAIT_S = 0.45
# More onsets than this hardly agree by chance.
_MOST_BY_CHANCE = 7
# An aircraft matters where the members' arrays report it this often between them.
_LEAST_AIRCRAFT_HZ = 0.03
# Neighbours see a source a kilometre off within this angle of each other, errors included.
_PARALLEL_RAD = 0.4
_PARALLEL_COSINE = math.cos(_PARALLEL_RAD)
# A source that is not yet known shows in this span, at this many of the nearest arrays. Chance gives one.
_SPAN_S, _DISTRICT_ARRAYS, _LEAST_PARALLEL = 3.0, 24, 3.5
# In a surge of this rate chance gives that many too, as it does the opposite way. There a track that has
# waited is held only by what they have beyond this many times those.
_RAIN_HZ, _OPPOSITE_FACTOR = 0.3, 3.0


@kernel
def may_be_sky(scene: Scene, memory: Memory, track: Record) -> bool:
    """Return whether a judged track is too weak for a line, given what is being heard from the sky."""
    if track["count"] >= 3 and is_part_of_rumble(memory, track):
        return True
    if not 3 <= track["count"] <= _MOST_BY_CHANCE:
        return False
    options, desk = scene.options, memory.desk
    age_s = desk["now_s"] - track["born_s"] if desk["streaming"] else math.inf
    young = age_s < options["patience_s"]
    if may_be_part_of_stroke(scene, memory, track, young):
        return True
    waiting = age_s < _KNOWN_WAIT_S and not is_hurried(memory, track)
    if track["odds"] < _KNOWN_ODDS[0 if waiting else 1] and (
        is_in_rumble(memory, track) or aircraft_hz(memory, track) > _LEAST_AIRCRAFT_HZ
    ):
        return True
    weak = track["odds"] < _PARALLEL_ODDS[0 if young else 1]
    if weak and _points_afar(scene, memory, track, young):
        return True
    return bool(track["odds"] < _PARALLEL_ODDS[1] and _leans_on_far_source(scene, memory, track))


@kernel
def _leans_on_far_source(scene: Scene, memory: Memory, track: Record) -> bool:
    """Return whether more neighbours point as one member does, beyond chance, than the track has log odds.

    One report from the sky will do for a false track, since the others may be its echoes or badly aimed.
    """
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        if heard["aimed"] and heard["district_surge_hz"] < _RAIN_HZ:
            strays = (scene.laws["clutter_hz"] + heard["district_surge_hz"]) * _SPAN_S * _DISTRICT_ARRAYS
            chance = strays * _PARALLEL_RAD / math.pi
            beyond = _count_pointing(scene, memory, heard, 1.0) - _OPPOSITE_FACTOR * chance
            if beyond > max(track["odds"], scene.options["publish_odds"]):
                return True
    return False


@kernel
def _points_afar(scene: Scene, memory: Memory, track: Record, young: bool) -> bool:
    """Return whether two members point the same way, as the loose reports of several neighbours do."""
    for k in range(track["count"]):
        heard, paired = at(memory.heard, track["members"][k]), False
        for place in range(k):
            paired |= _cosine(heard, at(memory.heard, track["members"][place])) > _PARALLEL_COSINE
        if not paired:
            continue
        count = _count_pointing(scene, memory, heard, 1.0)
        if not young and heard["district_surge_hz"] > _RAIN_HZ:
            count -= _OPPOSITE_FACTOR * _count_pointing(scene, memory, heard, -1.0)
        if count > _LEAST_PARALLEL:
            return True
    return False


@kernel
def _cosine(heard: Record, other: Record) -> float:
    """Return that of the angle between two reports' bearings, or 0 if either has none."""
    aimed = heard["aimed"] and other["aimed"]
    return float(heard["east"] * other["east"] + heard["north"] * other["north"]) if aimed else 0.0


@kernel
def _count_pointing(scene: Scene, memory: Memory, heard: Record, sign: float) -> float:
    """Return how many arrays near a report have lately pointed its way, or the opposite, echoes aside."""
    desk, radii_m = memory.desk, (0.0, REACH * scene.laws["typical_half_range_m"])
    point = desk["point"]
    point[0], point[1], point[3] = heard["x_m"], heard["y_m"], heard["time_s"]
    desk["num_near"] = find_near(scene, heard["frame"], point, _DISTRICT_ARRAYS, radii_m, desk["near"])
    count = 0.0
    for index in range(desk["num_near"]):
        listener, most = memory.listeners[scene.posts[desk["near"][index]]["array"]], 0.0
        for place in heard_between(listener, heard["time_s"] - _SPAN_S, math.inf):
            serial = listener["heard"][place % RECENT]
            other = at(memory.heard, serial)
            if is_loose(other, serial, heard["frame"]) and sign * _cosine(heard, other) > _PARALLEL_COSINE:
                rate_hz = other["clutter_hz"] + other["lasting_hz"]
                most = max(most, rate_hz / (rate_hz + other["echo_hz"]))
        count += most
    return count
