"""What a chorus means for the sounds that are located in it.

A surge is a chorus when most of its reports come from perches. Unlike raindrops, singers are real, and two
arrays often hear the same one. So a third report that fits by chance makes a track far more often than the
rates of single strays foretell. A song that three arrays do hear may be published. But it swells slowly, and
its onsets are far less sure than its label suggests.
"""

from soundfix.locate.kernel import Record, kernel
from soundfix.locate.marks import is_surging, perch_share
from soundfix.locate.measure import arrival, detection
from soundfix.locate.memory import Memory, at
from soundfix.locate.scene import Scene

# Dripping twigs are under half of the reports of rain, and perches two thirds or more of a chorus's.
_CHORUS_PERCH_SHARES = (0.45, 0.6)
# A bird has sung a few times from its perch after this long, and no chorus gives an array more than this.
_WAKING_S, _LOUDEST_HZ = 40.0, 1.5
# Detectors disagree by about this much on when a song or a call begins.
_SONG_ONSET_SIGMA_S = 0.045
# No song carries much farther than this share of the way that other sounds do.
_SONG_CARRY = 0.5
# The songs' own ellipses must hold too, so a sound gets a song's if its ranges are this much in favour.
_PLAUSIBLE = 0.02
# A track with no more reports than this may be a song, or a song's two and a stranger.
_FEW = 4
# That is likelier than a member's gain says by these log odds, since a gain takes the others to be right.
_PAIR_ODDS = 4.0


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
    if not (is_in_surge(memory, track) or is_surging(scene, memory.desk)):
        return 0.0
    least, sure = _CHORUS_PERCH_SHARES
    return min(max((perch_share(memory.desk["marks"]) - least) / (sure - least), 0.0), 1.0)


@kernel
def song_share(scene: Scene, memory: Memory, track: Record) -> float:
    """Return how far a fitted track must be treated as a song, from 0 to 1."""
    weight = chorus(scene, memory, track)
    return weight * _near_enough(scene, memory, track) if weight else 0.0


@kernel
def _near_enough(scene: Scene, memory: Memory, track: Record) -> float:
    """Return how plausibly a song could have reached the track's members, from 0 to 1."""
    if track["count"] > 2 * _FEW:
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
    desk, first = memory.desk, at(memory.heard, track["members"][0])
    young = desk["now_s"] - desk["marks"]["calm_s"] < _WAKING_S and first["district_surge_hz"] < _LOUDEST_HZ
    return bool(young and (is_in_surge(memory, track) or is_surging(scene, desk)))


@kernel
def song_doubts(scene: Scene, memory: Memory, track: Record) -> tuple[float, float]:
    """Return what an ellipse must add to the variance of each onset, and take from each member's gain."""
    waking = may_be_waking(scene, memory, track)
    share = _near_enough(scene, memory, track) if waking else song_share(scene, memory, track)
    return share * _SONG_ONSET_SIGMA_S**2, share * _PAIR_ODDS if track["count"] <= _FEW else 0.0
