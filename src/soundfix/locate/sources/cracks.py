"""Tells the cracks of a known shot's bullet, and learns how many of the site's shots have one.

A crack is never later than the blast. If the bullet kept its speed, the shock would be a cone whose tip was
once at the muzzle. An array that hears it at an angle to the muzzle's direction then has the time of a blast
from the range times that angle's cosine. That is the quick test, and a fit of the bullet is the full one.
"""

import math

from soundfix.locate.associate.drafts import gain_by_joining
from soundfix.locate.associate.events import event_of
from soundfix.locate.associate.evidence import find_witnesses
from soundfix.locate.associate.routine import ROUTINE_HZ_PER_KM2
from soundfix.locate.fit.measure import arrival
from soundfix.locate.kernels.ahead import fetch_reports
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.sources.bullets import aim_shot, cone_cosine, fit_shot, foresee, turn_between
from soundfix.locate.state.holds import FIRM, HELD, hold_on
from soundfix.locate.state.memory import CRACKS, NOBODY, STAND_IN, YOUNG, Memory, at
from soundfix.locate.state.scene import Scene
from soundfix.locate.state.timelines import (
    heard_between,
    serial_at,
)
from soundfix.model.arrays import Floats
from soundfix.model.report import GUNSHOT_KIND

MOST_CRACKS = 10
"""No more cracks than this agree on one point."""
LONGEST_LEAD_S = 2.0
"""A crack is at most this far ahead of the blast, a kilometre or two down range."""
# A bullet's slowing brings a crack forward by up to this share of the blast's travel.
_MOST_SLOWING = 0.4
# The cosine of the widest angle between a crack and the muzzle's direction, errors included.
_WIDEST = 0.1
# In half ranges of the blast: hardly any crack is heard from farther off.
_FARTHEST_CRACK = 1.1
_SLACK_S, _SIGMAS = 0.03, 3.0
# A bullet has a dozen cracks at most, and more than this many candidates are rain.
_MOST_GATHERED = 20
# Cracks of one bullet suggest headings within this of each other, and fits that start so near end alike.
_SAME_HEADING_RAD, _MOST_HEADINGS = 0.4, 4
# A bullet is fitted only if this many cracks agree on its heading: among rifles, and where there are none.
_AGREEING, _AGREEING_FIRST = 2, 3
# Until a site has shown its share of supersonic shots, this many are imagined among this many.
_IMAGINED_BULLETS, _IMAGINED_SHOTS = 0.3, 1.0
_SHOTS_REMEMBERED = 200.0
# A rifle that comes to a site without any fires again, so only this many of the shots before it still count.
_SHOTS_BEFORE_RIFLE = 10.0
# A bullet is counted at these log odds, and only this share of all leave cracks enough for them.
_BULLET_ODDS, _NOTICED_SHARE = 4.5, 0.5
# A site with a smaller share of bullets has no rifles.
_LEAST_SHARE = 0.02
_SHOTS_NAMED = 10.0  # Detectors that have called so many sounds shots would call a rifle's one too.
_CLEARED_A_TRACE = 8  # One in so many sounds with a cleared label is searched for a bullet.
# A member stays only if it is a blast by these log odds, since a crack bends the fit without showing.
_BLAST_ODDS = 1.0


@kernel
def bullet_share(scratch: Record, family: int) -> float:
    """Return the share of the recent sounds with this label that had a supersonic bullet."""
    bullets = scratch["bullets_seen"][family] / _NOTICED_SHARE + _IMAGINED_BULLETS
    return float(min(bullets / (scratch["shots_seen"][family] + _IMAGINED_SHOTS), 1.0))


@kernel
def has_rifles(scratch: Record, family: int) -> bool:
    return bullet_share(scratch, family) > _LEAST_SHARE


@kernel
def may_be_rifle(scene: Scene, scratch: Record, kind: int) -> bool:
    """Return whether a sound with this label may have a bullet.

    On a busy site whose detectors name shots, another label is cleared once a dozen sounds have had none.
    """
    families = scene.laws["family"]
    names_shots = scratch["shots_seen"][families[GUNSHOT_KIND]] > _SHOTS_NAMED
    names_shots &= scene.laws["sounds_hz_per_km2"] > ROUTINE_HZ_PER_KM2
    return bool(kind == GUNSHOT_KIND or not names_shots or has_rifles(scratch, families[kind]))


@kernel
def is_worth_tracing(scene: Scene, scratch: Record, track: Record) -> bool:
    """Return whether to seek a closing track's bullet. Some with a cleared label are traced, to test that."""
    return bool(may_be_rifle(scene, scratch, track["kind"]) or track["serial"] % _CLEARED_A_TRACE == 0)


