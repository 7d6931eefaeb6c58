"""Searches for a new sound that would explain a report. It builds drafts, and changes no track.

The report and two partners from near arrays suggest a start. The best few starts are fitted, gather the
other reports that they explain, and are judged by their odds less what they would take from other tracks.
"""

import math

from soundfix.compiler.simd import WIDTH, from_index, keep, put, where
from soundfix.locate.associate.budget import DRAFT_WORK, can_afford, pay
from soundfix.locate.associate.drafts import absorb_twin, develop, holds, is_readable
from soundfix.locate.associate.evidence import WIDEST_WINDOW_S
from soundfix.locate.associate.heights import pair_slant_var_m2
from soundfix.locate.associate.merit import find_fourth, weigh_pair
from soundfix.locate.associate.starts import (
    can_share_sound,
    count_astray,
    cross_rays,
    distance_m,
    may_agree,
    timing_var_m2,
)
from soundfix.locate.associate.triples import LEAST_MERIT, NEAR_PARTNERS, choose_starts
from soundfix.locate.associate.volleys import is_other_round
from soundfix.locate.kernels.ahead import (
    PAIRED_LINES,
    WHOLE_LINES,
    fetch_heard,
    fetch_listeners,
)
from soundfix.locate.kernels.cache import fetch
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.holds import FIRM, hold_on
from soundfix.locate.state.memory import (
    MAX_CANDIDATES,
    MAX_PARTNERS,
    MAX_STARTS,
    NOBODY,
    YOUNG,
    Memory,
    at,
    at_each,
)
from soundfix.locate.state.scene import REACH, Scene, find_near
from soundfix.locate.state.timelines import (
    heard_between,
    serial_at,
)
from soundfix.model.jit import inlined

# The first three arrays to deliver are nearly always among each other's this many nearest.
_NEIGHBOURS = 40
# In a crowd of strays only this many of the likeliest are tried, since the triples grow with their square.
_CROWD_PARTNERS = 12
# The near ones come from within this share of the distance to the farthest of the neighbours.
_CLOSE_SHARE = 0.6
# In half ranges: the first two arrays to report a sound are mostly this near it.
_PAIR_REACH = 0.8
_LEAST_MERIT_SHARE = 0.003  # A start with less than this share of the best one's merit hardly ever wins.
# How far beyond the time of travel a partner is sought. Wide, because the exact test follows.
_PAIR_SLACK_S, _ONSET_SIGMAS, _CLOCK_SIGMAS, _BEARING_SIGMAS = 0.05, 5, 4, 3


@kernel
def search(scene: Scene, memory: Memory, new: Record) -> bool:
    """Return whether a sound was found. It is then the second draft."""
    scratch, trial, best = memory.scratch, memory.drafts[0], memory.drafts[1]
    if not can_afford(scene, memory, new):
        return False
    crowded = _is_crowded(scene.options, memory.listeners[new["array"]])
    num_partners = _find_partners(scene, memory, new, crowded)
    choose_starts(scene, memory, new, num_partners, crowded)
    best_surplus, best["count"] = 0.0, 0
    for k in range(MAX_STARTS):
        first, second = scratch["start_partners"][k, 0], scratch["start_partners"][k, 1]
        if not scratch["start_merit"][k] > max(_LEAST_MERIT_SHARE * scratch["start_merit"][0], LEAST_MERIT):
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


@inlined
def _is_open(scene: Scene, memory: Memory, heard: Record) -> bool:
    holder = where(heard["gain"] < scene.options["firm_odds"], NOBODY, heard["track"])
    return bool((holder == NOBODY) | (at_each(memory.tracks, holder)["count"] <= YOUNG))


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
    candidates, kept, num_kept = scratch["candidates"], scratch["kept"], 0
    for first in range(0, num_timely, WIDTH):
        rows = from_index(first)
        serials, apart_m = candidates[rows]["serial"], candidates[rows]["rank"]
        other = at_each(memory.heard, serials)
        var_m2 = timing_var_m2(new, other, onset_sigma_s, speed_mps)
        agrees = may_agree(new, other, var_m2 + slant_m2, speed_mps)
        wanted = (
            (rows < num_timely) & is_readable(other, serials, new["frame"]) & _is_open(scene, memory, other)
        )
        wanted &= agrees | (apart_m < close_m) & (other["track"] == NOBODY)
        # The many rounds of the nearest arrays would leave no room for the partners of any one.
        wanted &= can_share_sound(new, other, var_m2, speed_mps) & ~is_other_round(new, other)
        num_kept = keep(kept, num_kept, 2 * rows + agrees, wanted)
    for index in range(num_kept):
        fetch(at(memory.heard, candidates[kept[index] >> 1]["serial"]), WHOLE_LINES)
    for index in range(num_kept):
        candidate = candidates[kept[index] >> 1]
        rank = candidate["rank"]
        if crowded:
            partner = at(memory.heard, candidate["serial"])
            pair_m2 = timing_var_m2(new, partner, onset_sigma_s, speed_mps) + slant_m2
            rank = -weigh_pair(laws, new, partner, pair_m2, speed_mps)
        count = min(_add_partner(scratch, count, candidate["serial"], rank, bool(kept[index] & 1)), most)
    return count


