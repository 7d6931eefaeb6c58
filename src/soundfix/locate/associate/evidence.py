"""The odds that a track is a real sound, against its reports having come together by chance.

They count how often sounds are made there, how well the reports agree, and the arrays that should have
delivered a report by now and have not.
"""

import math

import numpy as np

from soundfix.compiler.simd import from_index, put, total, where
from soundfix.locate.associate.radio import share_delivered
from soundfix.locate.associate.routine import is_routine
from soundfix.locate.associate.volleys import is_shot_among_arrays
from soundfix.locate.clutter.rain import count_missing, is_in_rain
from soundfix.locate.clutter.singers import chorus
from soundfix.locate.fit.compared import compared
from soundfix.locate.fit.fuse import ground_row
from soundfix.locate.fit.measure import Row, arrival, cue_density, detection, log_odds, spread
from soundfix.locate.kernels.ahead import (
    SOURCE_LINES,
    WITNESS_LINES,
    fetch_expected,
    fetch_listeners,
    fetch_timelines,
    fetch_tracks,
)
from soundfix.locate.kernels.cache import fetch
from soundfix.locate.kernels.kernel import Record, kernel
from soundfix.locate.sources.revs import revs_hz_per_m2
from soundfix.locate.state.memory import (
    CALM_CARRY,
    CARRIES,
    NOBODY,
    Memory,
    at,
    is_listening,
)
from soundfix.locate.state.scene import REACH, Scene, find_near, label_odds
from soundfix.locate.state.timelines import (
    expected_between,
    heard_between,
    serial_at,
    time_at,
)
from soundfix.model.report import GUNSHOT_KIND

LAST_HEARD = 1.8
"""Nearly every array that reports a sound is within this many half ranges."""
# Where arrays are few, as at the edge of a site, those farther off are asked too, up to this many.
_WITNESSES = 60
# The silence of an array in its dead time counts for this share of a free one's.
_BUSY_WEIGHT = 0.03
# The edges of a dead time are blurred by this many sigmas of an onset, since the arrival is a guess too.
_BLUR_SIGMAS = 2.5
# However near it is, an array may be down without anyone knowing yet.
_MOST_DETECTION = 0.85
# The law of detection counts reports lost on the radio and in dead time. An array that is known to have lost
# none detects this much more, up to this share. One that has lost a report is asked with this weight.
_UNBROKEN_DETECTION, _MOST_UNBROKEN, _BROKEN_WEIGHT = 1.1, 0.95, 0.4
# A sound is followed by this many more from the same spot, half of them within this time.
_REPEATS, _REPEAT_S = 0.6, 2.0
# A little more than the distance between arrays, and the most that being farther from them can cost.
_OUTSKIRTS_CELLS, _MOST_REMOTENESS = 0.67, 30.0
_KNOWN_FOR_S = 10.0
# In rain, where sounds need all the evidence that there is, one vouches for its spot for this long.
_BOUT_WINDOW_S = 30.0
# A saw or an axe goes on for minutes. It adds this many sounds to the average one, fading over this time.
_BOUT_SOUNDS, _BOUT_S = 0.4, 20.0
_SPOT_VAR_M2 = 4.0**2
# This share of the recent sounds are taken to mark a camp of this radius, where others will be made.
_CAMP_SHARE, _CAMP_M = 0.5, 30.0
# A sound this far off, in radii of a camp and sigmas of the fits, adds next to nothing to the rate.
_FAR_SIGMAS = 10
ECHO_WINDOW_S = 2.0
# The images of each kind that a sound has, counting only those that several arrays report.
_CRAGS, _WALLS, _STRAGGLERS = 0.2, 0.015, 0.1
# An array is about a tenth as likely to report an image as a real sound in the same place.
_IMAGE_ODDS_PER_REPORT = 2.3
# Reflectors that many arrays hear lie within about this distance of a sound.
_REFLECTOR_M = 500.0
# A sound's late reports can agree among themselves on a place and time about this far from its own.
_STRAGGLE_M, _STRAGGLE_S = 40.0, 0.08
# An image never comes before its sound, but may seem to by this much, through the errors of both.
_IMAGE_LEAD_S = 0.2
# A track with fewer reports may itself be a mistake, and vouches for its spot only at these log odds.
# At the edge of a site no sound has more.
_KNOWN_REPORTS, _KNOWN_ODDS = 5, 4.0
# In a crowd only this many sounds are looked at, before a track and after it. It bounds the work.
_MOST_NEIGHBOURS = 64
# A witness that is less likely than this to have delivered yet is not worth asking.
_LEAST_DUE = 0.01
_CARRIES = np.array(CARRIES)
_FOLLOWING_WIND = 1.03  # A stiff breeze brings a sound so much farther.
WIDEST_WINDOW_S = 5.0
"""Far beyond any clock that is still of use."""
# A report is considered this far from its predicted time, which leaves room for late onsets.
_WINDOW_S, _WINDOW_SIGMAS = 0.2, 4


