"""Seeks the flight of a bullet among a shot's own reports, where clocks are too vague to keep cracks out.

A crack comes up to some tenths of a second before the blast. With clocks as vague as that it passes for the
blast, and the cracks of one bullet draw the fix down range together. So a bullet is tried at each heading.
Every array's reports are taken for its crack, its blast or both, and the shot is fitted to all of them.
The best flight is weighed against the same shot with no bullet. See journal/bugs/cracks-on-vague-clocks.md.
"""

import math

from soundfix.locate.associate.drafts import gain_by_joining
from soundfix.locate.associate.evidence import find_witnesses, place_of_array, window_s
from soundfix.locate.associate.radio import share_delivered
from soundfix.locate.associate.volleys import has_few_sounds, is_next_shot, may_be_two_shots
from soundfix.locate.fit.hills import height_var_m2
from soundfix.locate.fit.measure import arrival, detection
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.sources.bullets import (
    HEADING,
    TAILS,
    aim_shot,
    fit_shot,
    flight_chance,
    foresee,
    is_in_cone,
)
from soundfix.locate.sources.cracks import LONGEST_LEAD_S, MOST_CRACKS, bullet_share
from soundfix.locate.state.memory import (
    CRACKS,
    MAX_MEMBERS,
    NOBODY,
    SHOT_STATE,
    STAND_IN,
    YOUNG,
    Memory,
    at,
    is_listening,
)
from soundfix.locate.state.scene import Scene
from soundfix.locate.state.timelines import (
    expected_between,
    heard_between,
    serial_at,
)
from soundfix.model.report import GUNSHOT_KIND

# A muzzle is sought with these sigmas of place and time.
_MUZZLE_SIGMA_M, _MUZZLE_SIGMA_S = 180.0, 10.0
_GROUND_M = 80.0  # The ground at the muzzle is known as well as at this distance from the bang.
_VAGUE_CLOCK_S, _SILENCE_S = 0.02, 15.0
# A flight takes another track's reports if it is likelier by these log odds, and leaves too few for a fix.
_OVER_SECOND_GUN, _MOST_LEFT = 3.0, 2
_HEADINGS = 16  # A fit finds a bullet from a heading that is out by half the step between so many.
# The fix has followed any cracks in it. So in each round of sorting, cracks are favoured by these log odds.
_FAVOURS = (3.0, 1.0, 0.0, 0.0)
_START_FACTOR = 4.0  # At first the muzzle has so many times the fix's variance, since cracks may be in it.
_DROPPED_SHARE = 0.4  # So many of the detectors that report a crack are deaf for its blast.
_MOST_DETECTION = 0.85  # However near it is, an array may be down.
_MOST_REPORTS_EACH = 2.5  # With more open reports than this for each member, some bullet fits by chance.


@kernel
def loosen_muzzle(scene: Scene, memory: Memory, line: Record) -> None:
    """Make the draft at CRACKS a copy of a fitted line, with a source so vague that it is only a prior."""
    muzzle, memory.drafts[CRACKS] = memory.drafts[CRACKS], line
    covariance = muzzle["covariance"]
    for i in range(4):
        for j in range(4):
            covariance[i, j] = 0.0
    covariance[0, 0] = covariance[1, 1] = _MUZZLE_SIGMA_M**2
    height_var = height_var_m2(line, line["source"][2] - line["ground_m"])
    covariance[2, 2] = (height_var + (scene.laws["ground_slope"] * _GROUND_M) ** 2) / TAILS
    covariance[3, 3], muzzle["source"][2] = _MUZZLE_SIGMA_S**2, line["ground_m"]


