"""Tells the shots of a volley apart where clocks are too vague for that, by the gaps between them.

An array hears every shot of a volley from one direction, and times the gaps on its own clock, which needs no
calibration. So the reports of one shot all follow their predecessors by the same gap, or by a longer one
where an array missed a shot. Those of the first shot have no predecessor. Without this, reports of several
shots fit a place that is hundreds of metres out.
"""

import math

from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import RECENT, Memory, at, heard_between
from soundfix.locate.state.scene import Scene

_UNJUDGED = 0.0  # the gap of a report or a track on a site that does not need this
_BUSIEST_HZ_PER_KM2 = 0.02  # Among more sounds than this, a report's predecessor is often a stranger.
_SHORTEST_GAP_S = 0.1  # A report that comes sooner is an echo, or follows a bullet's crack.
_LONGEST_GAP_S = 3.0
_SAME_WAY = 0.9  # Two directions from one source have at least this cosine, which is 26°.
_GAP_SLACK_S = 0.015  # Beyond the noise of the onsets, a shooter may take a step or two.
_FEWEST_IN_STEP = 4  # Neither thunder nor an engine gives so many arrays one gap, and neither do echoes.
# The odds that a report is of a track's shot, if it has the track's gap, a longer one or a shorter one.
_SAME_ODDS = 2.0
_LONGER_ODDS = 0.2
_SHORTER_ODDS = 0.01


@kernel
def note_gap(scene: Scene, memory: Memory, heard: Record) -> None:
    """Set a new report's gap, which is infinite with no predecessor, and those of any that overtook it."""
    heard["gap_s"] = _UNJUDGED
    if (
        not scene.regions[heard["region"]]["by_receipts"]
        or scene.laws["sounds_hz_per_km2"] > _BUSIEST_HZ_PER_KM2
    ):
        return
    listener, time_s, heard["gap_s"] = memory.listeners[heard["array"]], heard["time_s"], math.inf
    for place in heard_between(listener, time_s - _LONGEST_GAP_S, time_s + _LONGEST_GAP_S):
        other = at(memory.heard, listener["heard"][place % RECENT])
        gap_s = time_s - other["time_s"]
        cosine = heard["east"] * other["east"] + heard["north"] * other["north"]
        if abs(gap_s) > _SHORTEST_GAP_S and cosine > _SAME_WAY:
            later = heard if gap_s > 0 else other
            later["gap_s"] = min(later["gap_s"], abs(gap_s))


@kernel
def is_on_quiet_site(track: Record) -> bool:
    """Return whether a settled track is on a quiet site whose clocks rest on receipts."""
    return bool(track["gap_s"] != _UNJUDGED)


@kernel
def judge_gap(memory: Memory, track: Record) -> None:
    """Give a track the gap of one of its members that best explains those of all."""
    best_gap_s, best = _UNJUDGED, 0.0
    if at(memory.heard, track["members"][0])["gap_s"] != _UNJUDGED:
        for j in range(track["count"]):
            track["gap_s"], odds = at(memory.heard, track["members"][j])["gap_s"], 1.0
            for k in range(track["count"]):
                odds *= gap_odds(track, at(memory.heard, track["members"][k]))
            if odds > best:
                best_gap_s, best = track["gap_s"], odds
    track["gap_s"] = best_gap_s


@kernel
def is_next_shot(memory: Memory, track: Record) -> bool:
    """Return whether enough members share a track's gap to show that it is a shot."""
    count = 0
    if _UNJUDGED < track["gap_s"] < math.inf:
        for k in range(track["count"]):
            count += _is_same(track, at(memory.heard, track["members"][k])["gap_s"])
    return count >= _FEWEST_IN_STEP


@kernel
def _is_same(track: Record, gap_s: float) -> bool:
    return bool(abs(gap_s - track["gap_s"]) < _GAP_SLACK_S + 3 * math.sqrt(track["onset_var"]))


@kernel
def gap_odds(track: Record, heard: Record) -> float:
    """Return the factor that a report's gap gives to the odds that it is of a track's shot."""
    own_s, gap_s = track["gap_s"], heard["gap_s"]
    if own_s == _UNJUDGED or gap_s == _UNJUDGED or min(own_s, gap_s) == math.inf:
        return 1.0
    same = _is_same(track, gap_s)
    if not same and gap_s < own_s:
        return _SHORTER_ODDS
    # Neighbours miss the same shots. With bearings, those reports would make a second track of their own.
    if heard["aimed"]:
        return 1.0
    return _SAME_ODDS if same else _LONGER_ODDS
