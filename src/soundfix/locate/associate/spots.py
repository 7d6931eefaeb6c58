"""Tries a track that has no directions at the spots of the sounds just before and after it.

Times from one side hardly fix a range, so one or two echoes can draw most of a shot's reports to a place
100 m off, where they fit well. A robust fit never leaves such a place. The other shots of the same volley
show where else to start from.
"""

from soundfix.locate.associate.drafts import develop
from soundfix.locate.associate.evidence import count_aimed, neighbours
from soundfix.locate.fit.fuse import remove_member
from soundfix.locate.fit.measure import arrival
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.sources.onsets import FEWEST_AIMED
from soundfix.locate.state.memory import NOBODY, YOUNG, Memory, at
from soundfix.locate.state.scene import Scene
from soundfix.locate.state.timelines import (
    serial_at,
)
from soundfix.model.vectors import level_length

# A volley lasts about this long.
_VOLLEY_S = 5.0
# A fit finds its own way to a spot within the first distance. Beyond the second, few of its times would fit.
_NEAREST_M, _FARTHEST_M = 12.0, 400.0
# Reports of one sound agree this well on its time, though its spot is known only to some metres.
_AGREEING_S = 0.04
_MOST_SPOTS = 4


@kernel
def start_at_known_spots(scene: Scene, memory: Memory, track: Record) -> bool:
    """Return whether a sound at a known spot explains a track better. It is then the second draft."""
    if track["count"] <= 3 or count_aimed(memory, track) >= FEWEST_AIMED:
        return False
    trial, best_surplus, tried = memory.drafts[0], 0.0, 0
    for place in neighbours(scene, memory, track, _VOLLEY_S, _VOLLEY_S):
        serial = serial_at(memory, place)
        other = at(memory.tracks, serial)
        x_m, y_m = other["source"][0], other["source"][1]
        apart_m = level_length(x_m - track["source"][0], y_m - track["source"][1])
        known = other["serial"] == serial and other["count"] > YOUNG and other["frame"] == track["frame"]
        if not (known and _NEAREST_M < apart_m < _FARTHEST_M and tried < _MOST_SPOTS):
            continue
        memory.drafts[0] = track
        trial["serial"] = NOBODY
        _keep_agreeing(memory, trial, other)
        if trial["count"] < 3:
            continue
        surplus, tried = develop(scene, memory, trial, x_m, y_m), tried + 1
        if surplus > best_surplus:
            best_surplus, memory.drafts[1] = surplus, trial
    return best_surplus > 0


@kernel
def _keep_agreeing(memory: Memory, draft: Record, other: Record) -> None:
    """Keep the largest group of members that would be one sound from another track's spot."""
    best_s, most = 0.0, 0
    for k in range(draft["count"]):
        lag_s, count = _lag_s(memory, draft, k, other), 0
        for place in range(draft["count"]):
            count += abs(_lag_s(memory, draft, place, other) - lag_s) < _AGREEING_S
        if count > most:
            best_s, most = lag_s, count
    for k in range(draft["count"] - 1, -1, -1):
        if not abs(_lag_s(memory, draft, k, other) - best_s) < _AGREEING_S:
            remove_member(draft, k)


@kernel
def _lag_s(memory: Memory, draft: Record, place: int, other: Record) -> float:
    """Return how long after another track's sound a member came."""
    heard = at(memory.heard, draft["members"][place])
    return float(heard["time_s"] - arrival(other, heard)[1])