@kernel
def repeat_hz(gap_s: float) -> float:
    """Return the rate of further sounds from the spot where one was made `gap_s` earlier or later."""
    return _REPEATS / _REPEAT_S / (1 + abs(gap_s) / _REPEAT_S) ** 2


@kernel
def _bout_hz(gap_s: float) -> float:
    """Return what sources that work at one spot for minutes add to `repeat_hz`. Only rain needs it."""
    return _BOUT_SOUNDS / _BOUT_S * math.exp(-abs(gap_s) / _BOUT_S)


@kernel
def echo_hz(laws: Record, relative_range: float, delay_s: float) -> float:
    """Return the rate at which an array reports a sound's echoes, `delay_s` after its direct arrival."""
    if delay_s <= 0:
        return 0.0
    fading = math.exp(-delay_s / laws["echo_delay_s"]) / laws["echo_delay_s"]
    return float(laws["echo_share"] * detection(laws, relative_range) * fading)


@kernel
def find_witnesses(scene: Scene, memory: Memory, track: Record) -> None:
    """Put the posts about the track's source in `scratch`."""
    _find_within(scene, memory, track, math.inf)


@kernel
def find_due_witnesses(scene: Scene, memory: Memory, track: Record) -> None:
    """Do the same, but for a routine track only with those that can have delivered it. At first few can."""
    lasted_s = memory.scratch["now_s"] - memory.scratch["least_delay_s"] - track["source"][3]
    lasted_s += window_s(track, nearest_listener(scene, memory, track))
    reached_m = _FOLLOWING_WIND * track["speed_mps"] * max(lasted_s, 0.0)
    _find_within(scene, memory, track, reached_m if is_routine(scene, memory, track) else math.inf)


@kernel
def window_s(track: Record, listener: Record) -> float:
    """Return how far from its predicted time an array's report of this track can lie."""
    covariance = track["covariance"]
    place_var = (covariance[0, 0] + covariance[1, 1]) / track["speed_mps"] ** 2
    time_var = track["onset_var"] + listener["clock_sigma_s"] ** 2 + covariance[3, 3] + place_var
    return min(_WINDOW_S + _WINDOW_SIGMAS * math.sqrt(time_var), WIDEST_WINDOW_S)


@kernel
def _find_within(scene: Scene, memory: Memory, track: Record, reached_m: float) -> None:
    scratch, half_range_m = memory.scratch, track["half_range_m"]
    radii_m = (LAST_HEARD * half_range_m, min(REACH * half_range_m, reached_m))
    scratch["num_near"] = find_near(
        scene, track["frame"], track["source"], _WITNESSES, radii_m, scratch["near"]
    )
    fetch_listeners(scene, memory, scratch["num_near"], WITNESS_LINES)
    fetch_timelines(scene, memory, scratch["num_near"], track["source"][3])


@kernel
def place_of_array(memory: Memory, track: Record, array: int) -> int:
    """Return the place of the member from this array, or the count of members if there is none."""
    for k in range(track["count"]):
        if at(memory.heard, track["members"][k])["array"] == array:
            return k
    return int(track["count"])


@kernel
def count_aimed(memory: Memory, track: Record) -> int:
    aimed = 0
    for k in range(track["count"]):
        aimed += at(memory.heard, track["members"][k])["aimed"]
    return aimed


@kernel
def agreement(scene: Scene, memory: Memory, track: Record) -> float:
    """Return the log odds of the track last fitted, before silence, which can only lower them."""
    laws = scene.laws
    odds = 0.0
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        odds += log_odds(laws, track, heard, compared(memory, k))
    ground = ground_row(track)
    odds -= (ground.residual**2 / ground.variance + math.log(2 * math.pi * ground.variance)) / 2
    track["sounds_hz_per_m2"] = _sounds_hz_per_m2(scene, memory, track)
    rate = laws["kind_share"][track["family"]] * track["sounds_hz_per_m2"]
    return float(odds + math.log(rate) + track["log_volume"])


