"""Drafts: would-be tracks, which are fitted and judged without changing any track or report."""

from soundfix.locate.associate.evidence import (
    agreement,
    count_aimed,
    find_due_witnesses,
    neighbours,
    pass_verdict,
    place_of_array,
    shared_members,
    window_s,
)
from soundfix.locate.fit.fuse import fit, fit_roughly, fold_in, remove_member, start, weigh_members
from soundfix.locate.fit.measure import arrival, compare, foreseen, log_odds
from soundfix.locate.kernels.ahead import WHOLE_LINES
from soundfix.locate.kernels.cache import fetch
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import MAX_MEMBERS, NOBODY, YOUNG, Memory, at
from soundfix.locate.state.scene import Scene
from soundfix.locate.state.timelines import (
    heard_between,
    serial_at,
)

# A triple whose own agreement is this far short of a birth is not worth gathering for. Times alone say
# little until there are more than three, so each report without a direction earns it more patience.
_HOPE, _HOPE_PER_BLIND = 1.0, 4.0
# Two tracks would otherwise trade a report back and forth.
_STEAL_MARGIN = 1.5
# A union pays that margin once more than either track does. This much of it is given back.
_UNION_FAVOUR = 0.5
# Two views of one sound, each from a few reports of which one is wrong, lie within this of each other.
_TWIN_M, _TWIN_S, _TWIN_SIGMAS = 100.0, 0.3, 3


@kernel
def is_readable(heard: Record, serial: int, frame: int) -> bool:
    return bool((heard["serial"] == serial) & heard["usable"] & (heard["frame"] == frame))


@kernel
def gain_by_joining(laws: Record, track: Record, heard: Record) -> float:
    return log_odds(laws, track, heard, foreseen(track, compare(laws, track, heard)))


@kernel
def best_report(scene: Scene, memory: Memory, track: Record, post: Record) -> tuple[int, float]:
    """Return the report that a witness outside the track could add to it, or NOBODY, and its gain."""
    listener, arrival_s = memory.listeners[post["array"]], arrival(track, post)[1]
    span_s = window_s(track, listener)
    best, best_gain = NOBODY, scene.options["join_odds"]
    places = heard_between(memory, listener, arrival_s - span_s, arrival_s + span_s)
    for place in places:
        fetch(at(memory.heard, serial_at(memory, place)), WHOLE_LINES)
    if (
        not len(places)
        or track["count"] == MAX_MEMBERS
        or place_of_array(memory, track, post["array"]) < track["count"]
    ):
        return best, best_gain
    for place in places:
        serial = serial_at(memory, place)
        heard = at(memory.heard, serial)
        if is_readable(heard, serial, track["frame"]):
            gain = gain_by_joining(scene.laws, track, heard)
            # A draft pays for what it takes from a young track when it is judged as a whole.
            open_to_it = track["serial"] == NOBODY and at(memory.tracks, heard["track"])["count"] <= YOUNG
            if gain > best_gain and (
                heard["track"] == NOBODY or open_to_it or gain > heard["gain"] + _STEAL_MARGIN
            ):
                best, best_gain = serial, gain
    return best, best_gain


@kernel
def develop(scene: Scene, memory: Memory, draft: Record, x_m: float, y_m: float) -> float:
    """Fit a draft from a start, gather for it and judge it. Return by how much it earns a birth."""
    options = scene.options
    start(scene, memory, draft, x_m, y_m)
    fit_roughly(scene, memory, draft)
    hope = _HOPE + _HOPE_PER_BLIND * (draft["count"] - count_aimed(memory, draft))
    if not agreement(scene, memory, draft) - _price(memory, draft) > options["birth_odds"] - hope:
        return 0.0
    find_due_witnesses(scene, memory, draft)
    for index in range(memory.scratch["num_near"]):
        serial, gain = best_report(scene, memory, draft, scene.posts[memory.scratch["near"][index]])
        if serial != NOBODY:
            fold_in(scene.laws, draft, at(memory.heard, serial), gain)
    if draft["count"] < 3 and not memory.degraded[draft["region"]]:
        return 0.0
    weakest = _prune(scene, memory, draft)
    if draft["count"] > 2 and not draft["gains"][weakest] >= options["leave_odds"]:
        return 0.0
    pass_verdict(scene, memory, draft, agreement(scene, memory, draft))
    price = _price(memory, draft)
    if not draft["odds"] > options["birth_odds"]:
        return 0.0
    return float(draft["support"] - (price if price else options["birth_odds"]))


