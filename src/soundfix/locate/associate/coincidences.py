"""Asks a quiet site's track to stand out from whatever else the arrays are reporting.

Its odds rest on rates of strays that were learned in hours of calm, and lag far behind a noise. So they are
weighed again by the strays of the track's own moment.

The odds also take strays to be independent, which those of thunder, a bird, an aircraft or a saw are not.
Where clocks are vague and few bearings check them, a dozen of those fit some place. A real bang leaves the
arrays beyond its earshot silent, comes from the horizon, and does not go on. None of that needs a heading or
a clock. See journal/bugs/chance-bangs-on-vague-clocks.md.
"""

import math

from soundfix.locate.associate.evidence import LAST_HEARD, count_aimed
from soundfix.locate.associate.volleys import (
    VAGUE_SIGMA_M,
    differ_in_level,
    is_in_step,
    is_later_round,
    is_next_shot,
    is_on_quiet_site,
    is_shot_among_arrays,
    may_be_two_shots,
)
from soundfix.locate.fit.loudness import is_called_shot
from soundfix.locate.fit.measure import arrival
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.state.memory import NOBODY, Memory, at, is_listening
from soundfix.locate.state.scene import Scene, find_near
from soundfix.locate.state.timelines import (
    heard_between,
    serial_at,
)
from soundfix.model.report import CHAINSAW_KIND, GUNSHOT_KIND

_UNAIMED_SHARE = 1 / 3  # Chance picks the arrays that have no heading, since their directions cannot object.
_VAGUE_CLOCK_S = 0.02
_EARSHOT = 1.5  # Beyond this many half ranges a sound reaches few arrays.
_DISTRICT_ARRAYS, _FARTHEST = 100, 6.0  # So many arrays are looked at, within so many half ranges.
_AROUND_S = 6.0  # The reports of this long before a sound and after it show what else is going on.
# The district is noisy if so many of the arrays out of earshot have reported, and this share of them.
_FEWEST_OUTSIDERS, _OUTSIDERS_SHARE = 3, 0.2
_KNOWN_SHARE = 0.7  # Detectors agree so well on a shot's label, and seldom on thunder's.
_LEAST_SHOT_SHARE = 0.6  # of all the arrays that a far shot reaches, whether or not its track has them
# The arrays' tilts and the ground's slope leave a mean elevation well under the first sine. Flat arrays may
# read the horizon higher, so a plain shot is doubted from the second, or the third if it is surrounded.
_ALOFT_SINES = (0.33, 0.43, 0.64)
# A sound with the first share of its hearers beyond earshot reaches over the second of the arrays within it.
_FAR_SHARE, _NEAR_SHARE = 0.15, 0.6
_TIMELY_S = 0.6  # However vague a fix is, a report that is further than this from its time is not on time.
_CHANCE_STRAYS = 1  # So many in a district show no noise.
# A noise's own chance tracks all expect echoes. Only one expected more than a light noise's strays is none.
_LIGHT_NOISE_HZ = 0.1
_PASSING_S = 1.5  # A shot's cracks and first echoes come within this time of its blast.
# Hearers surround a sound if they are so many, and the mean of their unit bearings is shorter than this.
_FEWEST_AROUND, _ONE_SIDED = 7, 0.6
_BEGUN_S = 1.0  # A noise that made a track had begun at least this long before it.
_ODDS_IN_NOISE = 7.0  # A spell of noise offers hundreds of tracks, and seldom has a shot in it.
_MISLABELLED_SHARE = 0.25  # A noise with fewer reports like a shot seldom makes a whole track of them.
_TAIL_S = 1.0  # A bullet's crack, or a detector that fires again, may give a second report within this.
_SAW_SPREAD = 0.5  # A saw is about so many half ranges from its hearers, and from their middle.


