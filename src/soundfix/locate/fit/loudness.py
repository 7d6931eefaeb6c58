"""Gives a shot that is heard only from afar a half range of its own.

The laws give one half range to all sounds of a kind, but a rifle beyond the rim may carry several times as
far as the shots that they were learned from. A louder shot must also reach every nearer array, so the silence
of those counts against it all the more. See journal/shots-beyond-the-rim.md.
"""

from soundfix.locate.associate.volleys import has_few_sounds
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import Memory, at
from soundfix.locate.state.scene import Scene
from soundfix.model.report import GUNSHOT_KIND
from soundfix.model.vectors import level_length

# A sound among the arrays has a hearer within 0.6 half ranges. A far one is never made to seem so near.
_MOST_NEARESTS = 1.6
# A shot with a hearer within the usual half range keeps that. It may gain this for each metre beyond.
_GROWTH = 3.0
_LONGEST_HALF_RANGE_M = 3500.0
_CALLED_SHARE = 0.7  # Detectors agree so well on a shot's label, and seldom on thunder's.
# Among many members this many over half will do, or a few late wrong labels would retract a located shot.
_CLEAR_MAJORITY = 1.5


@kernel
def allow_for_loudness(scene: Scene, memory: Memory, track: Record) -> None:
    """Raise a far shot's half range, which its kind has given it, to the mean range of its members."""
    nearest_m, usual_m = track["nearest_m"], track["half_range_m"]
    most_m = min(usual_m + _GROWTH * (nearest_m - usual_m), _MOST_NEARESTS * nearest_m, _LONGEST_HALF_RANGE_M)
    if track["kind"] != GUNSHOT_KIND or most_m <= usual_m or not has_few_sounds(scene):
        return
    mean_m, source = 0.0, track["source"]
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        mean_m += level_length(heard["x_m"] - source[0], heard["y_m"] - source[1]) / track["count"]
    least_shots = min(_CALLED_SHARE * track["count"], track["count"] / 2 + _CLEAR_MAJORITY)
    if _count_shots(memory, track) >= least_shots:
        track["half_range_m"] = max(usual_m, min(mean_m, most_m))


@kernel
def is_called_shot(memory: Memory, track: Record) -> bool:
    """Return whether the members of a track or of a front agree that it is a shot."""
    return bool(_count_shots(memory, track) >= _CALLED_SHARE * track["count"])


@kernel
def _count_shots(memory: Memory, track: Record) -> int:
    count = 0
    for k in range(track["count"]):
        count += at(memory.heard, track["members"][k])["kind"] == GUNSHOT_KIND
    return count
