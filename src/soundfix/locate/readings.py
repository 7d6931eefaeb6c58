"""Weighs a young bang against the shots of which some or all of its reports would be cracks.

Cracks from the two sides of a path look like one bang down range, and one from the edge of the cone looks
like the blast. Each way to take some members for cracks is a reading. It is fitted as a shot whose muzzle is
unknown, and judged like the bang by what the arrays about that muzzle have reported or not.
"""

import math

from soundfix.locate.bullets import HEADING, TAILS, aim_shot, cone_rad, fit_shot, foresee, stand_for
from soundfix.locate.cracks import MOST_CRACKS, bullet_share, has_rifles
from soundfix.locate.drafts import gain_by_joining, is_readable
from soundfix.locate.evidence import find_witnesses, place_of_array
from soundfix.locate.kernel import Record, kernel
from soundfix.locate.measure import Row, arrival, detection, spread
from soundfix.locate.memory import (
    CARRIES,
    CRACKS,
    NOBODY,
    RECENT,
    STAND_IN,
    Memory,
    at,
    heard_between,
    is_listening,
)
from soundfix.locate.radio import share_delivered
from soundfix.locate.scene import Scene

# Among more reports than this the blasts outvote any crack, unless all are cracks from one side of the path.
_MOST_REPORTS = 5
# The muzzle is sought about a point this far up range of the bang, with these sigmas of place and time.
_SETBACK_M, _MUZZLE_SIGMA_M, _MUZZLE_SIGMA_S = 100.0, 180.0, 10.0
# Cracks alone may be of a bullet that has already flown this far, and is slower.
_FAR_SETBACK_M = 700.0
# Cracks from one side look like a bang far beyond the path, which is about this near the nearest of them.
_ASIDE_M = 250.0
# The share of bullets whose blast no array reports, as from a suppressor or from behind a ridge.
_UNHEARD_SHARE = 0.05
# The ground at the muzzle is known as well as at this distance from the bang.
_GROUND_M = 80.0
# A fit starts this far up range for each crack in its reading.
_START_M = 40.0
# Two cracks' headings differ by this much through the bullet's unknown speed alone, as a sigma.
_HEADING_SIGMA_RAD, _SIGMAS = 0.2, 2.5
# A reading this far behind the bang, in log odds, is not worth asking the witnesses about.
_HOPELESS = 9.0
# A witness may be down or deafened, and a report may be this late.
_MOST_DETECTION, _LATE_S = 0.85, 0.03
# Cracks agree in pairs, and any stranger makes a pair into three. Under these log odds, that is as likely
# as a bullet is.
_PAIRED_ODDS = 1.0
# A reading is far from the bang if its muzzle may be this far off.
_FAR_M = 100.0


@kernel
def weigh_readings(scene: Scene, memory: Memory, line: Record) -> float:
    """Return the chance that a fitted line is of a shot far off. Set its `crack_spread` to cover the rest."""
    desk, widening = memory.desk, line["crack_spread"]
    widening[0] = widening[1] = widening[2] = 0.0
    family = line["family"]
    for k in range(line["count"]):
        label = at(memory.heard, line["members"][k])["family"]
        family = label if bullet_share(desk, label) > bullet_share(desk, family) else family
    possible = has_rifles(desk, family) or scene.options["first_rifle_share"] > 0
    if not (possible and 3 <= line["count"] <= MOST_CRACKS):
        return 0.0
    for k in range(line["count"]):
        heard = at(memory.heard, line["members"][k])
        desk["shot"]["headings_rad"][k] = math.atan2(-heard["north"], -heard["east"])
    everyone = (1 << line["count"]) - 1
    if line["count"] > _MOST_REPORTS and math.isnan(_common_heading_rad(memory, line, everyone, 0, 0.0)):
        return 0.0
    count = _fit_readings(scene, memory, line, family)
    paired = 0.0
    if line["count"] == 3 and has_rifles(desk, family) and desk["bullets_seen"][family] > 0:
        paired = bullet_share(desk, family) * math.exp(_PAIRED_ODDS - line["odds"])
    return float(_widen(scene, line, desk["shot"]["readings"], count) + paired)


