"""Searches for a new sound that would explain a report. It builds drafts, and changes no track.

The report and two partners from near arrays suggest a start. The best few starts are fitted, gather the
other reports that they explain, and are judged by their odds less what they would take from other tracks.
"""

import math

from soundfix.locate.associate.budget import DRAFT_WORK, START_WORK, TRIPLE_WORK, can_afford, pay
from soundfix.locate.associate.drafts import WIDEST_WINDOW_S, YOUNG, absorb_twin, develop, holds, is_readable
from soundfix.locate.associate.heights import pair_slant_var_m2
from soundfix.locate.associate.merit import Triple, find_fourth, weigh_pair, weigh_start
from soundfix.locate.associate.starts import (
    can_share_sound,
    count_astray,
    cross_rays,
    cross_times,
    directions_agree,
    distance_m,
    timing_var_m2,
)
from soundfix.locate.associate.volleys import is_other_round
from soundfix.locate.kernels.ahead import (
    NEWEST_REPORTS,
    PAIRED_LINES,
    WHOLE_LINES,
    fetch_heard,
    fetch_listeners,
)
from soundfix.locate.kernels.cache import fetch
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import (
    MAX_CANDIDATES,
    MAX_PARTNERS,
    MAX_STARTS,
    NOBODY,
    RECENT,
    Memory,
    at,
    heard_between,
)
from soundfix.locate.state.scene import REACH, Scene, find_near
from soundfix.model.jit import inlined

# The first three arrays to deliver are nearly always among each other's this many nearest.
_NEIGHBOURS = 40
# Only this many of the nearest partners are tried on the chance that one direction of the three is wild.
_NEAR_PARTNERS = 10
# In a crowd of strays only this many of the likeliest are tried, since the triples grow with their square.
_CROWD_PARTNERS = 12
# The near ones come from within this share of the distance to the farthest of the neighbours.
_CLOSE_SHARE = 0.6
# In half ranges: the first two arrays to report a sound are mostly this near it.
_PAIR_REACH = 0.8
# A start with less merit than this, or than this share of the best one's, hardly ever wins.
_LEAST_MERIT, _LEAST_MERIT_SHARE = 0.03, 0.003
# In a crowd no three of a sound's reports may be worth fitting. A fourth that fits is worth this factor.
_FOURTH_WORTH = 200.0
# How far beyond the time of travel a partner is sought. Wide, because the exact test follows.
_PAIR_SLACK_S, _ONSET_SIGMAS, _CLOCK_SIGMAS, _BEARING_SIGMAS = 0.05, 5, 4, 3
# A partner whose time fits raises a start's merit by up to this, over this many variances.
_BACKING, _BACKING_WIDTH = 20, 8


@kernel
def search(scene: Scene, memory: Memory, new: Record) -> bool:
    """Return whether a sound was found. It is then the second draft."""
    scratch, trial, best = memory.scratch, memory.drafts[0], memory.drafts[1]
    if not can_afford(scene, memory, new):
        return False
    crowded = _is_crowded(scene.options, memory.listeners[new["array"]])
    num_partners = _find_partners(scene, memory, new, crowded)
    _choose_starts(scene, memory, new, num_partners, crowded)
    best_surplus, best["count"] = 0.0, 0
    for k in range(MAX_STARTS):
        first, second = scratch["start_partners"][k, 0], scratch["start_partners"][k, 1]
        if not scratch["start_merit"][k] > max(_LEAST_MERIT_SHARE * scratch["start_merit"][0], _LEAST_MERIT):
            break
        if holds(best, first) and holds(best, second):
            continue
        _begin(scratch, trial, new, first, second)
        x_m, y_m = scratch["start_at"][k, 0], scratch["start_at"][k, 1]
        if crowded:
            triple = (new, at(memory.heard, first), at(memory.heard, second))
            fourth = trial["members"][3] = find_fourth(scene, memory, triple, num_partners, x_m, y_m)
            trial["count"] += fourth != NOBODY
        surplus = develop(scene, memory, trial, x_m, y_m)
        if surplus > best_surplus:
            best_surplus, memory.drafts[1] = surplus, trial
    if not best["count"] and scratch["streaming"] and _is_single(new) and not crowded:
        _search_pairs(scene, memory, new, num_partners)
    if best["count"]:
        absorb_twin(scene, memory)
    pay(memory, new)
    return bool(best["count"] > 0)


@kernel
def _is_crowded(options: Record, listener: Record) -> bool:
    """Return whether strays are so many that three reports with a wild direction could not convince."""
    surging = listener["district_surge_hz"] > options["crowded_surge_hz"]
    return bool(surging or listener["district_hz"] > options["crowded_hz"])


