"""Tells a bird that three arrays happen to hear from the sounds that the noise laws were learned on.

It is a real sound, and may be published. But it swells slowly, so its onsets are far less sure than its label
suggests. It is known by its reports, which each point at one of their array's perches and sound like a song.
"""

from soundfix.locate.kernel import Record, kernel
from soundfix.locate.measure import arrival, cue_density
from soundfix.locate.memory import Memory, at

# Detectors disagree by about this much on when a song or a call begins.
_SONG_ONSET_SIGMA_S = 0.04
# How many of a surge's sounds are songs is learned from the last hundred or so. Before those, this many are
# imagined to have been other sounds, and songs.
_KEPT, _FIRST_OTHERS, _FIRST_SONGS = 0.99, 10.0, 1.0
# This share of songs come from a perch that their array has not heard lately.
_NEW_PERCH_SHARE = 0.2
# A sound that is this likely to be a song would alone use up the 5% of misses, so it is taken for one.
_LIKELY = 0.3


@kernel
def song_chance(laws: Record, memory: Memory, track: Record) -> float:
    """Return the chance that a track whose kind has been judged is one of a surge's own singers."""
    if not _is_in_surge(memory, track):
        return 0.0
    odds = (memory.desk["songs"][1] + _FIRST_SONGS) / (memory.desk["songs"][0] + _FIRST_OTHERS)
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        if not heard["surge_hz"]:
            odds *= _NEW_PERCH_SHARE
            continue
        relative_range = arrival(track, heard)[0] / (track["half_range_m"] * heard["range_scale"])
        odds *= heard["perch_focus"] + _NEW_PERCH_SHARE
        odds *= heard["surge_cue"] / cue_density(laws, heard, relative_range)
    return float(odds / (1 + odds))


@kernel
def note_song(memory: Memory, track: Record) -> None:
    """Count a track that is closing toward how common songs are."""
    if _is_in_surge(memory, track):
        songs = memory.desk["songs"]
        songs[0], songs[1] = _KEPT * songs[0] + 1 - track["song"], _KEPT * songs[1] + track["song"]


@kernel
def _is_in_surge(memory: Memory, track: Record) -> bool:
    """Return whether the districts of most of the track's members had a surge."""
    surging = 0
    for k in range(track["count"]):
        surging += at(memory.heard, track["members"][k])["district_surge_hz"] > 0
    return bool(2 * surging > track["count"])


@kernel
def song_var(chance: float) -> float:
    """Return what to add to the variance of the onsets of a sound that is this likely to be a song."""
    return _SONG_ONSET_SIGMA_S**2 * min(chance / _LIKELY, 1.0) ** 2