@kernel
def _fit_readings(scene: Scene, memory: Memory, line: Record, family: int) -> int:
    """Put on the desk the readings that are not hopeless, as shots with this label. Return their number."""
    desk, kinds, everyone = memory.desk, scene.laws["kind_share"], (1 << line["count"]) - 1
    share, rifles = (
        max(bullet_share(desk, family), scene.options["first_rifle_share"]),
        has_rifles(desk, family),
    )
    _start(scene, memory, line, line["family"], 0.0, 0, 0.0)
    prior = math.log(share * kinds[family] / kinds[line["family"]]) - fit_shot(scene, memory, line, 0)
    readings, count, witnessed = desk["shot"]["readings"], 0, _ask_witnesses(scene, memory, line, False)
    step = 1 if line["count"] <= _MOST_REPORTS else everyone
    for left in range(0, everyone + 1, step):
        for right in range(0, everyone + 1, step):
            cracks = left | right
            # A lone crack moves a fix by tens of metres at most, which is worth the work only among rifles.
            if left & right or not (rifles or cracks & (cracks - 1)):
                continue
            for far in range(2 if cracks == everyone else 1):
                setback_m = _FAR_SETBACK_M if far else _SETBACK_M
                heading_rad = _common_heading_rad(memory, line, left, right, setback_m)
                if math.isnan(heading_rad) or count == len(readings):
                    continue
                _start(scene, memory, line, family, heading_rad, cracks, setback_m)
                odds = prior + fit_shot(scene, memory, line, cracks) - desk["shot"]["behind"] / 2
                if odds > min(witnessed, 0.0) - _HOPELESS and _has_sides(memory, line, left, right):
                    _note(desk["shot"], line, readings[count], odds - witnessed)
                    unheard = _UNHEARD_SHARE * (cracks == everyone)
                    readings[count]["odds"] *= math.exp(_ask_witnesses(scene, memory, line, True)) + unheard
                    count += 1
    return count


@kernel
def _common_heading_rad(memory: Memory, line: Record, left: int, right: int, setback_m: float) -> float:
    """Return the heading at which these members are cracks on either side of a path, or NaN if none is."""
    going_rad, first_rad, total_rad, count = memory.desk["shot"]["headings_rad"], 0.0, 0.0, 0
    shock_rad = cone_rad(setback_m)
    for k in range(line["count"]):
        heard, side = at(memory.heard, line["members"][k]), (left >> k & 1) - (right >> k & 1)
        if not (side and heard["aimed"]):
            continue
        heading_rad = going_rad[k] - side * shock_rad
        first_rad = first_rad if count else heading_rad
        turn_rad = (heading_rad - first_rad + math.pi) % math.tau - math.pi
        if turn_rad**2 > _SIGMAS**2 * (_HEADING_SIGMA_RAD**2 + 2 * heard["bearing_var"]):
            return math.nan
        total_rad, count = total_rad + turn_rad, count + 1
    return first_rad + total_rad / count if count else math.nan


@kernel
def _has_sides(memory: Memory, line: Record, left: int, right: int) -> bool:
    """Return whether the fit has kept each crack on its side. If not, it has found another reading."""
    state, kept = memory.desk["shot"]["state"], True
    east, north = math.cos(state[HEADING]), math.sin(state[HEADING])
    for k in range(line["count"]):
        heard, side = at(memory.heard, line["members"][k]), (left >> k & 1) - (right >> k & 1)
        kept &= side * (east * (heard["y_m"] - state[1]) - north * (heard["x_m"] - state[0])) >= 0
    return kept


@kernel
def _start(
    scene: Scene, memory: Memory, line: Record, family: int, heading_rad: float, cracks: int, setback_m: float
) -> None:
    """Start a shot with a vague muzzle, up range of the bang."""
    muzzle, memory.drafts[CRACKS] = memory.drafts[CRACKS], line
    covariance, laws = muzzle["covariance"], scene.laws
    if family != line["family"]:
        muzzle["family"], muzzle["half_range_m"] = family, laws["half_range_m"][family]
        muzzle["onset_var"] = laws["onset_sigma_s"][family] ** 2
    for i in range(4):
        for j in range(4):
            covariance[i, j] = 0.0
    covariance[0, 0] = covariance[1, 1] = _MUZZLE_SIGMA_M**2
    covariance[2, 2] = (line["ground_var"] + (laws["ground_slope"] * _GROUND_M) ** 2) / TAILS
    covariance[3, 3], muzzle["source"][2] = _MUZZLE_SIGMA_S**2, line["ground_m"]
    if cracks == (1 << line["count"]) - 1:
        _bring_near(memory, muzzle)
    aim_shot(scene, memory, muzzle, heading_rad)
    shot, start_m, late_s = memory.desk["shot"], max(setback_m - _SETBACK_M, 0.0), 0.0
    for k in range(line["count"]):
        start_m += _START_M * (cracks >> k & 1)
    for axis, ahead in enumerate((math.cos(heading_rad), math.sin(heading_rad))):
        shot["mean"][axis] -= ahead * setback_m
        shot["state"][axis] -= ahead * start_m
    for k in range(line["count"]):
        heard = at(memory.heard, line["members"][k])
        stand_for(memory, heard, bool(cracks >> k & 1))
        late_s += heard["time_s"] - arrival(memory.drafts[STAND_IN], heard)[1]
    shot["state"][3] += late_s / line["count"]