@kernel
def seek_flight(scene: Scene, memory: Memory, line: Record) -> tuple[float, int]:
    """Return the log odds that a fitted line's shot had a bullet, and leave the likeliest one fitted.

    Its reports are then the draft at CRACKS. The bits of those that are cracks are returned too.
    """
    if not (
        line["kind"] == GUNSHOT_KIND and line["count"] > YOUNG and _is_on_calm_ground(scene, memory, line)
    ):
        return -math.inf, 0
    find_witnesses(scene, memory, line)
    if _count_open(scene, memory, line) > _MOST_REPORTS_EACH * line["count"]:
        return -math.inf, 0
    plain_odds, best_odds, best_rad = _try_flight(scene, memory, line, 0.0, False)[0], -math.inf, 0.0
    for step in range(_HEADINGS):
        heading_rad = math.tau * step / _HEADINGS
        odds, cracks = _try_flight(scene, memory, line, heading_rad, True)
        if cracks and odds > best_odds:
            best_odds, best_rad = odds, heading_rad
    if best_odds == -math.inf:
        return best_odds, 0
    share = max(bullet_share(memory.scratch, line["family"]), scene.options["first_rifle_share"])
    return best_odds - plain_odds + math.log(share), _try_flight(scene, memory, line, best_rad, True)[1]


@kernel
def is_of_flight(scene: Scene, memory: Memory, track: Record) -> bool:
    """Return whether a fitted track is made of the cracks of a larger one's bullet."""
    if track["count"] > MOST_CRACKS or not _is_on_calm_ground(scene, memory, track):
        return False
    heard, pool = at(memory.heard, track["members"][0]), memory.drafts[CRACKS]
    listener, time_s = memory.listeners[heard["array"]], heard["time_s"]
    for place in expected_between(memory, listener, time_s - LONGEST_LEAD_S, time_s + LONGEST_LEAD_S):
        shot = at(memory.tracks, serial_at(memory, place))
        if shot["serial"] == serial_at(memory, place) and shot["count"] > track["count"]:
            odds, cracks = seek_flight(scene, memory, shot)
            count = num_cracks = 0
            for k in range(pool["count"] if odds > max(track["support"], 0.0) + _OVER_SECOND_GUN else 0):
                is_own = at(memory.heard, pool["members"][k])["track"] == track["serial"]
                count, num_cracks = count + is_own, num_cracks + is_own * (cracks >> k & 1)
            if num_cracks >= 2 and track["count"] - count <= _MOST_LEFT:
                return True
    return False


@kernel
def _is_on_calm_ground(scene: Scene, memory: Memory, track: Record) -> bool:
    """Return whether a track is on a site with few sounds, or breaks a silence on vague clocks."""
    if has_few_sounds(scene):
        return True
    count, time_s = 0, track["source"][3]
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        if heard["clock_var"] > _VAGUE_CLOCK_S**2:
            listener = memory.listeners[heard["array"]]
            count += not len(heard_between(memory, listener, time_s - _SILENCE_S, time_s - LONGEST_LEAD_S))
    return bool(2 * count > track["count"])


@kernel
def _try_flight(
    scene: Scene, memory: Memory, line: Record, heading_rad: float, has_bullet: bool
) -> tuple[float, int]:
    """Fit a shot from one heading. Return its log odds against chance, and the bits of its cracks."""
    loosen_muzzle(scene, memory, line)
    aim_shot(scene, memory, memory.drafts[CRACKS], heading_rad)
    shot = memory.scratch["shot"]
    for i in range(SHOT_STATE):
        for j in range(SHOT_STATE):
            shot["covariance"][i, j] = _START_FACTOR * line["covariance"][i, j] if max(i, j) < HEADING else 0
        if i < HEADING:
            shot["state"][i] = line["source"][i]
        else:
            shot["covariance"][i, i] = 1 / shot["prior"][i, i]
    shot["covariance"][HEADING, HEADING] = (math.pi / _HEADINGS) ** 2
    odds, cracks = -math.inf, 0
    for favour in _FAVOURS:
        silence, cracks = _sort_reports(scene, memory, line, has_bullet, favour)
        if has_bullet and not cracks:
            break
        odds = fit_shot(scene, memory, memory.drafts[CRACKS], cracks) + silence
    return odds, cracks


