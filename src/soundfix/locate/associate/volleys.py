"""Tells the shots of a volley apart where clocks are too vague for that, by the gaps between them.

An array hears every shot of a volley from one direction, and times the gaps on its own clock, which needs no
calibration. So the reports of one shot all follow their predecessors by the same gap, or by a longer one
where an array missed a shot. Those of the first shot have no predecessor. Without this, reports of several
shots fit a place that is hundreds of metres out. An array that heard only one of the shots has no gap, so a
vague fix that rests mostly on such arrays gets no line.

The rounds of automatic fire all have one gap, so each is timed from its array's first round instead. An
array that missed the first rounds has too short a time, which bars it only where clocks could mistake one
such round for the other.
"""

import math

from soundfix.locate.clutter.retriggers import FASTEST_FIRE_S
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import Memory, at
from soundfix.locate.state.scene import Scene
from soundfix.locate.state.timelines import (
    heard_between,
    serial_at,
)
from soundfix.model.report import GUNSHOT_KIND

VAGUE_SIGMA_M = 110.0
"""Sound travels about this far between two quick shots. A fix with a greater sigma cannot tell them apart."""
_UNJUDGED = 0.0  # the gap of a report or a track on a site that does not need this
_BUSIEST_HZ_PER_KM2 = 0.02  # Among more sounds than this, a report's predecessor is often a stranger.
_SHORTEST_GAP_S = 0.1  # A report that comes sooner is an echo, or follows a bullet's crack.
_LONGEST_GAP_S = 3.0
_RAPID_GAP_S = 0.35  # Automatic fire has shorter gaps than this, even where an array misses a round.
_ROUND_GAP_S = 0.22  # A burst has reports that are nearer than this, which few fingers manage.
_MACHINE_GAP_S = 0.15  # Vague clocks do not tell apart rounds that are nearer than this.
_BURST_PAUSE_S = 1.0  # An array keeps its count through missed rounds for this long.
_CONFUSED_S = 0.17  # Even vague clocks tell rounds apart that are further from each other than this.
_CADENCE_REPORTS = 8  # Other reports with the same gap are sought among so many of the last.
_AMONG = 0.6  # A sound among the arrays has a hearer within this many half ranges.
_ALOFT_SINE = 0.5  # Few arrays are so tilted that a gun seems higher than this, as near thunder does.
_ROUNDS_DB = 6.0  # A burst's rounds are this alike in level, which claps and the tails of sounds are not.
_ANY_ROUNDS_DB = 9.0  # Hardly any two of its rounds differ by more.
_UNLIKE_DB = 20.0  # One array hears the shots of one gun far more alike in level than this.
_SAME_WAY = 0.9  # Two directions from one source have at least this cosine, which is 26°.
_GAP_SLACK_S = 0.015  # Beyond the noise of the onsets, a shooter may take a step or two.
_SLIPPED_SHARE = 1 / 3  # Fewer members that seem to be of other shots may be echoes, and are outvoted.
# Gaps give away about half the members of another shot, so this share of a line may mean an even mixture.
# Its ellipse is then widened in full. With half this share it is not widened at all.
_MIXED_SHARE = 0.2
_FEWEST_IN_STEP = 4  # Neither thunder nor an engine gives so many arrays one gap, and neither do echoes.
# The odds that a report is of a track's shot, if it has the track's gap, a longer one or a shorter one.
_SAME_ODDS = 2.0
_LONGER_ODDS = 0.2
_SHORTER_ODDS = 0.01
_BEGAN_LATE_ODDS = 0.2  # The same if it is a round whose array would have had to miss the first few.


@kernel
def has_few_sounds(scene: Scene) -> bool:
    """Return whether sounds are too few to keep the clocks sharp, or to be often mixed up with each other."""
    return bool(scene.laws["sounds_hz_per_km2"] <= _BUSIEST_HZ_PER_KM2)


@kernel
def note_gap(scene: Scene, memory: Memory, heard: Record) -> None:
    """Set a new report's gap, which is infinite with no predecessor, and those of any that overtook it."""
    heard["gap_s"], heard["burst_s"], heard["is_round"] = _UNJUDGED, 0.0, False
    if not (scene.regions[heard["region"]]["by_receipts"] and has_few_sounds(scene)):
        return
    listener, time_s, heard["gap_s"] = memory.listeners[heard["array"]], heard["time_s"], math.inf
    for place in _around(memory, listener, heard):
        other = at(memory.heard, serial_at(memory, place))
        if may_be_two_shots(heard, other):
            gap_s = time_s - other["time_s"]
            later = heard if gap_s > 0 else other
            later["gap_s"] = min(later["gap_s"], abs(gap_s))


