"""How often sounds are being made near each array, and how far they are carrying.

Both are learned from the tracks that close. Each is credited to its nearest array, and an array's district
is pooled. Rain shortens the range at once, so what is learned in a surge is kept apart from the rest.
"""

import math

from soundfix.locate.clutter.singers import song_share
from soundfix.locate.fit.measure import arrival
from soundfix.locate.kernels.ahead import POOLED_LINES, fetch_listeners
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import CALM_CARRY, CARRIES, Memory, at, is_listening
from soundfix.locate.state.scene import ARRAYS_PER_CELL, Scene, by_range

# The second is a tenth of the first. A busy district has a few dozen sounds in the shorter.
_LONG_S, _SHORT_S = 200.0, 20.0
# The rate over the longer span is worth this many sounds against the shorter's, and so is the calibration's.
_PRIOR_SOUNDS = 2.0
# However long a forest has been quiet, the next sound must still be found.
_LEAST_ACTIVITY = 0.02
# A track is credited when it closes, about this long after its sound.
_CLOSING_S = 4.0
_STALE_S = 2.0
# The chance of each of CARRIES in calm weather and in a surge, and the sounds that it is worth.
_USUAL_CARRY = ((0.80, 0.06, 0.10, 0.03, 0.01), (0.30, 0.20, 0.20, 0.20, 0.10))
_CARRY_PRIOR_SOUNDS = (12.0, 3.0)
_CARRY_S = 60.0
# The weather can turn at any moment, so the sounds of the past count as no more than this many.
_MOST_CARRY_SOUNDS = 20.0
# Half the sounds are found that this many arrays hear on average. A ghost must not stand for many sounds, so
# no smaller share than the second is allowed for.
_HEARERS_TO_FIND, _LEAST_FOUND_SHARE = 4.0, 0.3
# How far reliability and level are first taken to follow the reach, what that is worth in squared sigmas of
# change, and the most that they may be found to.
_USUAL_MASKING, _MASKING_PRIOR, _MOST_MASKING = (1.0, 0.3), 3.0, 2.0
# It is learned from the last few hundred reports whose reach was under this.
_MASKING_KEPT, _MASKED_REACH = 0.997, 0.92


@kernel
def note_sound(scene: Scene, memory: Memory, track: Record) -> None:
    """Credit a track that is closing. The chances of its carries must be in `scratch`."""
    now_s, listener = memory.scratch["now_s"], memory.listeners[scene.placements[track["placement"]]["array"]]
    real = (1 - song_share(scene, memory, track)) / (1 + math.exp(-track["odds"]))
    age_s, listener["sounded_s"] = now_s - listener["sounded_s"], now_s
    long, short = _fading(age_s)
    kept, sounds = math.exp(-age_s / _CARRY_S), 0.0
    for k in range(len(CARRIES)):
        for weather in range(2):
            listener["carried"][weather, k] *= kept
        credit = real * memory.scratch["carry_chances"][k]
        if listener["surging"]:
            credit /= _found_share(scene.laws, listener, CARRIES[k] * track["half_range_m"])
        listener["carried"][int(listener["surging"]), k] += credit
        sounds += credit
    listener["sounds"][0] = listener["sounds"][0] * long + sounds
    listener["sounds"][1] = listener["sounds"][1] * short + sounds
    for k in range(track["count"]):
        _learn_masking(scene.laws, memory.scratch, track, at(memory.heard, track["members"][k]), real)


@kernel
def _found_share(laws: Record, listener: Record, half_range_m: float) -> float:
    """Return about the share of the sounds with this range that are found. Each stands for the rest too."""
    awake = max(1 - listener["district_hz"] * listener["dead_s"], 0.0)
    hearers = awake * math.pi * half_range_m**2 * ARRAYS_PER_CELL / laws["cell_m"] ** 2
    return float(max(hearers**3 / (hearers**3 + _HEARERS_TO_FIND**3), _LEAST_FOUND_SHARE))


