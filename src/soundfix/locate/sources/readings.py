"""Weighs a young bang against the shots of which some or all of its reports would be cracks.

Cracks from the two sides of a path look like one bang down range, and one from the edge of the cone looks
like the blast. Each way to take some members for cracks is a reading. It is fitted as a shot whose muzzle is
unknown, and judged like the bang by what the arrays about that muzzle have reported or not.
"""

import math

from soundfix.locate.associate.drafts import gain_by_joining
from soundfix.locate.associate.evidence import find_witnesses, place_of_array
from soundfix.locate.associate.radio import share_delivered
from soundfix.locate.associate.routine import is_routine
from soundfix.locate.associate.volleys import has_few_sounds
from soundfix.locate.fit.measure import Row, arrival, detection, spread
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.sources.bullets import (
    HEADING,
    TAILS,
    aim_shot,
    cone_rad,
    fit_shot,
    foresee,
    is_in_cone,
    stand_for,
    turn_between,
)
from soundfix.locate.sources.cracks import MOST_CRACKS, bullet_share, has_rifles, may_be_rifle
from soundfix.locate.sources.flights import loosen_muzzle, seek_flight
from soundfix.locate.state.memory import (
    CARRIES,
    CRACKS,
    NOBODY,
    STAND_IN,
    YOUNG,
    Memory,
    at,
    is_listening,
)
from soundfix.locate.state.scene import Scene
from soundfix.locate.state.timelines import (
    heard_between,
    serial_at,
)

# Among more reports than this the blasts outvote any crack, unless all are cracks from one side of the path.
_MOST_REPORTS = 5
# The muzzle is sought about a point this far up range of the bang.
_SETBACK_M = 100.0
# Cracks alone may be of a bullet that has already flown any of these distances. Where it falls to the speed
# of sound, its last cracks all come from one point, as a bang's reports do.
_SETBACKS_M = (_SETBACK_M, 700.0, 400.0, 1000.0)
_USUAL_SHOCK_RAD = cone_rad(_SETBACK_M)
# A line waits for the blasts that would settle a reading. Those with none, and those from the last two
# setbacks, are covered by its ellipse, and call for a wait only by this share of their chance.
_SLIGHT_URGE = 0.05
# Cracks from one side look like a bang far beyond the path, which is about this near the nearest of them.
_ASIDE_M = 250.0
# The share of bullets whose blast no array reports, as from a suppressor or from behind a ridge.
_UNHEARD_SHARE = 0.05
# Cracks show the bullet's speed where they were shed. A faster one that had flown farther sheds the same, so
# with no blast the muzzle has this sigma along the path, and this share of its distance on each axis.
_UNHEARD_ALONG_M, _UNHEARD_SKEW = 150.0, 0.25
# A fit starts this far up range for each crack in its reading.
_START_M = 40.0
# Two cracks' headings differ by this much through the bullet's unknown speed alone, as a sigma.
_HEADING_SIGMA_RAD, _SIGMAS = 0.2, 2.5
# The cone of a slow bullet closes quickly, so that sigma is twice as large after this much more flight.
_DOUBLING_M = 600.0
# A reading this far behind the bang, in log odds, is not worth asking the witnesses about. The second is for
# cracks alone, since the other cracks of their bullet can make up for far more.
_HOPELESS, _HOPELESS_CRACKS = 9.0, 18.0
# Once a routine line's readings have had less than these odds, further reports do not revive them.
_RULED_OUT = 1e-4
# A witness may be down or deafened, and a report may be this late.
_MOST_DETECTION, _LATE_S = 0.85, 0.03
# Cracks agree in pairs, and any stranger makes a pair into three. Under these log odds, that is as likely
# as a bullet is.
_PAIRED_ODDS = 1.0
# A reading is far from the bang if its muzzle may be this far off.
_FAR_M = 100.0
# A site with few sounds cannot show that it has no rifles, so a line of few reports covers from this chance.
_SCANT_DOUBT = 0.005
# From the first chance of a flight, the variance gains the second share of the squared way to its muzzle.
_FLIGHT_DOUBT, _SHIFT_SHARE = 0.3, 0.5