@kernel
def pass_verdict(scene: Scene, memory: Memory, track: Record, agreed: float) -> None:
    """Set a track's log odds, given its `agreement` and with its witnesses in `scratch`.

    An image of a known sound agrees as well as a real sound does. Only its faintness, the many arrays that
    do not hear it, and the strays that came from there before tell the two apart.
    """
    unheard, likeness = weigh_silence(scene, memory, track), 1.0
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        relative_range = arrival(track, heard)[0] / (track["half_range_m"] * heard["range_scale"])
        likeness *= (
            heard["stray_focus"] * heard["cue_chance"] / cue_density(scene.laws, heard, relative_range)
        )
    # Just after a known sound, how busy the district has lately been says little of the next.
    stirred = (1 - _activity(scene, memory, track)) * _usual_hz_per_m2(scene, track)
    images = likeness * (_images_hz_per_m2(scene, memory, track) + 1e-30)
    images /= track["sounds_hz_per_m2"] + stirred
    track["originality"] = unheard + _IMAGE_ODDS_PER_REPORT * track["count"] - math.log(images)
    track["support"] = agreed + unheard - scene.options["chorus_odds"] * chorus(scene, memory, track)
    track["odds"] = against_both(track["support"], track["originality"])


@kernel
def against_both(odds: float, other_odds: float) -> float:
    """Return the log odds against either of two explanations, given those against each."""
    return min(odds, other_odds) - math.log1p(math.exp(-abs(odds - other_odds)))


@kernel
def _activity(scene: Scene, memory: Memory, track: Record) -> float:
    """Return how busy the track's district has been. An outage hides its sounds, so it only seems quiet."""
    activity = float(nearest_listener(scene, memory, track)["activity"])
    return max(activity, 1.0) if memory.degraded[track["region"]] else activity


@kernel
def nearest_listener(scene: Scene, memory: Memory, track: Record) -> Record:
    """Return the listener of the track's nearest member."""
    return memory.listeners[scene.placements[track["placement"]]["array"]]


@kernel
def neighbours(scene: Scene, memory: Memory, track: Record, before_s: float, after_s: float) -> range:
    """Return the places of the sounds that are due at the track's nearest member about when this one is."""
    places = _places_about(scene, memory, track, before_s, after_s)
    for place in places:
        fetch(at(memory.tracks, serial_at(memory, place)), 1)
    return places


@kernel
def find_nearby(
    scene: Scene, memory: Memory, track: Record, span_s: tuple[float, float], radius_m2: float
) -> int:
    """Put in `scratch` the serials of the `neighbours` within a radius, and return their number."""
    nearby, count, (x_m, y_m) = memory.scratch["nearby"], 0, (track["source"][0], track["source"][1])
    for place in _places_about(scene, memory, track, *span_s):
        serial = nearby[count] = serial_at(memory, place)
        spot = at(memory.spots, serial)
        count += (x_m - spot["x_m"]) ** 2 + (y_m - spot["y_m"]) ** 2 < radius_m2
    for index in range(count):
        fetch(at(memory.tracks, nearby[index]), SOURCE_LINES)
    return count


@kernel
def _places_about(scene: Scene, memory: Memory, track: Record, before_s: float, after_s: float) -> range:
    listener = nearest_listener(scene, memory, track)
    time_s = track["source"][3] + track["nearest_m"] / track["speed_mps"]
    fetch_expected(memory, listener, memory.scratch["now_s"] - time_s + before_s)
    places = expected_between(memory, listener, time_s - before_s, time_s + after_s)
    if len(places) > _MOST_NEIGHBOURS:
        middle = expected_between(memory, listener, time_s, time_s).stop
        places = range(
            max(places.start, middle - _MOST_NEIGHBOURS), min(places.stop, middle + _MOST_NEIGHBOURS)
        )
    return places


@kernel
def shared_members(memory: Memory, track: Record, serial: int) -> int:
    """Return how many of a draft's or a track's members are held by the track with this serial."""
    shared = 0
    for k in range(track["count"]):
        shared += at(memory.heard, track["members"][k])["track"] == serial
    return shared


@kernel
def could_be_image(track: Record, other: Record) -> bool:
    """Return whether a track is faint enough to be another's echo. A plain shot is no echo of a bark."""
    is_shot = is_shot_among_arrays(track) and track["count"] >= _KNOWN_REPORTS
    return bool(other["count"] >= track["count"] and (other["kind"] == GUNSHOT_KIND or not is_shot))