@kernel
def may_be_coincidence(scene: Scene, memory: Memory, track: Record) -> bool:
    """Return whether a fitted track may be made of some other noise's reports, and so must have no line."""
    if not is_on_quiet_site(track):
        return False
    radii_m, scratch = (0.0, _FARTHEST * track["half_range_m"]), memory.scratch
    scratch["num_near"] = find_near(
        scene, track["frame"], track["source"], _DISTRICT_ARRAYS, radii_m, scratch["near"]
    )
    if _may_be_strays(scene, memory, track) or _has_picked_labels(scene, memory, track):
        return True
    is_vague = _rests_on_vague_times(memory, track)
    # Each array reports a saw by its own timer. Equal timers keep in step, as the shots of a volley do.
    if is_vague and (track["kind"] == CHAINSAW_KIND or _goes_on(memory, track)):
        return True
    is_shot = _is_plain_shot(memory, track)
    is_sure = is_shot and _is_surrounded(memory, track)
    rise = max(_mean_rise(memory, track), _fitted_rise(memory, track))
    is_high = rise > _ALOFT_SINES[int(is_shot) + int(is_sure)]
    if is_high and (is_vague or (rise > _ALOFT_SINES[-1] and track["count"] >= _FEWEST_AROUND)):
        return True
    if not _is_noisy_beyond_earshot(scene, memory, track):
        return False
    return (is_vague and not is_sure) or _does_not_fade(scene, memory, track)


@kernel
def may_be_front(memory: Memory, track: Record) -> bool:
    """Return whether a track may be the first arrays that a front has reached, so that the next must tell."""
    return _rests_on_vague_times(memory, track) and not _is_plain_shot(memory, track)


@kernel
def proof_s(memory: Memory, track: Record) -> float:
    """Return until when the reports must be heard, to tell a track from the first seconds of a noise.

    A shot cannot wait for that, since it brings an alert.
    """
    if is_on_quiet_site(track) and track["kind"] != GUNSHOT_KIND and _rests_on_vague_times(memory, track):
        return float(track["source"][3] + _AROUND_S)
    return -math.inf


@kernel
def allow_for_timers(
    memory: Memory, line: Record, covariance: tuple[float, float, float]
) -> tuple[float, float, float]:
    """Return a line's covariance, widened by all that its bearings leave open if its times may be timers'.

    Those may have drawn the fix up to an array, whose bearing is none the sharper for that.
    """
    if line["kind"] != CHAINSAW_KIND or not is_on_quiet_site(line):
        return covariance
    spread_m = _SAW_SPREAD * line["half_range_m"]
    xx, xy, yy = spread_m**-2, 0.0, spread_m**-2
    for k in range(line["count"]):
        heard = at(memory.heard, line["members"][k])
        if heard["aimed"]:
            weight = 1 / (heard["bearing_var"] * max(arrival(line, heard)[0], spread_m) ** 2)
            east, north = heard["east"], heard["north"]
            xx, xy, yy = xx + weight * north**2, xy - weight * east * north, yy + weight * east**2
    scale = 1 / (xx * yy - xy * xy)
    return covariance[0] + scale * yy, covariance[1] - scale * xy, covariance[2] + scale * xx


@kernel
def _fitted_rise(memory: Memory, track: Record) -> float:
    """Return the mean sine of the elevations that the fit is sure of. Times show them to flat arrays too."""
    rise, z_m = 0.0, track["source"][2] - 2 * math.sqrt(track["covariance"][2, 2])
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        rise += (z_m - heard["z_m"]) / arrival(track, heard)[0]
    return float(rise / track["count"])


@kernel
def _has_picked_labels(scene: Scene, memory: Memory, track: Record) -> bool:
    """Return whether a track passes for a far shot only by leaving out the reports with other labels."""
    if track["half_range_m"] <= scene.laws["half_range_m"][track["family"]]:
        return False
    scratch, count, num_shots = memory.scratch, 0, 0
    for index in range(scratch["num_near"]):
        post = scene.posts[scratch["near"][index]]
        listener, due_s = memory.listeners[post["array"]], arrival(track, post)[1]
        places, has_shot = heard_between(memory, listener, due_s - _TIMELY_S, due_s + _TIMELY_S), False
        for place in places:
            has_shot |= at(memory.heard, serial_at(memory, place))["kind"] == GUNSHOT_KIND
        count, num_shots = count + (len(places) > 0), num_shots + has_shot
    return num_shots < _LEAST_SHOT_SHARE * count


