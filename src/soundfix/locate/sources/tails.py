"""Tells a track that is made of a shot's retriggers, on a quiet site that has had no time to learn them.

Every array times the gap between two shots on its own clock, so all find it the same, to within the sharpness
of an onset. If a second gun stands a little aside, the gaps vary smoothly with the bearing. Detectors that
fire again in the tail of one shot do so after gaps that are only roughly alike, and more faintly.
See journal/bugs/retriggers-on-a-new-map.md.
"""

import math

from soundfix.compiler.small_matrices import invert
from soundfix.locate.associate.evidence import place_of_array
from soundfix.locate.associate.volleys import is_on_quiet_site
from soundfix.locate.clutter.retriggers import FASTEST_FIRE_S, LONGEST_GAP_S, TAIL_DB
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import LISTED, MAX_MEMBERS, NOBODY, WITHOUT, Memory, at
from soundfix.locate.state.timelines import (
    heard_between,
    serial_at,
    time_at,
)
from soundfix.model.report import GUNSHOT_KIND
from soundfix.model.vectors import dot, vector

_SAME_PLACE_M, _SAME_PLACE_SIGMAS = 50.0, 1.5  # Retriggers fit a place within the sum of these of their shot.
_ALIKE_COSINE = 0.6  # A tail is faint and blurred, so its direction is only roughly its shot's.
_VOLLEY_S = 3.0  # An earlier shot of the same volley is sought within this time.
_SHOT_SIGMAS_S = (0.005, 0.012, 0.03)  # of a gap between two shots, for sharp, blunt and rough detectors
_TAIL_SPREAD, _LEAST_TAIL_SIGMA_S = 0.16, 0.025  # the sigma of retriggers' gaps, as a share of them
# This share of the gaps fit. The rest follow an echo, or a report that was lost, and have this density.
_FITTING_SHARE, _ODD_HZ = 0.85, 0.1
# Retriggers are at least this much fainter than their shot, and often number no more than this share.
_FAINTER_DB, _SCARCE_SHARE = 2.5, 0.65
_ASIDE_S = 0.12  # A second gun that all arrays hear from the same side is about this far off, for sound.
_FAR_ASIDE_S, _FAR_SIGMA_S = 0.5, 0.06  # The gaps of one that is this far off are linear only to this sigma.
# To lose a shot is worse than to count one twice, so with neither sign they need these log odds.
_OVER_LIKE_SHOT = 2.0


@kernel
def is_tail(memory: Memory, track: Record) -> bool:
    """Return whether a track's reports are the retriggers of another track's shot."""
    serial = _shot_before(memory, track) if is_on_quiet_site(track) else NOBODY
    shot = at(memory.tracks, serial)
    if serial == NOBODY or _stand_apart(track, shot):
        return False
    # A track prefers reports with equal gaps, so those that it has left out are judged with it.
    pool, memory.drafts[LISTED] = memory.drafts[LISTED], track
    for k in range(shot["count"]):
        heard = at(memory.heard, shot["members"][k])
        listener, time_s = memory.listeners[heard["array"]], heard["time_s"]
        for place in heard_between(memory, listener, time_s + FASTEST_FIRE_S, time_s + LONGEST_GAP_S):
            is_new = place_of_array(memory, pool, heard["array"]) == pool["count"] < MAX_MEMBERS
            if is_new and _are_alike(memory, heard, serial_at(memory, place)):
                pool["members"][pool["count"]] = serial_at(memory, place)
                pool["count"] += 1
    return _has_rough_gaps(memory, pool, shot)


@kernel
def _stand_apart(track: Record, shot: Record) -> bool:
    variance = track["covariance"][0, 0] + track["covariance"][1, 1]
    apart_m = math.hypot(track["source"][0] - shot["source"][0], track["source"][1] - shot["source"][1])
    return apart_m > _SAME_PLACE_M + _SAME_PLACE_SIGMAS * math.sqrt(variance)


