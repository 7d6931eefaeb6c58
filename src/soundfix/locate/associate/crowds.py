"""Crowds: camps or whole districts where sounds follow each other so fast that their reports mix.

Three reports of three sounds from one camp agree on a place nearly as well as those of one sound do, and
what its bangs leave unexplained points to it just as a running saw's reports would. A track's odds are taken
report by report and know neither, so both are judged by how many sounds have lately been located there.
"""

import math

from soundfix.locate.associate.evidence import find_nearby, nearest_listener
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import NOBODY, Memory, at
from soundfix.locate.state.scene import Scene
from soundfix.locate.state.timelines import (
    heard_between,
)

LONE_HZ = 0.4
"""One gun or one revving saw makes sounds at up to this rate, and they do not overlap each other."""
FIRST_CHECK_S = 0.12
"""Most true tracks have had a fourth report by now, and the silence around a false one begins to tell."""
_LATELY_S = 10.0
# Sounds that are spread over a district begin to trade reports at this rate. Fernmoor's peak is 0.5.
_BUSY_HZ_PER_KM2 = 1.25
# Where arrays make many strays, whole tracks begin to be mixtures at this rate of sounds.
_MIXING_HZ_PER_KM2 = 0.8
# This many strays a second from each array are many. A mixture needs two, so it falls with their square.
_MANY_STRAYS_HZ = 0.25
# A fix from the reports of several sounds of a camp lies within this distance of it.
_MIXED_M = 200.0
# The log odds more that a first line needs for each unit of crowding. A mixture is seldom surer than that.
# The second is asked after a short wait. The last stops only the likeliest mixtures, and is asked where the
# wait would make the sound late.
_FIRST_ODDS, _CHECKED_ODDS, _HURRIED_ODDS = 5.0, 3.0, 2.0
_OVERLAP_S = 0.25  # Two sounds that reach the arrays within this time of each other can trade reports.
# By this age most true tracks have another report, and most mixtures have lost theirs to the true sounds.
_SHORT_WAIT_S, _LONGEST_WAIT_S = 0.11, 0.23  # They end just before a track's first check, and its second.
# A sound is promised within 2 s. This leaves room for the error of its time, and for the way to the feed.
_IN_TIME_S, _LATE_S = 1.95, 2.0


@kernel
def crowd_hz(scene: Scene, memory: Memory, track: Record, radius_m: float) -> float:
    """Return the rate at which other sounds have lately been located within this distance of a track."""
    count = 0
    for index in range(find_nearby(scene, memory, track, (_LATELY_S, 0.0), radius_m**2)):
        serial = memory.scratch["nearby"][index]
        other = at(memory.tracks, serial)
        count += other["serial"] == serial and other["number"] not in (NOBODY, track["number"])
    return count / _LATELY_S


@kernel
def crowding(scene: Scene, memory: Memory, track: Record) -> float:
    """Return the log of how many times too busy a track's spot is, or its district if that is more."""
    # The calibrator judges arrays by a batch's ellipses, and on a wrong map sounds trade reports sooner.
    busy_hz_per_km2 = _BUSY_HZ_PER_KM2 if memory.scratch["streaming"] else _MIXING_HZ_PER_KM2
    busy = _district_hz_per_km2(scene, memory, track) / busy_hz_per_km2
    return max(_mixing(scene, memory, track), math.log(max(busy, 1.0)))


@kernel
def _mixing(scene: Scene, memory: Memory, track: Record) -> float:
    """Return the part of the crowding that makes false tracks. A busy district with few strays has none."""
    strays = min(nearest_listener(scene, memory, track)["district_hz"] / _MANY_STRAYS_HZ, 1.0)
    district = strays**2 * _district_hz_per_km2(scene, memory, track) / _MIXING_HZ_PER_KM2
    return math.log(max(crowd_hz(scene, memory, track, _MIXED_M) / LONE_HZ, district, 1.0))


@kernel
def _district_hz_per_km2(scene: Scene, memory: Memory, track: Record) -> float:
    return float(nearest_listener(scene, memory, track)["activity"] * scene.laws["sounds_hz_per_km2"])


@kernel
def is_hurried(memory: Memory, track: Record) -> bool:
    """Return whether a track's sound is still in time, but would be late by its next check."""
    now_s = memory.scratch["now_s"]
    next_check_s = max(now_s - track["born_s"], FIRST_CHECK_S)
    return bool(_IN_TIME_S - next_check_s < now_s - track["source"][3] < _LATE_S)


@kernel
def may_be_mixture(scene: Scene, memory: Memory, track: Record) -> bool:
    """Return whether a young track may well be made of several sounds, and should wait for more reports."""
    age_s = memory.scratch["now_s"] - track["born_s"]
    if not memory.scratch["streaming"] or age_s >= _LONGEST_WAIT_S:
        return False
    more = (
        _HURRIED_ODDS
        if is_hurried(memory, track)
        else _FIRST_ODDS
        if age_s < _SHORT_WAIT_S
        else _CHECKED_ODDS
    )
    more *= _mixing(scene, memory, track)
    return bool(more and track["odds"] < scene.options["publish_odds"] + more)


@kernel
def are_doubled(memory: Memory, track: Record) -> bool:
    """Return whether half of the members' arrays have reported twice at once, as for two guns together."""
    count = 0
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        listener, time_s = memory.listeners[heard["array"]], heard["time_s"]
        count += len(heard_between(memory, listener, time_s - _OVERLAP_S, time_s + _OVERLAP_S)) > 1
    return bool(2 * count >= track["count"])