@kernel
def _does_not_fade(scene: Scene, memory: Memory, track: Record) -> bool:
    """Return whether a track has members beyond earshot, and lacks the near ones of so loud a sound."""
    scratch, earshot_m, num_far, num_near = memory.scratch, _EARSHOT * track["half_range_m"], 0, 0
    for k in range(track["count"]):
        num_far += arrival(track, at(memory.heard, track["members"][k]))[0] > earshot_m
    for index in range(scratch["num_near"]):
        post = scene.posts[scratch["near"][index]]
        num_near += is_listening(memory.listeners[post["array"]]) and arrival(track, post)[0] <= earshot_m
    is_loud = num_far >= max(2, _FAR_SHARE * track["count"])
    return bool(is_loud and track["count"] - num_far < _NEAR_SHARE * num_near)


@kernel
def _may_be_strays(scene: Scene, memory: Memory, track: Record) -> bool:
    """Return whether a track's odds are too low, at the rates that strays now have in its district."""
    share = scene.laws["label_share"][track["family"]]
    alike_hz = _strays_hz(scene, memory, track, True) / share
    unlike_hz = _strays_hz(scene, memory, track, False) / (1 - share)
    odds = track["support"]
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        rate_hz = alike_hz if heard["family"] == track["family"] else unlike_hz
        odds -= math.log(max(rate_hz / heard["clutter_hz"], 1.0))
    return bool(alike_hz > 0 and odds < _ODDS_IN_NOISE and not is_next_shot(memory, track))


@kernel
def _strays_hz(scene: Scene, memory: Memory, track: Record, are_alike: bool) -> float:
    """Return the mean rate of strays with a track's label, or without, at the arrays in `scratch`.

    The noise may have only just begun, so its rate since then counts if that is higher. What an array reports
    as a shot passes it is no sign of noise: it may be a crack or an echo, or be misread by the map.
    """
    scratch, time_s, is_shot = memory.scratch, track["source"][3], is_called_shot(memory, track)
    after_s = min(max(scratch["now_s"] - scratch["median_delay_s"] - time_s, 0.0), _AROUND_S)
    count = num_since = -_CHANCE_STRAYS
    least_echo_hz = 0.0 if track["kind"] == GUNSHOT_KIND else _LIGHT_NOISE_HZ
    for index in range(scratch["num_near"]):
        post = scene.posts[scratch["near"][index]]
        listener, (range_m, due_s) = memory.listeners[post["array"]], arrival(track, post)
        passing_s = _PASSING_S if is_shot and range_m < LAST_HEARD * track["half_range_m"] else 0.0
        for place in heard_between(memory, listener, time_s - _AROUND_S, time_s + _AROUND_S):
            other = at(memory.heard, serial_at(memory, place))
            is_own = abs(other["time_s"] - due_s) < passing_s or _has_source(memory, track, other)
            is_own = is_own or is_later_round(memory, other)
            is_echo = other["echo_hz"] > max(other["clutter_hz"], least_echo_hz) or other["retrigger"] > 0
            if (other["family"] == track["family"]) == are_alike and not (is_own or is_echo):
                count, num_since = count + 1, num_since + (other["time_s"] > time_s - _BEGUN_S)
    total_hz = max(count / (_AROUND_S + after_s), num_since / (_BEGUN_S + after_s), 0.0)
    return float(total_hz / max(scratch["num_near"], 1))


@kernel
def _has_source(memory: Memory, track: Record, heard: Record) -> bool:
    """Return whether a report is of this track, or of another that is a plain shot."""
    if heard["track"] == NOBODY:
        return False
    return bool(
        heard["track"] == track["serial"] or _is_plain_shot(memory, at(memory.tracks, heard["track"]))
    )


@kernel
def _is_plain_shot(memory: Memory, track: Record) -> bool:
    """Return whether a track lies among its arrays, and they agree that it is a shot."""
    return bool(is_shot_among_arrays(track) and _has_one_label(memory, track))


@kernel
def _is_surrounded(memory: Memory, track: Record) -> bool:
    """Return whether a track's sound spreads to all sides, as no front from afar does."""
    east = north = 0.0
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        bearing_rad = math.atan2(heard["y_m"] - track["source"][1], heard["x_m"] - track["source"][0])
        east, north = east + math.cos(bearing_rad), north + math.sin(bearing_rad)
    return bool(track["count"] >= _FEWEST_AROUND and math.hypot(east, north) < _ONE_SIDED * track["count"])


