"""Tries a report with two of its partners at a time, and keeps the most promising starts for a sound.

A search has dozens of triples, and hardly any is worth fitting. So they pass two sieves, a vector at a time:
one guesses their places, and one bounds the merit of each guess. Only what is left is weighed in full.
"""

from soundfix.compiler.simd import WIDTH, from_index, keep, put, repeated, total, where
from soundfix.locate.associate.budget import START_WORK, TRIPLE_WORK
from soundfix.locate.associate.heights import pair_slant_var_m2
from soundfix.locate.associate.merit import Triple, find_fourth, most_merit, weigh_start
from soundfix.locate.associate.starts import (
    can_share_sound,
    count_astray,
    cross_rays,
    cross_times,
    may_agree,
    timing_var_m2,
)
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import MAX_STARTS, MAX_TRIPLES, NOBODY, Memory, at, at_each
from soundfix.locate.state.scene import REACH, Scene
from soundfix.model.jit import inlined
from soundfix.model.vectors import level_length

NEAR_PARTNERS = 10
"""Only this many of the nearest partners are tried on the chance that one direction of the three is wild."""
LEAST_MERIT = 0.03
"""A start with less hardly ever wins."""
# In a crowd no three of a sound's reports may be worth fitting. A fourth that fits is worth this factor.
_FOURTH_WORTH = 200.0
# A partner whose time fits raises a start's merit by up to this, over this many variances.
_BACKING, _BACKING_WIDTH = 20, 8


@kernel
def choose_starts(scene: Scene, memory: Memory, new: Record, num_partners: int, crowded: bool) -> None:
    """Put the starts in `scratch`, best first. The partners must be there."""
    scratch = memory.scratch
    for k in range(MAX_STARTS):
        scratch["start_merit"][k] = 0.0
    count = _guess_places(scene, memory, new, _list_triples(scratch, num_partners), crowded)
    for k in range(_drop_hopeless(scene, memory, new, count, crowded)):
        _weigh_guess(scene, memory, new, scratch["guesses"][k], num_partners, crowded)


@kernel
def _list_triples(scratch: Record, num_partners: int) -> int:
    partners, agrees, count = scratch["partners"], scratch["partner_agrees"], 0
    for j in range(num_partners):
        near = j < NEAR_PARTNERS
        for k in range(j if near or agrees[j] else 0):
            triple = scratch["triples"][count]
            triple["first"], triple["second"] = partners[j], partners[k]
            triple["agreeing"] = int(agrees[j]) + int(agrees[k])
            count += near | bool(agrees[k])
    scratch["work"] += count * TRIPLE_WORK
    return count


@inlined
def _reports_of(memory: Memory, new: Record, triples: Record) -> Triple:
    return repeated(new), at_each(memory.heard, triples["first"]), at_each(memory.heard, triples["second"])


@inlined
def _count_aimed(triple: Triple) -> int:
    return int(triple[0]["aimed"]) + int(triple[1]["aimed"]) + int(triple[2]["aimed"])


@kernel
def _guess_places(scene: Scene, memory: Memory, new: Record, num_triples: int, crowded: bool) -> int:
    """Guess where the rays cross if they mostly agree, and where the times fit unless all three do.

    Return the number of the guesses that two of their reports point to.
    """
    scratch, laws, speed_mps = memory.scratch, scene.laws, scene.regions[new["region"]]["speed_mps"]
    slant_m2 = pair_slant_var_m2(laws) if crowded else 0.0
    reach_m, count = REACH * laws["typical_half_range_m"], 0
    for start in range(0, num_triples, WIDTH):
        rows = from_index(start)
        triple = _reports_of(memory, new, scratch["triples"][rows])
        (own, first, second), agreeing = triple, scratch["triples"][rows]["agreeing"]
        var_m2, aimed = (
            timing_var_m2(first, second, laws["widest_onset_sigma_s"], speed_mps),
            _count_aimed(triple),
        )
        agreeing += (agreeing != 1) & may_agree(first, second, var_m2 + slant_m2, speed_mps)
        tried = (rows < num_triples) & (first["array"] != second["array"]) & (agreeing >= 3 * crowded)
        tried &= can_share_sound(first, second, var_m2, speed_mps)
        by_rays, by_times = (
            tried & (agreeing >= 2) & (aimed >= 2),
            tried & (agreeing > 0) & (agreeing + aimed < 6),
        )
        crossing = cross_rays(own, first, second, laws["typical_half_range_m"] / 2)
        one, other = cross_times(own, first, second, speed_mps)
        by_rays &= count_astray(triple, crossing[0], crossing[1], var_m2, reach_m) < 2
        one_fits = by_times & (count_astray(triple, one[0], one[1], var_m2, reach_m) < 2)
        other_fits = by_times & (count_astray(triple, other[0], other[1], var_m2, reach_m) < 2)
        count = _note_guesses(scratch, count, start, crossing, by_rays)
        count = _note_guesses(scratch, count, start + MAX_TRIPLES, one, one_fits)
        count = _note_guesses(scratch, count, start + 2 * MAX_TRIPLES, other, other_fits)
        scratch["work"] += total(int(tried)) * START_WORK
    return count


