"""Tries a track as two sounds. It builds drafts, and changes no track.

An array is deaf for a moment after a report. Two sounds made together therefore share the arrays between
them, each taking those that it reaches first, and one source between the two fits them all tolerably.
"""

import math

from soundfix.locate.drafts import gain_by_joining
from soundfix.locate.evidence import agreement, find_witnesses, pass_verdict
from soundfix.locate.fuse import fit, remove_member, weigh_members
from soundfix.locate.kernel import Record, kernel
from soundfix.locate.measure import compare
from soundfix.locate.memory import NOBODY, Memory, at
from soundfix.locate.scene import Scene

# The members are first divided by label, by lateness, and by each of this many lines through the source.
_BY_LABEL, _BY_LATENESS, _LINES = -2, -1, 4
_ROUNDS = 4


@kernel
def split(scene: Scene, memory: Memory, track: Record) -> bool:
    """Return whether two sounds explain the track better. They are then the last two drafts, larger first."""
    if track["count"] < 6 or _strain(scene, memory, track) < scene.options["x_strain"]:
        return False
    one, other = memory.drafts[0], memory.drafts[1]
    find_witnesses(scene, memory, track)
    pass_verdict(scene, memory, track, agreement(scene, memory, track))
    best, found = track["support"] + scene.options["x_split"], False
    for way in range(_BY_LABEL, _LINES):
        _divide(scene, memory, track, way)
        if not _sort_out(scene, memory, one, other):
            continue
        agreed, other_agreed = agreement(scene, memory, one), agreement(scene, memory, other)
        if agreed + other_agreed < best:
            continue
        pass_verdict(scene, memory, one, agreed)
        pass_verdict(scene, memory, other, other_agreed)
        support = one["support"] + other["support"]
        if support > best and min(one["odds"], other["odds"]) > scene.options["publish_odds"]:
            best, found, larger = support, True, int(other["count"] > one["count"])
            memory.drafts[2], memory.drafts[3] = memory.drafts[larger], memory.drafts[1 - larger]
    return found


@kernel
def _strain(scene: Scene, memory: Memory, track: Record) -> float:
    """Return the log odds that the members' times and labels lose against a perfect fit, less the usual."""
    strain = 0.0
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        time = compare(scene.laws, track, heard).time
        strain += 2.5 * math.log1p(min(time.residual**2 / time.variance, 16.0) / 4) - scene.options["x_usual"]
        strain += (heard["family"] != track["family"]) * 2 - 2 * scene.laws["wrong_label_share"]
    return strain


@kernel
def _divide(scene: Scene, memory: Memory, track: Record, way: int) -> None:
    """Share the track's members between the first two drafts."""
    for side in range(2):
        memory.drafts[side] = track
        memory.drafts[side]["serial"], memory.drafts[side]["count"] = NOBODY, 0
    east, north = math.cos(math.pi * way / _LINES), math.sin(math.pi * way / _LINES)
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        time = compare(scene.laws, track, heard).time
        if way == _BY_LABEL:
            apart = heard["family"] != track["family"]
        elif way == _BY_LATENESS:
            apart = time.residual > 0.5 * math.sqrt(time.variance)
        else:
            apart = time.slopes[0] * east + time.slopes[1] * north > 0
        _append(memory.drafts[int(apart)], heard["serial"], 0.0)


@kernel
def _append(draft: Record, serial: int, gain: float) -> None:
    draft["members"][draft["count"]], draft["gains"][draft["count"]] = serial, gain
    draft["count"] += 1


@kernel
def _sort_out(scene: Scene, memory: Memory, one: Record, other: Record) -> bool:
    """Fit both, and move reports to the one that explains them better. Return whether both keep three."""
    for rounds_left in range(_ROUNDS, -1, -1):
        if min(one["count"], other["count"]) < 2 + (not rounds_left):
            return False
        for draft in (one, other):
            fit(scene, memory, draft)
            weigh_members(scene, memory, draft)
        count, other_count = one["count"], other["count"]
        if not rounds_left:
            break
        moved = _hand_over(scene, memory, one, count, other)
        if not moved + _hand_over(scene, memory, other, other_count, one):
            break
    return bool(min(one["count"], other["count"]) >= 3)


@kernel
def _hand_over(scene: Scene, memory: Memory, giver: Record, count: int, taker: Record) -> int:
    """Move those of the giver's first `count` members that suit the taker better, and return how many."""
    moved = 0
    for k in range(count - 1, -1, -1):
        gain = gain_by_joining(scene.laws, taker, at(memory.heard, giver["members"][k]))
        if gain > giver["gains"][k]:
            _append(taker, giver["members"][k], gain)
            remove_member(giver, k)
            moved += 1
    return moved