@kernel
def weigh_readings(scene: Scene, memory: Memory, line: Record) -> float:
    """Return the chance that a fitted line is of a shot far off. Set its `crack_spread` to cover the rest."""
    scratch, widening = memory.scratch, line["crack_spread"]
    widening[0] = widening[1] = widening[2] = 0.0
    _cover_flight(scene, memory, line)
    family, has_shot_label = line["family"], False
    for k in range(line["count"]):
        heard = at(memory.heard, line["members"][k])
        label = heard["family"]
        has_shot_label |= may_be_rifle(scene, scratch, heard["kind"])
        family = label if bullet_share(scratch, label) > bullet_share(scratch, family) else family
    possible = has_rifles(scratch, family) or (has_shot_label and scene.options["first_rifle_share"] > 0)
    is_settled = scratch["streaming"] and line["number"] != NOBODY and line["crack_odds"] < _RULED_OUT
    if (is_settled and is_routine(scene, memory, line)) or not (
        possible and 3 <= line["count"] <= MOST_CRACKS
    ):
        return 0.0
    for k in range(line["count"]):
        heard = at(memory.heard, line["members"][k])
        going = heard["x_m"] - line["source"][0], heard["y_m"] - line["source"][1]
        east, north = (-float(heard["east"]), -float(heard["north"])) if heard["aimed"] else going
        scratch["shot"]["headings_rad"][k] = math.atan2(north, east)
    count = _fit_readings(scene, memory, line, family)
    paired = 0.0
    if line["count"] == 3 and has_rifles(scratch, family) and scratch["bullets_seen"][family] > 0:
        paired = bullet_share(scratch, family) * math.exp(_PAIRED_ODDS - line["odds"])
    return float(_widen(scene, line, scratch["shot"]["readings"], count) + paired)


@kernel
def _cover_flight(scene: Scene, memory: Memory, line: Record) -> None:
    """Set a line's `crack_spread` to hold the muzzle of any bullet whose cracks are among its members."""
    odds = seek_flight(scene, memory, line)[0]
    if odds > -_HOPELESS:
        muzzle, widening = memory.scratch["shot"]["state"], line["crack_spread"]
        weight = _SHIFT_SHARE * min(1 / (1 + math.exp(-odds)) / _FLIGHT_DOUBT, 1.0) ** 2
        x_m, y_m = muzzle[0] - line["source"][0], muzzle[1] - line["source"][1]
        widening[0], widening[1], widening[2] = weight * x_m * x_m, weight * x_m * y_m, weight * y_m * y_m


@kernel
def _fit_readings(scene: Scene, memory: Memory, line: Record, family: int) -> int:
    """Put in `scratch` the readings that are not hopeless, as shots with this label. Return their number."""
    scratch, kinds, everyone = memory.scratch, scene.laws["kind_share"], (1 << line["count"]) - 1
    share, rifles = (
        max(bullet_share(scratch, family), scene.options["first_rifle_share"]),
        has_rifles(scratch, family),
    )
    count, prior, witnessed = 0, math.nan, 0.0
    for way in range(_count_partings(line) + (line["count"] <= _MOST_REPORTS) * (everyone + 1) ** 2):
        left, right, setback_m = _reading(memory, line, way)
        cracks = left | right
        # A lone crack moves a fix by tens of metres at most, which is worth the work only among rifles.
        if not (rifles or cracks & (cracks - 1)):
            continue
        heading_rad = _common_heading_rad(memory, line, left, right, setback_m)
        if math.isnan(heading_rad):
            continue
        if math.isnan(prior):
            _start(scene, memory, line, line["family"], 0.0, 0, 0.0)
            prior = math.log(share * kinds[family] / kinds[line["family"]]) - fit_shot(scene, memory, line, 0)
            witnessed = _ask_witnesses(scene, memory, line, False)[0]
        _start(scene, memory, line, family, heading_rad, cracks, setback_m)
        odds = prior + fit_shot(scene, memory, line, cracks) - scratch["shot"]["behind"] / 2
        hopeless = _HOPELESS_CRACKS if cracks == everyone else _HOPELESS
        if odds > min(witnessed, 0.0) - hopeless and _has_sides(memory, line, left, right):
            with_blast, cracks_alone = _ask_witnesses(scene, memory, line, True)
            urge = 1.0 if setback_m == _SETBACKS_M[0] or setback_m == _SETBACKS_M[1] else _SLIGHT_URGE
            count = _note(scratch["shot"], line, count, odds - witnessed + with_blast, False, urge)
            # One member that fits the blast may as well be a crack from the edge of the cone.
            blasts = everyone & ~cracks
            if not blasts & (blasts - 1):
                odds += math.log(_UNHEARD_SHARE) + cracks_alone
                count = _note(scratch["shot"], line, count, odds - witnessed, True, _SLIGHT_URGE)
    return count