@kernel
def _learn_masking(laws: Record, scratch: Record, track: Record, heard: Record, weight: float) -> None:
    """Regress a member's cues on what they would be if they followed the reach wholly.

    A reliability falls as the noise rises. A level need not, but may be measured from the noise.
    """
    if heard["reach"] > _MASKED_REACH:
        return
    relative_range = arrival(track, heard)[0] / (track["half_range_m"] * heard["range_scale"])
    for cue in range(2):
        if not math.isnan(heard["cues"][cue]):
            means, sigma = laws["cue_mean"][cue], by_range(laws["cue_sigma"][cue], relative_range)
            usual, sums = by_range(means, relative_range), scratch["masking"][cue]
            change = (by_range(means, relative_range / heard["reach"]) - usual) / sigma
            sums[0] = sums[0] * _MASKING_KEPT + weight * change * (heard["cues"][cue] - usual) / sigma
            sums[1] = sums[1] * _MASKING_KEPT + weight * change**2


@kernel
def stretch_cues(scratch: Record, heard: Record) -> None:
    """Set how much farther off than it is a report's sound would seem by each cue, given its reach."""
    for cue in range(2):
        sums, stretch = scratch["masking"][cue], 1.0
        if heard["reach"] < 1:
            following = (sums[0] + _MASKING_PRIOR * _USUAL_MASKING[cue]) / (sums[1] + _MASKING_PRIOR)
            stretch = heard["reach"] ** -min(max(following, -_MOST_MASKING), _MOST_MASKING)
        heard["cue_stretch"][cue] = stretch


@kernel
def _fading(age_s: float) -> tuple[float, float]:
    long = math.exp(-min(max(age_s, 0.0) / _LONG_S, 50.0))
    return long, long**10


@kernel
def pool_activity(scene: Scene, memory: Memory, own: Record, surging: bool) -> None:
    """Set an array's `activity`, `carry` and `reach` from its district, whose posts are in `scratch`."""
    scratch, carry, weather = memory.scratch, own["carry"], int(surging)
    now_s = scratch["now_s"]
    if now_s - own["activity_s"] < _STALE_S and surging == own["surging"]:
        return
    own["activity_s"], own["surging"] = now_s, surging
    fetch_listeners(scene, memory, scratch["num_near"], POOLED_LINES)
    for k in range(len(CARRIES)):
        carry[k] = 0.0
    long, short, long_s, short_s = 0.0, 0.0, 0.0, 0.0
    for index in range(scratch["num_near"]):
        listener = memory.listeners[scene.posts[scratch["near"][index]]["array"]]
        if not is_listening(listener):
            continue
        unwatched = _fading(now_s - listener["listening_s"] - _CLOSING_S)
        long_s, short_s = long_s + (1 - unwatched[0]) * _LONG_S, short_s + (1 - unwatched[1]) * _SHORT_S
        if listener["sounds"][0]:
            kept = _fading(now_s - listener["sounded_s"])
            long, short = long + kept[0] * listener["sounds"][0], short + kept[1] * listener["sounds"][1]
            carried = math.exp((listener["sounded_s"] - now_s) / _CARRY_S)
            for k in range(len(CARRIES)):
                carry[k] += carried * listener["carried"][weather, k]
    # A sound has two forerunners, so this is the usual rate of the sounds that are nearest to one array.
    usual_hz = scene.laws["forerunner_hz"] / 2
    activity = (long + _PRIOR_SOUNDS) / (usual_hz * long_s + _PRIOR_SOUNDS)
    activity = (short + _PRIOR_SOUNDS) / (usual_hz * short_s + _PRIOR_SOUNDS / activity)
    # A batch may hold only part of what was heard, or be read with a rough map, and so seem quiet.
    own["activity"] = max(activity, _LEAST_ACTIVITY if scratch["streaming"] or surging else 1.0)
    _blend_carry(own, weather)


@kernel
def _blend_carry(own: Record, weather: int) -> None:
    """Turn the district's sounds of each carry into chances, and set the reach that they imply."""
    carry, sounds, log_mean = own["carry"], 0.0, 0.0
    for k in range(len(CARRIES)):
        sounds += carry[k]
    worth, prior = min(sounds, _MOST_CARRY_SOUNDS), _CARRY_PRIOR_SOUNDS[weather]
    for k in range(len(CARRIES)):
        seen = carry[k] * worth / sounds if sounds else 0.0
        carry[k] = (seen + prior * _USUAL_CARRY[weather][k]) / (worth + prior)
        log_mean += carry[k] * math.log(CARRIES[k])
    own["reach"] = min(math.exp(log_mean) / CALM_CARRY, 1.0)