@kernel
def _begin(scratch: Record, draft: Record, new: Record, first: int, second: int) -> None:
    scratch["work"] += DRAFT_WORK
    draft["frame"], draft["count"] = new["frame"], 2 if second == NOBODY else 3
    draft["members"][0], draft["members"][1], draft["members"][2] = new["serial"], first, second


@kernel
def _is_open(scene: Scene, memory: Memory, heard: Record) -> bool:
    holder = heard["track"] * (not heard["gain"] < scene.options["firm_odds"])
    return bool((holder == NOBODY) | (at(memory.tracks, holder)["count"] <= YOUNG))


@kernel
def _find_partners(scene: Scene, memory: Memory, new: Record, crowded: bool) -> int:
    """Put in `scratch` the open reports of near arrays that could be of the same sound.

    One whose direction disagrees with the report's is kept only if it is close, and no track holds either.
    """
    scratch, laws, count = memory.scratch, scene.laws, 0
    speed_mps, onset_sigma_s = scene.regions[new["region"]]["speed_mps"], laws["widest_onset_sigma_s"]
    most = _CROWD_PARTNERS if crowded else MAX_PARTNERS - 1
    # In a crowd a pair that disagrees gets no second chance, so there the test must allow for slopes.
    slant_m2 = pair_slant_var_m2(laws) if crowded else 0.0
    num_timely, close_m = _find_candidates(scene, memory, new, new["track"] == NOBODY and not crowded)
    candidates, num_open, num_fitting = scratch["candidates"], 0, 0
    # Each sieve moves its survivors to the front with no branch, since none here could be foretold.
    for index in range(num_timely):
        serial = candidates[index]["serial"]
        other, candidates[num_open] = at(memory.heard, serial), candidates[index]
        num_open += is_readable(other, serial, new["frame"]) & _is_open(scene, memory, other)
    for index in range(num_open):
        candidate, kept = candidates[index], candidates[num_fitting]
        other = at(memory.heard, candidate["serial"])
        var_m2 = timing_var_m2(new, other, onset_sigma_s, speed_mps)
        agrees = _may_agree(new, other, var_m2 + slant_m2, speed_mps)
        wanted = agrees | (candidate["rank"] < close_m) & (other["track"] == NOBODY)
        kept["serial"], kept["rank"], kept["agrees"] = candidate["serial"], candidate["rank"], agrees
        # The many rounds of the nearest arrays would leave no room for the partners of any one.
        wanted &= not is_other_round(new, other)
        num_fitting += wanted & can_share_sound(new, other, var_m2, speed_mps)
    for index in range(num_fitting):
        fetch(at(memory.heard, candidates[index]["serial"]), WHOLE_LINES)
    for index in range(num_fitting if crowded else 0):
        other = at(memory.heard, candidates[index]["serial"])
        var_m2 = timing_var_m2(new, other, onset_sigma_s, speed_mps)
        candidates[index]["rank"] = -weigh_pair(laws, new, other, var_m2 + slant_m2, speed_mps)
    for index in range(num_fitting):
        candidate = candidates[index]
        count = _add_partner(scratch, count, candidate["serial"], candidate["rank"], candidate["agrees"])
        count = min(count, most)
    return count