@kernel
def _sort_reports(
    scene: Scene, memory: Memory, line: Record, has_bullet: bool, favour: float
) -> tuple[float, int]:
    """Put the witnesses' blasts and cracks in the draft at CRACKS, by the shot as it stands.

    Return the log of the chance that the rest went unreported, and the bits of the cracks.
    """
    scratch, pool = memory.scratch, memory.drafts[CRACKS]
    pool["count"], silence, cracks = 0, 0.0, 0
    for index in range(scratch["num_near"]):
        post = scene.posts[scratch["near"][index]]
        blast, blast_gain, no_blast = _best_report(scene, memory, line, post, False, NOBODY)
        crack, crack_gain, no_crack = NOBODY, -math.inf, 0.0
        if has_bullet and is_in_cone(scratch["shot"], post):
            crack, crack_gain, no_crack = _best_report(scene, memory, line, post, True, NOBODY)
        dropped = math.log(_DROPPED_SHARE + (1 - _DROPPED_SHARE) * math.exp(no_blast))
        if crack == blast != NOBODY:
            later, later_gain, _ = _best_report(scene, memory, line, post, False, crack)
            earlier, earlier_gain, _ = _best_report(scene, memory, line, post, True, blast)
            margin = crack_gain + max(later_gain, dropped) - blast_gain - max(earlier_gain, no_crack)
            # The way that is not taken adds its chance.
            silence += math.log1p(math.exp(-abs(margin)))
            if margin + favour > 0:
                blast = later
            else:
                crack = earlier
        if blast == NOBODY:
            silence += no_blast if crack == NOBODY else dropped
        elif pool["count"] < MAX_MEMBERS:
            pool["members"][pool["count"]] = blast
            pool["count"] += 1
        if crack == NOBODY:
            silence += no_crack
        elif pool["count"] < MAX_MEMBERS:
            pool["members"][pool["count"]], cracks = crack, cracks | 1 << int(pool["count"])
            pool["count"] += 1
    return silence, cracks


@kernel
def _best_report(
    scene: Scene, memory: Memory, line: Record, post: Record, as_crack: bool, taken: int
) -> tuple[int, float, float]:
    """Return an array's best report of the blast or of the crack, or NOBODY, and its gain.

    Last comes the log of the chance that it has delivered none.
    """
    listener, stand_in = memory.listeners[post["array"]], memory.drafts[STAND_IN]
    reaches = flight_chance(foresee(memory, post, as_crack))
    best, best_gain = NOBODY, -math.inf
    for place in _about_shot(memory, listener, line, post):
        serial = serial_at(memory, place)
        if serial != taken and _is_open(memory, line, serial):
            gain = gain_by_joining(scene.laws, stand_in, at(memory.heard, serial))
            if gain > max(best_gain, 0.0):
                best, best_gain = serial, gain
    range_m, due_s = arrival(stand_in, post)
    heard_share = detection(scene.laws, range_m / (stand_in["half_range_m"] * post["range_scale"]))
    due = share_delivered(memory.scratch, due_s) * is_listening(listener)
    return best, best_gain, math.log(1 - due * reaches * min(heard_share, _MOST_DETECTION))


@kernel
def _count_open(scene: Scene, memory: Memory, line: Record) -> int:
    count = 0
    for index in range(memory.scratch["num_near"]):
        post = scene.posts[memory.scratch["near"][index]]
        listener = memory.listeners[post["array"]]
        for place in _about_shot(memory, listener, line, post):
            count += _is_open(memory, line, serial_at(memory, place))
    return count


@kernel
def _about_shot(memory: Memory, listener: Record, line: Record, post: Record) -> range:
    """Return the places of the reports that an array made between a shot and the passing of its blast."""
    due_s, slack_s = arrival(line, post)[1], window_s(line, listener)
    return heard_between(
        memory, listener, max(line["source"][3], due_s - LONGEST_LEAD_S) - slack_s, due_s + slack_s
    )


@kernel
def _is_open(memory: Memory, line: Record, serial: int) -> bool:
    """Return whether no other sound has a firm hold of a report. A crack that was set aside is open."""
    heard = at(memory.heard, serial)
    if heard["serial"] != serial or heard["frame"] != line["frame"] or heard["retrigger"]:
        return False
    if heard["track"] in (NOBODY, line["serial"]):
        return True
    # A crack that is well ahead of its blast comes from another side, and an earlier shot does not.
    place = place_of_array(memory, line, heard["array"])
    if place < line["count"] and may_be_two_shots(heard, at(memory.heard, line["members"][place])):
        return False
    holder = at(memory.tracks, heard["track"])
    return bool(holder["count"] <= min(MOST_CRACKS, line["count"] - 1) and not is_next_shot(memory, holder))