@kernel
def _has_rough_gaps(memory: Memory, track: Record, shot: Record) -> bool:
    """Return whether the members' gaps are more like those of retriggers than like those of a second shot."""
    fall_db = _fall_db(memory, track, shot)
    if fall_db < _FAINTER_DB:
        return False
    # What is neither fainter nor scarcer than the shot may be another, at detectors with rough onsets.
    is_weaker = fall_db >= _FAINTER_DB or track["count"] <= _SCARCE_SHARE * shot["count"]
    # A second gun may well be a little fainter, and then only its gaps speak against it.
    as_fainter_gun = _OVER_LIKE_SHOT if fall_db < TAIL_DB else 0.0
    as_tail, as_shot = -math.inf, _nats_as_second_gun(memory, track, shot, _FAR_SIGMA_S, _FAR_ASIDE_S)
    for k in range(track["count"]):
        gap_s = _gap_s(memory, shot, at(memory.heard, track["members"][k]))
        as_tail = max(as_tail, _nats_as_tail(memory, track, shot, gap_s))
    for index in range(len(_SHOT_SIGMAS_S) - int(is_weaker)):
        sigma_s = _SHOT_SIGMAS_S[index]
        as_shot = max(as_shot, _nats_as_second_gun(memory, track, shot, sigma_s, _ASIDE_S) + as_fainter_gun)
        for k in range(track["count"]):
            heard = at(memory.heard, track["members"][k])
            listener, time_s = memory.listeners[heard["array"]], heard["time_s"]
            for place in heard_between(memory, listener, time_s - _VOLLEY_S, time_s - FASTEST_FIRE_S):
                gap_s = time_s - time_at(memory, place)
                as_shot = max(as_shot, _nats_as_same_gun(memory, track, gap_s, sigma_s))
    return as_tail > as_shot + (0.0 if is_weaker else _OVER_LIKE_SHOT)


@kernel
def _shot_before(memory: Memory, track: Record) -> int:
    """Return the serial of a shot whose reports most of a track's members follow, or NOBODY."""
    for j in range(track["count"]):
        serial = _forerunner(memory, at(memory.heard, track["members"][j]))
        number = NOBODY if serial == NOBODY else at(memory.heard, serial)["track"]
        shot, count = at(memory.tracks, number), 0
        if number != NOBODY and shot["kind"] == GUNSHOT_KIND and shot["odds"] > 0:
            for k in range(track["count"]):
                other = _forerunner(memory, at(memory.heard, track["members"][k]))
                count += other != NOBODY and at(memory.heard, other)["track"] == number
        if 2 * count > track["count"]:
            return int(number)
    return NOBODY


@kernel
def _forerunner(memory: Memory, heard: Record) -> int:
    """Return the serial of the last report of which one could be a retrigger, or NOBODY."""
    listener, found = memory.listeners[heard["array"]], NOBODY
    for place in heard_between(
        memory, listener, heard["time_s"] - LONGEST_GAP_S, heard["time_s"] - FASTEST_FIRE_S
    ):
        serial = serial_at(memory, place)
        if _are_alike(memory, heard, serial):
            found = serial
    return found


@kernel
def _are_alike(memory: Memory, heard: Record, serial: int) -> bool:
    """A report with no direction is like any other."""
    one, other = at(memory.reports, heard["serial"]), at(memory.reports, serial)
    is_blind = one["reliability"] == 0 or other["reliability"] == 0
    return bool(is_blind or dot(vector(one["doa"]), vector(other["doa"])) > _ALIKE_COSINE)


@kernel
def _gap_s(memory: Memory, shot: Record, heard: Record) -> float:
    """Return the time since a report's array reported a shot, or infinity."""
    place = place_of_array(memory, shot, heard["array"])
    if place == shot["count"]:
        return math.inf
    return float(heard["time_s"] - at(memory.heard, shot["members"][place])["time_s"])


@kernel
def _nats_as_tail(memory: Memory, track: Record, shot: Record, usual_s: float) -> float:
    """Return the log density of the members' gaps, if detectors fire again after about so long."""
    if usual_s == math.inf:
        return -math.inf
    sigma_s = max(_TAIL_SPREAD * usual_s, _LEAST_TAIL_SIGMA_S)
    nats = _nats_of_choice(track, sigma_s)
    for k in range(track["count"]):
        error_s = _gap_s(memory, shot, at(memory.heard, track["members"][k])) - usual_s
        nats += math.log(_FITTING_SHARE * _bell(error_s, sigma_s) + _ODD_HZ)
    return nats