@kernel
def _has_one_label(memory: Memory, track: Record) -> bool:
    num_alike = 0
    for k in range(track["count"]):
        num_alike += at(memory.heard, track["members"][k])["kind"] == track["kind"]
    return bool(num_alike >= _KNOWN_SHARE * track["count"])


@kernel
def _rests_on_vague_times(memory: Memory, track: Record) -> bool:
    """Bearings do not check the times of a fix that stays vague in spite of them."""
    count, num_vague = track["count"], 0
    if track["covariance"][0, 0] + track["covariance"][1, 1] > VAGUE_SIGMA_M**2:
        return True
    if count - count_aimed(memory, track) < _UNAIMED_SHARE * count:
        return False
    for k in range(count):
        num_vague += at(memory.heard, track["members"][k])["clock_var"] > _VAGUE_CLOCK_S**2
    return bool(2 * num_vague > count)


@kernel
def _goes_on(memory: Memory, track: Record) -> bool:
    """Return whether most members' arrays have heard more from the same direction, earlier or later.

    A volley does not count. Its other shots come after the same time at most of those arrays.
    Nor does a noise with another label or level count against a shot, such as a dog that barks at it.
    """
    count = num_more = num_alike = 0
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        listener, time_s, has_more = memory.listeners[heard["array"]], heard["time_s"], False
        for place in heard_between(memory, listener, time_s - _AROUND_S, time_s + _AROUND_S):
            other = at(memory.heard, serial_at(memory, place))
            if may_be_two_shots(heard, other):
                if is_in_step(memory, track, other["time_s"] - time_s):
                    return False
                if abs(other["time_s"] - time_s) > _TAIL_S:
                    has_more, num_more = True, num_more + 1
                    num_alike += other["kind"] == track["kind"] and not differ_in_level(heard, other)
        count += has_more
    stands_out = num_alike < _MISLABELLED_SHARE * num_more and _is_plain_shot(memory, track)
    return bool(2 * count > track["count"] and not stands_out)


@kernel
def _mean_rise(memory: Memory, track: Record) -> float:
    """Return the mean sine of the elevations. An array with no heading is taken to hang about upright."""
    rise = 0.0
    for k in range(track["count"]):
        report = at(memory.reports, track["members"][k])
        rise += report["doa"][2] if report["reliability"] > 0 else 0.0
    return float(rise / track["count"])


@kernel
def _is_noisy_beyond_earshot(scene: Scene, memory: Memory, track: Record) -> bool:
    """A far array that reports just on time may show only that sounds carry further here than is known.

    If a track's members agree on its label, only a noise that is given that label can have made it.
    A second gun is no noise.
    """
    scratch, is_known, is_shot = memory.scratch, _has_one_label(memory, track), _is_plain_shot(memory, track)
    # A front from afar fits no shot that is pinned down among the arrays, whatever its labels.
    may_carry = is_known or (
        is_shot_among_arrays(track)
        and (_is_surrounded(memory, track) or not _rests_on_vague_times(memory, track))
    )
    num_outsiders = num_reporting = 0
    for index in range(scratch["num_near"]):
        post = scene.posts[scratch["near"][index]]
        listener, (range_m, due_s) = memory.listeners[post["array"]], arrival(track, post)
        if range_m > _EARSHOT * track["half_range_m"]:
            slack_s = min(
                3 * math.sqrt(listener["clock_sigma_s"] ** 2 + track["covariance"][3, 3]), _TIMELY_S
            )
            has_heard_it = len(heard_between(memory, listener, due_s - slack_s, due_s + slack_s)) > 0
            num_outsiders += 1
            if not (has_heard_it and may_carry):
                for place in heard_between(memory, listener, due_s - _AROUND_S, due_s + _AROUND_S):
                    other = at(memory.heard, serial_at(memory, place))
                    is_alike = other["kind"] == track["kind"] or not is_known
                    if is_alike and not (is_shot and _has_source(memory, track, other)):
                        num_reporting += 1
                        break
    return num_reporting >= max(_FEWEST_OUTSIDERS, _OUTSIDERS_SHARE * num_outsiders)