@kernel
def _count_partings(line: Record) -> int:
    return int(line["count"] + 1) * len(_SETBACKS_M)


@kernel
def _reading(memory: Memory, line: Record, way: int) -> tuple[int, int, float]:
    """Return the bits of the cracks on the left and on the right, and the setback. No bits are no reading.

    First come the ways to part cracks alone between the sides, and then those to take only some for cracks.
    """
    everyone, sides = (1 << line["count"]) - 1, way - _count_partings(line)
    if sides < 0:
        left = _left_of(memory, line, way // len(_SETBACKS_M))
        return left, everyone & ~left, _SETBACKS_M[way % len(_SETBACKS_M)]
    left, right = sides >> line["count"], sides & everyone
    return (0, 0, _SETBACK_M) if left & right or left | right == everyone else (left, right, _SETBACK_M)


@kernel
def _left_of(memory: Memory, line: Record, place: int) -> int:
    """Return the bits of the members whose sound goes at least as far to the left as one's does.

    Past the last member there are none.
    """
    going_rad, left = memory.scratch["shot"]["headings_rad"], 0
    for k in range(line["count"] if place < line["count"] else 0):
        left |= (turn_between(going_rad[place], going_rad[k]) >= 0) << k
    return left


@kernel
def _common_heading_rad(memory: Memory, line: Record, left: int, right: int, setback_m: float) -> float:
    """Return the heading at which these members are cracks on either side of a path, or NaN if none is."""
    going_rad, first_rad, total_rad, count = memory.scratch["shot"]["headings_rad"], 0.0, 0.0, 0
    shock_rad = _USUAL_SHOCK_RAD if setback_m == _SETBACK_M else cone_rad(setback_m)
    sigma_rad = _HEADING_SIGMA_RAD * (1 + (setback_m - _SETBACK_M) / _DOUBLING_M)
    for k in range(line["count"]):
        heard, side = at(memory.heard, line["members"][k]), (left >> k & 1) - (right >> k & 1)
        if not (side and heard["aimed"]):
            continue
        heading_rad = going_rad[k] - side * shock_rad
        first_rad = first_rad if count else heading_rad
        turn_rad = turn_between(first_rad, heading_rad)
        if turn_rad**2 > _SIGMAS**2 * (sigma_rad**2 + 2 * heard["bearing_var"]):
            return math.nan
        total_rad, count = total_rad + turn_rad, count + 1
    return first_rad + total_rad / count if count else math.nan


@kernel
def _has_sides(memory: Memory, line: Record, left: int, right: int) -> bool:
    """Return whether the fit has kept each crack on its side. If not, it has found another reading."""
    state, kept = memory.scratch["shot"]["state"], True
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
    loosen_muzzle(scene, memory, line)
    muzzle, laws = memory.drafts[CRACKS], scene.laws
    if family != line["family"]:
        muzzle["family"], muzzle["half_range_m"] = family, laws["half_range_m"][family]
        muzzle["onset_var"] = laws["onset_sigma_s"][family] ** 2
    if cracks == (1 << line["count"]) - 1:
        _bring_near(memory, muzzle)
    aim_shot(scene, memory, muzzle, heading_rad)
    shot, start_m, late_s = memory.scratch["shot"], max(setback_m - _SETBACK_M, 0.0), 0.0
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
def _ask_witnesses(scene: Scene, memory: Memory, line: Record, has_bullet: bool) -> tuple[float, float]:
    """Return the other arrays' log odds on the fitted shot: with its blast, and if none hears that."""
    scratch, stand_in, muzzle = memory.scratch, memory.drafts[STAND_IN], memory.drafts[CRACKS]
    foresee(memory, at(memory.heard, line["members"][0]), False)
    memory.drafts[CRACKS] = stand_in
    find_witnesses(scene, memory, muzzle)
    total = cracks_total = 1.0
    for index in range(scratch["num_near"]):
        post = scene.posts[scratch["near"][index]]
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
        in_cone = has_bullet and is_in_cone(scratch["shot"], post) and stand_for(memory, post, True) > 0
        first_s = arrival(stand_in, post)[1] if in_cone else blast_s
        span_s = _SIGMAS * sigma_s + _LATE_S
        places = heard_between(memory, listener, first_s - span_s - listener["dead_s"], blast_s + span_s)
        due = 0.0 if len(places) else share_delivered(scratch, blast_s + sigma_s)
        odds, cracks_odds = 1 - due * min(heard_share, _MOST_DETECTION), 1.0
        for place in places:
            serial = serial_at(memory, place)
            heard = at(memory.heard, serial)
            if heard["serial"] != serial or heard["frame"] != line["frame"]:
                continue
            held = 0.0 if _is_open(memory, heard, line) else max(heard["gain"], 0.0)
            # A crack that has been set aside, as another bullet's or a front's, still shows this one.
            for as_crack in range(int(not heard["usable"]), 1 + in_cone):
                foresee(memory, heard, bool(as_crack))
                likeness = math.exp(gain_by_joining(scene.laws, stand_in, heard) - held)
                odds, cracks_odds = odds + likeness, cracks_odds + as_crack * likeness
        total, cracks_total = total * odds, cracks_total * cracks_odds
    return math.log(total + 1e-300), math.log(cracks_total)


@kernel
def _is_open(memory: Memory, heard: Record, line: Record) -> bool:
    """Return whether a report has no other track, or one that may itself be made of cracks."""
    spread = at(memory.tracks, heard["track"])["crack_spread"]
    return bool(heard["track"] in (NOBODY, line["serial"]) or spread[0] + spread[2] > _FAR_M**2)


@kernel
def _note(shot: Record, line: Record, count: int, log_odds: float, unheard: bool, urge: float) -> int:
    """Keep a reading's odds against the bang, and the mean square of its muzzle about the bang's place.

    Return the number of readings. If there is no room for more, the least likely is left out.
    """
    readings, place, odds = shot["readings"], count, math.exp(min(log_odds, 100.0))
    if count == len(readings):
        place = 0
        for k in range(count):
            place = k if readings[k]["odds"] < readings[place]["odds"] else place
        if readings[place]["odds"] > odds:
            return count
    x_m, y_m = shot["state"][0] - line["source"][0], shot["state"][1] - line["source"][1]
    along_m, heading_rad = unheard * _UNHEARD_ALONG_M, shot["state"][HEADING]
    east_m, north_m = along_m * math.cos(heading_rad), along_m * math.sin(heading_rad)
    skew_m2 = unheard * _UNHEARD_SKEW**2 * (x_m * x_m + y_m * y_m)
    covariance, square, readings[place]["odds"] = shot["covariance"], readings[place]["square"], odds
    square[0] = x_m * x_m + east_m * east_m + skew_m2 + TAILS * covariance[0, 0]
    square[1] = x_m * y_m + east_m * north_m + TAILS * covariance[0, 1]
    square[2] = y_m * y_m + north_m * north_m + skew_m2 + TAILS * covariance[1, 1]
    readings[place]["urge"] = urge
    return min(count + 1, len(readings))


@kernel
def _widen(scene: Scene, line: Record, readings: Record, count: int) -> float:
    """Widen for the near readings, and for the far ones. Return the chance of the far ones, by their urges.

    Either sort is covered in full if it could use up much of the 5% of misses, and is soon left out if not.
    """
    total, far_chance = 1.0, 0.0
    for k in range(count):
        total += readings[k]["odds"]
    line["crack_odds"] = total - 1
    own_m2 = TAILS * (line["covariance"][0, 0] + line["covariance"][1, 1])
    is_scant = line["count"] <= YOUNG and has_few_sounds(scene)
    doubt = _SCANT_DOUBT if is_scant else scene.options["crack_doubt"]
    for far in (False, True):
        chance, xx, xy, yy = 1e-30, 0.0, 0.0, 0.0
        for k in range(count):
            share, square = readings[k]["odds"] / total, readings[k]["square"]
            if (square[0] + square[2] > _FAR_M**2 + TAILS * own_m2) == far:
                chance, far_chance = chance + share, far_chance + far * share * readings[k]["urge"]
                xx, xy, yy = xx + share * square[0], xy + share * square[1], yy + share * square[2]
        weight = min(chance / doubt, 1.0) ** 2 / chance
        for place, moment in enumerate((xx, xy, yy)):
            line["crack_spread"][place] += weight * moment
    return far_chance


@kernel
def allow_for_cracks(line: Record, covariance: tuple[float, float, float]) -> tuple[float, float, float]:
    """Return a covariance with the spread that the line's readings called for."""
    xx, xy, yy = line["crack_spread"][0], line["crack_spread"][1], line["crack_spread"][2]
    return covariance[0] + xx, covariance[1] + xy, covariance[2] + yy
