"""The extent of a bang that may be lightning striking the ground.

The foot of a stroke is a real bang. But its channel is crooked, and each array hears the nearest part of it
first. A point fits their onsets well, and lies some tens of metres from any part of the channel.
"""

import math

from soundfix.locate.clutter.durations import is_drawn_out
from soundfix.locate.fit.measure import arrival, compare
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.sources.plane_waves import apart_from_front_s
from soundfix.locate.state.memory import NOBODY, Memory, at
from soundfix.locate.state.scene import Scene, by_range

# The sigma, on each axis, of how far the fix of a stroke lies from its channel.
_EXTENT_M = 20.0
# This many reports may each be from another bend, and fit a place hundreds of metres from any, by this sigma.
_FEW, _FEW_EXTENT_M = 4, 130.0
# They are held back from this sureness that they are too loud, since a stranger lowers their mean level.
_LIKELY = 0.5
_RELIABILITY, _LEVEL = range(2)  # their places among the cues
# A stroke is some 20 dB louder than a shot. Its extent comes in between these excesses over the law of
# levels, or between these numbers of that law's sigmas if they are more.
_LOUD_DB, _LOUD_SIGMAS = (9.0, 14.0), (1.6, 2.5)
# Thunder rolls for longer than this, even from close by.
_LEAST_ROLL_S = 1.0
# Two things hint at one for this long after a front. The fix lies up the channel, which leans by about this
# slope from over the canopy. Or it carries far: the nearest member is so many half ranges off.
_STORM_S = 300.0
_LEAN, _CANOPY_M = 0.6, 12.0
_FAR_HALF_RANGES = (0.6, 1.0)
# With no levels the extent comes in between these sums of `_hints`, in a storm and outside one.
# One sound in ten has more than 2.4, one in a hundred more than 3.6, and so do five strokes in six.
_HINTS_IN_STORM, _HINTS_IN_CALM = (2.4, 3.8), (3.2, 4.6)
# One height or one onset that is wild counts for no more than this many sigmas.
_MOST_SIGMAS = 3.0


@kernel
def stroke_var(scene: Scene, memory: Memory, track: Record) -> float:
    """Return what a fitted track's variance must gain on each axis, in case it is lightning."""
    share, stormy = _sureness(scene.laws, memory, track), apart_from_front_s(memory, track) < _STORM_S
    if track["count"] <= _FEW and share > _LIKELY:
        return _FEW_EXTENT_M**2
    if scene.laws["learned"] and track["count"] > _FEW and not _is_measured(memory, track):
        least, sure = _HINTS_IN_STORM if stormy else _HINTS_IN_CALM
        share = max(share, (_hints(scene.laws, memory, track) - least) / (sure - least))
    if stormy:
        near, far = _FAR_HALF_RANGES
        by_reach = (track["nearest_m"] / track["half_range_m"] - near) / (far - near)
        share = max(share, by_reach, _LEAN * (track["source"][2] - track["ground_m"] - _CANOPY_M) / _EXTENT_M)
    return float((_EXTENT_M * min(share, 1.0)) ** 2)


@kernel
def may_be_part_of_stroke(scene: Scene, memory: Memory, track: Record, young: bool) -> bool:
    """Return whether a fitted track has too few reports for a point that is far louder or longer than a shot.

    Outside a storm it gets its first line once it is no longer `young`, since it may be a blast that few
    arrays are near.
    """
    doubted = young or track["number"] != NOBODY or apart_from_front_s(memory, track) < _STORM_S
    return bool(doubted and track["count"] <= _FEW and _sureness(scene.laws, memory, track) > _LIKELY)


@kernel
def _sureness(laws: Record, memory: Memory, track: Record) -> float:
    """Return how surely the members' levels or durations are no sound's of the forest, from 0 to 1."""
    rolling = 0
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        if at(memory.reports, heard["serial"])["duration_s"] > _LEAST_ROLL_S:
            if is_drawn_out(memory, heard, heard["family"]):
                rolling += is_drawn_out(memory, heard, track["family"])
            elif heard["family"] != track["family"]:
                # Most arrays may call a saw a shot, so another label that suits its length counts against.
                rolling -= 1
    return 1.0 if 2 * rolling > track["count"] else _loudness(laws, memory, track)


@kernel
def _is_measured(memory: Memory, track: Record) -> bool:
    """Return whether most members have a level, which would show a stroke far better than any hint."""
    count = 0
    for k in range(track["count"]):
        count += not math.isnan(at(memory.heard, track["members"][k])["cues"][_LEVEL])
    return bool(2 * count > track["count"])


@kernel
def _hints(laws: Record, memory: Memory, track: Record) -> float:
    """Return the sum of three weak signs of a stroke, each of which scatters by about 1 among shots.

    Its directions are too reliable for their ranges, it is fitted above the ground, and no point quite fits
    its onsets.
    """
    reliable, misfit, count = 0.0, 0.0, track["count"]
    for k in range(count):
        heard = at(memory.heard, track["members"][k])
        seen = compare(laws, track, heard)
        misfit += min(seen.time.residual**2 / seen.time.variance, _MOST_SIGMAS**2) / count
        if heard["aimed"] and not math.isnan(heard["cues"][_RELIABILITY]):
            relative_range = seen.range_m / (track["half_range_m"] * heard["range_scale"])
            excess = heard["cues"][_RELIABILITY] - by_range(laws["cue_mean"][_RELIABILITY], relative_range)
            reliable += excess / by_range(laws["cue_sigma"][_RELIABILITY], relative_range) / math.sqrt(count)
    high = (track["source"][2] - track["ground_m"]) / math.sqrt(track["ground_var"])
    return float(reliable + misfit + min(max(high, 0.0), _MOST_SIGMAS))


@kernel
def _loudness(laws: Record, memory: Memory, track: Record) -> float:
    """Return how surely the members' levels are too high for a sound of the forest, from 0 to 1."""
    count, excess_db, sigma_db = 0, 0.0, 0.0
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        if not math.isnan(heard["cues"][_LEVEL]):
            relative_range = arrival(track, heard)[0] / (track["half_range_m"] * heard["range_scale"])
            excess_db += heard["cues"][_LEVEL] - by_range(laws["cue_mean"][_LEVEL], relative_range)
            count, sigma_db = count + 1, sigma_db + by_range(laws["cue_sigma"][_LEVEL], relative_range)
    if count < 3:
        return 0.0
    least_db = max(_LOUD_DB[0], _LOUD_SIGMAS[0] * sigma_db / count)
    sure_db = max(_LOUD_DB[1], _LOUD_SIGMAS[1] * sigma_db / count)
    return min(max((excess_db / count - least_db) / (sure_db - least_db), 0.0), 1.0)