@kernel
def _may_be_crack(shot: Record, heard: Record) -> bool:
    east_m, north_m = shot["source"][0] - heard["x_m"], shot["source"][1] - heard["y_m"]
    arrival_s = arrival(shot, heard)[1]
    travel_s, lead_s = arrival_s - shot["source"][3], arrival_s - heard["time_s"]
    place_var = shot["covariance"][0, 0] + shot["covariance"][1, 1]
    place_var += shot["crack_spread"][0] + shot["crack_spread"][2]
    slack_s = _SLACK_S + _SIGMAS * math.sqrt(place_var / shot["speed_mps"] ** 2 + heard["clock_var"])
    if not -slack_s < lead_s < min(travel_s, LONGEST_LEAD_S):
        return False
    if not heard["aimed"]:
        return True
    range_m = math.sqrt(east_m**2 + north_m**2 + 1.0)
    cosine = (east_m * heard["east"] + north_m * heard["north"]) / range_m
    slack_s += _SIGMAS * travel_s * math.sqrt(heard["bearing_var"] * (1 - cosine**2 + heard["bearing_var"]))
    early_s = lead_s - travel_s * (1 - cosine)
    if not (cosine > _WIDEST and -slack_s < early_s < slack_s + _MOST_SLOWING * travel_s * cosine):
        return False
    aside_m = range_m * math.sqrt(max(1 - cosine**2, 0.0))
    beyond_m = range_m * cosine - _FARTHEST_CRACK * shot["half_range_m"]
    shock = _shock_cosine(aside_m)
    return bool(beyond_m * math.sqrt(1 - shock**2) < aside_m * shock)


@kernel
def _heading_rad(shot: Record, heard: Record) -> float:
    """Return the heading of the bullet whose crack an aimed report would be."""
    east_m, north_m = heard["x_m"] - shot["source"][0], heard["y_m"] - shot["source"][1]
    aside_m = north_m * heard["east"] - east_m * heard["north"]
    going_rad = math.atan2(-heard["north"], -heard["east"])
    return going_rad - math.copysign(math.acos(_shock_cosine(abs(aside_m))), aside_m)


@kernel
def _shock_cosine(aside_m: float) -> float:
    """Return the cosine of the usual angle of the shock whose ray passes this far from the muzzle.

    That distance is the shed point's times the angle's sine.
    """
    return cone_cosine(aside_m / math.sqrt(1 - cone_cosine(aside_m) ** 2))


@kernel
def odds_of_cracks(scene: Scene, memory: Memory, shot: Record, reports: Record) -> float:
    """Return the log odds that a known shot made a track's or a draft's members, some of them as cracks."""
    cracks, count = 0, 0
    for k in range(reports["count"]):
        if _may_be_crack(shot, at(memory.heard, reports["members"][k])):
            cracks, count = cracks | 1 << k, count + 1
    if 3 * count <= reports["count"] or (
        count < _AGREEING_FIRST and not has_rifles(memory.scratch, shot["family"])
    ):
        return -math.inf
    share = bullet_share(memory.scratch, shot["family"])
    return _find_bullet(scene, memory, shot, reports, cracks) + math.log(
        share / (1 + math.exp(-shot["odds"]))
    )


@kernel
def odds_among_cracks(scene: Scene, memory: Memory, shot: Record, track: Record) -> float:
    """Return what a track's members add to the log odds on a bullet that the loose reports may show too."""
    gather_cracks(scene, memory, shot, False)
    pool, count = memory.drafts[CRACKS], 0
    for k in range(pool["count"]):
        pool["members"][count] = pool["members"][k]
        count += at(memory.heard, pool["members"][k])["track"] != track["serial"]
    pool["count"] = count
    without = odds_of_cracks(scene, memory, shot, pool)
    for k in range(track["count"]):
        if _may_be_crack(shot, at(memory.heard, track["members"][k])):
            pool["members"][pool["count"]] = track["members"][k]
            pool["count"] += 1
    return odds_of_cracks(scene, memory, shot, pool) - math.log1p(math.exp(min(without, 700.0)))