@kernel
def _find_candidates(scene: Scene, memory: Memory, new: Record, lenient: bool) -> tuple[int, float]:
    """Put in `scratch` each near array's reports whose times suit the report's, and start to fetch them.

    Return their number, and the distance within which an array is close.
    """
    scratch, laws, point = memory.scratch, scene.laws, memory.scratch["point"]
    point[0], point[1], point[3] = new["x_m"], new["y_m"], new["time_s"]
    speed_mps, onset_sigma_s = scene.regions[new["region"]]["speed_mps"], laws["widest_onset_sigma_s"]
    slack_s = _PAIR_SLACK_S + _ONSET_SIGMAS * onset_sigma_s + _CLOCK_SIGMAS * math.sqrt(new["clock_var"])
    limit_m, count = REACH * laws["typical_half_range_m"], 0
    num_near = find_near(scene, new["frame"], point, _NEIGHBOURS, (0.0, limit_m), scratch["near"])
    fetch_listeners(scene, memory, num_near, 1)
    close_m = _CLOSE_SHARE * _farthest_m(scene, scratch, new, num_near) if lenient else 0.0
    veer = _BEARING_SIGMAS * math.sqrt(new["bearing_var"]) if new["aimed"] else 2.0
    for index in range(num_near):
        post, window = scene.posts[scratch["near"][index]], scratch["windows"][count]
        listener, apart_m = memory.listeners[post["array"]], distance_m(new, post)
        spare_s = min(slack_s + 4 * listener["clock_sigma_s"], WIDEST_WINDOW_S)
        # An array can lead the report only by as much as it is ahead of it, toward the sound.
        ahead_m = new["east"] * (post["x_m"] - point[0]) + new["north"] * (post["y_m"] - point[1])
        lead_m = apart_m if apart_m < close_m else min(ahead_m + veer * apart_m, apart_m)
        window["array"], window["apart_m"] = post["array"], apart_m
        window["from_s"] = point[3] - lead_m / speed_mps - spare_s
        window["until_s"] = point[3] + apart_m / speed_mps + spare_s
        count += (post["array"] != new["array"]) & (listener["newest_s"] >= window["from_s"])
    for index in range(count):
        fetch_heard(memory.listeners[scratch["windows"][index]["array"]], NEWEST_REPORTS)
    num_found = 0
    for index in range(count):
        window = scratch["windows"][index]
        listener = memory.listeners[window["array"]]
        for place in heard_between(listener, window["from_s"], window["until_s"]):
            candidate, serial = scratch["candidates"][num_found], listener["heard"][place % RECENT]
            candidate["serial"], candidate["rank"] = serial, window["apart_m"]
            num_found = min(num_found + 1, MAX_CANDIDATES - 1)
            fetch(at(memory.heard, serial), PAIRED_LINES)
    scratch["work"] += num_found
    return num_found, close_m


@kernel
def _farthest_m(scene: Scene, scratch: Record, new: Record, num_near: int) -> float:
    farthest_m2 = 0.0
    for index in range(num_near):
        post = scene.posts[scratch["near"][index]]
        farthest_m2 = max(farthest_m2, (post["x_m"] - new["x_m"]) ** 2 + (post["y_m"] - new["y_m"]) ** 2)
    return math.sqrt(farthest_m2)


@inlined
def _may_agree(a: Record, b: Record, var_m2: float, speed_mps: float) -> bool:
    return (not a["aimed"] & b["aimed"]) | directions_agree(a, b, var_m2, speed_mps)


@kernel
def _add_partner(scratch: Record, count: int, serial: int, rank: float, agrees: bool) -> int:
    """Add a partner in order of rising rank, and return their new number."""
    partners, ranks, agreements = scratch["partners"], scratch["partner_ranks"], scratch["partner_agrees"]
    if not agrees and count >= _NEAR_PARTNERS and ranks[_NEAR_PARTNERS - 1] < rank:
        return count
    place = count
    while place > 0 and ranks[place - 1] > rank:
        partners[place], ranks[place] = partners[place - 1], ranks[place - 1]
        agreements[place] = agreements[place - 1]
        place -= 1
    partners[place], ranks[place], agreements[place] = serial, rank, agrees
    return count + 1


@kernel
def _choose_starts(scene: Scene, memory: Memory, new: Record, num_partners: int, crowded: bool) -> None:
    """Try the report with two partners at a time, and keep the most promising starts in `scratch`."""
    scratch, agrees = memory.scratch, memory.scratch["partner_agrees"]
    for k in range(MAX_STARTS):
        scratch["start_merit"][k] = 0.0
    speed_mps, onset_sigma_s = scene.regions[new["region"]]["speed_mps"], scene.laws["widest_onset_sigma_s"]
    for j in range(num_partners):
        first, near, count = at(memory.heard, scratch["partners"][j]), j < _NEAR_PARTNERS, 0
        for k in range(j if near or agrees[j] else 0):
            second, tried = at(memory.heard, scratch["partners"][k]), near | bool(agrees[k])
            var_m2 = timing_var_m2(first, second, onset_sigma_s, speed_mps)
            timely = can_share_sound(first, second, var_m2, speed_mps)
            scratch["work"] += tried * TRIPLE_WORK
            scratch["seconds"][count] = k
            count += tried & timely & (first["array"] != second["array"])
        for k in scratch["seconds"][:count]:
            triple = new, first, at(memory.heard, scratch["partners"][k])
            _try_triple(scene, memory, triple, int(agrees[j] > 0) + int(agrees[k] > 0), num_partners, crowded)


