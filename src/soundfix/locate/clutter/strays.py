"""Where each array's stray reports come from: those that ended in no sound.

Crags and creaking trees stay where they are, so a report that points at one is more likely to be another
stray, and a report that points elsewhere is less. Bearings are in the array's own frame, which no
calibration changes. After a move or a turn the old ones fade.
"""

import math

from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import BEARING_BINS, NOBODY, Memory, at

# Each stray takes this share of the weight from those before it, so a few hundred are remembered.
_FADE = 0.005
# This many strays, and this share more, are imagined to have come from all round: a crag can be new.
_EVEN_STRAYS, _EVEN_SHARE = 30.0, 0.2
# A report may well be an echo if echoes were due at this share of its clutter's rate.
_LEAST_ECHO_SHARE = 0.5


@kernel
def _own_bearing(report: Record) -> float:
    """Return a report's bearing in bins, from 0 up to BEARING_BINS."""
    return (math.atan2(report["doa"][1], report["doa"][0]) / math.tau + 0.5) * BEARING_BINS


@kernel
def count_stray(listener: Record, heard: Record, report: Record) -> None:
    """Learn from a report that has had time to find its sound, if it has none."""
    if heard["track"] != NOBODY or not (heard["aimed"] and heard["usable"]):
        return
    if heard["lasting_hz"] > heard["clutter_hz"] or heard["district_surge_hz"] > heard["usual_hz"]:
        return
    strays, bearing = listener["strays"], _own_bearing(report)
    for index in range(BEARING_BINS):
        strays[index] *= 1 - _FADE
    listener["num_strays"] = listener["num_strays"] * (1 - _FADE) + 1
    below = int(bearing)
    strays[below % BEARING_BINS] += below + 1 - bearing
    strays[(below + 1) % BEARING_BINS] += bearing - below


@kernel
def forget_bearing(memory: Memory, heard: Record) -> None:
    """Halve what an array has learned of a report's bearing, unless it may well be an echo from a crag."""
    if heard["echo_hz"] > _LEAST_ECHO_SHARE * heard["clutter_hz"]:
        return
    listener, below = memory.listeners[heard["array"]], int(_own_bearing(at(memory.reports, heard["serial"])))
    for index in range(below, below + 2):
        listener["strays"][index % BEARING_BINS] /= 2
        listener["num_strays"] -= listener["strays"][index % BEARING_BINS]


@kernel
def stray_focus(listener: Record, report: Record) -> float:
    """Return how much more often strays come from an aimed report's bearing than from the average one."""
    strays, bearing = listener["strays"], _own_bearing(report)
    below = int(bearing)
    near = (below + 1 - bearing) * strays[below % BEARING_BINS]
    near += (bearing - below) * strays[(below + 1) % BEARING_BINS]
    even = _EVEN_STRAYS + _EVEN_SHARE * listener["num_strays"]
    return float((near * BEARING_BINS + even) / (listener["num_strays"] + even))