@kernel
def _find_bullet(scene: Scene, memory: Memory, shot: Record, reports: Record, cracks: int) -> float:
    """Fit a bullet from each heading that cracks agree on. Leave the best, and return its log odds."""
    headings_rad, count, east_m, north_m = memory.scratch["shot"]["headings_rad"], 0, 0.0, 0.0
    for k in range(reports["count"]):
        heard = at(memory.heard, reports["members"][k])
        if cracks >> k & 1 and heard["aimed"]:
            headings_rad[count] = _heading_rad(shot, heard)
            east_m, north_m = (
                east_m + heard["x_m"] - shot["source"][0],
                north_m + heard["y_m"] - shot["source"][1],
            )
            count += 1
    rifles = has_rifles(memory.scratch, shot["family"])
    needed = min(_AGREEING, reports["count"]) if rifles else _AGREEING_FIRST
    left, best_rad, last_rad, best_odds = (1 << count) - 1, 0.0, 0.0, -math.inf
    for _ in range(_MOST_HEADINGS):
        heading_rad, group, size = _commonest_heading(headings_rad, count, left)
        finished = size < max(needed, 1)
        if finished and not (rifles and count >= _AGREEING and best_odds < _BULLET_ODDS):
            break
        # The cracks of a bullet that has grown slow suggest no one heading, but they lie about its path.
        heading_rad = math.atan2(north_m, east_m) if finished else heading_rad
        aim_shot(scene, memory, shot, heading_rad)
        odds, left, last_rad = fit_shot(scene, memory, reports, cracks), left & ~group, heading_rad
        if odds > best_odds:
            best_rad, best_odds = heading_rad, odds
        if finished:
            break
    if best_rad != last_rad:
        aim_shot(scene, memory, shot, best_rad)
        fit_shot(scene, memory, reports, cracks)
    return best_odds


@kernel
def _commonest_heading(headings_rad: Floats, count: int, left: int) -> tuple[float, int, int]:
    """Return the mean, the bits and the size of the largest group of like headings among those `left`."""
    best_rad, best_group, best_size = 0.0, 0, 0
    for k in range(count):
        total_rad, group, size = 0.0, 0, 0
        for other in range(count if left >> k & 1 else 0):
            turn_rad = turn_between(headings_rad[k], headings_rad[other])
            if left >> other & 1 and abs(turn_rad) < _SAME_HEADING_RAD:
                total_rad, group, size = total_rad + turn_rad, group | 1 << other, size + 1
        if size > best_size:
            best_rad, best_group, best_size = headings_rad[k] + total_rad / size, group, size
    return best_rad, best_group, best_size


@kernel
def gather_cracks(scene: Scene, memory: Memory, shot: Record, listed: bool) -> None:
    """Make the draft at CRACKS of the reports that may be a shot's cracks: those on the feed, or the rest."""
    scratch, loose, most = memory.scratch, memory.drafts[CRACKS], FIRM if listed else HELD
    find_witnesses(scene, memory, shot)
    fetch_reports(scene, memory, scratch["num_near"], shot["source"][3], 1, most)
    loose["count"] = 0
    for index in range(scratch["num_near"]):
        post = scene.posts[scratch["near"][index]]
        listener, arrival_s = memory.listeners[post["array"]], arrival(shot, post)[1]
        for place in heard_between(
            memory, listener, max(shot["source"][3], arrival_s - LONGEST_LEAD_S), arrival_s
        ):
            serial = serial_at(memory, place)
            heard = at(memory.heard, serial)
            # A crack that has been set aside still shows its bullet.
            if (
                hold_on(memory, serial) > most
                or heard["serial"] != serial
                or heard["frame"] != shot["frame"]
                or loose["count"] == _MOST_GATHERED
            ):
                continue
            holder = at(memory.tracks, heard["track"])
            taken = heard["track"] != NOBODY and holder["number"] != NOBODY and holder["count"] > YOUNG
            wanted = event_of(memory, heard) != NOBODY if listed else heard["aimed"] and not taken
            if wanted and heard["track"] != shot["serial"] and _may_be_crack(shot, heard):
                loose["members"][loose["count"]] = serial
                loose["count"] += 1


@kernel
def trace_bullet(scene: Scene, memory: Memory, shot: Record) -> bool:
    """Return whether the loose reports about a well-located sound show its bullet, which is left fitted.

    Those reports are then the draft at CRACKS.
    """
    gather_cracks(scene, memory, shot, False)
    loose = memory.drafts[CRACKS]
    return bool(loose["count"] >= 2 and odds_of_cracks(scene, memory, shot, loose) > _BULLET_ODDS)


@kernel
def note_shot(scratch: Record, family: int, had_bullet: bool) -> None:
    kept = 1 - 1 / _SHOTS_REMEMBERED
    if had_bullet and not has_rifles(scratch, family):
        scratch["shots_seen"][family] = min(scratch["shots_seen"][family], _SHOTS_BEFORE_RIFLE)
    scratch["shots_seen"][family] = kept * scratch["shots_seen"][family] + 1
    scratch["bullets_seen"][family] = kept * scratch["bullets_seen"][family] + had_bullet


@kernel
def is_crack(scene: Scene, memory: Memory, heard: Record) -> bool:
    """Return whether the fitted bullet's crack explains a report, and its blast does not do much better."""
    stand_in = memory.drafts[STAND_IN]
    if not foresee(memory, heard, True) > 0:
        return False
    gain = gain_by_joining(scene.laws, stand_in, heard)
    foresee(memory, heard, False)
    return gain > max(gain_by_joining(scene.laws, stand_in, heard) - _BLAST_ODDS, 0.0)