@kernel
def _images_hz_per_m2(scene: Scene, memory: Memory, track: Record) -> float:
    """Return the rate of images of known sounds at the track's place and time.

    A crag answers when the sound reaches it, a wall mirrors it at its own time, and stragglers trail it.
    """
    rate, source, covariance = 0.0, track["source"], track["covariance"]
    place_var = covariance[0, 0] + covariance[1, 1]
    places = neighbours(scene, memory, track, 2 * ECHO_WINDOW_S, _IMAGE_LEAD_S)
    fetch_tracks(memory, places)
    for place in places:
        serial = serial_at(memory, place)
        other = at(memory.tracks, serial)
        if other["serial"] != serial or other["number"] == NOBODY or not could_be_image(track, other):
            continue
        if 2 * shared_members(memory, track, serial) >= min(other["count"], track["count"]):
            continue
        apart_m2 = (source[0] - other["source"][0]) ** 2 + (source[1] - other["source"][1]) ** 2
        lag_s = source[3] - other["source"][3]
        time_var = 2 * covariance[3, 3] + other["covariance"][3, 3] + place_var / track["speed_mps"] ** 2
        rate += (_CRAGS * _answers_crag(track, other) + _WALLS * _bell(lag_s, time_var)) * _disc(
            apart_m2, _REFLECTOR_M**2
        )
        straggle = _bell(lag_s - _STRAGGLE_S / 2, time_var + _STRAGGLE_S**2)
        rate += _STRAGGLERS * straggle * _disc(apart_m2, place_var + _STRAGGLE_M**2)
    return rate


@kernel
def _answers_crag(track: Record, other: Record) -> float:
    """Return the density of the track's time, if it is the other's sound arriving at its place."""
    source, origin, slowness = track["source"], other["source"], 1 / track["speed_mps"]
    x_m, y_m, z_m = source[0] - origin[0], source[1] - origin[1], source[2] - origin[2]
    range_m = math.sqrt(x_m * x_m + y_m * y_m + z_m * z_m + 1.0)
    x, y, z = x_m * slowness / range_m, y_m * slowness / range_m, z_m * slowness / range_m
    travel_s = range_m * slowness * (1 - x * track["wind_mps"][0] - y * track["wind_mps"][1])
    late = Row(source[3] - origin[3] - travel_s, track["onset_var"], (-x, -y, -z, 1.0))
    return _bell(
        late.residual, late.variance + spread(track["covariance"], late) + spread(other["covariance"], late)
    )


@kernel
def _bell(error: float, variance: float) -> float:
    """A Student-t density with five degrees of freedom."""
    return 0.38 / math.sqrt(variance) / (1 + error**2 / variance / 5) ** 3


@kernel
def _disc(distance_m2: float, variance_m2: float) -> float:
    """A round Student-t density in the plane, with four degrees of freedom."""
    return 1 / (2 * math.pi * variance_m2 * (1 + distance_m2 / variance_m2 / 4) ** 3)


@kernel
def _usual_hz_per_m2(scene: Scene, track: Record) -> float:
    """The rate was learned among the arrays. Far outside them no silence can count against a ghost."""
    remoteness = 1 + (track["nearest_m"] / (_OUTSKIRTS_CELLS * scene.laws["cell_m"])) ** 4
    return float(scene.laws["sounds_hz_per_km2"] * 1e-6 / min(remoteness, _MOST_REMOTENESS))


@kernel
def _sounds_hz_per_m2(scene: Scene, memory: Memory, track: Record) -> float:
    """Return how often sounds are made at the track's place: more often where one has just been made."""
    rate = _usual_hz_per_m2(scene, track) * _activity(scene, memory, track)
    source, covariance = track["source"], track["covariance"]
    array = scene.placements[track["placement"]]["array"]
    rate += revs_hz_per_m2(scene, memory, array, track["family"], source[0], source[1])
    raining = is_in_rain(memory, at(memory.heard, track["members"][0]))
    known_s = _BOUT_WINDOW_S if raining else _KNOWN_FOR_S
    # Routine fits are alike, so most others can be passed over without being fetched.
    far_m2 = _FAR_SIGMAS**2 * (2 * (covariance[0, 0] + covariance[1, 1] + _SPOT_VAR_M2) + _CAMP_M**2)
    far_m2 = far_m2 if is_routine(scene, memory, track) else math.inf
    for index in range(find_nearby(scene, memory, track, (known_s, _KNOWN_FOR_S), far_m2)):
        serial = memory.scratch["nearby"][index]
        other = at(memory.tracks, serial)
        x_m, y_m = source[0] - other["source"][0], source[1] - other["source"][1]
        if other["serial"] != serial or serial == track["serial"] or not _vouches(memory, other, track):
            continue
        xx = covariance[0, 0] + other["covariance"][0, 0] + _SPOT_VAR_M2
        xy = covariance[0, 1] + other["covariance"][0, 1]
        yy = covariance[1, 1] + other["covariance"][1, 1] + _SPOT_VAR_M2
        if x_m**2 + y_m**2 > _FAR_SIGMAS**2 * (xx + yy + _CAMP_M**2):
            continue
        determinant = xx * yy - xy * xy
        q = (yy * x_m * x_m - 2 * xy * x_m * y_m + xx * y_m * y_m) / determinant
        density = (1 + q / 4) ** -3 / (2 * math.pi * math.sqrt(determinant))
        gap_s = source[3] - other["source"][3]
        # A sound at nearly the same moment is this one itself, or its stragglers.
        distinct = gap_s**2 / (gap_s**2 + _STRAGGLE_S**2)
        again = repeat_hz(gap_s) + (_bout_hz(gap_s) if raining else 0.0)
        again *= density * label_odds(scene.laws, track["family"], other["family"])
        rate += distinct * (again + _CAMP_SHARE * _disc(x_m**2 + y_m**2, _CAMP_M**2) / known_s)
    return float(rate)


