"""Shares out the reports of sounds that overlap, all at once. It builds drafts, and changes no track.

Reports that join one by one mix two sounds that are a few metres and milliseconds apart, and no single
report can undo that. So they are dealt to two sources in several ways, and each deal is improved by turns:
fit both, and move each report to the one that explains it better.
"""

import math

from soundfix.locate.associate.drafts import gain_by_joining
from soundfix.locate.associate.evidence import (
    agreement,
    find_due_witnesses,
    neighbours,
    pass_verdict,
    place_of_array,
)
from soundfix.locate.fit.compared import compare_members
from soundfix.locate.fit.fuse import fit, weigh_members
from soundfix.locate.fit.measure import compare
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import BEST_DEAL, DEAL, MAX_MEMBERS, NOBODY, Memory, at
from soundfix.locate.state.scene import Scene
from soundfix.locate.state.timelines import (
    serial_at,
)
from soundfix.model.vectors import level_length

# An array reports the sound that reaches it first, so two sounds tend to have a side of the ground each.
# A deal starts from one of this many lines through the source, or from the tracks as they are.
_LINES, _AS_HELD = 4, -1
_NEITHER = -1
# No position comes from fewer reports.
_LEAST_SIDE = 3
# By now nearly every deal has settled.
_ROUNDS = 2
# Sounds share no reports if they are farther apart than this, in time and time of travel together.
_OVERLAP_S = 0.4
# In log odds. Two tracks are dealt anew if a member of one would lose less than the first in the other, and
# the deal is taken if it gains the second.
_CONTESTED, _BETTER = 2.5, 0.5
# The mean cost of an honest error of time, in log odds.
_USUAL_MISFIT = 0.5


@kernel
def find_overlap(scene: Scene, memory: Memory, track: Record) -> int:
    """Return the serial of the nearest track that contests this one's reports, or NOBODY."""
    nearest, least_s, source = NOBODY, _OVERLAP_S, track["source"]
    for place in neighbours(scene, memory, track, _OVERLAP_S, _OVERLAP_S):
        serial = serial_at(memory, place)
        other = at(memory.tracks, serial)
        if other["serial"] != serial or serial == track["serial"] or other["count"] < _LEAST_SIDE:
            continue
        apart_m = level_length(other["source"][0] - source[0], other["source"][1] - source[1])
        apart_s = apart_m / track["speed_mps"] + abs(other["source"][3] - source[3])
        if apart_s < least_s and (
            _covets(scene, memory, track, other) or _covets(scene, memory, other, track)
        ):
            nearest, least_s = serial, apart_s
    return nearest


@kernel
def _covets(scene: Scene, memory: Memory, track: Record, other: Record) -> bool:
    for k in range(other["count"]):
        heard = at(memory.heard, other["members"][k])
        if gain_by_joining(scene.laws, track, heard) > other["gains"][k] - _CONTESTED:
            return True
    return False


@kernel
def is_strained(scene: Scene, memory: Memory, track: Record) -> bool:
    """Return whether curing a fitted track's misfits of time and label could pay for a second sound.

    It is asked only once the track has most of its reports.
    """
    if track["count"] < 2 * _LEAST_SIDE or memory.scratch["now_s"] < track["fading_s"]:
        return False
    laws, family = scene.laws, track["family"]
    dof, mislabelling = laws["time_dof"], math.log(laws["label_worth"])
    strain = math.log(track["sounds_hz_per_m2"]) + track["log_volume"]
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        time = compare(laws, track, heard).time
        strain += (dof + 1) / 2 * math.log1p(time.residual**2 / time.variance / dof) - _USUAL_MISFIT
        strain += mislabelling * ((heard["family"] != family) - laws["wrong_label_share"])
    return bool(strain > 0)