@kernel
def _nats_as_same_gun(memory: Memory, track: Record, gap_s: float, sigma_s: float) -> float:
    """Return the same if the gun fired so long before. Other reports may have come in between."""
    nats = _nats_of_choice(track, sigma_s)
    for k in range(track["count"]):
        heard, density = at(memory.heard, track["members"][k]), 0.0
        listener, due_s = memory.listeners[heard["array"]], heard["time_s"] - gap_s
        for place in heard_between(memory, listener, due_s - 4 * sigma_s, due_s + 4 * sigma_s):
            if _are_alike(memory, heard, serial_at(memory, place)):
                density = max(density, _bell(time_at(memory, place) - due_s, sigma_s))
        nats += math.log(_FITTING_SHARE * density + _ODD_HZ)
    return nats


@kernel
def _fall_db(memory: Memory, track: Record, shot: Record) -> float:
    """Return by how much the members are fainter than a shot's reports, or NaN if they have no levels."""
    total_db, count = 0.0, 0
    for k in range(track["count"]):
        report = at(memory.reports, track["members"][k])
        place = place_of_array(memory, shot, report["array"])
        if place < shot["count"]:
            fall_db = at(memory.reports, shot["members"][place])["level_db"] - report["level_db"]
            if not math.isnan(fall_db):
                total_db, count = total_db + fall_db, count + 1
    return total_db / count if count else math.nan


@kernel
def _nats_as_second_gun(memory: Memory, track: Record, shot: Record, sigma_s: float, aside_s: float) -> float:
    """Return the log density of the gaps from a second gun. Members that are likelier as strangers are so."""
    strangers, best = 0, _nats_as_linear(memory, track, shot, 0, sigma_s, aside_s)
    while True:
        known = strangers
        for k in range(track["count"]):
            nats = _nats_as_linear(memory, track, shot, known | 1 << k, sigma_s, aside_s)
            if nats > best:
                best, strangers = nats, known | 1 << k
        if strangers == known:
            return best


@kernel
def _nats_as_linear(
    memory: Memory, track: Record, shot: Record, strangers: int, sigma_s: float, aside_s: float
) -> float:
    """Return that density if the gaps are linear in the directions to the source, but for some bits."""
    information, sums = memory.drafts[WITHOUT]["covariance"], memory.drafts[WITHOUT]["source"]
    for i in range(3):
        sums[i] = 0.0
        for j in range(3):
            information[i, j] = (i == j) / (aside_s if i else LONGEST_GAP_S / 2) ** 2
    nats = -math.log(aside_s**2 * LONGEST_GAP_S / 2)
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        gap_s = _gap_s(memory, shot, heard)
        if strangers >> k & 1 or gap_s == math.inf:
            nats += math.log(_ODD_HZ)
            continue
        bearing_rad = math.atan2(heard["y_m"] - track["source"][1], heard["x_m"] - track["source"][0])
        slopes = 1.0, math.cos(bearing_rad), math.sin(bearing_rad)
        nats += math.log(_FITTING_SHARE * _bell(0.0, sigma_s)) - (gap_s / sigma_s) ** 2 / 2
        for i in range(3):
            sums[i] += slopes[i] * gap_s / sigma_s**2
            for j in range(3):
                information[i, j] += slopes[i] * slopes[j] / sigma_s**2
    nats -= math.log(invert(information, 3)) / 2
    for i in range(3):
        for j in range(3):
            nats += sums[i] * information[i, j] * sums[j] / 2
    return nats


@kernel
def _nats_of_choice(track: Record, sigma_s: float) -> float:
    """Return the log of the share of all gaps that fit as well as the best one."""
    return math.log(sigma_s * math.sqrt(math.tau / track["count"]) / LONGEST_GAP_S)


@kernel
def _bell(error_s: float, sigma_s: float) -> float:
    return math.exp(-((error_s / sigma_s) ** 2) / 2) / (sigma_s * math.sqrt(math.tau))