@kernel
def _bring_near(memory: Memory, draft: Record) -> None:
    """Move a draft's source toward its nearest member, until a crack could have come from there."""
    source, nearest_m, x_m, y_m = draft["source"], math.inf, 0.0, 0.0
    for k in range(draft["count"]):
        heard = at(memory.heard, draft["members"][k])
        range_m = arrival(draft, heard)[0]
        if range_m < nearest_m:
            nearest_m, x_m, y_m = range_m, heard["x_m"] - source[0], heard["y_m"] - source[1]
    share = max(1 - _ASIDE_M / nearest_m, 0.0)
    source[0], source[1] = source[0] + share * x_m, source[1] + share * y_m


@kernel
def _ask_witnesses(scene: Scene, memory: Memory, line: Record, has_bullet: bool) -> float:
    """Return the log odds on the fitted shot from the other arrays: their reports, or their silence."""
    desk, stand_in, muzzle = memory.desk, memory.drafts[STAND_IN], memory.drafts[CRACKS]
    foresee(memory, at(memory.heard, line["members"][0]), False)
    memory.drafts[CRACKS] = stand_in
    find_witnesses(scene, memory, muzzle)
    total = 1.0
    for index in range(desk["num_near"]):
        post = scene.posts[desk["near"][index]]
        listener, (range_m, blast_s) = memory.listeners[post["array"]], arrival(muzzle, post)
        heard_share = detection(
            scene.laws,
            range_m / (muzzle["half_range_m"] * post["range_scale"] * max(listener["reach"], CARRIES[-1])),
        )
        if not is_listening(listener) or place_of_array(memory, line, post["array"]) < line["count"]:
            continue
        per_m, source = 1 / (range_m * muzzle["speed_mps"]), muzzle["source"]
        slopes = ((source[0] - post["x_m"]) * per_m, (source[1] - post["y_m"]) * per_m, 0.0, 1.0)
        time_var = spread(muzzle["covariance"], Row(0.0, 0.0, slopes)) + muzzle["onset_var"]
        sigma_s = math.sqrt(time_var + listener["clock_sigma_s"] ** 2)
        in_cone = has_bullet and stand_for(memory, post, True) > 0
        first_s = arrival(stand_in, post)[1] if in_cone else blast_s
        span_s = _SIGMAS * sigma_s + _LATE_S
        places = heard_between(listener, first_s - span_s - listener["dead_s"], blast_s + span_s)
        due = 0.0 if len(places) else share_delivered(desk, blast_s + sigma_s)
        odds = 1 - due * min(heard_share, _MOST_DETECTION)
        for place in places:
            serial = listener["heard"][place % RECENT]
            heard = at(memory.heard, serial)
            if not is_readable(heard, serial, line["frame"]):
                continue
            held = 0.0 if heard["track"] in (NOBODY, line["serial"]) else max(heard["gain"], 0.0)
            for as_crack in range(1 + in_cone):
                foresee(memory, heard, bool(as_crack))
                odds += math.exp(gain_by_joining(scene.laws, stand_in, heard) - held)
        total *= odds
    return math.log(total + 1e-300)


@kernel
def _note(shot: Record, line: Record, reading: Record, log_odds: float) -> None:
    """Keep a reading's odds against the bang, and the mean square of its muzzle about the bang's place."""
    x_m, y_m = shot["state"][0] - line["source"][0], shot["state"][1] - line["source"][1]
    covariance, square = shot["covariance"], reading["square"]
    reading["odds"] = math.exp(min(log_odds, 100.0))
    square[0], square[1] = x_m * x_m + TAILS * covariance[0, 0], x_m * y_m + TAILS * covariance[0, 1]
    square[2] = y_m * y_m + TAILS * covariance[1, 1]


@kernel
def _widen(scene: Scene, line: Record, readings: Record, count: int) -> float:
    """Widen for the near readings, and for the far ones. Return the chance of the far ones.

    Either sort is covered in full if it could use up much of the 5% of misses, and is soon left out if not.
    """
    total, far_chance = 1.0, 0.0
    for k in range(count):
        total += readings[k]["odds"]
    own_m2 = TAILS * (line["covariance"][0, 0] + line["covariance"][1, 1])
    for far in (False, True):
        chance, xx, xy, yy = 1e-30, 0.0, 0.0, 0.0
        for k in range(count):
            share, square = readings[k]["odds"] / total, readings[k]["square"]
            if (square[0] + square[2] > _FAR_M**2 + TAILS * own_m2) == far:
                chance += share
                xx, xy, yy = xx + share * square[0], xy + share * square[1], yy + share * square[2]
        weight = min(chance / scene.options["crack_doubt"], 1.0) ** 2 / chance
        for place, moment in enumerate((xx, xy, yy)):
            line["crack_spread"][place] += weight * moment
        far_chance = chance
    return far_chance


@kernel
def allow_for_cracks(line: Record, covariance: tuple[float, float, float]) -> tuple[float, float, float]:
    """Return a covariance with the spread that the line's readings called for."""
    xx, xy, yy = line["crack_spread"][0], line["crack_spread"][1], line["crack_spread"][2]
    return covariance[0] + xx, covariance[1] + xy, covariance[2] + yy