@kernel
def _try_triple(
    scene: Scene, memory: Memory, triple: Triple, agreeing: int, num_partners: int, crowded: bool
) -> None:
    """Start where the rays cross if they mostly agree, and where the times fit unless all three do."""
    new, first, second = triple
    laws, speed_mps = scene.laws, scene.regions[new["region"]]["speed_mps"]
    var_m2 = timing_var_m2(first, second, laws["widest_onset_sigma_s"], speed_mps)
    if agreeing != 1:
        slant_m2 = pair_slant_var_m2(laws) if crowded else 0.0
        agreeing += int(_may_agree(first, second, var_m2 + slant_m2, speed_mps))
    if crowded and agreeing < 3:
        return
    memory.scratch["work"] += START_WORK
    aimed = int(new["aimed"]) + int(first["aimed"]) + int(second["aimed"])
    reach_m = REACH * laws["typical_half_range_m"]
    if agreeing >= 2 and aimed >= 2:
        x_m, y_m = cross_rays(new, first, second, laws["typical_half_range_m"] / 2)
        if count_astray(triple, x_m, y_m, var_m2, reach_m) < 2:
            least = _LEAST_MERIT / _FOURTH_WORTH if crowded else _LEAST_MERIT
            merit, x_m, y_m = weigh_start(scene, memory, triple, x_m, y_m, least)
            hopeful = crowded and merit > least
            if hopeful and find_fourth(scene, memory, triple, num_partners, x_m, y_m) != NOBODY:
                merit *= _FOURTH_WORTH
            _keep_start(memory.scratch, merit, first, second, x_m, y_m)
    if agreeing > 0 and agreeing + aimed < 6:
        one, other = cross_times(new, first, second, speed_mps)
        one_fits = count_astray(triple, one[0], one[1], var_m2, reach_m) < 2
        other_fits = count_astray(triple, other[0], other[1], var_m2, reach_m) < 2
        for k in range(1 - int(one_fits), 1 + int(other_fits)):
            x_m, y_m = other if k else one
            merit, x_m, y_m = weigh_start(scene, memory, triple, x_m, y_m, 0.0 if aimed < 2 else _LEAST_MERIT)
            if merit > 0 and aimed < 2:
                merit *= _backing(memory, new, num_partners, x_m, y_m, var_m2, speed_mps)
            _keep_start(memory.scratch, merit, first, second, x_m, y_m)


@kernel
def _backing(
    memory: Memory, new: Record, num_partners: int, x_m: float, y_m: float, var_m2: float, speed_mps: float
) -> float:
    """Return a factor for each partner whose time fits the point. Three times alone fit anything."""
    made_m = speed_mps * new["time_s"] - math.hypot(x_m - new["x_m"], y_m - new["y_m"])
    backing = 1.0
    for k in range(num_partners):
        other = at(memory.heard, memory.scratch["partners"][k])
        error_m = speed_mps * other["time_s"] - math.hypot(x_m - other["x_m"], y_m - other["y_m"]) - made_m
        backing *= 1 + _BACKING / (1 + error_m**2 / (_BACKING_WIDTH * var_m2)) ** 3
    return backing


@kernel
def _keep_start(scratch: Record, merit: float, first: Record, second: Record, x_m: float, y_m: float) -> None:
    merits, points, partners = scratch["start_merit"], scratch["start_at"], scratch["start_partners"]
    place = MAX_STARTS - 1
    if not merit > merits[place]:
        return
    while place > 0 and merits[place - 1] < merit:
        merits[place] = merits[place - 1]
        for side in range(2):
            points[place, side], partners[place, side] = points[place - 1, side], partners[place - 1, side]
        place -= 1
    merits[place], points[place, 0], points[place, 1] = merit, x_m, y_m
    partners[place, 0], partners[place, 1] = first["serial"], second["serial"]


@kernel
def _is_single(heard: Record) -> bool:
    return bool(heard["aimed"] and heard["track"] == NOBODY)


@kernel
def _search_pairs(scene: Scene, memory: Memory, new: Record, num_partners: int) -> None:
    """Start from two rays that cross near by. They may gather a third report that points astray.

    Where most arrays cannot deliver, any two that agree are worth a track without a third.
    """
    scratch, trial, best = memory.scratch, memory.drafts[0], memory.drafts[1]
    degraded, half_range_m = memory.degraded[new["region"]], scene.laws["typical_half_range_m"]
    for k in range(num_partners if degraded else min(num_partners, _NEAR_PARTNERS)):
        other = at(memory.heard, scratch["partners"][k])
        if not (scratch["partner_agrees"][k] and _is_single(other)):
            continue
        x_m, y_m = cross_rays(new, other, other, half_range_m / 2)
        if not degraded and count_astray((new, other, other), x_m, y_m, 0.0, _PAIR_REACH * half_range_m):
            continue
        _begin(scratch, trial, new, other["serial"], NOBODY)
        born = develop(scene, memory, trial, x_m, y_m) > 0
        if born and (not best["count"] or trial["odds"] > best["odds"]):
            memory.drafts[1] = trial