@kernel
def note_rounds(memory: Memory, new: Record) -> None:
    """Time a report that its array now remembers, and any that overtook it, from their burst's beginning."""
    if new["gap_s"] == _UNJUDGED:
        return
    listener = memory.listeners[new["array"]]
    for place in heard_between(memory, listener, new["time_s"], math.inf):
        heard = at(memory.heard, serial_at(memory, place))
        for before in heard_between(
            memory, listener, heard["time_s"] - _BURST_PAUSE_S, heard["time_s"] - FASTEST_FIRE_S
        ):
            other = at(memory.heard, serial_at(memory, before))
            if _may_be_two_rounds(heard, other):
                gap_s = heard["time_s"] - other["time_s"]
                heard["burst_s"] = max(heard["burst_s"], other["burst_s"] + gap_s)
                other["is_round"] |= other["burst_s"] > 0 and gap_s < _ROUND_GAP_S
                heard["is_round"] |= other["is_round"]
    # Only a third report shows that a gap too short for another shot was no echo's.
    for place in heard_between(memory, listener, new["time_s"] - _BURST_PAUSE_S, math.inf):
        heard = at(memory.heard, serial_at(memory, place))
        if heard["is_round"]:
            heard["gap_s"] = min(heard["gap_s"], _round_gap_s(memory, heard))


@kernel
def _round_gap_s(memory: Memory, heard: Record) -> float:
    """Return the time since the last report that may be an earlier round, or infinity."""
    listener, time_s, gap_s = memory.listeners[heard["array"]], heard["time_s"], math.inf
    for place in heard_between(memory, listener, time_s - _BURST_PAUSE_S, time_s - FASTEST_FIRE_S):
        other = at(memory.heard, serial_at(memory, place))
        if _may_be_two_rounds(heard, other):
            gap_s = time_s - other["time_s"]
    return gap_s


@kernel
def _may_be_two_rounds(heard: Record, other: Record) -> bool:
    is_unlike = abs(heard["cues"][1] - other["cues"][1]) > _ANY_ROUNDS_DB
    return bool(
        GUNSHOT_KIND in (heard["kind"], other["kind"]) and _point_alike(heard, other) and not is_unlike
    )


@kernel
def is_other_round(new: Record, other: Record) -> bool:
    """Return whether another array's report is a round of automatic fire that a new one is not of."""
    if new["gap_s"] == _UNJUDGED:
        return False
    return bool(other["is_round"] & (abs(other["burst_s"] - new["burst_s"]) > FASTEST_FIRE_S))


@kernel
def _telling_gap_s(track: Record, heard: Record) -> float:
    """Return the time by which a report is told from its array's reports of the volley's other shots."""
    return float(heard["burst_s"] if track["of_rounds"] and heard["burst_s"] > 0 else heard["gap_s"])


@kernel
def _began_late(track: Record, gap_s: float) -> bool:
    """Return whether a report is timed so far short of a track's round that its array missed the first."""
    return bool(track["of_rounds"] and track["gap_s"] - gap_s > _CONFUSED_S)


@kernel
def is_later_round(memory: Memory, heard: Record) -> bool:
    """Return whether a report follows another as in rapid fire, and so is no sign of any other noise."""
    if heard["kind"] != GUNSHOT_KIND or heard["toward_z"] > _ALOFT_SINE or heard["gap_s"] == _UNJUDGED:
        return False
    listener, time_s = memory.listeners[heard["array"]], heard["time_s"]
    for place in heard_between(memory, listener, time_s - _RAPID_GAP_S, time_s - FASTEST_FIRE_S):
        other = at(memory.heard, serial_at(memory, place))
        is_unlike = other["kind"] != GUNSHOT_KIND or abs(heard["cues"][1] - other["cues"][1]) > _ROUNDS_DB
        if (
            not is_unlike
            and _point_alike(heard, other)
            and _keeps_cadence(memory, heard, time_s - other["time_s"])
        ):
            return True
    return False