@kernel
def _vouches(memory: Memory, other: Record, track: Record) -> bool:
    """Return whether another track shows that sounds are made at its spot."""
    if other["count"] >= _KNOWN_REPORTS:
        return True
    return bool(other["odds"] >= _KNOWN_ODDS and not shared_members(memory, track, other["serial"]))


@kernel
def weigh_silence(scene: Scene, memory: Memory, track: Record) -> float:
    """Return the log of the chance that no other witness in `scratch` has delivered a report by now.

    It is averaged over how far the sound may have carried. The chance of each carry is left in `scratch`.
    """
    laws, each = scene.laws, from_index(0)
    chances = where(each < len(CARRIES), nearest_listener(scene, memory, track)["carry"][each], 0.0)
    raining, per_carry = is_in_rain(memory, at(memory.heard, track["members"][0])), 1 / _CARRIES[each]
    sieve = 0  # A bit for each member's array, which spares most witnesses the search among the members.
    for k in range(track["count"]):
        heard = at(memory.heard, track["members"][k])
        sieve |= 1 << (heard["array"] & 63)
        relative_range = arrival(track, heard)[0] / (track["half_range_m"] * heard["range_scale"])
        chances *= detection(laws, relative_range * per_carry) / detection(
            laws, relative_range / heard["reach"]
        )
        if raining:
            # A sound that carries less far than the rain explains is faint, and all its cues should say so.
            seeming = relative_range * CALM_CARRY * heard["reach"] * per_carry
            chances *= cue_density(laws, heard, seeming) / cue_density(laws, heard, relative_range)
    for index in range(memory.scratch["num_near"]):
        post = scene.posts[memory.scratch["near"][index]]
        range_m, arrival_s = arrival(track, post)
        due = share_delivered(memory.scratch, arrival_s)
        if due < _LEAST_DUE:
            continue
        listener = memory.listeners[post["array"]]
        is_member = (
            sieve >> (post["array"] & 63) & 1
            and place_of_array(memory, track, post["array"]) < track["count"]
        )
        if is_member or not is_listening(listener):
            continue
        factor, most = 1.0, _MOST_DETECTION
        if raining:
            missing = count_missing(memory, listener, arrival_s)
            if missing == 0:
                due, factor, most = 1.0, _UNBROKEN_DETECTION, _MOST_UNBROKEN
            elif missing == 1:
                due *= _BROKEN_WEIGHT
        due *= _awake(memory, listener, arrival_s, track["onset_var"])
        relative_range = range_m / (track["half_range_m"] * post["range_scale"])
        chances *= 1 - due * min(factor * detection(laws, relative_range * per_carry), most)
    chance = total(chances) + 1e-300
    put(memory.scratch["carry_chances"], 0, chances / chance)
    return math.log(chance)


@kernel
def _awake(memory: Memory, listener: Record, arrival_s: float, onset_var: float) -> float:
    """Return the chance that no report had just made an array deaf when a sound reached it.

    One at the same moment is as likely to have come after. So two sounds cannot each excuse the other.
    """
    awake, dead_s = 1.0, listener["dead_s"]
    blur_s = _BLUR_SIGMAS * math.sqrt(onset_var + listener["clock_sigma_s"] ** 2)
    for place in heard_between(memory, listener, arrival_s - dead_s - 2 * blur_s, arrival_s + 2 * blur_s):
        lead_s = arrival_s - time_at(memory, place)
        deaf = (math.erf(lead_s / blur_s) - math.erf((lead_s - dead_s) / blur_s)) / 2
        awake *= 1 - (1 - _BUSY_WEIGHT) * deaf
    return awake