@kernel
def _find_candidates(scene: Scene, memory: Memory, new: Record, lenient: bool) -> tuple[int, float]:
    """Put in `scratch` the near arrays' reports whose times suit and that may be open, and fetch them.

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
    kept, (apart_m, from_s, until_s) = (
        scratch["kept"],
        (scratch["windows"][0], scratch["windows"][1], scratch["windows"][2]),
    )
    for first in range(0, num_near, WIDTH):
        post = scene.posts[scratch["near"][from_index(first)]]
        others, away_m = memory.listeners[post["array"]], distance_m(new, post)
        spare_s = min(slack_s + 4 * others["clock_sigma_s"], WIDEST_WINDOW_S)
        # An array can lead the report only by as much as it is ahead of it, toward the sound.
        ahead_m = new["east"] * (post["x_m"] - point[0]) + new["north"] * (post["y_m"] - point[1])
        lead_m = where(away_m < close_m, away_m, min(ahead_m + veer * away_m, away_m))
        first_s = point[3] - lead_m / speed_mps - spare_s
        put(apart_m, first, away_m)
        put(from_s, first, first_s)
        put(until_s, first, point[3] + away_m / speed_mps + spare_s)
        has_any = (
            (from_index(first) < num_near) & (post["array"] != new["array"]) & (others["newest_s"] >= first_s)
        )
        count = keep(kept, count, from_index(first), has_any)
    for index in kept[:count]:
        fetch_heard(memory, memory.listeners[scene.posts[scratch["near"][index]]["array"]], 0.0)
    num_found = 0
    for index in kept[:count]:
        listener = memory.listeners[scene.posts[scratch["near"][index]]["array"]]
        for place in heard_between(memory, listener, from_s[index], until_s[index]):
            candidate, serial = scratch["candidates"][num_found], serial_at(memory, place)
            candidate["serial"], candidate["rank"] = serial, apart_m[index]
            num_found = min(num_found + (hold_on(memory, serial) != FIRM), MAX_CANDIDATES - 1)
            scratch["work"] += 1
    for index in range(num_found):
        fetch(at(memory.heard, scratch["candidates"][index]["serial"]), PAIRED_LINES)
    return num_found, close_m


@kernel
def _farthest_m(scene: Scene, scratch: Record, new: Record, num_near: int) -> float:
    farthest_m2 = 0.0
    for index in range(num_near):
        post = scene.posts[scratch["near"][index]]
        farthest_m2 = max(farthest_m2, (post["x_m"] - new["x_m"]) ** 2 + (post["y_m"] - new["y_m"]) ** 2)
    return math.sqrt(farthest_m2)


@kernel
def _add_partner(scratch: Record, count: int, serial: int, rank: float, agrees: bool) -> int:
    """Add a partner in order of rising rank, and return their new number."""
    partners, ranks, agreements = scratch["partners"], scratch["partner_ranks"], scratch["partner_agrees"]
    if not agrees and count >= NEAR_PARTNERS and ranks[NEAR_PARTNERS - 1] < rank:
        return count
    place = count
    while place > 0 and ranks[place - 1] > rank:
        partners[place], ranks[place] = partners[place - 1], ranks[place - 1]
        agreements[place] = agreements[place - 1]
        place -= 1
    partners[place], ranks[place], agreements[place] = serial, rank, agrees
    return count + 1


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
    for k in range(num_partners if degraded else min(num_partners, NEAR_PARTNERS)):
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