@kernel
def _keeps_cadence(memory: Memory, heard: Record, gap_s: float) -> bool:
    """Return whether another report has just had a report's gap, as thunder's seldom do."""
    for serial in range(heard["serial"] - _CADENCE_REPORTS, heard["serial"]):
        other = at(memory.heard, serial)
        misfit_s = min(abs(other["gap_s"] - gap_s), abs(other["burst_s"] - gap_s))
        if other["kind"] == GUNSHOT_KIND and misfit_s < _GAP_SLACK_S:
            return True
    return False


@kernel
def is_shot_among_arrays(track: Record) -> bool:
    """Return whether a track is labelled a shot, and lies where no front from afar would put it."""
    return bool(track["kind"] == GUNSHOT_KIND and track["nearest_m"] < _AMONG * track["half_range_m"])


@kernel
def _around(memory: Memory, listener: Record, heard: Record) -> range:
    return heard_between(memory, listener, heard["time_s"] - _LONGEST_GAP_S, heard["time_s"] + _LONGEST_GAP_S)


@kernel
def may_be_two_shots(heard: Record, other: Record) -> bool:
    """Return whether two reports of one array may be of one source, and are not of one shot."""
    if (
        heard["is_rumble"]
        or other["is_rumble"]
        or (heard["kind"] != other["kind"] and differ_in_level(heard, other))
    ):
        return False
    return bool(abs(heard["time_s"] - other["time_s"]) > _SHORTEST_GAP_S and _point_alike(heard, other))


@kernel
def _point_alike(heard: Record, other: Record) -> bool:
    return bool(heard["east"] * other["east"] + heard["north"] * other["north"] > _SAME_WAY)


@kernel
def differ_in_level(heard: Record, other: Record) -> bool:
    """Return whether two reports of one array have levels that one gun would not give."""
    return bool(abs(heard["cues"][1] - other["cues"][1]) > _UNLIKE_DB)


@kernel
def is_on_quiet_site(track: Record) -> bool:
    """Return whether a settled track is on a quiet site whose clocks rest on receipts."""
    return bool(track["gap_s"] != _UNJUDGED)


@kernel
def judge_gap(memory: Memory, track: Record) -> None:
    """Give a track the gap of one of its members that best explains those of all."""
    best_gap_s, best = _UNJUDGED, 0.0
    track["of_rounds"] = False
    if at(memory.heard, track["members"][0])["gap_s"] != _UNJUDGED:
        num_rounds = 0
        for k in range(track["count"]):
            num_rounds += at(memory.heard, track["members"][k])["is_round"]
        track["of_rounds"] = 2 * num_rounds > track["count"]
        for j in range(track["count"]):
            track["gap_s"], odds = _telling_gap_s(track, at(memory.heard, track["members"][j])), 1.0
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
            count += _is_same(track, _telling_gap_s(track, at(memory.heard, track["members"][k])))
    return count >= _FEWEST_IN_STEP


@kernel
def is_in_step(memory: Memory, track: Record, later_s: float) -> bool:
    """Return whether most of a track's members' arrays reported another shot this much later."""
    return bool(2 * _count_in_step(memory, track, later_s) > track["count"])


@kernel
def may_mix_shots(memory: Memory, track: Record) -> bool:
    """Return whether a track is of a volley, and its gaps do not show it to be one shot.

    The gaps show that if most of its members lie at the same time from another shot, earlier or later,
    unless many of them would fit the whole volley better as another of its shots.
    """
    if not is_on_quiet_site(track):
        return False
    num_in_step, num_slipped = _count_by_gaps(memory, track)
    return bool(0 < 2 * num_in_step <= track["count"] or num_slipped >= _SLIPPED_SHARE * track["count"])


@kernel
def allow_for_mixing(
    memory: Memory, line: Record, covariance: tuple[float, float, float]
) -> tuple[float, float, float]:
    """Return a line's covariance, widened as far as its members seem to be of different shots."""
    if not is_on_quiet_site(line):
        return covariance
    share = min(max(2 * _count_by_gaps(memory, line)[1] / (_MIXED_SHARE * line["count"]) - 1, 0.0), 1.0)
    added_m2, (xx, xy, yy) = (share * VAGUE_SIGMA_M) ** 2, covariance
    return xx + added_m2, xy, yy + added_m2