@kernel
def _prune(scene: Scene, memory: Memory, draft: Record) -> int:
    """Fit a draft and shed the members that would not have joined it. Return the place of the weakest."""
    while True:
        fit(scene, memory, draft)
        weakest = weigh_members(scene, memory, draft)
        if draft["count"] <= 3 or not draft["gains"][weakest] < scene.options["join_odds"]:
            return weakest
        remove_member(draft, weakest)


@kernel
def _price(memory: Memory, draft: Record) -> float:
    """Return the log odds that other tracks would lose to the draft, with a margin if there are any."""
    price = 0.0
    for k in range(draft["count"]):
        heard = at(memory.heard, draft["members"][k])
        if heard["track"] != NOBODY:
            owner, taken = at(memory.tracks, heard["track"]), shared_members(memory, draft, heard["track"])
            whole = max(owner["support"], 0.0) / taken
            ends = owner["count"] - taken < 2 + (owner["number"] != NOBODY) or 2 * taken > owner["count"]
            price += whole if ends else min(max(heard["gain"], 0.0), whole)
            price += _STEAL_MARGIN / taken
    return price


@kernel
def absorb_twin(scene: Scene, memory: Memory) -> bool:
    """Join the second draft with a track beside it if one sound explains both better, and say so."""
    union, draft = memory.drafts[0], memory.drafts[1]
    reach_m2 = _TWIN_M**2 + _TWIN_SIGMAS**2 * (draft["covariance"][0, 0] + draft["covariance"][1, 1])
    for place in neighbours(scene, memory, draft, 2 * _TWIN_S, 2 * _TWIN_S):
        serial = serial_at(memory, place)
        other = at(memory.tracks, serial)
        if other["serial"] != serial or 2 * shared_members(memory, draft, serial) > other["count"]:
            continue
        apart_m2 = (draft["source"][0] - other["source"][0]) ** 2 + (
            draft["source"][1] - other["source"][1]
        ) ** 2
        if apart_m2 > reach_m2 or abs(draft["source"][3] - other["source"][3]) > _TWIN_S:
            continue
        if 2 * count_clashes(memory, draft, other) > min(draft["count"], other["count"]):
            continue
        # Either may be the truer view, and a robust fit does not stray far from where it starts.
        for base, rest in ((draft, other), (other, draft)):
            if _unite(scene, memory, base, rest) and _surplus(memory, union) + _UNION_FAVOUR > max(
                _surplus(memory, draft), 0.0
            ):
                memory.drafts[1] = union
                return True
    return False


@kernel
def _surplus(memory: Memory, draft: Record) -> float:
    """Return what the draft adds to the tracks that there are already."""
    return float(draft["support"] - _price(memory, draft))


@kernel
def count_clashes(memory: Memory, track: Record, other: Record) -> int:
    """Return how many arrays gave one report to each, which shows two sounds."""
    clashes = 0
    for k in range(track["count"]):
        place = place_of_array(memory, other, at(memory.heard, track["members"][k])["array"])
        clashes += place < other["count"] and other["members"][place] != track["members"][k]
    return clashes


@kernel
def _unite(scene: Scene, memory: Memory, base: Record, rest: Record) -> bool:
    """Make the first draft from both, and judge it. Return whether it keeps most of each."""
    union = memory.drafts[0]
    memory.drafts[0] = base
    union["serial"] = NOBODY
    for k in range(rest["count"]):
        heard = at(memory.heard, rest["members"][k])
        if union["count"] < MAX_MEMBERS and place_of_array(memory, union, heard["array"]) == union["count"]:
            fold_in(scene.laws, union, heard, 0.0)
    _prune(scene, memory, union)
    if 2 * _common(union, base) < base["count"] or 2 * _common(union, rest) < rest["count"]:
        return False
    find_due_witnesses(scene, memory, union)
    pass_verdict(scene, memory, union, agreement(scene, memory, union))
    return True


@kernel
def _common(track: Record, other: Record) -> int:
    common = 0
    for k in range(other["count"]):
        common += holds(track, other["members"][k])
    return common


@kernel
def holds(track: Record, serial: int) -> bool:
    found = False
    for k in range(track["count"]):
        found |= track["members"][k] == serial
    return found
