"""Tells the mirror image of a shot on a quiet site, such as a rock face gives.

All the arrays before a face hear its echo together, so their number says nothing against it. But an image is
made at the very moment of its sound, and lies behind the face, so every array is nearer to the sound itself.
A second gun would have to fire at that same moment, from beyond all the arrays that hear it. Among many
sounds that does happen, so a busy site weighs images only by their odds: see evidence.py.
"""

import math

from soundfix.locate.associate.evidence import could_be_image, neighbours, shared_members
from soundfix.locate.associate.volleys import is_on_quiet_site
from soundfix.locate.fit.measure import arrival
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import Memory, at
from soundfix.locate.state.scene import Scene
from soundfix.locate.state.timelines import (
    serial_at,
)

_LONGEST_DETOUR_S = 5.0
# Two fits are of one moment if they are within so many sigmas, but no less and no more than these times.
_SIGMAS, _LEAST_LAG_S, _MOST_LAG_S = 3.0, 0.08, 0.5
_LEAST_DETOUR_M = 30.0  # A detector is still deaf for an echo that has gone less far out of its way.
_BEHIND_SHARE = 0.8  # The rest of an image's reports may be strangers.


@kernel
def is_image(scene: Scene, memory: Memory, track: Record) -> bool:
    """Return whether a fitted track is the image of another, which has at least as many reports."""
    if not is_on_quiet_site(track):
        return False
    for place in neighbours(scene, memory, track, _LONGEST_DETOUR_S, 0.0):
        serial = serial_at(memory, place)
        other = at(memory.tracks, serial)
        if (
            other["serial"] != serial
            or not could_be_image(track, other)
            or shared_members(memory, track, serial)
        ):
            continue
        slack_s = _SIGMAS * math.sqrt(track["covariance"][3, 3] + other["covariance"][3, 3])
        is_simultaneous = abs(track["source"][3] - other["source"][3]) < min(
            max(slack_s, _LEAST_LAG_S), _MOST_LAG_S
        )
        if is_simultaneous and _lies_behind(memory, track, other):
            return True
    return False


@kernel
def _lies_behind(memory: Memory, track: Record, other: Record) -> bool:
    count = 0
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        count += arrival(track, heard)[0] > arrival(other, heard)[0] + _LEAST_DETOUR_M
    return bool(count >= _BEHIND_SHARE * track["count"])