@kernel
def deal_anew(scene: Scene, memory: Memory, track: Record, other: Record) -> bool:
    """Return whether two tracks' reports, or one's if it is given twice, are better shared another way.

    The two sources are then the best deal, and began as copies of the tracks.
    """
    pool, sides, count = memory.scratch["pool"], memory.scratch["sides"], 0
    paired, found = other["serial"] != track["serial"], False
    to_beat = _BETTER if paired else scene.options["split_odds"]
    for side in range(1 + paired):
        draft, memory.drafts[DEAL] = memory.drafts[DEAL], other if side else track
        fit(scene, memory, draft)
        to_beat += _support(scene, memory, draft, agreement(scene, memory, draft))
        for k in range(draft["count"]):
            pool[count] = draft["members"][k]
            count += 1
    for way in range(_AS_HELD if paired else 0, _LINES):
        for k in range(count):
            sides[k] = _first_side(track, at(memory.heard, pool[k]), way)
        first, second = memory.drafts[DEAL], memory.drafts[DEAL + 1]
        memory.drafts[DEAL], memory.drafts[DEAL + 1] = track, other
        if not _improve(scene, memory, count):
            continue
        agreed = (_agreement_anew(scene, memory, first), _agreement_anew(scene, memory, second))
        # Silence can only lower the odds.
        if agreed[0] + agreed[1] > to_beat:
            support = _support(scene, memory, first, agreed[0]) + _support(scene, memory, second, agreed[1])
            if support > to_beat:
                to_beat, found = support, True
                memory.drafts[BEST_DEAL], memory.drafts[BEST_DEAL + 1] = first, second
    return found


@kernel
def _support(scene: Scene, memory: Memory, draft: Record, agreed: float) -> float:
    find_due_witnesses(scene, memory, draft)
    pass_verdict(scene, memory, draft, agreed)
    return float(draft["support"])


@kernel
def _first_side(track: Record, heard: Record, way: int) -> bool:
    if way == _AS_HELD:
        return bool(heard["track"] != track["serial"])
    east_m, north_m = heard["x_m"] - track["source"][0], heard["y_m"] - track["source"][1]
    return bool(east_m * math.cos(math.pi * way / _LINES) > north_m * math.sin(math.pi * way / _LINES))


@kernel
def _agreement_anew(scene: Scene, memory: Memory, draft: Record) -> float:
    compare_members(scene, memory, draft)
    return agreement(scene, memory, draft)


@kernel
def _improve(scene: Scene, memory: Memory, count: int) -> bool:
    """Fit the deal, moving the pool's reports between rounds. Return whether it has two sounds."""
    for rounds_left in range(_ROUNDS, -1, -1):
        if not _hand_out(memory, count):
            return False
        for side in range(2):
            fit(scene, memory, memory.drafts[DEAL + side])
            weigh_members(scene, memory, memory.drafts[DEAL + side])
        if not (rounds_left and _move_reports(scene, memory, count)):
            break
    return True


@kernel
def _hand_out(memory: Memory, count: int) -> bool:
    """Deal the pool, with an array's two reports on opposite sides. Return whether each side has three."""
    pool, sides = memory.scratch["pool"], memory.scratch["sides"]
    memory.drafts[DEAL]["count"] = memory.drafts[DEAL + 1]["count"] = 0
    for k in range(count):
        if sides[k] == _NEITHER:
            continue
        draft = memory.drafts[DEAL + sides[k]]
        if place_of_array(memory, draft, at(memory.heard, pool[k])["array"]) < draft["count"]:
            sides[k] = 1 - sides[k]
            draft = memory.drafts[DEAL + sides[k]]
        if draft["count"] == MAX_MEMBERS:
            return False
        draft["members"][draft["count"]] = pool[k]
        draft["count"] += 1
    return bool(min(memory.drafts[DEAL]["count"], memory.drafts[DEAL + 1]["count"]) >= _LEAST_SIDE)


@kernel
def _move_reports(scene: Scene, memory: Memory, count: int) -> bool:
    """Give each report the side that explains it better, if either does. Return whether any has moved."""
    pool, sides = memory.scratch["pool"], memory.scratch["sides"]
    first, second = memory.drafts[DEAL], memory.drafts[DEAL + 1]
    moved, in_first, in_second = False, 0, 0
    for k in range(count):
        heard, side = at(memory.heard, pool[k]), sides[k]
        by_first = first["gains"][in_first] if side == 0 else gain_by_joining(scene.laws, first, heard)
        by_second = second["gains"][in_second] if side == 1 else gain_by_joining(scene.laws, second, heard)
        in_first, in_second = in_first + (side == 0), in_second + (side == 1)
        if side == _NEITHER or memory.drafts[DEAL + side]["count"] > _LEAST_SIDE:
            explained = max(by_first, by_second) >= scene.options["leave_odds"]
            sides[k] = int(by_second > by_first) if explained else _NEITHER
            moved |= sides[k] != side
    return moved