@inlined
def _note_guesses(scratch: Record, count: int, first: int, point: tuple[float, float], wanted: bool) -> int:
    put(scratch["guess_x_m"], first, point[0])
    put(scratch["guess_y_m"], first, point[1])
    return keep(scratch["guesses"], count, from_index(first), wanted)


@kernel
def _drop_hopeless(scene: Scene, memory: Memory, new: Record, num_guesses: int, crowded: bool) -> int:
    """Keep the guesses that may have merit enough, and return their number."""
    scratch, count = memory.scratch, 0
    for start in range(0, num_guesses, WIDTH):
        guesses = scratch["guesses"][from_index(start)]
        triple = _reports_of(memory, new, scratch["triples"][guesses & (MAX_TRIPLES - 1)])
        most = most_merit(
            scene, memory, new, triple, scratch["guess_x_m"][guesses], scratch["guess_y_m"][guesses]
        )
        most *= where(crowded & (guesses < MAX_TRIPLES), _FOURTH_WORTH, 1.0)
        # Other partners may back a guess on times alone.
        is_hopeful = (most >= LEAST_MERIT) | (_count_aimed(triple) < 2)
        count = keep(scratch["guesses"], count, guesses, is_hopeful & (from_index(start) < num_guesses))
    return count


@kernel
def _weigh_guess(
    scene: Scene, memory: Memory, new: Record, guess: int, num_partners: int, crowded: bool
) -> None:
    scratch, listed = memory.scratch, memory.scratch["triples"][guess % MAX_TRIPLES]
    first, second = at(memory.heard, listed["first"]), at(memory.heard, listed["second"])
    triple = new, first, second
    merit, x_m, y_m = weigh_start(
        scene, memory, triple, scratch["guess_x_m"][guess], scratch["guess_y_m"][guess]
    )
    if guess < MAX_TRIPLES:
        hopeful = crowded and merit * _FOURTH_WORTH > LEAST_MERIT
        if hopeful and find_fourth(scene, memory, triple, num_partners, x_m, y_m) != NOBODY:
            merit *= _FOURTH_WORTH
    elif merit > 0 and _count_aimed(triple) < 2:
        speed_mps = scene.regions[new["region"]]["speed_mps"]
        var_m2 = timing_var_m2(first, second, scene.laws["widest_onset_sigma_s"], speed_mps)
        merit *= _backing(memory, new, num_partners, x_m, y_m, var_m2, speed_mps)
    _keep_start(scratch, merit, first, second, x_m, y_m)


@kernel
def _backing(
    memory: Memory, new: Record, num_partners: int, x_m: float, y_m: float, var_m2: float, speed_mps: float
) -> float:
    """Return a factor for each partner whose time fits the point. Three times alone fit anything."""
    made_m = speed_mps * new["time_s"] - level_length(x_m - new["x_m"], y_m - new["y_m"])
    backing = 1.0
    for k in range(num_partners):
        other = at(memory.heard, memory.scratch["partners"][k])
        error_m = speed_mps * other["time_s"] - level_length(x_m - other["x_m"], y_m - other["y_m"]) - made_m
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
