"""What a chorus means for the sounds that are located in it.

A surge is a chorus when most of its reports come from perches. Unlike raindrops, singers are real, and two
arrays often hear the same one. So a third report that fits by chance makes a track far more often than the
rates of single strays foretell. A song that three arrays do hear may be published: see `songs.py`.
"""

from soundfix.locate.clutter.clutter_features import (
    CHORUS_PERCH_SHARES,
    DOWNPOUR_HZ,
    is_learned_chorus,
    is_surging,
    marks_for,
    perch_share,
)
from soundfix.locate.fit.measure import arrival, detection
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import Memory, at
from soundfix.locate.state.scene import Scene

# A bird has sung a few times from its perch after this long.
_WAKING_S = 40.0
# No song carries much farther than this share of the way that other sounds do.
_SONG_CARRY = 0.5
# Songs must not pass for activity, so a sound counts as one if its ranges are this much in favour.
_PLAUSIBLE = 0.02
# A label is common with over the first share of a surge, and rare with under the second of the sounds.
_COMMON_SHARE, _RARE_SHARE = 0.2, 0.02
# No more arrays than this hear a song.
MOST_HEARERS = 8


@kernel
def is_in_surge(memory: Memory, track: Record) -> bool:
    """Return whether the districts of most of the track's members had a surge."""
    surging = 0
    for k in range(track["count"]):
        surging += at(memory.heard, track["members"][k])["district_surge_hz"] > 0
    return bool(2 * surging > track["count"])


@kernel
def chorus(scene: Scene, memory: Memory, track: Record) -> float:
    """Return how surely the track is in a chorus, from 0 to 1. Where it is thin, no district may show it."""
    first = at(memory.heard, track["members"][0])
    marks, lull = marks_for(memory.scratch, first), first["lull"]
    surging = is_in_surge(memory, track) or is_surging(scene, memory.scratch)
    if not (surging or is_learned_chorus(marks, lull * scene.laws["clutter_hz"])):
        return 0.0
    least, sure = CHORUS_PERCH_SHARES
    return min(max((perch_share(marks) - least) / (sure - least), 0.0), 1.0)


@kernel
def is_singers_label(scene: Scene, memory: Memory, family: int) -> bool:
    """Return whether a label is common in the surge, though hardly any located sound has borne it.

    The laws take such a label for rare by chance too, so a few perches that line up would pass for a run.
    """
    marks = memory.scratch["marks"]
    common = marks["labels"][family] > _COMMON_SHARE * marks["total"]
    return bool(common and scene.laws["kind_share"][family] < _RARE_SHARE)


@kernel
def song_share(scene: Scene, memory: Memory, track: Record) -> float:
    """Return how far a fitted track must be treated as a song, from 0 to 1."""
    weight = chorus(scene, memory, track)
    return weight * _near_enough(scene, memory, track) if weight else 0.0


@kernel
def _near_enough(scene: Scene, memory: Memory, track: Record) -> float:
    """Return how plausibly a song could have reached the track's members, from 0 to 1."""
    if track["count"] > MOST_HEARERS:
        return 0.0
    ratio, least = 1.0, 1.0
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        relative_range = arrival(track, heard)[0] / (track["half_range_m"] * heard["range_scale"])
        fading = detection(scene.laws, relative_range / _SONG_CARRY) / detection(scene.laws, relative_range)
        ratio, least = ratio * fading, min(least, fading)
    # The farthest member may be a stranger.
    return min(ratio / least / _PLAUSIBLE, 1.0)


@kernel
def may_be_waking(scene: Scene, memory: Memory, track: Record) -> bool:
    """Return whether the track is in a surge that is too young to have shown whether it has perches."""
    scratch, first = memory.scratch, at(memory.heard, track["members"][0])
    young = (
        scratch["now_s"] - scratch["marks"]["calm_s"] < _WAKING_S and first["district_surge_hz"] < DOWNPOUR_HZ
    )
    return bool(young and (is_in_surge(memory, track) or is_surging(scene, scratch)))