@kernel
def _count_by_gaps(memory: Memory, track: Record) -> tuple[int, int]:
    """Return the most members that lie at one time from another shot, and how many seem to be of others."""
    if track["of_rounds"]:
        # A steady burst fits itself at any shift, so only the time since its first round can tell.
        num_same = num_late = 0
        for k in range(track["count"]):
            gap_s = _telling_gap_s(track, at(memory.heard, track["members"][k]))
            num_same += _is_same(track, gap_s)
            num_late += _began_late(track, gap_s)
        return num_same, max(track["count"] - num_same - num_late, 0)
    most, most_shots, keenest = 0, 0, track["members"][0]
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        listener, num_shots = memory.listeners[heard["array"]], 0
        for place in _around(memory, listener, heard):
            other = at(memory.heard, serial_at(memory, place))
            if may_be_two_shots(heard, other):
                most = max(most, _count_in_step(memory, track, other["time_s"] - heard["time_s"]))
                num_shots += 1
        if num_shots > most_shots:
            most_shots, keenest = num_shots, track["members"][k]
    num_slipped = 0
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        num_slipped += _has_slipped(memory, heard, at(memory.heard, keenest), _slack_s(track))
    return most, num_slipped


@kernel
def _has_slipped(memory: Memory, heard: Record, model: Record, slack_s: float) -> bool:
    """Return whether two arrays share more shots if another report of the first is taken for the model's."""
    listener, num_shared = memory.listeners[heard["array"]], _count_shared(memory, heard, model, slack_s)
    for place in _around(memory, listener, heard):
        other = at(memory.heard, serial_at(memory, place))
        if may_be_two_shots(heard, other) and _count_shared(memory, other, model, slack_s) > num_shared:
            return True
    return False


@kernel
def _count_shared(memory: Memory, heard: Record, model: Record, slack_s: float) -> int:
    """Return how many other shots two arrays both reported, if these reports of theirs are of one."""
    listener, count = memory.listeners[model["array"]], 0
    for place in _around(memory, listener, model):
        other = at(memory.heard, serial_at(memory, place))
        if may_be_two_shots(model, other):
            count += _has_shot(memory, heard, other["time_s"] - model["time_s"], slack_s)
    return count


@kernel
def _count_in_step(memory: Memory, track: Record, later_s: float) -> int:
    """Return how many members' arrays reported another shot this much later."""
    count = 0
    for k in range(track["count"]):
        count += _has_shot(memory, at(memory.heard, track["members"][k]), later_s, _slack_s(track))
    return count


@kernel
def _has_shot(memory: Memory, heard: Record, later_s: float, slack_s: float) -> bool:
    """Return whether a report's array reported another shot this much later."""
    listener, due_s = memory.listeners[heard["array"]], heard["time_s"] + later_s
    for place in heard_between(memory, listener, due_s - slack_s, due_s + slack_s):
        if may_be_two_shots(heard, at(memory.heard, serial_at(memory, place))):
            return True
    return False


@kernel
def _slack_s(track: Record) -> float:
    return _GAP_SLACK_S + 3 * math.sqrt(track["onset_var"])


@kernel
def _is_same(track: Record, gap_s: float) -> bool:
    return bool(abs(gap_s - track["gap_s"]) < _slack_s(track))


@kernel
def gap_odds(track: Record, heard: Record) -> float:
    """Return the factor that a report's gap gives to the odds that it is of a track's shot."""
    if not is_on_quiet_site(track):
        return 1.0
    own_s, gap_s = track["gap_s"], _telling_gap_s(track, heard)
    if gap_s == _UNJUDGED or min(own_s, gap_s) == math.inf:
        return 1.0
    same = _is_same(track, gap_s)
    if not same and _began_late(track, gap_s):
        # At no cost, a track at a wrong place would take from each array whichever round fitted there.
        return _BEGAN_LATE_ODDS if heard["gap_s"] < _MACHINE_GAP_S and not heard["aimed"] else 1.0
    if not same and (gap_s < own_s or (track["of_rounds"] and heard["is_round"])):
        return _SHORTER_ODDS
    # Neighbours miss the same shots. With bearings, those reports would make a second track of their own.
    if heard["aimed"]:
        return 1.0
    return _SAME_ODDS if same else _LONGER_ODDS
